"""Over-limit input is refused, and the process stays under a memory cap."""

import contextlib
import select
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, Node, allocate_port, encode_vector, wait_until
from harness.http_client import fetch_path
from harness.products import load_products
from harness.raw_client import ErrorReply, RawClient, encode_request

MIB = 1 << 20
MEMORY_CAP_BYTES = 768 * MIB


@pytest.fixture
def node(cluster: Cluster) -> Iterator[Node]:
    """A primary that must still serve after the test, and never have exceeded the cap."""
    node = cluster.start_primary(
        max_client_memory="128mb", client_output_timeout_ms=1000, http_port=allocate_port()
    )
    load_products(node)
    yield node
    assert node.execute("EXISTS", "p:1") == 1
    assert node.read_memory_bytes("VmHWM") < MEMORY_CAP_BYTES


def count_clients(node: Node) -> int:
    return int(node.get_info("clients")["connected_clients"])


def get_buffer_bytes(node: Node) -> int:
    return int(node.get_info("clients")["client_buffer_bytes"])


def test_refuse_oversized_request_without_waiting_for_it(node: Node) -> None:
    for start in (b"*2\r\n$4\r\nECHO\r\n$99999999999\r\n", b"*2000000000\r\n", b"a" * 70_000):
        with RawClient(node.port) as client:
            client.send_bytes(start)
            assert b"exceeds the limit" in client.read_until_closed()


def test_deliver_error_to_client_that_sends_whole_oversized_request(node: Node) -> None:
    with RawClient(node.port) as client:
        assert "exceeds the limit" in client.execute("HSET", "k", "f", bytes(65 * MIB)).message


def test_refuse_oversized_queries(node: Node) -> None:
    vector = ("PARAMS", 2, "q", encode_vector([1, 0]))
    with RawClient(node.port) as client:
        for arguments in [
            ("(" * 1_000_000,),
            ("-" * 1_000_000 + "@category:{odd}",),
            ("|".join(["@price:[1 2]"] * 1_000_000),),
            ("@category:{" + "a|" * 5_000_000 + "a}",),
            ("*=>[KNN 4000000000 @v $q]", *vector),
            ("*", "LIMIT", 0, 4_000_000_000),
            ("*", "RETURN", 5000, *range(5000)),
        ]:
            reply = client.execute("FT.SEARCH", "products", *arguments)
            assert isinstance(reply, ErrorReply), str(arguments)[:80]


def test_refuse_oversized_transaction(node: Node) -> None:
    with RawClient(node.port) as client:
        client.execute("MULTI")
        replies = [client.execute("HSET", number, "f", bytes(MIB)) for number in range(1000)]
        assert "exceeds the limit" in replies[63].message
        assert client.execute("EXEC").message.startswith("EXECABORT")
        client.execute("MULTI")
        for _ in range(500):
            client.execute("FT.SEARCH", "products", "a " * 60_000)
        assert client.execute("EXEC").message.startswith("EXECABORT")


def test_refuse_reply_that_repeats_large_field(node: Node) -> None:
    node.execute("HSET", "large", "f", bytes(MIB))
    with RawClient(node.port) as client:
        assert isinstance(client.execute("HMGET", "large", *["f"] * 100_000), ErrorReply)
        client.send_bytes(b"MULTI\n" + b"HGETALL large\n" * 5000 + b"EXEC\n")
        assert "--max-client-memory" in [client.read_reply() for _ in range(5002)][-1].message


def test_refuse_replies_that_exceed_the_budget_before_they_are_built(cluster: Cluster) -> None:
    node = cluster.start_primary(max_client_memory="16mb", threads=8)
    node.execute("FT.CREATE", "all", "SCHEMA", "tag", "TAG")
    node.execute("HSET", "large", "f", bytes(MIB))
    fields = [word for number in range(200) for word in ("f", "AS", f"f{number}")]
    initial_bytes = node.read_memory_bytes("VmRSS")
    for request in [
        ("HMGET", "large", *["f"] * 200),
        ("FT.SEARCH", "all", "*", "RETURN", len(fields), *fields),
    ]:
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(RawClient(node.port)) for _ in range(8)]
            for client in clients:
                client.send_bytes(encode_request(*request))
            for client in clients:
                assert "--max-client-memory" in client.read_reply().message
    assert node.read_memory_bytes("VmHWM") - initial_bytes < 200 * MIB


def test_bound_partial_requests_of_all_clients_together(node: Node) -> None:
    partial_request = encode_request("ECHO", bytes(60 * MIB))[:-1]

    def read_field(name: str) -> int:
        """Uses HTTP, so that the measurement has no client connection and no charge."""
        metrics = fetch_path(node, "/metrics")[1]
        return int(metrics.partition(f"\nvecgraft_{name} ")[2].split()[0])

    # The charge of another connection would vary: it frees its buffers while the budget is low.
    node.close_connection()
    wait_until(lambda: read_field("clients") == 0, "no connection")
    with contextlib.ExitStack() as stack:
        idle_client = stack.enter_context(RawClient(node.port))
        assert idle_client.execute("PING") == b"PONG"
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(4)]
        for client in clients:
            client.send_bytes(partial_request)
        # Two such requests fit the budget.
        wait_until(lambda: read_field("clients") == 3, "2 disconnections")
        assert b"connected_clients:3\r\n" in idle_client.execute("INFO", "clients")
        closed_sockets = select.select([client.socket for client in clients], [], [], 0)[0]
        assert len(closed_sockets) == 2
        assert all(b"--max-client-memory" in closed.recv(1000) for closed in closed_sockets)
    wait_until(lambda: read_field("clients") == 0, "4 disconnections")
    wait_until(lambda: read_field("client_buffer_bytes") == 0, "freed buffers")


