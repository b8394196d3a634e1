"""Summarizes the records of all machines for one case."""

import json
from pathlib import Path
from typing import Any

from .cases import BASELINE_WINDOW, CLIENT_INDEX, FIRST_REPLICA_INDEX, VOTER_COUNT, Case

Record = dict[str, Any]
Window = tuple[float, float]


def compute_quantiles(values: list[float], *fractions: float) -> list[float]:
    values = sorted(values)
    return [round(values[int(fraction * (len(values) - 1))], 2) for fraction in fractions if values]


def summarize_durations(replicas: list[Record], field: str) -> Record:
    durations = [record[field] - record["start_time"] for record in replicas if field in record]
    return {
        "min_p50_p90_max": compute_quantiles(durations, 0, 0.5, 0.9, 1),
        "missing_count": len(replicas) - len(durations),
    }


def select_voter_samples(voter: Record, window: Window) -> list[Record]:
    return [sample for sample in voter["samples"] if window[0] <= sample["time"] <= window[1]]


def summarize_voter(voter: Record, window: Window) -> Record:
    if not (samples := select_voter_samples(voter, window)):
        return {}
    return {
        "role": samples[-1]["role"],
        "sent_mb": round((samples[-1]["sent_bytes"] - samples[0]["sent_bytes"]) / 1e6),
        "cpu_seconds": round(samples[-1]["cpu_seconds"] - samples[0]["cpu_seconds"], 1),
        "max_connection_count": max(sample["connection_count"] for sample in samples),
    }


def summarize_window(voters: list[Record], client: Record, window: Window) -> Record:
    latencies = [ms for time, ms in client["samples"] if window[0] <= time <= window[1] and ms]
    return {
        "seconds": round(window[1] - window[0], 1),
        "write_ms_p50_p99_max": compute_quantiles(latencies, 0.5, 0.99, 1),
        "voters": [summarize_voter(voter, window) for voter in voters],
    }


def summarize_case(case: Case, directory: Path) -> Record:
    paths = directory.rglob(f"{case.label}.*.json")
    records = {int(path.name.split(".")[-2]): json.loads(path.read_text()) for path in paths}
    voters, client = [records[index] for index in range(VOTER_COUNT)], records[CLIENT_INDEX]
    first_index = FIRST_REPLICA_INDEX + case.count_early_replicas()
    joiners = [
        record
        for index, record in records.items()
        if index >= first_index and "start_time" in record and "kill_time" not in record
    ]

    def summarize_stage(field: str) -> Record:
        end_time = max(record.get(field, case.get_sync_end_time()) for record in joiners)
        return summarize_window(voters, client, (case.get_join_time(), end_time))

    baseline = (case.start_time + BASELINE_WINDOW[0], case.start_time + BASELINE_WINDOW[1])
    load_window = (baseline[0], case.get_sync_end_time())
    samples = [sample for voter in voters for sample in select_voter_samples(voter, load_window)]
    return {
        "case": case.label,
        "joiner_count": len(joiners),
        "killed_count": sum("kill_time" in record for record in records.values()),
        "serve_seconds": summarize_durations(joiners, "serve_time"),
        "complete_seconds": summarize_durations(joiners, "complete_time"),
        **{
            f"{name}_p50_max": compute_quantiles([r[name] for r in joiners if name in r], 0.5, 1)
            for name in ("transfer_seconds", "received_copies", "first_stage_mb", "serving_lag_ms")
        },
        "repeated_sync_count": sum(record["sync_count"] > 1 for record in joiners),
        "election_count": len({s["leadership_count"] for s in samples if s["role"] == "master"})
        - 1,
        "failed_probe_count": sum(latency_ms is None for _, latency_ms in client["samples"]),
        "baseline": summarize_window(voters, client, baseline),
        "first_stage": summarize_stage("serve_time"),
        "both_stages": summarize_stage("complete_time"),
        "load": client.get("load"),
    }
