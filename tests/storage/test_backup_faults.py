"""Backups under damage, failed requests, and changes of their node's history."""

import hashlib
import json
import os
import resource
import shutil
import signal
import threading
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
import redis
from backup_repository import (
    BLOCK_BYTES,
    Repository,
    assert_equal_data,
    build_failing_mount,
    create_backup,
    force_node,
    get_counter,
    wait_for_state,
    write_payload,
)
from failing_read import preload_failing_reads
from faulty_s3 import FaultyS3, S3Request
from stored_keys import StoredKeys, find_file, overwrite_bytes, pad_log

from harness import Cluster, skip_test, wait_until
from harness.interchange import finish_command, start_command
from harness.search import execute_commands


@pytest.fixture
def repository(tmp_path: Path) -> Repository:
    return Repository({"backup_url": tmp_path / "repository"})


@pytest.fixture
def s3(tmp_path: Path) -> Iterator[FaultyS3]:
    with FaultyS3(tmp_path / "s3") as server:
        yield server


def test_end_a_waiting_backup_when_its_node_syncs_again(
    cluster: Cluster, repository: Repository
) -> None:
    primary = cluster.start_primary(cluster_name="shop")
    write_payload(primary, "old", BLOCK_BYTES)
    survivor = cluster.start_replica(primary, **repository.flags).wait_for_all_vectors()
    writer = cluster.start_replica(primary, survivor, **repository.flags).wait_for_all_vectors()
    assert survivor.terminate() == 0
    primary.execute("HSET", "abandoned", "field", 1)
    writer.wait_until_serving(primary.get_position())
    lock_path = repository.hold_backups()
    writer.execute("BACKUP.START", "waiting")
    primary.kill()
    force_node(survivor.start())
    survivor.execute("HSET", "new", "field", 1)
    writer.wait_until_serving(survivor.get_position())

    # The backup has released the old store although it is still blocked.
    assert "was replaced" in wait_for_state(writer, "failed")["backup_error"]
    lock_path.unlink()
    create_backup(survivor, "later")
    assert_equal_data(repository.restore_node(cluster, "later"), survivor)


def test_neither_restore_nor_continue_a_backup_of_two_histories(
    cluster: Cluster, repository: Repository
) -> None:
    """Release 0.4.0 could write such a backup."""
    other, primary = (cluster.start_primary(**repository.flags) for _ in range(2))
    for name, node in [("other", other), ("mixed", primary)]:
        write_payload(node, name, BLOCK_BYTES if node is primary else 8000)
        create_backup(node, name)
    manifest = repository.read_manifest("mixed")
    manifest["files"][:-1] = repository.read_manifest("other")["files"][:-1]
    text = json.dumps(manifest)
    header = f"vecgraft-backup 1 {hashlib.sha256(text.encode()).hexdigest()}\n"
    (repository.directory / "backups/mixed").write_text(header + text)

    assert "two histories" in repository.run_command("verify", "mixed", fails=True)
    restore = ("restore", "mixed", "--data-dir", cluster.directory / "restored")
    assert "two histories" in repository.run_command(*restore, fails=True)
    create_backup(primary, "later")
    assert_equal_data(repository.restore_node(cluster, "later"), primary)


@pytest.mark.parametrize("cluster_names", [(None, None), ("shop", "staging")])
def test_keep_the_backups_of_each_copy_of_a_data_directory(
    cluster: Cluster, repository: Repository, cluster_names: tuple
) -> None:
    original = cluster.start_primary(**repository.flags)
    original.execute("HSET", "shared", "field", 1)
    assert original.terminate() == 0
    copy = cluster.create_node(**repository.flags)
    shutil.copytree(original.data_directory, copy.data_directory)
    for index, (node, name) in enumerate(zip((original, copy), cluster_names, strict=True)):
        cluster.wait_for_primary([node.start(cluster_name=name)])
        for day in range(2):
            write_payload(node, "new", 8000 * (1 + 20 * index))
            create_backup(node, f"{index}-{day}")
    repository.run_command("prune", "--keep", 1)
    assert list(repository.list_backups()) == ["0-1", "1-1"]


@pytest.mark.parametrize("error_name", ["ESTALE", "ENOENT"])
def test_delete_no_block_while_the_status_of_a_manifest_cannot_be_read(
    cluster: Cluster, repository: Repository, monkeypatch: pytest.MonkeyPatch, error_name: str
) -> None:
    create_backup(cluster.start_primary(**repository.flags), "first")
    path = repository.directory / "backups/first"
    moved_path = shutil.copy(path, cluster.directory)
    with monkeypatch.context() as patch:
        if error_name == "ENOENT":
            path.unlink()
            path.symlink_to("absent")
        else:
            environment = build_failing_mount(repository, 100) | {"FAILURE_PREFIX": "backups/first"}
            for name, value in environment.items():
                patch.setenv(name, value)
        repository.run_command("prune", fails=True)
    Path(moved_path).replace(path)
    repository.run_command("verify", "first")


