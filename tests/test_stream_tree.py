"""No node streams to more than two read replicas, however far they lag."""

from collections import Counter

from harness import Cluster, Node, wait_for_convergence, wait_until

MIB = 1 << 20
# Three times the lag at which a relay counts as lagging.
MIN_LAG_MS = 3000


def is_lagging_tree(replicas: list[Node], min_key_count: int) -> bool:
    infos = [replica.get_info() for replica in replicas]
    upstreams = Counter(info.get("upstream") for info in infos)
    return (
        all(int(info["lag_ms"]) >= MIN_LAG_MS for info in infos)
        and all(replica.execute("DBSIZE") >= min_key_count for replica in replicas)
        and None not in upstreams
        and max(upstreams.values()) <= 2
    )


def test_keep_lagging_replicas_off_the_primary(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    replicas = [cluster.start_replica(proxy) for _ in range(5)]
    wait_for_convergence([primary, *(replica.wait_until_serving() for replica in replicas)])

    # One copy of the writes would take 40 s.
    proxy.bytes_per_second = MIB
    client = primary.connect()
    for key in range(400):
        client.hset(str(key), "field", bytes(100 << 10))
    # 40 keys are four batches, after which every move that lag would cause is complete.
    wait_until(lambda: is_lagging_tree(replicas, 40), "a lagging tree with fan-out 2")

    proxy.bytes_per_second = None
    wait_for_convergence([primary, *replicas])


def test_finish_a_large_record_before_moving(cluster: Cluster) -> None:
    primary = cluster.start_primary()
    proxies = {}
    for _ in range(3):
        replica = cluster.create_node(replica_of=primary.address)
        proxies[replica] = cluster.create_proxy(replica)
        replica.start(advertise=proxies[replica].address).wait_until_serving()
    *_, leaf = proxies
    upstream = wait_until(lambda: leaf.get_info().get("upstream"), "the stream of the leaf")

    # The record takes 10 s, with gaps of 160 ms, and the other relay is current throughout.
    for proxy in proxies.values():
        proxy.bytes_per_second = MIB / 10
    primary.execute("HSET", "key", "field", bytes(MIB))
    wait_for_convergence([primary, *proxies])
    forwarded_bytes = sum(proxy.forwarded_byte_count for proxy in proxies.values())
    assert forwarded_bytes < 1.1 * MIB, f"the first upstream node was {upstream}"


def test_end_the_stream_to_a_silent_replica_once_another_has_its_slot(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    silent_replica, other_replica = (
        cluster.start_replica(proxy).wait_until_serving() for _ in range(2)
    )
    wait_until(lambda: silent_replica.get_info().get("upstream") == proxy.address, "a stream")
    silent_replica.pause()
    wait_until(lambda: len(primary.execute("SENTINEL", "REPLICAS", "vecgraft")) == 1, "a free slot")
    new_replica = cluster.start_replica(proxy).wait_until_serving()
    # Each running replica has one connection for its polls and one for its stream.
    wait_until(lambda: proxy.count_connections() <= 4, "at most two streams")

    silent_replica.resume()
    primary.execute("HSET", "key", "field", "value")
    wait_for_convergence([primary, silent_replica, other_replica, new_replica])
