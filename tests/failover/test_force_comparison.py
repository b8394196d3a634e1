"""FAILOVER FORCE compares its log with those of the nodes that it reaches."""

import shutil

import pytest
import redis
from failover_load import force_failover

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.catalog import load_catalog


def start_known_replicas(cluster: Cluster, primary: Node) -> tuple[Node, Node]:
    """Returns two replicas whose flags name only `primary`. The first knows the other."""
    first, second = (cluster.start_replica(primary).wait_for_all_vectors() for _ in range(2))
    state_path = first.data_directory / "consensus.state"
    wait_until(lambda: second.address.encode() in state_path.read_bytes(), "the stored address")
    return first, second


def read_abandoned_log(node: Node) -> bytes:
    return b"".join(path.read_bytes() for path in node.data_directory.glob("abandoned/*/log/*"))


def test_refuse_while_a_replica_has_more_client_writes(cluster: Cluster, primary: Node) -> None:
    lagging, current = start_known_replicas(cluster, primary)
    lagging.kill()
    primary.execute("HSET", "key", "field", "later value")
    wait_for_convergence([primary, current])
    primary.kill()
    lagging.start().wait_until_loaded()

    for command in (("FAILOVER", "FORCE"), ("REPLICAOF", "NO", "ONE")):
        with pytest.raises(redis.ResponseError, match=f"writes that are on {current.address};"):
            lagging.execute(*command)
    force_failover(lagging, "DISCARD")

    wait_for_convergence([lagging, current])
    assert b"later value" in read_abandoned_log(current)


def test_ignore_later_records_without_client_writes(cluster: Cluster, primary: Node) -> None:
    primary.execute("HSET", "key", "field", 1)
    lagging, current = start_known_replicas(cluster, primary)
    lagging_position = lagging.get_position()
    lagging.kill()
    # The record that begins a leadership takes a position.
    cluster.wait_for_primary([primary.restart()])
    assert wait_for_convergence([primary, current]) > lagging_position
    primary.kill()

    force_failover(lagging.start().wait_until_loaded())

    wait_for_convergence([lagging, current])


def test_keep_the_writes_of_a_sibling_history_on_its_replica(
    cluster: Cluster, primary: Node
) -> None:
    first, second = start_known_replicas(cluster, primary)
    for node in (second, primary):
        node.kill()
    force_failover(first)
    cluster.wait_for_primary([first]).execute("HSET", "key", "field", "first")
    replica = cluster.start_replica(first, second).wait_for_all_vectors()
    for node in (replica, first):
        node.kill()
    force_failover(second.start().wait_until_loaded())

    replica.start()
    wait_until(lambda: "forced independently" in replica.get_info().get("detail", ""), "refusal")

    second.kill()
    force_failover(replica.wait_until_loaded())
    assert cluster.wait_for_primary([replica]).execute("HGET", "key", "field") == b"first"


@pytest.mark.parametrize("restarts", [False, True])
def test_keep_abandoned_entries_without_a_checkpoint(
    cluster: Cluster, primary: Node, restarts: bool
) -> None:
    load_catalog(primary)
    lagging = cluster.start_replica(primary).wait_for_all_vectors()
    lagging.kill()
    failpoints = None if restarts else "second-stage"
    current = cluster.start_replica(primary, lagging, failpoints=failpoints).wait_until_serving()
    primary.execute("HSET", "key", "field", "abandoned value")
    current.wait_until_serving(primary.get_position())
    primary.kill()
    if restarts:
        assert current.terminate() == 0
        shutil.rmtree(current.data_directory / "checkpoint")
    else:
        assert current.get_local_vector_percent() < 100

    force_failover(lagging.start().wait_until_loaded())
    if restarts:
        current.start()

    current.wait_until_serving(cluster.wait_for_primary([lagging]).get_position())
    assert b"abandoned value" in read_abandoned_log(current)
