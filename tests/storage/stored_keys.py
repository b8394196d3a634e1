"""A seeded workload on one vector index, which knows what every key must hold."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import redis

from harness import Node, encode_vector, wait_until
from harness.background import run_in_background
from harness.search import execute_commands, search_knn

DIMENSION = 64
BATCH_KEY_COUNT = 50
SEARCH_COUNT = 20

# Position (None if the outcome is unknown), key, and vector (None for a delete).
Write = tuple[int | None, str, bytes | None]


class StoredKeys:
    """Creates the index `i` on `primary` and fills the keys `d:0` to `d:<key_count - 1>`."""

    dimension = DIMENSION

    def __init__(self, primary: Node, key_count: int = 3000) -> None:
        self.keys = [f"d:{number}" for number in range(key_count)]
        self.writes: list[Write] = []
        self._rng = np.random.default_rng(1)
        schema = f"v VECTOR HNSW 6 TYPE FLOAT32 DIM {self.dimension} DISTANCE_METRIC L2"
        primary.execute("FT.CREATE", "i", "PREFIX", 1, "d:", "SCHEMA", *schema.split())
        self._send_writes(primary, [(key, self._generate_vector()) for key in self.keys])

    def get_position(self) -> int:
        """Returns the position of the last acknowledged write."""
        return next(position for position, _, _ in reversed(self.writes) if position)

    def write_batches(self, primary: Node, batch_count: int = 1) -> None:
        """Overwrites and deletes keys, so that slots are freed and reused."""
        for _ in range(batch_count):
            indexes = self._rng.choice(len(self.keys), BATCH_KEY_COUNT, replace=False)
            vectors = [
                self._generate_vector() if index % 5 else None for index in range(len(indexes))
            ]
            self._send_writes(
                primary, [(self.keys[i], v) for i, v in zip(indexes, vectors, strict=True)]
            )

    @contextmanager
    def write_in_background(self, primary: Node) -> Iterator[None]:
        """Writes until the block ends or `primary` dies. Any error reply fails the test."""

        def write_until_stopped(stop: threading.Event) -> None:
            with suppress(redis.ConnectionError):
                while not stop.is_set():
                    self.write_batches(primary)

        with run_in_background(write_until_stopped):
            self.wait_for_writes()
            yield

    def wait_for_writes(self, batch_count: int = 5) -> None:
        write_count = len(self.writes) + batch_count * BATCH_KEY_COUNT
        wait_until(lambda: len(self.writes) >= write_count, f"{write_count} writes")

    def check_node(self, node: Node, position: int | None = None) -> None:
        """Checks keys and searches against the writes up to `position` (default: all)."""
        position = position or self.get_position()
        node.wait_until_serving(position)
        allowed_vectors: dict[str, set[bytes | None]] = {key: {None} for key in self.keys}
        for write_position, key, vector in self.writes:
            if write_position is None:
                allowed_vectors[key].add(vector)
            elif write_position <= position:
                allowed_vectors[key] = {vector}
        vectors = execute_commands(node, (("HGET", key, "v") for key in self.keys))
        stored_vectors = dict(zip(self.keys, vectors, strict=True))
        assert [k for k in self.keys if stored_vectors[k] not in allowed_vectors[k]] == []

        for query in [vector for vector in vectors if vector][:SEARCH_COUNT]:
            answer = search_knn(node, 5, np.frombuffer(query, "<f4"), returned_fields=("s", "v"))
            assert len(answer.keys) == 5
            for key, fields in zip(answer.keys, answer.fields, strict=True):
                assert fields[b"v"] == stored_vectors[key]
                difference = np.frombuffer(query, "<f4") - np.frombuffer(fields[b"v"], "<f4")
                assert np.isclose(float(fields[b"s"]), difference @ difference, 1e-3, 1e-3)

    def _generate_vector(self) -> bytes:
        return encode_vector(self._rng.standard_normal(self.dimension))

    def _send_writes(self, primary: Node, changes: list[tuple[str, bytes | None]]) -> None:
        """Raises the first error. A refused write is not recorded, since it was not applied."""
        with primary.connect() as client:
            pipeline = client.pipeline(transaction=False)
            for key, vector in changes:
                command = ("HSET", key, "v", vector) if vector else ("DEL", key)
                pipeline.execute_command("WITHPOSITION", *command)
            try:
                replies = pipeline.execute(raise_on_error=False)
            except redis.ConnectionError:
                self.writes += [(None, key, vector) for key, vector in changes]
                raise
        for reply, (key, vector) in zip(replies, changes, strict=True):
            if not isinstance(reply, Exception):
                self.writes.append((reply[0], key, vector))
            elif not isinstance(reply, redis.OutOfMemoryError):
                self.writes.append((None, key, vector))
        for reply in replies:
            if isinstance(reply, Exception):
                raise reply


def pad_log(primary: Node, retention_bytes: int) -> None:
    """Lets the next checkpoint purge the first segment, however earlier writes were batched."""
    # The first value may end that segment. The second one then exceeds the retention by itself.
    for _ in range(2):
        primary.execute("HSET", "padding", "value", os.urandom(retention_bytes))
    primary.execute("DEL", "padding")


def find_file(node: Node, pattern: str) -> Path:
    """Returns the last file in the data directory that matches `pattern`."""
    return max(node.data_directory.glob(pattern))


def overwrite_bytes(path: Path, offset: int, byte_count: int = 64) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"\x5a" * byte_count)
