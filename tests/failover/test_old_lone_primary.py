"""A lone primary that starts on an old disk, while a read replica holds its later writes."""

import shutil

import pytest
import redis
from failover_load import (
    change_voters,
    copy_disk,
    force_failover,
    replace_disk,
    try_write,
    wait_for_voters,
)

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until


def wait_for_detail(node: Node, text: str) -> None:
    wait_until(lambda: text in node.get_info().get("detail", ""), f"{text!r} in the detail")


def replace_founder(cluster: Cluster, founder: Node, command: str) -> Node:
    """Returns the lone primary that `command` has made of a replica of `founder`."""
    successor = cluster.start_replica(founder).wait_for_all_vectors()
    if command == "REMOVE":
        change_voters(cluster, [founder, successor], "ADD", successor)
        change_voters(cluster, [founder, successor], "REMOVE", founder)
    founder.kill()
    if command == "FORCE":
        force_failover(successor)
    wait_until(lambda: try_write(successor) == "OK", "a write")
    return successor


def start_on_old_disk(cluster: Cluster, primary: Node, adds_lost_voter: bool = False) -> Node:
    """Returns the paused replica that alone holds the key `later`."""
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    image = copy_disk(primary)
    primary.execute("HSET", "later", "field", 1)
    voters = [primary]
    if adds_lost_voter:
        voters.append(cluster.start_replica(primary).wait_for_all_vectors())
        change_voters(cluster, voters, "ADD", voters[1])
        wait_until(lambda: try_write(cluster.wait_for_primary(voters)) == "OK", "a write")
    wait_for_convergence([*voters, replica])
    replica.execute("SAVE")
    replica.pause()
    kill_nodes(voters)
    replace_disk(primary, image)
    cluster.wait_for_primary([primary.start()])
    return replica


def check_fence(primary: Node) -> None:
    wait_for_detail(primary, "this primary has an old disk")
    wait_until(lambda: primary.get_info()["state"] != "serving", "the end of reads")
    assert try_write(primary) == "READONLY"
    with pytest.raises(redis.BusyLoadingError):
        primary.execute("EXISTS", "later")


@pytest.mark.parametrize("restarts_primary", [False, True])
@pytest.mark.parametrize("forced_node", ["replica", "primary"])
def test_stop_serving_once_the_replica_arrives_until_one_node_is_forced(
    cluster: Cluster, primary: Node, forced_node: str, restarts_primary: bool
) -> None:
    replica = start_on_old_disk(cluster, primary)
    primary.execute("HSET", "mistaken", "field", 1)

    replica.resume()

    check_fence(primary)
    wait_for_detail(replica, "has stopped serving")
    if restarts_primary:
        replica.pause()
        check_fence(primary.restart().wait_until_loaded())
        replica.resume()
    winner, loser = (replica, primary) if forced_node == "replica" else (primary, replica)
    with pytest.raises(redis.ResponseError, match=f"client writes that are on {loser.address}"):
        force_failover(winner)
    force_failover(winner, "DISCARD")
    assert try_write(cluster.wait_for_primary([winner])) == "OK"
    loser.wait_until_serving(winner.get_position())
    wait_for_convergence([winner, loser])
    assert loser.execute("KEYS", "[lm]*") == [b"later" if winner is replica else b"mistaken"]
    assert len(list((loser.data_directory / "abandoned").iterdir())) == 1


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("command", [None, "FORCE", "REMOVE", "ADD"])
def test_stop_the_voters_that_it_has_added_before_the_replica_arrives(
    cluster: Cluster, primary: Node, command: str | None, is_removed: bool
) -> None:
    if command in ("FORCE", "REMOVE"):
        primary = replace_founder(cluster, primary, command)
    replica = start_on_old_disk(cluster, primary, adds_lost_voter=command == "ADD")
    for _ in range(10):
        primary.execute("HINCRBY", "mistaken", "field", 1)
    added = cluster.start_replica(primary).wait_for_all_vectors()
    change_voters(cluster, [primary, added], "ADD", added)
    if is_removed:
        change_voters(cluster, [primary, added], "REMOVE", primary)

    replica.resume()

    for voter in [added] if is_removed else [primary, added]:
        wait_until(lambda voter=voter: voter.get_info()["state"] != "serving", "the end of reads")
        assert try_write(voter) in ("LOADING", "READONLY")
    force_failover(replica, "DISCARD")
    assert cluster.wait_for_primary([replica]).execute("KEYS", "[lm]*") == [b"later"]


