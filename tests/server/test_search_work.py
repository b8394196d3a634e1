"""The counters of the searches' work in INFO."""

import numpy as np

from harness import Node, encode_vector, wait_until
from harness.search import execute_commands, get_vector_info, search_knn

VECTOR_COUNT, DIMENSION = 8000, 128
METHODS = ("code_traversal", "vector_traversal", "code_scan", "vector_scan")


def measure_work(node, *search_arguments, **search_options):
    before = node.get_info("stats")
    search_knn(node, 10, *search_arguments, **search_options)
    after = node.get_info("stats")
    work = {
        name: int(after[f"search_{name}_count"]) - int(before[f"search_{name}_count"])
        for name in (*METHODS, "expansion", "code_read", "vector_read")
    }
    assert sum(work[method] for method in METHODS) == 1
    return work


def test_count_the_method_and_the_reads_of_each_search(primary: Node) -> None:
    random = np.random.default_rng(1)
    vectors = random.standard_normal((VECTOR_COUNT, 8)) @ random.standard_normal((8, DIMENSION))
    schema = f"n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    execute_commands(
        primary, (("HSET", n, "n", n, "v", encode_vector(v)) for n, v in enumerate(vectors))
    )
    wait_until(lambda: get_vector_info(primary)["search_effort"], "a calibrated effort")
    assert primary.get_info("stats")["search_code_read_count"] == "0"

    work = measure_work(primary, vectors[0], knn_options="EF_RUNTIME 40")
    assert work["code_traversal"] == 1
    assert 10 <= work["vector_read"] <= 40 <= work["expansion"] < work["code_read"] < VECTOR_COUNT

    work = measure_work(primary, vectors[0], "@n:[0 (2000]", knn_options="EF_RUNTIME 40")
    assert (work["code_scan"], work["expansion"]) == (1, 0)
    assert 2000 <= work["code_read"] < 3000

    work = measure_work(primary, vectors[0], knn_options="HYBRID_POLICY ADHOC_BF")
    assert (work["vector_scan"], work["code_read"], work["vector_read"]) == (1, 0, VECTOR_COUNT)


def test_measure_only_the_candidates_of_a_range_beside_a_filter(primary: Node) -> None:
    vectors = np.random.default_rng(2).standard_normal((VECTOR_COUNT, DIMENSION))
    schema = f"n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    execute_commands(
        primary, (("HSET", n, "n", n, "v", encode_vector(v)) for n, v in enumerate(vectors))
    )
    is_near = ((vectors - vectors[0]) ** 2).sum(axis=1) <= 250
    is_low, term = np.arange(VECTOR_COUNT) < 100, "@v:[VECTOR_RANGE 250 $q]"
    for query, is_match, max_read_count in [
        (f"@n:[0 99] {term}", is_low & is_near, 100),
        (f"@n:[0 99] -{term}", is_low & ~is_near, 100),
        (f"-(@n:[100 +inf] | {term})", is_low & ~is_near, 100),
        (f"@n:[0 99] | -{term}", is_low | ~is_near, VECTOR_COUNT),
    ]:
        first_count = int(primary.get_info("stats")["search_vector_read_count"])
        options = ("LIMIT", 0, 0, "PARAMS", 2, "q", encode_vector(vectors[0]))
        assert primary.execute("FT.SEARCH", "i", query, *options)[0] == is_match.sum(), query
        read_count = int(primary.get_info("stats")["search_vector_read_count"]) - first_count
        assert read_count <= max_read_count, query
