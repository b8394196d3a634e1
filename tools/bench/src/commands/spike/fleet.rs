//! The nodes and routers of a run: processes on cores of their own, or given addresses.

use super::options::{Case, Fault, SpikeOptions};
use crate::client::{Cluster, ConnectionOptions};
use crate::history::get_time_us;
use crate::process::{CoreSet, LocalCluster, NodeConfig, Placement, Signal};
use crate::task::{Task, TaskControl, TaskOutput};
use crate::workload::loader::{LoadOptions, load_unless_present};
use anyhow::{Context, Result, ensure};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Shards for each core of a node, so that nodes of different sizes differ in their shard counts.
const SHARDS_PER_CORE: usize = 4;
/// The error of the time at which an added replica serves.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A slowed replica runs for the first of these, and is stopped for the second.
const SLOW_CYCLE: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(9)];

pub struct Fleet {
    pub cluster: Arc<Cluster>,
    /// The nodes that run from the start.
    pub first_nodes: Vec<usize>,
    /// Those of them that are read replicas.
    pub replicas: Vec<usize>,
    pub added_replicas: Range<usize>,
    /// False if processes of this machine share cores with each other or with the clients.
    pub has_own_cores: bool,
    pub client_core_count: usize,
    /// `None` for given addresses.
    pub local: Option<LocalCluster>,
    /// By process index.
    core_lists: Vec<Vec<usize>>,
    all_cores: Vec<usize>,
}

impl Fleet {
    /// Confines the calling thread to the clients' cores, until `release_cores`.
    pub fn open(options: &SpikeOptions) -> Result<Self> {
        let fleet = match options.remote.addresses.is_empty() {
            true => Self::start_processes(options)?,
            false => Self::connect_addresses(options)?,
        };
        ensure!(
            !options.needs_router() || !fleet.cluster.router_addresses.is_empty(),
            "this case or these clients need --router"
        );
        ensure!(
            options.case != Case::Spike || !fleet.added_replicas.is_empty(),
            "--case spike needs --added-address"
        );
        ensure!(!fleet.replicas.is_empty(), "no node is a read replica");
        Ok(fleet)
    }

    fn connect_addresses(options: &SpikeOptions) -> Result<Self> {
        let remote = &options.remote;
        let connection = ConnectionOptions {
            addresses: [&remote.addresses[..], &remote.added_addresses].concat(),
            access: remote.access.clone(),
        };
        let cluster = connection.discover_with_routers(&remote.router_addresses)?;
        let added_replicas = remote.addresses.len()..connection.addresses.len();
        let first_nodes =
            Vec::from_iter((0..cluster.addresses.len()).filter(|n| !added_replicas.contains(n)));
        let mut replicas = Vec::new();
        for &node in &first_nodes {
            cluster.ensure_serving(node)?;
            if cluster.fetch_info(node)?.get_text("voter_state") == "none" {
                replicas.push(node);
            }
        }
        let all_cores = CoreSet::list_own_cores()?;
        Ok(Self {
            cluster,
            first_nodes,
            replicas,
            added_replicas,
            has_own_cores: true,
            client_core_count: all_cores.len(),
            local: None,
            core_lists: Vec::new(),
            all_cores,
        })
    }

