"""Reads that overlap writes: each reflects one position, and none delays the writes."""

import threading
import time

import numpy as np
import pytest

from harness import encode_vector
from harness.background import repeat_in_background
from harness.search import execute_commands

DIMENSION = 64


def create_flat_index(node, name, vectors):
    vector_field = f"v VECTOR FLAT 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    node.execute(*f"FT.CREATE {name} PREFIX 1 {name}: SCHEMA n NUMERIC {vector_field}".split())
    execute_commands(
        node,
        (("HSET", f"{name}:{row}", "v", vector.tobytes()) for row, vector in enumerate(vectors)),
    )


def generate_vectors(row_count):
    return np.random.default_rng(1).standard_normal((row_count, DIMENSION), dtype="f4")


def build_search(index_name):
    query_vector = encode_vector([0] * DIMENSION)
    return (
        "FT.SEARCH",
        index_name,
        "*=>[KNN 1 @v $q]",
        "NOCONTENT",
        "PARAMS",
        2,
        "q",
        query_vector,
    )


def test_search_the_index_that_an_alias_names_at_the_reported_position(primary):
    for name in "ab":
        create_flat_index(primary, name, generate_vectors(5000))
    swaps = [(primary.execute("WITHPOSITION", "FT.ALIASADD", "alias", "a")[0], "a")]
    client = primary.connect()

    def swap_alias():
        name = "ab"[len(swaps) % 2]
        position, _ = client.execute_command("WITHPOSITION", "FT.ALIASUPDATE", "alias", name)
        swaps.append((position, name))

    answers = []
    with repeat_in_background(swap_alias):
        while len(swaps) < 200:
            answers += execute_commands(primary, [("WITHPOSITION", *build_search("alias"))] * 50)
    positions = [position for position, _ in swaps]
    for position, (_, key) in answers:
        _, expected_name = swaps[np.searchsorted(positions, position, side="right") - 1]
        assert key.decode().startswith(expected_name), f"position {position}"


@pytest.mark.parametrize(
    ("slow_read", "read_count"), [(build_search("a"), 1500), (("KEYS", "none*"), 1500)]
)
def test_apply_writes_while_a_read_transaction_runs(cluster, slow_read, read_count):
    primary = cluster.start_primary()
    create_flat_index(primary, "a", generate_vectors(40_000))
    replica = cluster.start_replica(primary, shards=3).wait_until_serving(primary.get_position())
    pipeline = replica.connect().pipeline(transaction=True)
    pipeline.hget("counter", "value")
    for _ in range(read_count):
        pipeline.execute_command(*slow_read)
    pipeline.hget("counter", "value")
    has_reply, values_before_reply = threading.Event(), []

    def increment_counter():
        position, value = primary.execute("WITHPOSITION", "HINCRBY", "counter", "value", 1)
        replica.execute("WITHPOSITION", "MIN", position, "DBSIZE")
        if not has_reply.is_set():
            values_before_reply.append(value)

    primary.execute("HSET", "counter", "value", 0)
    replica.wait_until_serving(primary.get_position())
    with repeat_in_background(increment_counter):
        replies = pipeline.execute()
        has_reply.set()
    assert replies[0] == replies[-1]
    # The replica reached these writes after the transaction's position and before its reply.
    assert max(values_before_reply, default=0) - int(replies[0]) >= 30


SLOW_FILTERS = {
    "phrase": '@text:"w1 w0"',
    # Without the exclusions, the ranges would merge into one.
    "ranges": "|".join(f"(@n:[{number} 31000] -@text:w{number})" for number in range(3000)),
}


@pytest.mark.parametrize("filter_name", SLOW_FILTERS)
@pytest.mark.parametrize("knn_clause", ["", "=>[KNN 1 @v $q]"])
def test_apply_writes_while_one_segment_is_filtered(cluster, filter_name, knn_clause):
    primary = cluster.start_primary()
    schema = "text TEXT n NUMERIC v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
    primary.execute(*f"FT.CREATE a PREFIX 1 a: SCHEMA {schema}".split())
    document_count, text = (
        (20, "w0 w0 x w1 " * 200_000) if filter_name == "phrase" else (60_000, "")
    )
    fields = ("text", text, "v", encode_vector([0, 0]))
    execute_commands(primary, (("HSET", f"a:{n}", "n", n, *fields) for n in range(document_count)))
    client, write_times = primary.connect(), []

    def increment_counter():
        client.hincrby("counter", "value")
        write_times.append(time.monotonic())

    middle_write_count = 0
    with repeat_in_background(increment_counter):
        for _ in range(3):
            start_time = time.monotonic()
            primary.execute(
                *("FT.SEARCH", "a", f"({SLOW_FILTERS[filter_name]}){knn_clause}", "NOCONTENT"),
                *("PARAMS", 2, "q", encode_vector([0, 0]), "DIALECT", 2),
            )
            progress = (np.array(write_times) - start_time) / (time.monotonic() - start_time)
            middle_write_count += sum(0.3 < fraction < 0.8 for fraction in progress)
    assert middle_write_count >= 3
