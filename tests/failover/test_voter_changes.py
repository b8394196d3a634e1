"""Changes of the voters that are refused, or whose outcome is unknown."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from failover_load import wait_for_voters

from harness import Cluster, Node, kill_nodes, wait_until
from harness.catalog import load_catalog


def test_reply_timeout_to_a_voter_add_that_loses_its_quorum(cluster: Cluster) -> None:
    primary, follower = cluster.start_voters([4, 3])
    load_catalog(primary)
    # Without its vectors the replica cannot vote, so the command waits.
    replica = cluster.start_replica(primary, failpoints="second-stage").wait_until_serving()
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(primary.execute, "VOTER", "ADD", "127.0.0.1", replica.port)
        wait_until(lambda: replica.get_info()["voter_state"] == "recovering", "the invitation")
        follower.pause()
        with pytest.raises(redis.ResponseError, match=r"^TIMEOUT the change was interrupted"):
            reply.result()


def remove_voters(primary: Node, *nodes: Node) -> None:
    primary.execute("VOTER", "REMOVE", *(part for n in nodes for part in ("127.0.0.1", n.port)))


def test_remove_lost_voters_only_together(cluster: Cluster) -> None:
    voters = cluster.start_voters([1] * 5)
    wait_for_voters(voters)
    lost_voters = voters[3:]
    kill_nodes(lost_voters)
    primary = cluster.wait_for_primary(voters[:3])

    with pytest.raises(redis.ResponseError, match=f"caught up; wait for .*{voters[4].address}"):
        remove_voters(primary, lost_voters[0])
    with pytest.raises(redis.ResponseError, match="it is not a voter"):
        remove_voters(primary, *lost_voters, cluster.create_node())
    with pytest.raises(redis.ResponseError, match="no voter would remain"):
        remove_voters(primary, *voters)
    remove_voters(primary, *lost_voters)

    for node in lost_voters:
        assert node.start().wait_until_serving().get_info()["is_voter"] == "0"


def test_remove_the_primary_and_a_follower_together(cluster: Cluster) -> None:
    primary, follower, remaining = voters = cluster.start_voters()
    wait_for_voters(voters)

    remove_voters(primary, primary, follower)

    assert cluster.wait_for_primary([remaining]).get_info()["durability"] == "local"
