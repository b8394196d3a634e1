"""A read that would allocate more than the budget gets `OOM`."""

import select
import struct
from contextlib import ExitStack

import pytest

from harness import Cluster, Node
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.search import execute_commands
from harness.support import wait_until


@pytest.fixture
def node(cluster: Cluster) -> Node:
    node = cluster.start_primary(max_client_memory="16mb")
    fields = [word for number in range(12) for word in (f"text{number}", "TEXT")]
    node.execute("FT.CREATE", "texts", "SCHEMA", *fields)
    return node


def is_out_of_memory(reply: object) -> bool:
    return isinstance(reply, ErrorReply) and reply.message.startswith("OOM")


def test_charge_sort_keys_before_a_deep_page(node: Node) -> None:
    texts = (b"%05d " % number + b"x" * 10_000 for number in range(2000))
    execute_commands(node, (("HSET", text[:5], "text0", text) for text in texts))
    search = ("FT.SEARCH", "texts", "*", "SORTBY", "text0", "NOCONTENT", "LIMIT")
    with RawClient(node.port) as client:
        assert is_out_of_memory(client.execute(*search, 1999, 1))
        assert client.execute(*search, 500, 1) == [2000, b"00500"]


def test_charge_the_words_of_a_text_query_for_each_field(node: Node) -> None:
    with RawClient(node.port) as client:
        search = ("FT.SEARCH", "texts", "$text", "PARAMS", 2, "text")
        assert is_out_of_memory(client.execute(*search, b"a " * 100_000))
        assert client.execute(*search, b"a " * 1000) == [0]


@pytest.mark.parametrize("command", [("FT._LIST",), ("FT.INFO", "texts")])
def test_charge_index_replies_of_a_transaction(node: Node, command: tuple[str, ...]) -> None:
    for number in range(10):
        node.execute("FT.CREATE", str(number) * 1000, "SCHEMA", "tag", "TAG")
    with RawClient(node.port) as client:
        client.send_bytes(b"MULTI\n" + encode_request(*command) * 5000 + b"EXEC\n")
        *_, reply = [client.read_reply() for _ in range(5002)]
    assert is_out_of_memory(reply[-1] if isinstance(reply, list) else reply)


def test_charge_the_offsets_of_many_short_fields(node: Node) -> None:
    fields = [item for name in range(250) for item in (bytes([name]), b"1")]
    execute_commands(node, (("HSET", number, *fields) for number in range(2500)))
    with RawClient(node.port) as client:
        assert is_out_of_memory(client.execute("FT.SEARCH", "texts", "*", "LIMIT", 0, 2500))


def test_charge_the_decoded_fields_of_a_wide_hash(node: Node) -> None:
    for start in range(0, 200_000, 50_000):
        node.execute(
            "HSET", "wide", *(item for n in range(start, start + 50_000) for item in (n, n))
        )
    with RawClient(node.port) as client:
        assert is_out_of_memory(client.execute("HVALS", "wide"))
        assert client.execute("HMGET", "wide", 7, "absent", 199_999) == [b"7", None, b"199999"]


def test_delay_a_read_that_has_no_budget_for_the_changes_of_a_large_delete(
    cluster: Cluster,
) -> None:
    node = cluster.start_primary(max_client_memory="16mb", max_memory="2gb")
    node.execute("FT.CREATE", "texts", "SCHEMA", "text", "TEXT")
    keys = range(250_000)
    execute_commands(node, (("HSET", key, "text", " ".join(str(key))) for key in keys))
    with RawClient(node.port) as writer, RawClient(node.port) as reader:
        writer.send_bytes(encode_request("DEL", *keys))
        while not select.select([writer.socket], [], [], 0)[0]:
            assert reader.execute("EXISTS", keys[0], keys[-1]) in (0, 2)
        assert writer.read_reply() == len(keys)


def load_points(cluster: Cluster, point_count: int) -> Node:
    node = cluster.start_primary(max_client_memory="16mb", threads=2)
    field = "v VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"
    node.execute("FT.CREATE", "points", "SCHEMA", *field.split())
    numbers = range(point_count)
    execute_commands(node, (("HSET", n, "v", struct.pack("<f", n)) for n in numbers))
    return node


def build_range_search(term_count: int) -> tuple[object, ...]:
    query = " | ".join(["@v:[VECTOR_RANGE 1e12 $q]"] * term_count)
    return ("FT.SEARCH", "points", query, "PARAMS", 2, "q", bytes(4), "LIMIT", 0, 0)


def test_refuse_only_the_reads_that_do_not_fit_the_budget_alone(cluster: Cluster) -> None:
    node = load_points(cluster, 120_000)
    with ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(12)]
        assert is_out_of_memory(clients[0].execute(*build_range_search(16)))
        for client in clients:
            client.send_bytes(encode_request(*build_range_search(4)))
        assert [client.read_reply() for client in clients] == [[120_000]] * len(clients)


def test_charge_a_client_for_its_parsed_query(node: Node) -> None:
    query = "|".join(f"w{number}" for number in range(10_000))
    request = encode_request("WITHPOSITION", "MIN", 2**40, "FT.SEARCH", "texts", query)
    with RawClient(node.port) as client:

        def is_charged() -> bool:
            if select.select([client.socket], [], [], 0)[0]:
                client.read_reply()
                client.send_bytes(request)
            return int(node.get_info("all")["client_buffer_bytes"]) > 10 * len(query)

        client.send_bytes(request)
        wait_until(is_charged, "the charge of the waiting search")


def test_evict_no_client_whose_parsed_query_must_wait(node: Node) -> None:
    query = "@text0:(" + "|".join(f"w{number}" for number in range(10_000)) + ")"
    request = encode_request("WITHPOSITION", "MIN", 2**40, "FT.SEARCH", "texts", query)
    with ExitStack() as stack:
        clients = [stack.enter_context(RawClient(node.port)) for _ in range(40)]
        for client in clients:
            client.send_bytes(request + b"PING\r\n")
        for client in clients:
            assert isinstance(client.read_reply(), ErrorReply)
            assert client.read_reply() == b"PONG"
