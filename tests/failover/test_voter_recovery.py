"""Voters that return with their own, an old or an empty disk."""

import random
import threading
import time

import pytest
from failover_load import FailoverLoad, copy_disk, replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until
from harness.products import load_products

# Several election timeouts.
OBSERVATION_PERIOD_S = 5


def expect_no_service(nodes: list[Node], unserving_nodes: list[Node]) -> None:
    deadline = time.monotonic() + OBSERVATION_PERIOD_S
    while time.monotonic() < deadline:
        assert all(try_write(node) != "OK" for node in nodes)
        assert all(node.get_info()["state"] != "serving" for node in unserving_nodes)
        time.sleep(0.1)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_recover_each_voter_in_turn(cluster: Cluster, disk: str) -> None:
    voters = cluster.start_voters()
    with FailoverLoad(voters[0], voters) as load:
        load.wait_for_writes()
        images = [copy_disk(voter) if disk == "old" else None for voter in voters]
        for voter, image in zip(voters, images, strict=True):
            load.wait_for_writes()
            replace_disk(voter, image)
            voter.start()
            wait_for_voters(voters)
        load.wait_for_writes()
    load.check_nodes(voters)


@pytest.mark.parametrize("disk", ["own", "old", "empty"])
def test_recover_after_all_voters_are_killed(cluster: Cluster, disk: str) -> None:
    voters = cluster.start_voters()
    cluster.start_replica(voters[0], shards=6)
    with FailoverLoad(voters[0], cluster.nodes) as load:
        load.wait_for_writes()
        image = copy_disk(voters[0]) if disk == "old" else None
        for voter in voters:
            voter.execute("SAVE")
        load.wait_for_writes()
        kill_nodes(cluster.nodes)
        if disk != "own":
            replace_disk(voters[0], image)
        for node in cluster.nodes:
            node.start(shards=5)
        load.wait_for_writes()
        wait_for_voters(voters)
    load.check_nodes(cluster.nodes)


def test_recover_when_the_voter_with_the_latest_log_has_a_damaged_checkpoint(
    cluster: Cluster,
) -> None:
    voters = cluster.start_voters()
    primary, *followers = voters
    load_products(primary)
    primary.execute("SAVE")
    kill_nodes(followers)
    # The entry of this write makes the primary's log the latest.
    assert try_write(primary) != "OK"
    primary.kill()
    (primary.data_directory / "checkpoint" / "manifest").write_bytes(b"damaged" * 10)
    for voter in voters:
        voter.start()
    assert cluster.wait_for_primary(timeout_s=30).execute("DBSIZE") >= 20
    wait_for_voters(voters)
    wait_for_convergence(voters)


