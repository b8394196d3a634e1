"""A replica that serves before it has the vectors, and faults in both stages of its sync."""

import contextlib
import json
from urllib.request import urlopen

import pytest
import redis

from harness import Cluster, Node, Proxy, allocate_port, wait_for_convergence, wait_until
from harness.catalog import assert_equal_answers, count_syncs, load_catalog

MIB = 1 << 20
# The failpoint that delays the second stage until `release_second_stage`.
DELAYED = "second-stage"


def release_second_stage(node: Node) -> None:
    (node.data_directory / "fetch-vectors").touch()


def wait_for_vector_percent(node: Node, min_percent: int) -> None:
    wait_until(lambda: node.get_local_vector_percent() >= min_percent, f"{min_percent} percent")
    assert node.get_local_vector_percent() < 100


def wait_for_first_stage(node: Node) -> None:
    wait_until(lambda: int(node.get_info().get("sync_received_bytes", 0)), "a first chunk")
    assert node.get_info()["state"] == "syncing"


def limit_rates(proxies: list[Proxy], bytes_per_second: float | None) -> None:
    for proxy in proxies:
        proxy.bytes_per_second = bytes_per_second


@pytest.mark.parametrize("storage", ["memory", "disk"])
def test_answer_like_the_primary_in_both_stages_while_slots_are_reused(
    cluster: Cluster, storage: str
) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = load_catalog(primary)
    replica = cluster.start_replica(proxy, shards=6, vector_storage=storage, failpoints=DELAYED)
    replica.wait_until_serving()
    assert replica.get_local_vector_percent() == 0
    assert proxy.forwarded_byte_count < catalog.get_vector_bytes() / 3
    with catalog.write_in_background(1000):
        # A third of the vectors are new by then, most of them in reused slots.
        while catalog.write_count < catalog.key_count * 1.4:
            assert_equal_answers(catalog, primary, replica)
        assert 0 < replica.get_local_vector_percent() < 100
        proxy.bytes_per_second = 8 * MIB
        release_second_stage(replica)
        while replica.get_local_vector_percent() < 100:
            assert_equal_answers(catalog, primary, replica, 2)
    catalog.assert_synced(primary, replica)
    assert count_syncs(replica) == 1

    replica.execute("SAVE")
    replica.restart().wait_until_serving()
    assert replica.get_local_vector_percent() == 100
    assert replica.get_info()["last_sync_mode"] == "resume"
    wait_for_convergence([primary, replica])


def test_refuse_what_needs_all_vectors(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, failpoints=DELAYED).wait_until_serving()
    with pytest.raises(redis.BusyLoadingError, match="local_vector_percent is 0"):
        replica.execute("SAVE")
    assert not (replica.data_directory / "checkpoint" / "manifest").exists()
    other_replica = cluster.start_replica(replica).wait_for_all_vectors()
    assert "sending" not in replica.read_log()
    other_replica.kill()

    primary.kill()
    release_second_stage(replica)
    with pytest.raises(redis.BusyLoadingError):
        catalog.search_nearest(replica)

    def is_promotion_refused() -> bool:
        with pytest.raises(redis.ResponseError) as error:
            replica.execute("FAILOVER", "FORCE")
        return "complete copy" in str(error.value)

    wait_until(is_promotion_refused, "a refusal of the incomplete node")
    wait_until(lambda: "cannot fetch the vectors" in replica.get_info()["detail"], "a report")
    catalog.assert_synced(primary.start().wait_until_serving(), replica)
    assert count_syncs(replica) == 1


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("failed_role", ["donor", "primary"])
@pytest.mark.parametrize("stage", [1, 2])
def test_finish_the_sync_when_a_voter_fails(
    cluster: Cluster, stage: int, failed_role: str, fault: str
) -> None:
    proxies = cluster.start_proxied_voters()
    voters = list(proxies)
    catalog = load_catalog(voters[0])
    with catalog.write_in_background(1000):
        wait_until(lambda: catalog.write_count > catalog.key_count + 200, "some updates")
    wait_for_convergence(voters)
    limit_rates(list(proxies.values()), MIB / 3 if stage == 1 else MIB)
    replica = cluster.start_replica(*proxies.values(), shards=6)
    if stage == 1:
        wait_for_first_stage(replica)
    else:
        wait_for_vector_percent(replica, 20)
    message = "sending a snapshot" if stage == 1 else "sending vectors"
    origin = next(voter for voter in voters if message in voter.read_log())
    failed_node = origin if failed_role == "donor" else voters[0]
    getattr(failed_node, fault)()
    limit_rates(list(proxies.values()), None)

    primary = cluster.wait_for_primary([voter for voter in voters if voter != failed_node])
    assert_equal_answers(catalog, primary, replica.wait_until_serving())
    catalog.assert_synced(primary, replica)
    assert count_syncs(replica) == 1


