"""Ordinary variants of Parquet and JSON Lines load alike, or get a message with the cause."""

import codecs
import datetime
import decimal
import gzip
import json
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import encode_vector
from harness.interchange import read_documents, run_command, start_command

SCHEMA = "tags TAG SEPARATOR | price NUMERIC v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
ROWS = [
    {
        "id": 1,
        "title": "é鞋",
        "price": 20.0,
        "tags": ["a", "b,c"],
        "size": {"eu": 41},
        "v": [1, 0.5],
    },
    {"id": 2, "title": "", "price": 9.5, "tags": [], "size": {"eu": None}, "v": [-2.25, 0]},
    {"id": 3, "title": None, "price": None, "tags": None, "size": None, "v": None},
]
EXPECTED_FIELDS = {
    b"doc:1": {
        b"id": b"1",
        b"title": "é鞋".encode(),
        b"price": b"20",
        b"tags": b"a|b,c",
        b"size.eu": b"41",
        b"v": encode_vector([1, 0.5]),
    },
    b"doc:2": {b"id": b"2", b"title": b"", b"price": b"9.5", b"v": encode_vector([-2.25, 0])},
    b"doc:3": {b"id": b"3"},
}


@pytest.fixture
def import_fields(primary, tmp_path):
    """Returns a function that imports into an empty index, and returns the fields of each key."""

    def import_fields(arguments, schema=SCHEMA):
        primary.execute("FLUSHALL")
        if schema:
            primary.execute(*f"FT.CREATE i PREFIX 1 doc: SCHEMA {schema}".split())
        run_command(f"import {arguments} --address {primary.address}", tmp_path)
        return {key: fields for key, (fields, _) in read_documents(primary.connect()).items()}

    return import_fields


def format_lines(rows, **options):
    return "".join(json.dumps(row, **options) + "\n" for row in rows)


def replace_column(table, name, column):
    return table.set_column(table.column_names.index(name), name, column)


def test_load_variants_of_json_lines_alike(import_fields, tmp_path):
    text = format_lines(ROWS, ensure_ascii=False)
    first_line, other_lines = text.encode().split(b"\n", 1)
    sparse_rows = [
        {name: value for name, value in row.items() if value is not None} for row in ROWS
    ]
    block_header = (len(text.encode()) << 3 | 1).to_bytes(3, "little")
    frame_with_long_window = b"\x28\xb5\x2f\xfd\x00\xa8" + block_header + text.encode()
    for name, content in {
        "plain.jsonl": text.encode(),
        "escaped.ndjson": format_lines(ROWS, separators=(",", ":")).encode(),
        "no-extension": text.rstrip().encode(),
        "windows.json": text.replace("\n", "\r\n\r\n").encode("utf-8-sig"),
        "concatenated.jsonl": first_line + b"\n \n" + codecs.BOM_UTF8 + other_lines,
        "little-endian.jsonl": codecs.BOM_UTF16_LE + text.encode("utf-16-le"),
        "big-endian.txt": codecs.BOM_UTF16_BE + text.encode("utf-16-be"),
        "members.jsonl.gz": gzip.compress(first_line + b"\n") + gzip.compress(other_lines),
        "a.jsonl.zst": pa.compress(text.encode(), "zstd", asbytes=True),
        "skippable.jsonl.zst": b"\x50\x2a\x4d\x18" + bytes(4) + frame_with_long_window,
        "python.jsonl": text.replace("null", "NaN").encode(),
        "sparse.jsonl": format_lines(sparse_rows).encode(),
        "float-ids.jsonl": format_lines(row | {"id": float(row["id"])} for row in ROWS).encode(),
        "strings.jsonl": format_lines(
            row | {"id": str(row["id"]), "v": str(row["v"] or "")} for row in ROWS
        ).encode(),
    }.items():
        (tmp_path / name).write_bytes(content)
        assert import_fields(name) == EXPECTED_FIELDS, name


