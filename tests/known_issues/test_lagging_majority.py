"""A connected majority has no primary while one of its voters needs a snapshot."""

import pytest

from harness import Cluster, wait_until


@pytest.mark.xfail(reason="a snapshot needs a primary, which needs that voter", strict=False)
def test_resume_writes_with_a_voter_that_fell_behind_the_log(cluster: Cluster) -> None:
    primary, lagging, lost = cluster.start_voters(log_retention="1mb")
    wait_until(lambda: lagging.get_info()["voter_state"] == "voting", "a voting follower", 10)
    lagging.pause()
    for number in range(100):
        primary.execute("HSET", number, "value", b"x" * 300_000)
    primary.execute("SAVE")
    wait_until(lambda: int(primary.get_info("persistence")["log_bytes"]) < 5e6, "a purged log", 10)
    lost.kill()
    wait_until(lambda: not primary.is_primary(), "the loss of the quorum", 10)
    lagging.resume()
    assert cluster.wait_for_primary([primary, lagging], 8).execute("HSET", "new", "value", 1) == 1
