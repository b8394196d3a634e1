//! Formats the reply to `INFO`.

use super::REDIS_VERSION;
use super::info_text::InfoText;
use crate::clients::Client;
use crate::machine;
use crate::metrics::CommandKind;
use crate::sentinel::record_role_reply;
use crate::server::Server;
use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_cluster::Node;
use vecgraft_model::{ClusterVersion, NodeRole, NodeStatus, ServingState};
use vecgraft_transport::split_address;

pub type WriteSection<B = Arc<Node>, Status = NodeStatus> = fn(&mut InfoText, &Server<B>, &Status);

const SECTIONS: [(&str, WriteSection); 10] = [
    ("Server", write_server_section),
    ("Clients", write_clients_section),
    ("Memory", write_memory_section),
    ("Persistence", write_persistence_section),
    ("Backup", super::backup::write_backup_section),
    ("Stats", write_stats_section),
    ("Replication", write_replication_section),
    ("Modules", write_modules_section),
    ("Cluster", write_cluster_section),
    ("Keyspace", write_keyspace_section),
];

pub(super) fn format_info(
    server: &Server,
    client: &Client,
    requested_sections: &[Bytes],
) -> String {
    let status = server.node.get_status();
    if is_section_requested("replication", requested_sections) {
        record_role_reply(server, client, &status);
    }
    format_sections(&SECTIONS, requested_sections, server, &status)
}

pub fn is_section_requested(name: &str, requested_sections: &[Bytes]) -> bool {
    let is_listed = |name: &str| {
        (requested_sections.iter()).any(|section| section.eq_ignore_ascii_case(name.as_bytes()))
    };
    requested_sections.is_empty()
        || [name, "all", "default", "everything"]
            .into_iter()
            .any(is_listed)
}

pub fn format_sections<B, Status>(
    sections: &[(&str, WriteSection<B, Status>)],
    requested_sections: &[Bytes],
    server: &Server<B>,
    status: &Status,
) -> String {
    let sections =
        (sections.iter()).filter(|(name, _)| is_section_requested(name, requested_sections));
    let texts = sections.map(|(name, write_section)| {
        let mut text = InfoText(format!("# {name}\r\n"));
        write_section(&mut text, server, status);
        text.0
    });
    texts.collect::<Vec<_>>().join("\r\n")
}

pub fn write_server_section<B, Status>(text: &mut InfoText, server: &Server<B>, _: &Status) {
    text.write_field("vecgraft_version", env!("CARGO_PKG_VERSION"));
    text.write_field("min_cluster_version", ClusterVersion::OLDEST);
    text.write_field("max_cluster_version", ClusterVersion::get_latest());
    text.write_field("redis_version", REDIS_VERSION);
    text.write_field("redis_mode", "standalone");
    text.write_field("arch_bits", usize::BITS);
    text.write_field("process_id", std::process::id());
    text.write_field("tcp_port", server.port);
    text.write_field("uptime_in_seconds", server.start_time.elapsed().as_secs());
    text.write_field("thread_count", server.event_loops.len());
    let access = &server.settings.access;
    text.write_field("credentials_reload_count", access.get_reload_count());
    if let Some(error) = access.get_reload_error() {
        text.write_field("credentials_error", error);
    }
}

pub fn write_modules_section<B, Status>(text: &mut InfoText, _: &Server<B>, _: &Status) {
    text.write_field(
        "module",
        format_args!("name=search,ver={}", super::SEARCH_MODULE_VERSION),
    );
}

/// It refers to Redis Cluster.
pub fn write_cluster_section<B, Status>(text: &mut InfoText, _: &Server<B>, _: &Status) {
    text.write_field("cluster_enabled", 0);
}

pub fn write_clients_section<B, Status>(text: &mut InfoText, server: &Server<B>, _: &Status) {
    text.write_field("connected_clients", server.clients.get_client_count());
    text.write_field("maxclients", server.settings.max_client_count);
    text.write_field("client_buffer_bytes", server.clients.get_buffer_bytes());
}

fn write_memory_section(text: &mut InfoText, server: &Server, _: &NodeStatus) {
    text.write_field("used_memory", server.get_used_memory_bytes());
    text.write_field("used_memory_rss", machine::read_resident_bytes());
    text.write_field("maxmemory", server.settings.max_memory_bytes);
    text.write_field("maxmemory_policy", "noeviction");
}

fn write_persistence_section(text: &mut InfoText, server: &Server, status: &NodeStatus) {
    let log_usage = server.node.get_log_usage();
    text.write_field("log_bytes", log_usage.stored_bytes);
    text.write_field("log_appended_bytes", log_usage.appended_bytes);
    text.write_field("disk_available_bytes", log_usage.unreserved_bytes);
    super::background_save::write_background_save_fields(text);
    text.write_field("loading", u8::from(status.state != ServingState::Serving));
    if status.state != ServingState::Serving {
        let remaining_ms = status
            .sync_progress
            .and_then(|progress| progress.estimate_remaining_ms());
        text.write_field(
            "loading_eta_seconds",
            remaining_ms.unwrap_or(0).div_ceil(1000).max(1),
        );
    }
}

