"""Malformed RESP, bad queries and bad vectors get a clear error and change nothing."""

import math

from harness import Node, encode_vector, wait_until
from harness.products import build_search, load_products
from harness.raw_client import ErrorReply, RawClient, encode_request

QUERY_VECTOR = ("PARAMS", 2, "q", encode_vector([1, 0]))
CREATE_VECTOR = "FT.CREATE i SCHEMA v VECTOR HNSW 6 TYPE FLOAT32"


def assert_refused(node: Node, cases: list[tuple[tuple[object, ...], list[str]]]) -> None:
    """Each case is a command and the words that its error must contain."""
    expected_state = node.get_digest()
    with RawClient(node.port) as client:
        for command, expected_words in cases:
            reply = client.execute(*command)
            assert isinstance(reply, ErrorReply), (command, reply)
            assert all(word in reply.message for word in expected_words), (command, reply)
        assert client.execute(*build_search(0)) == [3, b"p:0", b"p:1", b"p:2"]
    assert node.get_digest() == expected_state


def test_close_connection_after_malformed_resp(primary: Node) -> None:
    load_products(primary)
    expected_state = primary.get_digest()
    for request, expected_cause in [
        (b"*x\r\n", b"invalid length"),
        (b"*-2\r\n", b"invalid length"),
        (b"*2\r\n$3\r\nDEL\r\n$-1\r\n", b"invalid length"),
        (b"*2\r\n$3\r\nDEL\r\n:1\r\n", b"expected '$'"),
        (b"*2\r\n$3\r\nDEL\r\n$2\r\np:1\r\n", b"expected CRLF"),
        (b'DEL "p:1\r\n', b"unbalanced quotes"),
        (b"POST / HTTP/1.1\r\n\r\n", b"not HTTP"),
    ]:
        with RawClient(primary.port) as client:
            client.send_bytes(b"PING\r\n" + request + b"FLUSHALL\r\n")
            pong, error = client.read_until_closed().splitlines()
            assert pong == b"+PONG"
            assert error.startswith(b"-ERR ")
            assert expected_cause in error
    assert primary.get_digest() == expected_state


def test_ignore_truncated_request_and_open_transaction(primary: Node) -> None:
    load_products(primary)
    expected_state = primary.get_digest()
    request = encode_request("DEL", "p:1")
    for stream in [*(request[:length] for length in range(1, len(request))), b"MULTI\n" + request]:
        with RawClient(primary.port) as client:
            client.send_bytes(stream)
            client.socket.shutdown(1)
            assert client.read_until_closed() in (b"", b"+OK\r\n+QUEUED\r\n")
    assert primary.get_digest() == expected_state


def test_refuse_bad_documents(primary: Node) -> None:
    load_products(primary)
    primary.execute(*f"{CREATE_VECTOR} DIM 2 DISTANCE_METRIC COSINE".replace(" v ", " c ").split())
    # The backfill changes the position and the digest.
    wait_until(lambda: primary.execute("FT.SEARCH", "i", "*"), "the end of the backfill")
    assert_refused(
        primary,
        [
            (("HSET", "p:1", "price", 9, "v", encode_vector([1, 2, 3])), ["'v'", "8", "12"]),
            (("HSET", "p:new", "v", b""), ["'v'", "8", "0"]),
            (("HSET", "p:1", "v", encode_vector([1, math.nan])), ["'v'", "NaN"]),
            (("HSET", "p:1", "v", encode_vector([math.inf, 1])), ["'v'", "inf"]),
            (("HSET", "p:1", "c", encode_vector([0, 0])), ["'c'", "zero"]),
            (("HSET", "p:1", "price", "cheap"), ["'price'", "cheap"]),
            (("HSET", "p:1", "price"), ["wrong number of arguments", "value"]),
            (("HINCRBY", "p:1", "category", 1), ["integer"]),
            (("EXPIRE", "p:1", "soon"), ["soon"]),
        ],
    )


def test_refuse_bad_searches(primary: Node) -> None:
    load_products(primary)
    search = ("FT.SEARCH", "products")
    knn = "*=>[KNN 3 @v $q]"
    assert_refused(
        primary,
        [
            (("FT.SEARCH", "absent", "*"), ["Unknown Index name"]),
            ((*search, knn), ["q"]),
            ((*search, knn, "PARAMS", 2, "q", bytes(12)), ["8", "12"]),
            ((*search, knn, "PARAMS", 2, "q", encode_vector([math.nan, 0])), ["NaN"]),
            ((*search, "*=>[KNN -1 @v $q]", *QUERY_VECTOR), ["-1"]),
            ((*search, "*=>[KNN 3 @price $q]", *QUERY_VECTOR), ["price"]),
            ((*search, "*=>[KNN 3 @v $q", *QUERY_VECTOR), ["]"]),
            ((*search, "@absent:{a}"), ["absent"]),
            ((*search, "@price:[1 x]"), ["x"]),
            ((*search, "(@category:{odd}"), [")"]),
            ((*search, "*", "SORTBY", "absent"), ["absent"]),
            ((*search, "*", "LIMIT", 0, -1), ["LIMIT", "-1"]),
            ((*search, "*", "HIGHLIGHT"), ["HIGHLIGHT", "not supported"]),
            ((*search, "@title:%sho%"), ["not supported"]),
        ],
    )


def test_refuse_bad_indexes_and_unsupported_commands(primary: Node) -> None:
    load_products(primary)
    cases = [
        ("FT.CREATE products SCHEMA a TAG", ["Index already exists"]),
        (f"{CREATE_VECTOR} DIM 0 DISTANCE_METRIC L2", ["DIM", "'0'"]),
        (f"{CREATE_VECTOR} DIM 2 DISTANCE_METRIC L1", ["DISTANCE_METRIC", "'L1'"]),
        ("FT.CREATE i ON JSON SCHEMA a TAG", ["JSON", "not supported"]),
        ("FT.DROPINDEX absent", ["Unknown Index name"]),
        ("FT.SUGADD names shoe 1", ["FT.SUGADD", "not supported"]),
        ("SET p:1 x", ["strings", "not supported"]),
        ("HSCAN p:1 0", ["HSCAN", "not supported"]),
        ("BACKUP ../outside", ["../outside"]),
    ]
    assert_refused(primary, [(tuple(line.split()), words) for line, words in cases])


def test_keep_user_bytes_inside_one_error_line(primary: Node) -> None:
    load_products(primary)
    text = b"x\r\n+OK\r\n\xff\x00" * 2000
    with RawClient(primary.port) as client:
        for command in [
            (text,),
            ("HSET", "p:1", "price", text),
            ("FT.SEARCH", "products", b"@" + text),
            ("FT.SEARCH", "products", "*", "SORTBY", text),
            ("SENTINEL", "MASTER", text),
        ]:
            reply = client.execute(*command)
            assert isinstance(reply, ErrorReply)
            assert len(reply.message) < 1000
            assert client.execute("PING") == b"PONG"
