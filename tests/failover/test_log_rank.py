"""The rule of docs/operations.md that selects the node for FAILOVER FORCE."""

import shutil
from pathlib import Path

import pytest
import redis
from failover_load import force_failover, try_write, wait_for_voters

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until


def read_log_rank(node: Node) -> str:
    return wait_until(lambda: node.get_info().get("log_rank"), f"log_rank of {node.address}")


def try_force(node: Node) -> bool:
    """Returns False if `node` refuses, as it does while it loads its data directory."""
    try:
        node.execute("FAILOVER", "FORCE")
    except redis.ResponseError:
        return False
    return True


def write_key(voters: list[Node], key: str) -> None:
    wait_until(lambda: any(try_write(voter, key) == "OK" for voter in voters), f"write of {key}")


@pytest.mark.parametrize(
    ("stale_role", "current_role"), [("voter", "voter"), ("replica", "voter"), ("voter", "replica")]
)
def test_select_the_survivor_with_every_acknowledged_write(
    cluster: Cluster, stale_role: str, current_role: str
) -> None:
    voters = cluster.start_voters()
    wait_for_voters(voters)
    write_key(voters, "first")
    replica = cluster.start_replica(*voters).wait_for_all_vectors()
    wait_for_convergence(cluster.nodes)
    for node in cluster.nodes:
        node.execute("SAVE")
    stale = voters[1] if stale_role == "voter" else replica
    current = voters[2] if current_role == "voter" else replica
    # The last write then needs the acknowledgement of voters[2].
    kill_nodes({voters[1], stale})
    write_key([voters[0], voters[2]], "last")
    if current is replica:
        wait_for_convergence([voters[0], voters[2], replica])
        replica.execute("SAVE")
    kill_nodes((voters[2], voters[0], replica))

    # Of equal ranks, `max` returns the first.
    selected = max((stale.start(), current.start()), key=read_log_rank)
    wait_until(lambda: try_force(selected), "FAILOVER FORCE")

    assert cluster.wait_for_primary([selected]).execute("EXISTS", "first", "last") == 2


def test_rank_a_forced_history_above_a_longer_abandoned_log(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    replica.execute("SAVE")
    replica.kill()
    for index in range(20):
        write_key([primary], f"key:{index}")
    abandoned_rank = read_log_rank(primary)
    primary.kill()
    assert read_log_rank(replica.start()) < abandoned_rank

    wait_until(lambda: try_force(replica), "FAILOVER FORCE")

    assert read_log_rank(replica) > abandoned_rank


@pytest.mark.parametrize("has_follower", [False, True])
def test_rank_a_fenced_old_disk_below_its_replica(
    cluster: Cluster, primary: Node, tmp_path: Path, has_follower: bool
) -> None:
    write_key([primary], "first")
    stale = cluster.start_replica(primary).wait_for_all_vectors() if has_follower else primary
    if has_follower:
        stale.kill()
    primary.execute("SAVE")
    primary.pause()
    shutil.copytree(primary.data_directory, tmp_path / "old")
    primary.resume()
    write_key([primary], "last")
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    replica.pause()
    primary.kill()
    shutil.rmtree(primary.data_directory)
    shutil.copytree(tmp_path / "old", primary.data_directory)
    position = cluster.wait_for_primary([primary.start()]).get_position()
    if has_follower:
        stale.start().wait_until_serving(position)
    replica.resume()
    wait_until(lambda: "old" in primary.get_info().get("detail", ""), "the fencing")

    wait_until(lambda: read_log_rank(stale) < read_log_rank(replica), "the lower rank")
    with pytest.raises(redis.ResponseError, match=f"client writes that are on {replica.address};"):
        force_failover(stale)
    force_failover(replica)
    assert cluster.wait_for_primary([replica]).execute("EXISTS", "first", "last") == 2
    wait_for_convergence(cluster.nodes)
