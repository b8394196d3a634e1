#!/usr/bin/env python3
"""Compares searches/s with SymphonyQG and hnswlib at equal recall@10, on the same cores in turn.

    pip install numpy redis rabitqlib==0.9.0 hnswlib==0.8.0
    scripts/compare_search.py WORK_DIRECTORY base.fbin query.fbin

vecgraft is measured through the socket: at default settings, and at the
cheapest `EF_RUNTIME` and `EPSILON` that reach `--recall` on the first half of the queries.
All figures are from the second half. The peers run in this process, on batches of queries and in
huge pages, at the lowest `ef` that reaches vecgraft's recall. The metric is L2. `WORK_DIRECTORY`
keeps all indexes for later runs. Prints one JSON object for each measurement, then a summary.
"""

import argparse
import bisect
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import hnswlib  # type: ignore[import-untyped, unused-ignore]
import numpy as np
import redis
from rabitqlib import SymqgIndex  # type: ignore[import-not-found, unused-ignore]

NEIGHBOR_COUNT = 10
MAX_PEER_EF = 4096
EF_RUNTIMES = [10, 14, 20, 32]
EPSILONS = [step / 200 for step in range(101)]
# Above this dimension, SymphonyQG is faster with 8-bit vectors.
MAX_FULL_PRECISION_DIMENSION = 128
HUGE_PAGE_TUNABLE = "glibc.malloc.hugetlb=1"
TRUTH_BLOCK_ROW_COUNT = 20_000
# A hit within this fraction of the K-th exact distance ties with it.
TIE_TOLERANCE = 1e-5
POLL_INTERVAL_S = 0.2
IDLE_INTERVAL_S = 2
MAX_IDLE_CORE_COUNT = 0.05


def parse_cores(text: str) -> set[int]:
    first, _, last = text.partition("-")
    return set(range(int(first), int(last or first) + 1))


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def read_vectors(path: Path) -> Any:
    shape = tuple(int(count) for count in np.fromfile(path, np.uint32, 2))
    return np.memmap(path, np.float32, "r", 8, shape)


class QuerySet:
    """Queries, and the exact distance of the K-th neighbor of each, which `truth_path` caches."""

    def __init__(self, base: Any, queries: Any, truth_path: Path) -> None:
        self.base, self.queries = base, np.array(queries)
        if not truth_path.exists():
            np.save(truth_path, self.find_exact_neighbors())
        self.radii = self.compute_distances(np.load(truth_path)).max(1, keepdims=True)

    def find_exact_neighbors(self) -> Any:
        rows, scores = [], []
        for start in range(0, len(self.base), TRUTH_BLOCK_ROW_COUNT):
            block = np.array(self.base[start : start + TRUTH_BLOCK_ROW_COUNT])
            block_scores = (block * block).sum(1) - 2 * self.queries @ block.T
            count = min(NEIGHBOR_COUNT, len(block))
            columns = np.argpartition(block_scores, count - 1)[:, :count]
            rows.append(start + columns)
            scores.append(np.take_along_axis(block_scores, columns, 1))
        columns = np.argsort(np.hstack(scores))[:, :NEIGHBOR_COUNT]
        return np.take_along_axis(np.hstack(rows), columns, 1)

    def compute_distances(self, rows: Any) -> Any:
        return np.square(self.base[rows] - self.queries[:, None, :]).sum(2)

    def compute_recall(self, rows: Any) -> float:
        return float((self.compute_distances(rows) <= self.radii * (1 + TIE_TOLERANCE)).mean())


