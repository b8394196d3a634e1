"""Which cluster a data directory belongs to, after a restore, a copy or the loss of its state."""

import shutil

import pytest
from failover_load import copy_disk, force_failover, replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.products import load_products
from harness.released_state import write_released_state

PRODUCT_COUNT = 20


def copy_backup(source: Node, target: Node, has_state: bool = True) -> None:
    """Earlier releases wrote backups without a consensus state."""
    ignore = None if has_state else shutil.ignore_patterns("consensus.state")
    backup_directory = source.data_directory / "backups" / "nightly"
    shutil.copytree(backup_directory, target.data_directory, ignore=ignore, dirs_exist_ok=True)


def grow_cluster(cluster: Cluster, first_node: Node) -> list[Node]:
    added = [cluster.start_replica(first_node) for _ in range(2)]
    for node in added:
        first_node.execute("VOTER", "ADD", "127.0.0.1", node.port)
    load_products(first_node)
    wait_for_convergence(cluster.nodes)
    return added


def test_start_a_new_cluster_from_a_backup_in_a_used_directory(cluster: Cluster) -> None:
    original = cluster.start_voters()[0]
    load_products(original)
    original.execute("BACKUP", "nightly")
    original.execute("FLUSHALL")
    restored = cluster.start_primary()
    restored.kill()
    copy_backup(original, restored)

    assert cluster.wait_for_primary([restored.start()]).execute("DBSIZE") == PRODUCT_COUNT
    assert original.execute("DBSIZE") == 0


@pytest.mark.parametrize("has_formed", [True, False])
def test_refuse_a_backup_without_a_state_in_a_used_directory(
    cluster: Cluster, has_formed: bool
) -> None:
    original = cluster.start_primary()
    if has_formed:
        restored = cluster.start_primary()
    else:
        # Its state names no cluster, like those of earlier releases.
        restored = cluster.create_node()
        restored.start(voters=f"{restored.address},{cluster.create_node().address}")
    load_products(original)
    original.execute("BACKUP", "nightly")
    restored.kill()
    copy_backup(original, restored, has_state=False)

    assert restored.spawn().wait_for_exit() != 0
    assert "copy it into an empty directory" in restored.read_log()


@pytest.mark.parametrize("removes_old_files", [False, True])
@pytest.mark.parametrize("voter_count", [1, 3])
def test_restore_a_backup_without_a_state_in_a_directory_of_its_cluster(
    cluster: Cluster, voter_count: int, removes_old_files: bool
) -> None:
    restored = cluster.start_voters([4] * voter_count)[0]
    load_products(restored)
    replica = cluster.start_replica(restored)
    restored.execute("BACKUP", "nightly")
    restored.execute("FLUSHALL")
    wait_for_convergence(cluster.nodes)
    restored.kill()
    if removes_old_files:
        for name in ("log", "checkpoint"):
            shutil.rmtree(restored.data_directory / name)
    copy_backup(restored, restored, has_state=False)

    cluster.wait_for_primary([restored.start(voters=None)]).execute("HSET", "restored", "f", 1)
    assert cluster.wait_for_primary([restored.restart()]).execute("DBSIZE") == PRODUCT_COUNT + 1
    assert replica.execute("DBSIZE") == 0
    if voter_count == 1:
        wait_until(lambda: "another cluster" in replica.get_info().get("detail", ""), "the refusal")


def test_refuse_a_backup_without_a_state_in_a_released_directory_of_a_voter(
    cluster: Cluster,
) -> None:
    restored = cluster.start_voters()[0]
    restored.execute("BACKUP", "nightly")
    restored.kill()
    write_released_state(restored, cluster.nodes)
    for name in ("log", "checkpoint"):
        shutil.rmtree(restored.data_directory / name)
    copy_backup(restored, restored, has_state=False)
    voters = restored.flags["voters"]

    assert restored.spawn(voters=None).wait_for_exit() != 0
    assert "may hold a backup" in restored.read_log()
    wait_for_voters([restored.start(voters=voters)])


