"""Times keyword and hybrid searches through the socket, and Tantivy on the same titles.

    vecgraft bench load --address 127.0.0.1:7301 --distribution text --fields --dimension 32
    python scripts/measure_keywords.py 127.0.0.1:7301 --tantivy-directory DIRECTORY

Queries are words of random stored titles, so they follow the frequencies of the index. Tantivy
(`pip install tantivy`) runs in this process, on one thread, and on one merged segment.
"""

import argparse
import random
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import redis

# The number of words, and the operator between them.
SHAPES = [(1, " "), (2, " "), (3, " "), (2, " | "), (4, " | ")]
PAGE_SIZE = 50_000
ROUND_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address")
    parser.add_argument("--index", default="products")
    parser.add_argument("--vector-field", default="v")
    parser.add_argument("--query-count", type=int, default=500)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tantivy-directory", type=Path, help="is filled if it is empty")
    return parser.parse_args()


def list_titles(client: Any, index_name: str) -> Iterator[str]:
    cursor = None
    while cursor != 0:
        cursor, keys = client.scan(cursor or 0, count=PAGE_SIZE)
        options = ["INKEYS", len(keys), *keys, "RETURN", 1, "title", "LIMIT", 0, len(keys)]
        hits = client.execute_command("FT.SEARCH", index_name, "*", *options) if keys else []
        yield from (fields[1].decode() for fields in hits[2::2])


def open_tantivy(directory: Path, titles: Iterator[str]) -> Any:
    import tantivy  # type: ignore[import-not-found]

    builder = tantivy.SchemaBuilder()
    builder.add_text_field("title", tokenizer_name="en_stem", index_option="freq")
    directory.mkdir(exist_ok=True)
    index = tantivy.Index(builder.build(), str(directory))
    if index.searcher().num_docs == 0:
        writer = index.writer(heap_size=3_000_000_000, num_threads=1)
        for title in titles:
            writer.add_document(tantivy.Document(title=title))
        writer.commit()
        writer.wait_merging_threads()
        index.reload()
    return index


def time_calls(calls: list[Callable[[], object]]) -> list[float]:
    """Returns the sorted durations in microseconds."""
    durations = []
    for call in calls:
        start = time.perf_counter()
        call()
        durations.append((time.perf_counter() - start) * 1e6)
    return sorted(durations)


def print_durations(label: str, methods: dict[str, list[Callable[[], object]]]) -> None:
    """Alternates the methods, and prints the range of each mean, and the median p50 and p99."""
    rounds = [{name: time_calls(own) for name, own in methods.items()} for _ in range(ROUND_COUNT)]
    for name in methods:
        means = [statistics.mean(own[name]) for own in rounds]
        p50, p99 = (
            statistics.median(own[name][int(len(own[name]) * fraction)] for own in rounds)
            for fraction in (0.5, 0.99)
        )
        print(
            f"{label:14}{name:18}{min(means):8.0f}{max(means):8.0f}{p50:8.0f}{p99:8.0f}", flush=True
        )


def main() -> None:
    arguments = parse_arguments()
    host, port = arguments.address.rsplit(":", 1)
    client: Any = redis.Redis(host, int(port), protocol=2, single_connection_client=True)
    connection, index_name = redis.Connection(host, int(port), protocol=2), arguments.index
    [document_count] = client.execute_command("FT.SEARCH", index_name, "*", "LIMIT", 0, 0)
    generator = random.Random(arguments.seed)
    samples: list[tuple[list[str], bytes]] = []
    while len(samples) < arguments.query_count:
        if key := next(iter(client.scan(generator.getrandbits(48), count=1)[1]), None):
            title, vector = client.hmget(key, "title", arguments.vector_field)
            samples.append((title.decode().split(), vector))

    def bind_command(*words: object) -> Callable[[], object]:
        request = connection.pack_command(*words)
        return lambda: (connection.send_packed_command(request), connection.read_response())

    def bind_tantivy(text: str, counts_matches: bool) -> Callable[[], object]:
        return lambda: searcher.search(index.parse_query(text, ["title"]), 10, count=counts_matches)

    if directory := arguments.tantivy_directory:
        index = open_tantivy(directory, list_titles(client, index_name))
        searcher = index.searcher()
        print(f"Tantivy has {searcher.num_docs} documents in {searcher.num_segments} segments")
    print(f"{document_count} documents; microseconds: least mean, greatest mean, p50, p99")
    print_durations("PING", {"socket": [bind_command("PING")] * arguments.query_count})
    for word_count, operator in SHAPES:
        queries = [operator.join(generator.sample(words, word_count)) for words, _ in samples]
        methods = {
            "FT.SEARCH": [
                bind_command("FT.SEARCH", index_name, own, "NOCONTENT") for own in queries
            ]
        }
        texts = [own.replace(operator, " OR " if "|" in operator else " AND ") for own in queries]
        for name, counts_matches in [("Tantivy, total", True), ("Tantivy", False)] * bool(
            directory
        ):
            methods[name] = [bind_tantivy(text, counts_matches) for text in texts]
        hybrid_words = ["VSIM", f"@{arguments.vector_field}", "$q", "PARAMS", 2, "q"]
        methods["FT.HYBRID"] = [
            bind_command("FT.HYBRID", index_name, "SEARCH", query, *hybrid_words, vector)
            for query, (_, vector) in zip(queries, samples, strict=True)
        ]
        print_durations(operator.join("abcd"[:word_count]), methods)


if __name__ == "__main__":
    main()
