"""Builds `failing_read.c` and preloads it."""

import subprocess
from pathlib import Path

from harness import Cluster, Node, require_program


def preload_failing_reads(cluster: Cluster, nodes: list[Node]) -> Path:
    """Returns the path whose existence makes reads fail, from the next start of `nodes` on."""
    library_path, failure_path = cluster.directory / "failing_read.so", cluster.directory / "fail"
    source_path = Path(__file__).with_name("failing_read.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", str(library_path), str(source_path)]
    subprocess.run(command, check=True)
    for node in nodes:
        node.environment |= {"LD_PRELOAD": str(library_path), "FAILURE_PATH": str(failure_path)}
    return failure_path