@pytest.mark.parametrize(
    ("is_forced", "is_stopped"), [(False, False), (False, True), (True, False)]
)
def test_keep_the_added_voters_serving_when_a_replica_of_the_old_disk_arrives(
    cluster: Cluster, primary: Node, is_forced: bool, is_stopped: bool
) -> None:
    if is_forced:
        primary = replace_founder(cluster, primary, "FORCE")
    image = copy_disk(primary)
    if is_stopped:
        cluster.wait_for_primary([primary.restart()])
    primary.execute("HSET", "later", "field", 1)
    added = [cluster.start_replica(primary).wait_for_all_vectors() for _ in range(2)]
    for node in added:
        change_voters(cluster, [primary, *added], "ADD", node)
    primary.kill()
    cluster.wait_for_primary(added)
    for node in added:
        node.pause()
    replace_disk(primary, image)
    cluster.wait_for_primary([primary.start()]).execute("HSET", "mistaken", "field", 1)
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    replica.execute("SAVE")
    kill_nodes([primary, replica])
    for node in added:
        node.resume()

    # The first replica process has sent its claim before the second one starts.
    seeds = ",".join(node.address for node in added)
    for _ in range(2):
        wait_for_detail(replica.restart(replica_of=seeds), "lacks this node's writes")

    wait_until(lambda: try_write(cluster.wait_for_primary(added)) == "OK", "a write")


def test_keep_serving_when_a_replica_of_a_copy_arrives(cluster: Cluster, primary: Node) -> None:
    copy = cluster.create_node()
    shutil.copytree(copy_disk(primary), copy.data_directory)
    cluster.wait_for_primary([copy.start()]).execute("HSET", "copy", "field", 1)
    replica = cluster.start_replica(copy).wait_for_all_vectors()
    wait_for_convergence([copy, replica])
    replica.execute("SAVE")
    copy.kill()

    # The first replica process has sent its claim before the second one starts.
    for _ in range(2):
        wait_for_detail(replica.restart(replica_of=primary.address), "lacks this node's writes")

    assert try_write(primary) == "OK"


def test_keep_a_copy_serving_when_a_replica_of_its_original_arrives(
    cluster: Cluster, primary: Node
) -> None:
    copy, replica = cluster.create_node(), cluster.start_replica(primary).wait_for_all_vectors()
    shutil.copytree(copy_disk(primary), copy.data_directory)
    primary.execute("HSET", "later", "field", 1)
    wait_for_convergence([primary, replica])
    replica.execute("SAVE")
    kill_nodes([primary, replica])
    cluster.wait_for_primary([copy.start()])

    for _ in range(2):
        wait_for_detail(replica.restart(replica_of=copy.address), "lacks this node's writes")

    assert try_write(copy) == "OK"


def test_keep_serving_beside_a_replica_of_old_voters_that_have_committed_a_dropped_write(
    cluster: Cluster,
) -> None:
    first, *others = founders = cluster.start_voters()
    for node in others:
        node.pause()
    assert try_write(first, "dropped") == "TIMEOUT"
    kill_nodes(founders)
    images = [
        shutil.copytree(node.data_directory, node.data_directory.with_name("image"))
        for node in founders
    ]
    # With an empty disk, the others resume without that write.
    replace_disk(first, None)
    wait_for_voters([node.start() for node in founders])
    added = cluster.start_replica(*founders).wait_for_all_vectors()
    change_voters(cluster, founders, "ADD", added)
    for node in founders:
        change_voters(cluster, cluster.nodes, "REMOVE", node)
    kill_nodes(cluster.nodes)
    for node, image in zip(founders, images, strict=True):
        replace_disk(node, image)
    wait_for_voters([node.start() for node in founders])
    replica = cluster.start_replica(*founders).wait_for_all_vectors()
    wait_until(lambda: try_write(cluster.wait_for_primary(founders)) == "OK", "a write")
    wait_for_convergence([*founders, replica])
    assert replica.execute("EXISTS", "dropped") == 1
    replica.execute("SAVE")
    kill_nodes(cluster.nodes)
    cluster.wait_for_primary([added.start()])
    while added.get_position() < 100:
        added.execute("HINCRBY", "later", "field", 1)

    replica.start(replica_of=added.address).wait_until_serving(added.get_position())

    assert replica.execute("EXISTS", "dropped") == 0
    assert try_write(added) == "OK"
