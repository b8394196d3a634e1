"""Random filters, options and groups get the answers of a model, whatever the shard count."""

import random
from collections import defaultdict
from fractions import Fraction

import pytest

from harness import encode_vector, wait_for_convergence
from harness.search import execute_commands

SCHEMA = (
    "tags TAG n NUMERIC title TEXT NOSTEM v VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"
)
TAGS = ["new", "new york", "newark", "red"]
WORDS = ["shoe", "shop", "red", "hat", "the"]
KEYS = [f"d:{number}" for number in range(300)]
# Each number is a multiple of 1 / SCALE, so a reply has SCALE times a sum as an integer, in full.
SCALE = 1024


def generate_document(generator):
    fields = {
        "tags": ",".join(generator.sample(TAGS, generator.randint(1, 2))),
        "n": generator.randint(-9 * SCALE, 8 * SCALE) / SCALE,
        "title": " ".join(generator.choices(WORDS, k=generator.randint(1, 5))),
        "v": encode_vector([generator.random()]),
    }
    return {name: value for name, value in fields.items() if generator.random() < 0.85}


def generate_filter(generator, depth):
    """Returns a query and its predicate, which is `None` if the query has only stop words."""
    tag, bound = generator.choice(TAGS), generator.randint(-9, 9)
    word, phrase = generator.choice(WORDS[:-1]), " ".join(generator.choices(WORDS, k=2))
    part = tag[: generator.randint(2, 4)]
    escaped_tag, escaped_part = (text.replace(" ", "\\ ") for text in (tag, part))

    def list_tags(fields):
        return fields.get("tags", "").split(",")

    def get_title(fields):
        return f" {fields.get('title', '')} "

    if depth == 0 or generator.random() < 0.3:
        return generator.choice(
            [
                (f"@tags:{{{escaped_tag}}}", lambda own: tag in list_tags(own)),
                (
                    f"@tags:{{{escaped_part}*}}",
                    lambda own: any(text.startswith(part) for text in list_tags(own)),
                ),
                (f"@n:[({bound} inf]", lambda own: own.get("n", bound) > bound),
                ("ismissing(@n)", lambda own: "n" not in own),
                (word, lambda own: f" {word} " in get_title(own)),
                (f"{word[:2]}*", lambda own: f" {word[:2]}" in get_title(own)),
                (f'"{phrase}"', lambda own: f" {phrase} " in get_title(own)),
                ("the", None),
            ]
        )
    operands = [generate_filter(generator, depth - 1) for _ in range(generator.randint(1, 3))]
    predicates = [predicate for _, predicate in operands if predicate]
    separator, combine = generator.choice([(" ", all), ("|", any)])
    is_negated = generator.random() < 0.3

    def is_match(fields):
        return combine(predicate(fields) for predicate in predicates) != is_negated

    text = separator.join(query for query, _ in operands)
    return f"({'-' * is_negated}({text}))", is_match if predicates else None


def generate_search(generator, documents):
    """Returns a query with its options, and the matching documents."""
    query, predicate = generate_filter(generator, 2)
    matches = {key: own for key, own in documents.items() if predicate and predicate(own)}
    arguments = [query, "DIALECT", 2]
    if generator.random() < 0.3:
        arguments += ["FILTER", "n", -5, 3]
        matches = {key: own for key, own in matches.items() if -5 <= own.get("n", 9) <= 3}
    if generator.random() < 0.2:
        keys = generator.sample(KEYS, 100)
        arguments += ["INKEYS", len(keys), *keys]
        matches = {key: own for key, own in matches.items() if key in keys}
    return arguments, matches


def check_groups(node, query, matches):
    numbers = defaultdict(list)
    for fields in matches.values():
        if "n" in fields:
            numbers[fields.get("tags")].append(Fraction(fields["n"]))
    steps = (
        "FILTER exists(@n) GROUPBY 1 @tags REDUCE COUNT 0 AS count REDUCE SUM 1 @n AS sum "
        f"APPLY floor(@sum*{SCALE}) AS floor APPLY ceil(@sum*{SCALE}) AS ceiling"
    )
    rows = node.execute("FT.AGGREGATE", "i", query, "DIALECT", 2, *steps.split())[1:]
    groups = {row[1] and row[1].decode(): [int(row[index]) for index in (3, 7, 9)] for row in rows}
    assert groups == {tags: [len(own), *[SCALE * sum(own)] * 2] for tags, own in numbers.items()}, (
        query
    )


@pytest.mark.parametrize("seed", [1, 2])
def test_answer_random_queries_like_a_model(cluster, primary, seed):
    generator, documents = random.Random(seed), {}
    primary.execute("FT.CREATE", "i", "SCHEMA", *SCHEMA.split())
    nodes = [primary, cluster.start_replica(primary, shards=13)]
    match_counts = []
    for _ in range(4):
        changes = {key: generate_document(generator) for key in generator.sample(KEYS, 150)}
        writes = [("HSET", key, *sum(own.items(), ())) for key, own in changes.items() if own]
        execute_commands(primary, [("DEL", *changes), *writes])
        documents = {key: own for key, own in (documents | changes).items() if own}
        wait_for_convergence(nodes)
        for _ in range(100):
            arguments, matches = generate_search(generator, documents)
            command = ("FT.SEARCH", "i", *arguments, "NOCONTENT", "LIMIT", 0, len(KEYS))
            (total, *keys), replica_reply = (node.execute(*command) for node in nodes)
            assert (total, sorted(map(bytes.decode, keys))) == (len(matches), sorted(matches)), (
                command
            )
            assert replica_reply == [total, *keys], command
            if len(arguments) == 3:
                check_groups(generator.choice(nodes), arguments[0], matches)
            match_counts.append(total)
        tags = {tag for own in documents.values() for tag in own.get("tags", "red").split(",")}
        assert nodes[1].execute("FT.TAGVALS", "i", "tags") == sorted(map(str.encode, tags))
    assert sum(0 < count < len(KEYS) // 2 for count in match_counts) > len(match_counts) // 3
