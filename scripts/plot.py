#!/usr/bin/env python3
"""Plots the JSON lines that `vecgraft bench` prints, one curve for each file. Needs matplotlib.

recall: searches/s against recall, from lines with `recall` and `searches_per_second`.
spike: total searches/s over time, from the last summary of `vecgraft bench time-to-serve`.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

Summaries = list[dict[str, Any]]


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


def main() -> None:
    draw_functions = {"recall": draw_recall, "spike": draw_spike}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kind", choices=draw_functions)
    parser.add_argument("curves", nargs="+", metavar="LABEL=FILE")
    parser.add_argument("--title", required=True)
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(7, 3.6), layout="constrained")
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
