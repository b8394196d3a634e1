"""An export imports to equal documents, and an incomplete one is refused."""

import gzip
import json

import numpy as np
import pyarrow.parquet as pq
import pytest

from harness import encode_vector, wait_until
from harness.interchange import (
    create_unusual_documents,
    finish_command,
    read_documents,
    run_command,
    start_command,
    write_documents,
)
from harness.router import start_router

VECTOR_FIELD = "VECTOR FLAT 6 DISTANCE_METRIC L2 DIM 4 TYPE"
CREATE_INDEX = f"FT.CREATE i PREFIX 1 p: SCHEMA v {VECTOR_FIELD} FLOAT32 h {VECTOR_FIELD} FLOAT16"


def create_products(count):
    bits = np.random.default_rng(1).integers(0, 0x5F00_0000, (count, 4), dtype="<u4")
    bits[0] = [0x8000_0000, 1, 0x15AE_43FD, 0x15AE_43FE]
    return {
        b"p:%d" % index: (
            {b"v": row.tobytes(), b"h": bytes(8), b"title": b"shoe %d" % index},
            4_000_000_000_000 + index if index % 3 == 0 else -1,
        )
        for index, row in enumerate(bits)
    }


def test_import_an_export_to_equal_documents(cluster, primary, tmp_path):
    documents = create_products(500) | create_unusual_documents()
    # The index does not cover this key, so its field is no vector.
    documents[b"other"] = ({b"v": b"text"}, -1)
    primary.execute(*CREATE_INDEX.split())
    write_documents(primary.connect(), documents)
    assert read_documents(primary.connect()) == documents
    target = cluster.start_primary(shards=3)
    for index, arguments in enumerate(
        [
            "one-part.parquet",
            "a.parquet --part-rows 50",
            "a.jsonl --part-rows 50",
            "a.jsonl.gz --part-rows 50",
            "parquet-parts --part-rows 50",
            "json-parts/ --part-rows 50 --format jsonl",
        ]
    ):
        output = run_command(f"export {arguments} --address {primary.address}", tmp_path)
        assert f"Exported {len(documents)} documents" in output
        target.execute("FLUSHALL")
        if index % 2 == 0:
            target.execute(*CREATE_INDEX.split())
        run_command(f"import {arguments.split()[0]} --address {target.address}", tmp_path)
        assert read_documents(target.connect()) == documents, arguments
    assert list(tmp_path.glob("*.partial")) == []


@pytest.mark.parametrize("name", ["a.parquet", "a.jsonl"])
def test_import_an_export_with_values_that_its_index_refuses(cluster, primary, tmp_path, name):
    schema = "n NUMERIC g GEO v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC COSINE"
    create_index = ("FT.CREATE", "i", "SCHEMA", *schema.split())
    valid = {b"n": b"1", b"g": b"2,3", b"v": encode_vector([1, 2]), b"text": b"x" * 2000}
    changes = [{}, {b"n": b"cheap"}, {b"g": b""}, {b"v": b"short"}, {b"v": bytes(8)}]
    documents = {
        b"%d" % index: (valid | change, 4_000_000_000_000 if index % 2 else -1)
        for index, change in enumerate(changes)
    }
    write_documents(primary.connect(), documents)
    primary.execute(*create_index)
    run_command(f"export {name} --address {primary.address}", tmp_path)
    target = cluster.start_primary()
    replica = cluster.start_replica(target)
    target.execute(*create_index)
    # An indexed hash leaves the index, and keeps its other fields.
    write_documents(target.connect(), {b"1": (valid | {b"own": b"y" * 2000}, -1)})
    documents[b"1"][0][b"own"] = b"y" * 2000
    search = ("FT.SEARCH", "i", "*=>[KNN 9 @v $q]", "PARAMS", 2, "q", valid[b"v"], "NOCONTENT")
    for _ in range(2):
        run_command(f"import {name} --address {target.address}", tmp_path)
        for node in (target, replica.wait_until_serving(target.get_position())):
            assert read_documents(node.connect()) == documents
            assert node.execute(*search) == [1, b"0"]
    target.execute("HSET", "1", "n", 2)
    assert target.execute(*search)[0] == 2

    # A value that its own index accepted is still checked.
    target.execute("FLUSHALL")
    target.execute("FT.CREATE", "i", "SCHEMA", "g", "NUMERIC")
    assert 'field "g"' in run_command(f"import {name} --address {target.address}", tmp_path, 1)


