"""A pipeline that exceeds --max-client-memory or a limit on requests gets all its replies."""

import contextlib
import socket
import time

import pytest
import redis

from harness import Cluster, Node
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.router import repeat_through_router

MIB = 1 << 20


@pytest.fixture
def node(cluster: Cluster) -> Node:
    node = cluster.start_primary(max_client_memory="64mb")
    node.execute("HSET", "large", "f", bytes(MIB))
    return node


@repeat_through_router
def test_apply_a_pipeline_of_a_stock_client_once(node: Node) -> None:
    with redis.Redis(host="127.0.0.1", port=node.port, socket_timeout=60) as client:
        pipeline = client.pipeline(transaction=False).hincrby("counter", "n", 1)
        for _ in range(160):
            pipeline.hget("large", "f").exists(bytes(MIB))
        with pytest.raises(redis.OutOfMemoryError, match="--max-client-memory"):
            pipeline.execute()
    assert node.execute("HGET", "counter", "n") == b"1"


@pytest.mark.parametrize("value_sizes", [[100_000] * 300, [20 * MIB, 1]], ids=["many", "large"])
def test_name_the_limit_to_a_stock_client_whose_transaction_exceeds_it(
    cluster: Cluster, value_sizes: list[int]
) -> None:
    node = cluster.start_primary(max_client_memory="16mb")
    with redis.Redis(host="127.0.0.1", port=node.port, socket_timeout=60) as client:
        pipeline = client.pipeline()
        for number, value_bytes in enumerate(value_sizes):
            pipeline.hset(str(number), "f", bytes(value_bytes))
        with pytest.raises(redis.OutOfMemoryError, match="--max-client-memory"):
            pipeline.execute()
    assert node.execute("DBSIZE") == 0


@pytest.mark.parametrize("key_count", [1, 1_100_000], ids=["bytes", "arguments"])
def test_refuse_only_the_request_that_is_above_its_limits(primary: Node, key_count: int) -> None:
    keys = [bytes(65 * MIB)] if key_count == 1 else [b"k"] * key_count
    with redis.Redis(host="127.0.0.1", port=primary.port, socket_timeout=60) as client:
        pipeline = client.pipeline(transaction=False).hincrby("counter", "n", 1)
        pipeline.delete(*keys).hincrby("counter", "n", 10)
        with pytest.raises(redis.ResponseError, match="exceeds the limit"):
            pipeline.execute()
        assert client.hincrby("counter", "n", 100) == 111
        transaction = client.pipeline().hincrby("counter", "n", 1).delete(*keys)
        with pytest.raises(redis.ResponseError, match="exceeds the limit"):
            transaction.execute()
    assert primary.execute("HGET", "counter", "n") == b"111"


@repeat_through_router
def test_acknowledge_exactly_the_applied_writes(node: Node) -> None:
    requests = [
        ("HINCRBY", "counter", "n", 1),
        ("HGET", "large", "f"),
        ("EXISTS", bytes(MIB)),
    ] * 160
    with RawClient(node.port) as client:
        client.send_bytes(b"".join(encode_request(*request) for request in requests))
        client.socket.shutdown(socket.SHUT_WR)
        replies = [client.read_reply() for _ in requests]
        assert client.read_until_closed() == b""
    applied_count = int(node.execute("HGET", "counter", "n"))
    assert replies[::3][:applied_count] == list(range(1, applied_count + 1))
    assert 0 < applied_count < 160
    assert all("--max-client-memory" in reply.message for reply in replies[3 * applied_count :])


@repeat_through_router
def test_answer_a_write_that_is_in_flight_at_the_eviction(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters(max_client_memory="16mb")
    with RawClient(primary.port) as writer, RawClient(primary.port) as other_client:
        for follower in followers:
            follower.pause()
        writer.send_bytes(encode_request("HSET", "k", "f", bytes(10 * MIB)))
        time.sleep(0.2)  # Only makes the write likelier to be in flight.
        other_client.send_bytes(encode_request("EXISTS", bytes(8 * MIB))[:-1])
        time.sleep(0.2)
        for follower in followers:
            follower.resume()
        # A write that outlasts the leadership gets an error. No outcome may be a bare close.
        reply = writer.read_reply()
        assert reply == 1 or isinstance(reply, ErrorReply)


def test_answer_a_pipeline_that_arrives_slowly(cluster: Cluster) -> None:
    node = cluster.start_primary(max_client_memory="16mb")
    with RawClient(node.port) as client:
        assert client.execute("HINCRBY", "counter", "n", 1) == 1
        request = encode_request("EXISTS", bytes(20 * MIB))
        client.send_bytes(request[:-1])
        assert "--max-client-memory" in client.read_reply().message
        time.sleep(3.5)  # Longer than any other wait of a closing connection.
        client.send_bytes(request[-1:] + b"PING\n")
        assert "--max-client-memory" in client.read_reply().message


def test_answer_each_request_after_an_eviction_inside_an_oversized_one(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_client_memory="16mb")
    queued_request = encode_request("EXISTS", bytes(10_000))
    oversized_request = encode_request("ECHO", b"PING\n" * 13 * MIB)
    with RawClient(primary.port) as client, contextlib.ExitStack() as stack:
        client.send_bytes(b"MULTI\n" + queued_request * 600 + oversized_request[:-1000])
        assert "exceeds the limit" in [client.read_reply() for _ in range(602)][-1].message
        # Together these exceed the budget, and `client` holds the most.
        for _ in range(12):
            other_client = stack.enter_context(RawClient(primary.port))
            other_client.send_bytes(b"MULTI\n" + queued_request * 100)
            for _ in range(101):
                other_client.read_reply()
        client.send_bytes(oversized_request[-1000:] + b"EXEC\n")
        assert client.read_until_closed().count(b"-OOM") == 1
