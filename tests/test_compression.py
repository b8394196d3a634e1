"""`COMPRESSION SQ4|SQ8`: order and distances from fine codes."""

import threading
from collections.abc import Sequence
from typing import Any

import numpy as np
import pytest
import redis

from harness import Cluster, Node, encode_vector, wait_for_convergence, wait_until
from harness.background import run_in_background
from harness.recall import EmbeddingModel, GroundTruth, Matrix, normalize_rows
from harness.search import (
    build_knn_command,
    execute_commands,
    get_vector_info,
    parse_answer,
    search_knn,
    wait_for_background_work,
)

DIMENSION = 192
ROW_COUNT = 5000
# The documented bound on the standard deviation of an error, for unit vectors and the cosine.
ERROR_FACTORS = {"SQ4": 0.1, "SQ8": 0.01}


def create_index(
    node: Node, compression: str, metric: str = "COSINE", dimension: int = DIMENSION
) -> None:
    options = f"TYPE FLOAT32 DIM {dimension} DISTANCE_METRIC {metric} COMPRESSION {compression}"
    node.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA n NUMERIC v VECTOR HNSW 8 {options}".split())


def write_rows(node: Node, vectors: Matrix, rows: Sequence[int]) -> None:
    commands = (("HSET", f"d:{row}", "n", row, "v", encode_vector(vectors[row])) for row in rows)
    execute_commands(node, commands)


def wait_for_fine_codes(node: Node) -> None:
    wait_for_background_work(node)
    wait_until(lambda: get_vector_info(node)["uses_fine_codes"], "distances from fine codes")


def build_searches(queries: Matrix) -> list[list[object]]:
    """Returns an unfiltered KNN, two filtered ones and a range for each query."""
    commands = []
    for query in queries:
        for expression in ["*", "(@n:[0 99])", "(@n:[1000 +inf])"]:
            commands.append(build_knn_command(10, query, expression))
        commands.append(build_knn_command(10, query))
        commands[-1][3] = "@v:[VECTOR_RANGE 0.7 $q]=>{$YIELD_DISTANCE_AS: s}"
    return commands


def fetch_equal_answers(nodes: Sequence[Node], commands: list[list[object]]) -> list[Any]:
    """A calibration can move the position between two nodes' answers, so it then asks again."""

    def fetch_at_one_position() -> list[list[Any]] | None:
        answers = [execute_commands(node, commands) for node in nodes]
        positions = {reply[0] for replies in answers for reply in replies}
        return answers if len(positions) == 1 else None

    wait_for_convergence(nodes)
    expected, *other_answers = wait_until(fetch_at_one_position, "answers at one position")
    assert all(answers == expected for answers in other_answers)
    return expected


def measure_errors(vectors: Matrix, query: Matrix, reply: Any) -> list[float]:
    """Returns each hit's error, divided by `sqrt(2 * distance / dimension)`."""
    answer = parse_answer(reply)
    distances = answer.get_distances()
    assert distances == sorted(distances)
    expected = 1 - vectors[[int(key[2:]) for key in answer.keys]].astype(np.float64) @ query
    return list((distances - expected) / np.sqrt(2 * expected / DIMENSION))


