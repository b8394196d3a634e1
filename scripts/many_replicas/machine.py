"""What all machines have in common: they follow the timetable and write one record per case."""

import asyncio
import json
import subprocess
import time
from abc import ABC, abstractmethod
from argparse import Namespace
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any

from .cases import VOTER_COUNT, Case
from .resp import CONNECTION_ERRORS, open_connection

SAMPLE_INTERVAL = 0.05


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(unix_time - time.time())


async def run_until(unix_time: float, *coroutines: Coroutine[Any, Any, None]) -> None:
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    await sleep_until(unix_time)
    for task in tasks:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


class Machine(ABC):
    def __init__(self, arguments: Namespace, index: int, command_prefix: list[str]) -> None:
        self.arguments, self.index, self.command_prefix = arguments, index, command_prefix
        addresses = [f"{host}:{arguments.port}" for host in arguments.hosts]
        self.voters, self.address = addresses[:VOTER_COUNT], addresses[index]
        self.data_directory = arguments.data_directory / str(index)
        self.log_path = arguments.output_directory / f"machine-{index}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.record: dict[str, Any] = {}

    @abstractmethod
    async def prepare_cases(self) -> None: ...

    @abstractmethod
    async def run_case(self, case: Case) -> None: ...

    async def run_cases(self, cases: list[Case]) -> None:
        try:
            await asyncio.wait_for(self.prepare_cases(), cases[0].start_time - time.time())
            for case in cases:
                await sleep_until(case.start_time)
                self.record = {"samples": []}
                await self.run_case(case)
                path = self.arguments.output_directory / f"{case.label}.{self.index}.json"
                path.write_text(json.dumps(self.record, separators=(",", ":")))
        finally:
            self.kill_server()

    def start_server(self, *flags: str) -> None:
        command = [*self.command_prefix, self.arguments.binary, "server", "--insecure-no-auth"]
        command += ["--bind=0.0.0.0", "--cluster-name=many", f"--port={self.arguments.port}"]
        command += [f"--advertise={self.address}", f"--data-dir={self.data_directory}", *flags]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_server(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()
        self.process = None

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
