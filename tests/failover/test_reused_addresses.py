"""A node without data meets another cluster at an address that its own cluster has used."""

import os
import select
import shutil
import socket

import pytest
from failover_load import change_voters, force_failover, replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, Proxy, wait_for_convergence, wait_until

PAUSE_BYTES = 2 << 20
# A node whose first probe times out, as it can on an overloaded machine, counts as stopped.
MAX_START_COUNT = 3
PREAMBLE_SERVICE_OFFSET = 4
CONSENSUS_SERVICE = b"\x01"
KNOWN_CLUSTER_REASON = "another cluster than this node's data directory"
AMBIGUITY_REASON = "while its other seeds are silent, the node equals a replica of that primary"


def write_key(cluster: Cluster, nodes: list[Node], key: str) -> None:
    wait_until(lambda: try_write(cluster.wait_for_primary(nodes), key) == "OK", f"HSET {key}")


def assert_refusal(node: Node, reason: str) -> None:
    """Waits until `node` gives `reason`, and fails if it serves instead."""

    def find_decision() -> dict[str, str] | None:
        info = node.get_info()
        has_refused = reason in info.get("detail", "")
        return info if has_refused or info["state"] == "serving" else None

    assert wait_until(find_decision, "a refusal or a sync")["state"] != "serving"


def stop_with_checkpoint(replica: Node, voter: Node | Proxy) -> None:
    """Waits for a stored commit of `voter`, whose address must not be in the flags of `replica`."""
    replica.wait_until_serving().execute("SAVE")
    state_path = replica.data_directory / "consensus.state"
    wait_until(lambda: voter.address.encode() in state_path.read_bytes(), "a stored commit")
    replica.kill()


def stop_without_checkpoint(replica: Node, voter: Node | Proxy) -> None:
    """Leaves the directory of an unfinished sync."""
    stop_with_checkpoint(replica, voter)
    shutil.rmtree(replica.data_directory / "checkpoint")


@pytest.mark.parametrize("has_backup", [False, True])
def test_keep_a_restored_voter_out_of_a_formation_of_the_original(
    cluster: Cluster, has_backup: bool
) -> None:
    original, reused = cluster.start_voters([4, 3])
    wait_for_voters(cluster.nodes)
    original.execute("BACKUP", "nightly")
    write_key(cluster, cluster.nodes, "later")
    original.kill()
    replace_disk(reused, None)
    added, last = cluster.create_node(), cluster.create_node()
    backup = reused if has_backup else added
    shutil.copytree(original.data_directory / "backups" / "nightly", backup.data_directory)
    addresses = ",".join(node.address for node in (added, reused, last))
    for node in (added, reused):
        node.start(voters=addresses)
    backup.wait_until_loaded()

    assert_refusal(original.start(), "did not take part")

    original.kill()
    wait_for_voters([added, reused, last.start(voters=addresses)])
    assert reused.execute("EXISTS", "later") == 0


@pytest.mark.parametrize(
    ("seed_host", "are_voters_running"),
    [
        ("127.0.0.1", True),
        ("localhost", True),
        pytest.param("127.0.0.1", False, marks=pytest.mark.xfail(reason=AMBIGUITY_REASON)),
    ],
)
def test_follow_the_cluster_that_most_seeds_belong_to(
    cluster: Cluster, seed_host: str, are_voters_running: bool
) -> None:
    voters = cluster.start_voters([4] * 4)
    wait_for_voters(voters)
    write_key(cluster, voters, "own")
    foreign = cluster.start_primary()
    stopped = voters[:2] if are_voters_running else voters
    for node in voters:
        node.kill()
    for node in voters[len(stopped) :]:
        node.start()
    seeds = ",".join(f"{seed_host}:{node.port}" for node in (foreign, *voters))

    replica = cluster.create_node(replica_of=seeds).start()

    assert_refusal(replica, "another cluster")
    for node in stopped:
        node.start()
    assert replica.wait_until_serving().execute("EXISTS", "own") == 1


def test_remember_the_cluster_without_a_checkpoint(cluster: Cluster) -> None:
    survivor, reused = voters = cluster.start_voters([4, 3])
    wait_for_voters(voters)
    write_key(cluster, voters, "own")
    replica = cluster.start_replica(survivor)
    stop_without_checkpoint(replica, reused)
    change_voters(cluster, voters, "REMOVE", reused)
    survivor.kill()
    replace_disk(reused, None)
    cluster.wait_for_primary([reused.start(voters=None)])

    assert_refusal(replica.start(), "another cluster")

    survivor.start()
    assert replica.wait_until_serving().execute("EXISTS", "own") == 1


