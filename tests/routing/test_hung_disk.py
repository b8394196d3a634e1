"""A router's searches leave a node whose disk hangs, although that node sends heartbeats."""

from harness import Cluster, Node
from harness.catalog import load_catalog
from harness.hanging_disk import HangingDisk
from harness.router import start_router


def test_move_a_search_off_a_replica_whose_disk_hangs(cluster: Cluster, primary: Node) -> None:
    catalog = load_catalog(primary)
    replica = cluster.create_node(replica_of=primary.address, vector_storage="disk")
    disk = HangingDisk(replica)
    # SAVE empties the write buffer, so that searches read the file.
    replica.start().wait_for_all_vectors().execute("SAVE")
    router = start_router(cluster, primary, replica)
    disk.start_hanging()
    # The router can select the primary for a search, but prefers the replica.
    while True:
        assert len(catalog.search_nearest(router)) == 10
        if disk.has_hung_read():
            break
    assert len(catalog.search_nearest(router)) == 10
    assert replica.get_info()["state"] == "serving"
