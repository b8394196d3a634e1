#!/usr/bin/env python3
"""Loads a large marketplace dataset in resumable steps, and runs the main job on it.

`load` prints the rate, the memory and the CPU time of each step. `run` starts
`vecgraft bench time-to-serve` on that data, and prints what both nodes do in each minute. It needs
root, for the network namespaces. Both keep the nodes' logs in `--data-dir`.
"""

import argparse
import contextlib
import ctypes
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CLONE_NEWNET = 0x40000000
NODE_ADDRESSES = [("10.99.0.1", 7000), ("10.99.0.2", 7000)]
NODE_NAMES = ["primary", "replica"]
START_TIME = time.monotonic()
WORK_NAMES = ["expansion", "code_read", "vector_read", "code_scan", "vector_scan"]


def print_line(text: str) -> None:
    print(f"{time.strftime('%T', time.gmtime())} {text}", flush=True)


def read_reply(reader: Any) -> Any:
    line = reader.readline()[:-2]
    match line[:1]:
        case b"$":
            return None if line == b"$-1" else reader.read(int(line[1:]) + 2)[:-2].decode()
        case b"*":
            return [read_reply(reader) for _ in range(int(line[1:]))]
        case b"+" | b":":
            return line[1:].decode()
    raise ConnectionError(f"the reply is {line!r}")


def convert_pairs(elements: list[Any]) -> dict[str, Any]:
    return dict(zip(elements[::2], elements[1::2], strict=True))


@dataclass
class Node:
    address: tuple[str, int]
    password: str = ""

    def call_command(self, command: str) -> Any:
        with socket.create_connection(self.address) as connection:
            reader = connection.makefile("rb")
            for line in [f"AUTH {self.password}"] * bool(self.password) + [command]:
                connection.sendall(f"{line}\r\n".encode())
                reply = read_reply(reader)
        return reply

    def fetch_info(self) -> dict[str, str]:
        lines = self.call_command("INFO").splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def fetch_vector_field(self) -> dict[str, Any]:
        info = convert_pairs(self.call_command("FT.INFO products"))
        return convert_pairs(info["vector_fields"][0])


@dataclass
class Sample:
    """The counters of a serving node at one instant."""

    time: float
    info: dict[str, str]
    peak_resident_bytes: int
    cpu_ticks: Counter[str]

    @staticmethod
    def from_node(node: Node) -> "Sample":
        info = node.fetch_info()
        if info["state"] != "serving":
            raise ConnectionError(f"the state is {info['state']}")
        directory = Path("/proc", info["process_id"])
        cpu_ticks: Counter[str] = Counter()
        for path in directory.glob("task/*/stat"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name, _, fields = path.read_text().partition("(")[2].rpartition(")")
                ticks = sum(map(int, fields.split()[11:13]))
                cpu_ticks[name.rstrip("-0123456789")] += ticks
        peak_kib = (directory / "status").read_text().partition("VmHWM:")[2].split()[0]
        return Sample(time.monotonic(), info, 1024 * int(peak_kib), cpu_ticks)

    def count_since(self, earlier: "Sample", name: str) -> int:
        return int(self.info[name]) - int(earlier.info[name])

    def describe_resources(self, earlier: "Sample") -> str:
        elapsed_ticks = (self.time - earlier.time) * os.sysconf("SC_CLK_TCK")
        cpu_ticks = self.cpu_ticks - earlier.cpu_ticks
        roles = " ".join(
            f"{name}={used / elapsed_ticks:.1f}" for name, used in cpu_ticks.most_common(6)
        )
        sizes = [int(self.info[name]) for name in ["used_memory", "used_memory_rss"]]
        memory = "/".join(f"{size / 1e9:.2f}" for size in [*sizes, self.peak_resident_bytes])
        return f"used/rss/peak={memory}GB cores={cpu_ticks.total() / elapsed_ticks:.1f} ({roles})"

    def describe_searches(self, earlier: "Sample") -> str:
        count = max(1, self.count_since(earlier, "search_count"))
        work = [self.count_since(earlier, f"search_{name}_count") / count for name in WORK_NAMES]
        return f"searches={count} work=" + "/".join(f"{amount:.5g}" for amount in work)


def wait_for_sample(node: Node, process: subprocess.Popen[Any]) -> Sample:
    while process.poll() is None:
        with contextlib.suppress(ConnectionError):
            return Sample.from_node(node)
        time.sleep(0.05)
    sys.exit(f"the process has ended with status {process.returncode}")


def load_rows(options: argparse.Namespace) -> None:
    """Extends the dataset until it has `--rows`, or another step would exceed `--seconds`."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        node = Node(listener.getsockname())
    command = [options.binary, "server", f"--port={node.address[1]}"]
    command += ["--shards=16", f"--data-dir={options.data_dir / 'node-0'}"]
    with (
        (options.data_dir / "load.log").open("a") as log,
        subprocess.Popen(command, stderr=log) as process,
    ):
        try:
            sample, step_seconds = wait_for_sample(node, process), 0.0
            spec = node.call_command("HGET bench:dataset spec")
            row_count = json.loads(spec)["row_count"] if spec else 0
            print_line(f"serves {row_count} rows after {sample.time - START_TIME:.1f}s")
            deadline = START_TIME + options.seconds
            while row_count < options.rows and sample.time + step_seconds < deadline:
                first_row, row_count = row_count, min(row_count + options.step_rows, options.rows)
                command = [options.binary, "bench", "load", "--workload=marketplace"]
                command += [f"--address=127.0.0.1:{node.address[1]}", f"--first-row={first_row}"]
                command += [f"--rows={row_count}", *options.flags]
                subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
                earlier, sample = sample, Sample.from_node(node)
                step_seconds = sample.time - earlier.time
                free_bytes = shutil.disk_usage(options.data_dir).free
                print_line(
                    f"{row_count / 1e6:g}M {(row_count - first_row) / step_seconds:.0f}/s "
                    f"free_disk={free_bytes / 1e9:.0f}GB {sample.describe_resources(earlier)}"
                )
        finally:
            process.terminate()


def enter_network(process: subprocess.Popen[Any], log_path: Path) -> None:
    """Moves this thread into the namespace of the benchmark's clients, once the primary starts."""
    while process.poll() is None and not log_path.exists():
        time.sleep(0.05)
    with Path(f"/proc/{process.pid}/ns/net").open() as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET) != 0:
            sys.exit(f"setns failed: {os.strerror(ctypes.get_errno())}")