@pytest.mark.xfail(
    reason="the value looks like one for another schema", strict=True, raises=AssertionError
)
def test_import_an_export_of_0_4_0_with_a_value_that_its_index_refuses(primary, tmp_path):
    (tmp_path / "a.jsonl").write_text('{"__key":"a","price":"1"}\n{"__key":"b","price":"cheap"}\n')
    primary.execute("FT.CREATE", "i", "SCHEMA", "price", "NUMERIC")
    run_command(f"import a.jsonl --address {primary.address}", tmp_path)
    assert primary.execute("HGET", "b", "price") == b"cheap"


def test_import_a_parquet_export_beside_two_dimensions_of_one_field(primary, tmp_path):
    primary.execute("HSET", "key", "v", bytes(8))
    for dimension in (2, 3):
        schema = f"v VECTOR FLAT 6 TYPE FLOAT32 DIM {dimension} DISTANCE_METRIC L2"
        primary.execute("FT.CREATE", f"i{dimension}", "SCHEMA", *schema.split())
    run_command(f"export a.parquet --address {primary.address}", tmp_path)
    primary.execute("DEL", "key")
    run_command(f"import a.parquet --address {primary.address}", tmp_path)
    assert primary.execute("HGET", "key", "v") == bytes(8)


def test_write_files_that_other_readers_parse(cluster, primary, tmp_path):
    primary.execute(*CREATE_INDEX.split())
    write_documents(primary.connect(), create_products(100))
    primary.execute("HSET", "p:1", "v", encode_vector([1, 2, 3, 0.5]))
    primary.execute("HSET", "other", "f", "1")
    router = start_router(cluster, primary)
    for name in ["a.parquet", "parts", "a.jsonl"]:
        run_command(
            f"export {name} --prefix p: --part-rows 10 --address {router.address}", tmp_path
        )
        if name == "a.jsonl":
            rows = [json.loads(line) for line in (tmp_path / name).read_text().splitlines()]
        else:
            rows = pq.read_table(tmp_path / name).to_pylist()
        rows_by_key = {row["__key"]: row for row in rows}
        assert len(rows) == len(rows_by_key) == 100
        assert rows_by_key["p:1"]["v"] == [1, 2, 3, 0.5]
        assert rows_by_key["p:3"]["title"] == "shoe 3"
        assert rows_by_key["p:3"]["__expiry_unix_ms"] == 4_000_000_000_003
    assert "exists" in run_command(f"export parts --address {primary.address}", tmp_path, 1)

    run_command(f"export empty.parquet --prefix none: --address {primary.address}", tmp_path)
    assert pq.read_table(tmp_path / "empty.parquet").num_rows == 0
    assert "Imported 0" in run_command(f"import empty.parquet --address {router.address}", tmp_path)


def test_need_only_the_documented_roles(cluster, password_file, tmp_path):
    (tmp_path / "users").write_text("reader read-only first\nwriter read-write second\n")
    primary = cluster.start_primary(password_file=password_file, users_file=tmp_path / "users")
    primary.execute(*CREATE_INDEX.split())
    write_documents(primary.connect(), create_products(10))
    for user, password in [("reader", "first"), ("writer", "second")]:
        (tmp_path / user).write_text(password)
    reader, writer = (
        f"--address {primary.address} --user {user} --password-file {user}"
        for user in ["reader", "writer"]
    )
    run_command(f"export a.parquet {reader}", tmp_path)
    assert "NOPERM" in run_command(f"import a.parquet {reader}", tmp_path, 1)
    assert "Imported 10 rows" in run_command(f"import a.parquet --index i {writer}", tmp_path)


def test_export_a_page_that_exceeds_one_reply(cluster, tmp_path):
    primary = cluster.start_primary(max_client_memory="16mb")
    for index in range(20):
        primary.execute("HSET", index, "f", "x" * (2 << 20))
    run_command(f"export a.parquet --address {primary.address}", tmp_path)
    assert pq.read_table(tmp_path / "a.parquet")["f"].to_pylist() == ["x" * (2 << 20)] * 20


