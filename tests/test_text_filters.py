"""Stems, prefixes, stop words, empty values and `INKEYS`, on every kind of node."""

import pytest
from redis import ResponseError
from redis.commands.search.field import NumericField, TagField, TextField, VectorField
from redis.commands.search.query import Query

from harness import Cluster, encode_vector

DOCUMENTS: dict[str, dict[str, object]] = {
    "shoe": {"title": "The shoe", "code": "shoes", "tags": "Shoe Care", "rank": 3},
    "shoes": {"title": "Running shoes for a trail", "tags": "shoes,", "note": "secret", "rank": 2},
    "shop": {"title": "Batteries shop", "code": "", "tags": "shop,sale", "rank": 1},
    "run": {"title": "run trail battery", "tags": ""},
}
FIELDS = [
    TextField("title"),
    TextField("code", no_stem=True, index_empty=True),
    TextField("note", no_index=True, sortable=True),
    TagField("tags", index_empty=True),
    TagField("tags", as_name="exact", case_sensitive=True),
    NumericField("rank", no_index=True, sortable=True),
    VectorField("v", "HNSW", {"TYPE": "FLOAT32", "DIM": 1, "DISTANCE_METRIC": "L2"}),
]


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    """The replica indexes the documents from a snapshot. The last document has no vector."""
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        primary = cluster.start_primary()
        client = primary.connect()
        client.ft("i").create_index(FIELDS)
        client.ft("custom").create_index([TextField("title")], stopwords=["Trail"])
        client.ft("none").create_index([TextField("title")], stopwords=[])
        for number, (key, fields) in enumerate(DOCUMENTS.items()):
            vector = {"v": encode_vector([number])} if key != "run" else {}
            client.hset(key, mapping=fields | vector)
        replica = cluster.start_replica(primary, shards=11)
        replica.wait_until_serving(primary.get_position())
        yield [primary, replica, cluster.start_router(primary)]
    finally:
        cluster.close()


def search_keys(nodes, query, *options, index_name="i"):
    replies = [
        node.execute("FT.SEARCH", index_name, query, "NOCONTENT", *options) for node in nodes
    ]
    assert all(reply == replies[0] for reply in replies)
    return " ".join(key.decode() for key in replies[0][1:])


def test_match_words_with_the_same_stem(nodes):
    for query, expected_keys in [
        ("@title:shoe", "shoe shoes"),
        ("@title:SHOES", "shoe shoes"),
        ("runs", "run shoes"),
        ("battery -shops", "run"),
        ('@title:"shoe"', "shoe"),
        ('"running shoe"', ""),
        ("@code:shoe", ""),
        ("@code:shoes", "shoe"),
    ]:
        assert search_keys(nodes, query) == expected_keys, query
    assert search_keys(nodes, "@title:shoes", "VERBATIM") == "shoes"
    assert search_keys(nodes, "$w", "PARAMS", 2, "w", "battery") == "run shop"
    result = nodes[1].connect().ft("i").search(Query("running").verbatim().language("english"))
    assert [document.id for document in result.docs] == ["shoes"]


def test_match_prefixes_of_words_and_tags(nodes):
    for query, expected_keys in [
        ("sho*", "shoe shoes shop"),
        ("@title:Shoe* -run*", "shoe"),
        ("@title|code:shoes*", "shoe shoes"),
        ("sec*", ""),
        ("@tags:{SHO*}", "shoe shoes shop"),
        (r"@tags:{shoe\ * | sale}", "shoe shop"),
        ("@tags:{shoe c*}", "shoe"),
        ("@exact:{Sho*}", "shoe"),
    ]:
        assert search_keys(nodes, query) == expected_keys, query
    parameters = ("PARAMS", 4, "p", "sho", "q", encode_vector([9]))
    assert search_keys(nodes, "@tags:{$p*}=>[KNN 2 @v $q]", *parameters) == "shop shoes"


def test_ignore_stop_words_outside_quotes(nodes):
    assert search_keys(nodes, "the trail") == search_keys(nodes, "trail | the") == "run shoes"
    assert search_keys(nodes, "the") == ""
    assert search_keys(nodes, '"the shoe"') == search_keys(nodes, "the", "NOSTOPWORDS") == "shoe"
    assert search_keys(nodes, "the trail", index_name="custom") == "shoe"
    assert search_keys(nodes, "the", index_name="none") == "shoe"
    assert nodes[1].connect().ft("custom").info()["stopwords_list"] == [b"Trail"]


def test_match_empty_values_and_sort_by_unindexed_fields(nodes):
    assert search_keys(nodes, '@tags:{""}') == "run shoes"
    assert search_keys(nodes, '@code:""') == "shop"
    assert search_keys(nodes, "secret") == ""
    assert search_keys(nodes, "*", "SORTBY", "rank") == "shop shoes shoe run"
    attributes = nodes[1].connect().ft("i").info()["attributes"]
    assert b"INDEXEMPTY" in attributes[1]
    assert b"NOINDEX" in attributes[2]


def test_restrict_a_search_to_keys(nodes):
    keys = ("INKEYS", 4, "run", "shoe", "absent", "shop")
    assert search_keys(nodes, "*", *keys) == "run shoe shop"
    assert search_keys(nodes, "trail", *keys) == "run"
    assert search_keys(nodes, "the", *keys) == ""
    assert search_keys(nodes, "*", "INKEYS", 0) == ""
    parameters = ("PARAMS", 2, "q", encode_vector([1.1]))
    assert search_keys(nodes, "*=>[KNN 3 @v $q]", *keys, *parameters) == "shop shoe"
    result = nodes[1].connect().ft("i").search(Query("shoe").limit_ids("shoes"))
    assert [document.id for document in result.docs] == ["shoes"]


def test_refuse_terms_that_the_schema_or_the_server_cannot_match(nodes):
    for query, expected_message in [
        ("@note:secret", "NOINDEX"),
        ("@rank:[1 2]", "NOINDEX"),
        ('@exact:{""}', "without INDEXEMPTY"),
        ('@title:""', "without INDEXEMPTY"),
        ("*hoe", "suffix and infix matching is not supported"),
        ("@tags:{*hoe}", "suffix and infix matching is not supported"),
        ("s*oe", "inside a term is not supported"),
    ]:
        with pytest.raises(ResponseError, match=expected_message):
            search_keys(nodes, query)
    with pytest.raises(ResponseError, match="LANGUAGE GERMAN is not supported"):
        search_keys(nodes, "shoe", "LANGUAGE", "german")
