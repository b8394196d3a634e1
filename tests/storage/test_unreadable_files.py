"""Reads that the system fails on voters and replicas: for a while, or for good."""

import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
import redis
from failing_read import preload_failing_reads
from stored_directory import DIRECTORIES_PATH
from stored_keys import StoredKeys, find_file, overwrite_bytes

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until

MANIFEST_PATTERN = "checkpoint/manifest"
START_PATTERNS = ["log/*.segment", "log/status", "consensus.state"]
TRANSFER_SERVICE = 2


def wait_for_log_line(node: Node, text: str, previous_count: int = 0) -> None:
    wait_until(lambda: node.read_log().count(text) > previous_count, f"{text!r} on {node.address}")


def wait_until_voting(voter: Node) -> None:
    wait_until(lambda: voter.get_info()["voter_state"] == "voting", f"{voter.address} voting")


def write_batch(cluster: Cluster, voters: list[Node], keys: StoredKeys) -> None:
    def is_acknowledged() -> bool:
        with suppress(redis.RedisError):
            keys.write_batches(cluster.wait_for_primary(voters))
            return True
        return False

    wait_until(is_acknowledged, "an acknowledged batch")


def try_force(node: Node) -> bool:
    with suppress(redis.ResponseError):
        return bool(node.execute("FAILOVER", "FORCE"))
    return False


def copy_stopped_directory(node: Node) -> Path:
    assert node.terminate() == 0
    return shutil.copytree(node.data_directory, node.data_directory.with_name("image"))


def save_checkpoints(nodes: list[Node], keys: StoredKeys) -> None:
    for node in nodes:
        node.wait_until_serving(keys.get_position()).wait_for_all_vectors().execute("SAVE")


def read_log_rank(node: Node) -> list[int]:
    """Returns the history, term, session and index of the last entry."""
    rank = wait_until(lambda: node.get_info().get("log_rank"), "log_rank")
    return [int(part) for part in rank.split("-")]


def wait_for_stored_leader(nodes: list[Node], primary: Node) -> None:
    _, _, session_id, _ = read_log_rank(primary)
    for node in nodes:
        wait_for_log_line(node, f"stored a commit of the leader session_id={session_id}")


def read_synced_index(node: Node) -> int:
    return int.from_bytes((node.data_directory / "log" / "status").read_bytes()[20:28], "little")


def fail_segment_reads(cluster: Cluster, node: Node) -> Path:
    """Returns the path that makes a segment of `node` unreadable from its next start on."""
    failure_path = preload_failing_reads(cluster, [node])
    failure_path.hardlink_to(find_file(node, "log/*.segment"))
    return failure_path


def start_with_unreadable_segment(cluster: Cluster, node: Node) -> Node:
    fail_segment_reads(cluster, node)
    try:
        return node.start()
    except AssertionError:
        # Otherwise the teardown reports the exit again.
        node.kill()
        raise


def restart_voters_in_turn(voters: list[Node]) -> None:
    for voter in voters:
        wait_until_voting(voter.restart())


def check_exit(cluster: Cluster, node: Node, **flags: object) -> Path:
    """Starts `node` with an unreadable segment, and returns the path that makes it so."""
    failure_path = fail_segment_reads(cluster, node)
    node.spawn(**flags)

    def list_damaged_paths() -> list[Path]:
        return list(node.data_directory.rglob("*.damaged*"))

    wait_until(lambda: not node.is_running() or list_damaged_paths(), "a decision")
    assert not list_damaged_paths()
    assert node.wait_for_exit() != 0
    return failure_path


def fail_stores(nodes: list[Node], start_failure: Callable[[], None]) -> None:
    """Makes each node in turn read its vectors, and waits until a reload has failed as well."""
    text = "cannot load the checkpoint"
    previous_counts = [node.read_log().count(text) for node in nodes]
    start_failure()
    for node, previous_count in zip(nodes, previous_counts, strict=True):
        with suppress(redis.RedisError):
            node.execute("BACKUP", "nightly")
        wait_for_log_line(node, text, previous_count)


