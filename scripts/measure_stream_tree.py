#!/usr/bin/env python3
"""Measures the stream tree on one machine: the voters' control work, lag, and what a failure moves.

It starts three voters and many small read replicas. Lag is the time from a write's acknowledgement
to a replica's reply to `WITHPOSITION MIN`. Needs redis-py, `ss` for the byte counts, and 150 MB
of temporary space for each node.
"""

import argparse
import asyncio
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import redis.asyncio as redis

VOTER_COUNT = 3
PHASE_S = 5
PROBE_INTERVAL_S = 0.05
BATCH_INTERVAL_S = 0.005
VALUE = bytes(3072)


class Node:
    def __init__(self, stack: ExitStack, binary: Path, port: int, flags: list[str]) -> None:
        self.port, self.address = port, f"127.0.0.1:{port}"
        command = [str(binary), "server", f"--port={port}", "--shards=1", "--threads=1", *flags]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        stack.callback(self.process.wait)
        stack.callback(self.process.kill)
        self.client: Any = redis.Redis(port=port, host="127.0.0.1", protocol=2)

    async def read_info(self) -> dict[str, Any]:
        if (status := self.process.poll()) is not None:
            raise RuntimeError(f"{self.address} exited with status {status}; is its port in use?")
        with suppress(redis.ConnectionError):
            return dict(await self.client.info("replication"))
        return {}

    async def wait_for_info(self, is_expected: Callable[[dict[str, Any]], bool]) -> None:
        while not is_expected(await self.read_info()):
            await asyncio.sleep(0.1)

    def read_usage(self) -> tuple[float, int, int]:
        """Returns the CPU seconds, and the count and traffic in bytes of accepted connections."""
        tasks = Path(f"/proc/{self.process.pid}/task").glob("*/schedstat")
        cpu_s = sum(int(path.read_text().split()[0]) for path in tasks) / 1e9
        command = ["ss", "-Htin", "state", "established", f"sport = :{self.port}"]
        text = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        byte_count = sum(map(int, re.findall(r"bytes_(?:acked|received):(\d+)", text)))
        return cpu_s, text.count(f"{self.address} "), byte_count


async def find_primary(voters: list[Node]) -> Node:
    while True:
        for voter in voters:
            if (await voter.read_info()).get("role") == "master":
                return voter
        await asyncio.sleep(0.01)


async def write_continuously(primary: Node, rate: int) -> None:
    batch_size, start_time = max(1, round(rate * BATCH_INTERVAL_S)), time.monotonic()
    for index in range(1 << 60):
        await asyncio.sleep(start_time + index * batch_size / rate - time.monotonic())
        pipeline = primary.client.pipeline(transaction=False)
        for key in range(batch_size):
            pipeline.hset(key, mapping={"value": VALUE, "index": index})
        await pipeline.execute()


async def measure_lags(primary: Node, replicas: list[Node], rate: int) -> list[list[float]]:
    """Returns each replica's lags in milliseconds over `PHASE_S`."""
    lags: list[list[float]] = [[] for _ in replicas]
    streams = [await asyncio.open_connection("127.0.0.1", node.port) for node in replicas]
    queues: list[asyncio.Queue[float | None]] = [asyncio.Queue() for _ in replicas]

    async def read_replies(index: int) -> None:
        while (write_time := await queues[index].get()) is not None:
            assert await streams[index][0].readline() == b"*2\r\n"
            await streams[index][0].readuntil(b"\r\n:1\r\n")
            lags[index].append(1e3 * (time.monotonic() - write_time))

    async with asyncio.TaskGroup() as tasks:
        writer = tasks.create_task(write_continuously(primary, rate))
        for index in range(len(replicas)):
            tasks.create_task(read_replies(index))
        for _ in range(round(PHASE_S / PROBE_INTERVAL_S)):
            reply = await primary.client.execute_command("WITHPOSITION", "HINCRBY", "p", "f", 1)
            write_time = time.monotonic()
            for (_, stream), queue in zip(streams, queues, strict=True):
                stream.write(f"WITHPOSITION MIN {reply[0]} EXISTS p\r\n".encode())
                queue.put_nowait(write_time)
            await asyncio.sleep(PROBE_INTERVAL_S)
        writer.cancel()
        for queue in queues:
            queue.put_nowait(None)
    for _, stream in streams:
        stream.close()
    return lags


