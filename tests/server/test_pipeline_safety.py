"""The node gives a stock client no reason to resend a write that was applied."""

import contextlib
import math
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial, wraps
from itertools import pairwise

import pytest
import redis

from harness import Cluster, Node, allocate_port, encode_vector, wait_until
from harness.background import repeat_in_background
from harness.products import load_products
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.router import repeat_through_router
from harness.search import execute_commands

MIB = 1 << 20
MAX_ATTEMPT_COUNT = 20
INCREMENT = encode_request("HINCRBY", "counter", "n", 1)


class ClientPausedError(Exception):
    """The machine has paused the client for longer than a pipeline may pause."""


def repeat_after_client_pause(run_test: Callable[..., None]) -> Callable[..., None]:
    """Repeats a test on new nodes until its client has sent in time. Any other failure is final."""

    @wraps(run_test)
    def run_attempts(cluster: Cluster, **parameters: object) -> None:
        for _ in range(MAX_ATTEMPT_COUNT):
            with contextlib.suppress(ClientPausedError):
                return run_test(cluster, **parameters)
            for node in cluster.nodes:
                node.kill()
        pytest.fail(f"the machine paused the client in each of {MAX_ATTEMPT_COUNT} attempts")

    return run_attempts


def get_client_field(node: Node, name: str) -> int:
    return int(node.get_info("clients")[name])


def encode_wait(position: int) -> bytes:
    """Returns a read that waits for `position`, and fails after 3 s."""
    return encode_request("WITHPOSITION", "MIN", position, "EXISTS", "absent")


@pytest.fixture
def indexing_primary(cluster: Cluster) -> Node:
    """A primary whose index `texts` stays incomplete, because it exceeds the memory limit."""
    primary = cluster.start_primary(max_memory="32mb")
    texts = (" ".join(f"{key}x{word}" for word in range(100)) for key in range(15_000))
    execute_commands(primary, (("HSET", f"t:{n}", "text", text) for n, text in enumerate(texts)))
    primary.execute("FT.CREATE", "texts", "PREFIX", 1, "t:", "SCHEMA", "text", "TEXT")
    return primary


@pytest.mark.parametrize("is_transaction", [False, True])
@repeat_through_router
def test_report_loading_index_as_error_that_redis_py_does_not_retry(
    indexing_primary: Node, is_transaction: bool
) -> None:
    pipeline = indexing_primary.connect().pipeline(transaction=is_transaction)
    pipeline.exists("t:0").execute_command("FT.SEARCH", "texts", "*")
    with pytest.raises(redis.ResponseError, match="LOADINGDATA index 'texts'"):
        pipeline.execute()


@repeat_through_router
def test_start_no_write_of_client_that_left_while_index_was_loading(indexing_primary: Node) -> None:
    with RawClient(indexing_primary.port) as client:
        client.execute("PING")
        client.send_bytes(encode_request("FT.SEARCH", "texts", "*") + encode_request("DEL", "t:0"))
    wait_until(lambda: get_client_field(indexing_primary, "connected_clients") == 1, "the close")
    assert indexing_primary.execute("EXISTS", "t:0") == 1


@repeat_through_router
def test_start_no_write_of_client_that_left_before_position_was_reached(primary: Node) -> None:
    position = primary.get_position() + 1000
    with RawClient(primary.port) as client:
        client.execute("PING")
        client.send_bytes(encode_wait(position) + INCREMENT)
    wait_until(lambda: get_client_field(primary, "connected_clients") == 1, "the close")
    assert primary.execute("HGET", "counter", "n") is None


@repeat_through_router
def test_read_pipeline_whose_unread_replies_exceed_the_output_limit(primary: Node) -> None:
    value = bytes(MIB)
    primary.execute("HSET", "large", "f", value)
    with RawClient(primary.port) as client:
        client.send_bytes(encode_request("HGET", "large", "f") * 100)
        client.send_bytes(encode_request("EXISTS", bytes(10_000)) * 5000)
        assert all(client.read_reply() == value for _ in range(100))
        assert all(client.read_reply() == 0 for _ in range(5000))


