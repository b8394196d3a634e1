"""Passwords and TLS, for clients and between nodes."""

import base64
import ssl
import subprocess
from pathlib import Path

import pytest
import redis

from harness import Cluster, allocate_port, wait_until
from harness.certificate import create_certificate
from harness.http_client import fetch_path
from harness.products import build_search, load_products
from harness.raw_client import RawClient
from harness.support import require_program


def test_require_password_for_every_command(cluster: Cluster, password_file: Path) -> None:
    primary = cluster.start_primary(password_file=password_file)
    with RawClient(primary.port) as client:
        for line in ("PING", "INFO", "HELLO 3", "MULTI", "NODES", "SENTINEL MASTERS", "SHUTDOWN"):
            assert client.execute(*line.split()).message.startswith("NOAUTH")
        for credentials in (["open"], ["open sesame!"], [""], ["root", "open sesame"]):
            assert client.execute("AUTH", *credentials).message.startswith("WRONGPASS")
        assert client.execute("HELLO", 3, "AUTH", "default", "x").message.startswith("WRONGPASS")
        assert client.execute("DBSIZE").message.startswith("NOAUTH")
        assert client.execute("HELLO", 3, "AUTH", "default", "open sesame")[b"proto"] == 3
        assert client.execute("DBSIZE") == 0
    assert "sesame" not in primary.read_log()


def test_accept_the_visible_part_of_a_password_file(cluster: Cluster, password_file: Path) -> None:
    password_file.write_text("open sesame \r\n")
    primary = cluster.start_primary(password_file=password_file)
    for password in ["open sesame", "open sesame "]:
        assert primary.connect(password=password).ping()


def test_sync_only_replica_with_password(cluster: Cluster, password_file: Path) -> None:
    primary = cluster.start_primary(password_file=password_file)
    load_products(primary)
    rejected_node = cluster.start_replica(primary)
    replica = cluster.start_replica(primary, password_file=password_file).wait_until_serving()
    assert replica.execute("DBSIZE") == 20
    wait_until(lambda: "password" in rejected_node.get_info().get("detail", ""), "the stated cause")
    with pytest.raises(redis.BusyLoadingError):
        rejected_node.execute("DBSIZE")


def test_refuse_public_bind_without_password(cluster: Cluster) -> None:
    node = cluster.create_node().spawn(bind="0.0.0.0")
    assert node.wait_for_exit() != 0
    assert "--password-file" in node.read_log()


def test_require_password_for_http_except_probes(cluster: Cluster, password_file: Path) -> None:
    primary = cluster.start_primary(password_file=password_file, http_port=allocate_port())
    basic = "Basic " + base64.b64encode(b"anyone:open sesame").decode()
    for path in ("/", "/nodes", "/metrics"):
        assert fetch_path(primary, path)[0] == 401
        assert fetch_path(primary, path, {"Authorization": "Bearer open"})[0] == 401
        assert fetch_path(primary, path, {"Authorization": "Bearer open sesame"})[0] == 200
        assert fetch_path(primary, path, {"Authorization": basic})[0] == 200
    assert fetch_path(primary, "/health")[0] == fetch_path(primary, "/ready")[0] == 200


def test_use_tls_for_clients_nodes_and_http(cluster: Cluster, tmp_path: Path) -> None:
    tls_flags = create_certificate(tmp_path / "cluster")
    authority = str(tls_flags["tls_cert_file"])
    primary = cluster.create_node(http_port=allocate_port(), **tls_flags)
    replica = cluster.create_node(replica_of=primary.address, **tls_flags)
    primary.client_options = replica.client_options = {"ssl": True, "ssl_ca_certs": authority}
    load_products(cluster.wait_for_primary([primary.start()]))
    primary.execute("HSET", "large", "f", bytes(4 << 20))
    replica.start().wait_until_serving(primary.get_position())
    assert replica.execute(*build_search(0)) == [3, b"p:0", b"p:1", b"p:2"]
    assert replica.execute("HGET", "large", "f") == bytes(4 << 20)
    context = ssl.create_default_context(cafile=authority)
    assert fetch_path(primary, "/ready", tls_context=context) == (200, "ready\n")
    with RawClient(primary.port) as client:
        assert "requires TLS" in client.execute("PING").message

    other_flags = create_certificate(tmp_path / "other")
    rejected_node = cluster.create_node(replica_of=primary.address, **other_flags)
    rejected_node.client_options = {"ssl": True, "ssl_ca_certs": str(other_flags["tls_cert_file"])}
    rejected_node.start()
    wait_until(
        lambda: "certificate" in rejected_node.get_info().get("detail", ""), "the stated cause"
    )


def test_say_what_a_default_openssl_certificate_lacks(cluster: Cluster, tmp_path: Path) -> None:
    command = "req -x509 -newkey rsa:2048 -nodes -keyout node.key -out node.crt -subj /CN=127.0.0.1"
    openssl = require_program("openssl")
    subprocess.run([openssl, *command.split()], cwd=tmp_path, check=True, capture_output=True)
    flags = {"tls_cert_file": tmp_path / "node.crt", "tls_key_file": tmp_path / "node.key"}
    primary = cluster.create_node(**flags).spawn()
    replica = cluster.create_node(replica_of=primary.address, **flags)
    replica.client_options = {"ssl": True, "ssl_cert_reqs": "none"}
    replica.start()
    wait_until(lambda: "CA:FALSE" in replica.get_info().get("detail", ""), "the stated cause")
