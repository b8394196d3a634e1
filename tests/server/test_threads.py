"""The threads of a running node have the names, priorities and counts of the table of roles."""

import contextlib
import os
import platform
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.search import execute_commands

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
ROLES = re.findall(
    r'Role\("([\w-]+)", (\w+), (?:Fixed\((\d+)\))?',
    (REPOSITORY_DIRECTORY / "crates/threads/src/roles.rs").read_text(),
)
PRIORITY_BY_NAME = {name: priority for name, priority, _ in ROLES}
MAIN_THREAD_NAME = "main"
# Older kernels ignore a requested time slice, and some builds do not report it.
HAS_TIME_SLICES = (
    tuple(map(int, re.findall(r"\d+", platform.release())[:2])) >= (6, 12)
    and Path("/proc/self/sched").exists()
)


@dataclass(frozen=True)
class Thread:
    name: str
    niceness: int
    has_short_time_slice: bool

    def matches_role(self, core_count: int) -> bool:
        normal_niceness = os.nice(0)
        background_niceness = min(normal_niceness + (10 if core_count < 8 else 5), 19)
        priority = (
            "Normal" if self.name == MAIN_THREAD_NAME else PRIORITY_BY_NAME.get(self.name, "")
        )
        expected = {
            "Commit": [(normal_niceness, HAS_TIME_SLICES)],
            "Normal": [(normal_niceness, False)],
            "Background": [(background_niceness, HAS_TIME_SLICES)],
            "Inherited": [(normal_niceness, False), (background_niceness, False)],
        }
        return (self.niceness, self.has_short_time_slice) in expected.get(priority, [])


def list_threads(node: Node) -> list[Thread]:
    assert node.process
    threads = []
    for directory in Path(f"/proc/{node.process.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            head, _, tail = (directory / "stat").read_text().rpartition(")")
            is_main_thread = directory.name == str(node.process.pid)
            name = MAIN_THREAD_NAME if is_main_thread else head.partition("(")[2]
            scheduling = (directory / "sched").read_text() if HAS_TIME_SLICES else ""
            has_short_time_slice = bool(re.search(r"se\.slice\s+:\s+100000\n", scheduling))
            threads.append(Thread(name, int(tail.split()[16]), has_short_time_slice))
    return threads


def wait_for_roles(node: Node, *required_names: str) -> Counter[str]:
    """Returns the thread counts. It polls, because a new thread sets its own name and priority."""

    def count_matching_threads() -> Counter[str] | None:
        threads = list_threads(node)
        counts = Counter(thread.name for thread in threads)
        mismatches = {thread for thread in threads if not thread.matches_role(counts["worker"])}
        missing_names = set(required_names) - set(counts)
        print(f"{mismatches=} {missing_names=}")
        return None if mismatches or missing_names else counts

    return wait_until(count_matching_threads, f"the threads of {node.address} to match their roles")


def test_document_every_role_with_its_priority() -> None:
    page = (REPOSITORY_DIRECTORY / "docs/architecture.md").read_text()
    rows = re.findall(r"^\| (\w+) \|(.*)", page.partition("## Threads")[2].split("\n## ")[0], re.M)
    documented = {name: row[0] for row in rows for name in re.findall(r"`([\w-]+)`", row[1])}
    assert documented == PRIORITY_BY_NAME
    assert max(map(len, PRIORITY_BY_NAME)) <= 15, "Linux truncates thread names"


def test_run_an_idle_node_with_the_threads_of_the_table(primary: Node) -> None:
    expected_counts = {name: int(count) for name, _, count in ROLES if count}
    del expected_counts["spawner"], expected_counts["redo-reader"]
    # Only an import, an export or a backup repository needs these.
    del expected_counts["batch-reader"], expected_counts["backup"]
    # A runtime's blocking threads have the name of its workers.
    runtime_names = {"consensus", "replication"}
    counts = wait_for_roles(primary, *expected_counts, "worker", "lookahead", "client")
    for name, count in expected_counts.items():
        assert counts[name] >= count if name in runtime_names else counts[name] == count, name
    assert counts["client"] == primary.flags["threads"]


def test_lower_only_the_priority_of_chunk_connections_during_a_sync(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    schema = "v VECTOR HNSW 6 TYPE FLOAT32 DIM 1024 DISTANCE_METRIC L2"
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA {schema}".split())
    vectors = np.random.default_rng(1).standard_normal((3000, 1024), dtype=np.float32)
    commands = [("HSET", f"d:{key}", "v", vector.tobytes()) for key, vector in enumerate(vectors)]
    execute_commands(primary, commands[:-1])

    proxy.bytes_per_second = 1 << 20
    replica = cluster.start_replica(proxy, vector_storage="disk")
    wait_for_roles(replica, "transfer-fetch")
    wait_for_roles(primary, "transfer-donor", "transfer-serve", "transfer-export")

    proxy.bytes_per_second = None
    replica.wait_until_serving()
    execute_commands(primary, commands[-1:])
    wait_for_convergence([primary, replica])
    wait_for_roles(replica, "vector-flusher")