def test_name_the_limit_for_pipeline_that_exceeds_the_client_budget(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_client_memory="32mb")
    primary.execute("HSET", "large", "f", bytes(MIB))
    with RawClient(primary.port) as client:
        client.send_bytes(encode_request("HGET", "large", "f") * 24)
        client.send_bytes(encode_request("EXISTS", bytes(10_000)) * 1000)
        client.send_bytes(encode_request("ECHO", bytes(60 * MIB)))
        assert b"--max-client-memory" in client.read_until_closed()[-200:]


def test_read_requests_while_an_earlier_one_waits(primary: Node) -> None:
    with RawClient(primary.port) as client:
        client.send_bytes(b"WAIT 1 0\n")
        client.send_bytes(encode_request("EXISTS", bytes(10_000)) * 100)
        wait_until(lambda: get_client_field(primary, "client_buffer_bytes") > 900_000, "input")


def test_keep_client_that_reads_slowly(cluster: Cluster) -> None:
    primary = cluster.start_primary(client_output_timeout_ms=3000)
    primary.execute("HSET", "large", "f", bytes(20_000))
    with RawClient(primary.port) as client:
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        client.send_bytes(encode_request("HGET", "large", "f") * 1000)
        for reply_index in range(1000):
            assert client.read_reply() == bytes(20_000)
            time.sleep(0.1 if reply_index < 50 else 0)


@repeat_through_router
def test_report_position_of_transaction_whose_search_fails(primary: Node) -> None:
    primary.execute("HSET", "k", "f", 1)
    with RawClient(primary.port) as client:
        client.send_bytes(b"MULTI\nFT.SEARCH absent *\nWITHPOSITION EXEC\n")
        *_, reply = [client.read_reply() for _ in range(3)]
    assert reply == [primary.get_position(), [ErrorReply("Unknown Index name")]]


def test_finish_received_pipeline_before_planned_failover(cluster: Cluster) -> None:
    primary, *_ = cluster.start_voters()
    with RawClient(primary.port) as client, ThreadPoolExecutor(1) as executor:
        client.execute("ROLE")
        # The failover arrives while the pipeline waits between its two writes.
        client.send_bytes(INCREMENT + b"WAIT 9 700\n" + INCREMENT)
        assert client.read_reply() == 1
        failover = executor.submit(primary.execute, "FAILOVER")
        client.read_reply()
        assert client.read_reply() == 2
        assert failover.result() == b"OK"
        assert client.read_until_closed() == b""


def test_refuse_rest_of_split_pipeline_without_provoking_a_resend(cluster: Cluster) -> None:
    primary, *_ = cluster.start_voters()
    with RawClient(primary.port) as client:
        client.execute("ROLE")
        # The second write stays incomplete until the failover has stopped waiting for it.
        client.send_bytes(INCREMENT + INCREMENT[:-1])
        assert client.read_reply() == 1
        primary.execute("FAILOVER")
        client.send_bytes(INCREMENT[-1:])
        assert client.read_reply().message.startswith("NOREPLICAS")
        assert client.read_until_closed() == b""


def test_deliver_acknowledgement_to_client_that_sends_before_it_reads(cluster: Cluster) -> None:
    primary, *_ = cluster.start_voters()
    with RawClient(primary.port) as client:
        client.execute("ROLE")
        client.send_bytes(INCREMENT)
        wait_until(lambda: primary.execute("HGET", "counter", "n"), "the write")
        primary.execute("FAILOVER")
        # A send fails once an earlier one has been answered with a reset.
        for _ in range(10):
            time.sleep(0.1)
            client.send_bytes(b"PING\n")
        assert client.read_reply() == 1


