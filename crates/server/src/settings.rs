//! Checks the flags against each other and the machine, and resolves their defaults.

use crate::access::Access;
use crate::admission::ReadPool;
use crate::advertised_address::{require_cluster_name, resolve_advertised_address};
use crate::machine;
use crate::memory_limits::{MemoryLimits, update_tmpfs_bytes};
use crate::options::{Durability, Failpoint, ProcessOptions, ServerOptions, VectorStorage};
use anyhow::ensure;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_backup::BackupService;
use vecgraft_cluster::NodeConfig;
use vecgraft_model::ClusterVersion;
use vecgraft_store::VersionRetention;
use vecgraft_threads::get_core_count;
use vecgraft_transport::Transport;

/// File descriptors kept for other nodes, HTTP, the log and checkpoints.
const RESERVED_FILE_COUNT: u64 = 2048;
/// The same for disk mode's vector files: two for each of 2,048 `VECTOR` fields.
const VECTOR_FILE_COUNT: u64 = 4096;
/// Clients get at least the open file limit divided by this, so that a low limit admits some.
const MIN_CLIENT_FILE_DIVISOR: u64 = 4;

pub struct Settings {
    pub access: Arc<Access>,
    /// `None` on a router, and without `--backup-url`.
    pub backups: Option<Arc<BackupService>>,
    pub thread_count: usize,
    /// Threads for expensive reads.
    pub pool_thread_count: usize,
    pub max_memory_bytes: u64,
    pub max_client_count: usize,
    pub max_client_memory_bytes: usize,
    pub client_output_timeout: Duration,
    pub ready_max_lag_ms: Option<u64>,
}

impl Settings {
    pub fn resolve_for_node(options: &ServerOptions) -> anyhow::Result<Self> {
        let process = &options.process;
        let limits = MemoryLimits::resolve(
            options.max_memory,
            process.max_client_memory,
            options.vector_storage,
        )?;
        // A load or a redo relies on it, and may begin before anything else measures the free space.
        if (options.data_dir.as_deref()).is_some_and(vecgraft_disk::is_on_tmpfs) {
            update_tmpfs_bytes();
        }
        let vector_file_count =
            u64::from(options.vector_storage == VectorStorage::Disk) * VECTOR_FILE_COUNT;
        let backups = options.backup.backup_url.is_some().then(|| {
            let cluster_name = process.cluster_name.clone();
            BackupService::start(
                options.backup.clone(),
                options.backup_max_rate,
                cluster_name,
            )
        });
        Ok(Self {
            backups: backups.transpose()?,
            ready_max_lag_ms: options.ready_max_lag_ms,
            ..Self::resolve(
                process,
                limits,
                fit_client_count(process, vector_file_count, 1),
            )?
        })
    }

    pub fn resolve_for_router(options: &ProcessOptions) -> anyhow::Result<Self> {
        let limits = MemoryLimits::resolve_for_router(options.max_client_memory)?;
        // A connection that writes has a second descriptor.
        let settings = Self::resolve(options, limits, fit_client_count(options, 0, 2))?;
        ensure!(
            options.cluster_name.is_some() || options.bind.to_canonical().is_loopback(),
            "--bind {} is not a loopback address: give the --cluster-name of the nodes",
            options.bind
        );
        Ok(settings)
    }

    fn resolve(
        options: &ProcessOptions,
        memory_limits: MemoryLimits,
        max_client_count: usize,
    ) -> anyhow::Result<Self> {
        ensure!(
            options.bind.is_loopback()
                || options.password_file.is_some()
                || options.insecure_no_auth,
            "--bind {} is not a loopback address: give --password-file, or --insecure-no-auth",
            options.bind
        );
        if options.failpoints.contains(&Failpoint::NextVersion) {
            ClusterVersion::enable_test_version();
        }
        let thread_count = options
            .threads
            .map_or_else(get_core_count, |count| count as usize);
        Ok(Self {
            access: Arc::new(Access::load_credentials(options)?),
            backups: None,
            thread_count,
            pool_thread_count: ReadPool::count_threads(thread_count),
            max_memory_bytes: memory_limits.data_bytes,
            max_client_count,
            max_client_memory_bytes: memory_limits.client_bytes as usize,
            client_output_timeout: Duration::from_millis(options.client_output_timeout_ms),
            ready_max_lag_ms: None,
        })
    }

