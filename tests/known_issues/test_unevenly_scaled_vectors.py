"""Queries that are zero in the elements that dominate the stored vectors."""

import numpy as np
import pytest

from harness import Node, encode_vector, wait_until
from harness.search import build_knn_command, execute_commands, get_vector_info, parse_answer

VECTOR_COUNT, QUERY_COUNT, DIMENSION = 20_000, 100, 384


def sample_vectors(random, count):
    vectors = random.standard_normal((count, DIMENSION)) / np.sqrt(np.arange(DIMENSION) + 1)
    # The same rotation for each call spreads the variance over all elements.
    vectors = np.fft.fft(vectors).real - np.fft.fft(vectors).imag
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def load_index(primary, vectors):
    schema = f"SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC IP"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(primary, (("HSET", n, "v", encode_vector(v)) for n, v in enumerate(vectors)))
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")


@pytest.mark.xfail(reason="the stored vectors are unlike these queries", strict=False)
def test_keep_the_recall_beside_an_unscaled_element(primary: Node) -> None:
    random = np.random.default_rng(1)
    vectors, queries = sample_vectors(random, VECTOR_COUNT), sample_vectors(random, QUERY_COUNT)
    vectors[:, -1], queries[:, -1] = 30 * random.lognormal(size=VECTOR_COUNT), 0
    load_index(primary, vectors)

    replies = execute_commands(primary, (build_knn_command(10, query) for query in queries))

    recalls = [
        np.isin(np.argsort(products)[-10:], list(map(int, parse_answer(reply).keys))).mean()
        for products, reply in zip(queries @ vectors.T, replies, strict=True)
    ]
    assert np.mean(recalls) >= 0.95


@pytest.mark.xfail(reason="the stored vectors are unlike these queries", strict=False)
def test_find_the_matches_of_a_range_beside_a_heavier_part(primary: Node) -> None:
    random = np.random.default_rng(1)
    vectors, queries = sample_vectors(random, VECTOR_COUNT), sample_vectors(random, QUERY_COUNT)
    vectors[:, 128:], queries[:, 128:] = 10 * random.permutation(vectors)[:, :-128], 0
    load_index(primary, vectors)
    radii = np.sort(1 - queries @ vectors.T)[:, 19:21].mean(axis=1)

    def count_matches(query, radius):
        command = ("FT.SEARCH", "i", f"@v:[VECTOR_RANGE {radius} $q]", "LIMIT", 0, 0)
        return primary.execute(*command, "PARAMS", 2, "q", encode_vector(query))[0]

    assert sum(map(count_matches, queries, radii)) >= 0.99 * 20 * QUERY_COUNT
