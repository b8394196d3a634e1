"""Recall for vectors of a second embedding model, which the quantizer was not trained on."""

import numpy as np
import pytest

from harness.recall import EmbeddingModel, GroundTruth, normalize_rows
from harness.search import ReplicatedIndex

DIMENSION = 256
MAJORITY_COUNT = 20_000
MINORITY_COUNT = 2000
QUERY_COUNT = 100


@pytest.mark.parametrize("metric", ["COSINE", "IP", "L2"])
@pytest.mark.parametrize("kind", ["other_model", "isotropic"])
def test_find_the_neighbors_of_a_minority_right_after_its_writes(cluster, kind, metric):
    majority = EmbeddingModel(DIMENSION, seed=1).generate_vectors(MAJORITY_COUNT)
    model = EmbeddingModel(DIMENSION, seed=2)
    minority = model.generate_vectors(MINORITY_COUNT + QUERY_COUNT)
    if kind == "isotropic":
        minority = normalize_rows(model.random.standard_normal(minority.shape, np.float32))
    vectors = np.concatenate([majority, minority[:MINORITY_COUNT]])
    ground_truth = GroundTruth(vectors, range(len(vectors)), minority[MINORITY_COUNT:], metric)

    index = ReplicatedIndex(cluster, attaches_first=True)
    index.create_index(DIMENSION, metric)
    index.write_vectors(enumerate(majority))
    index.wait_for_calibration()
    index.write_vectors(enumerate(minority[:MINORITY_COUNT], MAJORITY_COUNT))
    for node in index.get_nodes():
        assert ground_truth.measure_recall(node) >= 0.95
