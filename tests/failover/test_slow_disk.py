"""A primary whose disk is slow or frozen hands leadership to another voter."""

import subprocess
from pathlib import Path

import pytest
from failover_load import FailoverLoad

from harness import Cluster, Node, require_program

SLOW_SYNC_MS = 400
FROZEN_SYNC_MS = 600_000


def start_voters_with_slow_disks(cluster: Cluster) -> list[Node]:
    library_path = cluster.directory / "slow_disk.so"
    source_path = Path(__file__).with_name("slow_disk.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", str(library_path), str(source_path)]
    subprocess.run(command, check=True)
    voters = [cluster.create_node() for _ in range(3)]
    for voter in voters:
        voter.environment["LD_PRELOAD"] = str(library_path)
        voter.environment["SYNC_DELAY_FILE"] = str(voter.log_path.with_name("delay"))
    return cluster.start_group(voters)


def set_sync_delay(node: Node, delay_ms: int) -> None:
    with Path(node.environment["SYNC_DELAY_FILE"]).open("ab") as file:
        file.truncate(delay_ms)


@pytest.mark.parametrize("delay_ms", [SLOW_SYNC_MS, FROZEN_SYNC_MS])
def test_hand_over_from_a_primary_with_a_slow_disk(cluster: Cluster, delay_ms: int) -> None:
    primary, *followers = start_voters_with_slow_disks(cluster)
    with FailoverLoad(primary, cluster.nodes) as load:
        load.wait_for_writes(10)
        set_sync_delay(primary, delay_ms)
        cluster.wait_for_primary(followers, timeout_s=30)
        load.wait_for_writes()
        assert not primary.is_primary()
        set_sync_delay(primary, 0)
        load.wait_for_writes()
    load.check_nodes(cluster.nodes)
    assert "disk holds writes back" in primary.read_log()
