"""A client that has timed out has no write started, and one that half-closes gets its replies."""

import contextlib
import socket
import ssl
import time
from pathlib import Path

import pytest

from harness import Cluster, Node, wait_until
from harness.certificate import create_certificate
from harness.raw_client import RawClient, encode_request

CLIENT_TIMEOUT_S = 0.3
INCREMENT = encode_request("HINCRBY", "counter", "n", 1)
REQUESTS = {
    "write": INCREMENT,
    "read and write": b"PING\n" + INCREMENT,
    "transaction": b"MULTI\n" + INCREMENT * 1000 + b"EXEC\n",
    # It exceeds the node's socket buffer, so that the close waits behind it.
    "large write": encode_request("HSET", "counter", "n", bytes(200_000)),
}


def assert_no_write_started(primary: Node) -> None:
    wait_until(lambda: primary.get_info("clients")["connected_clients"] == "1", "the close")
    primary.execute("HSET", "later", "field", "value")
    assert primary.execute("EXISTS", "counter") == 0


@pytest.mark.parametrize("is_proxied", [False, True])
@pytest.mark.parametrize("kind", REQUESTS)
def test_start_no_write_of_client_that_timed_out_during_a_pause(
    primary: Node, kind: str, is_proxied: bool
) -> None:
    with RawClient(primary.port) as client:
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        client.execute("PING")
        primary.pause()
        client.send_bytes(REQUESTS[kind])
        time.sleep(CLIENT_TIMEOUT_S)
        # A proxy passes on the close of its client, but answers no reply with a reset.
        client.socket.shutdown(socket.SHUT_WR)
        if not is_proxied:
            client.close()
        primary.resume()
        assert_no_write_started(primary)


def test_start_no_write_of_client_that_ended_only_tls(cluster: Cluster, tmp_path: Path) -> None:
    """asyncio sends no FIN until the node answers its TLS alert."""
    flags = create_certificate(tmp_path / "tls")
    primary = cluster.create_node(**flags)
    primary.client_options = {"ssl": True, "ssl_ca_certs": str(flags["tls_cert_file"])}
    primary.start().wait_until_serving()
    context = ssl.create_default_context(cafile=flags["tls_cert_file"])
    connection = socket.create_connection(("127.0.0.1", primary.port))
    with context.wrap_socket(connection, server_hostname="127.0.0.1") as client:
        client.sendall(b"PING\n")
        assert client.recv(100) == b"+PONG\r\n"
        primary.pause()
        client.sendall(INCREMENT)
        client.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            client.unwrap()
        time.sleep(CLIENT_TIMEOUT_S)
        primary.resume()
        assert_no_write_started(primary)


@pytest.mark.parametrize("write_count", [1, 1000])
def test_answer_the_writes_of_client_that_half_closed_during_a_pause(
    primary: Node, write_count: int
) -> None:
    with RawClient(primary.port) as client:
        client.execute("PING")
        primary.pause()
        # The end of the input leaves with the last request, however this process is scheduled.
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        client.send_bytes(INCREMENT * write_count)
        client.socket.shutdown(socket.SHUT_WR)
        time.sleep(CLIENT_TIMEOUT_S)
        primary.resume()
        assert [client.read_reply() for _ in range(write_count)] == [*range(1, write_count + 1)]
