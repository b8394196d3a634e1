//! Sentinel discovery, so that stock clients find the primary and the replicas that are ready.
//!
//! Every node answers from its own view of the cluster. It takes no part in failover decisions.

mod events;

pub use events::{SentinelEvent, SentinelEvents, publish_events, subscribe_to_events};

use crate::server::Server;
use std::collections::BTreeSet;
use vecgraft_model::{CommandError, NodeAddress, NodeRole, Reply, quote_bytes};
use vecgraft_protocol::{SentinelQuery, build_map, build_text};
use vecgraft_transport::split_address;

const SERVICE_NAME: &str = "vecgraft";

#[derive(Default)]
struct Topology {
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
