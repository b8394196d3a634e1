//! The metrics of a node.

use super::metric_set::MetricSet;
use crate::server::Server;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_model::{
    IndexInfo, NodeRole, NodeStatus, ReadCommand, Reply, ServingState, VectorFieldInfo,
};
use vecgraft_store::ExecuteReads;

pub fn add_node_metrics(metrics: &mut MetricSet, server: &Server) {
    let status = server.node.get_status();
    add_replication_metrics(metrics, server, &status);
    add_storage_metrics(metrics, server, &status);
    add_backup_metrics(metrics, server);
    metrics.add_count(
        "forwarded_searches_total",
        "Searches that other nodes have answered for this one.",
        server.forwarding.count_forwarded_searches(),
    );
    for total in vecgraft_store::list_work_totals() {
        let plural = if total.name.ends_with("ch") {
            "es"
        } else {
            "s"
        };
        metrics.add_count(
            &format!("{}{plural}_total", total.name),
            total.description,
            total.count,
        );
    }
    add_index_metrics(metrics, &list_indexes(server));
}

fn add_replication_metrics(metrics: &mut MetricSet, server: &Server, status: &NodeStatus) {
    let nodes = server.node.list_nodes();
    let count_nodes = |is_counted: fn(&NodeStatus) -> bool| {
        nodes.iter().filter(|node| is_counted(node)).count() as u64
    };
    let progress = status.sync_progress.unwrap_or_default();
    #[rustfmt::skip]
    let counts = [
        ("is_primary", "1 on the primary.", u64::from(status.role == NodeRole::Primary)),
        ("is_serving", "1 while reads are answered.", u64::from(status.state == ServingState::Serving)),
        ("has_primary", "1 while this node knows of a primary that accepts writes.", count_nodes(|node| node.role == NodeRole::Primary)),
        ("voters", "Configured voters.", server.node.count_voters() as u64),
        ("voting_voters", "Voters that are reachable and have recovered.", count_nodes(NodeStatus::is_voting)),
        ("elections_won_total", "Times that this node has become the leader since its start.", server.won_election_count.load(Relaxed)),
        ("cluster_version", "The latest cluster version that this node has applied.", status.cluster_version.0.into()),
        ("position", "Last applied stream position.", status.position.0),
        ("shards", "Shard count.", status.shard_count.into()),
        ("keys", "Key count.", status.key_count),
        ("local_vector_percent", "Share of the full-precision vectors that this node holds.", status.get_reported_vector_percent().into()),
        ("sync_received_bytes", "Bytes received by the sync stage in progress.", progress.received_bytes),
        ("sync_expected_bytes", "Size of the sync stage in progress.", progress.total_bytes),
        ("rebuilds_total", "Graph rebuilds since the process started.", status.rebuild_count),
    ];
    for (name, help, count) in counts {
        metrics.add_count(name, help, count);
    }
    let help = "Age of the oldest committed write that is not applied here.";
    metrics.add_value("lag_seconds", help, status.lag_ms as f64 / 1e3);
}

fn add_storage_metrics(metrics: &mut MetricSet, server: &Server, status: &NodeStatus) {
    let (log_usage, checkpoints) = (
        server.node.get_log_usage(),
        server.node.get_checkpoint_totals(),
    );
    #[rustfmt::skip]
    let counts = [
        ("memory_used_bytes", "Size of documents, vectors and indexes.", server.get_used_memory_bytes()),
        ("memory_limit_bytes", "Value of --max-memory.", server.settings.max_memory_bytes),
        ("is_memory_low", "1 while the process is close to the memory of its machine or cgroup.", status.is_memory_low.into()),
        ("disk_available_bytes", "Disk space beyond the reserve and the next checkpoint.", log_usage.unreserved_bytes),
        ("is_disk_low", "1 while the node has reached its disk reserve.", status.is_disk_low.into()),
        ("log_bytes", "Size of the log on disk.", log_usage.stored_bytes),
        ("checkpoints_total", "Checkpoints written.", checkpoints.written_count),
        ("checkpoint_failures_total", "Attempts to write a checkpoint that have failed.", checkpoints.failed_count),
    ];
    for (name, help, count) in counts {
        metrics.add_count(name, help, count);
    }
    let help = "Time spent on the checkpoints that were written.";
    metrics.add_value(
        "checkpoint_seconds_total",
        help,
        checkpoints.duration.as_secs_f64(),
    );
}

fn add_backup_metrics(metrics: &mut MetricSet, server: &Server) {
    let Some(status) = server
        .settings
        .backups
        .as_ref()
        .map(|service| service.get_status())
    else {
        return;
    };
    metrics.add_value(
        "backup_last_success_timestamp_seconds",
        "Unix time of the data in the last backup that this node knows of, or 0.",
        (status.last_success).map_or(0.0, |summary| summary.time.as_second() as f64),
    );
    let help = "Backups that have failed or were cancelled.";
    metrics.add_count("backup_failures_total", help, status.failure_count);
}

fn add_index_metrics(metrics: &mut MetricSet, indexes: &[IndexInfo]) {
    let mut add_gauges = |name, help, get_value: fn(&VectorFieldInfo) -> Option<f64>| {
        let series = indexes.iter().flat_map(|index| {
            index.vector_fields.iter().filter_map(move |field| {
                let labels = vec![
                    ("index", &index.definition.name[..]),
                    ("field", &field.attribute[..]),
                ];
                Some((labels, get_value(field)?))
            })
        });
        metrics.add_series(name, help, series);
    };
    add_gauges("vectors", "Live vectors.", |field| {
        Some(field.live_count as f64)
    });
    add_gauges(
        "dead_vectors",
        "Deleted vectors that await graph repair.",
        |field| Some(field.dead_count as f64),
    );
    add_gauges(
        "measured_recall",
        "Recall@10 against exact search at the calibrated effort.",
        |field| field.measured_recall.map(round_recall),
    );
    add_gauges(
        "measured_recall_at_100",
        "Recall@100 against exact search at the calibrated effort.",
        |field| field.measured_recall_at_100.map(round_recall),
    );
    add_gauges("search_effort", "Calibrated search effort.", |field| {
        field.search_effort.map(f64::from)
    });
}

/// Drops the digits that the conversion would add.
fn round_recall(recall: f32) -> f64 {
    (f64::from(recall) * 1e6).round() / 1e6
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