def test_load_variants_of_parquet_alike(import_fields, tmp_path):
    table = pa.Table.from_pylist(ROWS)
    variants = [
        (table, {"compression": codec}) for codec in ["none", "gzip", "brotli", "lz4", "zstd"]
    ]
    variants += [
        (table, {"row_group_size": 1, "data_page_version": "2.0", "write_page_checksum": True}),
        (table, {"version": "1.0", "use_compliant_nested_type": False, "use_dictionary": False}),
        (table.append_column("__index_level_0__", pa.array([7, 8, 9])), {}),
        (replace_column(table, "title", table["title"].dictionary_encode()), {}),
        (replace_column(table, "price", pa.array([20, 9.5, np.nan])), {}),
        (
            replace_column(
                table, "size", pa.array([{"eu": 41}, {}, None], pa.map_(pa.string(), pa.int8()))
            ),
            {},
        ),
        (
            replace_column(
                table, "v", pa.array([encode_vector([1, 0.5]), encode_vector([-2.25, 0]), None])
            ),
            {},
        ),
    ]
    for name, column_type in [
        ("v", pa.list_(pa.float32())),
        ("v", pa.list_(pa.float16())),
        ("v", pa.large_list(pa.float64())),
        ("v", pa.list_(pa.float32(), 2)),
        ("id", pa.uint8()),
        ("id", pa.float64()),
        ("id", pa.large_string()),
        ("price", pa.decimal128(10, 2)),
    ]:
        variants.append((replace_column(table, name, table[name].cast(column_type)), {}))
    for variant, options in variants:
        pq.write_table(variant, tmp_path / "a.parquet", **options)
        assert import_fields("a.parquet") == EXPECTED_FIELDS, (variant.schema, options)


def test_load_directories_of_parts_and_partitions(import_fields, tmp_path):
    table = pa.Table.from_pylist(ROWS)
    (tmp_path / "parts").mkdir()
    for name in ["_SUCCESS", ".part-2.crc", "README.md"]:
        (tmp_path / "parts" / name).write_text("x")
    pq.write_table(pa.Table.from_pylist([ROWS[0] | {"title": "old"}]), tmp_path / "parts/part-2")
    pq.write_table(table.slice(0, 0), tmp_path / "parts/part-3")
    pq.write_table(table, tmp_path / "parts/part-10")
    assert import_fields("parts") == EXPECTED_FIELDS
    pq.write_to_dataset(table, tmp_path / "partitions", partition_cols=["id", "title"])
    assert import_fields("partitions") == EXPECTED_FIELDS


def test_convert_every_kind_of_value(import_fields, tmp_path):
    time = datetime.datetime(1969, 12, 31, 23, 59, 58, 500_000)
    columns = {
        "id": (pa.scalar(2**64 - 1, pa.uint64()), b"18446744073709551615"),
        "day": (pa.scalar(datetime.date(1970, 1, 3)), b"172800"),
        "time": (pa.scalar(time, pa.timestamp("ns")), b"-1.5"),
        "amount": (pa.scalar(decimal.Decimal("-0.050"), pa.decimal128(30, 3)), b"-0.05"),
        "uuid": (pa.scalar(uuid.UUID(int=1).bytes, pa.uuid()), str(uuid.UUID(int=1)).encode()),
        "count": (pa.scalar(1_234_567_936.0, pa.float32()), b"1234567936"),
        "serial": (pa.scalar(2.0**60), b"1152921504606846976"),
        "delay": (pa.scalar(1500, pa.duration("ms")), b"1.5"),
        "delays": (pa.scalar([2_000_000], pa.list_(pa.duration("us"))), b"2"),
        "outline": (pa.scalar([[1234567.875, 1700000128.0]]), b"[[1234567.875,1700000128]]"),
        "ratio": (pa.scalar(0.1, pa.float32()), b"0.1"),
        "is_new": (pa.scalar(True), b"true"),
        "price": (pa.scalar(True), b"1"),
        "tags": (pa.scalar([8.1, None, 9], pa.list_(pa.float32())), b"8.1|9"),
        "sizes": (pa.scalar([41, 42]), b"41,42"),
        "other_vector": (pa.scalar([0.1, 2]), encode_vector([0.1, 2])),
        "v": (pa.scalar([1, -2], pa.list_(pa.int8())), encode_vector([1, -2])),
        "images": (
            pa.scalar([{"w": [1], "h": None}, None, {"w": [], "h": "x"}]),
            b'[{"w":[1]},null,{"h":"x","w":[]}]',
        ),
        "matrix": (pa.scalar([[1.5, 2], [], [3]]), b"[[1.5,2],[],[3]]"),
    }
    table = pa.table({name: pa.repeat(value, 2) for name, (value, _) in columns.items()})
    fields = {name.encode(): expected for name, (_, expected) in columns.items()}
    for uses_int96 in [False, True]:
        pq.write_table(table, tmp_path / "a.parquet", use_deprecated_int96_timestamps=uses_int96)
        assert import_fields("a.parquet") == {b"doc:" + fields[b"id"]: fields}
    names = ["id", "is_new", "price", "sizes", "other_vector", "v", "images", "matrix"]
    names += ["outline"]
    (tmp_path / "a.jsonl").write_text(format_lines(table.select(names).to_pylist()))
    expected_fields = {name.encode(): fields[name.encode()] for name in names}
    assert import_fields("a.jsonl") == {b"doc:" + fields[b"id"]: expected_fields}


