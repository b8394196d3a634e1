#!/usr/bin/env python3
"""Prints the median latency of single writes, and each gap between two acknowledgements.

Each address gets its own connection and one write at a time, so that a silent node delays no
other. Give the voters or a router, and kill or pause the primary while this runs.
"""

import argparse
import itertools
import json
import socket
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

RETRY_DELAY_S = 0.005
MIN_GAP_S = 0.03


def send_writes(address: str, deadline: float) -> list[tuple[float, float]]:
    """Returns the time and the latency of each acknowledgement, in seconds."""
    host, port = address.rsplit(":", 1)
    acknowledgements = []
    while time.time() < deadline:
        try:
            with (
                socket.create_connection((host, int(port)), timeout=5) as connection,
                connection.makefile("rb") as replies,
            ):
                while (send_time := time.time()) < deadline:
                    connection.sendall(b"HINCRBY bench:gaps count 1\r\n")
                    if replies.readline().startswith(b":"):
                        acknowledgements.append((time.time(), time.time() - send_time))
                    else:
                        time.sleep(RETRY_DELAY_S)
        except OSError:
            time.sleep(RETRY_DELAY_S)
    return acknowledgements


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", required=True, help="HOST:PORT[,HOST:PORT...]")
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    addresses, deadline = arguments.address.split(","), time.time() + arguments.seconds
    with ThreadPoolExecutor(len(addresses)) as executor:
        results = executor.map(send_writes, addresses, itertools.repeat(deadline))
        acknowledgements = sorted(itertools.chain.from_iterable(results))
    if not acknowledgements:
        raise SystemExit(f"no node of --address {arguments.address} has acknowledged a write")
    times, latencies = zip(*acknowledgements, strict=True)
    gaps = [
        {"start_unix_s": round(start, 3), "duration_ms": round(1000 * (end - start))}
        for start, end in itertools.pairwise([*times, deadline])
        if end - start >= MIN_GAP_S
    ]
    print(json.dumps({"p50_ms": round(1000 * statistics.median(latencies), 2), "gaps": gaps}))


if __name__ == "__main__":
    main()
