"""Restarts with flags that are older or newer than the role that the node had at its last start."""

import shutil

import pytest
from failover_load import change_voters, force_failover, replace_disk, try_write, wait_for_voters

from harness import Cluster, kill_nodes, wait_for_convergence, wait_until
from harness.released_state import write_released_state


def test_form_no_group_of_first_voters_that_have_exchanged_their_disks(cluster: Cluster) -> None:
    founders = cluster.start_voters([4, 3])
    added = [cluster.start_replica(*founders) for _ in range(3)]
    for node in added:
        change_voters(cluster, cluster.nodes, "ADD", node)
    wait_until(lambda: try_write(cluster.wait_for_primary()) == "OK", "a write after the changes")
    wait_for_convergence(cluster.nodes)
    wait_for_voters(cluster.nodes)
    kill_nodes(founders)
    wait_until(lambda: try_write(cluster.wait_for_primary(added), "durable") == "OK", "a write")
    kill_nodes(added)

    directories = [node.data_directory for node in reversed(founders)]
    for node, directory in zip(founders, directories, strict=True):
        node.start(data_dir=directory)

    for node in founders:
        assert try_write(node.wait_for_detail("was written at the address")) == "READONLY"
    for node in added:
        node.start()
    wait_for_voters(cluster.nodes)
    assert [node.execute("EXISTS", "durable") for node in founders] == [1, 1]


def test_stay_the_primary_with_flags_that_were_updated_before_the_force(cluster: Cluster) -> None:
    *others, removed = cluster.start_voters()
    change_voters(cluster, cluster.nodes, "REMOVE", removed)
    wait_until(lambda: removed.get_info()["voter_state"] == "none", "the demotion")
    wait_for_convergence(cluster.nodes)
    kill_nodes(others)
    force_failover(removed)
    cluster.wait_for_primary([removed]).execute("HSET", "forced", "field", 1)

    removed.restart(voters=None, replica_of=",".join(node.address for node in others))

    assert cluster.wait_for_primary([removed]).execute("EXISTS", "forced") == 1


def test_follow_at_a_new_address_with_a_first_replica_of_after_a_force(cluster: Cluster) -> None:
    other, removed = cluster.start_voters([4, 3])
    change_voters(cluster, cluster.nodes, "REMOVE", removed)
    wait_until(lambda: removed.get_info()["voter_state"] == "none", "the demotion")
    wait_for_convergence(cluster.nodes)
    other.kill()
    force_failover(removed)
    cluster.wait_for_primary([removed]).kill()
    moved = cluster.create_node(replica_of=other.address)
    removed.data_directory.rename(moved.data_directory)

    assert moved.start().wait_until_loaded().get_info()["voter_state"] == "none"


def test_keep_a_voter_of_a_restored_cluster_at_an_address_that_the_original_lists(
    cluster: Cluster,
) -> None:
    *originals, reused = cluster.start_voters()
    originals[0].execute("BACKUP", "nightly")
    restored = cluster.create_node()
    shutil.copytree(originals[0].data_directory / "backups" / "nightly", restored.data_directory)
    cluster.wait_for_primary([restored.start()])
    for node in originals:
        node.pause()
    reused.kill()
    shutil.rmtree(reused.data_directory)
    reused.start(voters=None, replica_of=restored.address).wait_until_serving()
    change_voters(cluster, [restored], "ADD", reused)
    wait_for_voters([restored, reused])
    for node in originals:
        node.resume()
    cluster.wait_for_primary(originals)

    # The original's primary announces itself four times a second, and two voters take 3 s to form.
    restored.kill()
    reused.restart(voters=f"{restored.address},{reused.address}", replica_of=None)
    restored.start()

    wait_for_voters([restored, reused])
    assert "claimant" not in reused.read_log()


