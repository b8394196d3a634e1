"""One `vecgraft router` process."""

import pytest

from harness.cluster import Cluster
from harness.node import Node
from harness.proxy import Proxy
from harness.support import wait_until

CLIENT_FLAGS = ("max_client_memory", "max_clients", "client_output_timeout_ms")


class Router(Node):
    subcommand = "router"

    def is_primary(self) -> bool:
        """A router reports `role:master` to clients, but `wait_for_primary` must not select it."""
        return False

    def wait_for_nodes(self, node_count: int) -> "Router":
        """Waits until the router reads from exactly `node_count` nodes."""

        def has_nodes() -> bool:
            info = self.get_info()
            is_ready = info["is_ready"] == "1"
            return int(info["serving_node_count"]) == node_count and is_ready == (node_count > 0)

        wait_until(has_nodes, f"{node_count} nodes behind {self.address}")
        return self


def create_router(cluster: Cluster, *seeds: Node | Proxy, **flags: object) -> Router:
    """Returns a router that is not started yet."""
    addresses = ",".join(seed.address for seed in seeds)
    flags = {"data_dir": None, "shards": None, "cluster": addresses, **flags}
    router = Router(cluster.directory / f"router{len(cluster.nodes)}", flags)
    cluster.nodes.append(router)
    return router


def start_router(cluster: Cluster, *nodes: Node | Proxy, **flags: object) -> Router:
    """Starts a router, and waits until it uses all `nodes`, which must be the serving ones."""
    router = create_router(cluster, *nodes, **flags)
    router.start()
    return router.wait_for_nodes(len(nodes))


class RoutedCluster(Cluster):
    """Lets a test of a lone primary run against a router."""

    def start_primary(self, **flags: object) -> Router:
        """Returns a router before the new primary. The router gets the flags that limit clients."""
        client_flags = {name: flags.pop(name) for name in CLIENT_FLAGS if name in flags}
        primary = super().start_primary(**flags)
        client_flags["password_file"] = flags.get("password_file")
        router = start_router(self, primary, **client_flags)
        # Waits for the link for writes, and changes nothing.
        router.execute("DEL", "absent")
        return router

    def start_replica(self, *upstreams: Node | Proxy, **flags: object) -> Node:
        """Follows the first primary, because no node can follow a router."""
        return super().start_replica(self.nodes[0], **flags)


# Runs a test twice: against a lone primary, and against a router before one.
repeat_through_router = pytest.mark.parametrize(
    "cluster", [Cluster, RoutedCluster], ids=["direct", "routed"], indirect=True
)


def get_statistic(node: Node, name: str) -> int:
    return int(node.get_info("stats")[name])
