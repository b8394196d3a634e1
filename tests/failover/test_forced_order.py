"""Two forced histories whose nodes cannot reach each other, with right and wrong clocks."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis
from failover_load import force_failover, try_write, wait_for_voters

from harness import Cluster, Node, kill_nodes, require_program, wait_for_convergence, wait_until
from harness.router import start_router

CLOCK_ERROR_S = 3600


def start_replica_with_clock(cluster: Cluster, primary: Node, offset_s: int) -> Node:
    library_path = cluster.directory / f"shifted_clock{len(cluster.nodes)}.so"
    source_path = Path(__file__).with_name("shifted_clock.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", str(library_path), str(source_path)]
    subprocess.run(command, check=True)
    replica = cluster.create_node(replica_of=primary.address)
    replica.environment |= {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_S": str(offset_s)}
    replica.start().wait_for_all_vectors().execute("SAVE")
    # The update that adds the voters to the seed has the primary's time too.
    state_path = replica.data_directory / "consensus.state"
    wait_until(lambda: state_path.read_bytes().count(primary.address.encode()) > 1, "its voters")
    return replica


def write_in_forced_history(cluster: Cluster, node: Node, value: str, *options: str) -> int:
    # Exceeds the errors of two nodes' cluster clocks, within which forces have no order.
    time.sleep(1)
    force_failover(node.wait_until_loaded(), *options)
    command = ("WITHPOSITION", "HSET", "key", "field", value)
    return int(cluster.wait_for_primary([node]).execute(*command)[0])


@pytest.mark.parametrize("offsets_s", [(CLOCK_ERROR_S, 0), (0, -CLOCK_ERROR_S)])
def test_start_the_later_history_at_a_higher_position(
    cluster: Cluster, primary: Node, offsets_s: tuple[int, int]
) -> None:
    first, second = (start_replica_with_clock(cluster, primary, offset) for offset in offsets_s)
    second.pause()
    primary.kill()
    first_position = write_in_forced_history(cluster, first, "earlier", "DISCARD")
    first.kill()
    second.resume()

    assert write_in_forced_history(cluster, second, "later") > first_position


@pytest.mark.parametrize("error_s", [CLOCK_ERROR_S, -CLOCK_ERROR_S])
def test_order_histories_across_a_correction_of_the_clock(
    cluster: Cluster, primary: Node, error_s: int
) -> None:
    first, second = (start_replica_with_clock(cluster, primary, s) for s in (0, error_s))
    kill_nodes(cluster.nodes)
    second.environment["CLOCK_OFFSET_S"] = "0"
    first_position = write_in_forced_history(cluster, first.start(), "earlier")
    first.kill()

    assert write_in_forced_history(cluster, second.start(), "later") > first_position


def wait_for_fork(*primaries: Node) -> None:
    for node in primaries:
        node.wait_for_detail("writes are refused: this history").wait_until_serving()
        assert try_write(node) == "READONLY"
        assert not node.is_primary()


def keep_history(winner: Node, loser: Node, expected_value: bytes) -> None:
    wait_for_fork(winner, loser)
    with pytest.raises(redis.ResponseError, match=f"{loser.address} were forced independently"):
        force_failover(winner)
    loser_position = loser.get_position()

    force_failover(winner, "DISCARD")

    assert winner.get_position() > loser_position
    wait_for_convergence([winner, loser])
    assert loser.execute("HGET", "key", "field") == expected_value
    assert (loser.data_directory / "abandoned").exists()
    assert try_write(winner) == "OK"


@pytest.mark.parametrize("link", ["seed_of_earlier", "seed_of_later", "old_primary"])
def test_stop_both_of_two_histories_that_know_nothing_of_each_other(
    cluster: Cluster, primary: Node, link: str
) -> None:
    earlier, later = (start_replica_with_clock(cluster, primary, 0) for _ in range(2))
    kill_nodes(cluster.nodes)
    if link != "old_primary":
        node, seed = (earlier, later) if link == "seed_of_earlier" else (later, earlier)
        node.flags["replica_of"] = seed.address
    for node, value in ((earlier, "earlier"), (later, "later")):
        write_in_forced_history(cluster, node.start(), value)
        node.kill()
    cluster.wait_for_primary([earlier.start()])
    if link == "old_primary":
        wait_for_convergence([earlier, primary.start()])

    keep_history(later.start(), earlier, b"later")


@pytest.mark.parametrize("survivor", ["earlier", "later"])
def test_keep_the_selected_history_whatever_the_clocks(
    cluster: Cluster, primary: Node, survivor: str
) -> None:
    fast, other = (start_replica_with_clock(cluster, primary, s) for s in (CLOCK_ERROR_S, 0))
    for node in (fast, other):
        primary.execute("VOTER", "ADD", "127.0.0.1", node.port)
    wait_for_voters(cluster.nodes)
    kill_nodes([primary, other])
    write_in_forced_history(cluster, fast, "earlier")
    fast.kill()
    write_in_forced_history(cluster, other.start(), "later")

    fast.start()

    winner, loser = (fast, other) if survivor == "earlier" else (other, fast)
    keep_history(winner, loser, survivor.encode())


def test_refuse_a_read_at_a_position_that_the_force_has_skipped(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    old_position = primary.get_position()
    primary.kill()
    force_failover(replica)
    position = cluster.wait_for_primary([replica.restart()]).get_position()
    # A sibling whose clock has stepped back by a minute starts here.
    sibling_position = position - 60_000 * 1024

    for node in (replica, start_router(cluster, replica)):
        for lost_position in (old_position + 1, sibling_position):
            with pytest.raises(redis.ResponseError, match="belongs to another history"):
                node.execute("WITHPOSITION", "MIN", lost_position, "EXISTS", "key")
    for min_position in (old_position, position):
        assert replica.execute("WITHPOSITION", "MIN", min_position, "EXISTS", "key")[1] == 0


def test_keep_a_tombstone_on_a_primary_whose_clock_is_ahead(
    cluster: Cluster, primary: Node
) -> None:
    replica = start_replica_with_clock(cluster, primary, 2 * CLOCK_ERROR_S)
    primary.execute("WITHVERSION", 8, "DEL", "key")
    primary.execute("HSET", "session", "field", 1)
    primary.execute("EXPIRE", "session", CLOCK_ERROR_S + 60)
    replica.wait_until_serving(primary.get_position())
    primary.kill()
    force_failover(replica)
    wait_until(lambda: not replica.execute("EXISTS", "session"), "the expiry of the key")
    assert replica.execute("WITHVERSION", 7, "HSET", "key", "field", 1) is None


def test_fail_one_routed_read_after_a_force_has_lost_the_write_of_its_connection(
    cluster: Cluster, primary: Node
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    replica.execute("SAVE")
    router = start_router(cluster, primary, replica)
    replica.kill()
    router.execute("HSET", "key", "field", "lost")
    primary.kill()
    force_failover(replica.start().wait_until_loaded())
    wait_until(lambda: router.get_info().get("primary_address") == replica.address, "the switch")
    with pytest.raises(redis.ResponseError, match="belongs to another history"):
        router.execute("EXISTS", "key")
    assert router.execute("EXISTS", "key") == 0


def test_refuse_a_waiting_read_whose_position_the_force_skips(
    cluster: Cluster, primary: Node
) -> None:
    forced = cluster.start_replica(primary).wait_for_all_vectors()
    reader = cluster.start_replica(primary, forced).wait_until_serving()
    primary.kill()

    def read_unless_timeout() -> str:
        with pytest.raises(redis.ResponseError) as error:
            reader.execute("WITHPOSITION", "MIN", 1 << 40, "EXISTS", "key")
        return "" if str(error.value).startswith("TIMEOUT") else str(error.value)

    with ThreadPoolExecutor() as executor:
        reply = executor.submit(wait_until, read_unless_timeout, "a reply")
        force_failover(forced)
        assert "belongs to another history" in reply.result()
