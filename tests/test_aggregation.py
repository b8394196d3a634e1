"""Facets and cursors, against a model in Python, on every kind of node."""

import itertools
import math
import shlex
import statistics
import threading
import time
from collections import Counter, defaultdict
from typing import Any

import numpy as np
import pytest
from redis import ResponseError
from redis.commands.search import reducers
from redis.commands.search.aggregation import AggregateRequest, Asc, Desc
from redis.commands.search.query import Query

from harness import Cluster, encode_vector, wait_for_convergence
from harness.router import start_router
from harness.search import execute_commands

DOCUMENT_COUNT = 9000
SCHEMA = (
    "category TAG colors AS color TAG price NUMERIC stars NUMERIC title TEXT "
    "v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
)


def create_documents():
    """A quarter have no vector, and some have no category or no price."""
    random, documents = np.random.default_rng(1), {}
    for number in range(DOCUMENT_COUNT):
        document: dict[str, object] = {
            "colors": ["Red", "red, blue", "green"][number % 3],
            "stars": ["4", "4.0", "5"][random.integers(3)],
            "seller": f"s{number % 7}",
        }
        if number % 50:
            document["category"] = f"Category {random.integers(12):02}"
        if number % 9:
            document["price"] = repr(random.integers(10**6).item() / 1000)
        if number % 4:
            document["v"] = encode_vector([number, 0])
        documents[f"p:{number}"] = document
    return documents


DOCUMENTS = create_documents()


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        primary = cluster.start_primary()
        primary.execute(*f"FT.CREATE i PREFIX 1 p: SCHEMA {SCHEMA}".split())
        commands = (("HSET", key, *sum(fields.items(), ())) for key, fields in DOCUMENTS.items())
        execute_commands(primary, commands)
        replica = cluster.start_replica(primary, shards=11).wait_until_serving()
        wait_for_convergence([primary, replica])
        yield [primary, replica, start_router(cluster, primary, replica)]
    finally:
        cluster.close()


def decode_value(value):
    if isinstance(value, list):
        return [decode_value(element) for element in value]
    return value and value.decode()


def decode_rows(rows):
    words = decode_value(rows)
    return [dict(zip(row[::2], row[1::2], strict=True)) for row in words]


def aggregate(nodes, query, options, *arguments):
    """Returns the rows, which must be equal on all nodes, with a cold and with a warm cache."""
    command = ("FT.AGGREGATE", "i", query, *shlex.split(options), *arguments)
    replies = [node.execute(*command) for node in nodes * 2]
    assert all(reply == replies[0] for reply in replies)
    return decode_rows(replies[0][1:])


@pytest.mark.parametrize("protocol", [2, None])
def test_reduce_the_groups_of_a_filter_with_redis_py(nodes, protocol):
    groups = defaultdict(list)
    for document in DOCUMENTS.values():
        if "red" in document["colors"].lower():
            groups[document.get("category")].append(document.get("price"))
    request = AggregateRequest("@color:{red}").group_by(
        "@category",
        reducers.count(),
        reducers.min("@price").alias("min"),
        reducers.max("@price").alias("max"),
        reducers.sum("@price"),
        reducers.avg("@price").alias("mean"),
    )
    for node in nodes:
        rows = decode_rows(node.connect(protocol=protocol).ft("i").aggregate(request).rows)
        assert {row["category"] for row in rows} == set(groups)
        for row in rows:
            prices = [float(price) for price in groups[row["category"]] if price]
            assert int(row["__generated_aliascount"]) == len(groups[row["category"]])
            assert (float(row["min"]), float(row["max"])) == (min(prices), max(prices))
            assert row["__generated_aliassumprice"] == f"{math.fsum(prices):.12g}"
            assert row["mean"] == f"{math.fsum(prices) / len(prices):.12g}"


