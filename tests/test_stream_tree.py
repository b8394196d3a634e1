"""Replicas that sync together open their streams level by level."""

import re
from datetime import datetime, timedelta

from harness import Cluster, Node, wait_for_convergence, wait_until

MIB = 1 << 20
TREE_LEVEL_DELAY = timedelta(milliseconds=150)


def wait_for_log_line(node: Node, text: str) -> str:
    """Returns the first line that contains `text`."""
    return wait_until(lambda: re.search(f"^.*{text}.*\n", node.read_log(), re.MULTILINE), text)[0]


def parse_time(log_line: str) -> datetime:
    return datetime.fromisoformat(log_line.split()[0])


def test_delay_the_stream_of_a_replica_below_the_first_level(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    pipeline = primary.connect().pipeline(transaction=False)
    for key in range(10_000):
        pipeline.hset(key, "field", bytes(4096))
    pipeline.execute()

    # The snapshot would take 10 s, so all replicas share it.
    proxy.bytes_per_second = 4 * MIB
    flags = {"replica_of": proxy.address, "log_level": "info,vecgraft_cluster=debug"}
    replicas = [cluster.create_node(**flags).spawn() for _ in range(3)]
    fetch_lines = [wait_for_log_line(replica, "fetching a snapshot") for replica in replicas]
    proxy.bytes_per_second = None

    levels = [int(line.split("tree_level=")[1]) for line in fetch_lines]
    assert sorted(levels) == [0, 0, 1]
    index = levels.index(1)
    stream_line = wait_for_log_line(replicas[index], "opening a stream")
    assert parse_time(stream_line) - parse_time(fetch_lines[index]) >= TREE_LEVEL_DELAY
    wait_for_convergence([primary, *(replica.wait_until_serving() for replica in replicas)])
