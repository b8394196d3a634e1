"""Voters that all return on old disks, beside a node or a flag that shows it."""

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


def write_later_key(cluster: Cluster, nodes: list[Node]) -> None:
    wait_until(lambda: try_write(cluster.wait_for_primary(nodes), "later") == "OK", "a write")
    wait_for_convergence(nodes)


def check_refusals(nodes: list[Node]) -> None:
    for node in nodes:
        assert try_write(node) in ("LOADING", "READONLY")
        with pytest.raises(redis.BusyLoadingError):
            node.execute("EXISTS", "later")


@pytest.mark.parametrize("change", ["force", "removal"])
def test_wait_with_a_disk_from_before_the_voters_of_the_flag_were_added_again(
    cluster: Cluster, change: str
) -> None:
    first, *others = voters = cluster.start_voters()
    wait_for_convergence(voters)
    if change == "force":
        for node in others:
            replace_disk(node, None)
        force_failover(first)
    else:
        for node in others:
            change_voters(cluster, voters, "REMOVE", node)
        kill_nodes(others)
    image = copy_disk(cluster.wait_for_primary([first]))
    for node in others:
        change_voters(cluster, voters, "ADD", node.start())
    write_later_key(cluster, voters)
    kill_nodes(voters)
    replace_disk(first, image)

    check_refusals([first.start().wait_for_detail("this disk may be old")])

    wait_for_voters([first, *(node.start() for node in others)])
    assert first.execute("EXISTS", "later") == 1


def test_wait_with_the_disk_of_a_lone_primary_for_voters_at_reused_addresses(
    cluster: Cluster, primary: Node
) -> None:
    others = [cluster.start_replica(primary).wait_for_all_vectors() for _ in range(2)]
    state_path = primary.data_directory / "consensus.state"
    for node in others:
        change_voters(cluster, cluster.nodes, "ADD", node)
    wait_until(lambda: others[1].address.encode() in state_path.read_bytes(), "the stored voters")
    for node in others:
        change_voters(cluster, cluster.nodes, "REMOVE", node)
    assert primary.terminate() == 0
    image = shutil.copytree(primary.data_directory, cluster.directory / "image")
    cluster.wait_for_primary([primary.start()])
    for node in others:
        change_voters(cluster, cluster.nodes, "ADD", node)
    write_later_key(cluster, cluster.nodes)
    kill_nodes(cluster.nodes)
    replace_disk(primary, image)

    primary.start(voters=",".join(node.address for node in cluster.nodes))

    check_refusals([primary.wait_for_detail("this disk may be old")])
    wait_for_voters([primary, *(node.start() for node in others)])
    assert primary.execute("EXISTS", "later") == 1


@pytest.mark.parametrize("action", ["flag", "force"])
def test_resume_a_forced_voter_whose_flag_names_lost_ones(cluster: Cluster, action: str) -> None:
    first, *others = cluster.start_voters()
    kill_nodes(others)
    force_failover(first)
    write_later_key(cluster, [first])
    first.restart().wait_for_detail("remove them from --voters, or send FAILOVER FORCE")

    if action == "flag":
        first.restart(voters=first.address)
    else:
        force_failover(first)

    assert cluster.wait_for_primary([first]).execute("EXISTS", "later") == 1


def test_form_no_group_with_removed_voters_beside_a_later_voter(cluster: Cluster) -> None:
    first, *removed = founders = cluster.start_voters()
    images = []
    for node in founders:
        write_later_key(cluster, founders)
        images.append(copy_disk(node))
    later, stopped = added = [cluster.start_replica(*founders) for _ in range(2)]
    for node in added:
        change_voters(cluster, cluster.nodes, "ADD", node)
    for node in removed:
        change_voters(cluster, cluster.nodes, "REMOVE", node)
    write_later_key(cluster, [first, *added])
    kill_nodes(cluster.nodes)
    later.start()

    for node, image in zip(founders, images, strict=True):
        replace_disk(node, image)
        node.start()

    removed[1].wait_for_detail(f"{later.address} knows of later writes")
    check_refusals(founders)
    wait_for_voters([first, later, stopped.start()])


@pytest.mark.parametrize("is_late", [False, True])
def test_stop_old_voters_that_a_replica_with_later_writes_reaches(
    cluster: Cluster, is_late: bool
) -> None:
    voters = cluster.start_voters()
    images = [copy_disk(voter) for voter in voters]
    replica = cluster.start_replica(*voters).wait_for_all_vectors()
    write_later_key(cluster, cluster.nodes)
    if is_late:
        replica.pause()
    for voter, image in zip(voters, images, strict=True):
        replace_disk(voter, image)

    for voter in voters:
        voter.start()
    if is_late:
        wait_for_voters(voters)
        replica.resume()
        wait_until(lambda: all(v.get_info()["state"] != "serving" for v in voters), "the fence")
    wait_until(lambda: any("old disk" in v.get_info().get("detail", "") for v in voters), "a veto")

    check_refusals(voters)
    force_failover(replica)
    wait_for_convergence(cluster.nodes)
    assert voters[0].execute("EXISTS", "later") == 1


@pytest.mark.parametrize("is_late", [False, True])
def test_stop_an_emptied_unnamed_primary_that_its_replica_reaches(
    cluster: Cluster, primary: Node, is_late: bool
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    write_later_key(cluster, cluster.nodes)
    if is_late:
        replica.pause()
    replace_disk(primary, None)

    primary.start()
    if is_late:
        cluster.wait_for_primary([primary])
        replica.resume()
    primary.wait_for_detail("send FAILOVER FORCE to th")
    wait_until(lambda: primary.get_info()["state"] != "serving", "the end of reads")

    check_refusals([primary])
    force_failover(replica)
    replace_disk(primary, None)
    primary.start(replica_of=replica.address).wait_until_serving()
    assert primary.execute("EXISTS", "later") == 1


def test_stop_a_superseded_primary_that_a_replica_of_the_forced_history_reaches(
    cluster: Cluster, primary: Node
) -> None:
    forced = cluster.start_replica(primary).wait_for_all_vectors()
    replica = cluster.start_replica(primary, forced).wait_for_all_vectors()
    primary.kill()
    force_failover(forced)
    write_later_key(cluster, [forced, replica])
    forced.kill()
    replica.pause()
    cluster.wait_for_primary([primary.start()])

    replica.resume()

    wait_until(lambda: primary.get_info()["state"] != "serving", "the end of reads")
    check_refusals([primary])
    cluster.wait_for_primary([forced.start()])
    assert primary.wait_until_serving().execute("EXISTS", "later") == 1


def test_keep_serving_beside_a_replica_of_an_accidental_empty_cluster(
    cluster: Cluster, primary: Node
) -> None:
    primary.execute("HSET", "key", "field", 1)
    cluster.wait_for_primary([primary.restart(data_dir=cluster.directory / "empty")])
    replica = cluster.start_replica(primary).wait_for_all_vectors()

    cluster.wait_for_primary([primary.restart(data_dir=primary.data_directory)])

    # The first replica process has sent its claim before the second one starts.
    replica.wait_for_detail("another cluster").restart().wait_for_detail("another cluster")
    assert try_write(primary) == "OK"