def test_group_by_several_numeric_loaded_or_no_properties(nodes):
    rows = aggregate(nodes, "*", "GROUPBY 2 @color @stars REDUCE COUNT 0 AS n")
    expected = Counter((fields["colors"], fields["stars"][0]) for fields in DOCUMENTS.values())
    assert {(row["color"], row["stars"]): int(row["n"]) for row in rows} == expected

    rows = aggregate(nodes, "*", "LOAD 3 @seller AS s GROUPBY 1 @s REDUCE COUNT 0 AS n")
    expected = Counter(fields["seller"] for fields in DOCUMENTS.values())
    assert {row["s"]: int(row["n"]) for row in rows} == expected

    steps = "GROUPBY 1 @category REDUCE COUNT 0 AS n GROUPBY 0 REDUCE SUM 1 @n AS total"
    assert aggregate(nodes, "*", f"{steps} REDUCE COUNT 0 AS n") == [{"total": "9000", "n": "13"}]
    assert aggregate(nodes, "@color:{none}", "GROUPBY 0 REDUCE COUNT 0") == []
    assert aggregate(nodes, "ismissing(@price)", "GROUPBY 0 REDUCE AVG 1 @price AS a") == [
        {"a": "nan"}
    ]


def test_sort_and_page_groups_and_documents(nodes):
    counts = Counter(fields.get("category") for fields in DOCUMENTS.values())
    expected = sorted(counts, key=lambda name: (-counts[name], name))
    steps = "GROUPBY 1 @category REDUCE COUNT 0 AS n SORTBY 4 @n DESC @category ASC"
    for limit, ranks in [("", slice(10)), ("MAX 3", slice(3)), ("MAX 3 LIMIT 2 50", slice(2, 52))]:
        rows = aggregate(nodes, "*", f"{steps} {limit}")
        assert [row["category"] for row in rows] == expected[ranks]

    prices = {key: float(fields["price"]) for key, fields in DOCUMENTS.items() if "price" in fields}
    rows = aggregate(nodes, "*", "LOAD 1 @__key SORTBY 2 @price DESC LIMIT 1 5")
    assert [row["__key"] for row in rows] == sorted(prices, key=lambda key: -prices[key])[1:6]
    orders: list[Any] = [Desc("@stars"), Asc("@price")]
    request = AggregateRequest("@price>=0").load("__key").sort_by(*orders)
    rows = decode_rows(nodes[1].connect().ft("i").aggregate(request).rows)
    keys = sorted(prices, key=lambda key: (-float(DOCUMENTS[key]["stars"]), prices[key]))
    assert [row["__key"] for row in rows] == keys[:10]
    [row] = aggregate(nodes, "ismissing(@v)", "LOAD * SORTBY 2 @color DESC MAX 1")
    assert row["colors"] == "red, blue"


def test_reduce_to_lists_distinct_counts_and_statistics(nodes):
    groups = defaultdict(dict)
    for key, fields in DOCUMENTS.items():
        if "price" in fields:
            groups[fields["colors"]][key] = fields
    steps = (
        "GROUPBY 1 @color REDUCE TOLIST 1 @category AS names REDUCE COUNT_DISTINCT 1 @price AS n "
        "REDUCE STDDEV 1 @price AS deviation REDUCE QUANTILE 2 @price 0.5 AS median"
    )
    ordered_steps = (
        f"{steps} REDUCE FIRST_VALUE 4 @__key BY @price DESC AS key "
        "REDUCE RANDOM_SAMPLE 2 @__key 5 AS sample"
    )
    rows = aggregate(nodes, "@price>=0", ordered_steps)
    assert [row["color"] for row in rows] == sorted(groups)
    for row in rows:
        group = groups[row["color"]]
        prices = [float(fields["price"]) for fields in group.values()]
        names = {fields["category"] for fields in group.values() if "category" in fields}
        assert (row["names"], int(row["n"])) == (sorted(names), len(set(prices)))
        assert float(row["deviation"]) == pytest.approx(statistics.stdev(prices), rel=1e-10)
        assert float(row["median"]) == statistics.median_low(prices)
        assert float(group[row.pop("key")]["price"]) == max(prices)
        assert len(set(row.pop("sample")) & set(group)) == 5
    assert aggregate(nodes, "@price>=0", steps) == rows


