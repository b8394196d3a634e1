"""What the nodes report about a cluster that has lost members."""

import json
import os
import subprocess
from typing import Any

import pytest
import redis
from failover_load import wait_for_voters

from harness import Cluster, Node, allocate_port, get_binary_path, kill_nodes, wait_until
from harness.http_client import fetch_path
from harness.raw_client import RawClient

STATE_TIMEOUT_S = 20


def read_rows(node: Node) -> dict[str, Any]:
    return {row["address"]: row for row in json.loads(node.execute("NODES"))}


def wait_for_states(observer: Node, states_by_node: dict[Node, str]) -> None:
    expected_states = {node.address: state for node, state in states_by_node.items()}

    def has_states() -> bool:
        rows = read_rows(observer)
        return {address: row["state"] for address, row in rows.items()} == expected_states

    wait_until(has_states, f"{expected_states} on {observer.address}", STATE_TIMEOUT_S)


def wait_until_none_is_ready(observer: Node) -> None:
    wait_until(
        lambda: not any(r["is_ready"] for r in read_rows(observer).values()), "no ready node"
    )


def run_status_command(node: Node) -> str:
    command = [str(get_binary_path()), "status", "--address", node.address]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_list_a_lost_voter_until_it_is_removed(cluster: Cluster, fault: str) -> None:
    primary, follower, lost = cluster.start_voters()
    replica = cluster.start_replica(primary, http_port=allocate_port()).wait_until_serving()
    getattr(lost, fault)()
    running_states = dict.fromkeys([primary, follower, replica], "serving")
    for observer in running_states:
        wait_for_states(observer, running_states | {lost: "unreachable"})
        info = observer.get_info()
        assert (info["voter_count"], info["voting_voter_count"]) == ("3", "2")
        assert f"the voter {lost.address} is unreachable" in run_status_command(observer)
    wait_until(lambda: read_rows(replica)[lost.address]["age_ms"] > 1500, "a growing age")
    assert "\nvecgraft_voting_voters 2\n" in fetch_path(replica, "/metrics")[1]
    assert primary.get_info()["connected_slaves"] == "2"
    assert len(primary.execute("SENTINEL", "REPLICAS", "vecgraft")) == 2
    primary.execute("VOTER", "REMOVE", "127.0.0.1", lost.port)
    for observer in running_states:
        wait_for_states(observer, running_states)


@pytest.mark.parametrize("survivor_index", [0, 1])
def test_tell_lost_from_running_nodes_without_a_quorum(
    cluster: Cluster, survivor_index: int
) -> None:
    voters = cluster.start_voters(ready_max_lag_ms=1000)
    departed = cluster.start_replica(voters[0]).wait_until_serving()
    wait_until(lambda: departed.address in read_rows(voters[1]), "the replica in the list")
    voters[0].execute("FAILOVER", "TO", "127.0.0.1", voters[1].port)
    cluster.wait_for_primary(voters)
    departed.kill()
    replica = cluster.start_replica(voters[1], ready_max_lag_ms=1000).wait_until_serving()
    survivor = voters.pop(survivor_index)
    wait_until(lambda: replica.address in read_rows(survivor), "the replica in the list")
    kill_nodes(voters)
    # A demoted node closes the connections on which it has last reported itself as the primary.
    wait_until(lambda: not survivor.is_primary(), "a survivor without a quorum")
    states = dict.fromkeys(voters, "unreachable") | {survivor: "serving", replica: "serving"}
    for observer in (survivor, replica):
        wait_until_none_is_ready(observer)
        wait_for_states(observer, states)
        output = run_status_command(observer)
        assert "no primary" in output
        assert f"{replica.address} lags and fails /ready" in output
        assert observer.execute("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "vecgraft") is None
        assert observer.get_info()["durability"] == "durable"


def test_say_why_a_replica_waits_when_no_node_is_the_primary(cluster: Cluster) -> None:
    node = cluster.create_node()
    node.start(replica_of=node.address).execute("PING")
    wait_until(lambda: "primary" in node.get_info().get("detail", ""), "a detail", STATE_TIMEOUT_S)


def test_name_no_primary_that_is_loading(cluster: Cluster, primary: Node) -> None:
    for number in range(100):
        primary.execute("HSET", number, "f", os.urandom(1 << 20))
    replica = cluster.start_replica(primary).wait_until_serving()
    primary.kill()
    wait_until(lambda: replica.get_info()["master_link_status"] == "down", "the lost primary")
    primary.spawn()

    def find_primary() -> bool:
        query = ("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "vecgraft")
        if not any(node.execute(*query) for node in (primary, replica)):
            return False
        try:
            return bool(primary.execute("HSET", "k", "f", 1))
        except redis.BusyLoadingError:
            pytest.fail("Sentinel named a primary that answers LOADING")

    wait_until(find_primary, "a named primary")


def test_close_only_connections_that_expect_the_demoted_primary(cluster: Cluster) -> None:
    primary = cluster.start_voters()[0]
    wait_for_voters(cluster.nodes)
    with RawClient(primary.port) as verifier, RawClient(primary.port) as reader:
        assert verifier.execute("ROLE")[0] == b"master"
        assert reader.execute("DBSIZE") == 0
        primary.execute("FAILOVER")
        with pytest.raises((EOFError, ConnectionError)):
            verifier.execute("PING")
        assert reader.execute("DBSIZE") == 0
        assert reader.execute("HSET", "k", "f", 1).message.startswith("READONLY")
        with pytest.raises((EOFError, ConnectionError)):
            reader.execute("PING")
    with RawClient(primary.port) as later_client:
        for _ in range(2):
            assert later_client.execute("HSET", "k", "f", 1).message.startswith("READONLY")
