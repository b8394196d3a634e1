"""Three voters and a replica under a seeded random load that keeps them at their limits.

The long form has default limits, 1 GiB cgroups and small file systems, which need root. It adds a
router, backups and concurrent large reads, and runs for VECGRAFT_LIMIT_TEST_SECONDS, if that is
set. VECGRAFT_LIMIT_TEST_SEED chooses the load. With `-s` both forms print the memory peaks.
"""

import contextlib
import copy
import itertools
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis
from limit_load import MIB, LimitLoad
from memory_cgroups import create_cgroups, join_cgroup

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.router import create_router

CGROUP_BYTES = 1024 * MIB
DISK_BYTES = 1400 * MIB
MIN_SECONDS = float(os.environ.get("VECGRAFT_LIMIT_TEST_SECONDS", 0))
SEED = int(os.environ.get("VECGRAFT_LIMIT_TEST_SEED", 1))
RECOVERY_TIMEOUT_S = 120
READER_COUNT = 6
SHORT_DIVISOR = 8
SHORT_ACTION_COUNT = 60
SHORT_DATA_BYTES = 64 * MIB
SHORT_CLIENT_BYTES = 32 * MIB
# From docs/memory.md: what one write may add beyond --max-memory, and the process's own share.
OVERSHOOT_BYTES = 64 * MIB
PROCESS_BYTES = 256 * MIB


@pytest.fixture
def cgroups() -> Iterator[list[Path]]:
    with create_cgroups(5, CGROUP_BYTES) as paths:
        yield paths


@contextlib.contextmanager
def mount_small_disk(directory: Path) -> Iterator[Path]:
    """The pages of a tmpfs would count toward the node's cgroup, so this is ext4."""
    directory.mkdir()
    script = (
        f'truncate -s {DISK_BYTES} "$0.image" && mkfs.ext4 -q -m 0 "$0.image" '
        '&& mount -o loop "$0.image" "$0" && rm "$0.image" && echo mounted && exec cat'
    )
    command = ["unshare", "-m", "sh", "-c", script, str(directory)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout is not None
        assert holder.stdout.readline(), "cannot mount a loop device"
        yield Path(f"/proc/{holder.pid}/root{directory}")


@pytest.fixture
def disks(tmp_path: Path) -> Iterator[list[Path]]:
    paths = [tmp_path / f"disk-{number}" for number in range(4)]
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(mount_small_disk(path)) for path in paths]


def is_accepted(node: Node, *command: object) -> bool:
    try:
        node.execute(*command)
    except redis.ResponseError:
        return False
    return True


def restart_node(load: LimitLoad, nodes: list[Node]) -> None:
    """Restarts one node once all serve, at times with an empty directory."""
    for node in nodes:
        node.wait_for_all_vectors(RECOVERY_TIMEOUT_S)
    for voter in nodes[:3]:

        def is_voting(voter: Node = voter) -> bool:
            return voter.get_info()["voter_state"] == "voting"

        wait_until(is_voting, f"{voter.address} voting", RECOVERY_TIMEOUT_S)
    node = load.random.choice(nodes)
    node.kill()
    if load.random.random() < 0.4:
        shutil.rmtree(str(node.flags["data_dir"]))
    node.start()


def start_backup(load: LimitLoad, nodes: list[Node]) -> None:
    """Replaces the repository by a new backup of one node, unless a backup is running."""
    if all(node.get_info("backup")["backup_state"] != "running" for node in nodes):
        shutil.rmtree(str(nodes[0].flags["backup_url"]), ignore_errors=True)
        load.send_commands(load.random.choice(nodes), [("BACKUP.START",)])


@contextlib.contextmanager
def read_concurrently(load: LimitLoad, nodes: list[Node]) -> Iterator[None]:
    readers = [copy.copy(load) for _ in range(READER_COUNT)]
    node = load.random.choice(nodes)
    with ThreadPoolExecutor(READER_COUNT) as pool:
        futures = [
            pool.submit(own.send_commands, node, load.read_large_results()) for own in readers
        ]
        yield
    for future in futures:
        future.result()


