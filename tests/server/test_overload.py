"""Deadlines, refusals and the isolation of cheap reads from costly ones."""

import contextlib
import socket
import threading
import time
from pathlib import Path

import numpy as np
import pytest

from harness import Cluster, allocate_port, encode_vector, wait_until
from harness.background import run_in_background
from harness.http_client import fetch_path
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.search import execute_commands

DIMENSION = 16
DOCUMENT_COUNT = 12_000
QUERY_VECTOR = encode_vector([0] * DIMENSION)
# It runs on an event loop, and takes far longer than parsing it does.
INLINE_SEARCH = ("FT.SEARCH", "i", "*=>[KNN 1 @v $q]", "NOCONTENT", "PARAMS", 2, "q", QUERY_VECTOR)
# It runs on the pool, and reads one document.
CHEAP_POOL_SEARCH = ("FT.SEARCH", "i", '"one two"', "NOCONTENT")


def build_slow_search(term_count=2000):
    """Each term scans every text. 2,000 of them take minutes."""
    return ("FT.SEARCH", "i", "|".join(['"w2 w1"'] * term_count), "LIMIT", 0, 0)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("overload"))
    node = cluster.start_primary(http_port=allocate_port())
    vector_field = f"v VECTOR FLAT 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    node.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA body TEXT {vector_field}".split())
    vectors = np.random.default_rng(1).standard_normal((DOCUMENT_COUNT, DIMENSION), dtype="f4")
    body = "w1 w2 w3 " * 100
    execute_commands(
        node, (("HSET", f"d:{i}", "body", body, "v", v.tobytes()) for i, v in enumerate(vectors))
    )
    node.execute("HSET", "d:cheap", "body", "one two")
    yield node
    cluster.close()


def read_metric(node, name):
    lines = fetch_path(node, "/metrics")[1].splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"vecgraft_{name} "))


def is_timeout(reply):
    return isinstance(reply, ErrorReply) and reply.message.startswith("TIMEOUT")


def count_cpu_ticks(node):
    return sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15]))


def wait_until_idle(node):
    def is_idle():
        old_count = count_cpu_ticks(node)
        time.sleep(0.3)
        return count_cpu_ticks(node) - old_count <= 2

    wait_until(is_idle, "a node without work", timeout_s=15)


@contextlib.contextmanager
def send_slow_searches(node, client_count, *options):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(client_count)]
        for client in clients:
            client.send_bytes(encode_request(*build_slow_search(), *options))
        yield clients


def test_stop_a_search_at_its_timeout(node):
    with RawClient(node.port) as client:
        assert is_timeout(client.execute(*build_slow_search(), "TIMEOUT", 50))
        assert client.execute("MULTI") == b"OK"
        assert client.execute(*build_slow_search(), "TIMEOUT", 50) == b"QUEUED"
        assert is_timeout(client.execute("EXEC"))
        wait_until_idle(node)
        for timeout_ms in (0, 60_000, 2**64 - 1):
            assert client.execute(*build_slow_search(1), "TIMEOUT", timeout_ms) == [0]


def test_stop_the_searches_of_closed_connections(node):
    with send_slow_searches(node, 6):
        wait_until(lambda: read_metric(node, "load") > 0.2, "running searches")
    wait_until_idle(node)


def test_answer_a_client_that_has_closed_only_its_own_direction(node):
    with RawClient(node.port) as client:
        requests = [("PING",), build_slow_search(), ("HSET", "k", "f", 1), ("HGET", "k", "f")]
        client.send_bytes(b"".join(encode_request(*request) for request in requests))
        client.socket.shutdown(socket.SHUT_WR)
        assert client.read_reply() == b"PONG"
        assert is_timeout(client.read_reply())
        assert [client.read_reply(), client.read_reply()] == [1, b"1"]


def test_answer_cheap_reads_and_refuse_slow_ones_while_slow_ones_fill_the_pool(node):
    # With the default deadline, one of the two is refused if the probe below overtakes it.
    with send_slow_searches(node, 2, "TIMEOUT", 600_000), RawClient(node.port) as client:
        wait_until(lambda: is_timeout(client.execute(*build_slow_search(5))), "a full pool")
        with send_slow_searches(node, 6) as waiting_clients:
            for _ in range(20):
                assert client.execute(*CHEAP_POOL_SEARCH) == [1, b"d:cheap"]
                assert client.execute(*INLINE_SEARCH)[0] == 1
            assert all(is_timeout(client.read_reply()) for client in waiting_clients)


def test_answer_a_whole_batch_that_takes_longer_than_its_timeout(node):
    request = encode_request(*INLINE_SEARCH, "TIMEOUT", 500)
    with RawClient(node.port) as client:
        start_time, request_count = time.monotonic(), 1000
        while time.monotonic() - start_time < 1:
            start_time, request_count = time.monotonic(), request_count * 2
            client.send_bytes(request * request_count)
            assert all(client.read_reply()[0] == 1 for _ in range(request_count))


def test_refuse_the_backlog_of_a_client_that_keeps_sending_and_accept_writes(node):
    old_refusal_count = read_metric(node, "reads_refused_total")
    with RawClient(node.port) as client:
        start_time, request = time.monotonic(), encode_request(*INLINE_SEARCH)
        client.send_bytes(request * 1000)
        assert all(client.read_reply()[0] == 1 for _ in range(1000))
        capacity = 1000 / (time.monotonic() - start_time)

        def send_requests(is_done: threading.Event) -> None:
            while not is_done.wait(0.01):
                client.send_bytes(request * int(4 * capacity * 0.01))
            client.send_bytes(encode_request("PING"))

        counts = {"answered": 0, "refused": 0}

        def count_replies(_is_done: threading.Event) -> None:
            while (reply := client.read_reply()) != b"PONG":
                assert is_timeout(reply) or reply[0] == 1
                counts["refused" if is_timeout(reply) else "answered"] += 1

        with run_in_background(send_requests, count_replies):
            wait_until(lambda: counts["refused"], "a refusal", timeout_s=20)
            answered_count = counts["answered"]
            assert node.execute("HSET", "written", "f", 1) == 1
            wait_until(lambda: counts["answered"] > answered_count + 100, "further answers")
            wait_until(lambda: read_metric(node, "load") > 1, "a load above the capacity")
        assert client.execute(*INLINE_SEARCH)[0] == 1
    assert read_metric(node, "reads_refused_total") - old_refusal_count == counts["refused"]
