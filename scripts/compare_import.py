#!/usr/bin/env python3
"""Compares the rate of `vecgraft import` with that of `vecgraft bench load`, and times exports.

The first load is exported. Each later run writes the same marketplace documents to a new lone
primary with default settings, and the three ways of loading alternate. Prints a JSON line for each
run, and then the medians.
"""

import argparse
import json
import resource
import shlex
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

FILE_NAMES = ["export.parquet", "export.jsonl"]


@contextmanager
def start_server(arguments: argparse.Namespace) -> Iterator[None]:
    with tempfile.TemporaryDirectory() as directory:
        command = f"{arguments.server_prefix} {arguments.binary} server --port {arguments.port}"
        command += f" --data-dir {directory}"
        with subprocess.Popen(shlex.split(command), stderr=subprocess.DEVNULL) as server:
            try:
                while run_client(arguments, "status", check=False).returncode != 0:
                    if server.poll() is not None:
                        raise SystemExit(f"{command} has ended")
                    time.sleep(0.05)
                yield
            finally:
                server.kill()


def run_client(
    arguments: argparse.Namespace, command: str, check: bool = True
) -> subprocess.CompletedProcess[bytes]:
    line = f"{arguments.client_prefix} {arguments.binary} {command}"
    line += f" --address 127.0.0.1:{arguments.port}"
    return subprocess.run(shlex.split(line), capture_output=True, check=check)


def measure_client(arguments: argparse.Namespace, name: str, command: str) -> float:
    """Returns rows per second. The loader's time omits the set-up of its dataset."""
    start_time, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    output = run_client(arguments, command).stdout
    seconds, usage = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
    if command.startswith("bench"):
        seconds = json.loads(output)["seconds"]
    cpu_seconds = sum(usage[:2]) - sum(start_usage[:2])
    rate: float = arguments.rows / seconds
    cpu_us = round(1e6 * cpu_seconds / arguments.rows)
    print(json.dumps({name: round(rate), "client_cpu_us_per_row": cpu_us}), flush=True)
    return rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--dimension", type=int, default=768)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--server-prefix", default="", help="such as 'taskset -c 0-5'")
    parser.add_argument("--client-prefix", default="")
    arguments = parser.parse_args()
    load = f"bench load --workload marketplace --dimension {arguments.dimension} --rows"
    rates: dict[str, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        for round_index in range(arguments.rounds):
            with start_server(arguments):
                rates["load"].append(measure_client(arguments, "load", f"{load} {arguments.rows}"))
                for name in FILE_NAMES if round_index == 0 else []:
                    measure_client(arguments, f"to {name}", f"export {Path(directory, name)}")
            for name in FILE_NAMES:
                with start_server(arguments):
                    # Creates the same index.
                    run_client(arguments, f"{load} 1")
                    command = f"import {Path(directory, name)} --restart"
                    rates[name].append(measure_client(arguments, f"from {name}", command))
    medians = {name: statistics.median(values) for name, values in rates.items()}
    ratios = {name: round(medians[name] / medians["load"], 2) for name in FILE_NAMES}
    print(json.dumps({"load_rows_per_second": round(medians["load"]), "import_ratios": ratios}))


if __name__ == "__main__":
    main()