async def read_parents(replicas: list[Node]) -> dict[Node, str]:
    return {node: (await node.read_info()).get("upstream", "") for node in replicas}


async def report_control_work(primary: Node, voters: list[Node]) -> None:
    before = [voter.read_usage() for voter in voters]
    await asyncio.sleep(PHASE_S)
    for voter, (start_cpu_s, _, start_bytes) in zip(voters, before, strict=True):
        cpu_s, connection_count, byte_count = voter.read_usage()
        print(
            f"idle {'primary' if voter is primary else 'voter'}: "
            f"{(cpu_s - start_cpu_s) / PHASE_S:.3f} cores, {connection_count} connections, "
            f"{(byte_count - start_bytes) / PHASE_S / 1e3:.0f} KB/s"
        )


async def measure_cluster(arguments: argparse.Namespace, stack: ExitStack) -> None:
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    ports = range(arguments.first_port, arguments.first_port + VOTER_COUNT + arguments.replicas)
    addresses = ",".join(f"127.0.0.1:{port}" for port in ports[:VOTER_COUNT])

    def start_node(port: int, flag: str) -> Node:
        flags = [f"--{flag}={addresses}", f"--data-dir={directory}/{port}", "--log-retention=4mb"]
        return Node(stack, arguments.binary, port, flags)

    voters = [start_node(port, "voters") for port in ports[:VOTER_COUNT]]
    primary, start_time = await find_primary(voters), time.monotonic()
    replicas = [start_node(port, "replica-of") for port in ports[VOTER_COUNT:]]
    for replica in replicas:
        await replica.wait_for_info(lambda info: info.get("state") == "serving")
    print(f"{len(replicas)} replicas serve after {time.monotonic() - start_time:.1f} s")
    await asyncio.sleep(PHASE_S)
    await report_control_work(primary, voters)

    lags = await measure_lags(primary, replicas, arguments.rate)
    all_lags = sorted(lag for node_lags in lags for lag in node_lags)
    p50, p99 = (all_lags[len(all_lags) * percent // 100] for percent in (50, 99))
    print(f"lag at {arguments.rate} writes/s: p50 {p50:.1f} ms, p99 {p99:.1f} ms")

    for fault in (signal.SIGKILL, signal.SIGSTOP):
        before = await read_parents(replicas)
        top_nodes = [n for n in replicas if before[n] in addresses.split(",")]
        relay = next(node for node in top_nodes if node.address in before.values())
        replicas.remove(relay)
        asyncio.get_running_loop().call_later(1, relay.process.send_signal, fault)
        max_lag = max(map(max, await measure_lags(primary, replicas, arguments.rate)))
        moved = [n for n, parent in (await read_parents(replicas)).items() if parent != before[n]]
        child_count = list(before.values()).count(relay.address)
        print(
            f"{fault.name} to a top relay with {child_count} children: "
            f"{len(moved)} moved, longest lag {max_lag:.0f} ms"
        )

    before = await read_parents(replicas)
    primary.process.kill()
    voters.remove(primary)
    primary = await find_primary(voters)
    max_lag = max(map(max, await measure_lags(primary, replicas, arguments.rate)))
    moved = [n for n, parent in (await read_parents(replicas)).items() if parent != before[n]]
    print(f"SIGKILL to the primary: {len(moved)} moved, longest lag {max_lag:.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/vecgraft"))
    parser.add_argument("--replicas", type=int, default=100)
    parser.add_argument("--rate", type=int, default=200, help="writes of 3 KB per second")
    parser.add_argument("--first-port", type=int, default=21000)
    with ExitStack() as stack:
        asyncio.run(measure_cluster(parser.parse_args(), stack))


if __name__ == "__main__":
    main()
