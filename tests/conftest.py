"""Fixtures for all tests."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, Node

LOG_TAIL_LINE_COUNT = 40


@pytest.fixture
def cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    cluster = getattr(request, "param", Cluster)(tmp_path)
    yield cluster
    # pytest shows this output only if the test fails.
    for node in cluster.nodes:
        print(f"--- {node.address}: {node.log_path}")
        print(*node.read_log().splitlines()[-LOG_TAIL_LINE_COUNT:], sep="\n")
    cluster.close()


@pytest.fixture
def primary(cluster: Cluster) -> Node:
    """A lone primary with 4 shards that accepts writes."""
    return cluster.start_primary()


@pytest.fixture
def password_file(tmp_path: Path) -> Path:
    """A file with the password `open sesame`."""
    path = tmp_path / "password"
    path.write_text("open sesame\n")
    return path
