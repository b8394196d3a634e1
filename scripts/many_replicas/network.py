"""Hosts in network namespaces, joined by a bridge through links with one queue each way."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

MTU = 9000


def run_batch(program: str, namespace: str | None, commands: list[str]) -> None:
    flags = ["-netns", namespace] if namespace else []
    text = "\n".join(commands) + "\n"
    subprocess.run([program, *flags, "-batch", "-"], input=text, text=True, check=True)


@contextmanager
def create_hosts(prefix: str, host_count: int, link_mbit: int) -> Iterator[list[str]]:
    """Yields the addresses of the namespaces PREFIX-INDEX. PREFIX-hub reaches all of them."""
    hub, names = f"{prefix}-hub", [f"{prefix}-{index}" for index in range(host_count)]
    hosts = [f"10.98.{index // 250}.{index % 250 + 1}" for index in range(host_count)]
    # The bucket holds 2 ms of traffic, which a late timer would otherwise lose.
    limit = f"root tbf rate {link_mbit}mbit burst {max(250 * link_mbit, 128 << 10)} latency 50ms"
    run_batch("ip", None, [f"netns add {name}" for name in [hub, *names]])
    try:
        commands = [f"link add hub mtu {MTU} type bridge", "address add 10.98.255.1/16 dev hub"]
        for index, name in enumerate(names):
            peer = f"name eth0 mtu {MTU} netns {name}"
            commands.append(f"link add port{index} mtu {MTU} type veth peer {peer}")
            commands.append(f"link set port{index} master hub up")
        run_batch("ip", hub, [*commands, "link set hub up"])
        run_batch("tc", hub, [f"qdisc add dev port{index} {limit}" for index in range(host_count)])
        for name, host in zip(names, hosts, strict=True):
            address_command = f"address add {host}/16 dev eth0"
            run_batch("ip", name, ["link set lo up", address_command, "link set eth0 up"])
            run_batch("tc", name, [f"qdisc add dev eth0 {limit}"])
        yield hosts
    finally:
        run_batch("ip", None, [f"netns delete {name}" for name in [hub, *names]])
