"""A range whose matches are single extreme members of many clusters."""

import numpy as np
import pytest

from harness import Node, encode_vector, wait_until
from harness.search import execute_commands, get_vector_info, wait_for_background_work


@pytest.mark.xfail(reason="neither links nor the nearest cells lead to all of them", strict=False)
def test_find_99_percent_of_a_range_near_the_mean_of_gaussian_clusters(primary: Node) -> None:
    random = np.random.default_rng(1)
    centers, queries = random.standard_normal((150, 32)), 0.5 * random.standard_normal((200, 32))
    vectors = random.choice(centers, 400_000) + 0.6 * random.standard_normal((400_000, 32))
    schema = "SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM 32 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", *schema.split())
    execute_commands(primary, (("HSET", n, "v", encode_vector(v)) for n, v in enumerate(vectors)))
    wait_for_background_work(primary)
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")
    squared_norms = (vectors**2).sum(axis=1)

    def build_range_command(query):
        distances = squared_norms - 2 * (vectors @ query) + query @ query
        term = f"@v:[VECTOR_RANGE {np.partition(distances, [39, 40])[39:41].mean()} $q]"
        return ("FT.SEARCH", "i", term, "LIMIT", 0, 0, "PARAMS", 2, "q", encode_vector(query))

    replies = execute_commands(primary, [build_range_command(query) for query in queries])
    assert np.mean([reply[0] for reply in replies]) >= 0.99 * 40