@pytest.mark.parametrize(("compression", "metric"), [("SQ4", "COSINE"), ("SQ8", "IP")])
def test_answer_identically_within_the_stated_error_in_every_storage_mode(
    cluster: Cluster,
    primary: Node,
    compression: str,
    metric: str,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    model = EmbeddingModel(DIMENSION, 1)
    vectors, queries = model.generate_vectors(ROW_COUNT), model.generate_vectors(100)
    create_index(primary, compression, metric)
    early_replica = cluster.start_replica(primary, shards=3, vector_storage="disk")
    write_rows(primary, vectors, range(ROW_COUNT))
    wait_for_fine_codes(primary)
    monkeypatch.setenv("VECGRAFT_INSTRUCTION_SET", "scalar")
    remote_replica = cluster.start_replica(primary, shards=6, vector_storage="remote")
    nodes = [primary, early_replica.wait_until_serving(), remote_replica.wait_until_serving()]

    commands = build_searches(queries[:20])
    replies = fetch_equal_answers(nodes, commands)
    for kind_index in range(4):
        pairs = zip(queries, replies[kind_index::4], strict=False)
        errors = np.concatenate([measure_errors(vectors, query, reply) for query, reply in pairs])
        assert len(errors) >= 100
        # Exact distances would be off by under 1e-5 on this scale.
        assert 1e-4 < np.sqrt(np.mean(errors**2)) < ERROR_FACTORS[compression]
    truth = GroundTruth(vectors, range(ROW_COUNT), queries, "COSINE")
    answer = search_knn(remote_replica, 1, vectors[7], returned_fields=("v",))
    assert answer.fields[0][b"v"] == encode_vector(vectors[7])

    primary.kill()
    early_replica.kill()
    assert truth.measure_recall(remote_replica) >= 0.95
    totals = [reply[1][0] for reply in execute_commands(remote_replica, commands)]
    assert totals[:3] == [10, 10, 10]
    with pytest.raises(redis.BusyLoadingError):
        remote_replica.execute("HGET", "d:7", "v")


def test_keep_fine_codes_across_a_new_quantizer_a_restart_and_a_rebuild(
    cluster: Cluster, primary: Node
) -> None:
    old_model, new_model = EmbeddingModel(DIMENSION, 1), EmbeddingModel(DIMENSION, 2)
    vectors = np.vstack([model.generate_vectors(ROW_COUNT) for model in (old_model, new_model)])
    queries = np.vstack([model.generate_vectors(50) for model in (old_model, new_model)])
    create_index(primary, "SQ4")
    write_rows(primary, vectors, range(ROW_COUNT))
    wait_for_fine_codes(primary)
    replica = cluster.start_replica(primary, shards=6, vector_storage="remote").wait_until_serving()
    primary.execute("SAVE")
    old_command = build_knn_command(10, queries[0], "(@n:[0 99])")
    old_distances = parse_answer(replica.execute(*old_command)).get_distances()

    def check_distances(stop: threading.Event) -> None:
        with replica.connect() as client:
            while not stop.is_set():
                for query in queries[::10]:
                    reply = client.execute_command(*build_knn_command(10, query))
                    assert np.abs(measure_errors(vectors, query, reply)).max() < 0.7

    with run_in_background(check_distances):
        write_rows(primary, vectors, range(ROW_COUNT, 2 * ROW_COUNT))
        wait_for_fine_codes(primary)
    commands = build_searches(queries[::5])
    fetch_equal_answers([primary, replica], commands)
    # Unchanged vectors have other distances only under another quantizer.
    assert parse_answer(replica.execute(*old_command)).get_distances() != old_distances

    fetch_equal_answers([primary.restart(shards=7).wait_until_serving(), replica], commands)
    rebuilt_replica = cluster.start_replica(primary, failpoints="renumber").wait_until_serving()
    assert rebuilt_replica.get_info()["last_sync_mode"] == "rebuild"
    wait_until(lambda: get_vector_info(rebuilt_replica)["uses_fine_codes"], "fine codes")
    truth = GroundTruth(vectors, range(2 * ROW_COUNT), queries, "COSINE")
    assert min(truth.measure_recall(node) for node in (replica, rebuilt_replica)) >= 0.95


def test_use_exact_distances_while_fine_codes_would_miss_the_target_recall(primary: Node) -> None:
    """Four bits cannot order the neighbors of random vectors, whose distances are nearly equal."""
    random = np.random.default_rng(1)
    vectors, queries = (
        normalize_rows(random.standard_normal((count, 1024), np.float32)) for count in (3000, 100)
    )
    create_index(primary, "SQ4", dimension=1024)
    write_rows(primary, vectors, range(len(vectors)))
    wait_for_background_work(primary)
    truth = GroundTruth(vectors, range(len(vectors)), queries, "COSINE")
    for _ in range(5):
        assert truth.measure_recall(primary) >= 0.95


@pytest.mark.parametrize(
    ("compression", "metric", "noise_norm"), [("SQ4", "COSINE", 0.02), ("SQ8", "IP", 0.02)]
)
def test_order_the_variants_of_a_product_by_their_vectors_from_the_first_query(
    cluster: Cluster, primary: Node, compression: str, metric: str, noise_norm: float
) -> None:
    model = EmbeddingModel(DIMENSION, 1)
    vectors, product = model.generate_vectors(ROW_COUNT), model.generate_vectors(1)
    variants = model.add_noise(np.repeat(product, 90, axis=0), noise_norm)
    vectors[:40], queries = variants[:40], variants[40:]
    create_index(primary, compression, metric)
    write_rows(primary, vectors, range(ROW_COUNT))
    wait_for_fine_codes(primary)
    replica = cluster.start_replica(primary, shards=6, vector_storage="remote").wait_until_serving()

    assert GroundTruth(vectors, range(ROW_COUNT), queries, metric).measure_recall(replica) >= 0.97
    fetch_equal_answers([primary, replica], build_searches(queries[:10]))
    assert get_vector_info(primary)["uses_fine_codes"]


@pytest.mark.parametrize("metric", ["COSINE", "IP"])
def test_find_99_percent_of_a_range_with_fine_codes(primary: Node, metric: str) -> None:
    model = EmbeddingModel(DIMENSION, 1)
    vectors, queries = model.generate_vectors(ROW_COUNT), model.generate_vectors(1000)
    create_index(primary, "SQ4", metric)
    write_rows(primary, vectors, range(ROW_COUNT))
    wait_for_fine_codes(primary)

    found_count = hit_count = 0
    for query, distances in zip(queries, 1 - queries @ vectors.T, strict=True):
        rows = np.argsort(distances)[:11]
        radius = distances[rows[9:]].mean()
        command = build_knn_command(100, query)
        command[3] = f"@v:[VECTOR_RANGE {radius} $q]=>{{$YIELD_DISTANCE_AS: s}}"
        answer = parse_answer(primary.execute(*command))
        assert np.float32(max(answer.get_distances())) <= radius
        found_count += len({int(key[2:]) for key in answer.keys} & set(rows[:10]))
        hit_count += len(answer.keys)
    assert found_count >= 0.99 * 10 * len(queries)
    assert found_count >= 0.95 * hit_count


def test_rank_by_the_vectors_in_an_exact_search(cluster: Cluster, primary: Node) -> None:
    model = EmbeddingModel(DIMENSION, 1)
    vectors, queries = model.generate_vectors(ROW_COUNT), model.generate_vectors(20)
    create_index(primary, "SQ4")
    write_rows(primary, vectors, range(ROW_COUNT))
    wait_for_fine_codes(primary)
    replica = cluster.start_replica(primary, shards=6, vector_storage="remote").wait_until_serving()

    for node in (primary, replica):
        for query in queries:
            answer = search_knn(node, 10, query, knn_options="HYBRID_POLICY ADHOC_BF")
            expected = np.sort(1 - vectors.astype(np.float64) @ query)[:10]
            assert answer.get_distances() == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize(
    ("name", "expected"),
    [("LVQ4", b"SQ4"), ("lvq4x4", b"SQ4"), ("LVQ8", b"SQ8"), ("LeanVec4x8", b"SQ8")],
)
def test_accept_the_names_of_redis(primary: Node, name: str, expected: bytes) -> None:
    options = (
        f"TYPE FLOAT16 DIM 64 DISTANCE_METRIC L2 COMPRESSION {name} GRAPH_MAX_DEGREE 40 REDUCE 32 "
        "CONSTRUCTION_WINDOW_SIZE 250 SEARCH_WINDOW_SIZE 20 TRAINING_THRESHOLD 10000"
    )
    command = f"FT.CREATE i SCHEMA v VECTOR SVS-VAMANA 18 {options}"
    with pytest.raises(redis.ResponseError, match=r"COMPRESSION.*'PQ'"):
        primary.execute(*command.replace(name, "PQ").split())
    primary.execute(*command.split())
    info = primary.execute("FT.INFO", "i")
    words = info[info.index(b"attributes") + 1][0]
    assert words[words.index(b"compression") + 1] == expected
