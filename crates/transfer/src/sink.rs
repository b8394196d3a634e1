//! Where a fetch puts its chunks, and from where it relays them.

use crate::TransferError;
use crate::error::Refusal;
use crate::planning::SourceRole;
use crate::protocol::PartRequest;
use crate::vector_installer::VectorInstaller;
use vecgraft_store::{
    ChunkId, ChunkPart, GraphHeader, KeyRank, LinkLoader, Loader, PartBounds, SnapshotError,
};

pub enum ChunkSink {
    Snapshot(Box<Loader>),
    Links(Box<LinkLoader>),
    Vectors(Box<VectorInstaller>),
    Finished,
}

impl ChunkSink {
    pub fn needs_chunk(&self, chunk_id: ChunkId) -> bool {
        match self {
            Self::Vectors(installer) => installer.needs_chunk(chunk_id),
            _ => true,
        }
    }

    pub fn copy_graph_headers(&self) -> Option<Vec<GraphHeader>> {
        match self {
            Self::Snapshot(loader) => Some(loader.get_graph_headers().to_vec()),
            _ => None,
        }
    }

    /// Returns where the next part of an incomplete key range starts.
    pub fn find_next_rank(&self, chunk_id: ChunkId) -> Option<KeyRank> {
        match (self, chunk_id) {
            (Self::Snapshot(loader), ChunkId::KeyRange { .. }) => loader.find_next_rank(chunk_id),
            _ => None,
        }
    }

    /// Returns true if the part completed its chunk.
    pub fn load_part(
        &self,
        request: &PartRequest,
        role: SourceRole,
        bounds: PartBounds,
        bytes: &[u8],
    ) -> Result<bool, SnapshotError> {
        let (chunk_id, upper_bound) = (request.chunk_id, bounds.upper_bound);
        match self {
            Self::Snapshot(loader) => {
                loader.load_chunk_part(chunk_id, request.first_rank, bounds, bytes)
            }
            Self::Links(loader) => loader.load_chunk(chunk_id, upper_bound, bytes),
            Self::Vectors(installer) => installer.load_chunk(chunk_id, role, upper_bound, bytes),
            Self::Finished => Ok(false),
        }
    }

    pub fn read_part(
        &self,
        chunk_id: ChunkId,
        part: ChunkPart,
        buffer: &mut Vec<u8>,
    ) -> Result<PartBounds, TransferError> {
        match self {
            Self::Snapshot(loader) => Ok(loader.read_chunk_part(chunk_id, part, buffer)?),
            Self::Vectors(installer) => Ok(PartBounds {
                upper_bound: installer.read_chunk(chunk_id, buffer)?,
                next_rank: None,
            }),
            Self::Links(_) | Self::Finished => Err(Refusal::NotServing.into()),
        }
    }
}
