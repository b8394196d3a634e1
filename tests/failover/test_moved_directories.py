"""A voter's directory, or a clone of it, starts at another advertised address."""

import shutil

import pytest
import redis
from failover_load import change_voters, force_failover, try_write, wait_for_voters

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until

MOVED_DETAIL = "was written at the address"
LARGE_WRITE_COUNT = 60
VALUE_BYTES = 1_000_000


def clone_node(cluster: Cluster, node: Node, **flags: object) -> Node:
    """Kills `node`. Like a block-level clone, the result has the inode of the original."""
    node.kill()
    clone = cluster.create_node()
    clone.flags = node.flags | {"data_dir": clone.data_directory} | flags
    node.data_directory.rename(clone.data_directory)
    shutil.copytree(clone.data_directory, node.data_directory)
    return clone


def start_lone_primary(cluster: Cluster, is_promoted: bool) -> Node:
    primary = cluster.start_primary(cluster_name="shop")
    if is_promoted:
        replica = cluster.start_replica(primary).wait_for_all_vectors()
        primary.kill()
        force_failover(replica)
        primary = cluster.wait_for_primary([replica])
    primary.execute("HSET", "key", "field", 1)
    return primary


def write_key(cluster: Cluster, key: str) -> None:
    wait_until(lambda: try_write(cluster.wait_for_primary(), key) == "OK", f"HSET {key}")


def check_wait(node: Node) -> None:
    info = node.wait_for_detail(MOVED_DETAIL).wait_until_loaded().get_info()
    assert info["voter_state"] == "none"
    assert try_write(node) == "READONLY"
    with pytest.raises(redis.ResponseError, match="already belongs to a cluster"):
        node.execute("INIT")


@pytest.mark.parametrize("is_promoted", [False, True])
def test_make_no_primary_of_a_clone_while_the_original_is_down(
    cluster: Cluster, is_promoted: bool
) -> None:
    original = start_lone_primary(cluster, is_promoted)
    clone = clone_node(cluster, original)

    for _ in range(2):
        check_wait(clone.restart())

    cluster.wait_for_primary([original.start()]).execute("HSET", "later", "field", 1)
    wait_for_convergence([original, clone])
    assert try_write(clone) == "READONLY"


@pytest.mark.parametrize("is_promoted", [False, True])
def test_start_a_clone_as_a_replica_of_the_original(cluster: Cluster, is_promoted: bool) -> None:
    original = start_lone_primary(cluster, is_promoted)
    clone = clone_node(cluster, original, replica_of=original.address)
    cluster.wait_for_primary([original.start()])

    assert try_write(clone.start().wait_until_serving()) == "READONLY"
    wait_until(lambda: "detail" not in clone.get_info(), "an empty detail")


@pytest.mark.parametrize("is_promoted", [False, True])
def test_keep_the_replicas_and_demote_all_former_primaries_after_a_force(
    cluster: Cluster, is_promoted: bool
) -> None:
    original = start_lone_primary(cluster, is_promoted)
    replica = cluster.start_replica(original).wait_for_all_vectors()
    moved = clone_node(cluster, original)
    replica.restart(replica_of=moved.address)

    force_failover(moved.start().wait_until_loaded())
    cluster.wait_for_primary([moved]).execute("HSET", "forced", "field", 1)
    cluster.wait_for_primary([moved.restart()]).execute("HSET", "restarted", "field", 1)

    for node in cluster.nodes:
        if not node.is_running():
            node.start()
    wait_for_convergence(cluster.nodes)
    assert replica.execute("EXISTS", "key", "forced", "restarted") == 3
    assert [node for node in cluster.nodes if try_write(node) != "READONLY"] == [moved]


def test_demote_the_primary_from_a_replica_that_was_forced_after_a_move(cluster: Cluster) -> None:
    primary = start_lone_primary(cluster, is_promoted=False)
    moved = clone_node(cluster, cluster.start_replica(primary).wait_for_all_vectors())
    primary.kill()
    force_failover(moved.start().wait_until_loaded())
    write_key(cluster, "forced")

    wait_for_convergence([moved, primary.start()])
    assert try_write(primary) == "READONLY"


def test_force_a_moved_primary_that_has_only_its_log(cluster: Cluster) -> None:
    moved = clone_node(cluster, start_lone_primary(cluster, is_promoted=False))
    shutil.rmtree(moved.data_directory / "checkpoint")

    force_failover(moved.start().wait_until_loaded())

    assert cluster.wait_for_primary().execute("EXISTS", "key") == 1


