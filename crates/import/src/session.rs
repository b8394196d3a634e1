//! A connection that is opened again after a failure, to whichever node then has the needed role.
//!
//! Invariant: every node that a session uses belongs to the cluster of the first, and has reached
//! `Session::position` in that history.

use anyhow::{Context, Result, anyhow, ensure};
use std::time::{Duration, Instant};
use vecgraft_client::resp::{Reply, get_error_prefix};
use vecgraft_client::{Cluster, Connection, ConnectionOptions, Refusal, wait_until};
use vecgraft_model::{NodeRole, NodeStatus};

/// A node that is silent for this long may be paused or cut off, so the session looks for another.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const START_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than an election, and than the restart of a small node.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Errors that another node, or the same node later, does not give.
const TRANSIENT_ERROR_PREFIXES: [&str; 5] = [
    "READONLY",
    "NOREPLICAS",
    "TIMEOUT",
    "LOADING",
    "LOADINGDATA",
];

/// Returns the next reply, or a `Refusal` with the first error in it.
pub fn receive_success(connection: &mut Connection) -> Result<Reply> {
    let reply = connection.receive_reply()?;
    match reply.find_error() {
        Some(message) => Err(Refusal::new(message).into()),
        None => Ok(reply),
    }
}

/// Returns true for a network error or a transient refusal.
pub fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_none_or(|Refusal { message, .. }| {
        TRANSIENT_ERROR_PREFIXES.contains(&get_error_prefix(message))
    })
}

/// Repeats `attempt` after a transient error.
pub fn retry_attempt<Output>(mut attempt: impl FnMut() -> Result<Output>) -> Result<Output> {
    let mut first_failure_time = None;
    loop {
        let error = match attempt() {
            Ok(output) => return Ok(output),
            Err(error) => error,
        };
        if !is_transient(&error) {
            return Err(error);
        }
        let failure_time = first_failure_time.get_or_insert_with(|| {
            eprintln!("Retrying for up to {RETRY_TIMEOUT:?}: {error:#}");
            Instant::now()
        });
        if failure_time.elapsed() > RETRY_TIMEOUT {
            return Err(error);
        }
        std::thread::sleep(RETRY_DELAY);
    }
}

#[derive(Clone, Copy)]
pub enum Access {
    /// The first node that is ready.
    Read,
    /// The primary.
    Write,
}

pub struct Session {
    cluster: Cluster,
    access: Access,
    connection: Option<Connection>,
    pub cluster_id: String,
    /// The highest position that the caller depends on.
    pub position: u64,
}

impl Session {
    /// Fails at once for a wrong address, password or certificate.
    pub fn open(options: &ConnectionOptions, access: Access) -> Result<Self> {
        let mut session = Self {
            cluster: options.create_cluster()?,
            access,
            connection: None,
            cluster_id: String::new(),
            position: 0,
        };
        session.cluster.check_access()?;
        let description = match access {
            Access::Read => "a ready node",
            Access::Write => "a primary",
        };
        let (cluster_id, nodes) = wait_until(description, START_TIMEOUT, || {
            let mut connection = session.connect_node()?;
            let cluster_id = connection.fetch_info()?.get_text("cluster_id").to_owned();
            ensure!(
                !cluster_id.is_empty(),
                "{} reports no cluster_id",
                connection.get_address()
            );
            let nodes = connection.call_command(&["NODES"])?;
            Ok((
                cluster_id,
                serde_json::from_slice::<Vec<NodeStatus>>(nodes.get_bytes()?)?,
            ))
        })?;
        let voters = nodes
            .into_iter()
            .filter(|node| node.role != NodeRole::ReadReplica);
        let voter_addresses = voters.map(|node| node.address).collect();
        session
            .cluster
            .require_cluster_id(&cluster_id, voter_addresses);
        session.cluster_id = cluster_id;
        Ok(session)
    }

    /// Fails unless the cluster's history has `position`, which every later read then follows.
    pub fn require_position(&mut self, position: u64) -> Result<()> {
        (self.position, self.connection) = (position, None);
        self.run_exchange(|_, _| Ok(()))
    }

    /// Calls `exchange` until it succeeds, with true if the connection is new. It must only send and
    /// receive, because any error but a permanent `Refusal` is taken for a failure of the node.
    pub fn run_exchange<Output>(
        &mut self,
        mut exchange: impl FnMut(&mut Connection, bool) -> Result<Output>,
    ) -> Result<Output> {
        retry_attempt(|| {
            let is_new = self.connection.is_none();
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => {
                    let mut connection = self.connect_node()?;
                    call_at_position(&mut connection, self.position, &[b"DBSIZE"])
                        .context("the node lacks data that the cluster had before")?;
                    connection
                }
            };
            let output = exchange(&mut connection, is_new)?;
            self.connection = Some(connection);
            Ok(output)
        })
    }

    fn connect_node(&mut self) -> Result<Connection> {
        let node = match self.access {
            Access::Write => self.cluster.discover_primary()?,
            Access::Read => self.find_ready_node()?,
        };
        let connection = self.cluster.connect_with_timeout(node, REPLY_TIMEOUT)?;
        connection.discard_requests_on_close()?;
        Ok(connection)
    }

    fn find_ready_node(&self) -> Result<usize> {
        let mut errors = Vec::new();
        for (node, address) in self.cluster.addresses.iter().enumerate() {
            match self.cluster.fetch_info(node) {
                Ok(info) if info.get_text("is_ready") == "1" => return Ok(node),
                Ok(info) => errors.push(format!(
                    "{address} is not ready: {}",
                    info.get_text("detail")
                )),
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        Err(anyhow!(errors.join("; ")))
    }
}

/// Runs a read once the node has reached `position`, which fails if its history lacks that.
fn call_at_position(
    connection: &mut Connection,
    position: u64,
    arguments: &[&[u8]],
) -> Result<Reply> {
    let position = position.to_string();
    let command = [
        &[b"WITHPOSITION", &b"MIN"[..], position.as_bytes()],
        arguments,
    ]
    .concat();
    Ok(connection
        .call_binary_command(&command)?
        .split_position()?
        .1
        .clone())
}
