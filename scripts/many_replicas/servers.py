"""The machines that run a voter or a replica."""

import asyncio
import os
import random
import re
import shutil
import time
from contextlib import suppress
from pathlib import Path

from .cases import KILL_DIVISOR, Case
from .machine import SAMPLE_INTERVAL, Machine, run_until, sleep_until
from .resp import CONNECTION_ERRORS, Connection, ReplyError, build_search_command, open_connection

QUERY_KEY_COUNT = 10_000
SLOW_SAMPLE_INTERVAL = 0.25
FIRST_STAGE_PATTERN = r"received a snapshot total_bytes=(\d+) elapsed_ms=(\d+) received_bytes=(\d+)"


def read_counters(process_id: int) -> dict[str, float]:
    directory = Path(f"/proc/{process_id}")
    rows = (line.split(":") for line in (directory / "net/dev").read_text().splitlines()[2:])
    tcp_values = (directory / "net/snmp").read_text().split("Tcp:")[2].split()
    ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
    return {
        "sent_bytes": max(int(values.split()[8]) for name, values in rows if name.strip() != "lo"),
        "connection_count": int(tcp_values[8]),
        "cpu_seconds": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"),
    }


class VoterMachine(Machine):
    async def prepare_cases(self) -> None:
        self.start_server(f"--voters={','.join(self.voters)}")

    async def run_case(self, case: Case) -> None:
        await run_until(case.get_end_time(), self.record_samples(), self.kill_origin(case))

    async def record_samples(self) -> None:
        while True:
            with suppress(*CONNECTION_ERRORS):
                connection = await open_connection(self.address)
                while self.process is not None:
                    sample = {"time": time.time(), **read_counters(self.process.pid)}
                    info = await connection.fetch_info()
                    fields = {name: info.get(name) for name in ("role", "leadership_count")}
                    self.record["samples"].append(sample | fields)
                    await asyncio.sleep(2 * SAMPLE_INTERVAL)
            await asyncio.sleep(SAMPLE_INTERVAL)

    async def kill_origin(self, case: Case) -> None:
        if kill_time := case.get_kill_time():
            log_offset = self.log_path.stat().st_size
            await sleep_until(kill_time)
            if b"sending a snapshot" in self.log_path.read_bytes()[log_offset:]:
                self.kill_server()
                self.record["kill_time"] = kill_time
                await sleep_until(case.get_sync_end_time())
                await self.prepare_cases()


class ReplicaMachine(Machine):
    async def prepare_cases(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)

    async def run_case(self, case: Case) -> None:
        rank = self.index - len(self.voters) - 1
        if (start_time := case.get_replica_start_time(rank)) is None:
            return
        self.log_path = self.log_path.with_name(f"{case.label}.{self.index}.log")
        await sleep_until(start_time)
        self.record["start_time"] = time.time()
        flags = self.arguments.replica_flags.split()
        self.start_server(f"--replica-of={','.join(self.voters)}", *flags)
        end_time = case.get_sync_end_time()
        if (kill_time := case.get_kill_time()) and rank % KILL_DIVISOR == 0:
            end_time = self.record["kill_time"] = kill_time
        await run_until(end_time, self.record_stages())
        self.kill_server()
        await self.prepare_cases()
        log = self.log_path.read_text()
        self.record["sync_count"] = log.count("fetching a snapshot")
        if match := re.search(FIRST_STAGE_PATTERN, log):
            total_bytes, elapsed_ms, received_bytes = map(int, match.groups())
            self.record["transfer_seconds"] = elapsed_ms / 1000
            self.record["received_copies"] = received_bytes / total_bytes
            self.record["first_stage_mb"] = total_bytes / 1e6

    async def record_stages(self) -> None:
        while True:
            with suppress(*CONNECTION_ERRORS, ReplyError):
                connection = await open_connection(self.address)
                while "serve_time" not in self.record:
                    await self.try_search(connection)
                    await asyncio.sleep(SAMPLE_INTERVAL)
                while (info := await connection.fetch_info())["local_vector_percent"] != "100":
                    lag_ms = max(int(info["lag_ms"]), self.record.get("serving_lag_ms", 0))
                    self.record["serving_lag_ms"] = lag_ms
                    await asyncio.sleep(SLOW_SAMPLE_INTERVAL)
                self.record["complete_time"] = time.time()
                return
            await asyncio.sleep(SAMPLE_INTERVAL)

    async def try_search(self, connection: Connection) -> None:
        info = await connection.fetch_info()
        if info["state"] == "serving" and int(info["lag_ms"]) < 1000:
            vector = None
            while vector is None:
                key = f"p:{random.randrange(QUERY_KEY_COUNT)}"
                vector = await connection.execute_command("HGET", key, "v")
            await connection.execute_command(*build_search_command(vector))
            self.record["serve_time"] = time.time()