def test_convert_vectors_to_the_type_of_the_index(import_fields, tmp_path):
    vector = np.array([0.1, -3])
    (tmp_path / "a.jsonl").write_text(format_lines([{"id": 0, "v": vector.tolist()}]))
    np.save(tmp_path / "a.npy", vector[None])
    for type_name, expected_bytes in [
        ("FLOAT16", vector.astype("<f2").tobytes()),
        ("BFLOAT16", b"\xcd\x3d\x40\xc0"),
        ("FLOAT64", vector.tobytes()),
    ]:
        schema = f"v VECTOR FLAT 6 TYPE {type_name} DIM 2 DISTANCE_METRIC L2"
        for name in ["a.jsonl", "a.npy"]:
            assert import_fields(name, schema)[b"doc:0"][b"v"] == expected_bytes


def test_select_keys_and_columns_and_create_an_index(import_fields, primary, tmp_path):
    pq.write_table(pa.Table.from_pylist(ROWS[:2]), tmp_path / "a.parquet")
    (tmp_path / "a.jsonl").write_text(format_lines(ROWS[:2]))
    for name in ["a.parquet", "a.jsonl"]:
        flags = "--key-column price --prefix p: --columns size,v --rename v=e,size.eu=eu"
        assert import_fields(f"{name} {flags} --index new --metric cosine", None) == {
            b"p:20": {b"eu": b"41", b"e": encode_vector([1, 0.5])},
            b"p:9.5": {b"e": encode_vector([-2.25, 0])},
        }
        search = ["*=>[KNN 1 @e $q]", "PARAMS", 2, "q", encode_vector([-1, 0]), "NOCONTENT"]
        assert primary.execute("FT.SEARCH", "new", *search) == [1, b"p:9.5"]
    numbered_fields = import_fields("a.parquet a.jsonl --first-id 10 --columns id")
    assert numbered_fields == {b"doc:%d" % (10 + n): {b"id": b"%d" % (1 + n % 2)} for n in range(4)}


def test_name_the_cause_and_the_row_of_bad_input(primary, tmp_path):
    primary.execute(*f"FT.CREATE i PREFIX 1 doc: SCHEMA {SCHEMA}".split())
    np.savez(tmp_path / "a.npz", v=np.ones((3, 2)))
    pq.write_table(
        pa.Table.from_pylist([ROWS[0], ROWS[1] | {"v": [1, None]}]), tmp_path / "a.parquet"
    )
    parquet_bytes = (tmp_path / "a.parquet").read_bytes()
    first_line = format_lines(ROWS[:1]).encode()
    cases = [
        ("a.npz", None, "a ZIP archive, such as an .npz file"),
        ("a.parquet", None, "row 1: field \"v\": element 1 is 'null'"),
        ("a.parquet --key-column sku", None, 'there is no column "sku" among ["id", "title"'),
        ("a.parquet --columns titel", None, '--columns or --rename names "titel"'),
        ("a.parquet --rename size=s", None, '--rename names the object "size"'),
        ("a.parquet --rename title=id", None, 'row 0: two columns go to the field "id"'),
        ("b.parquet", parquet_bytes[:-20], "not a complete Parquet file"),
        ("a.jsonl", b"\n", "a.jsonl is empty"),
        ("a.csv", b"id,v\n", "is a CSV file"),
        ("a.json", json.dumps(ROWS).encode(), "line 1: it begins an array"),
        ("a.json", json.dumps(ROWS[0], indent=1).encode(), "must end in the line"),
        ("a.jsonl", first_line.decode().encode("utf-16-le"), "line 1: it has a zero byte"),
        ("a.jsonl.gz", gzip.compress(first_line)[:-9], "truncated or damaged"),
    ]
    for second_line, expected_message in [
        (b'{"id": 2, "title": "\xe9"}', "it is not UTF-8"),
        (b'{"id": 2, "price": Infinity}', "invalid JSON: expected value at byte 20; JSON has no"),
        (b'{"id": null}', 'the key column "id" is null'),
        (b'{"id": 2, "v": [1, 2, 3]}', "field \"v\": it has 3 elements, but the index 'i'"),
        (b'{"id": 2, "v": [1, 1e39]}', 'field "v": element 1 is 1e39'),
        (b'{"id": 2, "tags": ["a|b"]}', "field \"tags\": the tag 'a|b' contains '|'"),
        (b'{"id": 2, "new": ["a,b"]}', "field \"new\": the tag 'a,b' contains ','"),
        (b'{"id": 2, "price": "n/a"}', 'field "price" of the index "i" is \'n/a\''),
        (b'{"id": 2, "__position": 1}', 'the field name "__position" is reserved'),
        (b'{"id": 2, "__expiry_unix_ms": 60}', "__expiry_unix_ms is '60'"),
        (b'{"a": ' * 99 + b"1" + b"}" * 99, 'member "a"'),
    ]:
        cases.append(("a.jsonl", first_line + b"\n" + second_line, f"line 3: {expected_message}"))
    for arguments, content, expected_message in cases:
        if content:
            (tmp_path / arguments).write_bytes(content)
        output = run_command(f"import {arguments} --address {primary.address}", tmp_path, 1)
        assert expected_message in output
    assert primary.execute("DBSIZE") == 0

    rows = [{"id": index, "price": "cheap" if index == 700 else 1} for index in range(1000)]
    (tmp_path / "a.jsonl").write_text(format_lines(rows))
    output = run_command(f"import a.jsonl --address {primary.address}", tmp_path, 1)
    assert 'line 701, key "doc:700": ERR' in output


