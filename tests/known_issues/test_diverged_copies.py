"""Routers that start beside two diverged copies of one cluster."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.router import create_router


@pytest.mark.xfail(
    reason="only serving voters count for a tie", raises=pytest.fail.Exception, strict=True
)
def test_use_neither_of_two_diverged_copies_whose_voters_are_down(
    cluster: Cluster, primary: Node, tmp_path: Path
) -> None:
    primary.execute("HSET", "shared", "field", 1)
    primary.terminate()
    shutil.copytree(primary.data_directory, tmp_path / "copy")
    cluster.wait_for_primary([primary.start()])
    nodes = []
    for voter in [primary, cluster.start_primary(data_dir=tmp_path / "copy")]:
        voter.execute("HSET", "copy", "port", voter.port)
        nodes += [voter, cluster.start_replica(voter)]
        wait_for_convergence(nodes[-2:])
        voter.kill()
    router = create_router(cluster, *nodes).start()

    def has_decided() -> bool:
        info = router.get_info()
        return "diverged" in info["detail"] or info["serving_node_count"] != "0"

    wait_until(has_decided, "a tie or a serving node")
    if router.get_info()["serving_node_count"] != "0":
        pytest.fail("the router reads from one of two diverged copies")
