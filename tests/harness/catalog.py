"""Random vectors in the index `i`, for tests of syncs under writes."""

import threading
import time
from contextlib import AbstractContextManager
from typing import Any

import numpy as np
import numpy.typing as npt

from harness.background import run_in_background
from harness.cluster import wait_for_convergence
from harness.node import Node
from harness.search import build_knn_command, get_vector_info, wait_for_background_work
from harness.support import encode_vector, wait_until

BATCH_SIZE = 50


class Catalog:
    """Writes random vectors to a primary, and remembers the vector of each key."""

    def __init__(self, primary: Node, key_count: int, dimension: int) -> None:
        self.client = primary.connect()
        self.key_count = key_count
        self.dimension = dimension
        self.vectors: dict[int, bytes] = {}
        self.write_count = 0
        self._random = np.random.default_rng(1)
        schema = f"v VECTOR HNSW 6 TYPE FLOAT32 DIM {dimension} DISTANCE_METRIC L2"
        primary.execute(*f"FT.CREATE i ON HASH PREFIX 1 d: SCHEMA {schema}".split())
        self._projection = self._random.standard_normal((8, dimension))
        for first_key in range(0, key_count, 2000):
            self._write_keys(list(range(first_key, min(first_key + 2000, key_count))), 0)

    def get_vector_bytes(self) -> int:
        return self.key_count * self.dimension * 4

    def create_vectors(self, random: np.random.Generator, count: int) -> npt.NDArray[np.float64]:
        return random.standard_normal((count, 8)) @ self._projection

    def write_in_background(self, writes_per_second: float) -> AbstractContextManager[None]:
        """Inserts, overwrites and deletes on another thread. A failed write fails the test."""

        def write_batches(stop: threading.Event) -> None:
            due_time = time.monotonic()
            while not stop.wait(due_time - time.monotonic()):
                keys = self._random.integers(0, self.key_count * 5 // 4, BATCH_SIZE)
                self._write_keys(keys.tolist(), BATCH_SIZE // 5)
                due_time += BATCH_SIZE / writes_per_second

        return run_in_background(write_batches)

    def assert_synced(self, primary: Node, replica: Node) -> None:
        """Asserts that `replica` holds exactly the written vectors, and the primary's graph."""
        wait_for_convergence([primary, replica.wait_for_all_vectors()])
        assert replica.get_info()["last_sync_mode"] == "graph"
        assert "rebuilding" not in replica.read_log()
        self.assert_equal_vectors(replica)

    def assert_equal_vectors(self, replica: Node) -> None:
        assert replica.execute("DBSIZE") == len(self.vectors)
        keys = list(self.vectors)[:: 1 + len(self.vectors) // 50_000]
        pipeline = replica.connect().pipeline(transaction=False)
        for key in keys:
            pipeline.hget(f"d:{key}", "v")
        assert pipeline.execute() == [self.vectors[key] for key in keys]

    def search_nearest(self, node: Node) -> list[bytes]:
        query = encode_vector(self._projection[0])
        arguments = ["PARAMS", 2, "q", query, "NOCONTENT", "DIALECT", 2]
        return list(node.execute("FT.SEARCH", "i", "*=>[KNN 10 @v $q]", *arguments)[1:])

    def _write_keys(self, keys: list[int], delete_count: int) -> None:
        pipeline = self.client.pipeline(transaction=False)
        vectors = self.create_vectors(self._random, len(keys))
        for key in keys[:delete_count]:
            pipeline.delete(f"d:{key}")
            self.vectors.pop(key, None)
        for key, vector in zip(keys[delete_count:], vectors, strict=False):
            self.vectors[key] = encode_vector(vector)
            pipeline.hset(f"d:{key}", "v", self.vectors[key])
        pipeline.execute()
        self.write_count += len(keys)


def count_syncs(replica: Node) -> int:
    return replica.read_log().count("fetching a snapshot")


def load_catalog(primary: Node) -> Catalog:
    """Returns once the index has codes. Until then its vectors belong to the first stage."""
    catalog = Catalog(primary, 12_000, 256)
    wait_for_background_work(primary)
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")
    return catalog


def assert_equal_answers(catalog: Catalog, primary: Node, replica: Node, count: int = 20) -> None:
    """Compares `count` pairs of answers at equal positions, with distances and vectors."""

    def fetch_pair(command: list[object]) -> list[Any] | None:
        replies = [node.execute(*command) for node in (primary, replica)]
        return replies if replies[0][0] == replies[1][0] else None

    random = np.random.default_rng(2)
    for index in range(count):
        fields = ("s", "v") if index % 2 else ("s",)
        command = build_knn_command(10, catalog.create_vectors(random, 1), returned_fields=fields)
        expected, actual = wait_until(lambda c=command: fetch_pair(c), "equal positions")  # type: ignore[misc]
        assert actual == expected
        assert actual[1][0] == 10
