//! Failures of reading, loading and verifying a snapshot.

use crate::{ChunkId, LargeDocument};
use vecgraft_model::{LaterFormatError, LogIndex};
use vecgraft_state::CreateError;
use vecgraft_vectors::VectorError;

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("cannot load the snapshot: {0}")]
    UnsupportedVersion(LaterFormatError),
    #[error("the snapshot's manifest is malformed: {0}")]
    MalformedManifest(String),
    #[error("chunk {0:?} is not in the manifest")]
    UnknownChunk(ChunkId),
    #[error("chunk {chunk_id:?} is malformed: {reason}")]
    MalformedChunk { chunk_id: ChunkId, reason: String },
    #[error("chunk {0:?} has not been loaded")]
    MissingChunk(ChunkId),
    #[error("the next document has {} bytes, which is more than max_bytes", .0.byte_count)]
    LargeDocument(LargeDocument),
    #[error("applied_index is {applied_index}: the snapshot needs at least {required_index}")]
    Behind {
        applied_index: LogIndex,
        required_index: LogIndex,
    },
    #[error("the store and the snapshot belong to different histories")]
    OtherHistory,
    #[error("the store does not hold the shared graph of graph_epoch {graph_epoch}")]
    OtherGraph { graph_epoch: u64 },
    #[error(
        "the data need {required_bytes} bytes of memory, but --max-memory is {limit_bytes} bytes: {}",
        suggest_flag(*required_bytes, *limit_bytes, [("disk", *disk_mode_bytes), ("remote", *remote_mode_bytes)])
    )]
    InsufficientMemory {
        required_bytes: u64,
        limit_bytes: u64,
        /// What the data need with `--vector-storage disk`.
        disk_mode_bytes: u64,
        /// What they need with `--vector-storage remote`.
        remote_mode_bytes: u64,
    },
    #[error(
        "the data need {required_bytes} or more bytes of memory, which do not fit beside the process in the {limit_bytes} bytes \
         of its machine or cgroup: give it more, or use a --vector-storage that needs less"
    )]
    ProcessMemoryExceeded {
        required_bytes: u64,
        limit_bytes: u64,
    },
    #[error(transparent)]
    DamagedMemory(#[from] vecgraft_state::MemoryDamage),
    #[error("the shared graph cannot be adopted: {0}")]
    AdoptionFailed(String),
    #[error(transparent)]
    InvalidOptions(#[from] CreateError),
    #[error(transparent)]
    Storage(#[from] VectorError),
}

/// `modes` are values of `--vector-storage`, each with the bytes that the data need in it.
fn suggest_flag(required_bytes: u64, limit_bytes: u64, modes: [(&str, u64); 2]) -> String {
    let required_mib = required_bytes.div_ceil(1 << 20);
    let fitting_modes: String = (modes.iter().filter(|(_, bytes)| *bytes <= limit_bytes))
        .map(|(mode, bytes)| format!("--vector-storage {mode}, which needs {bytes} bytes, or "))
        .collect();
    format!("use {fitting_modes}--max-memory {required_mib}mb or more")
}
