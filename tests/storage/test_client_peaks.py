"""Many clients with large requests and replies, on a full node of 1 GiB."""

import contextlib
import random
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis
from memory_cgroups import create_cgroups, join_cgroup

from harness import Cluster, Node, wait_until
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.router import start_router

MIB = 1 << 20
CLIENT_COUNT = 24


@pytest.fixture
def cgroup() -> Iterator[Path]:
    with create_cgroups(1, 1024 * MIB) as paths:
        yield paths[0]


def fill_tmpfs(node: Node, path: Path, byte_count: int) -> None:
    """The file counts toward the cgroup of `node`."""
    subprocess.run([*node.command_prefix, "fallocate", "-l", str(byte_count), path], check=True)


def get_detail(node: Node) -> str:
    return node.get_info("all").get("detail", "")


@pytest.mark.parametrize("max_memory", [None, "750mb"])
def test_survive_large_requests_and_replies_together(
    cgroup: Path, cluster: Cluster, max_memory: str | None
) -> None:
    """With 750 MiB of data, the budgets of clients and reads no longer fit the process."""
    node = join_cgroup(cluster.create_node(threads=16, max_memory=max_memory), cgroup).start()
    cluster.wait_for_primary().execute("HSET", "large", "f", bytes(60 * MIB))
    with contextlib.suppress(redis.OutOfMemoryError):
        for number in range(1000):
            node.execute("HSET", number, "f", bytes(4 * MIB))
    # Each with its number of replies.
    requests = [
        (encode_request("EXISTS", bytes(50 * MIB)), 1),
        (b"HGET large f\n", 1),
        (b"MULTI\nDEL absent\nHGET large f\nHGET large f\nEXEC\n", 5),
    ]

    def send_requests(seed: int) -> None:
        for request, reply_count in random.Random(seed).choices(requests, k=12):
            with contextlib.suppress(OSError, EOFError), RawClient(node.port) as client:
                client.send_bytes(request)
                for _ in range(reply_count):
                    client.read_reply()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_requests, range(CLIENT_COUNT)))
    is_running = node.is_running()
    node.kill()
    assert is_running


@pytest.mark.parametrize(
    "request_text",
    [
        "FT.SEARCH i * RETURN 1 f",
        "FT.SEARCH i * SORTBY f NOCONTENT",
        "FT.SEARCH i * RETURN 1 payload",
        "FT.AGGREGATE i * LOAD 1 @f",
    ],
)
def test_survive_concurrent_searches_that_copy_a_large_value(
    cgroup: Path, cluster: Cluster, request_text: str
) -> None:
    node = join_cgroup(cluster.create_node(threads=16, max_memory="700mb"), cgroup).start()
    cluster.wait_for_primary().execute("FT.CREATE", "i", "PREFIX", 1, "d:", "SCHEMA", "f", "TEXT")
    node.execute("HSET", "d:small", "f", "word")
    node.execute("HSET", "d:large", "f", b" " * (60 * MIB), "payload", bytes(10_000))
    with contextlib.suppress(redis.OutOfMemoryError):
        for number in range(1000):
            node.execute("HSET", number, "f", bytes(4 * MIB))
    barrier = threading.Barrier(CLIENT_COUNT)

    def send_requests(_: int) -> None:
        for _ in range(2):
            barrier.wait()
            with contextlib.suppress(OSError, EOFError), RawClient(node.port) as client:
                client.send_bytes(encode_request(*request_text.split()))
                client.read_reply()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_requests, range(CLIENT_COUNT)))
    is_running = node.is_running()
    node.kill()
    assert is_running


@pytest.mark.parametrize("command", ["HSET", "EXISTS"])
def test_survive_large_requests_of_several_routers(
    cgroup: Path, cluster: Cluster, command: str
) -> None:
    node = join_cgroup(cluster.create_node(max_memory="760mb"), cgroup).start()
    cluster.wait_for_primary()
    routers = [start_router(cluster, node) for _ in range(4)]
    with contextlib.suppress(redis.OutOfMemoryError):
        for number in range(1000):
            node.execute("HSET", number, "f", bytes(4 * MIB))
    request = encode_request(command, "large", "f", bytes(60 * MIB))
    barrier = threading.Barrier(len(routers))

    def send_request(router: Node) -> object:
        with RawClient(router.port) as client:
            barrier.wait()
            client.send_bytes(request)
            return client.read_reply()

    with ThreadPoolExecutor(len(routers)) as executor:
        replies = list(executor.map(send_request, routers))
    assert node.is_running()
    if command == "HSET":
        assert all(isinstance(own, ErrorReply) and own.message.startswith("OOM") for own in replies)
        assert [router.execute("DEL", key) for key, router in enumerate(routers)] == [1] * 4
    for router in routers:
        assert wait_until(lambda router=router: router.execute("EXISTS", 10), "a routed read")
    node.kill()


