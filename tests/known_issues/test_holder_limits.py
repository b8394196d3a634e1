"""Limits of a node that holds the vectors of a replica without its own."""

import contextlib
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.catalog import load_catalog
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.search import build_knn_command

SCAN_COUNT = 10_000


@pytest.mark.xfail(reason="`start_runtime` panics if it can start no thread", strict=False)
def test_keep_running_at_a_thread_limit_on_the_first_request_for_vectors(
    cluster: Cluster, primary: Node
) -> None:
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own_paths = [line.split(":")[2] for line in lines if line.split(":")[1] == "pids"]
    if not own_paths or not os.access(f"/sys/fs/cgroup/pids{own_paths[0]}", os.W_OK):
        pytest.skip("no writable cgroup v1 pids controller")
    # A node that syncs an empty store lacks no vectors, so it starts no runtime for holders.
    holder = cluster.start_replica(primary).wait_until_serving()
    catalog = load_catalog(primary)
    wait_for_convergence([primary, holder])
    assert holder.process
    cgroup = Path(f"/sys/fs/cgroup/pids{own_paths[0]}/vecgraft-test-{holder.process.pid}")
    cgroup.mkdir()
    try:
        (cgroup / "cgroup.procs").write_text(str(holder.process.pid))
        (cgroup / "pids.max").write_text("1")
        replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
        wait_until(lambda: catalog.search_nearest(replica), "a search")
        # The replica connects to every holder, but the primary may have answered first.
        with contextlib.suppress(subprocess.TimeoutExpired):
            holder.process.wait(3)
        assert holder.is_running(), holder.read_log()[-500:]
    finally:
        # The fixture must not report the abort a second time.
        holder.kill()
        cluster.nodes.remove(holder)
        cgroup.rmdir()


def run_long_read(
    cluster: Cluster, primary: Node, inject_fault: Callable[[], object] = lambda: None
) -> None:
    """Overwrites the vectors while a transaction runs on a replica that does not store them."""
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    wait_until(lambda: catalog.search_nearest(replica), "a search")
    search = encode_request(*build_knn_command(10, [0] * catalog.dimension))
    with RawClient(replica.port) as client:
        # These scans delay the search by seconds.
        client.send_bytes(b"MULTI\n" + b"KEYS *absent*\n" * SCAN_COUNT + search + b"EXEC\n")
        assert all(client.read_reply() for _ in range(SCAN_COUNT + 2))
        with catalog.write_in_background(20_000):
            wait_until(lambda: catalog.write_count > 3 * catalog.key_count, "overwritten vectors")
            inject_fault()
            reply = client.read_reply()
    search_reply = reply[-1] if isinstance(reply, list) else reply
    assert not isinstance(search_reply, ErrorReply), search_reply


@pytest.mark.xfail(reason="the holder's undo log starts anew at its limit", strict=False)
def test_finish_a_long_read_although_the_undo_log_of_the_holder_overflows(cluster: Cluster) -> None:
    # The undo log gets a sixteenth of this limit, which is a third of the catalog's vectors.
    run_long_read(cluster, cluster.start_primary(max_memory="64mb"))


@pytest.mark.xfail(reason="a holder keeps overwritten vectors per connection", strict=False)
def test_finish_a_long_read_across_a_reconnection_to_the_holder(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    run_long_read(cluster, primary, proxy.drop_connections)
