"""`--cluster-name` in the flags and in the data directory, and `INIT` on empty nodes."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis
from failover_load import force_failover, replace_disk, try_write, wait_for_voters

from harness import Cluster, Node, get_binary_path, kill_nodes, wait_for_convergence, wait_until

REFUSAL = "already belongs to a cluster"


def create_voters(cluster: Cluster, voter_count: int) -> list[Node]:
    voters = [cluster.create_node(cluster_name="shop") for _ in range(voter_count)]
    for voter in voters:
        voter.flags["voters"] = ",".join(node.address for node in voters)
    return voters


def try_init(node: Node) -> str:
    try:
        return str(node.execute("INIT").decode())
    except redis.ResponseError as error:
        return str(error)


@pytest.mark.parametrize(
    "flags",
    [{"bind": "0.0.0.0", "advertise": "127.0.0.1:1"}, {"advertise": "voter.invalid:6379"}],
)
def test_require_a_name_unless_both_addresses_are_loopback(
    cluster: Cluster, password_file: Path, flags: dict[str, str]
) -> None:
    node = cluster.create_node(password_file=password_file).spawn(**flags)
    assert node.wait_for_exit() != 0
    assert "--cluster-name is required" in node.read_log()


def test_adopt_a_name_once_and_then_refuse_any_other(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    voters[0].execute("HSET", "key", "field", 1)
    replica = cluster.start_replica(*voters).wait_for_all_vectors()
    cluster_id = replica.get_info()["cluster_id"]
    kill_nodes(cluster.nodes)

    for node in cluster.nodes:
        node.start(cluster_name="shop")
    for node in cluster.nodes:
        info = node.wait_until_serving().get_info()
        assert (info["cluster_name"], info["cluster_id"]) == ("shop", cluster_id)

    for node in (replica, voters[0]):
        node.kill()
        for name in ("other", None):
            assert node.spawn(cluster_name=name).wait_for_exit() != 0
        assert node.read_log().count("belongs to the cluster shop") == 2
        assert node.start(cluster_name="shop").wait_until_serving().execute("EXISTS", "key") == 1


@pytest.mark.parametrize("voter_count", [1, 2, 3])
def test_create_a_cluster_only_by_init_and_only_once(cluster: Cluster, voter_count: int) -> None:
    voters = [voter.start() for voter in create_voters(cluster, voter_count)]
    replica = cluster.start_replica(*voters)
    for voter in voters:
        info = voter.wait_for_detail("INIT").get_info()
        assert (info["role"], info["cluster_id"]) == ("slave", "")
    assert "read replica" in try_init(replica)

    command = [str(get_binary_path()), "init", "--address", voters[-1].address]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (0, "OK\n")

    assert try_write(cluster.wait_for_primary()) == "OK"
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert REFUSAL in result.stderr
    wait_for_convergence(cluster.nodes)
    [cluster_id] = {node.get_info()["cluster_id"] for node in cluster.nodes}
    assert len(cluster_id) == 16


def test_create_one_cluster_for_concurrent_commands(cluster: Cluster) -> None:
    voters = [voter.start() for voter in create_voters(cluster, 3)]

    def wait_for_decision(voter: Node) -> str:
        """A probe of another voter can time out on a busy machine, which decides nothing."""

        def get_decision() -> str | None:
            reply = try_init(voter)
            return None if "are unreachable" in reply or "did not take part" in reply else reply

        return wait_until(get_decision, "a decision of INIT")

    with ThreadPoolExecutor() as executor:
        replies = list(executor.map(wait_for_decision, voters))

    assert (replies.count("OK"), sum(REFUSAL in reply for reply in replies)) == (1, 2)
    wait_for_voters(voters)
    assert try_write(cluster.wait_for_primary()) == "OK"
    wait_for_convergence(voters)


def test_name_the_voter_that_prevents_init(cluster: Cluster) -> None:
    first, second, third = voters = create_voters(cluster, 3)
    first.start()
    second.start(cluster_name="shoop")

    def has_name_in_refusal() -> bool:
        """A probe that times out has another reason."""
        reply = try_init(first)
        assert second.address in reply
        assert third.address in reply
        return "--cluster-name shoop" in reply

    wait_until(has_name_in_refusal, "the other name in the refusal")

    second.restart(cluster_name="shop")
    third.start(voters=f"{first.address},{third.address}")
    assert "was started with the voters" in try_init(first)

    third.restart(voters=first.flags["voters"])
    cluster.initialize_voters(voters)


def test_refuse_init_on_emptied_voters_while_one_voter_has_the_data(cluster: Cluster) -> None:
    survivor, *emptied = voters = cluster.start_voters(cluster_name="shop")
    survivor.execute("HSET", "key", "field", 1)
    kill_nodes(voters)
    for voter in emptied:
        replace_disk(voter, None)
    for voter in voters:
        voter.start()

    assert all(REFUSAL in try_init(voter) for voter in voters)

    force_failover(survivor.wait_until_loaded())
    assert cluster.wait_for_primary().execute("EXISTS", "key") == 1


def test_serve_no_empty_data_on_a_named_lone_primary(cluster: Cluster) -> None:
    primary = cluster.start_primary(cluster_name="shop")
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    primary.execute("HSET", "acknowledged", "field", 1)
    wait_for_convergence(cluster.nodes)
    replace_disk(primary, None)

    primary.start().wait_for_detail("INIT")
    state_path = primary.data_directory / "consensus.state"
    wait_until(lambda: replica.address.encode() in state_path.read_bytes(), "a poll of the replica")

    assert f"{replica.address} {REFUSAL}" in try_init(primary)
    with pytest.raises(redis.BusyLoadingError):
        primary.execute("EXISTS", "acknowledged")
    force_failover(replica)
    wait_until(lambda: primary.execute("EXISTS", "acknowledged"), "the key on the emptied node")
