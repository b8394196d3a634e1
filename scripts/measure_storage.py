#!/usr/bin/env python3
"""Measures growth, checkpoints, restarts and disk mode through real processes.

Each scenario starts a primary, loads it if it is empty, and prints JSON lines.
It needs redis-py, and `disk-mode` and `disk-redo` need fio to measure the disk's limits.
"""

import argparse
import json
import mmap
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

IO_BYTES = 4 << 20
IO_THREAD_COUNT = 16
RECALL_FLAG = "--recall-queries=1000"


def print_result(**fields: object) -> None:
    rounded = {k: round(v, 3) if isinstance(v, float) else v for k, v in fields.items()}
    print(json.dumps(rounded), flush=True)


class Server:
    def __init__(self, options: argparse.Namespace, directory: Path, *flags: object) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        self.options, self.address = options, f"127.0.0.1:{port}"
        self.directory, self.log_path = directory, options.data_dir / f"{directory.name}.log"
        retry = Retry(NoBackoff(), 0)
        self.client: Any = redis.Redis(port=port, protocol=2, socket_timeout=None, retry=retry)
        command = [options.binary, "server", f"--port={port}", f"--data-dir={self.directory}"]
        start_time = time.monotonic()
        with self.log_path.open("w") as log:
            arguments = [*command, "--log-format=json", *map(str, flags)]
            self.process = subprocess.Popen(arguments, stdout=log, stderr=log)
        while not self.is_serving():
            assert self.process.poll() is None, f"the server exited; see {self.log_path}"
            time.sleep(0.005)
        self.start_seconds = time.monotonic() - start_time

    def __enter__(self) -> "Server":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def is_serving(self) -> bool:
        with suppress(redis.ConnectionError):
            return bool(self.client.info("replication")["state"] == "serving")
        return False

    def read_counter(self, file_name: str, name: str) -> int:
        lines = Path(f"/proc/{self.process.pid}/{file_name}").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))

    def read_log_fields(self, message: str) -> Any:
        entries = (json.loads(line) for line in self.log_path.read_text().splitlines())
        return next(fields for fields in entries if fields["message"] == message)

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def fetch_position(self) -> int:
        return int(self.client.info("replication")["position"])

    def fetch_search_count(self) -> int:
        return int(self.client.info("stats")["search_count"])

    def fetch_loaded_row_count(self) -> int:
        spec = self.client.hget("bench:dataset", "spec")
        return int(json.loads(spec)["row_count"]) if spec else 0

    def measure_disk_bytes(self) -> int:
        usage = subprocess.run(["du", "-sB1", self.directory], capture_output=True).stdout
        return int(usage.split()[0])

    def create_bench_command(self, *arguments: object) -> list[str]:
        command = ["taskset", "-c", self.options.client_cores, self.options.binary, "bench"]
        return [*command, *map(str, arguments), f"--address={self.address}"]

    def run_bench(self, *arguments: object) -> Any:
        command = self.create_bench_command(*arguments)
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        return json.loads(output.splitlines()[-1])


@contextmanager
def repeat_in_background(action: Callable[[], object], interval_s: float = 0) -> Iterator[None]:
    is_stopped = threading.Event()

    def repeat_action() -> None:
        while not is_stopped.wait(interval_s):
            action()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


def evict_files(directory: Path, pattern: str = "*/*") -> None:
    for path in directory.glob(pattern):
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def map_huge_pages(byte_count: int) -> memoryview:
    mapping = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
    mapping.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(mapping)


def time_direct_io(paths: list[Path], transfer: Callable[..., int], keeps_bytes: bool) -> float:
    """Returns the time to read or overwrite `paths`, through reused buffers or fresh memory."""
    files = [os.open(path, os.O_RDWR | os.O_DIRECT) for path in paths]
    blocks = [(f, offset) for f in files for offset in range(0, os.fstat(f).st_size, IO_BYTES)]
    memory = map_huge_pages(IO_BYTES * max(len(blocks), IO_THREAD_COUNT))
    # A virtual disk may store zeros faster than data.
    memory[: IO_BYTES * IO_THREAD_COUNT] = os.urandom(IO_BYTES) * IO_THREAD_COUNT
    remaining_blocks = enumerate(blocks)

    def transfer_blocks(thread_index: int) -> None:
        for block_index, (file, offset) in remaining_blocks:
            start = IO_BYTES * (block_index if keeps_bytes else thread_index)
            transfer(file, [memory[start : start + IO_BYTES]], offset)

    start_time = time.monotonic()
    with ThreadPoolExecutor(IO_THREAD_COUNT) as executor:
        list(executor.map(transfer_blocks, range(IO_THREAD_COUNT)))
    seconds = time.monotonic() - start_time
    for file in files:
        os.close(file)
    return seconds


