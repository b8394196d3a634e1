"""First queries whose neighbors lie in several clusters, or in none."""

import numpy as np
import pytest

from harness import Node, encode_vector, wait_until
from harness.recall import EmbeddingModel, GroundTruth, normalize_rows
from harness.search import (
    build_knn_command,
    execute_commands,
    get_vector_info,
    parse_answer,
    wait_for_background_work,
)

DIMENSION, ROW_COUNT, CATEGORY_COUNT, QUERY_COUNT = 128, 100_000, 300, 100
# For a recall near 0.97, so that its standard error is about 0.003.
LARGE_QUERY_COUNT = 1200


class Catalog:
    def __init__(self):
        self.random = np.random.default_rng(1)
        self.centers = self.sample_directions(CATEGORY_COUNT)
        self.basis = self.random.standard_normal((16, DIMENSION))

    def sample_directions(self, count):
        return normalize_rows(self.random.standard_normal((count, DIMENSION)))

    def sample_products(self, count, centers=None):
        centers = self.random.choice(self.centers, count) if centers is None else centers
        attributes = normalize_rows(self.random.standard_normal((count, 16)) @ self.basis)
        offsets = 0.6 * attributes + 0.2 * self.sample_directions(count)
        return normalize_rows(centers + offsets)


def load_index(primary, vectors, metric):
    options = f"TYPE FLOAT32 DIM {vectors.shape[1]} DISTANCE_METRIC {metric}"
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA v VECTOR HNSW 6 {options}".split())
    writes = (("HSET", f"d:{row}", "v", encode_vector(v)) for row, v in enumerate(vectors))
    execute_commands(primary, writes)
    wait_for_background_work(primary)
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")


def check_recall(primary, vectors, queries, metric="COSINE", neighbor_count=100):
    load_index(primary, vectors, metric)
    truth = GroundTruth(vectors, range(len(vectors)), queries, metric)
    assert truth.measure_recall(primary, neighbor_count) >= 0.95


def measure_first_recall(primary, vectors, queries, metric):
    """Returns the Euclidean recall@10. One pipeline leaves calibration little time to react."""
    load_index(primary, vectors, metric)
    replies = execute_commands(primary, (build_knn_command(10, query) for query in queries))
    half_squares, found_count = (vectors**2).sum(axis=1) / 2, 0
    stored_keys = {f"d:{row}" for row in range(len(vectors))}
    for start in range(0, len(queries), QUERY_COUNT):
        batch = slice(start, start + QUERY_COUNT)
        for products, reply in zip(queries[batch] @ vectors.T, replies[batch], strict=True):
            expected_keys = {f"d:{row}" for row in (half_squares - products).argpartition(10)[:10]}
            keys = parse_answer(reply).keys
            assert len(keys) == len(stored_keys.intersection(keys)) == 10
            found_count += len(expected_keys.intersection(keys))
    return found_count / (10 * len(queries))


def measure_range_recall(primary, queries, all_distances):
    """Each radius includes 40 vectors."""
    commands = []
    for query, distances in zip(queries, all_distances, strict=True):
        term = f"@v:[VECTOR_RANGE {np.partition(distances, [39, 40])[39:41].mean()} $q]"
        commands.append(
            ("FT.SEARCH", "i", term, "LIMIT", 0, 0, "PARAMS", 2, "q", encode_vector(query))
        )
    return np.mean([min(reply[0], 40) / 40 for reply in execute_commands(primary, commands)])


def test_find_both_categories_of_a_query_between_them(primary: Node) -> None:
    catalog = Catalog()
    vectors = catalog.sample_products(ROW_COUNT)
    queries = normalize_rows(catalog.random.choice(catalog.centers, (QUERY_COUNT, 2)).sum(axis=1))
    check_recall(primary, vectors, queries)


def test_find_100_products_of_the_brand_of_a_product(primary: Node) -> None:
    catalog = Catalog()
    vectors, brands = catalog.sample_products(ROW_COUNT), 1.3 * catalog.sample_directions(100)
    vectors[:9000] += np.repeat(brands, 90, axis=0)
    queries = catalog.sample_products(QUERY_COUNT) + catalog.random.choice(brands, QUERY_COUNT)
    vectors = catalog.random.permutation(normalize_rows(vectors))
    check_recall(primary, vectors, normalize_rows(queries))


def test_find_the_products_of_a_rare_brand_among_unequal_norms(primary: Node) -> None:
    catalog = Catalog()
    vectors, brands = catalog.sample_products(ROW_COUNT), catalog.sample_directions(QUERY_COUNT)
    vectors[: 12 * QUERY_COUNT] += 0.8 * np.repeat(brands, 12, axis=0)
    norms = np.exp(0.1 * catalog.random.standard_normal((ROW_COUNT, 1)))
    vectors = catalog.random.permutation(normalize_rows(vectors) * norms)
    queries = brands + 0.5 * catalog.random.choice(catalog.centers, QUERY_COUNT)
    check_recall(primary, vectors, queries, "IP", 10)


