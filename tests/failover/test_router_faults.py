"""What the clients of a router see while nodes fail."""

import threading
import time
from collections.abc import Sized
from functools import partial

import pytest
import redis

from harness import wait_until
from harness.background import repeat_in_background, run_in_background
from harness.faults import FAULTS, inject_fault, start_proxied_replica
from harness.products import build_search, load_products
from harness.raw_client import RawClient

# Requests before a fault, during it and after it.
PHASE_REQUEST_COUNT = 300
PIPELINE_LENGTH = 10


def wait_for_growth(items: Sized, count: int = PHASE_REQUEST_COUNT) -> None:
    expected_count = len(items) + count
    wait_until(lambda: len(items) >= expected_count, "more replies", 30)


@pytest.mark.parametrize("fault", [*FAULTS, "terminate"])
def test_fail_no_read_and_keep_positions_in_order_when_a_replica_fails(cluster, primary, fault):
    load_products(primary)
    replica, proxy = start_proxied_replica(cluster, primary)
    cluster.start_replica(primary).wait_until_serving()
    router = cluster.start_router(primary)
    replies = []

    def read_own_writes(key, stop):
        client, last_position = router.connect(), 0
        while not stop.is_set():
            pipeline = client.pipeline(transaction=False).hincrby(key, "n", 1).hget(key, "n")
            for x in range(PIPELINE_LENGTH):
                pipeline.execute_command("WITHPOSITION", *build_search(x, 1))
            written, read, *searches = pipeline.execute()
            assert int(read) == written
            for x, (position, hits) in enumerate(searches):
                assert position >= last_position
                assert hits == [1, b"p:%d" % x]
                last_position = position
            replies.extend(searches)

    def wait_until_replica_is_used():
        old_count = replica.get_count("search_count")
        wait_until(lambda: replica.get_count("search_count") > old_count + 50, "its searches")

    with run_in_background(*(partial(read_own_writes, f"k{index}") for index in range(3))):
        wait_until_replica_is_used()
        end_fault = inject_fault(fault, replica, proxy)
        wait_for_growth(replies)
        end_fault()
        wait_until_replica_is_used()


@pytest.mark.parametrize("fault", ["kill", "pause", "failover"])
def test_apply_each_write_at_most_once_and_fail_only_those_in_flight(cluster, fault):
    primary, *followers = cluster.start_voters()
    router = cluster.start_router(primary)
    acknowledged: list[str] = []
    unknown: list[str] = []
    reads: list[int] = []

    def increment_new_keys(writer_index: int, stop: threading.Event) -> None:
        client, number = router.connect(), 0
        while not stop.is_set():
            keys = [f"{writer_index}:{number + index}" for index in range(PIPELINE_LENGTH)]
            number += PIPELINE_LENGTH
            pipeline = client.pipeline(transaction=False)
            for key in keys:
                pipeline.hincrby(key, "n", 1)
            for key, reply in zip(keys, pipeline.execute(raise_on_error=False), strict=True):
                assert reply == 1 or str(reply).startswith("TIMEOUT "), reply
                (acknowledged if reply == 1 else unknown).append(key)

    def read_position(client: redis.Redis) -> None:
        reads.append(client.execute_command("WITHPOSITION", "DBSIZE")[0])
        time.sleep(0.002)

    writers = [partial(increment_new_keys, index) for index in range(2)]
    with (
        repeat_in_background(partial(read_position, router.connect())),
        run_in_background(*writers),
    ):
        wait_for_growth(acknowledged)
        if fault == "failover":
            assert router.execute("FAILOVER") == b"OK"
        else:
            getattr(primary, fault)()
        if fault == "kill":
            # It reaches the router when no primary runs, and waits there.
            time.sleep(0.2)
            assert router.execute("HINCRBY", "late", "n", 1) == 1
        successor = cluster.wait_for_primary(followers)
        wait_for_growth(acknowledged)
    assert reads == sorted(reads)
    assert len(unknown) <= (0 if fault == "failover" else len(writers) * PIPELINE_LENGTH)
    pipeline = successor.connect().pipeline(transaction=False)
    for key in acknowledged + unknown:
        pipeline.hget(key, "n")
    values = pipeline.execute()
    assert set(values[: len(acknowledged)]) == {b"1"}
    assert set(values) <= {b"1", None}


