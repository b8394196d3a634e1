"""An import skips and damages no row when it is killed, or when the primary is."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import wait_until
from harness.interchange import finish_command, read_documents, run_command, start_command
from harness.search import execute_commands

# The keys repeat, so a row that is sent out of order leaves a wrong value.
ROWS = [{"id": index % 15_000, "n": index} for index in range(20_000)]
EXPECTED_DOCUMENTS = {
    b"doc:%d" % row["id"]: ({b"id": b"%d" % row["id"], b"n": b"%d" % row["n"]}, -1) for row in ROWS
}
# The writes and replies of over 8,192 rows, which is the most that are unacknowledged.
PAUSE_BYTE_COUNT = 1_200_000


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
    (tmp_path / "input").write_text((json.dumps({"id": 1, "text": "x" * 4000}) + "\n") * 8000)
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
