"""`SLOWLOG`, `FT.PROFILE`, and the counters that show which queries are slow or fail."""

import numpy as np
import pytest
import redis
from redis.commands.search import reducers
from redis.commands.search.aggregation import AggregateRequest
from redis.commands.search.query import Query

from harness import allocate_port, encode_vector, wait_until
from harness.http_client import fetch_path
from harness.products import build_search, load_products
from harness.search import ReplicatedIndex, execute_commands


@pytest.fixture
def nodes(cluster):
    primary = cluster.start_primary(http_port=allocate_port())
    load_products(primary)
    replica = cluster.start_replica(primary, shards=7, http_port=allocate_port())
    replica.wait_until_serving(primary.get_position())
    return [primary, replica, cluster.start_router(primary, http_port=allocate_port())]


def test_log_the_reads_above_the_threshold(nodes):
    for node in nodes:
        client = node.connect(client_name="shop")
        assert client.config_get("slowlog-*")["slowlog-log-slower-than"] == "10000"
        client.config_set("slowlog-log-slower-than", 0)
        client.slowlog_reset()
        client.execute_command("FT.SEARCH", "products", "*", "PARAMS", 2, "p", "x" * 200)
        client.exists(*range(40))
        client.config_set("slowlog-log-slower-than", 60_000_000)
        client.execute_command(*build_search(0))

        assert client.slowlog_len() == 2
        newer, older = client.slowlog_get()
        assert (newer["id"] - older["id"], newer["client_name"]) == (1, b"shop")
        assert newer["command"].endswith(b" 29 ... (10 more arguments)")
        assert older["command"].startswith(b"FT.SEARCH products * PARAMS 2 p xx")
        assert older["command"].endswith(b"x... (72 more bytes)")
        assert older["duration"] > 0
        assert client.slowlog_get(1) == [newer]


def test_count_errors_by_prefix(nodes):
    for node in nodes:
        old_count = node.get_count("total_error_replies")
        for command in ["FT.SEARCH absent *", "HGET", "HELLO 9"]:
            with pytest.raises(redis.ResponseError):
                node.execute(*command.split())
        assert node.get_count("total_error_replies") == old_count + 3
        assert node.connect().info("errorstats")["errorstat_NOPROTO"] == {"count": 1}
        metrics = fetch_path(node, "/metrics")[1]
        assert 'vecgraft_errors_total{prefix="NOPROTO"} 1\n' in metrics
        assert 'vecgraft_errors_total{prefix="OOM"} 0\n' in metrics


def test_report_the_latency_of_each_index_and_the_key_counts(nodes):
    primary, replica, _ = nodes
    primary.execute("FT.CREATE", "other", "SCHEMA", "t", "TEXT")
    primary.execute("FT.ALIASADD", "alias", "other")
    primary.execute("EXPIRE", "p:1", 1000)
    replica.wait_until_serving(primary.get_position())
    for node in [primary, replica]:
        for name, query in [("products", "*"), ("other", "*"), ("alias", '"two words"')]:
            node.execute("FT.SEARCH", name, query)
        metrics = fetch_path(node, "/metrics")[1]
        assert 'vecgraft_index_search_duration_seconds_count{index="products"} 1\n' in metrics
        assert 'vecgraft_index_search_duration_seconds_count{index="other"} 2\n' in metrics
    expected_line = "keys=20,expires=1,avg_ttl=0"
    wait_until(lambda: replica.get_info("keyspace").get("db0") == expected_line, expected_line)

    primary.execute("FT.DROPINDEX", "other")
    assert 'index="other"' not in fetch_path(primary, "/metrics")[1]


def read_profile(information):
    """redis-py removes the list around the only shard of a RESP3 reply."""
    shards = information.info[1]
    words = shards[0] if len(shards) == 1 else shards
    words = [word.decode() if isinstance(word, bytes) else word for word in words]
    return dict(zip(words[::2], words[1::2], strict=True))


@pytest.mark.parametrize("protocol", [2, None])
def test_profile_a_search_and_an_aggregation_with_redis_py(nodes, protocol):
    primary, replica, router = nodes
    for node, answering_nodes in [(primary, [primary]), (replica, [replica]), (router, nodes[:2])]:
        index = node.connect(protocol=protocol).ft("products")
        query = Query("*=>[KNN 3 @v $q]").no_content()
        result, information = index.profile(query, query_params={"q": encode_vector([0, 0])})
        assert [document.id for document in result.docs] == ["p:0", "p:1", "p:2"]
        profile = read_profile(information)
        assert profile["Node"] in [other.address for other in answering_nodes]
        assert (profile["Method"], profile["Vectors read"]) == ("exact scan", 20)
        assert float(profile["Total profile time"]) > 0

        request = AggregateRequest("*").group_by("@category", reducers.count())
        result, information = index.profile(request, limited=True)
        assert len(result.rows) == 2
        assert read_profile(information)["Method"] == "filter"


def test_name_the_method_of_each_search(cluster):
    document_count, index = 30_000, ReplicatedIndex(cluster, attaches_first=False)
    index.create_index(dimension=32)
    vectors = np.random.default_rng(1).random((document_count, 4)).repeat(8, axis=1)
    commands = (("HSET", f"d:{n}", "n", n, "v", encode_vector(v)) for n, v in enumerate(vectors))
    execute_commands(index.primary, commands)
    index.wait_for_calibration()
    client = index.primary.connect().ft("i")
    for query, expected_method, max_vector_count in [
        ("*=>[KNN 3 @v $q EF_RUNTIME 10]", "traversal", 1000),
        ("@n>10=>[KNN 3 @v $q EF_RUNTIME 10]", "filtered traversal", 1000),
        ("@n<600=>[KNN 3 @v $q EF_RUNTIME 10]", "code scan", 1000),
        ("@n<50=>[KNN 3 @v $q]", "exact scan", 50),
    ]:
        parameters = {"q": encode_vector(vectors[0])}
        profile = read_profile(client.profile(Query(query), query_params=parameters)[1])
        assert profile["Method"] == expected_method
        assert 3 <= profile["Vectors read"] <= max_vector_count
