"""A node deletes no file that may be the only copy of acknowledged writes."""

import os
import shutil
import socket
import stat
import subprocess
from pathlib import Path

import pytest
import redis
from stored_keys import StoredKeys, find_file, overwrite_bytes, pad_log
from vector_load import create_index, write_vectors
from volatile_disk import VolatileDisk

from harness import Cluster, Node, encode_vector, kill_nodes, require_program, wait_until


def wait_for_detail(node: Node, text: str) -> None:
    wait_until(lambda: text in node.get_info().get("detail", ""), f"{text!r} in the detail")


def start_replica_without_checkpoint(cluster: Cluster, primary: Node) -> tuple[Node, Path]:
    """Returns a synced replica, and the directory that makes its checkpoints fail."""
    primary.pause()
    replica = cluster.start_replica(primary)
    # No checkpoint can be written while the manifest's temporary name is a directory.
    obstacle = replica.data_directory / "checkpoint" / "manifest.new"
    obstacle.mkdir()
    primary.resume()
    wait_for_detail(replica, "the first checkpoint failed")
    return replica.wait_until_serving(primary.get_position()), obstacle


def test_keep_the_log_until_a_checkpoint_is_verified(cluster: Cluster, primary: Node) -> None:
    primary.restart(log_retention="32mb")
    keys = StoredKeys(cluster.wait_for_primary())
    while len(list(primary.data_directory.glob("log/*.segment"))) < 3:
        primary.execute("HSET", "padding", "value", os.urandom(1_000_000))
    primary.execute("SAVE")
    assert primary.terminate() == 0
    overwrite_bytes(find_file(primary, "checkpoint/*.vectors"), 4096)

    # This retention allows the purge that the checkpoint would justify if it were intact.
    keys.check_node(primary.start(log_retention="1mb"))
    keys.write_batches(cluster.wait_for_primary())
    keys.check_node(primary.restart())


def test_detect_damage_to_the_last_write_before_a_power_loss(cluster: Cluster) -> None:
    primary = cluster.create_node()
    disk = VolatileDisk(primary, keeps_names=True)
    cluster.wait_for_primary([primary.start()]).execute("HSET", "key", "field", "last-value")
    disk.cut_power()
    path = find_file(primary, "log/*.segment")
    overwrite_bytes(path, path.read_bytes().index(b"last-value"), 1)
    assert primary.spawn().wait_for_exit(10) != 0
    assert "is damaged" in primary.read_log()


@pytest.mark.parametrize("primary_disk", ["empty", "old"])
def test_keep_the_files_of_a_replica_that_cannot_load_them(
    cluster: Cluster, primary: Node, primary_disk: str
) -> None:
    keys = StoredKeys(primary)
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    replica.wait_until_serving(keys.get_position()).execute("SAVE")
    old_directory = primary.data_directory.with_name("old")
    assert primary.terminate() == 0
    shutil.copytree(primary.data_directory, old_directory)
    # Only the replica's log, and not its checkpoint, shows that the old disk lacks these writes.
    keys.write_batches(cluster.wait_for_primary([primary.start()]), 3)
    assert replica.wait_until_serving(keys.get_position()).terminate() == 0
    primary.kill()
    shutil.rmtree(primary.data_directory)
    if primary_disk == "old":
        old_directory.rename(primary.data_directory)
    cluster.wait_for_primary([primary.start()])
    path = find_file(replica, "checkpoint/*.documents")
    hidden_path = path.rename(old_directory.with_name("documents"))

    wait_for_detail(replica.start(), "this node keeps its data")

    primary.kill()
    replica.kill()
    hidden_path.rename(path)
    replica.start().wait_until_loaded().execute("FAILOVER", "FORCE")
    keys.check_node(replica)


def test_keep_the_files_of_a_replica_over_its_memory_limit_from_an_emptied_primary(
    cluster: Cluster, primary: Node
) -> None:
    keys = StoredKeys(primary)
    replica = cluster.start_replica(primary, max_memory="16mb").wait_for_all_vectors()
    replica.wait_until_serving(keys.get_position()).execute("SAVE")
    create_index(primary, "items")
    write_vectors(primary, "items", 30_000)
    wait_for_detail(replica, "--max-memory is")
    # An emptied primary waits while its replica answers.
    replica.pause()
    primary.kill()
    shutil.rmtree(primary.data_directory)
    cluster.wait_for_primary([primary.start()])

    replica.resume()

    wait_for_detail(replica, "this node keeps its data")
    primary.kill()
    replica.restart(max_memory=None).wait_until_loaded().execute("FAILOVER", "FORCE")
    keys.check_node(replica)


