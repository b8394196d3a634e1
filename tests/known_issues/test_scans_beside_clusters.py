"""Searches whose traversal past a cluster costs as much as a scan of a small index."""

import numpy as np
import pytest

from harness import Node, encode_vector, wait_until
from harness.search import (
    build_knn_command,
    execute_commands,
    get_vector_info,
    wait_for_background_work,
)

DIMENSION = 24


@pytest.mark.xfail(reason="the coarse traversal uses its whole budget", strict=True)
def test_read_a_tenth_of_the_matches_in_a_search_beside_clusters(primary: Node) -> None:
    random = np.random.default_rng(1)
    centers = random.standard_normal((100, DIMENSION))
    vectors = np.tile(centers, (600, 1)) + 0.25 * random.standard_normal((60_000, DIMENSION))
    queries = centers + 0.6 * random.standard_normal(centers.shape)
    schema = f"SCHEMA n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(
        primary, (("HSET", n, "n", n, "v", encode_vector(v)) for n, v in enumerate(vectors))
    )
    wait_for_background_work(primary)
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")

    execute_commands(primary, (build_knn_command(10, query, "@n:[0 50000]") for query in queries))

    # A search reads about 13,000 vectors, and one within a cluster about 900.
    stats = primary.get_info("stats")
    assert int(stats["search_vector_read_count"]) < 5000 * len(queries)
    assert int(stats["search_code_read_count"]) < 25_000 * len(queries)
