"""A paused read replica does not keep its upstream node from purging the log."""

import random

import pytest

from harness import Cluster, wait_for_convergence, wait_until

MIB = 1 << 20


@pytest.mark.parametrize("is_syncing", [False, True])
def test_purge_the_log_behind_a_paused_replica(cluster: Cluster, is_syncing: bool) -> None:
    primary, proxy = cluster.start_proxied_primary(log_retention="1mb")
    client = primary.connect()
    # Unlike a value, a key belongs to the first stage.
    client.hset(random.Random(1).randbytes(MIB), "field", "value")
    proxy.bytes_per_second = MIB / 50 if is_syncing else None
    replica = cluster.start_replica(proxy)
    wait_until(lambda: "fetching a snapshot" in replica.read_log(), "the start of the sync")
    if not is_syncing:
        replica.wait_until_serving()
    replica.pause()
    proxy.bytes_per_second = None

    for index in range(200):
        client.hset("key", "field", bytes([index]) * MIB)
    primary.execute("SAVE")
    wait_until(lambda: int(primary.get_info("all")["log_bytes"]) < 100 * MIB, "a purged log")

    replica.resume()
    wait_for_convergence([primary, replica.wait_until_serving(primary.get_position())])
