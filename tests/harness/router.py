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
    return create_router(cluster, *nodes, **flags).start().wait_for_nodes(len(nodes))


@pytest.fixture
def route_primaries(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """Makes `cluster.start_primary` return a router before the primary, with its client limits."""
    start_primary = cluster.start_primary

    def start_routed_primary(**flags: object) -> Router:
        client_flags = {name: flags.pop(name) for name in CLIENT_FLAGS if name in flags}
        return start_router(cluster, start_primary(**flags), **client_flags)

    monkeypatch.setattr(cluster, "start_primary", start_routed_primary)


def get_statistic(node: Node, name: str) -> int:
    return int(node.get_info("stats")[name])