def test_keep_an_unnamed_lone_primary_and_its_replicas_on_another_port(
    cluster: Cluster, primary: Node
) -> None:
    moved = cluster.create_node()
    replica = cluster.start_replica(primary, moved)
    wait_for_convergence([primary, replica])
    primary.kill()
    primary.data_directory.rename(moved.data_directory)

    cluster.wait_for_primary([moved.start()]).execute("HSET", "moved", "field", "value")
    wait_for_convergence([moved, replica])


@pytest.mark.parametrize("voter_count", [1, 3])
def test_resume_without_a_force_at_the_former_addresses(cluster: Cluster, voter_count: int) -> None:
    voters = cluster.start_voters([4] * voter_count, cluster_name="shop")
    write_key(cluster, "key")
    addresses = str(voters[0].flags["voters"])
    kill_nodes(voters)
    for voter in voters:
        aliases = addresses.replace("127.0.0.1", "localhost")
        check_wait(voter.start(advertise=f"localhost:{voter.port}", voters=aliases))

    for voter in voters:
        voter.restart(advertise=None, voters=addresses)

    wait_for_voters(voters)
    assert cluster.wait_for_primary().execute("EXISTS", "key") == 1


def test_admit_a_clone_of_one_voter_at_the_address_of_another(cluster: Cluster) -> None:
    _, source, target = voters = cluster.start_voters()
    write_key(cluster, "key")
    wait_for_voters(voters)
    clone = clone_node(cluster, source)
    source.start()
    wait_for_voters(voters)
    write_key(cluster, "later")

    target.restart(data_dir=clone.data_directory)

    wait_for_voters(voters)
    assert target.execute("EXISTS", "key", "later") == 2


@pytest.mark.parametrize("takes_listed_addresses", [False, True])
@pytest.mark.parametrize("moved_count", [2, 3])
def test_resume_by_a_force_after_most_voters_have_moved(
    cluster: Cluster, moved_count: int, takes_listed_addresses: bool
) -> None:
    voters = cluster.start_voters()
    wait_for_voters(voters)
    voters[2].kill()
    write_key(cluster, "latest")
    wait_for_convergence(voters[:2])
    kill_nodes(voters)
    clones = [clone_node(cluster, voter) for voter in voters[:moved_count]]
    if takes_listed_addresses:
        for voter, clone in zip(voters, [*clones[1:], clones[0]], strict=False):
            voter.flags["data_dir"] = clone.data_directory
    else:
        voters[:moved_count] = clones
    for voter in voters:
        voter.start(voters=",".join(node.address for node in voters))
    for voter in voters[:moved_count]:
        check_wait(voter)

    force_failover(voters[0])
    for voter in voters[1:]:
        change_voters(cluster, voters, "ADD", voter.wait_until_serving())

    wait_for_voters(voters)
    assert [voter.execute("EXISTS", "latest") for voter in voters] == [1, 1, 1]


def test_rejoin_after_a_restart_while_catching_up_with_moved_voters(cluster: Cluster) -> None:
    *current, lagging = voters = cluster.start_voters()
    wait_for_convergence(voters)
    lagging.kill()
    for number in range(LARGE_WRITE_COUNT):
        cluster.wait_for_primary(current).execute("HSET", "key", "f", bytes([number]) * VALUE_BYTES)
    wait_for_convergence(current)
    kill_nodes(voters)
    proxies = [cluster.create_proxy(voter) for voter in voters]
    proxies[0].pause_byte_count = LARGE_WRITE_COUNT * VALUE_BYTES * 2 // 3
    for voter, proxy in zip(voters[::2], proxies[::2], strict=True):
        voter.start(advertise=proxy.address, voters=",".join(proxy.address for proxy in proxies))
    force_failover(voters[0].wait_until_loaded())
    wait_until(lambda: proxies[0].pause_byte_count == float("inf"), "the pause of the proxy")
    assert lagging.terminate() == 0
    proxies[0].resume()

    lagging.start().wait_for_all_vectors()
    cluster.wait_for_primary().execute("VOTER", "ADD", "127.0.0.1", proxies[2].port)
    wait_for_voters(voters[::2])
    wait_for_convergence(voters[::2])
