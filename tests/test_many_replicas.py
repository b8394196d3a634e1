"""Many replicas that start at once behind capped links, while writes continue."""

import json
import subprocess
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.background import run_in_background
from harness.catalog import Catalog, count_syncs
from harness.network import ISOLATION_COMMAND, Network
from harness.support import require_program, skip_test

VOTER_COUNT = 3
REPLICA_COUNT = 64
LINK_MBIT = 40
# In each stage four joins, and four receivers with up to four connections. The other voters, the
# stream and the clients have a few more.
MAX_CONNECTION_COUNT = 48
# Of the vectors, by all voters together. One sends to four replicas at a time until one of them
# takes over. On two cores that takes a minute, in which the stream adds as much again.
MAX_SENT_COPY_COUNT = 14
SAMPLE_INTERVAL_S = 0.25
# A join takes one short connection. One that is in this many samples is not such a connection.
LASTING_SAMPLE_COUNT = 5
TCP_ESTABLISHED = "01"


def list_connections(process_directory: Path) -> set[tuple[str, str]]:
    rows = (line.split() for line in (process_directory / "net/tcp").read_text().splitlines()[1:])
    return {(row[1], row[2]) for row in rows if row[3] == TCP_ESTABLISHED}


def read_sent_bytes(process_directory: Path) -> int:
    return int((process_directory / "net/dev").read_text().split("eth0:")[1].split()[8])


def count_lasting_connections(samples: list[set[tuple[str, str]]]) -> int:
    """Returns the most that were open at one time."""
    sample_counts = Counter(connection for sample in samples for connection in sample)
    return max(sum(sample_counts[c] >= LASTING_SAMPLE_COUNT for c in sample) for sample in samples)


def create_node(cluster: Cluster, network: Network, **flags: object) -> Node:
    index = len(cluster.nodes)
    node = cluster.create_node(bind=network.hosts[index], insecure_no_auth=True, **flags)
    node.address = f"{network.hosts[index]}:{node.port}"
    node.command_prefix = network.get_command_prefix(index)
    return node


def has_all_data(replica: Node) -> bool:
    info = replica.get_info()
    return info["state"] == "serving" and info.get("local_vector_percent", "100") == "100"


def sync_replicas(cluster: Cluster, network: Network) -> dict[str, Any]:
    voters = [create_node(cluster, network) for _ in range(VOTER_COUNT)]
    primary = cluster.start_group(voters)[0]
    catalog = Catalog(primary, 12_000, 256)
    wait_for_convergence(voters)
    for index in range(len(network.hosts)):
        network.set_link_rate(index, LINK_MBIT)
    seeds = ",".join(voter.address for voter in voters)
    replicas = [
        create_node(cluster, network, replica_of=seeds, shards=1 + index % 5, threads=1)
        for index in range(REPLICA_COUNT)
    ]
    # The replicas stand for other machines, which would not take the voters' cores.
    for replica in replicas:
        replica.command_prefix.append("nice")
    directories = [network.get_process_directory(index) for index in range(VOTER_COUNT)]
    samples: list[list[set[tuple[str, str]]]] = [[] for _ in voters]

    def sample_connections(stop: Event) -> None:
        while not stop.wait(SAMPLE_INTERVAL_S):
            for voter_samples, directory in zip(samples, directories, strict=True):
                voter_samples.append(list_connections(directory))

    start_bytes, start_time = list(map(read_sent_bytes, directories)), time.monotonic()
    leadership_count = int(primary.get_info()["leadership_count"])
    with catalog.write_in_background(50), run_in_background(sample_connections):
        for replica in replicas:
            replica.spawn()
        for replica in replicas:
            wait_until(partial(has_all_data, replica.wait_until_listening()), "a whole sync", 120)
    sent_bytes = [
        read_sent_bytes(d) - start for d, start in zip(directories, start_bytes, strict=True)
    ]
    seconds = time.monotonic() - start_time
    wait_for_convergence([*voters, *replicas])
    return {
        "seconds": seconds,
        "connection_counts": list(map(count_lasting_connections, samples)),
        "sent_copies": [byte_count / catalog.get_vector_bytes() for byte_count in sent_bytes],
        "election_count": int(primary.get_info()["leadership_count"]) - leadership_count,
        "sync_count": sum(map(count_syncs, replicas)),
    }


def test_bound_the_connections_and_bytes_of_voters(tmp_path: Path) -> None:
    for program in ("unshare", "nsenter", "ip", "tc"):
        require_program(program)
    if subprocess.run([*ISOLATION_COMMAND, "ip", "link", "add", "type", "veth"]).returncode != 0:
        skip_test("a veth pair cannot be created in a user namespace")
    command = [*ISOLATION_COMMAND, sys.executable, __file__, str(tmp_path)]
    result = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    print(result)
    assert result["election_count"] == 0
    assert result["sync_count"] == REPLICA_COUNT
    assert max(result["connection_counts"]) <= MAX_CONNECTION_COUNT
    assert sum(result["sent_copies"]) <= MAX_SENT_COPY_COUNT


if __name__ == "__main__":
    # The links have their final rate only after the load.
    with Network(VOTER_COUNT + REPLICA_COUNT, 10_000) as isolated_network:
        isolated_cluster = Cluster(Path(sys.argv[1]))
        try:
            print(json.dumps(sync_replicas(isolated_cluster, isolated_network)))
        finally:
            isolated_cluster.close()
