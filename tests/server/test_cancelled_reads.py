"""A read that has begun ends once its client has disconnected."""

import contextlib
import os
from pathlib import Path

import pytest

from harness import Cluster, Node, wait_until
from harness.raw_client import RawClient
from harness.search import execute_commands

COMMAND_COUNT = 90_000


def read_cpu_seconds(node: Node) -> float:
    assert node.process is not None
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize("client_count", [1, 2])
def test_cancel_running_reads_of_clients_that_disconnected(
    cluster: Cluster, client_count: int
) -> None:
    """Each transaction would take an hour. Two of them fill the pool."""
    primary = cluster.start_primary(threads=1)
    execute_commands(primary, (("HSET", f"{n}:{'k' * 4000}", "f", 1) for n in range(10_000)))
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(primary.port)) for _ in range(client_count)]
        for client in clients:
            client.send_bytes(b"MULTI\n" + b"KEYS *k?absent*\n" * COMMAND_COUNT)
            assert all(client.read_reply() for _ in range(COMMAND_COUNT + 1))
        old_cpu_seconds = read_cpu_seconds(primary)
        for client in clients:
            client.send_bytes(b"EXEC\n")
        wait_until(lambda: read_cpu_seconds(primary) > old_cpu_seconds + 1, "running reads")
    wait_until(lambda: primary.get_info("clients")["connected_clients"] == "1", "closes")
    # This transaction needs the pool, and leaves it full if one of the others still runs.
    with RawClient(primary.port) as client:
        client.send_bytes(b"MULTI\n" + b"KEYS *k?absent*\n" * COMMAND_COUNT + b"EXEC\n")
        assert all(client.read_reply() for _ in range(COMMAND_COUNT + 1))
        assert primary.execute("KEYS", "absent") == []
