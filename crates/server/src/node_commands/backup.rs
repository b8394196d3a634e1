//! `BACKUP.START`, `BACKUP.CANCEL` and `INFO backup`.

use super::info_text::InfoText;
use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};
use vecgraft_backup::{BackupService, BackupSource, BackupState, describe_error};
use vecgraft_model::{CommandError, NodeStatus, Reply};
use vecgraft_protocol::build_text;

fn get_service(server: &Server) -> Result<&Arc<BackupService>, CommandError> {
    (server.settings.backups.as_ref())
        .ok_or_else(|| CommandError::Invalid("this node was started without --backup-url".into()))
}

/// Replies with the name of the backup.
pub(super) async fn start_backup(
    server: &Server,
    name: Option<String>,
) -> Result<Reply, CommandError> {
    let (service, node) = (get_service(server)?, &server.node);
    let (store, log, is_store_replaced) = node.get_backup_source("BACKUP.START").await?;
    let lagging_node = node.clone();
    let source = BackupSource {
        store,
        log,
        cluster_name: node.get_cluster_name().map(String::from),
        cluster_id: format!("{:016x}", node.get_cluster_id().unwrap_or_default()),
        is_store_replaced,
        measure_lag: Box::new(move || Duration::from_millis(lagging_node.get_status().lag_ms)),
    };
    (service.start_backup(source, name).map(build_text))
        .map_err(|error| CommandError::Invalid(describe_error(&error)))
}

pub(super) fn cancel_backup(server: &Server) -> Result<Reply, CommandError> {
    (get_service(server)?.cancel_backup().map(|()| Reply::OK))
        .map_err(|error| CommandError::Invalid(describe_error(&error)))
}

pub(super) fn write_backup_section(text: &mut InfoText, server: &Server, _: &NodeStatus) {
    let Ok(status) = get_service(server).map(|service| service.get_status()) else {
        return text.write_field("backup_state", "disabled");
    };
    text.write_field("backup_state", status.state.get_name());
    text.write_field("backup_name", &status.name);
    if let BackupState::Failed(error) = &status.state {
        text.write_field("backup_error", error);
    }
    let progress = &status.progress;
    for (name, counter) in [
        ("backup_total_bytes", &progress.total_bytes),
        ("backup_processed_bytes", &progress.processed_bytes),
        ("backup_sent_bytes", &progress.transferred_bytes),
        (
            "backup_sent_vector_bytes",
            &progress.transferred_vector_bytes,
        ),
    ] {
        text.write_field(name, counter.load(Relaxed));
    }
    text.write_field("backup_failure_count", status.failure_count);
    if let Some(summary) = status.last_success {
        let age = SystemTime::from(summary.time).elapsed();
        text.write_field("backup_last_success_name", summary.name);
        text.write_field("backup_last_success_position", summary.position);
        text.write_field("backup_last_success_time", summary.time.as_second());
        text.write_field("backup_age_seconds", age.unwrap_or_default().as_secs());
    }
}