def test_refuse_a_list_of_numbers_with_a_nan_without_an_index(primary, tmp_path):
    (tmp_path / "a.jsonl").write_text('{"id": 1, "v": [0.5, NaN, 1.5]}\n')
    output = run_command(f"import a.jsonl --address {primary.address}", tmp_path, 1)
    assert "element 1 is 'null'" in output
    assert primary.execute("DBSIZE") == 0


def test_treat_a_nan_in_a_short_parquet_list_as_a_null(primary, tmp_path):
    arguments = f"import a.parquet --address {primary.address}"
    columns = {"id": [1, 2], "v": [[0.5] * 40] * 2}
    sizes = [[1.5, 2.5, 3.5], [10.5, np.nan, 3.5]]
    pq.write_table(pa.table({**columns, "size": sizes}), tmp_path / "a.parquet")
    assert "element 1 is 'null'" in run_command(arguments, tmp_path, 1)
    assert primary.execute("DBSIZE") == 0

    sizes[1] = [np.nan] * 3
    pq.write_table(pa.table({**columns, "size": sizes}), tmp_path / "a.parquet")
    run_command(arguments, tmp_path)
    assert [primary.execute("HGET", f"doc:{n}", "size") for n in (1, 2)] == [b"1.5,2.5,3.5", None]


def test_tell_a_renamed_object_from_a_column_with_the_prefix_of_another(primary, tmp_path):
    arguments = f"import a.parquet --rename size=s --address {primary.address}"
    pq.write_table(pa.Table.from_pylist(ROWS), tmp_path / "a.parquet")
    assert '--rename names the object "size"' in run_command(arguments, tmp_path, 1)
    pq.write_table(pa.table({"id": [1], "size": ["M"], "size.eu": [41]}), tmp_path / "a.parquet")
    run_command(arguments, tmp_path)
    assert primary.execute("HMGET", "doc:1", "s", "size.eu") == [b"M", b"41"]


def test_check_the_first_rows_of_several_files_before_writing(primary, tmp_path):
    primary.execute(*f"FT.CREATE i PREFIX 1 doc: SCHEMA {SCHEMA}".split())
    (tmp_path / "a.jsonl").write_text(format_lines(ROWS))
    (tmp_path / "b.jsonl").write_text(format_lines([{"id": 4, "price": "n/a"}]))
    output = run_command(f"import a.jsonl b.jsonl --address {primary.address}", tmp_path, 1)
    assert 'b.jsonl: line 1: field "price"' in output
    assert primary.execute("DBSIZE") == 0


