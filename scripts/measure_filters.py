#!/usr/bin/env python3
"""Print the recall, latency and work of filtered KNN searches, for each kind and selectivity.

The node holds a dataset from `vecgraft bench load --fields`. One search runs at a time.
"""

import argparse
import json
import random
import socket
import time
from pathlib import Path
from typing import Any

import numpy as np
import redis

NUMERIC_LIMIT = 1_000_000
KINDS = ["correlated", "independent", "opposed", "conjunction"]
METHODS = ["code_traversal", "cell_search", "code_scan", "vector_traversal", "vector_scan"]
COUNTERS = ["code_read", "expansion", "vector_read"]


def format_range(field: str, center: int, selectivity: float) -> str:
    width = max(1, round(selectivity * NUMERIC_LIMIT))
    lower = min(max(0, center - width // 2), NUMERIC_LIMIT - width)
    return f"@{field}:[{lower} {lower + width - 1}]"


def format_filter(kind: str, selectivity: float, taxonomy: int, price: int) -> str:
    """Return `kind` itself if it is none of `KINDS`."""
    opposite = (taxonomy + NUMERIC_LIMIT // 2) % NUMERIC_LIMIT
    root = selectivity**0.5
    both_ranges = [format_range("taxonomy", opposite, root), format_range("price", 0, root)]
    return {
        "correlated": format_range("taxonomy", taxonomy, selectivity),
        "independent": format_range("price", price, selectivity),
        "opposed": format_range("taxonomy", opposite, selectivity),
        "conjunction": " ".join(both_ranges),
    }.get(kind, kind)


def format_effort(count: int) -> str:
    return f"EF_RUNTIME {int(64 * (count / 10) ** 0.5)} EPSILON {0.26 / (count / 10) ** 0.3}"


class Node:
    def __init__(self, port: int) -> None:
        self.client: Any = redis.Redis(port=port, protocol=2, socket_timeout=600)
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.replies = self.socket.makefile("rb")

    def search_keys(
        self, query: str, vector: bytes, count: int, options: str = ""
    ) -> tuple[list[str], float]:
        """Return the keys, and the milliseconds until the first line of the reply."""
        words = ["FT.SEARCH", "products", f"{query}=>[KNN {count} @v $q {options}]"]
        words += f"NOCONTENT LIMIT 0 {count} TIMEOUT 0 DIALECT 2 PARAMS 2 q".split()
        arguments = [word.encode() for word in words] + [vector]
        request = b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in arguments)
        start_time = time.perf_counter()
        self.socket.sendall(b"*%d\r\n%s" % (len(arguments), request))
        header = self.replies.readline()
        duration_ms = 1000 * (time.perf_counter() - start_time)
        if not header.startswith(b"*"):
            raise RuntimeError(f"the reply to {query} is {header!r}")
        lines = [self.replies.readline() for _ in range(2 * int(header[1:]) - 1)]
        return [line.strip().decode() for line in lines[2::2]], duration_ms

    def read_counters(self) -> Any:
        info = self.client.info("everything")
        return np.array([info.get(f"search_{name}_count", 0) for name in COUNTERS + METHODS])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", type=int)
    parser.add_argument("query_file", type=Path, help="an .fbin file")
    parser.add_argument("--first-query", type=int, default=0)
    parser.add_argument("--queries", type=int, default=300)
    parser.add_argument("--recall-queries", type=int, default=100)
    parser.add_argument("--kinds", nargs="+", default=KINDS, help="or filters in parentheses")
    parser.add_argument(
        "--selectivities", nargs="+", type=float, default=[0.0001, 0.001, 0.01, 0.05, 0.2, 0.6]
    )
    parser.add_argument("--neighbors", nargs="+", type=int, default=[10, 100])
    parser.add_argument("--truth-file", type=Path, help="caches the exact results between runs")
    parser.add_argument(
        "--fixed-effort", action="store_true", help="that of recall 0.97, whatever the calibration"
    )
    options = parser.parse_args()

    dimension = int(np.fromfile(options.query_file, "<u4", 2)[1])
    rows = np.fromfile(options.query_file, "<f4", offset=8).reshape(-1, dimension)
    node, queries = Node(options.port), []
    for index in range(options.first_query, options.first_query + options.queries):
        vector = rows[index].tobytes()
        taxonomy = int(node.client.hget(node.search_keys("*", vector, 1)[0][0], "taxonomy"))
        queries.append((index, vector, taxonomy, random.Random(index).randrange(NUMERIC_LIMIT)))
    has_truth = options.truth_file and options.truth_file.exists()
    truth = json.loads(options.truth_file.read_text()) if has_truth else {}
    truth_count = len(truth)

    print("filter, k, recall; ms: mean, p50, p99;", *COUNTERS, "; percent:", *METHODS)
    for kind in options.kinds:
        for selectivity in options.selectivities if kind in KINDS else [1.0]:
            for count in options.neighbors:
                filters = [format_filter(kind, selectivity, *query[2:]) for query in queries]
                filters = [text if text == kind else f"({text})" for text in filters]
                counters = node.read_counters()
                effort = format_effort(count) if options.fixed_effort else ""
                results = [
                    node.search_keys(text, query[1], count, effort)
                    for text, query in zip(filters, queries, strict=True)
                ]
                work = (node.read_counters() - counters) / len(queries)
                recalls = []
                for text, query, (keys, _) in zip(
                    filters[: options.recall_queries], queries, results, strict=False
                ):
                    if (name := f"{query[0]} {text}") not in truth:
                        truth[name] = node.search_keys(
                            text, query[1], max(100, *options.neighbors), "HYBRID_POLICY ADHOC_BF"
                        )[0]
                    expected_keys = set(truth[name][:count])
                    recalls.append(1 - len(expected_keys - set(keys)) / max(1, len(expected_keys)))
                durations = [duration for _, duration in results]
                recall = sum(recalls) / max(1, len(recalls))
                print(
                    f"{kind:11} {selectivity:6} {count:3} {recall:.3f};",
                    *(
                        f"{ms:5.2f}"
                        for ms in [np.mean(durations), *np.percentile(durations, [50, 99])]
                    ),
                    *(f"{value:6.0f}" for value in work[: len(COUNTERS)]),
                    *(f"{100 * share:3.0f}" for share in work[len(COUNTERS) :]),
                    flush=True,
                )
    if options.truth_file and len(truth) > truth_count:
        options.truth_file.write_text(json.dumps(truth))


if __name__ == "__main__":
    main()
