//! Reads on other nodes.
//!
//! A client's connection has one batch in flight. The receiver executes it in order, at or after the
//! last position that the connection has seen, so the connection's positions never fall.

mod link;
mod messages;
mod pool;
mod retry;
mod selection;
mod server;
mod silence;
#[cfg(test)]
mod wire_tests;

pub use link::ReadLink;
pub use messages::{BatchEnd, BatchReply, ForwardedRead, MIN_LARGE_REPLY_BYTES, ReadBatch};
pub use pool::{DATA_WAIT_THRESHOLD, LinkPool};
pub use selection::get_role_cost;
pub use server::{ReadHost, ReplySender, serve_reads};
