"""Times facets, text filters and FT.ALTER on a primary, a replica and a router that it starts.

Usage: measure_features.py target/release/vecgraft DOCUMENT_COUNT [FIRST_PORT]

Prints one JSON line for each step. 10 million documents need 12 GB of memory and 4 GB in TMPDIR.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any

import numpy as np
import redis

VOCABULARY_SIZE = 100_000
TITLE_WORD_COUNT = 8
BLOCK_DOCUMENT_COUNT = 4000
REPEAT_COUNT = 9
SCHEMA = (
    "category TAG brand TAG price NUMERIC title TEXT "
    "v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
)
COUNT = "REDUCE COUNT 0 AS n SORTBY 2 @n DESC"
# Prices are uniform below 1,000, so this filter matches a tenth of the documents.
FILTER = "@price<100"
COMMANDS = [
    f"FT.AGGREGATE i {FILTER} GROUPBY 1 @category {COUNT}",
    f"FT.AGGREGATE i {FILTER} GROUPBY 1 @brand {COUNT}",
    f"FT.AGGREGATE i {FILTER} GROUPBY 1 @category REDUCE AVG 1 @price REDUCE MAX 1 @price",
    f"FT.AGGREGATE i {FILTER} GROUPBY 2 @category @brand {COUNT}",
    "FT.AGGREGATE i @price<10 LOAD 1 __key WITHCURSOR COUNT 500 MAXIDLE 100",
    "FT.TAGVALS i category",
    "FT.SEARCH i bikaro NOCONTENT VERBATIM",
    "FT.SEARCH i bikaro NOCONTENT",
    "FT.SEARCH i bika* NOCONTENT",
    "FT.SEARCH i @brand:{brand12*} NOCONTENT",
    "FT.SEARCH i * NOCONTENT INKEYS 3 p:1 p:2 p:3",
    f"FT.PROFILE i SEARCH QUERY {FILTER} NOCONTENT",
    "SLOWLOG GET",
]


def create_vocabulary() -> list[bytes]:
    """Each root is followed by its plural."""
    syllables = [consonant + vowel for consonant in "bdfgklmnprtvz" for vowel in "aeiou"]
    roots = [a + b + c for a in syllables for b in syllables for c in syllables]
    np.random.default_rng(1).shuffle(roots)
    roots[50] = "bikaro"
    return [(root + end).encode() for root in roots[: VOCABULARY_SIZE // 2] for end in ("", "s")]


def generate_blocks(document_count: int) -> Iterator[list[tuple[Any, ...]]]:
    """Brands and words follow Zipf's law."""
    random, vocabulary = np.random.default_rng(2), np.array(create_vocabulary(), dtype=object)
    for start in range(0, document_count, BLOCK_DOCUMENT_COUNT):
        count = min(BLOCK_DOCUMENT_COUNT, document_count - start)
        ranks = (VOCABULARY_SIZE ** random.random((count, TITLE_WORD_COUNT))).astype(int) - 1
        columns = zip(
            range(start, start + count),
            random.integers(200, size=count).tolist(),
            (5000 ** random.random(count)).astype(int).tolist(),
            random.integers(100_000, size=count).tolist(),
            vocabulary[ranks].tolist(),
            strict=True,
        )
        yield [
            (
                *("HSET", b"p:%d" % number, "category", b"Category %d" % category),
                *("brand", b"Brand%d" % brand, "price", cents / 100, "stock", number % 50),
                *("title", b" ".join(words), "v", b"%08d" % number),
            )
            for number, category, brand, cents, words in columns
        ]


def load_documents(client: Any, document_count: int) -> None:
    connection, pending_count = client.connection_pool.get_connection(), 0
    for block in generate_blocks(document_count):
        connection.send_packed_command(connection.pack_commands(block))
        for _ in range(pending_count):
            connection.read_response()
        pending_count = len(block)
    for _ in range(pending_count):
        connection.read_response()


def wait_until(condition: Callable[[], bool]) -> float:
    """Returns the wait in seconds."""
    start_time = time.perf_counter()
    while True:
        try:
            if condition():
                return round(time.perf_counter() - start_time, 3)
        except redis.ConnectionError:
            pass
        time.sleep(0.01)


def time_command_ms(client: Any, command: str) -> float:
    start_time = time.perf_counter()
    client.execute_command(*command.split())
    return round((time.perf_counter() - start_time) * 1e3, 2)


def main() -> None:
    binary, document_count = sys.argv[1], int(sys.argv[2])
    first_port = int(sys.argv[3]) if len(sys.argv) > 3 else 7301
    clients: dict[str, Any] = {}
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:

        def start_process(name: str, arguments: str) -> None:
            port = first_port + len(clients)
            command = [binary, *arguments.split(), f"--port={port}", "--log-level=error"]
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
            clients[name] = redis.Redis("127.0.0.1", port, protocol=2, socket_timeout=600)
            seconds = wait_until(lambda: clients[name].info("replication")["state"] == "serving")
            print(json.dumps({"start": name, "seconds": seconds}), flush=True)

        start_process("primary", f"server --shards 16 --data-dir {directory}")
        primary = clients["primary"]
        wait_until(lambda: primary.info("replication")["role"] == "master")
        primary.execute_command(*f"FT.CREATE i PREFIX 1 p: SCHEMA {SCHEMA}".split())
        load_documents(primary, document_count)
        start_process("replica", f"server --shards 24 --replica-of 127.0.0.1:{first_port}")
        start_process("router", f"router --cluster 127.0.0.1:{first_port}")
        for command in COMMANDS:
            result: dict[str, object] = {"command": command}
            for name, client in clients.items():
                first_ms, *later_ms = (
                    time_command_ms(client, command) for _ in range(1 + REPEAT_COUNT)
                )
                median_ms = statistics.median(later_ms)
                result[name] = {
                    "first_ms": first_ms,
                    "median_ms": median_ms,
                    "max_ms": max(later_ms),
                }
            print(json.dumps(result), flush=True)

        command, search_ms = "FT.ALTER i SCHEMA ADD stock NUMERIC", []

        def is_backfilled() -> bool:
            search_ms.append(time_command_ms(clients["replica"], "FT.SEARCH i bikaro NOCONTENT"))
            info = clients["replica"].ft("i").info()
            return len(info["attributes"]) == 6 and int(info["indexing"]) == 0

        reply_ms, seconds = time_command_ms(clients["router"], command), wait_until(is_backfilled)
        result = {"command": command, "reply_ms": reply_ms, "backfill_seconds": seconds}
        print(json.dumps(result | {"max_search_ms": max(search_ms)}))


if __name__ == "__main__":
    main()
