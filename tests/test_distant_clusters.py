"""First queries whose neighbors lie in several clusters, or in none."""

import numpy as np

from harness import Node, encode_vector, wait_until
from harness.recall import GroundTruth, normalize_rows
from harness.search import execute_commands, get_vector_info, wait_for_background_work

DIMENSION, ROW_COUNT, CATEGORY_COUNT, QUERY_COUNT = 128, 100_000, 300, 100


class Catalog:
    def __init__(self):
        self.random = np.random.default_rng(1)
        self.centers = self.sample_directions(CATEGORY_COUNT)
        self.basis = self.random.standard_normal((16, DIMENSION))

    def sample_directions(self, count):
        return normalize_rows(self.random.standard_normal((count, DIMENSION)))

    def sample_products(self, count):
        attributes = normalize_rows(self.random.standard_normal((count, 16)) @ self.basis)
        offsets = 0.6 * attributes + 0.2 * self.sample_directions(count)
        return normalize_rows(self.random.choice(self.centers, count) + offsets)


def check_recall(primary, vectors, queries, metric="COSINE", neighbor_count=100):
    options = f"TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC {metric}"
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA v VECTOR HNSW 6 {options}".split())
    writes = (("HSET", f"d:{row}", "v", encode_vector(v)) for row, v in enumerate(vectors))
    execute_commands(primary, writes)
    wait_for_background_work(primary)
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")
    truth = GroundTruth(vectors, range(ROW_COUNT), queries, metric)
    assert truth.measure_recall(primary, neighbor_count) >= 0.95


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
