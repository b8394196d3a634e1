"""`--vector-storage disk` as replica, donor and voter."""

from functools import partial

import numpy as np
import numpy.typing as npt
import pytest
import redis
from stored_keys import DIMENSION, StoredKeys, find_file, overwrite_bytes

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until
from harness.search import Answer, execute_commands, search_knn


def search_at_one_position(nodes: list[Node], query: npt.ArrayLike) -> list[Answer] | None:
    """Background work changes the graph and the position after the last write."""
    answers = [search_knn(node, 10, query, "*", "EF_RUNTIME 500") for node in nodes]
    positions = {answer.position for answer in answers} | {node.get_position() for node in nodes}
    return answers if len(positions) == 1 else None


@pytest.mark.parametrize("has_data_directory", [True, False])
def test_sync_a_disk_replica_under_writes(
    cluster: Cluster, primary: Node, has_data_directory: bool
) -> None:
    keys = StoredKeys(primary)
    flags = {} if has_data_directory else {"data_dir": None}
    with keys.write_in_background(primary):
        replica = cluster.start_replica(primary, shards=6, vector_storage="disk", **flags)
        assert replica.wait_until_serving().get_info()["last_sync_mode"] == "graph"
        keys.wait_for_writes(batch_count=40)
    keys.check_node(replica)
    wait_for_convergence([primary, replica])
    for query in np.random.default_rng(2).standard_normal((20, DIMENSION)):
        answers = wait_until(partial(search_at_one_position, [primary, replica], query), "answers")
        assert answers[0].keys == answers[1].keys
    if not has_data_directory:
        assert replica.terminate() == 0


def test_keep_one_copy_of_the_vectors_on_disk(cluster: Cluster) -> None:
    primary = cluster.start_primary(vector_storage="disk")
    keys = StoredKeys(primary)
    for _ in range(2):
        primary.execute("SAVE")
        paths = list(primary.data_directory.glob("*/*.vectors"))
        assert len(paths) == 2
        assert paths[0].samefile(paths[1])
        keys.check_node(primary.restart())
    cluster.wait_for_primary().execute("FLUSHALL")
    primary.execute("SAVE")
    wait_until(lambda: not list(primary.data_directory.glob("*/*.vectors")), "no vector file")


@pytest.mark.parametrize("replica_storage", ["memory", "disk"])
def test_sync_from_a_disk_donor_under_writes(cluster: Cluster, replica_storage: str) -> None:
    primary = cluster.start_primary(vector_storage="disk")
    keys = StoredKeys(primary)
    with keys.write_in_background(primary):
        keys.wait_for_writes(batch_count=40)
        replica = cluster.start_replica(primary, shards=6, vector_storage=replica_storage)
        replica.wait_until_serving().wait_for_all_vectors()
        assert replica.get_info()["rebuild_count"] == "0"
    keys.check_node(replica)
    wait_for_convergence([primary, replica])


def test_fail_over_and_restart_disk_voters(cluster: Cluster) -> None:
    voters = cluster.start_voters(vector_storage="disk", log_retention="1mb")
    primary = voters[0]
    keys = StoredKeys(primary)
    for killed_count in [1, 3]:
        with keys.write_in_background(primary):
            for voter in voters:
                wait_until(partial(voter.execute, "SAVE"), "a checkpoint")
            # A follower that lagged behind a purge syncs, and counts as failed meanwhile.
            position = keys.get_position()
            for voter in voters:
                voter.wait_until_serving(position)
            keys.wait_for_writes(batch_count=20)
            killed_voters = sorted(voters, key=lambda voter: voter is not primary)[:killed_count]
            kill_nodes(killed_voters)
        if killed_count == 1:
            keys.write_batches(cluster.wait_for_primary(), 5)
        for voter in killed_voters:
            voter.start()
        for voter in voters:
            keys.check_node(voter)
        wait_for_convergence(voters)
        primary = cluster.wait_for_primary()


def test_never_serve_a_vector_that_is_damaged_while_the_node_runs(
    cluster: Cluster, primary: Node
) -> None:
    keys = StoredKeys(primary)
    expected_vectors = execute_commands(primary, (("HGET", key, "v") for key in keys.keys))
    replica = cluster.start_replica(primary, vector_storage="disk").wait_for_all_vectors()
    overwrite_bytes(find_file(replica, "vectors/*.vectors"), 4096, 64 << 10)
    error_count = 0
    for key, expected_vector in zip(keys.keys, expected_vectors, strict=True):
        try:
            assert replica.execute("HGET", key, "v") == expected_vector
        except (redis.ResponseError, redis.BusyLoadingError):
            error_count += 1
    assert error_count > 0
    keys.write_batches(primary)
    keys.check_node(replica)


def test_never_pass_a_damaged_vector_to_another_node(cluster: Cluster, primary: Node) -> None:
    keys = StoredKeys(primary)
    donor = cluster.start_replica(primary, vector_storage="disk").wait_for_all_vectors()
    overwrite_bytes(find_file(donor, "vectors/*.vectors"), 4096, len(keys.keys) * DIMENSION * 4)
    keys.check_node(cluster.start_replica(donor, shards=6))