@pytest.mark.parametrize("continues_log", [False, True])
def test_reuse_no_changed_block(
    cluster: Cluster, repository: Repository, continues_log: bool
) -> None:
    node = primary = cluster.start_primary(**repository.flags)
    write_payload(primary, "old", 2 * BLOCK_BYTES)
    primary.execute("SAVE")
    create_backup(primary, "first")
    overwrite_bytes(repository.locate_blocks("first")[0], 1000)
    if not continues_log:
        write_payload(primary, "new", 80_000)
        node = cluster.start_replica(primary, **repository.flags).wait_for_all_vectors()
    create_backup(node, "second")
    assert_equal_data(repository.restore_node(cluster, "second"), primary)


@pytest.mark.parametrize("rebuilt_role", ["primary", "replica"])
def test_continue_no_backup_whose_restore_would_rebuild_the_graph(
    cluster: Cluster, repository: Repository, rebuilt_role: str
) -> None:
    primary = cluster.start_primary(**repository.flags)
    keys = StoredKeys(primary)
    write_payload(primary, "old", BLOCK_BYTES)
    if rebuilt_role == "primary":
        primary.execute("SAVE")
        create_backup(primary, "first")
        assert primary.terminate() == 0
        overwrite_bytes(find_file(primary, "checkpoint/*.links"), 1000)
        cluster.wait_for_primary([primary.start()])
    else:
        replica = cluster.start_replica(primary, failpoints="renumber", **repository.flags)
        create_backup(replica.wait_for_all_vectors(), "first")
    keys.write_batches(primary)
    create_backup(primary, "second")
    restored = repository.restore_node(cluster, "second")
    keys.check_node(restored)
    assert restored.get_info()["rebuild_count"] == "0"
    if rebuilt_role == "replica":
        # `INIT` waits for a rebuild, for which no other node has a graph.
        voters = [cluster.create_node(cluster_name="restored") for _ in range(2)]
        repository.run_command("restore", "first", "--data-dir", voters[0].data_directory)
        keys.check_node(
            cluster.start_group(voters)[0], repository.list_backups()["first"]["position"]
        )


def test_compare_the_blocks_of_a_resumed_restore_with_the_disk(
    cluster: Cluster, repository: Repository
) -> None:
    """After a failed fsync, the page cache holds blocks that the disk lacks."""
    primary = cluster.start_primary(**repository.flags)
    write_payload(primary, "old", 2 * BLOCK_BYTES)
    create_backup(primary, "first")
    digest = repository.read_manifest("first")["files"][-1]["blocks"][0]["sha256"]
    last_path = repository.directory / "blocks" / digest[:2] / digest
    moved_path = last_path.rename(cluster.directory / "block")
    restore = ("restore", "first", "--data-dir", cluster.directory / "restored")
    repository.run_command(*restore, fails=True)
    moved_path.rename(last_path)

    def count_disk_reads(processes: int, action: Callable[[], object]) -> int:
        initial_count = resource.getrusage(processes).ru_inblock
        action()
        return 512 * (resource.getrusage(processes).ru_inblock - initial_count)

    with last_path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if count_disk_reads(resource.RUSAGE_SELF, file.read) == 0:
            skip_test("the temporary directory has no disk")
    read_bytes = count_disk_reads(
        resource.RUSAGE_CHILDREN, lambda: repository.run_command(*restore)
    )
    assert read_bytes >= BLOCK_BYTES


def test_count_only_intact_backups_as_kept(cluster: Cluster, repository: Repository) -> None:
    primary = cluster.start_primary(**repository.flags)
    for name in "abcd":
        write_payload(primary, "key", 800_000)
        create_backup(primary, name)
    overwrite_bytes(repository.locate_blocks("d")[0], 1000)
    assert '["d"] are damaged' in repository.run_command("prune", "--keep", 2, fails=True)
    assert list(repository.list_backups()) == ["b", "c", "d"]
    assert '["d"] are damaged' in repository.run_command("prune", "--keep", 3, fails=True)
    repository.locate_blocks("d")[0].unlink()
    assert '["d"] are damaged' in repository.run_command("prune", "--keep", 9, fails=True)
    repository.run_command("delete", "d")
    repository.run_command("prune", "--keep", 1)


