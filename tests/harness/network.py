"""Hosts in network namespaces of their own, joined by a bridge through capped links."""

import subprocess
from pathlib import Path

MTU = 9000
BRIDGE_HOST, BRIDGE_MAC = "10.98.255.1", "02:00:00:00:ff:ff"
# Runs its further arguments as the root of private namespaces, and ends their children with them.
ISOLATION_COMMAND = ["unshare", "-Urnp", "--fork", "--kill-child", "--mount-proc"]
# A namespace lasts as long as this process in it, which ends when its input is closed.
HOLDER_COMMAND = ["unshare", "--net", "sh", "-c", "echo; exec cat"]


class Network:
    """Each link has one first-in-first-out queue in each direction, as a switch has.

    The bridge is in this process's namespace, so the process must run under `ISOLATION_COMMAND`.
    """

    def __init__(self, host_count: int, link_mbit: int) -> None:
        assert not Path("/proc/net/route").read_text().splitlines()[1:], "expected a new namespace"
        self.hosts = [f"10.98.{index // 250}.{index % 250 + 1}" for index in range(host_count)]
        self._holders = [
            subprocess.Popen(HOLDER_COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for _ in range(host_count)
        ]
        for holder in self._holders:
            assert holder.stdout is not None
            assert holder.stdout.readline(), "cannot create a network namespace"
        macs = [f"02:00:00:00:{index >> 8:02x}:{index & 255:02x}" for index in range(host_count)]
        bridge_commands = [f"link add hub address {BRIDGE_MAC} mtu {MTU} type bridge"]
        bridge_commands += [f"address add {BRIDGE_HOST}/16 dev hub", "link set hub up"]
        bridge_commands.append("link set lo up")
        for index, mac in enumerate(macs):
            peer = f"name eth0 mtu {MTU} address {mac} netns {self._holders[index].pid}"
            bridge_commands.append(f"link add port{index} mtu {MTU} type veth peer {peer}")
            bridge_commands.append(f"link set port{index} master hub up")
        self._run_batch(None, "ip", bridge_commands)
        # The kernel's limit on learned neighbors covers all namespaces together.
        neighbor_commands = [
            f"neigh replace {host} lladdr {mac} dev eth0 nud permanent"
            for host, mac in [*zip(self.hosts, macs, strict=True), (BRIDGE_HOST, BRIDGE_MAC)]
        ]
        for index, host in enumerate(self.hosts):
            commands = ["link set lo up", f"address add {host}/16 dev eth0", "link set eth0 up"]
            self._run_batch(index, "ip", commands + neighbor_commands)
            self.set_link_rate(index, link_mbit)

    def __enter__(self) -> "Network":
        return self

    def __exit__(self, *_: object) -> None:
        for holder in self._holders:
            holder.communicate()

    def set_link_rate(self, index: int, mbit: int) -> None:
        # The bucket holds 2 ms of traffic, which a late timer would otherwise lose.
        limit = f"root tbf rate {mbit}mbit burst {max(250 * mbit, 128 << 10)} latency 10ms"
        self._run_batch(None, "tc", [f"qdisc replace dev port{index} {limit}"])
        self._run_batch(index, "tc", [f"qdisc replace dev eth0 {limit}"])

    def get_command_prefix(self, index: int) -> list[str]:
        """Returns a program that runs its further arguments on a host."""
        return ["nsenter", f"--net={self.get_process_directory(index) / 'ns/net'}"]

    def get_process_directory(self, index: int) -> Path:
        """Returns a directory whose `net` has the host's sockets and counters."""
        return Path(f"/proc/{self._holders[index].pid}")

    def _run_batch(self, index: int | None, program: str, commands: list[str]) -> None:
        command = [
            *([] if index is None else self.get_command_prefix(index)),
            program,
            "-batch",
            "-",
        ]
        subprocess.run(command, input="\n".join(commands) + "\n", text=True, check=True)
