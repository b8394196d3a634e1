"""`vecgraft import` writes nothing unless the file and the existing index fit."""

import numpy as np

from harness import wait_until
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
    create_index(primary, "half", "FLOAT16", 4)
    primary.execute("FT.ALIASADD", "alias", "fitting")
    command = f"import {path} --address {primary.address} --index"
    for options, expected_message in [
        ("fitting --prefix item:", '"item:0" of --prefix'),
        ("alias --prefix do", '"do0" of --prefix'),
        ("fitting --field w", "--field"),
        ("fitting --metric l2", "DISTANCE_METRIC is COSINE"),
        ("wider", "DIM is 8"),
        ("half", "TYPE is FLOAT16"),
    ]:
        result = run_vecgraft(f"{command} {options}", tmp_path)
        assert result.returncode == 1
        assert expected_message in result.stderr
    assert primary.execute("DBSIZE") == 0

    primary.execute("FT.DROPINDEX", "wider")
    primary.execute("FT.DROPINDEX", "half")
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


def test_name_tls_as_the_reason_for_a_failed_connection(cluster, tmp_path):
    node = cluster.create_node(**create_certificate(tmp_path / "tls")).spawn()
    path = write_matrix(tmp_path / "a.fbin", np.ones((3, 4), "<f4"))
    wait_until(lambda: "listening" in node.read_log(), "the listener")
    result = run_vecgraft(f"import {path} --address {node.address}", tmp_path)
    assert "requires TLS" in result.stderr


def test_find_the_primary_beside_a_paused_follower(cluster, tmp_path):
    primary, paused, running = cluster.start_voters()
    paused.pause()
    path = write_matrix(tmp_path / "a.fbin", np.ones((3, 4), "<f4"))
    result = run_vecgraft(f"import {path} --address {paused.address},{running.address}", tmp_path)
    assert result.returncode == 0, result.stderr
    assert primary.execute("DBSIZE") == 3


def test_refuse_a_16_bit_index_that_is_not_named(primary, tmp_path):
    path = write_matrix(tmp_path / "a.fbin", np.ones((3, 4), "<f4"))
    create_index(primary, "half", "BFLOAT16", 8)
    command = f"import {path} --address {primary.address}"
    assert "the index 'half' covers" in run_vecgraft(command, tmp_path).stderr
    assert primary.execute("DBSIZE") == 0
    assert run_vecgraft(f"{command} --prefix other:", tmp_path).returncode == 0


def test_replace_stored_vectors_only_with_an_explicit_first_id(primary, tmp_path):
    matrix = np.ones((3000, 4), "<f4")
    first_path = write_matrix(tmp_path / "part0.fbin", matrix)
    matrix[2500] = 2
    second_path = write_matrix(tmp_path / "part1.fbin", matrix)
    for _ in range(2):
        result = run_vecgraft(f"import {first_path} --address {primary.address}", tmp_path)
        assert result.returncode == 0, result.stderr
    expected_digest = primary.get_digest()
    command = f"import {second_path} --address {primary.address}"
    result = run_vecgraft(command, tmp_path)
    assert result.returncode == 1
    assert '"doc:2500" holds another vector' in result.stderr
    assert primary.get_digest() == expected_digest
    assert run_vecgraft(f"{command} --first-id 0", tmp_path).returncode == 0
    assert primary.execute("HGET", "doc:2500", "v") == matrix[2500].tobytes()


def test_refuse_a_redirect_to_another_cluster(cluster, tmp_path):
    path = write_matrix(tmp_path / "a.fbin", np.ones((3, 4), "<f4"))
    primary, proxy = cluster.start_proxied_primary()
    replica = cluster.start_replica(primary).wait_until_serving()
    unrelated = cluster.start_primary()
    command = f"import {path} --address {replica.address}"

    proxy.target_port = unrelated.port
    result = run_vecgraft(command, tmp_path)
    assert result.returncode == 1
    assert "leads to another cluster" in result.stderr
    assert unrelated.execute("DBSIZE") == 0

    proxy.target_port = primary.port
    assert run_vecgraft(command, tmp_path).returncode == 0
    assert primary.execute("DBSIZE") == 3
