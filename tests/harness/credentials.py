"""Password and user files, and their reload."""

from pathlib import Path

from harness.node import Node
from harness.raw_client import RawClient
from harness.support import wait_until


def replace_file(path: Path, text: str) -> None:
    temporary_path = path.with_name("temporary")
    temporary_path.write_text(text)
    temporary_path.replace(path)


def connect_user(node: Node, name: str, password: str) -> RawClient:
    client = RawClient(node.port)
    assert client.execute("AUTH", name, password) == b"OK"
    return client


def is_accepted(node: Node, name: str, password: str) -> bool:
    with RawClient(node.port) as client:
        return bool(client.execute("AUTH", name, password) == b"OK")


def wait_for_password(node: Node, name: str, password: str, is_valid: bool = True) -> None:
    description = f"{node.address} {'accepting' if is_valid else 'refusing'} a password of {name}"
    wait_until(lambda: is_accepted(node, name, password) == is_valid, description)
