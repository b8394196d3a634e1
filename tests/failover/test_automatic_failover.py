"""The loss of one voter, or a minority of five, costs no acknowledged write and no search."""

import pytest
from failover_load import FailoverLoad, try_write, wait_for_voters

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until
from harness.products import build_search, load_churned_products, load_products


def restart_with_rebuild(voter: Node) -> None:
    voter.execute("SAVE")
    voter.environment["VECGRAFT_FAILPOINTS"] = "renumber"
    voter.restart(shards=3).wait_until_serving()
    assert voter.get_info()["holds_shared_graph"] == "0"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_elect_a_new_primary_and_keep_searching(cluster: Cluster, fault: str) -> None:
    primary, *followers = cluster.start_voters()
    replica = cluster.start_replica(primary, shards=6)
    with FailoverLoad(primary, cluster.nodes) as load:
        load.wait_for_writes()
        getattr(primary, fault)()
        cluster.wait_for_primary(followers)
        load.wait_for_writes()
        if fault == "kill":
            primary.start()
        else:
            primary.resume()
        wait_for_voters([primary])
        load.wait_for_writes()
    load.check_nodes(cluster.nodes)
    assert [load.search_failure_counts[node.address] for node in [*followers, replica]] == [0] * 3
    assert not primary.is_primary()
    # Neither the deposed primary nor the replica needed another snapshot.
    assert "fetching a snapshot" not in primary.read_log()
    assert replica.read_log().count("fetching a snapshot") == 1


def test_search_the_last_acknowledged_writes_on_the_new_primary(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    load_products(primary, 10_000)
    position = primary.get_position()
    primary.kill()
    successor = cluster.wait_for_primary(followers)
    for number in range(9_900, 10_000):
        search_position, hits = successor.execute("WITHPOSITION", *build_search(number, 1))
        assert search_position >= position
        assert hits[1:] == [f"p:{number}".encode()]
    information = successor.execute("FT.INFO", "products")
    assert int(information[information.index(b"num_docs") + 1]) == 10_000


def test_survive_the_loss_of_two_of_five_voters(cluster: Cluster) -> None:
    voters = cluster.start_voters([1, 2, 3, 4, 5])
    with FailoverLoad(voters[0], voters) as load:
        load.wait_for_writes()
        kill_nodes(voters[:2])
        load.wait_for_writes()
        for voter in voters[:2]:
            voter.start()
        wait_for_voters(voters)
    load.check_nodes(voters)


def test_refuse_writes_without_a_majority_and_resume_with_one(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    load_products(primary)
    for follower in followers:
        follower.pause()
    assert try_write(primary) in ("TIMEOUT", "NOREPLICAS")
    wait_until(lambda: not primary.is_primary(), "the primary steps down")
    assert try_write(primary, "refused") == "NOREPLICAS"
    assert primary.execute(*build_search(0, 1)) == [1, b"p:0"]
    followers[0].resume()
    wait_until(lambda: "OK" in (try_write(primary), try_write(followers[0])), "a write")
    followers[1].resume()
    wait_for_convergence(cluster.nodes)
    assert primary.execute("EXISTS", "refused") == 0


def test_give_no_write_an_unknown_outcome_in_a_rolling_restart(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    with FailoverLoad(voters[0], voters) as load:
        for _ in range(3):
            load.wait_for_writes()
            primary = cluster.wait_for_primary()
            assert primary.terminate() == 0
            primary.start(shards=3)
            wait_for_voters(voters)
        load.wait_for_writes()
    load.check_nodes(voters)
    # Only a write that was sent as the process closed its connections has no reply.
    keys = [f"p:{number}" for number in load.unknown]
    assert len(keys) <= 3
    assert not any(voters[0].execute("EXISTS", key) for key in keys)


def test_elect_the_voter_with_the_shared_graph_over_a_rebuilt_one(cluster: Cluster) -> None:
    primary, rebuilt, intact = cluster.start_voters()
    load_churned_products(primary)
    restart_with_rebuild(rebuilt)
    # The rebuilt voter gets the longer log, so only it can win the election.
    intact.pause()
    for number in range(200):
        primary.execute("HSET", f"large:{number}", "value", b"x" * 100_000)
    primary.kill()
    intact.resume()
    assert cluster.wait_for_primary([rebuilt, intact]) is intact
    assert intact.get_info()["holds_shared_graph"] == "1"
    assert intact.execute("EXISTS", "large:199") == 1
    assert rebuilt.execute(*build_search(7, 1)) == [1, b"p:7"]


def test_lead_with_a_rebuilt_graph_if_no_voter_has_the_shared_one(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    load_churned_products(primary)
    replica = cluster.start_replica(primary, shards=6).wait_until_serving()
    for follower in followers:
        restart_with_rebuild(follower)
    primary.kill()
    successor = cluster.wait_for_primary(followers)
    assert try_write(successor) == "OK"
    replica.wait_until_serving(successor.get_position())
    wait_until(lambda: replica.get_info()["holds_shared_graph"] == "1", "the new shared graph")
    wait_for_convergence([successor, replica])
    assert replica.execute(*build_search(7, 1)) == [1, b"p:7"]


def test_elect_without_a_timeout_once_the_primary_has_ended(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    wait_for_voters(voters)

    cluster.wait_for_primary().kill()

    wait_until(lambda: try_write(cluster.wait_for_primary()) == "OK", "a write")
    assert any("electing another one at once" in voter.read_log() for voter in voters)
