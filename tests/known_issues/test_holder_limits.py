"""Limits of a replica without vectors, which depends on the nodes that hold them."""

import pytest
import redis

from harness import Cluster, Node, wait_until
from harness.catalog import load_catalog


@pytest.mark.xfail(
    reason="exact distances need the vectors", strict=True, raises=redis.BusyLoadingError
)
def test_search_without_a_reachable_holder(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    expected = wait_until(lambda: catalog.search_nearest(replica), "a search")
    primary.kill()
    assert catalog.search_nearest(replica) == expected
