"""A replica that rebuilds its graph while writes continue."""

import itertools
import os

import numpy as np

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.background import repeat_in_background
from harness.catalog import Catalog
from harness.recall import EmbeddingModel, Matrix
from harness.search import build_knn_command, execute_commands, parse_answer

DIMENSION = 64
# About 12 batches of a rebuild.
KEY_COUNT = 50_000
UPDATED_KEY_COUNT = 5000
UPDATE_BATCH_SIZE = 20


def write_vectors(node: Node, first_key: int, vectors: Matrix) -> None:
    keys = (f"d:{key}" for key in itertools.count(first_key))
    commands = [["HSET", key, "v", row.tobytes()] for key, row in zip(keys, vectors, strict=False)]
    execute_commands(node, commands)


def test_follow_the_log_during_a_rebuild_and_find_every_vector(cluster: Cluster, primary: Node):
    model = EmbeddingModel(DIMENSION, seed=1)
    vectors = model.generate_vectors(KEY_COUNT)
    schema = f"v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA {schema}".split())
    write_vectors(primary, 0, vectors)
    first_keys = itertools.cycle(range(0, UPDATED_KEY_COUNT, UPDATE_BATCH_SIZE))
    rebuild_positions: set[str] = set()

    def update_vectors():
        first_key = next(first_keys)
        rows = slice(first_key, first_key + UPDATE_BATCH_SIZE)
        vectors[rows] = model.generate_vectors(UPDATE_BATCH_SIZE)
        write_vectors(primary, first_key, vectors[rows])

    def is_serving():
        info = replica.get_info()
        if info["state"] == "rebuilding":
            rebuild_positions.add(info["position"])
        return info["state"] == "serving"

    with repeat_in_background(update_vectors):
        replica = cluster.start_replica(primary, shards=7, failpoints="renumber")
        wait_until(is_serving, "state:serving")

    assert len(rebuild_positions) > 1, "the rebuild left all writes for later"
    replica.wait_until_serving(primary.get_position())
    assert replica.get_info()["holds_shared_graph"] == "0"
    keys = np.r_[:UPDATED_KEY_COUNT, UPDATED_KEY_COUNT:KEY_COUNT:50]
    replies = execute_commands(replica, (build_knn_command(1, vectors[key]) for key in keys))
    actual_keys = [parse_answer(reply).keys[0] for reply in replies]
    assert np.mean(np.array(actual_keys) == [f"d:{key}" for key in keys]) >= 0.999


def test_abandon_a_rebuild_once_a_donor_is_reachable(cluster: Cluster):
    primary, proxy = cluster.start_proxied_primary()
    Catalog(primary, KEY_COUNT, 256)
    replica = cluster.start_replica(proxy).wait_until_serving().wait_for_all_vectors()
    replica.kill()
    [links_path] = (replica.data_directory / "checkpoint").glob("*.links")
    links_path.unlink()
    # The polls pass, and the links do not.
    proxy.pause_byte_count = proxy.forwarded_byte_count + 50_000
    # On one core the rebuild takes many seconds.
    replica.command_prefix = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    replica.start()
    wait_until(lambda: "rebuilding it from the vectors" in replica.read_log(), "a rebuild", 120)
    proxy.resume()
    replica.wait_until_serving(timeout_s=120)
    assert "fetched the shared graph" in replica.read_log()
    wait_for_convergence([primary, replica])
