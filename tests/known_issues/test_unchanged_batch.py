"""A write waits for the confirmation of a preceding batch that changes nothing."""

import os
import select
import time

import pytest

from harness import Cluster
from harness.raw_client import RawClient, encode_request


@pytest.mark.xfail(
    reason="a batch without a record is no parent", strict=False, raises=AssertionError
)
def test_propose_a_write_while_an_unchanged_batch_awaits_its_quorum(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    value = os.urandom(10_000)
    with RawClient(primary.port) as first, RawClient(primary.port) as second:
        for client in (first, second):
            client.execute("HINCRBY", "other", "count", 1)
        old_bytes = int(primary.get_info("persistence")["log_appended_bytes"])
        for follower in followers:
            follower.pause()
        first.send_bytes(encode_request("DEL", "missing"))
        # If the writes share a batch, the test passes.
        time.sleep(0.02)
        second.send_bytes(encode_request("HSET", "second", "f", value))
        while int(primary.get_info("persistence")["log_appended_bytes"]) < old_bytes + len(value):
            assert not select.select([first.socket], [], [], 0.01)[0]
