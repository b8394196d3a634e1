"""Compares forwarding with closing connections, as ways to move load to new replicas.

redis-py clients saturate one replica, and three more start. In the mode `close`, this script acts
as an ideal server would: every 100 ms it closes the connections that a replica has above the mean.
Run it as `PYTHONPATH=scripts python experiments/rebalance_connections.py --data-dir D`, on 8 cores
and a directory that `scripts/measure_forwarding.py` has loaded with 768 dimensions.
"""

import argparse
import itertools
import multiprocessing
import os
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import redis
from measure_forwarding import Process, Testbed
from measure_storage import print_result
from redis.backoff import NoBackoff
from redis.retry import Retry
from redis.sentinel import Sentinel

THREADS_PER_PROCESS = 8
RUN_SECONDS = 12


def run_clients(kind: str, ports: tuple[int, int], cores: list[int], results: Any) -> None:
    """Reports the end time and latency of each search, or a latency of -1 for an error."""
    os.sched_setaffinity(0, cores)
    options: dict[str, Any] = {"client_name": "load", "retry": Retry(NoBackoff(), 0)}
    client: Any = redis.Redis(port=ports[1], **options)
    if kind == "sentinel":
        client = Sentinel([("127.0.0.1", ports[0])]).slave_for("vecgraft", **options)
    queries = [client.hget(f"p:{number}", "v") for number in range(200)]
    samples, end_time = [], time.time() + RUN_SECONDS

    def send_searches() -> None:
        for query in itertools.takewhile(
            lambda _: time.time() < end_time, itertools.cycle(queries)
        ):
            start_time, text = time.time(), "*=>[KNN 10 @v $q EF_RUNTIME 600]"
            try:
                client.execute_command(
                    "FT.SEARCH", "products", text, "NOCONTENT", "PARAMS", 2, "q", query
                )
                samples.append((time.time(), time.time() - start_time))
            except redis.ConnectionError:
                samples.append((time.time(), -1))

    threads = [threading.Thread(target=send_searches) for _ in range(THREADS_PER_PROCESS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    results.put(samples)


def close_excess_connections(replicas: list[Process]) -> None:
    lists = [
        [c for c in replica.client.client_list() if c["name"] == "load"] for replica in replicas
    ]
    limit = -(-sum(map(len, lists)) // len(lists))
    for replica, clients in zip(replicas, lists, strict=True):
        for client in clients[limit:]:
            replica.client.client_kill_filter(_id=client["id"])


def measure_mode(testbed: Testbed, kind: str, mode: str) -> None:
    flags = [] if mode == "forward" else ["--failpoints=forwarding"]
    replicas = [testbed.start_replica(1, *flags)]
    time.sleep(1)
    ports = tuple(int(node.address.split(":")[1]) for node in (testbed.primary, replicas[0]))
    results: Any = multiprocessing.Queue()
    cores = [testbed.free_cores.pop(), *testbed.router_cores, *testbed.client_cores]
    arguments = (kind, ports, cores, results)
    clients = [multiprocessing.Process(target=run_clients, args=arguments) for _ in range(3)]
    for client in clients:
        client.start()
    end_time = time.time() + RUN_SECONDS
    time.sleep(3)
    join_time = time.time()
    replicas += [testbed.start_replica(1, *flags) for _ in range(3)]
    serve_time = time.time()
    while time.time() < end_time:
        if mode == "close":
            close_excess_connections(replicas)
        time.sleep(0.1)
    times, latencies = np.concatenate([results.get() for _ in clients]).T

    def get_rate(start: float, end: float) -> int:
        answer_count = int(((times > start) & (times < end) & (latencies >= 0)).sum())
        return round(answer_count / (end - start))

    print_result(
        clients=kind,
        mode=mode,
        rate_before=get_rate(join_time - 2, join_time),
        rate_first_second=get_rate(serve_time, serve_time + 1),
        rate_at_end=get_rate(end_time - 2, end_time),
        errors=int((latencies < 0).sum()),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/vecgraft")
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--clients", nargs="+", default=["sentinel", "direct"])
    parser.add_argument("--modes", nargs="+", default=["none", "close", "forward"])
    parser.set_defaults(start_timeout=60)
    options = parser.parse_args()
    for kind, mode in itertools.product(options.clients, options.modes):
        with ExitStack() as stack:
            measure_mode(Testbed(options, stack, []), kind, mode)


if __name__ == "__main__":
    main()
