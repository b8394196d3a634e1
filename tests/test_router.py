"""`vecgraft router`: where it sends each command, and what a connection sees through it."""

import ssl

import numpy as np
import pytest
import redis

from harness.catalog import Catalog
from harness.certificate import create_certificate
from harness.http_client import fetch_path
from harness.ports import allocate_port
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.search import build_knn_command, execute_commands
from harness.support import wait_until


@pytest.mark.parametrize("protocol", [2, 3])
def test_reply_like_the_primary_to_a_mixed_pipeline(cluster, primary, protocol):
    cluster.start_replica(primary).wait_until_serving()
    router = cluster.start_router(primary)
    schema = "SCHEMA v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
    search = ["FT.SEARCH", "i", "*=>[KNN 3 @v $q]", "PARAMS", 2, "q", bytes(8), "NOCONTENT"]
    commands: list[list[object]] = [["FLUSHALL"], [*f"FT.CREATE i {schema}".split()]]
    for index in range(40):
        key, vector = f"k{index}", np.array([40 - index, 0], "<f4").tobytes()
        commands += [["HSET", key, "v", vector], ["HSET", key, "v", "short"], ["HGETALL", key]]
        commands += [["HGET", key, "absent"], ["NOSUCH"], ["PING"], ["HINCRBY", "n", "n", 1]]
        commands += [["MULTI"], ["HINCRBY", "n", "n", 1], ["PING"], ["HGET", "n", "n"], ["EXEC"]]
        commands += [["MULTI"], ["DBSIZE"], ["EXISTS", key], ["EXEC"], ["MULTI"], ["EXEC"]]
        commands += [["MULTI"], ["DEL", key], ["NOSUCH"], ["EXEC"], search, ["FT.INFO", "no"]]
        commands += [["MULTI"], ["DEL", key], ["DISCARD"], ["SCAN", 0, "COUNT", 5]]
    commands += [["WAIT", 1, 0], ["FT.DROPINDEX", "i"]]

    def list_replies(node):
        with RawClient(node.port) as client:
            client.execute("HELLO", protocol)
            client.send_bytes(b"".join(encode_request(*command) for command in commands))
            replies = [client.read_reply() for _ in commands]
        for reply in replies:
            if isinstance(reply, dict):
                reply.pop(b"position", None)
        return replies

    assert list_replies(router) == list_replies(primary)


def test_spread_searches_over_read_replicas_and_use_a_new_one(cluster, primary):
    catalog = Catalog(primary, 2000, 16)
    replicas = [cluster.start_replica(primary).wait_for_all_vectors()]
    router = cluster.start_router(replicas[0])
    queries = catalog.create_vectors(np.random.default_rng(1), 100)
    searches = [build_knn_command(5, query) for query in queries]
    expected = [reply for _, reply in execute_commands(replicas[0], searches)]

    def search_router():
        actual = [router.execute(*search)[1] for search in searches]
        assert [reply[1::2] for reply in actual] == [reply[1::2] for reply in expected]
        return sum(replica.get_count("search_count") > 200 for replica in replicas)

    wait_until(search_router, "searches on the first replica")
    replicas.append(cluster.start_replica(primary, shards=7))
    wait_until(lambda: search_router() == 2, "searches on the new replica")
    assert primary.get_count("search_count") < router.get_count("search_count") / 4


def test_answer_commands_about_itself(cluster, primary):
    router = cluster.start_router(primary)
    info = router.get_info()
    assert (info["is_router"], info["role"], info["is_voter"]) == ("1", "master", "0")
    query = ("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "vecgraft")
    address = wait_until(lambda: router.execute(*query), "the primary in the router's list")
    assert b":".join(address).decode() == primary.address
    with pytest.raises(redis.ResponseError, match="this is a router"):
        router.execute("FAILOVER", "FORCE")
    with RawClient(router.port) as client:
        client.send_bytes(b"HSET k f 1\r\nHGET k f\r\n*1\r\n?\r\n")
        assert [client.read_reply(), client.read_reply()] == [1, b"1"]
        assert isinstance(client.read_reply(), ErrorReply)
    assert router.terminate() == 0
    assert primary.execute("HGET", "k", "f") == b"1"


def test_use_the_password_and_tls_on_both_sides(cluster, password_file, tmp_path):
    flags = {"password_file": password_file, **create_certificate(tmp_path / "cluster")}
    authority = str(flags["tls_cert_file"])
    primary = cluster.create_node(**flags)
    router = cluster.create_router(primary, http_port=allocate_port(), **flags)
    primary.client_options = router.client_options = {"ssl": True, "ssl_ca_certs": authority}
    context = ssl.create_default_context(cafile=authority)
    router.start()
    assert fetch_path(router, "/ready", tls_context=context)[0] == 503
    primary.start()
    assert router.execute("HSET", "large", "f", bytes(4 << 20)) == 1
    assert router.execute("HGET", "large", "f") == bytes(4 << 20)
    assert fetch_path(router.wait_until_serving(), "/ready", tls_context=context)[0] == 200
    for command in (("HGET", "large", "f"), ("DEL", "large")):
        with pytest.raises(redis.AuthenticationError):
            router.connect(password=None).execute_command(*command)


def test_return_every_reply_of_a_pipeline_with_large_requests_and_replies(cluster, primary):
    router = cluster.start_router(primary)
    values = [bytes([index]) * (index * 7000) for index in range(100)]
    writes = [("HSET", index, "f", value) for index, value in enumerate(values)]
    reads = [("HGET", index, "f") for index in range(len(values))]
    increments = [("HINCRBY", "n", "n", 1)] * 10_000
    expected = [1] * len(values) + values + list(range(1, len(increments) + 1))
    assert execute_commands(router, writes + reads + increments) == expected
