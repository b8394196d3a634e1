"""Times facets and radius filters through the socket. One in ten documents matches `@stock:{yes}`.

Usage: measure_facets.py BINARY DOCUMENT_COUNT [--port N] [--no-vectors]
"""

import argparse
import random
import socket
import statistics
import struct
import subprocess
import tempfile
import time

import redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry

BATCH_DOCUMENT_COUNT = 20_000
SCHEMA = "stock TAG category TAG brand TAG price NUMERIC location GEO"
VECTOR_FIELD = "v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
COUNT = "REDUCE COUNT 0 AS n"
PIPELINES = {
    "200 categories": f"GROUPBY 1 @category {COUNT}",
    "top 20 of 5,000 brands": f"GROUPBY 1 @brand {COUNT} SORTBY 2 @n DESC MAX 20",
    "price buckets": f"APPLY floor(@price/50) AS bucket GROUPBY 1 @bucket {COUNT}",
    "least and greatest price": "GROUPBY 0 REDUCE MIN 1 @price REDUCE MAX 1 @price",
    "mean price by category": "GROUPBY 1 @category REDUCE AVG 1 @price",
    "cheapest key by category": "GROUPBY 1 @category REDUCE FIRST_VALUE 3 @__key BY @price",
}


def encode_write(number: int, has_vector: bool) -> bytes:
    words = (
        f"HSET p:{number} stock {'yes' if random.random() < 0.1 else 'no'} "
        f"category Category{random.randrange(200)} brand Brand{random.randrange(5000)} "
        f"price {random.randrange(100_000) / 100} "
        f"location {random.uniform(-5, 25):.5f},{random.uniform(40, 55):.5f}"
    )
    arguments = words.encode().split() + [b"v", struct.pack("<2f", number, 1)] * has_vector
    bulks = (b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments)
    return b"*%d\r\n" % len(arguments) + b"".join(bulks)


def load_documents(port: int, document_count: int, has_vectors: bool) -> None:
    with socket.create_connection(("127.0.0.1", port)) as connection:
        replies = connection.makefile("rb")
        for start in range(0, document_count, BATCH_DOCUMENT_COUNT):
            numbers = range(start, min(start + BATCH_DOCUMENT_COUNT, document_count))
            connection.sendall(b"".join(encode_write(number, has_vectors) for number in numbers))
            assert all(replies.readline().startswith(b":") for _ in numbers)


def report_times(client: redis.Redis, name: str, *command: object) -> None:
    times_ms = []
    for _ in range(12):
        start_time = time.perf_counter()
        client.execute_command(*command)
        times_ms.append(1000 * (time.perf_counter() - start_time))
    first_ms, *later_ms = times_ms
    median_ms, least_ms = statistics.median(later_ms), min(later_ms)
    print(f"{name}: first {first_ms:.1f} ms, median {median_ms:.1f} ms, least {least_ms:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("document_count", type=int)
    parser.add_argument("--port", type=int, default=7390)
    parser.add_argument("--no-vectors", action="store_true")
    arguments = parser.parse_args()
    has_vectors = not arguments.no_vectors
    with tempfile.TemporaryDirectory() as directory:
        flags = ["--port", str(arguments.port), "--data-dir", directory, "--log-level", "error"]
        process = subprocess.Popen([arguments.binary, "server", *flags])
        try:
            retry = Retry(ConstantBackoff(0.1), 100)
            client = redis.Redis(port=arguments.port, protocol=2, retry=retry, socket_timeout=60)
            while client.role()[0] != b"master":
                time.sleep(0.1)
            schema = SCHEMA.split() + VECTOR_FIELD.split() * has_vectors
            client.execute_command("FT.CREATE", "i", "PREFIX", 1, "p:", "SCHEMA", *schema)
            load_documents(arguments.port, arguments.document_count, has_vectors)
            for name, steps in PIPELINES.items():
                report_times(client, name, "FT.AGGREGATE", "i", "@stock:{yes}", *steps.split())
            for radius_km in [5, 50, 300]:
                search = ("FT.SEARCH", "i", f"@location:[10 48 {radius_km} km]", "NOCONTENT")
                match_count = client.execute_command(*search)[0]
                report_times(client, f"{match_count} matches within {radius_km} km", *search)
        finally:
            process.kill()
            process.wait()


if __name__ == "__main__":
    main()
