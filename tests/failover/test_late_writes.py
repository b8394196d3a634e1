"""A write whose client has left does not overwrite what another primary has acknowledged."""

import socket

from harness import Cluster, Node
from harness.raw_client import encode_request


def send_write_and_close(connection: socket.socket, value: str) -> bytes:
    """The request and the FIN share one segment, as in a retransmission."""
    connection.send(encode_request("HSET", "key", "field", value), socket.MSG_MORE)
    connection.shutdown(socket.SHUT_WR)
    return connection.recv(1000)


def connect_to_node(node: Node) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", node.port), timeout=60)
    connection.sendall(encode_request("PING"))
    assert connection.recv(100) == b"+PONG\r\n"
    return connection


def test_refuse_a_late_write_on_a_node_that_has_become_the_primary(cluster: Cluster) -> None:
    primary, follower, _ = cluster.start_voters()
    with connect_to_node(follower) as connection:
        primary.execute("HSET", "key", "field", "acknowledged")
        primary.execute("FAILOVER", "TO", "127.0.0.1", follower.port)
        cluster.wait_for_primary([follower])
        assert send_write_and_close(connection, "late").startswith(b"-ERR not applied")
    assert follower.execute("HGET", "key", "field") == b"acknowledged"
    with connect_to_node(follower) as connection:
        assert send_write_and_close(connection, "new") == b":0\r\n"