def test_refuse_an_export_with_a_missing_or_truncated_part(primary, tmp_path):
    write_documents(primary.connect(), create_products(100))
    run_command(f"export parts --format jsonl --part-rows 10 --address {primary.address}", tmp_path)
    part = tmp_path / "parts/part-00001.jsonl"
    part.write_text(part.read_text().splitlines(keepends=True)[0])
    command = f"import parts --address {primary.address}"
    assert "_vecgraft_export.json lists" in run_command(command, tmp_path, 1)
    part.unlink()
    assert "the export lacks a part" in run_command(command, tmp_path, 1)


@pytest.mark.parametrize("name", ["a.parquet", "a.jsonl"])
def test_resume_a_killed_export(cluster, primary, tmp_path, name):
    documents = {b"k%d" % index: ({b"f": b"%0500d" % index}, -1) for index in range(6000)}
    write_documents(primary.connect(), documents)
    proxy = cluster.create_proxy(primary)
    # A Parquet export first reads over 4,096 documents for its columns.
    proxy.pause_byte_count = 5_000_000 if name == "a.parquet" else 2_000_000
    command = f"export {name} --part-rows 100 --address"
    with start_command(f"{command} {proxy.address}", tmp_path):
        wait_until((tmp_path / f"{name}.partial/part-00001").with_suffix(name[1:]).exists, "parts")
        assert "another export" in run_command(f"{command} {primary.address}", tmp_path, 1)
    assert not (tmp_path / name).exists()
    target = cluster.start_primary()
    for path in [f"{name}.partial", f"{name}.partial/part-00000{name[1:]}"]:
        output = run_command(f"import {path} --address {target.address}", tmp_path, 1)
        assert "is an incomplete export" in output
    assert "has cluster_id" in run_command(f"{command} {target.address}", tmp_path, 1)

    primary.execute("HSET", "k0", "f", "new")
    primary.execute("HSET", "k0", "f", documents[b"k0"][0][b"f"])
    output = run_command(f"{command} {primary.address}", tmp_path)
    assert "Resuming after" in output
    assert "It is not a snapshot" in output
    assert "Imported 6000 rows" in run_command(
        f"import {name} --address {target.address}", tmp_path
    )
    assert read_documents(target.connect()) == documents


def test_continue_an_export_on_another_node(cluster, tmp_path):
    primary, follower, _ = cluster.start_voters()
    documents = {b"k%d" % index: ({b"f": b"%0500d" % index}, -1) for index in range(3000)}
    write_documents(primary.connect(), documents)
    follower.wait_until_serving(primary.get_position())
    proxy = cluster.create_proxy(follower)
    proxy.pause_byte_count = 500_000
    with start_command(f"export a.jsonl --address {proxy.address}", tmp_path) as process:
        wait_until(lambda: proxy.forwarded_byte_count >= 500_000, "a part of the export")
        follower.kill()
        proxy.close()
        assert "Retrying" in finish_command(process)
    rows = [json.loads(line) for line in (tmp_path / "a.jsonl").read_text().splitlines()]
    assert sorted((row["__key"].encode(), row["f"].encode()) for row in rows) == sorted(
        (key, fields[b"f"]) for key, (fields, _) in documents.items()
    )


@pytest.mark.parametrize(("name", "open_file"), [("a.jsonl", open), ("a.jsonl.gz", gzip.open)])
def test_refuse_an_export_that_is_cut_at_the_end_of_a_line(primary, tmp_path, name, open_file):
    write_documents(primary.connect(), {b"%d" % key: ({b"f": b"1"}, -1) for key in range(5)})
    run_command(f"export {name} --address {primary.address}", tmp_path)
    with open_file(tmp_path / name, "rb") as file:
        part = b"".join(file.readlines()[:-1])
    command = f"import part.jsonl --address {primary.address}"
    (tmp_path / "part.jsonl").write_bytes(part)
    assert "an export of 5 lines, but ends after 4" in run_command(command, tmp_path, 1)
    (tmp_path / "part.jsonl").write_bytes(part.lstrip())
    assert "Imported 4 rows" in run_command(command, tmp_path)
