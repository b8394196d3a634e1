#!/usr/bin/env python3
"""Measures each process's CPU time for a routed or forwarded search, and for one without vectors.

It needs 8 cores: the last two run the load generator and the primary, the third last the router,
and the others the replicas. Each scenario prints JSON lines. Further arguments go to
`vecgraft bench load`, unless `--data-dir` already holds a loaded primary.
"""

import argparse
import json
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import redis
from measure_storage import print_result, repeat_in_background


class Process:
    """A node or a router on `cores`, with one event loop for each."""

    def __init__(self, testbed: "Testbed", cores: Sequence[int], *arguments: str) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        self.address, self.cores = f"127.0.0.1:{port}", cores
        self.timeout_s = testbed.options.start_timeout
        self.client: Any = redis.Redis(port=port, protocol=2)
        command = [*pin_to(cores), testbed.options.binary, *arguments, f"--port={port}"]
        with (testbed.options.data_dir / "processes.log").open("a") as log:
            environment = os.environ | {"TMPDIR": str(testbed.temporary_directory)}
            self.process = subprocess.Popen(command, stderr=log, env=environment)
        testbed.stack.callback(self.stop)
        self.wait_for_info("state", "serving")

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def wait_for_info(self, name: str, expected: object) -> None:
        deadline = time.monotonic() + self.timeout_s
        while self.process.poll() is None and time.monotonic() < deadline:
            with suppress(redis.ConnectionError):
                if self.client.info("replication")[name] == expected:
                    return
            time.sleep(0.05)
        raise RuntimeError(f"{self.address} did not report {name}:{expected}; see processes.log")

    def take_sample(self) -> tuple[float, int, int]:
        """Returns the CPU seconds of the threads that serve reads, and two counts of searches."""
        seconds = 0.0
        for task in Path(f"/proc/{self.process.pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                if (task / "comm").read_text().strip() in ("client", "read-pool"):
                    seconds += int((task / "schedstat").read_text().split()[0]) / 1e9
        stats = self.client.info("stats")
        return seconds, stats["search_count"], stats["forwarded_count"]


def pin_to(cores: Sequence[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


class Testbed:
    def __init__(self, options: argparse.Namespace, stack: ExitStack, load_flags: list[str]):
        self.options, self.stack = options, stack
        cores = sorted(os.sched_getaffinity(0))
        self.client_cores, self.router_cores, self.free_cores = cores[-2:], cores[-3:-2], cores[:-3]
        self.temporary_directory = options.data_dir / "replicas"
        self.temporary_directory.mkdir(parents=True, exist_ok=True)
        stack.callback(shutil.rmtree, self.temporary_directory)
        flags = ["server", f"--data-dir={options.data_dir / 'primary'}", "--threads=1"]
        self.primary = Process(self, self.client_cores, *flags)
        if self.primary.client.dbsize() == 0:
            print_result(**self.run_bench(self.primary, "load", *load_flags))
            # Calibration settles on the benchmark's queries.
            self.run_searches(self.primary, "--rate=500", "--seconds=20")

    def start_replica(self, core_count: int, *flags: str) -> Process:
        cores, self.free_cores = self.free_cores[:core_count], self.free_cores[core_count:]
        replica = Process(self, cores, "server", f"--replica-of={self.primary.address}", *flags)
        if "--vector-storage=remote" not in flags:
            replica.wait_for_info("local_vector_percent", 100)
        return replica

    def start_router(self) -> Process:
        return Process(self, self.router_cores, "router", f"--cluster={self.primary.address}")

    def run_bench(self, target: Process, *arguments: str) -> Any:
        command = [*pin_to(self.client_cores), self.options.binary, "bench", *arguments]
        command.append(f"--address={target.address}")
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
        return json.loads(output.splitlines()[-1])

    def run_searches(self, target: Process, *flags: str) -> dict[str, Any]:
        if not any(flag.startswith("--seconds") for flag in flags):
            flags += (f"--seconds={self.options.seconds}",)
        result = self.run_bench(target, "search", "--recall-queries=0", *flags)
        latency = {name: result["latency"][name] for name in ("p50_ms", "p99_ms", "max_ms")}
        failures = {name: result[name] for name in ("errors", "violations") if result[name]}
        return {"rate": round(result["searches_per_second"]), **latency, **failures}

    def run_with_costs(self, processes: dict[str, Process], *flags: str) -> dict[str, Any]:
        """Searches the first of `processes`. Each cost is CPU time for each of the searches."""
        processes = processes | {"primary": self.primary}
        samples: list[list[tuple[float, int, int]]] = []

        def take_samples() -> None:
            samples.append([process.take_sample() for process in processes.values()])

        with repeat_in_background(take_samples, 0.2):
            result = self.run_searches(next(iter(processes.values())), *flags)
        # The benchmark's setup and its last checks are left out.
        counts = [sum(sample[1] for sample in row) for row in samples]
        rows = zip(samples, counts, strict=True)
        first, *_, last = [row for row, count in rows if counts[0] < count < counts[-1]]
        changes = {
            name: [new - old for new, old in zip(end, start, strict=True)]
            for name, start, end in zip(processes, first, last, strict=True)
        }
        count = sum(change[1] for name, change in changes.items() if name != "router")
        result |= {f"{name}_us": 1e6 * change[0] / count for name, change in changes.items()}
        result["primary_share"] = changes["primary"][1] / count
        return result | {"forwarded_share": next(iter(changes.values()))[2] / count}


def measure_fleet(testbed: Testbed) -> None:
    """Compares the sum of unequal replicas' rates with the rate through one address."""
    replicas = [testbed.start_replica(count) for count in (1, 1, 3)]
    named_replicas = {f"replica{index}": replica for index, replica in enumerate(replicas)}
    router = testbed.start_router()

    def saturate_replica(replica: Process) -> Any:
        """One connection for each loop makes no queue, so nothing is forwarded."""
        flags = [f"--connections={len(replica.cores)}", "--pipeline=32"]
        return testbed.run_searches(replica, *flags)["rate"]

    for _ in range(testbed.options.repeats):
        with ThreadPoolExecutor() as executor:
            total_rate = sum(executor.map(saturate_replica, replicas))
        for entry, processes in {"router": {"router": router}, "replica0": {}}.items():
            for flags in (["--connections=128"], ["--connections=16", "--pipeline=16"]):
                result = testbed.run_with_costs(processes | named_replicas, *flags)
                result["ratio"] = result["rate"] * (1 - result["primary_share"]) / total_rate
                print_result(entry=entry, flags=" ".join(flags), total_rate=total_rate, **result)


def measure_holder(testbed: Testbed) -> None:
    """Compares a whole search on a replica with its part in the search of one without vectors."""
    holder = testbed.start_replica(1, "--failpoints=forwarding")
    replica = testbed.start_replica(4, "--vector-storage=remote", "--failpoints=forwarding")
    for _ in range(testbed.options.repeats):
        for flags in (["--connections=64"], ["--rate=4000"]):
            whole_us = testbed.run_with_costs({"holder": holder}, *flags)["holder_us"]
            result = testbed.run_with_costs({"replica": replica, "holder": holder}, *flags)
            print_result(flags=flags[0], whole_us=whole_us, **result)


SCENARIOS: dict[str, Callable[[Testbed], None]] = {
    "fleet": measure_fleet,
    "holder": measure_holder,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--start-timeout", type=int, default=60, help="seconds for each process")
    parser.add_argument("--repeats", type=int, default=3)
    options, load_flags = parser.parse_known_args()
    with ExitStack() as stack:
        SCENARIOS[options.scenario](Testbed(options, stack, load_flags))


if __name__ == "__main__":
    main()
