"""Fixtures for all tests."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, Node

LOG_TAIL_LINE_COUNT = 40


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path)
    yield cluster
    # pytest shows this output only if the test fails.
    for node in [*cluster.nodes, *cluster.routers]:
        print(f"--- {node.address}: {node.log_path}")
        print(*node.read_log().splitlines()[-LOG_TAIL_LINE_COUNT:], sep="\n")
    cluster.close()


@pytest.fixture
def primary(cluster: Cluster) -> Node:
    """A lone primary with 4 shards that accepts writes."""
    return cluster.start_primary()


@pytest.fixture(params=["node", "router"])
def endpoint(request: pytest.FixtureRequest, cluster: Cluster, primary: Node) -> Node:
    """What a client connects to: `primary`, or a router in front of it and two read replicas."""
    if request.param == "node":
        return primary
    for replica in [cluster.start_replica(primary, shards=count) for count in (3, 7)]:
        replica.wait_until_serving()
    return cluster.start_router(primary)


@pytest.fixture
def password_file(tmp_path: Path) -> Path:
    """A file with the password `open sesame`."""
    path = tmp_path / "password"
    path.write_text("open sesame\n")
    return path
