"""A read that runs for many minutes, unless it is cancelled."""

import os
from pathlib import Path

from harness.node import Node
from harness.raw_client import RawClient
from harness.search import execute_commands
from harness.support import wait_until

COMMAND_COUNT = 90_000


def write_long_keys(node: Node) -> None:
    execute_commands(node, (("HSET", f"{n}:{'k' * 4000}", "f", 1) for n in range(2000)))


def start_long_read(client: RawClient) -> None:
    """The node must have the keys of `write_long_keys`."""
    client.send_bytes(b"MULTI\n" + b"KEYS *k?absent*\n" * COMMAND_COUNT)
    assert all(client.read_reply() for _ in range(COMMAND_COUNT + 1))
    client.send_bytes(b"EXEC\n")


def wait_for_read_progress(node: Node) -> None:
    """Waits until the threads for long reads have computed for another second."""
    assert node.process is not None
    task_directory = Path(f"/proc/{node.process.pid}/task")

    def read_tick_count() -> int:
        texts = [path.read_text() for path in task_directory.glob("*/stat")]
        return sum(int(text.rsplit(")", 1)[1].split()[11]) for text in texts if "(read-" in text)

    # A thread can end while its file is read, which `wait_until` retries.
    end_count = wait_until(lambda: read_tick_count() + os.sysconf("SC_CLK_TCK"), "CPU times")
    wait_until(lambda: read_tick_count() > end_count, "a running read")
