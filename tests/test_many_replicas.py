"""More replicas than a donor admits, and than the primary sends the list of nodes to."""

import json

from harness import Cluster, Node, kill_nodes, wait_until
from harness.catalog import count_syncs, load_catalog

REPLICA_COUNT = 18


def list_serving_addresses(node: Node) -> set[str]:
    rows = json.loads(node.execute("NODES"))
    return {row["address"] for row in rows if row["state"] == "serving"}


def wait_for_node_lists(nodes: list[Node]) -> None:
    expected = {node.address for node in nodes}
    for node in nodes:
        wait_until(lambda node=node: list_serving_addresses(node) == expected, "all nodes")  # type: ignore[misc]


def test_list_all_nodes_on_each_node_of_a_large_cluster(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    replicas = [cluster.start_replica(*voters, threads=1) for _ in range(REPLICA_COUNT)]
    wait_for_node_lists([*voters, *(replica.wait_until_serving() for replica in replicas)])
    primary = cluster.wait_for_primary()
    primary.kill()
    replicas.pop(0).kill()
    wait_for_node_lists([*(voter for voter in voters if voter != primary), *replicas])


def test_sync_each_replica_once_when_the_origin_and_two_replicas_die(cluster: Cluster) -> None:
    proxies = cluster.start_proxied_voters()
    voters = list(proxies)
    catalog = load_catalog(voters[0])
    for proxy in proxies.values():
        proxy.bytes_per_second = 300_000
    replicas = [cluster.start_replica(*proxies.values(), threads=1) for _ in range(8)]
    for replica in replicas:
        wait_until(lambda node=replica: count_syncs(node), "the start of a sync")  # type: ignore[misc]
    origin = next(voter for voter in voters if "sending a snapshot" in voter.read_log())
    kill_nodes([origin, replicas.pop(0), replicas.pop()])
    for proxy in proxies.values():
        proxy.bytes_per_second = None
    primary = cluster.wait_for_primary([voter for voter in voters if voter != origin])
    for replica in replicas:
        catalog.assert_synced(primary, replica.wait_until_serving())
        assert count_syncs(replica) == 1
