"""Replies that depend on earlier writes stay true when the primary fails with records in flight.

In each round, all connections race for the keys of that round. No later round writes them, so the
successor shows what became of each race.
"""

import contextlib
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import encode_vector, wait_for_convergence, wait_until
from harness.raw_client import ErrorReply, RawClient, encode_request

CLIENT_COUNT = 4
ROUND_TRIP_S = 0.01
# Each connection's commands of a round arrive apart, and so are in different records.
SEND_INTERVAL_S = 0.001
ROUNDS_BEFORE_FAULT = 60
ROUND_COUNT = 80
FAILURE_CODES = ("TIMEOUT", "READONLY", "NOREPLICAS", "LOADING")


def list_commands(round_index, client_index):
    version = 1 + (round_index + client_index) % CLIENT_COUNT
    vector = encode_vector([round_index, version])
    versioned_write = ("HSET", f"p:{round_index}", "version", version, "v", vector)
    return {
        "increment": ("HINCRBY", "counter", "value", 1),
        "claim": ("HSETNX", f"claim:{round_index}", "owner", client_index),
        "delete": ("DEL", f"token:{round_index}"),
        "version": ("WITHVERSION", version, *versioned_write),
        "parse": ("HINCRBY", f"text:{round_index}", "value", 0),
        "text": ("HSET", f"text:{round_index}", "value", "text"),
    }


def read_replies(client, client_index, replies):
    """Adds (client_index, reply) to `replies` by command and round, unless the write failed."""
    with contextlib.suppress(EOFError, ConnectionError):
        for round_index in range(ROUND_COUNT):
            for name in list_commands(round_index, client_index):
                reply = client.read_reply()
                if not (isinstance(reply, ErrorReply) and reply.message.startswith(FAILURE_CODES)):
                    replies[name, round_index].append((client_index, reply))


def send_rounds(clients, round_indexes):
    for round_index in round_indexes:
        for client_index, client in enumerate(clients):
            commands = list_commands(round_index, client_index).values()
            with contextlib.suppress(ConnectionError):
                client.send_bytes(b"".join(encode_request(*command) for command in commands))
            time.sleep(SEND_INTERVAL_S)


def check_round(node, replies, round_index):
    claims = replies["claim", round_index]
    owner = node.execute("HGET", f"claim:{round_index}", "owner")
    assert owner is not None or not claims
    assert all(reply == (client_index == int(owner)) for client_index, reply in claims)

    deletes = [reply for _, reply in replies["delete", round_index]]
    assert sum(deletes) <= 1
    assert not (deletes and node.execute("EXISTS", f"token:{round_index}"))

    version, vector = node.execute("HMGET", f"p:{round_index}", "version", "v")
    assert vector == (version and encode_vector([round_index, int(version)]))
    for client_index, _ in replies["version", round_index]:
        assert int(version or 0) >= list_commands(round_index, client_index)["version"][1]

    has_error = any(isinstance(reply, ErrorReply) for _, reply in replies["parse", round_index])
    if has_error or replies["text", round_index]:
        assert node.execute("HGET", f"text:{round_index}", "value") == b"text"


@pytest.mark.parametrize("fault", ["kill", "partition", "partition_and_kill"])
def test_keep_every_reply_true_across_a_change_of_leader(cluster, fault):
    proxies = cluster.start_proxied_voters()
    for proxy in proxies.values():
        proxy.round_trip_s = ROUND_TRIP_S
        proxy.drop_connections()
    primary = cluster.wait_for_primary()
    schema = "v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2 version NUMERIC"
    primary.execute("FT.CREATE", "index", "PREFIX", 1, "p:", "SCHEMA", *schema.split())
    with primary.connect().pipeline() as transaction:
        for round_index in range(ROUND_COUNT):
            transaction.hset(f"token:{round_index}", "value", 1)
        transaction.execute()

    replies = defaultdict(list)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [stack.enter_context(RawClient(primary.port)) for _ in range(CLIENT_COUNT)]
        readers = [executor.submit(read_replies, c, i, replies) for i, c in enumerate(clients)]
        send_rounds(clients, range(1))
        wait_until(lambda: len(replies["text", 0]) == CLIENT_COUNT, "the first replies")
        send_rounds(clients, range(1, ROUNDS_BEFORE_FAULT))
        if "partition" in fault:
            for proxy in proxies.values():
                proxy.pause()
        send_rounds(clients, range(ROUNDS_BEFORE_FAULT, ROUND_COUNT))
        if "kill" in fault:
            primary.kill()
        for reader in readers:
            reader.result()
    for proxy in proxies.values():
        proxy.drop_connections()
        proxy.resume()

    successor = cluster.wait_for_primary()
    for round_index in range(ROUND_COUNT):
        check_round(successor, replies, round_index)
    sums = [reply for index in range(ROUND_COUNT) for _, reply in replies["increment", index]]
    assert len(set(sums)) == len(sums)
    counter = int(successor.execute("HGET", "counter", "value"))
    assert max(sums) <= counter <= ROUND_COUNT * CLIENT_COUNT
    if "kill" in fault:
        primary.start()
    wait_for_convergence([voter.wait_until_serving(successor.get_position()) for voter in proxies])
