"""`INIT` creates a new cluster from backups, also at addresses that the original lists."""

import shutil

import pytest
import redis
from failover_load import change_voters, force_failover, replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until
from harness.catalog import load_catalog
from harness.router import create_router


def replace_disk_with_backup(node: Node, has_state: bool = True) -> None:
    """Releases before 0.3.0 wrote backups without a consensus state."""
    image = node.data_directory.with_name("image")
    shutil.move(node.data_directory / "backups" / "nightly", image)
    if not has_state:
        (image / "consensus.state").unlink()
    replace_disk(node, image)


@pytest.mark.parametrize("has_state", [True, False])
def test_restore_a_backup_only_by_init(cluster: Cluster, has_state: bool) -> None:
    node = cluster.start_primary(cluster_name="original")
    node.execute("HSET", "key", "field", 1)
    original_id = node.get_info()["cluster_id"]
    node.execute("BACKUP", "nightly")
    replace_disk_with_backup(node, has_state)

    for _ in range(2):
        node.restart(cluster_name="restored").wait_for_detail("INIT")
        assert try_write(node) != "OK"
    assert node.execute("INIT") == b"OK"

    assert cluster.wait_for_primary().execute("EXISTS", "key") == 1
    assert node.get_info()["cluster_id"] != original_id


def test_refuse_to_restore_a_backup_under_its_own_name(cluster: Cluster) -> None:
    node = cluster.start_primary(cluster_name="original")
    node.execute("HSET", "key", "field", 1)
    node.execute("BACKUP", "nightly")
    replace_disk_with_backup(node)
    empty = cluster.create_node(cluster_name="original")
    for voter in (node, empty):
        voter.start(voters=f"{node.address},{empty.address}")
    node.wait_until_loaded()

    for receiver, command in [(node, "INIT"), (empty, "INIT"), (node, "FAILOVER FORCE")]:
        with pytest.raises(redis.ResponseError, match="another --cluster-name"):
            receiver.execute(*command.split())

    voters = [voter.restart(cluster_name="restored") for voter in (empty, node)]
    assert cluster.initialize_voters(voters)[0].execute("EXISTS", "key") == 1


def test_refuse_to_restore_abandoned_data_under_its_own_name(cluster: Cluster) -> None:
    former = cluster.start_primary(cluster_name="original")
    forced = cluster.start_replica(former).wait_for_all_vectors()
    assert forced.terminate() == 0
    former.execute("HSET", "abandoned", "field", 1)
    assert former.terminate() == 0
    force_failover(forced.start().wait_until_loaded())
    former.start().wait_until_serving(forced.get_position())
    [abandoned_directory] = former.data_directory.glob("abandoned/*")
    restored = cluster.create_node(cluster_name="original")
    shutil.copytree(abandoned_directory, restored.data_directory)

    with pytest.raises(redis.ResponseError, match="another --cluster-name"):
        restored.start().execute("INIT")

    cluster.initialize_voters([restored.restart(cluster_name="restored")])
    assert restored.execute("EXISTS", "abandoned") == 1


@pytest.mark.parametrize("voter_count", [1, 2])
def test_refuse_a_backup_without_its_checkpoint(cluster: Cluster, voter_count: int) -> None:
    node = cluster.start_primary(cluster_name="original")
    node.execute("HSET", "key", "field", 1)
    node.execute("BACKUP", "nightly")
    replace_disk_with_backup(node)
    shutil.rmtree(node.data_directory / "checkpoint")
    voters = [node, *(cluster.create_node() for _ in range(voter_count - 1))]
    for voter in voters:
        voter.start(cluster_name="restored", voters=",".join(voter.address for voter in voters))
    node.wait_for_detail("checkpoint")

    for voter in voters:
        with pytest.raises(redis.ResponseError, match=f"backup on {node.address} is incomplete"):
            voter.execute("INIT")

    replace_disk(node, node.data_directory.with_name("image"))
    node.start()
    assert cluster.initialize_voters(voters)[0].execute("EXISTS", "key") == 1


