"""A lone primary that reloads its files never holds two stores."""

import pytest
import redis
from stored_keys import StoredKeys, find_file, overwrite_bytes

from harness import Cluster, wait_until
from harness.long_read import start_long_read, wait_for_read_progress, write_long_keys
from harness.raw_client import RawClient


def test_reload_only_after_a_long_read_has_released_the_store(cluster: Cluster) -> None:
    primary = cluster.start_primary(vector_storage="disk")
    keys = StoredKeys(primary)
    write_long_keys(primary)
    primary.execute("SAVE")
    with RawClient(primary.port) as reader:
        start_long_read(reader)
        wait_for_read_progress(primary)
        overwrite_bytes(find_file(primary, "checkpoint/*.vectors"), 4096)
        # The reply is `LOADING` if background work has read the damaged vector first.
        with pytest.raises((redis.ResponseError, redis.BusyLoadingError)):
            primary.execute("BACKUP", "nightly")
        wait_until(lambda: "the local data is unusable" in primary.read_log(), "a dropped store")
        assert "checksum" in primary.read_log()
        wait_for_read_progress(primary)
        assert "checkpoint loaded" not in primary.read_log()
    wait_until(lambda: "replaying the whole log" in primary.read_log(), "a replay", 120)
    keys.check_node(cluster.wait_for_primary())
