"""A router answers like one node, and uses only the nodes of its cluster."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis

from harness import Cluster, Node, allocate_port, get_binary_path, wait_until
from harness.background import repeat_in_background
from harness.certificate import create_certificate
from harness.http_client import fetch_path
from harness.products import build_search, load_products
from harness.raw_client import RawClient, encode_request
from harness.router import create_router, get_statistic, start_router
from harness.search import execute_commands

MIB = 1 << 20


@pytest.mark.parametrize("protocol", [2, 3])
def test_reply_with_the_same_bytes_as_a_node(cluster: Cluster, protocol: int) -> None:
    commands = [
        "HSET k a 1 b 2",
        "WITHPOSITION HINCRBY k a 5",
        "HINCRBYFLOAT k b x",
        "WITHVERSION 3 HSET versioned f 1",
        "WITHVERSION 2 HSET versioned f 2",
        "HGETALL k",
        "WITHPOSITION MIN 1 HGET k absent",
        "PING",
        "TYPE k",
        "FT.SEARCH products @category:{odd} SORTBY price",
        "FT.SEARCH absent *",
        "HSET p:1 v short",
        *("MULTI", "HGETALL k", "ECHO a", "FT.SEARCH absent *", "WITHPOSITION EXEC"),
        *("MULTI", "HDEL k a", "WITHPOSITION HGETALL k", "HINCRBY k b 1", "EXEC"),
        *("MULTI", "WITHPOSITION EXEC"),
        "WITHPOSITION MIN 1 DEL k",
        "FT._LIST",
        "QUIT",
    ]
    replies = []
    for endpoint in (cluster.start_primary(), start_router(cluster, cluster.start_primary())):
        endpoint.execute(
            *["FT.CREATE", "products", "SCHEMA", "category", "TAG", "price", "NUMERIC"]
        )
        endpoint.execute("HSET", "p:1", "category", "odd", "price", 1)
        with RawClient(endpoint.port) as client:
            client.execute("HELLO", protocol)
            client.send_bytes("".join(f"{command}\r\n" for command in commands).encode())
            replies.append(client.read_until_closed())
    assert replies[0] == replies[1]


def test_read_own_writes_at_positions_that_never_fall(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    replicas = [cluster.start_replica(proxy).wait_until_serving()]
    proxy.round_trip_s = 0.02
    replicas.append(cluster.start_replica(proxy).wait_until_serving())
    proxy.round_trip_s = 0
    router = start_router(cluster, proxy, *replicas)
    read = b"WITHPOSITION HGET own n\n"
    with (
        repeat_in_background(lambda: primary.execute("HINCRBY", "other", "n", 1)),
        RawClient(router.port) as client,
    ):
        replies = []
        for number in range(1, 40):
            client.send_bytes(b"WITHPOSITION HINCRBY own n 1\n" + read * 40)
            replies += [client.read_reply() for _ in range(41)]
            assert {int(value) for _, value in replies[-41:]} == {number}
    positions = [position for position, _ in replies]
    assert positions == sorted(positions)


def test_send_searches_of_an_open_connection_to_a_new_replica(
    cluster: Cluster, primary: Node
) -> None:
    router = start_router(cluster, primary)
    load_products(router)
    expected_reply = router.execute(*build_search(5.1))
    replica = cluster.start_replica(primary, shards=7)

    def has_replica_searched() -> bool:
        assert router.execute(*build_search(5.1)) == expected_reply
        return get_statistic(replica, "search_count") > 0

    wait_until(has_replica_searched, "a search on the replica")
    router.execute("HSET", "k", "f", 1)
    assert router.execute("WAIT", 1, 0) == 1
    assert router.execute("WAIT", 2, 50) == 1


def test_time_out_a_position_that_no_node_reaches(cluster: Cluster, primary: Node) -> None:
    router = start_router(cluster, primary)
    with pytest.raises(redis.ResponseError, match=r"TIMEOUT .* expected at least 1000"):
        router.execute("WITHPOSITION", "MIN", 1000, "HSET", "k", "f", 1)
    assert router.execute("EXISTS", "k") == 0


def test_answer_a_search_with_a_timeout_before_a_later_read_ends(
    cluster: Cluster, primary: Node
) -> None:
    primary.execute("FT.CREATE", "i", "SCHEMA", "text", "TEXT", "tag", "TAG")
    execute_commands(primary, (("HSET", n, "text", "a c b c " * 6000) for n in range(300)))
    search = encode_request("FT.SEARCH", "i", "@tag:{absent}", "TIMEOUT", 8000)
    endless_search = encode_request("FT.SEARCH", "i", "|".join(['"a b"'] * 2000))
    router = start_router(cluster, primary)
    with RawClient(router.port) as client:
        client.send_bytes(search + endless_search)
        assert client.read_reply() == [0]


def test_use_neither_of_two_clusters(cluster: Cluster) -> None:
    primaries = [cluster.start_primary(), cluster.start_primary()]
    router = create_router(cluster, *primaries).start()
    wait_until(lambda: "several clusters" in router.get_info()["detail"], "the refusal")
    with RawClient(router.port) as reader, RawClient(router.port) as writer:
        reader.send_bytes(b"DBSIZE\n")
        assert writer.execute("HSET", "k", "f", 1).message.startswith("NOREPLICAS")
        assert "several clusters" in reader.read_reply().message
    assert [primary.execute("DBSIZE") for primary in primaries] == [0, 0]


def test_send_nothing_to_another_cluster_at_a_reused_address(
    cluster: Cluster, primary: Node, tmp_path: Path
) -> None:
    router = start_router(cluster, primary)
    router.execute("HSET", "k", "f", 1)
    # The router's links then meet the other cluster before it has a report from there.
    router.pause()
    cluster.wait_for_primary([primary.restart(data_dir=tmp_path / "other")])
    with RawClient(router.port) as reader, RawClient(router.port) as writer:
        reader.send_bytes(b"DBSIZE\n")
        writer.send_bytes(b"HSET k f 2\n")
        router.resume()
        assert "another cluster" in reader.read_reply().message
        assert writer.read_reply().message.startswith("NOREPLICAS")
    assert primary.execute("DBSIZE") == 0


def test_refuse_nodes_with_another_cluster_name(cluster: Cluster, primary: Node) -> None:
    router = create_router(cluster, primary, cluster_name="shop", http_port=allocate_port()).start()
    wait_until(lambda: "shop" in router.get_info()["detail"], "the refusal")
    assert fetch_path(router, "/health")[0] == 200
    assert fetch_path(router, "/ready")[0] == 503


def test_route_with_a_password_and_tls(
    cluster: Cluster, password_file: Path, tmp_path: Path
) -> None:
    flags = create_certificate(tmp_path / "tls") | {"password_file": password_file}
    primary = cluster.create_node(**flags)
    router = create_router(cluster, primary, **flags)
    for node in (router, primary):
        node.client_options = {"ssl": True, "ssl_ca_certs": str(flags["tls_cert_file"])}
        node.start()
    load_products(router.wait_for_nodes(1))
    assert router.execute(*build_search(5.1, 1)) == [1, b"p:5"]
    with pytest.raises(redis.AuthenticationError):
        router.connect(password=None).dbsize()


def test_report_state_and_refuse_operator_commands(cluster: Cluster, primary: Node) -> None:
    router = start_router(cluster, primary, http_port=allocate_port())
    assert fetch_path(router, "/ready")[0] == 200
    assert "vecgraft_serving_nodes 1\n" in fetch_path(router, "/metrics")[1]
    assert primary.address in fetch_path(router, "/nodes")[1]
    assert router.execute("ROLE")[0] == b"master"
    status = subprocess.check_output([get_binary_path(), "status", "--address", router.address])
    assert primary.address in status.decode()
    for command in ("FAILOVER FORCE", "BACKUP b", "SENTINEL MASTERS"):
        with pytest.raises(redis.ResponseError, match=f"router.*{primary.address}"):
            router.execute(*command.split())
    assert router.terminate() == 0


def test_charge_large_replies_to_the_budgets_of_router_and_node(cluster: Cluster) -> None:
    primary = cluster.start_primary(max_client_memory="128mb")
    router = start_router(cluster, primary, max_client_memory="32mb")
    router.execute("HSET", "large", "f", bytes(4 * MIB))
    assert execute_commands(router, [("HGET", "large", "f")] * 20) == [bytes(4 * MIB)] * 20
    for field_count in (10, 100):
        with pytest.raises(redis.ResponseError, match="--max-client-memory"):
            router.execute("HMGET", "large", *["f"] * field_count)
    pipeline = router.connect().pipeline().hincrby("k", "n").hmget("large", ["f"] * 10)
    with pytest.raises(redis.OutOfMemoryError, match="--max-client-memory"):
        pipeline.execute()
    assert pipeline.hincrby("k", "n").hget("large", "f").execute() == [1, bytes(4 * MIB)]


def test_bound_the_memory_of_replies_that_many_connections_await(cluster: Cluster) -> None:
    primary, value = cluster.start_primary(), bytes(900_000)
    primary.execute("HSET", "large", "f", value)
    router = start_router(cluster, primary, max_client_memory="64mb")
    start_bytes = [read_peak_bytes(process) for process in (router, primary)]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(32) as executor:
        clients = [stack.enter_context(RawClient(router.port)) for _ in range(600)]
        router.pause()
        for client in clients:
            client.send_bytes(b"HGET large f\n")
        router.resume()
        replies = executor.map(lambda client: client.read_reply(), clients)
        assert all(reply == value or reply.message.startswith("OOM") for reply in replies)
    for process, byte_count in zip((router, primary), start_bytes, strict=True):
        assert read_peak_bytes(process) - byte_count < 200 * MIB


def read_peak_bytes(node: Node) -> int:
    assert node.process is not None
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) << 10