class Peer(ABC):
    def __init__(self, options: argparse.Namespace, query_set: QuerySet) -> None:
        self.thread_count, self.query_set = len(options.server_cores), query_set
        self.recalls_by_ef: dict[int, float] = {}
        self.name = type(self).__name__
        self.index = self.open_index(options.work_directory / f"{self.name.lower()}.index")

    @abstractmethod
    def open_index(self, path: Path) -> Any:
        """Loads the index from `path`, or builds it and saves it there."""

    @abstractmethod
    def search_queries(self, queries: Any, ef: int) -> Any:
        """Returns the row numbers of each query's neighbors."""

    def measure_recall(self, ef: int) -> float:
        if ef not in self.recalls_by_ef:
            rows = self.search_queries(self.query_set.queries, ef)
            self.recalls_by_ef[ef] = self.query_set.compute_recall(rows)
        return self.recalls_by_ef[ef]

    def find_lowest_ef(self, recall: float) -> int:
        """Doubles `ef` before it bisects, because searches with a high `ef` take long."""
        high_ef = NEIGHBOR_COUNT
        while high_ef < MAX_PEER_EF and self.measure_recall(high_ef) < recall:
            high_ef *= 2
        low_ef = max(NEIGHBOR_COUNT, high_ef // 2)
        return bisect.bisect_left(range(high_ef), recall, low_ef, key=self.measure_recall)

    def measure_searches(self, recall: float, duration_s: float) -> dict[str, Any]:
        ef = self.find_lowest_ef(recall)
        # In a long batch, threads rarely wait for the slowest one.
        batch = np.tile(self.query_set.queries, (5, 1))
        start_time, start_cpu_s, search_count = time.perf_counter(), time.process_time(), 0
        while (elapsed_s := time.perf_counter() - start_time) < duration_s:
            search_count += len(self.search_queries(batch, ef))
        return {
            "cpu_us": 1e6 * (time.process_time() - start_cpu_s) / search_count,
            "searches_per_second": search_count / elapsed_s,
            "recall": self.measure_recall(ef),
            "ef": ef,
        }


class SymphonyQG(Peer):
    def open_index(self, path: Path) -> Any:
        if path.exists():
            return SymqgIndex.load(path)
        base = self.query_set.base
        bit_count = 32 if base.shape[1] <= MAX_FULL_PRECISION_DIMENSION else 8
        index = SymqgIndex(base.shape[1], nbits=bit_count, max_degree=32, seed=1)
        index.add(base, num_threads=self.thread_count)
        index.save(path)
        return index

    def search_queries(self, queries: Any, ef: int) -> Any:
        return self.index.search(queries, NEIGHBOR_COUNT, ef, num_threads=self.thread_count)[0]


class Hnswlib(Peer):
    def open_index(self, path: Path) -> Any:
        base = self.query_set.base
        index = hnswlib.Index("l2", base.shape[1])
        if path.exists():
            index.load_index(str(path))
        else:
            index.init_index(len(base), M=16, ef_construction=200)
            index.add_items(base, num_threads=self.thread_count)
            index.save_index(str(path))
        return index

    def search_queries(self, queries: Any, ef: int) -> Any:
        self.index.set_ef(ef)
        return self.index.knn_query(queries, NEIGHBOR_COUNT, num_threads=self.thread_count)[0]


class Server:
    def __init__(self, options: argparse.Namespace, process_id: int) -> None:
        self.options, self.process_id = options, process_id
        self.client: Any = redis.Redis(port=options.port, protocol=2, socket_timeout=None)

    def is_serving(self) -> bool:
        try:
            return bool(self.client.info("replication")["state"] == "serving")
        except redis.ConnectionError:
            return False

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process_id}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def has_background_work(self) -> bool:
        reply = self.client.execute_command("FT.INFO", "products")
        field = reply[reply.index(b"vector_fields") + 1][0]
        return int(field[field.index(b"background_work") + 1]) != 0

    def wait_for_background_work(self) -> None:
        """Also waits for calibration, and for the audit of the graph that follows each start."""
        while True:
            old_seconds = self.read_cpu_seconds()
            time.sleep(IDLE_INTERVAL_S)
            core_count = (self.read_cpu_seconds() - old_seconds) / IDLE_INTERVAL_S
            if core_count < MAX_IDLE_CORE_COUNT and not self.has_background_work():
                return

    def run_bench(self, command: str, *flags: object) -> Any:
        arguments = [self.options.binary, "bench", command, *flags]
        output = subprocess.check_output(
            [*map(str, arguments), "--address", f"127.0.0.1:{self.options.port}"],
            preexec_fn=lambda: os.sched_setaffinity(0, self.options.client_cores),
        )
        return json.loads(output.splitlines()[-1])

    def measure_recall(self, query_set: QuerySet, ef: int = 0, epsilon: float = 0) -> float:
        attributes = f" EF_RUNTIME {ef} EPSILON {epsilon}" if ef else ""
        query = f"*=>[KNN {NEIGHBOR_COUNT} @v $q{attributes}]"
        pipeline = self.client.pipeline(transaction=False)
        for vector in query_set.queries:
            flags = ["PARAMS", 2, "q", vector.tobytes(), "NOCONTENT", "TIMEOUT", 0]
            pipeline.execute_command("FT.SEARCH", "products", query, *flags)
        rows = [[int(key.removeprefix(b"p:")) for key in reply[1:]] for reply in pipeline.execute()]
        return query_set.compute_recall(np.array(rows))

    def find_cheapest_effort(self, query_set: QuerySet) -> tuple[int, float]:
        """Returns the `EF_RUNTIME` and `EPSILON` that reach `--recall` with the fewest codes."""
        efforts = []
        for ef in EF_RUNTIMES:
            measure_recall = partial(self.measure_recall, query_set, ef)
            index = bisect.bisect_left(EPSILONS, self.options.recall, key=measure_recall)
            if index < len(EPSILONS):
                old_count = self.client.info("all")["search_code_read_count"]
                measure_recall(EPSILONS[index])
                code_count = self.client.info("all")["search_code_read_count"] - old_count
                efforts.append((code_count, ef, EPSILONS[index]))
        if not efforts:
            sys.exit(f"no EF_RUNTIME of {EF_RUNTIMES} reaches --recall {self.options.recall}")
        return min(efforts)[1:]

    def measure_searches(
        self, query_set: QuerySet, ef: int = 0, epsilon: float = 0
    ) -> dict[str, Any]:
        flags = ["--seconds", self.options.seconds, "--pipeline", self.options.pipeline]
        flags += ["--ef", ef, "--epsilon", epsilon] if ef else []
        old_cpu_s, old_count = self.read_cpu_seconds(), self.client.info("all")["search_count"]
        summary = self.run_bench("search", *flags, "--recall-queries", 0)
        search_count = self.client.info("all")["search_count"] - old_count
        summary["cpu_us"] = 1e6 * (self.read_cpu_seconds() - old_cpu_s) / search_count
        if summary["errors"]:
            sys.exit(f"searches failed: {summary['errors']}")
        summary["recall"] = self.measure_recall(query_set, ef, epsilon)
        summary["is_client_limit"] = summary["generator"]["is_limit"]
        names = ["cpu_us", "searches_per_second", "recall", "ef_runtime", "epsilon"]
        return {name: summary[name] for name in [*names, "is_client_limit", "work_per_search"]}


