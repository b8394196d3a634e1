"""Runs `vecgraft backup`, and reads the files of a repository."""

import json
import os
import subprocess
from contextlib import suppress
from pathlib import Path

import redis

from harness import Cluster, Node, get_binary_path, require_program, wait_until

BLOCK_BYTES = 4 << 20


class Repository:
    def __init__(self, flags: dict[str, object], directory: Path | None = None) -> None:
        self.flags = flags
        self.directory = directory or Path(str(flags["backup_url"]))

    def format_flags(self) -> list[str]:
        return [f"--{name.replace('_', '-')}={value}" for name, value in self.flags.items()]

    def run_command(self, *arguments: object, fails: bool = False) -> str:
        return run_backup_command(*arguments, *self.format_flags(), fails=fails)

    def read_manifest(self, name: str) -> dict:
        return json.loads((self.directory / "backups" / name).read_text().split("\n", 1)[1])

    def locate_blocks(self, name: str) -> list[Path]:
        """Returns the blocks of a backup, the largest first."""
        blocks = [block for file in self.read_manifest(name)["files"] for block in file["blocks"]]
        digests = [block["sha256"] for block in sorted(blocks, key=lambda block: -block["bytes"])]
        return [self.directory / "blocks" / digest[:2] / digest for digest in digests]

    def hold_backups(self) -> Path:
        """Returns a lock of a garbage collection, for which backups wait until it is removed."""
        path = self.directory / "locks" / "collection-1"
        path.parent.mkdir(exist_ok=True)
        path.touch()
        return path

    def list_backups(self) -> dict[str, dict]:
        return {backup["name"]: backup for backup in json.loads(self.run_command("list", "--json"))}

    def list_blocks(self) -> list[Path]:
        return sorted(self.directory.glob("blocks/*/" + "?" * 64))

    def restore_node(self, cluster: Cluster, name: str, **flags: object) -> Node:
        node = cluster.create_node(shards=7, **flags)
        self.run_command("restore", name, "--data-dir", node.data_directory)
        return cluster.initialize_voters([node.start()])[0]


def run_backup_command(*arguments: object, fails: bool = False) -> str:
    command = [get_binary_path(), "backup", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == int(fails), result
    return result.stderr if fails else result.stdout


def create_backup(node: Node, name: str) -> int:
    """Returns the position of the backup."""
    return int(run_backup_command("create", name, "--address", node.address).split()[-1])


def get_counter(node: Node, name: str) -> int:
    return int(node.get_info("backup")[f"backup_{name}"])


def wait_for_state(node: Node, state: str) -> dict[str, str]:
    wait_until(lambda: node.get_info("backup")["backup_state"] != "running", "an ended backup")
    info = node.get_info("backup")
    assert info["backup_state"] == state, info
    return info


def write_payload(node: Node, prefix: str, byte_count: int) -> None:
    with node.connect() as client:
        pipeline = client.pipeline(transaction=False)
        for number in range(byte_count // 8000):
            pipeline.hset(f"{prefix}:{number}", "blob", os.urandom(8000))
        pipeline.execute()
    # A backup includes the last log entry, whose size must not depend on the batching above.
    node.execute("HSET", "last", "prefix", prefix)


def assert_equal_data(restored: Node, source: Node) -> None:
    assert restored.get_digest()[1] == source.get_digest()[1]


def build_failing_mount(repository: Repository, failure_percent: int) -> dict[str, str]:
    """Returns the variables that preload `failing_repository.c`."""
    library_path = repository.directory.with_name("failing_repository.so")
    source_path = Path(__file__).with_name("failing_repository.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", library_path, source_path]
    subprocess.run(command, check=True)
    return {
        "LD_PRELOAD": str(library_path),
        "FAILURE_PREFIX": f"{repository.directory.resolve()}/",
        "FAILURE_PERCENT": str(failure_percent),
        "FAILURE_SEED": "0",
    }


def force_node(node: Node) -> None:
    """Retries until `node` has loaded its data, and has noticed that its primary is gone."""

    def try_force() -> bool:
        with suppress(redis.ResponseError):
            node.execute("FAILOVER", "FORCE", "DISCARD")
        return node.is_primary()

    wait_until(try_force, f"FAILOVER FORCE of {node.address}")
