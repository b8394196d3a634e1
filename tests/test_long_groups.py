"""Under IP, groups of long vectors hide no results, also before any calibration on queries."""

import numpy as np

from harness import Cluster, encode_vector
from harness.search import execute_commands, search_knn

QUERY_COUNT = 100


def normalize_rows(rows):
    return rows / np.linalg.norm(rows, axis=1, keepdims=True)


def measure_recall(cluster: Cluster, vectors, queries) -> float:
    """Searches a replica whose primary cannot calibrate. The filter accepts 90% of `vectors`."""
    primary, match_count = cluster.start_primary(), len(vectors) * 9 // 10
    schema = f"n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM {vectors.shape[1]} DISTANCE_METRIC IP"
    primary.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    execute_commands(
        primary, (("HSET", n, "n", n, "v", encode_vector(v)) for n, v in enumerate(vectors))
    )
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    primary.kill()
    hit_count = 0
    for query in queries:
        answer = search_knn(replica, 10, query, f"@n:[0 ({match_count}]")
        expected = np.argsort(-(vectors[:match_count] @ query))[:10]
        hit_count += sum(str(key) in answer.keys for key in expected)
    return hit_count / (10 * len(queries))


def test_find_rare_products_beside_groups_of_long_near_duplicates(cluster: Cluster) -> None:
    random = np.random.default_rng(1)
    centers = normalize_rows(random.standard_normal((1510, 64)))

    def sample_listings(ids):
        noise = normalize_rows(random.standard_normal((len(ids), 64)))
        return normalize_rows(centers[ids] + 0.2 * noise)

    ids = random.permutation(np.repeat(np.arange(1510), [2000] * 10 + [20] * 1500))
    vectors = sample_listings(ids)
    vectors[ids < 10] *= 2
    queries = 3 * sample_listings(random.integers(10, 1510, QUERY_COUNT))
    queries += sample_listings(random.integers(0, 10, QUERY_COUNT))
    assert measure_recall(cluster, vectors, normalize_rows(queries)) >= 0.95


def test_find_a_topic_whose_dominant_element_has_three_values(cluster: Cluster) -> None:
    random = np.random.default_rng(1)
    centers, basis = random.standard_normal((100, 32)), random.standard_normal((32, 127))
    ids = np.concatenate([np.zeros(QUERY_COUNT, int), random.integers(0, 100, 60_000)])
    rows = normalize_rows((centers[ids] + 0.7 * random.standard_normal((len(ids), 32))) @ basis)
    rows = np.column_stack([rows, 300 * random.integers(1, 4, len(ids)) * (ids == 0)])
    rows[:QUERY_COUNT, -1] = 0
    assert measure_recall(cluster, rows[QUERY_COUNT:], rows[:QUERY_COUNT]) >= 0.95