@pytest.mark.parametrize("is_peer_running", [True, False])
def test_keep_an_emptied_voter_from_another_primary_at_a_removed_address(
    cluster: Cluster, is_peer_running: bool
) -> None:
    *voters, reused = cluster.start_voters([4] * 4, cluster_name="own")
    wait_for_voters(cluster.nodes)
    replace_disk(reused, None)
    change_voters(cluster, voters, "REMOVE", reused)
    wait_until(lambda: try_write(cluster.wait_for_primary(voters), "own") == "OK", "a write")
    wait_for_convergence(voters)
    cluster.initialize_voters([reused.start(cluster_name="foreign", voters=None)])
    reused.execute("HSET", "foreign", "field", 1)
    primary = cluster.wait_for_primary(voters)
    emptied = next(node for node in voters if node is not primary)
    replace_disk(emptied, None)
    stopped = [primary] if is_peer_running else [node for node in voters if node is not emptied]
    kill_nodes(stopped)

    emptied.start()

    def has_decided() -> bool:
        info = emptied.get_info()
        return "another cluster" in info.get("detail", "") or info["state"] == "serving"

    wait_until(has_decided, "a refusal or a sync")
    assert emptied.get_info().get("master_port") != str(reused.port)
    for node in stopped:
        node.start()
    wait_for_voters(voters)
    assert [emptied.wait_until_serving().execute("EXISTS", k) for k in ("own", "foreign")] == [1, 0]


def test_find_the_voters_through_a_seed_while_another_removed_voter_answers(
    cluster: Cluster,
) -> None:
    voters = cluster.start_voters()
    wait_for_voters(voters)
    successor = cluster.start_replica(*voters).wait_until_serving()
    last, *removed = voters
    removed_images = [node.data_directory.with_name("image") for node in removed]
    for node, image in zip(removed, removed_images, strict=True):
        node.kill()
        shutil.copytree(node.data_directory, image)
        node.start()
        wait_for_voters(voters)
    for node in removed:
        change_voters(cluster, voters, "REMOVE", node)
    change_voters(cluster, [last], "ADD", successor)
    wait_for_voters([last, successor])
    change_voters(cluster, [last, successor], "REMOVE", last)
    cluster.wait_for_primary([successor])
    kill_nodes((last, successor))
    for node, image in zip(removed, removed_images, strict=True):
        replace_disk(node, image)
    for node in removed:
        node.start(voters=None, replica_of=successor.address)

    successor.start()

    assert [node.wait_until_serving().get_info()["is_voter"] for node in removed] == ["0", "0"]


def test_count_a_voter_whose_flags_keep_it_from_voting(cluster: Cluster) -> None:
    voters = cluster.start_voters([4, 3])
    added = cluster.start_replica(*voters)
    change_voters(cluster, voters, "ADD", added)
    wait_for_voters(cluster.nodes)

    added.restart(data_dir=None).wait_until_serving()

    def has_expected_counts() -> bool:
        primary = cluster.wait_for_primary(voters)
        is_listed = len(primary.execute("SENTINEL", "REPLICAS", "vecgraft")) == 2
        info = primary.get_info()
        return is_listed and (info["voter_count"], info["voting_voter_count"]) == ("3", "2")

    wait_until(has_expected_counts, "three voters, of which two vote")


@pytest.mark.parametrize("evidence", ["state", "log"])
def test_wait_for_no_voter_that_an_earlier_release_has_removed(
    cluster: Cluster, evidence: str
) -> None:
    voters = cluster.start_voters([4, 3])
    removed = cluster.create_node(replica_of=voters[0].address)
    if evidence == "log":
        change_voters(cluster, voters, "ADD", removed.start())
        change_voters(cluster, voters, "REMOVE", removed)
    kill_nodes(cluster.nodes)
    for voter in voters:
        write_released_state(voter, cluster.nodes if evidence == "state" else voters)

    addresses = ",".join(node.address for node in cluster.nodes)
    cluster.wait_for_primary([voter.start(voters=addresses) for voter in voters])