def run_actions(
    cluster: Cluster, nodes: list[Node], load: LimitLoad, router: Node | None = None
) -> Iterator[int]:
    """Starts the nodes, and yields after each action how many have followed the first refusal."""
    voters = cluster.start_group(nodes[:3])
    nodes[3].start(replica_of=",".join(voter.address for voter in voters))
    load.send_commands(voters[0], load.create_indexes())
    processes = nodes + ([router.start()] if router else [])
    count_at_limit = 0
    for action_count in itertools.count(1):
        action = load.choose_action()
        primary = cluster.wait_for_primary(voters, RECOVERY_TIMEOUT_S)
        if router:
            start_backup(load, nodes)
            with read_concurrently(load, processes):
                load.send_commands(load.random.choice([primary, router]), action())
        else:
            load.send_commands(primary, action())
        if action_count % 5 == 0:
            load.send_commands(load.random.choice(nodes), load.read_deep_pages())
        assert all(node.is_running() for node in processes), f"an exit after {action.__name__}"
        peak_mibs = [node.read_memory_bytes("VmHWM") // MIB for node in processes]
        count_at_limit += load.has_met_limit()
        print(f"{action_count} {action.__name__}: {peak_mibs=} {load.was_refused=}", flush=True)
        yield count_at_limit
        if action_count % 20 == 0:
            restart_node(load, nodes)


def check_recovery(cluster: Cluster, nodes: list[Node]) -> None:
    for command in [("FLUSHALL",), ("HSET", "probe", "value", 1)]:

        def is_command_accepted(command: tuple[object, ...] = command) -> bool:
            return is_accepted(cluster.wait_for_primary(nodes[:3]), *command)

        wait_until(is_command_accepted, f"an accepted {command[0]}", RECOVERY_TIMEOUT_S)
    wait_for_convergence(nodes, RECOVERY_TIMEOUT_S)
    wait_until(lambda: all(node.execute("KEYS", "*") == [b"probe"] for node in nodes), "one key")


@pytest.mark.timeout(900)
@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_stay_within_the_limits_under_a_random_load(cluster: Cluster, vector_storage: str) -> None:
    limits = {"max_memory": SHORT_DATA_BYTES, "max_client_memory": SHORT_CLIENT_BYTES}
    nodes = [cluster.create_node(vector_storage=vector_storage, **limits) for _ in range(4)]
    # Each thread keeps some memory, so the number of cores must not depend on the machine.
    cpus = sorted(os.sched_getaffinity(0))
    for node in nodes:
        node_cpus = random.sample(cpus, min(4, len(cpus)))
        node.command_prefix = ["taskset", "-c", ",".join(map(str, node_cpus))]
    # Buffers and reads have a budget each.
    max_bytes = SHORT_DATA_BYTES + OVERSHOOT_BYTES + 2 * SHORT_CLIENT_BYTES + PROCESS_BYTES
    load = LimitLoad(SEED, SHORT_DIVISOR)
    for count_at_limit in run_actions(cluster, nodes, load):
        assert max(node.read_memory_bytes("VmHWM") for node in nodes) < max_bytes
        if count_at_limit == SHORT_ACTION_COUNT:
            break
    print(load.reply_counts)
    check_recovery(cluster, nodes)


@pytest.mark.skipif(not MIN_SECONDS, reason="VECGRAFT_LIMIT_TEST_SECONDS is not set")
@pytest.mark.timeout(1800 + MIN_SECONDS)
@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_survive_a_random_load_at_the_limits(
    cgroups: list[Path], disks: list[Path], cluster: Cluster, vector_storage: str
) -> None:
    flags = {"vector_storage": vector_storage, "backup_url": cluster.directory / "repository"}
    nodes = [cluster.create_node(data_dir=disk / "data", **flags) for disk in disks]
    router = create_router(cluster, *nodes)
    for node, cgroup in zip([*nodes, router], cgroups, strict=True):
        join_cgroup(node, cgroup)
    load, deadline = LimitLoad(SEED), time.monotonic() + MIN_SECONDS
    for count_at_limit in run_actions(cluster, nodes, load, router):
        if count_at_limit > 0 and time.monotonic() > deadline:
            break
    print(load.reply_counts)
    check_recovery(cluster, nodes)
