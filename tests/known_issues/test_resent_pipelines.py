"""Requests that a stock client resends after some of their writes were applied."""

import contextlib
import time

import pytest

from harness import Cluster, wait_until
from harness.raw_client import RawClient, encode_request

INCREMENT = encode_request("HINCRBY", "counter", "n", 1)


@pytest.mark.xfail(
    reason="a shutdown answers further pieces for 3 s only", strict=True, raises=AssertionError
)
def test_answer_a_long_pipeline_to_its_end_at_a_shutdown(cluster: Cluster) -> None:
    primary = cluster.start_primary()
    with RawClient(primary.port) as client, RawClient(primary.port) as operator:
        client.send_bytes(INCREMENT * 200)
        assert client.read_reply() == 1
        operator.send_bytes(b"SHUTDOWN\n")
        reply_count = 1
        with contextlib.suppress(ConnectionError):
            for _ in range(80):
                client.send_bytes(INCREMENT * 200)
                time.sleep(0.1)
            reply_count += len(client.read_until_closed().splitlines())
    assert reply_count == 81 * 200


@pytest.mark.xfail(
    reason="a resent request looks like a new one", strict=True, raises=AssertionError
)
def test_apply_a_write_once_whose_client_has_timed_out_before_its_reply(cluster: Cluster) -> None:
    primary = cluster.start_primary()
    with RawClient(primary.port) as client:
        client.send_bytes(INCREMENT)
        wait_until(lambda: primary.execute("EXISTS", "counter"), "the first copy")
    assert primary.execute("HINCRBY", "counter", "n", 1) == 1


@pytest.mark.xfail(
    reason="a pipeline that advances is read ahead only up to 3/8 of the budget",
    strict=True,
    raises=TimeoutError,
)
def test_read_a_slow_pipeline_within_the_budget_before_the_timeout_of_its_client(
    cluster: Cluster,
) -> None:
    primary = cluster.start_primary(max_client_memory="64mb")
    with RawClient(primary.port) as client:
        client.socket.settimeout(5)
        client.send_bytes(
            INCREMENT + b"WAIT 1 100\n" * 100 + encode_request("EXISTS", bytes(1 << 20)) * 56
        )
