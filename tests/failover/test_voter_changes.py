"""The reply to a change of the voters whose outcome is unknown."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness import Cluster, wait_until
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
