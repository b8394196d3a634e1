"""Syncs from a donor in whose memory a bit has flipped."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from harness import Cluster, Node, encode_vector, wait_for_convergence, wait_until

KEY_COUNT = 2000
DIMENSION = 128
HUGE_PAGE_BYTES = 2 << 20
VECTORS = [
    encode_vector(row) for row in np.random.default_rng(1).standard_normal((KEY_COUNT, DIMENSION))
]


def write_documents(primary: Node) -> None:
    schema = f"v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    primary.execute(*f"FT.CREATE i ON HASH PREFIX 1 d: SCHEMA {schema}".split())
    pipeline = primary.connect().pipeline(transaction=False)
    for key, vector in enumerate(VECTORS):
        pipeline.hset(f"d:{key}", "v", vector)
    pipeline.execute()


def list_vector_arrays(process_directory: Path) -> Iterator[int]:
    """Yields each multiple of the huge page size at which all vectors precede an empty slot."""
    vector_bytes = len(VECTORS[0])
    with (process_directory / "mem").open("rb", buffering=0) as memory:
        for line in (process_directory / "maps").read_text().splitlines():
            fields = line.split()
            start, end = (int(address, 16) for address in fields[0].split("-"))
            if fields[1] != "rw-p" or len(fields) > 5:
                continue
            for address in range(start + -start % HUGE_PAGE_BYTES, end, HUGE_PAGE_BYTES):
                # The mapping may have been removed since it was listed.
                with suppress(OSError):
                    memory.seek(address)
                    if memory.read(vector_bytes) not in VECTORS:
                        continue
                    memory.seek(address)
                    vectors = {memory.read(vector_bytes) for _ in VECTORS}
                    if vectors == set(VECTORS) and not any(memory.read(vector_bytes)):
                        yield address


def overwrite_vector_bits(node: Node) -> None:
    """Flips one bit in every hundredth slot of the vector table, and so in each of its chunks."""
    assert node.process is not None
    process_directory = Path(f"/proc/{node.process.pid}")
    for array_address in list(list_vector_arrays(process_directory)):
        with (process_directory / "mem").open("r+b", buffering=0) as memory:
            for slot in range(1, KEY_COUNT, 100):
                address = array_address + slot * len(VECTORS[0]) + 100
                old_byte = os.pread(memory.fileno(), 1, address)[0]
                os.pwrite(memory.fileno(), bytes([old_byte ^ 1]), address)


def flip_vector_bits(node: Node) -> None:
    overwrite_vector_bits(node)
    assert read_vectors(node) != VECTORS


def read_vectors(node: Node) -> list[bytes]:
    pipeline = node.connect().pipeline(transaction=False)
    for key in range(KEY_COUNT):
        pipeline.hget(f"d:{key}", "v")
    return list(pipeline.execute())


@pytest.mark.parametrize("damaged_role", ["follower", "primary"])
def test_replace_the_data_of_a_damaged_donor(cluster: Cluster, damaged_role: str) -> None:
    voters = cluster.start_voters()
    primary = cluster.wait_for_primary(voters)
    write_documents(primary)
    wait_for_convergence(voters)
    followers = [voter for voter in voters if voter != primary]
    # The other follower is the origin, which may send nothing but documents and labels.
    damaged_node = (
        primary if damaged_role == "primary" else max(followers, key=lambda node: node.address)
    )
    flip_vector_bits(damaged_node)
    replicas: list[Node] = []
    # A sync stripes its chunks over the voters, and a short one may take none from that node.
    while "memory is damaged" not in damaged_node.read_log():
        assert len(replicas) < 20
        replicas.append(cluster.start_replica(*voters).wait_until_serving())
        # A read installs the vectors that it returns, so every other replica syncs undisturbed.
        if len(replicas) % 2 == 1:
            assert read_vectors(replicas[-1]) == VECTORS
        replicas[-1].wait_for_all_vectors()
        assert read_vectors(replicas[-1]) == VECTORS
        replicas[-1].kill()
    wait_until(lambda: "fetching a snapshot" in damaged_node.read_log(), "a resync")
    assert read_vectors(damaged_node.wait_until_serving()) == VECTORS
    assert sum("memory is damaged" in voter.read_log() for voter in voters) == 1


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_reload_the_only_copy_from_its_files(cluster: Cluster, has_checkpoint: bool) -> None:
    primary = cluster.start_primary()
    write_documents(primary)
    if has_checkpoint:
        primary.execute("SAVE")
    flip_vector_bits(primary)
    replica = cluster.start_replica(primary)
    wait_until(lambda: "the local data is unusable" in primary.read_log(), "the primary's report")
    assert "memory is damaged" in primary.read_log()
    assert wait_until(lambda: read_vectors(replica.wait_for_all_vectors()), "a read") == VECTORS
    assert read_vectors(primary) == VECTORS
    cluster.wait_for_primary().execute("HSET", "key", "field", "value")
    assert primary.restart().wait_until_serving().execute("DBSIZE") == KEY_COUNT + 1


@pytest.mark.xfail(
    reason="a read does not check the bytes in memory", strict=True, raises=AssertionError
)
def test_serve_no_vector_with_a_flipped_bit(primary: Node) -> None:
    write_documents(primary)
    overwrite_vector_bits(primary)
    assert wait_until(lambda: read_vectors(primary), "a read") == VECTORS
