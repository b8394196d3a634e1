"""Read replicas with `--vector-storage remote`, which leave the vectors on other nodes."""

import random
import re

import numpy as np
import pytest
import redis

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.catalog import Catalog, assert_equal_answers, count_syncs, load_catalog
from harness.search import wait_for_background_work


def get_used_bytes(node: Node) -> int:
    return int(node.get_info("memory")["used_memory"])


@pytest.mark.parametrize("attaches_first", [False, True])
def test_answer_like_the_primary_without_storing_vectors(
    cluster: Cluster, primary: Node, attaches_first: bool
) -> None:
    replica = cluster.create_node(replica_of=primary.address, shards=6, vector_storage="remote")
    if attaches_first:
        replica.start().wait_until_serving()
    catalog = load_catalog(primary)
    if not attaches_first:
        replica.start().wait_until_serving()
    with catalog.write_in_background(1500):
        while catalog.write_count < 1.5 * catalog.key_count:
            assert_equal_answers(catalog, primary, replica)
    wait_for_convergence([primary, replica])
    catalog.assert_equal_vectors(replica)
    # The vectors that are written before the index has codes are stored.
    assert replica.get_local_vector_percent() <= (50 if attaches_first else 0)
    assert get_used_bytes(replica) < get_used_bytes(primary) - catalog.get_vector_bytes() / 2
    assert count_syncs(replica) == 1


def test_follow_bulk_deletes_and_drops(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    max_bytes = get_used_bytes(primary) - catalog.get_vector_bytes() / 2
    primary.execute("DEL", *(f"d:{key}" for key in range(2000, catalog.key_count)))
    catalog.vectors = {key: catalog.vectors[key] for key in range(2000)}
    wait_until(lambda: get_used_bytes(primary) < max_bytes, "cleared slots")
    with catalog.write_in_background(1500):
        assert_equal_answers(catalog, primary, replica, 200)
    primary.execute("FT.DROPINDEX", "i")
    wait_for_convergence([primary, replica])
    catalog.assert_equal_vectors(replica)


def test_sync_without_the_vectors_of_a_dropped_index(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    primary.execute("FT.DROPINDEX", "i")
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    catalog.assert_equal_vectors(replica)
    assert get_used_bytes(replica) < catalog.get_vector_bytes() / 2


def test_redo_without_storing_vectors_that_have_codes(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    long_keys = [random.Random(index).randbytes(1 << 16) for index in range(64)]
    for key in long_keys:
        primary.execute("HSET", key, "field", 1)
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
    primary.execute("DEL", *long_keys)
    proxy.bytes_per_second = None
    replica.resume()
    wait_for_convergence([primary, replica.wait_until_serving()])
    catalog.assert_equal_vectors(replica)
    assert replica.get_local_vector_percent() <= 50


@pytest.mark.parametrize("vector_storage", ["disk", "remote"])
def test_keep_evacuated_vectors_out_of_the_memory_of_an_absent_replica(
    cluster: Cluster, primary: Node, vector_storage: str
) -> None:
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage=vector_storage, max_memory="48mb")
    replica.wait_until_serving().pause()
    primary.execute("FT.DROPINDEX", "i")
    primary.execute("DEL", *(f"d:{key}" for key in catalog.vectors if key % 20 < 11))
    catalog.vectors = {key: vector for key, vector in catalog.vectors.items() if key % 20 >= 11}
    wait_until(lambda: get_used_bytes(primary) < 0.6 * catalog.get_vector_bytes(), "the evacuation")
    replica.resume()
    new_replica = cluster.start_replica(primary, vector_storage=vector_storage)
    for node in (replica, new_replica):
        wait_for_convergence([primary, node.wait_until_serving()])
        catalog.assert_equal_vectors(node)
        assert get_used_bytes(node) < catalog.get_vector_bytes() / 4


def test_use_another_holder_and_refuse_reads_without_one(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    catalog = load_catalog(voters[0])
    replica = cluster.start_replica(*voters, vector_storage="remote").wait_until_serving()
    with pytest.raises(redis.ResponseError, match="without --data-dir"):
        voters[0].execute("VOTER", "ADD", "127.0.0.1", replica.port)
    expected_keys = catalog.search_nearest(voters[0])
    for voter in voters:
        assert catalog.search_nearest(replica) == expected_keys
        voter.kill()
    with pytest.raises(redis.BusyLoadingError):
        catalog.search_nearest(replica)
    for voter in voters:
        voter.start()
    assert wait_until(lambda: catalog.search_nearest(replica), "a holder") == expected_keys


def test_sync_again_when_a_rebuilt_primary_replaces_the_graph(
    cluster: Cluster, primary: Node
) -> None:
    catalog = load_catalog(primary)
    with catalog.write_in_background(2000):
        wait_until(lambda: catalog.write_count > catalog.key_count + 2000, "churn")
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    primary.execute("SAVE")
    primary.restart(failpoints="renumber").wait_until_serving()
    wait_until(lambda: count_syncs(replica) == 2, "a second sync")
    assert_equal_answers(catalog, primary, replica.wait_until_serving())


def test_rebuild_from_vectors_on_disk_if_each_synced_graph_is_unusable(
    cluster: Cluster, primary: Node
) -> None:
    # A rebuild in disk mode makes about 1,000 reads for each vector.
    catalog = Catalog(primary, 1000, 64)
    replica = cluster.start_replica(primary, vector_storage="remote", failpoints="renumber")
    info = replica.wait_until_serving().get_info()
    assert (info["last_sync_mode"], count_syncs(replica)) == ("rebuild", 3)
    assert len(set(catalog.search_nearest(replica)) & set(catalog.search_nearest(primary))) >= 9
    with catalog.write_in_background(500):
        position = primary.get_position()
        replica.wait_until_serving(position + 20)
    replica.wait_until_serving(primary.get_position())
    catalog.assert_equal_vectors(replica)


def test_name_the_modes_that_fit(cluster: Cluster, primary: Node) -> None:
    catalog = Catalog(primary, 30_000, 512)
    wait_for_background_work(primary)
    replica = cluster.start_replica(primary, max_memory="48mb")
    suggestion = "--vector-storage disk.*--vector-storage remote.*--max-memory"
    wait_until(lambda: re.search(suggestion, replica.get_info().get("detail", "")), "a suggestion")
    replica.restart(vector_storage="remote").wait_until_serving()
    assert catalog.search_nearest(replica) == catalog.search_nearest(primary)


def test_refuse_to_start_as_a_primary(cluster: Cluster) -> None:
    node = cluster.create_node(vector_storage="remote").spawn()
    assert node.wait_for_exit() != 0
    assert "only for a read replica" in node.read_log()
