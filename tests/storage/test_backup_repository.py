"""`vecgraft backup`, against a directory and against an S3-compatible server."""

import os
import shutil
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pytest
import redis
from backup_repository import (
    BLOCK_BYTES,
    Repository,
    assert_equal_data,
    create_backup,
    get_counter,
    run_backup_command,
    wait_for_state,
    write_payload,
)
from stored_keys import StoredKeys, overwrite_bytes

from harness import Cluster, wait_until
from harness.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, S3Server
from harness.search import search_knn


@pytest.fixture
def s3_server(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[S3Server]:
    server = S3Server(tmp_path / "s3", uses_tls=getattr(request, "param", "") == "https")
    yield server
    server.kill()


@pytest.fixture
def directory_repository(tmp_path: Path) -> Repository:
    return Repository({"backup_url": tmp_path / "repository"})


@pytest.fixture(params=["directory", "s3"])
def repository(request: pytest.FixtureRequest) -> Repository:
    if request.param == "directory":
        return request.getfixturevalue("directory_repository")
    return Repository(request.getfixturevalue("s3_server").get_flags("shop/production"))


@pytest.mark.parametrize(("source_storage", "storage"), [("memory", "disk"), ("disk", "memory")])
def test_restore_backups_taken_under_writes(
    cluster: Cluster, repository: Repository, source_storage: str, storage: str
) -> None:
    source = cluster.start_primary(vector_storage=source_storage, **repository.flags)
    keys = StoredKeys(source)
    write_payload(source, "payload", 3 * BLOCK_BYTES)
    positions = {}
    with keys.write_in_background(source):
        for name in ("first", "second"):
            acknowledged_position = keys.get_position()
            positions[name] = create_backup(source, name)
            keys.wait_for_writes()
            assert acknowledged_position <= positions[name] < keys.get_position()
    source.kill()
    shutil.rmtree(source.data_directory)

    listed = repository.list_backups()
    assert {name: backup["position"] for name, backup in listed.items()} == positions
    assert "verified backup second" in repository.run_command("verify")
    for name, position in positions.items():
        restored = repository.restore_node(cluster, name, vector_storage=storage)
        keys.check_node(restored, position)
        assert restored.get_info()["rebuild_count"] == "0"
        repository.run_command("delete", name)
    assert repository.list_backups() == {}
    assert repository.list_blocks() == []


def test_send_only_the_log_or_else_the_changed_blocks(
    cluster: Cluster, repository: Repository
) -> None:
    primary = cluster.start_primary(**repository.flags)
    write_payload(primary, "old", 6 * BLOCK_BYTES)
    primary.execute("SAVE")
    create_backup(primary, "first")
    assert get_counter(primary, "sent_vector_bytes") > 6 * BLOCK_BYTES

    for number in range(0, 3000, 300):
        primary.execute("HSET", f"old:{number}", "blob", os.urandom(8000))
    create_backup(primary, "log")
    assert get_counter(primary, "sent_bytes") < 200_000
    assert_equal_data(repository.restore_node(cluster, "log"), primary)

    # A new replica lacks the log since the last backup, and has its vectors in the same slots.
    def back_up_new_replica(name: str, shard_count: int) -> int:
        write_payload(primary, name, 80_000)
        replica = cluster.start_replica(primary, shards=shard_count, **repository.flags)
        create_backup(replica.wait_for_all_vectors(), name)
        return get_counter(replica, "sent_vector_bytes")

    back_up_new_replica("updated", 2)
    assert 0 < back_up_new_replica("blocks", 3) <= BLOCK_BYTES
    assert "deleted backup first" in repository.run_command("prune", "--keep", 1)
    assert list(repository.list_backups()) == ["blocks"]
    assert_equal_data(repository.restore_node(cluster, "blocks"), primary)


def test_leave_deleted_data_out_of_a_new_backup(
    cluster: Cluster, directory_repository: Repository
) -> None:
    primary = cluster.start_primary(**directory_repository.flags)
    write_payload(primary, "old", BLOCK_BYTES)
    create_backup(primary, "full")
    primary.execute("FLUSHALL")
    create_backup(primary, "empty")
    assert get_counter(primary, "total_bytes") < 100_000
    assert directory_repository.restore_node(cluster, "empty").execute("DBSIZE") == 0


def test_resume_after_a_kill_and_delete_nothing_of_a_running_backup(
    cluster: Cluster, repository: Repository
) -> None:
    primary = cluster.start_primary(**repository.flags)
    write_payload(primary, "old", 3 * BLOCK_BYTES)
    primary.execute("SAVE")
    create_backup(primary, "old")
    write_payload(primary, "new", 3 * BLOCK_BYTES)
    # The rate admits the small documents block and one full block, and delays the next for 40 s.
    primary.restart(backup_max_rate="100kb").wait_until_serving()
    wait_until(lambda: "backup_age_seconds" in primary.get_info("backup"), "the last backup")
    assert primary.execute("BACKUP.START", "killed") == b"killed"
    wait_until(lambda: get_counter(primary, "sent_vector_bytes") > 0, "an upload")
    with pytest.raises(redis.ResponseError, match='"killed" is still running'):
        primary.execute("BACKUP.START")
    assert "a backup is running" in repository.run_command("delete", "old")

    primary.restart(backup_max_rate=None).wait_until_serving()
    assert repository.list_backups() == {}
    assert 'no backup "killed"' in repository.run_command("verify", "killed", fails=True)
    create_backup(primary, "killed")
    assert (
        get_counter(primary, "sent_bytes") <= get_counter(primary, "total_bytes") - 3 * BLOCK_BYTES
    )
    assert_equal_data(repository.restore_node(cluster, "killed"), primary)


def test_wait_for_a_garbage_collection_and_cancel(
    cluster: Cluster, directory_repository: Repository
) -> None:
    primary = cluster.start_primary(**directory_repository.flags)
    locks = directory_repository.directory / "locks"
    locks.mkdir()
    (locks / "collection-1").touch()
    primary.execute("BACKUP.START")
    wait_until(lambda: list(locks.glob("backup-" + "?" * 16)), "the backup's lock")
    primary.execute("BACKUP.CANCEL")
    info = wait_for_state(primary, "failed")
    assert (info["backup_error"], info["backup_failure_count"]) == ("the backup was cancelled", "1")
    assert directory_repository.list_blocks() == []

    name = primary.execute("BACKUP.START").decode()
    (locks / "collection-1").unlink()
    assert wait_for_state(primary, "succeeded")["backup_last_success_name"] == name
    assert "exists" in run_backup_command("create", name, "--address", primary.address, fails=True)


@pytest.mark.parametrize("damage", ["changed", "truncated", "missing"])
def test_refuse_a_damaged_block_and_resume_the_restore_once_it_is_replaced(
    cluster: Cluster, directory_repository: Repository, damage: str
) -> None:
    repository = directory_repository
    primary = cluster.start_primary(**repository.flags)
    write_payload(primary, "old", 3 * BLOCK_BYTES)
    create_backup(primary, "first")
    block = max(repository.list_blocks(), key=lambda path: path.stat().st_size)
    if damage == "changed":
        overwrite_bytes(block, 100_000)
    elif damage == "truncated":
        os.truncate(block, 100_000)
    else:
        block.unlink()
    assert (repository.list_backups()["first"]["damage"] is None) == (damage == "changed")
    assert block.name in repository.run_command("verify", "first", fails=True)
    restored = cluster.create_node()
    restore = ("restore", "first", "--data-dir", restored.data_directory)
    assert block.name in repository.run_command(*restore, fails=True)
    assert restored.spawn().process.wait(30) == 1
    assert "unfinished restore" in restored.read_log()

    if damage == "changed":
        repository.run_command("verify", "first", "--delete-damaged", fails=True)
    create_backup(primary, "second")
    repository.run_command("verify", "second")
    other_restore = ("restore", "second", *restore[2:])
    assert "expected an empty directory" in repository.run_command(*other_restore, fails=True)
    downloaded_bytes = int(repository.run_command(*restore).split("downloaded ")[1].split()[0])
    assert BLOCK_BYTES <= downloaded_bytes < repository.list_backups()["first"]["total_bytes"]
    assert "expected an empty directory" in repository.run_command(*restore, fails=True)
    assert_equal_data(cluster.initialize_voters([restored.start()])[0], primary)
    assert "in use" in repository.run_command(*restore, fails=True)


def test_keep_all_blocks_while_a_manifest_is_damaged(
    cluster: Cluster, directory_repository: Repository
) -> None:
    repository = directory_repository
    primary = cluster.start_primary(**repository.flags)
    create_backup(primary, "first")
    overwrite_bytes(repository.directory / "backups" / "first", 200)
    blocks = repository.list_blocks()
    assert "manifest is damaged" in repository.run_command("list")
    assert "manifest is damaged" in repository.run_command("prune", fails=True)
    assert "nothing was deleted" in repository.run_command("delete", "first", "x", fails=True)
    assert repository.list_blocks() == blocks
    (repository.directory / "blocks" / "notes.txt").touch()
    repository.run_command("delete", "first")
    assert repository.list_blocks() == []
    assert (repository.directory / "blocks/notes.txt").exists()


def test_survive_a_restart_of_the_storage(cluster: Cluster, s3_server: S3Server) -> None:
    repository = Repository(s3_server.get_flags(""))
    primary = cluster.start_primary(**repository.flags)
    s3_server.kill()
    primary.execute("BACKUP.START", "first")
    s3_server.start()
    wait_for_state(primary, "succeeded")
    repository.run_command("verify", "first")


def test_report_wrong_credentials_without_them_and_read_rotated_ones(
    cluster: Cluster, s3_server: S3Server
) -> None:
    credentials = s3_server.credentials_path.read_text()
    s3_server.credentials_path.write_text(credentials.replace(SECRET_ACCESS_KEY, "hunter2-key"))
    primary = cluster.start_primary(log_level="trace", **s3_server.get_flags(""))
    message = run_backup_command("create", "--address", primary.address, fails=True)
    assert "SignatureDoesNotMatch" in message
    s3_server.credentials_path.write_text(credentials)
    create_backup(primary, "first")
    for secret in (ACCESS_KEY_ID, SECRET_ACCESS_KEY, "hunter2-key"):
        assert secret not in message + primary.read_log()


@pytest.mark.parametrize("s3_server", ["https"], indirect=True)
def test_check_the_certificate_and_take_credentials_from_the_environment(
    cluster: Cluster, s3_server: S3Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    flags = s3_server.get_flags("shop")
    del flags["backup_credentials_file"]
    repository = Repository(flags)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)
    assert "invalid peer certificate" in repository.run_command("list", fails=True)
    monkeypatch.setenv("SSL_CERT_FILE", str(s3_server.certificate_path))
    create_backup(cluster.start_primary(**flags), "first")
    assert list(repository.list_backups()) == ["first"]
    flags["backup_url"] = "s3://missing-bucket"
    assert "NoSuchBucket" in repository.run_command("list", fails=True)


def test_continue_a_backup_on_another_voter_after_a_failover_and_restore_three_voters(
    cluster: Cluster, directory_repository: Repository
) -> None:
    repository = directory_repository
    old_primary, *followers = cluster.start_voters(cluster_name="shop", **repository.flags)
    keys = StoredKeys(old_primary)
    write_payload(old_primary, "old", 3 * BLOCK_BYTES)
    create_backup(old_primary, "first")
    keys.write_batches(old_primary)
    old_primary.kill()
    primary = cluster.wait_for_primary(followers)
    keys.write_batches(primary)
    addresses = f"{old_primary.address},{primary.address}"
    run_backup_command("create", "second", "--address", addresses)
    assert get_counter(primary, "sent_vector_bytes") == 0

    voters = [cluster.create_node(shards=count, cluster_name="shop-2") for count in (1, 5, 16)]
    repository.run_command("restore", "second", "--data-dir", voters[1].data_directory)
    for voter in cluster.start_group(voters):
        keys.check_node(voter)


def test_pass_over_a_node_that_refuses_and_list_the_time_of_the_position(
    cluster: Cluster, directory_repository: Repository
) -> None:
    repository = directory_repository
    primary = cluster.start_primary(**repository.flags)
    replica = cluster.start_replica(primary).wait_until_serving()
    run_backup_command("create", "first", "--address", f"{replica.address},{primary.address}")

    collection_lock = repository.directory / "locks" / "collection-1"
    collection_lock.touch()
    primary.execute("BACKUP.START", "delayed")
    message = run_backup_command("create", "--address", primary.address, fails=True)
    assert '"delayed" is still running' in message
    write_time = datetime.now(UTC)
    primary.execute("HSET", "late", "field", "value")
    collection_lock.unlink()
    wait_for_state(primary, "succeeded")
    backup = repository.list_backups()["delayed"]
    assert backup["position"] == primary.get_position()
    assert datetime.fromisoformat(backup["time"]) > write_time


def test_restore_a_repository_of_format_version_1(
    cluster: Cluster, directory_repository: Repository
) -> None:
    """Release 0.4.0 wrote the archive. Its second backup continues the log of the first."""
    archive_path = Path(__file__).with_name("backup-repository-version-1.zip")
    shutil.unpack_archive(archive_path, directory_repository.directory)
    for name, expected_step, expected_count in [("first", b"1", 302), ("second", b"2", 301)]:
        restored = directory_repository.restore_node(cluster, name)
        assert restored.execute("HGET", "step", "number") == expected_step
        assert restored.execute("HGET", "note", "text") == b"x" * 300
        assert restored.execute("DBSIZE") == expected_count
        assert search_knn(
            restored, 1, np.frombuffer(restored.execute("HGET", "d:7", "v"), "<f4")
        ).keys == ["d:7"]
        assert restored.get_info()["rebuild_count"] == "0"


def test_take_only_a_name_from_the_client(
    cluster: Cluster, directory_repository: Repository
) -> None:
    primary = cluster.start_primary(**directory_repository.flags)
    for name in ("", "..", "../outside", "/tmp/a", "s3://bucket/a", "x" * 101):
        with pytest.raises(redis.ResponseError, match="backup name"):
            primary.execute("BACKUP.START", name)
    primary.restart(backup_url=None).wait_until_serving()
    assert primary.get_info("backup") == {"backup_state": "disabled"}
    with pytest.raises(redis.ResponseError, match="without --backup-url"):
        primary.execute("BACKUP.START")