    pub fn create_transport(&self, options: &ProcessOptions) -> Transport {
        Transport::from_secrets(self.access.peer_secrets.clone(), self.access.tls.clone())
            .with_cluster_name(options.cluster_name.clone())
    }

    pub fn create_node_config(
        &self,
        options: &ServerOptions,
        bound_address: SocketAddr,
    ) -> anyhow::Result<NodeConfig> {
        ensure!(
            !options.process.bind.is_unspecified()
                || options.advertise.is_some()
                || !options.replica_of.is_empty(),
            "a voter or a lone primary with --bind {} needs --advertise HOST:PORT, with an address \
             that is the same at each start",
            options.process.bind
        );
        let address = resolve_advertised_address(options.advertise.as_deref(), bound_address)?;
        require_cluster_name(
            options.process.cluster_name.as_deref(),
            options.process.bind,
            &address,
        )?;
        ensure!(
            options.voters.is_empty() || options.voters.contains(&address),
            "--voters {} does not list this node's address {address}: add it, or set --advertise",
            options.voters.join(",")
        );
        let is_remote = options.vector_storage == VectorStorage::Remote;
        ensure!(
            !is_remote || (options.voters.is_empty() && !options.replica_of.is_empty()),
            "--vector-storage remote is only for a read replica: give --replica-of"
        );
        if is_remote && options.data_dir.is_some() {
            tracing::warn!("--vector-storage remote writes no checkpoint, and ignores --data-dir");
        }
        let transport = self
            .create_transport(&options.process)
            .with_advertised_address(address.clone());
        Ok(NodeConfig {
            address,
            data_directory: options.data_dir.clone().filter(|_| !is_remote),
            shard_count: options
                .shards
                .unwrap_or((get_core_count() as u32).min(vecgraft_store::MAX_SHARD_COUNT)),
            seed_addresses: options.replica_of.clone(),
            voters: options.voters.clone(),
            requires_durable: options.durability == Durability::Durable,
            ready_max_lag_ms: self.ready_max_lag_ms,
            vector_storage: match options.vector_storage {
                VectorStorage::Memory => vecgraft_cluster::VectorStorage::Memory,
                VectorStorage::Disk => vecgraft_cluster::VectorStorage::Disk,
                VectorStorage::Remote => vecgraft_cluster::VectorStorage::Remote,
            },
            memory_limit_bytes: self.max_memory_bytes,
            log_retention_bytes: options.log_retention,
            version_retention: VersionRetention(Duration::from_secs(
                options.version_retention_seconds.into(),
            )),
            fails_renumbering: options.process.failpoints.contains(&Failpoint::Renumber),
            delays_second_stage: options.process.failpoints.contains(&Failpoint::SecondStage),
            transport: Arc::new(transport),
        })
    }
}

/// Reduces `--max-clients` so that clients cannot take the descriptors that the log needs.
fn fit_client_count(
    options: &ProcessOptions,
    vector_file_count: u64,
    files_per_client: u64,
) -> usize {
    let max_clients = u64::from(options.max_clients);
    let open_file_limit = machine::raise_open_file_limit();
    let available_count = open_file_limit
        .saturating_sub(RESERVED_FILE_COUNT + vector_file_count)
        .max(open_file_limit / MIN_CLIENT_FILE_DIVISOR)
        / files_per_client;
    if available_count < max_clients {
        tracing::warn!(
            max_clients,
            available_count,
            open_file_limit,
            "the open file limit reduces --max-clients"
        );
    }
    available_count.min(max_clients) as usize
}
