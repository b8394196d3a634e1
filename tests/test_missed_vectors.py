"""A graph search misses few vectors in the cases under "Limits of approximate search"."""

import numpy as np
import pytest

from harness import Node, encode_vector, wait_until
from harness.recall import normalize_rows
from harness.search import (
    build_knn_command,
    execute_commands,
    get_vector_info,
    parse_answer,
    wait_for_background_work,
)

DIMENSION = 32


def test_find_isolated_vectors_between_tight_clusters(primary: Node) -> None:
    random = np.random.default_rng(1)
    centers, isolated = (random.standard_normal((count, DIMENSION)) for count in (400, 400))
    members = np.tile(centers, (60, 1)) + 0.1 * random.standard_normal((24_000, DIMENSION))
    vectors = np.vstack([members, isolated])
    schema = f"SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(primary, (("HSET", n, "v", encode_vector(v)) for n, v in enumerate(vectors)))
    wait_for_background_work(primary)
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")

    queries = 0.55 * np.tile(isolated, (8, 1)) + 0.45 * random.choice(centers, 3200)
    replies = execute_commands(primary, (build_knn_command(10, query) for query in queries))

    miss_count = 0
    for index, (query, reply) in enumerate(zip(queries, replies, strict=True)):
        key = len(members) + index % len(isolated)
        if str(key) not in parse_answer(reply).keys:
            miss_count += int(((vectors - query) ** 2).sum(axis=1).argmin() == key)
    assert miss_count <= 0.005 * len(queries)
    if miss_count > 0:
        pytest.xfail("few clusters link to an isolated vector")


def test_find_unstructured_vectors_right_after_a_load(primary: Node) -> None:
    vectors = np.random.default_rng(1).standard_normal((60_000, 64), np.float32)
    schema = "SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM 64 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(primary, (("HSET", n, "v", encode_vector(v)) for n, v in enumerate(vectors)))

    longest_keys = np.argsort((vectors**2).sum(axis=1))[-3000:]
    replies = execute_commands(primary, (build_knn_command(10, vectors[n]) for n in longest_keys))

    pairs = zip(longest_keys, replies, strict=True)
    miss_count = sum(str(key) not in parse_answer(reply).keys for key, reply in pairs)
    assert miss_count <= 0.005 * len(longest_keys)
    if miss_count > 0:
        pytest.xfail("the central rows lack capacity for links to all long vectors")


def test_find_99_percent_of_the_matches_of_a_range_on_a_graph(primary: Node) -> None:
    random = np.random.default_rng(1)
    vectors, queries = (random.standard_normal((n, DIMENSION), np.float32) for n in (200_000, 1000))
    schema = f"SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(primary, (("HSET", n, "v", encode_vector(v)) for n, v in enumerate(vectors)))
    squared_norms = (vectors**2).sum(axis=1)

    def build_range_command(query):
        distances = squared_norms - 2 * np.einsum("ij,j", vectors, query) + (query**2).sum()
        term = f"@v:[VECTOR_RANGE {np.partition(distances, 9)[9] + 1e-3} $q]"
        return ("FT.SEARCH", "i", term, "LIMIT", 0, 0, "PARAMS", 2, "q", encode_vector(query))

    totals = [primary.execute(*build_range_command(query))[0] for query in queries]

    assert np.minimum(totals, 10).mean() >= 0.99 * 10
    if min(totals) < 10:
        pytest.xfail("only a scan proves that a range has no other match")


def test_scan_for_the_products_of_a_series_within_a_far_radius(primary: Node) -> None:
    random = np.random.default_rng(1)
    centers, series = (normalize_rows(random.standard_normal((n, 96))) for n in (5000, 500))
    attributes = random.standard_normal((75_000, 8)) @ random.standard_normal((8, 96))
    vectors = normalize_rows(np.tile(centers, (15, 1)) + 0.6 * normalize_rows(attributes))
    vectors[:6000] = normalize_rows(vectors[:6000] + 0.8 * np.repeat(series, 12, axis=0))
    vectors, queries = random.permutation(vectors), vectors[:6000:120]
    schema = "SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM 96 DISTANCE_METRIC COSINE"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(primary, (("HSET", n, "v", encode_vector(v)) for n, v in enumerate(vectors)))
    wait_for_background_work(primary)
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")

    command = ("FT.SEARCH", "i", "@v:[VECTOR_RANGE 0.55 $q]", "LIMIT", 0, 0, "PARAMS", 2, "q")
    replies = execute_commands(primary, ((*command, encode_vector(query)) for query in queries))

    expected_count = np.count_nonzero(1 - queries @ vectors.T <= 0.55)
    assert sum(reply[0] for reply in replies) >= 0.99 * expected_count
    assert int(primary.get_info("stats")["search_code_scan_count"]) == len(queries)
