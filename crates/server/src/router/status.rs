//! What a router reports in `INFO` and over HTTP.

use super::reads::count_keys;
use super::state::Router;
use crate::http::{MetricSet, StatusPages};
use crate::machine;
use crate::node_commands::info::{
    WriteSection, format_sections, is_section_requested, write_clients_section,
    write_cluster_section, write_modules_section, write_process_statistics, write_server_section,
};
use crate::node_commands::info_text::InfoText;
use crate::server::Server;
use bytes::Bytes;
use std::time::Duration;
use tokio::time::timeout;
use vecgraft_forwarding::{RouterStatus, Routes};

/// `INFO` omits the key count if no node gives it within this time.
const KEY_COUNT_TIMEOUT: Duration = Duration::from_secs(2);

const SECTIONS: [(&str, WriteSection<Router, Option<u64>>); 9] = [
    ("Server", write_server_section),
    ("Clients", write_clients_section),
    ("Memory", |text, _, _| {
        text.write_field("used_memory_rss", machine::read_resident_bytes())
    }),
    ("Persistence", |text, _, _| text.write_field("loading", 0)),
    ("Stats", |text, server, _| {
        write_process_statistics(text, server)
    }),
    ("Replication", write_replication_section),
    ("Modules", write_modules_section),
    ("Cluster", write_cluster_section),
    ("Keyspace", write_keyspace_section),
];

pub(super) async fn format_info(
    server: &Server<Router>,
    loop_index: usize,
    requested_sections: &[Bytes],
) -> String {
    let mut key_count = None;
    if is_section_requested("keyspace", requested_sections) && server.check_readiness().is_ok() {
        let count = count_keys(server, loop_index, server.node.get_position());
        key_count = timeout(KEY_COUNT_TIMEOUT, count).await.unwrap_or(None);
    }
    format_sections(&SECTIONS, requested_sections, server, &key_count)
}

fn write_keyspace_section(text: &mut InfoText, _: &Server<Router>, key_count: &Option<u64>) {
    if let Some(key_count @ 1..) = key_count {
        text.write_field("db0", format_args!("keys={key_count}"));
    }
}

fn copy_routes(server: &Server<Router>) -> Routes {
    server.node.cluster.watch_routes().borrow().clone()
}

fn write_replication_section(text: &mut InfoText, server: &Server<Router>, _: &Option<u64>) {
    let routes = copy_routes(server);
    let is_ready = server.check_readiness().is_ok();
    text.write_field("role", "master");
    text.write_field("is_router", 1);
    text.write_field("state", if is_ready { "serving" } else { "syncing" });
    text.write_field("is_ready", u8::from(is_ready));
    text.write_field("serving_node_count", routes.read_targets.len());
    text.write_field("position", server.node.get_position());
    let view = server.node.cluster.lock_view();
    let optional_fields = [
        (
            "cluster_name",
            server.node.transport.get_cluster_name().map(String::from),
        ),
        (
            "cluster_id",
            view.get_lineage()
                .get_cluster_id()
                .map(|id| format!("{id:016x}")),
        ),
        (
            "primary_address",
            routes.primary.as_ref().map(|target| target.address.clone()),
        ),
        ("detail", view.describe_problem()),
    ];
    for (name, value) in optional_fields {
        value.inspect(|value| text.write_field(name, value));
    }
}

/// Sets the status that the polls of this router carry to the nodes.
pub fn publish_status(server: &Server<Router>, address: &str, searches_per_second: u64) {
    server.node.cluster.routers.set_own_status(RouterStatus {
        instance_id: server.forwarding.instance_id,
        address: address.into(),
        release: env!("CARGO_PKG_VERSION").into(),
        is_ready: server.check_readiness().is_ok(),
        serving_node_count: copy_routes(server).read_targets.len() as u64,
        client_count: server.clients.get_client_count() as u64,
        searches_per_second,
        load: server.admission.get_load().smoothed_utilization,
        age_ms: 0,
    });
}

impl StatusPages for Server<Router> {
    fn check_readiness(&self) -> Result<(), String> {
        if self.shutdown.is_cancelled() {
            return Err("shutting down".into());
        }
        if self
            .forwarding
            .event_loops
            .iter()
            .all(|state| state.links.has_connected_link())
        {
            return Ok(());
        }
        Err((self.node.cluster.lock_view().describe_problem())
            .unwrap_or_else(|| "connecting to the nodes".into()))
    }

    fn format_nodes(&self) -> String {
        let view = self.node.cluster.lock_view();
        let statuses = Vec::from_iter(view.iterate_members().map(|report| &report.status));
        serde_json::to_string(&statuses).expect("NodeStatus is valid JSON")
    }

    fn list_routers(&self) -> Vec<RouterStatus> {
        self.node.cluster.routers.list_routers()
    }

    fn add_metrics(&self, metrics: &mut MetricSet) {
        let routes = copy_routes(self);
        let help = "1 while this router reaches a primary.";
        metrics.add_value("has_primary", help, routes.primary.is_some());
        let help = "Nodes to which this router sends reads.";
        metrics.add_count("serving_nodes", help, routes.read_targets.len() as u64);
    }
}
