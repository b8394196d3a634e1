"""Requests that a stock client resends after some of their writes were applied."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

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


@pytest.mark.xfail(reason="a resent request looks like a new one", strict=False)
def test_apply_a_write_once_whose_commit_outlasts_the_timeout_of_its_client(
    cluster: Cluster,
) -> None:
    primary, follower = cluster.start_voters((4, 2))
    accepted_count = int(primary.get_info("stats")["total_connections_received"])

    def has_resent() -> bool:
        return int(primary.get_info("stats")["total_connections_received"]) > accepted_count + 1

    with (
        redis.Redis(host="127.0.0.1", port=primary.port, socket_timeout=0.1) as client,
        ThreadPoolExecutor(1) as executor,
    ):
        follower.pause()
        result = executor.submit(client.hincrby, "counter", "n", 1)
        wait_until(has_resent, "the second connection")
        follower.resume()
        assert result.result() == 1


@pytest.mark.xfail(
    reason="the rest of a pipeline looks like a new one", strict=True, raises=AssertionError
)
def test_answer_a_pipeline_that_pauses_for_six_seconds_across_a_failover(cluster: Cluster) -> None:
    primary, *_ = cluster.start_voters()
    with RawClient(primary.port) as client:
        client.send_bytes(INCREMENT * 200)
        wait_until(lambda: primary.execute("HGET", "counter", "n") == b"200", "the first piece")
        primary.execute("FAILOVER")
        time.sleep(6)
        client.send_bytes(INCREMENT * 200)
        assert b"READONLY" not in client.read_until_closed()


@pytest.mark.xfail(
    reason="a stream looks like a pipeline that is sent whole", strict=True, raises=AssertionError
)
def test_read_a_stream_with_one_increment_within_half_of_the_budget(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_client_memory="64mb")
    requests = INCREMENT + b"WAIT 1 100\n" * 50 + encode_request("EXISTS", bytes(1 << 20)) * 56
    buffer_sizes = []
    with RawClient(primary.port) as client, ThreadPoolExecutor(1) as executor:
        executor.submit(client.send_bytes, requests)
        for _ in range(1 + 50 + 56):
            client.read_reply()
            buffer_sizes.append(int(primary.get_info("clients")["client_buffer_bytes"]))
    assert max(buffer_sizes) < 32 << 20
