"""Pipelines that a stock client resends after some of their writes were applied."""

import time

import pytest

from harness import Cluster
from harness.raw_client import ErrorReply, RawClient, encode_request

INCREMENT = encode_request("HINCRBY", "counter", "n", 1)


@pytest.mark.xfail(reason="a pause of over 300 ms ends a burst of requests", strict=False)
def test_send_no_readonly_to_a_pipeline_that_pauses_across_a_failover(cluster: Cluster) -> None:
    """node-redis resends a whole pipeline if one of its replies is READONLY."""
    primary, *_ = cluster.start_voters()
    with RawClient(primary.port) as client:
        client.send_bytes(INCREMENT * 200)
        time.sleep(0.5)
        primary.execute("FAILOVER")
        client.send_bytes(INCREMENT * 200)
        replies = [client.read_reply() for _ in range(201)]
    assert replies[:200] == list(range(1, 201))
    assert not (isinstance(replies[200], ErrorReply) and "READONLY" in replies[200].message)
