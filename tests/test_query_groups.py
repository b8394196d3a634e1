"""Recall for queries that calibration has not seen, or that its mean would hide."""

import time

import numpy as np

from harness import wait_until
from harness.recall import EmbeddingModel, GroundTruth, normalize_rows
from harness.search import ReplicatedIndex, get_vector_info

ROW_COUNT = 60_000
QUERY_COUNT = 300
PROMISED_RECALL = 0.95


def generate_directions(random, row_count, dimension):
    return normalize_rows(random.standard_normal((row_count, dimension), np.float32))


def generate_clustered(random, centers, noise_norm):
    """Returns one unit vector near each of `centers`."""
    return normalize_rows(centers + noise_norm * generate_directions(random, *centers.shape))


def load_index(cluster, vectors):
    index = ReplicatedIndex(cluster, attaches_first=False)
    index.create_index(vectors.shape[1])
    index.write_vectors(enumerate(vectors))
    index.wait_for_calibration()
    return index


def measure_min_recall(truth, node, seconds):
    """Returns the lowest recall of the measurements that begin within `seconds`."""
    deadline = time.monotonic() + seconds
    recalls = [truth.measure_recall(node)]
    while time.monotonic() < deadline:
        recalls.append(truth.measure_recall(node))
    return min(recalls)


def test_keep_recall_for_the_first_queries_of_a_hard_minority(cluster):
    random = np.random.default_rng(1)
    plane = generate_directions(random, 4, 64)
    easy_vectors = random.standard_normal((ROW_COUNT, 4), np.float32) @ plane + 2
    hard_vectors = generate_directions(random, ROW_COUNT // 2 + QUERY_COUNT, 64)
    vectors = random.permutation(np.concatenate([easy_vectors, hard_vectors[QUERY_COUNT:]]))
    truth = GroundTruth(vectors, range(len(vectors)), hard_vectors[:QUERY_COUNT])
    index = load_index(cluster, vectors)
    assert truth.measure_recall(index.primary) >= PROMISED_RECALL


def test_keep_recall_for_queries_into_deleted_topics(cluster):
    random = np.random.default_rng(2)
    centers = generate_directions(random, 100, 48)
    topics = random.integers(len(centers), size=ROW_COUNT)
    vectors = generate_clustered(random, centers[topics], 0.7)
    queries = generate_clustered(random, centers.repeat(3, axis=0), 0.7)
    truth = GroundTruth(vectors, np.flatnonzero(topics >= 50).tolist(), queries)
    index = load_index(cluster, vectors)
    index.primary.execute("DEL", *(f"d:{row}" for row in np.flatnonzero(topics < 50)))
    assert measure_min_recall(truth, index.primary, seconds=2) >= PROMISED_RECALL


def test_keep_recall_on_near_duplicates_when_a_restart_drops_the_sampled_queries(cluster):
    random = np.random.default_rng(3)
    originals = generate_directions(random, ROW_COUNT // 60, 48)
    vectors = generate_clustered(random, originals.repeat(60, axis=0), 0.1)
    truth = GroundTruth(vectors, range(ROW_COUNT), generate_directions(random, QUERY_COUNT, 48))
    index = load_index(cluster, vectors)
    assert measure_min_recall(truth, index.primary, seconds=1) >= PROMISED_RECALL
    cluster.wait_for_primary([index.primary.restart()])
    # The sampled queries can lower the effort until the kill. This write follows their last record.
    index.primary.execute("HSET", "barrier", "field", "value")
    effort = get_vector_info(index.primary)["search_effort"]
    # Time for a calibration on stored vectors alone, which must change nothing.
    time.sleep(3)
    assert get_vector_info(index.primary)["search_effort"] >= effort
    assert truth.measure_recall(index.primary) >= PROMISED_RECALL


def test_report_the_true_recall_and_match_it_on_a_rebuilt_replica(cluster):
    model = EmbeddingModel(128, seed=5)
    vectors = model.generate_vectors(ROW_COUNT)
    truth = GroundTruth(vectors, range(ROW_COUNT), model.generate_vectors(500))
    primary = load_index(cluster, vectors).primary

    def is_report_accurate():
        recall = truth.measure_recall(primary)
        return abs(float(get_vector_info(primary)["measured_recall"]) - recall) <= 0.005

    wait_until(is_report_accurate, "measured_recall within 0.005 of the truth")
    replica = cluster.start_replica(primary, shards=3, failpoints="renumber").wait_until_serving()
    assert replica.get_info()["last_sync_mode"] == "rebuild"
    assert abs(truth.measure_recall(replica) - truth.measure_recall(primary)) <= 0.01
