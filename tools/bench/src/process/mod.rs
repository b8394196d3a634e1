//! Clusters of real server processes on this machine.

mod child;
mod directories;
mod launcher;
mod network;
mod ports;

pub use child::ChildProcess;
pub use directories::{clear_directory, list_files, measure_disk_bytes, remove_directory};
pub use launcher::{CoreSet, LaunchOptions, run_launcher};
pub use network::Network;
pub use nix::sys::signal::Signal;

use crate::client::{Cluster, Connector};
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use directories::remove_on_interrupt;
use launcher::create_launch_command;
use ports::choose_ports;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

const NAMESPACE_PORT: u16 = 7000;
const ROUTER_START_TIMEOUT: Duration = Duration::from_secs(30);
const NAMESPACE_CLUSTER_NAME: &str = "bench";
const LOG_TAIL_LINE_COUNT: usize = 10;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct LocalOptions {
    /// Directory for the nodes' data and logs [default: a temporary one]
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    pub directory: Option<PathBuf>,
    /// Server binary, for comparing versions [default: this one]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// Further flags for every node, separated by spaces
    #[arg(
        long,
        default_value = "",
        hide_default_value = true,
        allow_hyphen_values = true
    )]
    pub server_flags: String,
}

pub enum Placement {
    /// On 127.0.0.1, at consecutive ports from this one, or else at unused ones.
    Loopback { first_port: Option<u16> },
    /// Each node in a network namespace of its own.
    Namespaces { link_mbit_per_second: Option<u32> },
}

#[derive(Clone, Debug, Default)]
pub struct NodeConfig {
    pub shard_count: u32,
    pub has_data_directory: bool,
    pub cores: Option<CoreSet>,
    /// Further flags, separated by spaces.
    pub flags: String,
}

/// Nodes below `voter_count` are voters, and the others are read replicas. The routers have the
/// indexes after the nodes.
pub struct LocalCluster {
    pub cluster: Arc<Cluster>,
    pub voter_count: usize,
    pub network: Option<Network>,
    pub directory: PathBuf,
    binary: PathBuf,
    server_flags: String,
    processes: Vec<Option<ChildProcess>>,
    /// False once the cluster exists, so that no later loss of disks creates another.
    needs_init: bool,
    /// Declared after `processes`, so that it is removed after they have ended.
    temporary_directory: Option<tempfile::TempDir>,
}

impl LocalCluster {
    /// Starts no node yet.
    pub fn create(
        options: &LocalOptions,
        placement: Placement,
        voter_count: usize,
        node_count: usize,
    ) -> Result<Self> {
        Self::create_with_routers(options, placement, voter_count, node_count, 0)
    }

    pub fn create_with_routers(
        options: &LocalOptions,
        placement: Placement,
        voter_count: usize,
        node_count: usize,
        router_count: usize,
    ) -> Result<Self> {
        let process_count = node_count + router_count;
        let mut temporary_directory = None;
        let directory = match &options.directory {
            Some(directory) => directory.clone(),
            None => temporary_directory
                .insert(tempfile::TempDir::with_prefix("vecgraft-")?)
                .path()
                .to_owned(),
        };
        fs_err::create_dir_all(&directory)?;
        if temporary_directory.is_some() {
            remove_on_interrupt(directory.clone());
        }
        let (network, mut cluster) = match placement {
            Placement::Loopback { first_port } => {
                let ports = choose_ports(&directory, first_port, process_count)?;
                let addresses = ports.iter().map(|port| format!("127.0.0.1:{port}"));
                (
                    None,
                    Cluster::new(addresses.collect(), Connector::default()),
                )
            }
            Placement::Namespaces {
                link_mbit_per_second,
            } => {
                let network = Network::create(process_count, link_mbit_per_second)?;
                let password = format!("{:032x}", rand::random::<u128>());
                fs_err::write(directory.join("password"), &password)?;
                let addresses = (0..process_count)
                    .map(|node| format!("{}:{NAMESPACE_PORT}", Network::get_ip(node)));
                (
                    Some(network),
                    Cluster::new(
                        addresses.collect(),
                        Connector::default().with_password(password.into()),
                    ),
                )
            }
        };
        cluster.router_addresses = cluster.addresses.split_off(node_count);
        Ok(Self {
            cluster: Arc::new(cluster),
            voter_count,
            network,
            directory,
            binary: options
                .binary
                .clone()
                .map_or_else(std::env::current_exe, Ok)?,
            server_flags: options.server_flags.clone(),
            processes: (0..process_count).map(|_| None).collect(),
            needs_init: true,
            temporary_directory,
        })
    }

