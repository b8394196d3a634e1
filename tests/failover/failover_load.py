"""A writer and readers that keep running across failovers, and the checks on what they saw."""

import itertools
import shutil
import threading
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any

import redis

from harness import Cluster, Node, encode_vector, wait_for_convergence, wait_until
from harness.background import run_in_background
from harness.products import CREATE_PRODUCTS, build_search

REFUSAL_PREFIXES = ("LOADING", "READONLY", "NOREPLICAS")


def send_write(client: Any, number: int) -> int:
    """Writes `p:number` and returns the position of the write."""
    vector = encode_vector([number, 0])
    return int(client.execute_command("WITHPOSITION", "HSET", f"p:{number}", "v", vector)[0])


def get_error_prefix(error: redis.RedisError) -> str:
    """redis-py removes the prefixes that it has a class for."""
    if isinstance(error, redis.BusyLoadingError):
        return "LOADING"
    if isinstance(error, redis.ReadOnlyError):
        return "READONLY"
    return str(error).split(" ")[0]


def try_write(node: Node, key: str = "probe") -> str:
    """Returns `OK`, or the prefix of the error."""
    try:
        node.execute("HSET", key, "time", time.time_ns())
    except (redis.ResponseError, redis.BusyLoadingError) as error:
        return get_error_prefix(error)
    return "OK"


def force_failover(node: Node, *options: str) -> str:
    """Retries while `node` has not yet noticed that its primary is gone."""

    def try_force() -> str | None:
        try:
            return str(node.execute("FAILOVER", "FORCE", *options).decode())
        except redis.ResponseError as error:
            if "is reachable" in str(error):
                return None
            raise

    return wait_until(try_force, "FAILOVER FORCE")


def copy_disk(node: Node) -> Path:
    """Returns an image of the data directory of `node` as of one instant."""
    image = node.data_directory.with_name("image")
    node.pause()
    shutil.copytree(node.data_directory, image)
    node.resume()
    return image


def change_voters(cluster: Cluster, voters: list[Node], action: str, node: Node) -> None:
    """Repeats the command if an election interrupts it."""

    def try_change() -> bool:
        try:
            cluster.wait_for_primary(voters).execute("VOTER", action, "127.0.0.1", node.port)
        except (redis.ResponseError, redis.ConnectionError) as error:
            return "a voter already" in str(error) or "it is not a voter" in str(error)
        return True

    wait_until(try_change, f"VOTER {action}")


def replace_disk(node: Node, image: Path | None) -> None:
    """Kills `node` and gives it the directory `image`, or an empty one."""
    node.kill()
    shutil.rmtree(node.data_directory)
    if image is not None:
        shutil.copytree(image, node.data_directory)


def wait_for_voters(voters: Sequence[Node]) -> None:
    """Waits until each node in `voters` serves, votes and counts toward a commit."""
    for voter in voters:
        voter.wait_until_serving()
    wait_until(
        lambda: all(voter.get_info()["voter_state"] == "voting" for voter in voters), "voting"
    )


class FailoverLoad:
    """Writes new keys one at a time to whichever node accepts them, and searches every node."""

    def __init__(self, primary: Node, nodes: Sequence[Node]) -> None:
        primary.execute(*CREATE_PRODUCTS.split())
        for node in nodes:
            node.wait_until_serving(primary.get_position())
        self.nodes = nodes
        self.acknowledged: list[int] = []
        self.refused: list[int] = []
        self.unknown: list[int] = []
        self.violations: list[str] = []
        self.search_failure_counts = {node.address: 0 for node in nodes}
        searchers = (partial(self._run_searches, node) for node in nodes)
        self._threads = run_in_background(self._run_writes, *searchers)

    def __enter__(self) -> "FailoverLoad":
        self._threads.__enter__()
        return self

    def __exit__(self, *_: object) -> None:
        self._threads.__exit__(None, None, None)

    def wait_for_writes(self, write_count: int = 100) -> None:
        expected_count = len(self.acknowledged) + write_count
        wait_until(lambda: len(self.acknowledged) >= expected_count, "acknowledged writes")

    def check_nodes(self, nodes: Sequence[Node]) -> None:
        """Checks the stopped load's history against `nodes`, which must converge."""
        assert not self.violations
        wait_for_convergence(nodes)
        keys = {int(key[2:]) for key in nodes[0].connect().scan_iter("p:*", count=1000)}
        assert not set(self.acknowledged) - keys, "acknowledged writes are missing"
        assert not set(self.refused) & keys, "refused writes were applied"

    def _run_writes(self, stop: threading.Event) -> None:
        clients = itertools.cycle([node.connect(socket_timeout=5) for node in self.nodes])
        client, last_position = next(clients), 0
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            try:
                # A connection that fails here has carried no write.
                client.ping()
            except redis.RedisError:
                client = next(clients)
                stop.wait(0.005)
                continue
            try:
                position = send_write(client, number)
            except redis.RedisError as error:
                is_refused = get_error_prefix(error) in REFUSAL_PREFIXES
                (self.refused if is_refused else self.unknown).append(number)
                client = next(clients)
                stop.wait(0.005)
                continue
            if position <= last_position:
                self.violations.append(f"write at position {position} after {last_position}")
            last_position = position
            self.acknowledged.append(number)

    def _run_searches(self, node: Node, stop: threading.Event) -> None:
        client, last_position = node.connect(socket_timeout=5), 0
        while not stop.wait(0.005):
            try:
                position = client.execute_command("WITHPOSITION", *build_search(0))[0]
            except redis.RedisError:
                self.search_failure_counts[node.address] += 1
                continue
            if position < last_position:
                self.violations.append(f"{node.address}: position {position} < {last_position}")
            last_position = position
