"""A node that holds the only copy of some writes keeps them from a primary that lacks them."""

import redis
from failover_load import copy_disk, force_failover, replace_disk

from harness import Cluster, Node, wait_for_convergence, wait_until


def test_keep_the_writes_after_the_stored_commit_index_of_a_replica(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    replica.execute("SAVE")
    assert replica.terminate() == 0
    status_path = replica.data_directory / "log" / "status"
    old_status = status_path.read_bytes()
    image = copy_disk(primary)
    primary.execute("HSET", "acknowledged", "field", "value")
    wait_for_convergence([primary, replica.start()])
    assert replica.terminate() == 0
    # A crash can lose the latest updates of this file.
    status_path.write_bytes(old_status)
    replace_disk(primary, image)
    cluster.wait_for_primary([primary.start()])

    def has_decided() -> bool:
        info = replica.get_info()
        return info["state"] == "serving" or "old disk" in info.get("detail", "")

    replica.start()
    wait_until(has_decided, "a replica that follows or refuses")
    primary.kill()
    force_failover(replica.wait_until_loaded())
    assert cluster.wait_for_primary([replica]).execute("EXISTS", "acknowledged") == 1


def test_keep_the_data_of_a_new_primary_at_the_address_of_a_lost_voter(cluster: Cluster) -> None:
    *others, lost = cluster.start_voters()
    for voter in others:
        voter.pause()
    replace_disk(lost, None)
    cluster.wait_for_primary([lost.start(voters=None)]).execute("HSET", "own", "field", "value")
    for voter in others:
        voter.resume()
    wait_until(lambda: "formed a group" in lost.get_info().get("detail", ""), "the fence")

    def remove_voter() -> bool:
        """An election may follow the pause, and interrupt the command."""
        try:
            cluster.wait_for_primary(others).execute("VOTER", "REMOVE", "127.0.0.1", lost.port)
        except redis.ResponseError as error:
            return "it is not a voter" in str(error)
        return True

    wait_until(remove_voter, "the removal")
    wait_for_convergence(others)
    force_failover(lost.restart().wait_until_loaded())
    assert cluster.wait_for_primary([lost]).execute("EXISTS", "own") == 1
    assert cluster.wait_for_primary(others).execute("EXISTS", "own") == 0
