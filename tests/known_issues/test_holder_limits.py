"""Limits of a replica without vectors, which depends on the nodes that hold them."""

import pytest

from harness import Cluster, Node, wait_until
from harness.catalog import Catalog, load_catalog
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.search import build_knn_command

SCAN_COUNT = 10_000


def start_remote_replica(cluster: Cluster, primary: Node) -> tuple[Catalog, Node]:
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    wait_until(lambda: catalog.search_nearest(replica), "a search")
    return catalog, replica


@pytest.mark.xfail(reason="the holder's undo log starts anew at its limit", strict=False)
def test_finish_a_long_read_while_the_undo_log_of_the_holder_keeps_overflowing(
    cluster: Cluster,
) -> None:
    # The undo log gets its minimum of 16 MiB, little more than the catalog's vectors.
    catalog, replica = start_remote_replica(cluster, cluster.start_primary(max_memory="64mb"))
    search = encode_request(*build_knn_command(10, [0] * catalog.dimension))
    with RawClient(replica.port) as client:
        # These scans delay the search by seconds.
        client.send_bytes(b"MULTI\n" + b"KEYS *absent*\n" * SCAN_COUNT + search + b"EXEC\n")
        assert all(client.read_reply() for _ in range(SCAN_COUNT + 2))
        with catalog.write_in_background(20_000):
            wait_until(lambda: catalog.write_count > 3 * catalog.key_count, "overwritten vectors")
            reply = client.read_reply()
    search_reply = reply[-1] if isinstance(reply, list) else reply
    assert not isinstance(search_reply, ErrorReply), search_reply


@pytest.mark.xfail(reason="exact distances need the vectors", strict=False)
def test_search_without_a_reachable_holder(cluster: Cluster, primary: Node) -> None:
    catalog, replica = start_remote_replica(cluster, primary)
    expected = catalog.search_nearest(replica)
    primary.kill()
    assert catalog.search_nearest(replica) == expected
