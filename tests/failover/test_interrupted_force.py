"""A process that ends during FAILOVER FORCE, before the first record of the new history."""

import subprocess
from pathlib import Path

import pytest
import redis
from failover_load import force_failover, wait_for_voters

from harness import Cluster, Node, kill_nodes, require_program, wait_for_convergence


def crash_during_force(cluster: Cluster, node: Node, fsync_count: int) -> None:
    library_path, trigger_path = cluster.directory / "crash.so", cluster.directory / "trigger"
    source_path = Path(__file__).with_name("crashing_fsync.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", str(library_path), str(source_path)]
    subprocess.run(command, check=True)
    node.environment |= {
        "LD_PRELOAD": str(library_path),
        "TRIGGER_PATH": str(trigger_path),
        "CRASH_CALL_COUNT": str(fsync_count),
    }
    node.restart().wait_until_loaded()
    trigger_path.touch()
    with pytest.raises(redis.ConnectionError):
        node.execute("FAILOVER", "FORCE")
    node.wait_for_exit()
    trigger_path.unlink()


# The first fsync is that of the new membership, and the third follows the commit of that entry.
@pytest.mark.parametrize("fsync_count", [1, 3])
@pytest.mark.parametrize("role", ["replica", "voter"])
def test_undo_the_force_at_the_next_start(cluster: Cluster, role: str, fsync_count: int) -> None:
    voters = cluster.start_voters()
    node = voters[1] if role == "voter" else cluster.start_replica(*voters).wait_for_all_vectors()
    node.execute("SAVE")
    kill_nodes(cluster.nodes)
    crash_during_force(cluster, node, fsync_count)

    wait_for_voters([voter.start() for voter in voters])
    cluster.wait_for_primary(voters).execute("HSET", "later", "field", 1)
    if role == "replica":
        node.start().wait_until_serving()

    wait_for_convergence(cluster.nodes)
    assert node.execute("EXISTS", "later") == 1
    assert "undoing a FAILOVER FORCE" in node.read_log()
    assert node.get_info()["is_voter"] == str(int(role == "voter"))


def test_accept_a_repeated_force(cluster: Cluster, primary: Node) -> None:
    primary.execute("HSET", "key", "field", 1)
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    primary.kill()
    crash_during_force(cluster, replica, 3)

    force_failover(replica.start().wait_until_loaded())

    assert cluster.wait_for_primary([replica.restart()]).execute("HINCRBY", "key", "field", 1) == 2
