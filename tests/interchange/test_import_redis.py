"""`vecgraft import --from-redis`, against a real `redis-server`."""

import contextlib
import subprocess

import pytest
import redis

from harness import allocate_port, wait_until
from harness.certificate import create_certificate
from harness.interchange import (
    create_unusual_documents,
    finish_command,
    read_documents,
    run_command,
    start_command,
    write_documents,
)
from harness.proxy import Proxy
from harness.support import require_program


@pytest.fixture
def start_redis(tmp_path):
    """Returns a function that starts a Redis on loopback, and returns its port and a client."""
    processes = []

    def start_redis(flags="", **client_options):
        port = allocate_port()
        command = f"{require_program('redis-server')} --bind 127.0.0.1 --port {port} {flags}"
        processes.append(subprocess.Popen([*command.split(), "--save", ""], cwd=tmp_path))
        client = redis.Redis("127.0.0.1", port, protocol=2, **client_options)

        def is_listening():
            with contextlib.suppress(redis.ConnectionError):
                return client.ping()

        wait_until(is_listening, "Redis")
        return port, client

    yield start_redis
    for process in processes:
        process.kill()
        process.wait()


def test_copy_hashes_with_their_expiry_times(start_redis, primary, tmp_path):
    port, source = start_redis("--requirepass p@ss", password="p@ss", db=2)
    documents = create_unusual_documents()
    write_documents(source, documents)
    source.set("string", "1")
    source.rpush("list", "1")
    command = f"import --address {primary.address} --from-redis"
    url = f"redis://:p%40ss@127.0.0.1:{port}/2"
    assert "NOAUTH" in run_command(f"{command} 127.0.0.1:{port}", tmp_path, 1)
    run_command(f"{command} {url} --prefix a*[", tmp_path)
    assert primary.execute("KEYS", "*") == [b"a*[\\"]
    assert "Skipped 2 keys that are not hashes" in run_command(f"{command} {url}", tmp_path)
    assert read_documents(primary.connect()) == documents

    schema = "f VECTOR FLAT 6 TYPE FLOAT32 DIM 9 DISTANCE_METRIC L2"
    primary.execute(*f"FT.CREATE i PREFIX 1 value:6 SCHEMA {schema}".split())
    output = run_command(f"{command} {url}", tmp_path, 1)
    assert 'key "value:6": field "f": it has 8 bytes' in output


@pytest.mark.xfail(
    reason="the value looks like one for another schema", strict=True, raises=AssertionError
)
def test_copy_a_hash_with_a_value_that_an_index_refuses(start_redis, primary, tmp_path):
    port, source = start_redis()
    documents = {b"a": ({b"price": b"1"}, -1), b"b": ({b"price": b"cheap"}, -1)}
    write_documents(source, documents)
    primary.execute("FT.CREATE", "i", "SCHEMA", "price", "NUMERIC")
    run_command(f"import --address {primary.address} --from-redis 127.0.0.1:{port}", tmp_path)
    assert read_documents(primary.connect()) == documents


def test_copy_over_tls_without_the_commands_of_redis_7(start_redis, primary, tmp_path):
    certificate, key = create_certificate(tmp_path / "tls").values()
    tls_port = allocate_port()
    flags = f"--tls-port {tls_port} --tls-cert-file {certificate} --tls-key-file {key}"
    _, source = start_redis(
        f"{flags} --tls-ca-cert-file {certificate} --rename-command PEXPIRETIME x"
    )
    source.execute_command("ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@all", "-@write")
    (tmp_path / "secret").write_text("secret\n")
    write_documents(source, {b"a": ({b"f": b"1"}, 4_000_000_000_000), b"b": ({b"f": b""}, -1)})
    run_command(
        f"import --from-redis rediss://reader:@127.0.0.1:{tls_port} --redis-password-file secret "
        f"--redis-tls-ca-file {certificate} --redis-tls-cert-file {certificate} "
        f"--redis-tls-key-file {key} --address {primary.address}",
        tmp_path,
    )
    assert read_documents(primary.connect()) == {
        b"a": ({b"f": b"1"}, pytest.approx(4_000_000_000_000, abs=60_000)),
        b"b": ({b"f": b""}, -1),
    }


def test_resume_after_a_kill_and_a_lost_connection(start_redis, primary, tmp_path):
    port, source = start_redis()
    documents = {b"k%d" % index: ({b"f": b"%d" % index}, -1) for index in range(20_000)}
    write_documents(source, documents)
    with contextlib.closing(Proxy(port)) as proxy:
        command = f"import --from-redis {proxy.address} --address {primary.address}"
        # About 150 bytes pass for each key.
        proxy.pause_byte_count = 2_000_000
        with start_command(command, tmp_path):
            wait_until(lambda: any((tmp_path / "progress").glob("*.json")), "a checkpoint")
            wait_until(lambda: proxy.forwarded_byte_count >= 2_000_000, "the pause")
        assert primary.execute("DBSIZE") < len(documents)
        proxy.pause_byte_count = pause_byte_count = proxy.forwarded_byte_count + 500_000
        proxy.resume()
        with start_command(command, tmp_path) as process:
            wait_until(lambda: proxy.forwarded_byte_count >= pause_byte_count, "the second pause")
            proxy.drop_connections()
            proxy.resume()
            output = finish_command(process)
    assert "Resuming after" in output
    assert "Retrying" in output
    assert read_documents(primary.connect()) == documents


def test_remove_an_expiry_time_that_the_source_has_lost(start_redis, primary, tmp_path):
    port, source = start_redis()
    write_documents(primary.connect(), {b"a": ({b"f": b"1"}, 4_000_000_000_000)})
    write_documents(source, {b"a": ({b"f": b"2"}, -1)})
    run_command(f"import --from-redis 127.0.0.1:{port} --address {primary.address}", tmp_path)
    assert read_documents(primary.connect()) == read_documents(source)


def test_copy_from_a_redis_at_its_memory_limit(start_redis, primary, tmp_path):
    port, source = start_redis()
    write_documents(source, {b"a": ({b"f": b"1"}, 4_000_000_000_000)})
    source.config_set("maxmemory", 1)
    run_command(f"import --from-redis 127.0.0.1:{port} --address {primary.address}", tmp_path)
    assert read_documents(primary.connect()) == read_documents(source)


def test_read_exact_expiry_times_from_a_node_of_a_cluster(start_redis, primary, tmp_path):
    port, source = start_redis(
        f"--cluster-enabled yes --cluster-port {allocate_port()} --cluster-require-full-coverage no"
    )
    source.execute_command("CLUSTER", "ADDSLOTS", source.execute_command("CLUSTER", "KEYSLOT", "a"))
    wait_until(lambda: source.cluster("info")["cluster_state"] == "ok", "the slot")
    write_documents(source, {b"a": ({b"f": b"1"}, 4_000_000_000_000)})
    run_command(f"import --from-redis 127.0.0.1:{port} --address {primary.address}", tmp_path)
    assert read_documents(primary.connect()) == {b"a": ({b"f": b"1"}, 4_000_000_000_000)}
    assert "cmdstat_pttl" not in source.info("commandstats")


def test_refuse_a_replica_that_has_not_synced(start_redis, primary, tmp_path):
    port, _ = start_redis(f"--replicaof 127.0.0.1 {allocate_port()}")
    command = f"import --from-redis 127.0.0.1:{port} --address {primary.address}"
    assert "a replica without a link to its primary" in run_command(command, tmp_path, 1)
