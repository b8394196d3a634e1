//! The actions from which scenarios are made, and the recovery that follows each scenario.
//!
//! Invariant: a scenario starts only when every node is caught up and every voter votes. So a
//! scenario that damages the disks of a minority of the voters stays within the fault model.

use crate::client::Cluster;
use crate::history::{Event, EventKind, Fault, get_time_us};
use crate::process::{LocalCluster, NodeConfig, Signal};
use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use std::io::Write;
use std::ops::Range;
use std::time::Duration;

/// Every third node, from node 1 on, keeps its vectors on disk.
const DISK_MODE_STEP: usize = 3;
const SHARD_COUNTS: [u32; 9] = [1, 3, 4, 7, 8, 16, 24, 48, 96];
const MAX_RECOVERED_LAG_MS: u64 = 200;

pub struct Injector {
    pub local: LocalCluster,
    pub rng: Xoshiro256PlusPlus,
    pub events: Vec<Event>,
    /// The current scenario's description, which its actions fill in.
    pub fault: Fault,
    recovery_timeout: Duration,
    /// `--log-retention` of every node.
    pub log_retention: &'static str,
    pub has_diskless_read_replicas: bool,
    pub allows_disk_mode: bool,
    /// Nodes whose process a soak never ends, so that a leak has time to show.
    pub long_running_nodes: Vec<usize>,
    scenario_count: usize,
    paused_nodes: Vec<usize>,
    capped_nodes: Vec<usize>,
    /// Directed links that drop everything, as (sender, receiver).
    cut_links: Vec<(usize, usize)>,
}

impl Injector {
    pub fn new(local: LocalCluster, rng: Xoshiro256PlusPlus, recovery_timeout: Duration) -> Self {
        Self {
            local,
            rng,
            events: Vec::new(),
            fault: Fault::default(),
            recovery_timeout,
            // A few seconds of log, so that some returning nodes resume and others need a snapshot.
            log_retention: "64mb",
            has_diskless_read_replicas: false,
            allows_disk_mode: true,
            long_running_nodes: Vec::new(),
            scenario_count: 0,
            paused_nodes: Vec::new(),
            capped_nodes: Vec::new(),
            cut_links: Vec::new(),
        }
    }

    pub fn list_nodes(&self) -> Range<usize> {
        0..self.local.get_node_count()
    }

    pub fn list_voters(&self) -> Range<usize> {
        0..self.local.voter_count
    }

    pub fn list_read_replicas(&self) -> Range<usize> {
        self.local.voter_count..self.local.get_node_count()
    }

    pub fn list_other_nodes(&self, nodes: &[usize]) -> Vec<usize> {
        self.list_nodes()
            .filter(|node| !nodes.contains(node))
            .collect()
    }

    /// Calls `inject_fault` on a recovered cluster, restores the cluster and records the fault.
    pub fn run_fault(
        &mut self,
        name: &str,
        inject_fault: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        // Lets the clients send what they queued during the previous outage.
        self.sleep_ms(700..1200);
        self.wait_for_recovery()?;
        self.scenario_count += 1;
        self.fault = Fault {
            name: name.to_owned(),
            ..Fault::default()
        };
        let description = format!("fault {} ({})", self.scenario_count, self.fault.name);
        self.log_action(&format!(
            "{description} begins; node {} is the primary",
            self.local.cluster.get_primary()
        ));
        let start_us = get_time_us();
        let result = inject_fault(self);
        self.fault.undo_us = get_time_us();
        let result = result.and_then(|()| self.restore_cluster());
        let kind = EventKind::Fault(std::mem::take(&mut self.fault).into());
        let event = Event::create_since(0, start_us, kind);
        eprintln!(
            "{:8.1} s  {description} took {:.1} s",
            start_us as f64 / 1e6,
            (event.received_us - start_us) as f64 / 1e6
        );
        self.events.push(event);
        result.context(description)
    }

    /// Undoes every fault in force, and waits for recovery.
    pub fn restore_cluster(&mut self) -> Result<()> {
        self.undo_faults()?;
        self.wait_for_recovery()
    }

