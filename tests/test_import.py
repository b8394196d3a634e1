"""`vecgraft import` stores what the files or Redis hold, or names what does not fit."""

import datetime
import decimal
import gzip
import json
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import redis

from harness import allocate_port, get_binary_path, require_program, wait_until
from harness.certificate import create_certificate
from test_command_line import run_vecgraft


def write_matrix(path, matrix):
    path.write_bytes(np.array(matrix.shape, "<u4").tobytes() + matrix.tobytes())
    return path


def create_index(node, name, element_type, dimension):
    attributes = f"TYPE {element_type} DIM {dimension} DISTANCE_METRIC COSINE"
    node.execute(*f"FT.CREATE {name} PREFIX 1 doc: SCHEMA v VECTOR FLAT 6 {attributes}".split())


def test_refuse_an_index_that_does_not_cover_the_import(primary, tmp_path):
    path = write_matrix(tmp_path / "a.fbin", np.ones((3, 4), "<f4"))
    create_index(primary, "fitting", "FLOAT32", 4)
    create_index(primary, "wider", "FLOAT32", 8)
    primary.execute("FT.ALIASADD", "alias", "fitting")
    command = f"import {path} --address {primary.address} --index"
    for options, expected_message in [
        ("fitting --prefix item:", '"item:0" of --prefix'),
        ("alias --prefix do", '"do0" of --prefix'),
        ("fitting --field w", "--field"),
        ("fitting --metric l2", "DISTANCE_METRIC is COSINE"),
        ("wider", "DIM is 8"),
    ]:
        result = run_vecgraft(f"{command} {options}", tmp_path)
        assert result.returncode == 1
        assert expected_message in result.stderr
    assert primary.execute("DBSIZE") == 0

    primary.execute("FT.DROPINDEX", "wider")
    for options in ["fitting", "alias --prefix doc:new: --metric cosine"]:
        result = run_vecgraft(f"{command} {options}", tmp_path)
        assert result.returncode == 0, result.stderr
    assert primary.execute("FT.SEARCH", "fitting", "*", "LIMIT", 0, 0) == [6]


def test_refuse_integer_matrices_as_vectors(primary, tmp_path):
    for name in ["a.ibin", "renamed.fbin"]:
        path = write_matrix(tmp_path / name, np.arange(12, dtype="<u4").reshape(3, 4))
        for command in [
            f"import {path} --address {primary.address}",
            f"bench load --base-file {path} --query-file {path} --address {primary.address}",
        ]:
            result = run_vecgraft(command, tmp_path)
            assert result.returncode == 1
            assert "not a valid .fbin" in result.stderr
    assert primary.execute("DBSIZE") == 0


SHOP_SCHEMA = (
    "SCHEMA tags TAG SEPARATOR | price NUMERIC stocked NUMERIC added NUMERIC "
    "embedding VECTOR FLAT 6 TYPE FLOAT16 DIM 3 DISTANCE_METRIC L2"
)
PRODUCTS = [
    {
        "id": 9007199254740993,
        "title": 'Gr\u00fcne "Schuhe"\n',
        "tags": ["a,b", "c"],
        "price": 19.99,
        "stocked": True,
        "added": 86400,
        "size": {"eu": 42},
        "embedding": [0.5, 1, -2],
    },
    {"id": 7, "title": None, "tags": [], "price": None, "stocked": False, "embedding": [1, 0, 0]},
]
EXPECTED_HASHES = {
    b"doc:9007199254740993": {
        b"id": b"9007199254740993",
        b"title": 'Gr\u00fcne "Schuhe"\n'.encode(),
        b"tags": b"a,b|c",
        b"price": b"19.99",
        b"stocked": b"1",
        b"added": b"86400",
        b"size.eu": b"42",
        b"embedding": np.array([0.5, 1, -2], "<f2").tobytes(),
    },
    b"doc:7": {b"id": b"7", b"stocked": b"0", b"embedding": np.array([1, 0, 0], "<f2").tobytes()},
}


def read_hashes(node):
    client = node.connect()
    return {key: client.hgetall(key) for key in client.scan_iter()}