def test_keep_a_copy_in_disk_mode_whose_force_is_killed_once_it_has_written_uncommitted_vectors(
    cluster: Cluster,
) -> None:
    library_path, trigger_path = cluster.directory / "slow.so", cluster.directory / "trigger"
    source_path = Path(__file__).with_name("slow_fsync.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", str(library_path), str(source_path)]
    subprocess.run(command, check=True)
    voters = [cluster.create_node(vector_storage="disk", log_retention="64kb") for _ in range(3)]
    for voter in voters:
        voter.environment |= {"LD_PRELOAD": str(library_path), "TRIGGER_PATH": str(trigger_path)}
    survivor, *followers = cluster.start_group(voters)
    keys = StoredKeys(survivor, key_count=200)

    def read_vector_files() -> list[bytes]:
        paths = sorted(survivor.data_directory.glob("checkpoint/*.vectors"))
        return [path.read_bytes() for path in paths]

    def has_reused_slots() -> bool:
        keys.write_batches(survivor)
        return read_vector_files()[0][:saved_size] != saved_bytes

    survivor.execute("SAVE")
    saved_size = 4096 + 200 * 4 * keys.dimension
    saved_bytes = read_vector_files()[0][:saved_size]
    wait_until(has_reused_slots, "free slots inside the vector file")
    pad_log(survivor, 64 << 10)
    survivor.execute("SAVE")
    first_segment_pattern = f"log/*-{1:020}.segment"
    wait_until(lambda: not any(survivor.data_directory.glob(first_segment_pattern)), "a purge")
    transaction = survivor.connect().pipeline()
    for number, key in enumerate(keys.keys[:50]):
        vector = encode_vector([number] * keys.dimension)
        keys.writes.append((None, key, vector))
        transaction.hset(key, "v", vector)
    for follower in followers:
        follower.pause()
    with pytest.raises(redis.ResponseError, match="TIMEOUT"):
        transaction.execute()
    kill_nodes(followers)
    vector_files = read_vector_files()
    trigger_path.touch()

    with socket.create_connection(("127.0.0.1", survivor.port)) as connection:
        connection.sendall(b"FAILOVER FORCE\r\n")
        wait_until(lambda: read_vector_files() != vector_files, "the uncommitted vectors")
        survivor.kill()

    trigger_path.unlink()
    survivor.start().wait_until_loaded().execute("FAILOVER", "FORCE")
    keys.check_node(survivor)


def test_keep_the_writes_of_a_replica_that_is_forced_right_after_its_sync(
    cluster: Cluster, primary: Node
) -> None:
    keys = StoredKeys(primary)
    replica, obstacle = start_replica_without_checkpoint(cluster, primary)
    primary.kill()
    wait_for_detail(replica, "no primary is reachable")
    obstacle.rmdir()

    replica.execute("FAILOVER", "FORCE")

    keys.write_batches(cluster.wait_for_primary([replica]))
    keys.check_node(replica.restart(), keys.get_position())


def test_refuse_to_force_a_replica_without_a_data_directory(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary, data_dir=None).wait_for_all_vectors()
    primary.kill()
    wait_for_detail(replica, "no primary is reachable")
    with pytest.raises(redis.ResponseError, match="--data-dir"):
        replica.execute("FAILOVER", "FORCE")


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_refuse_to_force_a_copy_that_fails_its_verification(
    cluster: Cluster, vector_storage: str
) -> None:
    intact, damaged = cluster.start_voters((4, 2), vector_storage=vector_storage)
    keys = StoredKeys(intact)
    damaged.wait_until_serving(keys.get_position()).execute("SAVE")
    intact.kill()
    damaged.kill()
    overwrite_bytes(find_file(damaged, "checkpoint/*.vectors"), 4096)

    with pytest.raises(redis.ResponseError, match="digest"):
        damaged.start().wait_until_loaded().execute("FAILOVER", "FORCE")

    keys.check_node(intact.start())
    keys.check_node(damaged)


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_force_a_voter_that_lost_power_under_writes(cluster: Cluster, vector_storage: str) -> None:
    voters = [cluster.create_node(vector_storage=vector_storage) for _ in range(2)]
    disks = {voter: VolatileDisk(voter, keeps_names=False) for voter in voters}
    primary, follower = cluster.start_group(voters)
    keys = StoredKeys(primary, key_count=200)
    with keys.write_in_background(primary):
        follower.execute("SAVE")
        keys.wait_for_writes(20)
        primary.kill()
        disks[follower].cut_power()

    follower.start().wait_until_loaded().execute("FAILOVER", "FORCE")

    keys.check_node(follower)


