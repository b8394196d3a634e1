"""Which cluster a data directory belongs to, after a restore or the loss of its state."""

import shutil

import pytest
import redis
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
    successor.kill()
    cluster.wait_for_primary([primary.start()])

    assert cluster.wait_for_primary([successor.start()]).execute("DBSIZE") == PRODUCT_COUNT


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
    force_failover(seeded)
    cluster.wait_for_primary([seeded]).execute("HSET", "forced", "field", "value")

    wait_for_convergence([seeded, primary.start()])


@pytest.mark.parametrize("has_released_state", [False, True])
def test_rejoin_with_a_backup_without_a_state_in_the_directory_of_a_voter(
    cluster: Cluster, has_released_state: bool
) -> None:
    """The copied files are an old disk, and `INIT` does not restore them."""
    restored, *others = cluster.start_voters(cluster_name="shop")
    load_products(restored)
    restored.execute("BACKUP", "nightly")
    restored.execute("HSET", "later", "field", 1)
    wait_for_convergence(cluster.nodes)
    restored.kill()
    if has_released_state:
        write_released_state(restored, cluster.nodes)
    for name in ("log", "checkpoint"):
        shutil.rmtree(restored.data_directory / name)
    copy_backup(restored, restored, has_state=False)
    cluster.wait_for_primary(others)

    with pytest.raises(redis.ResponseError, match="already belongs to a cluster"):
        restored.start(voters=None).execute("INIT")

    wait_for_voters(cluster.nodes)
    assert restored.execute("DBSIZE") == PRODUCT_COUNT + 1


@pytest.mark.parametrize("is_replica_late", [False, True])
def test_fence_a_lone_primary_with_a_backup_without_a_state_in_its_directory(
    cluster: Cluster, primary: Node, is_replica_late: bool
) -> None:
    load_products(primary)
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    primary.execute("BACKUP", "nightly")
    primary.execute("HSET", "later", "field", 1)
    wait_for_convergence(cluster.nodes)
    primary.kill()
    for name in ("log", "checkpoint"):
        shutil.rmtree(primary.data_directory / name)
    copy_backup(primary, primary, has_state=False)

    if is_replica_late:
        replica.pause()
        cluster.wait_for_primary([primary.start()])
        replica.resume()
        primary.wait_for_detail("this primary has an old disk")
    else:
        primary.start().wait_for_detail(f"{replica.address} knows of later writes")

    assert try_write(primary) == ("READONLY" if is_replica_late else "LOADING")
    assert replica.execute("DBSIZE") == PRODUCT_COUNT + 1
