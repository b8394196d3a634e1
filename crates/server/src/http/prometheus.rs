//! Formats `/metrics` in the Prometheus text format.

use crate::admission::Admission;
use crate::machine;
use crate::metrics::{BUCKET_BOUNDS_US, CommandKind};
use crate::server::Server;
use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_model::{
    IndexInfo, NodeRole, NodeStatus, ReadCommand, Reply, ServingState, VectorFieldInfo,
};
use vecgraft_store::ExecuteReads;

#[derive(Default)]
pub struct MetricsText(pub String);

impl MetricsText {
    fn write_header(&mut self, name: &str, kind: &str, help: &str) {
        self.0 += &format!("# HELP vecgraft_{name} {help}\n# TYPE vecgraft_{name} {kind}\n");
    }

    fn write_sample(&mut self, name: &str, labels: &[(&str, &[u8])], value: impl Display) {
        let labels = labels
            .iter()
            .map(|(name, value)| format!("{name}=\"{}\"", escape_label(value)));
        self.0 += &match labels.collect::<Vec<_>>().join(",").as_str() {
            "" => format!("vecgraft_{name} {value}\n"),
            labels => format!("vecgraft_{name}{{{labels}}} {value}\n"),
        };
    }

    /// Writes a metric without labels. By Prometheus convention, only counters end in `_total`.
    pub fn write_scalar(&mut self, name: &str, help: &str, value: impl Display) {
        self.write_header(
            name,
            if name.ends_with("_total") {
                "counter"
            } else {
                "gauge"
            },
            help,
        );
        self.write_sample(name, &[], value);
    }
}

pub(super) fn format_metrics(server: &Server) -> String {
    let mut text = MetricsText::default();
    write_replication_metrics(&mut text, server);
    write_process_metrics(&mut text, server);
    let help = "Size of documents, vectors and indexes.";
    text.write_scalar("memory_used_bytes", help, server.get_used_memory_bytes());
    let help = "Value of --max-memory.";
    text.write_scalar("memory_limit_bytes", help, server.settings.max_memory_bytes);
    let help = "Searches that other nodes have answered for this one.";
    text.write_scalar(
        "forwarded_searches_total",
        help,
        server.forwarding.count_forwarded_searches(),
    );
    for total in vecgraft_store::list_work_totals() {
        text.write_scalar(
            &format!("{}s_total", total.name),
            total.description,
            total.count,
        );
    }
    write_index_metrics(&mut text, &list_indexes(server));
    text.0
}

fn write_load_metrics(text: &mut MetricsText, admission: &Admission) {
    text.write_scalar(
        "load",
        "Work that clients offer, as a share of the cores. It exceeds 1 during an overload.",
        format!("{:.3}", admission.get_load().smoothed_utilization),
    );
    text.write_scalar(
        "searches_refused_total",
        "Searches that got TIMEOUT because they would wait too long.",
        admission.count_refused_searches(),
    );
    text.write_scalar(
        "searches_expired_total",
        "Admitted searches that reached the end of their TIMEOUT.",
        admission.count_expired_searches(),
    );
}

fn write_replication_metrics(text: &mut MetricsText, server: &Server) {
    let status = server.node.get_status();
    let nodes = server.node.list_nodes();
    let count_nodes = |is_counted: fn(&NodeStatus) -> bool| {
        nodes.iter().filter(|node| is_counted(node)).count() as u64
    };
    let progress = status.sync_progress.unwrap_or_default();
    for (name, help, value) in [
        (
            "is_primary",
            "1 on the primary.",
            u64::from(status.role == NodeRole::Primary),
        ),
        (
            "is_serving",
            "1 while reads are answered.",
            u64::from(status.state == ServingState::Serving),
        ),
        (
            "is_ready",
            "1 while /ready succeeds.",
            u64::from(server.check_own_readiness().is_ok()),
        ),
        (
            "has_primary",
            "1 while this node knows of a primary that accepts writes.",
            count_nodes(|node| node.role == NodeRole::Primary),
        ),
        (
            "voters",
            "Configured voters.",
            server.node.count_voters() as u64,
        ),
        (
            "voting_voters",
            "Voters that are reachable and have recovered.",
            count_nodes(NodeStatus::is_voting),
        ),
        (
            "position",
            "Last applied stream position.",
            status.position.0,
        ),
        ("shards", "Shard count.", status.shard_count.into()),
        ("keys", "Key count.", status.key_count),
        (
            "local_vector_percent",
            "Share of the full-precision vectors that this node holds.",
            status.get_reported_vector_percent().into(),
        ),
        (
            "sync_received_bytes",
            "Bytes received by the sync stage in progress.",
            progress.received_bytes,
        ),
        (
            "sync_expected_bytes",
            "Size of the sync stage in progress.",
            progress.total_bytes,
        ),
        (
            "rebuilds_total",
            "Graph rebuilds since the process started.",
            status.rebuild_count,
        ),
    ] {
        text.write_scalar(name, help, value);
    }
    let help = "Age of the oldest committed write that is not applied here.";
    text.write_scalar("lag_seconds", help, status.lag_ms as f64 / 1e3);
}

