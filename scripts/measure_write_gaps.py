#!/usr/bin/env python3
"""Writes one key at a time to whichever voter accepts it, and prints each disturbance.

Inject faults while it runs. A disturbance lasts from the end of one fast write to the end of the
next one, so it covers slow writes as well as refused ones. Needs redis-py.
"""

import argparse
import itertools
import time

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

SLOW_WRITE_S = 0.05
# A silent primary is left after this time.
SOCKET_TIMEOUT_S = 0.1
WRITE_INTERVAL_S = 0.002


def connect_to_voter(address: str) -> redis.Redis:
    host, port = address.rsplit(":", 1)
    retry = Retry(NoBackoff(), 0)
    return redis.Redis(host, int(port), socket_timeout=SOCKET_TIMEOUT_S, retry=retry, protocol=2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("voters", help="HOST:PORT,HOST:PORT,...")
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    arguments = parser.parse_args()
    voters = itertools.cycle((a, connect_to_voter(a)) for a in arguments.voters.split(","))
    address, client = next(voters)
    primary, change_count = None, 0
    start_time = normal_time = time.monotonic()
    while (send_time := time.monotonic()) < start_time + arguments.duration:
        try:
            client.hset("write-gap-probe", "time", str(send_time))
        except redis.RedisError:
            address, client = next(voters)
        else:
            change_count += primary not in (None, address)
            primary, now = address, time.monotonic()
            if now - send_time < SLOW_WRITE_S:
                if now - normal_time > 2 * SLOW_WRITE_S:
                    print(
                        f"at {normal_time - start_time:.1f} s: {1e3 * (now - normal_time):.0f} ms "
                        f"until a normal write, on {address}",
                        flush=True,
                    )
                normal_time = now
        time.sleep(WRITE_INTERVAL_S)
    print(f"{change_count} changes of the primary")


if __name__ == "__main__":
    main()
