"""Each of two voters is forced while the other hangs."""

import pytest
import redis

from harness import wait_until


@pytest.mark.xfail(
    reason="one of two voters does not wait for the other", raises=AssertionError, strict=True
)
def test_refuse_a_force_beside_a_hung_voter_that_was_forced_before(cluster):
    first, second = cluster.start_voters([4, 3])

    def try_force(node):
        try:
            return node.execute("FAILOVER", "FORCE")
        except redis.ResponseError as error:
            return error if "DISCARD" in str(error) else None

    second.pause()
    wait_until(lambda: try_force(first), "the first force")
    first.execute("HSET", "key", "field", 1)
    first.pause()
    second.resume()
    assert isinstance(wait_until(lambda: try_force(second), "an answer"), redis.ResponseError)
