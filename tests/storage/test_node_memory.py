"""Nodes that must hold what another node has admitted."""

import random
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from memory_cgroups import create_cgroups, join_cgroup

from harness import Cluster, Node, wait_for_convergence, wait_until

MIB = 1 << 20
PROBE_BYTES = 48 * MIB


@pytest.fixture
def small_cgroup() -> Iterator[Path]:
    with create_cgroups(1, 384 * MIB) as paths:
        yield paths[0]


def write_distinct_words(primary: Node) -> None:
    """The 18 MiB of text take 480 MiB in the four indexes."""
    for name in "abcd":
        primary.execute("FT.CREATE", name, "SCHEMA", "body", "TEXT")
    primary.execute("HSET", "text", "body", random.Random(1).randbytes(8 * MIB).hex(" ", 4))


def test_stop_a_replica_before_a_record_that_would_get_it_killed(
    small_cgroup: Path, cluster: Cluster, primary: Node
) -> None:
    replica = join_cgroup(cluster.create_node(replica_of=primary.address), small_cgroup)
    replica.start().wait_for_all_vectors()
    write_distinct_words(primary)
    wait_until(lambda: "--max-memory" in replica.get_info().get("detail", ""), "a stopped replica")
    primary.execute("DEL", "text")
    replica.wait_until_serving(primary.get_position())


def test_refuse_a_write_that_only_the_process_of_a_follower_cannot_hold(
    small_cgroup: Path, cluster: Cluster
) -> None:
    voters = [cluster.create_node(max_memory="2gb") for _ in range(3)]
    join_cgroup(voters[2], small_cgroup)
    primary = cluster.start_group(voters)[0]
    if primary is voters[2]:
        wait_until(lambda: voters[0].get_info()["voter_state"] == "voting", "a successor")
        primary.execute("FAILOVER", "TO", "127.0.0.1", voters[0].port)
        primary = cluster.wait_for_primary(voters[:1])

    def is_follower_reported() -> bool:
        """The follower survives this write, but has no room for its estimated peak."""
        try:
            primary.execute("HSET", "probe", "field", bytes(PROBE_BYTES))
        except redis.OutOfMemoryError:
            return True
        primary.execute("DEL", "probe")
        wait_for_convergence(voters)
        return False

    wait_until(is_follower_reported, "a refused write")
    with pytest.raises(redis.OutOfMemoryError):
        write_distinct_words(primary)
    wait_for_convergence(voters)


@pytest.mark.parametrize("has_checkpoint", [True, False])
def test_keep_running_and_keep_files_that_do_not_fit_the_process(
    small_cgroup: Path, cluster: Cluster, has_checkpoint: bool
) -> None:
    """Without a checkpoint, four indexes make a short log too large."""
    node = cluster.start_primary(vector_storage="disk")
    key_count = 100
    if not has_checkpoint:
        for name in "abcd":
            node.execute("FT.CREATE", name, "SCHEMA", "body", "TEXT")
    for number in range(key_count):
        words = random.Random(number).randbytes(80_000).hex(" ", 4)
        node.execute("HSET", number, "body", b"x" * (4 * MIB) if has_checkpoint else words)
    if has_checkpoint:
        node.execute("SAVE")
    node.kill()
    join_cgroup(node, small_cgroup).start(vector_storage="memory")
    wait_until(lambda: "bytes of memory" in node.get_info().get("detail", ""), "the sizes")
    node.kill()
    node.command_prefix = []
    assert node.start().wait_until_serving().execute("DBSIZE") == key_count


def test_keep_running_with_a_checkpoint_whose_indexes_do_not_fit_the_process(
    small_cgroup: Path, cluster: Cluster
) -> None:
    """The data take 343 MiB, which only the rest of the process makes too much."""
    node = cluster.start_primary()
    node.execute("FT.CREATE", "index", "SCHEMA", "body", "TEXT")
    for number in range(61):
        words = random.Random(number).randbytes(300_000).hex(" ", 4)
        node.execute("HSET", number, "body", words)
    node.execute("SAVE")
    node.kill()
    join_cgroup(node, small_cgroup).start()
    wait_until(lambda: "bytes of memory" in node.get_info().get("detail", ""), "the sizes")
    node.kill()
    node.command_prefix = []
    assert node.start().wait_until_serving().execute("DBSIZE") == 61


def test_rejoin_with_an_empty_disk_under_the_limit_of_a_full_primary(cluster: Cluster) -> None:
    voters = cluster.start_voters(max_memory="8mb")
    voters[0].execute("HSET", "large", "field", bytes(24 * MIB))
    wait_for_convergence(voters)
    voters[1].kill()
    shutil.rmtree(voters[1].data_directory)
    voters[1].start()
    wait_until(lambda: voters[1].get_info()["voter_state"] == "voting", "a voting node")
    wait_for_convergence(voters)


def test_name_the_memory_limit_in_the_detail_while_writes_are_refused(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_memory="8mb")
    primary.execute("HSET", "large", "field", bytes(9 * MIB))
    with pytest.raises(redis.OutOfMemoryError):
        primary.execute("HSET", "small", "field", 1)
    assert "memory limit" in primary.get_info()["detail"]
    primary.execute("DEL", "large")
    wait_until(lambda: "detail" not in primary.get_info(), "no detail")


def test_give_a_detail_while_a_snapshot_is_received(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("HSET", random.Random(1).randbytes(8 * MIB), "field", "value")
    proxy.bytes_per_second = MIB // 8
    replica = cluster.start_replica(proxy)
    wait_until(lambda: replica.get_info().get("detail") == "receiving a snapshot", "a detail")
