#!/usr/bin/env python3
"""Compares searches/s at one recall@10 with SymphonyQG, alternating on the same cores.

    pip install numpy rabitqlib==0.9.0
    scripts/compare_search.py WORK_DIRECTORY --base-file base.fbin --query-file query.fbin
    scripts/compare_search.py WORK_DIRECTORY --distribution text --rows 3m --dimension 768

Each `--binary` is measured through the socket, with a new process in each round. SymphonyQG runs in
this process, on batches of queries and in huge pages. The metric is L2. `WORK_DIRECTORY` keeps the
vectors and indexes for later runs. Prints one JSON object for each measurement, and then a summary.
"""

import argparse
import bisect
import json
import os
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from rabitqlib import SymqgIndex  # type: ignore[import-not-found, unused-ignore]

NEIGHBOR_COUNT = 10
MAX_QUERY_COUNT = 5000
MAX_PEER_EF = 4096
# Above this dimension, SymphonyQG is faster with 8-bit vectors.
MAX_FULL_PRECISION_DIMENSION = 128
HUGE_PAGE_TUNABLE = "glibc.malloc.hugetlb=1"
TRUTH_BLOCK_ROW_COUNT = 50_000
POLL_INTERVAL_S = 0.2
PEER_NAME = "SymphonyQG"


def parse_cores(text: str) -> set[int]:
    first, _, last = text.partition("-")
    return set(range(int(first), int(last or first) + 1))


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def read_matrix(path: Path, dtype: type) -> Any:
    shape = tuple(int(count) for count in np.fromfile(path, np.uint32, 2))
    return np.memmap(path, dtype, "r", 8, shape)


def run_bench(options: argparse.Namespace, *arguments: object, uses_all_cores: bool = False) -> Any:
    """Runs `vecgraft bench` of the first binary, and returns its summary."""
    cores = options.client_cores | (options.server_cores if uses_all_cores else set())
    output = subprocess.check_output(
        [options.binaries[0], "bench", *map(str, arguments)],
        preexec_fn=lambda: os.sched_setaffinity(0, cores),
    )
    return json.loads(output.splitlines()[-1])


def write_ground_truth(base: Any, queries: Any, path: Path) -> None:
    nearest_rows = np.empty((len(queries), 0), np.int64)
    nearest_scores = np.empty((len(queries), 0), np.float32)
    for start in range(0, len(base), TRUTH_BLOCK_ROW_COUNT):
        block = np.array(base[start : start + TRUTH_BLOCK_ROW_COUNT])
        block_rows = np.broadcast_to(start + np.arange(len(block)), (len(queries), len(block)))
        scores = np.hstack([nearest_scores, (block * block).sum(1) - 2 * queries @ block.T])
        columns = np.argpartition(scores, NEIGHBOR_COUNT - 1)[:, :NEIGHBOR_COUNT]
        nearest_rows = np.take_along_axis(np.hstack([nearest_rows, block_rows]), columns, 1)
        nearest_scores = np.take_along_axis(scores, columns, 1)
    np.concatenate([nearest_rows.shape, nearest_rows.ravel()]).astype(np.uint32).tofile(path)


def prepare_files(options: argparse.Namespace) -> None:
    """Sets `base_file`, `query_file` and `truth_file`, and creates those that are missing."""
    prefix = options.work_directory / "data"
    options.truth_file = Path(f"{prefix}-truth.ibin")
    is_generated = options.base_file is None
    if is_generated:
        options.base_file = Path(f"{prefix}-base.fbin")
        options.query_file = Path(f"{prefix}-query.fbin")
    if options.truth_file.exists():
        return
    if is_generated:
        shape = ["--distribution", options.distribution, "--dimension", options.dimension]
        sizes = [
            "--rows",
            options.rows,
            "--queries",
            MAX_QUERY_COUNT,
            "--neighbors",
            NEIGHBOR_COUNT,
        ]
        run_bench(options, "generate", prefix, *shape, *sizes, uses_all_cores=True)
    else:
        queries = np.array(read_matrix(options.query_file, np.float32)[:MAX_QUERY_COUNT])
        write_ground_truth(read_matrix(options.base_file, np.float32), queries, options.truth_file)


class Peer:
    def __init__(self, options: argparse.Namespace) -> None:
        self.thread_count = len(options.server_cores)
        self.queries = np.array(read_matrix(options.query_file, np.float32)[:MAX_QUERY_COUNT])
        self.expected_rows = read_matrix(options.truth_file, np.uint32).astype(np.int64)
        path = options.work_directory / "symphonyqg.index"
        if path.exists():
            self.index = SymqgIndex.load(path)
        else:
            base = read_matrix(options.base_file, np.float32)
            bit_count = 32 if base.shape[1] <= MAX_FULL_PRECISION_DIMENSION else 8
            self.index = SymqgIndex(base.shape[1], nbits=bit_count, max_degree=32, seed=1)
            self.index.add(np.array(base), num_threads=self.thread_count)
            self.index.save(path)
        self.ef = bisect.bisect_left(
            range(MAX_PEER_EF), options.recall, lo=NEIGHBOR_COUNT, key=self.measure_recall
        )

    def search_queries(self, ef: int) -> Any:
        return self.index.search(self.queries, NEIGHBOR_COUNT, ef, num_threads=self.thread_count)[0]

    def measure_recall(self, ef: int) -> float:
        matches = self.search_queries(ef)[:, :, None] == self.expected_rows[:, None, :]
        return float(matches.any(axis=1).mean())

    def measure_searches(self, duration_s: float) -> dict[str, Any]:
        recall = self.measure_recall(self.ef)
        start_time, search_count = time.perf_counter(), 0
        while (elapsed_s := time.perf_counter() - start_time) < duration_s:
            search_count += len(self.search_queries(self.ef))
        return {"ef": self.ef, "recall": recall, "searches_per_second": search_count / elapsed_s}


