"""A version 1 log that replaces a quantizer, and a vector file that is newer than the checkpoint.

0.1.0 wrote `version-1-recode.zip` in disk mode: the index `i`, the keys before
`CHECKPOINT_KEY_COUNT`, `SAVE`, the other keys, and SIGKILL once their vectors were in the file.
"""

import hashlib
import shutil
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pytest

from harness import Cluster, encode_vector, wait_for_convergence
from harness.search import execute_commands, search_knn

ARCHIVE_PATH = Path(__file__).with_name("version-1-recode.zip")
DIMENSION = 160
INTRINSIC_DIMENSION = 4
CHECKPOINT_KEY_COUNT = 1100
KEY_COUNT = 2400


def generate_vector(number: int) -> npt.NDArray[np.float32]:
    """The later keys use other components, so that the first quantizer does not fit them."""
    number_hash = hashlib.shake_128(str(number).encode()).digest(INTRINSIC_DIMENSION)
    vector = np.zeros(DIMENSION, np.float32)
    offset = 0 if number < CHECKPOINT_KEY_COUNT else DIMENSION - INTRINSIC_DIMENSION
    vector[offset : offset + INTRINSIC_DIMENSION] = np.frombuffer(number_hash, np.int8)
    return vector


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_redo_a_version_1_quantizer_replacement(cluster: Cluster, vector_storage: str) -> None:
    primary = cluster.create_node(vector_storage=vector_storage)
    shutil.unpack_archive(ARCHIVE_PATH, primary.data_directory)
    cluster.wait_for_primary([primary.start()])
    assert "ERROR" not in primary.read_log()
    assert primary.get_info()["rebuild_count"] == "0"
    replica = cluster.start_replica(primary)
    wait_for_convergence([primary, replica])
    numbers = range(KEY_COUNT)
    vectors = execute_commands(replica, (("HGET", f"d:{number}", "v") for number in numbers))
    assert vectors == [encode_vector(generate_vector(number)) for number in numbers]
    for number in numbers[::50]:
        assert search_knn(primary, 1, generate_vector(number)).keys == [f"d:{number}"]
