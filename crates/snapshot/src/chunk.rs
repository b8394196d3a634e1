//! Names the chunks of a snapshot, and divides a section's rows into them.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use vecgraft_memory::CONTIGUOUS_ROW_COUNT;
use vecgraft_model::TableId;

/// Checkpoints store the variants' indexes.
#[derive(
    Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize, Encode, Decode,
)]
pub enum ChunkId {
    /// Only in checkpoints of versions 1 to 3, like `Labels`. `KeyRange` replaces both.
    #[n(0)]
    Documents {
        #[n(0)]
        stripe_index: u32,
        #[n(1)]
        chunk_index: u32,
    },
    #[n(1)]
    Labels {
        #[n(0)]
        table_id: TableId,
        #[n(1)]
        chunk_index: u32,
    },
    #[n(2)]
    Links {
        #[n(0)]
        table_id: TableId,
        #[n(1)]
        chunk_index: u32,
    },
    #[n(3)]
    Vectors {
        #[n(0)]
        table_id: TableId,
        #[n(1)]
        chunk_index: u32,
    },
    /// `is_replacement` selects the quantizer that was replacing the current one at S.
    #[n(4)]
    Codes {
        #[n(0)]
        table_id: TableId,
        #[n(1)]
        is_replacement: bool,
        #[n(2)]
        chunk_index: u32,
    },
    #[n(5)]
    Checksums {
        #[n(0)]
        table_id: TableId,
        #[n(1)]
        chunk_index: u32,
    },
    #[n(6)]
    KeyRange {
        #[n(0)]
        stripe_index: u32,
        #[n(1)]
        chunk_index: u32,
    },
}

impl ChunkId {
    pub fn is_in_same_section(self, other: Self) -> bool {
        self.replace_index(0).0 == other.replace_index(0).0
            || matches!(
                (self, other),
                (Self::KeyRange { .. }, Self::KeyRange { .. })
            )
    }

    /// Returns the chunk with `new_index` of the same extent, and the index of this one.
    pub(crate) fn replace_index(mut self, new_index: u32) -> (Self, u32) {
        let (Self::Documents { chunk_index, .. }
        | Self::KeyRange { chunk_index, .. }
        | Self::Labels { chunk_index, .. }
        | Self::Links { chunk_index, .. }
        | Self::Vectors { chunk_index, .. }
        | Self::Codes { chunk_index, .. }
        | Self::Checksums { chunk_index, .. }) = &mut self;
        let old_index = std::mem::replace(chunk_index, new_index);
        (self, old_index)
    }

    /// Returns whether the sketches depend on this chunk. A links chunk has the states and cells.
    pub(crate) fn is_sketch_input(self) -> bool {
        self.get_table_id().is_none() || matches!(self, Self::Links { .. })
    }

    pub fn get_table_id(self) -> Option<TableId> {
        match self {
            Self::Documents { .. } | Self::KeyRange { .. } => None,
            Self::Labels { table_id, .. }
            | Self::Links { table_id, .. }
            | Self::Vectors { table_id, .. }
            | Self::Codes { table_id, .. }
            | Self::Checksums { table_id, .. } => Some(table_id),
        }
    }
}

/// A run of rows, cut into chunks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub row_count: u32,
    /// A power of two, at most [`CONTIGUOUS_ROW_COUNT`].
    pub rows_per_chunk: u32,
    /// For documents, the mean over all slots, rounded up.
    pub row_bytes: u32,
}

impl Extent {
    pub fn new(row_count: u32, row_bytes: usize, chunk_bytes: usize) -> Self {
        let max_row_count = (chunk_bytes / row_bytes.max(1)).clamp(1, CONTIGUOUS_ROW_COUNT);
        Self {
            row_count,
            rows_per_chunk: 1 << max_row_count.ilog2(),
            row_bytes: row_bytes as u32,
        }
    }

    pub fn get_byte_count(self) -> u64 {
        u64::from(self.row_count) * u64::from(self.row_bytes)
    }

    pub fn get_chunk_count(self) -> u32 {
        self.row_count.div_ceil(self.rows_per_chunk)
    }

    pub fn get_rows(self, chunk_index: u32) -> Option<Range<u32>> {
        let start = chunk_index.checked_mul(self.rows_per_chunk)?;
        let end = start
            .saturating_add(self.rows_per_chunk)
            .min(self.row_count);
        (start < end).then_some(start..end)
    }
}