@pytest.mark.parametrize("voter_count", [1, 2])
def test_refuse_a_backup_with_a_damaged_vector(cluster: Cluster, voter_count: int) -> None:
    node = cluster.start_primary(cluster_name="original")
    schema = "v VECTOR FLAT 6 TYPE FLOAT32 DIM 64 DISTANCE_METRIC L2"
    node.execute("FT.CREATE", "i", "SCHEMA", *schema.split())
    for number in range(5):
        node.execute("HSET", number, "v", b"\x3f" * 256)
    node.execute("BACKUP", "nightly")
    replace_disk_with_backup(node)
    (path,) = node.data_directory.glob("checkpoint/*.vectors")
    path.write_bytes(path.read_bytes().replace(b"\x3f" * 256, b"\x3e" * 256, 1))
    voters = [node, *(cluster.create_node() for _ in range(voter_count - 1))]
    for voter in voters:
        voter.start(cluster_name="restored", voters=",".join(voter.address for voter in voters))

    with pytest.raises(redis.ResponseError, match=f"backup on {node.address} is incomplete"):
        cluster.initialize_voters(voters)


@pytest.mark.parametrize("pattern", ["*", "status"])
def test_refuse_to_start_on_a_backup_without_its_log(cluster: Cluster, pattern: str) -> None:
    node = cluster.start_primary(cluster_name="original")
    node.execute("BACKUP", "nightly")
    replace_disk_with_backup(node, has_state=False)
    for path in (node.data_directory / "log").glob(pattern):
        path.unlink()

    for _ in range(2):
        assert node.spawn(cluster_name="restored").wait_for_exit(20) == 1
    assert "interrupted copy of a backup" in node.read_log()


