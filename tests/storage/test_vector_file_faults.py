"""Vector files that are damaged while a node runs, and files that cannot be read."""

import os
from contextlib import suppress

import pytest
import redis
from failing_read import preload_failing_reads
from stored_keys import StoredKeys, find_file, overwrite_bytes, pad_log

from harness import Cluster, Node, wait_until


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