def start_primary(options: argparse.Namespace, *flags: str) -> Server:
    flags += (f"--shards={options.shards}", f"--vector-storage={options.vector_storage}")
    primary = Server(options, options.primary_dir, *flags)
    if primary.client.dbsize() == 0:
        load_flags = [f"--rows={options.rows[-1]}", f"--dimension={options.dimension}"]
        print_result(**primary.run_bench("load", *load_flags))
    return primary


def run_bench_with_costs(
    server: Server, fetch_count: Callable[[], int], *arguments: object
) -> tuple[Any, dict[str, float]]:
    """Also returns the server's CPU time and file reads per counted operation. It leaves out the
    first and last tenth of the operations, and with them the benchmark's setup and checks."""
    samples = []

    def take_sample() -> None:
        read_count = server.read_counter("io", "syscr")
        samples.append((fetch_count(), server.read_cpu_seconds(), read_count))

    take_sample()
    with repeat_in_background(take_sample, 0.05):
        result = server.run_bench(*arguments)
    margin = (samples[-1][0] - samples[0][0]) / 10
    counts = range(int(samples[0][0] + margin), int(samples[-1][0] - margin))
    first, *_, last = [sample for sample in samples if sample[0] in counts]
    count, cpu_seconds, read_count = (end - start for start, end in zip(first, last, strict=True))
    return result, {"cpu_us": round(1e6 * cpu_seconds / count), "file_reads": read_count / count}


def summarize_latency(latency: Any) -> list[float]:
    return [latency[key] for key in ["p50_ms", "p99_ms", "max_ms"]]


def summarize_search(result: Any) -> dict[str, object]:
    assert not result["violations"], result
    summary = {"searches_per_second": result["searches_per_second"], "recall": result["recall"]}
    for name in ["latency", "write_latency"]:
        if result.get(name):
            summary[name] = summarize_latency(result[name])
    return summary | {"errors": result["errors"]}


def measure_growth(options: argparse.Namespace) -> None:
    """Extends the dataset to each count in `--rows`, and measures the cost of requests there."""
    with Server(options, options.primary_dir, f"--shards={options.shards}") as primary:
        for row_count in options.rows:
            first_row = primary.fetch_loaded_row_count()
            if first_row < row_count:
                flags = [f"--rows={row_count}", f"--dimension={options.dimension}"]
                result, costs = run_bench_with_costs(
                    primary, primary.fetch_position, "load", f"--first-row={first_row}", *flags
                )
                print_result(
                    **result,
                    **costs,
                    resident_bytes=primary.read_counter("status", "VmRSS") * 1024,
                    disk_bytes=primary.measure_disk_bytes(),
                )
            if first_row <= row_count and options.seconds > 0:
                primary.client.save()
                measure_request_costs(options, primary)
        primary.client.save()


def measure_request_costs(options: argparse.Namespace, primary: Server) -> None:
    flags = [f"--seconds={options.seconds}"]
    result, costs = run_bench_with_costs(
        primary, primary.fetch_position, "write", f"--rate={options.write_rate}", *flags
    )
    print_result(
        writes_per_second=result["writes_per_second"],
        **costs,
        latency=summarize_latency(result["latency"]),
        errors=result["errors"],
    )
    result, costs = run_bench_with_costs(
        primary, primary.fetch_search_count, "search", RECALL_FLAG, "--connections=128", *flags
    )
    print_result(**summarize_search(result), **costs)


def measure_restart(options: argparse.Namespace) -> None:
    """Restarts with other shard counts, alternating with a direct read of the checkpoint."""
    with start_primary(options) as primary:
        primary.client.save()
    paths = list(primary.directory.glob("checkpoint/*"))
    for shard_count in [48, 4, 24]:
        read_seconds = time_direct_io(paths, os.preadv, keeps_bytes=False)
        read_into_memory_seconds = time_direct_io(paths, os.preadv, keeps_bytes=True)
        evict_files(primary.directory)
        with Server(options, options.primary_dir, f"--shards={shard_count}") as server:
            print_result(
                shard_count=shard_count,
                file_bytes=sum(path.stat().st_size for path in paths),
                read_seconds=read_seconds,
                read_into_memory_seconds=read_into_memory_seconds,
                restart_seconds=server.start_seconds,
            )


def measure_checkpoint(options: argparse.Namespace) -> None:
    """Compares latencies at a fixed load without checkpoints and with back-to-back ones."""
    flags = ["--rate=4000", f"--write-rate={options.write_rate}", f"--seconds={options.seconds}"]
    flags.append(RECALL_FLAG)
    with start_primary(options) as primary:
        primary.client.save()
        for _ in range(3):
            print_result(checkpoints=False, **summarize_search(primary.run_bench("search", *flags)))
            with repeat_in_background(primary.client.save):
                result = primary.run_bench("search", *flags)
            print_result(checkpoints=True, **summarize_search(result))


