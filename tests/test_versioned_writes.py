"""`WITHVERSION` makes resent writes and reordered whole-document events harmless."""

import random

import pytest
import redis

from harness import encode_vector, wait_for_convergence, wait_until
from harness.search import execute_commands

PRODUCT_COUNT = 500
SCHEMA = "price NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"


def create_event(number, version):
    """Each product has the versions 1 to 4, and a third of its events are deletes."""
    if (number + version) % 3 == 0:
        return ("WITHVERSION", version, "DEL", f"p:{number}")
    vector = encode_vector([number, version])
    return ("WITHVERSION", version, "HSET", f"p:{number}", "price", version, "v", vector)


def check_last_events(node):
    expected_keys = {b"p:%d" % number for number in range(PRODUCT_COUNT) if (number + 4) % 3}
    assert node.execute("DBSIZE") == len(expected_keys)
    assert set(node.execute("KEYS", "*")) == expected_keys
    for query in ["*", "@price:[4 4]"]:
        _, *keys = node.execute("FT.SEARCH", "i", query, "NOCONTENT", "LIMIT", 0, PRODUCT_COUNT)
        assert set(keys) == expected_keys


def test_skip_old_events_after_a_sync_a_restart_and_a_failover(cluster, primary):
    primary.execute(*f"FT.CREATE i SCHEMA {SCHEMA}".split())
    numbers = range(PRODUCT_COUNT)
    events = [create_event(number, version) for number in numbers for version in range(1, 5)]
    random.Random(1).shuffle(events)
    execute_commands(primary, events)
    check_last_events(primary)
    primary.execute("SAVE")
    cluster.wait_for_primary([primary.restart(shards=3)])
    replica = cluster.start_replica(primary, shards=7).wait_for_all_vectors()
    wait_for_convergence([primary, replica])
    primary.execute("VOTER", "ADD", "127.0.0.1", replica.port)
    primary.execute("FAILOVER")
    cluster.wait_for_primary([replica])
    assert {replica.execute(*event) for event in events} == {None}
    check_last_events(replica)


def test_compare_with_the_version_before_the_transaction(primary):
    commands = ["MULTI", "WITHVERSION 5 DEL k", "WITHVERSION 5 HINCRBY k n 2", "EXEC"]
    for expected_replies in [[0, 2], [None, None]]:
        assert [primary.execute(*command.split()) for command in commands][-1] == expected_replies
    assert primary.execute("HINCRBY", "k", "n", 1) == 3
    position, reply = primary.execute("WITHPOSITION", "withversion", 5, "DEL", "k")
    assert reply is None
    later_position, reply = primary.execute("WITHPOSITION", "WITHVERSION", 6, "HSET", "k", "n", 3)
    assert (later_position > position, reply) == (True, 0)


def test_keep_the_version_of_an_expired_key(primary):
    primary.execute("WITHVERSION", 1, "HSET", "k", "f", 1)
    primary.execute("WITHVERSION", 2**63 - 1, "PEXPIRE", "k", 1)
    wait_until(lambda: primary.execute("DBSIZE") == 0, "the expiry")
    assert primary.execute("WITHVERSION", 2**63 - 1, "HSET", "k", "f", 1) is None
    assert (primary.execute("TTL", "k"), primary.execute("SCAN", 0)) == (-2, [b"0", []])


def test_remove_a_tombstone_after_the_retention(cluster):
    primary = cluster.start_primary(version_retention_seconds=1)
    _, empty_digest = primary.get_digest()
    primary.execute("WITHVERSION", 9, "DEL", "k")
    wait_until(lambda: primary.get_digest()[1] == empty_digest, "an empty store")
    assert primary.execute("WITHVERSION", 1, "HSET", "k", "f", 1) == 1


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("", "wrong number of arguments"),
        ("9", "wrong number of arguments"),
        ("9 HSET k f", "wrong number of arguments"),
        ("9 PERSIST k k", "PERSIST|persist"),
        ("1.5 DEL k", "version"),
        ("-1 DEL k", "version"),
        ("9223372036854775808 DEL k", "version"),
        ("9 DEL k other", "exactly one key"),
        ("9 HGET k f", "exactly one key"),
        ("9 FLUSHALL", "exactly one key"),
        ("9 WITHVERSION 9 DEL k", "exactly one key"),
        ("9 HINCRBY k f 1", "not an integer"),
    ],
)
def test_store_no_version_for_a_failed_write(primary, arguments, expected_message):
    primary.execute("HSET", "k", "f", "text")
    with pytest.raises(redis.ResponseError, match=expected_message):
        primary.execute("WITHVERSION", *arguments.split())
    assert primary.execute("WITHVERSION", 1, "DEL", "k") == 1