def time_checkpoint(node: Node) -> None:
    start_time = time.monotonic()
    print_line("SAVE begins")
    node.call_command("SAVE")
    print_line(f"SAVE took {time.monotonic() - start_time:.1f}s")


def run_main_job(options: argparse.Namespace) -> None:
    command = [options.binary, "bench", "time-to-serve", "--workload=marketplace"]
    command += [f"--data-dir={options.data_dir}", "--link-mbit=10000", *options.flags]
    log_path, result_path = options.data_dir / "node-0.log", options.data_dir / "result.json"
    log_path.unlink(missing_ok=True)
    with result_path.open("w") as output, subprocess.Popen(command, stdout=output) as process:
        enter_network(process, log_path)
        password = (options.data_dir / "password").read_text()
        nodes = [Node(address, password) for address in NODE_ADDRESSES]
        samples = {0: wait_for_sample(nodes[0], process)}
        print_line(f"the primary serves after {samples[0].time - START_TIME:.1f}s")
        checkpoint = threading.Timer(options.save_after, time_checkpoint, nodes[:1])
        checkpoint.daemon = True
        checkpoint.start()
        while not wait_for_exit(process, options.interval):
            for index, node in enumerate(nodes):
                with contextlib.suppress(OSError):
                    sample, field = Sample.from_node(node), node.fetch_vector_field()
                    earlier, samples[index] = samples.get(index), sample
                    if earlier:
                        print_line(
                            f"{NODE_NAMES[index]} {sample.describe_resources(earlier)} "
                            f"{sample.describe_searches(earlier)} dead={field['dead_count']} "
                            f"effort={field.get('search_effort')}"
                        )
    print_line(f"the benchmark has ended with status {process.returncode}")
    for line in result_path.read_text().splitlines():
        print_trial(json.loads(line))
    sys.exit(process.returncode)


def wait_for_exit(process: subprocess.Popen[Any], seconds: float) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(seconds)
    return process.returncode is not None


def format_latency(latency: Any) -> str:
    return "/".join(f"{latency[name]:.3g}" for name in ["p50_ms", "p99_ms", "max_ms"])


def print_trial(trial: Any) -> None:
    print("second, writes/s, p50/p99/max ms of writes@slowest, and of each node's searches")
    for interval in trial.pop("trend"):
        print(
            f"{interval['start_second']} {interval['writes_per_second']:.0f}",
            f"{format_latency(interval['write_latency'])}@{interval['slowest_write_second']:.1f}",
            *(format_latency(node["search_latency"]) for node in interval["nodes"]),
        )
    del trial["search_timeline"]
    print(json.dumps(trial, separators=(",", ":")))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        allow_abbrev=False,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add_argument = parser.add_argument
    add_argument("action", choices=["load", "run"])
    add_argument("--data-dir", type=Path, required=True)
    add_argument("--binary", default=str(Path(__file__).parents[1] / "target/release/vecgraft"))
    add_argument("--rows", type=int, default=100_000_000, help="documents after the load")
    add_argument("--step-rows", type=int, default=5_000_000, help="documents in each step")
    add_argument("--seconds", type=float, default=float("inf"), help="time limit of the load")
    add_argument("--save-after", type=float, default=600, help="seconds of a run before `SAVE`")
    add_argument("--interval", type=float, default=60, help="seconds between the samples of a run")
    parser.epilog = "Other flags go to `bench load` or `bench time-to-serve`."
    options, flags = parser.parse_known_args()
    options.flags = flags
    options.data_dir.mkdir(parents=True, exist_ok=True)
    {"load": load_rows, "run": run_main_job}[options.action](options)


if __name__ == "__main__":
    main()