@pytest.mark.parametrize("pattern", [MANIFEST_PATTERN, *START_PATTERNS])
def test_start_a_replica_with_an_unreadable_file(
    cluster: Cluster, primary: Node, pattern: str
) -> None:
    keys = StoredKeys(primary, key_count=200)
    replica = cluster.start_replica(primary)
    save_checkpoints([replica], keys)
    assert replica.terminate() == 0
    preload_failing_reads(cluster, [replica]).hardlink_to(find_file(replica, pattern))
    keys.write_batches(primary)
    keys.check_node(replica.start())


@pytest.mark.parametrize("shard_counts", [(4, 2), (4, 2, 7)])
def test_start_all_voters_while_one_has_an_unreadable_manifest(
    cluster: Cluster, shard_counts: tuple[int, ...]
) -> None:
    voters = cluster.start_voters(shard_counts)
    keys = StoredKeys(voters[0], key_count=200)
    save_checkpoints(voters, keys)
    write_batch(cluster, voters, keys)
    kill_nodes(voters)
    preload_failing_reads(cluster, voters[:1]).hardlink_to(find_file(voters[0], MANIFEST_PATTERN))
    for voter in voters:
        voter.spawn()
    write_batch(cluster, voters, keys)
    for voter in voters:
        keys.check_node(voter)
        wait_until_voting(voter)


@pytest.mark.parametrize("pattern", START_PATTERNS)
def test_keep_the_files_of_a_voter_whose_reads_fail_briefly_beside_a_primary(
    cluster: Cluster, pattern: str
) -> None:
    *others, voter = voters = cluster.start_voters()
    keys = StoredKeys(voters[0], key_count=200)
    save_checkpoints(voters, keys)
    voter.kill()
    write_batch(cluster, others, keys)
    failure_path = preload_failing_reads(cluster, [voter])
    failure_path.hardlink_to(find_file(voter, pattern))

    wait_for_log_line(voter.spawn(), "the read will be repeated", previous_count=1)
    failure_path.unlink()

    keys.check_node(voter)
    assert not list(voter.data_directory.rglob("*.damaged*"))


@pytest.mark.parametrize("pattern", START_PATTERNS)
def test_keep_the_files_of_a_voter_whose_reads_fail_at_its_start(
    cluster: Cluster, pattern: str
) -> None:
    voters = cluster.start_voters()
    keys = StoredKeys(voters[0], key_count=200)
    save_checkpoints(voters, keys)
    *others, voter = voters
    kill_nodes(voters)
    for node in others:
        node.start()
    failure_path = preload_failing_reads(cluster, [voter])
    failure_path.hardlink_to(find_file(voter, pattern))
    wait_for_log_line(voter.spawn(), "the read will be repeated", previous_count=2)
    failure_path.unlink()
    wait_until_voting(voter)
    assert not list(voter.data_directory.rglob("*.damaged*"))
    keys.check_node(voter)
    assert voter.get_info()["last_sync_mode"] == "resume"


@pytest.mark.parametrize("pattern", START_PATTERNS)
def test_replace_an_unreadable_file_of_a_voter_while_the_others_have_a_primary(
    cluster: Cluster, pattern: str
) -> None:
    voters = cluster.start_voters()
    keys = StoredKeys(voters[0], key_count=200)
    save_checkpoints(voters, keys)
    *others, voter = voters
    voter.kill()
    write_batch(cluster, others, keys)
    preload_failing_reads(cluster, [voter]).hardlink_to(find_file(voter, pattern))

    wait_until_voting(voter.start())

    keys.check_node(voter)
    assert (voter.data_directory / f"{pattern.removesuffix('/*.segment')}.damaged").exists()


def test_keep_an_unreadable_log_from_a_lone_primary_that_may_have_an_old_disk(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary)
    save_checkpoints([replica], StoredKeys(primary, key_count=200))
    replica.kill()
    cluster.wait_for_primary([primary.restart()])

    check_exit(cluster, replica)


