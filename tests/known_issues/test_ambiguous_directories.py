"""Data directories that a node cannot tell from those of another situation."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster, Node, kill_nodes, wait_for_convergence, wait_until


@pytest.mark.xfail(
    reason="no reachable node knows of the later write", raises=AssertionError, strict=True
)
def test_serve_no_old_data_on_a_lone_primary_before_its_replica_arrives(
    cluster: Cluster, primary: Node, tmp_path: Path
) -> None:
    replica = cluster.start_replica(primary).wait_for_all_vectors()
    primary.pause()
    shutil.copytree(primary.data_directory, tmp_path / "image")
    primary.resume()
    primary.execute("HSET", "acknowledged", "field", 1)
    wait_for_convergence(cluster.nodes)
    replica.pause()
    primary.kill()
    shutil.rmtree(primary.data_directory)
    (tmp_path / "image").rename(primary.data_directory)

    assert cluster.wait_for_primary([primary.start()]).execute("EXISTS", "acknowledged") == 1


@pytest.mark.xfail(
    reason="the old disk knows the flag's voters as removed ones",
    raises=AssertionError,
    strict=True,
)
def test_wait_with_an_old_disk_for_voters_at_reused_addresses(
    cluster: Cluster, primary: Node, tmp_path: Path
) -> None:
    others = [cluster.start_replica(primary).wait_for_all_vectors() for _ in range(2)]
    state_path = primary.data_directory / "consensus.state"
    for node in others:
        primary.execute("VOTER", "ADD", "127.0.0.1", node.port)
    wait_until(lambda: others[1].address.encode() in state_path.read_bytes(), "the stored voters")
    for node in others:
        cluster.wait_for_primary([primary]).execute("VOTER", "REMOVE", "127.0.0.1", node.port)
    assert primary.terminate() == 0
    shutil.copytree(primary.data_directory, tmp_path / "image")
    cluster.wait_for_primary([primary.start()])
    for node in others:
        primary.execute("VOTER", "ADD", "127.0.0.1", node.port)
    primary.execute("HSET", "acknowledged", "field", 1)
    kill_nodes(cluster.nodes)
    shutil.rmtree(primary.data_directory)
    (tmp_path / "image").rename(primary.data_directory)

    primary.start(voters=",".join(node.address for node in cluster.nodes))

    assert cluster.wait_for_primary([primary]).execute("EXISTS", "acknowledged") == 1
