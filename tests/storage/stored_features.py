"""The content of `features-version-4.zip`, which uses the features that format version 4 has added.

Usage: PYTHONPATH=tests .venv/bin/python tests/storage/stored_features.py

The committed archive is never rewritten, so its content must not change here.
"""

import json
import shutil
import tempfile
from pathlib import Path
from typing import Any

from stored_directory import DIMENSION, EXPIRY_UNIX_S, Document, generate_vector, list_commands

from harness import Cluster, Node, encode_vector, wait_until
from harness.search import execute_commands, get_vector_info, wait_for_background_work

ARCHIVE_PATH = Path(__file__).parent / "features-version-4.zip"
# The catalog holds a calibration only for an index that is too large for exact searches.
CHECKPOINT_KEY_COUNT = 4200
TAIL_KEY_COUNT = 20
CREATE_INDEX = (
    "FT.CREATE i PREFIX 1 d: LANGUAGE english STOPWORDS 1 for SCHEMA title TEXT WEIGHT 2 "
    "place GEO price NUMERIC SORTABLE color TAG INDEXEMPTY "
    f"v VECTOR HNSW 8 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2 COMPRESSION SQ8 "
    "w VECTOR FLAT 6 TYPE FLOAT64 DIM 2 DISTANCE_METRIC IP"
)
# The archive holds the replies of the release that wrote it.
RECORDED_COMMANDS = (
    "FT.SEARCH i runs|boots WITHSCORES NOCONTENT LIMIT 0 30",
    "FT.SEARCH i @brand:{brand3} NOCONTENT SORTBY price DESC LIMIT 0 1",
    "FT.SEARCH i * NOCONTENT GEOFILTER place 10 50 40 km LIMIT 0 0",
    "FT.AGGREGATE i * GROUPBY 1 @brand REDUCE SUM 1 @stock AS total SORTBY 2 @brand ASC",
)


def generate_product(number: int) -> Document:
    words = ["running shoes", "boots for running", "wool hat", "red boots boots"]
    return {
        b"title": f"{words[number % 4]} model{number % 13}".encode(),
        b"place": f"{10 + number % 50 / 10},50".encode(),
        b"price": b"%d" % number,
        b"color": [b"red", b""][number % 2],
        b"v": encode_vector(generate_vector(number)),
        b"w": generate_vector(number)[:2].astype("<f8").tobytes(),
        b"brand": b"brand%d" % (number % 5),
        b"stock": b"%d" % (number % 7),
        # Payload of several slot sizes.
        b"description": b"text %d " % number * (20 + number % 3 * 30),
    }


def list_checkpoint_commands() -> list[tuple[object, ...]]:
    numbers = range(CHECKPOINT_KEY_COUNT)
    return [
        *list_commands([(f"d:{number}", generate_product(number)) for number in numbers]),
        ("WITHVERSION", 10, "HSET", "d:1", "price", 5001),
        ("WITHVERSION", 10, "DEL", "d:2"),
        ("EXPIREAT", "d:3", EXPIRY_UNIX_S),
        ("FT.ALTER", "i", "SCHEMA", "ADD", "brand", "TAG"),
    ]


def list_tail_commands() -> list[tuple[object, ...]]:
    """Returns inserts, patches, deletes and a change of the schema that only the log holds."""
    numbers = range(CHECKPOINT_KEY_COUNT, CHECKPOINT_KEY_COUNT + TAIL_KEY_COUNT)
    return [
        *list_commands([(f"d:{number}", generate_product(number)) for number in numbers]),
        *(("HSET", f"d:{number}", "price", 6000 + number) for number in range(10, 20)),
        *(("HSET", f"d:{number}", "description", b"new " * 100) for number in range(20, 30)),
        *(("HDEL", f"d:{number}", "place") for number in range(30, 40)),
        ("WITHVERSION", 10, "DEL", "d:4"),
        ("FT.ALTER", "i", "SCHEMA", "ADD", "stock", "NUMERIC"),
    ]


def compute_documents() -> dict[str, Document]:
    documents: dict[str, Document] = {}
    commands: list[Any] = list_checkpoint_commands() + list_tail_commands()
    for command in commands:
        name, key, *arguments = command[2:] if command[0] == "WITHVERSION" else command
        parts = [part if isinstance(part, bytes) else str(part).encode() for part in arguments]
        if name == "HSET":
            documents.setdefault(key, {}).update(zip(parts[::2], parts[1::2], strict=True))
        elif name == "HDEL":
            del documents[key][parts[0]]
        elif name == "DEL":
            del documents[key]
    return documents


def record_replies(node: Node) -> dict[str, Any]:
    replies = {command: node.execute(*command.split()) for command in RECORDED_COMMANDS}
    return dict(json.loads(json.dumps(replies, default=bytes.decode)))


def run_commands(node: Node, commands: list[tuple[object, ...]]) -> None:
    def is_indexed() -> bool:
        info = node.execute("FT.INFO", "i")
        return int(info[info.index(b"indexing") + 1]) == 0

    execute_commands(node, commands)
    wait_until(is_indexed, "the end of the backfill")
    wait_for_background_work(node)


def write_archive(cluster: Cluster) -> None:
    # The tombstones last until 2^32 s after the archive was written.
    flags = {"version_retention_seconds": 2**32 - 1}
    source = cluster.start_primary(**flags)
    source.execute(*CREATE_INDEX.split())
    run_commands(source, list_checkpoint_commands())
    wait_until(lambda: get_vector_info(source)["uses_fine_codes"], "a calibration")

    # A backup's log starts at its checkpoint, so a reader cannot fall back to replaying the log.
    source.execute("BACKUP", "base")
    primary = cluster.create_node(**flags)
    shutil.copytree(source.data_directory / "backups" / "base", primary.data_directory)
    cluster.wait_for_primary([primary.start()])
    run_commands(primary, list_tail_commands())
    expected = {"digest": primary.get_digest()[1].decode(), "replies": record_replies(primary)}
    primary.kill()
    manifest = (primary.data_directory / "checkpoint" / "manifest").read_bytes()
    assert b"stock" not in manifest, "the checkpoint must not include the log tail"

    directory = cluster.directory / "archive"
    directory.mkdir()
    (directory / "expected.json").write_text(json.dumps(expected))
    primary.data_directory.rename(directory / "data")
    shutil.make_archive(str(ARCHIVE_PATH.with_suffix("")), "zip", directory)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            write_archive(cluster)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
