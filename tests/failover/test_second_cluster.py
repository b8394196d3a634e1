"""The first voters of a grown cluster, when they return with empty or old disks."""

import pytest
from failover_load import copy_disk, replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, wait_for_convergence, wait_until


def start_second_cluster(
    cluster: Cluster, founder_count: int, disk: str
) -> tuple[list[Node], list[Node]]:
    """Returns the founders, which have a primary of their own, and the paused other voters."""
    founders = cluster.start_voters([4, 3]) if founder_count == 2 else [cluster.start_primary()]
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
        node.start()
    return founders, added


@pytest.mark.parametrize("restarts_others", [False, True])
@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("founder_count", [1, 2])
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


@pytest.mark.xfail(
    raises=AssertionError, reason="a founder that no voter reaches sees only a first start"
)
def test_acknowledge_no_write_in_a_second_cluster(cluster: Cluster) -> None:
    founders, _ = start_second_cluster(cluster, 1, "empty")
    assert try_write(cluster.wait_for_primary(founders)) != "OK"
