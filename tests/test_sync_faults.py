"""Syncs that are slow, stalled or lose their donor, while writes continue."""

import os
import re
import time

import pytest
import redis

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.catalog import Catalog, count_syncs

MIB = 1 << 20


def wait_for_vector_percent(replica: Node, min_percent: int) -> None:
    replica.wait_until_serving()
    wait_until(lambda: int(replica.get_info()["local_vector_percent"]) >= min_percent, "vectors")


def append_log_bytes(primary: Node, byte_count: int) -> None:
    for _ in range(byte_count >> 16):
        primary.execute("HSET", "large", "text", os.urandom(1 << 16))


def test_keep_the_loaded_chunks_while_the_only_donor_is_down(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = Catalog(primary, 30_000, 128)
    proxy.pause_byte_count = MIB
    replica = cluster.start_replica(proxy, shards=6)
    wait_until(lambda: proxy.forwarded_byte_count >= MIB, "a part of the first stage")
    primary.kill()
    proxy.drop_connections()
    proxy.resume()
    # Exceeds the 20 s after which a fetch counts as stalled.
    time.sleep(23)
    primary.start().wait_until_serving()
    catalog.assert_synced(primary, replica.wait_until_serving())
    assert count_syncs(replica) == 1


@pytest.mark.parametrize("failed_role", ["upstream", "primary"])
def test_keep_a_backlog_beyond_the_log_retention_when_a_voter_fails(
    cluster: Cluster, failed_role: str
) -> None:
    voters = [cluster.create_node(log_retention="8mb") for _ in range(3)]
    proxies = [cluster.create_proxy(voter) for voter in voters]
    for voter, proxy in zip(voters, proxies, strict=True):
        voter.start(advertise=proxy.address, voters=",".join(p.address for p in proxies))
    primary = cluster.initialize_voters(voters)[0]
    primary.execute("HSET", "key", "text", "value")
    replica = cluster.start_replica(*proxies).wait_until_serving().wait_for_all_vectors()
    replica.kill()
    append_log_bytes(primary, 6 * MIB)
    wait_for_convergence(voters)
    for proxy in proxies:
        proxy.bytes_per_second = 100_000
    replica.start()

    def find_upstream_of_backlog() -> str | None:
        info = replica.get_info()
        return info.get("upstream") if int(info["lag_ms"]) > 3000 else None

    upstream_address = wait_until(find_upstream_of_backlog, "a lagging stream")
    upstream = voters[[proxy.address for proxy in proxies].index(upstream_address)]
    replica.kill()
    for proxy in proxies:
        proxy.bytes_per_second = None
        proxy.drop_connections()
    primary = cluster.wait_for_primary(voters)
    append_log_bytes(primary, 16 * MIB)
    wait_for_convergence(voters)
    for voter in voters:
        voter.execute("SAVE")
    failed_node = upstream if failed_role == "upstream" else primary
    failed_node.kill()
    primary = cluster.wait_for_primary([voter for voter in voters if voter != failed_node])
    wait_for_convergence([primary, replica.start().wait_until_serving()])
    assert replica.get_info()["last_sync_mode"] == "resume"


def test_refuse_searches_until_a_slow_sync_is_consistent(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = Catalog(primary, 50_000, 256)
    proxy.bytes_per_second, proxy.pause_byte_count = 12 * MIB, MIB
    with catalog.write_in_background(1000):
        start_position = primary.get_position()
        replica = cluster.start_replica(proxy, shards=6)
        wait_until(lambda: proxy.forwarded_byte_count >= MIB, "a part of the first stage")
        with pytest.raises(redis.BusyLoadingError):
            catalog.search_nearest(replica)
        proxy.resume()
        assert len(wait_until(lambda: catalog.search_nearest(replica), "a first answer")) == 10
        assert replica.get_position() > start_position
        replica.wait_for_all_vectors()
        assert proxy.forwarded_byte_count > catalog.get_vector_bytes()
    catalog.assert_synced(primary, replica)
    assert catalog.search_nearest(replica) == catalog.search_nearest(primary)


def test_sync_once_when_writes_exceed_the_log_retention(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary(log_retention=0)
    catalog = Catalog(primary, 50_000, 256)
    # The writes take 2 MB/s of the link, which leaves about 30 s for both stages.
    proxy.bytes_per_second = 4.2e6
    with catalog.write_in_background(1600):
        replica = cluster.start_replica(proxy, shards=6, log_retention=0)
        replica.wait_until_serving(timeout_s=180).wait_for_all_vectors(180)
    catalog.assert_synced(primary, replica)
    assert count_syncs(replica) == 1


@pytest.mark.parametrize("stage", [1, 2])
def test_bound_the_memory_of_a_donor_whose_replica_stalls(cluster: Cluster, stage: int) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = Catalog(primary, 200_000, 128)
    proxy.bytes_per_second = 30 * MIB
    if stage == 1:
        proxy.pause_byte_count = 15 * MIB
    with catalog.write_in_background(2000):
        start_bytes = primary.read_memory_bytes("RssAnon")
        replica = cluster.start_replica(proxy, shards=6)
        if stage == 1:
            wait_until(lambda: proxy.forwarded_byte_count >= 15 * MIB, "a part of the first stage")
        else:
            wait_for_vector_percent(replica, 25)
        proxy.pause()
        for _ in range(60):
            write_count = catalog.write_count
            time.sleep(1)
            wait_until(lambda count=write_count: catalog.write_count > count, "a write", 10)  # type: ignore[misc]
            assert len(catalog.search_nearest(primary)) == 10
            assert primary.read_memory_bytes("RssAnon") - start_bytes < 256 * MIB
        info = replica.get_info()
        assert info["state"] == "syncing" if stage == 1 else int(info["local_vector_percent"]) < 100
        proxy.bytes_per_second = None
        proxy.resume()
        replica.wait_until_serving().wait_for_all_vectors()
    catalog.assert_synced(primary, replica)


@pytest.mark.parametrize("stage", [1, 2])
@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("failed_role", ["origin", "primary"])
def test_keep_the_loaded_chunks_when_a_donor_fails(
    cluster: Cluster, fault: str, failed_role: str, stage: int
) -> None:
    voters = [cluster.create_node(shards=shard_count) for shard_count in (4, 2, 7)]
    proxies = [cluster.create_proxy(voter) for voter in voters]
    for voter, proxy in zip(voters, proxies, strict=True):
        voter.start(advertise=proxy.address, voters=",".join(p.address for p in proxies))
    primary = cluster.initialize_voters(voters)[0]
    catalog = Catalog(primary, 40_000, 256)
    wait_for_convergence(voters)

    def count_forwarded_bytes() -> int:
        return sum(proxy.forwarded_byte_count for proxy in proxies)

    start_bytes = count_forwarded_bytes()
    for proxy in proxies:
        proxy.bytes_per_second = 3 * MIB
    replica = cluster.start_replica(*proxies, shards=6)
    if stage == 1:
        wait_until(lambda: count_forwarded_bytes() > start_bytes + 3 * MIB, "a third of the stage")
        assert replica.get_info()["state"] == "syncing"
        origin = next(voter for voter in voters if "sending a snapshot" in voter.read_log())
    else:
        wait_for_vector_percent(replica, 25)
        followers = [pair for pair in zip(voters, proxies, strict=True) if pair[0] != primary]
        origin, _ = max(followers, key=lambda pair: pair[1].forwarded_byte_count)
    failed_node = origin if failed_role == "origin" else primary
    getattr(failed_node, fault)()
    replica.wait_until_serving()

    catalog.assert_synced(
        cluster.wait_for_primary([v for v in voters if v != failed_node]), replica
    )
    assert count_syncs(replica) == 1
    passes = re.findall(
        r"total_bytes=(\d+) elapsed_ms=\d+ received_bytes=(\d+)", replica.read_log()
    )
    (first_total_bytes, first_received_bytes), *vector_passes = [map(int, row) for row in passes]
    vector_bytes = sum(received_bytes for _, received_bytes in vector_passes)
    # Documents, labels and chunks in flight add up to an eighth, and starting over a third.
    assert first_received_bytes < 1.2 * first_total_bytes
    assert vector_bytes < 1.1 * catalog.get_vector_bytes()
    total_bytes = first_total_bytes + catalog.get_vector_bytes()
    assert first_received_bytes + vector_bytes < 1.1 * total_bytes


def test_send_about_one_copy_to_replicas_that_start_together(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = Catalog(primary, 40_000, 256)
    proxy.bytes_per_second = 6 * MIB
    replicas = [cluster.start_replica(proxy, shards=count) for count in (1, 6, 24, 96)]
    wait_until(lambda: proxy.forwarded_byte_count > 20 * MIB, "half of the snapshot")
    replicas.pop(0).kill()
    for replica in replicas:
        catalog.assert_synced(primary, replica.wait_until_serving())
    assert proxy.forwarded_byte_count < 1.6 * catalog.get_vector_bytes()
