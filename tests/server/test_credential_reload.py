"""Users, the nodes' secret and certificates change without a restart."""

import os
import socket
import ssl
import threading
from pathlib import Path

import pytest

from harness import Cluster, Node, allocate_port, wait_until
from harness.certificate import create_certificate
from harness.credentials import connect_user, is_accepted, replace_file, wait_for_password
from harness.raw_client import RawClient
from harness.router import start_router


def publish_secret(directory: Path, version: int, files: dict[str, str]) -> None:
    """Replaces all files at once, as the kubelet does: by a rename of the link `..data`."""
    (directory / f"..{version}").mkdir(parents=True)
    for name, text in files.items():
        (directory / f"..{version}" / name).write_text(text)
    (directory / "..data_tmp").symlink_to(f"..{version}")
    (directory / "..data_tmp").replace(directory / "..data")
    for name in files:
        if not (directory / name).is_symlink():
            (directory / name).symlink_to(f"..data/{name}")


def wait_for_error(node: Node, text: str) -> None:
    wait_until(lambda: text in node.get_info("server").get("credentials_error", ""), text)


def test_reload_users_after_a_link_swap_a_rename_and_a_write(
    cluster: Cluster, password_file: Path, tmp_path: Path
) -> None:
    users_file = tmp_path / "secret" / "users"
    publish_secret(users_file.parent, 1, {"users": "shop read-only one"})
    primary = cluster.start_primary(password_file=password_file, users_file=users_file)
    with connect_user(primary, "shop", "one") as client:
        publish_secret(users_file.parent, 2, {"users": "shop read-only one\nshop read-only two"})
        wait_for_password(primary, "shop", "two")
        assert client.execute("DBSIZE") == 0
        replace_file(users_file, "shop read-only two")
        assert client.read_until_closed() == b""
    assert not is_accepted(primary, "shop", "one")
    users_file.write_text("shop read-only three")
    wait_for_password(primary, "shop", "three")


def test_keep_the_users_and_report_a_bad_file(
    cluster: Cluster, password_file: Path, tmp_path: Path
) -> None:
    users_file = tmp_path / "users"
    users_file.write_text("shop read-only one")
    primary = cluster.start_primary(password_file=password_file, users_file=users_file)
    with connect_user(primary, "shop", "one") as client:
        replace_file(users_file, "other operator two\nshop hunter2")
        wait_for_error(primary, "line 2")
        assert not is_accepted(primary, "other", "two")
        users_file.write_text("")
        wait_for_error(primary, "it is empty")
        users_file.unlink()
        wait_for_error(primary, "No such file")
        assert client.execute("DBSIZE") == 0
        assert is_accepted(primary, "shop", "one")
    replace_file(users_file, "other operator two")
    wait_until(lambda: "credentials_error" not in primary.get_info("server"), "the recovery")
    assert is_accepted(primary, "other", "two")
    wait_until(lambda: "keeping the previous passwords" in primary.read_log(), "the log line")
    assert "hunter2" not in primary.read_log()


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [("shop admin x", "read-only, read-write or operator"), ("a read-only open sesame", "node")],
)
def test_refuse_to_start_with_a_bad_users_file(
    cluster: Cluster, password_file: Path, tmp_path: Path, text: str, expected_message: str
) -> None:
    (tmp_path / "users").write_text(text)
    node = cluster.create_node().spawn(password_file=password_file, users_file=tmp_path / "users")
    assert node.wait_for_exit() != 0
    assert "line 1" in node.read_log()
    assert expected_message in node.read_log()


def test_read_a_password_from_a_pipe_once(cluster: Cluster, tmp_path: Path) -> None:
    pipe_path, users_file = tmp_path / "pipe", tmp_path / "users"
    os.mkfifo(pipe_path)
    users_file.write_text("# No users")
    threading.Thread(target=pipe_path.write_text, args=("piped",), daemon=True).start()
    node = cluster.create_node().spawn(password_file=pipe_path, users_file=users_file)
    wait_until(lambda: "listening" in node.read_log(), "the start")
    replace_file(users_file, "shop read-only one")
    wait_for_password(node, "shop", "one")
    assert is_accepted(node, "default", "piped")


def test_rotate_the_secret_while_nodes_restart(cluster: Cluster, tmp_path: Path) -> None:
    paths = [tmp_path / f"{name}-password" for name in ("primary", "replica", "router")]
    for path in paths:
        path.write_text("old\n")
    primary = cluster.start_primary(password_file=paths[0])
    replica = cluster.start_replica(primary, password_file=paths[1]).wait_until_serving()
    router = start_router(cluster, primary, replica, password_file=paths[2])
    nodes = [primary, replica, router]

    def check_new_connections() -> None:
        replica.restart()
        router.restart()
        primary.close_connection()
        router.wait_for_nodes(2).execute("HINCRBY", "k", "n", 1)
        replica.wait_until_serving(primary.get_position())

    for node, path in zip(nodes, paths, strict=True):
        replace_file(Path(f"{path}.next"), "new\n")
        wait_for_password(node, "default", "new")
        assert is_accepted(node, "default", "old")
        check_new_connections()
    for node, path in zip(nodes, paths, strict=True):
        Path(f"{path}.next").replace(path)
        wait_for_password(node, "default", "old", is_valid=False)
        check_new_connections()
    (tmp_path / "stale").write_text("old\n")
    cluster.start_replica(primary, password_file=tmp_path / "stale").wait_for_detail("password")


def test_reload_the_certificate_for_clients_peers_and_http(
    cluster: Cluster, tmp_path: Path
) -> None:
    old_flags, new_flags = (create_certificate(tmp_path / name) for name in ("old", "new"))
    directory = tmp_path / "secret"

    def publish_pair(version: int, certificate: dict[str, Path], key: dict[str, Path]) -> None:
        paths = (certificate["tls_cert_file"], key["tls_key_file"])
        publish_secret(directory, version, {path.name: path.read_text() for path in paths})

    def has_certificate(port: int, flags: dict[str, Path]) -> bool:
        context = ssl.create_default_context(cafile=flags["tls_cert_file"])
        with socket.create_connection(("127.0.0.1", port)) as plain_socket:
            try:
                context.wrap_socket(plain_socket, server_hostname="127.0.0.1").close()
            except ssl.SSLCertVerificationError:
                return False
        return True

    publish_pair(1, old_flags, old_flags)
    flags = {name: directory / path.name for name, path in old_flags.items()}
    http_port = allocate_port()
    primary = cluster.create_node(http_port=http_port, **flags)
    replica = cluster.create_node(replica_of=primary.address, **flags)
    primary.client_options = replica.client_options = {"ssl": True, "ssl_cert_reqs": "none"}
    cluster.wait_for_primary([primary.start()])
    replica.start().wait_until_serving()
    client_id = primary.execute("CLIENT", "ID")

    publish_pair(2, new_flags, old_flags)
    wait_for_error(primary, "node.crt")
    assert has_certificate(primary.port, old_flags)
    publish_pair(3, new_flags, new_flags)
    for port in (primary.port, http_port, replica.port):
        wait_until(lambda port=port: has_certificate(port, new_flags), "the new certificate")
    assert primary.execute("CLIENT", "ID") == client_id
    # The replica must now dial with the new authority.
    cluster.wait_for_primary([primary.restart()]).execute("HSET", "k", "n", 1)
    replica.wait_until_serving(primary.get_position())
    with RawClient(primary.port) as client:
        assert "requires TLS" in client.execute("PING").message