def measure_disk_writes(options: argparse.Namespace) -> None:
    """Compares the bytes that a primary writes to disk with the bytes of its log."""
    with start_primary(options) as primary:
        primary.client.save()
        start_time = time.monotonic()

        def read_counters() -> tuple[int, int]:
            log_bytes = primary.client.info("persistence")["log_appended_bytes"]
            return log_bytes, primary.read_counter("io", "write_bytes")

        def print_sample() -> None:
            log_bytes, disk_bytes = (a - b for a, b in zip(read_counters(), start, strict=True))
            print_result(
                seconds=round(time.monotonic() - start_time),
                key_count=primary.client.dbsize(),
                log_bytes=log_bytes,
                write_ratio=disk_bytes / max(log_bytes, 1),
                read_call_count=primary.read_counter("io", "syscr"),
                used_bytes=primary.measure_disk_bytes(),
            )

        start = read_counters()
        with repeat_in_background(print_sample, options.seconds / 20):
            flags = [f"--rate={options.write_rate}", f"--seconds={options.seconds}"]
            print_result(**primary.run_bench("write", "--turnover", *flags))


def measure_disk_mode(options: argparse.Namespace) -> None:
    """Syncs and searches a replica under writes, alternating with the disk's limits."""
    with start_primary(options) as primary:
        primary.client.save()
        for vector_storage in options.replica_storages * options.repeats:
            if vector_storage == "disk":
                measure_raw_write(options, primary.client.dbsize())
            with write_in_background(options, primary):
                replica = start_replica(options, primary, vector_storage)
            with replica:
                print_sync(replica)
                if options.seconds > 0:
                    measure_replica_searches(options, primary, replica)
            remove_replica(options)


def measure_raw_write(options: argparse.Namespace, key_count: int) -> None:
    """Writes as many bytes as the vectors have."""
    path = options.data_dir / "raw"
    with path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, key_count * 4 * options.dimension)
    print_result(raw_write_seconds=time_direct_io([path], os.pwritev, keeps_bytes=False))
    path.unlink()
    # Freeing the blocks must not overlap the next measurement.
    os.sync()


def measure_random_io(options: argparse.Namespace, path: Path, direction: str) -> int:
    """Returns the direct reads or writes of one vector per second, at a queue depth of 128."""
    command = ["fio", "--name=raw", f"--filename={path}", f"--rw=rand{direction}", "--direct=1"]
    command += [f"--bs={4 * options.dimension}", "--ioengine=libaio", "--iodepth=32", "--numjobs=4"]
    command += ["--runtime=3", "--time_based", "--norandommap", "--invalidate=0"]
    command += ["--group_reporting", "--output-format=json"]
    report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    return round(float(report["jobs"][0][direction]["iops"]))


def print_sync(replica: Server) -> None:
    redo = replica.read_log_fields("redo finished")
    print_result(
        key_count=replica.client.dbsize(),
        time_to_serve_seconds=replica.start_seconds,
        transfer_seconds=replica.read_log_fields("received a snapshot")["elapsed_ms"] / 1000,
        redo_seconds=int(redo["redo_ms"]) / 1000,
        redo_change_count=int(redo["position"]) - int(redo["start_position"]),
        cpu_seconds=replica.read_cpu_seconds(),
    )


def measure_replica_searches(options: argparse.Namespace, primary: Server, replica: Server) -> None:
    """Saturates the replica under writes. The disk's random reads are measured before that, with
    the replica idle and with it following the same write rate."""
    replica.client.save()
    paths = list(replica.directory.glob("vectors/*"))
    idle_rates = [measure_random_io(options, path, "read") for path in paths]
    with write_in_background(options, primary):
        following_rates = [measure_random_io(options, path, "read") for path in paths]
    flags = [f"--seconds={options.seconds}", f"--write-rate={options.write_rate}"]
    lags_ms = []

    def evict_and_sample_lag() -> None:
        evict_files(replica.directory, "vectors/*")
        lags_ms.append(replica.client.info("replication")["lag_ms"])

    with repeat_in_background(evict_and_sample_lag, 0.1):
        result, costs = run_bench_with_costs(
            replica, replica.fetch_search_count, "search", "--recall-queries=0", *flags
        )
    key_count = replica.client.dbsize()
    print_result(
        **summarize_search(result),
        **costs,
        reads_per_second=round(costs["file_reads"] * result["searches_per_second"]),
        idle_raw_reads_per_second=idle_rates,
        following_raw_reads_per_second=following_rates,
        max_lag_ms=max(lags_ms),
        resident_bytes_per_key=replica.read_counter("status", "VmRSS") * 1024 // key_count,
        peak_bytes_per_key=replica.read_counter("status", "VmHWM") * 1024 // key_count,
    )


