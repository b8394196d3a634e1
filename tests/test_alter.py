"""`FT.ALTER … SCHEMA ADD` against a model, under writes, during a sync and across a failover."""

import contextlib
import threading
from collections import Counter

import numpy as np
import pytest
from redis import RedisError, ResponseError

from harness import encode_vector, wait_for_convergence, wait_until
from harness.router import start_router
from harness.search import execute_commands, wait_for_background_work

CREATE = "FT.CREATE i PREFIX 1 p: SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
BRAND_COUNT = 5


def build_write(key, number):
    """Some documents have no vector, and some have enough other bytes to store them apart."""
    vector = ("v", encode_vector([key, number % 7])) * (key % 4 > 0)
    note = ("note", "x" * 100) * (key % 3 == 0)
    fields = ("brand", f"brand-{number % BRAND_COUNT:020}", "n", number, *note, *vector)
    return ("HSET", f"p:{key}", *fields)


def add_fields(node, schema):
    node.execute("FT.ALTER", "i", "SCHEMA", "ADD", *schema.split())


def wait_for_indexing(node):
    wait_until(lambda: not int(node.connect().ft("i").info()["indexing"]), "the added fields")


def search_keys(node, query, *options):
    return node.execute("FT.SEARCH", "i", query, "NOCONTENT", *options)[1:]


def test_add_fields_without_touching_the_graph_or_logging_other_fields(primary):
    primary.execute(*CREATE.split(), "title", "TEXT")
    count, title = 3000, ("title", "word " * 200)
    execute_commands(primary, ((*build_write(key, key), *title) for key in range(count)))
    primary.execute("HSET", "p:1", "n", "many")
    wait_for_background_work(primary)
    old_digest = primary.get_digest()[1]
    old_bytes = int(primary.get_info("persistence")["log_appended_bytes"])

    add_fields(primary, "n NUMERIC title AS exact TAG")
    wait_for_indexing(primary)
    logged_bytes = int(primary.get_info("persistence")["log_appended_bytes"]) - old_bytes
    assert logged_bytes < count * len(title[1]) / 5
    links = slice(32, 48)
    assert primary.get_digest()[1][links] == old_digest[links]
    for node in [primary, None]:
        node = node or primary.restart(shards=3).wait_until_serving()
        assert search_keys(node, "@n:[0 3]", "SORTBY", "n", "DESC") == [b"p:3", b"p:2", b"p:0"]
        assert search_keys(node, "ismissing(@n)") == [b"p:1"]
        assert search_keys(node, "ismissing(@exact)") == []
        vector = ("PARAMS", 2, "q", encode_vector([0, 0]))
        assert search_keys(node, "@n:[100 +inf]=>[KNN 2 @v $q]", *vector) == [b"p:101", b"p:102"]


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_index_fields_of_the_payload_as_a_new_index_does(cluster, vector_storage):
    primary = cluster.start_primary(vector_storage=vector_storage)
    primary.execute(*CREATE.split())
    random, count, documents = np.random.default_rng(3), 2000, {}

    def write_fields(keys, names):
        commands = []
        for key in keys:
            words = " ".join(f"w{word}" for word in random.zipf(1.5, random.integers(1, 90)))
            values = {"title": words, "n": str(random.integers(100)), "note": "x" * (key % 300)}
            fields = {name.encode(): values[name].encode() for name in names}
            documents.setdefault(key, {}).update(fields)
            commands.append(("HSET", f"p:{key}", *sum(fields.items(), ())))
        execute_commands(primary, commands)

    write_fields(range(count), ["note", "title", "n"])
    replica = cluster.start_replica(primary, shards=5, vector_storage="remote")
    replica.wait_until_serving()
    add_fields(primary, "title TEXT n NUMERIC")
    for name in ["n", "note", "title"]:
        write_fields(random.integers(count, size=300).tolist(), [name])
    primary.execute(*CREATE.replace(" i ", " new ").split(), "title", "TEXT", "n", "NUMERIC")
    wait_for_indexing(primary)
    wait_until(lambda: primary.execute("FT.SEARCH", "new", "*", "LIMIT", 0, 0), "the new index")
    wait_for_convergence([primary, replica])

    for node in [primary, replica]:
        for query in ["w3", "w2 w7", "w40 | w9", "@n:[10 20] -w5"]:
            options = (query, "WITHSCORES", "LIMIT", 0, 30)
            expected = primary.execute("FT.SEARCH", "new", *options)
            assert expected[0] > 0
            assert node.execute("FT.SEARCH", "i", *options) == expected
        replies = execute_commands(node, (("HGETALL", f"p:{key}") for key in range(count)))
        assert replies == list(documents.values())


