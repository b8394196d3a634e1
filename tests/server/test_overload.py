"""Deadlines, refusals and cost classes of searches."""

import contextlib
import select
import time
from collections.abc import Iterator
from typing import Any

import pytest

from harness import Cluster, Node, allocate_port, wait_until
from harness.background import repeat_in_background
from harness.http_client import fetch_path
from harness.long_read import wait_for_read_progress
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.router import start_router
from harness.search import execute_commands

# A phrase is checked on the pool, against the text of each document that has its words.
CHEAP_SEARCH = ("FT.SEARCH", "i", '"x y"', "NOCONTENT")
CHEAP_REPLY = [1, b"short"]
# A few milliseconds.
SLOW_SEARCH = ("FT.SEARCH", "i", '"d e"', "NOCONTENT")
SLOW_REPLY = [1, b"long"]
# Many minutes.
ENDLESS_SEARCH = ("FT.SEARCH", "i", "|".join(['"a b"'] * 5000))


@pytest.fixture
def node(cluster: Cluster) -> Node:
    node = cluster.start_primary(threads=1, http_port=allocate_port())
    schema = "SCHEMA text TEXT v VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"
    node.execute("FT.CREATE", "i", *schema.split())
    texts = {str(number): "a c b c " * 6000 for number in range(300)}
    texts |= {"short": "x y", "long": "d c e c " * 40_000 + "d e"}
    execute_commands(node, (("HSET", key, "text", texts[key], "v", bytes(4)) for key in texts))
    return node


@contextlib.contextmanager
def open_clients(node: Node, count: int) -> Iterator[list[RawClient]]:
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(count)]
        assert all(client.execute("PING") == b"PONG" for client in clients)
        yield clients


def is_timeout(reply: Any) -> bool:
    return isinstance(reply, ErrorReply) and reply.message.startswith("TIMEOUT ")


def get_load(node: Node) -> float:
    return float(node.get_info("stats")["load"])


def test_stop_a_search_at_its_timeout(node: Node) -> None:
    with RawClient(node.port) as client:
        expected = ErrorReply("TIMEOUT the search did not finish within its TIMEOUT of 100 ms")
        assert client.execute(*ENDLESS_SEARCH, "TIMEOUT", 100) == expected
        for timeout_ms in (0, 60_000, 2**64 - 1):
            assert client.execute(*SLOW_SEARCH, "TIMEOUT", timeout_ms) == SLOW_REPLY
        assert (
            client.execute("WITHPOSITION", "MIN", 10**9, *CHEAP_SEARCH, "TIMEOUT", 100) == expected
        )
    assert "\nvecgraft_searches_expired_total 2\n" in fetch_path(node, "/metrics")[1]


def test_answer_completely_or_not_at_all_near_the_timeout(node: Node) -> None:
    """Each search checks all documents, and matches only the last one."""
    search = ("FT.SEARCH", "i", '"a b"|"d e"', "NOCONTENT", "TIMEOUT")
    with RawClient(node.port) as client:
        timeout_ms = 1
        while is_timeout(reply := client.execute(*search, timeout_ms)):
            timeout_ms += 1 + timeout_ms // 4
    assert reply == SLOW_REPLY


def test_answer_cheap_reads_while_costly_ones_fill_the_pool(node: Node) -> None:
    """There are more costly reads than threads."""
    with open_clients(node, 64) as clients:
        for client in clients:
            client.send_bytes(encode_request(*ENDLESS_SEARCH))
        wait_for_read_progress(node)
        for _ in range(20):
            assert node.execute(*CHEAP_SEARCH) == CHEAP_REPLY
            assert node.execute(*SLOW_SEARCH) == SLOW_REPLY
            assert node.execute("KEYS", "short") == [b"short"]
        wait_until(lambda: get_load(node) > 0.5, "a high load")
        assert select.select([client.socket for client in clients], [], [], 0)[0] == []
    wait_until(lambda: get_load(node) < 0.3, "a low load")


