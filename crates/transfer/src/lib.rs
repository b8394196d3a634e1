//! Moves a snapshot's chunks from serving nodes to syncing nodes.
//!
//! * The *origin* is the serving node that issued the manifest. Documents and labels depend on its
//!   shard layout, so no other serving node can supply them.
//! * A *donor* is any serving node on the same history. It supplies every other chunk.
//! * A *relay* is a syncing node. It supplies every chunk that it has loaded.
//! * A *swarm* is one manifest and the syncing nodes, its *members*, that share it.
//!
//! A sync has two *stages*, each with its own swarm. The first loads everything that a traversal
//! reads, and the second the full-precision vectors.
//!
//! Every connection has its own thread and at most one chunk buffer; nothing else is buffered. This
//! crate knows nothing of what a chunk holds, and does not move log entries.

mod adoption;
mod buffer_pool;
mod connection_budget;
mod delay_probe;
mod error;
mod fetch;
mod large_document;
mod pacer;
mod packing;
mod protocol;
mod rate_controller;
mod round;
mod schedule;
mod scrub;
mod second_stage;
mod serve;
mod swarm;
mod transfer;
mod unfair_mutex;
mod worker;

pub use error::TransferError;
pub use fetch::Fetch;
pub use transfer::{Transfer, TransferHost};
