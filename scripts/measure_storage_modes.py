#!/usr/bin/env python3
"""Compares read replicas in each storage mode, with and without COMPRESSION.

It loads one primary for each compression that `--modes` names, and attaches one replica for each
mode. It then searches them in turn, `--repeats` times, and prints a JSON line for each run. A disk
replica's vectors are evicted from the page cache every 100 ms.
A `memory` replica, if there is one, is the holder of a `remote` one instead of the primary.
Further arguments go to `vecgraft bench load`.
"""

import argparse
import os
import shutil
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from measure_storage import (
    Server,
    evict_files,
    print_result,
    repeat_in_background,
    summarize_search,
)

# The threads that answer searches, on a replica and on a holder.
READ_THREAD_NAMES = ("client", "read-pool")


def read_search_cpu_seconds(server: Server) -> float:
    """Returns the process's CPU time without that of its other long-lived threads."""
    seconds = server.read_cpu_seconds()
    for task in Path(f"/proc/{server.process.pid}/task").iterdir():
        try:
            if (task / "comm").read_text().strip() not in READ_THREAD_NAMES:
                seconds -= int((task / "schedstat").read_text().split()[0]) / 1e9
        except (FileNotFoundError, ProcessLookupError):
            continue
    return seconds


def fetch_vector_info(server: Server) -> dict[str, Any]:
    info = server.client.execute_command("FT.INFO", "products")
    pairs = info[info.index(b"vector_fields") + 1][0]
    return {name.decode(): value for name, value in zip(pairs[::2], pairs[1::2], strict=True)}


def start_server(options: argparse.Namespace, directory: Path, cores: str, *flags: str) -> Server:
    """The process inherits the cores of this one."""
    own_cores = os.sched_getaffinity(0)
    first_core, last_core = map(int, cores.split("-"))
    os.sched_setaffinity(0, range(first_core, last_core + 1))
    try:
        return Server(options, directory, *flags)
    finally:
        os.sched_setaffinity(0, own_cores)


def start_primary(options: argparse.Namespace, compression: str, load_flags: list[str]) -> Server:
    directory = options.primary_dir / f"primary-{compression or 'exact'}"
    primary = start_server(options, directory, options.primary_cores, "--log-retention=256mb")
    if primary.fetch_loaded_row_count() == 0:
        compression_flags = [f"--compression={compression}"] if compression else []
        print_result(**primary.run_bench("load", *load_flags, *compression_flags))
    while fetch_vector_info(primary)["background_work"]:
        time.sleep(0.1)
    # Calibration settles on the benchmark's queries.
    primary.run_bench("search", "--rate=1000", "--recall-queries=0", f"--seconds={options.settle}")
    return primary


def start_replica(options: argparse.Namespace, primary: Server, mode: str) -> Server:
    directory, storage = options.data_dir / mode, mode.partition("-")[0]
    shutil.rmtree(directory, ignore_errors=True)
    flags = [
        f"--replica-of={primary.address}",
        f"--vector-storage={storage}",
        *options.replica_flags.split(),
    ]
    replica = start_server(options, directory, options.replica_cores, *flags)
    while storage != "remote" and replica.client.info()["local_vector_percent"] < 100:
        time.sleep(0.1)
    return replica


def measure_searches(options: argparse.Namespace, primary: Server, replica: Server) -> Any:
    """Costs are taken from the middle of the run, without the benchmark's setup and checks."""
    samples = []

    def take_sample() -> None:
        if not options.keep_cache:
            evict_files(replica.directory, "vectors/*")
        counts = [replica.fetch_search_count(), time.monotonic()]
        counts += [read_search_cpu_seconds(server) for server in (replica, primary)]
        samples.append([*counts, replica.read_counter("io", "read_bytes")])

    flags = [f"--seconds={options.seconds}", f"--connections={options.connections}"]
    flags += [f"--recall-queries={options.recall_queries}"]
    flags += [f"--write-rate={options.write_rate}"] if options.write_rate else []
    flags += [f"--rate={options.search_rate}"] if options.search_rate else []
    with repeat_in_background(take_sample, 0.1):
        result = replica.run_bench("search", *flags)
    low, high = (samples[0][0] + part * (samples[-1][0] - samples[0][0]) for part in (0.3, 0.8))
    first, *_, last = [sample for sample in samples if low <= sample[0] <= high]
    count, seconds, cpu_seconds, holder_seconds, read_bytes = (
        end - start for start, end in zip(first, last, strict=True)
    )
    info, vector_bytes = fetch_vector_info(replica), 4 * options.dimension
    return summarize_search(result) | {
        "cpu_us": round(1e6 * cpu_seconds / count),
        "primary_cpu_us": round(1e6 * holder_seconds / count),
        "disk_reads": read_bytes / vector_bytes / count,
        "disk_reads_per_second": round(read_bytes / vector_bytes / seconds),
        "effort": info["search_effort"],
        "uses_fine_codes": info.get("uses_fine_codes"),
        "slots_per_vector": info["slot_count"] / info["live_count"],
        "used_bytes_per_vector": replica.client.info()["used_memory"] // info["live_count"],
        "resident_mb": replica.read_counter("status", "VmRSS") // 1000,
        "peak_mb": replica.read_counter("status", "VmHWM") // 1000,
    }


def main() -> None:
    all_cores = f"{min(os.sched_getaffinity(0))}-{max(os.sched_getaffinity(0))}"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True, help="for the replicas")
    parser.add_argument("--primary-dir", type=Path, help="default: --data-dir")
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--dimension", type=int, default=768)
    parser.add_argument("--modes", nargs="+", default=["memory", "disk", "remote", "remote-sq4"])
    parser.add_argument("--write-rate", type=int, default=15000)
    parser.add_argument("--search-rate", type=int, help="default: a closed loop")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--settle", type=int, default=20, help="seconds of searches after a load")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--connections", type=int, default=128)
    parser.add_argument("--recall-queries", type=int, default=1000)
    parser.add_argument("--replica-flags", default="--no-forwarding")
    parser.add_argument("--keep-cache", action="store_true")
    for role in ["primary", "replica", "client"]:
        parser.add_argument(f"--{role}-cores", default=all_cores)
    options, load_flags = parser.parse_known_args()
    options.primary_dir = options.primary_dir or options.data_dir
    options.data_dir.mkdir(parents=True, exist_ok=True)
    load_flags.append(f"--dimension={options.dimension}")
    with ExitStack() as stack:
        primaries: dict[str, Server] = {}
        pairs = {}
        for mode in options.modes:
            compression = mode.partition("-")[2]
            if compression not in primaries:
                primary = start_primary(options, compression, load_flags)
                primaries[compression] = stack.enter_context(primary)
            primary = primaries[compression]
            pairs[mode] = primary, stack.enter_context(start_replica(options, primary, mode))
        for mode in options.modes * options.repeats:
            result = measure_searches(options, *pairs[mode])
            print_result(mode=mode, **result)
    for mode in options.modes:
        shutil.rmtree(options.data_dir / mode, ignore_errors=True)


if __name__ == "__main__":
    main()
