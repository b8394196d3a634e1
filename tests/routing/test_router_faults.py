"""A router hides the faults of nodes from readers, and applies a write at most once and in time."""

import contextlib
import os
import re
import select
import signal
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise

import pytest
import redis

from harness import Cluster, Node, Proxy, wait_until
from harness.background import repeat_in_background
from harness.catalog import load_catalog
from harness.products import build_search, load_products
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.router import Router, get_statistic, start_router

SEARCH = encode_request(*build_search(5.1, 1))
WRITER_COUNT = 4
ROLLING_RESTART_COUNT = int(os.environ.get("VECGRAFT_TEST_RESTART_COUNT", "5"))


@contextlib.contextmanager
def run_clients(
    router: Router, client_count: int, run_step: Callable[[int, RawClient], bool]
) -> Iterator[Callable[[], None]]:
    """Yields a function that waits until `run_step` has succeeded five times on each connection."""
    counts = [0] * client_count

    def count_step(index: int, client: RawClient) -> None:
        counts[index] += run_step(index, client)

    def wait_for_progress() -> None:
        old_counts = counts.copy()
        wait_until(lambda: all(map(lambda n, o: n > o + 5, counts, old_counts)), "progress")

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(router.port)) for _ in range(client_count)]
        with repeat_in_background(*(partial(count_step, *pair) for pair in enumerate(clients))):
            wait_for_progress()
            yield wait_for_progress
            wait_for_progress()


def check_searches(_: int, client: RawClient) -> bool:
    client.send_bytes(SEARCH * 3)
    assert [client.read_reply() for _ in range(3)] == [[1, b"p:5"]] * 3
    return True


def start_proxied_replica(cluster: Cluster, primary: Node) -> tuple[Node, Proxy]:
    replica = cluster.create_node(replica_of=primary.address)
    proxy = cluster.create_proxy(replica)
    return replica.start(advertise=proxy.address).wait_for_all_vectors(), proxy


@pytest.mark.parametrize("fault", ["kill", "terminate", "pause", "cut off"])
def test_fail_no_search_when_a_replica_fails(cluster: Cluster, primary: Node, fault: str) -> None:
    load_products(primary)
    replica, proxy = start_proxied_replica(cluster, primary)
    router = start_router(cluster, primary, proxy)
    inject_fault, repair_fault = {
        "kill": (replica.kill, replica.start),
        "terminate": (replica.terminate, replica.start),
        "pause": (replica.pause, replica.resume),
        "cut off": (proxy.pause, proxy.resume),
    }[fault]

    def wait_for_replica_searches() -> None:
        count = get_statistic(replica, "search_count")
        wait_until(lambda: get_statistic(replica, "search_count") > count + 50, "searches")

    with run_clients(router, 4, check_searches) as wait_for_progress:
        wait_for_replica_searches()
        inject_fault()
        wait_for_progress()
        repair_fault()
        wait_for_replica_searches()


@pytest.mark.parametrize("fault", ["kill", "pause", "lag"])
def test_bound_the_wait_for_a_node_by_the_timeout_option(
    cluster: Cluster, primary: Node, fault: str
) -> None:
    load_products(primary)
    router = start_router(cluster, primary)
    prefix = ("WITHPOSITION", "MIN", 10**6) if fault == "lag" else ()
    if fault != "lag":
        getattr(primary, fault)()
    with RawClient(router.port) as client:
        client.send_bytes(encode_request(*prefix, *build_search(5.1, 1), "TIMEOUT", 150) * 3)
        for _ in range(3):
            message = client.read_reply().message
            assert re.match("TIMEOUT .*its TIMEOUT", message)


