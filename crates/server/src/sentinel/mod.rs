//! Sentinel discovery, so that stock clients find the primary and the replicas that are ready.
//!
//! Every node answers from its own view of the cluster. It takes no part in failover decisions.

mod demotion;
mod events;

pub use demotion::{
    Demotion, check_demotion, has_other_primary, is_writing_to_former_primary, record_role_reply,
};
pub use events::{
    SWITCH_CHANNEL, SentinelEvent, SentinelEvents, publish_events, subscribe_to_events,
};

use crate::server::Server;
use std::collections::{BTreeMap, BTreeSet};
use vecgraft_model::{CommandError, NodeAddress, NodeRole, Reply, quote_bytes};
use vecgraft_protocol::{SentinelQuery, build_map, build_text};
use vecgraft_transport::split_address;

const SERVICE_NAME: &str = "vecgraft";

#[derive(Default)]
struct SentinelView {
    /// Only a node that accepts writes: an elected one may still be loading.
    primary: Option<NodeAddress>,
    /// The first leader that this node knew. It can die before this node sees it accept writes.
    first_leader: Option<NodeAddress>,
    ready_replicas: BTreeSet<NodeAddress>,
    /// Read replicas come and go, so clients are told to ask only the voters.
    /// The value tells whether the voter is reachable.
    other_voters: BTreeMap<NodeAddress, bool>,
}

impl SentinelView {
    fn read(server: &Server) -> Self {
        let own_status = server.node.get_status();
        let mut topology = Self::default();
        // Otherwise the voters may be those of the flags, which can name a reused address.
        let knows_voters =
            own_status.history_point.is_some() || own_status.primary_address.is_some();
        for status in server.node.list_nodes() {
            let is_self = status.address == own_status.address;
            if status.is_voter() && !is_self && (knows_voters || status.is_reachable()) {
                let address = status.address.clone();
                topology.other_voters.insert(address, status.is_reachable());
            }
            let is_ready = status.is_ready
                && status.check_ready(server.settings.ready_max_lag_ms).is_ok()
                && !(is_self && server.shutdown.is_cancelled());
            if status.role == NodeRole::Primary {
                topology.primary = Some(status.address);
            } else if is_ready && own_status.primary_address.as_ref() != Some(&status.address) {
                topology.ready_replicas.insert(status.address);
            }
        }
        topology.first_leader = own_status.primary_address;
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
    let topology = SentinelView::read(server);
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
                .map(|(address, is_reachable)| {
                    let flags = match is_reachable {
                        true => "sentinel",
                        false => "s_down,sentinel,disconnected",
                    };
                    build_entry(address, address, flags, [])
                })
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
