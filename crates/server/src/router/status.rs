//! What a router reports in `INFO` and over HTTP.

use super::state::Router;
use crate::http::{MetricsText, StatusPages, write_process_metrics};
use crate::machine;
use crate::node_commands::info::{
    InfoText, WriteSection, format_sections, write_clients_section, write_process_statistics,
    write_server_section,
};
use crate::server::Server;
use bytes::Bytes;
use vecgraft_forwarding::Routes;

const SECTIONS: [(&str, WriteSection<Router, Routes>); 6] = [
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
];

pub(super) fn format_info(server: &Server<Router>, requested_sections: &[Bytes]) -> String {
    format_sections(&SECTIONS, requested_sections, server, &copy_routes(server))
}

fn copy_routes(server: &Server<Router>) -> Routes {
    server.node.cluster.watch_routes().borrow().clone()
}

fn write_replication_section(text: &mut InfoText, server: &Server<Router>, routes: &Routes) {
    let is_ready = server.check_readiness().is_ok();
    text.write_field("role", "master");
    text.write_field("is_router", 1);
    text.write_field("state", if is_ready { "serving" } else { "syncing" });
    text.write_field("is_ready", u8::from(is_ready));
    text.write_field("serving_node_count", routes.read_targets.len());
    let view = server.node.cluster.lock_view();
    text.write_field("position", view.get_position());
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

    fn format_metrics(&self) -> String {
        let (mut text, routes) = (MetricsText::default(), copy_routes(self));
        text.write_scalar(
            "is_ready",
            "1 while /ready succeeds.",
            u8::from(self.check_readiness().is_ok()),
        );
        text.write_scalar(
            "has_primary",
            "1 while this router reaches a primary.",
            u8::from(routes.primary.is_some()),
        );
        text.write_scalar(
            "serving_nodes",
            "Nodes to which this router sends reads.",
            routes.read_targets.len(),
        );
        write_process_metrics(&mut text, self);
        text.0
    }
}
