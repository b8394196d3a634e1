//! The part of a manifest that holds a graph's quantizers, which can be most of a store's memory.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use vecgraft_graph::CapturedHeader;

/// Cloning is cheap.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Bytes", from = "Bytes")]
pub enum GraphHeader {
    Encoded(Bytes),
    /// Takes next to no memory until it is encoded.
    Captured(Arc<CapturedHeader>),
}

impl GraphHeader {
    /// Returns about the memory that the conversion to `Bytes` allocates.
    pub fn estimate_encoding_bytes(&self) -> usize {
        match self {
            Self::Encoded(_) => 0,
            Self::Captured(header) => 2 * header.get_matrix_bytes(),
        }
    }
}

/// The header of an outline.
impl Default for GraphHeader {
    fn default() -> Self {
        Self::Encoded(Bytes::new())
    }
}

impl fmt::Debug for GraphHeader {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .debug_struct("GraphHeader")
            .finish_non_exhaustive()
    }
}

impl From<Bytes> for GraphHeader {
    fn from(bytes: Bytes) -> Self {
        Self::Encoded(bytes)
    }
}

impl From<GraphHeader> for Bytes {
    fn from(header: GraphHeader) -> Self {
        match header {
            GraphHeader::Encoded(bytes) => bytes,
            GraphHeader::Captured(header) => header.encode_header().into(),
        }
    }
}