@pytest.mark.parametrize("flags", ["", "--field v", "--index new"])
def test_store_short_lists_beside_a_vector_as_text(import_fields, tmp_path, flags):
    rows = [
        {"id": 1, "v": [0.5, 1, 2], "at": [2.35, 48.85], "sizes": [38.5, 2**60 + 1]},
        {"id": 2, "v": [0, 1, 2], "at": [2.35, 48.85], "sizes": [38], "tags": [None]},
    ]
    (tmp_path / "a.jsonl").write_text(format_lines(rows))
    assert import_fields(f"a.jsonl {flags}", None) == {
        b"doc:%d" % row["id"]: {
            b"id": b"%d" % row["id"],
            b"v": encode_vector(row["v"]),
            b"at": b"2.35,48.85",
            b"sizes": ",".join(map(str, row["sizes"])).encode(),
        }
        for row in rows
    }


def test_read_a_named_range_index_of_pandas_as_a_column(import_fields, tmp_path):
    index = {"kind": "range", "name": "id", "start": 9, "stop": 4, "step": -3}
    metadata = {"pandas": json.dumps({"index_columns": [index]})}
    pq.write_table(pa.table({"n": [1, 2]}, metadata=metadata), tmp_path / "a.parquet")
    assert import_fields("a.parquet") == {
        b"doc:9": {b"id": b"9", b"n": b"1"},
        b"doc:6": {b"id": b"6", b"n": b"2"},
    }


def test_convert_partition_names_for_numeric_fields(import_fields, tmp_path):
    time = datetime.datetime(1970, 1, 1, 0, 0, 1, 500_000)
    columns = {"day": [datetime.date(1970, 1, 2)], "time": [time], "flag": [True], "n": [20240101]}
    pq.write_to_dataset(pa.table({"id": [1]} | columns), tmp_path / "a", partition_cols=[*columns])
    assert import_fields("a", " ".join(f"{name} NUMERIC" for name in columns)) == {
        b"doc:1": {b"id": b"1", b"day": b"86400", b"time": b"1.5", b"flag": b"1", b"n": b"20240101"}
    }


@pytest.mark.parametrize("marker", ["_delta_log/0.json", ".hoodie/a", "metadata/v1.metadata.json"])
def test_refuse_a_table_whose_files_hold_deleted_rows(primary, tmp_path, marker):
    pq.write_to_dataset(pa.table({"id": [1], "n": [1]}), tmp_path / "t/data", partition_cols=["n"])
    (tmp_path / "t" / marker).parent.mkdir()
    (tmp_path / "t" / marker).touch()
    for path in ["t", "t/data/n=1"]:
        output = run_command(f"import {path} --address {primary.address}", tmp_path, 1)
        assert "whose files also hold deleted rows" in output


def test_keep_the_stored_vectors_from_a_matrix_in_a_partition(primary, tmp_path):
    for name, value in [("first", 1.0), ("second", 2.0)]:
        (tmp_path / name / "language=en").mkdir(parents=True)
        np.save(tmp_path / name / "language=en/a.npy", np.full((2, 2), value))
    run_command(f"import first --address {primary.address}", tmp_path)
    assert "another vector" in run_command(
        f"import second --address {primary.address}", tmp_path, 1
    )
    assert primary.execute("HGET", "doc:0", "v") == encode_vector([1, 1])


def test_name_a_corrupt_parquet_file_that_makes_the_library_panic(primary, tmp_path):
    table = pa.table({"id": [1, 2, 3], "t": [["a", "b"], [], ["c"]]})
    pq.write_table(table, tmp_path / "a", compression="none", write_statistics=False)
    content, outputs = (tmp_path / "a").read_bytes(), []
    # These are the pages of the first column.
    for offset in range(4, 80):
        (tmp_path / "a.parquet").write_bytes(content[:offset] + b"\0" + content[offset + 1 :])
        with start_command(f"import a.parquet --address {primary.address}", tmp_path) as process:
            outputs.append(process.communicate(timeout=60)[0])
            assert process.returncode in (0, 1), outputs[-1]
    assert any("a.parquet: it is a corrupt Parquet file" in output for output in outputs)


def test_decide_for_a_whole_column_whether_its_lists_are_vectors(import_fields, tmp_path):
    rows = [{"id": count, "prices": [19.99] * count} for count in (3, 32)]
    (tmp_path / "a.jsonl").write_text(format_lines(rows))
    prices = {fields[b"prices"] for fields in import_fields("a.jsonl").values()}
    assert prices == {b",".join([b"19.99"] * count) for count in (3, 32)}
    np.save(tmp_path / "a.npy", np.ones((1, 1)))
    assert import_fields("a.npy --rename v=w") == {b"doc:0": {b"w": encode_vector([1])}}
