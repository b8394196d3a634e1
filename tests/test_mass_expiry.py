"""Keys with one deadline vanish at one position on every node, long before they are deleted."""

import time

import numpy as np

from harness import encode_vector, wait_for_convergence, wait_until
from harness.search import execute_commands, search_knn, wait_for_background_work

KEY_COUNT = 20_000
LIVE_STRIDE = 100
LIVE_NUMBERS = range(0, KEY_COUNT, LIVE_STRIDE)
LIVE_KEYS = {f"d:{number}" for number in LIVE_NUMBERS}
VECTORS = np.random.default_rng(5).standard_normal((KEY_COUNT, 16)).astype(np.float32)


def load_expiring_documents(primary):
    """Returns the first DBSIZE after all but `LIVE_KEYS` have reached one deadline."""
    schema = "t TAG n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM 16 DISTANCE_METRIC L2"
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA {schema}".split())
    execute_commands(
        primary,
        (
            ("HSET", f"d:{number}", "t", "all", "n", number, "v", encode_vector(vector))
            for number, vector in enumerate(VECTORS)
        ),
    )
    primary.execute("HSET", "d:without_vector", "t", "all", "n", -1)
    keys = [f"d:{number}" for number in range(KEY_COUNT) if number % LIVE_STRIDE]
    deadline_ms = int(time.time() * 1000) + 3000
    execute_commands(
        primary, (("PEXPIREAT", key, deadline_ms) for key in [*keys, "d:without_vector"])
    )
    wait_until(lambda: primary.execute("DBSIZE") <= KEY_COUNT, "the first expiry")
    return primary.execute("DBSIZE")


def check_only_live_keys_exist(node):
    assert node.execute("DBSIZE") == len(LIVE_KEYS)
    assert {key.decode() for key in node.execute("KEYS", "*")} == LIVE_KEYS
    assert {key.decode() for key in node.execute("SCAN", 0, "COUNT", 10**6)[1]} == LIVE_KEYS
    assert node.execute("EXISTS", *(f"d:{number}" for number in range(1, 1000))) == 9
    assert (node.execute("HGETALL", "d:1"), node.execute("TTL", "d:1")) == ([], -2)
    info = node.execute("FT.INFO", "i")
    assert int(info[info.index(b"num_docs") + 1]) == len(LIVE_KEYS)
    for query in ("*", "@t:{all}", "-@t:{none}", "@n:[-inf +inf]"):
        assert node.execute("FT.SEARCH", "i", query, "LIMIT", 0, 0) == [len(LIVE_KEYS)]
    page = node.execute("FT.SEARCH", "i", "*", "SORTBY", "n", "LIMIT", 0, 2, "NOCONTENT")
    assert page[1:] == [b"d:0", b"d:100"]
    distances = ((VECTORS[LIVE_NUMBERS] - VECTORS[1]) ** 2).sum(axis=1)
    expected_keys = [f"d:{LIVE_NUMBERS[index]}" for index in np.argsort(distances)[:10]]
    for filter_expression in ("*", "@t:{all}"):
        assert search_knn(node, 10, VECTORS[1], filter_expression).keys == expected_keys
    arguments = ("NOCONTENT", "PARAMS", 2, "q", encode_vector(VECTORS[1]), "DIALECT", 2)
    reply = node.execute("FT.SEARCH", "i", "@v:[VECTOR_RANGE 1e9 $q]", *arguments)
    assert reply == [len(LIVE_KEYS), *(key.encode() for key in expected_keys)]


def test_hide_expired_keys_at_once_across_sync_restart_and_failover(cluster):
    primary, *followers = cluster.start_voters()
    assert load_expiring_documents(primary) == len(LIVE_KEYS)
    position = primary.get_position()
    primary.execute("SAVE")
    replica = cluster.start_replica(*followers, shards=3)
    for node in [primary, *followers, replica]:
        check_only_live_keys_exist(node.wait_until_serving(position))
    primary.restart()
    successor = cluster.wait_for_primary()
    for node in cluster.nodes:
        check_only_live_keys_exist(node.wait_until_serving(position))

    assert successor.execute("HSET", "d:1", "t", "new") == 1
    assert successor.execute("HGETALL", "d:1") == [b"t", b"new"]
    assert successor.execute("TTL", "d:1") == -1
    assert successor.execute("DEL", "d:1", "d:2") == 1
    wait_for_background_work(successor)
    wait_for_convergence(cluster.nodes)
    check_only_live_keys_exist(replica)
