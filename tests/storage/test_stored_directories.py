"""This release reads the committed data directories of every format version."""

import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from stored_directory import (
    DIRECTORIES_PATH,
    EXPIRING_KEY,
    EXPIRY_UNIX_S,
    Document,
    generate_document,
    generate_vector,
    list_checkpoint_changes,
    list_commands,
    list_tail_changes,
)
from stored_keys import find_file, overwrite_bytes

from harness import Cluster, Node, wait_for_convergence
from harness.search import execute_commands, search_knn

ARCHIVE_PATHS = sorted(DIRECTORIES_PATH.iterdir())
QUERY_SEEDS = range(10_000, 10_020)
NEW_DOCUMENT_SEEDS = range(20_000, 24_000)
NEIGHBOR_COUNT = 10


def check_documents(node: Node, documents: dict[str, Document]) -> None:
    assert sorted(key.decode() for key in node.execute("KEYS", "*")) == sorted(documents)
    replies = execute_commands(node, (("HGETALL", key) for key in documents))
    assert replies == list(documents.values())
    assert node.execute("TTL", EXPIRING_KEY) == pytest.approx(EXPIRY_UNIX_S - time.time(), abs=600)


def check_searches(
    node: Node, documents: dict[str, Document], knn_options: str = "", min_recall: float = 1
) -> None:
    indexed_documents = {key: fields for key, fields in documents.items() if key.startswith("d:")}
    filtered_documents = {
        key: fields
        for key, fields in indexed_documents.items()
        if fields[b"t"] == b"red" and 20 <= int(fields[b"n"]) <= 69
    }
    for expression, matches in [
        ("*", indexed_documents),
        ("(@t:{red} @n:[20 69])", filtered_documents),
    ]:
        for name in ("i", "checkpoint_alias", "tail_alias"):
            assert node.execute("FT.SEARCH", name, expression, "LIMIT", 0, 0) == [len(matches)]
        found_count = 0
        for query in map(generate_vector, QUERY_SEEDS):
            # The components are small integers, so every distance is exact in FLOAT32.
            distances = {
                key: float(((np.frombuffer(fields[b"v"], "<f4") - query) ** 2).sum())
                for key, fields in matches.items()
            }
            answer = search_knn(node, NEIGHBOR_COUNT, query, expression, knn_options)
            assert answer.get_distances() == [distances[key] for key in answer.keys]
            max_distance = sorted(distances.values())[NEIGHBOR_COUNT - 1]
            found_count += sum(distances[key] <= max_distance for key in set(answer.keys))
        assert found_count >= min_recall * NEIGHBOR_COUNT * len(QUERY_SEEDS)


@pytest.mark.parametrize(("vector_storage", "shard_count"), [("memory", 7), ("disk", 1)])
@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.stem)
def test_open_a_stored_directory_with_another_shard_count(
    cluster: Cluster, archive_path: Path, tmp_path: Path, vector_storage: str, shard_count: int
) -> None:
    changes = dict(list_checkpoint_changes() + list_tail_changes())
    documents = {key: document for key, document in changes.items() if document}
    primary = cluster.create_node(shards=shard_count, vector_storage=vector_storage)
    shutil.unpack_archive(archive_path, tmp_path)
    (tmp_path / "data").rename(primary.data_directory)
    cluster.wait_for_primary([primary.start()])

    info = primary.get_info()
    assert (info["last_sync_mode"], info["rebuild_count"]) == ("resume", "0")
    # A stored digest may have only the first 48 digits.
    expected_digest = (tmp_path / "digest").read_bytes()
    assert primary.get_digest()[1][: max(48, len(expected_digest))] == expected_digest
    check_documents(primary, documents)
    check_searches(primary, documents)
    index_info = primary.execute("FT.INFO", "i")
    analyzer_version = index_info[index_info.index(b"analyzer_version") + 1]
    assert analyzer_version == {"version-4": 2, "version-5": 3}.get(archive_path.stem, 1)

    # The stored index is small enough for exact searches. A larger one is searched on its links.
    new_documents = {f"d:{seed}": generate_document(seed) for seed in NEW_DOCUMENT_SEEDS}
    execute_commands(primary, list_commands(list(new_documents.items())))
    documents |= new_documents
    primary.execute("SAVE")
    cluster.wait_for_primary([primary.restart()])
    replica = cluster.start_replica(primary, shards=3)
    wait_for_convergence([primary, replica])
    check_documents(replica, documents)
    check_searches(replica, documents, "EF_RUNTIME 64", min_recall=0.95)


def test_rebuild_the_graph_of_a_stored_directory_with_damaged_labels(
    cluster: Cluster, tmp_path: Path
) -> None:
    changes = dict(list_checkpoint_changes() + list_tail_changes())
    documents = {key: document for key, document in changes.items() if document}
    primary = cluster.create_node()
    shutil.unpack_archive(DIRECTORIES_PATH / "version-3.zip", tmp_path)
    (tmp_path / "data").rename(primary.data_directory)
    overwrite_bytes(find_file(primary, "checkpoint/*.labels"), 0, 1024)
    cluster.wait_for_primary([primary.start()])
    assert primary.get_info()["rebuild_count"] == "1"
    check_documents(primary, documents)
    check_searches(primary, documents)


@pytest.mark.parametrize("is_backup", [False, True])
@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.stem)
def test_open_a_stored_directory_under_a_cluster_name(
    cluster: Cluster, archive_path: Path, tmp_path: Path, is_backup: bool
) -> None:
    shutil.unpack_archive(archive_path, tmp_path)
    primary = cluster.create_node(cluster_name="shop", data_dir=tmp_path / "data")
    if is_backup:
        for name in ("consensus.state", "lock"):
            (tmp_path / "data" / name).unlink()
        primary.start().wait_for_detail("INIT").execute("INIT")
    else:
        primary.start()

    changes = dict(list_checkpoint_changes() + list_tail_changes())
    documents = {key: document for key, document in changes.items() if document}
    check_documents(cluster.wait_for_primary(), documents)
