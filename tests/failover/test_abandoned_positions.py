"""WITHPOSITION MIN refuses a position that a write outside the node's history can have had."""

import pytest
import redis
from failover_load import change_voters, copy_disk, force_failover, replace_disk, try_write

from harness import Cluster, Node, kill_nodes, kill_nodes_atomically, wait_until


def write_key(node: Node, key: str) -> int:
    return int(node.execute("WITHPOSITION", "HSET", key, "field", 1)[0])


def check_refusal(node: Node, position: int) -> None:
    with pytest.raises(redis.ResponseError, match="another history"):
        node.execute("WITHPOSITION", "MIN", position, "EXISTS", "key")


def test_refuse_the_positions_of_the_uncommitted_writes_of_a_primary(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    committed_position = write_key(primary, "committed")
    kill_nodes(followers)
    assert try_write(primary) == "TIMEOUT"

    force_failover(primary)

    # A successor can have acknowledged another write there.
    check_refusal(primary, committed_position + 1)
    assert primary.execute("WITHPOSITION", "MIN", committed_position, "EXISTS", "committed")[1] == 1


def test_accept_the_position_of_the_last_write_on_a_forced_follower(cluster: Cluster) -> None:
    primary, survivor, stopped = cluster.start_voters()
    stopped.kill()
    position = write_key(primary, "key")
    kill_nodes_atomically([primary])

    force_failover(survivor)

    assert survivor.execute("WITHPOSITION", "MIN", position, "EXISTS", "key")[1] == 1


def test_refuse_the_positions_of_discarded_writes(cluster: Cluster, primary: Node) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    shared_position, image = write_key(primary, "shared"), copy_disk(primary)
    position = max(write_key(primary, "key") for _ in range(3))
    replica.wait_until_serving(position).pause()
    replace_disk(primary, image)
    cluster.wait_for_primary([primary.start()])
    wait_until(lambda: write_key(primary, "other") > position, "a higher position")
    replica.resume()
    primary.wait_for_detail("old disk")

    force_failover(primary, "DISCARD")

    check_refusal(primary, position)
    assert primary.execute("WITHPOSITION", "MIN", shared_position, "EXISTS", "shared")[1] == 1


def test_refuse_an_abandoned_position_after_many_forces(cluster: Cluster, primary: Node) -> None:
    other = cluster.start_replica(primary).wait_for_all_vectors()
    other.kill()
    position = write_key(primary, "key")
    for _ in range(9):
        primary.kill()
        force_failover(other if other.is_running() else other.start().wait_until_loaded())
        primary, other = other, primary
        change_voters(cluster, [primary], "ADD", other.start())

    check_refusal(primary, position)