@pytest.mark.parametrize("shard_counts", [(4,), (4, 2)])
def test_replace_an_unreadable_log_of_a_replica_that_has_followed_restarted_voters(
    cluster: Cluster, shard_counts: tuple[int, ...]
) -> None:
    voters = cluster.start_voters(shard_counts)
    keys = StoredKeys(voters[0], key_count=200)
    replica = cluster.start_replica(*voters)
    save_checkpoints([replica], keys)
    kill_nodes(voters)
    write_batch(cluster, [voter.start() for voter in voters], keys)
    wait_for_stored_leader([replica], cluster.wait_for_primary(voters))
    replica.kill()
    preload_failing_reads(cluster, [replica]).hardlink_to(find_file(replica, "log/*.segment"))

    keys.check_node(replica.start())


def test_replace_an_unreadable_log_of_a_replica_that_has_missed_a_failover(
    cluster: Cluster,
) -> None:
    primary, *_ = voters = cluster.start_voters()
    replica = cluster.start_replica(*voters).wait_for_all_vectors()
    keys = StoredKeys(cluster.wait_for_primary(voters), key_count=200)
    wait_for_stored_leader([replica], cluster.wait_for_primary(voters))
    write_batch(cluster, voters, keys)
    save_checkpoints([replica], keys)
    kill_nodes([replica, primary])
    write_batch(cluster, [voter for voter in voters if voter is not primary], keys)
    wait_until_voting(primary.start())
    preload_failing_reads(cluster, [replica]).hardlink_to(find_file(replica, "log/*.segment"))

    keys.check_node(replica.start())


@pytest.mark.xfail(
    reason="the state does not show that the checkpoint is of the current generation",
    raises=AssertionError,
    strict=True,
)
def test_replace_an_unreadable_log_whose_last_primary_is_later_than_the_checkpoint_and_restarts(
    cluster: Cluster,
) -> None:
    voters = cluster.start_voters()
    replica = cluster.start_replica(*voters).wait_for_all_vectors()
    replica.execute("SAVE")
    # Whichever voter leads, its session begins after the checkpoint and ends before the start.
    restart_voters_in_turn(voters)
    wait_for_stored_leader([replica], cluster.wait_for_primary(voters))
    replica.kill()
    restart_voters_in_turn(voters)

    start_with_unreadable_segment(cluster, replica).wait_until_serving()


@pytest.mark.xfail(
    reason="a cluster of version 4 stores no commit of the last leader",
    raises=AssertionError,
    strict=True,
)
def test_start_all_voters_with_an_unreadable_log_before_the_upgrade_is_finalized(
    cluster: Cluster,
) -> None:
    founder = cluster.create_node()
    shutil.unpack_archive(DIRECTORIES_PATH / "version-4.zip", cluster.directory)
    (cluster.directory / "data").rename(founder.data_directory)
    added = cluster.start_replica(cluster.wait_for_primary([founder.start()]))
    added.wait_for_all_vectors()
    # The change goes on after an election that interrupts the command.
    with suppress(redis.ResponseError):
        founder.execute("VOTER", "ADD", "127.0.0.1", added.port)
    wait_until_voting(added)
    kill_nodes(cluster.nodes)
    voter, other = sorted(cluster.nodes, key=read_synced_index)
    other.start()

    wait_until_voting(start_with_unreadable_segment(cluster, voter))


