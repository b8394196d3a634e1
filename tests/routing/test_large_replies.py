"""A router copies a large reply outside the event loop that its other clients use."""

from collections import Counter
from pathlib import Path

import pytest

from harness import Cluster, Node
from harness.raw_client import RawClient
from harness.router import Router, start_router

VALUE = bytes(range(256)) * (32 << 12)


def read_cpu_times(router: Router) -> Counter[str]:
    """Returns the nanoseconds of CPU time by thread name."""
    assert router.process
    cpu_times: Counter[str] = Counter()
    for thread in Path(f"/proc/{router.process.pid}/task").iterdir():
        name = (thread / "comm").read_text().strip()
        cpu_times[name] += int((thread / "schedstat").read_text().split()[0])
    return cpu_times


@pytest.mark.parametrize(
    "commands",
    [
        ["HGET k f"],
        ["WITHPOSITION HGET k f"],
        ["MULTI", "HGET k f", "PING", "WITHPOSITION HGET k f", "EXEC"],
        ["FT.AGGREGATE i * LOAD 1 @f WITHCURSOR"],
    ],
    ids=["plain", "position", "transaction", "cursor"],
)
def test_copy_a_large_reply_on_the_read_pool(
    cluster: Cluster, primary: Node, commands: list[str]
) -> None:
    primary.execute("FT.CREATE", "i", "SCHEMA", "n", "NUMERIC")
    primary.execute("HSET", "k", "n", 1, "f", VALUE)
    router = start_router(cluster, primary, threads=1)
    commands = ["HGET k n", *commands, "HGET k n"]

    def execute_pipeline(node: Node) -> list[object]:
        with RawClient(node.port) as client:
            client.send_bytes("".join(f"{command}\n" for command in commands).encode())
            return [client.read_reply() for _ in commands]

    start_times = read_cpu_times(router)
    replies = execute_pipeline(router)
    cpu_times = read_cpu_times(router) - start_times
    is_equal = replies == execute_pipeline(primary)
    assert is_equal
    assert len(repr(replies)) > len(VALUE)
    # The event loop still reads and writes the sockets.
    assert cpu_times["read-pool"] > cpu_times["client"] / 20, cpu_times


def test_route_a_reply_that_fits_the_budget_of_its_node_only_once(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_client_memory="64mb")
    for number in range(40):
        primary.execute("HSET", "k", number, bytes(1 << 20))
    for node in (primary, start_router(cluster, primary)):
        assert len(node.execute("HGETALL", "k")) == 2 * 40
