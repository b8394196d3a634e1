"""Limits of a node that holds the vectors of a replica without its own."""

from collections.abc import Callable

import pytest

from harness import Cluster, Node, wait_until
from harness.catalog import load_catalog
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.search import build_knn_command

SCAN_COUNT = 10_000


def run_long_read(
    cluster: Cluster, primary: Node, inject_fault: Callable[[], object] = lambda: None
) -> None:
    """Overwrites the vectors while a transaction runs on a replica that does not store them."""
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    wait_until(lambda: catalog.search_nearest(replica), "a search")
    search = encode_request(*build_knn_command(10, [0] * catalog.dimension))
    with RawClient(replica.port) as client:
        # These scans delay the search by seconds.
        client.send_bytes(b"MULTI\n" + b"KEYS *absent*\n" * SCAN_COUNT + search + b"EXEC\n")
        assert all(client.read_reply() for _ in range(SCAN_COUNT + 2))
        with catalog.write_in_background(20_000):
            wait_until(lambda: catalog.write_count > 3 * catalog.key_count, "overwritten vectors")
            inject_fault()
            reply = client.read_reply()
    search_reply = reply[-1] if isinstance(reply, list) else reply
    assert not isinstance(search_reply, ErrorReply), search_reply


@pytest.mark.xfail(reason="the holder's undo log starts anew at its limit", strict=False)
def test_finish_a_long_read_although_the_undo_log_of_the_holder_overflows(cluster: Cluster) -> None:
    # The undo log gets a sixteenth of this limit, which is a third of the catalog's vectors.
    run_long_read(cluster, cluster.start_primary(max_memory="64mb"))


@pytest.mark.xfail(reason="a holder keeps overwritten vectors per connection", strict=False)
def test_finish_a_long_read_across_a_reconnection_to_the_holder(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    run_long_read(cluster, primary, proxy.drop_connections)