CANNOT_COMPARE = pytest.mark.xfail(
    reason="only the unreadable segment shows whether the voters have old disks",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("is_permanent", [False, pytest.param(True, marks=CANNOT_COMPARE)])
def test_repeat_the_read_of_a_log_beside_voters_that_have_restarted(
    cluster: Cluster, is_permanent: bool
) -> None:
    voters = cluster.start_voters((4, 2))
    keys = StoredKeys(voters[0], key_count=200)
    replica = cluster.start_replica(*voters)
    save_checkpoints([replica], keys)
    kill_nodes(cluster.nodes)
    write_batch(cluster, [voter.start() for voter in voters], keys)
    failure_path = preload_failing_reads(cluster, [replica])
    failure_path.hardlink_to(find_file(replica, "log/*.segment"))

    wait_for_log_line(replica.spawn(), "the read will be repeated")
    if not is_permanent:
        failure_path.unlink()

    keys.check_node(replica)
    assert (replica.data_directory / "log.damaged").exists() == is_permanent


@CANNOT_COMPARE
def test_start_all_voters_while_the_longest_log_is_unreadable(cluster: Cluster) -> None:
    voter, other = voters = cluster.start_voters((4, 2))
    wait_for_stored_leader(voters, voter)
    other.pause()
    with suppress(redis.RedisError):
        voter.execute("HSET", "unacknowledged", "field", 1)
    kill_nodes(voters)
    assert read_synced_index(voter) > read_log_rank(other.start())[-1]

    wait_until_voting(start_with_unreadable_segment(cluster, voter))


@pytest.mark.xfail(
    reason="only the unreadable segment shows whether the replica has all writes",
    raises=AssertionError,
    strict=True,
)
def test_start_a_lone_primary_with_an_unreadable_log_beside_its_replica(
    cluster: Cluster, primary: Node
) -> None:
    keys = StoredKeys(primary, key_count=200)
    save_checkpoints([primary, cluster.start_replica(primary)], keys)
    primary.kill()

    keys.check_node(start_with_unreadable_segment(cluster, primary))


@pytest.mark.parametrize("role", ["replica", "voter"])
def test_keep_an_unreadable_log_from_voters_that_all_have_old_disks(
    cluster: Cluster, role: str
) -> None:
    voters = cluster.start_voters()
    keys = StoredKeys(voters[0], key_count=200)
    node = cluster.start_replica(*voters) if role == "replica" else voters[0]
    save_checkpoints([node], keys)
    kill_nodes(voters)
    images = [
        shutil.copytree(voter.data_directory, voter.data_directory.with_name(f"image-{index}"))
        for index, voter in enumerate(voters)
    ]
    write_batch(cluster, [voter.start() for voter in voters], keys)
    node.wait_until_serving(keys.get_position())
    kill_nodes(cluster.nodes)
    later_directory = shutil.copytree(node.data_directory, cluster.directory / "later")
    for voter, image in zip(voters, images, strict=True):
        shutil.rmtree(voter.data_directory)
        image.rename(voter.data_directory)
    for voter in voters:
        voter.start()
    for voter in voters:
        wait_until_voting(voter)
    for _ in range(20):
        write_batch(cluster, voters, keys)
    node.kill()
    shutil.rmtree(node.data_directory)
    later_directory.rename(node.data_directory)

    check_exit(cluster, node)


def test_keep_an_unreadable_log_whose_last_write_a_voter_on_an_old_disk_lacks(
    cluster: Cluster,
) -> None:
    voter, old = voters = cluster.start_voters((4, 2))
    StoredKeys(voter, key_count=200)
    wait_for_convergence(voters)
    wait_for_stored_leader(voters, cluster.wait_for_primary(voters))
    old.pause()
    image = shutil.copytree(old.data_directory, cluster.directory / "image")
    old.resume()

    def is_acknowledged() -> bool:
        with suppress(redis.RedisError):
            return cluster.wait_for_primary(voters).execute("HSET", "last", "field", 1) >= 0
        return False

    wait_until(is_acknowledged, "the last write")
    last_index = read_log_rank(voter)[-1]
    wait_until(lambda: read_synced_index(voter) >= last_index, "the status")
    kill_nodes(voters)
    old.start(data_dir=image)

    check_exit(cluster, voter).unlink()

    assert voter.start().wait_until_serving().execute("EXISTS", "last") == 1


@pytest.mark.parametrize("pattern", START_PATTERNS)
def test_keep_the_unreadable_files_of_a_forced_node_from_the_superseded_primary(
    cluster: Cluster, primary: Node, pattern: str
) -> None:
    keys = StoredKeys(primary, key_count=200)
    forced = cluster.start_replica(primary)
    save_checkpoints([forced], keys)
    failure_path = preload_failing_reads(cluster, [forced])
    forced.kill()
    primary.pause()
    forced.start().wait_until_loaded().execute("FAILOVER", "FORCE", "DISCARD")
    write_batch(cluster, [forced], keys)
    forced.kill()
    primary.resume()
    failure_path.hardlink_to(find_file(forced, pattern))

    wait_for_log_line(forced.spawn(), "the read will be repeated", previous_count=1)
    failure_path.unlink()

    keys.check_node(forced)
    assert not list(forced.data_directory.rglob("*.damaged*"))


def test_change_no_file_while_all_reads_of_a_log_and_its_state_fail(
    cluster: Cluster, primary: Node
) -> None:
    keys = StoredKeys(primary, key_count=200)
    replica = cluster.start_replica(primary)
    save_checkpoints([replica], keys)
    replica.kill()
    state_path = replica.data_directory / "consensus.state"
    state_bytes = state_path.read_bytes()
    state_path.unlink()
    # A directory fails each read.
    state_path.mkdir()

    check_exit(cluster, replica).unlink()

    state_path.rmdir()
    state_path.write_bytes(state_bytes)
    keys.check_node(replica.start())


def test_keep_an_unreadable_log_from_the_voters_of_another_cluster(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    assert replica.terminate() == 0
    primary.kill()
    shutil.rmtree(replica.data_directory / "checkpoint")
    (replica.data_directory / "checkpoint.history").unlink(missing_ok=True)
    other_primary, _ = cluster.start_voters([4, 2])

    check_exit(cluster, replica, replica_of=other_primary.address)


@pytest.mark.parametrize("voter_count", [2, 3])
def test_serve_again_after_reads_failed_on_all_voters(cluster: Cluster, voter_count: int) -> None:
    voters = [cluster.create_node(vector_storage="disk") for _ in range(voter_count)]
    failure_path = preload_failing_reads(cluster, voters)
    keys = StoredKeys(cluster.start_group(voters)[0], key_count=200)
    for is_primary_first in [True, False]:
        save_checkpoints(voters, keys)
        # The vector files become newer than the checkpoints.
        write_batch(cluster, voters, keys)
        primary = cluster.wait_for_primary(voters)
        order = sorted(voters, key=lambda voter: (voter is primary) != is_primary_first)
        fail_stores(order, failure_path.touch)
        failure_path.unlink()
        cluster.wait_for_primary(voters, timeout_s=10)
        write_batch(cluster, voters, keys)
        for voter in voters:
            keys.check_node(voter)
            wait_until_voting(voter)


def test_reload_a_replica_without_a_primary_and_fetch_an_unreadable_file(
    cluster: Cluster, primary: Node
) -> None:
    keys = StoredKeys(primary, key_count=200)
    replica = cluster.create_node(replica_of=primary.address, vector_storage="disk")
    failure_path = preload_failing_reads(cluster, [replica])
    save_checkpoints([replica.start()], keys)
    loss_count = replica.read_log().count("no primary is reachable")
    primary.kill()
    wait_for_log_line(replica, "no primary is reachable", loss_count)
    fail_stores([replica], failure_path.touch)
    failure_path.unlink()
    replica.wait_until_loaded()
    primary.start()
    write_batch(cluster, [primary], keys)
    keys.check_node(replica)
    assert replica.get_info()["last_sync_mode"] == "resume"

    vector_path = find_file(replica, "checkpoint/*.vectors")
    fail_stores([replica], lambda: failure_path.hardlink_to(vector_path))
    write_batch(cluster, [primary], keys)
    keys.check_node(replica)
    assert replica.get_info()["last_sync_mode"] == "graph"


def test_upgrade_after_a_first_start_with_an_unreadable_manifest(cluster: Cluster) -> None:
    primary = cluster.create_node()
    shutil.unpack_archive(DIRECTORIES_PATH / "version-2.zip", cluster.directory)
    (cluster.directory / "data").rename(primary.data_directory)
    failure_path = preload_failing_reads(cluster, [primary])
    failure_path.hardlink_to(find_file(primary, "checkpoint/manifest"))
    wait_for_log_line(primary.start(), "cannot load the checkpoint")
    primary.kill()
    failure_path.unlink()
    cluster.wait_for_primary([primary.start()])
    # A node that took its files for a backup would begin a new cluster.
    wait_for_log_line(primary, "new_cluster_id: None")
    assert "new_cluster_id: Some" not in primary.read_log()


@pytest.mark.parametrize(
    ("pattern", "shard_counts"),
    [*((pattern, (4, 2, 7)) for pattern in START_PATTERNS), (START_PATTERNS[0], (4, 2))],
)
def test_start_all_voters_while_one_has_an_unreadable_log_or_state(
    cluster: Cluster, pattern: str, shard_counts: tuple[int, ...]
) -> None:
    voter, *others = voters = cluster.start_voters(shard_counts)
    keys = StoredKeys(voter, key_count=200)
    wait_for_stored_leader([voter], cluster.wait_for_primary(voters))
    kill_nodes(voters)
    # A record of the primary's own, such as a calibration, can have reached no other voter.
    while read_synced_index(voter) > max(map(read_synced_index, others)):
        write_batch(cluster, [node.start() for node in voters], keys)
        wait_for_stored_leader([voter], cluster.wait_for_primary(voters))
        kill_nodes(voters)
    preload_failing_reads(cluster, [voter]).hardlink_to(find_file(voter, pattern))

    for node in [*others, voter]:
        node.start()

    write_batch(cluster, voters, keys)
    for node in voters:
        keys.check_node(node)
        wait_until_voting(node)


@pytest.mark.parametrize("pattern", START_PATTERNS[1:])
def test_start_a_lone_primary_with_an_unreadable_status_or_state(
    cluster: Cluster, primary: Node, pattern: str
) -> None:
    keys = StoredKeys(primary, key_count=200)
    primary.kill()
    preload_failing_reads(cluster, [primary]).hardlink_to(find_file(primary, pattern))

    keys.check_node(cluster.wait_for_primary([primary.start()]))


def test_keep_an_unreadable_log_whose_writes_an_old_and_a_lagging_voter_lack(
    cluster: Cluster,
) -> None:
    voter, lagging, old = voters = cluster.start_voters()
    keys = StoredKeys(voter, key_count=200)
    image = copy_stopped_directory(old)
    wait_until_voting(old.start())
    lagging.kill()
    for _ in range(20):
        write_batch(cluster, [voter, old], keys)
    kill_nodes(voters)
    lagging.start()
    old.start(data_dir=image)

    check_exit(cluster, voter).unlink()

    keys.check_node(voter.start())


@pytest.mark.parametrize("recovery", ["force", "empty voter"])
def test_return_to_the_own_files_if_the_primary_is_lost_before_it_sends_a_snapshot(
    cluster: Cluster, recovery: str
) -> None:
    nodes = [cluster.create_node(vector_storage="disk") for _ in range(3)]
    failure_path = preload_failing_reads(cluster, nodes)
    proxies = [cluster.create_proxy(node) for node in nodes]
    for node, proxy in zip(nodes, proxies, strict=True):
        proxy.refused_service = TRANSFER_SERVICE
        node.start(advertise=proxy.address, voters=",".join(proxy.address for proxy in proxies))
    primary, voter, other = voters = cluster.initialize_voters(nodes)
    keys = StoredKeys(primary, key_count=200)
    save_checkpoints(voters, keys)
    fail_stores([voter], lambda: failure_path.hardlink_to(find_file(voter, "checkpoint/*.vectors")))
    wait_for_log_line(voter, "catching up with the primary")
    other.kill()
    primary.kill()
    shutil.rmtree(primary.data_directory)

    failure_path.unlink()

    if recovery == "force":
        wait_until(lambda: try_force(voter), "FAILOVER FORCE")
    else:
        overwrite_bytes(find_file(other, MANIFEST_PATTERN), 0)
        for proxy in proxies:
            proxy.refused_service = None
        primary.start()
        other.start()
    keys.check_node(voter)
