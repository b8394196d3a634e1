//! The inputs and outputs of the machine.

use std::sync::Arc;
use vecgraft_model::{Cursor, Lineage, LogIndex, Position, SyncMode};

/// How far a store has been applied. The cursor and the lineage are exact even in a torn copy.
#[derive(Clone, Default)]
pub struct Progress {
    pub cursor: Cursor,
    pub lineage: Arc<Lineage>,
    pub holds_shared_graph: bool,
    /// Below 100 until the second stage of a sync has ended. It then stays 100 for this store.
    pub local_vector_percent: u8,
    /// The store leaves its vectors on other nodes, and so has no second stage.
    pub is_remote: bool,
}

impl Progress {
    pub fn has_all_vectors(&self) -> bool {
        self.local_vector_percent == 100
    }
}

pub enum Event<Store> {
    /// At most the `ClusterView` has changed.
    Tick,
    /// A store of this origin is exact once the log is redone through the index. The origin is
    /// `None` if the store and the log are empty, `Resume` from the disk, `Graph` from other nodes.
    Loaded(Store, Progress, SyncMode, LogIndex),
    Applied(Progress),
    /// `Verify`, `FetchGraph`, `RebuildGraph` or `RemoveCheckpoint` has succeeded.
    Succeeded,
    /// Only labels or links are unusable.
    GraphDamaged(String),
    DataDamaged(String),
    /// Like `DataDamaged`, on the only voter, which has no other copy than its own files.
    OnlyStoreDamaged(String),
    /// A read of the node's files has failed, and may succeed when it is repeated.
    ReadFailed(String),
    /// Like `ReadFailed`, on the only voter.
    OnlyStoreUnreadable(String),
    MemoryExceeded(String),
    /// Replaces `Lifecycle::damage` and changes nothing else.
    DamageDescribed(String),
    /// The history of the files, for which there is no store, ends at this lineage and cursor.
    /// `None` once they are discarded.
    StoredHistoryChanged(Option<(Arc<Lineage>, Cursor)>),
    Dropped,
    /// `FAILOVER FORCE` waits for a verified and recoverable store. The argument is the log's commit
    /// index, which no vector file is newer than.
    PromotionRequested(LogIndex),
    /// The serving nodes have checked their memory after a rejected snapshot.
    DonorsScrubbed,
    /// A donor has promised a snapshot, which replaces the store.
    SnapshotPromised,
    /// The files were given up for a failure that may pass, and no primary is left to replace them.
    SnapshotUnavailable,
    /// A stream of the leadership with this nonce continues the log. `None` once the log is
    /// no longer followed.
    StreamAccepted(Option<u64>),
    /// The commit index that a quorum confirmed for this node's leadership, or `None` at its end.
    LeadershipConfirmed(Option<LogIndex>),
    /// `version` is the result of `Lifecycle::get_version` when the checkpoint began.
    CheckpointWritten {
        version: (u64, u64),
        has_links: bool,
    },
}

/// The applier's work. It ends early if the state changes.
#[derive(Debug, PartialEq)]
pub enum Action<Store> {
    RestoreCheckpoint,
    /// Load an empty store, because the complete log replaces an unusable checkpoint.
    ReplayLog,
    ReceiveSnapshot,
    Redo(Store),
    Verify(Store),
    /// Follow the log without a graph, until the store has the vectors to replace it.
    AwaitVectors(Store),
    FetchGraph(Store),
    RebuildGraph(Store),
    RemoveCheckpoint,
    Apply(Store),
    /// With `needs_resync`, also make a voter follow as a read replica.
    DropStore {
        needs_resync: bool,
    },
}

/// The next step of a node that fills its log from the stream.
#[derive(Debug, PartialEq)]
pub enum FollowerAction {
    Stream,
    /// Entries that are not applied yet could hide a divergence.
    WaitForApplier,
    /// `FAILOVER FORCE` abandoned the local writes after `fork_position`.
    FetchSnapshot {
        fork_position: Option<Position>,
    },
    /// The primary's history lacks local writes, at least for now, so the node keeps its data.
    WaitForOtherPrimary,
}

/// What consensus may do with this node.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct HostState {
    /// Last log entry that was applied or redone.
    pub applied_index: LogIndex,
    /// A store, which may be empty or unverified, is being fed from the log and has all vectors.
    pub has_store: bool,
    /// The data directory is being loaded into a store.
    pub is_loading: bool,
    /// That load has failed before, and is being repeated.
    pub has_load_failed: bool,
    /// The highest position that the node holds, or has served in this process.
    pub max_position: Position,
    /// The store has applied the cluster's first record, which identifies its lineage.
    pub has_lineage: bool,
    /// The store is a torn copy until the log has been redone through this entry.
    pub redo_until: LogIndex,
    /// The store is complete, and the checkpoint and the log rebuild it after a crash.
    pub may_vote: bool,
    /// `may_vote`, and the node has caught up through the stream since it began to follow.
    pub may_stop_following: bool,
    /// False on a node that plans its own links after a rebuild.
    pub holds_shared_graph: bool,
}
