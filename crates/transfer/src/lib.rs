//! Moves a snapshot's chunks from serving nodes to syncing nodes.
//!
//! * The *origin* is the serving node that issued the manifest. Documents and labels depend on its
//!   shard layout, so no other serving node can supply them.
//! * A *donor* is any serving node on the same history. It supplies every other chunk.
//! * A *relay* is a syncing node. It supplies every chunk that it has loaded.
//! * A *swarm* is one manifest and the syncing nodes, its *members*, that share it.
//! * A member's *seeds* are the serving nodes that it fetches from, and its *peers* are the few
//!   other members that it exchanges chunks with.
//!
//! A sync has two *stages*, each with its own swarm. The first loads everything that a traversal
//! reads, and the second the full-precision vectors.
//!
//! Invariant: a node's chunk connections are bounded whatever the number of members: `admission`
//! bounds its receivers, and `sources` its sources.
//!
//! Every connection has its own thread and at most one chunk buffer; nothing else is buffered. This
//! crate knows nothing of what a chunk holds, and does not move log entries.

mod admission;
mod adoption;
mod buffer_pool;
mod chunk_source;
mod connection_budget;
mod donors;
mod error;
mod fetch;
mod join;
mod packing;
mod prefault;
mod protocol;
mod receive_window;
mod round;
mod schedule;
mod scrub;
mod second_stage;
mod serve;
mod sources;
mod swarm;
mod transfer;
mod unfair_mutex;
mod worker;

pub use error::TransferError;
pub use fetch::Fetch;
pub use transfer::{Transfer, TransferHost};
