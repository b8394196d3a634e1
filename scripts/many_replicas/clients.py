"""The machine that loads the dataset, sends the write load, and times writes at a fixed rate."""

import asyncio
import json
import subprocess
import time
from collections import deque
from contextlib import suppress

from .cases import Case
from .machine import SAMPLE_INTERVAL, Machine, run_until
from .resp import CONNECTION_ERRORS, Connection, ReplyError, open_connection

PROBE_INTERVAL = 0.002
# What `bench write` needs before and after its measurement.
BENCH_OVERHEAD_SECONDS = 3


class ClientMachine(Machine):
    async def prepare_cases(self) -> None:
        await self.initialize_cluster()
        connection = await open_connection(await self.find_primary())
        if await connection.execute_command("DBSIZE") == b"0":
            size_flags = f"--rows={self.arguments.rows} --dimension={self.arguments.dimension}"
            await (await self.start_bench(f"load --fields --distribution=text {size_flags}")).wait()

    async def initialize_cluster(self) -> None:
        while True:
            with suppress(*CONNECTION_ERRORS, ReplyError):
                await asyncio.wait_for(self.find_primary(), 1)
                return
            with suppress(*CONNECTION_ERRORS, ReplyError):
                await (await open_connection(self.voters[0])).execute_command("INIT")

    async def run_case(self, case: Case) -> None:
        seconds = case.get_sync_end_time() - case.start_time - BENCH_OVERHEAD_SECONDS
        flags = f"write --rate={self.arguments.write_rate} --seconds={seconds}"
        bench = await self.start_bench(f"{flags} --seed={int(case.start_time)}")
        await run_until(case.get_sync_end_time(), self.send_probes())
        try:
            timeout_s = case.get_end_time() - time.time()
            output, _ = await asyncio.wait_for(bench.communicate(), timeout_s)
            self.record["load"] = json.loads(output)
        except (TimeoutError, json.JSONDecodeError):
            with suppress(ProcessLookupError):
                bench.kill()

    async def start_bench(self, flags: str) -> asyncio.subprocess.Process:
        command = [*self.command_prefix, self.arguments.binary, "bench", *flags.split()]
        with self.log_path.open("ab") as log:
            return await asyncio.create_subprocess_exec(
                *command, f"--address={','.join(self.voters)}", stdout=subprocess.PIPE, stderr=log
            )

    async def send_probes(self) -> None:
        """Records each write's send time, and its latency in ms or else None."""
        send_times: deque[float] = deque()

        async def send_requests(connection: Connection) -> None:
            while True:
                send_times.append(round(time.time(), 5))
                connection.send_command("HSET", "probe", "time", send_times[-1])
                await asyncio.sleep(PROBE_INTERVAL)

        while True:
            with suppress(*CONNECTION_ERRORS, ReplyError):
                connection = await open_connection(await self.find_primary())
                sender = asyncio.create_task(send_requests(connection))
                try:
                    while True:
                        await connection.read_reply()
                        latency_ms = round(1000 * (time.time() - send_times[0]), 2)
                        self.record["samples"].append([send_times.popleft(), latency_ms])
                finally:
                    sender.cancel()
                    connection.writer.close()
            self.record["samples"].extend([send_time, None] for send_time in send_times)
            send_times.clear()
            await asyncio.sleep(SAMPLE_INTERVAL)
