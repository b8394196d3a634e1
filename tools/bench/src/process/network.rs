//! A private network: one namespace for each node, joined by a bridge in the caller's namespace.
//!
//! Invariant: the machine's own network is not changed. The namespaces have no names, so the
//! kernel removes them when this process and its children end.

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use std::fs::File;
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::process::{Command, Stdio};

const MAX_NODE_COUNT: usize = 250;
const MTU: u32 = 9000;
/// No interface has this address, so frames sent to it vanish without an error.
const UNUSED_MAC: &str = "02:00:00:00:01:00";

pub struct Network {
    namespaces: Vec<File>,
}

impl Network {
    /// Moves the calling thread, and the threads that it starts later, into the bridge's namespace.
    pub fn create(node_count: usize, link_mbit_per_second: Option<u32>) -> Result<Self> {
        ensure!(
            node_count <= MAX_NODE_COUNT,
            "node count {node_count} exceeds {MAX_NODE_COUNT}"
        );
        let namespaces = (0..node_count)
            .map(|_| enter_new_namespace())
            .collect::<Result<_>>()?;
        enter_new_namespace()?;
        let network = Self { namespaces };
        let bridge_commands = format!(
            "link set lo up\nlink add hub address 02:00:00:00:00:fe mtu {MTU} type bridge\n\
             address add 10.99.0.254/24 dev hub\nlink set hub up\n"
        );
        run_batch("ip", &bridge_commands)?;
        for node in 0..node_count {
            let path = network.get_namespace_path(node);
            let link_commands = format!(
                "link add port{node} mtu {MTU} type veth peer name eth0 mtu {MTU} address {} netns {path}\n\
                 link set port{node} master hub up\n",
                get_mac(node)
            );
            run_batch("ip", &link_commands)?;
            let node_commands = format!(
                "link set lo up\naddress add {}/24 dev eth0\nlink set eth0 up\n",
                Self::get_ip(node)
            );
            network.run_inside(node, || run_batch("ip", &node_commands))?;
            network.set_reachable_nodes(node, |_| true)?;
            if let Some(mbit) = link_mbit_per_second {
                network.set_link_rate(node, mbit)?;
            }
        }
        Ok(network)
    }

    /// Caps the link of `node` in both directions.
    pub fn set_link_rate(&self, node: usize, mbit_per_second: u32) -> Result<()> {
        // The bucket holds 2 ms of traffic, which a late timer would otherwise lose.
        let burst_bytes = (u64::from(mbit_per_second) * 250).max(128 << 10);
        let limit = format!(
            "root handle 1: tbf rate {mbit_per_second}mbit burst {burst_bytes} latency 10ms\n"
        );
        run_batch("tc", &format!("qdisc replace dev port{node} {limit}"))?;
        self.run_inside(node, || {
            run_batch("tc", &format!("qdisc replace dev eth0 {limit}"))
        })
    }

    /// Undoes `set_link_rate`.
    pub fn remove_link_cap(&self, node: usize) -> Result<()> {
        run_batch("tc", &format!("qdisc delete dev port{node} root\n"))?;
        self.run_inside(node, || run_batch("tc", "qdisc delete dev eth0 root\n"))
    }

    /// Replaces the single queue in front of the capped link of `node` with the kernel's default
    /// one, which sends by socket priority. The queue toward the node stays first in, first out.
    pub fn enable_priority_queue(&self, node: usize) -> Result<()> {
        self.run_inside(node, || {
            run_batch("tc", "qdisc replace dev eth0 parent 1:1 pfifo_fast\n")
        })
    }

    /// Returns the bytes that `node` has sent to other nodes and to clients.
    pub fn read_sent_bytes(&self, node: usize) -> Result<u64> {
        let table = self.run_inside(node, || {
            Ok(fs_err::read_to_string("/proc/thread-self/net/dev")?)
        })?;
        let counters = table.split_once("eth0:").context("the node has no eth0")?.1;
        Ok(counters
            .split_whitespace()
            .nth(8)
            .context("eth0 has no transmit counter")?
            .parse()?)
    }

    pub fn get_ip(node: usize) -> Ipv4Addr {
        Ipv4Addr::new(10, 99, 0, node as u8 + 1)
    }

    /// Returns a path by which a child process can open the namespace of `node`.
    pub fn get_namespace_path(&self, node: usize) -> String {
        let descriptor = self.namespaces[node].as_raw_fd();
        format!("/proc/{}/fd/{descriptor}", std::process::id())
    }

    /// Runs `function` on a new thread in the node's namespace. Sockets that it opens stay there.
    pub fn run_inside<T: Send>(
        &self,
        node: usize,
        function: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                setns(&self.namespaces[node], CloneFlags::CLONE_NEWNET)?;
                function()
            });
            thread.join().expect("a namespace thread panicked")
        })
    }

    /// Drops what `node` sends to the nodes that are not reachable. Clients are not affected.
    pub fn set_reachable_nodes(
        &self,
        node: usize,
        is_reachable: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let format_command = |other: usize| {
            let mac = if is_reachable(other) {
                get_mac(other)
            } else {
                UNUSED_MAC.to_owned()
            };
            format!(
                "neigh replace {} lladdr {mac} dev eth0 nud permanent\n",
                Self::get_ip(other)
            )
        };
        let commands: String = (0..self.namespaces.len())
            .filter(|&other| other != node)
            .map(format_command)
            .collect();
        self.run_inside(node, || run_batch("ip", &commands))
    }
}

fn get_mac(node: usize) -> String {
    format!("02:00:00:00:00:{:02x}", node + 1)
}

fn enter_new_namespace() -> Result<File> {
    unshare(CloneFlags::CLONE_NEWNET).context(
        "cannot create a network namespace: run as root, or under `unshare --user --map-root-user`",
    )?;
    Ok(File::open("/proc/thread-self/ns/net")?)
}

fn run_batch(program: &str, commands: &str) -> Result<()> {
    let mut child = (Command::new(program)
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn())
    .with_context(|| format!("cannot start `{program}`, which is part of iproute2"))?;
    child
        .stdin
        .take()
        .context("stdin must be a pipe")?
        .write_all(commands.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "`{program}` failed on {commands:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