def test_group_by_computed_properties(nodes):
    steps = "FILTER 'exists(@price) && @stars > 4' APPLY floor(@price/100)*100 AS bucket"
    rows = aggregate(nodes, "*", f"{steps} GROUPBY 1 @bucket REDUCE COUNT 0 AS n")
    selected = [own for own in DOCUMENTS.values() if "price" in own and own["stars"] == "5"]
    expected = Counter(float(fields["price"]) // 100 * 100 for fields in selected)
    assert [(int(row["bucket"]), int(row["n"])) for row in rows] == sorted(expected.items())

    steps = "APPLY split(lower(@color)) AS tag GROUPBY 1 @tag REDUCE COUNT 0 AS n FILTER @n>3000"
    assert aggregate(nodes, "*", steps) == [{"tag": "red", "n": "6000"}]


def test_compute_the_same_groups_from_columns_as_from_documents(nodes):
    """`FIRST_VALUE` makes a pipeline read the documents of its matches."""
    expression = "case(@stars == 4 || @price > 900, -log(@price - 500), @price % 3 >= 1 && @stars)"
    steps = (
        f"FILTER 'exists(@price) && @price != 3' APPLY 'ceil({expression})' AS x "
        "GROUPBY 3 @x @category @stars REDUCE SUM 1 @price REDUCE MIN 1 @price REDUCE MAX 1 @x "
        "REDUCE COUNT_DISTINCT 1 @price REDUCE STDDEV 1 @price REDUCE COUNT 0"
    )
    rows = aggregate(nodes, "*", f"{steps} REDUCE FIRST_VALUE 1 @x AS first")
    assert all(row.pop("first") == row["x"] for row in rows)
    assert {"nan", "0", "1", "-5"} <= {row["x"] for row in rows}
    assert aggregate(nodes, "*", steps) == rows


def test_evaluate_operators_and_functions(nodes):
    for expression, expected in [
        ("1 + 2 * 3 ^ 2 ^ 2 - 7 % 4 / 2", "161.5"),
        ("2-1-1", "0"),
        ("-abs(-1.5e1) + ceil(0.1) + sqrt(4) + log2(8) + log(exp(1))", "-8"),
        ("1 / 0", "inf"),
        ("!1 == 2 && ('a' < 'b' || 1 / 'x')", "1"),
        ("'10' == 10 && 'x' != 10", "1"),
        ("case(0, 1 / 'x', NULL)", None),
        ("format('%s%% %s', 1 / 3, upper('it\\'s'))", "0.333333333333% IT'S"),
        ("format('%s|%s', substr('hello', 1, -1), substr('hello', -2, 9))", "ell|lo"),
        ("contains('aaa', 'aa') + startswith('abc', 'ab') + strlen(to_str(100))", "6"),
        ("split(' a, b;;c ', ',;')", ["a", "b", "c"]),
        ("timefmt(month(1517417144))", "2018-01-01T00:00:00Z"),
        ("timefmt(hour(parsetime('2018-01-31 16:45', '%F %H:%M')), '%d %T')", "31 16:00:00"),
        ("format('%s %s %s', year(0), dayofweek(0), dayofyear(86400))", "1970 4 1"),
        ("parsetime('2024-02-29T01:00:00+0200', '%FT%T%z')", "1709161200"),
        ("parsetime('1709161200', '%s')", "1709161200"),
        ("parsetime('2024-02-29 Europe/Rome', '%F %Q')", None),
        ("format('%s %s', lower('MÜLLER İZMİR'), upper('été'))", "müller izmir ÉTÉ"),
        ("format('%s|%s', substr('Öl', 0, 1), substr('Öl', 1, 9))", "Ö|l"),
        ("split('東京、大阪。', '、', '。')", ["東京", "大阪"]),
    ]:
        rows = aggregate(nodes[:1], "*", "LIMIT 0 1", "APPLY", expression, "AS", "x")
        assert rows == [{"x": expected}], expression


def test_count_overlapping_occurrences_also_in_a_long_periodic_value(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "n", "NUMERIC")
    random = np.random.default_rng(2)
    pairs = [
        tuple("".join(random.choice(["a", "ab", "aab"], length)) for length in (40, number % 5))
        for number in range(300)
    ]
    expected = [sum(text.startswith(x, i) for i in range(len(text) + 1)) for text, x in pairs]
    pairs.append(("a" * 4_000_000, "a" * 2_000_000))
    commands = (("HSET", n, "n", n, "text", text, "x", x) for n, (text, x) in enumerate(pairs))
    execute_commands(primary, commands)
    steps = "LOAD 2 @text @x APPLY contains(@text,@x) AS count GROUPBY 2 @n @count"
    rows = aggregate([primary], "*", steps)
    assert [int(row["count"]) for row in rows] == [*expected, 2_000_001]


def test_charge_the_values_of_one_row_as_they_are_created(cluster):
    primary = cluster.start_primary(max_client_memory="64mb")
    primary.execute("FT.CREATE", "i", "SCHEMA", "n", "NUMERIC")
    primary.execute("HSET", "p", "n", 1, "body", "a" * (4 << 20))
    assert aggregate([primary], "*", "LOAD 1 @body APPLY strlen(upper(@body)) AS x GROUPBY 1 @x")
    # No step keeps these rows.
    for steps in [
        "LOAD 120" + "".join(f" @body AS a{index}" for index in range(40)),
        "LOAD 1 @body" + "".join(f" APPLY upper(@body) AS a{index}" for index in range(40)),
        "LOAD 1 @body APPLY format(''" + ",upper(@body)" * 40 + ") AS a",
    ]:
        with pytest.raises(ResponseError, match="max-client-memory"):
            primary.execute("FT.AGGREGATE", "i", "*", *steps.split(), "FILTER", "0")


def test_round_negative_sums_once(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "n", "NUMERIC")
    execute_commands(primary, (("HSET", n, "n", n) for n in (-10, 5)))
    steps = "GROUPBY 0 REDUCE SUM 1 @n AS sum APPLY floor(@sum) AS floor"
    assert aggregate([primary], "*", steps) == [{"sum": "-5", "floor": "-5"}]


def test_count_only_the_rows_that_pass_a_filter_after_a_sort(nodes):
    steps = "GROUPBY 1 @category SORTBY 1 @category FILTER @category=='Category 01'"
    total, *rows = nodes[0].execute("FT.AGGREGATE", "i", "*", *steps.split(" ", 7))
    assert total == len(rows) == 1


def test_return_the_key_although_a_field_has_its_name(primary):
    schema = "title TEXT v VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    primary.execute("FT.CREATE", "indexed", "SCHEMA", "__key", "TAG", *schema.split())
    primary.execute("HSET", "own", "title", "shoe", "v", "0000", "__key", "other")
    for index, command in itertools.product(
        ["i", "indexed"],
        [
            "FT.HYBRID {} SEARCH shoe VSIM @v $q PARAMS 2 q 0000",
            "FT.AGGREGATE {} shoe LOAD 1 @__key",
            "FT.AGGREGATE {} shoe LOAD * APPLY @__key AS id",
            "FT.AGGREGATE {} shoe GROUPBY 1 @__key",
            "FT.SEARCH {} shoe RETURN 1 __key",
        ],
    ):
        reply = str(primary.execute(*command.format(index).split()))
        assert "b'__key', b'own'" in reply, command
        assert "other" not in reply, command
    assert "other" not in str(primary.execute("FT.AGGREGATE", "i", "shoe", "LOAD", "*"))


def test_charge_only_the_values_that_a_command_keeps(cluster):
    primary = cluster.start_primary(max_client_memory="32mb")
    schema = "n NUMERIC tags TAG v VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    random, tags = np.random.default_rng(3), [f"{number:02}" * 10 for number in range(50)]
    commands = (
        ("HSET", n, "n", n, "v", "0000", "tags", ",".join(random.choice(tags, 200 if n % 2 else 1)))
        for n in range(20_000)
    )
    execute_commands(primary, commands)
    assert decode_value(primary.execute("FT.TAGVALS", "i", "tags")) == tags
    steps = "GROUPBY 0 REDUCE FIRST_VALUE 4 @tags BY @n DESC AS last"
    assert aggregate([primary], "*", steps) == [
        {"last": primary.execute("HGET", 19_999, "tags").decode()}
    ]


def test_charge_the_numbers_of_a_quantile_before_they_are_stored(cluster):
    primary = cluster.start_primary(max_client_memory="32mb")
    primary.execute("FT.CREATE", "i", "SCHEMA", "sizes", "TAG")
    sizes = ",".join(map(str, range(10, 90)))
    execute_commands(primary, (("HSET", n, "sizes", sizes) for n in range(20_000)))
    steps = "APPLY split(@sizes) AS size GROUPBY 0 REDUCE QUANTILE 2 @size 0.5 AS median"
    assert aggregate([primary], "*", steps) == [{"median": "49"}]
    peak_bytes = primary.read_memory_bytes("VmHWM")
    steps += "".join(f" REDUCE STDDEV 1 @size AS d{number}" for number in range(50))
    with pytest.raises(ResponseError, match="max-client-memory"):
        aggregate([primary], "*", steps)
    assert primary.read_memory_bytes("VmHWM") < peak_bytes + (200 << 20)


def test_take_no_memory_for_each_repeated_tag_or_separator(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "tags", "TAG")
    primary.execute("HSET", "d", "tags", "a," * (8 << 20))
    peak_bytes = primary.read_memory_bytes("VmHWM")
    assert primary.execute("FT.TAGVALS", "i", "tags") == [b"a"]
    steps = """APPLY "split('b,c', @tags, @tags)" AS x GROUPBY 1 @x"""
    assert aggregate([primary], "*", steps) == [{"x": "b"}, {"x": "c"}]
    assert primary.read_memory_bytes("VmHWM") < peak_bytes + (200 << 20)


def test_keep_the_order_by_distance_among_the_ties_of_a_sort(nodes):
    query, parameters = "*=>[KNN 60 @v $q AS d]", ("PARAMS", 2, "q", encode_vector([0, 0]))
    rows = aggregate(nodes, query, "LOAD 2 @__key @stars", *parameters)
    expected = sorted(rows, key=lambda row: -float(row["stars"]))[:8]
    actual = aggregate(nodes, query, "LOAD 2 @__key @stars SORTBY 2 @stars DESC MAX 8", *parameters)
    assert actual == expected


def test_list_all_matches_in_the_order_of_a_search(nodes):
    total, *keys = nodes[0].execute("FT.SEARCH", "i", "*", "NOCONTENT", "LIMIT", 0, DOCUMENT_COUNT)
    assert [row["__key"].encode() for row in aggregate(nodes, "*", "LOAD 1 @__key")] == keys
    for steps, expected_count in [("LIMIT 0 0", 0), ("LIMIT 2000 30", 30), ("SORTBY 1 @price", 10)]:
        reply = nodes[2].execute("FT.AGGREGATE", "i", "*", *steps.split())
        assert (reply[0], len(reply) - 1) == (total, expected_count)


def test_aggregate_the_nearest_neighbors(nodes):
    parameters = ("PARAMS", 2, "q", encode_vector([0, 0]), "DIALECT", 2)
    query = "*=>[KNN 6 @v $q AS d]"
    rows = aggregate(nodes, query, "LOAD 1 __key", *parameters)
    assert rows == [{"__key": f"p:{n}", "d": str(n * n)} for n in [1, 2, 3, 5, 6, 7]]
    rows = aggregate(nodes, query, "GROUPBY 1 @color REDUCE MAX 1 @d AS far", *parameters)
    assert {row["color"]: row["far"] for row in rows} == {
        "Red": "36",
        "green": "25",
        "red, blue": "49",
    }


def test_sort_by_the_default_distance_name_of_a_range(nodes):
    query, parameters = "@v:[VECTOR_RANGE 50 $q]", ("PARAMS", 2, "q", encode_vector([0, 0]))
    for steps in ["LOAD 3 @__v_score AS d", "LOAD 1 @__v_score APPLY @__v_score AS d"]:
        rows = aggregate(nodes, query, f"{steps} SORTBY 1 @d", *parameters)
        assert [row["d"] for row in rows] == [str(n * n) for n in [1, 2, 3, 5, 6, 7]]
    rows = aggregate(nodes, query, "LOAD 1 @__key", *parameters)
    assert {name for row in rows for name in row} == {"__key"}


def test_list_the_tags_of_a_field(nodes):
    for node in nodes:
        assert node.execute("FT.TAGVALS", "i", "color") == [b"blue", b"green", b"red"]
        assert len(node.connect(protocol=3).ft("i").tagvals("category")) == 12


def test_refuse_invalid_aggregations(nodes):
    for command, expected_message in [
        ("FT.AGGREGATE other *", "Unknown Index name"),
        ("FT.AGGREGATE i * GROUPBY 1 @seller", "unknown property 'seller'"),
        ("FT.AGGREGATE i * GROUPBY 1 @color SORTBY 1 @price", "unknown property 'price'"),
        ("FT.AGGREGATE i * GROUPBY 1 @color LOAD 1 @price", "LOAD must precede GROUPBY"),
        ("FT.AGGREGATE i * GROUPBY 1 @color REDUCE COUNT 0 AS color", "more than once"),
        ("FT.AGGREGATE i * GROUPBY 0 REDUCE HLL 1 @color", "'HLL' is not supported"),
        ("FT.AGGREGATE i * GROUPBY 0 REDUCE SUM 0", "missing property"),
        ("FT.AGGREGATE i * APPLY 1+ AS one", "Syntax error at offset 2"),
        (f"FT.AGGREGATE i * APPLY {'(' * 100_000} AS one", "at most 256 operands"),
        ("FT.AGGREGATE i * APPLY sin(1) AS one", "'sin' is not supported"),
        ("FT.AGGREGATE i * APPLY substr(1) AS one", "has 1 arguments: expected 3"),
        ("FT.AGGREGATE i * FILTER @price>1", "Could not find the value.*'price'"),
        ("FT.AGGREGATE i * APPLY @color*2 AS x", "expected a number"),
        ("FT.AGGREGATE i * LIMIT 5 0", "LIMIT count"),
        ("FT.TAGVALS i price", "not a TAG field"),
        ("FT.CURSOR READ i 12345", "Cursor not found"),
    ]:
        with pytest.raises(ResponseError, match=expected_message):
            nodes[0].execute(*command.split())


def test_group_more_distinct_values_than_a_cache_holds(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "code", "TAG", "long", "TEXT")
    long_values = ["x" * 3000, "y" * 3000]
    commands = (
        ("HSET", n, "code", f"{n // 2:01000}", "long", long_values[n % 2]) for n in range(12_000)
    )
    execute_commands(primary, commands)
    for properties, expected in [("1 @code", ("2", "6000")), ("2 @long @code", ("1", "12000"))]:
        steps = f"GROUPBY {properties} REDUCE COUNT 0 AS n GROUPBY 1 @n REDUCE COUNT 0 AS groups"
        [row] = aggregate([primary], "*", steps)
        assert (row["n"], row["groups"]) == expected


def test_accept_the_float_times_of_redis_py(nodes):
    index = nodes[0].connect().ft("i")
    assert index.search(Query("*").timeout(60_000.5)).total == DOCUMENT_COUNT
    cursor = index.aggregate(AggregateRequest("*").cursor(count=1, max_idle=60.0)).cursor
    cursor.max_idle = 60_000.0
    assert len(index.aggregate(cursor).rows) == 1


@pytest.mark.parametrize("uses_router", [False, True])
def test_skip_no_page_of_a_cursor_whose_read_is_resent(cluster, primary, uses_router):
    primary.execute("FT.CREATE", "i", "SCHEMA", "n", "NUMERIC")
    execute_commands(primary, (("HSET", number, "n", number) for number in range(600)))
    node = start_router(cluster, primary) if uses_router else primary
    clients = [node.connect(protocol=2) for _ in range(2)]
    steps = ("SORTBY", 1, "@n", "MAX", 600, "WITHCURSOR", "COUNT", 1)
    _, cursor_id = clients[0].execute_command("FT.AGGREGATE", "i", "*", *steps)
    for number in range(1, 300):
        read = ("FT.CURSOR", "READ", "i", cursor_id)
        (_, row), cursor_id = clients[number % 2].execute_command(*read)
        assert int(row[1]) == number
        with pytest.raises(ResponseError, match="was sent to another connection"):
            clients[1 - number % 2].execute_command(*read)
    # One connection has lost no reply, so it may repeat an id.
    for number in range(300, 600):
        (_, row), cursor_id = clients[1].execute_command(*read)
        assert int(row[1]) == number
    assert cursor_id == 0


@pytest.mark.parametrize("uses_router", [False, True])
def test_read_all_pages_of_a_cursor_from_one_position(cluster, primary, uses_router):
    """A router's cursor also outlives the node that computed it."""
    primary.execute("FT.CREATE", "i", "SCHEMA", "n", "NUMERIC")
    execute_commands(primary, (("HSET", number, "n", number) for number in range(25)))
    open_cursor = ("FT.AGGREGATE", "i", "*", "LOAD", 1, "@n", "WITHCURSOR", "COUNT", 10)
    node = start_router(cluster, primary) if uses_router else primary
    (_, *rows), cursor_id = node.connect(protocol=2).execute_command(*open_cursor)
    _, deleted_id = node.execute(*open_cursor)
    _, idle_id = node.execute(*open_cursor, "MAXIDLE", 1)
    primary.execute("FLUSHALL")
    if uses_router:
        primary.kill()

    page_lengths = []
    while cursor_id:
        (_, *page), cursor_id = node.execute("FT.CURSOR", "READ", "i", cursor_id, "COUNT", 8)
        page_lengths.append(len(page))
        rows += page
    assert page_lengths == [8, 7]
    assert sorted(int(number) for _, number in rows) == list(range(25))
    assert node.execute("FT.CURSOR", "DEL", "i", deleted_id) == b"OK"

    def is_closed(cursor_id):
        try:
            node.execute("FT.CURSOR", "READ", "i", cursor_id, "COUNT", 1)
        except ResponseError as error:
            return "Cursor not found" in str(error)
        return False

    assert is_closed(deleted_id)
    # Each poll reads a row and restarts the idle time, so there are fewer polls than rows.
    assert any(time.sleep(0.2) or is_closed(idle_id) for _ in range(10))


def test_count_facets_at_one_position_while_documents_move(cluster, primary):
    """Each transaction swaps two documents' values, so the facets never change."""
    document_count, group_count = 40_000, 5
    schema = "group TAG n NUMERIC v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    replica = cluster.start_replica(primary, shards=7).wait_until_serving()
    numbers, random = list(range(document_count)), np.random.default_rng(1)

    def list_writes(key):
        """The document may gain, lose or replace its vector, and so change its row."""
        fields = ["group", f"G{numbers[key] % group_count}", "n", numbers[key]]
        if random.random() < 0.3:
            return [("HDEL", key, "v"), ("HSET", key, *fields)]
        vector = ["v", encode_vector(random.random(2))] * int(random.random() < 0.7)
        return [("HSET", key, *fields, *vector)]

    execute_commands(primary, (list_writes(key)[-1] for key in range(document_count)))
    replica.wait_until_serving(primary.get_position())
    nodes = [primary, replica, start_router(cluster, primary, replica)]
    is_done = threading.Event()

    def swap_documents():
        client = primary.connect()
        while not is_done.is_set():
            transaction = client.pipeline()
            for first, second in random.integers(document_count, size=(20, 2)).tolist():
                numbers[first], numbers[second] = numbers[second], numbers[first]
                for command in list_writes(first) + list_writes(second):
                    transaction.execute_command(*command)
            transaction.execute()

    expected = [
        {"group": f"G{group}", "c": "8000", "s": str(sum(range(group, document_count, 5)))}
        for group in range(group_count)
    ]
    steps = "GROUPBY 1 @group REDUCE COUNT 0 AS c REDUCE SUM 1 @n AS s"
    writer, end_position = threading.Thread(target=swap_documents), primary.get_position() + 400
    writer.start()
    try:
        while primary.get_position() < end_position and writer.is_alive():
            assert aggregate(nodes, "*", steps) == expected
            counts = aggregate(nodes, "@n<30000", "GROUPBY 1 @group REDUCE COUNT 0 AS c")
            assert [row["c"] for row in counts] == ["6000"] * group_count
    finally:
        is_done.set()
        writer.join()
    assert primary.get_position() >= end_position
