"""What becomes of the history that FAILOVER FORCE abandons."""

import contextlib
import shutil
import socket
import struct

import pytest
import redis

from harness import Cluster, Node, wait_for_convergence, wait_until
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
    for voter in voters:
        voter.kill()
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


@pytest.mark.xfail(
    reason="voters that cannot reach the forced node cannot know of it", strict=False
)
def test_keep_writes_that_old_voters_acknowledge_after_a_force(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    replica = stop_replica_with_checkpoint(cluster, voters[0])
    for voter in voters:
        voter.kill()
    force_failover(cluster, replica)
    replica.pause()
    for voter in voters:
        voter.start()
    cluster.wait_for_primary(voters).execute("HSET", "key", "field", "value")
    replica.resume()
    wait_until(lambda: not any(voter.is_primary() for voter in voters), "demoted voters")
    assert replica.execute("EXISTS", "key") == 1


@pytest.mark.xfail(reason="two forced nodes that cannot communicate both lead", strict=False)
def test_keep_the_writes_of_two_forced_nodes(cluster: Cluster, primary: Node) -> None:
    replicas = [stop_replica_with_checkpoint(cluster, primary) for _ in range(2)]
    primary.kill()
    for number, replica in enumerate(replicas):
        force_failover(cluster, replica)
        replica.execute("HSET", number, "field", "value")
        replica.kill()
    wait_for_convergence([node.start() for node in cluster.nodes])
    assert primary.execute("EXISTS", 0, 1) == 2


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
        force_failover(cluster, replica)
        primary.resume()

        # The demotion closes the connection if WAIT has not begun.
        with contextlib.suppress(ConnectionResetError):
            assert replies.readline() in (b":0\r\n", b"")
