"""Bulk writes and deletes of large vectors, for tests that fill a node's memory or disk."""

import random
import struct

import redis

from harness import Node

DIMENSION = 768
PIPELINE_LENGTH = 500


def create_index(node: Node, name: str, algorithm: str = "FLAT") -> None:
    """The index covers the keys that start with `name` and a colon."""
    field = f"v VECTOR {algorithm} 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC COSINE"
    node.execute("FT.CREATE", name, "PREFIX", 1, f"{name}:", "SCHEMA", *field.split())


def write_vectors(node: Node, prefix: str, max_count: int) -> list[str]:
    """Writes new keys until a pipeline gets OOM, and returns those that were accepted."""
    generator = random.Random(1)
    keys: list[str] = []
    client = node.connect()
    for start in range(0, max_count, PIPELINE_LENGTH):
        pipeline = client.pipeline(transaction=False)
        numbers = range(start, min(start + PIPELINE_LENGTH, max_count))
        for number in numbers:
            pattern = struct.pack("<8f", *(generator.gauss() for _ in range(8)))
            pipeline.hset(f"{prefix}:{number}", "v", pattern * (DIMENSION // 8))
        for number, reply in zip(numbers, pipeline.execute(raise_on_error=False), strict=True):
            assert reply == 1 or isinstance(reply, redis.OutOfMemoryError), reply
            keys += [f"{prefix}:{number}"] * (reply == 1)
        if len(keys) < numbers.stop:
            break
    return keys


def delete_keys(node: Node, keys: list[str]) -> None:
    for start in range(0, len(keys), PIPELINE_LENGTH):
        node.execute("DEL", *keys[start : start + PIPELINE_LENGTH])
