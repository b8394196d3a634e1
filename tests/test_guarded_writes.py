"""`WATCH`, and `HSETEX` with `FXX` or `FNX`, on a primary and through a router."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from redis import ResponseError, WatchError

from harness import wait_until
from harness.router import start_router


@pytest.fixture(params=["primary", "router"])
def node(request, cluster, primary):
    if request.param == "primary":
        return primary
    return start_router(cluster, primary, cluster.start_replica(primary).wait_until_serving())


def execute_transaction(node, *command):
    """Returns None if the transaction was aborted."""
    node.execute("MULTI")
    node.execute(*command)
    return node.execute("EXEC")


def test_set_fields_only_if_all_or_none_exist(node):
    assert node.execute("HSETEX", "p", "FXX", "FIELDS", 1, "price", 1) == 0
    assert node.execute("EXISTS", "p") == 0
    assert node.execute("HSETEX", "p", "FNX", "FIELDS", 2, "price", 2, "name", "a") == 1
    for guard in ["FNX", "FXX"]:
        assert node.execute("HSETEX", "p", guard, "FIELDS", 2, "price", 3, "color", "red") == 0
    assert node.execute("HSETEX", "p", "FXX", "KEEPTTL", "FIELDS", 1, "price", 4) == 1
    assert node.execute("WITHVERSION", 1, "HSETEX", "p", "FIELDS", 1, "size", 5) == 1
    for arguments, expected_message in [
        ("EX 5 FIELDS 1 price 9", "expiry of single fields"),
        ("FXX FNX FIELDS 1 price 9", "unknown HSETEX option 'FNX'"),
        ("FIELDS 2 price 9", "wrong number of arguments"),
        ("FIELDS 1 price 9 name", "wrong number of arguments"),
    ]:
        with pytest.raises(ResponseError, match=expected_message):
            node.execute("HSETEX", "p", *arguments.split())
    assert node.execute("HVALS", "p") == [b"4", b"a", b"5"]


def test_abort_after_every_kind_of_change(node):
    other = node.connect()
    for watched_key, changes in [
        ("p:1", ["HSET p:1 n 2"]),
        ("p:1", ["HSET p:1 n 2", "HSET p:1 n 1"]),
        ("p:1", ["DEL p:1"]),
        ("p:1", ["EXPIRE p:1 1000"]),
        ("p:1", ["FLUSHALL"]),
        ("p:1", ["FT.DROPINDEX i DD"]),
        ("absent", ["HSET absent n 1", "DEL absent"]),
    ]:
        for command in ["FLUSHALL", "FT.CREATE i PREFIX 1 p: SCHEMA n NUMERIC", "HSET p:1 n 1"]:
            node.execute(*command.split())
        assert node.execute("WATCH", "unchanged", watched_key) == b"OK"
        for change in changes:
            other.execute_command(*change.split())
        node.execute("WATCH", watched_key, "later")
        assert execute_transaction(node, "HSET", "result", "n", 1) is None, changes
        assert node.execute("EXISTS", "result") == 0


def test_abort_after_the_key_has_expired(node):
    def watch_before_expiry():
        node.execute("UNWATCH")
        node.execute("HSET", "p", "n", 1)
        node.execute("PEXPIRE", "p", 200)
        node.execute("WATCH", "p")
        return node.execute("EXISTS", "p")

    wait_until(watch_before_expiry, "a WATCH before the expiry")
    wait_until(lambda: not node.execute("EXISTS", "p"), "the expiry")
    assert execute_transaction(node, "HSET", "p", "n", 2) is None


def test_apply_a_transaction_whose_keys_are_unchanged(node):
    other = node.connect()
    node.execute("HSET", "p", "n", 1)
    node.execute("WATCH", "p", "absent")
    other.hset("other", "n", 1)
    node.execute("MULTI")
    with pytest.raises(ResponseError, match="WATCH inside MULTI"):
        node.execute("WATCH", "other")
    node.execute("PING")
    node.execute("HINCRBY", "p", "n", 1)
    assert node.execute("EXEC") == [b"PONG", 2]
    for ending in [["UNWATCH"], ["MULTI", "DISCARD"], ["MULTI", "EXEC"]]:
        node.execute("WATCH", "p")
        for command in ending:
            node.execute(command)
        count = other.hincrby("p", "n")
        assert execute_transaction(node, "HINCRBY", "p", "n", 1) == [count + 1]
    with pytest.raises(ResponseError, match="unknown command"):
        node.execute("_UNCHANGED", 1, 0, "p")


@pytest.mark.parametrize("protocol", [2, 3])
def test_lose_no_concurrent_increment(node, protocol):
    def increment_counter(_):
        with node.connect(protocol=protocol).pipeline() as pipeline:
            applied_count = 0
            while applied_count < 25:
                pipeline.watch("counter")
                count = int(pipeline.hget("counter", "n") or 0)
                pipeline.multi()
                with contextlib.suppress(WatchError):
                    applied_count += len(pipeline.hset("counter", "n", count + 1).execute())

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, range(4)))
    node.execute("HSET", "barrier", "n", 1)
    assert node.execute("HGET", "counter", "n") == b"100"


def test_miss_no_change_across_a_failover(cluster):
    """The new primary has planned neither write, and the key has its watched value again."""
    voters = cluster.start_voters()
    old_primary, router = cluster.wait_for_primary(voters), start_router(cluster, *voters)
    router.execute("HSET", "p", "n", 1)
    router.execute("WATCH", "p")
    old_primary.execute("HSET", "p", "n", 2)
    old_primary.execute("HSET", "p", "n", 1)
    old_primary.kill()
    cluster.wait_for_primary([voter for voter in voters if voter is not old_primary])

    def is_writable():
        with contextlib.suppress(ResponseError):
            return router.connect().hset("other", "n", 1) >= 0

    wait_until(is_writable, "a write through the router")
    assert execute_transaction(router, "HSET", "p", "n", 3) is None
    router.execute("HSET", "p", "n", 4)
    router.execute("WATCH", "p")
    assert execute_transaction(router, "HINCRBY", "p", "n", 1) == [5]
