"""The examples in README.md and docs/ work."""

import ast
import contextlib
import functools
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import redis

from harness import Node, allocate_port, get_binary_path, require_program, wait_until


def read_code_blocks(page_path: str, language: str) -> list[str]:
    page = (Path(__file__).parents[2] / page_path).read_text()
    return re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL)


@contextlib.contextmanager
def start_shell(script: str, directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `script` with vecgraft on PATH. On exit, kills every process that it started."""
    path = f"{get_binary_path().parent}:{os.environ['PATH']}"
    with subprocess.Popen(
        ["bash", "-ec", script],
        cwd=directory,
        env=os.environ | {"PATH": path, "VECGRAFT_THREADS": "2"},
        start_new_session=True,
    ) as shell:
        try:
            yield shell
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)


def test_run_servers_and_python_example_of_readme(tmp_path: Path) -> None:
    map_port = functools.cache(lambda _: allocate_port())

    def substitute_ports(code: str) -> str:
        return re.sub(r"\b63\d\d\b", lambda match: str(map_port(match[0])), code)

    def get_info(documented_port: str) -> Any:
        return redis.Redis("127.0.0.1", map_port(documented_port)).info("replication")

    [script] = [block for block in read_code_blocks("README.md", "sh") if " server " in block]
    [example] = read_code_blocks("README.md", "python")
    script = substitute_ports(script).replace("target/release/", "").replace("/tmp/", "./")
    with start_shell(script, tmp_path):
        wait_until(lambda: get_info("6379")["role"] == "master", "the primary")
        wait_until(lambda: get_info("6380")["state"] == "serving", "the replica")
        command = [sys.executable, "-c", substitute_ports(example)]
        output = subprocess.check_output(command, text=True, timeout=60)
    position, reply = ast.literal_eval(output)
    assert position > 0
    assert [hit[b"id"] for hit in reply[b"results"]] == [b"p:1"]


def test_run_examples_of_command_reference(primary: Node) -> None:
    lines = "".join(read_code_blocks("docs/commands.md", "console")).splitlines(keepends=True)
    script = "".join(line.removeprefix("> ") for line in lines if line.startswith("> "))
    expected_lines = [line.rstrip() for line in lines if not line.startswith("> ")]
    command = [require_program("redis-cli"), "--no-raw", "-h", "127.0.0.1", "-p", str(primary.port)]
    output = subprocess.run(
        command, input=script, capture_output=True, text=True, check=True
    ).stdout
    # redis-cli prints the duration of a slow command.
    actual_lines = [line for line in output.splitlines() if not re.fullmatch(r"\([\d.]+s\)", line)]
    for expected, actual in zip(expected_lines, actual_lines, strict=True):
        pattern = ".*".join(map(re.escape, expected.split("...")))
        assert re.fullmatch(pattern, actual), (expected, actual)


@pytest.mark.parametrize("page_name", ["operations", "security", "backups"])
def test_run_procedures_of_guide(tmp_path: Path, page_name: str) -> None:
    """Runs the `sh` blocks of a page as one script, with free ports in place of 72xx."""
    for program in ("redis-cli", "curl", "openssl"):
        require_program(program)
    map_port = functools.cache(lambda _: str(allocate_port()))
    script = "".join(read_code_blocks(f"docs/{page_name}.md", "sh"))
    script = re.sub(r"\b72\d\d\b", lambda match: map_port(match[0]), script)
    with start_shell(script, tmp_path) as shell:
        assert shell.wait(timeout=90) == 0
