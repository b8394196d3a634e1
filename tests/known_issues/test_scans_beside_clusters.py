"""Searches whose traversal past a cluster costs as much as a scan of a small index."""

import time

import numpy as np
import pytest

from harness import Node, encode_vector
from harness.search import build_knn_command, execute_commands

DIMENSION = 24


@pytest.mark.xfail(reason="the coarse traversal uses its whole budget", strict=False)
def test_search_beside_clusters_faster_than_an_exact_search(primary: Node) -> None:
    random = np.random.default_rng(1)
    centers = random.standard_normal((100, DIMENSION))
    vectors = np.tile(centers, (600, 1)) + 0.25 * random.standard_normal((60_000, DIMENSION))
    queries = centers + 0.6 * random.standard_normal(centers.shape)
    schema = f"SCHEMA n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(
        primary, (("HSET", n, "n", n, "v", encode_vector(v)) for n, v in enumerate(vectors))
    )

    def measure_seconds(knn_options):
        start_time = time.monotonic()
        for query in queries:
            primary.execute(*build_knn_command(10, query, "@n:[0 50000]", knn_options=knn_options))
        return time.monotonic() - start_time

    assert measure_seconds("") < measure_seconds("HYBRID_POLICY ADHOC_BF") / 2
