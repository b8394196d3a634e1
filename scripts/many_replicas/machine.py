"""What one machine does in each case: it runs a voter, a replica or the clients, and records."""

import asyncio
import json
import os
import random
import shutil
import signal
import subprocess
import time
from argparse import Namespace
from collections import deque
from collections.abc import Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any

from .cases import (
    CLIENT_INDEX,
    FIRST_REPLICA_INDEX,
    KILL_DIVISOR,
    RELAY_KILL_WINDOW,
    RELAY_PAUSE_WINDOW,
    VOTER_COUNT,
    Case,
)
from .resp import CONNECTION_ERRORS, Connection, ReplyError, build_search_command, open_connection

PORT = 7400
SAMPLE_INTERVAL = 0.05
PROBE_INTERVAL = 0.005
QUERY_KEY_COUNT = 10_000
PROBE_KEY = "probe"
TCP_ESTABLISHED = "01"


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(unix_time - time.time())


async def run_until(unix_time: float, *coroutines: Coroutine[Any, Any, None]) -> None:
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    await sleep_until(unix_time)
    for task in tasks:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


def read_sent_bytes() -> int:
    rows = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return max(int(counters.split()[8]) for name, counters in rows if name.strip() != "lo")


def count_connections() -> int:
    """Counts the connections that the local server has accepted."""
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return sum(row[1].endswith(f":{PORT:04X}") and row[3] == TCP_ESTABLISHED for row in rows)


