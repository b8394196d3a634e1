"""Text and queries mean what they mean in Redis, or get an error."""

import pytest
from redis import ResponseError

DOCUMENTS = {
    "typographic": {"text": "Levi\u2019s jeans\u2014blue", "tags": "t shirt"},
    "decomposed": {"text": "CAFE\u0301\u00a0東京都", "tags": "a-b"},
    "spaced": {"text": "a b 5 foo bar", "tags": "t $p"},
    "escaped": {"text": r"a\!b \-5", "tags": r"a\-b"},
}


@pytest.fixture
def node(primary):
    primary.execute("FT.CREATE", "i", "STOPWORDS", 0, "SCHEMA", "text", "TEXT", "tags", "TAG")
    for key, fields in DOCUMENTS.items():
        primary.execute("HSET", key, *[word for pair in fields.items() for word in pair])
    return primary


def search_keys(node, query, *options):
    reply = node.execute("FT.SEARCH", "i", query, "NOCONTENT", *options)
    return sorted(key.decode() for key in reply[1:])


def test_match_words_next_to_non_ascii_punctuation(node):
    for query in [
        "levi",
        "jeans",
        "blue",
        "jeans \u2014 blue",
        "levi's",
        "Levi\u2019s",
        '"jeans blue"',
    ]:
        assert search_keys(node, query) == ["typographic"], query
    for query in ["café", "東京"]:
        assert search_keys(node, query) == ["decomposed"], query
    assert search_keys(node, "京東") == []


@pytest.mark.parametrize("separator", [" ", ",", "\u3000", "\u00a0", "\uff0c", "\u3001"])
def test_separate_operands_at_non_ascii_spaces_and_commas(node, separator):
    for operands, expected_keys in [
        (["blue", "levi"], ["typographic"]),
        (["都", "東京"], ["decomposed"]),
        (["", "a", "-foo", ""], []),
        (["levi", "-foo"], ["typographic"]),
        (["levi", "-s"], []),
        (["-foo", "levi"], ["typographic"]),
        (["-blue\u2014levi", "-foo", "-café"], ["escaped"]),
        (["levi'", "|", "\u201cbar\u201d"], ["spaced", "typographic"]),
    ]:
        assert search_keys(node, separator.join(operands)) == expected_keys, operands


@pytest.mark.parametrize("space", ["\u3000", "\u00a0"])
def test_end_a_parameter_name_at_a_non_ascii_space(node, space):
    parameters = ["PARAMS", 4, "色・名", "blue", "p", "levi"]
    assert search_keys(node, f"$色・名{space}$p{space}-foo", *parameters) == ["typographic"]


@pytest.mark.parametrize("space", ["\u3000", "\u00a0", "\ufeff", "\u200b", "\u200e"])
def test_ignore_non_ascii_space_around_tags_and_before_a_negation(node, space):
    node.execute("HSET", "first", "tags", "東京", "text", "hotel")
    node.execute(
        "HSET", "second", "tags", f"{space}大阪{space},山田{space}太郎", "text", "hotel inn"
    )
    parameters = ["PARAMS", 4, "a", "東京", "b", "大阪"]
    for tags in ["東京 | 大阪", " $a | $b ", ' "東京" | "大阪" ', "東京|山田 太郎"]:
        query = "@tags:{" + tags.replace(" ", space) + "}"
        assert search_keys(node, query, *parameters) == ["first", "second"]
    assert search_keys(node, "@tags:{大阪}") == ["second"]
    assert search_keys(node, f"{space}-inn {space}hotel") == ["first"]
    assert search_keys(node, f"hotel {space}-inn") == ["first"]


@pytest.mark.parametrize("space", ["\u3000", "\u00a0", "\ufeff"])
def test_end_numbers_names_and_keywords_at_a_non_ascii_space(primary, space):
    vector = ["v", "VECTOR", "FLAT", 6, "TYPE", "FLOAT32", "DIM", 1, "DISTANCE_METRIC", "L2"]
    primary.execute("FT.CREATE", "i", "SCHEMA", "t", "TEXT", "g", "TAG", "n", "NUMERIC", *vector)
    binary_tag = space.encode() + b"a\xff"
    primary.execute("HSET", "k", "t", "U.S.-made", "g", b"red," + binary_tag, "n", 2, "v", bytes(4))
    parameters = ["PARAMS", 2, "q", bytes(4)]
    for query in ["@n:[1 3]", "@n>=1 made", "@t :made", "* ", "@g:{red| }", "*=>[KNN 1 @v $q]"]:
        assert search_keys(primary, query.replace(" ", space), *parameters) == ["k"], query
    assert search_keys(primary, b"@g:{" + binary_tag + b"}") == ["k"]
    assert search_keys(primary, "U.S.\u200e-made") == ["k"]
    query = f"*=>[KNN 1 @v $q AS d{space}]"
    assert primary.execute("FT.SEARCH", "i", query, "RETURN", 1, "d", *parameters)[2][0] == b"d"


def test_read_escapes_and_punctuation_in_text_terms(node):
    assert search_keys(node, r"@text:(a\!b)") == ["escaped"]
    assert search_keys(node, r"\-5") == ["escaped"]
    assert search_keys(node, "bar,foo") == ["spaced"]
    assert search_keys(node, "-(5)") == ["decomposed", "escaped", "typographic"]
    with pytest.raises(ResponseError, match="ambiguous"):
        search_keys(node, "-5")


def test_substitute_and_unescape_parameters_in_tags(node):
    assert search_keys(node, "@tags:{t $p}", "PARAMS", 2, "p", "shirt") == ["typographic"]
    for value, expected_key in [
        ("a-b", "decomposed"),
        (r"a\-b", "decomposed"),
        (r"a\\-b", "escaped"),
    ]:
        assert search_keys(node, "@tags:{$p}", "PARAMS", 2, "p", value) == [expected_key]


def test_refuse_dialect_1_only_where_it_differs(node):
    assert search_keys(node, "-foo levi") == ["typographic"]
    assert search_keys(node, "levi -foo", "DIALECT", 1) == ["typographic"]
    with pytest.raises(ResponseError, match="use DIALECT 2"):
        search_keys(node, "-foo levi", "DIALECT", 1)


def test_return_the_key_as_a_field(node):
    reply = node.execute("FT.SEARCH", "i", "foo", "RETURN", 4, "__key", "@__key", "AS", "k")
    assert reply[2][:4] == [b"__key", b"spaced", b"k", b"spaced"]
