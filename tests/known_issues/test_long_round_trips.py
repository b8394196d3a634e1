"""Nodes whose round trip exceeds a fixed timeout."""

import pytest

from harness import Cluster

REPLICA_ROUND_TRIP_S = 3.2


@pytest.mark.xfail(
    reason="each round trip of a handshake times out after 3 s", strict=True, raises=AssertionError
)
def test_serve_after_a_restart_with_a_distant_primary(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("HSET", "key", "field", 1)
    replica = cluster.start_replica(proxy).wait_for_all_vectors()
    replica.execute("SAVE")
    replica.kill()
    proxy.round_trip_s = REPLICA_ROUND_TRIP_S
    replica.start().wait_until_serving(timeout_s=12)
