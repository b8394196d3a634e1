"""Runs `vecgraft import` and `vecgraft export`, and reads documents back for comparisons."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.node import get_binary_path

# The fields of each key, and its expiry time in milliseconds or -1.
Documents = dict[bytes, tuple[dict[bytes, bytes], int]]


@contextmanager
def start_command(arguments: str, directory: Path) -> Iterator[subprocess.Popen[str]]:
    """Starts `vecgraft` in `directory`, which also gets its progress. Kills it at the end."""
    with subprocess.Popen(
        [str(get_binary_path()), *arguments.split()],
        cwd=directory,
        env=os.environ | {"VECGRAFT_PROGRESS_DIR": str(directory / "progress")},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def finish_command(process: subprocess.Popen[str], expected_status: int = 0) -> str:
    """Returns the standard output and the standard error."""
    output = process.communicate(timeout=200)[0]
    assert process.returncode == expected_status, output
    return output


def run_command(arguments: str, directory: Path, expected_status: int = 0) -> str:
    with start_command(arguments, directory) as process:
        return finish_command(process, expected_status)


def read_documents(client: Any) -> Documents:
    """`client` is a `redis.Redis` of a node or a Redis."""
    keys = list(client.scan_iter(count=10_000, _type="hash"))
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.hgetall(key).pexpiretime(key)
    replies = pipeline.execute()
    return dict(zip(keys, zip(replies[::2], replies[1::2], strict=True), strict=True))


def write_documents(client: Any, documents: Documents) -> None:
    pipeline = client.pipeline(transaction=False)
    for key, (fields, expiry_unix_ms) in documents.items():
        pipeline.hset(key, mapping=fields)
        if expiry_unix_ms >= 0:
            pipeline.pexpireat(key, expiry_unix_ms)
    pipeline.execute()


def create_unusual_documents() -> Documents:
    """Returns documents that a conversion to text or to columns would change."""
    values = [b"", b" 7.0 ", b"\xff\x00\r\n", "é\u2028".encode(), b"[1.5]", b"null", bytes(8)]
    names = [b"", b"\xfe", b"a.b", b"a", b"$base64", b"__key", b"__other_fields", b"id"]
    names += [b"__expiry_unix_ms", b"__binary_key", b"__index_level_0__"]
    documents: Documents = {
        b"value:%d" % index: ({b"f": value}, -1) for index, value in enumerate(values)
    }
    documents |= {b"name:" + name: ({name: b"1"}, -1) for name in names}
    documents |= {key: ({b"f": b"1"}, 4_000_000_000_123) for key in [b"", b"\xff\n", b"a*[\\"]}
    documents[b"wide"] = ({b"field%d" % index: b"x" for index in range(600)}, -1)
    documents[b"large"] = ({b"f": bytes(range(256)) * 12_000}, -1)
    return documents
