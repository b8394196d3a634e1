"""All voters start a new group: on backups, or on their own directories at new addresses."""

import shutil
import time

import pytest
from failover_load import replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, wait_for_convergence, wait_until

LARGE_WRITE_COUNT = 60
VALUE_BYTES = 1_000_000
AMBIGUITY_REASON = "alone, the empty node equals an emptied voter with outdated flags"
BACKUP_REASON = "the backup equals that of a voter of the original with outdated flags"


def test_resume_after_each_voter_is_restored_from_its_own_backup(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    images = []
    for number, voter in enumerate(voters):
        for field in range(3):
            cluster.wait_for_primary().execute("HSET", number, field, "value")
        wait_for_convergence(voters)
        voter.execute("BACKUP", "nightly")
        images.append(voter.data_directory.with_name("image"))
        shutil.move(voter.data_directory / "backups" / "nightly", images[-1])
    for voter, image in zip(voters, images, strict=True):
        replace_disk(voter, image)

    cluster.start_group(voters)
    wait_for_voters(voters)
    assert try_write(cluster.wait_for_primary()) == "OK"
    wait_for_convergence(voters)
    assert voters[0].execute("EXISTS", *range(len(voters))) == len(voters)


@pytest.mark.parametrize("has_backup", [False, True])
def test_keep_a_restored_group_at_an_address_that_the_original_lists(
    cluster: Cluster, has_backup: bool
) -> None:
    *originals, reused = cluster.start_voters()
    wait_for_voters(cluster.nodes)
    originals[0].execute("BACKUP", "nightly")
    backup_directory = originals[0].data_directory / "backups" / "nightly"
    replace_disk(reused, backup_directory if has_backup else None)
    wait_until(lambda: try_write(cluster.wait_for_primary(originals), "later") == "OK", "a write")
    restored = [cluster.create_node(), reused]
    shutil.copytree(backup_directory, restored[0].data_directory)
    # An empty node at a voter's address is that voter until it has joined another cluster.
    paused = [] if has_backup else originals
    for node in paused:
        node.pause()
    addresses = ",".join(node.address for node in restored)
    reused.start(voters=addresses)
    # The original's primary announces itself to a voter that has been silent for 1.2 s.
    time.sleep(3)
    wait_for_voters([restored[0].start(voters=addresses), reused])
    for node in paused:
        node.resume()
    wait_until(lambda: try_write(cluster.wait_for_primary(originals)) == "OK", "a write")

    # The announcements arrive again in the 3 s that two voters take to form a group.
    for node in restored:
        node.kill()
    wait_for_voters(cluster.start_group(restored))

    assert reused.execute("EXISTS", "later") == 0


@pytest.mark.parametrize(
    "is_backup_first", [True, pytest.param(False, marks=pytest.mark.xfail(reason=AMBIGUITY_REASON))]
)
def test_keep_an_empty_voter_of_a_backup_out_of_the_original_cluster(
    cluster: Cluster, is_backup_first: bool
) -> None:
    *originals, reused = cluster.start_voters()
    wait_for_voters(cluster.nodes)
    originals[0].execute("BACKUP", "nightly")
    replace_disk(reused, None)
    wait_until(lambda: try_write(cluster.wait_for_primary(originals), "later") == "OK", "a write")
    backup, empty = cluster.create_node(), cluster.create_node()
    first, last = (backup, empty) if is_backup_first else (empty, backup)
    shutil.copytree(originals[0].data_directory / "backups" / "nightly", backup.data_directory)
    addresses = ",".join(node.address for node in (first, reused, last))
    first.start(voters=addresses)
    reused.start(voters=addresses)
    # The original's primary announces itself to a voter that has been silent for 1.2 s.
    time.sleep(3)

    last.start(voters=addresses)

    assert reused.wait_until_serving().execute("EXISTS", "later") == 0


@pytest.mark.parametrize(
    "has_new_address", [True, pytest.param(False, marks=pytest.mark.xfail(reason=BACKUP_REASON))]
)
def test_keep_two_empty_voters_of_a_backup_out_of_the_original_cluster(
    cluster: Cluster, has_new_address: bool
) -> None:
    voters = cluster.start_voters([4] * 5)
    wait_for_voters(voters)
    primary = cluster.wait_for_primary()
    primary.execute("BACKUP", "nightly")
    *reused, _, _ = [node for node in voters if node is not primary]
    originals = [node for node in voters if node not in reused]
    for node in reused:
        replace_disk(node, None)
    wait_until(lambda: try_write(cluster.wait_for_primary(originals), "later") == "OK", "a write")
    added = cluster.create_node()
    backup, *empty = (added, *reused) if has_new_address else (*reused, added)
    shutil.copytree(primary.data_directory / "backups" / "nightly", backup.data_directory)
    addresses = ",".join(node.address for node in (backup, *empty))
    backup.start(voters=addresses).wait_until_loaded()
    empty[0].start(voters=addresses)
    # The original's primary announces itself to a voter that has been silent for 1.2 s.
    time.sleep(3)

    empty[1].start(voters=addresses)

    assert [node.wait_until_serving().execute("EXISTS", "later") for node in empty] == [0, 0]


def test_keep_an_empty_replica_out_of_another_cluster_that_lists_its_address(
    cluster: Cluster, primary: Node
) -> None:
    primary.execute("HSET", "key", "field", "value")
    seed = cluster.start_replica(primary).wait_for_all_vectors()
    *_, reused = voters = cluster.start_voters()
    wait_for_voters(voters)
    primary.kill()
    replace_disk(reused, None)
    reused.start(voters=None, replica_of=seed.address)
    # The primary of the voters announces itself to one that has been silent for 1.2 s.
    time.sleep(3)

    primary.start()

    assert reused.wait_until_serving().execute("EXISTS", "key") == 1


def test_form_no_group_on_the_backups_of_two_clusters(cluster: Cluster) -> None:
    voters = [cluster.start_primary() for _ in range(2)]
    for voter in voters:
        voter.execute("BACKUP", "nightly")
        image = voter.data_directory.with_name("image")
        shutil.move(voter.data_directory / "backups" / "nightly", image)
        replace_disk(voter, image)
    for voter in voters:
        voter.start(voters=",".join(voter.address for voter in voters))

    wait_until(
        lambda: any("backup of another cluster" in v.get_info().get("detail", "") for v in voters),
        "the refusal",
    )


def test_rejoin_after_a_restart_while_catching_up_with_moved_voters(cluster: Cluster) -> None:
    *current, lagging = voters = cluster.start_voters()
    wait_for_convergence(voters)
    lagging.kill()
    for number in range(LARGE_WRITE_COUNT):
        cluster.wait_for_primary(current).execute("HSET", "key", "f", bytes([number]) * VALUE_BYTES)
    for voter in voters:
        voter.kill()
    proxies = [cluster.create_proxy(voter) for voter in voters]
    proxies[-1].pause_byte_count = LARGE_WRITE_COUNT * VALUE_BYTES * 2 // 3
    for voter, proxy in zip(voters, proxies, strict=True):
        voter.start(advertise=proxy.address, voters=",".join(proxy.address for proxy in proxies))
    wait_until(lambda: proxies[-1].pause_byte_count == float("inf"), "the pause of the proxy")
    assert lagging.terminate() == 0
    proxies[-1].resume()

    lagging.start()
    wait_for_voters(voters)
    wait_for_convergence(voters)


@pytest.mark.parametrize("lagging_index", [0, 2])
@pytest.mark.parametrize("moved_count", [2, 3])
def test_resume_after_voters_have_taken_the_addresses_of_one_another(
    cluster: Cluster, moved_count: int, lagging_index: int
) -> None:
    voters = cluster.start_voters()
    wait_for_convergence(voters)
    voters[lagging_index].kill()
    wait_until(lambda: try_write(cluster.wait_for_primary(), "latest") == "OK", "a write")
    for voter in voters:
        voter.kill()
    directories = [voter.data_directory for voter in voters[:moved_count]]
    spare_directory = directories[0].with_name("spare")
    sources, targets = [*directories, spare_directory], [spare_directory, *directories]
    for source, target in zip(sources, targets, strict=True):
        source.rename(target)

    cluster.start_group(voters)

    wait_for_voters(voters)
    wait_for_convergence(voters)
    assert voters[0].execute("EXISTS", "latest") == 1
