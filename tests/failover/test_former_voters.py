"""An old disk that returns to the address of a removed or superseded voter."""

import pytest
from failover_load import change_voters, copy_disk, force_failover, replace_disk, wait_for_voters

from harness import Cluster, Node, wait_for_convergence


@pytest.mark.parametrize("change", ["removal", "force"])
def test_demote_a_former_primary_on_an_old_disk(
    cluster: Cluster, primary: Node, change: str
) -> None:
    former, image = primary, copy_disk(primary)
    current = cluster.start_replica(former).wait_for_all_vectors()
    if change == "removal":
        change_voters(cluster, [former], "ADD", current)
        wait_for_voters([former, current])
        change_voters(cluster, [former, current], "REMOVE", former)
    else:
        former.kill()
        force_failover(current)
        former.start()
    for number in range(20):
        cluster.wait_for_primary([current]).execute("HSET", "current", "field", number)
    wait_for_convergence([current, former])
    # Only the log can tell the next process of the former voter.
    current.kill()
    replace_disk(former, image)
    cluster.wait_for_primary([former.start()]).execute("HSET", "mistaken", "field", 1)

    cluster.wait_for_primary([current.start(replica_of=cluster.create_node().address)])

    wait_for_convergence([current, former])
    assert former.execute("KEYS", "*") == [b"current"]
    assert not former.is_primary()
    assert len(list((former.data_directory / "abandoned").iterdir())) == 1
