"""A data directory on a small file system that fills up."""

import errno
import itertools
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from stored_keys import StoredKeys
from vector_load import DIMENSION, create_index, delete_keys, write_vectors

from harness import Cluster, Node, require_program, skip_test, wait_for_convergence, wait_until
from harness.catalog import Catalog, count_syncs
from harness.search import execute_commands

WRITE_BUFFER_BYTES = 64 << 20
BATCH_BYTES = 8 << 20


@pytest.fixture
def small_disk(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Path]:
    """A tmpfs, by default of 320 MiB.

    It is mounted in a child process's namespace, so it needs no privilege.
    """
    mount_point = tmp_path / "small-disk"
    mount_point.mkdir()
    size = getattr(request, "param", "320m")
    script = f'mount -t tmpfs -o size={size} tmpfs "$0" && echo mounted && exec cat'
    command = [require_program("unshare"), "-Urm", "sh", "-c", script, str(mount_point)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout is not None
        if not holder.stdout.readline():
            skip_test("a tmpfs cannot be mounted in a user namespace")
        yield Path(f"/proc/{holder.pid}/root{mount_point}")


def fill_disk(directory: Path, free_bytes: int = 0) -> Path:
    """Takes all free space but `free_bytes`, and returns the file that holds it."""
    path = directory / "filler"
    with path.open("ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        file.truncate(file.seek(0, 2) - free_bytes)
    return path


def write_until_log_fails(keys: StoredKeys, primary: Node, full_node: Node) -> None:
    def has_log_failed() -> bool:
        keys.write_batches(primary, 10)
        return "No space left" in full_node.get_info().get("detail", "")

    wait_until(has_log_failed, "a failed log")


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_refuse_writes_and_keep_searching_until_space_returns(
    small_disk: Path, cluster: Cluster, vector_storage: str
) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data", vector_storage=vector_storage)
    keys = StoredKeys(primary)
    primary.execute("SAVE")
    keys.write_batches(primary, 10)
    filler_path = fill_disk(small_disk)
    with pytest.raises(redis.OutOfMemoryError, match="disk"):
        keys.write_batches(primary)
    with pytest.raises(redis.ResponseError, match="No space left"):
        primary.execute("SAVE")
    with pytest.raises(redis.ResponseError, match="free disk space"):
        primary.execute("BACKUP", "full")
    keys.check_node(primary)

    filler_path.unlink()
    keys.write_batches(primary, 10)
    keys.check_node(primary.restart())


@pytest.mark.parametrize("command", ["DEL", "FLUSHALL"])
def test_free_space_by_deleting_data(small_disk: Path, cluster: Cluster, command: str) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data", log_retention="1mb")
    keys = [f"large:{number}" for number in range(40)]
    for key in keys:
        primary.execute("HSET", key, "value", os.urandom(1 << 20))
    primary.execute("SAVE")
    # The node gives up its spare log segments first, which must not count as freed by the deletes.
    fill_disk(small_disk)
    wait_until(lambda: len(list(small_disk.glob("data/log/*"))) < 5, "a purged log")
    # The reserve is 128 MiB, and 40 MiB for the next checkpoint.
    fill_disk(small_disk, free_bytes=100 << 20)
    with pytest.raises(redis.OutOfMemoryError, match="disk"):
        primary.execute("HSET", "new", "field", "value")
    with pytest.raises(redis.OutOfMemoryError, match="disk"):
        primary.connect().pipeline().delete(keys[0]).hset("new", "field", "value").execute()
    assert primary.execute("DBSIZE") == len(keys)

    primary.execute(command, *(keys if command == "DEL" else []))
    wait_until(lambda: primary.get_info("persistence")["disk_available_bytes"] != "0", "space")
    primary.execute("HSET", "new", "field", "value")
    assert primary.restart().wait_until_serving().execute("KEYS", "*") == [b"new"]


def write_across_checkpoints(node: Node, prefix: str, min_count: int) -> list[str]:
    """Retries after OOM, which lasts while the log waits for a checkpoint."""
    keys: list[str] = []
    attempts = itertools.count()

    def write_more() -> bool:
        keys.extend(write_vectors(node, f"{prefix}:{next(attempts)}", min_count - len(keys)))
        return len(keys) == min_count

    wait_until(write_more, f"{min_count} accepted writes")
    return keys


def fill_with_vectors(node: Node, prefix: str) -> list[str]:
    """Writes until not even a checkpoint makes room."""
    keys: list[str] = []
    while new_keys := write_vectors(node, f"{prefix}:full{len(keys)}", 1_000_000):
        keys += new_keys
        node.execute("SAVE")
        node.execute("SAVE")
    return keys


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
@pytest.mark.parametrize("removal", ["alternate keys", "all keys", "index"])
def test_write_again_after_vectors_filled_the_disk(
    small_disk: Path, cluster: Cluster, vector_storage: str, removal: str
) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data", vector_storage=vector_storage)
    create_index(primary, "old")
    create_index(primary, "new")
    keys = fill_with_vectors(primary, "old")
    # Whatever the log gave back meanwhile must not count as freed by the removal.
    fill_disk(small_disk, free_bytes=120 << 20)
    if removal == "index":
        primary.execute("FT.DROPINDEX", "old", "DD")
    else:
        delete_keys(primary, keys[:: 2 if removal == "alternate keys" else 1])
    primary.restart()
    prefix = "old" if removal == "alternate keys" else "new"
    write_across_checkpoints(cluster.wait_for_primary(), prefix, len(keys) // 3)
    key_count = primary.execute("DBSIZE")
    assert primary.restart().wait_until_serving().execute("DBSIZE") == key_count


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_write_again_after_scattered_deletes_of_payload(
    small_disk: Path, cluster: Cluster, vector_storage: str
) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data", vector_storage=vector_storage)
    keys = write_across_checkpoints(primary, "old", 40_000)
    # The node gives up its log as the disk fills.
    for _ in range(4):
        fill_disk(small_disk, free_bytes=56 << 20)
        primary.execute("SAVE")
        primary.execute("SAVE")
    delete_keys(primary, [key for index, key in enumerate(keys) if index % 5])
    write_across_checkpoints(primary, "new", 1000)


def test_keep_the_data_of_a_full_replica_when_an_index_is_created(
    small_disk: Path, cluster: Cluster, primary: Node
) -> None:
    primary.execute("HSET", "kept", "field", "value")
    replica = cluster.start_replica(primary, data_dir=small_disk / "data", vector_storage="disk")
    replica.wait_until_serving().execute("SAVE")
    # This write makes the log allocate the space for the next ones.
    primary.execute("HSET", "kept", "field", "new")
    replica.wait_until_serving(primary.get_position()).execute("SAVE")
    filler_path = fill_disk(small_disk)
    create_index(primary, "items")
    keys = write_vectors(primary, "items", 10)
    wait_until(lambda: "No space left" in replica.get_info().get("detail", ""), "a full disk")
    replica.wait_until_serving(primary.get_position())
    assert replica.execute("HGET", "kept", "field") == b"new"
    assert replica.execute("HGET", keys[9], "v") == primary.execute("HGET", keys[9], "v")

    filler_path.unlink()
    wait_until(lambda: not replica.get_info().get("detail"), "flushed vectors")
    wait_for_convergence([primary, replica.restart().wait_until_serving()])
    assert replica.read_log().count("fetching a snapshot") == 1


def test_stop_applying_when_the_write_buffer_of_a_replica_is_full(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary, vector_storage="disk").wait_until_serving()
    # The log can be written, but no vector file can be created.
    directory = replica.data_directory / "vectors"
    directory.rmdir()
    create_index(primary, "items")
    vector_bytes = 4 * DIMENSION
    write_vectors(primary, "items", 2 * WRITE_BUFFER_BYTES // vector_bytes)
    wait_until(lambda: replica.execute("DBSIZE") * vector_bytes > 0.9 * WRITE_BUFFER_BYTES, "apply")
    time.sleep(1)
    # The batch that fills the buffer is applied whole.
    assert replica.execute("DBSIZE") * vector_bytes <= WRITE_BUFFER_BYTES + BATCH_BYTES

    directory.mkdir()
    wait_for_convergence([primary, replica])


def test_restart_and_serve_reads_on_an_almost_full_disk(small_disk: Path, cluster: Cluster) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data")
    keys = StoredKeys(primary)
    primary.kill()
    fill_disk(small_disk, free_bytes=16 << 20)
    keys.check_node(primary.start())
    with pytest.raises(redis.OutOfMemoryError, match="disk"):
        keys.write_batches(cluster.wait_for_primary())


@pytest.mark.parametrize("restarts_full_voter", [False, True])
def test_acknowledge_nothing_that_only_a_full_follower_could_hold(
    small_disk: Path, cluster: Cluster, restarts_full_voter: bool
) -> None:
    full_voter = cluster.create_node(data_dir=small_disk / "data")
    voters = [full_voter, cluster.create_node(), cluster.create_node()]
    if cluster.start_group(voters)[0] is full_voter:
        full_voter.execute("FAILOVER")
    primary = cluster.wait_for_primary(voters[1:])
    follower = next(voter for voter in voters[1:] if voter is not primary)
    keys = StoredKeys(primary)
    filler_path = fill_disk(small_disk)
    write_until_log_fails(keys, primary, full_voter)
    follower.kill()
    with pytest.raises(redis.ResponseError):
        keys.write_batches(primary)

    filler_path.unlink()
    if restarts_full_voter:
        full_voter.restart()
    follower.start()
    for voter in voters:
        keys.check_node(voter)
    wait_for_convergence(voters)


def test_resume_a_replica_whose_log_failed_once_space_returns(
    small_disk: Path, cluster: Cluster, primary: Node
) -> None:
    keys = StoredKeys(primary)
    replica = cluster.start_replica(primary, data_dir=small_disk / "data").wait_for_all_vectors()
    replica.execute("SAVE")
    filler_path = fill_disk(small_disk)
    write_until_log_fails(keys, primary, replica)
    assert replica.get_info().get("log_rank", "absent").strip("0-")
    keys.write_batches(primary, 10)

    filler_path.unlink()
    keys.check_node(replica)
    assert replica.read_log().count("fetching a snapshot") == 1
    keys.check_node(replica.restart())
    assert replica.get_info()["last_sync_mode"] == "resume"


def test_keep_the_data_of_a_full_replica_that_cannot_store_a_snapshot(
    small_disk: Path, cluster: Cluster
) -> None:
    primary = cluster.start_primary(log_retention="256kb")
    keys = StoredKeys(primary)
    replica = cluster.start_replica(primary, data_dir=small_disk / "data")
    replica.wait_for_all_vectors().execute("SAVE")
    filler_path = fill_disk(small_disk)
    write_until_log_fails(keys, primary, replica)
    wait_until(
        lambda: "a snapshot needs" in replica.get_info().get("detail", ""), "a refused snapshot"
    )
    keys.check_node(replica, replica.get_position())
    assert (small_disk / "data/checkpoint/manifest").exists()

    filler_path.unlink()
    keys.check_node(replica)


def test_sync_a_replica_again_once_the_data_fit_its_disk(
    small_disk: Path, cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary, data_dir=small_disk / "data").wait_until_serving()
    numbers = itertools.count()

    def has_log_failed() -> bool:
        primary.execute("HSET", f"large:{next(numbers)}", "value", os.urandom(4 << 20))
        return "the log has failed" in replica.read_log()

    fill_disk(small_disk, free_bytes=160 << 20)
    wait_until(has_log_failed, "a failed log")
    primary.execute("FLUSHALL")
    primary.execute("HSET", "new", "field", "value")
    replica.wait_until_serving(primary.get_position())
    assert wait_until(lambda: replica.execute("KEYS", "*"), "a read") == [b"new"]


def test_keep_the_reserve_of_a_follower_that_the_quorum_needs(
    small_disk: Path, cluster: Cluster
) -> None:
    follower, primary = cluster.create_node(data_dir=small_disk / "data"), cluster.create_node()
    if cluster.start_group([follower, primary])[0] is follower:
        follower.execute("FAILOVER")
    cluster.wait_for_primary([primary]).execute("HSET", "key", "field", "value")

    def is_write_accepted() -> bool:
        try:
            primary.execute("HSET", "probe", "field", "value")
        except redis.OutOfMemoryError as error:
            return f"the disk of the voter {follower.address}" not in str(error)
        return True

    filler_path = fill_disk(small_disk, free_bytes=100 << 20)
    wait_until(lambda: not is_write_accepted(), "a refused write")
    assert primary.execute("DEL", "key") == 1
    filler_path.unlink()
    wait_until(is_write_accepted, "an accepted write")


def test_purge_the_retained_log_to_start_on_a_full_disk(small_disk: Path, cluster: Cluster) -> None:
    primary = cluster.start_primary(log_retention="160mb")
    for _ in range(100):
        primary.execute("HSET", "key", "value", os.urandom(1 << 20))
    primary.execute("SAVE")
    assert primary.terminate() == 0
    shutil.copytree(primary.data_directory, small_disk / "data")
    # Without this, the start would gain space by truncating the last segment to its entries.
    with max(small_disk.glob("data/log/*.segment")).open("r+b") as file:
        file.truncate(len(file.read().rstrip(b"\0")) + 64)
    fill_disk(small_disk)
    primary.start(data_dir=small_disk / "data")
    assert primary.wait_until_serving().execute("DBSIZE") == 1


def test_sync_a_voter_again_once_the_data_fit_its_disk(small_disk: Path, cluster: Cluster) -> None:
    full_voter = cluster.create_node(data_dir=small_disk / "data")
    voters = [full_voter, cluster.create_node(), cluster.create_node()]
    if cluster.start_group(voters)[0] is full_voter:
        full_voter.execute("FAILOVER")
    primary = cluster.wait_for_primary(voters[1:])
    numbers = itertools.count()

    def has_log_failed() -> bool:
        primary.execute("HSET", f"large:{next(numbers)}", "value", os.urandom(4 << 20))
        return "the log has failed" in full_voter.read_log()

    fill_disk(small_disk, free_bytes=160 << 20)
    wait_until(has_log_failed, "a failed log")
    primary.execute("FLUSHALL")
    full_voter.wait_until_serving(primary.get_position())
    assert wait_until(lambda: [full_voter.execute("DBSIZE")], "a read") == [0]
    wait_until(lambda: full_voter.get_info()["voter_state"] == "voting", "a voting follower")


def test_check_the_space_of_the_file_system_that_holds_the_backups(
    small_disk: Path, primary: Node
) -> None:
    StoredKeys(primary)
    (primary.data_directory / "backups").symlink_to(small_disk)
    primary.execute("BACKUP", "first")
    fill_disk(small_disk, free_bytes=100_000)
    with pytest.raises(redis.ResponseError, match="free disk space"):
        primary.execute("BACKUP", "second")
    assert sorted(path.name for path in small_disk.iterdir()) == ["filler", "first"]


def test_keep_abandoned_writes_on_a_full_disk_until_space_returns(
    small_disk: Path, cluster: Cluster, primary: Node
) -> None:
    forced = cluster.start_replica(primary).wait_until_serving()
    forced.execute("SAVE")
    assert forced.terminate() == 0
    replica = cluster.start_replica(primary, forced, data_dir=small_disk / "data")
    keys = StoredKeys(primary)
    replica.wait_for_all_vectors().wait_until_serving(keys.get_position()).execute("SAVE")
    saved_position = keys.get_position()
    filler_path = fill_disk(small_disk)
    write_until_log_fails(keys, primary, replica)
    primary.kill()
    forced.start().wait_until_loaded().execute("FAILOVER", "FORCE", "DISCARD")
    wait_until(
        lambda: "kept in abandoned/" in replica.get_info().get("detail", ""), "a refused snapshot"
    )

    filler_path.unlink()
    wait_for_convergence([forced, replica])
    [abandoned_directory] = small_disk.glob("data/abandoned/*")
    restored = cluster.create_node()
    shutil.copytree(abandoned_directory, restored.data_directory)
    assert restored.start().wait_until_serving().get_position() >= saved_position
    assert restored.execute("DBSIZE") > 0


KEPT_FOR_RESTART = pytest.mark.xfail(
    reason="the last 13 MiB are kept for the entries of a restart",
    strict=True,
    raises=redis.OutOfMemoryError,
)


@pytest.mark.parametrize("free_mib", [16, pytest.param(4, marks=KEPT_FOR_RESTART)])
def test_delete_after_another_program_has_taken_the_reserve(
    small_disk: Path, cluster: Cluster, free_mib: int
) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data")
    primary.execute("HSET", "key", "field", "value")
    fill_disk(small_disk, free_mib << 20)
    assert primary.execute("DEL", "key") == 1


def test_free_the_disk_by_a_flush_in_its_last_space(small_disk: Path, cluster: Cluster) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data")
    StoredKeys(primary)
    primary.execute("SAVE")
    fill_disk(small_disk, 3 << 20)
    primary.execute("FLUSHALL")
    primary.execute("SAVE")
    assert primary.restart().wait_until_serving().execute("DBSIZE") == 0


def test_lead_in_the_last_space_of_a_disk_despite_background_work(
    small_disk: Path, cluster: Cluster
) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data")
    keys = [str(number) for number in range(15_000)]
    execute_commands(primary, (("HSET", key, "text", os.urandom(1000).hex()) for key in keys))
    primary.execute("SAVE")
    # This leaves a sparse payload table, whose compaction takes several steps of 8 MiB.
    primary.execute("DEL", *(key for key in keys if int(key) % 3))
    primary.kill()
    fill_disk(small_disk, 4 << 20)
    primary.start()
    assert cluster.wait_for_primary().execute("DBSIZE") == len(keys) // 3
    primary.execute("FLUSHALL")
    assert primary.execute("DBSIZE") == 0


def test_lead_below_the_reserve_despite_a_backfill_of_large_documents(
    small_disk: Path, cluster: Cluster
) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data", log_retention="1mb")
    for number in range(2):
        primary.execute("HSET", number, "text", os.urandom(12 << 20).hex())
    # The memory limit pauses the backfill until the next restart.
    primary.kill()
    primary.start(max_memory="56mb")
    cluster.wait_for_primary().execute("FT.CREATE", "index", "SCHEMA", "text", "TEXT")
    primary.execute("SAVE")
    primary.kill()
    fill_disk(small_disk, 20 << 20)
    # This start removes the retained log, so that the next one frees nothing.
    primary.start().wait_until_serving()
    primary.kill()
    fill_disk(small_disk, 20 << 20)
    primary.start(max_memory="1gb")
    cluster.wait_for_primary().execute("FLUSHALL")
    assert primary.execute("DBSIZE") == 0


@pytest.mark.parametrize("small_disk", ["0"], indirect=True)
def test_save_on_a_replica_whose_file_system_reports_no_blocks(
    small_disk: Path, cluster: Cluster, primary: Node
) -> None:
    primary.execute("HSET", "key", "field", "value")
    replica = cluster.start_replica(primary, data_dir=small_disk / "data").wait_until_serving()
    assert replica.execute("SAVE")


def test_flush_after_a_delete_has_reached_the_last_space(
    small_disk: Path, cluster: Cluster
) -> None:
    primary = cluster.start_primary(data_dir=small_disk / "data")
    keys = [f"{number:0100}" for number in range(30_000)]
    execute_commands(primary, (("HSET", key, "field", 1) for key in ["kept", *keys]))
    primary.execute("SAVE")
    fill_disk(small_disk, 13 << 20)
    assert primary.execute("DEL", *keys) == len(keys)
    primary.execute("FLUSHALL")
    assert primary.execute("DBSIZE") == 0


@pytest.mark.parametrize("is_voter", [False, True])
def test_catch_up_on_more_log_than_the_disk_can_hold_beside_a_checkpoint(
    small_disk: Path, cluster: Cluster, is_voter: bool
) -> None:
    node = cluster.create_node(data_dir=small_disk / "data", log_retention="1mb")
    others = [cluster.create_node(log_retention="1gb") for _ in range(1 + is_voter)]
    if is_voter:
        if cluster.start_group([node, *others])[0] is node:
            node.execute("FAILOVER")
        primary = cluster.wait_for_primary(others)
    else:
        primary = others[0].start().wait_until_serving()
        node.start(replica_of=primary.address)
    # Indexed values are in the sections, which each checkpoint writes anew.
    primary.execute("FT.CREATE", "index", "SCHEMA", "value", "TAG")

    def write_values(count: int) -> None:
        for number in range(count):
            primary.execute("HSET", number % 40, "value", os.urandom(1 << 19).hex())

    write_values(40)
    node.wait_until_serving(primary.get_position()).execute("SAVE")
    node.kill()
    write_values(200)
    fill_disk(small_disk, free_bytes=160 << 20)
    node.start().wait_until_serving(primary.get_position()).execute("SAVE")
    assert node.read_log().count("fetching a snapshot") == (not is_voter)
    wait_for_convergence([node, *others])


def test_purge_the_log_before_the_first_checkpoint_only_on_a_low_disk(
    small_disk: Path, cluster: Cluster, primary: Node
) -> None:
    """Until then it is a replica's only copy of writes that a force may abandon."""
    Catalog(primary, 30_000, 128)
    flags = {"failpoints": "second-stage", "log_retention": "1mb"}
    replica = cluster.start_replica(primary, **flags)
    low_replica = cluster.start_replica(primary, data_dir=small_disk / "data", **flags)
    for node in (replica, low_replica):
        assert node.wait_until_serving().get_local_vector_percent() < 99
    # A disk is low with under 256 MiB to spare.
    fill_disk(small_disk, 250 << 20)
    for _ in range(128):
        primary.execute("HSET", "large", "text", os.urandom(1 << 18))

    def get_log_bytes(node: Node) -> int:
        node.wait_until_serving(primary.get_position())
        return int(node.get_info("persistence")["log_bytes"])

    wait_until(lambda: get_log_bytes(low_replica) < 16 << 20, "a purged log")
    assert count_syncs(low_replica) == 1
    assert get_log_bytes(replica) >= 16 << 20
