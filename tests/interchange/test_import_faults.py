"""An import skips and damages no row when it is killed, or when the primary is."""

import contextlib
import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import wait_until
from harness.interchange import finish_command, read_documents, run_command, start_command
from harness.proxy import Proxy, receive_chunks, shut_down_socket
from harness.search import execute_commands

# The keys repeat, so a row that is sent out of order leaves a wrong value.
ROWS = [{"id": index % 15_000, "n": index} for index in range(20_000)]
EXPECTED_DOCUMENTS = {
    b"doc:%d" % row["id"]: ({b"id": b"%d" % row["id"], b"n": b"%d" % row["n"]}, -1) for row in ROWS
}
# The writes and replies of over 8,192 rows, which is the most that are unacknowledged.
PAUSE_BYTE_COUNT = 1_000_000


def write_parts(directory):
    directory.mkdir()
    (directory / "0.jsonl").write_text("".join(json.dumps(row) + "\n" for row in ROWS[:100]))
    pq.write_table(pa.Table.from_pylist(ROWS[100:]), directory / "1.parquet", row_group_size=3000)


def write_lines(path):
    path.write_text("".join(json.dumps(row) + "\n\n" for row in ROWS))


def kill_import(cluster, primary, directory):
    proxy = cluster.create_proxy(primary)
    proxy.pause_byte_count = PAUSE_BYTE_COUNT
    with start_command(f"import input --address {proxy.address}", directory):
        wait_until(lambda: proxy.forwarded_byte_count >= PAUSE_BYTE_COUNT, "a part of the import")
    proxy.close()
    wait_until(lambda: primary.get_info("clients")["connected_clients"] == "1", "the disconnect")
    assert primary.execute("DBSIZE") < len(EXPECTED_DOCUMENTS)


@pytest.mark.parametrize("write_input", [write_parts, write_lines])
def test_resume_a_killed_import(cluster, primary, tmp_path, write_input):
    write_input(tmp_path / "input")
    kill_import(cluster, primary, tmp_path)
    output = run_command(f"import input --address {primary.address}", tmp_path)
    assert "Resuming after" in output
    assert "Imported 20000 rows" in output
    assert list((tmp_path / "progress").glob("*.json")) == []
    assert read_documents(primary.connect()) == EXPECTED_DOCUMENTS


@pytest.mark.parametrize("change", ["cluster", "data", "values", "file", "flags"])
def test_begin_again_after_a_change(cluster, primary, tmp_path, change):
    write_lines(tmp_path / "input")
    kill_import(cluster, primary, tmp_path)
    if change == "cluster":
        primary = cluster.start_primary()
    elif change == "data":
        primary.execute("FLUSHALL")
    elif change == "values":
        execute_commands(primary, (("HSET", key, "n", "old") for key in EXPECTED_DOCUMENTS))
    elif change == "file":
        write_lines(tmp_path / "input")
    flags = "--columns n" if change == "flags" else ""
    assert "Resuming" not in run_command(
        f"import input {flags} --address {primary.address}", tmp_path
    )
    assert primary.execute("DBSIZE") == len(EXPECTED_DOCUMENTS)
    assert primary.execute("HGET", "doc:5000", "n") == b"5000"


def test_leave_no_unsent_row_in_the_kernel_after_a_kill(cluster, primary, tmp_path):
    """A connection that is closed in order delivers them later, after those of the next import."""
    rows = ({"id": index, "text": "x" * 4000} for index in range(8000))
    (tmp_path / "input").write_text("".join(json.dumps(row) + "\n" for row in rows))
    proxy = cluster.create_proxy(primary)
    proxy.pause_byte_count = 100_000

    def count_unsent_bytes():
        sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        peer = f"0100007F:{int(proxy.address.rsplit(':')[1]):04X}"
        return sum(int(own[4].split(":")[0], 16) for own in sockets if own[2] == peer)

    with start_command(f"import input --address {proxy.address}", tmp_path):
        wait_until(lambda: proxy.forwarded_byte_count >= 100_000, "a part of the import")
        wait_until(lambda: count_unsent_bytes() > 100_000, "a full send buffer")
    assert count_unsent_bytes() == 0


