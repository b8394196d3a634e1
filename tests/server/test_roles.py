"""Every command against every role, on a node and through a router."""

import base64
import re
from pathlib import Path

import pytest
import redis

from harness import Cluster, Node, allocate_port, wait_until
from harness.credentials import connect_user, replace_file
from harness.http_client import fetch_path
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.router import start_router

ROLES = ["none", "read-only", "read-write", "operator"]
TABLE_PATH = Path(__file__).parents[2] / "crates/protocol/src/command/table.rs"
VECTOR = "v VECTOR FLAT 6 TYPE FLOAT32 DIM 1 DISTANCE_METRIC L2"

# For each role, the commands that it is the lowest to be allowed, each with valid arguments.
EXPECTATIONS = {
    "none": {"AUTH": "operator operator-password", "HELLO": "3 AUTH operator operator-password"}
    | dict.fromkeys(["QUIT", "RESET"], ""),
    "read-only": {
        "FT.SEARCH": "i *",
        "FT.AGGREGATE": "i *",
        "FT.HYBRID": "i SEARCH red VSIM @v $q PARAMS 2 q abcd",
        "FT.TAGVALS": "i t",
        "FT.PROFILE": "i SEARCH QUERY *",
        "FT.INFO": "i",
        "FT.CURSOR READ": "i 1",
        "FT.CURSOR DEL": "i 1",
        "SCAN": "0",
        "SELECT": "0",
        "WAIT": "0 1",
        "CLIENT SETINFO": "LIB-NAME a",
    }
    | dict.fromkeys(["HGET", "HMGET", "HEXISTS", "HSTRLEN"], "k n")
    | dict.fromkeys(["HGETALL", "HKEYS", "HVALS", "HLEN", "EXISTS", "WATCH", "TYPE"], "k")
    | dict.fromkeys(["TTL", "PTTL", "KEYS", "ECHO", "CLIENT SETNAME", "CONFIG GET"], "k")
    | dict.fromkeys(["EXPIRETIME", "PEXPIRETIME"], "k")
    | dict.fromkeys(["SUBSCRIBE", "PSUBSCRIBE", "UNSUBSCRIBE", "PUNSUBSCRIBE"], "channel")
    | dict.fromkeys(["FT._LIST", "DBSIZE", "MULTI", "EXEC", "DISCARD", "UNWATCH", "PING"], "")
    | dict.fromkeys(["ACL WHOAMI", "CLIENT ID", "CLIENT INFO", "CLIENT GETNAME"], "")
    | dict.fromkeys(["INFO", "ROLE", "TIME", "NODES", "MODULE LIST", "SENTINEL MASTERS"], "")
    | dict.fromkeys(["SENTINEL MASTER", "SENTINEL REPLICAS", "SENTINEL SLAVES"], "vecgraft")
    | dict.fromkeys(["SENTINEL SENTINELS", "SENTINEL GET-MASTER-ADDR-BY-NAME"], "vecgraft"),
    "read-write": {
        "HSETEX": "k FIELDS 1 n 2",
        "HDEL": "k n",
        "WITHVERSION": "1 HSET k n 2",
        "_HSETUNCHECKED": "k f v",
        "_UNCHANGED": "0 0 k",
    }
    | dict.fromkeys(["HSET", "HMSET", "HSETNX", "HINCRBY", "HINCRBYFLOAT"], "k n 2")
    | dict.fromkeys(["EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT"], "k 9000000000")
    | dict.fromkeys(["PERSIST", "DEL", "UNLINK"], "k"),
    "operator": {
        "FT.CREATE": "j SCHEMA n NUMERIC",
        "FT.ALTER": "i SCHEMA ADD m NUMERIC",
        "FT.ALIASADD": "a i",
        "FT.ALIASUPDATE": "a i",
        "FT.ALIASDEL": "a",
        "FT.DROPINDEX": "i DD",
        "CLIENT KILL": "ID 1000000",
        "CONFIG SET": "slowlog-max-len 5",
        "BACKUP": "nightly",
        "BACKUP.START": "nightly",
        "BACKUP.CANCEL": "",
    }
    | dict.fromkeys(["FLUSHALL", "FLUSHDB", "DEBUG DIGEST", "CLIENT LIST"], "")
    | dict.fromkeys(["SLOWLOG GET", "SLOWLOG LEN", "SLOWLOG RESET"], "")
    | dict.fromkeys(["INIT", "UPGRADE FINALIZE", "FAILOVER", "SAVE", "BGSAVE"], "")
    | dict.fromkeys(["REPLICAOF", "SLAVEOF"], "NO ONE")
    | dict.fromkeys(["VOTER ADD", "VOTER REMOVE"], "127.0.0.1 OWN_PORT")
    | {"SHUTDOWN": ""},
}


