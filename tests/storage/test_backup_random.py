"""Concurrent `create`, `verify`, `prune` and `restore` under faults, compared with a model.

The seed fixes the commands and the faults of each round, and not their interleaving.
VECGRAFT_BACKUP_SEEDS=FIRST:END selects other seeds.
"""

import hashlib
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
import redis
from backup_repository import Repository, build_failing_mount, force_node
from faulty_s3 import FaultyS3, S3Request

from harness import Cluster, Node, get_binary_path, wait_until
from harness.search import execute_commands

SEEDS = range(*map(int, os.environ.get("VECGRAFT_BACKUP_SEEDS", "0:2").split(":")))
ROUND_COUNT = 9
KEY_COUNT = 100
FAILURE_PERCENT = 3
# A forced history skips more positions than this, and background work takes fewer.
FORCED_POSITION_GAP = 10_000

State = dict[bytes, bytes]


def read_state(node: Node) -> State:
    keys = node.execute("KEYS", "*")
    return dict(zip(keys, execute_commands(node, (("HGET", k, "v") for k in keys)), strict=True))


class Scenario:
    """With `has_voters`, the primary changes by elections, and otherwise by `FAILOVER FORCE`."""

    def __init__(
        self, cluster: Cluster, repository: Repository, environment: dict, seed: int
    ) -> None:
        self.cluster, self.repository, self.environment = cluster, repository, environment
        self.random, self.has_voters = random.Random(f"{seed} {bool(environment)}"), seed % 2 == 0
        # Each run has all of these, in another order.
        change_primary = self.restart_primary if self.has_voters else self.force_lagging_node
        self.faults = [
            None,
            None,
            "kill",
            "kill",
            self.restart_node,
            change_primary,
            change_primary,
        ]
        self.damage_kinds = ["change"] * 3 + [self.random.choice(["truncate", "delete"])]
        for values in (self.faults, self.damage_kinds):
            self.random.shuffle(values)
        self.nodes = [cluster.create_node(cluster_name="shop", **repository.flags) for _ in "abc"]
        for index, node in enumerate(self.nodes):
            node.environment = environment | {"FAILURE_SEED": str(index)}
            if index > 0 and not self.has_voters:
                node.start(replica_of=",".join(n.address for n in self.nodes if n is not node))
        if self.has_voters:
            cluster.start_group(self.nodes)
        else:
            cluster.initialize_voters([self.nodes[0].start()])
        # These vectors never change, so each checkpoint has the same block of them.
        schema = "v VECTOR FLAT 6 TYPE FLOAT32 DIM 1024 DISTANCE_METRIC L2"
        state = {b"d:%d" % number: bytes([number, 1, 1, 63]) * 1024 for number in range(128)}
        commands = [("FT.CREATE", "i", "PREFIX", 1, "d:", "SCHEMA", *schema.split())]
        execute_commands(self.get_primary(), commands + [("HSET", k, "v", state[k]) for k in state])
        # Each state with its position, and whether an attempt that failed can have preceded that.
        self.states: list[tuple[int, State, bool]] = [(0, state, False)]
        self.name_count = 0
        self.positions: dict[str, int] = {}
        self.write_keys(KEY_COUNT)

    def get_primary(self) -> Node:
        return self.cluster.wait_for_primary(self.nodes)

    def write_keys(self, count: int) -> None:
        for number in self.random.sample(range(KEY_COUNT), count):
            key, value, errors = b"k:%d" % number, self.random.randbytes(4000), []
            while True:
                try:
                    command = ("WITHPOSITION", "HSET", key, "v", value)
                    position = self.get_primary().execute(*command)[0]
                    break
                except redis.RedisError as error:
                    errors.append(error)
                assert len(errors) < 100, errors[-1]
                time.sleep(0.1)
            self.states.append((position, self.states[-1][1] | {key: value}, bool(errors)))

    def wait_for_nodes(self) -> None:
        for node in self.nodes:
            node.wait_until_serving(self.get_primary().get_position()).wait_for_all_vectors()

    def restart_primary(self) -> None:
        self.get_primary().restart()

    def restart_node(self) -> None:
        self.random.choice(self.nodes).restart()

    def force_lagging_node(self) -> None:
        """The third node has abandoned writes, and syncs again."""
        primary = self.get_primary()
        forced, other = self.random.sample([n for n in self.nodes if n is not primary], 2)
        expected_state = self.states[-1][1]
        assert forced.terminate() == 0
        self.write_keys(8)
        other.wait_until_serving(primary.get_position())
        with self.hold_backups():
            with suppress(redis.ResponseError):
                other.execute("BACKUP.START", self.create_name())
            primary.kill()
            force_node(forced.start())
            self.states.append((self.states[-1][0] + FORCED_POSITION_GAP, expected_state, False))
            # The new log passes the index of the old store.
            for count in (1, 12):
                self.write_keys(count)
                other.wait_until_serving(forced.get_position())
        primary.start().wait_until_serving(forced.get_position())

    @contextmanager
    def hold_backups(self) -> Iterator[None]:
        path = self.repository.hold_backups()
        yield
        path.unlink()

    def create_name(self) -> str:
        self.name_count += 1
        return f"n{self.name_count}"

    def list_intact_names(self) -> dict[str, bool]:
        """Reads the files without the product. No command may be running."""
        names = sorted(p.name for p in self.repository.directory.glob("backups/n*"))
        for name in names:
            self.positions[name] = self.repository.read_manifest(name)["summary"]["position"]
        return {
            name: all(
                path.exists() and hashlib.sha256(path.read_bytes()).hexdigest() == path.name
                for path in self.repository.locate_blocks(name)
            )
            for name in names
        }

    def damage_block(self, is_shared: bool) -> None:
        """Damages the latest backup's unchanging vectors, or a block that the others can lack."""
        name = max(self.list_intact_names(), key=self.positions.get)
        paths = self.repository.locate_blocks(name)
        path = paths[0] if is_shared else self.random.choice(paths[1:])
        content = path.read_bytes() if path.exists() else b""
        match self.damage_kinds.pop():
            case "change":
                path.write_bytes(content[::-1])
            case "truncate":
                path.write_bytes(content[: len(content) // 2])
            case "delete":
                path.unlink(missing_ok=True)

    def spawn_command(self, stack: ExitStack, *arguments: object) -> subprocess.Popen:
        flags = [] if arguments[0] == "create" else self.repository.format_flags()
        command = [get_binary_path(), "backup", *map(str, arguments), *flags]
        seed = {"FAILURE_SEED": str(self.random.randrange(1 << 20))}
        process = subprocess.Popen(command, env=os.environ | self.environment | seed)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    def remove_locks(self, kind: str) -> None:
        """Stands for the five minutes after which the lock of a killed process expires."""
        for path in self.repository.directory.glob(f"locks/{kind}-*"):
            path.unlink(missing_ok=True)

    def check_directory(self, directory: Path, name: str) -> None:
        """Compares a restored directory with the model at the position of the backup `name`."""
        node = self.cluster.create_node(data_dir=directory, shards=3, cluster_name="restored")
        state = read_state(self.cluster.initialize_voters([node.start()])[0])
        node.kill()
        shutil.rmtree(directory)
        count = sum(position <= self.positions[name] for position, _, _ in self.states)
        successors = [state for _, state, is_repeated in self.states[count:][:1] if is_repeated]
        is_expected = state in [self.states[count - 1][1], *successors]
        assert is_expected, f"{name} differs from the model at {self.positions[name]}"

    def run_round(self, index: int) -> None:
        choose, is_faulty = self.random.choice, 0 < index < ROUND_COUNT - 1
        # A backup can continue the last one unless 60 writes precede it. Each cycle of four rounds
        # has damage that new backups meet, and damage that only `prune` meets.
        step = index % 4
        self.write_keys(60 if step == 2 else choose([1, 3]))
        self.wait_for_nodes()
        if is_faulty and step in (1, 3) and self.list_intact_names():
            self.damage_block(is_shared=step == 1)
        before = self.list_intact_names()
        keep_count = choose([1, 2] if step == 3 else [2, 3])
        restored_directory = self.cluster.directory / "restored"
        verified_name, restored_name = (choose([*before] or ["absent"]) for _ in range(2))
        commands = [("prune", "--keep", keep_count), ("prune", "--keep", keep_count + 1)]
        commands += [("verify", verified_name, "--delete-damaged")]
        commands += [("restore", restored_name, "--data-dir", restored_directory)]
        for node in self.random.sample(self.nodes, 0 if step == 3 else choose([1, 2])):
            commands += [("create", self.create_name(), "--address", node.address)]
        self.random.shuffle(commands)
        fault = self.faults.pop() if is_faulty else None
        print(f"before: {before}; commands: {commands}; fault: {fault}", flush=True)

        with ExitStack() as stack:
            processes = {}
            for command in commands:
                processes[command] = self.spawn_command(stack, *command)
                time.sleep(self.random.uniform(0, 0.03))
            if fault == "kill":
                choose(list(processes.values())).kill()
            elif fault:
                fault()
            self.write_keys(2)
            for command, process in processes.items():
                if command[0] != "create":
                    process.wait(60)

            def have_backups_ended() -> bool:
                # The last request of a killed command can still be on its way.
                self.remove_locks("collection")
                return all(process.poll() is not None for process in processes.values()) and all(
                    node.get_info("backup")["backup_state"] != "running" for node in self.nodes
                )

            wait_until(have_backups_ended, "the end of the backups", 60)
            statuses = {command: process.returncode for command, process in processes.items()}
        self.remove_locks("backup")

        after = self.list_intact_names()
        intact_before, intact_after = ([n for n in names if names[n]] for names in (before, after))
        new_names = sorted(after.keys() - before.keys())
        assert [name for name in [*intact_before, *new_names] if after.get(name) is False] == []
        assert len(intact_after) >= min(keep_count, len(intact_before))
        latest_position = max(map(self.positions.get, intact_after), default=0)
        assert all(self.positions[name] <= latest_position for name in intact_before)
        for (subcommand, name, *_), status in statuses.items():
            if subcommand == "create" and status == 0:
                assert name in after or len(intact_after) >= keep_count
            elif subcommand == "verify" and status == 0:
                assert before[name] or after.get(name) is not False
            elif subcommand == "prune" and status == 0:
                assert all(after.values())
            elif subcommand == "restore" and status == 0:
                self.check_directory(restored_directory, name)
            elif subcommand == "restore" and after.get(name):
                self.restore_backup(name, restored_directory)
            reports_damage = subcommand == "prune" and status == 1 and not all(before.values())
            if subcommand in ("create", "prune") and not fault and not reports_damage:
                assert status == 0, subcommand
        shutil.rmtree(restored_directory, ignore_errors=True)
        listed = self.repository.list_backups()
        assert listed.keys() == after.keys()
        for name, is_intact in after.items():
            assert listed[name]["damage"] is None or not is_intact
            self.repository.run_command("verify", name, fails=not is_intact)
        for name in new_names:
            self.restore_backup(name, restored_directory)

    def restore_backup(self, name: str, directory: Path) -> None:
        self.repository.run_command("restore", name, "--data-dir", directory)
        self.check_directory(directory, name)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("storage", ["directory", "s3"])
def test_restore_each_backup_to_the_model_and_keep_the_last_intact_one(
    cluster: Cluster, tmp_path: Path, storage: str, seed: int
) -> None:
    generator = random.Random(seed)

    def fail_request(request: S3Request) -> bool:
        time.sleep(generator.uniform(0, 0.01))
        if generator.randrange(100) >= FAILURE_PERCENT:
            return False
        faults = [lambda: request.send_error_code(generator.choice([400, 500]), "RequestTimeout")]
        faults += [request.reset_after_execution, request.truncate_response]
        return generator.choice(faults)()

    with FaultyS3(tmp_path / "s3") as server:
        server.intercept_request = fail_request
        repository, environment = server.repository, {}
        if storage == "directory":
            repository = Repository({"backup_url": tmp_path / "repository"})
            environment = build_failing_mount(repository, FAILURE_PERCENT)
        scenario = Scenario(cluster, repository, environment, seed)
        for index in range(ROUND_COUNT):
            scenario.run_round(index)
        assert any(scenario.list_intact_names().values())