class Machine:
    def __init__(self, arguments: Namespace) -> None:
        self.arguments, self.index = arguments, int(arguments.index)
        self.voters = [f"{host}:{PORT}" for host in arguments.hosts[:VOTER_COUNT]]
        self.address = f"{arguments.hosts[self.index]}:{PORT}"
        self.data_directory = arguments.data_directory / str(self.index)
        self.log_path = arguments.output_directory / f"server-{self.index}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.info: dict[str, str] = {}
        self.record: dict[str, Any] = {}

    async def run_cases(self, cases: list[Case]) -> None:
        try:
            if self.index < VOTER_COUNT:
                self.start_server(f"--voters={','.join(self.voters)}")
            elif self.index == CLIENT_INDEX:
                await self.load_dataset()
            for case in cases:
                await sleep_until(case.start_time)
                self.record = {"samples": []}
                if self.index < VOTER_COUNT:
                    await self.run_voter(case)
                elif self.index == CLIENT_INDEX:
                    await self.run_clients(case)
                else:
                    await self.run_replica(case)
                path = self.arguments.output_directory / f"{case.label}.{self.index}.json"
                path.write_text(json.dumps(self.record, separators=(",", ":")))
        finally:
            self.kill_server()

    def start_server(self, role_flag: str) -> None:
        command = [self.arguments.binary, "server", f"--port={PORT}", "--bind=0.0.0.0", role_flag]
        command += [f"--advertise={self.address}", f"--data-dir={self.data_directory}"]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [*command, "--insecure-no-auth"], stdout=log, stderr=log
            )

    def kill_server(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()
        self.process, self.info = None, {}

    def read_log(self, offset: int) -> str:
        return self.log_path.read_bytes()[offset:].decode() if self.log_path.exists() else ""

    def read_cpu_seconds(self) -> float:
        """Covers the threads that run the stream, the list of nodes and consensus."""
        ticks = 0
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/stat") if self.process else []:
            with suppress(OSError):
                name, _, counters = path.read_text().partition("(")[2].rpartition(")")
                if name in ("replication", "consensus"):
                    ticks += sum(map(int, counters.split()[11:13]))
        return ticks / os.sysconf("SC_CLK_TCK")

    async def poll_info(self) -> None:
        """Keeps `info` current. On a replica it also records when each stage of the sync ends."""
        while True:
            with suppress(*CONNECTION_ERRORS):
                connection = await open_connection(self.address)
                while True:
                    self.info = await connection.fetch_info()
                    if self.index >= FIRST_REPLICA_INDEX and self.info["state"] == "serving":
                        try:
                            await self.sample_replica(connection)
                        except ReplyError as error:
                            self.record.setdefault("errors", []).append([time.time(), str(error)])
                    await asyncio.sleep(SAMPLE_INTERVAL)
            await asyncio.sleep(SAMPLE_INTERVAL)

    async def sample_replica(self, connection: Connection) -> None:
        lag_ms = int(self.info["lag_ms"])
        if "serve_time" not in self.record and lag_ms < 1000:
            key = f"p:{random.randrange(QUERY_KEY_COUNT)}"
            while (vector := await connection.execute_command("HGET", key, "v")) is None:
                key = f"p:{random.randrange(QUERY_KEY_COUNT)}"
            await connection.execute_command(*build_search_command(vector))
            self.record["serve_time"] = time.time()
        if self.info["local_vector_percent"] == "100":
            self.record.setdefault("complete_time", time.time())
        write_time = float(await connection.execute_command("HGET", PROBE_KEY, "time") or 0)
        now, upstream = time.time(), self.info.get("upstream")
        self.record["samples"].append([round(now, 2), lag_ms, round(1000 * (now - write_time))])
        if upstream not in (None, self.record.setdefault("upstreams", [[0, None]])[-1][1]):
            self.record["upstreams"].append([now, upstream])

    async def sample_voter(self) -> None:
        while True:
            sample = [time.time(), read_sent_bytes(), self.read_cpu_seconds(), count_connections()]
            leadership_count = int(self.info.get("leadership_count", 0))
            self.record["samples"].append([*sample, leadership_count, self.info.get("role")])
            await asyncio.sleep(2 * SAMPLE_INTERVAL)

    async def kill_origin(self, case: Case, is_killed_anyway: bool) -> None:
        await sleep_until(case.get_join_time() - 1)
        log_offset = self.log_path.stat().st_size
        if kill_time := case.get_kill_time():
            await sleep_until(kill_time)
            if is_killed_anyway or "sending a snapshot" in self.read_log(log_offset):
                self.kill_server()
                self.record["kill_time"] = time.time()

    async def run_voter(self, case: Case) -> None:
        async def inject_faults() -> None:
            await sleep_until(case.get_join_time() - 1)
            first_follower = min(set(self.voters) - {await self.find_primary()})
            await self.kill_origin(case, self.address == first_follower)
            if self.process is None:
                await sleep_until(case.get_sync_end_time())
                self.start_server(f"--voters={','.join(self.voters)}")

        await run_until(case.get_end_time(), self.poll_info(), self.sample_voter(), inject_faults())

    async def run_replica(self, case: Case) -> None:
        rank = self.index - FIRST_REPLICA_INDEX
        if (start_time := case.get_replica_start_time(rank)) is None:
            return
        log_offset = self.log_path.stat().st_size if self.log_path.exists() else 0
        await sleep_until(start_time)
        self.record |= {"start_time": time.time(), "address": self.address}
        self.start_server(f"--replica-of={','.join(self.voters)}")
        faults = self.kill_origin(case, rank % KILL_DIVISOR == KILL_DIVISOR - 1)
        if case.name == "serving":
            faults.close()
            faults = self.disturb_top_relay(case)
        await run_until(case.get_end_time() - 1, self.poll_info(), faults)
        self.kill_server()
        shutil.rmtree(self.data_directory, ignore_errors=True)
        log = self.read_log(log_offset)
        self.record["sync_count"] = log.count("fetching a snapshot")
        self.record["origin_loss_count"] = log.count("the snapshot's origin is lost")

    async def disturb_top_relay(self, case: Case) -> None:
        kill_time, pause_time = (
            case.locate_window(w)[0] for w in (RELAY_KILL_WINDOW, RELAY_PAUSE_WINDOW)
        )
        await sleep_until(kill_time - 1)
        if await self.is_first_top_relay():
            await sleep_until(kill_time)
            self.record["relay_kill_time"] = time.time()
            return self.kill_server()
        await sleep_until(pause_time - 1)
        if await self.is_first_top_relay() and self.process is not None:
            await sleep_until(pause_time)
            self.record["relay_pause_time"] = time.time()
            self.process.send_signal(signal.SIGSTOP)

    async def is_first_top_relay(self) -> bool:
        if self.info.get("upstream") not in self.voters:
            return False
        connection = await open_connection(self.address)
        rows = json.loads(await connection.execute_command("NODES"))
        connection.writer.close()
        top_addresses = {row["address"] for row in rows if row["upstream_address"] in self.voters}
        return bool(self.address == min(top_addresses - set(self.voters)))

    async def find_primary(self) -> str:
        while True:
            for address in self.voters:
                with suppress(*CONNECTION_ERRORS):
                    connection = await open_connection(address)
                    info = await connection.fetch_info()
                    connection.writer.close()
                    if info["role"] == "master":
                        return address
            await asyncio.sleep(SAMPLE_INTERVAL)

    async def start_bench(self, flags: str) -> asyncio.subprocess.Process:
        command = [self.arguments.binary, "bench", *flags.split()]
        with self.log_path.open("ab") as log:
            return await asyncio.create_subprocess_exec(
                *command, f"--address={','.join(self.voters)}", stdout=subprocess.PIPE, stderr=log
            )

    async def load_dataset(self) -> None:
        connection = await open_connection(await self.find_primary())
        if await connection.execute_command("DBSIZE") == b"0":
            size_flags = f"--rows={self.arguments.rows} --dimension={self.arguments.dimension}"
            await (await self.start_bench(f"load --fields {size_flags}")).wait()

    async def run_clients(self, case: Case) -> None:
        seconds = case.get_load_end_time() - case.start_time - 3
        bench = await self.start_bench(
            f"write --rate={self.arguments.write_rate} --seconds={seconds}"
        )
        connection = await open_connection(await self.find_primary())
        keys = (await connection.execute_command("SCAN", 0, "MATCH", "p:*", "COUNT", 200))[1]
        vectors = [await connection.execute_command("HGET", key, "v") for key in keys]
        searches = [build_search_command(vector) for vector in vectors if vector]
        probes = [self.send_probes(address, searches) for address in self.voters]
        await run_until(case.get_load_end_time(), self.send_probes(None, []), *probes)
        try:
            output, _ = await asyncio.wait_for(
                bench.communicate(), case.get_end_time() - time.time()
            )
            self.record["load"] = json.loads(output)
        except (TimeoutError, json.JSONDecodeError):
            with suppress(ProcessLookupError):
                bench.kill()

    async def send_probes(self, address: str | None, searches: list[list[object]]) -> None:
        """Searches `address`, or else writes to the primary, at a fixed rate."""
        send_times: deque[float] = deque()

        async def send_requests(connection: Connection) -> None:
            while True:
                send_times.append(round(time.time(), 5))
                write = ["HSET", PROBE_KEY, "time", send_times[-1]]
                connection.send_command(*(random.choice(searches) if address else write))
                await asyncio.sleep(PROBE_INTERVAL)

        while True:
            with suppress(*CONNECTION_ERRORS, ReplyError):
                connection = await open_connection(address or await self.find_primary())
                sender = asyncio.create_task(send_requests(connection))
                try:
                    while True:
                        await connection.read_reply()
                        latency_ms = round(1000 * (time.time() - send_times[0]), 2)
                        self.record["samples"].append([send_times.popleft(), address, latency_ms])
                finally:
                    sender.cancel()
                    connection.writer.close()
            self.record["samples"].extend([send_time, address, None] for send_time in send_times)
            send_times.clear()
            await asyncio.sleep(SAMPLE_INTERVAL)
