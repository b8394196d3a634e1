"""A random pipeline gets the same bytes from a plain node, a forwarding node and a router."""

import random
from pathlib import Path

from harness import Cluster, Node, wait_until
from harness.background import repeat_in_background
from harness.products import build_search, load_products
from harness.raw_client import RawClient, encode_request
from harness.router import get_statistic, start_router

SEED_COUNT = 40
REQUEST_COUNT = 150
USERS = "reader read-only reader-password\nwriter read-write writer-password\n"
# It outlasts a queue on a starved machine.
LONG_TIMEOUT = ("TIMEOUT", 60_000)


def generate_request(generator: random.Random, prefix: str) -> tuple[object, ...]:
    key, number = f"{prefix}:{generator.randrange(4)}", generator.randrange(800)
    user = generator.choice(["reader", "writer", "writer"])
    search = (*build_search(number + 0.1), *LONG_TIMEOUT)
    reads = [search] * 6 + [("HGET", key, "n"), ("HGETALL", key), ("EXISTS", key), ("WATCH", key)]
    writes = [("HINCRBY", key, "n", number), ("HSET", key, "text", number), ("DEL", key)]
    refusals = [("DEBUG", "DIGEST"), ("FLUSHALL", "NOW"), ("_UNCHANGED", 1, 0, key), ("SAVE",)]
    errors = [
        ("FT.SEARCH", "absent", "*", *LONG_TIMEOUT),
        ("FT.SEARCH", "products", "@price:["),
        ("HGET", key),
        ("HINCRBY", key, "text", "x"),
        ("UNKNOWN",),
    ]
    transactions = [("MULTI",), ("EXEC",), ("EXEC",), ("DISCARD",), ("UNWATCH",)]
    session = [("ECHO", number), ("AUTH", user, f"{user}-password"), ("FT.CURSOR", "READ", "i", 1)]
    kinds = [reads, writes, refusals, errors, transactions, session]
    return generator.choice(generator.choices(kinds, [12, 3, 3, 2, 2, 2])[0])


def execute_pipeline(endpoint: Node, seed: int) -> bytes:
    generator = random.Random(seed)
    requests = [generate_request(generator, f"seed-{seed}") for _ in range(REQUEST_COUNT)]
    with RawClient(endpoint.port) as client:
        client.execute("HELLO", 2, "AUTH", "writer", "writer-password")
        client.send_bytes(b"".join(encode_request(*request) for request in requests) + b"QUIT\n")
        return client.read_until_closed()


def test_reply_alike_to_pipelines_of_reads_writes_refusals_and_errors(
    cluster: Cluster, password_file: Path, tmp_path: Path
) -> None:
    (tmp_path / "users").write_text(USERS)
    flags = {"password_file": password_file, "users_file": tmp_path / "users"}
    plain_node, busy_node, routed_node = (
        cluster.start_primary(threads=1, **flags) for _ in range(3)
    )
    for node in (plain_node, busy_node, routed_node):
        load_products(node, 900)
    cluster.start_replica(busy_node, **flags).wait_for_all_vectors()
    replica = cluster.start_replica(routed_node, **flags).wait_for_all_vectors()
    router = start_router(cluster, routed_node, replica, **flags)
    expected_replies = [execute_pipeline(plain_node, seed) for seed in range(SEED_COUNT)]
    assert all(b"-NOPERM" in replies and b"p:" in replies for replies in expected_replies)
    for seed in range(SEED_COUNT):
        assert execute_pipeline(router, seed) == expected_replies[seed], f"seed {seed}"

    costly_search = encode_request(*build_search(-1e6, 100), "LIMIT", 0, 1, *LONG_TIMEOUT)

    def saturate_node() -> None:
        with RawClient(busy_node.port) as client:
            client.execute("AUTH", "reader", "reader-password")
            client.send_bytes(costly_search * 300 + b"QUIT\n")
            client.read_until_closed()

    with repeat_in_background(*[saturate_node] * 4):
        wait_until(lambda: get_statistic(busy_node, "forwarded_search_count"), "forwarding")
        for seed in range(SEED_COUNT):
            assert execute_pipeline(busy_node, seed) == expected_replies[seed], f"seed {seed}"
