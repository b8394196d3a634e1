"""Syncs that are slow, stalled or lose their donor, while writes continue."""

import re
import threading
import time
from contextlib import AbstractContextManager

import numpy as np
import pytest
import redis

from harness import Cluster, Node, encode_vector, wait_for_convergence, wait_until
from harness.background import run_in_background

MIB = 1 << 20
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
        wait_for_convergence([primary, replica])
        assert replica.get_info()["last_sync_mode"] == "graph"
        assert "rebuilding" not in replica.read_log()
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
        vectors = self._random.standard_normal((len(keys), 8)) @ self._projection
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


def test_refuse_searches_until_a_slow_sync_is_consistent(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = Catalog(primary, 50_000, 256)
    proxy.bytes_per_second = 12 * MIB
    with catalog.write_in_background(1000):
        start_position = primary.get_position()
        replica = cluster.start_replica(proxy, shards=6)
        with pytest.raises(redis.BusyLoadingError):
            catalog.search_nearest(replica)
        assert len(wait_until(lambda: catalog.search_nearest(replica), "a first answer")) == 10
        assert replica.get_position() > start_position
        assert proxy.forwarded_byte_count > catalog.get_vector_bytes()
    catalog.assert_synced(primary, replica)
    assert catalog.search_nearest(replica) == catalog.search_nearest(primary)


def test_sync_once_when_writes_exceed_the_log_retention(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary(log_retention=0)
    catalog = Catalog(primary, 50_000, 256)
    # The writes take 2 MB/s of the link, which leaves about 30 s for the snapshot.
    proxy.bytes_per_second = 4.2e6
    with catalog.write_in_background(1600):
        replica = cluster.start_replica(proxy, shards=6, log_retention=0)
        replica.wait_until_serving(timeout_s=180)
    catalog.assert_synced(primary, replica)
    assert count_syncs(replica) == 1


def test_bound_the_memory_of_a_donor_whose_replica_stalls(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = Catalog(primary, 200_000, 128)
    proxy.bytes_per_second = 30 * MIB
    with catalog.write_in_background(2000):
        start_bytes = primary.read_memory_bytes("RssAnon")
        replica = cluster.start_replica(proxy, shards=6)
        wait_until(lambda: proxy.forwarded_byte_count > 30 * MIB, "a third of the snapshot")
        proxy.pause()
        for _ in range(60):
            write_count = catalog.write_count
            time.sleep(1)
            wait_until(lambda count=write_count: catalog.write_count > count, "a write", 10)  # type: ignore[misc]
            assert len(catalog.search_nearest(primary)) == 10
            assert primary.read_memory_bytes("RssAnon") - start_bytes < 256 * MIB
        assert replica.get_info()["state"] == "syncing"
        proxy.bytes_per_second = None
        proxy.resume()
        replica.wait_until_serving()
    catalog.assert_synced(primary, replica)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("failed_role", ["origin", "primary"])
def test_keep_the_loaded_chunks_when_a_donor_fails(
    cluster: Cluster, fault: str, failed_role: str
) -> None:
    voters = [cluster.create_node(shards=shard_count) for shard_count in (4, 2, 7)]
    proxies = [cluster.create_proxy(voter) for voter in voters]
    for voter, proxy in zip(voters, proxies, strict=True):
        voter.start(advertise=proxy.address, voters=",".join(p.address for p in proxies))
    primary = cluster.wait_for_primary(voters)
    catalog = Catalog(primary, 40_000, 256)
    wait_for_convergence(voters)

    def count_forwarded_bytes() -> int:
        return sum(proxy.forwarded_byte_count for proxy in proxies)

    start_bytes = count_forwarded_bytes()
    for proxy in proxies:
        proxy.bytes_per_second = 3 * MIB
    replica = cluster.start_replica(*proxies, shards=6)
    # Documents are still arriving at this point, so the loss of the origin discards them.
    fault_bytes = start_bytes + catalog.get_vector_bytes() // 4
    wait_until(lambda: count_forwarded_bytes() > fault_bytes, "a quarter of the snapshot")
    origin = next(voter for voter in voters if "sending a snapshot" in voter.read_log())
    failed_node = origin if failed_role == "origin" else primary
    getattr(failed_node, fault)()
    replica.wait_until_serving()

    catalog.assert_synced(
        cluster.wait_for_primary([v for v in voters if v != failed_node]), replica
    )
    assert count_syncs(replica) == 1
    match = re.search(r"total_bytes=(\d+) elapsed_ms=\d+ received_bytes=(\d+)", replica.read_log())
    assert match is not None
    total_bytes, received_bytes = map(int, match.groups())
    # Fetching documents and labels again adds at most 3%, and fetching everything a fifth.
    assert received_bytes < 1.1 * total_bytes


def test_send_about_one_copy_to_replicas_that_start_together(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = Catalog(primary, 40_000, 256)
    proxy.bytes_per_second = 6 * MIB
    replicas = [cluster.start_replica(proxy, shards=count) for count in (1, 6, 24, 96)]
    wait_until(lambda: proxy.forwarded_byte_count > 20 * MIB, "half of the snapshot")
    replicas.pop(0).kill()
    for replica in replicas:
        catalog.assert_synced(primary, replica.wait_until_serving())
    assert proxy.forwarded_byte_count < 1.6 * catalog.get_vector_bytes()