def format_users(**roles: str) -> str:
    """Each role has a user of its name, and `roles` maps further names to theirs."""
    roles |= {role: role for role in ROLES[1:]}
    return "".join(f"{name} {role} {name}-password\n" for name, role in roles.items())


def connect_as(node: Node, name: str) -> RawClient:
    return RawClient(node.port) if name == "none" else connect_user(node, name, f"{name}-password")


def get_error_code(reply: object) -> str | None:
    return reply.message.split()[0] if isinstance(reply, ErrorReply) else None


@pytest.fixture
def users_file(tmp_path: Path) -> Path:
    path = tmp_path / "users"
    path.write_text(format_users(alice="operator", bob="read-write"))
    return path


@pytest.fixture(params=["direct", "routed"])
def endpoint(request, cluster: Cluster, password_file: Path, users_file: Path) -> Node:
    """A node or a router that has the users, with an index and three documents."""
    flags = {"users_file": users_file, "http_port": allocate_port()}
    if request.param == "direct":
        node = cluster.start_primary(password_file=password_file, **flags)
    else:
        primary = cluster.start_primary(password_file=password_file)
        node = start_router(cluster, primary, password_file=password_file, **flags)
    node.execute(*f"FT.CREATE i SCHEMA n NUMERIC t TAG title TEXT {VECTOR}".split())
    for key in ("k", "l", "m"):
        node.execute("HSET", key, "n", 1, "t", "a", "title", "red", "v", "abcd")
    return node


def test_have_one_expectation_for_each_command_of_the_table() -> None:
    names = re.findall(r'^\s*Spec\("([^"]+)"', TABLE_PATH.read_text(), re.MULTILINE)
    assert sorted(names) == sorted(name for group in EXPECTATIONS.values() for name in group)


def test_allow_each_command_to_exactly_its_roles(endpoint: Node) -> None:
    initial_digest = endpoint.execute("DEBUG", "DIGEST")
    for role in ROLES:
        for required_role, commands in EXPECTATIONS.items():
            for name, arguments in commands.items():
                words = f"{name} {arguments}".replace("OWN_PORT", str(endpoint.port)).split()
                with connect_as(endpoint, role) as client:
                    if (role, name) == ("operator", "SHUTDOWN"):
                        client.send_bytes(encode_request(*words))
                        assert endpoint.wait_for_exit() == 0
                        continue
                    code = get_error_code(client.execute(*words))
                if ROLES.index(role) >= ROLES.index(required_role):
                    assert code not in ("NOAUTH", "NOPERM"), (role, name)
                else:
                    assert code == ("NOAUTH" if role == "none" else "NOPERM"), (role, name)
        if role == "read-only":
            assert endpoint.execute("DEBUG", "DIGEST") == initial_digest
        if role == "read-write":
            assert endpoint.execute("FT._LIST") == [b"i"]
            assert endpoint.execute("EXISTS", "l", "m") == 2


def test_refuse_each_forbidden_command_inside_multi_and_the_wrappers(endpoint: Node) -> None:
    initial_digest = endpoint.execute("DEBUG", "DIGEST")
    wrappers = ["WITHPOSITION", "withposition min 0", "WITHVERSION 9", "WITHPOSITION WITHVERSION 9"]
    for role_index, role in enumerate(ROLES[1:3], 1):
        with connect_as(endpoint, role) as client:
            for required_role in ROLES[role_index + 1 :]:
                for name, arguments in EXPECTATIONS[required_role].items():
                    line = f"{name} {arguments}".replace("OWN_PORT", str(endpoint.port))
                    for wrapper in wrappers:
                        reply = client.execute(*f"{wrapper} {line}".split())
                        assert get_error_code(reply) in ("NOPERM", "ERR"), (role, wrapper, name)
                    assert client.execute("MULTI") == b"OK"
                    assert get_error_code(client.execute(*line.split())) == "NOPERM", (role, name)
                    assert client.execute("DBSIZE") == b"QUEUED"
                    assert get_error_code(client.execute("EXEC")) == "EXECABORT", (role, name)
    assert endpoint.execute("DEBUG", "DIGEST") == initial_digest


