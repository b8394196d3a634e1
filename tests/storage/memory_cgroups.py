"""Memory cgroups below this process's own. They need version 1 and the right to write."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from harness import Node, skip_test


@contextlib.contextmanager
def create_cgroups(cgroup_count: int, limit_bytes: int) -> Iterator[list[Path]]:
    """Their processes must have ended before the exit."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own_paths = [line.split(":")[2] for line in lines if line.split(":")[1] == "memory"]
    if not own_paths or not os.access(f"/sys/fs/cgroup/memory{own_paths[0]}", os.W_OK):
        skip_test("no writable cgroup v1 memory controller")
    parent = Path(f"/sys/fs/cgroup/memory{own_paths[0]}")
    paths = [parent / f"vecgraft-test-{os.getpid()}-{number}" for number in range(cgroup_count)]
    for path in paths:
        path.mkdir()
        (path / "memory.limit_in_bytes").write_text(str(limit_bytes))
        (path / "memory.swappiness").write_text("0")
    yield paths
    for path in paths:
        path.rmdir()


def join_cgroup(node: Node, cgroup: Path) -> Node:
    node.command_prefix = ["sh", "-c", f'echo $$ > {cgroup}/cgroup.procs; exec "$@"', "sh"]
    return node
