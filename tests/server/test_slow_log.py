"""SLOWLOG and FT.PROFILE, on a node and through a router."""

import time
from pathlib import Path

import pytest
import redis
from redis.commands.search import reducers
from redis.commands.search.aggregation import AggregateRequest
from redis.commands.search.query import Query

from harness import Cluster, Node, encode_vector
from harness.products import build_search, load_products
from harness.raw_client import RawClient
from harness.router import repeat_through_router, start_router


def list_commands(node: Node) -> list[list[bytes]]:
    """Returns the arguments of each entry, oldest first, except for SLOWLOG and CONFIG."""
    commands = [entry[3] for entry in reversed(node.execute("SLOWLOG", "GET", -1))]
    return [words for words in commands if words[0] not in (b"SLOWLOG", b"CONFIG")]


def log_all_commands(node: Node) -> None:
    node.execute("CONFIG", "SET", "slowlog-log-slower-than", 0)
    node.execute("SLOWLOG", "RESET")


@repeat_through_router
@pytest.mark.parametrize("protocol", [2, 3])
def test_give_entries_that_redis_py_parses(primary: Node, protocol: int) -> None:
    load_products(primary)
    client = primary.connect(protocol=protocol, client_name="shop")
    log_all_commands(primary)
    client.hset("k", "a", "b")
    client.hget("k", "a")
    read, write = client.slowlog_get(2)
    assert (write["command"], read["command"]) == (b"HSET k a b", b"HGET k a")
    assert read["id"] == write["id"] + 1
    assert write["duration"] > 0
    assert abs(read["start_time"] - time.time()) < 600
    assert read["client_name"] == b"shop"
    assert read["client_address"].startswith(b"127.0.0.1:")
    assert client.config_set("slowlog-log-slower-than", -1)
    assert client.slowlog_reset()
    client.execute_command(*build_search(0))
    assert client.slowlog_len() == 0


@repeat_through_router
def test_bound_arguments_and_entries(primary: Node) -> None:
    log_all_commands(primary)
    primary.execute("HSET", "k", "a", bytes(1 << 20))
    primary.execute("EXISTS", *range(1000))
    primary.execute("EXISTS", *range(31))
    with RawClient(primary.port) as client:
        client.send_bytes(b'HGET k "b c"\r\nMULTI\r\nHLEN k\r\nDEL k\r\nEXEC\r\n')
        assert [client.read_reply() for _ in range(5)][-1] == [1, 1]
    numbers = [b"%d" % number for number in range(31)]
    assert list_commands(primary) == [
        [b"HSET", b"k", b"a", bytes(128) + b"... (1048448 more bytes)"],
        [b"EXISTS", *numbers[:30], b"... (970 more arguments)"],
        [b"EXISTS", *numbers],
        [b"HGET", b"k", b"b c"],
        [b"MULTI", b"HLEN", b"k", b"DEL", b"k"],
    ]
    for _ in range(150):
        primary.execute("DBSIZE")
    assert (primary.execute("SLOWLOG", "LEN"), len(primary.execute("SLOWLOG", "GET"))) == (128, 10)
    primary.execute("CONFIG", "SET", "SLOWLOG-MAX-LEN", 3)
    assert primary.execute("SLOWLOG", "LEN") == 3
    for arguments in ("slowlog-max-len 7 maxmemory 1", "slowlog-max-len 1025", "slowlog-max-len"):
        with pytest.raises(redis.ResponseError, match="slowlog-max-len"):
            primary.execute("CONFIG", "SET", *arguments.split())
    assert primary.execute("CONFIG", "GET", "slowlog-max-*") == [b"slowlog-max-len", b"3"]


@repeat_through_router
def test_log_no_password(cluster: Cluster, password_file: Path) -> None:
    primary = cluster.start_primary(password_file=password_file)
    log_all_commands(primary)
    with RawClient(primary.port) as client:
        for prefix in ("AUTH", "HELLO 2 AUTH default", "AUTH nobody", "AUHT", "WITHPOSITION AUTH"):
            client.execute(*prefix.split(), "open sesame")
        for words in (["MULTI"], ["AUTH", "open sesame"], ["EXEC"], ["DBSIZE"]):
            client.execute(*words)
    assert list_commands(primary) == [[b"DBSIZE"]]


def test_log_only_commands_above_the_threshold(cluster: Cluster) -> None:
    primary = cluster.start_primary(slowlog_ms=2500)
    primary.execute("DBSIZE")
    # It waits for 3 s.
    with pytest.raises(redis.ResponseError, match="TIMEOUT"):
        primary.execute("WITHPOSITION", "MIN", 1000, "DBSIZE")
    assert list_commands(primary) == [[b"WITHPOSITION", b"MIN", b"1000", b"DBSIZE"]]


def test_log_a_routed_search_on_the_node_that_executes_it(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    router = start_router(cluster, primary)
    log_all_commands(primary)
    router.execute(*build_search(0))
    [entry] = [entry for entry in primary.execute("SLOWLOG", "GET") if entry[3][0] == b"FT.SEARCH"]
    assert entry[4:] == [b"", b"forwarded"]


@repeat_through_router
@pytest.mark.parametrize("protocol", [2, 3])
def test_give_profiles_that_redis_py_parses(primary: Node, protocol: int) -> None:
    schema = "t TAG v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    primary.execute("HSET", "k", "t", "red", "v", encode_vector([1, 0]))
    index = primary.connect(protocol=protocol, decode_responses=True).ft("i")
    search = Query("@t:{red}=>[KNN 1 @v $q]").return_field("t")
    aggregation = AggregateRequest("*").group_by("@t", reducers.count())
    for query, parameters in ((search, {"q": encode_vector([0, 0])}), (aggregation, None)):
        reply = index.profile(query, limited=True, query_params=parameters)
        if protocol == 3:
            results, profile = reply.info["Results"]["results"], reply.info["Profile"]
        else:
            results, profile = reply[0].docs if query is search else reply[0].rows, reply[1].info
        assert len(results) == 1
        assert "red" in str(results[0])
        assert "Total profile time" in str(profile)