@pytest.mark.parametrize("storage", ["memory", "disk"])
@pytest.mark.parametrize("stage", [1, 2])
def test_sync_again_after_a_restart(cluster: Cluster, stage: int, storage: str) -> None:
    primary, proxy = cluster.start_proxied_primary()
    catalog = load_catalog(primary)
    proxy.bytes_per_second = stage * 2 * MIB
    replica = cluster.start_replica(proxy, shards=6, vector_storage=storage)
    with catalog.write_in_background(300):
        if stage == 1:
            wait_for_first_stage(replica)
        else:
            wait_for_vector_percent(replica, 20)
        position = replica.get_position()
        replica.kill()
        proxy.bytes_per_second = None
        assert replica.start(shards=3).wait_until_serving().get_position() >= position
        assert_equal_answers(catalog, primary, replica)
    catalog.assert_synced(primary, replica)
    assert count_syncs(replica) == 2


def test_rebuild_only_from_all_vectors(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    with catalog.write_in_background(500):
        replica = cluster.start_replica(
            primary, shards=6, failpoints=f"renumber,{DELAYED}", http_port=allocate_port()
        )
        wait_until(lambda: replica.get_info()["state"] == "rebuilding", "the graph's rejection")
        position = primary.get_position()
        wait_until(lambda: replica.get_position() > position + 100, "further applied writes")
        with pytest.raises(redis.BusyLoadingError):
            catalog.search_nearest(replica)
        release_second_stage(replica)
        replica.wait_until_serving()
        # Unlike INFO, this figure does not wait for the first checkpoint.
        statuses = json.load(urlopen(f"http://127.0.0.1:{replica.flags['http_port']}/nodes"))
        [status] = [status for status in statuses if status["address"] == replica.address]
        assert status["local_vector_percent"] == 100
    replica.wait_until_serving(primary.get_position())
    assert replica.get_info()["last_sync_mode"] == "rebuild"
    assert len(set(catalog.search_nearest(replica)) & set(catalog.search_nearest(primary))) >= 9


def test_wait_for_the_vectors_when_a_rebuilt_primary_replaces_the_graph(
    cluster: Cluster, primary: Node
) -> None:
    catalog = load_catalog(primary)
    with catalog.write_in_background(2000):
        wait_until(lambda: catalog.write_count > catalog.key_count + 2000, "churn")
    replica = cluster.start_replica(primary, shards=6, failpoints=DELAYED).wait_until_serving()
    primary.execute("SAVE")
    primary.restart(failpoints="renumber").wait_until_serving()
    wait_until(lambda: replica.get_info()["state"] != "serving", "the end of the old graph")
    with pytest.raises(redis.BusyLoadingError):
        catalog.search_nearest(replica)
    release_second_stage(replica)
    assert_equal_answers(catalog, primary, replica.wait_for_all_vectors())
    wait_for_convergence([primary, replica])
    assert count_syncs(replica) == 1


def test_count_a_voter_only_once_it_has_all_vectors(cluster: Cluster) -> None:
    primary, other_voter, voter = cluster.start_voters()
    catalog = load_catalog(primary)
    primary.execute("SAVE")
    voter.kill()
    voter.data_directory.rename(voter.data_directory.with_name("old"))
    voter.start(failpoints=DELAYED)
    wait_until(lambda: "waiting for the vectors" in voter.get_info()["detail"], "the first stage")
    assert voter.get_info()["voter_state"] == "recovering"

    other_voter.pause()
    with pytest.raises(redis.RedisError), primary.connect(socket_timeout=3) as client:
        client.hset("unacknowledged", "field", "value")
    assert voter.get_info()["voter_state"] == "recovering"
    other_voter.resume()
    release_second_stage(voter)
    wait_until(lambda: voter.get_info()["voter_state"] == "voting", "a vote")
    assert voter.get_local_vector_percent() == 100

    cluster.wait_for_primary().kill()

    def delete_key() -> bool:
        with contextlib.suppress(redis.ResponseError):
            return bool(cluster.wait_for_primary().execute("DEL", "unacknowledged") >= 0)
        return False

    wait_until(delete_key, "a write that the voter has confirmed")
    catalog.assert_synced(cluster.wait_for_primary(), voter)
