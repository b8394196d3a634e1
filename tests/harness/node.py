"""One `vecgraft server` process."""

import os
import signal
import subprocess
from collections.abc import Collection
from pathlib import Path
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from harness.ports import allocate_port
from harness.support import wait_until


def get_binary_path() -> Path:
    default_path = Path(__file__).parents[2] / "target" / "release" / "vecgraft"
    return Path(os.environ.get("VECGRAFT_TEST_BINARY", default_path)).resolve()


class Node:
    """`flags` maps a flag name, such as `replica_of`, to its value. `None` omits the flag."""

    subcommand = "server"

    def __init__(self, directory: Path, flags: dict[str, object]) -> None:
        directory.mkdir(parents=True)
        self.port = allocate_port()
        self.address = f"127.0.0.1:{self.port}"
        self.data_directory = directory / "data"
        self.log_path = directory / "server.log"
        self.flags = {"data_dir": self.data_directory, "shards": 4, "threads": 2, **flags}
        self.environment: dict[str, str] = {}
        # A program that replaces itself with the server, such as one that joins a cgroup.
        self.command_prefix: list[str] = []
        # Extra arguments of every client, such as TLS settings.
        self.client_options: dict[str, Any] = {}
        self.process: subprocess.Popen[bytes] | None = None
        self._client: redis.Redis | None = None

    def spawn(self, **flags: object) -> "Node":
        """Starts the process without waiting. `flags` also apply to later starts."""
        assert not self.is_running(), f"{self.address} is already running"
        self.flags.update(flags)
        command = [
            *self.command_prefix,
            str(get_binary_path()),
            self.subcommand,
            f"--port={self.port}",
        ]
        for name, value in self.flags.items():
            flag = "--" + name.replace("_", "-")
            if value is not None:
                command.append(flag if value is True else f"{flag}={value}")
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=os.environ | self.environment
            )
        return self

    def start(self, **flags: object) -> "Node":
        """Starts the process and waits until it answers PING. It may still be loading."""
        self.spawn(**flags)
        wait_until(lambda: self._check_running() and self.execute("PING"), f"{self.address} PONG")
        return self

    def restart(self, **flags: object) -> "Node":
        self.kill()
        return self.start(**flags)

    def kill(self) -> None:
        """Sends SIGKILL, if the process is running, and waits for it to end."""
        if self.process is not None:
            self.process.kill()
            self.wait_for_exit()

    def terminate(self) -> int:
        """Sends SIGTERM and returns the exit status."""
        self.send_signal(signal.SIGTERM)
        return self.wait_for_exit()

    def pause(self) -> None:
        """Returns once all threads have stopped. On a busy machine they outrun the signal."""
        self.send_signal(signal.SIGSTOP)
        assert self.process is not None
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None, f"{self.address} was not started"
        self.process.send_signal(signal_number)

    def wait_for_exit(self, timeout_s: float = 60) -> int:
        assert self.process is not None, f"{self.address} was not started"
        exit_status = self.process.wait(timeout_s)
        self.process = None
        self.close_connection()
        return exit_status

    def close_connection(self) -> None:
        """The next call of `execute` connects again."""
        if self._client is not None:
            self._client.close()
            self._client = None

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def connect(self, **options: Any) -> Any:
        """Returns a new `redis.Redis` that uses RESP2 and never retries a command.

        Its type is `Any` because redis-py annotates results as unions with awaitables.
        """
        defaults: dict[str, Any] = {
            "protocol": 2,
            "socket_timeout": 30,
            "retry": Retry(NoBackoff(), 0),
        }
        if password_file := self.flags.get("password_file"):
            defaults["password"] = Path(str(password_file)).read_text().strip()
        options = defaults | self.client_options | options
        return redis.Redis(host="127.0.0.1", port=self.port, **options)

    def execute(self, *arguments: object) -> Any:
        """Returns the RESP2 reply without redis-py's conversions. Errors are raised."""
        if self._client is None:
            self._client = self.connect()
            self._client.response_callbacks.clear()
        return self._client.execute_command(*arguments)

    def get_info(self, section: str = "replication") -> dict[str, str]:
        lines = self.execute("INFO", section).decode().splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def get_position(self) -> int:
        return int(self.get_info()["position"])

    def get_digest(self) -> tuple[int, bytes]:
        """Returns a position and the digest at that position."""
        position, digest = self.execute("WITHPOSITION", "DEBUG", "DIGEST")
        return position, digest

    def is_primary(self) -> bool:
        return self.get_info()["role"] == "master"

    def wait_until_serving(self, min_position: int = 0, timeout_s: float = 60) -> "Node":
        def is_serving() -> bool:
            info = self.get_info()
            return info["state"] == "serving" and int(info["position"]) >= min_position

        description = f"{self.address} serving at position {min_position} or later"
        wait_until(lambda: self._check_running() and is_serving(), description, timeout_s)
        return self

    def wait_for_detail(self, text: str) -> "Node":
        description = f"{text!r} in the detail of {self.address}"
        wait_until(lambda: text in self.get_info().get("detail", ""), description)
        return self

    def get_local_vector_percent(self) -> int:
        return int(self.get_info()["local_vector_percent"])

    def wait_for_all_vectors(self, timeout_s: float = 60) -> "Node":
        """Waits until the node serves and the second stage of its sync has ended."""
        self.wait_until_serving(timeout_s=timeout_s)
        description = f"{self.address} with all vectors"
        wait_until(lambda: self.get_local_vector_percent() == 100, description, timeout_s)
        return self

    def wait_until_loaded(self) -> "Node":
        """Waits until the node has read its data directory. Serving also needs a primary."""
        wait_until(lambda: self.get_info()["state"] != "syncing", f"{self.address} loaded")
        return self

    def read_memory_bytes(self, field: str) -> int:
        """Returns a field of /proc/PID/status, such as `VmHWM`."""
        assert self.process is not None, f"{self.address} was not started"
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split(f"{field}:")[1].split()[0]) * 1024

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def _check_running(self) -> bool:
        assert self.is_running(), f"{self.address} exited:\n{self.read_log()[-2000:]}"
        return True


def kill_nodes(nodes: Collection[Node]) -> None:
    """Kills `nodes` in order. The later ones can begin or win an election meanwhile."""
    for node in nodes:
        node.kill()


def kill_nodes_atomically(nodes: Collection[Node]) -> None:
    """Pauses all `nodes` before it kills any, for a test whose claim excludes an election."""
    for node in nodes:
        if node.is_running():
            node.pause()
    kill_nodes(nodes)
