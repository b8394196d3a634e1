"""Summarizes the records of all machines for one case."""

import json
from pathlib import Path
from typing import Any

from .cases import (
    BASELINE_WINDOW,
    CLIENT_INDEX,
    FIRST_REPLICA_INDEX,
    IDLE_WINDOW,
    RELAY_KILL_WINDOW,
    RELAY_PAUSE_WINDOW,
    STEADY_WINDOW,
    VOTER_COUNT,
    Case,
)

Record = dict[str, Any]
Window = tuple[float, float]


def compute_quantile(values: list[float], fraction: float) -> float | None:
    return round(sorted(values)[int(fraction * (len(values) - 1))], 2) if values else None


def select_samples(record: Record, window: Window) -> list[list[Any]]:
    return [sample for sample in record["samples"] if window[0] <= sample[0] <= window[1]]


def summarize_durations(replicas: list[Record], field: str) -> Record:
    durations = [record[field] - record["start_time"] for record in replicas if field in record]
    quantiles = [compute_quantile(durations, fraction) for fraction in (0, 0.5, 0.88, 1)]
    return {"min_p50_p88_max": quantiles, "missing_count": len(replicas) - len(durations)}


def summarize_voter(record: Record, window: Window) -> Record:
    samples = select_samples(record, window)
    seconds, sent_bytes, cpu_seconds = (samples[-1][i] - samples[0][i] for i in range(3))
    return {
        "role": samples[-1][5],
        "sent_mb_per_second": round(sent_bytes / seconds / 1e6, 2),
        "control_cores": round(max(cpu_seconds, 0) / seconds, 3),
        "max_connections": max(sample[3] for sample in samples),
    }


def compute_p99_ms(client: Record, window: Window, address: str | None) -> float | None:
    samples = select_samples(client, window)
    return compute_quantile([s[2] for s in samples if s[1] == address and s[2] is not None], 0.99)


def summarize_lag(replicas: list[Record], window: Window) -> Record:
    """The age of the last probe write is less its minimum, which removes the clocks' offset."""
    lags, ages = [], []
    for record in replicas:
        min_age = min((sample[2] for sample in record["samples"]), default=0)
        lags += [sample[1] for sample in select_samples(record, window)]
        ages += [sample[2] - min_age for sample in select_samples(record, window)]
    return {
        "lag_ms_p99_max": [compute_quantile(lags, fraction) for fraction in (0.99, 1)],
        "write_age_ms_p99_max": [compute_quantile(ages, fraction) for fraction in (0.99, 1)],
    }


def summarize_relay_fault(replicas: list[Record], field: str, window: Window) -> Record:
    # The clocks differ a little.
    start_time, end_time = window[0] - 0.2, window[1] - 0.2
    relays = {record["address"] for record in replicas if field in record}
    children, moved = set(), set()
    for record in replicas:
        upstreams = record.get("upstreams", [[0, None]])
        if [address for time, address in upstreams if time < start_time][-1] in relays:
            children.add(record["address"])
        if any(start_time <= time < end_time for time, _ in upstreams):
            moved.add(record["address"])
    others = [record for record in replicas if field not in record]
    counts = {
        "relays": len(relays),
        "children": len(children),
        "others_moved": len(moved - children),
    }
    return counts | summarize_lag(others, (start_time, end_time))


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

    def locate_stage(field: str) -> Window:
        end_times = (record.get(field, case.get_sync_end_time()) for record in joiners)
        return case.get_join_time(), max(end_times)

    baseline = (case.start_time + BASELINE_WINDOW[0], case.start_time + BASELINE_WINDOW[1])
    windows = [baseline, locate_stage("serve_time"), locate_stage("complete_time")]
    load_window = (baseline[0], case.get_load_end_time())
    leadership_counts = {s[4] for voter in voters for s in select_samples(voter, load_window)}
    addresses = sorted({sample[1] for sample in client["samples"]} - {None})
    summary = {
        "case": case.label,
        "joiners": len(joiners),
        "killed": sum("kill_time" in record for record in records.values()),
        "serve_seconds": summarize_durations(joiners, "serve_time"),
        "complete_seconds": summarize_durations(joiners, "complete_time"),
        "refused_reads": sum(len(record.get("errors", [])) for record in joiners),
        "repeated_syncs": sum(record["sync_count"] > 1 for record in joiners),
        "origin_losses": sum(record["origin_loss_count"] for record in joiners),
        "elections": len(leadership_counts - {0}) - 1,
        "failed_probe_writes": sum(sample[1:] == [None, None] for sample in client["samples"]),
        "load": client.get("load"),
        "p99_ms_before_first_stage_both_stages": {
            f"search {address}" if address else "write": [
                compute_p99_ms(client, window, address) for window in windows
            ]
            for address in [None, *addresses]
        },
        "voters_in_sync": [summarize_voter(voter, windows[2]) for voter in voters],
        "lag_in_sync": summarize_lag(joiners, (windows[2][0], min(windows[2][1], load_window[1]))),
    }
    if case.name == "serving":
        kill_window, pause_window = map(case.locate_window, (RELAY_KILL_WINDOW, RELAY_PAUSE_WINDOW))
        survivors = [record for record in joiners if "relay_kill_time" not in record]
        summary |= {
            "steady": summarize_lag(joiners, case.locate_window(STEADY_WINDOW)),
            "relay_kill": summarize_relay_fault(joiners, "relay_kill_time", kill_window),
            "relay_pause": summarize_relay_fault(survivors, "relay_pause_time", pause_window),
            "voters_idle": [summarize_voter(v, case.locate_window(IDLE_WINDOW)) for v in voters],
        }
    return summary
