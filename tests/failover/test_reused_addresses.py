"""A node without data meets another cluster at an address that its own cluster has used."""

import os
import resource
import select
import shutil
import socket

import pytest
from failover_load import change_voters, force_failover, replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, Proxy, kill_nodes, wait_for_convergence, wait_until

PAUSE_BYTES = 2 << 20
PREAMBLE_SERVICE_OFFSET = 4
CONSENSUS_SERVICE = b"\x01"
KNOWN_CLUSTER_REASON = "another cluster than this node's data directory"
NAME_REASON = "it has --cluster-name foreign"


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
    cluster.wait_for_primary().execute("HSET", os.urandom(3 * PAUSE_BYTES), "field", 1)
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

    # An empty primary begins no cluster while a node of the former one answers.
    emptied.pause()
    cluster.wait_for_primary([primary.start(voters=None)])
    emptied.resume()

    assert_refusal(emptied, KNOWN_CLUSTER_REASON)


def test_remember_a_force_without_a_checkpoint(cluster: Cluster, primary: Node) -> None:
    forced = cluster.start_replica(primary).wait_for_all_vectors()
    primary.kill()
    force_failover(forced)
    write_key(cluster, [forced], "forced")
    seed = cluster.start_replica(forced).wait_until_serving()
    replica = cluster.start_replica(primary, seed)
    stop_without_checkpoint(replica, forced)
    kill_nodes((forced, seed))
    cluster.wait_for_primary([primary.start()])

    assert_refusal(replica.start(), "abandoned its history")

    forced.start()
    assert replica.wait_until_serving().execute("EXISTS", "forced") == 1


def test_advertise_no_other_cluster_on_an_emptied_voter(cluster: Cluster) -> None:
    survivor, emptied, stopped, reused = cluster.start_voters([4] * 4, cluster_name="own")
    voters = [survivor, emptied, stopped]
    wait_for_voters(cluster.nodes)
    replace_disk(reused, None)
    change_voters(cluster, voters, "REMOVE", reused)
    write_key(cluster, voters, "own")
    foreign = cluster.start_primary(cluster_name="foreign")
    reused.start(
        cluster_name="foreign", voters=None, replica_of=foreign.address
    ).wait_until_serving()
    kill_nodes(voters)
    replace_disk(emptied, None)
    survivor.start()

    assert_refusal(emptied.start(), NAME_REASON)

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


def test_follow_moved_voters_through_an_unchanged_seed(cluster: Cluster) -> None:
    voters = cluster.start_voters([4, 3])
    wait_for_voters(voters)
    write_key(cluster, voters, "own")
    seed = cluster.create_proxy(voters[0])
    replica = cluster.start_replica(seed)
    stop_without_checkpoint(replica, voters[0])
    wait_for_convergence(voters)
    moved_voters = [cluster.create_node(shards=voter.flags["shards"]) for voter in voters]
    for voter, moved in zip(voters, moved_voters, strict=True):
        voter.kill()
        voter.data_directory.rename(moved.data_directory)
    for moved in moved_voters:
        moved.start(voters=",".join(node.address for node in moved_voters))
    force_failover(moved_voters[0].wait_until_loaded())
    seed.target_port = moved_voters[1].port

    assert replica.start().wait_until_serving().execute("EXISTS", "own") == 1


@pytest.mark.parametrize("voter_count", [1, 2])
def test_serve_without_a_probe_of_a_silent_seed(cluster: Cluster, voter_count: int) -> None:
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


@pytest.mark.parametrize("has_served", [False, True])
def test_keep_a_replica_with_an_unfinished_sync_from_a_reused_seed(
    cluster: Cluster, has_served: bool
) -> None:
    primary, proxy = cluster.start_proxied_primary(cluster_name="own")
    primary.execute("HSET", os.urandom(3 * PAUSE_BYTES), "field", 1)
    if not has_served:
        proxy.pause_byte_count = PAUSE_BYTES
    foreign = cluster.create_node(cluster_name="foreign")
    replica = cluster.start_replica(proxy, foreign, cluster_name="own", failpoints="second-stage")
    wait_until(lambda: proxy.forwarded_byte_count >= PAUSE_BYTES, "the transfer")
    if has_served:
        replica.wait_until_serving()
    kill_nodes((replica, primary))
    shutil.rmtree(replica.data_directory / "checkpoint", ignore_errors=True)
    cluster.initialize_voters([foreign.start()])

    assert_refusal(replica.start(), NAME_REASON)


@pytest.mark.parametrize("seed_host", ["127.0.0.1", "localhost"])
@pytest.mark.parametrize("own_name", ["own", None])
def test_follow_only_the_named_cluster_although_most_seeds_belong_to_another(
    cluster: Cluster, own_name: str | None, seed_host: str
) -> None:
    primary, proxy = cluster.start_proxied_primary(cluster_name=own_name)
    write_key(cluster, [primary], "own")
    foreign = cluster.start_voters([4, 3], cluster_name="foreign")
    primary.kill()
    proxy.round_trip_s = 0.35
    seeds = ",".join(f"{seed_host}:{port}" for port in (*(n.port for n in foreign), proxy.port))

    replica = cluster.create_node(cluster_name=own_name, replica_of=seeds).start()

    assert_refusal(replica, NAME_REASON)
    primary.start()
    assert replica.wait_until_serving().execute("EXISTS", "own") == 1


