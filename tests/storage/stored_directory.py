"""The content of the zipped data directories in `directories/`, and the program that writes one.

Usage: PYTHONPATH=tests .venv/bin/python tests/storage/stored_directory.py NAME

Committed directories are never rewritten, so their content must not change here. A release with a
new format version adds a directory.
"""

import hashlib
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np
import numpy.typing as npt

from harness import Cluster, encode_vector
from harness.search import execute_commands, wait_for_background_work

DIRECTORIES_PATH = Path(__file__).parent / "directories"
# With 1,024 vectors of at least 128 bytes, a graph stores a trained quantizer.
DIMENSION = 32
INTRINSIC_DIMENSION = 8
CHECKPOINT_KEY_COUNT = 1080
TAIL_KEY_COUNT = 20
EXPIRING_KEY = "d:3"
EXPIRY_UNIX_S = 4_102_444_800

Document = dict[bytes, bytes]
# A key with its new document, or with None for a delete.
Change = tuple[str, Document | None]


def generate_vector(seed: int) -> npt.NDArray[np.float32]:
    """Uses a hash function, because NumPy's random streams may change between its releases."""
    seed_hash = hashlib.shake_128(str(seed).encode()).digest(INTRINSIC_DIMENSION)
    return np.resize(np.frombuffer(seed_hash, np.int8), DIMENSION).astype(np.float32)


def generate_document(seed: int) -> Document:
    tag = [b"red", b"green", b"blue"][seed % 3]
    return {b"v": encode_vector(generate_vector(seed)), b"t": tag, b"n": b"%d" % (seed % 100)}


def list_checkpoint_changes() -> list[Change]:
    numbers = range(CHECKPOINT_KEY_COUNT)
    return [
        *((f"d:{number}", generate_document(number)) for number in numbers),
        *((f"d:{number}", None) for number in numbers[::100]),
        ("unindexed", {b"field": b"\x00\xff"}),
    ]


def list_tail_changes() -> list[Change]:
    """Returns inserts, overwrites and deletes that only the log holds."""
    numbers = range(CHECKPOINT_KEY_COUNT + TAIL_KEY_COUNT)
    return [
        *((f"d:{number}", generate_document(number)) for number in numbers[CHECKPOINT_KEY_COUNT:]),
        *((f"d:{number}", generate_document(number + 5000)) for number in numbers[1::100]),
        *((f"d:{number}", None) for number in numbers[2::100]),
    ]


def list_commands(changes: list[Change]) -> list[tuple[object, ...]]:
    return [
        ("HSET", key, *(part for pair in document.items() for part in pair))
        if document
        else ("DEL", key)
        for key, document in changes
    ]


def write_directory(cluster: Cluster, name: str) -> None:
    """Writes `<name>.zip`, which holds the directory `data` and its `DEBUG DIGEST` in `digest`."""
    source = cluster.start_primary(shards=4)
    schema = f"t TAG n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    source.execute("FT.CREATE", "i", "PREFIX", 1, "d:", "SCHEMA", *schema.split())
    source.execute("FT.ALIASADD", "checkpoint_alias", "i")
    execute_commands(source, list_commands(list_checkpoint_changes()))
    source.execute("EXPIREAT", EXPIRING_KEY, EXPIRY_UNIX_S)

    # A backup's log starts at its checkpoint, so a reader cannot fall back to replaying the log.
    source.execute("BACKUP", "base")
    primary = cluster.create_node(shards=4, log_retention=0)
    shutil.copytree(source.data_directory / "backups" / "base", primary.data_directory)
    cluster.wait_for_primary([primary.start()])
    primary.execute("FT.ALIASADD", "tail_alias", "i")
    execute_commands(primary, list_commands(list_tail_changes()))
    wait_for_background_work(primary)
    _, digest = primary.get_digest()
    primary.kill()
    manifest = (primary.data_directory / "checkpoint" / "manifest").read_bytes()
    assert b"tail_alias" not in manifest, "the checkpoint must not include the log tail"

    (cluster.directory / "archive").mkdir()
    (cluster.directory / "archive" / "digest").write_bytes(digest)
    primary.data_directory.rename(cluster.directory / "archive" / "data")
    shutil.make_archive(str(DIRECTORIES_PATH / name), "zip", cluster.directory / "archive")


def main() -> None:
    [name] = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            write_directory(cluster, name)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
