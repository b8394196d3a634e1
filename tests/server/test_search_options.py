"""`INKEYS`, `NOINDEX`, `INDEXEMPTY`, `FT.PROFILE`, `BGSAVE`, and the `INFO` fields of clients."""

import numpy as np
import pytest
from redis import ResponseError
from redis.commands.search.query import Query

from harness import encode_vector, wait_until
from harness.search import execute_commands

VECTOR_FIELD = "v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"


def create_index(node, schema):
    node.execute("FT.CREATE", "i", "SCHEMA", *schema.split())


def search_keys(node, query, *options):
    _, *keys = node.execute("FT.SEARCH", "i", query, "NOCONTENT", *options)
    return [int(key) for key in keys]


def test_search_only_the_listed_keys(primary):
    create_index(primary, f"n NUMERIC {VECTOR_FIELD}")
    vectors = (("v", encode_vector([key, 0])) * (key % 2) for key in range(5000))
    execute_commands(primary, (("HSET", key, "n", key, *v) for key, v in enumerate(vectors)))
    keys = ("INKEYS", 6, 4001, 30, "absent", 7, 2000, 7)
    assert search_keys(primary, "*", *keys, "SORTBY", "n") == [7, 30, 2000, 4001]
    assert search_keys(primary, "-@n:[0 10]", *keys, "SORTBY", "n", "DESC") == [4001, 2000, 30]
    vector = ("PARAMS", 2, "q", encode_vector([3000, 0]))
    assert search_keys(primary, "*=>[KNN 10 @v $q]", *keys, *vector) == [4001, 7]


def test_sort_by_an_unindexed_field_and_match_nothing_in_it(primary):
    create_index(primary, "t TEXT SORTABLE UNF NOINDEX n NUMERIC NOINDEX")
    execute_commands(primary, [("HSET", 1, "t", "red", "n", 9), ("HSET", 2, "t", "blue", "n", 8)])
    for query in ["red", "@t:red", "@n:[0 10]"]:
        assert search_keys(primary, query) == []
    assert search_keys(primary, "*", "SORTBY", "t") == [2, 1]


def test_sort_with_case_only_with_unf(primary):
    create_index(primary, "t TEXT SORTABLE t AS exact TEXT SORTABLE UNF")
    names = ["apple", "Banana", *["pear"] * 3000]
    execute_commands(primary, (("HSET", key, "t", name) for key, name in enumerate(names)))
    assert search_keys(primary, "*", "SORTBY", "t", "LIMIT", 0, 2) == [0, 1]
    assert search_keys(primary, "*", "SORTBY", "exact", "LIMIT", 0, 2) == [1, 0]


@pytest.mark.parametrize("dimension", [3, 100])
def test_search_float64_vectors_and_return_them_as_written(primary, dimension):
    create_index(primary, f"v VECTOR HNSW 6 TYPE FLOAT64 DIM {dimension} DISTANCE_METRIC COSINE")
    vectors = np.random.default_rng(1).normal(size=(3000, dimension))
    execute_commands(primary, (("HSET", key, "v", v.tobytes()) for key, v in enumerate(vectors)))
    similarities = vectors @ vectors[7] / np.linalg.norm(vectors, axis=1)
    query = ("*=>[KNN 3 @v $q EF_RUNTIME 500]", "PARAMS", 2, "q", vectors[7].tobytes())
    assert search_keys(primary, *query) == np.argsort(-similarities)[:3].tolist()
    assert primary.execute("HGET", 7, "v") == vectors[7].tobytes()
    for scale, expected_message in [(1e300, "expected a finite"), (1e-300, "zero vector")]:
        with pytest.raises(ResponseError, match=expected_message):
            primary.execute("HSET", 7, "v", (scale * vectors[7]).tobytes())


def test_match_empty_values_only_with_indexempty(primary):
    create_index(primary, "t TEXT INDEXEMPTY g TAG INDEXEMPTY plain TAG")
    values = {1: "", 2: "red", 3: "!"}
    commands = [("HSET", key, "t", text, "g", text, "plain", text) for key, text in values.items()]
    execute_commands(primary, [*commands, ("HSET", 4, "other", "")])
    for query, expected in [
        ('@t:""', [1]),
        ('-@t:""', [2, 3, 4]),
        ('@g:{"" | red}', [1, 2]),
        ('@plain:{""}', []),
    ]:
        assert search_keys(primary, query) == expected, query


@pytest.mark.parametrize("protocol", [2, None])
def test_profile_a_search(primary, protocol):
    create_index(primary, f"{VECTOR_FIELD}")
    primary.execute("HSET", 1, "v", encode_vector([1, 0]))
    index, query = primary.connect(protocol=protocol).ft("i"), Query("*=>[KNN 1 @v $q]")
    result, profile = index.profile(query.no_content(), query_params={"q": encode_vector([0, 0])})
    assert [document.id for document in result.docs] == ["1"]
    assert "Total profile time" in str(profile.info)


def test_write_a_checkpoint_in_the_background(primary):
    primary.execute("HSET", 1, "n", 1)
    client = primary.connect()
    assert client.bgsave()
    wait_until(lambda: not client.info()["rdb_bgsave_in_progress"], "the end of BGSAVE")
    info = client.info()
    assert (info["rdb_last_bgsave_status"], info["arch_bits"]) == ("ok", 64)
    assert (info["cluster_enabled"], info["modules"][0]["name"]) == (0, "search")
