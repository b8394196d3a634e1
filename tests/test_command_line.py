"""The subcommands other than `server`, as a user runs them."""

import json
import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import redis

from harness import Cluster, Node, allocate_port, get_binary_path, wait_until


def run_vecgraft(arguments: str, tmp_path: Path) -> subprocess.CompletedProcess[str]:
    command = [str(get_binary_path()), *arguments.split()]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    return subprocess.run(command, capture_output=True, text=True, env=environment, timeout=900)


def run_bench(arguments: str, tmp_path: Path) -> list[Any]:
    """Returns the summary lines of a successful run."""
    result = run_vecgraft(f"bench {arguments}", tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_run_the_demo_and_remove_its_data(tmp_path: Path) -> None:
    result = run_vecgraft("demo --rows 10k", tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    assert re.search(r"sync mode +graph\n.*\ndigests +equal\n.* 0 wrong\n", result.stdout)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.timeout(900)  # About 160 s on 2 idle cores.
def test_check_every_kind_of_fault_without_a_violation(tmp_path: Path) -> None:
    can_partition = subprocess.run(["sh", "-c", "unshare --net ip link"]).returncode == 0
    faults = "--faults 30" if can_partition else "--faults 24 --no-partitions"
    load = "--rows 10k --dimension 32 --write-rate 500 --search-rate 100"
    [summary] = run_bench(f"faults {faults} {load}", tmp_path)
    assert summary["check"]["violations"] == {}
    assert summary["check"]["acknowledged_write_count"] > 5000
    assert summary["check"]["digest_comparison_count"] > 0


def test_report_the_trend_of_a_short_soak(tmp_path: Path) -> None:
    load = "--rows 5k --dimension 32 --write-rate 500 --search-rate 100"
    [summary] = run_bench(f"soak --seconds 6 --pause-seconds 0.1 {load}", tmp_path)
    assert summary["availability"]["fault_count"] >= 1
    [interval] = summary["trend"]
    recalls = [node["unfiltered_recall"] for node in interval["nodes"]]
    recall_sum = sum(recall["count"] * recall["mean"] for recall in recalls)
    assert recall_sum >= 0.95 * sum(recall["count"] for recall in recalls)
    assert all(node["peak_usage"]["resident_bytes"] > 0 for node in interval["nodes"])


def test_report_writes_lost_by_a_real_disk_rollback(primary: Node, tmp_path: Path) -> None:
    """A lone primary cannot survive an old disk, which makes it a defect to plant."""
    run_bench(f"load --address {primary.address} --rows 2k --dimension 8 --fields", tmp_path)
    primary.kill()
    old_directory = shutil.copytree(primary.data_directory, tmp_path / "old")
    position = primary.start().wait_until_serving().get_position()
    options = f"--seconds 8 --write-rate 500 --history-file {tmp_path / 'history'}"
    with ThreadPoolExecutor() as executor:
        command = f"bench record --address {primary.address} {options}"
        recording = executor.submit(run_vecgraft, command, tmp_path)
        primary.wait_until_serving(min_position=position + 500).kill()
        shutil.rmtree(primary.data_directory)
        old_directory.rename(primary.data_directory)
        primary.start()
    for result in [recording.result(), run_vecgraft(f"bench check {tmp_path}/history", tmp_path)]:
        assert result.returncode == 1
        assert "P1" in json.loads(result.stdout)["check"]["violations"]


def test_read_documents_beyond_a_gap_in_the_keys(primary: Node, tmp_path: Path) -> None:
    address = f"--address {primary.address}"
    run_bench(f"load {address} --rows 100 --dimension 8", tmp_path)
    primary.execute("HSET", "p:50000", "row", 7, "v", primary.execute("HGET", "p:7", "v"))
    [search] = run_bench(f"search {address} --seconds 0.2", tmp_path)
    assert search["violations"] == {}


def test_load_write_search_and_churn_one_dataset(primary: Node, tmp_path: Path) -> None:
    address = f"--address {primary.address}"
    run_bench(f"load {address} --rows 20k --dimension 24 --fields --drift-rows 40k", tmp_path)
    [write] = run_bench(f"write {address} --rate 1000 --seconds 1 --audit", tmp_path)
    # A skipped request was not sent, because the machine was too slow for the rate.
    assert set(write["errors"]) <= {"SKIPPED"}
    assert write["latency"]["count"] > 0
    [search] = run_bench(f"search {address} --seconds 0.5 --target-recall 0.99", tmp_path)
    assert search["recall"] >= 0.985
    options = "--seconds 1 --rate 500 --filter mixed --return-fields --write-rate 500"
    [search] = run_bench(f"search {address} {options}", tmp_path)
    assert set(search["errors"]) <= {"SKIPPED"}
    assert search["latency"]["count"] > 0
    assert search["recall"] >= 0.95
    options = "--filters distant:0.1,not-category,distant-categories:8 --seconds 0.1"
    filters = run_bench(f"filters {address} {options}", tmp_path)
    assert [line["recall"] >= 0.95 for line in filters] == [True] * 3
    options = "--turnovers 1 --steps 2 --search-seconds 0.1"
    turnovers = run_bench(f"churn {address} {options}", tmp_path)
    assert [len(turnover["steps"]) for turnover in turnovers] == [0, 2]
    assert turnovers[1]["nodes"][0]["recall"] >= 0.95


def test_time_a_replica_on_text_with_fields(tmp_path: Path) -> None:
    data = "--distribution text --fields --rows 3k --dimension 96 --shards 2:3"
    load = "--write-rate 200 --search-rate 300 --baseline-seconds 0.5 --hold-seconds 2"
    [trial] = run_bench(f"time-to-serve {data} {load}", tmp_path)
    assert trial["check"]["violations"] == {}
    # A title has 12 words of 4 to 6 letters. The key and the other fields take 12 to 34 bytes.
    field_bytes = trial["raw_bytes"] / 3000 - (4 * 96 + 128)
    assert 59 + 12 <= field_bytes <= 83 + 34
    [replica] = trial["replicas"]
    assert replica["has_primary_digest"]
    assert replica["peak_to_steady_memory"] > 0.9
    assert trial["all_vectors_seconds"] > 0
    assert replica["vector_transfer"]["when_complete"]["latency"]["count"] > 0
    searches = trial["generator"]["searches"]
    assert searches["send_delay"]["count"] >= replica["search_latency"]["count"] > 0
    assert 0 < searches["max_thread_cpu_share"] <= 1


def test_search_titles_and_count_blocked_requests(primary: Node, tmp_path: Path) -> None:
    address = f"--address {primary.address}"
    run_bench(f"load {address} --distribution text --fields --rows 2k --dimension 32", tmp_path)
    title, brand = (primary.execute("HGET", "p:7", name).decode() for name in ["title", "brand"])
    query = f'@brand:{{{brand}}} @title:"{title}"'
    assert b"p:7" in primary.execute("FT.SEARCH", "products", query, "NOCONTENT")
    options = "--rate 1m --connections 1 --pipeline 1 --seconds 0.3 --return-fields"
    [search] = run_bench(f"search {address} {options}", tmp_path)
    assert search["violations"] == {}
    assert search["generator"]["blocked_request_count"] > 0


def test_import_fbin_and_npy_files_through_a_replica(
    cluster: Cluster, primary: Node, tmp_path: Path
) -> None:
    replica = cluster.start_replica(primary).wait_until_serving()
    vectors = np.random.default_rng(1).standard_normal((700, 5)).astype("<f4")
    (tmp_path / "a.fbin").write_bytes(np.array(vectors.shape, "<u4").tobytes() + vectors.tobytes())
    np.save(tmp_path / "b.npy", vectors.astype(np.float64))
    for name, first_id in [("a.fbin", 0), ("b.npy", 700)]:
        options = f"--address {replica.address} --index i --first-id {first_id}"
        result = run_vecgraft(f"import {tmp_path / name} {options}", tmp_path)
        assert result.returncode == 0, result.stderr
        assert primary.execute("HGET", f"doc:{first_id + 699}", "v") == vectors[699].tobytes()
    assert primary.execute("FT.SEARCH", "i", "*", "LIMIT", 0, 0) == [1400]

    vectors[3, 2] = np.nan
    np.save(tmp_path / "c.npy", vectors)
    result = run_vecgraft(f"import {tmp_path / 'c.npy'} --address {primary.address}", tmp_path)
    assert result.returncode == 1
    assert "row 3, column 2 is NaN" in result.stderr


def test_show_a_replica_below_its_primary(cluster: Cluster, primary: Node, tmp_path: Path) -> None:
    replica = cluster.start_replica(primary, shards=6).wait_until_serving()
    pattern = rf"{primary.address} +primary +serving +4 .*\n└ {replica.address} +read replica"
    command = f"status --address {replica.address}"
    wait_until(lambda: re.search(pattern, run_vecgraft(command, tmp_path).stdout), "the tree")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_end_the_nodes_with_the_cluster_command(tmp_path: Path, signal_number: int) -> None:
    port = allocate_port()
    arguments = f"cluster --shards 3 --port {port} --data-dir {tmp_path}".split()
    with subprocess.Popen([get_binary_path(), *arguments], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            assert b"voter, 3 shards" in process.stdout.readline()
            assert b"All nodes are serving" in process.stdout.readline()
            client = redis.Redis.from_url(f"redis://127.0.0.1:{port}")
            assert client.hset("key", "field", "value") == 1
        finally:
            process.send_signal(signal_number)

    def is_refused() -> bool:
        try:
            return not client.ping()
        except redis.ConnectionError:
            return True

    wait_until(is_refused, "the node's end")
