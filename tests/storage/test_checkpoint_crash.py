"""SIGKILL during writes and checkpoints, and the data directory's lock."""

import socket
import time

import pytest
from stored_keys import StoredKeys

from harness import Cluster, Node, wait_for_convergence

# A manifest, two section files and one vector file.
CHECKPOINT_FILE_COUNT = 4


def count_checkpoint_files(node: Node) -> int:
    return len(list((node.data_directory / "checkpoint").iterdir()))


def kill_during_checkpoint(node: Node, new_file_count: int) -> bool:
    """Kills `node` once a checkpoint has `new_file_count` files. Returns if it was unfinished."""
    with socket.create_connection(("127.0.0.1", node.port)) as connection:
        connection.sendall(b"SAVE\r\n" * 1000)
        deadline = time.monotonic() + 60
        while count_checkpoint_files(node) < CHECKPOINT_FILE_COUNT + new_file_count:
            assert time.monotonic() < deadline, "no checkpoint was observed in progress"
        node.kill()
    return count_checkpoint_files(node) > CHECKPOINT_FILE_COUNT


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_keep_acknowledged_writes_after_kills_during_checkpoints(
    cluster: Cluster, vector_storage: str
) -> None:
    primary = cluster.start_primary(vector_storage=vector_storage, log_retention="1mb")
    keys = StoredKeys(primary, key_count=6000)
    primary.execute("SAVE")
    interrupted_count = 0
    for shard_count, new_file_count in [(7, 1), (1, 2), (16, 2), (3, 2), (4, 2)]:
        with keys.write_in_background(primary):
            interrupted_count += kill_during_checkpoint(primary, new_file_count)
        keys.check_node(primary.start(shards=shard_count))
        info = primary.get_info()
        assert (info["last_sync_mode"], info["rebuild_count"]) == ("resume", "0")
        assert count_checkpoint_files(primary) == CHECKPOINT_FILE_COUNT
        cluster.wait_for_primary()
    assert interrupted_count > 0


def test_switch_the_storage_mode_across_kills_during_writes(cluster: Cluster) -> None:
    primary = cluster.start_primary(log_retention="1mb")
    keys = StoredKeys(primary)
    for vector_storage in ["disk", "memory", "disk", "disk", "memory"]:
        with keys.write_in_background(primary):
            primary.execute("SAVE")
            keys.wait_for_writes(batch_count=20)
            primary.kill()
        keys.check_node(primary.start(vector_storage=vector_storage))
        cluster.wait_for_primary()


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_resume_a_replica_that_was_killed_during_a_checkpoint(
    cluster: Cluster, primary: Node, vector_storage: str
) -> None:
    keys = StoredKeys(primary)
    replica = cluster.start_replica(primary, shards=6, vector_storage=vector_storage)
    replica.wait_for_all_vectors().execute("SAVE")
    with keys.write_in_background(primary):
        for new_file_count in [1, 2, 2]:
            kill_during_checkpoint(replica, new_file_count)
            assert replica.start().wait_until_serving().get_info()["last_sync_mode"] == "resume"
    keys.check_node(replica)
    wait_for_convergence([primary, replica])


def test_refuse_a_data_directory_that_another_process_uses(cluster: Cluster, primary: Node) -> None:
    keys = StoredKeys(primary, key_count=100)
    second_node = cluster.create_node(data_dir=primary.data_directory).spawn()
    assert second_node.wait_for_exit() != 0
    assert "is in use by another process" in second_node.read_log()
    keys.write_batches(primary)
    keys.check_node(primary.restart())
