"""Runs the steps of docs/upgrades.md from 0.3.0 or an earlier release, under load.

Usage: PYTHONPATH=tests .venv/bin/python tests/storage/upgrade_from_release.py BINARY [KEY_COUNT]

It checks every document on three voters, two read replicas and a restored backup.
"""

import itertools
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

import redis
from stored_directory import DIMENSION, Document, generate_document, generate_vector, list_commands

from harness import Cluster, Node, get_binary_path, wait_for_convergence, wait_until
from harness.background import repeat_in_background
from harness.search import execute_commands, search_knn

SCHEMA = (
    f"t TAG n NUMERIC title TEXT v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
)


def generate_product(seed: int) -> Document:
    fields = {b"title": b"running shoes %d" % (seed % 7), b"description": b"%d " % seed * 60}
    return generate_document(seed) | fields


class Load:
    """Repeats each write until it is acknowledged. No search on `search_node` may fail."""

    def __init__(self, voters: list[Node], search_node: Node, key_count: int) -> None:
        self.documents = {f"d:{seed}": generate_product(seed) for seed in range(key_count)}
        self.clients = [voter.connect() for voter in voters]
        self.search_client = search_node.connect()
        self.write_times = [time.monotonic()]
        self.search_count = 0

    def send_write(self) -> None:
        seed = len(self.documents)
        try:
            self.clients[0].hset(f"d:{seed}", mapping=generate_product(seed))
        except redis.RedisError:
            self.clients.append(self.clients.pop(0))
            time.sleep(0.01)
            return
        self.documents[f"d:{seed}"] = generate_product(seed)
        self.write_times.append(time.monotonic())

    def send_search(self) -> None:
        query = generate_vector(5).tobytes()
        command = ["FT.SEARCH", "i", "*=>[KNN 1 @v $q]", "NOCONTENT", "PARAMS", 2, "q", query]
        assert self.search_client.execute_command(*command) == [1, b"d:5"]
        self.search_count += 1
        time.sleep(0.002)

    def wait_for_writes(self) -> None:
        count = len(self.write_times)
        wait_until(lambda: len(self.write_times) > count + 200, "200 further writes")


def check_documents(node: Node, documents: dict[str, Document]) -> None:
    assert node.execute("DBSIZE") == len(documents)
    assert execute_commands(node, (("HGETALL", key) for key in documents)) == [*documents.values()]
    for query, step in [("*", 1), ("@t:{red}", 3), ("@title:(running 0)", 7)]:
        expected_count = len(range(0, len(documents), step))
        assert node.execute("FT.SEARCH", "i", query, "LIMIT", 0, 0) == [expected_count]
    seeds = range(0, len(documents), len(documents) // 100)
    found = [search_knn(node, 10, generate_vector(seed)).keys[0] == f"d:{seed}" for seed in seeds]
    assert sum(found) >= 0.95 * len(seeds)
    assert node.get_info()["rebuild_count"] == "0"


def upgrade_cluster(cluster: Cluster, old_binary: str, key_count: int) -> None:
    new_binary = str(get_binary_path())
    os.environ["VECGRAFT_TEST_BINARY"] = old_binary
    voters = [cluster.create_node(shards=count) for count in (4, 2, 7)]
    voters[1].flags["vector_storage"] = "disk"
    for voter in voters:
        voter.start(voters=",".join(voter.address for voter in voters))
    primary = cluster.wait_for_primary()
    replicas = [cluster.start_replica(*voters) for _ in range(2)]
    load = Load(voters, replicas[0], key_count)
    primary.execute("FT.CREATE", "i", "PREFIX", 1, "d:", "SCHEMA", *SCHEMA.split())
    execute_commands(primary, list_commands(list(load.documents.items())))
    for node in voters + replicas:
        node.wait_until_serving(primary.get_position()).execute("SAVE")

    with repeat_in_background(load.send_write):
        with repeat_in_background(load.send_search):
            load.wait_for_writes()
            min_backup_count = len(load.documents)
            primary.execute("BACKUP", "before")
            load.wait_for_writes()
            os.environ["VECGRAFT_TEST_BINARY"] = new_binary
            for voter in sorted(voters, key=Node.is_primary):
                assert voter.terminate() == 0
            for voter in voters:
                voter.start(cluster_name="shop")
            load.wait_for_writes()
            print("an old replica reports:", replicas[0].get_info().get("detail"))
            assert replicas[1].terminate() == 0
            replicas[1].start(cluster_name="shop").wait_until_serving()
        load.search_client = replicas[1].connect()
        with repeat_in_background(load.send_search):
            assert replicas[0].terminate() == 0
            replicas[0].start(cluster_name="shop").wait_until_serving()
            load.wait_for_writes()

    wait_for_convergence(voters + replicas)
    for node in voters + replicas:
        check_documents(node, load.documents)
        assert node.get_info()["last_sync_mode"] == "resume"
    restored = cluster.create_node(shards=5, cluster_name="restored")
    shutil.copytree(primary.data_directory / "backups" / "before", restored.data_directory)
    backup_count = cluster.initialize_voters([restored.start()])[0].execute("DBSIZE")
    assert backup_count >= min_backup_count
    check_documents(restored, dict(itertools.islice(load.documents.items(), backup_count)))
    gap_s = max(end - start for start, end in itertools.pairwise(load.write_times[1:]))
    print(
        f"{len(load.documents)} documents are whole, {load.search_count} searches were answered, "
        f"and writes paused for {gap_s:.2f} s"
    )


def main() -> None:
    old_binary, key_count = [*sys.argv[1:], "20000"][:2]
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            upgrade_cluster(cluster, old_binary, int(key_count))
        except Exception:
            print(*(node.read_log()[-3000:] for node in cluster.nodes), sep="\n")
            raise
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
