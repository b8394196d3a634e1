"""Routers that start beside two diverged histories of one cluster."""

import shutil
from pathlib import Path

import pytest
import redis

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.router import Router, create_router


def detect_tie(router: Router) -> bool:
    """Waits until `router` reports a tie or uses a node."""

    def has_decided() -> bool:
        info = router.get_info()
        return "diverged" in info.get("detail", "") or info["serving_node_count"] != "0"

    wait_until(has_decided, "a tie or a serving node")
    return router.get_info()["serving_node_count"] == "0"


@pytest.mark.parametrize("stopped_count", [0, 1, 2])
def test_use_neither_of_two_diverged_copies(
    cluster: Cluster, primary: Node, tmp_path: Path, stopped_count: int
) -> None:
    primary.execute("HSET", "shared", "field", 1)
    primary.terminate()
    shutil.copytree(primary.data_directory, tmp_path / "copy")
    cluster.wait_for_primary([primary.start()])
    voters, replicas = [primary, cluster.start_primary(data_dir=tmp_path / "copy")], []
    for voter in voters:
        voter.execute("HSET", "copy", "port", voter.port)
        replicas.append(cluster.start_replica(voter))
        wait_for_convergence([voter, replicas[-1]])
    for voter in voters[:stopped_count]:
        voter.kill()
    router = create_router(cluster, *voters, *replicas).start()
    assert detect_tie(router)
    for voter in voters[:stopped_count]:
        cluster.wait_for_primary([voter.start()])
    with pytest.raises(redis.ResponseError, match="NOREPLICAS"):
        router.execute("HSET", "routed", "field", 1)
    assert detect_tie(router)