def test_find_a_cluster_that_is_smaller_than_a_cell_beside_a_large_one(primary: Node) -> None:
    catalog = Catalog()
    large, tiny = catalog.centers[:80], catalog.sample_directions(QUERY_COUNT)
    centers = np.vstack([np.repeat(large, 3000, axis=0), np.repeat(tiny, 15, axis=0)])
    vectors = catalog.sample_products(len(centers), catalog.random.permutation(centers))
    queries = normalize_rows(catalog.random.choice(large, QUERY_COUNT) + 1.2 * tiny)
    check_recall(primary, vectors, queries, neighbor_count=10)


def test_find_the_neighbors_of_a_profile_among_gaussian_clusters(primary: Node) -> None:
    random = np.random.default_rng(1)
    centers = random.standard_normal((150, 32))

    def sample_vectors(count):
        return np.float32(random.choice(centers, count) + 0.6 * random.standard_normal((count, 32)))

    vectors = sample_vectors(200_000)
    queries = (sample_vectors(LARGE_QUERY_COUNT) + sample_vectors(LARGE_QUERY_COUNT)) / 2
    assert measure_first_recall(primary, vectors, queries, "L2") >= 0.95


def test_find_99_percent_of_a_range_near_the_mean_of_gaussian_clusters(primary: Node) -> None:
    random = np.random.default_rng(1)
    centers, queries = random.standard_normal((150, 32)), 0.5 * random.standard_normal((200, 32))
    vectors = random.choice(centers, 400_000) + 0.6 * random.standard_normal((400_000, 32))
    load_index(primary, vectors, "L2")
    squared_norms = (vectors**2).sum(axis=1)

    def measure_recall(queries):
        distances = (squared_norms - 2 * (vectors @ query) + query @ query for query in queries)
        return measure_range_recall(primary, queries, distances)

    assert measure_recall(vectors[:200]) >= 0.99
    assert int(primary.get_info("stats")["search_code_scan_count"]) <= 20
    assert measure_recall(queries) >= 0.99


def measure_series_recall(primary, row_count):
    catalog = Catalog()
    random, scales = catalog.random, normalize_rows((4.0 + np.arange(DIMENSION)[None]) ** -0.5)
    centers = scales * random.standard_normal((500, DIMENSION), np.float32)
    series = catalog.sample_directions(row_count // 600)

    def sample_products(count):
        offsets = scales * random.standard_normal((count, DIMENSION), np.float32)
        return normalize_rows(random.choice(centers, count) + 1.1 * offsets)

    vectors = sample_products(row_count)
    vectors[: 12 * len(series)] += np.repeat(series, 12, axis=0)
    vectors = random.permutation(normalize_rows(vectors))
    queries = sample_products(LARGE_QUERY_COUNT) + random.choice(series, LARGE_QUERY_COUNT)
    return measure_first_recall(primary, vectors, normalize_rows(queries), "COSINE")


@pytest.mark.timeout(900)
def test_find_the_series_of_a_product_among_loose_categories(primary: Node) -> None:
    assert measure_series_recall(primary, 300_000) >= 0.95


@pytest.mark.timeout(900)
@pytest.mark.xfail(reason="only a small index scans for them", strict=False)
def test_find_the_series_of_a_product_among_over_524288_vectors(primary: Node) -> None:
    assert measure_series_recall(primary, 540_000) >= 0.95


def test_find_the_matches_of_a_range_between_two_topics(primary: Node) -> None:
    random = np.random.default_rng(1)
    bases = random.standard_normal((7, 100, DIMENSION), np.float32)

    def sample_vectors(count):
        topics = random.integers(100, size=count)
        offsets = (
            random.standard_normal((count, 1), np.float32) * own[topics] for own in bases[1:]
        )
        return normalize_rows(bases[0][topics] + 0.4 * sum(offsets))

    vectors, queries = (
        sample_vectors(ROW_COUNT),
        normalize_rows(sample_vectors(300) + sample_vectors(300)),
    )
    load_index(primary, vectors, "COSINE")
    assert measure_range_recall(primary, queries, 1 - queries @ vectors.T) >= 0.99


def test_find_the_matches_of_a_range_around_a_query_that_is_not_normalized(primary: Node) -> None:
    model = EmbeddingModel(DIMENSION, 1)
    vectors, queries = model.generate_vectors(40_000), 100 * model.generate_vectors(QUERY_COUNT)
    load_index(primary, vectors, "L2")
    rows = queries.astype(np.float64)
    distances = 1 - 2 * rows @ vectors.T + (rows**2).sum(axis=1, keepdims=True)
    assert measure_range_recall(primary, queries, distances) >= 0.99