@pytest.mark.parametrize("object_name", ["block", "manifest"])
def test_back_up_beside_an_unreadable_object_and_do_not_delete_it(
    cluster: Cluster, s3: FaultyS3, object_name: str
) -> None:
    repository = s3.repository
    primary = cluster.start_primary(**repository.flags)
    write_payload(primary, "old", 2 * BLOCK_BYTES)
    create_backup(primary, "first")
    path = repository.locate_blocks("first")[0]
    path = path if object_name == "block" else repository.directory / "backups/first"
    unreadable_keys = {str(path.relative_to(repository.directory))}

    def refuse_read(request: S3Request) -> bool:
        if request.command == "PUT":
            unreadable_keys.discard(request.key)
        return request.key in unreadable_keys and request.send_error_code(403, "KmsKeyDisabled")

    s3.intercept_request = refuse_read
    message = repository.run_command("verify", "--delete-damaged", fails=True)
    assert "KmsKeyDisabled" in message
    assert path.exists()
    create_backup(primary, "second")
    assert repository.list_backups()["second"]["damage"] is None
    assert_equal_data(repository.restore_node(cluster, "second"), primary)


def test_keep_a_damaged_block_that_a_backup_replaces_during_the_verification(
    cluster: Cluster, s3: FaultyS3
) -> None:
    repository = s3.repository
    primary = cluster.start_primary(**repository.flags)
    write_payload(primary, "old", 2 * BLOCK_BYTES)
    create_backup(primary, "first")
    path = repository.locate_blocks("first")[0]
    path.write_bytes(b"truncated")

    def back_up_before_response(request: S3Request) -> bool:
        if not request.key.endswith(path.name):
            return False
        s3.intercept_request = lambda request: False
        create_backup(primary, "second")
        return request.send_body(200, b"truncated")

    s3.intercept_request = back_up_before_response
    repository.run_command("verify", "first", "--delete-damaged", fails=True)
    repository.run_command("verify", "second")


@pytest.mark.parametrize("fault", ["reset", "truncation", "timeout", "expiry"])
def test_repeat_each_request_that_fails_once(cluster: Cluster, s3: FaultyS3, fault: str) -> None:
    primary, failed_requests = cluster.start_primary(**s3.repository.flags), set()
    primary.execute("HSET", "key", "field", 1)

    def fail_first_request(request: S3Request) -> bool:
        if fault == "expiry":
            if request.key.startswith("blocks/") and not failed_requests:
                failed_requests.add(request.key)
                s3.write_credentials("second")
            is_expired = failed_requests and "=first/" in request.headers["Authorization"]
            return bool(is_expired) and request.send_error_code(400, "ExpiredToken")
        if (kind := (request.command, request.key, request.prefix)) in failed_requests:
            return False
        failed_requests.add(kind)
        if fault == "timeout":
            return request.send_error_code(400, "RequestTimeout")
        return request.reset_after_execution() if fault == "reset" else request.truncate_response()

    s3.intercept_request = fail_first_request
    create_backup(primary, "first")
    # The listing also has a directory marker.
    assert "verified backup first" in s3.repository.run_command("verify")


def test_back_up_to_a_directory_without_hard_links(
    cluster: Cluster, repository: Repository
) -> None:
    primary = cluster.create_node(**repository.flags)
    primary.environment = build_failing_mount(repository, 0)
    create_backup(cluster.wait_for_primary([primary.start()]), "first")
    repository.run_command("verify", "first")


def test_subtract_the_lag_at_the_end_of_a_backup_from_its_time(
    cluster: Cluster, repository: Repository
) -> None:
    primary, proxy = cluster.start_proxied_primary()
    replica = cluster.start_replica(proxy, **repository.flags).wait_for_all_vectors()
    lock_path = repository.hold_backups()
    replica.execute("BACKUP.START", "first")
    proxy.pause()
    missing_position = primary.execute("WITHPOSITION", "HSET", "missing", "field", 1)[0]
    write_time = datetime.now(UTC)
    wait_until(lambda: int(replica.get_info()["lag_ms"]) > 2000, "a lag of 2 s")
    lock_path.unlink()
    wait_for_state(replica, "succeeded")
    backup = repository.list_backups()["first"]
    assert backup["position"] < missing_position
    assert datetime.fromisoformat(backup["time"]) < write_time + timedelta(seconds=0.5)


