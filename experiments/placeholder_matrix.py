#!/usr/bin/env python3
"""Measures recall@10 with placeholder vectors, on a primary and on a rebuilt replica.

Prints one JSON line for each combination of the listed options, with the recall and the CPU
microseconds of each kind of search: `all`, `embedded` (no placeholders) and `tenth` (a random
10%). They are the first searches that each node gets. Needs numpy and hiredis.
"""

import argparse
import contextlib
import itertools
import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import hiredis  # type: ignore[import-not-found]
import numpy as np

Matrix = Any

QUERY_COUNT = 500
TRAFFIC_SECONDS = 8
DIMENSION, RANK, DOCUMENTS_PER_TOPIC = 64, 32, 20
NOISE_NORM = 0.02
CONDITIONS = {"all": "*", "embedded": "(@embedded:{1})", "tenth": "(@tenth:{1})"}


class Node:
    def __init__(self, connection: socket.socket, process_id: int) -> None:
        self.connection, self.process_id, self.reader = connection, process_id, hiredis.Reader()

    def execute_commands(self, commands: Iterable[tuple[Any, ...]]) -> list[Any]:
        replies: list[Any] = []
        remaining_commands = iter(commands)
        while batch := list(itertools.islice(remaining_commands, 2000)):
            self.connection.sendall(b"".join(map(hiredis.pack_command, batch)))
            for _ in batch:
                while (reply := self.reader.gets()) is False:
                    if not (data := self.connection.recv(1 << 20)):
                        raise ConnectionError("the node closed the connection")
                    self.reader.feed(data)
                if isinstance(reply, hiredis.ReplyError):
                    raise reply
                replies.append(reply)
        return replies

    def get_vector_info(self) -> dict[bytes, Any]:
        [info] = self.execute_commands([("FT.INFO", "i")])
        pairs = info[info.index(b"vector_fields") + 1][0]
        return dict(zip(pairs[::2], pairs[1::2], strict=True))

    def search_nearest(self, queries: Matrix, condition: str) -> list[list[int]]:
        head = ("FT.SEARCH", "i", f"{condition}=>[KNN 10 @v $q]", "NOCONTENT", "PARAMS", 2, "q")
        replies = self.execute_commands((*head, query.tobytes()) for query in queries)
        return [list(map(int, reply[1:])) for reply in replies]

    def get_search_cpu_seconds(self) -> float:
        tasks = Path(f"/proc/{self.process_id}/task").iterdir()
        return 1e-9 * sum(
            int((task / "schedstat").read_text().split()[0])
            for task in tasks
            if (task / "comm").read_text().startswith(("client", "read-pool"))
        )


@contextlib.contextmanager
def start_node(binary: str, port: int, *flags: str) -> Iterator[Node]:
    with tempfile.TemporaryDirectory() as directory:
        command = [binary, "server", "--port", str(port), "--data-dir", directory, "--threads", "2"]
        process = subprocess.Popen([*command, *flags], stderr=subprocess.DEVNULL)
        try:
            role = b"role:slave" if flags else b"role:master"
            while process.poll() is None:
                time.sleep(0.1)
                with contextlib.suppress(ConnectionRefusedError):
                    node = Node(socket.create_connection(("127.0.0.1", port)), process.pid)
                    [info] = node.execute_commands([("INFO",)])
                    if b"\nstate:serving" in info and role in info:
                        break
            yield node
        finally:
            process.kill()
            process.wait()


def normalize_rows(vectors: Matrix) -> Matrix:
    return (vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)).astype(np.float32)