@pytest.mark.parametrize("is_transaction", [False, True])
def test_evict_stalled_uploads_for_a_larger_request(node: Node, is_transaction: bool) -> None:
    request = encode_request("HSET", "stalled", "f", bytes(28 * MIB))
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(4)]
        for client in clients:
            client.send_bytes(b"MULTI\n" + request if is_transaction else request[:MIB])
            if is_transaction:
                assert [client.read_reply(), client.read_reply()] == [b"OK", b"QUEUED"]
        wait_until(
            lambda: int(node.get_info("clients")["client_buffer_bytes"]) > 112 * MIB, "the charges"
        )

        def write_large_value() -> bool:
            with RawClient(node.port) as writer:
                return bool(writer.execute("HSET", "large", "f", bytes(30 * MIB)) == 1)

        wait_until(write_large_value, "an accepted write")
        rest = b"EXEC\n" if is_transaction else request[MIB:]
        replies = []
        for client in clients:
            with contextlib.suppress(OSError, EOFError):
                client.send_bytes(rest)
                replies.append(client.read_reply())
    # Only as many are evicted as the write needs.
    assert 2 <= sum(not isinstance(reply, ErrorReply) for reply in replies) <= 3


def test_charge_the_arguments_of_a_request_before_they_are_parsed(node: Node) -> None:
    with RawClient(node.port) as client:
        client.send_bytes(b"*1000000\r\n")
        wait_until(
            lambda: int(node.get_info("clients")["client_buffer_bytes"]) > 40 * MIB, "the charge"
        )


def test_answer_pipelined_transactions_with_large_replies_within_the_budget(node: Node) -> None:
    value = bytes(2 * MIB)
    node.execute("HSET", "large", "f", value)
    with RawClient(node.port) as client:
        client.send_bytes(b"MULTI\nHINCRBY large n 1\nHGET large f\nEXEC\n" * 600)
        for number in range(1, 601):
            assert [client.read_reply() for _ in range(4)][3] == [number, value]


def test_hold_back_paused_clients_and_answer_them_when_they_read(cluster: Cluster) -> None:
    node = cluster.start_primary(max_client_memory="64mb")
    value = bytes(range(256)) * 1024
    node.execute("HSET", "large", "f", value)
    initial_bytes = node.read_memory_bytes("VmRSS")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(30)]
        for client in clients:
            client.send_bytes(encode_request("HGET", "large", "f") * 200)
        wait_until(lambda: get_buffer_bytes(node) >= 32 * MIB, "a low budget")
        # This client sends more than the sockets hold before it reads.
        pipeline = node.connect().pipeline(transaction=False)
        for _ in range(20):
            pipeline.hget("large", "f")
        for _ in range(100):
            pipeline.exists(bytes(100_000))
        assert pipeline.execute() == [value] * 20 + [0] * 100
        for client in clients:
            assert all(client.read_reply() == value for _ in range(200))
    assert node.read_memory_bytes("VmHWM") - initial_bytes < 128 * MIB


def test_keep_idle_connections_within_the_budget(cluster: Cluster) -> None:
    node = cluster.start_primary(max_client_memory="4mb")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(300)]
        for _ in range(2):
            assert all(client.execute("ECHO", bytes(30_000)) == bytes(30_000) for client in clients)
        assert MIB < get_buffer_bytes(node) < 4 * MIB


def test_disconnect_client_that_reads_no_replies(node: Node) -> None:
    node.execute("HSET", "large", "f", bytes(MIB))
    with RawClient(node.port) as client:
        client.execute("PING")
        client.send_bytes(encode_request("HGET", "large", "f") * 2000)
        wait_until(lambda: count_clients(node) == 1, "the slow client's disconnection")
    assert "read no reply" in node.read_log()


def test_refuse_clients_but_not_replicas_at_connection_limit(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_clients=1)
    primary.execute("HSET", "k", "f", 1)
    with RawClient(primary.port) as client:
        assert client.execute("PING") == ErrorReply("ERR max number of clients reached")
    assert cluster.start_replica(primary).wait_until_serving().execute("HGET", "k", "f") == b"1"


def test_limit_unauthenticated_clients(cluster: Cluster, password_file: Path) -> None:
    primary = cluster.start_primary(password_file=password_file)
    with RawClient(primary.port) as silent_client, RawClient(primary.port) as idle_client:
        assert idle_client.execute("PING").message.startswith("NOAUTH")
        for start in (b"*17\r\n", b"*1\r\n$17000\r\n"):
            with RawClient(primary.port) as client:
                client.send_bytes(start)
                assert b"exceeds the limit" in client.read_until_closed()
        with RawClient(primary.port) as client:
            client.send_bytes(b'AUTH "open sesame"\n' + encode_request("ECHO", bytes(MIB)))
            assert [client.read_reply(), client.read_reply()] == [b"OK", bytes(MIB)]
        assert silent_client.read_until_closed() == idle_client.read_until_closed() == b""
