#!/usr/bin/env python3
"""Runs cases of `vecgraft bench spike` on the marketplace workload, and prints one line for each.

Most cases need 16 idle cores. `--list` prints their flags.
"""

import argparse
import json
import shlex
import subprocess
import tempfile
from pathlib import Path
from typing import Any

FOUR_REPLICAS = "--case fault --clients router --replica-sizes 2,2,2,2 --router-sizes 1"
CASES = {
    "router-2": "--clients router --router-sizes 1 --added-sizes 3,3,4",
    "router-5": "--clients router --router-sizes 1 --load 5 --replica-sizes 1 --added-sizes 4,6,8",
    "direct-2": "--clients direct --added-sizes 3,3,4",
    "sentinel-2": "--clients sentinel --added-sizes 3,3,4",
    "overload-direct": "--case overload",
    "overload-router": "--case overload --clients router --router-sizes 1",
    "holders": "--case holders --server-flags=--no-forwarding",
    "costly-reads": "--case costly-reads --replica-sizes 2,2 --load 0.5",
    **{
        fault: f"{FOUR_REPLICAS} --fault {fault}"
        for fault in ("kill", "terminate", "pause", "cut-off", "slow", "kill-primary")
    },
    "cost": "--case cost --replica-sizes 4,4 --router-sizes 1 --load 0.5 --phase-seconds 1",
    "fleet": "--case throughput --clients router --replica-sizes 1,1,2,3,4 --phase-seconds 1",
}
DEFAULT_FLAGS = {
    "--workload": "marketplace",
    "--rows": "100k",
    "--phase-seconds": "2",
    "--seconds": "4",
    "--recall-queries": "50",
}
FIGURES = {
    "capacity": "capacity",
    "serve": "time_to_serve_seconds",
    "relief": "time_to_relief_seconds",
    "goodput": "goodput_to_capacity",
    "failed": "failed_search_count",
    "late_writes": "late_write_failure_count",
    "ratio": "ratio_to_later_capacity",
    "p99": "without_vectors.with_saturated_holders.p99_ms",
    "later_p99": "with_vectors.with_saturated_holders.p99_ms",
    "distance_us": "holder_cpu_us_per_distance",
    "rate": "searches_per_second",
    "added_us": "routed.added_cpu_us",
    "router_us": "routed.rounds.1.router_cpu_us_per_search",
    "added_p50": "routed.added_p50_ms",
    "forwarding_us": "forwarded.added_cpu_us",
    "to_sum": "ratio_to_node_rates",
}


def find_value(result: Any, path: str) -> Any:
    for key in path.split("."):
        result = result[int(key)] if isinstance(result, list) else (result or {}).get(key)
    return result


def format_number(number: float | None) -> str:
    return "-" if number is None else f"{number:.0f}" if number >= 100 else f"{number:.3g}"


def summarize_result(result: dict[str, Any]) -> str:
    """The p99 of each phase is in ms: the baseline, the peak, after the event, and after relief."""
    values = {name: find_value(result, path) for name, path in FIGURES.items()}
    for kind in ("searches", "writes"):
        values[f"{kind}_p99"] = "/".join(
            format_number(find_value(phase, "p99_ms")) for phase in result.get(kind, {}).values()
        )
    values["max"] = find_value(result, "searches.after_event.max_ms")
    return " ".join(
        f"{name}={value if isinstance(value, str) else format_number(value)}"
        for name, value in values.items()
        if value not in (None, "")
    )


def run_case(binary: str, flags: list[str]) -> dict[str, Any]:
    defaults = [f"{name}={value}" for name, value in DEFAULT_FLAGS.items() if name not in flags]
    with tempfile.TemporaryDirectory() as data_directory:
        command = [binary, "bench", "spike", "--data-dir", data_directory, *defaults, *flags]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise SystemExit(f"{shlex.join(command)} failed: {process.stderr[-300:]}")
    result: dict[str, Any] = json.loads(process.stdout)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", default=list(CASES))
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--flags", default="", help="further flags for each case")
    parser.add_argument("--output", type=Path, help="appends every JSON summary to this file")
    parser.add_argument("--list", action="store_true")
    arguments = parser.parse_args()
    for case in arguments.cases:
        if case not in CASES:
            parser.error(f"unknown case {case}: expected one of {', '.join(CASES)}")
        if arguments.list:
            print(case, CASES[case])
            continue
        result = run_case(arguments.binary, shlex.split(f"{CASES[case]} {arguments.flags}"))
        print(case, summarize_result(result), flush=True)
        if arguments.output:
            with arguments.output.open("a") as output:
                print(json.dumps({"name": case, **result}), file=output)


if __name__ == "__main__":
    main()
