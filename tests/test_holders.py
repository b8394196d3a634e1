"""A replica without its vectors answers like a full node, or not at all, while its holders fail."""

import time
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import redis

from harness.background import repeat_in_background
from harness.catalog import load_catalog
from harness.cluster import Cluster
from harness.node import Node
from harness.proxy import Proxy
from harness.search import (
    build_knn_command,
    parse_answer,
)
from harness.support import wait_until

FAULTS = ["kill", "pause", "partition"]
# Searches before a fault, during it and after it.
PHASE_SEARCH_COUNT = 300


def start_incomplete_replica(cluster: Cluster, upstream: Node | Proxy) -> Node:
    replica = cluster.start_replica(upstream, shards=6, failpoints="second-stage")
    assert replica.wait_until_serving().get_local_vector_percent() < 50
    return replica


def start_proxied_holder(cluster: Cluster, primary: Node) -> tuple[Node, Proxy]:
    holder = cluster.create_node(replica_of=primary.address)
    proxy = cluster.create_proxy(holder)
    return holder.start(advertise=proxy.address).wait_for_all_vectors(), proxy


def inject_fault(fault: str, node: Node, proxy: Proxy) -> Callable[[], object]:
    """Returns the function that ends the fault."""
    actions: dict[str, tuple[Callable[[], object], Callable[[], object]]] = {
        "kill": (node.kill, node.start),
        "pause": (node.pause, node.resume),
        "partition": (proxy.pause, proxy.resume),
    }
    inject, end = actions[fault]
    inject()
    return end


def list_hits(node: Node, searches: list[list[object]]) -> list[tuple[list[str], list[float]]]:
    answers = [parse_answer(node.execute(*search)) for search in searches]
    return [(answer.keys, answer.get_distances()) for answer in answers]


def check_answer(reply: Any, query: Any, versions: dict[str, set[bytes]]) -> None:
    """Each distance must be that of a vector that the key has had."""
    answer = parse_answer(reply)
    assert len(set(answer.keys)) == 10
    for key, distance in zip(answer.keys, answer.get_distances(), strict=True):
        vectors = np.array([np.frombuffer(vector, np.float32) for vector in versions[key]])
        assert np.isclose(((vectors - query) ** 2).sum(axis=1), distance, rtol=1e-4).any(), key


@pytest.mark.parametrize("fault", FAULTS)
def test_fail_no_search_when_the_preferred_holder_fails(cluster, primary, fault):
    catalog = load_catalog(primary)
    holder, proxy = start_proxied_holder(cluster, primary)
    replica = start_incomplete_replica(cluster, primary)
    versions = {f"d:{key}": {vector} for key, vector in catalog.vectors.items()}
    answers = []

    def search_replica(client, random):
        query = catalog.create_vectors(random, 1)[0]
        answers.append((client.execute_command(*build_knn_command(10, query)), query))

    def replace_vectors(client, random):
        for key in random.integers(0, catalog.key_count, 5):
            vector = catalog.create_vectors(random, 1)[0].astype(np.float32).tobytes()
            versions[f"d:{key}"].add(vector)
            client.hset(f"d:{key}", "v", vector)
        time.sleep(0.02)

    def bind_step(step, node, seed):
        client, random = node.connect(), np.random.default_rng(seed)
        return lambda: step(client, random)

    def wait_for_searches():
        expected_count = len(answers) + PHASE_SEARCH_COUNT
        wait_until(lambda: len(answers) >= expected_count, "more searches", 30)

    def wait_until_holder_is_asked():
        """Each request carries its query, and nothing else sends the idle holder as much."""
        expected_bytes = proxy.forwarded_byte_count + PHASE_SEARCH_COUNT * catalog.dimension * 4
        wait_until(lambda: proxy.forwarded_byte_count >= expected_bytes, "requests to the holder")

    with repeat_in_background(*(bind_step(search_replica, replica, seed) for seed in range(3))):
        wait_until_holder_is_asked()
        with repeat_in_background(bind_step(replace_vectors, primary, 9)):
            wait_for_searches()
            end_fault = inject_fault(fault, holder, proxy)
            wait_for_searches()
            end_fault()
            holder.wait_for_all_vectors()
        wait_until_holder_is_asked()
    assert replica.get_local_vector_percent() < 100
    for reply, query in answers:
        check_answer(reply, query, versions)


@pytest.mark.parametrize("fault", FAULTS)
def test_refuse_only_reads_of_absent_vectors_without_a_holder(cluster, fault):
    primary, proxy = cluster.start_proxied_primary()
    catalog = load_catalog(primary)
    replica = start_incomplete_replica(cluster, proxy)
    query = catalog.create_vectors(np.random.default_rng(1), 1)[0]
    searches = [build_knn_command(10, query, knn_options=f"EF_RUNTIME {ef}") for ef in (10, 200)]
    expected = list_hits(replica, searches)
    assert expected == list_hits(primary, searches)
    assert replica.execute("HGET", "d:1", "v") == catalog.vectors[1]

    end_fault = inject_fault(fault, primary, proxy)
    for command in (searches[0], ("HGET", "d:2", "v")):
        with pytest.raises(redis.BusyLoadingError, match="vectors that are on other nodes"):
            replica.execute(*command)
    assert replica.execute("HGET", "d:1", "v") == catalog.vectors[1]
    assert replica.execute("FT.SEARCH", "i", "*", "LIMIT", 0, 0) == [catalog.key_count]

    def fetch_vector():
        try:
            return replica.execute("HGET", "d:2", "v")
        except redis.BusyLoadingError:
            return None

    end_fault()
    assert wait_until(fetch_vector, "a holder") == catalog.vectors[2]
    assert list_hits(replica, searches) == expected


def test_keep_answering_when_the_primary_is_lost(cluster, primary):
    catalog = load_catalog(primary)
    cluster.start_replica(primary, vector_storage="disk").wait_for_all_vectors()
    replica = start_incomplete_replica(cluster, primary)
    queries = catalog.create_vectors(np.random.default_rng(2), 50)
    searches = [build_knn_command(10, query, knn_options="EF_RUNTIME 40") for query in queries]
    expected = list_hits(primary, searches)
    primary.kill()
    assert list_hits(replica, searches) == expected


@pytest.mark.parametrize("storage", ["memory", "disk"])
def test_keep_the_popular_vectors_of_a_holder_on_disk(cluster, storage):
    primary = cluster.start_primary(vector_storage="disk")
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage=storage, failpoints="second-stage")
    replica.wait_until_serving()
    queries = catalog.create_vectors(np.random.default_rng(3), 6)
    searches = [build_knn_command(10, query, knn_options="EF_RUNTIME 40") for query in queries]
    expected = list_hits(primary, searches)

    # A search that begins before the replica knows its holder's storage mode requests distances.
    def has_kept_vectors():
        assert list_hits(replica, searches[:5]) == expected[:5]
        primary.pause()
        try:
            return list_hits(replica, searches[:5]) == expected[:5]
        except redis.BusyLoadingError:
            return False
        finally:
            primary.resume()

    wait_until(has_kept_vectors, "the vectors of five searches on the replica")
    primary.kill()
    assert list_hits(replica, searches[:5]) == expected[:5]
    with pytest.raises(redis.BusyLoadingError, match="vectors that are on other nodes"):
        replica.execute(*searches[5])
