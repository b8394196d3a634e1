"""A read on a lagging replica without vectors, whose holder has overwritten the vector."""

import time

import pytest

from harness import Cluster, Node, encode_vector, wait_until
from harness.catalog import load_catalog
from harness.proxy import Proxy
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.search import execute_commands

CATCH_UP_TIMEOUT_S = 10
# Longer than the 2 to 3 s for which a read waits for a holder.
LAG_DURATION_S = 3.5


def start_lagging_replica(cluster: Cluster) -> tuple[Node, Proxy, list[bytes]]:
    """Returns the replica, the proxy whose cap makes it lag, and both vectors that `d:0` had."""
    # The undo log gets its minimum of 16 MiB. The catalog has 12 MB of vectors.
    primary, proxy = cluster.start_proxied_primary(max_memory="64mb")
    catalog = load_catalog(primary)
    replica = cluster.start_replica(proxy, vector_storage="remote").wait_until_serving()
    wait_until(lambda: catalog.search_nearest(replica), "a search")
    proxy.bytes_per_second = 400_000
    new_vector = encode_vector([1] * catalog.dimension)
    for shift in (1, 2, 3):
        commands = (
            ("HSET", f"d:{key}", "v", catalog.vectors[(key + shift) % catalog.key_count])
            for key in range(1, catalog.key_count)
        )
        execute_commands(primary, commands)
        primary.execute("HSET", "d:0", "v", new_vector)
    return replica, proxy, [catalog.vectors[0], new_vector]


def test_answer_once_the_replica_has_caught_up(cluster: Cluster) -> None:
    replica, proxy, expected_vectors = start_lagging_replica(cluster)
    with RawClient(replica.port) as client:
        start_time = time.monotonic()
        client.send_bytes(encode_request("HGET", "d:0", "v"))
        time.sleep(LAG_DURATION_S)
        proxy.bytes_per_second = None
        reply = client.read_reply()
    if isinstance(reply, ErrorReply):
        assert time.monotonic() - start_time >= CATCH_UP_TIMEOUT_S, reply
    else:
        assert reply in expected_vectors


@pytest.mark.xfail(reason="the holder's undo log starts anew at its limit", strict=False)
def test_answer_while_the_replica_stays_behind(cluster: Cluster) -> None:
    replica, _, expected_vectors = start_lagging_replica(cluster)
    assert replica.execute("HGET", "d:0", "v") in expected_vectors
