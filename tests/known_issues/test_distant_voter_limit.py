"""Voters whose round trip exceeds the timeout of a new connection between them."""

import contextlib

import pytest
import redis

from harness import Cluster, wait_until

ROUND_TRIP_S = 2.5


@pytest.mark.xfail(
    reason="a connection between voters has 6 s for its handshake",
    strict=True,
    raises=AssertionError,
)
def test_accept_writes_with_very_distant_voters(cluster: Cluster) -> None:
    proxies = cluster.start_proxied_voters()
    for proxy in proxies.values():
        proxy.round_trip_s = ROUND_TRIP_S
    for proxy in proxies.values():
        proxy.drop_connections()

    def is_write_accepted() -> bool:
        for voter in proxies:
            with contextlib.suppress(redis.RedisError):
                voter.execute("HSET", "key", "field", 1)
                return True
        return False

    wait_until(is_write_accepted, "an accepted write", timeout_s=40)
