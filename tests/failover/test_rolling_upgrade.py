"""Nodes and routers are replaced one at a time, and can be rolled back until the upgrade is final.

The failpoint `next-version` stands for the next release: it adds a cluster version whose records,
snapshots and state files have another encoding. With the binary of the former release in
`VECGRAFT_TEST_FORMER_BINARY`, the first test upgrades from that to this one instead.
"""

import itertools
import os
import shutil
import statistics
import subprocess
import time
from pathlib import Path

import pytest
import redis

from harness import Cluster, Node, encode_vector, get_binary_path, wait_for_convergence, wait_until
from harness.background import repeat_in_background
from harness.products import build_search, load_products
from harness.raw_client import RawClient
from harness.router import Router, start_router

THIS_RELEASE, NEXT_RELEASE = None, "next-version"
MAX_WRITE_GAP_S = 0.5


@pytest.fixture
def select_binaries(monkeypatch: pytest.MonkeyPatch) -> None:
    if not (former_binary := os.environ.get("VECGRAFT_TEST_FORMER_BINARY")):
        return
    spawn, binary = Node.spawn, str(get_binary_path())

    def spawn_release(node: Node, **flags: object) -> Node:
        release = (node.flags | flags).get("failpoints")
        with monkeypatch.context() as patch:
            patch.setenv("VECGRAFT_TEST_BINARY", binary if release else former_binary)
            spawn(node, **flags | {"failpoints": None})
        node.flags["failpoints"] = release
        return node

    monkeypatch.setattr(Node, "spawn", spawn_release)


def get_cluster_version(node: Node) -> int:
    return int(node.get_info()["cluster_version"])


def replace_process(node: Node, release: str | None) -> None:
    """Follows docs/upgrades.md: stops the process, starts `release` and waits until it is ready."""
    is_voter = node.flags.get("voters") is not None
    assert node.terminate() == 0
    node.start(failpoints=release)
    field, value = ("voter_state", "voting") if is_voter else ("is_ready", "1")
    wait_until(lambda: node.get_info().get(field) == value, f"{field}:{value} on {node.address}")


def finalize_upgrade(node: Node) -> subprocess.CompletedProcess[str]:
    command = [str(get_binary_path()), "finalize-upgrade", "--address", node.address]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def wait_for_refusal(primary: Node, version: int, *reasons: str) -> None:
    """Waits until `UPGRADE FINALIZE` is refused for exactly `reasons`."""
    prefix = f"cannot raise the cluster version to {version}: "

    def is_refused() -> bool:
        with pytest.raises(redis.ResponseError) as refusal:
            primary.execute("UPGRADE", "FINALIZE")
        return set(str(refusal.value).removeprefix(prefix).split("; ")) == set(reasons)

    wait_until(is_refused, f"a refusal for {reasons}")


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


class RouterLoad:
    """Any error fails a step. Each write inserts a vector and increments a counter."""

    def __init__(self, router: Router) -> None:
        self.reader, self.writer = RawClient(router.port), RawClient(router.port)
        self.write_times: list[float] = []
        self.search_count = 0

    def send_search(self) -> None:
        assert self.reader.execute(*build_search(5.1, 1)) == [1, b"p:5"]
        self.search_count += 1
        time.sleep(0.001)

    def send_write(self) -> None:
        number = len(self.write_times) + 1
        assert self.writer.execute("HSET", f"p:w{number}", "v", encode_vector([number, 50])) == 1
        assert self.writer.execute("HINCRBY", "counter", "n", 1) == number
        self.write_times.append(time.monotonic())

    def wait_for_progress(self) -> None:
        write_count, search_count = len(self.write_times), self.search_count
        wait_until(
            lambda: len(self.write_times) > write_count + 3 and self.search_count > search_count,
            "further writes and searches",
            timeout_s=20,
        )

    def measure_write_gap(self, node: Node, release: str | None) -> float:
        """Replaces `node`, and returns the longest time between two writes meanwhile."""
        first_index = len(self.write_times) - 1
        replace_process(node, release)
        self.wait_for_progress()
        pairs = itertools.pairwise(self.write_times[first_index:])
        return max(end - start for start, end in pairs)