    fn start_processes(options: &SpikeOptions) -> Result<Self> {
        let sizes = &options.sizes;
        let voter_sizes = match &sizes.voter_sizes[..] {
            [] if options.fault == Some(Fault::KillPrimary) => &[1, 1, 1][..],
            [] => &[1],
            voter_sizes => voter_sizes,
        };
        let added_sizes = match options.case {
            Case::Spike => &sizes.added_sizes[..],
            Case::Holders => &sizes.added_sizes[..1],
            _ => &[],
        };
        let router_sizes = match options.needs_router() {
            true => &sizes.router_sizes[..],
            false => &[],
        };
        let replicas = voter_sizes.len()..voter_sizes.len() + sizes.replica_sizes.len();
        let node_count = replicas.end + added_sizes.len();
        let process_sizes = [voter_sizes, &sizes.replica_sizes, added_sizes, router_sizes].concat();

        let all_cores = CoreSet::list_own_cores()?;
        let mut cores = all_cores.iter().copied().cycle();
        let take_cores = |&size: &usize| Vec::from_iter(cores.by_ref().take(size));
        let core_lists = Vec::from_iter(process_sizes.iter().map(take_cores));
        let used_count: usize = process_sizes.iter().sum();
        let has_own_cores = used_count < all_cores.len();
        if !has_own_cores {
            eprintln!(
                "Warning: the processes and the clients need more than {used_count} cores, and share {}.",
                all_cores.len()
            );
        }
        let client_cores = all_cores[if has_own_cores { used_count } else { 0 }..].to_vec();
        let placement = match options.fault {
            Some(Fault::CutOff) => Placement::Namespaces {
                link_mbit_per_second: None,
            },
            _ => Placement::Loopback { first_port: None },
        };
        let (voter_count, router_count) = (replicas.start, router_sizes.len());
        let local = LocalCluster::create_with_routers(
            &options.local,
            placement,
            voter_count,
            node_count,
            router_count,
        )?;
        let mut fleet = Self {
            cluster: Arc::clone(&local.cluster),
            first_nodes: (0..replicas.end).collect(),
            added_replicas: replicas.end..node_count,
            replicas: replicas.collect(),
            has_own_cores,
            client_core_count: client_cores.len(),
            local: Some(local),
            core_lists,
            all_cores,
        };
        fleet.start_first_processes(options)?;
        CoreSet::from_cores(&client_cores)?.confine_current_thread()?;
        Ok(fleet)
    }

    fn start_first_processes(&mut self, options: &SpikeOptions) -> Result<()> {
        let local = self.local.as_mut().context("the nodes must be local")?;
        let voters = 0..local.voter_count;
        // The voters load the data on all cores, and restart on their own.
        for node in voters.clone() {
            local.start_node(node, &create_config(&self.all_cores, true)?)?;
        }
        let primary = local.wait_until_serving(options.timeout)?;
        load_unless_present(local, &options.spec, LoadOptions::default())?;
        let mut connection = local
            .cluster
            .connect_with_timeout(primary, options.timeout)?;
        connection.call_command(&["SAVE"])?;
        local.stop_nodes(voters.clone(), Signal::SIGKILL)?;
        for &node in &self.first_nodes {
            let config = create_config(&self.core_lists[node], voters.contains(&node))?;
            local.start_node(node, &config)?;
        }
        local.wait_until_serving(options.timeout)?;
        wait_for_vectors(local, 0..self.added_replicas.start, options.timeout)?;
        for router in local.cluster.list_routers() {
            local.start_router(
                router,
                Some(&CoreSet::from_cores(&self.core_lists[router])?),
            )?;
        }
        Ok(())
    }

    /// Starts the added replicas, or waits for that. Returns the time at which the first one began,
    /// and the time at which all served.
    pub fn add_replicas(&mut self, flags: &str, timeout: Duration) -> Result<Range<u64>> {
        let (start, mut start_us) = (Instant::now(), None);
        if let Some(local) = &mut self.local {
            start_us = Some(get_time_us());
            for node in self.added_replicas.clone() {
                let config = NodeConfig {
                    flags: flags.to_owned(),
                    ..create_config(&self.core_lists[node], false)?
                };
                local.start_node(node, &config)?;
            }
        }
        let mut pending_nodes = Vec::from_iter(self.added_replicas.clone());
        while let Some(&node) = pending_nodes.first() {
            let address = &self.cluster.addresses[node];
            ensure!(
                start.elapsed() < timeout,
                "{address} did not serve within {timeout:?}"
            );
            self.ensure_no_exit()?;
            std::thread::sleep(POLL_INTERVAL);
            pending_nodes.retain(|&node| {
                let info = self.cluster.fetch_info(node);
                start_us = start_us.or(info.is_ok().then(get_time_us));
                !info.is_ok_and(|info| info.is_serving())
            });
        }
        Ok(start_us.context("no replica was added")?..get_time_us())
    }

