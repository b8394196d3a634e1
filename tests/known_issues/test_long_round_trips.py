"""Nodes whose round trip exceeds a fixed timeout."""

import contextlib

import pytest
import redis

from harness import Cluster, wait_until

VOTER_ROUND_TRIP_S = 0.6
REPLICA_ROUND_TRIP_S = 3.2


@pytest.mark.xfail(reason="the timeouts of an election ignore the round trip", strict=False)
def test_accept_writes_with_distant_voters(cluster: Cluster) -> None:
    proxies = cluster.start_proxied_voters()
    for proxy in proxies.values():
        proxy.round_trip_s = VOTER_ROUND_TRIP_S
    for proxy in proxies.values():
        proxy.drop_connections()

    def is_write_accepted() -> bool:
        for voter in proxies:
            with contextlib.suppress(redis.RedisError):
                voter.execute("HSET", "key", "field", 1)
                return True
        return False

    wait_until(is_write_accepted, "an accepted write", timeout_s=12)


@pytest.mark.xfail(reason="each round trip of a handshake times out after 3 s", strict=False)
def test_serve_after_a_restart_with_a_distant_primary(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("HSET", "key", "field", 1)
    replica = cluster.start_replica(proxy).wait_for_all_vectors()
    replica.execute("SAVE")
    replica.kill()
    proxy.round_trip_s = REPLICA_ROUND_TRIP_S
    replica.start().wait_until_serving(timeout_s=12)
