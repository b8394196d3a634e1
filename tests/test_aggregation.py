"""Facets and cursors, against a model in Python, on every kind of node."""

import math
import threading
from collections import Counter, defaultdict
from typing import Any

import numpy as np
import pytest
from redis import ResponseError
from redis.commands.search import reducers
from redis.commands.search.aggregation import AggregateRequest, Asc, Desc

from harness import Cluster, encode_vector, wait_for_convergence, wait_until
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
        yield [primary, replica, cluster.start_router(primary)]
    finally:
        cluster.close()


def decode_rows(rows):
    words = [[word if word is None else word.decode() for word in row] for row in rows]
    return [dict(zip(row[::2], row[1::2], strict=True)) for row in words]


def aggregate(nodes, query, options, *arguments):
    """Returns the rows, which must be equal on all nodes, with a cold and with a warm cache."""
    command = ("FT.AGGREGATE", "i", query, *options.split(), *arguments)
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
            assert float(row["__generated_aliassumprice"]) == math.fsum(prices)
            assert float(row["mean"]) == math.fsum(prices) / len(prices)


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
        ("FT.AGGREGATE i * GROUPBY 0 REDUCE TOLIST 1 @color", "'TOLIST' is not supported"),
        ("FT.AGGREGATE i * GROUPBY 0 REDUCE SUM 0", "missing property"),
        ("FT.AGGREGATE i * APPLY 1 AS one", "APPLY is not supported"),
        ("FT.TAGVALS i price", "not a TAG field"),
        ("FT.CURSOR READ i 12345", "Cursor not found"),
        ("EVAL return 0", "scripting is not supported"),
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


def test_read_all_pages_of_a_cursor_from_one_position(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "n", "NUMERIC")
    execute_commands(primary, (("HSET", number, "n", number) for number in range(25)))
    open_cursor = ("FT.AGGREGATE", "i", "*", "LOAD", 1, "@n", "WITHCURSOR", "COUNT", 10)
    (_, *rows), cursor_id = primary.execute(*open_cursor)
    _, deleted_id = primary.execute(*open_cursor)
    _, idle_id = primary.execute(*open_cursor, "MAXIDLE", 1)
    primary.execute("FLUSHALL")

    page_lengths = []
    while cursor_id:
        (_, *page), cursor_id = primary.execute("FT.CURSOR", "READ", "i", cursor_id, "COUNT", 8)
        page_lengths.append(len(page))
        rows += page
    assert page_lengths == [8, 7]
    assert sorted(int(number) for _, number in rows) == list(range(25))
    assert primary.execute("FT.CURSOR", "DEL", "i", deleted_id) == b"OK"

    def is_closed(cursor_id):
        try:
            primary.execute("FT.CURSOR", "READ", "i", cursor_id, "COUNT", 1)
        except ResponseError as error:
            return "Cursor not found" in str(error)
        return False

    assert is_closed(deleted_id)
    wait_until(lambda: is_closed(idle_id), "the end of an idle cursor")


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
            assert aggregate([primary, replica], "*", steps) == expected
    finally:
        is_done.set()
        writer.join()
    assert primary.get_position() >= end_position
