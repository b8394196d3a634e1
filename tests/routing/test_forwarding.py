"""A busy node gives searches to idle ones, and its clients cannot tell."""

import contextlib
import time
from collections.abc import Iterator
from functools import partial

import pytest

from harness import Cluster, Node, encode_vector, wait_until
from harness.background import repeat_in_background
from harness.products import build_search, load_products
from harness.raw_client import RawClient, encode_request
from harness.router import get_statistic
from harness.search import execute_commands

PRODUCT_COUNT = 900
PIPELINE_LENGTH = 300
# It costs the node far more than its client, and outlasts a queue on a starved machine.
SEARCH = encode_request("WITHPOSITION", *build_search(-1e6, 100), "LIMIT", 0, 1, "TIMEOUT", 60_000)


@pytest.fixture
def primary(cluster: Cluster) -> Node:
    primary = cluster.start_primary(threads=1)
    load_products(primary, PRODUCT_COUNT)
    return primary


@contextlib.contextmanager
def saturate_node(node: Node) -> Iterator[set[tuple[int, bytes]]]:
    """Yields the position and the hit of each answer. Checks P4 across all connections."""
    answers: set[tuple[int, bytes]] = set()
    last_positions = [0] * 4

    def send_pipeline(index: int, client: RawClient) -> None:
        position = max(last_positions)
        client.send_bytes(b"WITHPOSITION DBSIZE\n".join([b"", SEARCH * PIPELINE_LENGTH, b""]))
        for _ in range(PIPELINE_LENGTH + 2):
            min_position, (position, reply) = position, client.read_reply()
            assert position >= min_position
            last_positions[index] = position
            if isinstance(reply, list):
                answers.add((position, reply[1]))

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in last_positions]
        with repeat_in_background(*(partial(send_pipeline, *pair) for pair in enumerate(clients))):
            yield answers


def wait_for_increase(node: Node, name: str, increase: int = 500) -> None:
    min_count = get_statistic(node, name) + increase
    wait_until(lambda: get_statistic(node, name) >= min_count, f"{name} of {min_count}")


@pytest.mark.parametrize("is_primary_busy", [False, True])
def test_forward_to_a_new_replica_and_keep_positions_and_hits_exact(
    cluster: Cluster, primary: Node, is_primary_busy: bool
) -> None:
    busy_node = primary if is_primary_busy else cluster.start_replica(primary, threads=1)
    busy_node.wait_for_all_vectors()
    nearest_keys, writer = {0: b"p:0"}, primary.connect()

    def insert_nearest_product() -> None:
        key, vector = b"p:new%d" % len(nearest_keys), encode_vector([-10 * len(nearest_keys), 0])
        nearest_keys[writer.execute_command("WITHPOSITION", "HSET", key, "v", vector)[0]] = key
        time.sleep(0.01)

    with repeat_in_background(insert_nearest_product), saturate_node(busy_node) as answers:
        new_replica = cluster.start_replica(primary, shards=7)
        wait_for_increase(new_replica, "search_count", 2000)
        wait_until(lambda: len(answers) > 20, "answers at many positions")
    assert get_statistic(busy_node, "forwarded_search_count") > 0
    for position, key in answers:
        assert key == nearest_keys[max(p for p in nearest_keys if p <= position)]


@pytest.mark.parametrize("fault", ["kill", "terminate", "pause"])
def test_fail_no_search_when_the_receiver_fails(
    cluster: Cluster, primary: Node, fault: str
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    with saturate_node(primary):
        wait_for_increase(primary, "forwarded_search_count")
        getattr(replica, fault)()
        wait_for_increase(primary, "search_count", 8 * PIPELINE_LENGTH)


def test_spend_the_timeout_of_a_forwarded_search_once(cluster: Cluster, primary: Node) -> None:
    primary.execute("FT.CREATE", "texts", "PREFIX", 1, "t:", "SCHEMA", "text", "TEXT")
    execute_commands(primary, (("HSET", f"t:{n}", "text", "a c b c " * 6000) for n in range(100)))
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    endless_search = ("FT.SEARCH", "texts", "|".join(['"a b"'] * 2000), "TIMEOUT", 300)
    replies = []

    def has_expired_on_the_replica() -> bool:
        replies.append(client.execute(*endless_search))
        return get_statistic(replica, "expired_search_count") >= 3

    with saturate_node(primary), RawClient(primary.port) as client:
        wait_until(has_expired_on_the_replica, "forwarded searches that expire")
    assert all(reply.message.startswith("TIMEOUT") for reply in replies)
    expired_counts = [get_statistic(node, "expired_search_count") for node in (primary, replica)]
    assert sum(expired_counts) <= len(replies)


def test_show_no_position_that_a_cut_off_node_has_not_reached(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    load_products(primary, PRODUCT_COUNT)
    current_replica = cluster.start_replica(proxy).wait_for_all_vectors()
    # Only the connections of the next replica pass both proxies.
    link_proxy = cluster.create_proxy(primary)
    proxy.target_port = link_proxy.port
    replica = cluster.start_replica(proxy, threads=1).wait_for_all_vectors()
    with saturate_node(replica):
        wait_for_increase(current_replica, "search_count")
        link_proxy.pause()
        primary.execute("DEL", "p:0")
        current_replica.wait_until_serving(primary.get_position())
        wait_for_increase(replica, "search_count", 8 * PIPELINE_LENGTH)


def test_forward_nothing_from_an_unloaded_node(cluster: Cluster, primary: Node) -> None:
    cluster.start_replica(primary).wait_for_all_vectors()
    with saturate_node(primary):
        wait_for_increase(primary, "forwarded_search_count")
    wait_until(lambda: get_statistic(primary, "searches_per_second") == 0, "the end of the load")

    def search_without_forwarding() -> bool:
        forwarded_count = get_statistic(primary, "forwarded_search_count")
        for _ in range(50):
            time.sleep(0.02)
            primary.execute(*build_search(1))
        return get_statistic(primary, "forwarded_search_count") == forwarded_count

    # A preemption can resemble a queue. The node keeps its links for 30 s.
    wait_until(search_without_forwarding, "50 searches that stay on the node", 20)


def test_forward_nothing_with_no_forwarding(cluster: Cluster, primary: Node) -> None:
    replica = cluster.start_replica(primary, threads=1, no_forwarding=True).wait_for_all_vectors()
    with saturate_node(replica):
        wait_for_increase(replica, "search_count", 10_000)
    assert get_statistic(primary, "search_count") == 0
