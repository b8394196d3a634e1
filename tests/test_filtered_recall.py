"""Recall of filtered `KNN` and of `VECTOR_RANGE`, on a primary and on a replica."""

import numpy as np
import pytest

from harness.recall import EmbeddingModel, normalize_rows
from harness.search import ReplicatedIndex, build_knn_command, execute_commands, parse_answer
from harness.support import encode_vector, wait_until

DIMENSION = 64


def compute_distances(queries, vectors):
    """Returns the squared distances between unit vectors."""
    return 2 - 2 * queries.astype(np.float64) @ vectors.T


def fetch_equal_keys(index, commands):
    """Returns the keys of each reply, which must be equal on both nodes."""
    nodes = index.get_nodes()

    def fetch_answers_at_one_position():
        answers = [list(map(parse_answer, execute_commands(node, commands))) for node in nodes]
        # A calibration record may have been applied between the searches.
        positions = {answer.position for node_answers in answers for answer in node_answers}
        return answers if len(positions) == 1 else None

    primary_answers, replica_answers = wait_until(fetch_answers_at_one_position, "one position")
    assert primary_answers == replica_answers
    return [set(answer.keys) for answer in primary_answers]


def test_find_isolated_matches_beside_a_large_distant_cluster(cluster):
    near_count, middle_count, distant_count = 12_000, 4000, 64_000
    random = np.random.default_rng(1)
    basis = random.standard_normal((12, DIMENSION)) / (12 * DIMENSION) ** 0.5

    def generate_cluster(row_count, angle):
        rows = 0.4 * random.standard_normal((row_count, len(basis))) @ basis
        rows[:, :2] += [np.cos(angle), np.sin(angle)]
        return normalize_rows(rows)

    clusters = [(near_count, 0), (middle_count, 1), (distant_count, 2.5)]
    vectors = np.concatenate([generate_cluster(*arguments) for arguments in clusters])
    first_distant_row = near_count + middle_count
    # The rows that match each tag in addition to the distant cluster.
    isolated_rows = {
        f"{name}{count}": first_row + random.choice(row_count, count, replace=False)
        for name, first_row, row_count in [
            ("near", 0, near_count),
            ("mid", near_count, middle_count),
        ]
        for count in (1, 3, 12, 60)
    }
    tags: list[list[str]] = [[] for _ in range(first_distant_row)] + [
        list(isolated_rows)
    ] * distant_count
    for tag, rows in isolated_rows.items():
        for row in rows:
            tags[row].append(tag)
    index = ReplicatedIndex(cluster, attaches_first=True)
    index.create_index(DIMENSION)
    writes = (
        ("HSET", f"d:{row}", "v", encode_vector(vectors[row]), "t", ",".join(tags[row]))
        for row in random.permutation(len(vectors))
    )
    execute_commands(index.primary, writes)
    index.wait_for_calibration()

    queries = generate_cluster(30, 0)
    distances = compute_distances(queries, vectors)
    recalls = {}
    for tag, rows in isolated_rows.items():
        matches = np.concatenate([rows, np.arange(first_distant_row, len(vectors))])
        expected_rows = matches[np.argsort(distances[:, matches])[:, :10]]
        commands = [build_knn_command(10, query, f"@t:{{{tag}}}") for query in queries]
        pairs = zip(expected_rows, fetch_equal_keys(index, commands), strict=True)
        recalls[tag] = np.mean([f"d:{row}" in keys for rows, keys in pairs for row in rows])
    assert min(recalls.values()) >= 0.96, recalls


def create_queries_between_clusters():
    random = np.random.default_rng(2)
    centers = random.standard_normal((300, DIMENSION)).repeat(200, axis=0)
    vectors = random.permutation(centers + 0.5 * random.standard_normal(centers.shape))
    queries = random.standard_normal((300, DIMENSION))
    return normalize_rows(vectors.astype(np.float32)), normalize_rows(queries.astype(np.float32))


def create_near_duplicates():
    """Half of the rows are in groups of 20 to 600 near-duplicates, and so are the queries."""
    model = EmbeddingModel(DIMENSION, seed=3)
    originals = model.generate_vectors(100)
    groups = [
        model.add_noise(original[None].repeat(row_count, axis=0), noise_norm)
        for original, row_count, noise_norm in zip(
            originals,
            model.random.integers(20, 600, len(originals)),
            model.random.choice([0.01, 0.05, 0.2], len(originals)),
            strict=True,
        )
    ]
    vectors = model.random.permutation(np.concatenate([*groups, model.generate_vectors(30_000)]))
    return vectors, model.add_noise(originals, 0.05)


@pytest.mark.parametrize(
    "create_workload", [create_queries_between_clusters, create_near_duplicates]
)
def test_find_99_percent_of_the_matches_of_a_range(cluster, create_workload):
    vectors, queries = create_workload()
    index = ReplicatedIndex(cluster, attaches_first=True)
    index.create_index(DIMENSION)
    index.write_vectors(enumerate(vectors))
    index.wait_for_calibration()
    sorted_distances = np.sort(compute_distances(queries, vectors))
    recalls = {}
    for match_count in (20, 4, 90, 1500):
        radii = sorted_distances[:, match_count - 1 : match_count + 1].mean(axis=1)
        commands = [
            (
                *("FT.SEARCH", "i", f"@v:[VECTOR_RANGE {radius:.9f} $q]", "LIMIT", 0, 0),
                *("PARAMS", 2, "q", encode_vector(query)),
            )
            for query, radius in zip(queries, radii, strict=True)
        ]
        for node in index.get_nodes():
            totals = [min(reply[0], match_count) for reply in execute_commands(node, commands)]
            recalls[match_count, node is index.primary] = np.mean(totals) / match_count
    assert min(recalls.values()) >= 0.99, recalls
