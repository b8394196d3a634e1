"""The client budget closes no connection whose client would then resend applied writes."""

import contextlib
import socket

import pytest

from harness import Cluster, Node, wait_until
from harness.raw_client import RawClient, encode_request

MIB = 1 << 20
INCREMENT = encode_request("HINCRBY", "counter", "n", 1)
READ = encode_request("HGET", "large", "f")


@pytest.fixture
def node(cluster: Cluster) -> Node:
    return cluster.start_primary(max_client_memory="64mb", client_output_timeout_ms=600_000)


def wait_for_read_reply(client: RawClient) -> None:
    """The replies that precede it have less than 40 bytes."""
    wait_until(lambda: len(client.socket.recv(40, socket.MSG_PEEK)) == 40, "the reply to HGET")


def test_acknowledge_a_write_behind_replies_that_are_the_largest_charge(node: Node) -> None:
    node.execute("HSET", "large", "f", bytes(MIB))
    with RawClient(node.port) as client, contextlib.ExitStack() as stack:
        client.send_bytes(READ * 30 + INCREMENT)
        wait_until(lambda: node.execute("HGET", "counter", "n"), "the write")
        # The parts of a transaction are too small to wait for room, so they cause an eviction.
        for _ in range(4):
            other_client = stack.enter_context(RawClient(node.port))
            other_client.send_bytes(b"MULTI\n" + encode_request("EXISTS", bytes(100_000)) * 120)
        wait_until(lambda: "--max-client-memory" in node.read_log(), "an eviction")
        assert [client.read_reply() for _ in range(31)] == [bytes(MIB)] * 30 + [1]


@pytest.mark.parametrize("is_transaction", [False, True])
def test_answer_pipelines_whose_unread_replies_together_exceed_the_budget(
    node: Node, is_transaction: bool
) -> None:
    value = bytes(14 * MIB)
    node.execute("HSET", "large", "f", value)
    requests = b"MULTI\n" + INCREMENT + READ + b"EXEC\n" if is_transaction else INCREMENT + READ
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(6)]
        for client in clients:
            client.send_bytes(requests)
            wait_for_read_reply(client)
        for count, client in enumerate(clients, 1):
            replies = [client.read_reply() for _ in range(4 if is_transaction else 2)]
            write_reply, read_reply = replies[-1] if is_transaction else replies
            assert write_reply == count
            assert read_reply == value or "--max-client-memory" in read_reply.message
            assert client.execute("PING") == b"PONG"


def test_free_the_replies_of_a_reader_that_a_large_request_evicts(node: Node) -> None:
    node.execute("HSET", "large", "f", bytes(50 * MIB))
    with RawClient(node.port) as reader, RawClient(node.port) as writer:
        reader.send_bytes(READ)
        wait_for_read_reply(reader)
        assert writer.execute("HSET", "other", "f", bytes(30 * MIB)) == 1


@pytest.mark.parametrize(
    "requests",
    [
        READ + b"HSET order state old\n",
        encode_request("HSET", "order", "state", "old", *["f", ""] * 5000),
    ],
    ids=["reply", "request"],
)
def test_start_no_write_of_a_client_that_closes_during_a_reservation(
    node: Node, requests: bytes
) -> None:
    node.execute("HSET", "large", "f", bytes(58 * MIB))
    with RawClient(node.port) as reader:
        reader.send_bytes(INCREMENT + READ)
        wait_for_read_reply(reader)
        with RawClient(node.port) as client:
            assert client.execute("CLIENT", "SETNAME", "closed") == b"OK"
            client.send_bytes(requests)
        wait_until(lambda: b"name=closed" not in node.execute("CLIENT", "LIST"), "the close")
    assert node.execute("HGET", "order", "state") is None