def test_switch_users_by_hello_auth_and_reset(endpoint: Node) -> None:
    with connect_as(endpoint, "operator") as client:
        assert client.execute("HELLO", 3, "AUTH", "bob", "bob-password", "SETNAME", "a")
        assert get_error_code(client.execute("AUTH", "alice", "bob-password")) == "WRONGPASS"
        assert client.execute("ACL", "WHOAMI") == b"bob"
        assert b" user=bob " in client.execute("CLIENT", "INFO")
        assert get_error_code(client.execute("FLUSHALL")) == "NOPERM"
        client.send_bytes(b"HSET k n 5\r\nMULTI\r\nDEL k\r\nRESET\r\nEXEC\r\nDBSIZE\r\n")
        assert [client.read_reply() for _ in range(4)] == [0, b"OK", b"QUEUED", b"RESET"]
        assert [get_error_code(client.read_reply()) for _ in range(2)] == ["NOAUTH"] * 2
        assert client.execute("AUTH", "open sesame") == b"OK"
        assert client.execute("CLIENT", "GETNAME") is None
        assert client.execute("HMGET", "k", "n") == [b"5"]
        assert isinstance(client.execute("HGETALL", "k"), list)
        client.execute("SUBSCRIBE", "channel")
        assert client.execute("RESET") == b"RESET"
    for protocol in (2, 3):
        reader = endpoint.connect(
            username="read-only", password="read-only-password", protocol=protocol
        )
        assert reader.hget("k", "n") == b"5"
        with pytest.raises(redis.exceptions.NoPermissionError, match=r"'hset'.*read-write"):
            reader.hset("k", "n", 1)


def test_show_a_cursor_only_to_its_user(endpoint: Node) -> None:
    with connect_as(endpoint, "read-only") as client:
        _, cursor_id = client.execute(
            *["FT.AGGREGATE", "i", "*", "LOAD", "1", "n", "WITHCURSOR", "COUNT", "1"]
        )
    with connect_as(endpoint, "bob") as client:
        for subcommand in ("READ", "DEL"):
            reply = client.execute("FT.CURSOR", subcommand, "i", cursor_id)
            assert "Cursor not found" in reply.message
    with connect_as(endpoint, "read-only") as client:
        # The other user has neither advanced nor closed the cursor: two of three rows remain.
        _, next_id = client.execute("FT.CURSOR", "READ", "i", cursor_id)
        assert next_id != 0
        assert client.execute("FT.CURSOR", "READ", "i", next_id)[1] == 0


def test_apply_a_demotion_and_a_removal_to_open_connections(
    endpoint: Node, users_file: Path
) -> None:
    with connect_as(endpoint, "alice") as alice, connect_as(endpoint, "bob") as bob:
        assert [alice.execute("MULTI"), alice.execute("FLUSHALL")] == [b"OK", b"QUEUED"]
        replace_file(users_file, format_users(alice="read-write"))
        assert bob.read_until_closed() == b""
        assert re.match("EXECABORT.*NOPERM.*flushall", alice.execute("EXEC").message)
        assert get_error_code(alice.execute("FLUSHALL")) == "NOPERM"
        assert alice.execute("DEL", "k", "l", "m") == 3
        replace_file(users_file, format_users(alice="operator"))
        wait_until(lambda: alice.execute("FLUSHALL") == b"OK", "the promotion")


def test_serve_http_pages_to_every_role_until_its_removal(endpoint: Node, users_file: Path) -> None:
    for path in ("/", "/nodes", "/metrics"):
        assert fetch_path(endpoint, path)[0] == 401
        for role in ROLES[1:]:
            basic = "Basic " + base64.b64encode(f"{role}:{role}-password".encode()).decode()
            assert fetch_path(endpoint, path, {"Authorization": basic})[0] == 200
    headers = {"Authorization": "Bearer bob-password"}
    assert fetch_path(endpoint, "/metrics", headers)[0] == 200
    replace_file(users_file, format_users())
    wait_until(lambda: fetch_path(endpoint, "/metrics", headers)[0] == 401, "the removal")
