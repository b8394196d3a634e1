"""The stream tree: what it costs the voters, and which nodes a failure moves."""

import json
import re
from collections import Counter
from pathlib import Path

from harness import Cluster, Node, wait_for_convergence, wait_until

REPLICA_COUNT = 12
FAN_OUT = 2


def start_replicas(cluster: Cluster, primary: Node, replica_count: int) -> list[Node]:
    """Starts them one by one, so that none is ever below a node that still syncs."""
    flags = {"data_dir": None, "shards": 1, "threads": 1}
    replicas = (cluster.start_replica(primary, **flags) for _ in range(replica_count))
    return [replica.wait_for_all_vectors() for replica in replicas]


def wait_for_tree(voters: list[Node], replicas: list[Node]) -> dict[str, str]:
    """Waits until a write has reached all nodes through a tree, and returns the parents."""
    nodes = [*voters, *replicas]
    addresses = {node.address for node in nodes}

    def read_parents() -> dict[str, str] | None:
        parents = {node.address: node.get_info().get("upstream", "") for node in replicas}
        child_counts = Counter(parents.values())
        is_tree = set(child_counts) <= addresses and max(child_counts.values()) <= FAN_OUT
        return parents if is_tree else None

    voters[0].execute("HINCRBY", "counter", "field", 1)
    wait_for_convergence(nodes)
    return wait_until(read_parents, "a tree of running nodes")


def check_moves(before: dict[str, str], after: dict[str, str], lost: Node, logs: str) -> None:
    """On a busy machine a node can take its running parent for lost, and says so in `logs`."""
    failed_parents = {lost.address, *re.findall(r"replace the parent (\S+)", logs)}
    for child, parent in after.items():
        assert parent == before[child] or {child, before[child]} & failed_parents, (before, after)


def read_logs(cluster: Cluster) -> str:
    return "".join(node.read_log() for node in cluster.nodes)


def count_accepted_connections(node: Node) -> int:
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    established = "01"
    return sum(row[1].endswith(f":{node.port:04X}") and row[3] == established for row in rows)


def wait_for_ready_replicas(observers: list[Node], replicas: list[Node]) -> None:
    expected = {replica.address for replica in replicas}

    def has_all(observer: Node) -> bool:
        rows = json.loads(observer.execute("NODES"))
        return expected == {
            r["address"] for r in rows if r["role"] == "ReadReplica" and r["is_ready"]
        }

    wait_until(lambda: all(map(has_all, observers)), "the ready replicas in each node's list")


def test_move_only_the_children_of_a_lost_relay(cluster: Cluster, primary: Node) -> None:
    replicas = start_replicas(cluster, primary, REPLICA_COUNT)
    for stop_node in (Node.pause, Node.kill):
        before = wait_for_tree([primary], replicas)
        relay = next(replica for replica in replicas if replica.address in before.values())
        stop_node(relay)
        replicas.remove(relay)
        check_moves(before, wait_for_tree([primary], replicas), relay, read_logs(cluster))
        wait_for_ready_replicas([primary, *replicas], replicas)


def test_keep_the_tree_and_few_connections_across_a_failover(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    replicas = start_replicas(cluster, primary, REPLICA_COUNT)
    before = wait_for_tree([primary, *followers], replicas)
    primary.kill()
    successor = cluster.wait_for_primary(followers)
    voters = sorted(followers, key=lambda voter: voter is not successor)
    check_moves(before, wait_for_tree(voters, replicas), primary, read_logs(cluster))
    wait_for_ready_replicas([*voters, *replicas], replicas)
    expected = {str(successor.port)}
    wait_until(lambda: {r.get_info().get("master_port") for r in replicas} == expected, "one view")
    # Two for each child, and the rest for the other voter and this test.
    wait_until(lambda: max(map(count_accepted_connections, voters)) <= 10, "few connections")


def test_feed_replicas_that_cannot_reach_one_another(cluster: Cluster, primary: Node) -> None:
    unreachable_addresses = [cluster.create_node().address for _ in range(4)]
    replicas = [cluster.start_replica(primary, advertise=a) for a in unreachable_addresses]
    for replica in replicas:
        replica.wait_until_serving()
    primary.execute("HSET", "k", "f", 1)
    wait_for_convergence([primary, *replicas])
    wait_until(lambda: len(primary.execute("SENTINEL", "REPLICAS", "vecgraft")) == 4, "4 replicas")