def test_wait_for_the_third_voter_after_all_were_killed(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    load_products(primary)
    kill_nodes(cluster.nodes)
    for follower in followers:
        follower.start()
    expect_no_service(followers, followers)
    assert primary.address in followers[0].get_info()["detail"]
    primary.start()
    assert cluster.wait_for_primary().execute("DBSIZE") == 20


def test_wait_for_the_paused_follower_when_the_primary_returns_empty(cluster: Cluster) -> None:
    primary, lagging, current = cluster.start_voters()
    lagging.pause()
    # This is more than the sockets to the paused follower can hold.
    for number in range(200):
        primary.execute("HSET", f"large:{number}", "value", b"x" * 100_000)
    current.pause()
    replace_disk(primary, None)
    primary.start()
    lagging.resume()
    expect_no_service([primary, lagging], [primary])
    assert lagging.execute("DBSIZE") < 200
    current.resume()
    assert cluster.wait_for_primary().execute("DBSIZE") == 200
    wait_for_convergence(cluster.nodes)


def purge_log(node: Node) -> None:
    node.execute("SAVE")
    wait_until(lambda: int(node.get_info("persistence")["log_bytes"]) < 5e6, "a purged log")


def test_send_a_snapshot_to_a_voter_that_fell_behind_the_log(cluster: Cluster) -> None:
    primary, lagging, current = cluster.start_voters(log_retention="1mb")
    wait_for_voters([lagging])
    lagging.pause()
    for number in range(300):
        primary.execute("HSET", f"large:{number}", "value", b"x" * 100_000)
    # Either voter could supply the missing entries from its log.
    purge_log(primary)
    purge_log(current.wait_until_serving(primary.get_position()))
    assert try_write(primary) == "OK"
    lagging.resume()
    lagging.wait_until_serving(primary.get_position())
    wait_for_voters([lagging])
    assert lagging.get_info()["last_sync_mode"] == "graph"
    primary.kill()
    assert cluster.wait_for_primary([lagging, current]).execute("DBSIZE") == 301


def test_keep_the_transfer_of_a_voter_while_the_primary_restarts(cluster: Cluster) -> None:
    proxies = cluster.start_proxied_voters()
    primary, emptied, _ = voters = list(proxies)
    # Keys belong to the first stage of a sync.
    for number in range(200):
        primary.execute("HSET", random.Random(number).randbytes(200_000), "value", 1)
    wait_for_convergence(voters)
    for voter in voters:
        voter.execute("SAVE")
    replace_disk(emptied, None)
    for proxy in proxies.values():
        proxy.bytes_per_second = 1e6
    emptied.start()
    wait_until(lambda: int(emptied.get_info().get("sync_received_bytes", 0)), "the first chunk")
    primary.restart()
    cluster.wait_for_primary(voters)
    assert emptied.get_info()["state"] == "syncing"
    for proxy in proxies.values():
        proxy.bytes_per_second = None
    wait_for_voters(voters)
    wait_for_convergence(voters)
    assert emptied.read_log().count("fetching a snapshot") == 1


@pytest.mark.parametrize("emptied_index", [0, 1])
def test_recover_either_of_two_voters_from_the_other(cluster: Cluster, emptied_index: int) -> None:
    voters = cluster.start_voters([4, 3])
    with FailoverLoad(voters[0], voters) as load:
        load.wait_for_writes()
        replace_disk(voters[emptied_index], None)
        voters[emptied_index].start()
        wait_for_voters(voters)
        load.wait_for_writes()
    load.check_nodes(voters)


def test_keep_a_voter_in_its_cluster_when_its_flags_are_dropped(cluster: Cluster) -> None:
    primary, follower, _ = cluster.start_voters()
    load_products(primary)
    follower.restart(voters=None)
    wait_for_voters([follower])
    assert try_write(follower) == "READONLY"


def test_refuse_to_restart_a_read_replica_as_a_primary(cluster: Cluster, primary: Node) -> None:
    replica = cluster.start_replica(primary).wait_until_serving()
    replica.kill()
    assert replica.spawn(replica_of=None).wait_for_exit() != 0
    assert "belongs to a read replica" in replica.read_log()


def test_stop_a_voter_whose_disk_is_from_when_it_was_alone(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    image = copy_disk(primary)
    added = [cluster.start_replica(primary) for _ in range(2)]
    for node in added:
        primary.execute("VOTER", "ADD", "127.0.0.1", node.port)
    assert try_write(primary, "durable") == "OK"
    replace_disk(primary, image)
    cluster.wait_for_primary(added)
    # With an answer from one of them, the old disk would rejoin without leading.
    for node in added:
        node.pause()
    cluster.wait_for_primary([primary.start()])
    for node in added:
        node.resume()
    successor = cluster.wait_for_primary(added)
    wait_until(lambda: primary.get_info()["voter_state"] == "none", "the old disk stops leading")
    assert try_write(primary) == "READONLY"
    assert successor.execute("EXISTS", "durable") == 1
    replace_disk(primary, None)
    primary.start(replica_of=successor.address)
    wait_for_voters(cluster.nodes)
    wait_for_convergence(cluster.nodes)


def damage_state_file(node: Node) -> None:
    node.kill()
    path = node.data_directory / "consensus.state"
    path.write_bytes(path.read_bytes()[:-1])


@pytest.mark.parametrize("shard_counts", [[4], [4, 2, 7]])
def test_recover_from_damaged_state_files(cluster: Cluster, shard_counts: list[int]) -> None:
    primary = cluster.start_voters(shard_counts)[0]
    load_products(primary)
    replica = cluster.start_replica(primary).wait_until_serving()
    for node in cluster.nodes:
        damage_state_file(node)
    for node in cluster.nodes:
        node.start()
    assert cluster.wait_for_primary().execute("DBSIZE") == 20
    wait_for_convergence(cluster.nodes)
    damage_state_file(replica)
    assert replica.spawn(replica_of=None).wait_for_exit() != 0
    assert "consensus.state is damaged" in replica.read_log()


def test_resume_after_a_clean_stop_during_a_pause_of_the_primary(cluster: Cluster) -> None:
    primary, follower, lost = voters = cluster.start_voters()
    wait_for_voters(voters)
    lost.kill()
    primary.pause()
    resumption = threading.Timer(1, primary.resume)
    resumption.start()

    assert follower.terminate() == 0

    resumption.join()
    wait_for_voters([primary, follower.start()])


def test_resume_writes_after_clean_restarts_while_one_voter_is_down(cluster: Cluster) -> None:
    primary, follower, lost = voters = cluster.start_voters()
    wait_for_voters(voters)
    lost.kill()

    for count in (1, 2):
        wait_until(lambda: try_write(cluster.wait_for_primary()) == "OK", "a write")
        node = follower if cluster.wait_for_primary() is primary else primary
        assert node.terminate() == 0
        wait_for_voters([node.start()])
        assert (primary.read_log() + follower.read_log()).count("resuming the session") == count

    wait_until(lambda: try_write(cluster.wait_for_primary()) == "OK", "a write")
    wait_for_convergence([primary, follower])
