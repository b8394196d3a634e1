"""FAILOVER, FAILOVER FORCE and VOTER."""

import pytest
import redis
from failover_load import FailoverLoad, force_failover, try_write, wait_for_voters

from harness import Cluster, Node, allocate_port, wait_for_convergence, wait_until
from harness.products import load_products


def test_fail_over_under_load_without_an_unknown_outcome(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    cluster.start_replica(voters[0], shards=6)
    with FailoverLoad(voters[0], cluster.nodes) as load:
        for source, target in zip(voters, [*voters[1:], voters[0]], strict=True):
            load.wait_for_writes()
            assert source.execute("FAILOVER", "TO", "127.0.0.1", target.port) == b"OK"
            assert cluster.wait_for_primary() is target
        load.wait_for_writes()
        assert voters[0].execute("FAILOVER") == b"OK"
        assert cluster.wait_for_primary() is not voters[0]
        load.wait_for_writes()
    load.check_nodes(cluster.nodes)
    assert not load.unknown
    assert not any(load.search_failure_counts.values())


def test_refuse_commands_that_cannot_be_carried_out(cluster: Cluster) -> None:
    primary, follower, _ = cluster.start_voters()
    replica = cluster.start_replica(primary, data_dir=None).wait_until_serving()
    foreign_node = cluster.start_primary()
    host = "127.0.0.1"
    cases: list[tuple[Node, list[object], str]] = [
        (follower, ["FAILOVER"], primary.address),
        (follower, ["VOTER", "REMOVE", host, primary.port], primary.address),
        (primary, ["FAILOVER", "TO", host, replica.port], "is not a voter"),
        (primary, ["FAILOVER", "TO", host, primary.port], "is the primary already"),
        (foreign_node, ["FAILOVER"], "no other voter"),
        (primary, ["FAILOVER", "FORCE"], "is reachable"),
        (follower, ["FAILOVER", "FORCE"], "is reachable"),
        (replica, ["REPLICAOF", "NO", "ONE"], "is reachable"),
        (primary, ["VOTER", "ADD", host, follower.port], "is a voter already"),
        (primary, ["VOTER", "ADD", host, replica.port], "without --data-dir"),
        (primary, ["VOTER", "ADD", host, foreign_node.port], "another cluster"),
        (primary, ["VOTER", "ADD", host, allocate_port()], "cannot add"),
        (primary, ["VOTER", "REMOVE", host, replica.port], "is not a voter"),
        (foreign_node, ["VOTER", "REMOVE", host, foreign_node.port], "cannot remove"),
    ]
    for node, command, expected_message in cases:
        with pytest.raises(redis.ResponseError, match=expected_message):
            node.execute(*command)
    assert try_write(primary) == "OK"


def test_force_the_survivor_of_two_voters_without_loss(cluster: Cluster) -> None:
    primary, survivor = cluster.start_voters([4, 3])
    with FailoverLoad(primary, cluster.nodes) as load:
        load.wait_for_writes()
        primary.kill()
        assert (
            force_failover(survivor)
            == "OK every acknowledged write is present, unless the other voter was forced too"
        )
        assert survivor.get_info()["durability"] == "local"
        load.wait_for_writes()
        primary.start()
        assert survivor.execute("VOTER", "ADD", "127.0.0.1", primary.port) == b"OK"
        assert survivor.get_info()["durability"] == "durable"
        load.wait_for_writes()
    load.check_nodes(cluster.nodes)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_make_returning_voters_follow_the_forced_history(cluster: Cluster, fault: str) -> None:
    primary, follower, survivor = cluster.start_voters()
    load_products(primary)
    survivor.wait_until_serving(primary.get_position()).kill()
    assert try_write(primary, "abandoned") == "OK"
    old_position = primary.get_position()
    for voter in (primary, follower):
        getattr(voter, fault)()
    survivor.start().wait_until_loaded()
    options = ["DISCARD"] if fault == "pause" else []
    assert force_failover(survivor, *options) == "OK acknowledged writes may be missing"
    assert try_write(cluster.wait_for_primary([survivor]), "forced") == "OK"
    assert survivor.get_position() > old_position
    for voter in (primary, follower):
        if fault == "kill":
            voter.start()
        else:
            voter.resume()
    wait_for_convergence(cluster.nodes)
    survivor.restart()
    assert cluster.wait_for_primary() is survivor
    wait_for_convergence(cluster.nodes)
    assert [primary.execute("EXISTS", key) for key in ("abandoned", "forced", "p:0")] == [0, 1, 1]
    assert try_write(primary) == "READONLY"


def test_promote_a_read_replica_and_demote_the_old_primary(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    promoted, other = (cluster.start_replica(primary, shards=count) for count in (6, 2))
    wait_for_convergence(cluster.nodes)
    wait_until(lambda: other.execute("SENTINEL", "REPLICAS", "vecgraft")[1:], "both replicas")
    primary.kill()
    assert force_failover(promoted) == "OK acknowledged writes may be missing"
    assert try_write(promoted, "forced") == "OK"
    wait_for_convergence([promoted, other])
    promoted.restart()
    assert cluster.wait_for_primary([promoted]) is promoted
    primary.start()
    wait_for_convergence(cluster.nodes)
    assert primary.execute("EXISTS", "forced") == 1
    assert try_write(primary) == "READONLY"


def test_refuse_to_force_a_node_without_data(cluster: Cluster, primary: Node) -> None:
    primary.kill()
    replica = cluster.start_replica(primary)
    with pytest.raises(redis.ResponseError, match="has not loaded"):
        replica.execute("FAILOVER", "FORCE")


def test_grow_a_lone_primary_to_three_voters_and_remove_it(cluster: Cluster, primary: Node) -> None:
    added = [cluster.start_replica(primary, shards=count) for count in (6, 2, 3)]
    with FailoverLoad(primary, cluster.nodes) as load:
        for node in added:
            load.wait_for_writes()
            assert primary.execute("VOTER", "ADD", "127.0.0.1", node.port) == b"OK"
        assert primary.get_info()["durability"] == "durable"
        assert not load.refused
        assert primary.execute("VOTER", "REMOVE", "127.0.0.1", primary.port) == b"OK"
        load.wait_for_writes()
        assert not load.unknown
        # The three new voters tolerate a failure, and their flags no longer matter.
        successor = cluster.wait_for_primary(added)
        successor.kill()
        load.wait_for_writes()
        successor.start()
        primary.restart()
        wait_for_voters(added)
    load.check_nodes(cluster.nodes)
    assert primary.get_info()["voter_state"] == "none"


def test_refuse_writes_on_a_lone_primary_that_must_be_durable(cluster: Cluster) -> None:
    primary = cluster.start_primary(durability="durable")
    assert try_write(primary) == "NOREPLICAS"
    replica = cluster.start_replica(primary)
    assert primary.execute("VOTER", "ADD", "127.0.0.1", replica.port) == b"OK"
    assert try_write(primary) == "OK"


@pytest.mark.parametrize("fault", ["exit", "pause"])
def test_finalize_no_upgrade_by_the_last_report_of_a_voter(cluster: Cluster, fault: str) -> None:
    primary, *followers = voters = cluster.start_voters(failpoints="next-version")
    wait_for_voters(voters)
    wait_until(lambda: all(v.get_info()["voting_voter_count"] == "3" for v in voters), "the list")
    stopped = primary if fault == "exit" else followers[0]
    if fault == "exit":
        assert stopped.terminate() == 0
    else:
        stopped.pause()

    others = [voter for voter in voters if voter is not stopped]
    with pytest.raises(redis.ResponseError, match=f"{stopped.address} is unreachable"):
        cluster.wait_for_primary(others).execute("UPGRADE", "FINALIZE")
