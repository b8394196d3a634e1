"""Unindexed fields on replicas that lack them, under writes and while their holders fail."""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis

from harness import Node, wait_for_convergence, wait_until
from harness.background import repeat_in_background
from harness.catalog import count_syncs

KEY_COUNT = 3000
PAYLOAD_BYTES = 1000


class Products:
    """Hashes with an indexed `price`, and one large or many small other fields."""

    def __init__(self, primary: Node) -> None:
        self.client = primary.connect()
        self.client.response_callbacks.clear()
        self.random = random.Random(1)
        # The position and the fields of each version, oldest first.
        self.versions = {key: [(0, {})] for key in range(KEY_COUNT)}
        self.write_count = 0
        primary.execute(
            *["FT.CREATE", "i", "ON", "HASH", "PREFIX", "1", "p:", "SCHEMA", "price", "NUMERIC"]
        )
        self.execute_writes([(key, self.create_fields(key)) for key in range(KEY_COUNT)])

    def create_fields(self, key):
        field_count = 1 if key % 2 else 40
        fields = {b"price": b"%d" % key}
        for index in range(field_count):
            value = self.random.randbytes(PAYLOAD_BYTES // field_count // 2).hex().encode()
            fields[b"f%d" % index] = value
        return fields

    def write_batch(self):
        """Sets all fields or one, or deletes the key. Half of the writes go to 20 keys."""
        writes = []
        for _ in range(20):
            key = self.random.randrange(self.random.choice([20, KEY_COUNT]))
            choices = [self.create_fields(key), {b"f0": b"%d" % self.write_count}, None]
            writes.append((key, self.random.choices(choices, [3, 2, 1])[0]))
        self.execute_writes(writes)

    def execute_writes(self, writes):
        pipeline = self.client.pipeline(transaction=False)
        for key, fields in writes:
            pairs = [item for pair in (fields or {}).items() for item in pair]
            pipeline.execute_command(
                "WITHPOSITION", "HSET" if fields else "DEL", f"p:{key}", *pairs
            )
        for (key, fields), (position, _) in zip(writes, pipeline.execute(), strict=True):
            versions = self.versions[key]
            versions.append((position, versions[-1][1] | fields if fields else {}))
        self.write_count += len(writes)

    def get_fields(self, key, position):
        return next(fields for start, fields in reversed(self.versions[key]) if start <= position)


class ReadRecorder:
    """Records reads, which are checked once the positions of all writes are known."""

    def __init__(self, node: Node) -> None:
        self.client = node.connect()
        self.client.response_callbacks.clear()
        self.random = random.Random(2)
        self.reads = []

    def record_reads(self):
        key = self.random.randrange(self.random.choice([20, KEY_COUNT]))
        position, items = self.client.execute_command("WITHPOSITION", "HGETALL", f"p:{key}")
        self.reads.append((key, position, None, items))
        names = self.random.choice([None, [b"price", b"f0"]])
        options = ["RETURN", len(names), *names] if names else []
        query = f"@price:[{key} {key + 4}]"
        position, reply = self.client.execute_command(
            "WITHPOSITION", "FT.SEARCH", "i", query, *options
        )
        for name, items in zip(reply[1::2], reply[2::2], strict=True):
            self.reads.append((int(name[2:]), position, names, items[:-2]))

    def wait_for_reads(self, read_count=500):
        end_count = len(self.reads) + read_count
        wait_until(lambda: len(self.reads) >= end_count, f"{read_count} more reads")

    def check_reads(self, products):
        for key, position, names, items in self.reads:
            fields = products.get_fields(key, position)
            expected = [(name, fields[name]) for name in names or fields if name in fields]
            assert list(zip(items[::2], items[1::2], strict=True)) == expected, (key, position)


def read_all_hashes(node):
    pipeline = node.connect().pipeline(transaction=False)
    for key in range(KEY_COUNT):
        pipeline.hgetall(f"p:{key}")
    return pipeline.execute()


@pytest.mark.parametrize(
    ("storage", "fault"),
    [("memory", "kill"), ("memory", "pause"), ("disk", "kill"), ("remote", "pause")],
)
def test_read_the_fields_of_each_position_while_a_holder_fails(cluster, storage, fault):
    primary, proxy = cluster.start_proxied_primary(
        vector_storage="disk" if fault == "kill" else None
    )
    products = Products(primary)
    holder = cluster.start_replica(proxy).wait_for_all_vectors()
    replica = cluster.start_replica(
        proxy, shards=6, vector_storage=storage, failpoints="second-stage"
    )
    assert replica.wait_until_serving().get_local_vector_percent() == 0
    recorder = ReadRecorder(replica)
    with repeat_in_background(recorder.record_reads):
        recorder.wait_for_reads(50)
        with repeat_in_background(products.write_batch):
            recorder.wait_for_reads()
            getattr(holder, fault)()
            if storage != "remote":
                (replica.data_directory / "fetch-vectors").touch()
                replica.wait_for_all_vectors()
            recorder.wait_for_reads()
    recorder.check_reads(products)
    wait_for_convergence([primary, replica])
    assert count_syncs(replica) == 1
    if storage != "remote":
        replica.execute("SAVE")
        replica.restart().wait_until_serving()
        assert replica.get_local_vector_percent() == 100
    assert read_all_hashes(replica) == [versions[-1][1] for versions in products.versions.values()]


def test_refuse_what_needs_absent_payload_and_receive_it_for_a_new_index(cluster):
    primary, proxy = cluster.start_proxied_primary()
    products = Products(primary)
    # A sync also sends the last record.
    primary.execute("HSET", "other", "f", 1)
    replica = cluster.start_replica(proxy, failpoints="second-stage").wait_until_serving()
    assert proxy.forwarded_byte_count < KEY_COUNT * PAYLOAD_BYTES / 8
    assert replica.get_local_vector_percent() == 0
    with pytest.raises(redis.BusyLoadingError, match="local_vector_percent is 0"):
        replica.execute("BACKUP", "incomplete")
    primary.execute(
        *["FT.CREATE", "tags", "ON", "HASH", "PREFIX", "1", "p:", "SCHEMA", "f1", "TAG"]
    )
    replica.wait_until_serving(primary.get_position())
    tag = products.versions[2][-1][1][b"f1"].decode()
    search = ["FT.SEARCH", "tags", f"@f1:{{{tag}}}", "RETURN", 1, "f1"]
    wait_until(lambda: replica.execute(*search)[1] == b"p:2", "the backfill")

    primary.kill()
    assert replica.execute(*search)[2][:2] == [b"f1", tag.encode()]
    assert replica.execute("HGET", "p:1", "price") == b"1"
    reads = [
        ["HGET", "p:1", "f0"],
        ["HGETALL", "p:1"],
        ["HLEN", "p:1"],
        ["FT.SEARCH", "i", "@price:[1 1]"],
    ]
    with ThreadPoolExecutor(len(reads)) as executor:
        futures = [executor.submit(replica.connect().execute_command, *read) for read in reads]
    assert all(isinstance(future.exception(), redis.BusyLoadingError) for future in futures)

    def is_promotion_refused():
        with pytest.raises(redis.ResponseError) as error:
            replica.execute("FAILOVER", "FORCE")
        return "complete copy" in str(error.value)

    wait_until(is_promotion_refused, "a refusal of the incomplete node")


@pytest.mark.parametrize("storage", ["disk", "remote"])
def test_keep_payload_out_of_memory(cluster, primary, storage):
    replica = cluster.start_replica(primary, vector_storage=storage).wait_until_serving()
    Products(primary)
    wait_for_convergence([primary, replica])
    used_bytes = [int(node.get_info("memory")["used_memory"]) for node in (primary, replica)]
    assert used_bytes[0] - used_bytes[1] > KEY_COUNT * PAYLOAD_BYTES
    assert read_all_hashes(replica) == read_all_hashes(primary)


@pytest.mark.parametrize("storage", ["memory", "disk"])
def test_move_the_fields_of_a_version_3_directory_into_payload_tables(cluster, tmp_path, storage):
    """Version 0.3.0 wrote the first 200 documents before its checkpoint, and the rest after it."""
    shutil.unpack_archive(Path(__file__).parent / "payload-version-3.zip", tmp_path)
    primary = cluster.create_node(data_dir=tmp_path / "data", vector_storage=storage)
    cluster.wait_for_primary([primary.start()])
    replica = cluster.start_replica(primary, vector_storage="remote").wait_until_serving()
    wait_until(lambda: int(replica.get_info("memory")["used_memory"]) < 300 * 4000, "the upgrade")
    primary.execute("SAVE")
    wait_for_convergence([primary.restart().wait_until_serving(), replica])
    for node in (primary, replica):
        for key in range(300):
            field_count = 1 if key % 2 else 40
            value = b"%04d" % key * (2500 // field_count)
            items = [item for index in range(field_count) for item in (b"f%d" % index, value)]
            assert node.execute("HGETALL", f"p:{key}") == [*items, b"price", b"%d" % key]
        assert node.execute("FT.SEARCH", "i", "@price:[7 7]", "NOCONTENT") == [1, b"p:7"]
