"""Nodes at their memory limit, and the space that deletes give back."""

import os
import random
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from memory_cgroups import join_cgroup
from vector_load import create_index, delete_keys, write_vectors

from harness import Cluster, Node, kill_nodes, skip_test, wait_for_convergence, wait_until
from harness.search import execute_commands

MIB = 1 << 20


def fill_node(node: Node, prefix: str) -> list[str]:
    keys = write_vectors(node, prefix, 1_000_000)
    assert len(keys) < 1_000_000, "no write was refused"
    return keys


def get_used_bytes(node: Node) -> int:
    return int(node.get_info("memory")["used_memory"])


@pytest.mark.parametrize("algorithm", ["FLAT", "HNSW"])
def test_give_the_memory_of_an_emptied_index_to_another(cluster: Cluster, algorithm: str) -> None:
    primary = cluster.start_primary(max_memory="48mb")
    replica = cluster.start_replica(primary, vector_storage="disk").wait_until_serving()
    create_index(primary, "old", algorithm)
    create_index(primary, "new")
    keys = fill_node(primary, "old")
    primary.execute("SAVE")
    kept_vector = primary.execute("HGET", keys[-1], "v")
    delete_keys(primary, keys[:-1])
    wait_until(lambda: get_used_bytes(primary) < 8 * MIB, "released vectors")
    assert len(fill_node(primary, "new")) > len(keys) * 3 // 4

    # Neither a redo, a checkpoint nor a sync may bring the released vectors back into memory.
    for _ in range(2):
        primary.restart()
        cluster.wait_for_primary().execute("SAVE")
        assert get_used_bytes(primary) < 60 * MIB
    new_replica = cluster.start_replica(primary, max_memory="56mb").wait_until_serving()
    new_replica.wait_for_all_vectors()
    assert get_used_bytes(new_replica) < 60 * MIB
    wait_for_convergence([primary, replica, new_replica])
    for node in (primary, replica, new_replica):
        assert node.execute("HGET", keys[-1], "v") == kept_vector


def test_answer_exactly_while_slots_are_cleared_and_refilled(
    cluster: Cluster, primary: Node
) -> None:
    create_index(primary, "items", "HNSW")
    kept_keys = write_vectors(primary, "items:kept", 200)
    vectors = {key.encode(): primary.execute("HGET", key, "v") for key in kept_keys}
    rebuilt = cluster.start_replica(primary, failpoints="renumber").wait_until_serving()
    replicas = []
    for round_index, storage in enumerate(["memory", "disk", "memory"]):
        keys = write_vectors(primary, f"items:{round_index}", 4000)
        # Its snapshot is copied while the slots are freed and cleared.
        replicas.append(cluster.start_replica(primary, vector_storage=storage))
        delete_keys(primary, keys)
        wait_until(lambda: get_used_bytes(primary) < 6 * MIB, "released vectors")
        for node in [primary, rebuilt, *replicas]:
            node.wait_until_serving(primary.get_position())
            for key, vector in list(vectors.items())[::20]:
                query = ("*=>[KNN 1 @v $q]", "PARAMS", 2, "q", vector, "RETURN", 1, "v")
                _, hit_key, fields = node.execute("FT.SEARCH", "items", *query)
                assert (hit_key, fields[1]) == (key, vector)
    wait_for_convergence([primary, *replicas])
    assert all(replica.get_info()["last_sync_mode"] == "graph" for replica in replicas)


def test_return_the_pages_of_deleted_vectors_to_the_kernel(primary: Node) -> None:
    create_index(primary, "items")
    keys = write_vectors(primary, "items", 60_000)
    full_bytes = primary.read_memory_bytes("VmRSS")
    delete_keys(primary, keys)
    wait_until(lambda: primary.read_memory_bytes("VmRSS") < full_bytes - 150 * MIB, "free pages")


def test_refill_scattered_free_slots_also_after_a_restart(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_memory="48mb")
    create_index(primary, "items")
    keys = fill_node(primary, "items")
    delete_keys(primary, keys[::2])
    primary.execute("SAVE")
    # A restart can shrink the keyspace, which alone must not bring the store below its limit.
    primary.restart(max_memory="44mb")
    assert len(fill_node(cluster.wait_for_primary(), "items:more")) > len(keys) // 3


