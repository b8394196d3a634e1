"""Damage to each kind of file in a data directory."""

import hashlib
import os
from pathlib import Path

import pytest
import redis
from stored_keys import StoredKeys, find_file, overwrite_bytes, pad_log

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until

# The pattern of each irreplaceable file, and an offset at which it holds data.
DATA_FILES = {
    "documents": ("checkpoint/*.documents", 1000),
    "vectors": ("checkpoint/*.vectors", 4096),
    "manifest": ("checkpoint/manifest", 20),
    "log": ("log/*.segment", 4096),
}


def damage_file(node: Node, kind: str) -> None:
    pattern, offset = DATA_FILES[kind]
    # The redo overwrites slots that were reused, so the damage must span many.
    overwrite_bytes(find_file(node, pattern), offset, 64 << 10 if kind == "vectors" else 64)


def hash_checkpoint_files(node: Node) -> dict[Path, str]:
    paths = node.data_directory.glob("checkpoint/*")
    return {path: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


def stop_after_checkpoint(node: Node, primary: Node, keys: StoredKeys) -> None:
    """Leaves a checkpoint, and log entries after it, in the data directory of `node`."""
    node.wait_until_serving(keys.get_position()).wait_for_all_vectors().execute("SAVE")
    keys.write_batches(primary, 3)
    node.wait_until_serving(keys.get_position())
    assert node.terminate() == 0


def test_rebuild_a_lone_primary_with_a_damaged_graph(cluster: Cluster, primary: Node) -> None:
    keys = StoredKeys(primary)
    stop_after_checkpoint(primary, primary, keys)
    overwrite_bytes(find_file(primary, "checkpoint/*.links"), 1000)
    keys.check_node(primary.start())
    assert primary.get_info()["rebuild_count"] == "1"
    keys.write_batches(cluster.wait_for_primary(), 3)
    keys.check_node(cluster.start_replica(primary, shards=6))


@pytest.mark.parametrize("shard_counts", [(4, 2), (4, 2, 7)])
def test_fetch_the_links_on_an_elected_voter_with_a_damaged_graph(
    cluster: Cluster, shard_counts: tuple[int, ...]
) -> None:
    voters = cluster.start_voters(shard_counts)
    keys = StoredKeys(voters[0])
    primary = cluster.wait_for_primary()
    followers = [voter for voter in voters if voter is not primary]
    for voter in voters:
        voter.wait_until_serving(keys.get_position()).execute("SAVE")
    for follower in followers:
        follower.pause()
    # The entry of this write makes the primary's log the latest, so it wins the next election.
    with pytest.raises(redis.ResponseError):
        primary.execute("HSET", "unacknowledged", "field", "value")
    kill_nodes(voters)
    overwrite_bytes(find_file(primary, "checkpoint/*.links"), 1000)

    for voter in voters:
        voter.start()

    keys.check_node(primary)
    assert primary.get_info()["rebuild_count"] == "0"


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
@pytest.mark.parametrize("kind", DATA_FILES)
def test_fetch_again_on_a_replica_with_damaged_data(
    cluster: Cluster, primary: Node, kind: str, vector_storage: str
) -> None:
    keys = StoredKeys(primary)
    replica = cluster.start_replica(primary, shards=6, vector_storage=vector_storage)
    stop_after_checkpoint(replica, primary, keys)
    damage_file(replica, kind)
    keys.check_node(replica.start())
    assert replica.get_info()["last_sync_mode"] == "graph"
    assert "damaged" in replica.read_log()
    wait_for_convergence([primary, replica])


@pytest.mark.parametrize("kind", DATA_FILES)
def test_fetch_again_on_a_voter_with_damaged_data(cluster: Cluster, kind: str) -> None:
    voters = cluster.start_voters(log_retention="1mb")
    primary, follower, _ = voters
    keys = StoredKeys(primary, key_count=10_000)
    stop_after_checkpoint(follower, primary, keys)
    damage_file(follower, kind)
    keys.check_node(follower.start())
    wait_until(lambda: follower.get_info()["voter_state"] == "voting", "a voting follower")
    wait_for_convergence(voters)


def test_purge_a_damaged_segment_that_a_voter_only_retains(cluster: Cluster) -> None:
    voters = cluster.start_voters(log_retention="8mb")
    primary, follower, _ = voters
    keys = StoredKeys(primary, key_count=1000)
    while len(list(follower.data_directory.glob("log/*.segment"))) < 3:
        primary.execute("HSET", "padding", "value", os.urandom(100_000))
    primary.execute("DEL", "padding")
    stop_after_checkpoint(follower, primary, keys)
    oldest_segment = min(follower.data_directory.glob("log/*.segment"))
    os.truncate(oldest_segment, 10_000)

    keys.check_node(follower.start())

    wait_until(lambda: follower.get_info()["voter_state"] == "voting", "a voting follower")
    assert follower.get_info()["last_sync_mode"] == "resume"
    wait_for_convergence(voters)


@pytest.mark.parametrize("kind", ["documents", "vectors", "manifest"])
def test_serve_nothing_and_keep_the_files_on_a_lone_primary_with_damaged_data(
    cluster: Cluster, kind: str
) -> None:
    primary = cluster.start_primary(log_retention="1mb")
    keys = StoredKeys(primary, key_count=10_000)
    pad_log(primary, 1 << 20)
    first_segment_path = min(primary.data_directory.glob("log/*.segment"))
    primary.execute("SAVE")
    wait_until(lambda: not first_segment_path.exists(), "a purged log")
    stop_after_checkpoint(primary, primary, keys)
    damage_file(primary, kind)
    expected_hashes = hash_checkpoint_files(primary)
    primary.start()
    wait_until(lambda: "damaged" in primary.get_info().get("detail", ""), "a report of the damage")
    for command in [("HGET", "d:1", "v"), ("DBSIZE",), ("DEL", "d:1")]:
        with pytest.raises(redis.BusyLoadingError, match="damaged"):
            primary.execute(*command)
    assert hash_checkpoint_files(primary) == expected_hashes


@pytest.mark.parametrize("kind", ["documents", "vectors", "manifest"])
def test_replay_a_complete_log_on_a_lone_primary_with_a_damaged_checkpoint(
    cluster: Cluster, primary: Node, kind: str
) -> None:
    keys = StoredKeys(primary)
    stop_after_checkpoint(primary, primary, keys)
    damage_file(primary, kind)
    keys.check_node(primary.start())
    keys.write_batches(cluster.wait_for_primary())
    primary.execute("SAVE")
    report_count = primary.read_log().count("damaged")
    keys.check_node(primary.restart())
    assert primary.read_log().count("damaged") == report_count > 0


def test_refuse_to_start_a_lone_primary_with_a_damaged_log(primary: Node) -> None:
    StoredKeys(primary)
    primary.kill()
    damage_file(primary, "log")
    path = find_file(primary, "log/*.segment")
    expected_bytes = path.read_bytes()
    assert primary.spawn().wait_for_exit() != 0
    assert f'{path}" is damaged' in primary.read_log()
    assert path.read_bytes() == expected_bytes
