"""A write that has timed out overwrites no later one, and a half-closed client gets its replies."""

import contextlib
import select
import socket
import ssl
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, Node, require_program, wait_until
from harness.certificate import create_certificate
from harness.raw_client import RawClient, encode_request
from harness.router import repeat_through_router

MIB = 1 << 20
CLIENT_TIMEOUT_S = 0.3
INCREMENT = encode_request("HINCRBY", "counter", "n", 1)
OLD_WRITE = encode_request("HSET", "order", "state", "old")
# The requests behind these wait until the client reads their replies.
READ_COUNT = 100
READS = encode_request("HGET", "large", "f") * READ_COUNT


def store_large_value(primary: Node) -> None:
    primary.execute("HSET", "large", "f", bytes(MIB))


def start_tls_primary(
    cluster: Cluster, tmp_path: Path, **other_flags: str
) -> tuple[Node, ssl.SSLContext]:
    flags = create_certificate(tmp_path / "tls")
    primary = cluster.create_node(**flags, **other_flags)
    primary.client_options = {"ssl": True, "ssl_ca_certs": str(flags["tls_cert_file"])}
    cluster.wait_for_primary([primary.start()])
    return primary, ssl.create_default_context(cafile=flags["tls_cert_file"])


def send_with_fin(client: RawClient, requests: bytes) -> None:
    """Sends the end of `requests` and the FIN in one segment."""
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    client.send_bytes(requests)
    client.socket.shutdown(socket.SHUT_WR)


def wait_for_close(primary: Node) -> None:
    wait_until(lambda: primary.get_info("clients")["connected_clients"] == "1", "the close")


@pytest.mark.parametrize(
    ("old_requests", "later_command"),
    [
        (OLD_WRITE, ("HSET", "order", "state", "new")),
        (b"MULTI\n" + INCREMENT + OLD_WRITE + b"EXEC\n", ("HSET", "order", "state", "new")),
        (b"FLUSHALL\n", ("HSET", "order", "state", "new")),
        (OLD_WRITE, ("DEL", "order")),
        (OLD_WRITE, ("DEL", "order", *range(30_000))),
        (
            b"FT.CREATE i SCHEMA f TAG\n",
            ("FT.CREATE", "other", "PREFIX", 1, "p:", "SCHEMA", "f", "TAG"),
        ),
    ],
    ids=["write", "transaction", "flush", "later delete", "later large delete", "index"],
)
@repeat_through_router
def test_refuse_an_overtaken_write_of_an_ended_connection(
    primary: Node, old_requests: bytes, later_command: tuple[object, ...]
) -> None:
    store_large_value(primary)
    with RawClient(primary.port) as client:
        client.send_bytes(READS + old_requests)
        time.sleep(CLIENT_TIMEOUT_S)
        # A proxy passes on the close of its client, but answers no reply with a reset.
        client.socket.shutdown(socket.SHUT_WR)
        primary.execute(*later_command)
        _, digest = primary.get_digest()
        assert client.read_until_closed()[-1000:].count(b"-ERR not applied") == 1
    assert primary.get_digest()[1] == digest


@pytest.mark.parametrize(("other_key", "has_ended"), [("other", True), ("order", False)])
@repeat_through_router
def test_apply_a_late_write_that_has_no_conflict_or_an_open_connection(
    primary: Node, other_key: str, has_ended: bool
) -> None:
    store_large_value(primary)
    with RawClient(primary.port) as client:
        client.send_bytes(READS + OLD_WRITE)
        time.sleep(CLIENT_TIMEOUT_S)
        if has_ended:
            client.socket.shutdown(socket.SHUT_WR)
        primary.execute("HSET", other_key, "other field", "new")
        assert [client.read_reply() for _ in range(READ_COUNT + 1)][-1] == 1


@repeat_through_router
def test_refuse_only_the_overtaken_write_of_a_pipeline(primary: Node) -> None:
    store_large_value(primary)
    with RawClient(primary.port) as client:
        client.send_bytes(READS + OLD_WRITE + INCREMENT)
        time.sleep(CLIENT_TIMEOUT_S)
        client.socket.shutdown(socket.SHUT_WR)
        primary.execute("HSET", "order", "state", "new")
        *_, error, count = [client.read_reply() for _ in range(READ_COUNT + 2)]
    assert error.message.startswith("ERR not applied")
    assert count == 1


