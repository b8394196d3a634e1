"""A seeded mix of the commands that take the most memory and disk, for nodes at their limits."""

import collections
import random
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import redis

from harness import Node, encode_vector

MIB = 1 << 20
DIMENSION = 384
PIPELINE_LENGTH = 500
Command = tuple[Any, ...]


class LimitLoad:
    """Each action returns commands, any of which may be refused.

    With a `divisor` of 1, the sizes suit the default limits of a node with 1 GiB.
    """

    def __init__(self, seed: int, divisor: int = 1) -> None:
        self.divisor = divisor
        self.tenant_count = 96 // divisor
        self.random = random.Random(seed)
        generator = np.random.default_rng(seed)
        vectors = generator.normal(size=(2000, 12)) @ generator.normal(size=(12, DIMENSION))
        self.vectors = [encode_vector(vector) for vector in vectors]
        self.key_groups: list[list[str]] = []
        self.next_number = 0
        self.was_refused = False
        self.reply_counts: collections.Counter[str] = collections.Counter()
        self.weights: dict[Callable[[], Iterable[Command]], int] = {
            self.create_indexes: 3,
            self.write_vectors: 12,
            self.write_texts: 6,
            self.write_large_documents: 4,
            self.write_long_keys: 2,
            self.write_small_documents: 3,
            self.create_second_index: 2,
            self.drop_indexes: 2,
            self.expire_keys: 2,
            self.delete_keys: 2,
            self.delete_fields: 1,
        }

    def create_keys(self, prefixes: Iterable[str], suffix: str = "") -> list[str]:
        keys = [f"{prefix}:{self.next_number + i}{suffix}" for i, prefix in enumerate(prefixes)]
        self.next_number += len(keys)
        self.key_groups.append(keys)
        return keys

    def choose_keys(self) -> list[str]:
        return self.random.choice(self.key_groups or [["absent"]])

    def format_words(self, word_count: int) -> str:
        """The words are either all new, or from a small vocabulary."""
        if self.random.random() < 0.5:
            return self.random.randbytes(4 * word_count).hex(" ", 4)
        return self.random.randbytes(2 * word_count).hex(" ", 2)

    def build_create_command(self, name: str, prefix: str) -> Command:
        algorithm = self.random.choice(["FLAT", "FLAT", "HNSW"])
        vector = f"v VECTOR {algorithm} 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
        schema = f"{vector} body TEXT n NUMERIC SORTABLE"
        return ("FT.CREATE", name, "PREFIX", 1, prefix, "SCHEMA", *schema.split())

    def create_indexes(self) -> Iterable[Command]:
        names = ["text", *(f"tenant{number}" for number in range(self.tenant_count))]
        return [self.build_create_command(name, f"{name}:") for name in names]

    def create_second_index(self) -> Iterable[Command]:
        prefix = self.random.choice(["text:", "tenant1", "tenant", "small:"])
        return [self.build_create_command(f"second{self.random.randrange(3)}", prefix)]

    def drop_indexes(self) -> Iterable[Command]:
        tenants = (f"tenant{self.random.randrange(self.tenant_count)}" for _ in range(8))
        for name in ["second0", "second1", "second2", "text", *tenants]:
            if self.random.random() < 0.4:
                yield ("FT.DROPINDEX", name, *["DD"] * (self.random.random() < 0.3))

    def write_vectors(self) -> Iterable[Command]:
        tenant_count = self.random.choice([2, self.tenant_count])
        keys = self.create_keys(
            f"tenant{number % tenant_count}" for number in range(12_000 // self.divisor)
        )
        for number, key in enumerate(keys):
            yield ("HSET", key, "v", self.random.choice(self.vectors), "n", number)

    def write_texts(self) -> Iterable[Command]:
        for number, key in enumerate(self.create_keys(["text"] * (4000 // self.divisor))):
            vector = ("v", self.random.choice(self.vectors)) * (number % 2)
            yield ("HSET", key, "body", self.format_words(100), "n", number, *vector)

    def write_large_documents(self) -> Iterable[Command]:
        byte_count = self.random.choice([1, 4, 16, 40, 60]) * MIB // self.divisor
        prefix = self.random.choice(["text", "large"])
        for key in self.create_keys([prefix] * max(1, 32 * MIB // self.divisor // byte_count)):
            yield ("HSET", key, "body", self.format_words(byte_count // 9), "n", 1)

    def write_long_keys(self) -> Iterable[Command]:
        key_bytes = self.random.choice([9000, MIB])
        keys = self.create_keys(["long"] * (24 * MIB // self.divisor // key_bytes), "k" * key_bytes)
        self.key_groups.pop()
        delay_ms = self.random.randrange(100, 10_000)
        for key in keys:
            yield from [("HSET", key, "n", 1), ("PEXPIRE", key, delay_ms)]

    def write_small_documents(self) -> Iterable[Command]:
        for number, key in enumerate(self.create_keys(["small"] * (20_000 // self.divisor))):
            yield ("HSET", key, "n", number, "pad", "x" * self.random.randrange(2000))

    def expire_keys(self) -> Iterable[Command]:
        delay_ms = self.random.randrange(100, 10_000)
        commands: list[Command] = [("PEXPIRE", key, delay_ms) for key in self.choose_keys()]
        return commands if self.random.random() < 0.5 else [("MULTI",), *commands, ("EXEC",)]

    def delete_keys(self) -> Iterable[Command]:
        return [("DEL", *self.choose_keys()[:: self.random.choice([1, 2])])]

    def delete_key_groups(self) -> Iterable[Command]:
        for _ in range(min(2, len(self.key_groups))):
            yield ("DEL", *self.key_groups.pop(self.random.randrange(len(self.key_groups))))

    def delete_fields(self) -> Iterable[Command]:
        field = self.random.choice(["n", "v", "body"])
        return [("HDEL", key, field) for key in self.choose_keys()]

    def read_deep_pages(self) -> Iterable[Command]:
        for name in ("text", "tenant0", "second0"):
            yield ("FT.SEARCH", name, "*", "SORTBY", "n", "LIMIT", 990_000, 10_000)
            yield ("FT.SEARCH", name, "*", "SORTBY", "body", "LIMIT", 0, 10_000, "RETURN", 1, "v")

    def read_large_results(self) -> Iterable[Command]:
        name = self.random.choice(["text", "tenant0", "tenant1", "second0", "second1"])
        count = self.random.choice([10, 10_000, 1_000_000])
        parameters = ("PARAMS", 2, "q", self.random.choice(self.vectors), "DIALECT", 2)
        words = "|".join(self.format_words(200).split())
        searches: list[Command] = [
            (f"*=>[KNN {count} @v $q]", "LIMIT", 0, count, *parameters),
            (f"@n:[100 inf]=>[KNN {count} @v $q]", "NOCONTENT", "LIMIT", 0, count, *parameters),
            ("@v:[VECTOR_RANGE 1e9 $q]", "RETURN", 1, "n", "LIMIT", 0, count, *parameters),
            (f"@body:({words})", "WITHSCORES", "LIMIT", 0, count),
        ]
        aggregations = [
            "GROUPBY 1 @n REDUCE TOLIST 1 @body",
            "LOAD 1 @__key GROUPBY 1 @__key REDUCE QUANTILE 2 @n 0.5",
            f"LOAD * SORTBY 2 @n DESC MAX {count}",
        ]
        commands = [("FT.SEARCH", name, *search) for search in searches]
        commands += [("FT.AGGREGATE", name, "*", *steps.split()) for steps in aggregations]
        commands += [("KEYS", "*"), *(("HGETALL", key) for key in self.choose_keys()[:2])]
        return self.random.sample(commands, 2)

    def has_met_limit(self) -> bool:
        return any(kind.startswith("OutOfMemoryError") for kind in self.reply_counts)

    def choose_action(self) -> Callable[[], Iterable[Command]]:
        """Fills the nodes fast, and mostly makes room after a refusal, for further large writes."""
        if self.random.random() < 0.7 and self.was_refused:
            return self.delete_key_groups
        if self.random.random() < 0.5 and not self.has_met_limit():
            return self.random.choice([self.write_small_documents, self.write_large_documents])
        return self.random.choices(list(self.weights), list(self.weights.values()))[0]

    def send_commands(self, node: Node, commands: Iterable[Command]) -> None:
        """Counts the kinds of reply. A lost connection ends the action."""
        pending, self.was_refused = list(commands), False
        with node.connect(socket_timeout=120) as client:
            client.response_callbacks.clear()
            connection = client.connection_pool.get_connection()
            try:
                for start in range(0, len(pending), PIPELINE_LENGTH):
                    group = pending[start : start + PIPELINE_LENGTH]
                    connection.send_packed_command(connection.pack_commands(group))
                    for _ in group:
                        kind = read_reply_kind(connection)
                        self.reply_counts[kind] += 1
                        self.was_refused |= kind.startswith("OutOfMemoryError")
            except redis.ConnectionError as error:
                self.reply_counts[type(error).__name__] += 1


def read_reply_kind(connection: Any) -> str:
    try:
        reply = connection.read_response()
    except redis.ResponseError as error:
        reply = [error]
    error_reply = reply[0] if isinstance(reply, list) and reply else None
    if not isinstance(error_reply, redis.ResponseError):
        return "ok"
    return " ".join([type(error_reply).__name__, *str(error_reply).split()[:3]])