@pytest.fixture
def small_cgroup() -> Iterator[Path]:
    with create_cgroups(1, 384 * MIB) as paths:
        yield paths[0]


@pytest.mark.xfail(reason="a link does not wait for the memory of a reply", strict=False)
def test_wait_for_the_memory_of_a_routed_reply(small_cgroup: Path, cluster: Cluster) -> None:
    """A direct connection refuses a reply only after it has waited for 4 s."""
    node = cluster.create_node(max_memory="1gb", max_client_memory="1gb")
    cluster.wait_for_primary([join_cgroup(node, small_cgroup).start()])
    node.execute("FT.CREATE", "i", "PREFIX", 1, "d:", "SCHEMA", "n", "NUMERIC")
    for number in range(100):
        node.execute("HSET", f"d:{number}", "n", 1, "f", bytes(MIB // 2))
    with contextlib.suppress(redis.OutOfMemoryError):
        for number in range(200):
            node.execute("HSET", number, "f", bytes(2 * MIB))
    router = start_router(cluster, node)
    end_time, early_refusals = time.monotonic() + 10, []

    def read_pages(result_count: int) -> None:
        with RawClient(router.port) as client:
            while not early_refusals and (start_time := time.monotonic()) < end_time:
                reply = client.execute("FT.SEARCH", "i", "*", "LIMIT", 0, result_count)
                is_refused = isinstance(reply, ErrorReply) and "OOM a reply of" in reply.message
                if is_refused and time.monotonic() - start_time < 3:
                    early_refusals.append(reply.message)

    result_counts = [60, 24, 24] + [3] * 6
    with ThreadPoolExecutor(len(result_counts)) as executor:
        list(executor.map(read_pages, result_counts))
    node.kill()
    assert not early_refusals


def test_evict_a_transaction_that_fits_the_budget_but_not_the_process(
    cgroup: Path, cluster: Cluster
) -> None:
    node = join_cgroup(cluster.create_node(max_client_memory="2gb"), cgroup).start()
    requests = b"MULTI\n" + encode_request("EXISTS", bytes(100_000)) * 600
    with contextlib.ExitStack() as stack:
        stack.callback(node.kill)
        errors = []
        for _ in range(20):
            client = stack.enter_context(RawClient(node.port))
            client.send_bytes(requests)
            replies = (client.read_reply() for _ in range(601))
            errors.append(next((r for r in replies if isinstance(r, ErrorReply)), None))
        assert errors[0] is None
        assert any(reply and reply.message.startswith("OOM") for reply in errors)


def test_refuse_writes_before_files_on_a_tmpfs_fill_the_cgroup(
    cgroup: Path, cluster: Cluster
) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        node = join_cgroup(cluster.create_node(data_dir=directory), cgroup)
        stack.callback(node.kill)
        cluster.wait_for_primary([node.start()])

        def write_documents() -> None:
            for number in range(1000):
                node.execute("HSET", number, "f", b"x" * (4 * MIB))

        with pytest.raises(redis.OutOfMemoryError):
            write_documents()
        key_count = node.execute("DBSIZE")
        assert key_count >= 20
        assert node.restart().wait_until_serving().execute("DBSIZE") == key_count
        cluster.wait_for_primary().execute("FLUSHALL")

        def is_write_accepted() -> bool:
            with contextlib.suppress(redis.OutOfMemoryError):
                return bool(node.execute("HSET", "key", "f", bytes(4 * MIB)))
            return False

        wait_until(is_write_accepted, "an accepted write")


def test_survive_a_checkpoint_of_a_replica_on_a_tmpfs(cgroup: Path, cluster: Cluster) -> None:
    primary = cluster.start_primary(max_memory="2gb")
    for number in range(132):
        # Zeros would be holes in the file.
        primary.execute("HSET", number, "f", b"x" * (4 * MIB))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        replica = join_cgroup(cluster.create_node(data_dir=directory), cgroup)
        stack.callback(replica.kill)
        replica.start(replica_of=primary.address).wait_until_serving().wait_for_all_vectors(15)
        with pytest.raises(redis.ResponseError, match="on a tmpfs"):
            replica.execute("SAVE")
        assert replica.execute("DBSIZE") == 132


@pytest.mark.parametrize("document_count", [64, 132])
def test_restart_a_replica_that_has_followed_the_stream_on_a_tmpfs(
    cgroup: Path, cluster: Cluster, document_count: int
) -> None:
    """132 documents and their log exceed the cgroup, so that replica may need a delete to serve."""
    primary = cluster.start_primary(max_memory="2gb")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        replica = join_cgroup(cluster.create_node(data_dir=directory), cgroup)
        stack.callback(replica.kill)
        replica.start(replica_of=primary.address).wait_until_serving()
        for number in range(document_count):
            primary.execute("HSET", number, "f", b"x" * (4 * MIB))
        if document_count == 64:
            replica.wait_until_serving(primary.get_position()).restart()
        else:
            wait_until(lambda: "on a tmpfs" in get_detail(replica), "a full log")
            replica.restart()

            def has_survived_redo() -> bool:
                info = replica.get_info()
                return info["state"] == "serving" or "a snapshot needs" in info.get("detail", "")

            wait_until(has_survived_redo, "the end of the redo")
            primary.execute("DEL", *range(64, document_count))
        replica.wait_until_serving(primary.get_position()).wait_for_all_vectors()
        assert replica.execute("DBSIZE") == 64
        assert all(replica.execute("HGET", key, "f") == b"x" * (4 * MIB) for key in range(64))


def test_keep_the_only_copy_on_a_tmpfs_whose_log_leaves_no_memory_for_it(
    cgroup: Path, cluster: Cluster
) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        node = join_cgroup(cluster.create_node(data_dir=directory, max_memory="1gb"), cgroup)
        stack.callback(node.kill)
        cluster.wait_for_primary([node.start()]).execute("FT.CREATE", "i", "SCHEMA", "f", "TAG")
        for number in range(40):
            node.execute("HSET", number, "f", random.Random(number).randbytes(1 << 18).hex(",", 4))
        node.kill()
        filler_path = Path(directory, "filler")
        fill_tmpfs(node, filler_path, 850 * MIB)
        node.start()
        wait_until(lambda: "files on a tmpfs" in get_detail(node), "the sizes")
        filler_path.unlink()
        assert node.restart().wait_until_serving().execute("DBSIZE") == 40


@pytest.mark.parametrize("second_key", [None, "key", "other"])
def test_stop_before_one_record_that_does_not_fit_beside_a_tmpfs(
    cgroup: Path, cluster: Cluster, second_key: str | None
) -> None:
    """The tags of one value take about 180 MiB. A replacement needs no memory for a second set."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        node = join_cgroup(cluster.create_node(data_dir=directory, max_memory="1gb"), cgroup)
        stack.callback(node.kill)
        cluster.wait_for_primary([node.start()]).execute("FT.CREATE", "i", "SCHEMA", "f", "TAG")
        for seed, key in enumerate(filter(None, ["key", second_key])):
            tags = random.Random(seed).randbytes(10 * MIB).hex(",", 4)
            with node.connect() as client:
                client.pipeline().delete("key").hset(key, "f", tags).execute()
        node.kill()
        filler_path = Path(directory, "filler")
        fill_tmpfs(node, filler_path, (520 if second_key else 820) * MIB)
        node.start()
        if not second_key:
            wait_until(lambda: "files on a tmpfs" in get_detail(node), "the sizes")
            filler_path.unlink()
            node.restart()
        assert node.wait_until_serving().execute("DBSIZE") == 1


def test_redo_overwrites_on_a_tmpfs_whose_sum_exceeds_the_free_memory(
    cgroup: Path, cluster: Cluster
) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        node = join_cgroup(cluster.create_node(data_dir=directory, max_memory="1gb"), cgroup)
        stack.callback(node.kill)
        cluster.wait_for_primary([node.start()]).execute("FT.CREATE", "i", "SCHEMA", "f", "TAG")
        for number in range(40):
            node.execute("HSET", "key", "f", random.Random(number).randbytes(1 << 18).hex(",", 4))
        node.kill()
        fill_tmpfs(node, Path(directory, "filler"), 820 * MIB)
        assert node.start().wait_until_serving().execute("DBSIZE") == 1


def test_restart_a_replica_whose_log_has_filled_a_tmpfs(cgroup: Path, cluster: Cluster) -> None:
    """The data and their files do not fit together, so it serves again after a delete."""
    primary = cluster.start_primary(max_memory="2gb")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        replica = join_cgroup(cluster.create_node(data_dir=directory), cgroup)
        stack.callback(replica.kill)
        replica.start(replica_of=primary.address).wait_until_serving().execute("SAVE")
        replica.kill()
        for number in range(160):
            primary.execute("HSET", number, "f", b"x" * (4 * MIB))
        for _ in range(2):
            replica.start()
            wait_until(lambda: "bytes" in get_detail(replica), "the sizes")
            replica.kill()
        primary.execute("DEL", *range(10, 160))
        assert replica.start().wait_until_serving(primary.get_position()).execute("DBSIZE") == 10
