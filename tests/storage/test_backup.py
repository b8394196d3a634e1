"""`BACKUP`, and new clusters that start from one."""

import shutil
from pathlib import Path

import pytest
import redis
from stored_keys import StoredKeys

from harness import Cluster, Node, wait_for_convergence


def take_backup(node: Node, destination: Path) -> int:
    """Moves a new backup of `node` to `destination`, and returns its position."""
    _, directory, _, position = node.execute("BACKUP", "test")
    assert Path(directory.decode()) == node.data_directory / "backups" / "test"
    shutil.move(directory.decode(), destination)
    return int(position)


@pytest.mark.parametrize(("source_storage", "storage"), [("memory", "disk"), ("disk", "memory")])
def test_start_a_lone_primary_from_a_backup_taken_under_writes(
    cluster: Cluster, source_storage: str, storage: str
) -> None:
    source = cluster.start_primary(vector_storage=source_storage)
    keys = StoredKeys(source)
    restored = cluster.create_node(shards=7, vector_storage=storage)
    with keys.write_in_background(source):
        acknowledged_position = keys.get_position()
        position = take_backup(source, restored.data_directory)
        keys.wait_for_writes()
    assert acknowledged_position <= position < keys.get_position()
    source.kill()
    shutil.rmtree(source.data_directory)

    keys.check_node(restored.start(), position)
    assert restored.get_info()["rebuild_count"] == "0"
    cluster.wait_for_primary([restored]).execute("HSET", "new", "field", "value")
    assert restored.restart().wait_until_serving().execute("HGET", "new", "field") == b"value"


@pytest.mark.parametrize("copy_count", [1, 3])
def test_start_three_voters_from_a_replica_backup_while_its_cluster_runs(
    cluster: Cluster, copy_count: int
) -> None:
    old_primary = cluster.start_voters()[0]
    keys = StoredKeys(old_primary)
    replica = cluster.start_replica(old_primary).wait_for_all_vectors()
    voters = [cluster.create_node(shards=shard_count) for shard_count in (1, 5, 16)]
    with keys.write_in_background(old_primary):
        position = take_backup(replica, voters[0].data_directory)
    for voter in voters[1:copy_count]:
        shutil.copytree(voters[0].data_directory, voter.data_directory)
    cluster.start_group(voters)
    for voter in voters:
        keys.check_node(voter, position)

    cluster.wait_for_primary(voters).execute("HSET", "new", "field", "value")
    wait_for_convergence(voters)
    keys.write_batches(old_primary)
    keys.check_node(replica)
    assert not replica.execute("EXISTS", "new")


@pytest.mark.parametrize("name", ["", "..", "../outside", "a/b", ".partial", "x" * 101])
def test_reject_a_backup_name_that_is_not_a_plain_file_name(primary: Node, name: str) -> None:
    with pytest.raises(redis.ResponseError, match="backup name"):
        primary.execute("BACKUP", name)
    assert not (primary.data_directory / "backups").exists()


def test_never_overwrite_a_backup(primary: Node) -> None:
    primary.execute("BACKUP", "first")
    with pytest.raises(redis.ResponseError, match="already exists"):
        primary.execute("BACKUP", "first")
