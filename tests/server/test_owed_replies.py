"""The client budget closes no connection whose client would then resend applied writes."""

import contextlib
import socket

import pytest

from harness import Cluster, Node, wait_until
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.router import repeat_through_router
from harness.search import execute_commands

MIB = 1 << 20
INCREMENT = encode_request("HINCRBY", "counter", "n", 1)
READ = encode_request("HGET", "large", "f")


@pytest.fixture
def node(cluster: Cluster) -> Node:
    return cluster.start_primary(max_client_memory="64mb", client_output_timeout_ms=600_000)


def get_buffer_bytes(node: Node) -> int:
    return int(node.get_info("clients")["client_buffer_bytes"])


def wait_for_read_reply(client: RawClient) -> None:
    """The replies that precede it have less than 40 bytes."""
    wait_until(lambda: len(client.socket.recv(40, socket.MSG_PEEK)) == 40, "the reply to HGET")


@repeat_through_router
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


@repeat_through_router
def test_acknowledge_a_write_behind_replies_while_partial_requests_fill_the_budget(
    cluster: Cluster,
) -> None:
    primary = cluster.start_primary(max_client_memory="64mb")
    primary.execute("HSET", "large", "f", bytes(MIB))
    with RawClient(primary.port) as client, contextlib.ExitStack() as stack:
        client.send_bytes(READ * 30 + INCREMENT)
        wait_until(lambda: primary.execute("HGET", "counter", "n"), "the write")
        for _ in range(6):
            other_client = stack.enter_context(RawClient(primary.port))
            other_client.send_bytes(encode_request("EXISTS", bytes(12 * MIB))[:-1])
        assert [client.read_reply() for _ in range(31)][-1] == 1


@pytest.mark.parametrize("is_transaction", [False, True])
@repeat_through_router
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
@repeat_through_router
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


def test_reserve_the_encoded_size_of_a_search_reply(cluster: Cluster) -> None:
    node = cluster.start_primary(max_client_memory="16mb")
    node.execute("FT.CREATE", "all", "SCHEMA", "f", "TAG")
    execute_commands(node, (("HSET", number, "f", 1) for number in range(180_000)))
    with RawClient(node.port) as client:
        client.execute("HELLO", 3)
        client.send_bytes(INCREMENT + b"FT.SEARCH all * LIMIT 0 180000\n")
        assert client.read_reply() == 1
        assert "--max-client-memory" in client.read_reply().message
        reply = client.execute("FT.SEARCH", "all", "*", "NOCONTENT", "LIMIT", 0, 180_000)
        assert len(reply[b"results"]) == 180_000


@repeat_through_router
def test_answer_pipelined_transactions_whose_replies_grow(node: Node) -> None:
    value = bytes(500_000)
    node.execute("HSET", "large", "f", value)
    with RawClient(node.port) as client:
        client.send_bytes(b"MULTI\nDEL absent\nHGET absent f\nEXEC\n" * 1000)
        assert all(client.read_reply() for _ in range(4000))
        # The transactions are submitted while this is planned.
        slow_write = encode_request("DEL", *range(200_000))
        client.send_bytes(slow_write + (b"MULTI\n" + INCREMENT + READ + b"EXEC\n") * 400)
        wait_until(lambda: node.execute("HGET", "counter", "n"), "the first transaction")
        node.execute("DEL", "absent")  # Follows all transactions that were submitted.
        assert client.read_reply() == 0
        for count in range(1, 401):
            *_, reply = [client.read_reply() for _ in range(4)]
            assert reply == [count, value]


@repeat_through_router
def test_acknowledge_transactions_whose_small_replies_find_no_room(node: Node) -> None:
    node.execute("HSET", "large", "f", bytes(61 * MIB + 500_000))
    node.execute("HSET", "page", "f", bytes(900_000))
    with RawClient(node.port) as reader, RawClient(node.port) as client:
        reader.send_bytes(INCREMENT + READ)
        wait_for_read_reply(reader)
        client.send_bytes(b"MULTI\n" + INCREMENT + b"HGET page f\nEXEC\n")
        *_, (write_reply, read_reply) = [client.read_reply() for _ in range(4)]
        assert write_reply == 2
        assert isinstance(read_reply, ErrorReply)
        assert read_reply.message.startswith("TIMEOUT"), "OOM would mean that nothing was applied"


def test_read_a_pipeline_ahead_while_another_client_holds_half_of_the_budget(node: Node) -> None:
    node.execute("HSET", "large", "f", bytes(33 * MIB))
    with RawClient(node.port) as reader, RawClient(node.port) as client:
        reader.send_bytes(READ)
        wait_for_read_reply(reader)
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        client.send_bytes(INCREMENT + b"WAIT 1 0\n" + encode_request("EXISTS", bytes(MIB)) * 10)
        wait_until(lambda: get_buffer_bytes(node) >= 42 * MIB, "the whole pipeline")
