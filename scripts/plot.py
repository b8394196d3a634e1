#!/usr/bin/env python3
"""Plots the JSON lines that `vecgraft bench` prints, one curve for each file. Needs matplotlib.

recall: searches/s against recall, from lines with `recall` and `searches_per_second`.
spike: total searches/s over time, from the last summary of `vecgraft bench time-to-serve`.
relief: searches/s, their p99 and the writes' p99 (dashed) over time, from `vecgraft bench spike`.
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

Summaries = list[dict[str, Any]]

NORMAL_P99_MS = 10
FAILURE_LATENCY_MS = 1000


def draw_recall(axes: Axes, label: str, summaries: Summaries) -> None:
    points = sorted((summary["recall"], summary["searches_per_second"]) for summary in summaries)
    axes.plot(*zip(*points, strict=True), marker="o", label=label)
    axes.set(xlabel="Recall@10", ylabel="Searches/s")


def draw_spike(axes: Axes, label: str, summaries: Summaries) -> None:
    timeline = summaries[-1]["search_timeline"]
    rates = timeline["searches_per_second"]
    start_seconds, interval_seconds = timeline["start_seconds"], timeline["interval_seconds"]
    edges = [start_seconds + index * interval_seconds for index in range(len(rates) + 1)]
    axes.stairs(rates, edges, baseline=None, label=label, linewidth=1.5)
    axes.set(xlabel="Seconds since the replicas started", ylabel="Total searches/s")


def draw_relief(axes: Axes, label: str, summaries: Summaries) -> None:
    rate_axes, latency_axes = axes.figure.axes
    summary = summaries[-1]
    timeline, capacity = summary["timeline"], summary["capacity"]
    intervals = timeline["intervals"]
    start_seconds, interval_seconds = timeline["start_seconds"], timeline["interval_seconds"]
    edges = [start_seconds + index * interval_seconds for index in range(len(intervals) + 1)]
    if not rate_axes.has_data():
        offered_loads = [interval["offered_per_second"] / capacity for interval in intervals]
        rate_axes.stairs(offered_loads, edges, baseline=None, label="Offered", color="gray")
        latency_axes.axhline(NORMAL_P99_MS, color="gray", linestyle=":")
    loads = [interval["answered_per_second"] / capacity for interval in intervals]
    curve = rate_axes.stairs(loads, edges, baseline=None, label=label, linewidth=1.5)
    rate_axes.set(ylabel="Answers / first capacity")
    for name, line_style in [("timeline", "-"), ("write_timeline", "--")]:
        latencies_ms = [
            interval["p99_ms"] or (FAILURE_LATENCY_MS if interval["failed_count"] else math.nan)
            for interval in summary[name]["intervals"]
        ]
        color = curve.get_edgecolor()
        latency_axes.stairs(latencies_ms, edges, baseline=None, color=color, linestyle=line_style)
    event = {"spike": "the replicas started", "overload": "the overload ended"}
    latency_axes.set(
        xlabel=f"Seconds since {event.get(summary['case'], 'the baseline ended')}",
        ylabel=f"p99 in ms (failed: {FAILURE_LATENCY_MS})",
        yscale="log",
    )
    latency_axes.grid(alpha=0.3)


def main() -> None:
    draw_functions = {"recall": draw_recall, "spike": draw_spike, "relief": draw_relief}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kind", choices=draw_functions)
    parser.add_argument("curves", nargs="+", metavar="LABEL=FILE")
    parser.add_argument("--title", required=True)
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()
    plt.rcParams["svg.fonttype"] = "none"
    row_count = 2 if options.kind == "relief" else 1
    figure, _ = plt.subplots(
        row_count, sharex=True, figsize=(7, 2.4 + 1.2 * row_count), layout="constrained"
    )
    axes = figure.axes[0]
    for curve in options.curves:
        label, path = curve.split("=", 1)
        summaries = list(map(json.loads, Path(path).read_text().splitlines()))
        draw_functions[options.kind](axes, label, summaries)
    axes.set(title=options.title, ylim=(0, None))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(options.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