def write_lines(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def write_product_files(directory):
    """Returns paths that all hold PRODUCTS."""
    lines = [json.dumps(product, ensure_ascii=False) for product in PRODUCTS]
    (directory / "windows.NDJSON").write_text("\ufeff" + "\r\n\r\n".join(lines), newline="")
    (directory / "a.jsonl.gz").write_bytes(gzip.compress("\n".join(lines).encode()))
    (directory / "pandas.json").write_text("\n".join(lines).replace('"id": 7,', '"id": 7.0,'))
    table = pa.Table.from_pylist(PRODUCTS)
    vectors = table["embedding"].to_pylist()
    column_variants = [
        ("embedding", pa.array(vectors, pa.list_(pa.float32(), 3))),
        ("embedding", pa.array(vectors, pa.large_list(pa.float64()))),
        ("embedding", pa.array([np.array(vector, "<f4").tobytes() for vector in vectors])),
        ("embedding", pa.array([json.dumps(vector) for vector in vectors])),
        ("price", pa.array([19.99, float("nan")], pa.float32())),
        ("price", pa.array([decimal.Decimal("19.99"), None])),
        ("title", table["title"].dictionary_encode()),
        ("added", pa.array([datetime.date(1970, 1, 2), None])),
        ("added", pa.array([86400 * 10**9, None], pa.timestamp("ns", "Europe/Berlin"))),
    ]
    compressions = ["snappy", "zstd", "gzip", "brotli", "lz4", "none"]
    for index, (name, column) in enumerate(column_variants):
        variant = table.set_column(table.schema.get_field_index(name), name, column)
        compression = compressions[index % len(compressions)]
        pq.write_table(variant, directory / f"{index}.parquet", compression=compression)
    (directory / "parts").mkdir()
    (directory / "parts" / "_SUCCESS").touch()
    for index in range(len(PRODUCTS)):
        pq.write_table(table.slice(index, 1), directory / "parts" / f"part-{index}")
    write_lines(directory / "a.jsonl", PRODUCTS)
    return sorted(directory.iterdir())


def test_store_equal_hashes_from_every_variant_of_a_catalog(primary, tmp_path):
    primary.execute("FT.CREATE", "shop", *SHOP_SCHEMA.split())
    (tmp_path / "files").mkdir()
    for path in write_product_files(tmp_path / "files"):
        result = run_vecgraft(f"import {path} --address {primary.address}", tmp_path)
        assert result.returncode == 0, result.stderr
        assert read_hashes(primary) == EXPECTED_HASHES, path.name
        primary.execute("DEL", *EXPECTED_HASHES)


def test_create_the_index_from_selected_and_renamed_columns(primary, tmp_path):
    rows = [{"sku": "x", "values": [1.0, 2.0], "sizes": [38, 40], "other": 1}] * 600
    rows.append({"sku": "x", "values": [3.0, 4.0]})
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "a.parquet")
    options = "--key-column sku --columns values,sizes --rename values=v --index i --prefix p:"
    for path in [tmp_path / "a.parquet", write_lines(tmp_path / "a.jsonl", rows)]:
        result = run_vecgraft(f"import {path} --address {primary.address} {options}", tmp_path)
        assert result.returncode == 0, result.stderr
        expected_hash = {b"v": np.array([3, 4], "<f4").tobytes(), b"sizes": b"38,40"}
        assert read_hashes(primary) == {b"p:x": expected_hash}
        assert primary.execute("FT.SEARCH", "i", "*", "LIMIT", 0, 0) == [1]
        primary.execute("FT.DROPINDEX", "i", "DD")


def test_name_the_cause_of_each_invalid_file(primary, tmp_path):
    primary.execute("FT.CREATE", "shop", *SHOP_SCHEMA.split())
    row = '{"id": 1, "embedding": [1, 2, 3]'
    for name, content, expected_message in [
        ("a.json", f"[{row}}}]".encode(), "line 1 begins an array"),
        ("a.jsonl", f'\n{row}, "price": NaN}}'.encode(), "line 2 is not one JSON object"),
        ("a.jsonl", f"{row}}}".encode("utf-16"), "UTF-8"),
        ("a.jsonl", b'{"sku": 1}', 'no column "id" among ["sku"]'),
        ("a.jsonl", b'{"id": 1, "vector": [1.5]}', "--rename"),
        ("a.jsonl", b'{"id": 1, "embedding": [1.5]}', "1 elements, but the index's DIM is 3"),
        ("a.jsonl", b'{"id": 1, "embedding": [1, 2, 1e6]}', "finite value of FLOAT16"),
        ("a.jsonl", f'{row}, "tags": ["a|b"]}}'.encode(), "SEPARATOR"),
        ("a.jsonl", f'{row}, "price": "1,50"}}'.encode(), "cannot write the key 'doc:1'"),
        ("a.jsonl", b'{"a":' * 100 + b"1" + b"}" * 100, "nested"),
        ("a.jsonl", b"", "no row"),
        ("a.parquet", b"PAR1 truncated", "not a complete Parquet file"),
        ("a.csv", b"id,title", "not supported"),
    ]:
        (tmp_path / name).write_bytes(content)
        command = f"import {tmp_path / name} --address {primary.address} --index shop"
        result = run_vecgraft(command, tmp_path)
        assert result.returncode == 1
        assert expected_message in result.stderr
    assert primary.execute("DBSIZE") == 0