@repeat_through_router
def test_keep_the_later_write_of_client_that_half_closed_before_its_timeout(primary: Node) -> None:
    store_large_value(primary)
    with RawClient(primary.port) as client:
        send_with_fin(client, READS + OLD_WRITE)
        client.read_reply()
        primary.execute("HSET", "order", "state", "new")
        # A proxy discards the replies to a client that has timed out.
        client.read_until_closed()
    assert primary.execute("HGET", "order", "state") == b"new"


@pytest.mark.parametrize("delayed_bytes", [1, len(OLD_WRITE)])
def test_keep_a_write_that_overtook_a_delayed_one_of_its_client(
    primary: Node, delayed_bytes: int
) -> None:
    with RawClient(primary.port) as client:
        client.execute("PING")
        client.send_bytes(OLD_WRITE[:-delayed_bytes])
        primary.execute("HSET", "order", "state", "new")
        # The network delivers the rest after the client's timeout.
        primary.pause()
        send_with_fin(client, OLD_WRITE[-delayed_bytes:])
        primary.resume()
        assert client.read_reply().message.startswith("ERR not applied")
    assert primary.execute("HGET", "order", "state") == b"new"


@pytest.mark.xfail(reason="a half-close looks like a timeout", strict=True, raises=AssertionError)
def test_apply_the_write_of_a_half_closed_client_after_that_of_another(primary: Node) -> None:
    store_large_value(primary)
    with RawClient(primary.port) as client:
        send_with_fin(client, READS + OLD_WRITE)
        client.read_reply()
        primary.execute("HSET", "order", "other", 1)
        replies = [client.read_reply() for _ in range(READ_COUNT)]
    assert replies[-1] == 1


@repeat_through_router
def test_keep_a_later_write_that_many_others_follow(primary: Node) -> None:
    store_large_value(primary)
    with RawClient(primary.port) as client:
        send_with_fin(client, READS + OLD_WRITE)
        client.read_reply()
        primary.execute("HSET", "order", "state", "new")
        for first_key in range(0, 100_000, 10_000):
            primary.execute("DEL", *range(first_key, first_key + 10_000))
        client.read_until_closed()
    assert primary.execute("HGET", "order", "state") == b"new"


@repeat_through_router
def test_apply_concurrent_half_closed_imports_of_different_keys(primary: Node) -> None:
    def import_keys(prefix: bytes) -> bytes:
        with RawClient(primary.port) as client:
            send_with_fin(client, b"".join(b"HSET %b%d f 1\n" % (prefix, n) for n in range(80_000)))
            return client.read_until_closed()

    with ThreadPoolExecutor(2) as executor:
        replies = b"".join(executor.map(import_keys, [b"a", b"b"]))
    assert replies.count(b":1\r\n") == 160_000


def test_keep_the_later_write_of_client_that_closes_directly_after_the_check(
    cluster: Cluster, tmp_path: Path
) -> None:
    library_path, block_path = tmp_path / "preempted_check.so", tmp_path / "block"
    source_path = Path(__file__).with_name("preempted_check.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", str(library_path), str(source_path)]
    subprocess.run(command, check=True)
    primary = cluster.create_node(threads=8)
    primary.environment |= {"LD_PRELOAD": str(library_path), "BLOCK_PATH": str(block_path)}
    cluster.wait_for_primary([primary.start()])
    with RawClient(primary.port) as later_client:
        with socket.create_connection(("127.0.0.1", primary.port), 30, ("127.0.0.2", 0)) as client:
            client.sendall(b"PING\n")
            client.recv(100)
            later_client.execute("HSET", "order", "state", "first")
            block_path.touch()
            client.sendall(OLD_WRITE)
            wait_until(lambda: block_path.stat().st_size, "the check for a close")
        later_client.send_bytes(encode_request("HSET", "order", "state", "new"))
        # Without the lock, the later write would be acknowledged within this time.
        select.select([later_client.socket], [], [], CLIENT_TIMEOUT_S)
        block_path.unlink()
        later_client.read_reply()
    wait_for_close(primary)
    assert primary.execute("HSETNX", "order", "state", "absent") == 0
    assert primary.execute("HGET", "order", "state") == b"new"


