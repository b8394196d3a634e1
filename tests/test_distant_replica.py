"""A read replica whose round trip to the primary exceeds the lag at which it starts to serve."""

from harness import Cluster, wait_for_convergence

ROUND_TRIP_S = 0.8


def test_serve_and_follow_from_afar(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("HSET", "key", "field", 1)
    proxy.round_trip_s = ROUND_TRIP_S
    replica = cluster.start_replica(proxy).wait_until_serving()
    primary.execute("HSET", "key", "field", 2)
    wait_for_convergence([primary, replica])
    assert replica.execute("HGET", "key", "field") == b"2"
