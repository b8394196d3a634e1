//! Copies a store chunk by chunk while writes go on, and turns the copy into an exact store.
//!
//! 1. [`ExportSnapshot::begin_snapshot`] fixes a [`Manifest`] at entry S.
//! 2. [`ExportSnapshot::read_chunk`] copies a chunk. It holds every effect up to
//!    S, possibly some up to its upper bound, and none beyond.
//! 3. A [`Loader`] places chunks in a store with any shard count, and renumbers the labels.
//! 4. The caller redoes the entries after S, at least through [`LoadedStore::redo_until`]. Every
//!    effect overwrites, so whatever was copied torn, twice or not at all is repaired.
//! 5. [`Store::verify`](vecgraft_state::Store::verify) proves the result, or classifies the [`Damage`](vecgraft_state::Damage).
//!
//! ```text
//! key range chunk = string(document)*   the documents in a range of the key hash
//! links chunk     = the graph's rows
//! vectors chunk   = the vectors' bytes
//! codes chunk     = the codes' bytes
//! checksums chunk = u8[16]*             the fingerprint of each vector
//! ```
//!
//! A document contains its key and the ids of its nodes, so a key range is also the map from which the
//! loader renumbers the labels. Its size has no bound, so a sync moves it in [`ChunkPart`]s.
//!
//! An empty chunk of a table means that it, or the quantizer of a codes chunk, was dropped after S.

mod adopt;
mod build_indexes;
mod chunk;
mod document_packing;
mod error;
mod export;
mod graph_header;
mod key_range;
mod ledger;
mod load_documents;
mod loader;
mod manifest;
mod memory;
mod renumber;
mod sections;

pub use adopt::{AdoptGraph, LinkLoader};
pub use chunk::ChunkId;
pub use document_packing::{DocumentPacker, list_column_ends, unpack_documents};
pub use error::SnapshotError;
pub use export::{ExportSnapshot, VectorTableHandle};
pub use graph_header::GraphHeader;
pub use key_range::{ChunkPart, KeyRank, LargeDocument, PartBounds};
pub use loader::{LoadedStore, Loader, LoaderOptions};
pub use manifest::Manifest;
