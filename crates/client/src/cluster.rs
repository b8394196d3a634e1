//! The addresses of a cluster, and the discovery of its primary.

use crate::connection::{Connection, Connector, Info, Refusal};
use anyhow::{Result, bail};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// Limit for a reply to a command outside a measurement.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(60);
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// For a node that may be paused or unreachable.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// The nodes that a subcommand talks to. A node is named by its index in `addresses`, and the
/// indexes after those name the routers.
pub struct Cluster {
    pub addresses: Vec<String>,
    pub router_addresses: Vec<String>,
    connector: Connector,
    primary: AtomicUsize,
    /// For each address from a redirect, the `cluster_id` of the node that has named it.
    expected_cluster_ids: BTreeMap<String, String>,
}

impl Cluster {
    pub fn new(addresses: Vec<String>, connector: Connector) -> Self {
        Self {
            addresses,
            router_addresses: Vec::new(),
            connector,
            primary: AtomicUsize::new(0),
            expected_cluster_ids: BTreeMap::new(),
        }
    }

    pub fn list_routers(&self) -> Range<usize> {
        self.addresses.len()..self.addresses.len() + self.router_addresses.len()
    }

    /// Returns the address of a node or a router.
    pub fn get_address(&self, index: usize) -> &str {
        (self.addresses.get(index))
            .unwrap_or_else(|| &self.router_addresses[index - self.addresses.len()])
    }

    /// Returns the node that was last known to be the primary.
    pub fn get_primary(&self) -> usize {
        self.primary.load(Ordering::Relaxed)
    }

    pub fn set_primary(&self, node: usize) {
        self.primary.store(node, Ordering::Relaxed);
    }

    pub fn connect_node(&self, node: usize) -> Result<Connection> {
        self.connect_with_timeout(node, CONTROL_TIMEOUT)
    }

    /// Connects to the first node that accepts, or fails with the last node's error.
    pub fn connect_any_node(&self) -> Result<Connection> {
        self.connect_any_with_timeout(CONTROL_TIMEOUT)
    }

    /// Fails if no node is reachable, or if the first that accepts refuses this client.
    pub fn check_access(&self) -> Result<()> {
        let mut connection = self.connect_any_with_timeout(DISCOVERY_TIMEOUT)?;
        connection.set_reply_timeout(Some(PROBE_TIMEOUT))?;
        match connection.fetch_info() {
            Err(error) if error.is::<Refusal>() => Err(error),
            // The node may be paused.
            _ => Ok(()),
        }
    }

    fn connect_any_with_timeout(&self, timeout: Duration) -> Result<Connection> {
        let no_connection = Err(anyhow::anyhow!("no address was given"));
        (0..self.addresses.len()).fold(no_connection, |result, node| {
            result.or_else(|_| self.connect_with_timeout(node, timeout))
        })
    }

    pub fn connect_with_timeout(&self, node: usize, timeout: Duration) -> Result<Connection> {
        let address = self.get_address(node);
        let mut connection = self.connector.connect(address, timeout)?;
        if let Some(expected_id) = self.expected_cluster_ids.get(address) {
            let info = connection.fetch_info()?;
            let actual_id = info.get_text("cluster_id");
            anyhow::ensure!(
                actual_id == expected_id,
                "from this host, the primary's address leads to another cluster: cluster_id is \
                 {actual_id:?}, expected {expected_id:?}; name the primary in --address"
            );
        }
        Ok(connection)
    }

    /// Returns `INFO` of a node that may be paused or unreachable.
    pub fn fetch_info(&self, node: usize) -> Result<Info> {
        self.connect_with_timeout(node, PROBE_TIMEOUT)?.fetch_info()
    }

    /// Fails, with the node's state, unless it is serving.
    pub fn ensure_serving(&self, node: usize) -> Result<()> {
        let (info, address) = (self.fetch_info(node)?, &self.addresses[node]);
        let (state, detail) = (info.get_text("state"), info.get_text("detail"));
        anyhow::ensure!(info.is_serving(), "{address} has state:{state} {detail}");
        Ok(())
    }

    /// Waits while the node is serving at a position below `position`.
    pub fn wait_for_position(&self, node: usize, position: u64) -> Result<()> {
        let description = format!("{} to reach position {position}", self.addresses[node]);
        crate::wait_until(&description, CONTROL_TIMEOUT, || {
            match self.fetch_info(node) {
                Ok(info) if info.is_serving() && info.get_integer("position")? < position => {
                    bail!("position is {}", info.get_text("position"))
                }
                _ => Ok(()),
            }
        })
    }

    /// Asks each node for its role, and remembers the primary.
    pub fn find_primary(&self) -> Result<usize> {
        let mut errors = String::new();
        for (node, address) in self.addresses.iter().enumerate() {
            match self.fetch_info(node) {
                Ok(info) if info.is_primary() => {
                    self.set_primary(node);
                    return Ok(node);
                }
                Ok(_) => {}
                Err(error) => errors += &format!("; {address}: {error:#}"),
            }
        }
        bail!(
            "none of {} has role:master{errors}",
            self.addresses.join(", ")
        )
    }

    /// Finds the primary, and adds its address if it is not among `addresses`.
    pub fn wait_for_primary(&mut self) -> Result<usize> {
        self.check_access()?;
        crate::wait_until("a primary", DISCOVERY_TIMEOUT, || self.discover_primary())
    }

    /// Adds `further_addresses`, and from now on refuses every node of another cluster.
    pub fn require_cluster_id(&mut self, cluster_id: &str, further_addresses: Vec<String>) {
        for address in further_addresses {
            if !self.addresses.contains(&address) {
                self.addresses.push(address);
            }
        }
        let entries = (self.addresses.iter()).map(|address| (address.clone(), cluster_id.into()));
        self.expected_cluster_ids = entries.collect();
    }

    /// Like `find_primary`, but a failure adds the primary that a node names, for the next call.
    pub fn discover_primary(&mut self) -> Result<usize> {
        self.find_primary().inspect_err(|_| {
            let fetch_redirect = |node| {
                let mut connection = self.connect_with_timeout(node, PROBE_TIMEOUT).ok()?;
                let address = connection.fetch_primary_address().ok()?;
                Some((address, connection.fetch_info().ok()?))
            };
            let Some((address, info)) = (0..self.addresses.len()).find_map(fetch_redirect) else {
                return;
            };
            let is_new = !self.addresses.contains(&address);
            // A node that has just started reports its `cluster_id` only in a later round.
            if is_new || self.expected_cluster_ids.contains_key(&address) {
                let cluster_id = info.get_text("cluster_id").to_owned();
                self.expected_cluster_ids
                    .insert(address.clone(), cluster_id);
            }
            self.addresses.extend(is_new.then_some(address));
        })
    }
}
