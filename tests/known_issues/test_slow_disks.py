"""A routed search that leaves one disk waits for the next, beside a node in memory mode."""

import select

import pytest

from harness import Cluster, Node, wait_until
from harness.catalog import load_catalog
from harness.hanging_disk import HangingDisk
from harness.raw_client import RawClient, encode_request
from harness.router import start_router
from harness.search import build_knn_command


@pytest.mark.xfail(reason="a rerouted read returns only after a stall of 10 s", strict=False)
def test_move_a_search_off_a_second_slow_disk(cluster: Cluster, primary: Node) -> None:
    """A disk that has stood still for less than 10 s counts as slow, like one with a long queue."""
    catalog = load_catalog(primary)
    replicas = [
        cluster.create_node(replica_of=primary.address, vector_storage="disk") for _ in range(2)
    ]
    disks = [HangingDisk(replica) for replica in replicas]
    for replica in replicas:
        # SAVE empties the write buffer, so that searches read the file.
        replica.start().wait_for_all_vectors().execute("SAVE")
    router = start_router(cluster, primary, *replicas)
    for disk in disks:
        disk.start_hanging()
    request = encode_request(*build_knn_command(10, [1] * catalog.dimension))

    def search_until_disk_is_read() -> bool:
        client.send_bytes(request)
        is_answered = select.select([client.socket], [], [], 5)[0]
        read_count = sum(disk.has_hung_read() for disk in disks)
        assert is_answered, f"no reply after reads of {read_count} disks"
        assert client.read_reply()[0] == 10
        return read_count > 0

    # The router can select the primary for a search, but prefers the replicas.
    with RawClient(router.port) as client:
        wait_until(search_until_disk_is_read, "a read of a disk", 10)
