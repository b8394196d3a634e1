"""A long read on a replica without vectors, whose holder loses the vectors of its position."""

import pytest

from harness import Cluster, encode_vector, wait_until
from harness.catalog import load_catalog
from harness.raw_client import RawClient, encode_request
from harness.search import execute_commands, wait_for_background_work

SCAN_COUNT = 5000


@pytest.mark.parametrize("fault", ["undo_log_overflow", "reconnection"])
def test_repeat_the_read_at_a_newer_position(cluster: Cluster, fault: str) -> None:
    # The undo log gets a sixteenth of 64 MiB, which is a third of the catalog's vectors.
    max_memory = "64mb" if fault == "undo_log_overflow" else None
    primary, proxy = cluster.start_proxied_primary(max_memory=max_memory)
    catalog = load_catalog(primary)
    replica = cluster.start_replica(proxy, vector_storage="remote").wait_until_serving()
    wait_until(lambda: catalog.search_nearest(replica), "a search")
    new_vector = encode_vector([1] * catalog.dimension)
    read = encode_request("HGET", "d:0", "v")
    with RawClient(replica.port) as client:
        client.socket.settimeout(600)
        # These scans delay the last read by seconds.
        client.send_bytes(b"MULTI\n" + b"KEYS *absent*\n" * SCAN_COUNT + read + b"EXEC\n")
        assert all(client.read_reply() for _ in range(SCAN_COUNT + 2))
        replica.pause()
        primary.execute("HSET", "d:0", "v", new_vector)
        primary.execute("DEL", *(f"d:{key}" for key in range(1, catalog.key_count)))
        wait_for_background_work(primary)
        vectors = enumerate(reversed(catalog.vectors.values()), catalog.key_count)
        execute_commands(primary, (("HSET", f"d:{key}", "v", vector) for key, vector in vectors))
        if fault == "reconnection":
            proxy.drop_connections()
        replica.resume()
        assert client.read_reply()[-1] in (catalog.vectors[0], new_vector)