def test_report_voting_only_on_a_voter_that_serves(cluster: Cluster) -> None:
    primary, follower, _ = cluster.start_voters()
    keys = StoredKeys(primary)
    follower.wait_until_serving(keys.get_position()).execute("SAVE")
    assert follower.terminate() == 0
    # The follower joins the group with its log, and then fetches or rebuilds the links.
    overwrite_bytes(find_file(follower, "checkpoint/*.links"), 1000)
    follower.start()

    def find_voting_info() -> dict[str, str] | None:
        infos = (follower.get_info() for _ in range(1000))
        return next((info for info in infos if info["voter_state"] == "voting"), None)

    assert wait_until(find_voting_info, "a voting follower")["state"] == "serving"


def test_deny_other_users_access_to_every_file(cluster: Cluster) -> None:
    primary = cluster.create_node(vector_storage="disk")
    primary.command_prefix = ["sh", "-c", 'umask 0; exec "$@"', "sh"]
    StoredKeys(cluster.wait_for_primary([primary.start()]), key_count=100)
    primary.execute("SAVE")
    primary.execute("BACKUP", "nightly")
    for path in [primary.data_directory, *primary.data_directory.rglob("*")]:
        assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0, path


def test_repair_a_lone_primary_that_finds_a_damaged_vector_while_it_serves(
    cluster: Cluster,
) -> None:
    primary = cluster.start_primary(vector_storage="disk")
    keys = StoredKeys(primary)
    primary.execute("SAVE")
    overwrite_bytes(find_file(primary, "checkpoint/*.vectors"), 4096)
    # The backup reads every vector, but the recall calibration may find the damage first.
    try:
        primary.execute("BACKUP", "nightly")
        outcome = "OK"
    except (redis.ResponseError, redis.BusyLoadingError) as error:
        outcome = str(error)
    assert "checksum" in outcome or "the local data is unusable" in primary.read_log()

    wait_until(lambda: "replaying the whole log" in primary.read_log(), "a replay")
    keys.write_batches(cluster.wait_for_primary())
    keys.check_node(primary)
    keys.check_node(primary.restart())


def test_refuse_a_lone_primary_whose_log_is_older_than_its_checkpoint(
    cluster: Cluster, primary: Node
) -> None:
    log_directory = primary.data_directory / "log"
    old_directory = primary.data_directory.with_name("old")
    assert primary.terminate() == 0
    shutil.copytree(log_directory, old_directory)
    cluster.wait_for_primary([primary.start()]).execute("HSET", "key", "field", "value")
    primary.execute("SAVE")
    assert primary.terminate() == 0
    shutil.rmtree(log_directory)
    old_directory.rename(log_directory)
    assert primary.spawn().wait_for_exit(10) != 0
    assert "the log is damaged" in primary.read_log()


def test_resume_after_a_clean_stop_during_the_first_checkpoint(
    cluster: Cluster, primary: Node
) -> None:
    keys = StoredKeys(primary)
    replica, obstacle = start_replica_without_checkpoint(cluster, primary)
    obstacle.rmdir()
    assert replica.terminate() == 0
    keys.check_node(replica.start())
    assert replica.get_info()["last_sync_mode"] == "resume"


@pytest.mark.parametrize(
    "fault", ["damaged log", "missing log", "damaged checkpoint", "damaged checkpoint, no follower"]
)
def test_treat_the_only_voter_as_a_lone_primary_whatever_its_flags(
    cluster: Cluster, fault: str
) -> None:
    primary, follower = cluster.start_voters((4, 2))
    primary.execute("VOTER", "REMOVE", "127.0.0.1", follower.port)
    follower.kill()
    keys = StoredKeys(primary, key_count=200)
    primary.execute("SAVE")
    assert primary.terminate() == 0
    if fault == "damaged checkpoint":
        overwrite_bytes(find_file(primary, "checkpoint/manifest"), 20)
        # The primary waits for an answer from the address in its flag, which has none of the keys.
        follower.start()
        keys.check_node(primary.start())
    elif fault == "damaged checkpoint, no follower":
        overwrite_bytes(find_file(primary, "checkpoint/manifest"), 20)
        # It waits for the silent address in its flag, and recovers from its own log alone.
        primary.start().wait_for_detail("--voters names").execute("FAILOVER", "FORCE")
        keys.check_node(primary)
    elif fault == "damaged log":
        overwrite_bytes(find_file(primary, "log/*.segment"), 4096)
        assert primary.spawn().wait_for_exit(10) != 0
    else:
        shutil.rmtree(primary.data_directory / "log")
        for _ in range(5):
            wait_for_detail(primary.restart(), "the log holds 1..=0")