@pytest.mark.parametrize("fault", ["kill", "failover"])
def test_continue_on_the_next_primary(cluster, tmp_path, fault):
    primary, *followers = cluster.start_voters()
    write_parts(tmp_path / "input")
    proxy = cluster.create_proxy(primary)
    proxy.pause_byte_count = PAUSE_BYTE_COUNT
    with start_command(f"import input --address {proxy.address}", tmp_path) as process:
        wait_until(lambda: proxy.forwarded_byte_count >= PAUSE_BYTE_COUNT, "a part of the import")
        if fault == "kill":
            primary.kill()
            # Another cluster takes over the address.
            unrelated = cluster.start_primary()
            proxy.target_port = unrelated.port
        else:
            primary.execute("FAILOVER")
        successor = cluster.wait_for_primary(followers)
        proxy.resume()
        assert "Retrying" in finish_command(process)
    assert read_documents(successor.connect()) == EXPECTED_DOCUMENTS
    assert fault != "kill" or unrelated.execute("DBSIZE") == 0


class ReplyDroppingProxy(Proxy):
    """The first connection that writes loses all replies, and its requests after `byte_limit`."""

    def __init__(self, target_port, byte_limit):
        self.byte_limit, self.failed_sockets = byte_limit, ()
        super().__init__(target_port)

    def _forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            for chunk in receive_chunks(source, 0):
                if not self.failed_sockets and b"HSET" in chunk:
                    self.failed_sockets = (source, destination)
                if (source, destination) == self.failed_sockets:
                    destination.sendall(chunk[: max(0, self.byte_limit)])
                    self.byte_limit -= len(chunk)
                elif (destination, source) != self.failed_sockets:
                    destination.sendall(chunk)
        shut_down_socket(source)
        shut_down_socket(destination)


@contextlib.contextmanager
def import_without_replies(primary, directory, rows, expected_status=0, last_replies=b""):
    """Yields once 400 rows are applied. Then it sends `last_replies`, or ends the connection."""
    (directory / "input").write_text("".join(json.dumps(row) + "\n" for row in rows))
    outputs = []
    with (
        contextlib.closing(ReplyDroppingProxy(primary.port, 60_000)) as proxy,
        start_command(f"import input --address {proxy.address}", directory) as process,
    ):
        wait_until(lambda: primary.execute("EXISTS", "doc:400"), "the first rows")
        yield outputs
        if last_replies:
            proxy.failed_sockets[0].sendall(last_replies)
        else:
            proxy.drop_connections()
        outputs.append(finish_command(process, expected_status))


def test_keep_a_write_that_follows_an_unacknowledged_row(primary, tmp_path):
    rows = [{"id": index % 1500, "n": index} for index in range(1600)]
    with import_without_replies(primary, tmp_path, rows) as outputs:
        assert primary.execute("HINCRBY", "doc:200", "n", 5000) == 5200
        assert primary.execute("DEL", "doc:201") == 1
    expected = {row["id"]: b"%d" % row["n"] for row in rows} | {200: b"5200", 201: None}
    commands = (("HGET", f"doc:{key}", "n") for key in expected)
    assert execute_commands(primary, commands) == list(expected.values())
    assert primary.execute("DBSIZE") == 1499
    assert "Imported 1600 rows" in outputs[0]


@pytest.mark.parametrize(
    "replies", [b"", b"+OK\r\n" * 258 + b"-TIMEOUT\r\n"], ids=["none", "timeout"]
)
def test_report_a_refused_row_whose_reply_was_lost(primary, tmp_path, replies):
    primary.execute("FT.CREATE", "i", "SCHEMA", "n", "NUMERIC")
    rows = [{"id": index, "n": "cheap" if index == 390 else index} for index in range(600)]
    with import_without_replies(primary, tmp_path, rows, 1, replies) as outputs:
        primary.execute("HSET", "doc:200", "n", -1)
    assert primary.execute("HGET", "doc:200", "n") == b"-1"
    assert '"doc:390"' in outputs[0]


def test_store_the_rows_before_one_that_exceeds_a_limit(primary, tmp_path):
    primary.execute("HSET", "doc:5", "large", bytes(63 << 20))
    primary.execute("HSET", "doc:5", "rest", bytes((1 << 20) - 1000))
    rows = [{"id": index, "text": "x" * 30_000} for index in range(9)]
    (tmp_path / "input").write_text("".join(json.dumps(row) + "\n" for row in rows))
    output = run_command(f"import input --address {primary.address}", tmp_path, 1)
    assert '"doc:5"' in output
    assert "document would have" in output
    assert primary.execute("EXISTS", *(f"doc:{index}" for index in range(5))) == 5
