"""What becomes of the history that FAILOVER FORCE abandons."""

import contextlib
import shutil
import socket
import struct
import time

import pytest
import redis
from failover_load import change_voters, replace_disk, wait_for_voters

from harness import (
    Cluster,
    Node,
    kill_nodes,
    kill_nodes_atomically,
    wait_for_convergence,
    wait_until,
)
from harness.checksum import compute_crc32c


def stop_replica_with_checkpoint(cluster: Cluster, primary: Node) -> Node:
    replica = cluster.start_replica(primary).wait_until_serving(primary.get_position())
    replica.execute("SAVE")
    assert replica.terminate() == 0
    return replica


def force_failover(cluster: Cluster, node: Node) -> None:
    node.start().wait_until_loaded().execute("FAILOVER", "FORCE")
    cluster.wait_for_primary([node])


def test_replace_a_longer_log_that_is_at_the_same_position(cluster: Cluster) -> None:
    primary, follower, _ = voters = cluster.start_voters()
    primary.execute("HSET", "key", "field", "old")
    replica = stop_replica_with_checkpoint(cluster, primary)
    # Each rejoin adds log entries that take no position.
    for _ in range(4):
        follower.restart().wait_until_serving()
    # A new primary would write a record, which the forced history abandons.
    kill_nodes_atomically(voters)
    force_failover(cluster, replica)
    replica.execute("HSET", "key", "field", "new")

    assert follower.start().wait_until_serving().execute("HGET", "key", "field") == b"new"
    assert not (follower.data_directory / "abandoned").exists()


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("is_commit_stored", [False, True])
def test_keep_abandoned_writes_aside(
    cluster: Cluster, primary: Node, has_checkpoint: bool, is_commit_stored: bool
) -> None:
    primary.execute("HSET", "shared", "field", "value")
    replica = stop_replica_with_checkpoint(cluster, primary)
    if has_checkpoint:
        primary.execute("SAVE")
    assert primary.terminate() == 0
    status_path = primary.data_directory / "log" / "status"
    old_status = status_path.read_bytes()
    cluster.wait_for_primary([primary.start()]).execute("HSET", "abandoned", "field", "value")
    assert primary.terminate() == 0
    if not is_commit_stored:
        status_path.write_bytes(old_status)
    force_failover(cluster, replica)

    primary.start(replica_of=replica.address, log_retention="64kb").wait_until_serving()

    # These writes would reuse the segment files of the abandoned log.
    for _ in range(20):
        replica.execute("HSET", "padding", "field", bytes(100_000))
    wait_for_convergence([replica, primary])
    assert primary.execute("EXISTS", "abandoned") == 0
    (abandoned_directory,) = (primary.data_directory / "abandoned").iterdir()
    restored = cluster.create_node()
    shutil.copytree(abandoned_directory, restored.data_directory)
    assert restored.start().wait_until_serving().execute("EXISTS", "shared", "abandoned") == 2


