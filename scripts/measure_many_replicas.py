#!/usr/bin/env python3
"""Adds many replicas to three voters under writes, and reports times, latencies and voters' load.

Run `machine` on each of --hosts, with the same arguments apart from --indexes: three voters, the
clients, and then the replicas. The machines follow one timetable, so their clocks must agree.
Copy their output directories into one, and run `report` on it with the same timetable arguments.
`local` does all of that in network namespaces on this machine, and needs root.
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from many_replicas.cases import CASE_DESCRIPTIONS, CLIENT_INDEX, FIRST_REPLICA_INDEX, Case
from many_replicas.clients import ClientMachine
from many_replicas.machine import Machine
from many_replicas.network import create_hosts
from many_replicas.report import summarize_case
from many_replicas.servers import ReplicaMachine, VoterMachine

# With `local`, the voters and the clients share the last cores. Each replica has one other core.
LOCAL_VOTER_CORE_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    lines = [f"  {name:12} {text}" for name, text in CASE_DESCRIPTIONS.items()]
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(["cases:", *lines]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("command", choices=["machine", "report", "local"])
    parser.add_argument("--cases", nargs="+", choices=CASE_DESCRIPTIONS, default=["lone", "burst"])
    parser.add_argument("--start-time", type=int, help="Unix time of the first case")
    parser.add_argument("--sync-seconds", type=float, default=40, help="for both stages")
    parser.add_argument("--wave-seconds", type=float, default=2, help="between waves")
    parser.add_argument("--kill-seconds", type=float, default=1.5, help="after the joiners start")
    parser.add_argument("--hosts", nargs="+", default=[])
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--indexes", type=int, nargs="+", help="of this machine in --hosts")
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--replica-flags", default="")
    parser.add_argument("--data-directory", type=Path, default=Path("/tmp/vecgraft-many/data"))
    parser.add_argument("--output-directory", type=Path, default=Path("/tmp/vecgraft-many/output"))
    parser.add_argument("--rows", default="300k")
    parser.add_argument("--dimension", type=int, default=768)
    parser.add_argument("--write-rate", type=int, default=2000)
    parser.add_argument("--replicas", type=int, default=32, help="for `local`")
    parser.add_argument("--link-mbit", type=int, default=400, help="for `local`")
    parser.add_argument("--load-seconds", type=int, default=60, help="for `local`")
    parser.add_argument("--namespace-prefix", default="vecgraft", help="for `local`")
    parser.add_argument("--uses-namespaces", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def list_cases(arguments: argparse.Namespace) -> list[Case]:
    cases, start_time = [], arguments.start_time
    durations = arguments.sync_seconds, arguments.wave_seconds, arguments.kill_seconds
    replica_count = max(len(arguments.hosts) - FIRST_REPLICA_INDEX, 1)
    for index, name in enumerate(arguments.cases):
        label = f"{arguments.start_time}-{index}-{name}"
        cases.append(Case(name, label, start_time, *durations, lone_rank=index % replica_count))
        start_time = cases[-1].get_end_time()
    return cases


def create_machine(arguments: argparse.Namespace, index: int) -> Machine:
    prefix = []
    if arguments.uses_namespaces:
        cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
        prefix = ["nsenter", f"--net=/run/netns/{arguments.namespace_prefix}-{index}", "taskset"]
        if index < FIRST_REPLICA_INDEX:
            prefix += ["-c", ",".join(cores[-LOCAL_VOTER_CORE_COUNT:])]
        else:
            prefix += ["-c", cores[index % max(len(cores) - LOCAL_VOTER_CORE_COUNT, 1)], "nice"]
    if index == CLIENT_INDEX:
        return ClientMachine(arguments, index, prefix)
    return (VoterMachine if index < CLIENT_INDEX else ReplicaMachine)(arguments, index, prefix)


async def run_machines(arguments: argparse.Namespace) -> None:
    machines = [create_machine(arguments, index) for index in arguments.indexes]
    if arguments.uses_namespaces:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-LOCAL_VOTER_CORE_COUNT:])
    await asyncio.gather(*(machine.run_cases(list_cases(arguments)) for machine in machines))


def run_in_namespaces(arguments: argparse.Namespace) -> None:
    prefix, host_count = arguments.namespace_prefix, FIRST_REPLICA_INDEX + arguments.replicas
    with create_hosts(prefix, host_count, arguments.link_mbit) as hosts:
        arguments.start_time = int(time.time()) + arguments.load_seconds
        command = ["nsenter", f"--net=/run/netns/{prefix}-hub", sys.executable, __file__, "machine"]
        command += [*sys.argv[2:], "--hosts", *hosts, f"--start-time={arguments.start_time}"]
        command += ["--uses-namespaces", "--indexes"]
        indexes = [str(index) for index in range(host_count)]
        groups = [indexes[:CLIENT_INDEX], [str(CLIENT_INDEX)]]
        groups += [
            indexes[start : start + 10] for start in range(FIRST_REPLICA_INDEX, host_count, 10)
        ]
        for process in [subprocess.Popen([*command, *group]) for group in groups]:
            process.wait()


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    if arguments.command == "machine":
        asyncio.run(run_machines(arguments))
        return
    if arguments.command == "local":
        run_in_namespaces(arguments)
    for case in list_cases(arguments):
        print(json.dumps(summarize_case(case, arguments.output_directory)))


if __name__ == "__main__":
    main()
