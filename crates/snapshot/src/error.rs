//! Failures of reading, loading and verifying a snapshot.

use crate::ChunkId;
use vecgraft_model::LogIndex;
use vecgraft_state::CreateError;
use vecgraft_vectors::VectorError;

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("snapshot format_version is {actual}: expected {expected}")]
    UnsupportedVersion { expected: u8, actual: u8 },
    #[error("the snapshot's manifest is malformed: {0}")]
    MalformedManifest(String),
    #[error("chunk {0:?} is not in the manifest")]
    UnknownChunk(ChunkId),
    #[error("chunk {chunk_id:?} is malformed: {reason}")]
    MalformedChunk { chunk_id: ChunkId, reason: String },
    #[error("chunk {0:?} has not been loaded")]
    MissingChunk(ChunkId),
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
        suggest_flag(*required_bytes, *limit_bytes, *disk_mode_bytes)
    )]
    InsufficientMemory {
        required_bytes: u64,
        limit_bytes: u64,
        /// What the data need with `--vector-storage disk`.
        disk_mode_bytes: u64,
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

fn suggest_flag(required_bytes: u64, limit_bytes: u64, disk_mode_bytes: u64) -> String {
    let required_mib = required_bytes.div_ceil(1 << 20);
    if disk_mode_bytes <= limit_bytes {
        format!(
            "use --vector-storage disk, which needs {disk_mode_bytes} bytes, or --max-memory {required_mib}mb"
        )
    } else {
        format!("use --max-memory {required_mib}mb or more")
    }
}
