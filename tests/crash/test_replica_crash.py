"""A replica is killed at each stage of a sync and restarted with each kind of directory."""

import itertools
import shutil
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest
from checked_load import DIMENSION, KEY_COUNT, CheckedLoad, kill_during_checkpoint

from harness import Cluster, Node, Proxy, wait_for_convergence, wait_until
from harness.background import run_in_background

VECTOR_BYTES = 4 * DIMENSION * KEY_COUNT
SYNC_BYTES_PER_SECOND = 3e6


@dataclass
class Setup:
    replica: Node
    proxy: Proxy
    load: CheckedLoad


def start_empty(setup: Setup, **flags: object) -> None:
    shutil.rmtree(setup.replica.data_directory, ignore_errors=True)
    setup.replica.start(**flags)


def reach_connection(setup: Setup) -> None:
    setup.proxy.pause()
    start_empty(setup)
    assert setup.replica.get_info()["state"] == "syncing"


def reach_transfer(fraction: float, setup: Setup) -> None:
    setup.proxy.bytes_per_second = SYNC_BYTES_PER_SECOND
    target_count = setup.proxy.forwarded_byte_count + fraction * VECTOR_BYTES
    setup.proxy.pause_byte_count = target_count
    start_empty(setup)
    wait_until(lambda: setup.proxy.forwarded_byte_count >= target_count, "a partial transfer")
    assert setup.replica.get_info()["state"] == "syncing"


def reach_end_of_transfer(setup: Setup) -> None:
    setup.proxy.bytes_per_second = SYNC_BYTES_PER_SECOND
    start_empty(setup)
    wait_until(lambda: setup.replica.get_info()["state"] != "syncing", "the end of the transfer")


def reach_catch_up(setup: Setup) -> None:
    setup.replica.start().wait_for_all_vectors().execute("SAVE")
    setup.replica.kill()
    setup.load.wait_for_writes(600)
    setup.proxy.bytes_per_second = 100e3
    setup.replica.start()
    wait_until(lambda: setup.replica.get_info()["state"] == "catching_up", "state:catching_up")


def reach_rebuild(setup: Setup) -> None:
    start_empty(setup, failpoints="renumber")

    def has_begun_rebuild() -> bool:
        info = setup.replica.get_info()
        return info["state"] == "rebuilding" or info["last_sync_mode"] == "rebuild"

    wait_until(has_begun_rebuild, "a rebuild")


def reach_serving(setup: Setup, **flags: object) -> None:
    start_empty(setup, **flags)
    setup.load.wait_for_answers(50)


def reach_checkpoint(setup: Setup) -> None:
    reach_serving(setup)
    kill_during_checkpoint(setup.replica, 0.3)


STAGES: dict[str, Callable[[Setup], None]] = {
    "connection": reach_connection,
    "early_transfer": partial(reach_transfer, 0.1),
    # The first stage alone sends 0.82 of `VECTOR_BYTES`.
    "late_transfer": partial(reach_transfer, 0.7),
    "end_of_transfer": reach_end_of_transfer,
    "catch_up": reach_catch_up,
    "rebuild": reach_rebuild,
    "serving": reach_serving,
    "serving_after_rebuild": partial(reach_serving, failpoints="renumber"),
    "checkpoint": reach_checkpoint,
}


@pytest.mark.parametrize("stage", STAGES)
def test_answer_correctly_after_a_kill_with_own_old_and_empty_directory(
    cluster: Cluster, tmp_path: Path, stage: str
) -> None:
    primary, proxy = cluster.start_proxied_primary()
    load = CheckedLoad(primary, seed=list(STAGES).index(stage))
    load.load_documents()
    replica = cluster.start_replica(proxy, shards=6).wait_for_all_vectors()
    replica.execute("SAVE")
    replica.kill()
    old_directory = shutil.copytree(replica.data_directory, tmp_path / "old")
    shard_counts = itertools.cycle([1, 48, 7])
    expected_modes = {"own": {"resume", "graph"}, "old": {"resume"}, "empty": {"graph"}}

    with run_in_background(load.write_until_stopped, partial(load.search_until_stopped, replica)):
        for directory_kind in ["own", "old", "empty"]:
            replica.kill()
            STAGES[stage](Setup(replica, proxy, load))
            replica.kill()
            proxy.bytes_per_second = None
            proxy.resume()
            if directory_kind != "own":
                shutil.rmtree(replica.data_directory)
            if directory_kind == "old":
                shutil.copytree(old_directory, replica.data_directory)
            replica.start(shards=next(shard_counts), failpoints=None)
            load.wait_for_answers(100)
            assert replica.get_info()["last_sync_mode"] in expected_modes[directory_kind]

    load.check_answers()
    assert load.measure_recall() >= 0.95
    wait_for_convergence([primary, replica])
    load.check_documents(replica)