    pub fn undo_faults(&mut self) -> Result<()> {
        self.heal_network()?;
        for node in self.list_nodes() {
            self.resume_node(node)?;
            if !self.local.is_running(node) {
                self.start_node(node)?;
            }
        }
        Ok(())
    }

    /// Starts node 0 alone on its directory, lets the others sync from it, and adds the voters.
    pub fn grow_lone_primary(&mut self) -> Result<()> {
        let voter_count = std::mem::replace(&mut self.local.voter_count, 1);
        let has_diskless_read_replicas = std::mem::take(&mut self.has_diskless_read_replicas);
        (0..voter_count).try_for_each(|node| self.start_node(node))?;
        self.local.wait_until_serving(self.recovery_timeout)?;
        (1..voter_count).try_for_each(|node| self.call_primary_with_address("VOTER ADD", node))?;
        self.local.voter_count = voter_count;
        self.has_diskless_read_replicas = has_diskless_read_replicas;
        self.restore_cluster()
    }

    pub fn wait_for_recovery(&mut self) -> Result<()> {
        self.wait_for_voters(self.local.voter_count)
    }

    /// Waits until all nodes are caught up, and those below `voter_count` vote.
    pub fn wait_for_voters(&mut self, voter_count: usize) -> Result<()> {
        self.local
            .wait_for("the cluster to recover", self.recovery_timeout, |cluster| {
                ensure_recovered(cluster, voter_count)
            })
    }

    /// Adds a line to every node's log, between the lines of the node itself.
    pub fn log_action(&self, action: &str) {
        let line = format!("=== {:.3} s: {action}\n", get_time_us() as f64 / 1e6);
        for node in self.list_nodes() {
            let log = fs_err::OpenOptions::new()
                .create(true)
                .append(true)
                .open(self.local.get_log_path(node));
            // The run can go on without this annotation.
            let _ = log.and_then(|mut log| log.write_all(line.as_bytes()));
        }
    }

    pub fn sleep_ms(&mut self, range_ms: Range<u64>) {
        std::thread::sleep(Duration::from_millis(self.rng.random_range(range_ms)));
    }

    /// Starts a node with a new random shard count.
    pub fn start_node(&mut self, node: usize) -> Result<()> {
        self.start_node_with_flags(node, "")
    }

    pub fn start_node_with_flags(&mut self, node: usize, flags: &str) -> Result<()> {
        let has_data_directory = node < self.local.voter_count || !self.has_diskless_read_replicas;
        let is_disk_mode = self.allows_disk_mode && node % DISK_MODE_STEP == 1;
        let storage = if has_data_directory && is_disk_mode {
            "disk"
        } else {
            "memory"
        };
        let config = NodeConfig {
            shard_count: *SHARD_COUNTS
                .choose(&mut self.rng)
                .context("SHARD_COUNTS is empty")?,
            has_data_directory,
            cores: None,
            flags: format!(
                "--vector-storage {storage} --log-retention {} {flags}",
                self.log_retention
            ),
        };
        self.log_action(&format!(
            "start node {node} with {} shards {flags}",
            config.shard_count
        ));
        self.events.push(Event::create_now(node, EventKind::Start));
        self.local.start_node(node, &config)
    }

    pub fn stop_nodes(&mut self, nodes: &[usize], signal: Signal) -> Result<()> {
        self.local.ensure_no_exit()?;
        self.log_action(&format!("{signal} to nodes {nodes:?}"));
        self.fault.stopped_nodes.extend(nodes);
        self.paused_nodes.retain(|node| !nodes.contains(node));
        self.local.stop_nodes(nodes.iter().copied(), signal)
    }

    pub fn kill_node(&mut self, node: usize) -> Result<()> {
        self.stop_nodes(&[node], Signal::SIGKILL)
    }

    pub fn pause_node(&mut self, node: usize) -> Result<()> {
        self.log_action(&format!("pause node {node}"));
        self.fault.stopped_nodes.push(node);
        self.paused_nodes.push(node);
        self.local.get_process(node)?.send_signal(Signal::SIGSTOP)
    }

