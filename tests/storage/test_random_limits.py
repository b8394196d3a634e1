"""Three voters and a replica, with default limits in small cgroups, under a seeded random load.

It runs only if VECGRAFT_LIMIT_TEST_SECONDS is set. At 0 it ends soon after the first refusal. A
longer run also gives each node a small file system, which needs loop devices.
VECGRAFT_LIMIT_TEST_SEED chooses the load. With `-s` it prints the memory peaks.
"""

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from limit_load import MIB, LimitLoad
from memory_cgroups import create_cgroups, join_cgroup

from harness import Cluster, Node, wait_for_convergence, wait_until

CGROUP_BYTES = 1024 * MIB
DISK_BYTES = 1400 * MIB
MIN_SECONDS = float(os.environ.get("VECGRAFT_LIMIT_TEST_SECONDS", 0))
SEED = int(os.environ.get("VECGRAFT_LIMIT_TEST_SEED", 1))
MIN_ACTION_COUNT = 25
RECOVERY_TIMEOUT_S = 120


@pytest.fixture
def cgroups() -> Iterator[list[Path]]:
    with create_cgroups(4, CGROUP_BYTES) as paths:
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
        yield [stack.enter_context(mount_small_disk(p)) if MIN_SECONDS else p for p in paths]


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


@pytest.mark.skipif("VECGRAFT_LIMIT_TEST_SECONDS" not in os.environ, reason="it takes minutes")
@pytest.mark.timeout(900 + MIN_SECONDS)
@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_survive_a_random_load_at_the_limits(
    cgroups: list[Path], disks: list[Path], cluster: Cluster, vector_storage: str
) -> None:
    nodes = [cluster.create_node(vector_storage=vector_storage, data_dir=d / "data") for d in disks]
    for node, cgroup in zip(nodes, cgroups, strict=True):
        join_cgroup(node, cgroup)
    voters = cluster.start_group(nodes[:3])
    nodes[3].start(replica_of=",".join(voter.address for voter in voters))
    load, deadline, action_count = LimitLoad(SEED), time.monotonic() + MIN_SECONDS, 0
    load.send_commands(voters[0], load.create_indexes())
    while (
        action_count < MIN_ACTION_COUNT or not load.has_met_limit() or time.monotonic() < deadline
    ):
        action_count += 1
        action = load.choose_action()
        primary = cluster.wait_for_primary(voters, RECOVERY_TIMEOUT_S)
        load.send_commands(primary, action())
        if action_count % 5 == 0:
            load.send_commands(load.random.choice(nodes), load.read_deep_pages())
        assert all(node.is_running() for node in nodes), f"an exit after {action.__name__}"
        peak_mibs = [node.read_memory_bytes("VmHWM") // MIB for node in nodes]
        print(f"{action_count} {action.__name__}: {peak_mibs=}", flush=True)
        if action_count % 20 == 0:
            restart_node(load, nodes)
    print(load.reply_counts)

    for command in [("FLUSHALL",), ("HSET", "probe", "value", 1)]:

        def is_command_accepted(command: tuple[object, ...] = command) -> bool:
            return is_accepted(cluster.wait_for_primary(voters), *command)

        wait_until(is_command_accepted, f"an accepted {command[0]}", RECOVERY_TIMEOUT_S)
    wait_for_convergence(nodes, RECOVERY_TIMEOUT_S)
    assert [node.execute("DBSIZE") for node in nodes] == [1] * 4
