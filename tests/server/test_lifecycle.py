"""Flags, logs, SIGTERM and rolling restarts."""

import contextlib
import itertools
import json
import threading
from functools import partial

import redis

from harness import Cluster, Node, encode_vector, wait_for_convergence, wait_until
from harness.background import run_in_background
from harness.products import build_search, load_products
from harness.raw_client import RawClient, encode_request


def test_read_flags_from_environment_and_log_json(cluster: Cluster) -> None:
    node = cluster.create_node(shards=None)
    node.environment = {"VECGRAFT_SHARDS": "11", "VECGRAFT_LOG_FORMAT": "json"}
    assert node.start().wait_until_serving().get_info()["shard_count"] == "11"
    assert node.terminate() == 0
    entries = [json.loads(line) for line in node.read_log().splitlines()]
    assert any(e["message"] == "listening" and e["address"] == node.address for e in entries)


def test_name_bad_flag_and_exit(cluster: Cluster, primary: Node) -> None:
    cases: list[tuple[dict[str, object], str]] = [
        ({"shards": 1025}, "--shards"),
        ({"data_dir": None}, "--data-dir"),
        ({"max_memory": "much"}, "--max-memory"),
        ({"voters": primary.address}, "--voters"),
        ({"password_file": "/dev/null"}, "--password-file"),
        ({"http_port": primary.port}, f"cannot listen on {primary.address}"),
        ({"data_dir": primary.data_directory}, str(primary.data_directory)),
    ]
    for flags, expected_text in cases:
        node = cluster.create_node(**flags).spawn()
        assert node.wait_for_exit() in (1, 2)
        assert expected_text in node.read_log()


def test_acknowledge_exactly_the_applied_writes_at_sigterm(primary: Node) -> None:
    with RawClient(primary.port) as client:
        client.send_bytes(encode_request("HINCRBY", "k", "n", 1) * 2000)
        assert client.read_reply() == 1
        assert primary.terminate() == 0
        acknowledged_count = 1 + len(client.read_until_closed().splitlines())
    assert int(primary.start().wait_until_serving().execute("HGET", "k", "n")) == acknowledged_count


def test_restart_voters_in_turn_without_failed_search_or_lost_write(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    load_products(voters[0])
    replicas = [cluster.start_replica(*voters, shards=shards) for shards in (3, 5)]
    for replica in replicas:
        replica.wait_until_serving(voters[0].get_position())
    acknowledged_keys: list[str] = []

    def write_keys(is_done: threading.Event) -> None:
        clients = itertools.cycle([voter.connect() for voter in voters])
        keys = (f"p:{number}" for number in itertools.count(100))
        while not is_done.wait(0.005):
            client = next(clients)
            with contextlib.suppress(redis.RedisError):
                while not is_done.is_set():
                    key = next(keys)
                    client.hset(key, "v", encode_vector([int(key[2:]), 0]))
                    acknowledged_keys.append(key)

    def search_replica(replica: Node, is_done: threading.Event) -> None:
        client, last_position = replica.connect(), 0
        while not is_done.wait(0.001):
            position, hits = client.execute_command("WITHPOSITION", *build_search(0))
            assert hits == [3, b"p:0", b"p:1", b"p:2"]
            assert position >= last_position
            last_position = position

    def wait_for_more_writes() -> None:
        expected_count = len(acknowledged_keys) + 50
        wait_until(lambda: len(acknowledged_keys) >= expected_count, "acknowledged writes")

    with run_in_background(write_keys, *(partial(search_replica, r) for r in replicas)):
        for voter in voters:
            wait_for_more_writes()
            was_primary = voter.is_primary()
            assert voter.terminate() == 0
            assert not was_primary or "handed over leadership" in voter.read_log()
            wait_for_more_writes()
            voter.start().wait_until_serving()
    wait_for_convergence(voters + replicas)
    assert replicas[0].execute("EXISTS", *acknowledged_keys) == len(acknowledged_keys)
