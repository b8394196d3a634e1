"""Passwords and TLS, for clients and between nodes."""

import base64
import ssl
import subprocess
from pathlib import Path

import pytest
import redis

from harness import Cluster, allocate_port, require_program, wait_until
from harness.certificate import create_certificate
from harness.http_client import fetch_path
from harness.products import build_search, load_products
from harness.raw_client import RawClient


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


def test_name_the_missing_flags_of_a_default_certificate(cluster, tmp_path):
    command = "req -x509 -newkey rsa:2048 -nodes -keyout node.key -out node.crt -subj /CN=localhost"
    subprocess.run([require_program("openssl"), *command.split()], cwd=tmp_path, check=True)
    tls_flags = {"tls_cert_file": tmp_path / "node.crt", "tls_key_file": tmp_path / "node.key"}
    primary = cluster.create_node(**tls_flags).spawn()
    replica = cluster.create_node(replica_of=primary.address, **tls_flags).spawn()
    expected_flags = "CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    wait_until(lambda: expected_flags in replica.read_log(), "the stated remedy")


USERS = """# name role password
search read-only  two words
ingest read-write old
ingest read-write new
admin operator root
"""


@pytest.fixture
def user_flags(password_file: Path, tmp_path: Path) -> dict[str, Path]:
    (tmp_path / "users").write_text(USERS)
    return {"password_file": password_file, "users_file": tmp_path / "users"}


def test_limit_each_user_to_its_role(cluster, user_flags):
    primary = cluster.start_primary(http_port=allocate_port(), **user_flags)
    load_products(primary)
    replica = cluster.start_replica(primary, shards=7, **user_flags).wait_until_serving()
    router = cluster.start_router(primary, **user_flags)
    writes = ["HSET k f v", "DEL p:1", "FT.DROPINDEX products", "WITHPOSITION EXPIRE p:1 1"]
    operator_commands = [
        *("SHUTDOWN", "FLUSHALL", "FAILOVER", "FAILOVER FORCE", "REPLICAOF NO ONE", "SAVE"),
        *("VOTER REMOVE a 1", "BACKUP b", "CLIENT LIST", "CLIENT KILL ID 1", "SLOWLOG GET"),
        *("DEBUG DIGEST", "CONFIG SET slowlog-log-slower-than 0"),
    ]
    for node in [primary, replica, router]:
        reader = node.connect(username="search", password="two words", protocol=None)
        writer = node.connect(username="ingest", password="old")
        assert reader.ft("products").search("*").total == 20
        assert reader.client_info()["user"] == "search"
        assert reader.info("replication")["state"] == "serving"
        for client, commands in [(reader, writes + operator_commands), (writer, operator_commands)]:
            for command in commands:
                with pytest.raises(redis.exceptions.NoPermissionError, match="needs the role"):
                    client.execute_command(*command.split())
        assert node.connect(username="admin", password="root").slowlog_reset()
        with pytest.raises(redis.AuthenticationError):
            node.connect(username="admin", password="old").ping()

    with RawClient(router.port) as client:
        client.execute("AUTH", "ingest", "new")
        assert client.execute("HSET", "k", "f", "v") == 1
        client.execute("MULTI")
        client.execute("DEL", "k")
        assert client.execute("FLUSHALL").message.startswith("NOPERM")
        assert client.execute("EXEC").message.startswith("EXECABORT")
    assert primary.execute("DBSIZE") == 21
    assert fetch_path(primary, "/metrics", {"Authorization": "Bearer two words"})[0] == 200


def test_keep_the_nodes_password_from_clients_once_default_is_listed(cluster, user_flags, tmp_path):
    user_flags["users_file"].write_text("default read-only public\n")
    primary = cluster.create_node(**user_flags)
    primary.client_options = {"password": "public"}
    cluster.wait_for_primary([primary.start()])
    with pytest.raises(redis.AuthenticationError):
        primary.connect(password="open sesame").ping()

    (tmp_path / "public").write_text("public")
    rejected_node = cluster.start_replica(primary, password_file=tmp_path / "public")
    wait_until(lambda: "password" in rejected_node.get_info().get("detail", ""), "the stated cause")
    cluster.start_replica(primary, password_file=user_flags["password_file"]).wait_until_serving()


@pytest.mark.parametrize(
    ("line", "expected_message"),
    [
        ("search secret", "expected NAME ROLE PASSWORD"),
        ("search secret read-only", "expected read-only, read-write or operator"),
        ("search read-only open sesame", "that of --password-file"),
    ],
)
def test_refuse_an_invalid_users_file(cluster, user_flags, line, expected_message):
    user_flags["users_file"].write_text(f"\n{line}\n")
    node = cluster.create_node(**user_flags).spawn()
    assert node.wait_for_exit() != 0
    assert "line 2 of --users-file" in node.read_log()
    assert expected_message in node.read_log()
    assert "secret" not in node.read_log()