@pytest.mark.parametrize(
    "requests",
    [
        OLD_WRITE,
        b"MULTI\n" + INCREMENT * 1000 + OLD_WRITE + b"EXEC\n",
        # It exceeds the node's socket buffer, so that the close waits behind it.
        encode_request("HSET", "order", "state", "old", "body", bytes(300_000)),
    ],
    ids=["write", "transaction", "large write"],
)
@repeat_through_router
def test_keep_the_later_write_of_client_that_timed_out_during_a_pause(
    primary: Node, requests: bytes
) -> None:
    with RawClient(primary.port) as later_client:
        later_client.execute("PING")
        with RawClient(primary.port) as client:
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, MIB)
            client.execute("PING")
            primary.pause()
            client.send_bytes(requests)
            time.sleep(CLIENT_TIMEOUT_S)
        later_client.send_bytes(encode_request("HSET", "order", "state", "new"))
        primary.resume()
        assert later_client.read_reply() in (0, 1)
    wait_for_close(primary)
    primary.execute("HSET", "last", "field", "value")
    assert primary.execute("HGET", "order", "state") == b"new"


def test_keep_the_later_writes_of_clients_that_connected_during_a_pause(primary: Node) -> None:
    keys = range(50)
    with RawClient(primary.port) as later_client:
        later_client.execute("PING")
        primary.pause()
        for key in keys:
            with RawClient(primary.port) as client:
                client.send_bytes(encode_request("HSET", key, "state", "old"))
            later_client.send_bytes(encode_request("HSET", key, "state", "new"))
        primary.resume()
        assert all(later_client.read_reply() in (0, 1) for _ in keys)
    # This connection is accepted after the others.
    with RawClient(primary.port) as client:
        client.execute("PING")
    wait_for_close(primary)
    primary.execute("HSET", "last", "field", "value")
    assert {primary.execute("HGET", key, "state") for key in keys} == {b"new"}


def test_refuse_an_overtaken_write_of_client_that_ended_only_tls(
    cluster: Cluster, tmp_path: Path
) -> None:
    """asyncio sends no FIN until the node answers its TLS alert."""
    primary, context = start_tls_primary(cluster, tmp_path)
    store_large_value(primary)
    connection = socket.create_connection(("127.0.0.1", primary.port))
    with context.wrap_socket(connection, server_hostname="127.0.0.1") as client:
        primary.pause()
        client.sendall(READS + OLD_WRITE)
        client.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            client.unwrap()
        time.sleep(CLIENT_TIMEOUT_S)
        primary.resume()
        primary.execute("HSET", "order", "state", "new")
        client.settimeout(30)
        # The encrypted replies are discarded.
        while socket.socket.recv(client, MIB):
            pass
    assert primary.execute("HGET", "order", "state") == b"new"


def test_see_the_end_of_tls_while_the_client_budget_is_low(
    cluster: Cluster, tmp_path: Path
) -> None:
    primary, context = start_tls_primary(cluster, tmp_path, max_client_memory="64mb")
    store_large_value(primary)
    address = ("127.0.0.1", primary.port)
    other_client, client = (
        context.wrap_socket(socket.create_connection(address, 30), server_hostname=address[0])
        for _ in range(2)
    )
    with other_client, client:
        other_client.sendall(b"MULTI\n" + encode_request("EXISTS", bytes(100_000)) * 520)
        wait_until(
            lambda: int(primary.get_info("all")["client_buffer_bytes"]) > 48 * MIB, "a low budget"
        )
        client.sendall(READS + OLD_WRITE)
        client.recv(1)
        time.sleep(CLIENT_TIMEOUT_S)
        client.setblocking(False)
        # The alert is sent before the unread replies cause an error.
        with contextlib.suppress(ssl.SSLError):
            client.unwrap()
        primary.execute("HSET", "order", "state", "new")
        client.settimeout(30)
        while socket.socket.recv(client, MIB):
            pass
    assert primary.execute("HGET", "order", "state") == b"new"


@pytest.mark.parametrize("write_count", [1, 1000])
@repeat_through_router
def test_answer_the_writes_of_client_that_half_closed_during_a_pause(
    primary: Node, write_count: int
) -> None:
    with RawClient(primary.port) as client:
        client.execute("PING")
        primary.pause()
        client.send_bytes(INCREMENT * write_count)
        time.sleep(CLIENT_TIMEOUT_S)
        client.socket.shutdown(socket.SHUT_WR)
        primary.resume()
        assert [client.read_reply() for _ in range(write_count)] == [*range(1, write_count + 1)]