def test_resume_after_each_voter_is_restored_from_its_own_backup(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    for number, voter in enumerate(voters):
        for field in range(3):
            cluster.wait_for_primary().execute("HSET", number, field, "value")
        wait_for_convergence(voters)
        voter.execute("BACKUP", "nightly")
    for voter in voters:
        replace_disk_with_backup(voter)

    cluster.start_group(voters)
    wait_for_voters(voters)
    assert try_write(cluster.wait_for_primary()) == "OK"
    wait_for_convergence(voters)
    assert voters[0].execute("EXISTS", *range(len(voters))) == len(voters)


def test_refuse_the_backups_of_two_clusters(cluster: Cluster) -> None:
    voters = [cluster.start_primary() for _ in range(2)]
    for voter in voters:
        voter.execute("BACKUP", "nightly")
        replace_disk_with_backup(voter)

    with pytest.raises(redis.ResponseError, match="backup of another cluster"):
        cluster.start_group(voters)


@pytest.mark.parametrize("has_backup_at_new_address", [False, True])
@pytest.mark.parametrize("reused_count", [1, 2])
def test_keep_restored_voters_out_of_the_original_that_lists_their_addresses(
    cluster: Cluster, reused_count: int, has_backup_at_new_address: bool
) -> None:
    voters = cluster.start_voters([4] * (2 * reused_count + 1), cluster_name="original")
    wait_for_voters(voters)
    originals, reused = voters[:-reused_count], voters[-reused_count:]
    originals[0].execute("HSET", "earlier", "field", 1)
    originals[0].execute("BACKUP", "nightly")
    for node in reused:
        replace_disk(node, None)
    wait_until(lambda: try_write(cluster.wait_for_primary(originals), "later") == "OK", "a write")
    added = cluster.create_node()
    backup = added if has_backup_at_new_address else reused[0]
    shutil.copytree(originals[0].data_directory / "backups" / "nightly", backup.data_directory)
    restored = [*reused, added]
    flags = {"cluster_name": "restored", "voters": ",".join(node.address for node in restored)}
    for node in reused:
        node.start(**flags, log_level="info,openraft=off,vecgraft_consensus=debug")
    wait_until(
        lambda: all("--cluster-name original" in node.read_log() for node in reused),
        "a connection from the original",
    )

    added.start(**flags)
    wait_for_voters(cluster.initialize_voters(restored))
    kill_nodes(restored)
    wait_for_voters([node.start() for node in restored])

    assert [node.execute("KEYS", "*") for node in restored] == [[b"earlier"]] * len(restored)
    wait_until(lambda: try_write(cluster.wait_for_primary(originals)) == "OK", "a write")


@pytest.mark.parametrize("has_backup", [False, True])
def test_keep_a_restored_voter_out_of_a_formation_of_the_original(
    cluster: Cluster, has_backup: bool
) -> None:
    original, reused = cluster.start_voters([4, 3], cluster_name="original")
    wait_for_voters(cluster.nodes)
    original.execute("BACKUP", "nightly")
    wait_until(lambda: try_write(cluster.wait_for_primary(), "later") == "OK", "a write")
    original.kill()
    replace_disk(reused, None)
    restored = [cluster.create_node(), reused, cluster.create_node()]
    backup = reused if has_backup else restored[0]
    shutil.copytree(original.data_directory / "backups" / "nightly", backup.data_directory)
    for node in restored:
        node.start(cluster_name="restored", voters=",".join(voter.address for voter in restored))

    original.start().wait_for_detail("--cluster-name restored")

    wait_for_voters(cluster.initialize_voters(restored))
    assert reused.execute("EXISTS", "later") == 0
    assert original.get_info()["state"] != "serving"


def test_keep_the_voters_serving_while_the_former_holder_of_the_backup_redoes_its_log(
    cluster: Cluster,
) -> None:
    first = cluster.start_primary(cluster_name="original")
    first.execute("HSET", "key", "field", 1)
    first.execute("BACKUP", "nightly")
    replace_disk_with_backup(first)
    cluster.initialize_voters([first.start(cluster_name="restored")])
    voter = cluster.start_replica(first).wait_for_all_vectors()
    change_voters(cluster, cluster.nodes, "ADD", voter)
    change_voters(cluster, cluster.nodes, "REMOVE", first)
    # The first batch of the redo then outlasts a poll.
    load_catalog(cluster.wait_for_primary([voter]))
    wait_for_convergence(cluster.nodes)

    for _ in range(5):
        assert first.terminate() == 0
        first.start(replica_of=voter.address).wait_until_serving(voter.get_position())

    assert try_write(voter) == "OK"
    assert "another cluster" not in first.read_log()


def restore_two_voters(cluster: Cluster) -> tuple[Node, Node]:
    """The first holds the backup, of whose checkpoint `image` beside its directory has a copy."""
    first = cluster.start_primary(cluster_name="original")
    first.execute("HSET", "key", "field", 1)
    first.execute("BACKUP", "nightly")
    replace_disk_with_backup(first)
    second = cluster.create_node(cluster_name="restored")
    first.flags["cluster_name"] = "restored"
    cluster.start_group([first, second])
    return first, second


def test_rejoin_a_restored_cluster_after_the_loss_of_the_log(cluster: Cluster) -> None:
    first, second = restore_two_voters(cluster)
    manifest_path = first.data_directory / "checkpoint" / "manifest"
    backup_bytes = (first.data_directory.with_name("image") / "checkpoint/manifest").read_bytes()
    wait_until(lambda: manifest_path.read_bytes() != backup_bytes, "a new checkpoint")
    wait_for_voters([first, second])
    first.kill()
    shutil.rmtree(first.data_directory / "log")

    wait_for_voters([first.start(), second])

    assert first.execute("EXISTS", "key") == 1


def test_route_to_a_restored_cluster_whose_voter_has_not_redone_its_log(cluster: Cluster) -> None:
    first, second = restore_two_voters(cluster)
    wait_for_voters([first, second])
    kill_nodes([first, second])
    checkpoint_directory = first.data_directory / "checkpoint"
    shutil.rmtree(checkpoint_directory)
    shutil.copytree(first.data_directory.with_name("image") / "checkpoint", checkpoint_directory)
    (first.data_directory / "log" / "status").unlink()
    first.start().wait_until_loaded()
    router = create_router(cluster, first, second, cluster_name="restored").start()
    router.wait_for_detail(second.address)

    second.start()

    assert wait_until(lambda: router.execute("EXISTS", "key"), "a routed read") == 1
