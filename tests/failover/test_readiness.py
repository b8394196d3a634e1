"""Read replicas keep receiving searches while the cluster has no primary."""

import time

import pytest
import redis

from harness import Cluster, Node, allocate_port, kill_nodes, wait_until
from harness.http_client import fetch_path
from harness.products import build_search, load_products
from harness.raw_client import RawClient

DEFAULT_MAX_LAG_MS = 5000


def start_replicas(cluster: Cluster, primary: Node, *flags: dict[str, object]) -> list[Node]:
    """Returns once each replica lists the others."""
    replicas = [cluster.start_replica(primary, http_port=allocate_port(), **f) for f in flags]
    ports = {replica.port for replica in replicas}
    wait_until(lambda: all(ports <= discover_ports(node) for node in replicas), "all replicas")
    return replicas


def discover_ports(node: Node) -> set[int]:
    sentinel = redis.Sentinel([("127.0.0.1", node.port)])
    return {port for _, port in sentinel.discover_slaves("vecgraft")}


def is_ready_beyond_the_lag_limit(node: Node) -> bool:
    is_lagging = int(node.get_info()["lag_ms"]) > DEFAULT_MAX_LAG_MS
    return is_lagging and fetch_path(node, "/ready")[0] == 200


@pytest.mark.parametrize(("fault", "lost_count"), [("kill", 2), ("kill", 3), ("pause", 3)])
def test_stay_ready_after_losing_the_quorum_during_writes(cluster, fault, lost_count):
    voters = cluster.start_voters()
    load_products(voters[0])
    *replicas, strict = start_replicas(cluster, voters[0], {}, {}, {"ready_max_lag_ms": 5000})
    position = voters[0].get_position()
    with RawClient(voters[0].port) as client:
        client.send_bytes(b"HINCRBY counter value 1\n" * 50_000)
        replicas[0].wait_until_serving(position + 1)
        for voter in voters[:lost_count]:
            voter.pause()
        if fault == "kill":
            kill_nodes(voters[:lost_count])
    wait_until(lambda: all(map(is_ready_beyond_the_lag_limit, replicas)), "ready replicas")
    wait_until(lambda: fetch_path(strict, "/ready")[0] == 503, "the explicit lag limit")
    observers, expected = [*replicas, *voters[lost_count:]], {node.port for node in replicas}
    wait_until(lambda: all(discover_ports(node) == expected for node in observers), "discovery")
    assert all(replica.execute(*build_search(0))[0] == 3 for replica in replicas)


def test_fail_readiness_behind_another_node_or_alone(cluster, primary):
    load_products(primary)
    stale, current = start_replicas(cluster, primary, {}, {})
    stale.pause()
    time.sleep(2)  # Data that is at most 1 s newer does not count.
    wait_until(lambda: stale.port not in discover_ports(primary), "a lagging replica")
    # More than the socket buffers of the paused replica hold.
    for _ in range(24):
        primary.execute("HSET", "large", "value", bytes(1 << 20) + b"%d" % primary.get_position())
    current.wait_until_serving(primary.get_position())
    primary.kill()
    stale.resume()
    wait_until(lambda: is_ready_beyond_the_lag_limit(current), "the current replica")
    wait_until(lambda: discover_ports(stale) == {current.port}, "only the current replica")
    assert fetch_path(stale, "/ready")[0] == 503
    stale.kill()
    wait_until(lambda: fetch_path(current, "/ready")[0] == 503, "an isolated replica")
