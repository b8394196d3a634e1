"""redis-cli and redis-benchmark."""

import csv
import subprocess
from pathlib import Path

from harness import Cluster, Node, require_program
from harness.products import CREATE_PRODUCTS
from harness.raw_client import encode_request
from harness.router import repeat_through_router

# Eight printable bytes are a finite two-dimensional FLOAT32 vector.
VECTOR_TEXT = "AAAAAAAA"


def run_tool(name: str, node: Node, *arguments: str, stdin: bytes = b"") -> str:
    command = [require_program(name), "-h", "127.0.0.1", "-p", str(node.port), *arguments]
    result = subprocess.run(command, input=stdin, capture_output=True, timeout=120, check=True)
    assert result.stderr == b""
    return result.stdout.decode()


@repeat_through_router
def test_create_load_search_update_and_delete_with_redis_cli(
    cluster: Cluster, password_file: Path
) -> None:
    primary = cluster.start_primary(password_file=password_file)

    def run_cli(*arguments: str, stdin: bytes = b"") -> list[str]:
        options = ("--no-auth-warning", "-a", "open sesame")
        return run_tool("redis-cli", primary, *options, *arguments, stdin=stdin).splitlines()

    assert run_cli(*CREATE_PRODUCTS.split()) == ["OK"]
    writes = (encode_request("HSET", f"p:{n}", "price", n, "v", VECTOR_TEXT) for n in range(1000))
    assert run_cli("--pipe", stdin=b"".join(writes))[-1] == "errors: 0, replies: 1000"
    assert len(set(run_cli("--scan", "--pattern", "p:1?"))) == 10
    script = rb"""
        HSET p:7 v "\x00\x00\x80\x3f\x00\x00\x00\x00"
        DEL p:8
        FT.SEARCH products "@price:[7 9]=>[KNN 5 @v $q]" NOCONTENT PARAMS 2 q "\x00\x00\x00\x00\x00\x00\x00\x00"
    """  # noqa: E501
    assert run_cli(stdin=script) == ["0", "1", "2", "p:7", "p:9"]
    assert "role:master" in run_cli("-3", "INFO", "replication")


@repeat_through_router
def test_load_search_update_and_delete_with_redis_benchmark(primary: Node) -> None:
    def run_benchmark(*arguments: str) -> list[dict[str, str]]:
        options = ("--csv", "-n", "2000", "-c", "8", "-r", "20")
        output = run_tool("redis-benchmark", primary, *options, *arguments)
        return list(csv.DictReader(output.splitlines()))

    primary.execute(*CREATE_PRODUCTS.split())
    rows = run_benchmark("-t", "ping,hset")
    assert [row["test"] for row in rows] == ["PING_INLINE", "PING_MBULK", "HSET"]
    run_benchmark("-P", "16", "HSET", "p:__rand_int__", "price", "__rand_int__", "v", VECTOR_TEXT)
    assert primary.execute("FT.SEARCH", "products", "*", "LIMIT", 0, 0) == [20]
    query = "@price:[0 10]=>[KNN 3 @v $q]"
    run_benchmark("FT.SEARCH", "products", query, "NOCONTENT", "PARAMS", "2", "q", VECTOR_TEXT)
    assert int(primary.get_info("stats")["search_count"]) > 2000
    run_benchmark("DEL", "p:__rand_int__")
    assert primary.execute("FT.SEARCH", "products", "*", "LIMIT", 0, 0) == [0]