def is_serving(port: int) -> bool:
    try:
        with socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(b"*1\r\n$6\r\nDBSIZE\r\n")
            return connection.recv(1) == b":"
    except OSError:
        return False


@contextmanager
def run_server(options: argparse.Namespace, binary: Path, data_directory: Path) -> Iterator[str]:
    """Yields the address of a server that has loaded the base file."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    address, marker = f"127.0.0.1:{port}", Path(f"{data_directory}.loaded")
    flags = ["--port", str(port), "--data-dir", str(data_directory), "--log-level", "error"]
    process = subprocess.Popen([str(binary), "server", *flags], stdout=sys.stderr)
    try:
        while not is_serving(port):
            if process.poll() is not None:
                sys.exit(f"{binary} exited with status {process.returncode}")
            time.sleep(POLL_INTERVAL_S)
        if not marker.exists():
            files = ["--base-file", options.base_file, "--query-file", options.query_file]
            row_count = len(read_matrix(options.base_file, np.float32))
            run_bench(options, "load", "--address", address, "--rows", row_count, *files)
            marker.touch()
        time.sleep(options.settle_seconds)
        yield address
    finally:
        process.terminate()
        process.wait()


def measure_binary(options: argparse.Namespace, binary: Path) -> dict[str, Any]:
    with run_server(options, binary, options.work_directory / binary.name) as address:
        flags = ["--address", address, "--seconds", options.seconds, "--ef", options.ef]
        flags += ["--pipeline", options.pipeline]
        truth = ["--truth-file", options.truth_file, "--recall-queries", MAX_QUERY_COUNT]
        summary = run_bench(options, "search", *flags, "--target-recall", options.recall, *truth)
    names = ["ef_runtime", "epsilon", "recall", "searches_per_second", "latency", "generator"]
    return {name: summary[name] for name in names}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("work_directory", type=Path, help="one for each dataset")
    add_option(
        "--binary", type=parse_path, action="append", dest="binaries", help="may be repeated"
    )
    add_option("--base-file", type=parse_path, help="default: generated vectors")
    add_option("--query-file", type=parse_path)
    add_option("--distribution", choices=["text", "catalog"], default="text")
    add_option("--rows", default="1m")
    add_option("--dimension", type=int, default=768)
    add_option("--server-cores", type=parse_cores, default="0-15", help="also those of the peer")
    add_option("--client-cores", type=parse_cores, default="16-31")
    add_option("--recall", type=float, default=0.95)
    add_option("--ef", type=int, default=32, help="EF_RUNTIME; EPSILON is the least that suffices")
    add_option("--pipeline", type=int, default=1, help="requests in flight on each connection")
    add_option("--rounds", type=int, default=3)
    add_option("--seconds", type=float, default=5, help="of each measurement")
    add_option("--settle-seconds", type=float, default=10, help="for a server's background work")
    options = parser.parse_args()
    options.binaries = options.binaries or [Path("target/release/vecgraft")]
    if (options.base_file is None) != (options.query_file is None):
        parser.error("--base-file and --query-file must be given together")
    if len({binary.name for binary in options.binaries}) < len(options.binaries):
        parser.error("each --binary needs its own file name, which names its data directory")
    return options


def main() -> None:
    options = parse_options()
    os.sched_setaffinity(0, options.server_cores)
    if os.environ.get("GLIBC_TUNABLES") != HUGE_PAGE_TUNABLE:
        environment = os.environ | {"GLIBC_TUNABLES": HUGE_PAGE_TUNABLE}
        os.execve(sys.executable, [sys.executable, *sys.argv], environment)
    del os.environ["GLIBC_TUNABLES"]
    options.work_directory.mkdir(parents=True, exist_ok=True)
    prepare_files(options)
    peer = Peer(options)
    rates: dict[str, list[int]] = {}

    def report_measurement(name: str, measurement: dict[str, Any]) -> None:
        rates.setdefault(name, []).append(round(measurement["searches_per_second"]))
        print(json.dumps({"name": name} | measurement), flush=True)

    for _ in range(options.rounds):
        for binary in options.binaries:
            report_measurement(binary.name, measure_binary(options, binary))
        report_measurement(PEER_NAME, peer.measure_searches(options.seconds))
    for name, own_rates in rates.items():
        pairs = zip(own_rates, rates[PEER_NAME], strict=True)
        ratios = [round(rate / peer_rate, 2) for rate, peer_rate in pairs]
        summary = {"searches_per_second": own_rates, "ratios_to_peer": ratios}
        print(
            json.dumps(
                {"name": name, **summary, "median_ratio": round(statistics.median(ratios), 2)}
            )
        )


if __name__ == "__main__":
    main()