    /// `Fault::Slow` lasts until the returned task is stopped, and the others until the end of the run.
    pub fn inject_fault(&mut self, fault: Fault) -> Result<Option<Task>> {
        let replica = *self.replicas.last().context("no node is a read replica")?;
        let process_count = self.core_lists.len();
        let local = self.get_local()?;
        match fault {
            Fault::Kill => local.stop_nodes([replica], Signal::SIGKILL)?,
            Fault::Terminate => local.stop_nodes([replica], Signal::SIGTERM)?,
            Fault::KillPrimary => {
                local.stop_nodes([local.cluster.get_primary()], Signal::SIGKILL)?
            }
            Fault::Pause => local.get_process(replica)?.send_signal(Signal::SIGSTOP)?,
            Fault::CutOff => {
                let network = local.network.as_ref().context("no network was created")?;
                network.set_reachable_nodes(replica, |_| false)?;
                for node in (0..process_count).filter(|&node| node != replica) {
                    network.set_reachable_nodes(node, |other| other != replica)?;
                }
            }
            Fault::Slow => return Ok(Some(slow_process(local.get_process(replica)?.get_pid()))),
        }
        Ok(None)
    }

    pub fn get_local(&mut self) -> Result<&mut LocalCluster> {
        (self.local.as_mut()).context("this --case starts its own nodes: expected no --address")
    }

    pub fn ensure_no_exit(&mut self) -> Result<()> {
        (self.local.as_mut()).map_or(Ok(()), LocalCluster::ensure_no_exit)
    }

    /// Returns the CPU time of a node or router, if it is local.
    pub fn read_cpu_seconds(&self, index: usize) -> Option<f64> {
        let process = self.local.as_ref()?.get_process(index).ok()?;
        process.read_cpu_seconds().ok()
    }

    pub fn read_node_cpu_seconds(&self) -> Option<f64> {
        (self
            .first_nodes
            .iter()
            .map(|&node| self.read_cpu_seconds(node)))
        .sum()
    }

    pub fn release_cores(&self) -> Result<()> {
        CoreSet::from_cores(&self.all_cores)?.confine_current_thread()
    }
}

fn create_config(cores: &[usize], has_data_directory: bool) -> Result<NodeConfig> {
    Ok(NodeConfig {
        shard_count: (cores.len() * SHARDS_PER_CORE) as u32,
        has_data_directory,
        cores: Some(CoreSet::from_cores(cores)?),
        flags: String::new(),
    })
}

pub fn wait_for_vectors(
    local: &mut LocalCluster,
    nodes: Range<usize>,
    timeout: Duration,
) -> Result<()> {
    local.wait_for("all vectors to be local", timeout, |cluster| {
        nodes.clone().try_for_each(|node| {
            let percent = cluster
                .fetch_info(node)?
                .get_integer("local_vector_percent")?;
            ensure!(percent == 100, "node {node} has {percent}%");
            Ok(())
        })
    })
}

fn slow_process(process_id: u32) -> Task {
    let process_id = Pid::from_raw(process_id as i32);
    Task::spawn([move |control: &TaskControl| {
        let steps = [Signal::SIGCONT, Signal::SIGSTOP]
            .into_iter()
            .zip(SLOW_CYCLE);
        for (signal, duration) in steps.cycle() {
            if control.is_stopping() || kill(process_id, signal).is_err() {
                break;
            }
            std::thread::sleep(duration);
        }
        // It fails only if the process has ended.
        let _ = kill(process_id, Signal::SIGCONT);
        TaskOutput::default()
    }])
}