def test_stop_a_replica_over_its_limit_and_sync_again_once_the_data_fit(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary, max_memory="16mb").wait_until_serving()
    create_index(primary, "items")
    keys = write_vectors(primary, "items", 30_000)
    wait_until(lambda: "--max-memory" in replica.get_info().get("detail", ""), "a stopped replica")
    assert replica.get_info()["state"] == "syncing"

    delete_keys(primary, keys[100:])
    replica.wait_until_serving(primary.get_position())
    wait_for_convergence([primary, replica])


def test_keep_followers_with_the_limit_of_a_full_primary(cluster: Cluster) -> None:
    voters = [cluster.create_node(max_memory="48mb", shards=count) for count in (1, 4, 32)]
    primary = cluster.start_group(voters)[0]
    create_index(primary, "items")
    keys = fill_node(primary, "items")
    wait_for_convergence(voters)
    for voter in voters:
        voter.kill()
        assert "--max-memory" not in voter.read_log()
    # With a limit far below the data, deletes must still work.
    for voter in voters:
        voter.start(max_memory="1mb")
    delete_keys(cluster.wait_for_primary(), keys)
    wait_for_convergence(voters)


def test_keep_equal_voters_after_one_write_far_beyond_their_limit(cluster: Cluster) -> None:
    voters = cluster.start_voters(max_memory="8mb")
    replica = cluster.start_replica(*voters, max_memory="8mb").wait_until_serving()
    nodes = [*voters, replica]
    voters[0].execute("HSET", "large", "field", bytes(2 * MIB))
    wait_for_convergence(nodes)
    value = bytes(range(256)) * (48 * MIB // 256)
    voters[0].execute("HSET", "large", "field", value)
    for restarts in (False, True):
        if restarts:
            kill_nodes(voters)
            for voter in voters:
                voter.start()
        primary = cluster.wait_for_primary()
        wait_for_convergence(nodes)
        wait_until(
            lambda: sum("--max-memory" in node.get_info().get("detail", "") for node in nodes) == 3,
            "followers and a replica that report their memory use",
        )
        assert all(node.execute("HGET", "large", "field") == value for node in nodes)
    assert primary.execute("DEL", "large") == 1
    wait_for_accepted_write(primary)
    assert not any("no longer serving" in voter.read_log() for voter in voters)


def wait_for_accepted_write(primary: Node) -> None:
    wait_until(lambda: write_vectors(primary, "accepted", 1), "an accepted write")


def start_voters_under_primary(cluster: Cluster, *voter_flags: dict[str, object]) -> list[Node]:
    """Makes the first voter the primary."""
    voters = [cluster.create_node(**flags) for flags in voter_flags]
    primary = cluster.start_group(voters)[0]
    wait_until(lambda: all(node.get_info()["voter_state"] == "voting" for node in voters), "votes")
    if primary is not voters[0]:
        primary.execute("FAILOVER", "TO", "127.0.0.1", voters[0].port)
    create_index(cluster.wait_for_primary(voters[:1]), "items")
    return voters


def test_refuse_writes_that_only_the_primary_in_disk_mode_could_hold(cluster: Cluster) -> None:
    modes = ["disk", "memory", "memory"]
    flags: list[dict[str, object]] = [{"max_memory": "32mb", "vector_storage": m} for m in modes]
    voters = start_voters_under_primary(cluster, *flags)
    keys = fill_node(voters[0], "items")
    with pytest.raises(redis.OutOfMemoryError, match="voter"):
        voters[0].execute("HSET", "new", "field", "value")
    wait_for_convergence(voters)
    assert [voter.execute("DBSIZE") for voter in voters] == [len(keys)] * 3
    delete_keys(voters[0], keys)
    wait_for_accepted_write(voters[0])
    assert not any("no longer serving" in voter.read_log() for voter in voters)


@pytest.mark.parametrize("prefix", ["items", "payload"])
def test_accept_writes_after_scattered_deletes_on_followers_over_their_limit(
    cluster: Cluster, prefix: str
) -> None:
    voters = start_voters_under_primary(cluster, {}, {"max_memory": "16mb"}, {"max_memory": "16mb"})
    keys = fill_node(voters[0], prefix)
    delete_keys(voters[0], [key for index, key in enumerate(keys) if index % 5])
    wait_until(lambda: write_vectors(voters[0], f"{prefix}:probe", 1), "an accepted write")
    assert len(write_vectors(voters[0], f"{prefix}:new", 1000)) == 1000
    wait_for_convergence(voters)


def test_stop_a_follower_over_its_limit_if_the_others_are_a_quorum(cluster: Cluster) -> None:
    voters = start_voters_under_primary(cluster, {}, {}, {"max_memory": "16mb"})
    keys = write_vectors(voters[0], "items", 30_000)
    assert len(keys) == 30_000
    wait_until(lambda: voters[2].get_info()["state"] == "syncing", "a stopped follower")
    delete_keys(voters[0], keys[100:])
    wait_for_convergence(voters)


@pytest.fixture
def small_cgroup() -> Iterator[Path]:
    """A cgroup of 512 MiB below this process's own. It needs version 1 and the right to write."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own_paths = [line.split(":")[2] for line in lines if line.split(":")[1] == "memory"]
    if not own_paths or not os.access(f"/sys/fs/cgroup/memory{own_paths[0]}", os.W_OK):
        skip_test("no writable cgroup v1 memory controller")
    cgroup = Path(f"/sys/fs/cgroup/memory{own_paths[0]}/vecgraft-test-{os.getpid()}")
    cgroup.mkdir()
    (cgroup / "memory.limit_in_bytes").write_text(str(512 * MIB))
    yield cgroup
    cgroup.rmdir()


@pytest.mark.parametrize("max_memory", [None, "1gb"])
def test_refuse_writes_before_the_cgroup_limit(
    small_cgroup: Path, cluster: Cluster, max_memory: str | None
) -> None:
    node = cluster.create_node(max_memory=max_memory)
    node.command_prefix = ["sh", "-c", f'echo $$ > {small_cgroup}/cgroup.procs; exec "$@"', "sh"]
    node.start()
    create_index(cluster.wait_for_primary(), "items")
    keys = fill_node(node, "items")
    assert len(keys) > 30_000
    if max_memory is None:
        node.restart().wait_until_serving()
    assert node.execute("DBSIZE") == len(keys)


def test_refill_free_slots_while_the_process_is_short_of_memory(
    small_cgroup: Path, cluster: Cluster
) -> None:
    node = join_cgroup(cluster.create_node(max_memory="1gb"), small_cgroup).start()
    create_index(cluster.wait_for_primary(), "items")
    keys = fill_node(node, "items")
    delete_keys(node, keys[::2])
    refilled_keys: list[str] = []

    def is_refilled() -> bool:
        refilled_keys.extend(write_vectors(node, f"items:new{len(refilled_keys)}", 1000))
        return len(refilled_keys) > len(keys) // 4

    wait_until(is_refilled, "writes to half of the free slots")


@pytest.mark.parametrize(("index_count", "tag_count", "tag_bytes"), [(6, 4, 500), (1, 1, 5000)])
def test_return_the_heap_pages_of_scattered_documents_and_terms(
    primary: Node, index_count: int, tag_count: int, tag_bytes: int
) -> None:
    for number in range(index_count):
        primary.execute("FT.CREATE", number, "SCHEMA", "tags", "TAG")
    generator, key_count = (
        random.Random(1),
        240 * MIB // ((1 + index_count) * tag_count * tag_bytes),
    )
    keys = [str(number) for number in range(key_count)]
    values = (
        generator.randbytes(tag_count * tag_bytes // 2).hex(",", tag_bytes // 2) for _ in keys
    )
    execute_commands(primary, (("HSET", key, "tags", next(values)) for key in keys))
    used_bytes, resident_bytes = get_used_bytes(primary), primary.read_memory_bytes("RssAnon")
    delete_keys(primary, generator.sample(keys, key_count * 7 // 8))
    max_bytes = resident_bytes - used_bytes * 2 // 5
    wait_until(lambda: primary.read_memory_bytes("RssAnon") < max_bytes, "returned pages")
