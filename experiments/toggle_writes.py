#!/usr/bin/env python3
"""Measures the share of its searches/s that a replica keeps while it follows 15,000 writes/s.

Saturate the replica with `vecgraft bench search --seconds 60`, and run this on other cores. It
switches the writes on and off every half second, which cancels the machine's drift. The benchmark
reports the extra keys as violations; they are deleted at the end. Needs numpy and redis-py.
"""

import argparse
import socket
import threading
import time
from typing import Any

import numpy as np
import redis

CYCLE_COUNT = 30
TICK_COUNT = 500
WRITES_PER_TICK = 15
MIN_LIVE_KEY_COUNT = 100


def create_ticks(primary: Any) -> tuple[list[bytes], list[bytes]]:
    """Returns the commands of each millisecond, and the keys that exist after the last one.

    They are 40% inserts, 30% updates and 30% deletes, of vectors near stored ones.
    """
    keys = [key for key in primary.scan(0, count=20000)[1] if not key.startswith(b"bench")]
    stored = np.array([np.frombuffer(primary.hget(key, "v"), "<f4") for key in keys])
    prefix, random, connection = (
        keys[0].split(b":")[0],
        np.random.default_rng(1),
        redis.Connection(),
    )
    ticks: list[bytes] = []
    live_keys: list[bytes] = []
    for tick_index in range(CYCLE_COUNT * TICK_COUNT):
        first, second = stored[random.integers(len(stored), size=(2, WRITES_PER_TICK))]
        commands: list[tuple[object, ...]] = []
        for index, vector in enumerate(first + 0.6 * second):
            vector_bytes = (vector / np.linalg.norm(vector)).astype("<f4").tobytes()
            kind, key_index = random.random(), int(random.random() * len(live_keys))
            if kind < 0.4 or len(live_keys) < MIN_LIVE_KEY_COUNT:
                live_keys.append(b"%s:x%d-%d" % (prefix, tick_index, index))
                commands.append(("HSET", live_keys[-1], "v", vector_bytes))
            elif kind < 0.7:
                commands.append(("HSET", live_keys[key_index], "v", vector_bytes))
            else:
                commands.append(("DEL", live_keys.pop(key_index)))
        ticks.append(b"".join(connection.pack_commands(commands)))
    return ticks, live_keys


def sample_search_count(replica: Any) -> Any:
    return np.array([replica.info("stats")["search_count"], time.monotonic()])


def measure_cycle(writer: socket.socket, replica: Any, ticks: list[bytes]) -> list[float]:
    """Returns the searches/s during `ticks` and after them, without the first 50 and 100 ms."""
    start_time = time.monotonic()
    for tick_index, tick in enumerate(ticks):
        if tick_index == 50:
            start_sample = sample_search_count(replica)
        time.sleep(max(0, start_time + tick_index / 1000 - time.monotonic()))
        writer.sendall(tick)
    with_writes = sample_search_count(replica) - start_sample
    time.sleep(0.1)
    start_sample = sample_search_count(replica)
    time.sleep(0.4)
    without_writes = sample_search_count(replica) - start_sample
    return [count / seconds for count, seconds in [with_writes, without_writes]]


def discard_replies(writer: socket.socket) -> None:
    while writer.recv(1 << 16):
        pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("primary_port", type=int)
    parser.add_argument("replica_port", type=int)
    options = parser.parse_args()
    primary, replica = (redis.Redis(port=port) for port in vars(options).values())
    ticks, live_keys = create_ticks(primary)
    while sample_search_count(replica)[0] < 200_000:
        time.sleep(0.1)
    writer = socket.create_connection(("127.0.0.1", options.primary_port))
    writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=discard_replies, args=[writer], daemon=True).start()
    starts = range(0, len(ticks), TICK_COUNT)
    rates = [measure_cycle(writer, replica, ticks[start : start + TICK_COUNT]) for start in starts]
    primary.delete(*live_keys)
    for with_writes, without_writes in np.reshape(rates, (3, -1, 2)).mean(axis=1):
        print(f"{with_writes:.0f} of {without_writes:.0f}: {with_writes / without_writes:.3f}")


if __name__ == "__main__":
    main()