def test_stop_without_a_panic_while_routed_reads_are_parked(cluster: Cluster, node: Node) -> None:
    with open_clients(start_router(cluster, node), 16) as clients:
        for client in clients:
            client.send_bytes(encode_request(*ENDLESS_SEARCH))
        wait_for_read_progress(node)
        assert node.terminate() == 0
    assert "panicked" not in node.read_log()


def test_refuse_searches_only_while_clients_outpace_the_node(node: Node) -> None:
    sent_counts = []

    def send_searches() -> None:
        for client in clients:
            client.send_bytes(encode_request(*SLOW_SEARCH) * 50)
        sent_counts.append(50)
        time.sleep(0.02)

    with open_clients(node, 8) as clients:
        with repeat_in_background(send_searches):
            wait_until(lambda: get_load(node) > 1, "a load above the capacity")
            wait_until(lambda: int(node.get_info("stats")["refused_search_count"]), "a refusal")
            assert node.execute(*CHEAP_SEARCH, "TIMEOUT", 0) == CHEAP_REPLY
            assert node.execute("HSET", "other", "field", 1) == 1
        for client in clients:
            replies = [client.read_reply() for _ in range(sum(sent_counts))]
            assert all(reply == SLOW_REPLY or is_timeout(reply) for reply in replies)
        assert all(client.execute(*SLOW_SEARCH) == SLOW_REPLY for client in clients)
    assert int(node.get_info("stats")["refused_search_count"]) > 0


@pytest.mark.parametrize("is_routed", [False, True])
def test_end_a_running_search_when_an_overload_begins(
    cluster: Cluster, node: Node, is_routed: bool
) -> None:
    target = start_router(cluster, node, threads=1) if is_routed else node

    def send_searches() -> None:
        for client in clients:
            client.send_bytes(encode_request(*SLOW_SEARCH) * 10)
        time.sleep(0.02)

    with open_clients(target, 34) as (limited_client, unlimited_client, *clients):
        limited_client.send_bytes(encode_request(*ENDLESS_SEARCH))
        unlimited_client.send_bytes(encode_request(*ENDLESS_SEARCH, "TIMEOUT", 0))
        wait_for_read_progress(node)
        assert select.select([limited_client.socket], [], [], 0)[0] == []
        with repeat_in_background(send_searches):
            assert is_timeout(limited_client.read_reply())
        assert select.select([unlimited_client.socket], [], [], 0)[0] == []


def test_answer_a_lone_pipeline_that_keeps_growing(node: Node) -> None:
    with RawClient(node.port) as client:
        for _ in range(10):
            client.send_bytes(encode_request(*SLOW_SEARCH) * 60)
            time.sleep(0.1)
        assert all(client.read_reply() == SLOW_REPLY for _ in range(600))


def test_answer_pipelines_whose_upload_is_slow(node: Node) -> None:
    """Each piece has 4 searches, and ends inside one."""
    request = encode_request(*SLOW_SEARCH, "PARAMS", 2, "unused", bytes(4096))
    with open_clients(node, 4) as clients:
        for piece in [request[:12], *[(request[12:] + request[:12]) * 4] * 150, request[12:]]:
            for client in clients:
                client.send_bytes(piece)
            time.sleep(0.008)
        assert all(client.read_reply() == SLOW_REPLY for client in clients for _ in range(601))


def test_answer_batches_that_arrive_during_a_pause(node: Node) -> None:
    with open_clients(node, 16) as clients:
        node.pause()
        for client in clients:
            client.send_bytes(encode_request(*SLOW_SEARCH) * 40)
            time.sleep(0.05)
        node.resume()
        assert all(client.read_reply() == SLOW_REPLY for client in clients for _ in range(40))


def test_answer_a_long_knn_search_while_scans_fill_the_pool(node: Node) -> None:
    query = '("a b"|"d e")=>[KNN 1 @v $q]'
    with open_clients(node, 8) as clients:
        for client in clients:
            client.send_bytes(encode_request(*ENDLESS_SEARCH))
        wait_for_read_progress(node)
        reply = node.execute("FT.SEARCH", "i", query, "NOCONTENT", "PARAMS", 2, "q", bytes(4))
        assert reply == SLOW_REPLY
        assert select.select([client.socket for client in clients], [], [], 0)[0] == []
