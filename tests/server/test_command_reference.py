"""Statements of docs/commands.md and docs/search.md that its examples do not show.

The parser and the store have tests of their own. These check the whole path, through the socket.
"""

import time
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import redis

from harness import Cluster, Node, encode_vector, wait_for_convergence, wait_until
from harness.search import execute_commands

WORDS = ("red", "wool", "hat", "shoe", "running")
TAGS = ("Blue", "blue", "green")


def run_command(node: Node, command: str) -> Any:
    return node.execute(*command.split())


def search_keys(node: Node, index_name: str, query: str, *options: object) -> list[bytes]:
    """Returns all matching keys, in the order of the reply."""
    total, *keys = node.execute(
        "FT.SEARCH", index_name, query, "NOCONTENT", "LIMIT", 0, 10_000, *options
    )
    assert total == len(keys)
    return list(keys)


def test_change_fields_conditionally_and_by_increments(primary: Node) -> None:
    for command, expected_reply in [
        ("HSETNX k a 0.1", 1),
        ("HSETNX k a 9", 0),
        ("HINCRBYFLOAT k a 0.2", b"0.30000000000000004"),
        ("HMSET k b four", b"OK"),
        ("HSTRLEN k b", 4),
        ("HKEYS k", [b"a", b"b"]),
        ("HVALS k", [b"0.30000000000000004", b"four"]),
        ("HEXISTS k c", 0),
        ("HLEN k", 2),
        ("TYPE k", b"hash"),
        ("EXPIRE k 1000 XX", 0),
        ("EXPIRE k 1000 NX", 1),
        ("PEXPIRE k 5000 GT", 0),
        (f"EXPIREAT k {int(time.time()) + 900} LT", 1),
        ("PEXPIREAT k 4000000000600", 1),
        ("PEXPIRETIME k", 4000000000600),
        ("EXPIRETIME k", 4000000001),
        ("PERSIST k", 1),
        ("TTL k", -1),
        ("PEXPIRETIME k", -1),
        ("UNLINK k missing", 1),
        ("PTTL k", -2),
    ]:
        assert run_command(primary, command) == expected_reply, command
    with pytest.raises(redis.ResponseError, match="__position"):
        run_command(primary, "HSET k __position 1")


def test_answer_every_kind_of_query_alike_after_a_stream_a_sync_and_a_restart(
    cluster: Cluster, primary: Node
) -> None:
    streamed_replica = cluster.start_replica(primary, shards=3).wait_until_serving()
    run_command(
        primary,
        "FT.CREATE i PREFIX 1 d: SCHEMA title TEXT t TAG t AS exact TAG CASESENSITIVE n NUMERIC "
        "v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2",
    )

    def get_title(number: int) -> str:
        return f"{WORDS[number % 5]} {WORDS[number // 5 % 5]}"

    def build_write(number: int) -> list[object]:
        fields: list[object] = ["title", get_title(number), "t", TAGS[number % 3]]
        fields += ["n", number] if number % 7 else []
        return ["HSET", f"d:{number}", *fields, "v", encode_vector((number, 0))]

    execute_commands(primary, map(build_write, range(3000)))
    execute_commands(primary, (("DEL", f"d:{number}") for number in range(0, 3000, 11)))
    synced_replica = cluster.start_replica(primary, shards=9)
    predicates: dict[str, Callable[[int], bool]] = {
        "wool": lambda number: "wool" in get_title(number),
        '@title:"wool hat"': lambda number: get_title(number) == "wool hat",
        "@t:{BLUE}": lambda number: number % 3 < 2,
        "@exact:{Blue}": lambda number: number % 3 == 0,
        "ismissing(@n)": lambda number: number % 7 == 0,
        "-@n:[100 +inf]": lambda number: number < 100 or number % 7 == 0,
        "@v:[VECTOR_RANGE 2500 $q]": lambda number: number <= 50,
        "red -@v:[VECTOR_RANGE 2500 $q]": lambda number: number > 50 and "red" in get_title(number),
    }

    def check_answers(node: Node) -> None:
        node.wait_until_serving(primary.get_position())
        for query, is_match in predicates.items():
            numbers = [number for number in range(3000) if number % 11 and is_match(number)]
            keys = search_keys(node, "i", query, "PARAMS", 2, "q", encode_vector((0, 0)))
            assert sorted(keys) == sorted(b"d:%d" % number for number in numbers), query

    for node in (primary, streamed_replica, synced_replica):
        check_answers(node)
    synced_replica.execute("SAVE")
    check_answers(synced_replica.restart(shards=2))
    wait_for_convergence(cluster.nodes)