    pub fn resume_node(&mut self, node: usize) -> Result<()> {
        if self
            .paused_nodes
            .extract_if(.., |paused| *paused == node)
            .count()
            > 0
        {
            self.log_action(&format!("resume node {node}"));
            self.local.get_process(node)?.send_signal(Signal::SIGCONT)?;
        }
        Ok(())
    }

    /// Drops everything that any of `senders` sends to any of `receivers`.
    pub fn cut_links(&mut self, senders: &[usize], receivers: &[usize]) -> Result<()> {
        self.log_action(&format!(
            "drop packets from nodes {senders:?} to nodes {receivers:?}"
        ));
        for &sender in senders {
            self.cut_links
                .extend(receivers.iter().map(|&receiver| (sender, receiver)));
            self.apply_links(sender)?;
        }
        Ok(())
    }

    /// Slows the link of `node` until the network is healed. Does nothing on loopback.
    pub fn cap_link(&mut self, node: usize, mbit_per_second: u32) -> Result<()> {
        if let Some(network) = &self.local.network {
            self.log_action(&format!(
                "cap the link of node {node} at {mbit_per_second} Mbit/s"
            ));
            network.set_link_rate(node, mbit_per_second)?;
            self.capped_nodes.push(node);
        }
        Ok(())
    }

    pub fn heal_network(&mut self) -> Result<()> {
        if let Some(network) = &self.local.network {
            self.capped_nodes
                .drain(..)
                .try_for_each(|node| network.remove_link_cap(node))?;
        }
        if !std::mem::take(&mut self.cut_links).is_empty() {
            self.log_action("heal the network");
            (0..self.local.cluster.list_routers().end)
                .try_for_each(|node| self.apply_links(node))?;
        }
        Ok(())
    }

    fn apply_links(&self, sender: usize) -> Result<()> {
        let network = self
            .local
            .network
            .as_ref()
            .context("partitions need network namespaces")?;
        network.set_reachable_nodes(sender, |receiver| {
            !self.cut_links.contains(&(sender, receiver))
        })
    }

    /// Sends a command, whose arguments are separated by spaces, to the current primary.
    pub fn call_primary(&mut self, command: &str) -> Result<()> {
        self.log_action(command);
        let cluster = &self.local.cluster;
        let arguments: Vec<&str> = command.split(' ').collect();
        cluster
            .connect_node(cluster.find_primary()?)?
            .call_command(&arguments)
            .map(drop)
    }

    /// Sends `command`, followed by the host and port of `node`, to the current primary.
    pub fn call_primary_with_address(&mut self, command: &str, node: usize) -> Result<()> {
        let address = self.local.cluster.addresses[node].replace(':', " ");
        self.call_primary(&format!("{command} {address}"))
    }

    /// Repeats `FAILOVER FORCE`, which is refused while a primary may be alive, and returns the reply.
    pub fn force_failover(&mut self, node: usize) -> Result<String> {
        self.log_action(&format!("FAILOVER FORCE on node {node}"));
        self.local
            .wait_for("FAILOVER FORCE", self.recovery_timeout, |cluster| {
                let reply = cluster
                    .connect_node(node)?
                    .call_command(&["FAILOVER", "FORCE"])?;
                Ok(reply.get_text()?.to_owned())
            })
    }
}

fn ensure_recovered(cluster: &Cluster, voter_count: usize) -> Result<()> {
    let position = cluster
        .fetch_info(cluster.find_primary()?)?
        .get_integer("position")?;
    for (node, address) in cluster.addresses.iter().enumerate() {
        cluster.ensure_serving(node)?;
        let info = cluster.fetch_info(node)?;
        let (lag_ms, detail) = (info.get_integer("lag_ms")?, info.get_text("detail"));
        let is_current =
            lag_ms <= MAX_RECOVERED_LAG_MS || info.get_integer("position")? >= position;
        ensure!(is_current, "{address} has lag_ms:{lag_ms} {detail}");
        let voter_state = info.get_text("voter_state");
        ensure!(
            node >= voter_count || voter_state == "voting",
            "{address} has voter_state:{voter_state} {detail}"
        );
    }
    Ok(())
}
