"""Limits of a replica without vectors, which depends on the nodes that hold them."""

import select

import pytest
import redis

from harness import Cluster, Node, wait_until
from harness.catalog import load_catalog
from harness.hanging_disk import HangingDisk
from harness.raw_client import RawClient, encode_request
from harness.search import build_knn_command


@pytest.mark.xfail(
    reason="exact distances need the vectors", strict=True, raises=redis.BusyLoadingError
)
def test_search_without_a_reachable_holder(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    expected = wait_until(lambda: catalog.search_nearest(replica), "a search")
    primary.kill()
    assert catalog.search_nearest(replica) == expected


@pytest.mark.xfail(
    reason="each candidate of a new query is a read of the holder's disk",
    strict=True,
    raises=AssertionError,
)
def test_search_on_a_new_replica_without_the_disk_of_its_holder(cluster: Cluster) -> None:
    primary = cluster.create_node(vector_storage="disk")
    disk = HangingDisk(primary)
    catalog = load_catalog(cluster.wait_for_primary([primary.start()]))
    primary.execute("SAVE")
    replica = cluster.start_replica(primary, vector_storage="disk", failpoints="second-stage")
    replica.wait_until_serving()
    disk.start_hanging()
    with RawClient(replica.port) as client:
        client.send_bytes(encode_request(*build_knn_command(10, [1] * catalog.dimension)))
        wait_until(
            lambda: disk.has_hung_read() or select.select([client.socket], [], [], 0)[0],
            "a reply or a read of the holder's disk",
        )
    assert not disk.has_hung_read()