def test_keep_empty_nodes_out_of_another_cluster_that_lists_their_address(cluster: Cluster) -> None:
    *foreign, reused = cluster.start_voters(cluster_name="foreign")
    wait_for_voters(cluster.nodes)
    primary = cluster.start_primary(cluster_name="own")
    write_key(cluster, [primary], "own")
    seed = cluster.start_replica(primary).wait_for_all_vectors()
    primary.kill()
    replace_disk(reused, None)
    log_level = "info,openraft=off,vecgraft_consensus=debug"
    reused.start(cluster_name="own", voters=None, replica_of=seed.address, log_level=log_level)
    wait_until(lambda: NAME_REASON in reused.read_log(), "a connection from the other cluster")
    replica = cluster.start_replica(reused, *foreign)
    assert_refusal(replica, NAME_REASON)

    primary.start()

    for node in (reused, replica):
        assert node.wait_until_serving().execute("EXISTS", "own") == 1


def test_create_a_cluster_at_the_aliases_that_a_forced_primary_contacts(cluster: Cluster) -> None:
    voters = cluster.start_voters(cluster_name="foreign")
    write_key(cluster, voters, "foreign")
    aliases = [f"localhost:{voter.port}" for voter in voters]
    forced = cluster.create_node(cluster_name="foreign", replica_of=",".join(aliases))
    forced.start().wait_for_all_vectors()
    for voter in voters:
        replace_disk(voter, None)
    force_failover(forced)
    log_level = "info,openraft=off,vecgraft_consensus=debug"
    for voter, alias in zip(voters, aliases, strict=True):
        voter.start(
            cluster_name="own", advertise=alias, voters=",".join(aliases), log_level=log_level
        )
    wait_until(
        lambda: all(NAME_REASON in voter.read_log() for voter in voters),
        "a connection from the forced primary",
    )

    cluster.initialize_voters(voters)

    assert [voter.execute("DBSIZE") for voter in voters] == [0, 0, 0]


@pytest.mark.parametrize("primary_state", ["leading", "leaderless", "paused", "replaced"])
def test_stay_with_the_cluster_without_a_checkpoint_despite_a_new_seed(
    cluster: Cluster, primary_state: str
) -> None:
    """The two clusters have no names, so only their ids separate them."""
    primary, follower = voters = cluster.start_voters([4, 3])
    wait_for_voters(voters)
    replica = cluster.start_replica(primary)
    stop_without_checkpoint(replica, follower)
    if primary_state != "leading":
        follower.kill()
    if primary_state == "paused":
        primary.pause()
    if primary_state == "replaced":
        replace_disk(primary, None)
    foreign = primary if primary_state == "replaced" else cluster.create_node()
    write_key(cluster, [foreign.start(voters=None)], "foreign")

    for _ in range(2):
        replica.restart(replica_of=foreign.address)
        if primary_state == "leading":
            assert replica.wait_until_serving().execute("EXISTS", "foreign") == 0
        else:
            assert_refusal(replica, KNOWN_CLUSTER_REASON)

    replace_disk(replica, None)
    assert replica.start().wait_until_serving().execute("EXISTS", "foreign") == 1


@pytest.mark.parametrize("foreign_name", ["foreign", "own"])
def test_advertise_no_node_of_another_cluster_whose_log_has_failed(
    cluster: Cluster, foreign_name: str
) -> None:
    foreign = [cluster.create_node(cluster_name=foreign_name) for _ in range(3)]
    for node in foreign:
        node.command_prefix = ["sh", "-c", 'trap "" XFSZ && exec "$@"', "sh"]
    failed = cluster.start_group(foreign)[1]
    wait_for_voters(foreign)
    # An emptied voter stores the cluster id before it serves, and a founder only a tick later.
    replace_disk(failed, None)
    wait_for_voters([failed.start()])
    assert failed.process is not None
    resource.prlimit(failed.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    write_key(cluster, foreign, "foreign")
    failed.wait_for_detail("log has failed")
    primary = cluster.start_primary(cluster_name="own")
    seed = cluster.start_replica(primary).wait_for_all_vectors()
    replica = cluster.create_node(cluster_name="own", replica_of=seed.address)
    if foreign_name == "own":
        stop_without_checkpoint(replica.start(), primary)
    primary.kill()

    replica.start(replica_of=f"{seed.address},{failed.address}")

    assert_refusal(replica, KNOWN_CLUSTER_REASON if foreign_name == "own" else NAME_REASON)
    for query in ("REPLICAS", "SENTINELS"):
        reply = str(replica.execute("SENTINEL", query, "vecgraft"))
        assert not any(node.address in reply for node in foreign)


def test_stay_with_the_cluster_of_the_log_before_the_state_names_it(
    cluster: Cluster, primary: Node
) -> None:
    foreign = cluster.create_node()
    replica = cluster.start_replica(foreign)
    replica.kill()
    state_path = replica.data_directory / "consensus.state"
    first_state = state_path.read_bytes()
    stop_without_checkpoint(replica.start(replica_of=f"localhost:{primary.port}"), primary)
    primary.kill()
    state_path.write_bytes(first_state)
    # Each write of the state fails, so no tick can store the id before the first poll.
    state_path.with_suffix(".tmp").unlink(missing_ok=True)
    state_path.with_suffix(".tmp").mkdir()
    write_key(cluster, [foreign.start()], "foreign")

    assert_refusal(replica.start(replica_of=foreign.address), KNOWN_CLUSTER_REASON)


@pytest.mark.parametrize("flag", ["replica_of", "voters"])
def test_join_neither_of_two_unnamed_clusters_in_the_flags(
    cluster: Cluster, primary: Node, flag: str
) -> None:
    write_key(cluster, [primary], "own")
    foreign, node = cluster.start_primary(), cluster.create_node()
    members = [primary, foreign, *([node] if flag == "voters" else [])]

    node.start(**{flag: ",".join(member.address for member in members)})

    node.wait_for_detail("give each cluster its own --cluster-name")
    foreign.kill()
    assert node.wait_until_serving().execute("EXISTS", "own") == 1