@contextmanager
def run_server(options: argparse.Namespace, cores: set[int]) -> Iterator[Server]:
    flags = ["--port", options.port, "--data-dir", options.data_directory, "--log-level", "error"]
    flags += ["--log-retention", "64mb"]
    process = subprocess.Popen(
        [str(options.binary), "server", *map(str, flags)],
        stdout=sys.stderr,
        preexec_fn=lambda: os.sched_setaffinity(0, cores),
    )
    try:
        server = Server(options, process.pid)
        while not server.is_serving():
            if process.poll() is not None:
                sys.exit(f"{options.binary} exited with status {process.returncode}")
            time.sleep(POLL_INTERVAL_S)
        yield server
    finally:
        process.terminate()
        process.wait()


def load_vectors(options: argparse.Namespace, query_set: QuerySet) -> None:
    """Fills `data_directory`, unless an earlier run has."""
    marker, query_file = options.data_directory / "loaded", options.work_directory / "query.fbin"
    if marker.exists():
        return
    shutil.rmtree(options.data_directory, ignore_errors=True)
    header = np.array(query_set.queries.shape, np.uint32)
    query_file.write_bytes(header.tobytes() + query_set.queries.tobytes())
    with run_server(options, options.server_cores | options.client_cores) as server:
        files = ["--base-file", options.base_file, "--query-file", query_file]
        server.run_bench("load", "--rows", len(query_set.base), *files)
        server.wait_for_background_work()
        server.client.save()
    marker.touch()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("work_directory", type=parse_path, help="one for each dataset")
    add_option("base_file", type=parse_path)
    add_option("query_file", type=parse_path)
    add_option("--binary", type=parse_path, default="target/release/vecgraft")
    add_option("--port", type=int, default=7400)
    add_option("--server-cores", type=parse_cores, default="0-3", help="also those of the peer")
    add_option("--client-cores", type=parse_cores, default="4-7")
    add_option("--recall", type=float, default=0.95)
    add_option("--pipeline", type=int, default=1, help="requests in flight on each connection")
    add_option("--rounds", type=int, default=3, help="0 only builds the indexes")
    add_option("--seconds", type=float, default=5, help="of each measurement")
    add_option("--warm-up-seconds", type=float, default=15, help="of searches, for calibration")
    options = parser.parse_args()
    options.data_directory = options.work_directory / "vecgraft-data"
    return options


def main() -> None:
    options = parse_options()
    if os.environ.pop("GLIBC_TUNABLES", None) != HUGE_PAGE_TUNABLE:
        environment = os.environ | {"GLIBC_TUNABLES": HUGE_PAGE_TUNABLE}
        os.sched_setaffinity(0, options.server_cores)
        os.execve(sys.executable, [sys.executable, *sys.argv], environment)
    options.work_directory.mkdir(parents=True, exist_ok=True)
    tuning_set, query_set = (
        QuerySet(
            read_vectors(options.base_file), half, options.work_directory / f"truth{index}.npy"
        )
        for index, half in enumerate(np.array_split(read_vectors(options.query_file), 2))
    )
    load_vectors(options, query_set)
    peers = [SymphonyQG(options, query_set), Hnswlib(options, query_set)]
    if options.rounds == 0:
        return
    ratios: dict[tuple[str, str], list[float]] = {}
    with run_server(options, options.server_cores) as server:
        efforts = {"default": (0, 0.0), "tuned": server.find_cheapest_effort(tuning_set)}
        server.wait_for_background_work()
        server.run_bench("search", "--seconds", options.warm_up_seconds, "--recall-queries", 0)
        for setting, effort in options.rounds * list(efforts.items()):
            measurement = server.measure_searches(query_set, *effort)
            server.wait_for_background_work()
            line = {"setting": setting, "vecgraft": measurement}
            for peer in peers:
                result = peer.measure_searches(measurement["recall"], options.seconds)
                ratio = measurement["searches_per_second"] / result["searches_per_second"]
                ratios.setdefault((setting, peer.name), []).append(round(ratio, 2))
                line[peer.name] = result
            print(json.dumps(line), flush=True)
    for (setting, name), values in ratios.items():
        median = statistics.median(values)
        print(json.dumps({"setting": setting, "peer": name, "ratios": values, "median": median}))


if __name__ == "__main__":
    main()