/// Writes the statistics that nodes and routers share.
pub fn write_process_statistics<B>(text: &mut InfoText, server: &Server<B>) {
    text.write_field(
        "total_connections_received",
        server.clients.get_accepted_count(),
    );
    text.write_field(
        "rejected_connections",
        server.clients.rejected_count.load(Relaxed),
    );
    for (kind, name) in CommandKind::NAMED {
        text.write_field(
            &format!("{name}_count"),
            server.sum_latencies(kind).get_count(),
        );
    }
    text.write_field("slow_command_count", server.slow_log.count_slow_commands());
    let admission = &server.admission;
    text.write_field(
        "load",
        format!("{:.3}", admission.get_load().smoothed_utilization),
    );
    let delays = (0..server.event_loops.len()).map(|index| admission.estimate_queue_delay(index));
    text.write_field(
        "queue_delay_us",
        delays.max().unwrap_or_default().as_micros(),
    );
    text.write_field("refused_search_count", admission.count_refused_searches());
    text.write_field("expired_search_count", admission.count_expired_searches());
}

fn write_stats_section(text: &mut InfoText, server: &Server, status: &NodeStatus) {
    write_process_statistics(text, server);
    text.write_field("searches_per_second", status.searches_per_second);
    text.write_field(
        "forwarded_search_count",
        server.forwarding.count_forwarded_searches(),
    );
    for total in vecgraft_store::list_work_totals() {
        text.write_field(&format!("{}_count", total.name), total.count);
    }
}

fn write_replication_section(text: &mut InfoText, server: &Server, status: &NodeStatus) {
    text.write_field(
        "role",
        if status.role == NodeRole::Primary {
            "master"
        } else {
            "slave"
        },
    );
    text.write_field(
        "cluster_name",
        server.node.get_cluster_name().unwrap_or_default(),
    );
    let cluster_id = server.node.get_cluster_id().map(|id| format!("{id:016x}"));
    text.write_field("cluster_id", cluster_id.unwrap_or_default());
    text.write_field("cluster_version", status.cluster_version);
    text.write_field("state", status.state.get_name());
    text.write_field("position", status.position);
    if let Some(log_rank) = server.node.format_log_rank() {
        text.write_field("log_rank", log_rank);
    }
    text.write_field("shard_count", status.shard_count);
    text.write_field("lag_ms", status.lag_ms);
    text.write_field("last_sync_mode", status.last_sync_mode.get_name());
    text.write_field("last_sync_bytes", status.last_sync_bytes);
    text.write_field(
        "durability",
        if status.is_durable {
            "durable"
        } else {
            "local"
        },
    );
    text.write_field("is_voter", u8::from(status.role != NodeRole::ReadReplica));
    let voter_state = match status.role {
        NodeRole::ReadReplica => "none",
        _ if status.is_recovering => "recovering",
        _ => "voting",
    };
    text.write_field("voter_state", voter_state);
    text.write_field("is_ready", u8::from(server.check_own_readiness().is_ok()));
    let nodes = server.node.list_nodes();
    let count_nodes =
        |is_counted: fn(&NodeStatus) -> bool| nodes.iter().filter(|node| is_counted(node)).count();
    text.write_field("voter_count", server.node.count_voters());
    text.write_field("voting_voter_count", count_nodes(NodeStatus::is_voting));
    text.write_field("rebuild_count", status.rebuild_count);
    text.write_field("holds_shared_graph", u8::from(status.holds_shared_graph));
    text.write_field("local_vector_percent", status.get_reported_vector_percent());
    if let Ok(store) = server.node.get_serving_store() {
        text.write_field(
            "leadership_count",
            store.get_lineage().get_leadership_count(),
        );
    }
    if status.role == NodeRole::Primary {
        text.write_field(
            "connected_slaves",
            count_nodes(NodeStatus::is_reachable) - 1,
        );
    } else {
        if let Some((host, port)) = status.primary_address.as_deref().map(split_address) {
            text.write_field("master_host", host);
            text.write_field("master_port", port);
        }
        text.write_field(
            "master_link_status",
            if status.primary_address.is_some() {
                "up"
            } else {
                "down"
            },
        );
    }
    if let Some(address) = &status.upstream_address {
        text.write_field("upstream", address);
    }
    if let Some(progress) = status.sync_progress {
        text.write_field("sync_received_bytes", progress.received_bytes);
        text.write_field("sync_total_bytes", progress.total_bytes);
        text.write_field("sync_bytes_per_second", progress.get_bytes_per_second());
        if let Some(remaining_ms) = progress.estimate_remaining_ms() {
            text.write_field("sync_remaining_ms", remaining_ms);
        }
    }
    if !status.detail.is_empty() {
        text.write_field("detail", &status.detail);
    }
}

fn write_keyspace_section(text: &mut InfoText, _: &Server, status: &NodeStatus) {
    if status.key_count > 0 {
        text.write_field("db0", format_args!("keys={}", status.key_count));
    }
}
