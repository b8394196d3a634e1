"""FAILOVER FORCE compares its log with those of the nodes that it reaches."""

import shutil
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from failover_load import force_failover, replace_disk

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until
from harness.catalog import load_catalog


def wait_for_stored_address(node: Node, other: Node) -> None:
    state_path = node.data_directory / "consensus.state"
    wait_until(lambda: other.address.encode() in state_path.read_bytes(), "the stored address")


def start_known_replicas(cluster: Cluster, primary: Node) -> tuple[Node, Node]:
    """Returns two replicas whose flags name only `primary`. The first knows the other."""
    first, second = (cluster.start_replica(primary).wait_for_all_vectors() for _ in range(2))
    wait_for_stored_address(first, second)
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
    kill_nodes((second, primary))
    force_failover(first)
    cluster.wait_for_primary([first]).execute("HSET", "key", "field", "first")
    replica = cluster.start_replica(first, second).wait_for_all_vectors()
    kill_nodes((replica, first))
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


def test_refuse_on_a_backup_beside_a_voter_of_the_original(cluster: Cluster) -> None:
    restored, lost, survivor = cluster.start_voters()
    backup_directory = restored.execute("BACKUP", "nightly")[1].decode()
    image = shutil.copytree(backup_directory, cluster.directory / "backup")
    lost.kill()
    replace_disk(restored, image)

    with pytest.raises(redis.ResponseError, match=f"{survivor.address} belongs to the original"):
        force_failover(restored.start().wait_until_loaded())


def test_find_a_primary_that_has_moved(cluster: Cluster) -> None:
    primary = cluster.start_primary(cluster_name=f"moved-{uuid.uuid4().hex}")
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    wait_for_stored_address(primary, replica)
    replica.kill()
    primary.execute("HSET", "key", "field", 1)
    assert primary.terminate() == 0
    moved = cluster.create_node(cluster_name=primary.flags["cluster_name"])
    primary.data_directory.rename(moved.data_directory)

    wait_for_stored_address(replica.start().wait_until_loaded(), moved.start().wait_until_loaded())

    with pytest.raises(redis.ResponseError, match=f"writes that are on {moved.address};"):
        force_failover(replica)


def test_refuse_while_a_voter_refuses_the_handshake(cluster: Cluster, primary: Node) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    password_path = cluster.directory / "password"
    password_path.write_text("another secret")
    primary.restart(password_file=password_path)

    with pytest.raises(
        redis.ResponseError, match=rf"{primary.address} may have .* another password"
    ):
        force_failover(replica)
    force_failover(replica, "DISCARD")


def test_wait_for_a_paused_replica_with_more_writes(cluster: Cluster, primary: Node) -> None:
    lagging, current = start_known_replicas(cluster, primary)
    lagging.kill()
    primary.execute("HSET", "key", "field", 1)
    wait_for_convergence([primary, current])
    primary.kill()
    current.pause()
    lagging.start().wait_until_loaded()
    # The pause exceeds the timeouts of a connection and of a handshake.
    resumption = threading.Timer(4, current.resume)
    resumption.start()

    with pytest.raises(redis.ResponseError, match=f"writes that are on {current.address};"):
        force_failover(lagging)
    resumption.join()


def test_accept_one_of_two_simultaneous_forces(cluster: Cluster, primary: Node) -> None:
    replicas = start_known_replicas(cluster, primary)
    primary.kill()
    for replica in replicas:
        replica.wait_for_detail("no primary is reachable")

    with ThreadPoolExecutor() as executor:
        replies = [executor.submit(node.execute, "FAILOVER", "FORCE") for node in replicas]

    assert sorted(reply.exception() is None for reply in replies) == [False, True]


def test_name_the_node_with_more_writes_before_one_that_refuses(
    cluster: Cluster, primary: Node
) -> None:
    lagging, current = start_known_replicas(cluster, primary)
    lagging.kill()
    primary.execute("HSET", "key", "field", 1)
    wait_for_convergence([primary, current])
    password_path = cluster.directory / "password"
    password_path.write_text("another secret")
    primary.restart(password_file=password_path)

    with pytest.raises(redis.ResponseError, match=f"writes that are on {current.address};"):
        force_failover(lagging.start().wait_until_loaded())


def test_force_one_of_two_voters_beside_the_paused_other(cluster: Cluster) -> None:
    primary, follower = cluster.start_voters([4, 3])
    primary.execute("HSET", "key", "field", 1)
    primary.pause()

    assert "every acknowledged write" in force_failover(follower)
    assert follower.execute("EXISTS", "key") == 1


def test_refuse_a_force_beside_a_hung_voter_that_was_forced_before(cluster: Cluster) -> None:
    first, second = cluster.start_voters([4, 3])
    second.pause()
    force_failover(first)
    first.execute("HSET", "key", "field", 1)
    first.pause()
    second.resume()

    with pytest.raises(redis.ResponseError, match=f"{first.address} may have client writes"):
        force_failover(second)

    first.resume()
    assert second.wait_until_serving(first.get_position()).execute("EXISTS", "key") == 1


def test_refuse_a_force_beside_a_hung_replica_that_was_forced_before(
    cluster: Cluster, primary: Node
) -> None:
    second, first = start_known_replicas(cluster, primary)
    kill_nodes((second, primary))
    force_failover(first)
    first.execute("HSET", "key", "field", 1)
    first.pause()

    with pytest.raises(redis.ResponseError, match=f"{first.address} may have client writes"):
        force_failover(second.start().wait_until_loaded())
