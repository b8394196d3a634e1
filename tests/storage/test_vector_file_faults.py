"""Vector files that are damaged while a node runs, and files that cannot be read."""

import os
import subprocess
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest
import redis
from stored_keys import StoredKeys, find_file, overwrite_bytes, pad_log

from harness import Cluster, Node, require_program, wait_until


def preload_failing_reads(cluster: Cluster, nodes: list[Node]) -> Path:
    """Returns the path whose existence makes reads fail, from the next start of `nodes` on."""
    library_path, failure_path = cluster.directory / "failing_read.so", cluster.directory / "fail"
    source_path = Path(__file__).with_name("failing_read.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", str(library_path), str(source_path)]
    subprocess.run(command, check=True)
    for node in nodes:
        node.environment |= {"LD_PRELOAD": str(library_path), "FAILURE_PATH": str(failure_path)}
    return failure_path


def save_and_purge_log(primary: Node) -> None:
    pad_log(primary, 64 << 10)
    [first_segment_path] = primary.data_directory.glob(f"log/*-{1:020}.segment")
    primary.execute("SAVE")
    wait_until(lambda: not first_segment_path.exists(), "a purged log")


@pytest.mark.parametrize("fault", ["overwritten", "truncated"])
def test_repair_the_vector_file_from_memory_on_save(cluster: Cluster, fault: str) -> None:
    primary = cluster.start_primary(log_retention="64kb")
    keys = StoredKeys(primary)
    save_and_purge_log(primary)
    path = find_file(primary, "checkpoint/*.vectors")
    if fault == "overwritten":
        overwrite_bytes(path, 4096, 64 << 10)
    else:
        os.truncate(path, 10_000)
    primary.execute("SAVE")
    keys.check_node(primary.restart())


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_purge_a_complete_log_only_for_an_intact_vector_file(
    cluster: Cluster, vector_storage: str
) -> None:
    primary = cluster.start_primary(vector_storage=vector_storage, log_retention="8mb")
    keys = StoredKeys(primary, key_count=200)
    [first_segment_path] = primary.data_directory.glob("log/*.segment")
    primary.execute("SAVE")
    overwrite_bytes(find_file(primary, "checkpoint/*.vectors"), 4096)

    def has_purged_log() -> bool:
        # The node refuses both commands while it replays the log.
        with suppress(redis.ResponseError):
            primary.execute("HSET", "padding", "value", os.urandom(1 << 20))
            primary.execute("SAVE")
        return not first_segment_path.exists()

    wait_until(has_purged_log, "a purged log")
    wait_until(lambda: primary.execute("SAVE"), "a checkpoint")
    keys.check_node(primary.restart())


@pytest.mark.parametrize("is_log_purged", [False, True])
def test_serve_again_once_reads_succeed(cluster: Cluster, is_log_purged: bool) -> None:
    retention = "64kb" if is_log_purged else "1gb"
    primary = cluster.create_node(vector_storage="disk", log_retention=retention)
    failure_path = preload_failing_reads(cluster, [primary])
    keys = StoredKeys(cluster.wait_for_primary([primary.start()]))
    if is_log_purged:
        save_and_purge_log(primary)
    else:
        primary.execute("SAVE")

    failure_path.touch()
    with pytest.raises((redis.ResponseError, redis.BusyLoadingError)):
        primary.execute("BACKUP", "nightly")
    wait_until(lambda: "cannot load the checkpoint" in primary.read_log(), "a failed reload")
    failure_path.unlink()

    keys.write_batches(cluster.wait_for_primary())
    keys.check_node(primary)


EXITS_AT_START = pytest.mark.xfail(reason="a read error may be transient", strict=False)


@pytest.mark.parametrize(
    "pattern",
    [
        "checkpoint/manifest",
        pytest.param("log/*.segment", marks=EXITS_AT_START),
        pytest.param("consensus.state", marks=EXITS_AT_START),
    ],
)
def test_fetch_again_on_a_replica_with_an_unreadable_file(
    cluster: Cluster, primary: Node, pattern: str
) -> None:
    keys = StoredKeys(primary, key_count=200)
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    replica.execute("SAVE")
    assert replica.terminate() == 0
    preload_failing_reads(cluster, [replica]).hardlink_to(find_file(replica, pattern))
    try:
        keys.check_node(replica.start())
    finally:
        replica.kill()


@pytest.mark.xfail(reason="only the only voter reloads its files", strict=False)
def test_serve_again_after_reads_failed_on_all_voters(cluster: Cluster) -> None:
    voters = [cluster.create_node(vector_storage="disk") for _ in range(2)]
    failure_path = preload_failing_reads(cluster, voters)
    keys = StoredKeys(cluster.start_group(voters)[0], key_count=200)
    for voter in voters:
        voter.wait_until_serving(keys.get_position()).execute("SAVE")
    failure_path.touch()
    for voter in voters:
        with suppress(redis.RedisError):
            voter.execute("BACKUP", "nightly")
        wait_until(partial(has_dropped_store, voter), "a dropped store")
    failure_path.unlink()
    keys.check_node(cluster.wait_for_primary(timeout_s=10))


def has_dropped_store(node: Node) -> bool:
    return "the local data is unusable" in node.read_log()
