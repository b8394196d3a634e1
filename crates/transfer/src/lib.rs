//! Moves a snapshot's chunks from serving nodes to syncing nodes.
//!
//! * The *origin* is the serving node that issued the manifest. It introduces the members to each other.
//! * A *donor* is any serving node on the same history, the origin included. It supplies every chunk.
//! * A *relay* is a syncing node. It supplies every chunk that it has loaded.
//! * A *swarm* is one manifest and the syncing nodes, its *members*, that share it.
//!
//! A sync has two *stages*, each with its own swarm. The first loads everything that a traversal
//! reads, and the second the full-precision vectors.
//!
//! Every connection has its own thread and at most one chunk buffer, and a member keeps a few recent chunks.
//! This crate knows nothing of what a chunk holds, and does not move log entries.

mod adoption;
mod buffer_pool;
mod chunk_sender;
mod chunk_source;
mod compression;
mod error;
mod fetch;
mod join;
mod large_document;
mod member;
mod packing;
mod planning;
mod protocol;
mod receive_window;
mod recent_parts;
mod scrub;
mod second_stage;
mod serve;
mod sink;
mod swarm;
mod transfer;
mod unfair_mutex;
mod vector_installer;
mod worker;

pub use error::TransferError;
pub use fetch::Fetch;
pub use protocol::ChunkRequest;
pub use transfer::{Transfer, TransferHost};