@pytest.mark.parametrize("is_backfill_pending", [False, True])
def test_take_an_invalid_value_of_an_added_field_for_missing(primary, is_backfill_pending):
    count = 20_000
    execute_commands(primary, (("HSET", key, "n", "N/A" if key % 2 else 5) for key in range(count)))
    create = ["FT.CREATE", "i", "SCHEMA", "brand", "TAG"]
    if is_backfill_pending:
        execute_commands(primary, [create, ["FT.ALTER", "i", "SCHEMA", "ADD", "n", "NUMERIC"]])
    else:
        primary.execute(*create)
        wait_for_indexing(primary)
        add_fields(primary, "n NUMERIC")
    wait_for_indexing(primary)

    for query, expected in [("*", count), ("ismissing(@n)", count // 2)]:
        assert primary.execute("FT.SEARCH", "i", query, "LIMIT", 0, 0) == [expected]
    for first_step in ["", f"LIMIT 0 {count}"]:
        steps = f"{first_step} GROUPBY 1 @n REDUCE COUNT 0 AS count".split()
        rows = primary.execute("FT.AGGREGATE", "i", "*", *steps)[1:]
        assert {row[1]: row[3] for row in rows} == {b"5": b"10000", None: b"10000"}


def test_refuse_invalid_changes(primary):
    primary.execute(*CREATE.split(), "n", "NUMERIC")
    for command, expected_message in [
        ("other SCHEMA ADD m NUMERIC", "Unknown Index name"),
        ("i SCHEMA ADD m NUMERIC n TAG", "Duplicate field"),
        ("i SCHEMA ADD v AS text TEXT", "both a VECTOR and another type"),
        ("i SCHEMA ADD w VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2", "not supported"),
        ("i SCHEMA DROP n", "expected ADD"),
        ("i SCHEMA ADD" + "".join(f" f{n} TAG" for n in range(300)), "expected at most 256"),
    ]:
        with pytest.raises(ResponseError, match=expected_message):
            primary.execute("FT.ALTER", *command.split())
    assert len(primary.connect().ft("i").info()["attributes"]) == 2


def test_index_the_writes_of_the_same_transaction(primary):
    primary.execute(*CREATE.split())
    primary.execute("HSET", "p:1", "other", 1)
    transaction = primary.connect().pipeline()
    for command in [
        "HSET p:1 a 1",
        "HSET p:2 a 1",
        "FT.ALTER i SCHEMA ADD a NUMERIC",
        "HSET p:3 a 1 b red",
        "FT.ALTER i SCHEMA ADD b TEXT",
    ]:
        transaction.execute_command(*command.split())
    transaction.execute()
    assert search_keys(primary, "@a:[1 1]") == [b"p:1", b"p:2", b"p:3"]
    assert search_keys(primary, "red") == [b"p:3"]


def test_index_an_added_field_each_time_that_a_reset_script_runs(primary):
    script = [["FLUSHALL"], CREATE.split(), *(build_write(key, 0) for key in range(20))]
    script.append(["FT.ALTER", "i", "SCHEMA", "ADD", "n", "NUMERIC"])
    for _ in range(3):
        execute_commands(primary, [["MULTI"], *script, ["EXEC"]])
        wait_for_indexing(primary)
        assert len(search_keys(primary, "@n:[0 0]", "LIMIT", 0, 99)) == 20


def test_give_no_partial_answer_during_a_sync_and_a_failover(cluster):
    """Each transaction swaps two documents' values, so every answer is known in advance."""
    count, proxies = 30_000, cluster.start_proxied_voters()
    voters = list(proxies)
    primary = cluster.wait_for_primary(voters)
    primary.execute(*CREATE.replace("HNSW", "FLAT").split())
    execute_commands(primary, (build_write(key, key) for key in range(count)))
    router, is_done = start_router(cluster, *voters), threading.Event()
    expected_counts = Counter({f"brand-{n:020}".encode(): count // 5 for n in range(BRAND_COUNT)})

    def swap_documents():
        random, client = np.random.default_rng(1), router.connect()
        while not is_done.is_set():
            keys = random.choice(count, 2, replace=False).tolist()
            with contextlib.suppress(RedisError), client.pipeline() as transaction:
                transaction.watch(*(f"p:{key}" for key in keys))
                numbers = [int(transaction.hget(f"p:{key}", "n")) for key in keys]
                transaction.multi()
                for key, number in zip(keys, reversed(numbers), strict=True):
                    transaction.execute_command(*build_write(key, number))
                transaction.execute()

    def check_answers(node):
        """Returns false while the node refuses the added fields."""
        try:
            steps = ("GROUPBY", 1, "@brand", "REDUCE", "COUNT", 0)
            _, *rows = node.execute("FT.AGGREGATE", "i", "*", *steps)
            totals = [
                node.execute("FT.SEARCH", "i", query, "LIMIT", 0, 0)[0]
                for query in ["@n:[0 (1000]", f"@brand:{{brand\\-{0:020}}}", "ismissing(@n)"]
            ]
        except RedisError:
            return False
        assert {row[1]: int(row[3]) for row in rows} == expected_counts
        assert totals == [1000, count // BRAND_COUNT, 0]
        return True

    writer = threading.Thread(target=swap_documents)
    writer.start()
    try:
        # The manifest of this replica precedes the first change, and its later chunks follow it.
        survivors = [voter for voter in voters if voter is not primary]
        for proxy in proxies.values():
            proxy.bytes_per_second = 20_000
        replica = cluster.start_replica(proxies[survivors[0]], shards=5)
        wait_until(lambda: "fetching a snapshot" in replica.read_log(), "the start of the sync")
        replica.pause()
        assert "received a snapshot" not in replica.read_log()
        for proxy in proxies.values():
            proxy.bytes_per_second = None
        add_fields(primary, "brand TAG")
        add_fields(primary, "n NUMERIC")
        primary.kill()
        replica.resume()
        nodes = [*survivors, replica]
        wait_until(lambda: sum(map(check_answers, [*nodes, router])) == 4, "all answers")
    finally:
        is_done.set()
        writer.join()
    wait_for_convergence(nodes)
    assert all(check_answers(node) for node in nodes)
