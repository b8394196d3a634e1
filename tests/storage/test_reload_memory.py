"""A lone primary that reloads its files never holds two stores."""

import select

import pytest
import redis
from stored_keys import StoredKeys, find_file, overwrite_bytes

from harness import Cluster, wait_until
from harness.raw_client import RawClient


def test_reload_only_after_a_long_read_has_released_the_store(cluster: Cluster) -> None:
    primary = cluster.start_primary(vector_storage="disk")
    keys = StoredKeys(primary)
    primary.execute("SAVE")
    overwrite_bytes(find_file(primary, "checkpoint/*.vectors"), 4096)
    with RawClient(primary.port) as reader:
        reader.send_bytes(b"MULTI\n" + b"KEYS *absent*\n" * 8000)
        assert all(reader.read_reply() for _ in range(8001))
        reader.send_bytes(b"EXEC\n")
        with pytest.raises(redis.ResponseError, match="checksum"):
            primary.execute("BACKUP", "nightly")
        wait_until(lambda: "replaying the whole log" in primary.read_log(), "a replay", 120)
        assert select.select([reader.socket], [], [], 1)[0], "the read is still running"
    keys.check_node(cluster.wait_for_primary())
