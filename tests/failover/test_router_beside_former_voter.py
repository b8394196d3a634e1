"""A fenced old disk is no second copy for a router, although its cluster has left its address."""

import pytest
from failover_load import change_voters, copy_disk, replace_disk, wait_for_voters

from harness import Cluster, Node, wait_until
from harness.router import create_router


@pytest.mark.parametrize("restarts_former", [False, True])
def test_route_to_a_moved_cluster_beside_its_fenced_first_voter(
    cluster: Cluster, primary: Node, restarts_former: bool
) -> None:
    former, image = primary, copy_disk(primary)
    voters = [former]
    for _ in range(2):
        voter = cluster.start_replica(former).wait_for_all_vectors()
        change_voters(cluster, voters, "ADD", voter)
        voters.append(voter)
        wait_for_voters(voters)
    change_voters(cluster, voters, "REMOVE", former)
    voters.remove(former)
    cluster.wait_for_primary(voters).execute("HSET", "current", "field", 1)
    for voter in voters:
        voter.kill()
    replace_disk(former, image)
    cluster.wait_for_primary([former.start()])
    # With the higher position it does not follow.
    for number in range(100):
        former.execute("HSET", "mistaken", "field", number)
    cluster.wait_for_primary([voter.start() for voter in voters])
    wait_until(lambda: former.get_info()["state"] != "serving", "the fence")
    if restarts_former:
        former.kill()
        former.start()
    router = create_router(cluster, former, *voters).start().wait_for_nodes(2)
    assert router.execute("HSET", "current", "field", 2) == 0