def test_name_no_primary_of_another_cluster_while_loading(cluster: Cluster, primary: Node) -> None:
    primary.execute("HSET", "own", "field", "value")
    replica = cluster.create_node(replica_of=f"localhost:{primary.port}").start()
    stop_with_checkpoint(replica, primary)
    # The load is repeated for as long as the file is unreadable.
    for path in list((replica.data_directory / "checkpoint").glob("*.documents")):
        path.unlink()
        path.symlink_to(path)
    replace_disk(primary, None)
    cluster.wait_for_primary([primary.start()])

    replica.start()

    query = ("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "vecgraft")
    wait_until(
        lambda: KNOWN_CLUSTER_REASON in replica.read_log() or replica.execute(*query),
        "a refusal or a primary",
    )
    assert replica.execute(*query) is None


def test_keep_a_syncing_voter_from_a_new_cluster_at_the_address_of_its_primary(
    cluster: Cluster,
) -> None:
    proxies = cluster.start_proxied_voters()
    voters = list(proxies)
    wait_for_voters(voters)
    cluster.wait_for_primary().execute("HSET", "own", "field", os.urandom(3 * PAUSE_BYTES))
    wait_for_convergence(voters)
    primary = cluster.wait_for_primary()
    emptied, stopped = (node for node in voters if node is not primary)
    replace_disk(emptied, None)
    for node in (primary, stopped):
        proxies[node].pause_byte_count = proxies[node].forwarded_byte_count + PAUSE_BYTES
    emptied.start()
    wait_until(
        lambda: any(proxies[node].pause_byte_count == float("inf") for node in (primary, stopped)),
        "the pause of a proxy",
    )
    stopped.kill()
    replace_disk(primary, None)
    for node in (primary, stopped):
        proxies[node].drop_connections()
        proxies[node].pause_byte_count = float("inf")
        proxies[node].resume()

    cluster.wait_for_primary([primary.start(voters=None)])

    assert_refusal(emptied, KNOWN_CLUSTER_REASON)


def test_remember_a_force_without_a_checkpoint(cluster: Cluster, primary: Node) -> None:
    forced = cluster.start_replica(primary).wait_for_all_vectors()
    primary.kill()
    force_failover(forced)
    write_key(cluster, [forced], "forced")
    seed = cluster.start_replica(forced).wait_until_serving()
    replica = cluster.start_replica(primary, seed)
    stop_without_checkpoint(replica, forced)
    for node in (forced, seed):
        node.kill()
    cluster.wait_for_primary([primary.start()])

    assert_refusal(replica.start(), "abandoned its history")

    forced.start()
    assert replica.wait_until_serving().execute("EXISTS", "forced") == 1


@pytest.mark.parametrize("has_new_seed", [False, True])
def test_follow_the_successor_of_a_cluster_without_a_checkpoint(
    cluster: Cluster, primary: Node, has_new_seed: bool
) -> None:
    replica = cluster.create_node(replica_of=f"localhost:{primary.port}").start()
    stop_without_checkpoint(replica, primary)
    replace_disk(primary, None)
    successor = cluster.create_node() if has_new_seed else primary
    write_key(cluster, [successor.start()], "new")

    replica.start(replica_of=f"localhost:{successor.port}")

    assert replica.wait_until_serving().execute("EXISTS", "new") == 1


def test_advertise_no_other_cluster_on_an_emptied_voter(cluster: Cluster) -> None:
    survivor, emptied, stopped, reused = cluster.start_voters([4] * 4)
    voters = [survivor, emptied, stopped]
    wait_for_voters(cluster.nodes)
    replace_disk(reused, None)
    change_voters(cluster, voters, "REMOVE", reused)
    write_key(cluster, voters, "own")
    foreign = cluster.start_primary()
    reused.start(voters=None, replica_of=foreign.address).wait_until_serving()
    for node in voters:
        node.kill()
    replace_disk(emptied, None)
    survivor.start()

    assert_refusal(emptied.start(), "another cluster")

    replica = cluster.start_replica(emptied)
    wait_until(lambda: emptied.execute("SENTINEL", "SENTINELS", "vecgraft"), "another voter")
    for query in ("REPLICAS", "SENTINELS"):
        assert reused.address not in str(emptied.execute("SENTINEL", query, "vecgraft"))
    stopped.start()
    assert replica.wait_until_serving().execute("EXISTS", "own") == 1


def test_find_the_voters_through_a_seed_while_another_cluster_answers(cluster: Cluster) -> None:
    reused, stale = cluster.start_voters([4, 3])
    wait_for_voters(cluster.nodes)
    write_key(cluster, cluster.nodes, "own")
    stale.kill()
    image = shutil.copytree(stale.data_directory, stale.data_directory.with_name("image"))
    wait_for_voters([reused, stale.start()])
    change_voters(cluster, [reused, stale], "REMOVE", stale)
    replace_disk(stale, image)
    successor = cluster.start_replica(reused).wait_until_serving()
    change_voters(cluster, [reused], "ADD", successor)
    wait_for_voters([reused, successor])
    change_voters(cluster, [reused, successor], "REMOVE", reused)
    replace_disk(reused, None)
    write_key(cluster, [successor], "later")
    cluster.wait_for_primary([reused.start(voters=None)])

    stale.start(voters=None, replica_of=successor.address)

    assert stale.wait_until_serving().execute("EXISTS", "later") == 1
    assert reused.is_primary()


def start_replica_in_tie(cluster: Cluster, *seeds: Node) -> Node:
    """Returns an empty replica that has refused each of `seeds` because of another."""

    def has_refused_seeds() -> bool:
        return all(f"name {seed.address}, which" in replica.read_log() for seed in seeds)

    def has_decided() -> bool:
        return has_refused_seeds() or replica.get_info()["state"] == "serving"

    for _ in range(MAX_START_COUNT):
        replica = cluster.start_replica(*seeds)
        wait_until(has_decided, "a tie or a sync")
        if has_refused_seeds():
            return replica
        replica.kill()
    raise AssertionError(f"each of {MAX_START_COUNT} replicas followed a cluster despite the tie")


def test_follow_a_primary_once_a_tie_has_ended(cluster: Cluster, primary: Node) -> None:
    write_key(cluster, [primary], "own")
    foreign = cluster.start_primary()
    replica = start_replica_in_tie(cluster, primary, foreign)

    foreign.kill()

    assert replica.wait_until_serving().execute("EXISTS", "own") == 1


def test_follow_a_new_seed_after_a_second_restart(cluster: Cluster, primary: Node) -> None:
    replica = cluster.create_node(replica_of=f"localhost:{primary.port}").start()
    stop_without_checkpoint(replica, primary)
    primary.kill()
    successor = cluster.create_node()
    replica.start(replica_of=successor.address).kill()
    write_key(cluster, [successor.start()], "new")

    assert replica.start().wait_until_serving().execute("EXISTS", "new") == 1


def test_follow_moved_voters_through_an_unchanged_seed(cluster: Cluster) -> None:
    voters = cluster.start_voters([4, 3])
    wait_for_voters(voters)
    write_key(cluster, voters, "own")
    seed = cluster.create_proxy(voters[0])
    replica = cluster.start_replica(seed)
    stop_without_checkpoint(replica, voters[0])
    moved_voters = [cluster.create_node(shards=voter.flags["shards"]) for voter in voters]
    for voter, moved in zip(voters, moved_voters, strict=True):
        voter.kill()
        voter.data_directory.rename(moved.data_directory)
    seed.target_port = cluster.start_group(moved_voters)[1].port

    assert replica.start().wait_until_serving().execute("EXISTS", "own") == 1


@pytest.mark.parametrize(
    "voter_count",
    [
        2,
        pytest.param(
            1, marks=pytest.mark.xfail(reason="the silent seed could cause a tie", strict=False)
        ),
    ],
)
def test_probe_no_seed_that_cannot_change_the_majority(cluster: Cluster, voter_count: int) -> None:
    voters = cluster.start_voters([4] * voter_count)
    wait_for_voters(voters)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        seeds = [f"127.0.0.1:{listener.getsockname()[1]}", *(voter.address for voter in voters)]

        cluster.create_node(replica_of=",".join(seeds)).start().wait_until_serving().kill()

        while select.select([listener], [], [], 0)[0]:
            with listener.accept()[0] as connection:
                assert not connection.recv(64).startswith(
                    CONSENSUS_SERVICE, PREAMBLE_SERVICE_OFFSET
                )


def start_clusters_with_shared_address(cluster: Cluster) -> tuple[Node, Node, Node]:
    """Returns a voter, a lone primary at the address of another voter, and that one's replica."""
    *voters, reused = cluster.start_voters()
    wait_for_voters(cluster.nodes)
    replace_disk(reused, None)
    # The original must not reach the node before it has a cluster of its own.
    for voter in voters:
        voter.pause()
    write_key(cluster, [reused.start(voters=None)], "new")
    member = cluster.start_replica(reused).wait_until_serving()
    write_key(cluster, [reused], "later")
    wait_for_convergence([reused, member])
    for voter in voters:
        voter.resume()
    return voters[0], reused, member


def test_count_the_replica_of_a_new_cluster_at_a_listed_address(cluster: Cluster) -> None:
    original, _, member = start_clusters_with_shared_address(cluster)

    assert start_replica_in_tie(cluster, original, member).get_info()["state"] != "serving"


@pytest.mark.xfail(reason="a majority of listed voters is not probed", strict=False)
def test_count_a_listed_address_for_the_cluster_that_runs_there(cluster: Cluster) -> None:
    seeds = start_clusters_with_shared_address(cluster)

    for _ in range(8):
        replica = cluster.start_replica(*seeds)
        assert replica.wait_until_serving().execute("EXISTS", "new") == 1
        replica.kill()


@pytest.mark.xfail(reason=AMBIGUITY_REASON, strict=False)
def test_count_a_distant_seed(cluster: Cluster, primary: Node) -> None:
    _, proxy = cluster.start_proxied_primary()
    proxy.round_trip_s = 0.35

    assert_refusal(cluster.start_replica(primary, proxy), "another cluster")


@pytest.mark.xfail(reason=AMBIGUITY_REASON, strict=False)
@pytest.mark.parametrize("has_served", [False, True])
def test_keep_a_replica_with_an_unfinished_sync_from_a_reused_seed(
    cluster: Cluster, has_served: bool
) -> None:
    primary, proxy = cluster.start_proxied_primary()
    primary.execute("HSET", "own", "field", os.urandom(3 * PAUSE_BYTES))
    if not has_served:
        proxy.pause_byte_count = PAUSE_BYTES
    foreign = cluster.create_node()
    replica = cluster.start_replica(proxy, foreign, failpoints="second-stage")
    wait_until(lambda: proxy.forwarded_byte_count >= PAUSE_BYTES, "the transfer")
    if has_served:
        replica.wait_until_serving()
    for node in (replica, primary):
        node.kill()
    shutil.rmtree(replica.data_directory / "checkpoint", ignore_errors=True)
    cluster.wait_for_primary([foreign.start()])

    assert_refusal(replica.start(), "another cluster")


def test_stay_with_a_running_primary_despite_a_new_seed(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    write_key(cluster, [primary], "own")
    # The other cluster's primary answers first.
    proxy.round_trip_s = 0.03
    foreign = cluster.start_primary()

    def has_kept_cluster() -> bool:
        replica = cluster.start_replica(primary)
        stop_without_checkpoint(replica, proxy)
        replica.start(replica_of=foreign.address)
        return bool(replica.wait_until_serving().execute("EXISTS", "own"))

    assert any(has_kept_cluster() for _ in range(MAX_START_COUNT))


def test_stay_with_a_cluster_that_has_a_voter_but_no_primary(cluster: Cluster) -> None:
    primary, follower = voters = cluster.start_voters([4, 3])
    wait_for_voters(voters)
    write_key(cluster, voters, "own")
    replicas = [cluster.start_replica(primary) for _ in range(MAX_START_COUNT)]
    for replica in replicas:
        stop_without_checkpoint(replica, follower)
    primary.kill()
    foreign = cluster.wait_for_primary([cluster.create_node().start()])

    def has_refused(replica: Node) -> bool:
        try:
            assert_refusal(replica.start(replica_of=foreign.address), KNOWN_CLUSTER_REASON)
        except AssertionError:
            return False
        return True

    assert any(map(has_refused, replicas))