def test_keep_writes_aside_that_old_voters_acknowledge_after_a_force(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    replica = stop_replica_with_checkpoint(cluster, voters[0])
    kill_nodes(voters)
    force_failover(cluster, replica)
    replica.pause()
    for voter in voters:
        voter.start()
    old_primary = cluster.wait_for_primary(voters)
    old_primary.execute("HSET", "key", "field", "value")
    replica.resume()
    wait_until(lambda: not any(voter.is_primary() for voter in voters), "demoted voters")
    wait_for_convergence(cluster.nodes)
    (abandoned_directory,) = (old_primary.data_directory / "abandoned").iterdir()
    restored = cluster.create_node()
    shutil.copytree(abandoned_directory, restored.data_directory)
    assert restored.start().wait_until_serving().execute("EXISTS", "key") == 1


def test_refuse_to_force_a_node_whose_log_ends_before_the_first_record(cluster: Cluster) -> None:
    voters = cluster.start_voters((4, 2))
    for voter in voters:
        assert voter.terminate() == 0
    log_directory = voters[1].data_directory / "log"
    (segment_path,) = log_directory.glob("*.segment")
    content, offset, last_index = segment_path.read_bytes(), 4096, 0
    while (sizes := struct.unpack_from("<II", content, offset + 4))[1] == 0:
        offset, last_index = offset + 20 + sizes[0], last_index + 1
    segment_path.write_bytes(content[:offset])
    status = b"VGLOGSTA" + struct.pack("<IQQQ", 1, 1, last_index, last_index)
    (log_directory / "status").write_bytes(status + struct.pack("<I", compute_crc32c(status)))

    with pytest.raises(redis.ResponseError, match="first record"):
        voters[1].start().wait_until_loaded().execute("FAILOVER", "FORCE")


def test_count_no_replica_for_a_write_that_a_force_has_abandoned(
    cluster: Cluster, primary: Node
) -> None:
    replica = stop_replica_with_checkpoint(cluster, primary)
    with socket.create_connection(("127.0.0.1", primary.port), timeout=60) as connection:
        replies = connection.makefile("rb")
        connection.sendall(b"HSET abandoned field 1\r\n")
        assert replies.readline() == b":1\r\n"
        connection.sendall(b"WAIT 1 0\r\n")
        primary.pause()
        replica.start().wait_until_loaded().execute("FAILOVER", "FORCE", "DISCARD")
        cluster.wait_for_primary([replica])
        primary.resume()

        # The demotion closes the connection if WAIT has not begun.
        with contextlib.suppress(ConnectionResetError):
            assert replies.readline() in (b":0\r\n", b"")


def replace_primary_with_voters(
    cluster: Cluster, primary: Node, seed_address: str
) -> tuple[Node, Node]:
    """Replaces `primary` with two voters, and kills all three. The first coordinates a restart."""
    seed_addresses = f"{primary.address},{seed_address}"
    voters = [cluster.create_node(replica_of=seed_addresses).start() for _ in range(2)]
    first, second = sorted(voters, key=lambda voter: voter.address)
    primary.execute("VOTER", "ADD", "127.0.0.1", first.wait_until_serving().port)
    wait_for_voters([primary, first])
    primary.execute("VOTER", "REMOVE", "127.0.0.1", primary.port)
    cluster.wait_for_primary([first]).execute(
        "VOTER", "ADD", "127.0.0.1", second.wait_until_serving().port
    )
    wait_for_voters(voters)
    kill_nodes((primary, second, first))
    return first, second


def test_count_no_node_of_a_forced_history_on_a_restarted_primary(
    cluster: Cluster, primary: Node
) -> None:
    forced = stop_replica_with_checkpoint(cluster, primary)
    proxy = cluster.create_proxy(forced)
    first, second = replace_primary_with_voters(cluster, primary, proxy.address)
    forced.flags["advertise"] = proxy.address
    force_failover(cluster, forced)
    replica = cluster.create_node(replica_of=proxy.address)
    replica_proxy = cluster.create_proxy(replica)
    replica.start(advertise=replica_proxy.address).wait_until_serving(forced.get_position())
    # Polls outlast this round trip, and the probes of consensus do not.
    proxy.round_trip_s = replica_proxy.round_trip_s = 0.7
    first.start()
    wait_until(
        lambda: first.get_info().get("master_port") == str(proxy.port), "a reply of the forced node"
    )
    wait_for_voters([first, second.start()])

    restarted = cluster.wait_for_primary([first, second])
    restarted.execute("HSET", "key", "field", "value")

    assert restarted.execute("WAIT", 1, 0) == 1
    assert restarted.execute("WAIT", 2, 500) == 1


@pytest.mark.parametrize("seed_host", ["127.0.0.1", "localhost"])
@pytest.mark.parametrize("is_seed_forced", [True, False])
def test_form_no_group_while_a_seed_knows_of_a_force(
    cluster: Cluster, primary: Node, is_seed_forced: bool, seed_host: str
) -> None:
    forced = stop_replica_with_checkpoint(cluster, primary)
    seed = forced if is_seed_forced else cluster.create_node(replica_of=forced.address)
    voters = replace_primary_with_voters(cluster, primary, f"{seed_host}:{seed.port}")
    # The forced node has never heard of these voters, so it does not contact them.
    force_failover(cluster, forced)
    forced.execute("HSET", "key", "field", "value")
    if not is_seed_forced:
        seed.start().wait_until_serving()

    for voter in voters:
        voter.start()

    for voter in voters:
        assert voter.wait_until_serving().execute("HGET", "key", "field") == b"value"
        assert "accepting writes" not in voter.read_log().rpartition("listening")[2]


@pytest.mark.parametrize("is_voter", [True, False])
def test_keep_an_empty_node_at_a_superseded_address_out_of_the_forced_cluster(
    cluster: Cluster, primary: Node, is_voter: bool
) -> None:
    primary.execute("HSET", "key", "field", "value")
    forced = stop_replica_with_checkpoint(cluster, primary)
    replace_disk(primary, None)
    force_failover(cluster, forced)
    reused, other = primary, cluster.create_node()
    voters = f"{reused.address},{other.address}" if is_voter else None
    reused.start(
        cluster_name="other", voters=voters, replica_of=None if is_voter else other.address
    )
    # The forced node announces itself to the lost primary four times a second.
    time.sleep(1)

    cluster.initialize_voters(
        [other.start(cluster_name="other", voters=voters)] + [reused] * is_voter
    )

    for node in (reused, other):
        assert node.wait_until_serving().execute("EXISTS", "key") == 0


def test_find_the_voters_through_a_seed_after_all_known_ones_were_replaced(
    cluster: Cluster,
) -> None:
    primary, second, removed = voters = cluster.start_voters()
    wait_for_voters(voters)
    removed.kill()
    primary.execute("VOTER", "REMOVE", "127.0.0.1", removed.port)
    primary.execute("VOTER", "REMOVE", "127.0.0.1", second.port)
    second.kill()
    successor = cluster.start_replica(primary).wait_until_serving()
    primary.execute("VOTER", "ADD", "127.0.0.1", successor.port)
    wait_for_voters([primary, successor])
    primary.execute("VOTER", "REMOVE", "127.0.0.1", primary.port)
    primary.kill()

    removed.start(voters=None, replica_of=successor.address).wait_until_serving()

    assert removed.get_info()["is_voter"] == "0"


@pytest.mark.parametrize("change", ["none", "flags", "primary"])
def test_announce_a_force_to_a_seed_with_an_alias(
    cluster: Cluster, primary: Node, change: str
) -> None:
    forced = stop_replica_with_checkpoint(cluster, primary)
    successor = cluster.start_replica(primary).wait_until_serving()
    primary.execute("VOTER", "ADD", "127.0.0.1", successor.port)
    wait_for_voters([primary, successor])
    change_voters(cluster, [primary, successor], "REMOVE", primary)
    primary.kill()
    successor.kill()
    forced.flags["replica_of"] = f"localhost:{successor.port}"
    force_failover(cluster, forced)
    leader = cluster.wait_for_primary([forced])
    if change == "flags":
        forced.restart(replica_of=primary.address)
    elif change == "primary":
        leader = cluster.start_replica(forced).wait_until_serving()
        change_voters(cluster, [forced], "ADD", leader)
        wait_for_voters([forced, leader])
        change_voters(cluster, [forced, leader], "REMOVE", forced)
        cluster.wait_for_primary([leader])

    successor.start()

    wait_until(lambda: successor.get_info().get("master_port") == str(leader.port), "the demotion")


def test_announce_a_force_to_each_node_behind_an_alias(cluster: Cluster, primary: Node) -> None:
    forced = stop_replica_with_checkpoint(cluster, primary)
    successor = cluster.start_replica(primary).wait_until_serving()
    change_voters(cluster, [primary], "ADD", successor)
    wait_for_voters([primary, successor])
    change_voters(cluster, [primary, successor], "REMOVE", primary)
    primary.kill()
    successor.kill()
    alias = cluster.create_proxy(cluster.start_primary())
    forced.flags["replica_of"] = alias.address
    force_failover(cluster, forced)
    byte_count = alias.forwarded_byte_count
    wait_until(lambda: alias.forwarded_byte_count > byte_count, "a probe of the alias")
    # The forced node probes the alias four times a second.
    time.sleep(1)

    alias.target_port = successor.start().port

    wait_until(lambda: successor.get_info().get("master_port") == str(forced.port), "the demotion")
