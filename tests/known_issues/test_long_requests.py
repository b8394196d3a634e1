"""One client's long request delays the requests of other clients."""

import select
import time

import numpy as np
import pytest

from harness import Node, encode_vector
from harness.raw_client import RawClient, encode_request
from harness.search import execute_commands


def is_readable(client: RawClient, timeout_s: float) -> bool:
    return bool(select.select([client.socket], [], [], timeout_s)[0])


@pytest.mark.xfail(reason="one transaction is planned and committed as a whole", strict=False)
def test_serve_other_writes_during_a_large_transaction(primary: Node) -> None:
    schema = "SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM 32 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", "PREFIX", 1, "d:", *schema.split())
    vectors = np.random.default_rng(1).standard_normal((30_000, 32))
    writes = [("HSET", f"d:{n}", "v", encode_vector(vector)) for n, vector in enumerate(vectors)]
    execute_commands(primary, writes[:5000])
    with RawClient(primary.port) as client:
        client.send_bytes(b"MULTI\n" + b"".join(encode_request(*w) for w in writes[5000:]))
        assert all(client.read_reply() for _ in range(25_001))
        start_time, max_latency_s = time.monotonic(), 0.0
        client.send_bytes(b"EXEC\n")
        while not is_readable(client, 0):
            write_time = time.monotonic()
            primary.execute("HSET", "unrelated", "f", 1)
            max_latency_s = max(max_latency_s, time.monotonic() - write_time)
        transaction_duration_s = time.monotonic() - start_time
    assert max_latency_s < max(0.1, transaction_duration_s / 4)
