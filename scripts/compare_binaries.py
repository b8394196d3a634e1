#!/usr/bin/env python3
"""Prints the headline figures of the marketplace workload for each server binary, as a table.

Each binary loads its own data once. The binaries then take turns, and each turn begins with a copy
of that data. The primary gets half of the cores, a replica three eighths, and the clients the rest.
With `--seconds 3` and without `spike`, a turn takes about 3 minutes on 32 cores. Commit 42c0387,
the first version, supports the sections `search`, `write` and `sync`.
"""

import argparse
import contextlib
import json
import os
import runpy
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Figures = dict[str, float | None]

SECTIONS = ["search", "write", "replica", "voters", "sync", "spike"]
CORES = sorted(os.sched_getaffinity(0))
PRIMARY_CORES = CORES[: len(CORES) // 2]
REPLICA_CORES = CORES[len(CORES) // 2 : len(CORES) * 7 // 8]
CLIENT_CORES = CORES[len(CORES) * 7 // 8 :]


def format_cores(cores: list[int]) -> str:
    return ",".join(map(str, cores))


def call_command(port: int, command: bytes) -> bytes:
    """Returns the first line of the reply."""
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(command + b"\r\n")
        return connection.makefile("rb").readline()


def fetch_info(port: int) -> dict[str, str]:
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(b"INFO\r\n")
        reader = connection.makefile("rb")
        lines = reader.read(int(reader.readline()[1:])).decode().splitlines()
    return dict(line.split(":", 1) for line in lines if ":" in line)


def is_ready(port: int) -> bool:
    """Returns whether the node answers reads and has all vectors."""
    with contextlib.suppress(ConnectionError):
        is_serving = call_command(port, b"DBSIZE").startswith(b":")
        # Versions before 0.2.0 lack the field, and serve only with all vectors.
        return is_serving and fetch_info(port).get("local_vector_percent", "100") == "100"
    return False


def measure_catch_up(port: int, start_position: int, end_position: int) -> float | None:
    """Returns the changes/s, or None if the node stops serving.

    The first twentieth of the changes is left out, because the node may reconnect during it.
    """
    start_time, first_position, position = time.monotonic(), start_position, start_position
    while position < end_position:
        time.sleep(0.002)
        info = fetch_info(port)
        if info["state"] != "serving":
            return None
        position = int(info["position"])
        if position < start_position + (end_position - start_position) / 20:
            start_time, first_position = time.monotonic(), position
    return (end_position - first_position) / (time.monotonic() - start_time)


def allocate_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def describe_latency(name: str, summary: Any) -> Figures:
    latency = summary["latency"]
    return {f"{name}: {key}, ms": latency[f"{key}_ms"] for key in ("p50", "p99", "max")}


@dataclass
class Subject:
    """One server binary and its directories."""

    binary: Path
    directory: Path
    options: argparse.Namespace

    def run_bench(self, cores: list[int], flags: str, *arguments: str | Path) -> Any:
        """`flags` are separated by spaces. Exits if an answer was wrong."""
        command = ["taskset", "-c", format_cores(cores), self.options.bench, "bench"]
        command += [*flags.split(), "--workload", "marketplace", *arguments]
        output = subprocess.check_output(command, text=True)
        with self.options.output.open("a") as file:
            line = {"binary": str(self.binary), "flags": flags} | json.loads(output)
            print(json.dumps(line), file=file)
        return line

    def run_with_own_nodes(self, cores: list[int], flags: str) -> Any:
        directory = self.directory / "run"
        return self.run_bench(cores, flags, "--binary", self.binary, "--data-dir", directory)

    @contextlib.contextmanager
    def start_node(
        self, name: str, cores: list[int], *flags: str, port: int = 0
    ) -> Iterator[tuple[int, subprocess.Popen[bytes]]]:
        """Yields the port and the process."""
        port = port or allocate_port()
        command = ["taskset", "-c", format_cores(cores), str(self.binary), "server"]
        command += ["--port", str(port), *flags]
        log_path = self.directory / f"{name}.log"
        with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
            try:
                while process.poll() is None:
                    if is_ready(port):
                        break
                    time.sleep(0.05)
                else:
                    sys.exit(f"{self.binary} has ended:\n{log_path.read_text()}")
                yield port, process
            finally:
                process.kill()

    @contextlib.contextmanager
    def start_primary(self, data_directory: Path) -> Iterator[int]:
        with self.start_node("primary", PRIMARY_CORES, "--data-dir", str(data_directory)) as node:
            yield node[0]

    def run_client(self, port: int, flags: str, *arguments: str | Path) -> Any:
        cores = CORES[len(PRIMARY_CORES) :]
        return self.run_bench(cores, f"{flags} --address 127.0.0.1:{port}", *arguments)

    def load_data(self) -> Figures:
        options = self.options
        if (self.directory / "loaded").exists():
            return {}
        self.directory.mkdir(parents=True)
        files = ["--base-file", options.base_file, "--query-file", options.query_file]
        with self.start_primary(self.directory / "loading") as port:
            flags = f"load --rows {options.rows} --dimension {options.dimension}"
            summary = self.run_client(port, flags, *(files if options.base_file else []))
            call_command(port, b"SAVE")
        (self.directory / "loading").rename(self.directory / "loaded")
        return {"Bulk load, documents/s": summary["writes_per_second"]}

    @contextlib.contextmanager
    def copy_loaded_data(self) -> Iterator[Path]:
        """Yields a new data directory. A copy keeps the cluster name of its first start."""
        data_directory = self.directory / "run" / "node-0"
        shutil.rmtree(data_directory.parent, ignore_errors=True)
        shutil.copytree(self.directory / "loaded", data_directory)
        yield data_directory
        shutil.rmtree(data_directory.parent)

    def measure_round(self) -> Figures:
        sections = self.options.sections
        figures: Figures = {}
        for name, measure_section in [("spike", self.measure_spike), ("sync", self.measure_sync)]:
            if name in sections:
                with self.copy_loaded_data():
                    figures |= measure_section()
        with self.copy_loaded_data() as data_directory, self.start_primary(data_directory) as port:
            if "search" in sections:
                figures |= self.measure_searches(port)
            if "write" in sections:
                figures |= self.measure_writes(port)
            if "replica" in sections:
                figures |= self.measure_replica(port)
            if "voters" in sections:
                figures |= self.measure_voters(port)
        return figures

    def measure_searches(self, port: int) -> Figures:
        options = self.options
        flags = f"search --seconds {options.seconds} --write-rate {options.write_rate}"
        warm_up = f"--steady-state {options.warm_up_seconds} --recall-queries 0"
        paced = self.run_client(port, f"{flags} --rate {options.search_rate} {warm_up}")
        saturated = self.run_client(port, flags)
        figures = {
            "Searches/s, saturated under churn": saturated["searches_per_second"],
            "Churn writes/s meanwhile": saturated["writes_per_second"],
            f"Search p50 at {options.search_rate}/s under churn, ms": paced["latency"]["p50_ms"],
            f"Search p99 at {options.search_rate}/s under churn, ms": paced["latency"]["p99_ms"],
            "Failed searches meanwhile": sum(error["count"] for error in paced["errors"].values()),
            f"Write p99 meanwhile, at {options.write_rate}/s, ms": paced["write_latency"]["p99_ms"],
        }
        for k in (10, 100):
            recalls = [entry["recall"] for entry in saturated["class_recalls"] if entry["k"] == k]
            figures[f"Recall@{k} of the worst kind of search"] = min(recalls)
        return figures

    def run_writes(self, port: int, flags: str) -> Any:
        return self.run_client(port, f"write --seconds {self.options.seconds} --write-mix {flags}")

    def measure_latencies(self, port: int, name: str) -> Figures:
        figures: Figures = {}
        options = self.options
        for mix, rate in [("churn", options.write_rate), ("price", options.price_rate)]:
            summary = self.run_writes(port, f"{mix} --rate {rate}")
            figures |= describe_latency(f"{name}, {rate} {mix} writes/s", summary)
        return figures

    def measure_writes(self, port: int) -> Figures:
        figures: Figures = {}
        # The churn also starts the delete sweeps of the steady state.
        for mix, name in [("fields", "field-only"), ("churn", "churn")]:
            summary = self.run_writes(port, f"{mix} --closed-loop")
            figures[f"Highest {name} writes/s"] = summary["writes_per_second"]
        figures |= self.measure_latencies(port, "Alone")
        checkpoint = threading.Timer(1, call_command, (port, b"SAVE"))
        checkpoint.start()
        summary = self.run_writes(port, f"churn --rate {self.options.write_rate}")
        checkpoint.join()
        return figures | describe_latency("That churn during a checkpoint", summary)

    def measure_voters(self, port: int) -> Figures:
        """Adds two voters on the replica's cores."""
        proxy_path = Path(__file__).parents[1] / "tests/harness/proxy.py"
        with contextlib.ExitStack() as stack:
            for index in (1, 2):
                advertised_port = voter_port = allocate_port()
                if self.options.round_trip_ms:
                    proxy = runpy.run_path(str(proxy_path))["Proxy"](voter_port)
                    stack.callback(proxy.close)
                    proxy.round_trip_s = self.options.round_trip_ms / 1000
                    advertised_port = proxy.port
                flags = f"--replica-of 127.0.0.1:{port} --advertise 127.0.0.1:{advertised_port}"
                directory = self.directory / "run" / f"voter-{index}"
                cores = REPLICA_CORES[index - 1 :: 2] or REPLICA_CORES
                arguments = [*flags.split(), "--data-dir", str(directory)]
                stack.enter_context(
                    self.start_node(directory.name, cores, *arguments, port=voter_port)
                )
                reply = call_command(port, b"VOTER ADD 127.0.0.1 %d" % advertised_port)
                if not reply.startswith(b"+OK"):
                    sys.exit(f"VOTER ADD replied {reply!r}: expected OK")
            summary = self.run_writes(port, "churn --rate 2000")
            figures = describe_latency("Three voters, 2000 churn writes/s", summary)
            return figures | self.measure_latencies(port, "Three voters")

    def measure_replica(self, primary_port: int) -> Figures:
        """Measures what following the writes costs a replica, and how fast it applies a backlog."""
        options, primary = self.options, f"127.0.0.1:{primary_port}"
        with self.start_node("replica", REPLICA_CORES, "--replica-of", primary) as (port, process):
            flags = f"search --address 127.0.0.1:{port},{primary} --seconds {options.seconds}"
            churn = f"--write-rate {options.write_rate}"
            # The first run lets the calibration settle.
            _, before, following, after = (
                self.run_bench(CLIENT_CORES, f"{flags} --recall-queries 0 {write_flags}")
                for write_flags in (churn, "", churn, "")
            )
            idle_rate = statistics.mean(run["searches_per_second"] for run in (before, after))
            figures: Figures = {
                "A saturated replica's searches/s": idle_rate,
                "The share that it keeps under churn": following["searches_per_second"] / idle_rate,
                "Its churn writes/s": following["writes_per_second"],
            }
            for mix in ("churn", "fields"):
                start_position = int(fetch_info(port)["position"])
                process.send_signal(signal.SIGSTOP)
                flags = f"write --closed-loop --seconds {options.seconds} --write-mix {mix}"
                self.run_client(primary_port, flags)
                end_position = int(fetch_info(primary_port)["position"])
                process.send_signal(signal.SIGCONT)
                rate = measure_catch_up(port, start_position, end_position)
                figures[f"A serving replica's catch-up, {mix}, changes/s"] = rate
        return figures

    def measure_sync(self) -> Figures:
        options = self.options
        flags = (
            f"time-to-serve --baseline-seconds 2 --hold-seconds {options.seconds} "
            f"--write-rate {options.write_rate} --search-rate {options.search_rate} "
            f"--voter-cores {format_cores(PRIMARY_CORES)} --recall-queries 400 "
            f"--replica-cores {format_cores(REPLICA_CORES)}"
        )
        flags += f" --link-mbit {options.link_mbit}" if options.link_mbit else ""
        trial = self.run_with_own_nodes(CLIENT_CORES, flags)
        [replica] = trial["replicas"]
        seconds = replica["time_to_serve_seconds"]
        return {
            "A new replica's first answer, s": seconds,
            "The same to the raw copy time": seconds and seconds / trial["raw_copy_seconds"],
            "It holds lag and rate (1 or 0)": int(replica["holds"]),
            "Its search p99, ms": replica["search_latency"]["p99_ms"],
            "All its data local, to the raw copy time": trial["all_vectors_ratio_to_raw_copy"],
            "Write p99 during its sync, ms": trial["primary"]["write_latency"]["sync"]["p99_ms"],
        }

    def measure_spike(self) -> Figures:
        size = max(1, len(CORES) // 8)
        spike = self.run_with_own_nodes(
            CORES,
            f"spike --clients sentinel --voter-sizes {size} --replica-sizes {size} "
            f"--added-sizes {2 * size},{3 * size} --base-load 0.3 --phase-seconds 2 "
            f"--seconds {self.options.seconds} --recall-queries 400",
        )
        return {
            "Spike to 2 times the capacity: time-to-serve, s": spike["time_to_serve_seconds"],
            "Its time-to-relief, s": spike["time_to_relief_seconds"],
        }


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_cell(values: list[float | None]) -> str:
    """Returns the median and the range."""
    numbers = [value for value in values if value is not None]
    if not numbers:
        return "none"
    text = format_number(statistics.median(numbers))
    if min(numbers) < max(numbers):
        text += f" ({format_number(min(numbers))} to {format_number(max(numbers))})"
    return text + (f", none in {values.count(None)}" if None in values else "")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("binaries", nargs="+", type=Path, help="server binaries")
    bench = Path(__file__).parents[1] / "target/release/vecgraft"
    add_argument("--bench", type=Path, default=bench, help="binary that generates the load")
    add_argument("--sections", nargs="+", choices=SECTIONS, default=SECTIONS, help="measurements")
    add_argument("--rounds", type=int, default=3, help="turns of each binary")
    add_argument("--seconds", type=float, default=5, help="length of each measurement")
    add_argument("--warm-up-seconds", default=600, help="limit for reaching the steady state")
    add_argument("--rows", default="500k", help="number of documents")
    add_argument("--dimension", default=768, help="of the generated vectors")
    add_argument("--base-file", type=Path, help="vectors in place of generated ones")
    add_argument("--query-file", type=Path, help="queries for --base-file")
    add_argument("--search-rate", default=2000, help="searches/s for latencies")
    add_argument("--write-rate", default=15000, help="churn writes/s")
    add_argument("--price-rate", default=50000, help="price writes/s")
    add_argument("--round-trip-ms", type=float, default=0, help="added between the voters")
    add_argument("--link-mbit", type=int, help="caps the sync's link, which needs root")
    add_argument("--data-dir", type=Path, help="keeps the loaded data for later runs")
    add_argument("--output", type=Path, default=os.devnull, help="appends all summaries here")
    options = parser.parse_args()
    if len(CORES) < 4:
        parser.error(f"{len(CORES)} cores are available: expected at least 4")
    if bool(options.base_file) != bool(options.query_file):
        parser.error("--base-file and --query-file need each other")
    for binary in [options.bench, *options.binaries]:
        if not shutil.which(binary.absolute()):
            parser.error(f"{binary} is not an executable file")
    options.bench = options.bench.absolute()
    return options


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="vecgraft-") as directory:
        subjects = [
            Subject(binary.absolute(), Path(options.data_dir or directory, str(index)), options)
            for index, binary in enumerate(options.binaries)
        ]
        results = [[subject.load_data()] for subject in subjects]
        for round_index in range(options.rounds):
            for subject, rounds in zip(subjects, results, strict=True):
                print(f"Round {round_index + 1} of {subject.binary}", file=sys.stderr)
                rounds.append(subject.measure_round())
    print("| Median (range) |", " | ".join(map(str, options.binaries)), "|")
    print("|---" * (len(subjects) + 1) + "|")
    for name in results[0][0] | results[0][-1]:
        columns = [[figures[name] for figures in rounds if name in figures] for rounds in results]
        print(f"| {name} |", " | ".join(map(format_cell, columns)), "|")


if __name__ == "__main__":
    main()
