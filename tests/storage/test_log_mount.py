"""A replica whose `log/` is a mount point, so that it can be neither renamed nor linked to."""

import shutil
import subprocess
from pathlib import Path

from stored_keys import StoredKeys, overwrite_bytes

from harness import Cluster, Node, require_program, skip_test, wait_for_convergence, wait_until


def start_mounted_replica(cluster: Cluster, *upstreams: Node) -> tuple[Node, Path]:
    """Returns the replica, and the directory that it sees as its `log/`."""
    replica = cluster.create_node(replica_of=",".join(node.address for node in upstreams))
    volume, mount_point = cluster.directory / "volume", replica.data_directory / "log"
    volume.mkdir()
    mount_point.mkdir(parents=True)
    script = 'mount --bind "$0" "$1" && shift && exec "$@"'
    prefix = [require_program("unshare"), "-Urm", "sh", "-c", script, str(volume), str(mount_point)]
    if subprocess.run([*prefix, "true"], check=False).returncode != 0:
        skip_test("a directory cannot be mounted in a user namespace")
    replica.command_prefix = prefix
    return replica.start(), volume


def test_replace_a_damaged_log(cluster: Cluster, primary: Node) -> None:
    keys = StoredKeys(primary, key_count=200)
    replica, volume = start_mounted_replica(cluster, primary)
    replica.wait_for_all_vectors().execute("SAVE")
    assert replica.terminate() == 0
    segment_path = max(volume.glob("*.segment"))
    overwrite_bytes(segment_path, 0)
    keys.check_node(replica.start())
    assert (volume / "damaged" / segment_path.name).exists()


def test_keep_abandoned_writes(cluster: Cluster, primary: Node) -> None:
    forced = cluster.start_replica(primary).wait_for_all_vectors()
    forced.execute("SAVE")
    assert forced.terminate() == 0
    replica, _ = start_mounted_replica(cluster, primary, forced)
    replica.wait_for_all_vectors().execute("SAVE")
    position, _ = primary.execute("WITHPOSITION", "HSET", "abandoned", "field", "value")
    replica.wait_until_serving(position)
    primary.kill()
    forced.start().wait_until_loaded().execute("FAILOVER", "FORCE", "DISCARD")

    wait_until(lambda: replica.execute("EXISTS", "abandoned") == 0, "the forced history")
    wait_for_convergence([forced, replica])
    [abandoned_directory] = replica.data_directory.glob("abandoned/*")
    restored = cluster.create_node()
    shutil.copytree(abandoned_directory, restored.data_directory)
    assert restored.start().wait_until_serving().execute("HGET", "abandoned", "field") == b"value"
