#!/usr/bin/env python3
"""Measures backups to a local MinIO server, or with --directory to a directory.

It loads a primary, backs it up under searches and writes, adds 1% of new documents and backs it up
again. It restores that backup with another shard count, twice: as a read replica, whose digest it
compares at one position, and as a new cluster. That primary audits its graph at once, so only its
documents and vectors must stay equal. Last it backs up the new cluster, which cannot continue the
log of the first. Each step prints a JSON line.
Run it with the Python of .venv, and with `minio` on PATH.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
from measure_storage import Server, print_result
from measure_storage_modes import fetch_vector_info

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from harness.s3_server import S3Server


def time_backup_command(options: argparse.Namespace, *arguments: object) -> float:
    start_time = time.monotonic()
    command = [options.binary, "backup", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[-500:]
    return time.monotonic() - start_time


def create_backup(options: argparse.Namespace, server: Server, name: str) -> None:
    seconds = time_backup_command(options, "create", name, f"--address={server.address}")
    info = server.client.info("backup")
    sizes = {f"{n}_mb": info[f"backup_{n}_bytes"] / 1e6 for n in ("total", "sent", "sent_vector")}
    percent = 100 * info["backup_sent_bytes"] / (4 * options.dimension * options.rows)
    position = info["backup_last_success_position"]
    print_result(
        backup=name, position=position, seconds=seconds, **sizes, sent_percent_of_vectors=percent
    )


def measure_load(options: argparse.Namespace, server: Server) -> list[Any]:
    """Returns the 99th percentiles of searches and writes, and the errors."""
    rates = [f"--rate={options.search_rate}", f"--write-rate={options.write_rate}"]
    mix = [f"--write-mix={options.write_mix}"] if options.write_mix else []
    result = server.run_bench("search", *rates, *mix, "--recall-queries=0", "--seconds=10")
    assert not result["violations"], result
    return [result["latency"]["p99_ms"], result["write_latency"]["p99_ms"], result["errors"]]


def insert_documents(server: Server, document_count: int) -> None:
    """Each new vector is a noisy copy of a stored one."""
    rng, cursor, inserted_count = np.random.default_rng(1), 0, 0
    while inserted_count < document_count:
        cursor, keys = server.client.scan(cursor, match="p:[0-9]*", count=2000)
        pipeline = server.client.pipeline(transaction=False)
        for key in keys[: document_count - inserted_count]:
            pipeline.hget(key, "v")
        for stored_bytes in pipeline.execute():
            vector = np.frombuffer(stored_bytes, "<f4")
            noisy_vector = rng.normal(vector, 0.3 * vector.std()).astype("<f4")
            pipeline.hset(f"p:new:{inserted_count}", "v", noisy_vector.tobytes())
            inserted_count += 1
        pipeline.execute()


def fetch_digest(server: Server) -> tuple[int, str]:
    position, digest = server.client.execute_command("WITHPOSITION", "DEBUG", "DIGEST")
    return position, digest.decode()


def remove_link_digest(digest: str) -> str:
    """The digest has 16 digits each for documents, vectors, links and vector hashes."""
    return digest[:32] + digest[48:]


def compare_replica(options: argparse.Namespace, primary: Server, flags: list[str]) -> None:
    directory = options.data_dir / "replica"
    seconds = time_backup_command(options, "restore", "second", f"--data-dir={directory}", *flags)
    with Server(options, directory, "--shards=13", f"--replica-of={primary.address}") as replica:
        while (actual := fetch_digest(replica))[0] != (expected := fetch_digest(primary))[0]:
            time.sleep(0.01)
        info = replica.client.info("replication")
        print_result(
            restore_seconds=seconds,
            start_seconds=replica.start_seconds,
            last_sync_mode=info["last_sync_mode"],
            position=actual[0],
            has_equal_digest=actual == expected,
        )
    assert actual == expected, (actual, expected)
    assert (info["last_sync_mode"], info["rebuild_count"]) == ("resume", 0), info
    shutil.rmtree(directory)


def measure_backups(options: argparse.Namespace, flags: list[str], stack: ExitStack) -> None:
    primary = stack.enter_context(Server(options, options.data_dir / "a", "--shards=8", *flags))
    dataset_flags = [f"--dimension={options.dimension}"]
    primary.run_bench("load", f"--rows={options.rows}", *dataset_flags)
    print_result(keys=primary.client.dbsize(), p99_ms_before=measure_load(options, primary))
    with ThreadPoolExecutor() as executor:
        backup = executor.submit(create_backup, options, primary, "first")
        latencies = []
        while not backup.done():
            latencies.append(measure_load(options, primary))
        backup.result()
    print_result(p99_ms_during=latencies)

    key_count = primary.client.dbsize()
    insert_documents(primary, options.rows // 100)
    print_result(new_keys=primary.client.dbsize() - key_count)
    while fetch_vector_info(primary)["background_work"]:
        time.sleep(0.1)
    create_backup(options, primary, "second")

    print_result(verify_seconds=time_backup_command(options, "verify", "second", *flags))
    compare_replica(options, primary, flags)

    directory = options.data_dir / "b"
    time_backup_command(options, "restore", "second", f"--data-dir={directory}", *flags)
    restored = stack.enter_context(Server(options, directory, "--shards=5", *flags))
    actual, expected = fetch_digest(restored), fetch_digest(primary)
    print_result(new_cluster=actual, original=expected)
    assert remove_link_digest(actual[1]) == remove_link_digest(expected[1])
    create_backup(options, restored, "without-log")
    print_result(new_cluster=fetch_digest(restored), original=fetch_digest(primary))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True, help="must not exist")
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--dimension", type=int, default=128)
    parser.add_argument("--search-rate", type=int, default=5000)
    parser.add_argument("--write-rate", type=int, default=2000)
    parser.add_argument("--write-mix", help="as for `vecgraft bench search`")
    parser.add_argument("--directory", action="store_true")
    options = parser.parse_args()
    options.client_cores = ",".join(map(str, os.sched_getaffinity(0)))
    options.data_dir.mkdir(parents=True)
    with ExitStack() as stack:
        flags: dict[str, object] = {"backup_url": options.data_dir / "repository"}
        if not options.directory:
            s3_server = S3Server(options.data_dir / "s3")
            stack.callback(s3_server.kill)
            flags = s3_server.get_flags("measurement")
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
        measure_backups(options, arguments, stack)


if __name__ == "__main__":
    main()
