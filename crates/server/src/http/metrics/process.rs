//! The metrics that nodes and routers share.

use super::metric_set::MetricSet;
use crate::machine;
use crate::metrics::CommandKind;
use crate::server::Server;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_model::ClusterVersion;
use vecgraft_protocol::list_error_counts;

pub fn add_process_metrics<B>(metrics: &mut MetricSet, server: &Server<B>, is_ready: bool) {
    let labels = vec![("version", env!("CARGO_PKG_VERSION").as_bytes())];
    metrics.add_series(
        "build_info",
        "The release of this process.",
        [(labels, 1.0)],
    );
    metrics.add_value("is_ready", "1 while /ready succeeds.", is_ready);
    metrics.add_value(
        "load",
        "Work that clients offer, as a share of the cores. It exceeds 1 during an overload.",
        (f64::from(server.admission.get_load().smoothed_utilization) * 1e3).round() / 1e3,
    );
    metrics.add_histograms(
        "command_duration_seconds",
        "Time from the start of a command's execution to its reply.",
        CommandKind::NAMED
            .map(|(kind, name)| (vec![("kind", name.as_bytes())], server.sum_latencies(kind))),
    );
    metrics.add_series(
        "errors_total",
        "Error replies to the clients of this process.",
        list_error_counts().map(|(code, count)| (vec![("code", code.as_bytes())], count as f64)),
    );
    let (admission, clients, access) =
        (&server.admission, &server.clients, &server.settings.access);
    #[rustfmt::skip]
    let counts = [
        ("uptime_seconds", "Time since the process started.", server.start_time.elapsed().as_secs()),
        ("max_cluster_version", "The latest cluster version that this release supports.", ClusterVersion::get_latest().0.into()),
        ("searches_refused_total", "Searches that got TIMEOUT because they would wait too long.", admission.count_refused_searches()),
        ("searches_expired_total", "Admitted searches that reached the end of their TIMEOUT.", admission.count_expired_searches()),
        ("slow_commands_total", "Commands that were added to SLOWLOG.", server.slow_log.count_slow_commands()),
        ("memory_resident_bytes", "Resident size of the process.", machine::read_resident_bytes()),
        ("clients", "Open client connections.", clients.get_client_count() as u64),
        ("client_limit", "The effective value of --max-clients.", server.settings.max_client_count as u64),
        ("client_buffer_bytes", "Buffers that count toward --max-client-memory.", clients.get_buffer_bytes() as u64),
        ("clients_rejected_total", "Connections refused at --max-clients.", clients.rejected_count.load(Relaxed)),
        ("credentials_reloads_total", "Changes of passwords, users or certificates that took effect.", access.get_reload_count()),
        ("has_credentials_error", "1 while a password, user or TLS file cannot be used.", access.get_reload_error().is_some().into()),
    ];
    for (name, help, count) in counts {
        metrics.add_count(name, help, count);
    }
}
