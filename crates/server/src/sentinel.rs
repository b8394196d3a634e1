//! Sentinel discovery, so that stock clients find the primary and the replicas that are ready.
//!
//! Every node answers from its own view of the cluster. It takes no part in failover decisions.

use crate::server::Server;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::broadcast;
use vecgraft_model::{CommandError, NodeAddress, NodeRole, Reply, quote_bytes};
use vecgraft_protocol::{SentinelQuery, build_map, build_text};

const SERVICE_NAME: &str = "vecgraft";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct SentinelEvent {
    pub channel: &'static str,
    pub message: String,
}

#[derive(Default)]
pub struct Topology {
    primary: Option<NodeAddress>,
    ready_replicas: BTreeSet<NodeAddress>,
    /// Read replicas come and go, so clients are told to ask only the voters.
    other_voters: Vec<NodeAddress>,
}

impl Topology {
    fn read(server: &Server) -> Self {
        let own_status = server.node.get_status();
        let mut topology = Self {
            primary: own_status.primary_address,
            ..Self::default()
        };
        for status in server.node.list_nodes() {
            let is_self = status.address == own_status.address;
            if status.role != NodeRole::ReadReplica && !is_self {
                topology.other_voters.push(status.address.clone());
            }
            let is_ready =
                server.check_ready(&status).is_ok() && !(is_self && server.shutdown.is_cancelled());
            if is_ready && topology.primary.as_ref() != Some(&status.address) {
                topology.ready_replicas.insert(status.address);
            }
        }
        topology
    }

    fn build_primary_entry(&self) -> Option<Reply> {
        let counts = [
            ("num-slaves", self.ready_replicas.len()),
            ("num-other-sentinels", self.other_voters.len()),
            ("quorum", self.other_voters.len().div_ceil(2) + 1),
        ];
        let fields = counts.map(|(name, count)| (name, build_text(count)));
        Some(build_entry(
            SERVICE_NAME,
            self.primary.as_ref()?,
            "master",
            fields,
        ))
    }

    fn build_replica_entry(&self, address: &str) -> Reply {
        let (host, port) = self.primary.as_deref().map_or(("?", "0"), split_address);
        let link_status = if self.primary.is_some() { "ok" } else { "err" };
        let fields = [
            ("master-host", host),
            ("master-port", port),
            ("master-link-status", link_status),
        ];
        build_entry(
            address,
            address,
            "slave",
            fields.map(|(name, value)| (name, build_text(value))),
        )
    }

    /// Lists the events that lead from this topology to `next`.
    fn list_events(&self, next: &Self) -> Vec<SentinelEvent> {
        let format_address = |address: Option<&str>| {
            let (host, port) = address.map_or(("?", "0"), split_address);
            format!("{host} {port}")
        };
        let primary = format_address(next.primary.as_deref());
        let format_replica = |address: &NodeAddress| {
            format!(
                "slave {address} {} @ {SERVICE_NAME} {primary}",
                format_address(Some(address))
            )
        };
        let mut events = Vec::new();
        if self.primary != next.primary {
            let old_primary = format_address(self.primary.as_deref());
            events.push((
                "+switch-master",
                format!("{SERVICE_NAME} {old_primary} {primary}"),
            ));
            // node-redis subscribes to a pattern that cannot match +switch-master.
            events.push(("+sdown", format!("master {SERVICE_NAME} {old_primary}")));
        }
        events.extend(
            next.ready_replicas
                .difference(&self.ready_replicas)
                .map(|a| ("+slave", format_replica(a))),
        );
        events.extend(
            self.ready_replicas
                .difference(&next.ready_replicas)
                .map(|a| ("+sdown", format_replica(a))),
        );
        events
            .into_iter()
            .map(|(channel, message)| SentinelEvent { channel, message })
            .collect()
    }
}

