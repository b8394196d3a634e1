"""node-redis, ioredis and iovalkey. The assertions on replies are in the .js files here."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, Node, require_program, skip_test, wait_until
from harness.router import RoutedCluster, repeat_through_router

DIRECTORY = Path(__file__).parent
SCRIPTS = ["node_redis.js", "ioredis.js"]


class Script:
    """A Node.js process that prints the name of each step and waits for a line to continue."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin is not None
        assert process.stdout is not None
        self._input, self._output = process.stdin, process.stdout

    def wait_for_step(self, name: str) -> None:
        assert self._output.readline().strip() == name

    def resume(self, value: object = "") -> None:
        print(value, file=self._input, flush=True)


@contextlib.contextmanager
def run_script(name: str, scenario: str, nodes: list[Node]) -> Iterator[Script]:
    command = [require_program("node"), name, scenario, *(str(node.port) for node in nodes)]
    if not (DIRECTORY / "node_modules").exists():
        skip_test("npm ci was not run in tests/clients")
    pipe = subprocess.PIPE
    with subprocess.Popen(command, cwd=DIRECTORY, stdin=pipe, stdout=pipe, text=True) as process:
        try:
            script = Script(process)
            yield script
            script.wait_for_step("done")
        finally:
            process.kill()


@pytest.mark.parametrize("name", SCRIPTS)
@repeat_through_router
def test_create_load_search_update_and_delete(primary: Node, name: str) -> None:
    with run_script(name, "documents", [primary]):
        pass
    assert primary.execute("DBSIZE") == 29


@pytest.mark.parametrize("name", SCRIPTS)
def test_follow_failovers_through_sentinel(cluster: Cluster, name: str) -> None:
    voters = cluster.start_voters()
    with run_script(name, "failover", voters) as script:
        script.wait_for_step("written")
        voters[0].execute("FAILOVER", "TO", "127.0.0.1", voters[1].port)
        script.resume()
        script.wait_for_step("written")
        voters[1].kill()
        script.resume()
        script.wait_for_step("written")
        script.resume()
    assert cluster.wait_for_primary().execute("HLEN", "steps") == 3


@pytest.mark.parametrize("package", ["ioredis5", "iovalkey"])
def test_follow_a_failover_with_the_failover_detector(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, package: str
) -> None:
    monkeypatch.setenv("CLIENT_PACKAGE", package)
    voters = cluster.start_voters()
    with run_script("ioredis.js", "failover_detector", voters) as script:
        script.wait_for_step("written")
        voters[0].kill()
        script.resume()
        script.wait_for_step("ready")
        script.resume()


@pytest.mark.parametrize("package", ["ioredis", "ioredis5", "iovalkey"])
@pytest.mark.parametrize(
    ("scenario", "failure_count"),
    [("planned_failover", 0), ("planned_failover_without_role_check", 1)],
)
def test_move_unnamed_clients_to_the_new_primary(
    cluster: Cluster,
    monkeypatch: pytest.MonkeyPatch,
    package: str,
    scenario: str,
    failure_count: int,
) -> None:
    monkeypatch.setenv("CLIENT_PACKAGE", package)
    voters = cluster.start_voters()
    with run_script("ioredis.js", scenario, voters) as script:
        script.wait_for_step("written")
        voters[0].execute("FAILOVER")
        script.resume()
        script.wait_for_step(f"{failure_count} failed")
        script.resume()
    assert cluster.wait_for_primary().execute("HLEN", "steps") == 101 - failure_count


@pytest.mark.parametrize("name", SCRIPTS)
def test_read_from_replica_only_once_it_serves(cluster: Cluster, name: str) -> None:
    primary, proxy = cluster.start_proxied_primary()
    proxy.bytes_per_second = 200_000
    for number in range(20):
        primary.execute("HSET", os.urandom(1 << 20) if number else 0, "f", number)
    replica = cluster.start_replica(proxy)
    wait_until(lambda: replica.address.encode() in primary.execute("NODES"), "the replica's status")
    with run_script(name, "replica", [primary]) as script:
        script.wait_for_step("connecting")
        assert replica.get_info("stats")["read_count"] == "0"
        assert replica.get_info()["state"] != "serving"
        proxy.bytes_per_second = None
        script.resume()
        wait_until(lambda: replica.get_info("stats")["read_count"] != "0", "a read on the replica")
        script.resume()


@pytest.mark.parametrize(
    "cluster",
    [
        pytest.param(
            Cluster,
            marks=pytest.mark.xfail(
                reason="ioredis reconnects without its WATCH", strict=True, raises=AssertionError
            ),
        ),
        RoutedCluster,
    ],
    indirect=True,
)
def test_keep_the_watch_of_ioredis_through_a_crash(cluster: Cluster, primary: Node) -> None:
    with run_script("ioredis.js", "watch", [primary]) as script:
        script.wait_for_step("watched")
        node = cluster.wait_for_primary([cluster.nodes[0].restart()])
        node.execute("HSET", "guarded", "f", "new")
        script.resume()
    assert node.execute("HGET", "guarded", "f") == b"new"


@pytest.mark.xfail(
    reason="the detector reconnects without the WATCH", raises=AssertionError, strict=True
)
def test_keep_the_watch_of_ioredis_with_the_failover_detector(cluster: Cluster) -> None:
    primary, *followers = cluster.start_voters()
    with run_script("ioredis.js", "watch_with_detector", followers) as script:
        script.wait_for_step("watched")
        primary.execute("FAILOVER")
        node = cluster.wait_for_primary(followers)
        node.execute("HSET", "guarded", "f", "new")
        script.resume()
    assert node.execute("HGET", "guarded", "f") == b"new"