def create_sampler(data: str, count: int, random: np.random.Generator) -> Callable[[int], Any]:
    """`data` is `synthetic` (topics in a cone), `uniform`, or the path of an .fbin file."""
    if data == "uniform":
        return lambda n: normalize_rows(random.standard_normal((n, DIMENSION), np.float32))
    if data != "synthetic":
        rows = np.fromfile(data, "<f4", offset=8).reshape(np.fromfile(data, "<u4", 2))
        indexes = iter(random.permutation(len(rows)))
        return lambda n: rows[list(itertools.islice(indexes, n))]
    basis = np.linalg.qr(random.standard_normal((DIMENSION, RANK)))[0].T.astype(np.float32)
    centers = 0.5 + random.standard_normal((count // DOCUMENTS_PER_TOPIC, RANK), np.float32)

    def sample_vectors(n: int) -> Matrix:
        offsets = 0.5 * random.standard_normal((n, RANK), np.float32)
        noise = 0.1 * random.standard_normal((n, DIMENSION), np.float32)
        return normalize_rows((random.choice(centers, n) + offsets) @ basis + noise)

    return sample_vectors


def compute_scores(metric: str, vectors: Matrix, queries: Matrix) -> Matrix:
    """A higher score is nearer. Under COSINE the vectors have unit length."""
    products = queries @ vectors.T
    return products - 0.5 * (vectors**2).sum(axis=1) if metric == "L2" else products


def compute_limits(metric: str, vectors: Matrix, queries: Matrix) -> Matrix:
    """Returns the 10th highest score of each query."""
    best = np.full((len(queries), 10), -np.inf, np.float32)
    for start in range(0, len(vectors), 20_000):
        scores = compute_scores(metric, vectors[start : start + 20_000], queries)
        rows = np.flatnonzero(scores.max(axis=1) > best.min(axis=1))
        best[rows] = np.sort(np.hstack([best[rows], scores[rows]]), axis=1)[:, -10:]
    return best.min(axis=1)


def measure_cell(arguments: argparse.Namespace, cell: Sequence[Any]) -> dict[str, Any]:
    data, metric, percent, kind, order = cell
    random, count = np.random.default_rng(arguments.seed), arguments.count
    sample_vectors = create_sampler(data, count, random)
    vectors, queries = sample_vectors(count), sample_vectors(QUERY_COUNT)
    ranks = {"first": np.arange(count), "last": np.arange(count)[::-1]}.get(order)
    is_embedded = (random.permutation(count) if ranks is None else ranks) >= count * percent / 100
    # The zero vector is harmless under IP and COSINE, where the mean direction is the hub.
    placeholder = 0 * vectors[0] if metric == "L2" else normalize_rows(vectors.mean(axis=0))
    noise = normalize_rows(random.standard_normal(vectors[~is_embedded].shape, np.float32))
    placeholders = placeholder + NOISE_NORM * (kind == "noisy") * noise
    vectors[~is_embedded] = normalize_rows(placeholders) if metric == "COSINE" else placeholders
    is_in_tenth = random.random(count) < 0.1
    masks = {"all": slice(None), "embedded": is_embedded, "tenth": is_in_tenth}
    limits = {name: compute_limits(metric, vectors[mask], queries) for name, mask in masks.items()}

    def measure_node(node: Node) -> dict[str, Any]:
        result: dict[str, Any] = {}
        for name, condition in CONDITIONS.items():
            start_seconds = node.get_search_cpu_seconds()
            hits = node.search_nearest(queries, condition)
            microseconds = 1e6 * (node.get_search_cpu_seconds() - start_seconds) / QUERY_COUNT
            correct_count = sum(
                int((compute_scores(metric, vectors[ids], query) >= limit - 1e-6).sum())
                for ids, query, limit in zip(hits, queries, limits[name], strict=True)
            )
            result[name] = [correct_count / (10 * QUERY_COUNT), round(microseconds)]
        info = node.get_vector_info()
        values = (info[b"search_effort"], info[b"measured_recall"])
        return result | {"info": [None if value is None else float(value) for value in values]}

    schema = f"v VECTOR HNSW 6 TYPE FLOAT32 DIM {vectors.shape[1]} DISTANCE_METRIC {metric}"
    result: dict[str, Any] = {"cell": [Path(data).stem, count, *cell[1:]]}
    with start_node(arguments.binary, arguments.port) as primary:
        primary.execute_commands(
            [(*f"FT.CREATE i SCHEMA {schema} embedded TAG tenth TAG".split(),)]
        )
        primary.execute_commands(
            (
                "HSET",
                n,
                "v",
                v.tobytes(),
                "embedded",
                int(is_embedded[n]),
                "tenth",
                int(is_in_tenth[n]),
            )
            for n, v in enumerate(vectors)
        )
        result["primary"] = measure_node(primary)
        if not arguments.no_replica:
            flags = ("--replica-of", f"127.0.0.1:{arguments.port}", "--failpoints", "renumber")
            with start_node(arguments.binary, arguments.port + 1, *flags) as replica:
                result["rebuilt"] = measure_node(replica)
        deadline = time.monotonic() + TRAFFIC_SECONDS
        while time.monotonic() < deadline:
            for condition in CONDITIONS.values():
                primary.search_nearest(sample_vectors(5), condition)
            time.sleep(0.1)
        result["calibrated"] = measure_node(primary)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--data", nargs="+", default=["synthetic"])
    parser.add_argument("--metric", nargs="+", default=["L2", "COSINE", "IP"])
    parser.add_argument("--percent", nargs="+", type=float, default=[0.01, 1, 5, 50])
    parser.add_argument("--kind", nargs="+", default=["exact", "noisy"])
    parser.add_argument("--order", nargs="+", default=["first", "last", "throughout"])
    parser.add_argument("--count", type=int, default=40_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=7400, help="the replica uses the next one")
    parser.add_argument("--no-replica", action="store_true")
    arguments = parser.parse_args()
    options = (arguments.data, arguments.metric, arguments.percent, arguments.kind, arguments.order)
    for cell in itertools.product(*options):
        print(json.dumps(measure_cell(arguments, cell)), flush=True)


if __name__ == "__main__":
    main()