@pytest.mark.parametrize("name", ["a.jsonl", "a.parquet"])
def test_resume_unless_the_cluster_has_lost_the_rows(primary, tmp_path, name):
    rows = [{"id": index, "price": "free" if index == 1500 else "1"} for index in range(2000)]
    write_lines(tmp_path / "a.jsonl", rows)
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "a.parquet", row_group_size=700)
    command = f"import {tmp_path / name} --address {primary.address}"
    for is_flushed in [False, True]:
        primary.execute("FT.CREATE", "i", "SCHEMA", "price", "NUMERIC")
        assert "stopped after 1024 rows" in run_vecgraft(command, tmp_path).stderr
        primary.execute("FT.DROPINDEX", "i")
        primary.execute(*(["FLUSHALL"] if is_flushed else ["HSET", "doc:0", "price", "2"]))
        result = run_vecgraft(command, tmp_path)
        assert "Imported 2000 rows" in result.stdout, result.stderr
        assert primary.execute("DBSIZE") == 2000
        assert primary.execute("HGET", "doc:0", "price") == (b"1" if is_flushed else b"2")


def test_import_every_row_across_a_failover(cluster, tmp_path):
    voters = cluster.start_voters()
    primary = cluster.wait_for_primary(voters)
    vectors = np.random.default_rng(1).standard_normal((30_000, 8)).astype("<f4")
    addresses = ",".join(voter.address for voter in voters)
    arguments = f"import {write_matrix(tmp_path / 'a.fbin', vectors)} --address {addresses}"
    command = [str(get_binary_path()), *arguments.split(), "--index", "i"]
    with subprocess.Popen(command, env={"HOME": str(tmp_path)}) as process:
        wait_until(lambda: primary.execute("DBSIZE") > 0, "the first rows")
        primary.kill()
        assert process.wait(timeout=120) == 0
    survivors = [voter for voter in voters if voter is not primary]
    assert cluster.wait_for_primary(survivors).execute("DBSIZE") == len(vectors)


def test_copy_hashes_and_expiry_times_from_redis_over_tls(cluster, password_file, tmp_path):
    tls_flags = create_certificate(tmp_path / "tls")
    primary = cluster.create_node(password_file=password_file, **tls_flags)
    primary.client_options |= {"ssl": True, "ssl_ca_certs": str(tls_flags["tls_cert_file"])}
    cluster.wait_for_primary([primary.start()])
    primary.execute("FT.CREATE", "shop", *SHOP_SCHEMA.split())
    port = allocate_port()
    flags = ["--port", str(port), "--bind", "127.0.0.1", "--requirepass", "secret", "--save", ""]
    with subprocess.Popen([require_program("redis-server"), *flags], cwd=tmp_path) as server:
        try:
            source = redis.Redis("127.0.0.1", port, db=2, password="secret")
            wait_until(source.ping, "Redis")
            pipeline = source.pipeline()
            for index in range(1500):
                vector = np.array([index, 0, 1], "<f4").tobytes()
                pipeline.hset(f"p[1]:{index}", mapping={"embedding": vector, b"\xff": b"\0"})
            pipeline.execute()
            source.expire("p[1]:7", 5000)
            source.set("p[1]:string", 1)
            source.hset("p1:other", "f", 1)
            options = (
                f"--address {primary.address} --password-file {password_file} --prefix p[1]: "
                f"--tls-ca-file {tls_flags['tls_cert_file']}"
            )
            url = f"redis://:secret@127.0.0.1:{port}/2"
            result = run_vecgraft(f"import --from-redis {url} {options}", tmp_path)
        finally:
            server.kill()
    assert result.returncode == 0, result.stderr
    assert "Skipped 1 keys that are not hashes" in result.stderr
    hashes = read_hashes(primary)
    assert len(hashes) == 1500
    expected_vector = np.array([7, 0, 1], "<f2").tobytes()
    assert hashes[b"p[1]:7"] == {b"embedding": expected_vector, b"\xff": b"\0"}
    assert 4000 < primary.execute("TTL", "p[1]:7") <= 5000
    assert primary.execute("TTL", "p[1]:8") == -1
