"""A read replica whose round trip to the primary exceeds the lag at which it starts to serve."""

import time

from harness import Cluster, wait_for_convergence, wait_until
from harness.background import repeat_in_background
from harness.catalog import load_catalog

ROUND_TRIP_S = 0.8
# Above the timeouts of a poll, of the stream and of a request to a holder.
LONG_ROUND_TRIP_S = 1.7


def test_serve_and_follow_from_afar(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("HSET", "key", "field", 1)
    proxy.round_trip_s = ROUND_TRIP_S
    replica = cluster.start_replica(proxy).wait_until_serving()
    primary.execute("HSET", "key", "field", 2)
    wait_for_convergence([primary, replica])
    assert replica.execute("HGET", "key", "field") == b"2"


def test_sync_and_ask_a_holder_across_a_long_round_trip(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = load_catalog(primary)
    proxy.round_trip_s, proxy.delays_first_bytes = LONG_ROUND_TRIP_S, False
    replica = cluster.start_replica(proxy, vector_storage="remote")
    replica.wait_until_serving(timeout_s=180)
    assert wait_until(lambda: replica.execute("HGET", "d:1", "v"), "a vector") == catalog.vectors[1]
    primary.execute("HSET", "key", "field", 1)
    wait_for_convergence([primary, replica])


def test_serve_next_to_the_primary_below_a_distant_relay(cluster: Cluster) -> None:
    primary, primary_proxy = cluster.start_proxied_primary()
    primary_proxy.round_trip_s = ROUND_TRIP_S
    relays = [cluster.create_node(replica_of=primary_proxy.address) for _ in range(2)]
    proxies = [cluster.create_proxy(relay) for relay in relays]
    for relay, proxy in zip(relays, proxies, strict=True):
        relay.start(advertise=proxy.address)
    wait_until(lambda: all(relay.get_info()["is_ready"] == "1" for relay in relays), "the relays")
    wait_until(lambda: all(relay.get_info().get("upstream") for relay in relays), "their streams")
    primary_proxy.round_trip_s = 0
    replica = cluster.start_replica(primary_proxy).wait_for_all_vectors()
    replica.execute("SAVE")
    replica.kill()
    for proxy in proxies:
        proxy.round_trip_s = ROUND_TRIP_S

    def write_key() -> None:
        primary.execute("HINCRBY", "key", "field", 1)
        time.sleep(0.02)

    with repeat_in_background(write_key):
        replica.start().wait_until_serving()
    wait_for_convergence([primary, replica])
