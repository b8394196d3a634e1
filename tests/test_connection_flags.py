"""The connection flags that all client subcommands share."""

import json

from harness.certificate import create_certificate
from test_command_line import run_vecgraft


def test_use_tls_and_a_password_in_every_subcommand(cluster, password_file, tmp_path):
    tls_flags = create_certificate(tmp_path / "tls")
    node = cluster.create_node(cluster_name="shop", password_file=password_file, **tls_flags)
    node.spawn()
    flags = f"--address {node.address} --password-file {password_file} --cluster-name shop"
    flags += f" --user default --tls-ca-file {tls_flags['tls_cert_file']}"
    # The load fills the socket's buffers, and the replies of the search span TLS records.
    for command in [
        "init",
        "bench load --rows 1000 --dimension 1024",
        "bench search --seconds 0.2 -k 100 --return-fields --connections 4",
        f"export {tmp_path}/a.parquet",
        f"import {tmp_path}/a.parquet --progress-dir {tmp_path}",
        "status --json",
    ]:
        result = run_vecgraft(f"{command} {flags}", tmp_path)
        assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)[0]["address"] == node.address


def test_name_the_flag_that_does_not_fit_the_node(cluster, tmp_path):
    tls_flags = create_certificate(tmp_path / "tls")
    authority = tls_flags["tls_cert_file"]
    other_authority = create_certificate(tmp_path / "other")["tls_cert_file"]
    node = cluster.create_node(cluster_name="shop", **tls_flags).spawn()
    address = f"--address {node.address}"
    assert run_vecgraft(f"init {address} --tls-cert-file {authority}", tmp_path).returncode == 0
    for flags, expected_message in [
        (f"--tls-ca-file {other_authority}", "the TLS handshake failed"),
        (f"--tls-ca-file {authority} --tls-server-name other", 'not valid for name "other"'),
        (f"--tls-ca-file {authority} --cluster-name test", 'has the cluster name "shop"'),
        (f"--tls-ca-file {tls_flags['tls_key_file']}", "holds no PEM certificate"),
    ]:
        result = run_vecgraft(f"status {address} {flags}", tmp_path)
        assert result.returncode == 1
        assert expected_message in result.stderr
