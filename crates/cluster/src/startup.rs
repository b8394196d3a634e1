//! Opens a node's files and starts its threads, which last as long as the process.

use crate::applier::run_applier;
use crate::context::Context;
use crate::damaged_log::FileReader;
use crate::host::NodeHost;
use crate::local_state::{Event, Lifecycle, LocalState};
use crate::stream::retain_backlogs;
use crate::temporary_directory::create_node_directory;
use crate::topology::{self, Topology};
use crate::{
    Node, NodeConfig, NodeError, VectorStorage, calibration, checkpointer, graph_adoption, holders,
    second_stage, upgrade, write,
};
use parking_lot::Mutex;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};
use vecgraft_consensus::{
    Consensus, ConsensusConfig, Role, StartError, check_state_version, is_lone_primary, mark_backup,
};
use vecgraft_disk::{list_file_names, restrict_new_files_to_owner};
use vecgraft_log::{FsyncMode, LogOptions, is_segment_file_name};
use vecgraft_persistence::{
    Checkpoints, LOG_DIRECTORY, create_disk_storage, lock_complete_directory,
};
use vecgraft_threads::{ThreadRole, roles};
use vecgraft_transfer::Transfer;
use vecgraft_vectors::StorageConfig;

const MIN_SEGMENT_BYTES: u64 = 64 << 10;

impl Node {
    /// Opens the data directory and returns while the data loads. Blocks the calling thread. A
    /// process can start only one node.
    pub fn start(config: NodeConfig) -> Result<Arc<Self>, NodeError> {
        restrict_new_files_to_owner();
        vecgraft_threads::start_global_pool()?;
        let (directory, temporary_directory) = match &config.data_directory {
            Some(directory) => (directory.clone(), None),
            None => {
                let temporary = create_node_directory()?;
                (temporary.get_path().to_owned(), Some(temporary))
            }
        };
        // No file of a later release may change.
        match check_state_version(&directory) {
            Err(StartError::UnreadableState { .. }) => {}
            result => result?,
        }
        if is_unmarked_backup(&directory)? {
            let _lock = lock_complete_directory(&directory)?;
            mark_backup(&directory, None, None)?;
        }
        // This takes the directory lock, so it comes before any other change.
        let checkpoints = config.data_directory.as_deref().map(Checkpoints::open);
        let checkpoints = checkpoints.transpose()?;
        let consensus_config = get_consensus_config(&config);
        let reader = FileReader {
            config: &config,
            consensus_config: &consensus_config,
            checkpoints: checkpoints.as_ref(),
            directory: &directory,
            log_options: get_log_options(&directory.join(LOG_DIRECTORY), &config),
        };
        reader.check_state()?;
        let log = reader.open_log()?;
        let initial_bounds = log.get_bounds();
        let has_complete_log = initial_bounds.first_index == 1 && initial_bounds.last_index > 0;
        let checkpoint = checkpoints.as_ref().and_then(Checkpoints::get_latest);
        let is_alone = is_lone_primary(&consensus_config, Some(&log))?;
        let redo_until = checkpoint.map_or(0, |checkpoint| checkpoint.redo_until);
        // Each start appends entries, which would in time pass for the missing ones.
        if is_alone && (1..redo_until).contains(&initial_bounds.last_index) {
            let last_index = initial_bounds.last_index;
            return Err(NodeError::ShortLog {
                last_index,
                redo_until,
            });
        }
        let may_replay_log = has_complete_log && is_alone;
        let lifecycle = Lifecycle::new(checkpoints.is_some(), may_replay_log);
        let context = Arc::new(Context {
            checkpoints: Mutex::new(checkpoints),
            vector_storage: match config.vector_storage {
                VectorStorage::Disk | VectorStorage::Remote => {
                    create_disk_storage(&directory, &log)?
                }
                VectorStorage::Memory => StorageConfig::Memory,
            },
            log,
            directory,
            config,
            local: LocalState::new(lifecycle),
            cluster_version: Default::default(),
            topology: Topology::new(),
            writes: Default::default(),
            leadership_start: Mutex::default(),
            leadership_observer: Default::default(),
            holders: holders::HolderService::start()?,
            searches_per_second: Default::default(),
            read_utilization: Default::default(),
            runtime: roles::REPLICATION.start_runtime()?,
            shutdown: Default::default(),
            consensus: OnceLock::new(),
            transfer: OnceLock::new(),
        });

        let (snapshot_sender, snapshots) = mpsc::channel();
        let host = Arc::new(NodeHost {
            context: context.clone(),
            snapshots: snapshot_sender,
            follower_task: Mutex::default(),
        });
        let (config, log) = (&context.config, &context.log);
        let (address, transport) = (&config.address, &config.transport);
        let transfer = Transfer::new(
            address.clone(),
            transport.clone(),
            log.clone(),
            host.clone(),
        );
        context.transfer.get_or_init(|| transfer);
        let consensus = Consensus::start(consensus_config, log.clone(), transport.clone(), host);
        let consensus = roles::CONSENSUS.start_runtime()?.block_on(consensus)?;
        context.record_cluster_version(consensus.get_cluster_version());
        context.consensus.get_or_init(|| consensus);

        (context.runtime).spawn(retain_backlogs(context.clone()));
        let applier_context = context.clone();
        // A pool lasts until its jobs have ended.
        (roles::APPLIER.create_pool()?)
            .spawn(move || run_applier(applier_context, initial_bounds, snapshots));
        let (proposal_sender, proposals) = tokio::sync::mpsc::unbounded_channel();
        let (pipeline_context, replier_context) = (context.clone(), context.clone());
        roles::REPLIER.spawn(move || write::run_replier(&replier_context, proposals))?;
        (roles::PIPELINE.create_pool()?)
            .spawn(move || write::run_pipeline(&pipeline_context, &proposal_sender));
        spawn_threads(&context, roles::LOOKAHEAD, write::run_lookahead)?;
        spawn_threads(
            &context,
            roles::CHECKPOINTER,
            checkpointer::run_checkpointer,
        )?;
        spawn_threads(&context, roles::CALIBRATION, calibration::run_calibration)?;
        let runtime = &context.runtime;
        runtime.spawn(topology::run_client(context.clone()));
        runtime.spawn(upgrade::store_cluster_version(context.clone()));
        runtime.spawn(watch_role(context.clone()));
        runtime.spawn(graph_adoption::run_adoption(context.clone()));
        runtime.spawn(second_stage::run_second_stage(context.clone()));
        runtime.spawn(holders::track_holders(context.clone()));
        Ok(Arc::new(Self {
            context,
            temporary_directory: Mutex::new(temporary_directory),
        }))
    }
}

