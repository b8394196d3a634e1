"""Large hashes, records and backfills cost in proportion to their size, and delay little else."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from harness import encode_vector, wait_for_convergence, wait_until
from harness.raw_client import RawClient, encode_request
from harness.search import execute_commands, get_vector_info, wait_for_background_work

VECTOR_SCHEMA = "v VECTOR HNSW 6 TYPE FLOAT32 DIM 24 DISTANCE_METRIC L2"


def read_cpu_seconds(node):
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def write_vectors(node, key_count):
    vectors = np.random.default_rng(1).standard_normal((key_count, 24))
    rows = enumerate(vectors)
    execute_commands(node, (("HSET", f"d:{row}", "v", encode_vector(v)) for row, v in rows))


def test_edit_a_wide_hash_for_about_the_cpu_time_of_separate_keys(cluster):
    primary = cluster.start_primary()
    replica = cluster.start_replica(primary)
    generator, expected = random.Random(1), dict[bytes, int]()
    edits: list[tuple[object, ...]] = []
    for number in range(40_000):
        name = b"f%d" % generator.randrange(number + 1)
        if number % 8 == 0:
            edits.append(("HDEL", name))
            expected.pop(name, None)
        elif number % 8 == 1:
            edits.append(("HINCRBY", name, 2))
            expected[name] = expected.get(name, 0) + 2
        elif number % 8 == 2:
            edits.append(("HSETNX", name, 5))
            expected.setdefault(name, 5)
        else:
            edits.append(("HSET", b"f%d" % number, number))
            expected[b"f%d" % number] = number

    def measure_cpu_seconds(get_key):
        start_seconds = read_cpu_seconds(primary)
        execute_commands(primary, ((edit[0], get_key(edit[1]), *edit[1:]) for edit in edits))
        return read_cpu_seconds(primary) - start_seconds

    separate_seconds = measure_cpu_seconds(lambda name: name)
    assert measure_cpu_seconds(lambda _: "wide") < 10 * separate_seconds
    wait_for_convergence([primary, replica])
    actual = replica.connect().hgetall("wide")
    assert {name: int(value) for name, value in actual.items()} == expected


def test_finish_a_small_backfill_before_an_earlier_large_one(primary):
    write_vectors(primary, 60_000)
    execute_commands(primary, (("HSET", f"s:{number}", "t", "a") for number in range(20)))
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA {VECTOR_SCHEMA}".split())
    primary.execute("FT.CREATE", "small", "PREFIX", 1, "s:", "SCHEMA", "t", "TAG")

    def get_indexing_flags():
        pipeline = primary.connect().pipeline()
        for name in ("small", "i"):
            pipeline.execute_command("FT.INFO", name)
        flags = [int(info[info.index(b"indexing") + 1]) for info in pipeline.execute()]
        return None if flags[0] else flags

    assert wait_until(get_indexing_flags, "the small index") == [0, 1]
    assert primary.execute("FT.SEARCH", "small", "@t:{a}", "LIMIT", 0, 0) == [20]


def test_delete_expired_vectors_in_few_records(primary):
    key_count = 12_000
    primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA {VECTOR_SCHEMA}".split())
    write_vectors(primary, key_count)
    wait_for_background_work(primary)
    first_position = primary.get_position()
    pipeline = primary.connect().pipeline()
    for row in range(100, key_count):
        pipeline.pexpire(f"d:{row}", 1)
    pipeline.execute()
    wait_until(lambda: int(get_vector_info(primary)["dead_count"]) > 0, "the expiry")
    wait_for_background_work(primary)
    assert int(get_vector_info(primary)["live_count"]) == 100
    assert primary.get_position() - first_position < key_count // 100


def test_answer_reads_while_a_large_text_record_is_applied(primary):
    """The longest read is compared with the write, so the speed of the machine cancels out."""
    primary.execute("FT.CREATE", "i", "PREFIX", 1, "d:", "SCHEMA", "body", "TEXT")
    generator, document_count = random.Random(2), 4000
    words = [f"w{number}" for number in range(50_000)]
    commands = [
        ("HSET", f"d:{number}", "body", " ".join(["all", *generator.choices(words, k=600)]))
        for number in range(document_count)
    ]
    with RawClient(primary.port) as writer, ThreadPoolExecutor() as executor:
        writer.send_bytes(b"".join(encode_request(*command) for command in [("MULTI",), *commands]))
        for _ in range(document_count + 1):
            writer.read_reply()
        writer.send_bytes(encode_request("EXEC"))
        reply, counts, times = executor.submit(writer.read_reply), set(), [time.monotonic()]
        while not reply.done():
            counts.add(primary.execute("EXISTS", "d:0", f"d:{document_count - 1}"))
            times.append(time.monotonic())
    assert counts <= {0, 2}
    assert max(np.diff(times)) < (times[-1] - times[0]) / 2
    assert primary.execute("FT.SEARCH", "i", "all", "LIMIT", 0, 0) == [document_count]
