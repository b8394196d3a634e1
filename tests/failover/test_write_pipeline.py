"""What the write pipeline does while its node has no write quorum."""

import contextlib
import time

import redis

from harness import Cluster, Node, wait_until
from harness.products import load_churned_products
from harness.raw_client import ErrorReply, RawClient, encode_request


def test_add_a_voter_to_a_durable_primary_that_rebuilt_its_graph(
    cluster: Cluster, primary: Node
) -> None:
    load_churned_products(primary)
    primary.execute("SAVE")
    assert primary.terminate() == 0
    (links_path,) = primary.data_directory.glob("checkpoint/*.links")
    content = bytearray(links_path.read_bytes())
    content[len(content) // 2] ^= 1
    links_path.write_bytes(content)
    primary.start(durability="durable").wait_until_serving()
    assert primary.get_info()["rebuild_count"] == "1"

    replica = cluster.start_replica(primary).wait_for_all_vectors()
    assert primary.execute("VOTER", "ADD", "127.0.0.1", replica.port) == b"OK"
    assert primary.execute("HSET", "probe", "value", 1) == 1


def test_expire_keys_on_a_lone_primary_that_must_be_durable(primary: Node) -> None:
    primary.execute("HSET", "session", "value", 1)
    primary.execute("PEXPIRE", "session", 1500)
    primary.restart(durability="durable").wait_until_serving()
    wait_until(lambda: primary.execute("DBSIZE") == 0, "an expired key")


def test_count_a_pause_as_lag_on_a_deposed_primary(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    primary.pause()
    cluster.wait_for_primary(followers).execute("HSET", "key", "value", 1)
    write_time = time.monotonic()
    # The lag must exceed the time for which a leader outlasts its last contact.
    time.sleep(3)
    for follower in followers:
        follower.pause()
    primary.resume()
    wait_until(lambda: not primary.is_primary(), "a deposed primary")
    min_lag_ms = 1000 * (time.monotonic() - write_time) - 100
    # The demotion closes the connection.
    info = wait_until(primary.get_info, "INFO")
    assert int(info["lag_ms"]) >= min_lag_ms or primary.execute("EXISTS", "key")


def test_report_a_pause_as_lag_before_the_primary_learns_of_its_successor(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(primary.port)) for _ in range(8)]
        for client in clients:
            client.execute("PING")
        primary.pause()
        cluster.wait_for_primary(followers).execute("HSET", "key", "value", 1)
        for follower in followers:
            follower.pause()
        # The silence then exceeds the least election timeout.
        time.sleep(1)
        for client in clients:
            client.send_bytes(b"INFO replication\n")
        primary.resume()
        assert not any(b"\nlag_ms:0\r" in client.read_reply() for client in clients)


def test_apply_no_refused_write_behind_a_write_that_changes_nothing(cluster: Cluster) -> None:
    primary, *followers = voters = cluster.start_voters()
    with RawClient(primary.port) as deleter, RawClient(primary.port) as incrementer:
        for client in (deleter, incrementer):
            client.execute("HINCRBY", "other", "count", 1)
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

    def read_count_in_a_write() -> list[int | bytes | None] | None:
        with contextlib.suppress(redis.ResponseError):
            transaction = cluster.wait_for_primary(voters).connect().pipeline()
            return transaction.hincrby("other", "count").hget("key", "count").execute()
        return None

    _, count = wait_until(read_count_in_a_write, "an accepted write")
    if not isinstance(reply, ErrorReply):
        assert count == b"1"
    elif not reply.message.startswith("TIMEOUT"):
        assert count is None, reply