/// Writes the metrics that nodes and routers share.
pub fn write_process_metrics<B>(text: &mut MetricsText, server: &Server<B>) {
    write_load_metrics(text, &server.admission);
    write_latency_histograms(text, server);
    let clients = &server.clients;
    for (name, help, value) in [
        (
            "memory_resident_bytes",
            "Resident size of the process.",
            machine::read_resident_bytes(),
        ),
        (
            "clients",
            "Open client connections.",
            clients.get_client_count() as u64,
        ),
        (
            "client_buffer_bytes",
            "Buffers that count toward --max-client-memory.",
            clients.get_buffer_bytes() as u64,
        ),
        (
            "clients_rejected_total",
            "Connections refused at --max-clients.",
            clients.rejected_count.load(Relaxed),
        ),
    ] {
        text.write_scalar(name, help, value);
    }
}

fn write_latency_histograms<B>(text: &mut MetricsText, server: &Server<B>) {
    let name = "command_duration_seconds";
    text.write_header(
        name,
        "histogram",
        "Time from the start of a command's execution to its reply.",
    );
    for (kind, kind_name) in CommandKind::NAMED {
        let (histogram, kind_label) = (server.sum_latencies(kind), ("kind", kind_name.as_bytes()));
        let bounds = BUCKET_BOUNDS_US
            .iter()
            .map(|&bound_us| (bound_us as f64 / 1e6).to_string());
        let mut count = 0;
        for (bound, bucket_count) in bounds.chain(["+Inf".into()]).zip(histogram.bucket_counts) {
            count += bucket_count;
            text.write_sample(
                &format!("{name}_bucket"),
                &[kind_label, ("le", bound.as_bytes())],
                count,
            );
        }
        text.write_sample(&format!("{name}_sum"), &[kind_label], histogram.sum_seconds);
        text.write_sample(&format!("{name}_count"), &[kind_label], count);
    }
}

fn write_index_metrics(text: &mut MetricsText, indexes: &[IndexInfo]) {
    let mut write_gauge = |name, help, get_value: fn(&VectorFieldInfo) -> Option<String>| {
        text.write_header(name, "gauge", help);
        for index in indexes {
            for field in &index.vector_fields {
                if let Some(value) = get_value(field) {
                    text.write_sample(
                        name,
                        &[
                            ("index", &index.definition.name),
                            ("field", &field.attribute),
                        ],
                        value,
                    );
                }
            }
        }
    };
    write_gauge("vectors", "Live vectors.", |field| {
        Some(field.live_count.to_string())
    });
    write_gauge(
        "dead_vectors",
        "Deleted vectors that await graph repair.",
        |field| Some(field.dead_count.to_string()),
    );
    write_gauge(
        "measured_recall",
        "Recall@10 against exact search at the calibrated effort.",
        |field| Some(field.measured_recall?.to_string()),
    );
    write_gauge(
        "measured_recall_at_100",
        "Recall@100 against exact search at the calibrated effort.",
        |field| Some(field.measured_recall_at_100?.to_string()),
    );
    write_gauge("search_effort", "Calibrated search effort.", |field| {
        Some(field.search_effort?.to_string())
    });
}

/// Returns no index while the node is not serving.
fn list_indexes(server: &Server) -> Vec<IndexInfo> {
    let Ok(store) = server.node.get_serving_store() else {
        return Vec::new();
    };
    let read_one = |command| store.read(&[command]).replies.pop();
    let Some(Reply::Array(names)) = read_one(ReadCommand::ListIndexes) else {
        return Vec::new();
    };
    let read_info = |name| {
        let Reply::Bulk(index_name) = name else {
            return None;
        };
        match read_one(ReadCommand::IndexInfo { index_name })? {
            Reply::IndexInfo(info) => Some(*info),
            _ => None,
        }
    };
    names.into_iter().filter_map(read_info).collect()
}

/// A byte that is not UTF-8 becomes U+FFFD and two hexadecimal digits, and U+FFFD itself is doubled,
/// so that different names never share a series.
fn escape_label(value: &[u8]) -> String {
    let mut text = String::new();
    for chunk in value.utf8_chunks() {
        text += &chunk.valid().replace('\u{fffd}', "\u{fffd}\u{fffd}");
        text.extend(
            chunk
                .invalid()
                .iter()
                .map(|byte| format!("\u{fffd}{byte:02x}")),
        );
    }
    text.replace('\\', "\\\\")
        .replace('"', "\\\"")
        .replace('\n', "\\n")
}
