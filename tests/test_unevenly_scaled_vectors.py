"""Queries that are zero in the dominant elements of the stored vectors, and tiny vectors."""

import numpy as np

from harness import Node, encode_vector, wait_until
from harness.search import (
    build_knn_command,
    execute_commands,
    get_vector_info,
    parse_answer,
    search_knn,
)

VECTOR_COUNT, QUERY_COUNT, DIMENSION = 20_000, 100, 384


def sample_vectors(random, count):
    vectors = random.standard_normal((count, DIMENSION)) / np.sqrt(np.arange(DIMENSION) + 1)
    # The same rotation for each call spreads the variance over all elements.
    vectors = np.fft.fft(vectors).real - np.fft.fft(vectors).imag
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def load_index(primary, vectors):
    schema = f"SCHEMA n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC IP"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(
        primary, (("HSET", n, "n", n, "v", encode_vector(v)) for n, v in enumerate(vectors))
    )
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")


def measure_recall(primary, matches, queries, filter_expression="*"):
    commands = (build_knn_command(10, query, filter_expression) for query in queries)
    replies = execute_commands(primary, commands)
    recalls = [
        np.isin(np.argsort(products)[-10:], list(map(int, parse_answer(reply).keys))).mean()
        for products, reply in zip(queries @ matches.T, replies, strict=True)
    ]
    return np.mean(recalls)


def test_keep_the_recall_beside_an_unscaled_element(primary: Node) -> None:
    random = np.random.default_rng(1)
    vectors, queries = sample_vectors(random, VECTOR_COUNT), sample_vectors(random, QUERY_COUNT)
    vectors[:, -1], queries[:, -1] = 30 * random.lognormal(size=VECTOR_COUNT), 0
    load_index(primary, vectors)

    assert measure_recall(primary, vectors, queries) >= 0.95


def test_keep_the_filtered_recall_beside_a_heavier_part(
    primary: Node,
) -> None:
    random = np.random.default_rng(1)
    vectors = random.standard_normal((VECTOR_COUNT, DIMENSION))
    queries = np.zeros((QUERY_COUNT, DIMENSION))
    queries[:, :16] = random.standard_normal((QUERY_COUNT, 16))
    # With this decay of the variance the index has codes, and this part fills them.
    vectors[:, 16:] *= 200 / np.arange(1, DIMENSION - 15) ** 0.75
    load_index(primary, vectors)

    match_count = VECTOR_COUNT * 3 // 4
    filter_expression = f"@n:[0 ({match_count}]"
    assert measure_recall(primary, vectors[:match_count], queries, filter_expression) >= 0.95


def test_order_inner_products_that_are_too_small_to_change_the_score(primary: Node) -> None:
    random = np.random.default_rng(1)
    vectors = 1e-4 * sample_vectors(random, VECTOR_COUNT)
    queries = 1e-4 * sample_vectors(random, QUERY_COUNT)
    load_index(primary, vectors)

    assert measure_recall(primary, vectors, queries) >= 0.95
    answer = search_knn(primary, 10, queries[0], knn_options="HYBRID_POLICY ADHOC_BF")
    assert list(map(int, answer.keys)) == list(np.argsort(-vectors @ queries[0])[:10])
    assert answer.get_distances() == [1] * 10


def test_find_the_matches_of_a_range_beside_a_heavier_part(primary: Node) -> None:
    random = np.random.default_rng(1)
    vectors, queries = sample_vectors(random, VECTOR_COUNT), sample_vectors(random, QUERY_COUNT)
    vectors[:, 128:], queries[:, 128:] = 20 * random.permutation(vectors)[:, 128:], 0
    load_index(primary, vectors)
    radii = np.sort(1 - queries @ vectors.T)[:, 19:21].mean(axis=1)

    def count_matches(query, radius):
        command = ("FT.SEARCH", "i", f"@v:[VECTOR_RANGE {radius} $q]", "LIMIT", 0, 0)
        return primary.execute(*command, "PARAMS", 2, "q", encode_vector(query))[0]

    assert sum(map(count_matches, queries, radii)) >= 0.99 * 20 * QUERY_COUNT