@pytest.mark.usefixtures("select_binaries")
def test_upgrade_roll_back_upgrade_and_finalize_under_load(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    load_products(voters[0])
    nodes = [cluster.start_replica(*voters).wait_for_all_vectors(), *voters]
    version = get_cluster_version(voters[0])
    # Clients use a second router while this one is replaced.
    router = start_router(cluster, *nodes)
    load = RouterLoad(start_router(cluster, *nodes, failpoints=NEXT_RELEASE))
    primary_gaps, other_gaps = [], []

    with load.reader, load.writer, repeat_in_background(load.send_search, load.send_write):
        load.wait_for_progress()
        for release in (NEXT_RELEASE, THIS_RELEASE, NEXT_RELEASE):
            for node in sorted(nodes, key=Node.is_primary):
                gaps = primary_gaps if node.is_primary() else other_gaps
                gaps.append(load.measure_write_gap(node, release))
                # The next start reads a checkpoint of this release, and a log tail.
                node.execute("SAVE")
            replace_process(router, release)
            assert {get_cluster_version(node) for node in nodes} == {version}
        assert finalize_upgrade(nodes[0]).stdout == f"the cluster version is {version + 1}\n"
        load.wait_for_progress()
        nodes.append(cluster.start_replica(*voters, failpoints=NEXT_RELEASE))
        nodes[-1].wait_for_all_vectors()
        nodes[0].execute("SAVE")
        other_gaps.append(load.measure_write_gap(nodes[0], NEXT_RELEASE))

    print(f"write gaps in s: primary {primary_gaps}, others {other_gaps}")
    # A busy machine can delay any one write. A timeout on the path would delay them all.
    assert statistics.median(primary_gaps) < MAX_WRITE_GAP_S
    assert statistics.median(other_gaps) < MAX_WRITE_GAP_S
    wait_for_convergence(nodes)
    write_count = len(load.write_times)
    for node in nodes:
        assert get_cluster_version(node) == version + 1
        assert node.get_info()["rebuild_count"] == "0"
        assert node.execute("HGET", "counter", "n") == b"%d" % write_count
        assert node.execute("FT.SEARCH", "products", "*", "LIMIT", 0, 0) == [20 + write_count]
    assert {node.get_info()["last_sync_mode"] for node in nodes[:-1]} == {"resume"}


def test_refuse_to_finalize_while_a_node_or_router_lacks_the_version(cluster: Cluster) -> None:
    primary, follower, last_follower = cluster.start_voters(failpoints=NEXT_RELEASE)
    version = get_cluster_version(primary)
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    router = start_router(cluster, primary, follower, last_follower, replica)
    replace_process(follower, THIS_RELEASE)
    assert last_follower.terminate() == 0
    reasons = {
        last_follower: f"the voter {last_follower.address} is unreachable",
        follower: f"{follower.address} supports versions up to {version}",
        replica: f"{replica.address} supports versions up to {version}",
        router: f"a router on 127.0.0.1 supports versions up to {version}",
    }
    wait_for_refusal(primary, version + 1, *reasons.values())
    with pytest.raises(redis.ReadOnlyError, match=primary.address):
        replica.execute("UPGRADE", "FINALIZE")

    del reasons[last_follower]
    last_follower.start()
    wait_until(lambda: last_follower.get_info()["voter_state"] == "voting", "the third voter")
    for node in (follower, replica, router):
        wait_for_refusal(primary, version + 1, *reasons.values())
        result = finalize_upgrade(follower)
        assert result.returncode == 1
        assert reasons.pop(node) in result.stderr
        assert get_cluster_version(primary) == version
        replace_process(node, NEXT_RELEASE)
    assert primary.execute("UPGRADE", "FINALIZE") == version + 1
    position = primary.get_position()
    assert primary.execute("UPGRADE", "FINALIZE") == version + 1
    assert primary.get_position() == position


def test_refuse_to_finalize_on_a_primary_that_lacks_the_version(
    cluster: Cluster, primary: Node
) -> None:
    version = get_cluster_version(primary)
    assert primary.execute("UPGRADE", "FINALIZE") == version
    cluster.start_replica(primary, failpoints=NEXT_RELEASE).wait_for_all_vectors()
    wait_until(lambda: primary.get_info()["connected_slaves"] == "1", "the replica's report")
    wait_for_refusal(primary, version + 1, f"{primary.address} supports versions up to {version}")
    command = [str(get_binary_path()), "status", "--address", primary.address]
    assert f"these nodes lack it: {primary.address}" in subprocess.check_output(command, text=True)


def test_report_an_incompatibility_and_keep_the_data_after_finalizing(cluster: Cluster) -> None:
    primary = cluster.start_primary(failpoints=NEXT_RELEASE)
    load_products(primary)
    stopped_replica = cluster.start_replica(primary).wait_for_all_vectors()
    assert stopped_replica.terminate() == 0
    wait_until(lambda: primary.get_info()["connected_slaves"] == "0", "no replica")
    wait_until(lambda: finalize_upgrade(primary).returncode == 0, "the closed connections")
    version = get_cluster_version(primary)
    # It replaces the catalog, which holds the version.
    primary.execute("FLUSHALL")
    load_products(primary, 30)

    message = f"accepts cluster version {version}, and this process cluster version"
    router = Router(cluster.directory / "router", {"data_dir": None, "shards": None})
    cluster.nodes.append(router)
    for node in (
        stopped_replica.start(),
        cluster.start_replica(primary),
        router.start(cluster=primary.address),
    ):
        assert node.wait_for_detail(message).get_info()["is_ready"] == "0"
        # A process without data also accepts the version of the former release.
        versions = f" {version - 1}" if node is stopped_replica else f"s 4 to {version - 1}"
        node.wait_for_detail(message + versions)
    replace_process(stopped_replica, NEXT_RELEASE)
    assert stopped_replica.get_info()["last_sync_mode"] == "resume"
    wait_for_convergence([primary, stopped_replica])

    primary.execute("BACKUP", "final")
    restored = cluster.create_node()
    shutil.copytree(primary.data_directory / "backups" / "final", restored.data_directory)
    for node in (stopped_replica, primary):
        state_path = node.data_directory / "consensus.state"
        wait_until(lambda path=state_path: path.read_bytes()[0] == version, "the stored version")
        assert node.terminate() == 0
    for node in (restored, primary, stopped_replica):
        files = read_files(node.data_directory)
        assert node.spawn(failpoints=THIS_RELEASE).wait_for_exit() == 1
        assert f"format version is {version}: this release reads" in node.read_log()
        assert files.items() <= read_files(node.data_directory).items()
        node.start(failpoints=NEXT_RELEASE).wait_until_serving()
        assert (node.execute("DBSIZE"), get_cluster_version(node)) == (30, version)
