"""Faults of one node that other nodes reach through a proxy."""

from collections.abc import Callable

from harness.cluster import Cluster
from harness.node import Node
from harness.proxy import Proxy

FAULTS = ["kill", "pause", "partition"]


def start_proxied_replica(cluster: Cluster, primary: Node) -> tuple[Node, Proxy]:
    """Returns once the replica has all vectors."""
    replica = cluster.create_node(replica_of=primary.address)
    proxy = cluster.create_proxy(replica)
    return replica.start(advertise=proxy.address).wait_for_all_vectors(), proxy


def inject_fault(fault: str, node: Node, proxy: Proxy) -> Callable[[], object]:
    """Returns the function that ends the fault."""
    actions: dict[str, tuple[Callable[[], object], Callable[[], object]]] = {
        "kill": (node.kill, node.start),
        "terminate": (node.terminate, node.start),
        "pause": (node.pause, node.resume),
        "partition": (proxy.pause, proxy.resume),
    }
    inject, end = actions[fault]
    inject()
    return end
