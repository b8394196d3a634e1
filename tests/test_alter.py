"""`FT.ALTER` changes an index in place, on every node."""

import numpy as np
import pytest
from redis import ResponseError
from redis.commands.search.field import NumericField, TagField, TextField

from harness import encode_vector, wait_for_convergence, wait_until
from harness.search import execute_commands, get_vector_info, wait_for_background_work

DOCUMENT_COUNT = 6000
DIMENSION = 32
VECTOR_FIELD = f"v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"


def load_documents(primary, document_count=DOCUMENT_COUNT):
    """Every fifth document has no vector."""
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA title TEXT {VECTOR_FIELD}".split())
    vectors = np.random.default_rng(1).random((document_count, 4)).repeat(DIMENSION // 4, axis=1)
    execute_commands(
        primary,
        (
            (
                *("HSET", f"d:{number}", "title", "old", "color", f"c{number % 3}"),
                *("price", number, "note", "new"),
                *(("v", encode_vector(vectors[number])) if number % 5 else ()),
            )
            for number in range(document_count)
        ),
    )


def count_matches(node, query):
    return node.execute("FT.SEARCH", "i", query, "LIMIT", 0, 0)[0]


def wait_for_backfill(node):
    wait_until(lambda: int(node.connect().ft("i").info()["indexing"]) == 0, "indexing 0")


def test_add_filter_fields_without_changing_the_graph(cluster, primary):
    load_documents(primary)
    primary.execute("HSET", "d:0", "price", "unknown")
    primary.execute("EXPIRE", "d:1", 1000)
    follower = cluster.start_replica(primary, shards=7).wait_until_serving()
    wait_for_background_work(primary)
    vector_digest = primary.get_digest()[1][16:32]

    fields = [TagField("color"), NumericField("price", as_name="cost"), TextField("note")]
    router = cluster.start_router(primary)
    router.connect().ft("i").alter_schema_add(fields)
    primary.execute("HSET", "d:3", "color", "changed")
    joiner = cluster.start_replica(primary, shards=24)
    assert count_matches(primary, "old") == DOCUMENT_COUNT
    wait_for_backfill(primary)
    primary.execute("SAVE")

    assert primary.get_digest()[1][16:32] == vector_digest
    assert get_vector_info(primary)["slot_count"] == DOCUMENT_COUNT * 4 // 5
    cluster.wait_for_primary([primary.restart(shards=3)])
    for node in [primary, follower, joiner]:
        node.wait_until_serving(primary.get_position())
        assert count_matches(node, "@color:{c0}") == DOCUMENT_COUNT // 3 - 1
        assert count_matches(node, "@color:{changed}") == 1
        assert count_matches(node, "@cost:[0 99]") == 99
        assert count_matches(node, "new") == count_matches(node, "*") == DOCUMENT_COUNT
        assert node.execute("FT.SEARCH", "i", "ismissing(@cost)", "NOCONTENT") == [1, b"d:0"]
        knn = ("@cost:[10 12]=>[KNN 5 @v $q]", "PARAMS", 2, "q", encode_vector([0] * DIMENSION))
        assert sorted(node.execute("FT.SEARCH", "i", *knn, "NOCONTENT")[1:]) == [b"d:11", b"d:12"]
    assert count_matches(router, "@color:{changed}") == 1
    with pytest.raises(ResponseError, match="expected a number"):
        primary.execute("HSET", "d:2", "price", "cheap")


def test_finish_the_backfill_after_a_failover(cluster):
    primary, *followers = cluster.start_voters()
    primary.execute("FT.CREATE", "i", "SCHEMA", "title", "TEXT")
    execute_commands(primary, (("HSET", number, "n", number) for number in range(60_000)))

    primary.execute("FT.ALTER", "i", "SCHEMA", "ADD", "n", "NUMERIC")
    primary.kill()

    wait_for_backfill(cluster.wait_for_primary(followers))
    wait_for_convergence(followers)
    assert [count_matches(node, "@n>=100") for node in followers] == [59_900] * 2


def test_index_a_value_that_a_dropped_index_held_as_a_vector(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "title", "TEXT")
    vector_field = "code VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "old", "SCHEMA", *vector_field.split())
    primary.execute("HSET", "key", "code", "abcd")
    with pytest.raises(ResponseError, match="both a VECTOR and another type"):
        primary.execute("FT.ALTER", "i", "SCHEMA", "ADD", "code", "TAG")

    primary.execute("FT.DROPINDEX", "old")
    primary.execute("FT.ALTER", "i", "SCHEMA", "ADD", "code", "TAG")

    assert count_matches(primary, "@code:{abcd}") == 1


def test_change_the_target_recall(cluster, primary):
    load_documents(primary, 12_000)
    replica = cluster.start_replica(primary, shards=7).wait_until_serving()
    default_effort = wait_until(lambda: get_vector_info(replica)["search_effort"], "calibration")

    primary.execute("FT.ALTER", "i", "SCHEMA", "SET", "v", "TARGET_RECALL", 1)
    replica.wait_until_serving(primary.get_position())
    assert get_vector_info(replica)["search_effort"] is None

    primary.execute("FT.ALTER", "i", "SCHEMA", "SET", "v", "TARGET_RECALL", 0.8)
    wait_until(
        lambda: (get_vector_info(replica)["search_effort"] or default_effort) < default_effort,
        "a lower effort",
    )
    assert b"0.8" in replica.connect().ft("i").info()["attributes"][1]


def test_refuse_invalid_changes(primary):
    load_documents(primary, 1)
    position = primary.get_position()
    for arguments, expected_message in [
        ("other SCHEMA ADD a TAG", "Unknown Index name"),
        ("i SCHEMA ADD a TAG title TEXT", "Duplicate field"),
        (f"i SCHEMA ADD w{VECTOR_FIELD}", "create another index"),
        ("i SCHEMA ADD a GEO", "GEO is not supported"),
        ("i SCHEMA ADD", "missing field name"),
        ("i SKIPINITIALSCAN SCHEMA ADD a TAG", "SKIPINITIALSCAN is not supported"),
        ("i SCHEMA SET title TARGET_RECALL 0.9", "no VECTOR field 'title'"),
        ("i SCHEMA SET v TARGET_RECALL 2", "invalid TARGET_RECALL"),
        ("i SCHEMA SET v DIM 2", "expected TARGET_RECALL"),
    ]:
        with pytest.raises(ResponseError, match=expected_message):
            primary.execute("FT.ALTER", *arguments.split())
    assert primary.get_position() == position
