//! Runs a node's backups, one at a time, and keeps their status.

use crate::create::{BackupSource, create_backup};
use crate::upload::BackupJob;
use crate::{
    BackupSummary, Progress, RepositoryAccess, RepositoryOptions, describe_error, get_runtime,
};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio_util::sync::CancellationToken;
use vecgraft_persistence::check_backup_name;
use vecgraft_threads::roles::BACKUP;

const LOAD_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub enum BackupState {
    /// No backup has started in this process.
    #[default]
    Idle,
    Running,
    Succeeded,
    Failed(String),
}

impl BackupState {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Idle => "idle",
            Self::Running => "running",
            Self::Succeeded => "succeeded",
            Self::Failed(_) => "failed",
        }
    }
}

#[derive(Clone, Default)]
pub struct BackupStatus {
    /// Like `name` and `progress`, that of the backup that started last.
    pub state: BackupState,
    pub name: String,
    pub progress: Arc<Progress>,
    /// This process's last backup, or else the cluster's latest at the start of the process.
    pub last_success: Option<BackupSummary>,
    pub failure_count: u64,
    cancellation: CancellationToken,
}

pub struct BackupService {
    options: RepositoryOptions,
    max_bytes_per_second: Option<u64>,
    status: Mutex<BackupStatus>,
}

impl BackupService {
    /// Fails on invalid flags or credentials files, but not on an unreachable repository.
    pub fn start(
        options: RepositoryOptions,
        max_bytes_per_second: Option<u64>,
        cluster_name: Option<String>,
    ) -> Result<Arc<Self>> {
        ensure!(
            max_bytes_per_second != Some(0),
            "--backup-max-rate must be positive"
        );
        options.open_repository(RepositoryAccess::Node)?;
        let service = Arc::new(Self {
            options,
            max_bytes_per_second,
            status: Mutex::default(),
        });
        get_runtime()?.spawn(service.clone().load_last_success(cluster_name));
        Ok(service)
    }

    async fn load_last_success(self: Arc<Self>, cluster_name: Option<String>) {
        let find_latest = async || {
            let repository = self.options.open_repository(RepositoryAccess::Node)?;
            repository.find_latest(cluster_name.as_deref()).await
        };
        let latest = loop {
            match find_latest().await {
                Ok(latest) => break latest,
                Err(error) => {
                    let error = describe_error(&error);
                    tracing::warn!(%error, "cannot read the backup repository");
                    tokio::time::sleep(LOAD_RETRY_DELAY).await;
                }
            }
        };
        if let Some(latest) = latest {
            (self.status.lock().last_success).get_or_insert(latest.summary);
        }
    }

    pub fn get_status(&self) -> BackupStatus {
        self.status.lock().clone()
    }

    /// Returns the backup's name, which defaults to the current time.
    pub fn start_backup(
        self: &Arc<Self>,
        source: BackupSource,
        name: Option<String>,
    ) -> Result<String> {
        let format_time = || (jiff::Timestamp::now().strftime("%Y%m%dT%H%M%S%.3fZ")).to_string();
        let name = name.unwrap_or_else(format_time);
        check_backup_name(&name)?;
        let mut status = self.status.lock();
        ensure!(
            status.state != BackupState::Running,
            "backup {:?} is still running",
            status.name
        );
        let service = self.clone();
        BACKUP.spawn(move || service.run_backup(source))?;
        (status.state, status.name) = (BackupState::Running, name.clone());
        (status.progress, status.cancellation) = Default::default();
        Ok(name)
    }

    pub fn cancel_backup(&self) -> Result<()> {
        let status = self.status.lock();
        ensure!(status.state == BackupState::Running, "no backup is running");
        status.cancellation.cancel();
        Ok(())
    }

    fn run_backup(&self, source: BackupSource) {
        let status = self.get_status();
        let name = &status.name;
        tracing::info!(name, "backup started");
        let result = self
            .options
            .open_repository(RepositoryAccess::Node)
            .and_then(|repository| {
                let job = BackupJob {
                    repository,
                    runtime: get_runtime()?,
                    progress: &status.progress,
                    cancellation: &status.cancellation,
                    is_store_replaced: &source.is_store_replaced,
                    max_bytes_per_second: self.max_bytes_per_second,
                };
                create_backup(&job, &source, name)
            });
        let result = result.map_err(|error| describe_error(&error));
        match &result {
            Ok(summary) => {
                tracing::info!(name, summary.position, summary.sent_bytes, "backup written");
            }
            Err(error) => tracing::warn!(name, error, "backup failed"),
        }
        let mut status = self.status.lock();
        status.failure_count += u64::from(result.is_err());
        match result {
            Ok(summary) => {
                (status.state, status.last_success) = (BackupState::Succeeded, Some(summary))
            }
            Err(error) => status.state = BackupState::Failed(error),
        }
    }
}