def test_refuse_a_backup_whose_log_another_has_replaced(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    primary.execute("BACKUP", "nightly")
    primary.execute("FLUSHALL")
    primary.kill()
    restored = cluster.create_node()
    copy_backup(primary, restored)
    shutil.rmtree(restored.data_directory / "log")
    shutil.copytree(primary.data_directory / "log", restored.data_directory / "log")

    assert restored.spawn().wait_for_exit() != 0
    assert "copy it into an empty directory" in restored.read_log()


@pytest.mark.parametrize("has_state", [True, False])
def test_keep_a_replica_of_the_original_from_a_restored_cluster(
    cluster: Cluster, primary: Node, has_state: bool
) -> None:
    load_products(primary)
    replica = cluster.start_replica(primary)
    wait_for_convergence([primary, replica])
    primary.execute("BACKUP", "nightly")
    restored = cluster.create_node()
    copy_backup(primary, restored, has_state)
    primary.kill()
    shutil.rmtree(primary.data_directory)
    restored.data_directory.rename(primary.data_directory)
    cluster.wait_for_primary([primary.start()]).execute("HSET", "restored", "field", "value")

    wait_until(lambda: "another cluster" in replica.get_info().get("detail", ""), "the refusal")
    assert replica.execute("DBSIZE") == PRODUCT_COUNT
    new_replica = cluster.start_replica(primary).wait_until_serving()
    cluster.wait_for_primary([primary.restart()]).execute("HSET", "restarted", "field", "value")
    wait_for_convergence([primary, new_replica])


def test_keep_the_replicas_of_a_primary_that_has_moved(cluster: Cluster, primary: Node) -> None:
    load_products(primary)
    moved = cluster.create_node()
    replica = cluster.start_replica(primary, moved)
    wait_for_convergence([primary, replica])
    primary.kill()
    primary.data_directory.rename(moved.data_directory)

    cluster.wait_for_primary([moved.start()]).execute("HSET", "moved", "field", "value")
    wait_for_convergence([moved, replica])


def start_promotable_replica(cluster: Cluster, primary: Node) -> Node:
    load_products(primary)
    replica = cluster.start_replica(primary).wait_until_serving().wait_for_all_vectors()
    replica.execute("SAVE")
    primary.kill()
    return replica


def promote_replica(cluster: Cluster, replica: Node) -> Node:
    wait_until(
        lambda: "no primary" in replica.get_info().get("detail", ""), "the loss of the primary"
    )
    replica.wait_until_loaded().execute("FAILOVER", "FORCE")
    return cluster.wait_for_primary([replica])


def copy_node(cluster: Cluster, node: Node, **flags: object) -> Node:
    node.kill()
    copy = cluster.create_node(**flags)
    shutil.copytree(node.data_directory, copy.data_directory)
    return copy


@pytest.mark.parametrize("has_same_flags", [False, True])
def test_start_a_copy_of_a_promoted_primary_as_a_replica(
    cluster: Cluster, primary: Node, has_same_flags: bool
) -> None:
    promoted = promote_replica(cluster, start_promotable_replica(cluster, primary))
    seed = primary if has_same_flags else promoted
    copy = copy_node(cluster, promoted, replica_of=seed.address)
    cluster.wait_for_primary([promoted.start()])

    assert try_write(copy.start().wait_until_serving()) == "READONLY"


@pytest.mark.parametrize("is_original_lost", [False, True])
def test_make_no_primary_of_a_copy_while_the_promoted_original_is_down(
    cluster: Cluster, primary: Node, is_original_lost: bool
) -> None:
    promoted = promote_replica(cluster, start_promotable_replica(cluster, primary))
    promoted.execute("HSET", "forced", "field", "value")
    copy = copy_node(cluster, promoted, replica_of=primary.address).start().wait_until_loaded()
    assert copy.get_info()["voter_state"] == "none"

    if is_original_lost:
        assert promote_replica(cluster, copy).execute("EXISTS", "forced") == 1
    else:
        cluster.wait_for_primary([promoted.start()]).execute("HSET", "later", "field", "value")
        wait_for_convergence([promoted, copy])
        assert try_write(copy) == "READONLY"


def test_stop_a_clone_once_the_promoted_original_returns(cluster: Cluster, primary: Node) -> None:
    promoted = promote_replica(cluster, start_promotable_replica(cluster, primary))
    promoted.kill()
    clone = cluster.create_node(replica_of=primary.address)
    # A block-level clone has the inode of its original.
    promoted.data_directory.rename(clone.data_directory)
    shutil.copytree(clone.data_directory, promoted.data_directory)
    cluster.wait_for_primary([clone.start()]).execute("HSET", "cloned", "field", "value")

    cluster.wait_for_primary([promoted.start()])

    wait_until(lambda: "former address" in clone.get_info().get("detail", ""), "the fence")
    assert (try_write(clone), try_write(promoted)) == ("READONLY", "OK")
    promoted.kill()
    force_failover(clone)
    cluster.wait_for_primary([clone])
    wait_for_convergence([clone, promoted.start()])
    assert promoted.execute("EXISTS", "cloned") == 1


@pytest.mark.parametrize("is_promoted_first", [False, True])
def test_demote_the_old_primary_from_a_promoted_replica_that_has_moved(
    cluster: Cluster, primary: Node, is_promoted_first: bool
) -> None:
    replica = start_promotable_replica(cluster, primary)
    if is_promoted_first:
        promote_replica(cluster, replica)
    replica.kill()
    moved = cluster.create_node(replica_of=primary.address)
    replica.data_directory.rename(moved.data_directory)
    moved.start()
    if not is_promoted_first:
        promote_replica(cluster, moved)
    cluster.wait_for_primary([moved]).execute("HSET", "forced", "field", "value")

    wait_for_convergence([moved, primary.start()])
    assert try_write(primary) == "READONLY"


def test_report_voters_that_a_lone_primary_ignores(cluster: Cluster, primary: Node) -> None:
    other = cluster.create_node()
    voters = f"{primary.address},{other.address}"
    other.start(voters=voters)
    primary.restart(voters=voters)
    wait_until(lambda: "use VOTER ADD" in primary.get_info().get("detail", ""), "the advice")


@pytest.mark.parametrize("fault", ["missing_state", "damaged_log"])
def test_rejoin_as_the_first_node_of_a_grown_cluster(
    cluster: Cluster, primary: Node, fault: str
) -> None:
    added = grow_cluster(cluster, primary)
    primary.terminate()
    if fault == "missing_state":
        (primary.data_directory / "consensus.state").unlink()
    else:
        with max(primary.data_directory.glob("log/*.segment")).open("r+b") as file:
            file.write(b"damaged")
    cluster.wait_for_primary(added).execute("HSET", "later", "field", "value")

    wait_for_voters([primary.start()])
    assert primary.execute("DBSIZE") == PRODUCT_COUNT + 1


def test_keep_the_successor_of_a_removed_node_that_returns_with_an_old_disk(
    cluster: Cluster, primary: Node
) -> None:
    image = copy_disk(primary)
    successor = cluster.start_replica(primary)
    primary.execute("VOTER", "ADD", "127.0.0.1", successor.port)
    primary.execute("VOTER", "REMOVE", "127.0.0.1", primary.port)
    load_products(cluster.wait_for_primary([successor]))
    replace_disk(primary, image)
    cluster.wait_for_primary([primary.start()])

    assert cluster.wait_for_primary([successor.restart()]).execute("DBSIZE") == PRODUCT_COUNT


def test_form_a_group_after_two_of_three_voters_have_moved(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    load_products(primary)
    wait_for_convergence(cluster.nodes)
    followers[0].kill()
    primary.execute("HSET", "latest", "field", "value")
    moved = [copy_node(cluster, node) for node in (primary, followers[1])]

    assert cluster.start_group([followers[0], *moved])[0].execute("DBSIZE") == PRODUCT_COUNT + 1


@pytest.mark.parametrize("moved_count", [1, 2])
def test_form_a_group_if_only_an_unmoved_voter_has_the_latest_log(
    cluster: Cluster, moved_count: int
) -> None:
    primary, *followers = cluster.start_voters()
    load_products(primary)
    wait_for_convergence(cluster.nodes)
    for follower in followers:
        follower.kill()
    # The entry of this write makes the primary's log the latest.
    assert try_write(primary) != "OK"
    primary.kill()
    moved = [copy_node(cluster, node) for node in followers[:moved_count]]

    voters = cluster.start_group([primary, *moved, *followers[moved_count:]])
    assert try_write(voters[0]) == "OK"
    wait_for_convergence(voters)
    assert voters[0].execute("DBSIZE") == PRODUCT_COUNT + 1


def test_stay_in_the_cluster_after_a_force_on_a_replica_from_a_backup(
    cluster: Cluster, primary: Node
) -> None:
    load_products(primary)
    primary.execute("BACKUP", "nightly")
    seeded = cluster.create_node(replica_of=primary.address)
    copy_backup(primary, seeded)
    state_path = seeded.data_directory / "consensus.state"
    seeded.start().wait_until_serving()
    wait_until(lambda: state_path.read_bytes().count(primary.address.encode()) > 1, "its voters")
    primary.kill()
    promote_replica(cluster, seeded).execute("HSET", "forced", "field", "value")

    wait_for_convergence([seeded, primary.start()])
