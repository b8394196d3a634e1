"""Power losses that drop every byte and every directory change that was not fsynced."""

import shutil

import pytest
from stored_keys import StoredKeys
from volatile_disk import VolatileDisk

from harness import Cluster, kill_nodes_atomically, wait_for_convergence
from harness.raw_client import RawClient


@pytest.mark.parametrize("keeps_names", [False, True])
@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_keep_acknowledged_writes_on_a_lone_primary(
    cluster: Cluster, vector_storage: str, keeps_names: bool
) -> None:
    primary = cluster.create_node(vector_storage=vector_storage, log_retention="256kb")
    disk = VolatileDisk(primary, keeps_names)
    keys = StoredKeys(cluster.wait_for_primary([primary.start()]))
    for checkpoint_state in ["none", "complete", "running", "running", "none"]:
        with keys.write_in_background(primary), RawClient(primary.port) as client:
            if checkpoint_state == "complete":
                assert client.execute("SAVE") == b"OK"
            elif checkpoint_state == "running":
                client.send_bytes(b"SAVE\r\n" * 1000)
                keys.wait_for_writes()
            disk.cut_power()
        keys.check_node(cluster.wait_for_primary([primary.start()]))
        assert "damaged" not in primary.read_log()


def test_keep_acknowledged_writes_on_the_followers_alone(cluster: Cluster) -> None:
    voters = [cluster.create_node(log_retention="256kb") for _ in range(3)]
    disks = [VolatileDisk(voter, keeps_names=False) for voter in voters]
    primary = cluster.start_group(voters)[0]
    keys = StoredKeys(primary)
    with keys.write_in_background(primary):
        # An election would fsync the logs of the followers before the power cut.
        kill_nodes_atomically([primary, *voters])
    for disk in disks:
        disk.cut_power()
    shutil.rmtree(primary.data_directory)
    for voter in voters:
        voter.start()
    for voter in voters:
        keys.check_node(voter)
    wait_for_convergence(voters)


@pytest.mark.parametrize("source_kind", ["backup", "data directory"])
def test_keep_acknowledged_writes_on_a_copy_that_was_not_fsynced(
    cluster: Cluster, source_kind: str
) -> None:
    source = cluster.start_primary(log_retention="256kb")
    keys = StoredKeys(source)
    source.execute("SAVE")
    source.execute("BACKUP", "nightly")
    assert source.terminate() == 0
    restored = cluster.create_node()
    disk = VolatileDisk(restored, keeps_names=False)
    subdirectory = "backups/nightly" if source_kind == "backup" else ""
    shutil.copytree(source.data_directory / subdirectory, restored.data_directory)
    keys.write_batches(cluster.wait_for_primary([restored.start()]))
    disk.cut_power()
    keys.check_node(cluster.wait_for_primary([restored.start()]))