    pub fn get_node_count(&self) -> usize {
        self.cluster.addresses.len()
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.directory.join(format!("node-{node}"))
    }

    pub fn get_log_path(&self, node: usize) -> PathBuf {
        self.directory.join(format!("node-{node}.log"))
    }

    fn get_scratch_directory(&self, node: usize) -> PathBuf {
        self.directory.join(format!("node-{node}.tmp"))
    }

    /// Keeps a temporary directory, so that a failure can be examined.
    pub fn keep_directory(&mut self) {
        self.temporary_directory.take().map(tempfile::TempDir::keep);
    }

    pub fn get_process(&self, node: usize) -> Result<&ChildProcess> {
        self.processes[node]
            .as_ref()
            .with_context(|| format!("node {node} is not running"))
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.processes[node].is_some()
    }

    pub fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.get_node_count())
            .filter(|&node| self.is_running(node))
            .collect()
    }

    /// The process ends when the calling thread does.
    pub fn start_node(&mut self, node: usize, config: &NodeConfig) -> Result<()> {
        let mut command = self.create_command(node, "server", config.cores.as_ref())?;
        command.args(["--shards", &config.shard_count.to_string()]);
        let voters = self.cluster.addresses[..self.voter_count].join(",");
        if node >= self.voter_count {
            command.args(["--replica-of", &voters]);
        } else if self.voter_count > 1 {
            command.args(["--voters", &voters]);
        }
        if config.has_data_directory {
            command.arg("--data-dir").arg(self.get_data_directory(node));
        }
        command.args(
            self.server_flags
                .split_whitespace()
                .chain(config.flags.split_whitespace()),
        );
        self.spawn_process(node, command)
    }

    /// Starts the router with the index `router`, and waits until it passes on a read.
    pub fn start_router(&mut self, router: usize, cores: Option<&CoreSet>) -> Result<()> {
        self.start_router_with_flags(router, cores, "")
    }

    pub fn start_router_with_flags(
        &mut self,
        router: usize,
        cores: Option<&CoreSet>,
        flags: &str,
    ) -> Result<()> {
        let mut command = self.create_command(router, "router", cores)?;
        command.args(flags.split_whitespace());
        command.args([
            "--cluster",
            &self.cluster.addresses[..self.voter_count].join(","),
        ]);
        self.spawn_process(router, command)?;
        self.wait_for("the router", ROUTER_START_TIMEOUT, |cluster| {
            cluster
                .connect_node(router)?
                .call_command(&["DBSIZE"])
                .map(drop)
        })
    }

    fn create_command(
        &self,
        node: usize,
        subcommand: &str,
        cores: Option<&CoreSet>,
    ) -> Result<Command> {
        ensure!(!self.is_running(node), "node {node} is already running");
        let namespace = (self.network.as_ref()).map(|network| network.get_namespace_path(node));
        let mut command = create_launch_command(&self.binary, namespace.as_deref(), cores);
        let address = self.cluster.get_address(node);
        let (ip, port) = (address.rsplit_once(':')).context("address must have a port")?;
        command.args([subcommand, "--bind", ip, "--port", port]);
        if self.network.is_some() {
            command
                .arg("--password-file")
                .arg(self.directory.join("password"));
        }
        Ok(command)
    }

    fn spawn_process(&mut self, node: usize, mut command: Command) -> Result<()> {
        // These would apply to every node alike, or make the nodes unreachable for this process.
        for name in [
            "CLUSTER_NAME",
            "DATA_DIR",
            "VOTERS",
            "REPLICA_OF",
            "ADVERTISE",
            "HTTP_PORT",
            "PASSWORD_FILE",
        ] {
            command.env_remove(format!("VECGRAFT_{name}"));
        }
        fs_err::create_dir_all(self.get_scratch_directory(node))?;
        if self.network.is_some() {
            // A `--binary` of a release without the flag ignores the variable.
            command.env("VECGRAFT_CLUSTER_NAME", NAMESPACE_CLUSTER_NAME);
        }
        command.env("TMPDIR", self.get_scratch_directory(node));
        let log = fs_err::OpenOptions::new()
            .create(true)
            .append(true)
            .open(self.get_log_path(node))?
            .into_file();
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        self.processes[node] = Some(ChildProcess::spawn(command)?);
        Ok(())
    }

    /// Sends `signal` to the running ones of `nodes`, and waits until they have ended. Fails if one
    /// crashes or hangs instead.
    pub fn stop_nodes(
        &mut self,
        nodes: impl IntoIterator<Item = usize>,
        signal: Signal,
    ) -> Result<()> {
        let take_process = |node: usize| Some((node, self.processes[node].take()?));
        let processes: Vec<(usize, ChildProcess)> =
            nodes.into_iter().filter_map(take_process).collect();
        for (_, process) in &processes {
            process.send_signal(signal)?;
        }
        let wait_for_node = |(node, process): (usize, ChildProcess)| {
            let status = process.wait_for_exit()?;
            if !status.success() && status.signal() != Some(signal as i32) {
                return self.report_crash(node, status);
            }
            remove_directory(&self.get_scratch_directory(node))
        };
        // One node's failure must not cut the shutdown of the others short.
        let results = Vec::from_iter(processes.into_iter().map(wait_for_node));
        results.into_iter().collect()
    }

    /// Fails if a node has ended by itself.
    pub fn ensure_no_exit(&mut self) -> Result<()> {
        for node in 0..self.processes.len() {
            if let Some(status) = self.processes[node]
                .as_mut()
                .and_then(ChildProcess::get_exit_status)
            {
                self.processes[node] = None;
                return self.report_crash(node, status);
            }
        }
        Ok(())
    }

    /// Keeps the directory, and fails with the end of the node's log.
    fn report_crash(&mut self, node: usize, status: ExitStatus) -> Result<()> {
        self.keep_directory();
        let log = fs_err::read(self.get_log_path(node))?;
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        anyhow::bail!(
            "node {node} at {} ended with {status}; {} ends with:\n{}",
            self.cluster.get_address(node),
            self.get_log_path(node).display(),
            lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
        )
    }

    /// Like `wait_until`, but fails at once if a node ends. The first call creates the cluster, so
    /// `poll` must succeed only once it exists.
    pub fn wait_for<T>(
        &mut self,
        description: &str,
        timeout: Duration,
        mut poll: impl FnMut(&Cluster) -> Result<T>,
    ) -> Result<T> {
        let result = wait_until(description, timeout, || match self.ensure_no_exit() {
            Ok(()) => {
                // Voters on existing directories refuse the command.
                let send_init = || self.cluster.connect_node(0)?.call_command(&["INIT"]);
                self.needs_init = self.needs_init && send_init().is_err();
                poll(&self.cluster).map(Ok)
            }
            Err(error) => Ok(Err(error)),
        });
        self.needs_init = false;
        result?
    }

    /// Waits until every running node serves and one is the primary, which it returns.
    pub fn wait_until_serving(&mut self, timeout: Duration) -> Result<usize> {
        let nodes = self.list_running_nodes();
        self.wait_for("all nodes to serve", timeout, |cluster| {
            nodes
                .iter()
                .try_for_each(|&node| cluster.ensure_serving(node))?;
            cluster.find_primary()
        })
    }
}
