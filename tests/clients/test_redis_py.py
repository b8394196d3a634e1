"""redis-py, with RESP2, RESP3 and Sentinel."""

import os
from typing import Any

import pytest
import redis
from redis.commands.search.field import NumericField, TagField, TextField, VectorField
from redis.commands.search.index_definition import IndexDefinition
from redis.commands.search.query import Query
from redis.sentinel import Sentinel

from harness import Cluster, Node, encode_vector, wait_until
from harness.products import build_search, load_products
from harness.router import repeat_through_router

SCHEMA = [
    TagField("category"),
    NumericField("price", sortable=True),
    TextField("title"),
    VectorField("v", "HNSW", {"TYPE": "FLOAT32", "DIM": 2, "DISTANCE_METRIC": "L2"}),
]


def search_keys(index: Any, query: Any) -> list[str]:
    result = index.search(query, {"q": encode_vector([0, 0])})
    if isinstance(result, dict):  # With an explicit protocol=3, redis-py returns the raw map.
        return [hit["id"] for hit in result["results"]]
    return [document.id for document in result.docs]


@pytest.mark.parametrize("protocol", [None, 2, 3])
@repeat_through_router
def test_create_load_search_update_and_delete(primary: Node, protocol: int | None) -> None:
    client: Any = redis.Redis("127.0.0.1", primary.port, protocol=protocol, client_name="test")
    index = client.ft("products")
    index.create_index(SCHEMA, definition=IndexDefinition(prefix=["p:"]))
    pipeline = client.pipeline()
    for n in range(30):
        fields = {"category": ["even", "odd"][n % 2], "price": n, "title": f"red shoe {n}"}
        pipeline.hset(f"p:{n}", mapping=fields | {"v": encode_vector([n, 0])})
    assert pipeline.execute() == [4] * 30

    query = Query("(@category:{odd} @price:[3 +inf])=>[KNN 3 @v $q AS score]").sort_by("score")
    query.return_fields("score", "price")
    assert search_keys(index, query) == ["p:3", "p:5", "p:7"]
    client.hset("p:29", "v", encode_vector([1, 0]))
    assert client.unlink("p:3", "absent") == 1
    assert search_keys(index, query) == ["p:29", "p:5", "p:7"]
    by_price = Query("red shoe").sort_by("price", asc=False).paging(1, 2).no_content()
    assert search_keys(index, by_price) == ["p:28", "p:27"]
    assert search_keys(index, Query('@title:"shoe 7"').no_content()) == ["p:7"]
    assert search_keys(index, Query('@title:"shoe red"').no_content()) == []

    assert len(set(client.scan_iter("p:*", count=7))) == client.dbsize() == 29
    assert client.hgetall("p:1")[b"v"] == encode_vector([1, 0])
    assert client.info()["db0"]["keys"] == 29
    assert 29 in index.info().values()
    index.dropindex(delete_documents=True)
    assert client.dbsize() == 0


@repeat_through_router
def test_expire_key_on_primary_and_replica(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    replica = cluster.start_replica(primary, shards=3).wait_until_serving(primary.get_position())
    client = primary.connect()
    assert client.expire("p:1", 1000)
    assert 990 < client.ttl("p:1") <= 1000
    assert client.persist("p:1")
    assert client.pexpire("p:0", 50)
    expected_hits = [3, b"p:1", b"p:2", b"p:3"]
    wait_until(lambda: replica.execute(*build_search(0)) == expected_hits, "expiry on the replica")
    assert client.flushall()
    wait_until(lambda: replica.execute("DBSIZE") == 0, "FLUSHALL on the replica")


@repeat_through_router
def test_swap_index_behind_alias(primary: Node) -> None:
    client = primary.connect()
    for name in ("old", "new"):
        client.ft(name).create_index(SCHEMA, definition=IndexDefinition(prefix=[f"{name}:"]))
        client.hset(f"{name}:1", "v", encode_vector([1, 0]))
    query = Query("*=>[KNN 5 @v $q]").no_content()
    client.ft("old").aliasadd("live")
    assert search_keys(client.ft("live"), query) == ["old:1"]
    client.ft("new").aliasupdate("live")
    assert search_keys(client.ft("live"), query) == ["new:1"]
    assert sorted(primary.execute("FT._LIST")) == [b"new", b"old"]


@pytest.mark.parametrize("protocol", [2, 3])
def test_follow_failover_through_sentinel(cluster: Cluster, protocol: int) -> None:
    voters = cluster.start_voters()
    options: dict[str, Any] = {"protocol": protocol, "socket_timeout": 5}
    sentinel = Sentinel([("127.0.0.1", v.port) for v in voters], sentinel_kwargs=options, **options)
    writer = sentinel.master_for("vecgraft")
    assert writer.hset("k", "before", 1) == 1
    events = voters[1].connect(protocol=protocol).pubsub(ignore_subscribe_messages=True)
    events.subscribe("+switch-master")
    events.get_message(timeout=30)

    voters[0].kill()

    primary = cluster.wait_for_primary(voters[1:])
    expected_event = f"vecgraft 127.0.0.1 {voters[0].port} 127.0.0.1 {primary.port}".encode()
    assert wait_until(events.get_message, "+switch-master")["data"] == expected_event
    wait_until(lambda: writer.hset("k", "after", 1) in (0, 1), "a write to the new primary")
    assert primary.execute("HMGET", "k", "before", "after") == [b"1", b"1"]


def test_discover_replica_only_once_it_serves(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    proxy.bytes_per_second = 200_000
    for number in range(20):
        primary.execute("HSET", os.urandom(1 << 20), "f", number)
    sentinel = Sentinel([("127.0.0.1", primary.port)])
    replica = cluster.start_replica(proxy)

    wait_until(lambda: replica.address.encode() in primary.execute("NODES"), "the replica's status")
    assert sentinel.discover_slaves("vecgraft") == []
    assert replica.get_info()["state"] != "serving"

    proxy.bytes_per_second = None
    addresses = wait_until(lambda: sentinel.discover_slaves("vecgraft"), "a discovered replica")
    assert addresses == [("127.0.0.1", replica.port)]
    assert sentinel.slave_for("vecgraft").dbsize() == 20
