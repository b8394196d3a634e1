"""The first voters of a grown cluster, when they return with empty or old disks."""

import pytest
from failover_load import change_voters, copy_disk, replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until


def start_second_cluster(
    cluster: Cluster,
    founder_count: int,
    disk: str,
    has_current_flags: bool = False,
    **flags: object,
) -> tuple[list[Node], list[Node]]:
    """Returns the restarted founders and the paused other voters."""
    founders = (
        cluster.start_voters([4, 3], **flags)
        if founder_count == 2
        else [cluster.start_primary(**flags)]
    )
    images = [copy_disk(node) if disk == "old" else None for node in founders]
    added = [cluster.start_replica(founders[0]) for _ in range(founder_count + 1)]
    for node in added:
        founders[0].execute("VOTER", "ADD", "127.0.0.1", node.port)
    assert try_write(founders[0], "durable") == "OK"
    wait_for_convergence(cluster.nodes)
    for node in added:
        node.pause()
    for node, image in zip(founders, images, strict=True):
        replace_disk(node, image)
    for node in founders:
        if has_current_flags:
            node.flags["voters"] = ",".join(voter.address for voter in cluster.nodes)
        node.start()
    return founders, added


@pytest.mark.parametrize("restarts_others", [False, True])
@pytest.mark.parametrize(("founder_count", "disk"), [(1, "empty"), (1, "old"), (2, "old")])
def test_end_a_second_cluster_once_the_other_voters_reach_it(
    cluster: Cluster, founder_count: int, disk: str, restarts_others: bool
) -> None:
    founders, added = start_second_cluster(cluster, founder_count, disk)
    assert try_write(cluster.wait_for_primary(founders), "mistaken") == "OK"
    wait_for_convergence(founders)
    for node in added:
        if restarts_others:
            node.restart()
        else:
            node.resume()

    def is_fenced(node: Node) -> bool:
        info = node.get_info()
        return info["state"] != "serving" and "without the other voters" in info.get("detail", "")

    wait_until(lambda: all(map(is_fenced, founders)), "the fence")
    assert cluster.wait_for_primary(added).execute("EXISTS", "durable") == 1
    founders[0].restart()
    wait_until(lambda: is_fenced(founders[0]), "the fence after a restart")
    assert try_write(founders[0]) == "READONLY"
    for node in founders:
        replace_disk(node, None)
        node.start(voters=None, replica_of=added[0].address)
    wait_for_voters(cluster.nodes)
    wait_for_convergence(cluster.nodes)


@pytest.mark.parametrize("founder_count", [1, 2])
def test_wait_with_old_disks_for_the_other_voters_of_the_flag(
    cluster: Cluster, founder_count: int
) -> None:
    founders, added = start_second_cluster(cluster, founder_count, "old", has_current_flags=True)

    def is_waiting(node: Node) -> bool:
        assert not node.is_primary()
        return "remove them from --voters" in node.get_info().get("detail", "")

    for _ in range(2):
        wait_until(lambda: any(map(is_waiting, founders)), "the wait for the added voters")
        for node in founders:
            node.restart()
    for node in added:
        node.resume()
    wait_for_voters(cluster.nodes)
    assert founders[0].execute("EXISTS", "durable") == 1


def test_wait_alone_for_a_removed_voter_that_the_flag_still_names(
    cluster: Cluster, primary: Node
) -> None:
    removed = cluster.start_replica(primary)
    change_voters(cluster, [primary], "ADD", removed)
    change_voters(cluster, cluster.nodes, "REMOVE", removed)
    removed.kill()

    primary.restart(voters=f"{primary.address},{removed.address}")

    assert try_write(primary.wait_for_detail(f'--voters names ["{removed.address}"]')) == "LOADING"
    removed.start()
    cluster.wait_for_primary([primary])


def test_restart_although_the_flag_of_a_follower_names_a_future_voter(cluster: Cluster) -> None:
    primary, *followers = voters = cluster.start_voters()
    followers[0].kill()
    primary.execute("HSET", "key", "field", 1)
    kill_nodes(voters)
    followers[0].flags["voters"] = f"{primary.flags['voters']},{cluster.create_node().address}"

    wait_for_voters([voter.start() for voter in voters])


def test_restart_without_a_removed_voter_that_the_flag_still_names(cluster: Cluster) -> None:
    voters = cluster.start_voters([4, 3])
    removed = cluster.start_replica(*voters)
    change_voters(cluster, voters, "ADD", removed)
    change_voters(cluster, voters, "REMOVE", removed)
    kill_nodes(cluster.nodes)

    addresses = ",".join(node.address for node in cluster.nodes)
    cluster.wait_for_primary([voter.start(voters=addresses) for voter in voters])


@pytest.mark.parametrize(("founder_count", "cluster_name"), [(1, "shop"), (2, None)])
def test_form_no_second_cluster_of_empty_founders(
    cluster: Cluster, founder_count: int, cluster_name: str | None
) -> None:
    founders, added = start_second_cluster(
        cluster, founder_count, "empty", cluster_name=cluster_name
    )

    for node in founders:
        assert try_write(node.wait_for_detail("INIT")) != "OK"

    for node in added:
        node.resume()
    wait_for_voters(cluster.nodes)
    assert [node.execute("KEYS", "*") for node in founders] == [[b"durable"]] * founder_count