/// True if `directory` holds data that no node has ever started on. The backups of earlier releases
/// have no consensus state, and only the missing lock file tells them from a loss of that state.
fn is_unmarked_backup(directory: &Path) -> io::Result<bool> {
    let names = list_file_names(&directory.join(LOG_DIRECTORY))?;
    Ok(names.iter().any(|name| is_segment_file_name(name)) && !directory.join("lock").exists())
}

fn get_log_options(directory: &Path, config: &NodeConfig) -> LogOptions {
    let mut options = LogOptions::default();
    if vecgraft_disk::is_on_tmpfs(directory) {
        // The unsynced entries must fit the memory that the files leave.
        let max_bytes = vecgraft_store::get_spare_memory_bytes() as usize / 8;
        options.max_unsynced_bytes = options.max_unsynced_bytes.min(max_bytes);
    }
    if let Some(retention_bytes) = config.log_retention_bytes {
        options.min_retained_bytes = retention_bytes;
        options.segment_bytes =
            (retention_bytes / 4).clamp(MIN_SEGMENT_BYTES, options.segment_bytes);
    }
    options
}

/// Tells the lifecycle and the log of each role.
/// Only a voter acknowledges writes with its disk, so a read replica fsyncs lazily.
async fn watch_role(context: Arc<Context>) {
    let mut status = context.get_consensus().watch_status();
    loop {
        let role = status.borrow_and_update().role;
        context.log.set_fsync_mode(match role {
            Role::ReadReplica => FsyncMode::Lazy,
            _ if context.is_only_voter() => FsyncMode::EagerWithStatus,
            _ => FsyncMode::Eager,
        });
        context.handle_event(Event::Tick);
        if status.changed().await.is_err() {
            return;
        }
    }
}

fn get_consensus_config(config: &NodeConfig) -> ConsensusConfig {
    ConsensusConfig {
        cluster_name: config.transport.get_cluster_name().map(Into::into),
        address: config.address.clone(),
        voters: match config.is_lone_primary() {
            true => vec![config.address.clone()],
            false => config.voters.clone(),
        },
        seed_addresses: config.seed_addresses.clone(),
        directory: config.data_directory.clone(),
        requires_durable: config.requires_durable,
        initializes_itself: config.is_lone_primary()
            && config.transport.get_cluster_name().is_none(),
    }
}

fn spawn_threads(
    context: &Arc<Context>,
    role: ThreadRole,
    run: fn(Arc<Context>),
) -> io::Result<()> {
    std::iter::repeat_n(context.clone(), role.get_thread_count())
        .try_for_each(|context| role.spawn(move || run(context)).map(drop))
}
