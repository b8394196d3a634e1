"""A node at the operating system's limits on descriptors and threads."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster, Node, encode_vector, skip_test, wait_for_convergence, wait_until
from harness.catalog import load_catalog
from harness.raw_client import RawClient
from harness.search import execute_commands
from harness.support import require_program

INDEX_COUNT = 600


def start_node_with_many_indexes(cluster: Cluster, **flags: object) -> Node:
    node = cluster.create_node(**flags)
    node.command_prefix = [require_program("prlimit"), "--nofile=1024:1024"]
    cluster.wait_for_primary([node.start()])
    schema = "SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM 64 DISTANCE_METRIC L2"
    numbers = range(INDEX_COUNT)
    execute_commands(node, (f"FT.CREATE i{n} PREFIX 1 {n}: {schema}".split() for n in numbers))
    # One transaction, because a node that cannot create a file refuses further writes.
    with node.connect().pipeline() as transaction:
        for number in numbers:
            transaction.hset(f"{number}:1", "v", encode_vector([number] * 64))
        transaction.execute()
    return node


def test_load_checkpoint_with_more_vector_files_than_can_be_open(cluster: Cluster) -> None:
    node = start_node_with_many_indexes(cluster)
    node.execute("SAVE")
    assert node.restart().wait_until_serving().execute("DBSIZE") == INDEX_COUNT
    assert "checkpoint loaded" in node.read_log()


def test_keep_descriptors_for_clients_in_disk_mode(cluster: Cluster) -> None:
    node = start_node_with_many_indexes(cluster, vector_storage="disk")
    wait_until(lambda: "open files" in node.get_info().get("detail", ""), "the stated cause")
    with RawClient(node.port) as client:
        assert client.execute("DEL", "0:1") == 1


@contextlib.contextmanager
def forbid_new_threads(node: Node) -> Iterator[Path]:
    """Yields the file with the limit, and kills `node` at the end."""
    assert node.process
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own_paths = [line.split(":")[2] for line in lines if line.split(":")[1] == "pids"]
    if not own_paths or not os.access(f"/sys/fs/cgroup/pids{own_paths[0]}", os.W_OK):
        skip_test("no writable cgroup v1 pids controller")
    cgroup = Path(f"/sys/fs/cgroup/pids{own_paths[0]}/vecgraft-test-{node.process.pid}")
    cgroup.mkdir()
    try:
        (cgroup / "cgroup.procs").write_text(str(node.process.pid))
        (cgroup / "pids.max").write_text("1")
        yield cgroup / "pids.max"
    finally:
        node.kill()
        cgroup.rmdir()


def test_keep_running_when_no_thread_can_start(cluster: Cluster, primary: Node) -> None:
    primary.execute("HSET", "k", "f", 1)
    with forbid_new_threads(primary) as limit_path:
        assert primary.execute("SAVE") == b"OK"
        replica = cluster.start_replica(primary)
        wait_until(lambda: "the sync failed" in replica.read_log(), "an attempt to sync")
        limit_path.write_text("max")
        assert replica.wait_until_serving().execute("HGET", "k", "f") == b"1"


def test_answer_first_request_for_vectors_when_no_thread_can_start(
    cluster: Cluster, primary: Node
) -> None:
    # A node that syncs an empty store lacks no vectors, so it has not used its holder threads.
    holder = cluster.start_replica(primary).wait_until_serving()
    catalog = load_catalog(primary)
    wait_for_convergence([primary, holder])
    with forbid_new_threads(holder):
        replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
        wait_until(lambda: catalog.search_nearest(replica), "a search")
        primary.pause()
        wait_until(lambda: catalog.search_nearest(replica), "an answer from the other holder")
        assert holder.is_running()
