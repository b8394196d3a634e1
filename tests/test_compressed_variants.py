"""With COMPRESSION, a search uses the vectors if fine codes cannot tell its last hits apart."""

import numpy as np

from harness import Node, encode_vector, wait_until
from harness.recall import EmbeddingModel, GroundTruth
from harness.search import (
    build_knn_command,
    execute_commands,
    get_vector_info,
    parse_answer,
    wait_for_background_work,
)

DIMENSION = 192
ROW_COUNT = 5000


def load_compressed_index(primary, vectors, metric="COSINE"):
    options = f"TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC {metric} COMPRESSION SQ4"
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA v VECTOR HNSW 8 {options}".split())
    writes = (("HSET", f"d:{row}", "v", encode_vector(v)) for row, v in enumerate(vectors))
    execute_commands(primary, writes)
    wait_for_background_work(primary)
    wait_until(lambda: get_vector_info(primary)["uses_fine_codes"], "distances from fine codes")


def test_order_three_variants_that_tie_for_the_last_hit(primary: Node) -> None:
    model = EmbeddingModel(DIMENSION, 1)
    vectors, queries = model.generate_vectors(4 * ROW_COUNT), model.generate_vectors(300)
    tenth_rows = np.argsort(-queries @ vectors.T)[:, 9]
    vectors = np.vstack(
        [vectors, model.add_noise(np.repeat(vectors[tenth_rows], 2, axis=0), 0.002)]
    )
    load_compressed_index(primary, vectors)

    truth = GroundTruth(vectors, range(len(vectors)), queries, "COSINE")
    assert truth.measure_recall(primary) >= 0.97
    assert get_vector_info(primary)["uses_fine_codes"]


def test_find_the_variants_of_a_product_within_a_radius(primary: Node) -> None:
    model = EmbeddingModel(DIMENSION, 1)
    vectors, product = model.generate_vectors(ROW_COUNT), model.generate_vectors(1)
    vectors[:40] = model.add_noise(np.repeat(product, 40, axis=0), 0.005)
    load_compressed_index(primary, vectors)

    found_count = 0
    for query in model.add_noise(np.repeat(product, 50, axis=0), 0.3):
        distances = 1 - vectors[:40].astype(np.float64) @ query
        command = build_knn_command(40, query)
        command[3] = f"@v:[VECTOR_RANGE {np.median(distances)} $q]=>{{$YIELD_DISTANCE_AS: s}}"
        keys = parse_answer(primary.execute(*command)).keys
        found_count += sum(f"d:{row}" in keys for row in np.argsort(distances)[:20])
    assert found_count >= 0.99 * 50 * 20


def test_find_a_duplicate_within_a_radius_below_the_error_of_inner_products(primary: Node) -> None:
    vectors = EmbeddingModel(DIMENSION, 1).generate_vectors(ROW_COUNT)
    load_compressed_index(primary, vectors, "IP")

    command = ("FT.SEARCH", "i", "@v:[VECTOR_RANGE 0.0001 $q]", "NOCONTENT", "PARAMS", 2, "q")
    replies = execute_commands(primary, ((*command, encode_vector(v)) for v in vectors[:1000]))

    assert sum(reply == [1, b"d:%d" % row] for row, reply in enumerate(replies)) >= 990
