"""Owns the nodes and proxies of one test."""

from collections.abc import Sequence
from pathlib import Path

import redis

from harness.node import Node
from harness.ports import release_ports
from harness.proxy import Proxy
from harness.support import wait_until


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes: list[Node] = []
        self.proxies: list[Proxy] = []

    def create_node(self, **flags: object) -> Node:
        """Returns a node that is not started yet."""
        self.nodes.append(Node(self.directory / f"node{len(self.nodes)}", flags))
        return self.nodes[-1]

    def create_proxy(self, node: Node, bytes_per_second: float | None = None) -> Proxy:
        """Other nodes use it only if `node` is started with `advertise=proxy.address`."""
        self.proxies.append(Proxy(node.port, bytes_per_second))
        return self.proxies[-1]

    def start_primary(self, **flags: object) -> Node:
        """Starts a lone primary and waits until it accepts writes."""
        return self.initialize_voters([self.create_node(**flags).start()])[0]

    def start_proxied_primary(self, **flags: object) -> tuple[Node, Proxy]:
        """Clients reach the primary directly, and other nodes through the proxy."""
        primary = self.create_node(**flags)
        proxy = self.create_proxy(primary)
        return self.initialize_voters([primary.start(advertise=proxy.address)])[0], proxy

    def start_replica(self, *upstreams: Node | Proxy, **flags: object) -> Node:
        """Starts a read replica with the cluster name of the first of `upstreams`.

        It may still be syncing: see `Node.wait_until_serving`.
        """
        if isinstance(upstreams[0], Node):
            flags.setdefault("cluster_name", upstreams[0].flags.get("cluster_name"))
        addresses = ",".join(upstream.address for upstream in upstreams)
        return self.create_node(replica_of=addresses, **flags).start()

    def start_voters(self, shard_counts: Sequence[int] = (4, 2, 7), **flags: object) -> list[Node]:
        """Starts one voter per shard count and waits until all serve. The primary is first."""
        return self.start_group([self.create_node(shards=count, **flags) for count in shard_counts])

    def start_group(self, voters: Sequence[Node]) -> list[Node]:
        """Like `start_voters`, for nodes from `create_node`."""
        for voter in voters:
            voter.start(voters=",".join(voter.address for voter in voters))
        return self.initialize_voters(voters)

    def initialize_voters(self, voters: Sequence[Node]) -> list[Node]:
        """Creates a cluster of running `voters`, which then serve. The primary is first."""
        if voters[0].flags.get("voters") or voters[0].flags.get("cluster_name"):
            wait_until(lambda: try_init(voters[0]), "INIT")
        for voter in voters:
            voter.wait_until_serving()
        primary = self.wait_for_primary(voters)
        return [primary, *(voter for voter in voters if voter is not primary)]

    def start_proxied_voters(self) -> dict[Node, Proxy]:
        """Starts three voters that reach one another through proxies. The primary is first."""
        voters = [self.create_node(shards=shard_count) for shard_count in (4, 2, 7)]
        proxies = {voter: self.create_proxy(voter) for voter in voters}
        addresses = ",".join(proxy.address for proxy in proxies.values())
        for voter, proxy in proxies.items():
            voter.start(advertise=proxy.address, voters=addresses)
        primary = self.initialize_voters(voters)[0]
        return {primary: proxies[primary]} | proxies

    def wait_for_primary(self, nodes: Sequence[Node] | None = None, timeout_s: float = 60) -> Node:
        """Returns the primary among `nodes` (default: all). Leave out paused nodes."""

        def is_primary(node: Node) -> bool:
            try:
                return node.is_running() and node.is_primary()
            except redis.ConnectionError:
                return False

        candidates = self.nodes if nodes is None else nodes
        return wait_until(lambda: next(filter(is_primary, candidates), None), "primary", timeout_s)

    def close(self) -> None:
        """Ends every process, and fails if one crashed."""
        crashed = [n.address for n in self.nodes if n.process is not None and n.process.poll()]
        for node in self.nodes:
            node.kill()
        for proxy in self.proxies:
            proxy.close()
        release_ports()
        crashed += [node.address for node in self.nodes if "panicked at" in node.read_log()]
        assert not crashed, f"nodes crashed: {crashed}"


def try_init(voter: Node) -> bool:
    """Returns False if a voter has not answered or is loading, as on an overloaded machine."""
    try:
        return bool(voter.execute("INIT") == b"OK")
    except redis.ResponseError as error:
        reasons = ("are unreachable", "did not take part", "is still loading")
        if any(reason in str(error) for reason in reasons):
            return False
        raise


def wait_for_convergence(nodes: Sequence[Node], timeout_s: float = 60) -> int:
    """Waits until `nodes` are at one position, asserts equal digests, and returns the position."""

    def get_digests_at_one_position() -> list[tuple[int, bytes]] | None:
        digests = [node.get_digest() for node in nodes]
        return digests if len({position for position, _ in digests}) == 1 else None

    digests = wait_until(get_digests_at_one_position, "equal positions", timeout_s)
    assert len(set(digests)) == 1, f"digests differ at one position: {digests}"
    return digests[0][0]