def test_resume_after_a_kill_as_soon_as_all_vectors_have_arrived(
    cluster: Cluster, primary: Node
) -> None:
    StoredKeys(primary)

    def kill_new_replica() -> Node | None:
        replica = cluster.start_replica(primary).wait_for_all_vectors()
        replica.kill()
        # Without a primary, a node reports all vectors before its checkpoint.
        return None if "lost the primary" in replica.read_log() else replica

    replica = wait_until(kill_new_replica, "a sync without a loss of the primary")
    assert replica.start().wait_until_serving().get_info()["last_sync_mode"] == "resume"


def test_force_a_voter_whose_log_status_is_invalid(cluster: Cluster) -> None:
    primary, follower = cluster.start_voters((4, 2), vector_storage="disk")
    keys = StoredKeys(primary, key_count=200)
    follower.wait_until_serving(keys.get_position()).execute("SAVE")
    vector_path = find_file(follower, "checkpoint/*.vectors")
    saved_bytes = vector_path.read_bytes()[: 4096 + 200 * 4 * keys.dimension]

    def has_reused_slots() -> bool:
        keys.write_batches(primary)
        return not vector_path.read_bytes().startswith(saved_bytes)

    wait_until(has_reused_slots, "a vector file that is newer than its checkpoint")
    primary.kill()
    follower.kill()
    overwrite_bytes(follower.data_directory / "log" / "status", 20, 4)
    assert follower.start().wait_until_loaded().terminate() == 0

    follower.start().wait_until_loaded().execute("FAILOVER", "FORCE")

    keys.check_node(follower)


def is_serving_or_diverged(node: Node) -> bool:
    info = node.get_info()
    return info["state"] == "serving" or "lacks entries" in info.get("detail", "")


@pytest.mark.parametrize("pattern", ["log/*.segment", "checkpoint/*.vectors"])
def test_commit_no_entry_in_a_force_that_damage_prevents(cluster: Cluster, pattern: str) -> None:
    damaged, *others = voters = cluster.start_voters(log_retention="64kb", vector_storage="disk")
    keys = StoredKeys(damaged, key_count=200)
    for voter in voters:
        voter.wait_until_serving(keys.get_position()).execute("SAVE")
    for number in range(3):
        damaged.execute("HSET", number, "field", bytes(40_000))
    for voter in others:
        voter.pause()
    with pytest.raises(redis.ResponseError):
        damaged.execute("HSET", "uncommitted", "field", "value")
    kill_nodes(voters)
    # An empty voter lets the others resume without the uncommitted entry.
    image = damaged.data_directory.rename(cluster.directory / "image")
    for voter in voters:
        voter.start()
    cluster.wait_for_primary([voter.wait_until_serving() for voter in voters])
    wait_until(lambda: damaged.get_info()["voter_state"] == "voting", "a third voter")
    damaged.kill()
    for voter in others:
        voter.pause()
    shutil.rmtree(damaged.data_directory)
    image.rename(damaged.data_directory)
    overwrite_bytes(damaged.data_directory / "log" / "status", 20, 4)
    paths = sorted(damaged.data_directory.glob(pattern))
    # In the last segment, damage would pass for a torn write.
    overwrite_bytes(paths[-2] if len(paths) > 1 else paths[0], 30_000)
    with pytest.raises(redis.ResponseError):
        damaged.start().wait_until_loaded().execute("FAILOVER", "FORCE", "DISCARD")

    for voter in others:
        voter.resume()

    wait_until(lambda: is_serving_or_diverged(damaged), "a decision of the damaged voter")
    assert damaged.execute("EXISTS", 0, 1, 2, "uncommitted") == 3


def test_report_no_damage_after_an_interrupted_sync(cluster: Cluster, primary: Node) -> None:
    keys = StoredKeys(primary, key_count=200)
    replica, obstacle = start_replica_without_checkpoint(cluster, primary)
    replica.kill()
    obstacle.rmdir()
    keys.check_node(replica.start())
    assert replica.get_info()["last_sync_mode"] == "graph"
    assert "unusable" not in replica.read_log()