pub fn answer_query(
    server: &Server,
    query: SentinelQuery,
    service_name: Option<&[u8]>,
) -> Result<Reply, CommandError> {
    if let Some(name) = service_name.filter(|name| *name != SERVICE_NAME.as_bytes()) {
        return match query {
            SentinelQuery::MasterAddress => Ok(Reply::Nil),
            _ => Err(CommandError::Invalid(format!(
                "No such master with that name: got {}, expected '{SERVICE_NAME}'",
                quote_bytes(name)
            ))),
        };
    }
    let topology = Topology::read(server);
    Ok(match query {
        SentinelQuery::Masters => {
            Reply::Array(topology.build_primary_entry().into_iter().collect())
        }
        SentinelQuery::Master => topology
            .build_primary_entry()
            .ok_or_else(|| CommandError::Invalid("this node knows no primary at present".into()))?,
        SentinelQuery::MasterAddress => topology
            .primary
            .as_deref()
            .map(split_address)
            .map_or(Reply::Nil, |(host, port)| {
                Reply::Array(vec![build_text(host), build_text(port)])
            }),
        SentinelQuery::Replicas => Reply::Array(
            topology
                .ready_replicas
                .iter()
                .map(|address| topology.build_replica_entry(address))
                .collect(),
        ),
        SentinelQuery::Sentinels => Reply::Array(
            topology
                .other_voters
                .iter()
                .map(|address| build_entry(address, address, "sentinel", []))
                .collect(),
        ),
    })
}

pub async fn publish_events(server: Arc<Server>) {
    loop {
        publish_changes(&server);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the events of the changes from now on, and none for a change that awaited the next poll.
pub fn subscribe_to_events(server: &Server) -> broadcast::Receiver<SentinelEvent> {
    publish_changes(server);
    server.sentinel_events.subscribe()
}

fn publish_changes(server: &Server) {
    let mut published = server.published_topology.lock();
    let mut current = Topology::read(server);
    // An election is announced once, when it has a winner.
    current.primary = current.primary.or_else(|| published.primary.clone());
    for event in published.list_events(&current) {
        // Sending fails only if no client is subscribed.
        let _ = server.sentinel_events.send(event);
    }
    if published.primary != current.primary
        && published.primary == Some(server.node.get_status().address)
    {
        disconnect_ioredis_clients(server);
    }
    *published = current;
}

/// Redis Sentinel disconnects all clients of a demoted primary, and ioredis looks for the new one
/// only then. Other clients react to `READONLY` or to events, so their searches go on undisturbed.
fn disconnect_ioredis_clients(server: &Server) {
    for client in server.clients.list_clients() {
        if client.labels.lock().library_name.starts_with("ioredis") {
            client.request_close();
        }
    }
}

/// Splits `host:port`, and removes the brackets of an IPv6 host.
pub fn split_address(address: &str) -> (&str, &str) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, "0"));
    (host.trim_matches(['[', ']']), port)
}

fn build_entry(
    name: &str,
    address: &str,
    flags: &str,
    fields: impl IntoIterator<Item = (&'static str, Reply)>,
) -> Reply {
    let (host, port) = split_address(address);
    let common_fields = [
        ("name", name),
        ("ip", host),
        ("port", port),
        ("flags", flags),
    ];
    build_map(
        common_fields
            .map(|(name, value)| (name, build_text(value)))
            .into_iter()
            .chain(fields),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_topology(primary: &str, replica: &str) -> Topology {
        Topology {
            primary: Some(primary.into()),
            ready_replicas: [replica.into()].into(),
            other_voters: Vec::new(),
        }
    }

    #[test]
    fn announce_failover_and_replica_changes() {
        let (before, after) = (
            create_topology("a:1", "[::1]:2"),
            create_topology("[::1]:2", "a:1"),
        );
        let lines: Vec<_> = before
            .list_events(&after)
            .iter()
            .map(|e| format!("{} {}", e.channel, e.message))
            .collect();
        let expected = [
            "+switch-master vecgraft a 1 ::1 2",
            "+sdown master vecgraft a 1",
            "+slave slave a:1 a 1 @ vecgraft ::1 2",
            "+sdown slave [::1]:2 ::1 2 @ vecgraft ::1 2",
        ];
        assert_eq!(lines, expected);
        assert_eq!(after.list_events(&after), []);
    }
}
