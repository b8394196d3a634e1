"""`vecgraft bench` with the marketplace workload. No test depends on a measured speed."""

import itertools
import json
import os
import subprocess
import time
from pathlib import Path

import numpy as np

from harness import Cluster, Node, get_binary_path
from harness.background import repeat_in_background

KINDS = ["unfiltered", "unrelated", "correlated", "independent", "opposed", "conjunction"]


def run_bench(arguments: str, tmp_path: Path):
    command = [get_binary_path(), "bench", *arguments.split(), "--workload", "marketplace"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    result = subprocess.run(command, capture_output=True, text=True, env=environment)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(result.stdout)


def assert_all_classes(class_recalls) -> None:
    classes = [(recall["k"], recall["kind"]) for recall in class_recalls]
    assert classes == [(k, kind) for k in (10, 100) for kind in KINDS]


def test_write_each_mix_and_search_in_the_steady_state(primary: Node, tmp_path: Path) -> None:
    address = f"--address {primary.address}"
    run_bench(f"load {address} --rows 3k --dimension 32", tmp_path)
    assert primary.execute("HEXISTS", "p:7", "payload") == 0
    for mix in ["fields", "price", "churn"]:
        options = f"--write-mix {mix} --closed-loop --pipeline 64 --seconds 0.1 --audit"
        summary = run_bench(f"write {address} {options}", tmp_path)
        assert summary["generator"]["cpu_us_per_request"] > 0
        assert (summary["errors"], summary["violations"]) == ({}, {})
        if mix == "fields":
            documents = [primary.execute("HMGET", f"p:{i}", "row", "stock") for i in range(3000)]
            assert [int(row) for row, _ in documents] == list(range(3000))
            assert any(stock for _, stock in documents)
    options = "--write-rate 500 --steady-state --rate 200 --seconds 0.5 --recall-queries 1000"
    summary = run_bench(f"search {address} {options}", tmp_path)
    assert summary["warm_up"]["is_steady"]
    assert summary["recall"] >= 0.95
    assert_all_classes(summary["class_recalls"])


def test_search_embeddings_from_files_with_payload(primary: Node, tmp_path: Path) -> None:
    vectors = np.random.default_rng(1).standard_normal((1500, 768)).astype("<f4") / 28
    np.save(tmp_path / "base.npy", vectors[:500])
    np.save(tmp_path / "queries.npy", vectors[500:])
    address = f"--address {primary.address}"
    files = f"--base-file {tmp_path}/base.npy --query-file {tmp_path}/queries.npy"
    run_bench(f"load {address} {files}", tmp_path)
    assert len(primary.execute("HGET", "p:7", "payload")) == 1024
    summary = run_bench(f"search {address} --return-fields --rate 100 --seconds 0.2", tmp_path)
    assert summary["checked_answer_count"] >= 1000
    assert_all_classes(summary["class_recalls"])


SPIKE = (
    "spike --rows 2k --dimension 32 --added-sizes 1 --router-sizes 1 --connections 4 "
    "--write-rate 50 --phase-seconds 0.5 --seconds 1.2"
)


def test_add_a_replica_and_kill_another_at_the_peak(tmp_path: Path) -> None:
    summary = run_bench(f"{SPIKE} --capacity 200 --fault kill --costly-clients 3", tmp_path)
    assert summary["time_to_serve_seconds"] > 0
    assert summary["search_counts"][2] is None
    # Direct clients of the killed replica have no other address.
    assert summary["errors"]["CONNECTION"]["count"] > 0
    assert summary["failed_search_count"] >= 200
    assert summary["time_to_relief_seconds"] is None
    assert len(summary["timeline"]["intervals"]) == len(summary["write_timeline"]["intervals"])
    assert summary["check"]["search_count"] > 0


def test_check_price_writes_and_searches_through_a_router(tmp_path: Path) -> None:
    faults = "--routers 1 --only kill-router,kill-primary --faults 2 --no-partitions"
    load = "--rows 2k --dimension 16 --write-mix price --write-rate 300 --search-rate 50"
    summary = run_bench(f"faults {faults} {load} --read-replicas 1", tmp_path)
    assert summary["check"]["violations"] == {}
    assert summary["check"]["routed_count"] > 0


def test_compare_answers_while_the_position_moves(
    cluster: Cluster, primary: Node, tmp_path: Path
) -> None:
    """The writes of an unused field stand for the audit of a large graph."""
    run_bench(f"load --address {primary.address} --rows 3k --dimension 32", tmp_path)
    replica = cluster.start_replica(primary, shards=3).wait_until_serving()
    values = itertools.count()

    def write_other_field() -> None:
        primary.execute("HSET", "bench:dataset", "other", next(values))
        time.sleep(0.03)

    options = "--write-rate 200 --search-rate 50 --seconds 1 --recovery-seconds 30"
    with repeat_in_background(write_other_field):
        summary = run_bench(
            f"record --address {primary.address},{replica.address} {options}", tmp_path
        )
    assert summary["check"]["answer_comparison_count"] >= 160