def test_close_connection_that_was_silent_before_the_failover(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    with RawClient(primary.port) as silent_client, RawClient(primary.port) as checking_client:
        checking_client.execute("ROLE")
        primary.execute("FAILOVER")
        cluster.wait_for_primary(followers)
        assert checking_client.read_until_closed() == b""
        assert silent_client.execute("HSET", "k", "f", 1).message.startswith("READONLY")
        assert silent_client.read_until_closed() == b""


def test_close_sentinel_connections_of_primary_that_is_cut_off(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    with RawClient(primary.port) as client:
        assert client.execute("ROLE")[0] == b"master"
        for follower in followers:
            follower.pause()
        assert client.read_until_closed() == b""


def test_answer_probe_beside_silent_http_connections(cluster: Cluster) -> None:
    http_port = allocate_port()
    cluster.start_primary(http_port=http_port)
    with contextlib.ExitStack() as stack:
        for _ in range(800):
            stack.enter_context(socket.create_connection(("127.0.0.1", http_port)))
        with RawClient(http_port) as probe:
            # The timeouts of the silent connections would add up to 15 s.
            probe.socket.settimeout(10)
            probe.send_bytes(b"GET /health HTTP/1.0\r\n\r\n")
            assert b"200 OK" in probe.read_until_closed()


@repeat_through_router
def test_report_no_lower_position_in_info_than_in_the_preceding_read(primary: Node) -> None:
    load_products(primary, count=0)
    writes = [("HSET", f"p:{n}", "v", encode_vector([n % 71, n % 97])) for n in range(2000)]
    with (
        repeat_in_background(lambda: execute_commands(primary, writes)),
        RawClient(primary.port) as client,
    ):
        for _ in range(3000):
            client.send_bytes(b"WITHPOSITION DBSIZE\nINFO replication\n")
            (read_position, _), info = client.read_reply(), client.read_reply()
            assert int(info.split(b"\nposition:")[1].split()[0]) >= read_position


def test_drop_queued_reads_of_clients_that_left(cluster: Cluster) -> None:
    primary = cluster.start_primary(threads=1)
    execute_commands(primary, (("HSET", f"k:{n}", "f", 1) for n in range(20_000)))
    with RawClient(primary.port) as first, RawClient(primary.port) as second:
        # These transactions occupy both threads of the pool for minutes.
        for busy_client in (first, second):
            busy_client.send_bytes(b"MULTI\n" + b"KEYS *absent*\n" * 90_000 + b"EXEC\n")
            assert all(busy_client.read_reply() for _ in range(90_001))
        for _ in range(5):
            with RawClient(primary.port) as client:
                client.execute("PING")
                client.send_bytes(b"KEYS *\n")
        wait_until(lambda: get_client_field(primary, "connected_clients") == 3, "closes", 20)


def test_read_whole_pipeline_that_has_begun_to_write(primary: Node) -> None:
    """redis.asyncio has one timeout for sending a whole pipeline."""
    with RawClient(primary.port) as client:
        # At the minimum rate this would take 100 s.
        client.send_bytes(INCREMENT + b"WAIT 1 0\n" + encode_request("EXISTS", bytes(MIB)) * 200)
        assert client.read_reply() == 1


@pytest.mark.parametrize("is_shutdown", [False, True])
@pytest.mark.parametrize("piece_bytes", [200 * len(INCREMENT), 10 * len(INCREMENT) + 1])
@repeat_after_client_pause
def test_keep_pipeline_that_pauses_whole_across_a_handover(
    cluster: Cluster, is_shutdown: bool, piece_bytes: int
) -> None:
    request_count = 20 * piece_bytes // len(INCREMENT)
    requests = INCREMENT * request_count
    primary, *_ = cluster.start_voters()
    with RawClient(primary.port) as client, RawClient(primary.port) as operator:
        client.execute("ROLE")
        piece_times = []
        for piece_index in range(20):
            with contextlib.suppress(ConnectionError):
                client.send_bytes(requests[piece_index * piece_bytes :][:piece_bytes])
            piece_times.append(time.monotonic())
            if piece_index == 0:
                assert client.read_reply() == 1
                operator.send_bytes(b"SHUTDOWN\n" if is_shutdown else b"FAILOVER\n")
            time.sleep(0.04)
        pauses_s = [later - earlier for earlier, later in pairwise(piece_times)]
        if max(pauses_s) > 0.2 or sum(pauses_s) > 1.4:
            raise ClientPausedError
        replies = [client.read_reply() for _ in range(request_count - 1)]
    assert all(isinstance(r, int) or r.message.startswith("NOREPLICAS") for r in replies)


@pytest.mark.parametrize("pause_s", [0, 1.1])
def test_apply_nothing_of_pipeline_whose_start_was_refused(
    cluster: Cluster, pause_s: float
) -> None:
    primary, follower, _ = cluster.start_voters()
    with RawClient(follower.port) as client:
        # The incomplete request keeps the pipeline open while the follower becomes the primary.
        client.send_bytes(INCREMENT + INCREMENT[:-1])
        assert client.read_reply().message.startswith("READONLY")
        primary.execute("FAILOVER", "TO", "127.0.0.1", follower.port)
        cluster.wait_for_primary([follower])
        time.sleep(pause_s)
        client.send_bytes(INCREMENT[-1:])
        with contextlib.suppress(EOFError):
            assert isinstance(client.read_reply(), ErrorReply)
    assert follower.execute("HINCRBY", "counter", "n", 1) == 1


def send_pipeline_across_failback(cluster: Cluster, voters: list[Node]) -> object:
    """Returns the reply to the first write. The last write is to the key `last`."""
    primary = cluster.wait_for_primary()
    followers = [voter for voter in voters if voter is not primary]
    with RawClient(primary.port) as other_client, RawClient(primary.port) as client:
        for follower in followers:
            follower.pause()
        # Uncommitted batches keep later writes in the queue.
        for number in range(20):
            other_client.send_bytes(encode_request("HSET", number, "f", 1))
            time.sleep(0.002)
        client.send_bytes(b"HINCRBY first n 1\nWAIT 5 5000\nHINCRBY last n 1\n")
        time.sleep(0.02)
        primary.pause()
        for follower in followers:
            follower.resume()
        cluster.wait_for_primary(followers)
        primary.resume()

        def fail_back() -> bool:
            with contextlib.suppress(redis.RedisError):
                cluster.wait_for_primary().execute("FAILOVER", "TO", "127.0.0.1", primary.port)
            return cluster.wait_for_primary() is primary

        first_reply = client.read_reply()
        wait_until(fail_back, "the failback")
        with contextlib.suppress(OSError, EOFError):
            client.read_reply()
            client.read_reply()
    return first_reply


@pytest.mark.parametrize("attempt", range(3))
def test_apply_nothing_of_pipeline_whose_start_was_refused_in_the_queue(
    cluster: Cluster, attempt: int
) -> None:
    """In about half of the attempts the first write gets NOREPLICAS, which no client resends."""
    first_reply = send_pipeline_across_failback(cluster, cluster.start_voters((4, 2, 3)))
    is_last_applied = cluster.wait_for_primary().execute("EXISTS", "last")
    assert not ("READONLY" in str(first_reply) and is_last_applied)


def test_refuse_all_or_none_of_a_pipeline_while_the_node_takes_over(cluster: Cluster) -> None:
    voters, mixed_replies = cluster.start_voters((4, 2)), []

    def send_pipeline(node: Node) -> None:
        with contextlib.suppress(OSError, EOFError), RawClient(node.port) as client:
            client.send_bytes(INCREMENT * 150)
            replies = [client.read_reply() for _ in range(150)]
            if "READONLY" in str(replies[0]) and any(isinstance(reply, int) for reply in replies):
                mixed_replies.append(replies)

    def hand_over(successor: Node) -> bool:
        if (primary := cluster.wait_for_primary()) is not successor:
            with contextlib.suppress(redis.RedisError):
                primary.execute("FAILOVER")
        return primary is successor

    for successor in voters * 5:
        with repeat_in_background(partial(send_pipeline, successor)):
            wait_until(partial(hand_over, successor), "the handover")
    assert mixed_replies == []


def send_piece(client: RawClient, last_time: float, max_pause_s: float) -> float:
    """Returns a time before this piece. `max_pause_s` is just below the documented limit."""
    start_time = time.monotonic()
    with contextlib.suppress(ConnectionError):
        client.send_bytes(INCREMENT * 200)
    if time.monotonic() - last_time > max_pause_s:
        raise ClientPausedError
    return start_time


@pytest.mark.parametrize("piece_count", [2, 4])
@pytest.mark.parametrize("checks_role", [False, True])
@repeat_after_client_pause
def test_send_no_readonly_to_a_pipeline_that_pauses_across_a_failover(
    cluster: Cluster, checks_role: bool, piece_count: int
) -> None:
    """node-redis resends a whole pipeline after READONLY, and redis-py after a close."""
    primary, *_ = cluster.start_voters()
    with RawClient(primary.port) as client:
        client.execute("ROLE" if checks_role else "PING")
        piece_time = send_piece(client, math.inf, 0)
        time.sleep(0.5)
        primary.execute("FAILOVER")
        piece_time = send_piece(client, piece_time, 4.9)
        for _ in range(piece_count - 2):
            time.sleep(0.4)
            piece_time = send_piece(client, piece_time, 0.85)
        replies = [client.read_reply() for _ in range(200 * piece_count)]
        assert client.read_until_closed() == b""
    assert replies[:200] == list(range(1, 201))
    assert all(reply.message.startswith("NOREPLICAS") for reply in replies[200:])


@repeat_after_client_pause
def test_refuse_one_pipeline_of_a_client_that_waits_for_its_replies(cluster: Cluster) -> None:
    primary, *_ = cluster.start_voters()
    with RawClient(primary.port) as client:
        client.execute("ROLE")
        piece_time = send_piece(client, math.inf, 0)
        assert [client.read_reply() for _ in range(200)][-1] == 200
        time.sleep(0.5)
        primary.execute("FAILOVER")
        send_piece(client, piece_time, 4.9)
        assert all(client.read_reply().message.startswith("NOREPLICAS") for _ in range(200))
        client.send_bytes(INCREMENT * 200)
        assert b"NOREPLICAS" not in client.read_until_closed()


@repeat_through_router
@repeat_after_client_pause
def test_answer_a_pipeline_that_pauses_across_a_shutdown(cluster: Cluster) -> None:
    primary = cluster.start_primary()
    with RawClient(primary.port) as client, RawClient(primary.port) as operator:
        piece_time = send_piece(client, math.inf, 0)
        assert client.read_reply() == 1
        time.sleep(0.5)
        operator.send_bytes(b"SHUTDOWN\n")
        assert operator.read_until_closed() == b""
        time.sleep(0.5)
        send_piece(client, piece_time, 3.4)
        assert len(client.read_until_closed().splitlines()) == 399


@repeat_through_router
def test_read_a_slow_pipeline_within_the_budget_before_the_timeout_of_its_client(
    cluster: Cluster,
) -> None:
    primary = cluster.start_primary(max_client_memory="64mb")
    with RawClient(primary.port) as client:
        client.socket.settimeout(5)
        client.send_bytes(
            INCREMENT + b"WAIT 1 100\n" * 100 + encode_request("EXISTS", bytes(MIB)) * 56
        )
        assert client.read_reply() == 1


@repeat_through_router
def test_read_a_pipeline_within_the_budget_before_the_timeout_of_its_client(
    cluster: Cluster,
) -> None:
    primary = cluster.start_primary(max_client_memory="64mb")
    with RawClient(primary.port) as client:
        client.socket.settimeout(5)
        client.send_bytes(INCREMENT + b"WAIT 1 0\n" + encode_request("EXISTS", bytes(MIB)) * 56)
        assert client.read_reply() == 1


def test_abort_a_watched_transaction_on_its_connection_after_a_failover(cluster: Cluster) -> None:
    """After a close or READONLY, ioredis and node-redis send the transaction without its WATCH."""
    primary, *_ = cluster.start_voters()
    transaction = b"MULTI\nHSET k f 1\nEXEC\n"
    with RawClient(primary.port) as client:
        client.execute("ROLE")
        client.execute("WATCH", "k")
        primary.execute("FAILOVER")
        client.send_bytes(transaction)
        assert client.read_until_closed() == b"+OK\r\n+QUEUED\r\n*-1\r\n"
    with RawClient(primary.port) as client:
        client.send_bytes(b"WATCH k\n" + transaction)
        assert client.read_until_closed().splitlines()[3].startswith((b"-NOREPLICAS", b"*-1"))
