"""Data directories that a node cannot tell from those of another situation."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster, Node, wait_for_convergence, wait_until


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
    reason="both branches begin with a restart on one disk", raises=AssertionError, strict=True
)
def test_stop_the_voters_that_an_image_of_a_stopped_primary_has_added(
    cluster: Cluster, primary: Node, tmp_path: Path
) -> None:
    assert primary.terminate() == 0
    shutil.copytree(primary.data_directory, tmp_path / "image")
    replica = cluster.start_replica(primary.start()).wait_for_all_vectors()
    cluster.wait_for_primary([primary]).execute("HSET", "acknowledged", "field", 1)
    wait_for_convergence([primary, replica])
    assert replica.terminate() == 0
    primary.kill()
    cluster.wait_for_primary([primary.start(data_dir=tmp_path / "image")])
    added = cluster.start_replica(primary).wait_for_all_vectors()
    primary.execute("VOTER", "ADD", "127.0.0.1", added.port)

    replica.start()

    wait_until(lambda: primary.get_info()["state"] != "serving", "the end of reads", 5)