def measure_disk_redo(options: argparse.Namespace) -> None:
    """Times a disk-mode replica on a backlog of `--seconds` of writes: first while it serves, then
    in the redo after a restart. The disk's random writes are measured on the same file."""
    with start_primary(options, "--log-retention=64gb") as primary:
        for _ in range(options.repeats):
            with start_replica(options, primary, "disk") as replica:
                replica.client.save()
                start_position = replica.fetch_position()
                replica.process.send_signal(signal.SIGSTOP)
                primary.run_bench("write", "--closed-loop", f"--seconds={options.seconds}")
                change_count = primary.fetch_position() - start_position
                start_time, start_count = time.monotonic(), replica.read_counter("io", "syscw")
                replica.process.send_signal(signal.SIGCONT)
                while replica.fetch_position() < start_position + change_count:
                    time.sleep(0.01)
                print_result(
                    change_count=change_count,
                    followed_per_second=round(change_count / (time.monotonic() - start_time)),
                    write_call_count=replica.read_counter("io", "syscw") - start_count,
                )
            evict_files(replica.directory)
            with restart_replica(options, primary, "disk") as replica:
                redo = replica.read_log_fields("redo finished")
            change_count = int(redo["position"]) - int(redo["start_position"])
            path = next(replica.directory.glob("vectors/*"))
            print_result(
                change_count=change_count,
                redone_per_second=round(1000 * change_count / max(int(redo["redo_ms"]), 1)),
                raw_writes_per_second=measure_random_io(options, path, "write"),
            )
            remove_replica(options)


@contextmanager
def write_in_background(options: argparse.Namespace, primary: Server) -> Iterator[None]:
    """Enters after three seconds' worth of writes, by which time the node's buffers are in use."""
    command = primary.create_bench_command("write", f"--rate={options.write_rate}", "--seconds=900")
    end_position = primary.fetch_position() + 3 * options.write_rate
    with subprocess.Popen(command) as writer:
        try:
            while primary.fetch_position() < end_position:
                assert writer.poll() is None, "bench write exited"
                time.sleep(0.1)
            yield
        finally:
            writer.kill()


def remove_replica(options: argparse.Namespace) -> None:
    shutil.rmtree(options.data_dir / "replica", ignore_errors=True)
    os.sync()


def restart_replica(options: argparse.Namespace, primary: Server, vector_storage: str) -> Server:
    flags = ["--shards=24", f"--replica-of={primary.address}", f"--vector-storage={vector_storage}"]
    return Server(options, options.data_dir / "replica", *flags)


def start_replica(options: argparse.Namespace, primary: Server, vector_storage: str) -> Server:
    shutil.rmtree(options.data_dir / "replica", ignore_errors=True)
    return restart_replica(options, primary, vector_storage)


def measure_donor(options: argparse.Namespace) -> None:
    """Measures a donor's peak growth during a sync, without and with back-to-back checkpoints."""
    for has_checkpoints in [False, True] * options.repeats:
        with start_primary(options) as primary, write_in_background(options, primary):
            Path(f"/proc/{primary.process.pid}/clear_refs").write_text("5")
            start_kib = primary.read_counter("status", "VmRSS")
            action = primary.client.save if has_checkpoints else primary.client.ping
            with repeat_in_background(action, 0.01), start_replica(options, primary, "memory"):
                growth_bytes = 1024 * (primary.read_counter("status", "VmHWM") - start_kib)
        print_result(checkpoints=has_checkpoints, growth_bytes=growth_bytes)
    remove_replica(options)


def parse_counts(text: str) -> list[int]:
    return [int(float(part.replace("k", "e3").replace("m", "e6"))) for part in text.split(",")]


def main() -> None:
    scenarios = {
        "growth": measure_growth,
        "restart": measure_restart,
        "checkpoint": measure_checkpoint,
        "donor": measure_donor,
        "disk-writes": measure_disk_writes,
        "disk-mode": measure_disk_mode,
        "disk-redo": measure_disk_redo,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--primary-dir", type=Path, help="default: primary under --data-dir")
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--rows", type=parse_counts, default="1m", help="a list for growth")
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--dimension", type=int, default=128)
    parser.add_argument("--write-rate", type=int, default=15000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3, help="for scenarios with a replica")
    parser.add_argument("--vector-storage", default="memory", help="of the primary")
    parser.add_argument("--replica-storages", nargs="+", default=["disk", "memory"])
    parser.add_argument("--client-cores", default=f"0-{(os.cpu_count() or 1) - 1}")
    options = parser.parse_args()
    options.data_dir.mkdir(parents=True, exist_ok=True)
    options.primary_dir = options.primary_dir or options.data_dir / "primary"
    scenarios[options.scenario](options)


if __name__ == "__main__":
    main()
