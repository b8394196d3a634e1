"""Which history a read replica follows, and how it gets the stream."""

import shutil
from collections import Counter
from pathlib import Path

import pytest
import redis

from harness.cluster import Cluster, wait_for_convergence
from harness.node import Node
from harness.products import build_search, load_churned_products, load_products
from harness.search import execute_commands
from harness.support import encode_vector, wait_until

SMALL_LOG_BYTES = 65536


def write_products(node: Node, numbers: range) -> None:
    pipeline = node.connect().pipeline(transaction=False)
    for number in numbers:
        pipeline.hset(f"p:{number}", "v", encode_vector([number, 0]))
    pipeline.execute()


def wait_for_detail(node: Node, text: str) -> None:
    wait_until(lambda: text in node.get_info().get("detail", ""), f"{text!r} in the detail")


@pytest.mark.parametrize("later_write_count", [0, 5000])
def test_keep_data_that_a_primary_with_an_old_disk_lost(
    cluster: Cluster, tmp_path: Path, later_write_count: int
) -> None:
    primary = cluster.start_primary(log_retention=SMALL_LOG_BYTES)
    load_products(primary)
    primary.kill()
    shutil.copytree(primary.data_directory, tmp_path / "old")
    cluster.wait_for_primary([primary.start()])
    replica = cluster.start_replica(primary, shards=6).wait_until_serving()
    primary.execute("HSET", "lost", "field", "value")
    position = wait_for_convergence([primary, replica])
    replica.execute("SAVE")

    replica.pause()
    primary.kill()
    shutil.rmtree(primary.data_directory)
    shutil.copytree(tmp_path / "old", primary.data_directory)
    cluster.wait_for_primary([primary.start()])
    write_products(primary, range(100, 100 + later_write_count))
    primary.execute("SAVE")
    replica.resume()

    wait_for_detail(replica, "old disk")
    assert replica.execute("WITHPOSITION", "HGET", "lost", "field") == [position, b"value"]
    wait_until(lambda: primary.get_info()["state"] != "serving", "the end of the primary's reads")
    assert primary.execute("SENTINEL", "REPLICAS", "vecgraft") == []

    wait_for_detail(replica.restart(), "old disk")
    with pytest.raises(redis.BusyLoadingError):
        replica.execute("HGET", "lost", "field")

    primary.kill()
    replica.execute("FAILOVER", "FORCE")
    assert cluster.wait_for_primary([replica]).execute("HGET", "lost", "field") == b"value"


def test_keep_data_when_the_primary_returns_empty(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    replica = cluster.start_replica(primary).wait_until_serving(primary.get_position())
    primary.kill()
    shutil.rmtree(primary.data_directory)
    replica.pause()
    cluster.wait_for_primary([primary.start()])
    write_products(primary, range(1000, 1100))
    replica.resume()

    wait_for_detail(replica, "another cluster")
    assert replica.execute(*build_search(1000)) == [3, b"p:19", b"p:18", b"p:17"]
    wait_until(lambda: int(replica.get_info()["lag_ms"]) > 500, "growing lag")


def test_follow_a_forced_history_that_abandons_writes(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    behind, ahead = (cluster.start_replica(primary).wait_until_serving() for _ in range(2))
    wait_for_convergence([primary, behind, ahead])
    behind.execute("SAVE")
    behind.kill()
    primary.execute("HSET", "abandoned", "field", "value")
    old_position = wait_for_convergence([primary, ahead])
    ahead.execute("SAVE")
    primary.kill()
    ahead.kill()

    behind.start().wait_until_loaded().execute("FAILOVER", "FORCE")
    ahead.start(replica_of=behind.address).wait_until_serving()

    assert wait_for_convergence([behind, ahead]) > old_position
    assert ahead.execute("EXISTS", "abandoned") == 0


def test_resume_from_disk_with_another_shard_count(cluster: Cluster, primary: Node) -> None:
    load_products(primary, 3000)
    replica = cluster.start_replica(primary, shards=7).wait_until_serving()
    assert replica.get_info()["last_sync_mode"] == "graph"
    replica.execute("SAVE")
    replica.kill()
    write_products(primary, range(3000, 3500))
    position = primary.get_position()

    info = replica.start(shards=24).wait_until_serving().get_info()

    assert (info["last_sync_mode"], info["shard_count"]) == ("resume", "24")
    assert int(info["position"]) >= position
    wait_for_convergence([primary, replica])


def test_keep_a_rebuilt_replica_current_then_adopt_the_shared_graph(
    cluster: Cluster, primary: Node
) -> None:
    load_churned_products(primary, 3000)
    replica = cluster.start_replica(primary, shards=7, failpoints="renumber").wait_until_serving()
    info = replica.get_info()
    assert (info["last_sync_mode"], info["holds_shared_graph"]) == ("rebuild", "0")
    primary.execute("DEL", *(f"p:{number}" for number in range(1500)))
    write_products(primary, range(3000, 4000))
    replica.wait_until_serving(primary.get_position())
    assert replica.execute(*build_search(0)) == [3, b"p:1500", b"p:1501", b"p:1502"]
    assert replica.execute(*build_search(5000)) == [3, b"p:3999", b"p:3998", b"p:3997"]
    replica.execute("SAVE")

    replica.restart(failpoints=None).wait_until_serving()

    info = replica.get_info()
    assert (info["last_sync_mode"], info["holds_shared_graph"]) == ("resume", "1")
    wait_for_convergence([primary, replica])
    replica.execute("SAVE")
    assert replica.restart().wait_until_serving().get_info()["last_sync_mode"] == "resume"


def test_heal_the_stream_tree_without_a_new_snapshot(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    replicas = [cluster.start_replica(primary, data_dir=None) for _ in range(7)]

    def get_balanced_upstreams() -> list[str] | None:
        upstreams = [replica.get_info().get("upstream", "") for replica in replicas]
        running = {node.address for node in [primary, *replicas]}
        is_balanced = set(upstreams) <= running and max(Counter(upstreams).values()) <= 2
        return upstreams if is_balanced else None

    for replica in replicas:
        replica.wait_until_serving()
    for stop_node in (Node.pause, Node.kill):
        upstreams = wait_until(get_balanced_upstreams, "a tree with fan-out 2")
        relay = next(replica for replica in replicas if replica.address in upstreams)
        stop_node(relay)
        replicas.remove(relay)
        primary.execute("HINCRBY", "counter", "field", 1)
        wait_for_convergence([primary, *replicas])

    wait_until(get_balanced_upstreams, "a tree with fan-out 2")
    assert [r.read_log().count("fetching a snapshot") for r in replicas] == [1] * 5


def test_give_no_advice_to_discard_data_while_the_primary_replays_its_log(cluster):
    primary = cluster.start_primary()
    execute_commands(primary, (("HSET", n % 1000, "f", bytes(200 + n % 7)) for n in range(100_000)))
    replica = cluster.start_replica(primary).wait_until_serving(primary.get_position())
    for _ in range(3):
        primary.restart().wait_until_serving()
        wait_for_convergence([primary, replica])
    assert "empty its data directory" not in replica.read_log()
