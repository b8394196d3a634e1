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
        ("russian", "чёрная", "чёрный"),
        ("romanian", "folosește", "folosit"),
        ("turkish", "kılıfları", "kılıf"),  # noqa: RUF001
        ("turkish", "ÇANTAYI", "çantaların"),  # noqa: RUF001
        ("turkish", "gömlekleri", "gömleği"),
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


@pytest.mark.parametrize("query", ["the", '"!!!"', "-the", "the | a"])
def test_match_nothing_for_a_query_without_a_word_whatever_restricts_it(primary, query):
    schema = "title TEXT n NUMERIC at GEO v VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    primary.execute("HSET", "d", "title", "the shoe", "n", 1, "at", "2,48", "v", "0000")
    for text, expected_keys in [(query, []), ("shoe", ["d"])]:
        for option in ["FILTER n 0 9", "GEOFILTER at 2 48 1 km", "INKEYS 1 d"]:
            assert search_keys(primary, text, *option.split()) == expected_keys
        command = [
            "FT.HYBRID",
            "i",
            "SEARCH",
            "absent",
            "VSIM",
            "@v",
            "$q",
            "RANGE",
            2,
            "RADIUS",
            1,
        ]
        reply = primary.execute(*command, "FILTER", text, "PARAMS", 2, "q", "0000")
        assert reply[1] == len(expected_keys)


def test_keep_the_space_beside_the_star_of_a_tag(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "name", "TAG")
    for name in ["new york", "newark", "go pro", "gopro", "usb c cable", "cap"]:
        primary.execute("HSET", name, "name", name)
    for part, expected_key in [
        (r"\ new\ *", "new york"),
        (r"*\ pro\ ", "go pro"),
        (r"*\ c\ *", "usb c cable"),
    ]:
        assert search_keys(primary, f"@name:{{{part}}}") == [expected_key]


@pytest.mark.parametrize("mark", "\u2013\u2022\u2026\u00ab\uff0c`")
def test_ignore_an_alternative_that_is_only_punctuation(primary, mark):
    create_index(primary)
    for query in [f"@title:(road | {mark} | who)", f"{mark} | road | who | {mark}"]:
        assert search_keys(primary, query) == ["band", "shoes"]


def test_keep_the_order_of_characters_beside_a_star(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "title", "TEXT")
    for title in ["上海市 iphone", "海上 iphone", "上衣 海军"]:
        primary.execute("HSET", title, "title", title)
    for query in ["上海*", "*上海", "*上海*", "上海市ip*"]:
        assert search_keys(primary, query) == ["上海市 iphone"], query
    for title in ["2.0蜜蜂", "2.0蜂蜜"]:
        primary.execute("HSET", title, "title", title)
    assert search_keys(primary, "2.0蜜蜂*") == ["2.0蜜蜂"]
    # Most of these prefixes end before a mark, which belongs to the same word.
    title = "รองเท้าผ้าใบ"
    primary.execute("HSET", "thai", "title", title)
    for length in range(1, len(title) + 1):
        assert search_keys(primary, title[:length] + "*") == ["thai"], length
