"""Voters whose round trip exceeds the election timeout of close ones."""

from collections.abc import Sequence

import pytest
from failover_load import try_write

from harness import Cluster, Node, wait_until

ROUND_TRIP_S = 0.6
TIMEOUT_S = 240


def wait_for_write(nodes: Sequence[Node], key: str, timeout_s: float = TIMEOUT_S) -> Node:
    def find_writer() -> Node | None:
        return next((node for node in nodes if try_write(node, key) == "OK"), None)

    return wait_until(find_writer, f"the write of {key}", timeout_s)


def test_write_serve_and_fail_over_with_distant_voters(cluster: Cluster) -> None:
    proxies = cluster.start_proxied_voters()
    voters = list(proxies)
    for proxy in proxies.values():
        proxy.round_trip_s = ROUND_TRIP_S
    for proxy in proxies.values():
        proxy.drop_connections()

    primary = wait_for_write(voters, "first")
    replica = cluster.start_replica(primary).wait_until_serving(timeout_s=TIMEOUT_S)
    primary.kill()
    successor = wait_for_write([voter for voter in voters if voter is not primary], "second")

    for node in (replica, primary.start()):
        node.wait_until_serving(successor.get_position(), TIMEOUT_S)
        assert node.execute("EXISTS", "first", "second") == 2


def test_accept_writes_with_very_distant_voters(cluster: Cluster) -> None:
    proxies = cluster.start_proxied_voters()
    for proxy in proxies.values():
        proxy.round_trip_s = 2.5
    for proxy in proxies.values():
        proxy.drop_connections()

    # The connections, an election and the write take 21 to 27 round trips.
    wait_for_write(list(proxies), "key", 48 * 2.5)


# The start takes 17 round trips with a snapshot, and 12 without one.
@pytest.mark.parametrize(("has_checkpoint", "max_round_trip_count"), [(False, 24), (True, 18)])
def test_serve_with_a_round_trip_above_the_handshake_timeout(
    cluster: Cluster, has_checkpoint: bool, max_round_trip_count: int
) -> None:
    primary, proxy = cluster.start_proxied_primary()
    replica = cluster.create_node(replica_of=proxy.address)
    if has_checkpoint:
        replica.start().wait_for_all_vectors().execute("SAVE")
        replica.kill()
    primary.execute("HSET", "key", "field", 1)
    proxy.round_trip_s = 3.2

    replica.start().wait_until_serving(primary.get_position(), max_round_trip_count * 3.2)

    assert replica.execute("EXISTS", "key") == 1
