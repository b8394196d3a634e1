"""A replica whose manifest is unusable does not give up the last copy of its writes."""

import shutil

import pytest
from stored_keys import StoredKeys, overwrite_bytes

from harness import Cluster, Node, wait_until


def wait_for_refusal(replica: Node) -> None:
    def get_decision() -> str | None:
        info = replica.get_info()
        has_decided = info["state"] == "serving" or "keeps its data" in info.get("detail", "")
        return info["state"] if has_decided else None

    assert wait_until(get_decision, "a decision") != "serving"


def stop_replica_with_checkpoint(cluster: Cluster, primary: Node, keys: StoredKeys) -> Node:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    replica.wait_until_serving(keys.get_position()).execute("SAVE")
    assert replica.terminate() == 0
    return replica


@pytest.mark.parametrize(
    ("fault", "primary_disk"), [("damaged", "empty"), ("missing", "empty"), ("damaged", "old")]
)
def test_keep_the_files_from_a_primary_that_lacks_their_writes(
    cluster: Cluster, primary: Node, fault: str, primary_disk: str
) -> None:
    keys = StoredKeys(primary, key_count=200)
    assert primary.terminate() == 0
    old_directory = shutil.copytree(primary.data_directory, cluster.directory / "old")
    keys.write_batches(cluster.wait_for_primary([primary.start()]))
    replica = stop_replica_with_checkpoint(cluster, primary, keys)
    primary.kill()
    shutil.rmtree(primary.data_directory)
    if primary_disk == "old":
        old_directory.rename(primary.data_directory)
    cluster.wait_for_primary([primary.start()])
    # The primary's position must not be what keeps the replica from following.
    for number in range(500):
        primary.execute("HSET", "other", "field", number)
    path = replica.data_directory / "checkpoint" / "manifest"
    manifest = path.read_bytes()
    if fault == "damaged":
        overwrite_bytes(path, 20)
    else:
        path.unlink()

    wait_for_refusal(replica.start())
    if primary_disk == "old":
        wait_until(lambda: "old disk" in primary.get_info().get("detail", ""), "the fencing")
    wait_for_refusal(replica.restart())

    primary.kill()
    replica.kill()
    path.write_bytes(manifest)
    replica.start().wait_until_loaded().execute("FAILOVER", "FORCE")
    keys.check_node(replica)


def test_copy_the_history_of_a_checkpoint_that_has_no_copy(cluster: Cluster, primary: Node) -> None:
    replica = stop_replica_with_checkpoint(cluster, primary, StoredKeys(primary, key_count=200))
    primary.kill()
    shutil.rmtree(primary.data_directory)
    (replica.data_directory / "checkpoint.history").unlink()
    replica.start().kill()
    overwrite_bytes(replica.data_directory / "checkpoint" / "manifest", 20)
    cluster.wait_for_primary([primary.start()])
    wait_for_refusal(replica.start())


def test_keep_files_of_an_unknown_history_aside(cluster: Cluster, primary: Node) -> None:
    keys = StoredKeys(primary, key_count=200)
    replica = stop_replica_with_checkpoint(cluster, primary, keys)
    manifest = (replica.data_directory / "checkpoint" / "manifest").read_bytes()
    for name in ("checkpoint/manifest", "checkpoint.history"):
        overwrite_bytes(replica.data_directory / name, 20)
    primary.kill()
    cluster.wait_for_primary([primary.start(data_dir=cluster.directory / "empty")])
    replica.start().wait_for_detail("another cluster")
    primary.restart(data_dir=primary.data_directory)

    keys.check_node(replica)

    [abandoned_directory] = replica.data_directory.glob("abandoned/*")
    restored = cluster.create_node()
    shutil.copytree(abandoned_directory, restored.data_directory)
    (restored.data_directory / "checkpoint" / "manifest").write_bytes(manifest)
    keys.check_node(restored.start())