@pytest.mark.parametrize("element_type", ["FLOAT16", "BFLOAT16"])
def test_search_and_return_half_precision_vectors_on_a_synced_replica(
    cluster: Cluster, primary: Node, element_type: str
) -> None:
    vector = f"VECTOR HNSW 6 TYPE {element_type} DIM 64 DISTANCE_METRIC L2"
    run_command(primary, f"FT.CREATE i PREFIX 1 d: SCHEMA v {vector}")
    # Small integers are exact in both types.
    values = np.random.default_rng(1).integers(-8, 8, (2000, 64)).astype("<f4")
    rows = values.astype("<f2") if element_type == "FLOAT16" else values.view("<u2")[:, 1::2]
    execute_commands(
        primary, (("HSET", f"d:{n}", "v", row.tobytes()) for n, row in enumerate(rows))
    )
    replica = cluster.start_replica(primary, shards=7).wait_until_serving(primary.get_position())
    query = ["*=>[KNN 5 @v $q AS d HYBRID_POLICY ADHOC_BF]", "PARAMS", 2, "q", rows[0].tobytes()]
    _, *hits = replica.execute("FT.SEARCH", "i", *query, "RETURN", 2, "d", "v")
    distances = ((values - values[0]) ** 2).sum(axis=1)
    assert [float(fields[1]) for fields in hits[1::2]] == sorted(distances)[:5]
    for key, fields in zip(hits[::2], hits[1::2], strict=True):
        assert fields[3] == rows[int(key[2:])].tobytes()


def test_skip_existing_keys_and_drop_only_the_indexed_ones(primary: Node) -> None:
    run_command(primary, "HSET d:old n 1")
    run_command(primary, "FT.CREATE i PREFIX 1 d: SKIPINITIALSCAN SCHEMA n NUMERIC")
    run_command(primary, "HSET d:new n 2")
    assert search_keys(primary, "i", "*") == [b"d:new"]
    run_command(primary, "FT.DROPINDEX i DD")
    assert run_command(primary, "KEYS *") == [b"d:old"]


def test_continue_a_scan_on_a_node_with_another_shard_count(
    cluster: Cluster, primary: Node
) -> None:
    expected_keys = sorted(b"d:%d" % number for number in range(2000))
    execute_commands(primary, (("HSET", key, "n", 1) for key in expected_keys))
    replica = cluster.start_replica(primary, shards=13).wait_until_serving(primary.get_position())
    nodes, cursor = [primary, replica], b"0"
    keys: list[bytes] = []
    while not keys or cursor != b"0":
        cursor, page = nodes[0].execute("SCAN", cursor, "COUNT", 50)
        keys += page
        nodes.reverse()
    assert sorted(keys) == expected_keys


def test_refuse_growth_at_the_memory_limit_until_data_is_deleted(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_memory="64mb")

    def write_large_document(number: int) -> bool:
        try:
            return bool(primary.execute("HSET", f"d:{number}", "blob", bytes(1 << 20)))
        except redis.OutOfMemoryError:
            return False

    stored_count = next(number for number in range(128) if not write_large_document(number))
    assert primary.execute("DBSIZE") == stored_count > 0
    assert primary.execute("HSTRLEN", "d:0", "blob") == 1 << 20
    assert primary.execute("DEL", *(f"d:{number}" for number in range(128))) == stored_count
    wait_until(lambda: write_large_document(0), "an accepted write")


def test_exit_cleanly_on_the_shutdown_command(primary: Node) -> None:
    run_command(primary, "HSET k a 1")
    primary.connect().shutdown()
    assert primary.wait_for_exit() == 0
    assert run_command(primary.start().wait_until_serving(), "HGET k a") == b"1"
