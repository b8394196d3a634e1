"""Crashes and copies while mass deletes and expiry clear slots that later inserts reuse."""

import random
import shutil
import time

import pytest
from mass_changes import MassChanges
from volatile_disk import VolatileDisk

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.raw_client import RawClient


def wait_for_holes(node: Node) -> None:
    def has_holes() -> bool:
        node.execute("SAVE")
        [status] = [path.stat() for path in node.data_directory.glob("checkpoint/*.vectors")]
        return status.st_blocks * 512 < status.st_size // 2

    wait_until(has_holes, "holes in the vector file")


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_keep_acknowledged_changes_through_crashes(cluster: Cluster, vector_storage: str) -> None:
    generator = random.Random(1)
    primary = cluster.create_node(vector_storage=vector_storage, log_retention="256kb")
    disk = VolatileDisk(primary, keeps_names=False)
    keys = MassChanges(cluster.wait_for_primary([primary.start()]))
    primary.execute("SAVE")
    replica = cluster.start_replica(primary, vector_storage=vector_storage)
    for crash, saves in [(primary.kill, False), (disk.cut_power, False), (disk.cut_power, True)]:
        with keys.write_in_background(primary), RawClient(primary.port) as client:
            if saves:
                client.send_bytes(b"SAVE\r\n" * 1000)
            replica.kill()
            shutil.rmtree(replica.data_directory, ignore_errors=True)
            replica.start(failpoints="renumber" if saves else None)
            time.sleep(generator.uniform(0.3, 1.5))
            crash()
        keys.delete_expiring_keys(cluster.wait_for_primary([primary.start()]))
        keys.check_node(primary)
        keys.check_node(replica)
        assert "damaged" not in primary.read_log()


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_restore_backups_from_before_and_after_slots_were_cleared(
    cluster: Cluster, vector_storage: str
) -> None:
    source = cluster.start_primary(vector_storage=vector_storage, log_retention="256kb")
    keys = MassChanges(source)
    source.execute("SAVE")
    backups = [source.execute("BACKUP", "full")]
    removed_keys = keys.choose_keys()
    keys.expire_keys(source, removed_keys)
    backups.append(source.execute("BACKUP", "expired"))
    wait_for_holes(source)
    backups.append(source.execute("BACKUP", "cleared"))
    keys.write_keys(source, removed_keys[::2])
    backups.append(source.execute("BACKUP", "refilled"))
    # The last checkpoint has holes where the log has the new vectors.
    keys.check_node(source.restart())
    wait_for_convergence([source, cluster.start_replica(source)])
    for _, directory, _, position in backups:
        restored = cluster.create_node(vector_storage=vector_storage)
        shutil.move(directory.decode(), restored.data_directory)
        keys.check_node(restored.start(), int(position))
        assert restored.get_info()["rebuild_count"] == "0"