def test_fail_no_write_that_is_pipelined_before_a_cursor_during_failover(cluster):
    voters = cluster.start_voters()
    load_products(voters[0])
    router = cluster.start_router(*voters)
    counts = []

    def write_and_open_cursors(key, stop):
        client, expected_count = router.connect(), 0
        while not stop.is_set():
            pipeline = client.pipeline(transaction=False).hincrby(key, "n", 1)
            pipeline.execute_command("FT.AGGREGATE", "products", "*", "WITHCURSOR")
            expected_count += 1
            assert pipeline.execute()[0] == expected_count
            counts.append(expected_count)

    with run_in_background(*(partial(write_and_open_cursors, f"k{index}") for index in range(4))):
        for _ in range(3):
            wait_for_growth(counts, 20)
            assert router.execute("FAILOVER") == b"OK"
        wait_for_growth(counts, 20)


def test_answer_reads_but_none_below_a_seen_position_without_a_primary(cluster):
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("HSET", "k", "f", "old")
    replica = cluster.start_replica(proxy).wait_until_serving(primary.get_position())
    router = cluster.start_router(proxy)
    writer, reader = router.connect(), router.connect()
    wait_until(lambda: reader.hget("k", "f") and replica.get_count("read_count"), "a read there")
    replica.pause()
    # More than the sockets hold, so that the replica never gets the last write.
    writer.hset("large", "f", bytes(40 << 20))
    writer.hset("k", "f", "new")
    primary.kill()
    proxy.drop_connections()
    replica.resume()

    assert reader.hget("k", "f") == b"old"
    with pytest.raises(redis.BusyLoadingError, match="no node can answer this read at position"):
        writer.hget("k", "f")
    assert router.connect().hget("k", "f") == b"old"


@pytest.mark.parametrize("later_request", ["write", "read"])
def test_never_apply_a_timed_out_write_after_a_later_request(cluster, later_request):
    primary, proxy = cluster.start_proxied_primary()
    with RawClient(cluster.start_router(proxy).port) as client:
        assert client.execute("HSET", "k", "f", "first") == 1
        with proxy.hold_chunk(b"delayed value"):
            assert client.execute("HSET", "k", "f", "delayed value").message.startswith("TIMEOUT ")
            expected = b"first"
            if later_request == "write":
                expected = b"last"
                assert client.execute("HSET", "k", "f", expected) == 0
            else:
                assert client.execute("HGET", "k", "f") == expected
        assert client.execute("HSET", "k", "other", 1) == 1
        assert client.execute("HGET", "k", "f") == primary.execute("HGET", "k", "f") == expected


def test_never_apply_a_timed_out_write_when_its_primary_leads_again(cluster):
    proxies = cluster.start_proxied_voters()
    primary, successor, _ = proxies

    def transfer_leadership(source, target):
        assert source.execute("FAILOVER", "TO", "127.0.0.1", proxies[target].port) == b"OK"
        cluster.wait_for_primary([target])

    with RawClient(cluster.start_router(*proxies.values()).port) as client:
        assert client.execute("HSET", "k", "f", "first") == 1
        with proxies[primary].hold_chunk(b"delayed value"):
            assert client.execute("HSET", "k", "f", "delayed value").message.startswith("TIMEOUT ")
            transfer_leadership(primary, successor)
            assert client.execute("HSET", "k", "f", "last") == 0
            transfer_leadership(successor, primary)
        assert client.execute("HSET", "k", "other", 1) == 1
        assert client.execute("HGET", "k", "f") == b"last"