def test_free_a_dropped_table_during_a_stalled_backup(cluster: Cluster, s3: FaultyS3) -> None:
    table_bytes = 192 << 20
    primary = cluster.start_primary(vector_storage="memory", **s3.repository.flags)
    schema = "v VECTOR FLAT 6 TYPE FLOAT32 DIM 2048 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "PREFIX", 1, "d:", "SCHEMA", *schema.split())
    vectors = np.random.default_rng(1).random((table_bytes // 8192, 2048), np.float32)
    for rows in np.array_split(np.arange(len(vectors)), 64):
        execute_commands(primary, (("HSET", f"d:{i}", "v", vectors[i].tobytes()) for i in rows))
    is_released = threading.Event()
    s3.intercept_request = lambda request: (
        len(request.body) == BLOCK_BYTES and not is_released.wait()
    )
    primary.execute("BACKUP.START", "first")
    try:
        wait_until(lambda: get_counter(primary, "sent_vector_bytes") > 4 * BLOCK_BYTES, "uploads")
        initial_bytes = primary.read_memory_bytes("VmRSS")
        primary.execute("FT.DROPINDEX", "i", "DD")
        wait_until(
            lambda: primary.read_memory_bytes("VmRSS") < initial_bytes - 0.7 * table_bytes,
            "the release of the table",
        )
    finally:
        is_released.set()
    wait_for_state(primary, "succeeded")
    assert s3.repository.restore_node(cluster, "first").execute("DBSIZE") == 0


def test_let_the_node_purge_the_log_that_a_running_backup_has_read(
    cluster: Cluster, s3: FaultyS3
) -> None:
    """With little disk space, the node would purge it anyway, and the backup would fail."""
    primary = cluster.start_primary(log_retention="64kb", **s3.repository.flags)
    write_payload(primary, "old", 20 * BLOCK_BYTES)
    permits = threading.Semaphore(0)
    s3.intercept_request = lambda request: (
        len(request.body) == BLOCK_BYTES and not permits.acquire()
    )
    primary.execute("BACKUP.START", "first")
    try:
        wait_until(lambda: get_counter(primary, "sent_vector_bytes") > 0, "uploads")
        initial_paths = list(primary.data_directory.glob("log/*.segment"))
        for _ in range(2):
            pad_log(primary, 64 << 10)
        permits.release(4)
        wait_until(lambda: get_counter(primary, "sent_vector_bytes") > 10 * BLOCK_BYTES, "uploads")
        primary.execute("SAVE")
        wait_until(lambda: not any(path.exists() for path in initial_paths), "the purge", 30)
        assert primary.get_info("backup")["backup_state"] == "running"
    finally:
        permits.release(100)
    wait_for_state(primary, "succeeded")
    assert_equal_data(s3.repository.restore_node(cluster, "first"), primary)


def test_refuse_init_while_a_backup_cannot_be_read(
    cluster: Cluster, repository: Repository
) -> None:
    primary = cluster.start_primary(**repository.flags)
    write_payload(primary, "old", 80_000)
    create_backup(primary, "first")
    node = cluster.create_node(cluster_name="restored")
    repository.run_command("restore", "first", "--data-dir", node.data_directory)
    failure_path = preload_failing_reads(cluster, [node])
    failure_path.hardlink_to(find_file(node, "checkpoint/*.documents"))
    node.start().wait_for_detail("cannot load the checkpoint")
    with pytest.raises(redis.ResponseError, match="incomplete or damaged"):
        node.execute("INIT")


def test_change_no_file_in_a_refused_start_on_an_unfinished_restore(
    cluster: Cluster, repository: Repository
) -> None:
    create_backup(cluster.start_primary(cluster_name="shop", **repository.flags), "first")
    node = cluster.create_node(cluster_name="shop")
    repository.run_command("restore", "first", "--data-dir", node.data_directory)
    (node.data_directory / "consensus.state").unlink()
    (node.data_directory / "restore.partial").touch()
    paths = set(node.data_directory.rglob("*"))
    assert node.spawn().wait_for_exit() == 1
    assert set(node.data_directory.rglob("*")) == paths


def test_report_no_success_of_a_deleted_backup_with_the_same_name(
    cluster: Cluster, repository: Repository
) -> None:
    primary = cluster.start_primary(**repository.flags)
    create_backup(primary, "nightly")
    repository.run_command("delete", "nightly")
    repository.hold_backups()
    with start_command(
        f"backup create nightly --address {primary.address}", cluster.directory
    ) as job:
        assert "started" in job.stdout.readline()
        job.send_signal(signal.SIGSTOP)
        primary.execute("BACKUP.CANCEL")
        wait_for_state(primary, "failed")
        primary.execute("BACKUP.START", "other")
        job.send_signal(signal.SIGCONT)
        finish_command(job, expected_status=1)
