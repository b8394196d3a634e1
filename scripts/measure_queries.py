#!/usr/bin/env python3
"""Times many query shapes, one search at a time, on a dataset from `vecgraft bench load --fields`.

With several nodes that hold the same data, it alternates between them, and marks each shape without
a vector whose replies differ.
"""

import argparse
import collections
import random
import re
import statistics
import time
from collections.abc import Iterator
from typing import Any

import redis

SECONDS_PER_CASE = 0.5
MIN_RUN_COUNT = 3
QUERY_COUNT = 20
SAMPLE_DOCUMENT_COUNT = 2000

# The arguments after the index name, for each of the searches of one shape.
Searches = list[list[object]]


def join_tags(prefix: str, tag_count: int) -> str:
    numbers = random.Random(tag_count).sample(range(100, 4000), tag_count)
    return "{" + "|".join(f"{prefix}{number}" for number in numbers) + "}"


def create_filters(words: list[str]) -> dict[str, str]:
    """Returns filters by name. `words` are the most frequent words of the titles."""
    starts = range(0, 1_000_000, 2000)
    return {
        "all": "*",
        "tag 0.02%": "@cat:{c100}",
        "tag 7%": "@brand:{b0}",
        "price 0.1%": "@price:[1000 1999]",
        "price 50%": "@price:[250000 749999]",
        "taxonomy 50%": "@taxonomy:[0 499999]",
        "two bounds": "@price>=250000 @price<750000",
        "two ranges 0.1%": "@price:[0 29999] @taxonomy:[500000 529999]",
        "two ranges 25%": "@price:[0 499999] @taxonomy:[0 499999]",
        "two ranges 81%": "@price:[0 899999] @taxonomy:[0 899999]",
        "tag and range": "@brand:{b0} @price:[0 499999]",
        "negated tag": "-@brand:{b0}",
        "negated range": "-@price:[0 499999]",
        "missing price": "ismissing(@price)",
        "20 tags": "@cat:" + join_tags("c", 20),
        "1200 tags": "@brand:" + join_tags("b", 1200),
        "1200 excluded tags": "-@brand:" + join_tags("b", 1200),
        "500 ranges": "|".join(f"@price:[{start} {start + 99}]" for start in starts),
        "500 excluded prices": " ".join(f"@price!={start}" for start in starts),
        "word": f"@title:{words[0]}",
        "two words": f"@title:({words[0]} {words[1]})",
        "50 words": f"@title:({'|'.join(words[10:60])})",
        "phrase": f'@title:"{words[0]} {words[1]}"',
        "phrase and range": f'@title:"{words[0]} {words[1]}" @price:[0 99999]',
        "negated phrase": f'-@title:"{words[0]} {words[1]}"',
    }


def find_radius(client: Any, vector: bytes, match_count: int) -> bytes:
    query = f"*=>[KNN {match_count} @v $q AS score]"
    options = ["RETURN", 1, "score", "LIMIT", match_count - 1, 1, "PARAMS", 2, "q", vector]
    return bytes(client.execute_command("FT.SEARCH", "products", query, *options)[2][1])


def list_cases(client: Any) -> Iterator[tuple[str, Searches]]:
    sample = ["*", "RETURN", 2, "title", "v", "LIMIT", 0, SAMPLE_DOCUMENT_COUNT]
    documents = client.execute_command("FT.SEARCH", "products", *sample)[2::2]
    counts = collections.Counter(word for row in documents for word in row[1].decode().split())
    vectors = [row[3] for row in documents[:QUERY_COUNT]]
    filters = create_filters([word for word, _ in counts.most_common()])
    for name, expression in filters.items():
        for clause in ["", "SORTBY price", "SORTBY brand"]:
            yield f"{name}: {clause or 'first page'}", [[expression, *clause.split()]]
        query = f"({expression})=>[KNN 10 @v $q]"
        yield f"{name}: KNN", [[query, "PARAMS", 2, "q", vector] for vector in vectors]
    for name in ["all", "tag 7%", "price 50%"]:
        for order in ["price DESC", "brand DESC", "cat", "title", "title DESC"]:
            yield f"{name}: SORTBY {order}", [[filters[name], "SORTBY", *order.split()]]
    for order in ["", "SORTBY price ", "SORTBY brand ", "SORTBY title "]:
        for offset in [1000, 100_000]:
            clause = f"{order}LIMIT {offset} 10"
            yield f"all: {clause}", [["*", *clause.split()]]
    for match_count in [10, 1000, 10_000]:
        radii = [find_radius(client, vector, match_count) for vector in vectors]
        for sign, name in [("", "all"), ("", "tag 0.02%"), ("", "tag 7%"), ("-", "tag 0.02%")]:
            query = f"{sign}@v:[VECTOR_RANGE $r $q] {filters[name].strip('*')}"
            pairs = zip(vectors, radii, strict=True)
            searches: Searches = [[query, "PARAMS", 4, "q", own, "r", size] for own, size in pairs]
            yield f"{name}: {sign}VECTOR_RANGE of {match_count}", searches


def measure_case(clients: list[Any], name: str, searches: Searches) -> None:
    """Cycles through `searches`, and prints the median match count and each node's median time."""
    times_ms: list[list[float]] = [[] for _ in clients]
    match_counts: list[int] = []
    has_difference, deadline = False, time.monotonic() + SECONDS_PER_CASE
    while len(match_counts) < MIN_RUN_COUNT or time.monotonic() < deadline:
        arguments, replies = searches[len(match_counts) % len(searches)], []
        for client, own_times_ms in zip(clients, times_ms, strict=True):
            start = time.perf_counter()
            replies.append(client.execute_command("FT.SEARCH", "products", *arguments, "NOCONTENT"))
            own_times_ms.append(1000 * (time.perf_counter() - start))
        has_difference |= "PARAMS" not in arguments and replies.count(replies[0]) < len(replies)
        match_counts.append(replies[0][0])
    medians = "".join(f"{statistics.median(own):10.2f} ms" for own in times_ms)
    note = "  DIFFERENT REPLIES" if has_difference else ""
    print(f"{name:44} {statistics.median_low(match_counts):9} matches{medians}{note}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT")
    parser.add_argument("--cases", default="", help="regular expression that selects the shapes")
    options = parser.parse_args()
    clients: list[Any] = [
        redis.Redis.from_url(f"redis://{address}", protocol=2, socket_timeout=600)
        for address in options.addresses
    ]
    for client in clients:
        client.response_callbacks.clear()
    for name, searches in list_cases(clients[0]):
        if re.search(options.cases, name):
            measure_case(clients, name, searches)


if __name__ == "__main__":
    main()
