"""The metrics of nodes and routers, and the alert rules and documents that name them."""

import contextlib
import json
import re
import subprocess
from pathlib import Path

import pytest
import redis

from harness import Cluster, Node, allocate_port, require_program, wait_until
from harness.http_client import fetch_path
from harness.products import load_products
from harness.raw_client import RawClient
from harness.router import start_router

ROOT = Path(__file__).parents[2]
RULES_PATH = ROOT / "deploy/alerts.yaml"
# Those of 0.3.0, on which dashboards depend.
RELEASED_NAMES = """
client_buffer_bytes clients clients_rejected_total command_duration_seconds dead_vectors
has_primary is_primary is_ready is_serving keys lag_seconds local_vector_percent
measured_recall memory_limit_bytes memory_resident_bytes memory_used_bytes position
rebuilds_total search_effort shards sync_expected_bytes sync_received_bytes vectors voters
voting_voters
"""


def read_samples(node: Node) -> dict[str, float]:
    lines = fetch_path(node, "/metrics", {"Authorization": "Bearer open sesame"})[1].splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name.removeprefix("vecgraft_"): float(value) for name, value in pairs}


def run_promtool(*arguments: object, text: str | None = None) -> None:
    command = [require_program("promtool"), *map(str, arguments)]
    result = subprocess.run(command, input=text, text=True, capture_output=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr


def test_export_the_metrics_that_alerts_and_documents_name(
    cluster: Cluster, tmp_path: Path
) -> None:
    primary = cluster.start_primary(http_port=allocate_port(), backup_url=tmp_path / "backups")
    router = start_router(cluster, primary, http_port=allocate_port())
    load_products(primary)
    wait_until(lambda: "recall_at_100{" in fetch_path(primary, "/metrics")[1], "a measured recall")
    texts = [fetch_path(node, "/metrics")[1] for node in (primary, router)]
    # A node has this only with a calibrated graph.
    names = {"search_effort", *re.findall(r"^# TYPE vecgraft_(\w+)", "".join(texts), re.MULTILINE)}
    assert set(RELEASED_NAMES.split()) <= names
    rule_names = set(re.findall(r"vecgraft_(\w+?)(?:_bucket|_count)?\b", RULES_PATH.read_text()))
    assert rule_names <= names
    section = (ROOT / "docs/monitoring.md").read_text().split("\n## Metrics")[1].split("\n## ")[0]
    first_cells = "".join(re.findall(r"^\|(.*?)\|", section, re.MULTILINE))
    assert set(re.findall(r"`(\w+)", first_cells)) == names
    for text in texts:
        run_promtool("check", "metrics", text=text)


def test_have_a_runbook_entry_for_each_alert() -> None:
    runbook = (ROOT / "docs/runbook.md").read_text()
    first_cells = "".join(re.findall(r"^\|.*?\((`.*?)\) \|", runbook, re.MULTILINE))
    alert_names = re.findall(r"alert: Vecgraft(\w+)", RULES_PATH.read_text())
    assert set(re.findall(r"`(\w+)`", first_cells)) == set(alert_names)


# For each alert, the series of a healthy node that its fault replaces.
FAULTS = {
    "ProcessDown": {"up": "0x"},
    "NoPrimary": {"is_primary": "0x"},
    "SeveralPrimaries": {'is_primary{instance="b"}': "1x"},
    "VoterMissing": {"voters": "3x"},
    "FrequentElections": {"elections_won_total": "0+1x"},
    "NotReady": {"is_ready": "0x"},
    "ReplicaLagging": {"lag_seconds": "9x"},
    "RouterCutOff": {'serving_nodes{instance="b"}': "3x", 'has_primary{instance="b"}': "0x"},
    "SearchesRefused": {"searches_refused_total": "0+600x"},
    "SearchesSlow": {'command_duration_seconds_bucket{kind="search",le="+Inf"}': "0+600x"},
    "RequestsRefused": {'errors_total{code="OOM"}': "0+1x"},
    "AccessDenied": {'errors_total{code="NOPERM"}': "0+60x"},
    "ClientsNearLimit": {"client_limit": "1x", "clients": "1x"},
    "RecallLow": {'measured_recall{index="i",field="v"}': "0.9x"},
    "SearchBudgetsExhausted": {"search_exhausted_budgets_total": "0+600x"},
    "MemoryNearLimit": {"memory_limit_bytes": "1x"},
    "DiskFilling": {"disk_available_bytes": "1000-1x", "uptime_seconds": "4000+60x"},
    "DiskFull": {"is_disk_low": "1x"},
    "CheckpointsFailing": {"checkpoint_failures_total": "0+1x"},
    "BackupStale": {"backup_last_success_timestamp_seconds": "-200000x"},
    "BackupFailed": {"backup_failures_total": "0+1x"},
    "GraphRebuilt": {"rebuilds_total": "1x"},
    "CredentialsRejected": {"has_credentials_error": "1x"},
    "MixedReleases": {'build_info{instance="b",version="9"}': "1x"},
    "UpgradeNotFinalized": {"max_cluster_version": "99x"},
}


def test_fire_each_alert_for_its_fault_and_none_for_a_healthy_node(
    cluster: Cluster, tmp_path: Path
) -> None:
    primary = cluster.start_primary(http_port=allocate_port(), backup_url=tmp_path / "backups")
    load_products(primary)
    wait_until(lambda: read_samples(primary)["voting_voters"] == 1, "the first checkpoint")
    backup_metric = "backup_last_success_timestamp_seconds"
    assert read_samples(primary)[backup_metric] == 0
    primary.execute("BACKUP.START")
    backup_time = wait_until(lambda: read_samples(primary)[backup_metric], "the backup")
    assert backup_time == int(primary.get_info("backup")["backup_last_success_time"])
    samples = read_samples(primary) | {"up": 1, "is_memory_low": 0}
    rules = RULES_PATH.read_text()
    healthy_series = {
        name: f"{value:f}x" for name, value in samples.items() if name.split("{")[0] in rules
    }
    assert set(FAULTS) == set(re.findall(r"alert: Vecgraft(\w+)", rules))

    def format_series(name: str) -> str:
        metric, _, labels = name.rstrip("}").partition("{")
        labels = labels if "instance=" in labels else f'instance="a",{labels}'
        return f'{"" if metric == "up" else "vecgraft_"}{metric}{{job="vecgraft",{labels}}}'

    def create_case(alert_name: str | None) -> dict[str, object]:
        series = healthy_series | FAULTS.get(alert_name, {})
        minute_count = 400 if alert_name in (None, "MixedReleases", "UpgradeNotFinalized") else 90
        firing_alerts = [{"labels": f'{{alertname="Vecgraft{alert_name}"}}', "value": 1}]
        check = {
            "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": f"{minute_count}m",
            "exp_samples": firing_alerts if alert_name else [],
        }
        input_series = [
            {"series": format_series(name), "values": f"{values}{minute_count}"}
            for name, values in series.items()
        ]
        return {"interval": "1m", "input_series": input_series, "promql_expr_test": [check]}

    cases = [create_case(name) for name in (None, *FAULTS)]
    # No node answers scrapes, or none is discovered.
    for series in ([{"series": format_series("up"), "values": "0x20"}], []):
        expression = 'count(ALERTS{alertname="VecgraftNoPrimary",alertstate="firing"})'
        check = {
            "expr": expression,
            "eval_time": "20m",
            "exp_samples": [{"labels": "{}", "value": 1}],
        }
        cases.append({"interval": "1m", "input_series": series, "promql_expr_test": [check]})
    (tmp_path / "cases.json").write_text(
        json.dumps({"rule_files": [str(RULES_PATH)], "evaluation_interval": "5m", "tests": cases})
    )
    run_promtool("check", "rules", RULES_PATH)
    run_promtool("test", "rules", tmp_path / "cases.json")


@pytest.mark.parametrize("is_routed", [False, True])
def test_count_errors_where_the_client_is_connected(
    cluster: Cluster, password_file: Path, is_routed: bool
) -> None:
    node = primary = cluster.start_primary(password_file=password_file, http_port=allocate_port())
    if is_routed:
        node = start_router(cluster, node, password_file=password_file, http_port=allocate_port())
    with RawClient(node.port) as client:
        for line in ("PING", "AUTH x", 'AUTH "open sesame"', "FT.SEARCH absent *", "HSET k"):
            client.send_bytes(f"{line}\r\n".encode())
            client.read_reply()
    codes = ("NOAUTH", "WRONGPASS", "OOM")
    assert [read_samples(node)[f'errors_total{{code="{code}"}}'] for code in codes] == [1, 1, 0]
    assert read_samples(node)['errors_total{code="ERR"}'] >= 2
    assert read_samples(primary)['errors_total{code="NOAUTH"}'] == (not is_routed)


def test_count_elections_and_checkpoints(cluster: Cluster) -> None:
    voters = cluster.start_group([cluster.create_node(http_port=allocate_port()) for _ in range(3)])
    successor = voters[1]

    def hand_over() -> bool:
        with contextlib.suppress(redis.ResponseError):
            cluster.wait_for_primary().execute("FAILOVER", "TO", "127.0.0.1", successor.port)
        return cluster.wait_for_primary() is successor

    checkpoint_count = read_samples(successor)["checkpoints_total"]
    wait_until(hand_over, "the new primary")
    successor.execute("SAVE")
    after = read_samples(successor)
    assert after["elections_won_total"] >= 1
    assert after["checkpoints_total"] > checkpoint_count
    assert after["checkpoint_seconds_total"] > 0
    assert after["checkpoint_failures_total"] == 0
    assert after["disk_available_bytes"] > 0