def send_with_tls_handshake(
    connection: socket.socket,
    context: ssl.SSLContext,
    request: bytes,
    before_send: Callable[[], None] = lambda: None,
    after_hello: Callable[[], None] = lambda: None,
) -> None:
    """Sends the handshake's last message, `request` and the closing alert in one segment."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
    while tls.version() is None:
        try:
            tls.do_handshake()
        except ssl.SSLWantReadError:
            connection.sendall(outgoing.read())
            after_hello()
            incoming.write(connection.recv(MIB))
    before_send()
    tls.write(request)
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.unwrap()
    connection.sendall(outgoing.read())
    while connection.recv(MIB):
        pass


def test_apply_a_write_that_arrives_with_the_tls_handshake_and_its_end(
    cluster: Cluster, tmp_path: Path
) -> None:
    primary, context = start_tls_primary(cluster, tmp_path)
    primary.execute("HINCRBY", "counter", "n", 1)
    time.sleep(CLIENT_TIMEOUT_S)
    with socket.create_connection(("127.0.0.1", primary.port), timeout=30) as connection:
        send_with_tls_handshake(connection, context, INCREMENT)
    assert primary.execute("HGET", "counter", "n") == b"2"


def test_refuse_an_overtaken_write_that_a_proxy_held_during_the_tls_handshake(
    cluster: Cluster, tmp_path: Path
) -> None:
    primary, context = start_tls_primary(cluster, tmp_path)

    def resume_after_timeout() -> None:
        time.sleep(CLIENT_TIMEOUT_S)
        primary.resume()

    def write_new_value() -> None:
        primary.execute("HSET", "order", "state", "new")
        time.sleep(CLIENT_TIMEOUT_S)

    primary.pause()
    with socket.create_connection(("127.0.0.1", primary.port), timeout=30) as connection:
        send_with_tls_handshake(
            connection, context, OLD_WRITE, write_new_value, resume_after_timeout
        )
    assert primary.execute("HGET", "order", "state") == b"new"


@repeat_through_router
def test_apply_sequential_half_closed_writes_directly_after_a_pause(primary: Node) -> None:
    def send_increment(key: int) -> object:
        with RawClient(primary.port) as client:
            send_with_fin(client, encode_request("HINCRBY", key, "n", 1))
            return client.read_reply()

    primary.pause()
    time.sleep(CLIENT_TIMEOUT_S)
    primary.resume()
    with ThreadPoolExecutor(8) as executor:
        replies = executor.map(lambda key: [send_increment(key) for _ in range(50)], range(8))
    assert list(replies) == [[*range(1, 51)]] * 8


def test_refuse_an_overtaken_write_that_is_read_together_with_the_tls_alert(
    cluster: Cluster, tmp_path: Path
) -> None:
    """A stalled event loop finds the request, and an alert that has only just arrived."""
    primary, context = start_tls_primary(cluster, tmp_path)
    connection = socket.create_connection(("127.0.0.1", primary.port), 30)
    with context.wrap_socket(connection, server_hostname="127.0.0.1") as client:
        client.sendall(b"PING\n")
        client.recv(100)
        primary.execute("HSET", "order", "state", "new")
        primary.pause()
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        client.sendall(OLD_WRITE)
        client.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            client.unwrap()
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        primary.resume()
        client.settimeout(30)
        while socket.socket.recv(client, MIB):
            pass
    assert primary.execute("HGET", "order", "state") == b"new"


def test_refuse_an_overtaken_write_whose_tls_handshake_the_proxy_delayed(
    cluster: Cluster, tmp_path: Path
) -> None:
    primary, context = start_tls_primary(cluster, tmp_path)
    with socket.create_connection(("127.0.0.1", primary.port), timeout=30) as connection:
        time.sleep(CLIENT_TIMEOUT_S)
        primary.execute("HSET", "order", "state", "new")
        time.sleep(CLIENT_TIMEOUT_S)
        send_with_tls_handshake(connection, context, OLD_WRITE)
    assert primary.execute("HGET", "order", "state") == b"new"


def test_skip_a_versioned_write_that_is_resent_after_a_lost_reply(primary: Node) -> None:
    write = ("WITHVERSION", 1, "HINCRBY", "counter", "n", 1)
    with RawClient(primary.port) as client:
        client.send_bytes(encode_request(*write))
        wait_until(lambda: primary.execute("EXISTS", "counter"), "the first copy")
    assert primary.execute(*write) is None
    assert primary.execute("HGET", "counter", "n") == b"1"


def test_skip_an_overtaken_versioned_write_whose_close_is_delayed(primary: Node) -> None:
    with RawClient(primary.port) as client:
        request = encode_request("WITHVERSION", 1, "HSET", "order", "state", "old")
        client.send_bytes(request[:-1])
        primary.execute("WITHVERSION", 2, "HSET", "order", "state", "new")
        client.send_bytes(request[-1:])
        assert client.read_reply() is None
    assert primary.execute("HGET", "order", "state") == b"new"
