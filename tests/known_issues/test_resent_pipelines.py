"""Pipelines that a stock client resends after some of their writes were applied."""

import time
from threading import Timer

import pytest
import redis

from harness import Cluster
from harness.raw_client import ErrorReply, RawClient, encode_request

MIB = 1 << 20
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


@pytest.mark.xfail(reason="a shutdown answers further pieces for 3 s only", strict=False)
def test_answer_a_long_pipeline_to_its_end_at_a_shutdown(cluster: Cluster) -> None:
    primary = cluster.start_primary()
    with RawClient(primary.port) as client, RawClient(primary.port) as operator:
        client.send_bytes(INCREMENT * 200)
        assert client.read_reply() == 1
        operator.send_bytes(b"SHUTDOWN\n")
        for _ in range(80):
            client.send_bytes(INCREMENT * 200)
            time.sleep(0.1)
        assert len(client.read_until_closed().splitlines()) == 81 * 200 - 1


@pytest.mark.xfail(reason="input is read ahead only up to 3/8 of the budget", strict=False)
def test_read_a_pipeline_within_the_budget_before_the_timeout_of_its_client(
    cluster: Cluster,
) -> None:
    primary = cluster.start_primary(max_client_memory="64mb")
    with RawClient(primary.port) as client:
        client.socket.settimeout(5)
        client.send_bytes(INCREMENT + b"WAIT 1 0\n" + encode_request("EXISTS", bytes(MIB)) * 56)


@pytest.mark.xfail(reason="a resent request looks like a new one", strict=False)
def test_apply_a_write_once_whose_commit_outlasts_the_timeout_of_its_client(
    cluster: Cluster,
) -> None:
    primary, follower = cluster.start_voters((4, 2))
    follower.pause()
    timer = Timer(0.4, follower.resume)
    timer.start()
    try:
        with redis.Redis(host="127.0.0.1", port=primary.port, socket_timeout=0.1) as client:
            assert client.hincrby("counter", "n", 1) == 1
    finally:
        timer.join()
