"""This release reads a committed data directory that uses each feature of format version 4."""

import json
import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from stored_directory import EXPIRY_UNIX_S, generate_vector
from stored_features import ARCHIVE_PATH, compute_documents, record_replies

from harness import Cluster, Node, wait_for_convergence
from harness.search import execute_commands, get_vector_info, search_knn


def check_content(node: Node, expected_replies: dict[str, object]) -> None:
    documents = compute_documents()
    assert sorted(key.decode() for key in node.execute("KEYS", "*")) == sorted(documents)
    assert execute_commands(node, (("HGETALL", key) for key in documents)) == [*documents.values()]
    assert node.execute("TTL", "d:3") == pytest.approx(EXPIRY_UNIX_S - time.time(), abs=600)
    assert record_replies(node) == expected_replies
    for query, is_match in {
        "@title:run": lambda fields: b"running" in fields[b"title"],
        '@color:{""}': lambda fields: fields[b"color"] == b"",
        "@place:[10 50 1 km]": lambda fields: fields.get(b"place") == b"10.0,50",
        "@price:[5000 +inf]": lambda fields: int(fields[b"price"]) >= 5000,
        "@brand:{brand2}": lambda fields: fields[b"brand"] == b"brand2",
        "@stock:[3 3]": lambda fields: fields[b"stock"] == b"3",
    }.items():
        _, *keys = node.execute("FT.SEARCH", "i", query, "NOCONTENT", "LIMIT", 0, 5000)
        assert keys, query
        assert {key.decode() for key in keys} == {k for k in documents if is_match(documents[k])}

    assert get_vector_info(node)["uses_fine_codes"] == 1
    for number in range(5, 4220, 200):
        answer = search_knn(node, 5, generate_vector(number))
        assert answer.keys[0] == f"d:{number}"
        differences = [generate_vector(int(k[2:])) - generate_vector(number) for k in answer.keys]
        distances = [float(difference @ difference) for difference in differences]
        assert answer.get_distances()[1:] == pytest.approx(distances[1:], rel=0.05)
    query = np.array([1.0, 0.001], "<f8")
    command = ("FT.SEARCH", "i", "*=>[KNN 1 @w $q]", "NOCONTENT", "PARAMS", 2, "q", query.tobytes())
    best_key = max(documents, key=lambda key: np.frombuffer(documents[key][b"w"], "<f8") @ query)
    assert node.execute(*command) == [1, best_key.encode()]


@pytest.mark.parametrize(("vector_storage", "shard_count"), [("memory", 7), ("disk", 1)])
def test_open_the_features_of_version_4(
    cluster: Cluster, tmp_path: Path, vector_storage: str, shard_count: int
) -> None:
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    primary = cluster.create_node(
        data_dir=tmp_path / "data", shards=shard_count, vector_storage=vector_storage
    )
    cluster.wait_for_primary([primary.start()])

    info = primary.get_info()
    assert (info["last_sync_mode"], info["rebuild_count"]) == ("resume", "0")
    assert info["cluster_version"] == "4"
    assert primary.get_digest()[1].decode() == expected["digest"]
    check_content(primary, expected["replies"])
    # A key, and a tombstone each in the checkpoint and in the log.
    for key in ("d:1", "d:2", "d:4"):
        assert primary.execute("WITHVERSION", 9, "HSET", key, "price", 0) is None

    primary.execute("SAVE")
    cluster.wait_for_primary([primary.restart()])
    replica = cluster.start_replica(primary, shards=3)
    wait_for_convergence([primary, replica])
    check_content(replica, expected["replies"])


def test_create_indexes_with_the_former_stems_until_the_upgrade_is_final(
    cluster: Cluster, tmp_path: Path
) -> None:
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path)
    primary = cluster.wait_for_primary([cluster.create_node(data_dir=tmp_path / "data").start()])
    schema = ("PREFIX", 1, "word:", "LANGUAGE", "russian", "SCHEMA", "text", "TEXT")
    primary.execute("FT.CREATE", "former", *schema)
    assert primary.execute("UPGRADE", "FINALIZE") == 5
    primary.execute("FT.CREATE", "current", *schema)
    primary.execute("HSET", "word:1", "text", "чёрная")
    cluster.wait_for_primary([primary.restart()])
    for name, analyzer_version, match_count in [("former", 2, 0), ("current", 3, 1)]:
        info = primary.execute("FT.INFO", name)
        assert info[info.index(b"analyzer_version") + 1] == analyzer_version
        assert primary.execute("FT.SEARCH", name, "чёрный", "NOCONTENT")[0] == match_count