def test_answer_a_small_read_while_a_large_reply_is_in_transit(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("HSET", "k", "small", 1, "medium", bytes(2 << 20), "large", bytes(32 << 20))
    router = start_router(cluster, proxy, threads=1)
    # These open the connection for large replies.
    assert all(router.execute("HGET", "k", "medium") == bytes(2 << 20) for _ in range(5))
    proxy.bytes_per_second, byte_count = 1 << 20, proxy.forwarded_byte_count
    with RawClient(router.port) as exporter:
        exporter.send_bytes(b"HGET k large\n")
        wait_until(lambda: proxy.forwarded_byte_count > byte_count + (1 << 20), "a large reply")
        assert router.execute("HGET", "k", "small") == b"1"
        assert proxy.forwarded_byte_count < byte_count + (32 << 20)


def test_start_no_write_of_a_closed_client_after_a_late_search(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("FT.CREATE", "i", "SCHEMA", "tag", "TAG")
    primary.execute("HSET", "k", "tag", "a", "payload", bytes(1_000_000))
    router = start_router(cluster, proxy)
    router.execute("DEL", "absent")
    proxy.bytes_per_second = 700_000
    with RawClient(router.port) as client:
        client.send_bytes(b"FT.SEARCH i @tag:{a} TIMEOUT 300\nHSET late f 1\n")
        client.socket.shutdown(socket.SHUT_WR)
        assert b"".join(iter(partial(client.socket.recv, 1 << 20), b"")).startswith(b"-TIMEOUT")
    assert primary.execute("EXISTS", "late") == 0


def test_wait_for_the_only_node_while_it_is_paused(cluster: Cluster, primary: Node) -> None:
    """One search is sent before the router excludes the node, and one after."""
    load_products(primary)
    router = start_router(cluster, primary)
    with RawClient(router.port) as first, RawClient(router.port) as second:
        check_searches(0, first)
        primary.pause()
        first.send_bytes(SEARCH)
        router.wait_for_nodes(0)
        second.send_bytes(SEARCH)
        assert select.select([first.socket, second.socket], [], [], 3.5)[0] == []
        primary.resume()
        assert first.read_reply() == second.read_reply() == [1, b"p:5"]


def test_search_without_a_primary_through_a_new_router(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    bounded_replica = cluster.start_replica(primary, ready_max_lag_ms=500).wait_for_all_vectors()
    primary.kill()
    wait_until(lambda: int(replica.get_info()["lag_ms"]) > 5500, "a lag beyond the default limit")
    router = start_router(cluster, replica)
    with run_clients(router, 2, check_searches):
        pass
    assert get_statistic(bounded_replica, "search_count") == 0


@pytest.mark.parametrize("fault", ["kill", "pause", "terminate", "failover"])
def test_fail_only_writes_in_flight_when_the_primary_changes(cluster: Cluster, fault: str) -> None:
    primary, *followers = cluster.start_voters()
    router = start_router(cluster, primary, *followers)
    leadership_count = int(primary.get_info()["leadership_count"])
    outcomes = [Counter[str]() for _ in range(WRITER_COUNT)]

    def increment_counter(index: int, client: RawClient) -> bool:
        reply = client.execute("HINCRBY", index, "n", 1)
        is_error = isinstance(reply, ErrorReply)
        outcome = reply.message.split()[0] if is_error else "applied"
        # On a starved machine, an election can outlast the router's wait.
        if outcome != "NOREPLICAS" or time.monotonic() < fault_time + 3.5:
            outcomes[index][outcome] += 1
        return not is_error

    fault_time = time.monotonic()
    with run_clients(router, WRITER_COUNT, increment_counter):
        fault_time = time.monotonic()
        primary.execute("FAILOVER") if fault == "failover" else getattr(primary, fault)()
        cluster.wait_for_primary(followers)
    successor = cluster.wait_for_primary(followers)
    change_count = int(successor.get_info()["leadership_count"]) - leadership_count
    for index, counts in enumerate(outcomes):
        applied_count, unknown_count = counts.pop("applied"), counts.pop("TIMEOUT", 0)
        assert not counts
        assert unknown_count <= change_count - (fault in ("terminate", "failover"))
        assert 0 <= int(successor.execute("HGET", index, "n")) - applied_count <= unknown_count


def test_apply_no_write_twice_for_a_stock_client_during_a_long_outage(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    router = start_router(cluster, primary, *followers)
    client = redis.Redis(port=router.port)
    client.ping()
    for follower in followers:
        follower.pause()
    wait_until(lambda: not primary.is_primary(), "the loss of the quorum")
    # After a socket timeout, the client would reconnect and send the write again.
    with pytest.raises(redis.ResponseError, match="NOREPLICAS"):
        client.hincrby("counter", "n")
    for follower in followers:
        follower.resume()
    cluster.wait_for_primary()
    assert client.hincrby("counter", "n") == 1


def test_drop_a_waiting_write_whose_client_has_left(cluster: Cluster, primary: Node) -> None:
    router = start_router(cluster, primary)
    primary.kill()
    router.wait_for_nodes(0)
    with RawClient(router.port) as client:
        client.send_bytes(b"PING\nHSET abandoned f 1\n")
        client.read_reply()
    cluster.wait_for_primary([primary.start()])
    router.execute("HSET", "later", "f", 1)
    assert primary.execute("KEYS", "*") == [b"later"]


def test_provoke_no_resend_of_a_pipeline_whose_cluster_fails(
    cluster: Cluster, primary: Node
) -> None:
    router = start_router(cluster, primary)
    with RawClient(router.port) as client:
        client.send_bytes(b"HINCRBY k n 1\nHGET k")
        assert client.read_reply() == 1
        primary.kill()
        client.send_bytes(b" n\nHINCRBY k n 1\n")
        prefixes = [client.read_reply().message.split()[0] for _ in range(2)]
    assert prefixes == ["LOADINGDATA", "NOREPLICAS"]


@pytest.mark.parametrize("delay", ["paused router", "paused link"])
@pytest.mark.parametrize("uses_second_router", [False, True])
def test_keep_the_later_write_of_a_client_that_timed_out_on_another_path(
    cluster: Cluster, delay: str, uses_second_router: bool
) -> None:
    primary, proxy = cluster.start_proxied_primary()
    second_path = start_router(cluster, proxy) if uses_second_router else primary
    second_path.execute("HSET", "order", "state", "first")
    # Only the links of the next router pass both proxies.
    link_proxy = cluster.create_proxy(primary)
    proxy.target_port = link_proxy.port
    router = start_router(cluster, proxy)
    delayed = router if delay == "paused router" else link_proxy
    with RawClient(router.port) as client:
        client.execute("HSET", "other", "f", 1)
        delayed.pause()
        client.send_bytes(b"HSET order state old\n")
        time.sleep(0.1)
        client.socket.shutdown(socket.SHUT_WR)
        second_path.execute("HSET", "order", "state", "new")
        delayed.resume()
        assert "not applied" in client.read_reply().message
    assert primary.execute("HGET", "order", "state") == b"new"


def test_see_a_close_behind_a_pipeline_that_exceeds_the_socket_buffer(
    cluster: Cluster, primary: Node
) -> None:
    router = start_router(cluster, primary)
    with RawClient(router.port) as client:
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        client.execute("PING")
        router.pause()
        client.send_bytes(b"HSET order state old\n" + encode_request("DEL", bytes(10_000)) * 30)
        time.sleep(0.3)
        client.socket.shutdown(socket.SHUT_WR)
        primary.execute("HSET", "order", "state", "new")
        router.resume()
        assert "not applied" in client.read_reply().message


def test_count_every_increment_of_one_key_from_several_paths(
    cluster: Cluster, primary: Node
) -> None:
    routers, values = [start_router(cluster, primary) for _ in range(2)], []

    def increment_counter(_: int, client: RawClient | Node) -> bool:
        values.append(client.execute("HINCRBY", "counter", "n", 1))
        return True

    with (
        repeat_in_background(partial(increment_counter, 0, primary)),
        run_clients(routers[0], 2, increment_counter),
        run_clients(routers[1], 2, increment_counter),
    ):
        wait_until(lambda: len(values) > 300, "increments")
    assert sorted(values) == list(range(1, len(values) + 1))


def test_follow_a_forced_failover_and_leave_the_old_primary(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    replica = cluster.start_replica(proxy).wait_for_all_vectors()
    router = start_router(cluster, proxy, replica)
    router.execute("HSET", "k", "f", "old")
    router.execute("WAIT", 1, 0)
    primary.kill()
    wait_until(lambda: replica.get_info()["master_link_status"] == "down", "the lost primary")
    replica.execute("FAILOVER", "FORCE")
    primary.start()
    # A router learns of the force with its next poll, and cannot exclude the old primary before.
    wait_until(lambda: router.get_info().get("primary_address") == replica.address, "the switch")
    router.execute("HSET", "k", "f", "new")
    assert replica.execute("HGET", "k", "f") == router.execute("HGET", "k", "f") == b"new"
    skipped_position = replica.get_position() - 100_000
    with pytest.raises(redis.ResponseError, match="another history"):
        router.execute("WITHPOSITION", "MIN", skipped_position, "HSET", "k", "f", "wrong")
    assert replica.execute("HGET", "k", "f") == b"new"


def test_apply_writes_that_were_read_before_a_failover_and_start_long_after_it(
    cluster: Cluster,
) -> None:
    primary, *followers = cluster.start_voters()
    router = start_router(cluster, primary, *followers)
    with RawClient(router.port) as client:
        client.send_bytes(b"DEL k\nWAIT 9 5000\n" + b"HINCRBY k n 1\nEXISTS k\n" * 50)
        client.read_reply()
        primary.execute("FAILOVER")
        assert [client.read_reply() for _ in range(101)][1::2] == list(range(1, 51))


def test_serve_after_the_primary_has_restarted_its_leadership(cluster: Cluster) -> None:
    """A refused batch ends a leadership, and the next one of the same node takes a queued write."""
    primary, *followers = cluster.start_voters()
    router = start_router(cluster, primary, *followers)
    with RawClient(primary.port) as deleter, RawClient(router.port) as incrementer:
        wait_until(lambda: incrementer.execute("HSET", "other", "f", 1) in (0, 1), "a routed write")
        for follower in followers:
            follower.pause()
        deleter.send_bytes(encode_request("DEL", "missing"))
        # The fault needs two batches. If the writes share one, the assertions hold too.
        time.sleep(0.02)
        incrementer.send_bytes(encode_request("HINCRBY", "key", "count", 1))
        assert isinstance(deleter.read_reply(), ErrorReply)
        for follower in followers:
            follower.resume()
        reply = incrementer.read_reply()
        wait_until(lambda: incrementer.execute("HSET", "other", "f", 2) in (0, 1), "a routed write")
        count = incrementer.execute("HGET", "key", "count")
        assert count == b"1" or (count is None and isinstance(reply, ErrorReply))


def test_keep_the_later_write_of_a_timed_out_client_on_a_key_that_others_write(
    cluster: Cluster,
) -> None:
    primary, proxy = cluster.start_proxied_primary()
    proxy.round_trip_s = 0.1
    router = start_router(cluster, proxy)
    router.execute("DEL", "absent")
    keys = [f"k{index}" for index in range(16)]
    third_client = primary.connect()

    def write_twice(index: int) -> None:
        with RawClient(router.port) as client:
            client.send_bytes(encode_request("HSET", keys[index], "state", "old"))
            select.select([client.socket], [], [], 0.05 + 0.025 * index)
            client.socket.shutdown(socket.SHUT_WR)
            primary.connect().hset(keys[index], "state", "new")
            client.read_reply()

    def write_all_keys() -> None:
        for key in keys:
            third_client.hincrby(key, "views")

    with repeat_in_background(write_all_keys), ThreadPoolExecutor(len(keys)) as executor:
        list(executor.map(write_twice, range(len(keys))))
    assert [primary.execute("HGET", key, "state") for key in keys] == [b"new"] * len(keys)


def test_report_an_abandoned_write_although_its_connection_has_written_again(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    router = start_router(cluster, primary, replica)
    with RawClient(router.port) as client, RawClient(router.port) as unaffected_client:
        unaffected_client.execute("HSET", "kept", "f", 1)
        assert unaffected_client.execute("WAIT", 1, 0) == 1
        replica.terminate()
        assert client.execute("HSET", "abandoned", "f", 1) == 1
        primary.kill()
        replica.start().execute("FAILOVER", "FORCE")
        wait_until(lambda: router.get_info().get("primary_address") == replica.address, "switch")
        for connection in (client, unaffected_client):
            connection.execute("HSET", "later", "f", 1)
        assert client.execute("WAIT", 1, 0) == 0
        assert "another history" in client.execute("HGET", "abandoned", "f").message
        assert client.execute("HGET", "later", "f") == b"1"
        assert unaffected_client.execute("HGET", "kept", "f") == b"1"


@pytest.mark.parametrize("round_trip_s", [0, 0.02])
def test_fail_no_request_during_rolling_restarts(cluster: Cluster, round_trip_s: float) -> None:
    proxies = cluster.start_proxied_voters()
    for proxy in proxies.values():
        proxy.round_trip_s = round_trip_s
    router, idle_router = (start_router(cluster, *proxies.values()) for _ in range(2))
    counts, reply_times = [0] * WRITER_COUNT, [[] for _ in range(WRITER_COUNT)]

    def increment_and_read(index: int, client: RawClient) -> bool:
        counts[index] += 1
        assert client.execute("HINCRBY", index, "n", 1) == counts[index]
        assert int(client.execute("HGET", index, "n")) == counts[index]
        reply_times[index].append(time.monotonic())
        return True

    with run_clients(router, WRITER_COUNT, increment_and_read):
        for _ in range(ROLLING_RESTART_COUNT):
            primary = cluster.wait_for_primary()
            primary.send_signal(signal.SIGTERM)
            # Its link is idle until the handover has ended, and is then used as the primary exits.
            wait_until(partial(has_handed_over, primary), "the handover")
            assert idle_router.execute("DEL", "absent") == 0
            assert primary.wait_for_exit() == 0
            primary.start()
            wait_until(lambda: all(map(sees_three_voters, proxies)), "three voting voters")
    max_gap_s = max(end - start for times in reply_times for start, end in pairwise(times))
    print(f"longest gap: {max_gap_s:.3f} s")
    assert max_gap_s < 4


def has_handed_over(node: Node) -> bool:
    with contextlib.suppress(redis.ConnectionError):
        return not node.is_primary()
    return True


def sees_three_voters(voter: Node) -> bool:
    return voter.get_info()["voting_voter_count"] == "3"


def test_fail_no_write_when_the_primary_and_a_silent_voter_are_removed(cluster: Cluster) -> None:
    primary, silent_voter, *_ = voters = cluster.start_voters((2,) * 5)
    router = start_router(cluster, *voters)

    def increment_counter(index: int, client: RawClient) -> bool:
        assert isinstance(reply := client.execute("HINCRBY", index, "n", 1), int), reply
        return True

    silent_voter.pause()
    with run_clients(router, 1, increment_counter):
        addresses = ("127.0.0.1", primary.port, "127.0.0.1", silent_voter.port)
        primary.execute("VOTER", "REMOVE", *addresses)


def test_move_a_read_past_nine_silent_replicas(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    replicas = [cluster.start_replica(primary, threads=1) for _ in range(9)]
    router = start_router(cluster, primary, *replicas, threads=1)
    with RawClient(router.port) as client:
        # Until they have had reads, the router may not have its links to them.
        def has_used_all_replicas() -> bool:
            check_searches(0, client)
            return all(get_statistic(replica, "search_count") for replica in replicas)

        wait_until(has_used_all_replicas, "a search on each replica")
        for replica in replicas:
            replica.pause()
        check_searches(0, client)


def start_separable_cluster(
    cluster: Cluster, **replica_flags: object
) -> tuple[Node, list[Node], Router, Proxy]:
    """Pausing the proxy cuts the two replicas off from the primary, and spares the router."""
    primary, proxy = cluster.start_proxied_primary()
    if replica_flags.get("vector_storage") == "remote":
        # It would keep the vectors of a small index.
        load_catalog(primary)
    router = start_router(cluster, proxy, threads=1)
    router.execute("DEL", "absent")
    replica_proxy = cluster.create_proxy(primary)
    proxy.target_port = replica_proxy.port
    first_replica = cluster.start_replica(proxy, **replica_flags)
    replicas = [first_replica, cluster.start_replica(proxy, first_replica, **replica_flags)]
    return primary, replicas, router.wait_for_nodes(3), replica_proxy


def test_fail_no_read_when_replicas_without_vectors_lose_their_holder(cluster: Cluster) -> None:
    primary, replicas, router, proxy = start_separable_cluster(cluster, vector_storage="remote")
    expected_vectors = [primary.execute("HGET", key, "v") for key in ("d:1", "d:2")]

    def read_vectors() -> None:
        with RawClient(router.port) as client:
            client.send_bytes(b"MULTI\nHGET d:1 v\nHGET d:2 v\nEXEC\n")
            assert [client.read_reply() for _ in range(4)][-1] == expected_vectors

    def count_reads() -> int:
        return sum(get_statistic(replica, "read_count") for replica in replicas)

    def has_used_a_replica() -> bool:
        read_count = count_reads()
        read_vectors()
        return count_reads() > read_count

    wait_until(has_used_a_replica, "a read on a replica")
    proxy.pause()
    # The router tries a node again once it has forgotten its latency.
    end_time = time.monotonic() + 2
    while time.monotonic() < end_time:
        read_vectors()


def test_write_nothing_to_a_primary_whose_successor_is_unreachable(cluster: Cluster) -> None:
    primary, (forced_node, replica), router, proxy = start_separable_cluster(cluster)
    forced_node.wait_for_all_vectors()
    proxy.pause()

    def force_failover() -> bool:
        with contextlib.suppress(redis.ResponseError):
            forced_node.execute("FAILOVER", "FORCE", "DISCARD")
        return forced_node.is_primary()

    # The router then learns of the force only through the replica.
    router.pause()
    wait_until(force_failover, "the force")
    forced_node.execute("HSET", "forced", "f", 1)
    forced_position = forced_node.get_position()
    wait_until(lambda: replica.get_position() >= forced_position, "the forced history")
    forced_node.kill()
    router.resume()
    wait_until(lambda: router.get_position() >= forced_position, "the replica's report")
    with pytest.raises(redis.ResponseError, match="NOREPLICAS"):
        router.execute("HSET", "lost", "f", 1)
    assert primary.execute("EXISTS", "lost") == 0
    router.wait_for_nodes(1)
