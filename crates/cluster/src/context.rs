//! What the threads and tasks of a node share.

use crate::holders::HolderService;
use crate::local_state::LocalState;
use crate::topology::Topology;
use crate::write::WriteQueue;
use crate::{NodeConfig, VectorStorage};
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use vecgraft_consensus::{Consensus, ConsensusStatus, Role};
use vecgraft_log::Log;
use vecgraft_persistence::Checkpoints;
use vecgraft_store::{LoaderOptions, StoreOptions};
use vecgraft_transfer::Transfer;
use vecgraft_vectors::StorageConfig;

pub(crate) struct Context {
    pub config: NodeConfig,
    /// The data directory, or a temporary one.
    pub directory: PathBuf,
    pub log: Arc<Log>,
    /// On a remote node, that of a store whose graph needs the vectors to be replaced.
    pub vector_storage: StorageConfig,
    /// The lock is held while a checkpoint is written, and while the log is reset.
    pub checkpoints: Mutex<Option<Checkpoints>>,
    pub local: LocalState,
    /// The latest that this node has applied. It never falls.
    pub cluster_version: tokio::sync::watch::Sender<vecgraft_model::ClusterVersion>,
    pub topology: Topology,
    pub writes: WriteQueue,
    /// The latest `leadership_id` of this node, and when it was first seen.
    pub leadership_start: Mutex<Option<(u64, Instant)>>,
    pub leadership_observer: OnceLock<Box<dyn Fn() + Send + Sync>>,
    pub holders: HolderService,
    pub searches_per_second: AtomicU64,
    /// See [`Node::set_utilization_reader`](crate::Node::set_utilization_reader).
    pub read_utilization: OnceLock<Box<dyn Fn() -> f32 + Send + Sync>>,
    /// Runs the stream and topology tasks. Consensus has its own runtime.
    pub runtime: Handle,
    pub shutdown: CancellationToken,
    /// Set during `Node::start`, because both call back into this context.
    pub consensus: OnceLock<Arc<Consensus>>,
    pub transfer: OnceLock<Arc<Transfer>>,
}

impl Context {
    pub fn get_consensus(&self) -> &Arc<Consensus> {
        self.consensus.wait()
    }

    pub fn get_transfer(&self) -> &Arc<Transfer> {
        self.transfer.wait()
    }

    pub fn get_consensus_status(&self) -> ConsensusStatus {
        let consensus = self.consensus.get();
        consensus.map_or_else(Default::default, |c| c.watch_status().borrow().clone())
    }

    pub fn get_role(&self) -> Role {
        (self.consensus.get()).map_or_else(Role::default, |c| c.watch_status().borrow().role)
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.get_role(), Role::Leader { .. })
    }

    /// If this node leads, returns a time that follows the writes of all earlier leaderships.
    pub fn find_leadership_start(&self) -> Option<Instant> {
        let mut start = self.leadership_start.lock();
        let Role::Leader { leadership_id, .. } = self.get_role() else {
            return None;
        };
        start.take_if(|(id, _)| *id != leadership_id);
        Some(
            start
                .get_or_insert_with(|| (leadership_id, Instant::now()))
                .1,
        )
    }

    pub fn is_only_voter(&self) -> bool {
        self.get_consensus_status().voters == [self.config.address.as_str()]
    }

    /// Returns true between `FAILOVER FORCE` or a restore and the record that starts the new history.
    /// Until then the commit index can be below what nodes have shown, so no node may start to serve from it.
    pub fn is_forced_history_pending(&self) -> bool {
        self.get_role().starts_history() && !self.writes.is_accepting()
    }

    pub fn get_store_options(&self) -> StoreOptions {
        let is_remote = matches!(self.config.vector_storage, VectorStorage::Remote)
            && !self.local.get_lifecycle().needs_local_vectors();
        StoreOptions {
            shard_count: self.config.shard_count,
            vector_storage: match is_remote {
                true => StorageConfig::Remote,
                false => self.vector_storage.clone(),
            },
            memory_limit_bytes: self.config.memory_limit_bytes,
        }
    }

    pub fn get_loader_options(&self) -> LoaderOptions {
        LoaderOptions {
            fail_renumbering: self.config.fails_renumbering,
            min_memory_limit_bytes: 0,
        }
    }
}
