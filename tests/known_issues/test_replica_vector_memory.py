"""Vectors that take the memory of a replica with `--vector-storage remote`."""

import random
import time

import numpy as np
import pytest

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.catalog import load_catalog


def get_used_bytes(node: Node) -> int:
    return int(node.get_info("memory")["used_memory"])


@pytest.mark.xfail(
    reason="the first stage has the vectors of each table without codes", strict=False
)
def test_sync_without_the_vectors_of_a_dropped_index(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    primary.execute("FT.DROPINDEX", "i")
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    catalog.assert_equal_vectors(replica)
    assert get_used_bytes(replica) < catalog.get_vector_bytes() / 2


@pytest.mark.xfail(reason="a redo does not call stop_storing", strict=False)
def test_redo_without_storing_vectors_that_have_codes(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    for index in range(64):
        primary.execute("HSET", f"other:{index}", "field", random.Random(index).randbytes(1 << 16))
    proxy.bytes_per_second = 1 << 18
    replica = cluster.start_replica(proxy, vector_storage="remote")
    wait_until(lambda: "fetching a snapshot" in replica.read_log(), "the first stage")
    replica.pause()
    catalog = load_catalog(primary)
    # These slots are written after the index has codes.
    pipeline = catalog.client.pipeline(transaction=False)
    vectors = catalog.create_vectors(np.random.default_rng(2), catalog.key_count)
    for key, vector in enumerate(vectors, catalog.key_count):
        catalog.vectors[key] = vector.astype("<f4").tobytes()
        pipeline.hset(f"d:{key}", mapping={"v": catalog.vectors[key]})
    pipeline.execute()
    primary.execute("DEL", *(f"other:{index}" for index in range(64)))
    proxy.bytes_per_second = None
    replica.resume()
    wait_for_convergence([primary, replica.wait_until_serving()])
    catalog.assert_equal_vectors(replica)
    assert replica.get_local_vector_percent() <= 50


@pytest.mark.xfail(reason="only serving nodes bound max_evacuated_bytes", strict=False)
def test_defer_evacuation_while_a_remote_replica_is_paused(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage="remote", max_memory="48mb")
    replica.wait_until_serving()
    # Neither the primary's limits nor a deferred evacuation is observable.
    time.sleep(2)
    primary.execute("FT.DROPINDEX", "i")
    primary.execute("DEL", *(f"d:{key}" for key in range(catalog.key_count) if key % 20 < 11))
    wait_for_convergence([primary, replica])
    max_bytes = get_used_bytes(replica) + catalog.get_vector_bytes() / 4
    replica.pause()
    time.sleep(5)
    replica.resume()
    wait_for_convergence([primary, replica])
    assert get_used_bytes(replica) < max_bytes
