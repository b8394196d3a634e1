"""Stems, stop words and terms with `*` match what shoppers type."""

import pytest
from redis import ResponseError

TITLES = {
    "shoes": "Running Shoes for the road",
    "shoe": "A shoe that runs",
    "cable": "USB-C cable, 3.5 mm",
    "other cable": "USB-A cable 5.3",
    "band": "The Who",
}


def create_index(node, *options, field_options=()):
    schema = ["SCHEMA", "title", "TEXT", *field_options, "tags", "TAG"]
    node.execute("FT.CREATE", "i", *options, *schema)
    for key, title in TITLES.items():
        node.execute("HSET", key, "title", title, "tags", f"{key},All")


def search_keys(node, query, *options):
    reply = node.execute("FT.SEARCH", "i", query, "NOCONTENT", *options)
    return sorted(key.decode() for key in reply[1:])


def test_match_stems_numbers_and_affixes(primary):
    create_index(primary)
    for query, expected_keys in [
        ("running shoe", ["shoe", "shoes"]),
        ("RUN shoes", ["shoe", "shoes"]),
        ("-shoe -cables", ["band"]),
        ('"shoe"', ["shoe"]),
        ('"running shoe"', []),
        ("usb-c cable 3.5", ["cable"]),
        ("cables 5.3!", ["other cable"]),
        ("sho*", ["shoe", "shoes"]),
        ("@title:RUNN* -cab*", ["shoes"]),
        ("*oes | *ho", ["band", "shoes"]),
        ("*abl*", ["cable", "other cable"]),
        ("usb-c* 3.5* m*", ["cable"]),
        ("zz*", []),
        ("@tags:{SHO* | band}", ["band", "shoe", "shoes"]),
        ("@tags:{*cable}", ["cable", "other cable"]),
        ("shoe ~road", ["shoe", "shoes"]),
    ]:
        assert search_keys(primary, query) == expected_keys, query
    assert search_keys(primary, "shoes", "VERBATIM") == ["shoes"]
    assert search_keys(primary, "$word", "PARAMS", 2, "word", "shoes") == ["shoe", "shoes"]


def test_follow_words_that_come_and_go(primary):
    create_index(primary)
    primary.execute("DEL", "shoes")
    primary.execute("HSET", "band", "title", "shoeing")
    assert search_keys(primary, "shoes") == ["band", "shoe"]
    assert search_keys(primary, "shoei* | runn*") == ["band"]


def test_ignore_stop_words_outside_quotes(primary):
    create_index(primary)
    for query, expected_keys in [
        ("a cable for the 3.5", ["cable"]),
        ("who | the", ["band"]),
        ("who -the", ["band"]),
        ("the", []),
        ('"the who"', ["band"]),
        ('"the"', ["band", "shoes"]),
    ]:
        assert search_keys(primary, query) == expected_keys, query
    assert search_keys(primary, "the shoe", "NOSTOPWORDS") == ["shoes"]


@pytest.mark.parametrize(
    ("stop_words", "expected_keys"), [([], []), (["RED", "don't"], ["band", "shoes"])]
)
def test_replace_the_stop_words(primary, stop_words, expected_keys):
    create_index(primary, "STOPWORDS", len(stop_words), *stop_words)
    assert search_keys(primary, "the") == ["band", "shoes"]
    assert search_keys(primary, "the red") == expected_keys


def test_match_only_the_written_word_in_a_field_without_stems(primary):
    create_index(primary, field_options=["NOSTEM"])
    assert search_keys(primary, "shoes") == ["shoes"]
    assert search_keys(primary, "shoe") == ["shoe"]


@pytest.mark.parametrize(
    ("language", "title", "query"),
    [
        ("German", "Die Häuser", "Haus"),
        ("french", "Les chevaux", "cheval"),
        ("russian", "Красные кроссовки", "кроссовками"),
    ],
)
def test_stem_in_the_language_of_the_index(primary, language, title, query):
    create_index(primary, "LANGUAGE", language)
    primary.execute("HSET", "new", "title", title)
    assert search_keys(primary, query) == ["new"]
    assert search_keys(primary, query, "VERBATIM") == []


def test_refuse_input_past_the_limits(primary):
    create_index(primary)
    primary.execute("HSET", "long", "title", " ".join(f"w{number}" for number in range(70_000)))
    assert search_keys(primary, "w1*") == ["long"]
    for command, message in [
        (["FT.SEARCH", "i", "w*"], "more than 65536 words"),
        (["FT.SEARCH", "i", "w1* " * 6], "more than 65536 words"),
        (["FT.SEARCH", "i", "z* " * 65], "more than 64 terms with"),
        (["FT.SEARCH", "i", "a", "LANGUAGE", "klingon"], "one of arabic"),
        (["FT.CREATE", "j", "STOPWORDS", 1, "a" * 65, "SCHEMA", "t", "TEXT"], "at most 64 bytes"),
    ]:
        with pytest.raises(ResponseError, match=message):
            primary.execute(*command)
