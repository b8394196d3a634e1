"""A read that has begun ends once its client has disconnected."""

import contextlib

import pytest

from harness import Cluster, Node, wait_until
from harness.background import repeat_in_background
from harness.long_read import start_long_read, wait_for_read_progress, write_long_keys
from harness.raw_client import RawClient, encode_request
from harness.search import execute_commands


@pytest.mark.parametrize("client_count", [1, 2])
def test_cancel_running_reads_of_clients_that_disconnected(
    cluster: Cluster, client_count: int
) -> None:
    """Two reads fill the pool."""
    primary = cluster.start_primary(threads=1)
    write_long_keys(primary)
    with contextlib.ExitStack() as stack:
        for _ in range(client_count):
            start_long_read(stack.enter_context(RawClient(primary.port)))
        wait_for_read_progress(primary)
    wait_until(lambda: primary.get_info("clients")["connected_clients"] == "1", "closes")
    # This read leaves the pool full if one of the others still runs.
    with RawClient(primary.port) as client:
        start_long_read(client)
        wait_for_read_progress(primary)
        assert primary.execute("KEYS", "absent") == []


def test_cancel_searches_in_the_middle_of_their_filter(cluster: Cluster) -> None:
    """Each search would split 3 TB of text into words."""
    primary = cluster.start_primary(threads=1)
    schema = "SCHEMA text TEXT v VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", "i", *schema.split())
    fields = ("text", "a c b c " * 6000, "v", bytes(4))
    execute_commands(primary, (("HSET", number, *fields) for number in range(1000)))
    search = encode_request("FT.SEARCH", "i", "|".join(['"a b"'] * 60_000))
    with RawClient(primary.port) as first, RawClient(primary.port) as second:
        first.send_bytes(search)
        second.send_bytes(search)
        wait_for_read_progress(primary)
    wait_until(lambda: primary.get_info("clients")["connected_clients"] == "1", "closes")
    assert primary.execute("KEYS", "absent") == []


def test_check_a_repetitive_phrase_in_linear_time(primary: Node) -> None:
    """A comparison at each word would take 50 billion steps."""
    primary.execute("FT.CREATE", "i", "SCHEMA", "text", "TEXT")
    primary.execute("HSET", "d", "text", "0 " * 1_000_000)
    search = ("FT.SEARCH", "i", '"' + "0 " * 50_000 + '"', "NOCONTENT", "TIMEOUT", 20_000)
    assert primary.execute(*search) == [1, b"d"]


def test_accept_writes_while_a_search_checks_a_changed_document(primary: Node) -> None:
    """The index excludes the document at once. After a change, each phrase splits its text."""
    primary.execute("FT.CREATE", "i", "SCHEMA", "text", "TEXT", "price", "NUMERIC")
    primary.execute("HSET", "d", "text", "x " * 2_000_000)
    search = encode_request("FT.SEARCH", "i", "|".join(f'"a{n} b"' for n in range(20_000)))
    writer, prices = primary.connect(socket_timeout=30), []
    with (
        repeat_in_background(lambda: prices.append(writer.hincrby("d", "price"))),
        RawClient(primary.port) as reader,
    ):
        wait_until(lambda: prices, "a write")
        reader.send_bytes(b"MULTI\n" + search * 40 + b"EXEC\n")
        wait_for_read_progress(primary)
        write_count = len(prices)
        wait_until(lambda: len(prices) > write_count + 2, "further writes")
