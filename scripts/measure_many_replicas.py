#!/usr/bin/env python3
"""Adds many replicas to three voters under writes, and reports times, latencies and voters' load.

Run `machine` on each of --hosts, with the same arguments apart from --index: three voters, the
clients, and then the replicas. The machines follow one timetable, so their clocks must agree.
Copy their output directories into one, and run `report` on it with the same timetable arguments.
`local` does all of that in network namespaces on this machine: run it with the Python of `.venv`,
under `unshare -Urnp --fork --kill-child --mount-proc`.
"""

import argparse
import asyncio
import json
import subprocess
import sys
import time
from pathlib import Path

from many_replicas.cases import CASE_DESCRIPTIONS, FIRST_REPLICA_INDEX, Case
from many_replicas.machine import Machine
from many_replicas.report import summarize_case

SLOW_REPLICA_DIVISOR = 10


def parse_arguments() -> argparse.Namespace:
    epilog = "cases:\n" + "\n".join(
        f"  {name:12} {text}" for name, text in CASE_DESCRIPTIONS.items()
    )
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=["machine", "report", "local"])
    parser.add_argument("--cases", nargs="+", choices=CASE_DESCRIPTIONS, default=["lone", "burst"])
    parser.add_argument(
        "--start-time", type=int, help="Unix time of the first case, after the load"
    )
    parser.add_argument("--sync-seconds", type=float, default=35, help="for both stages")
    parser.add_argument("--wave-seconds", type=float, default=2, help="between waves")
    parser.add_argument("--kill-seconds", type=float, default=1.5, help="after the joiners start")
    parser.add_argument("--hosts", nargs="+")
    parser.add_argument("--index", type=int, help="of this machine in --hosts")
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--data-directory", type=Path, default=Path("/tmp/vecgraft-many/data"))
    parser.add_argument("--output-directory", type=Path, default=Path("/tmp/vecgraft-many/output"))
    parser.add_argument("--rows", default="300k")
    parser.add_argument("--dimension", type=int, default=768)
    parser.add_argument("--write-rate", type=int, default=2000)
    parser.add_argument("--replicas", type=int, default=32, help="for `local`")
    parser.add_argument("--link-mbit", type=int, default=400, help="for `local`")
    parser.add_argument(
        "--slow-mbit", type=int, help="for `local`: the link of every tenth replica"
    )
    parser.add_argument("--load-seconds", type=int, default=60, help="for `local`")
    return parser.parse_args()


def list_cases(arguments: argparse.Namespace) -> list[Case]:
    cases, start_time = [], arguments.start_time
    durations = arguments.sync_seconds, arguments.wave_seconds, arguments.kill_seconds
    for index, name in enumerate(arguments.cases):
        cases.append(Case(name, f"{arguments.start_time}-{index}-{name}", start_time, *durations))
        start_time = cases[-1].get_end_time()
    return cases


def run_in_namespaces(arguments: argparse.Namespace) -> None:
    sys.path.append(str(Path(__file__).parents[1] / "tests"))
    from harness.network import Network

    arguments.start_time = int(time.time()) + arguments.load_seconds
    with Network(FIRST_REPLICA_INDEX + arguments.replicas, arguments.link_mbit) as network:
        slow_indexes = range(FIRST_REPLICA_INDEX, len(network.hosts), SLOW_REPLICA_DIVISOR)
        for index in slow_indexes if arguments.slow_mbit else []:
            network.set_link_rate(index, arguments.slow_mbit)
        command = [sys.executable, __file__, "machine", *sys.argv[2:], "--hosts", *network.hosts]
        command += [f"--start-time={arguments.start_time}"]
        processes = [
            subprocess.Popen([*network.get_command_prefix(index), *command, f"--index={index}"])
            for index in range(len(network.hosts))
        ]
        for process in processes:
            process.wait()


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    if arguments.command == "machine":
        asyncio.run(Machine(arguments).run_cases(list_cases(arguments)))
        return
    if arguments.command == "local":
        run_in_namespaces(arguments)
    for case in list_cases(arguments):
        print(json.dumps(summarize_case(case, arguments.output_directory)))


if __name__ == "__main__":
    main()
