//! Orders the writes of all connections, so that a late one can be checked against those before it.
//!
//! An `Instant` only orders events here. No duration decides whether a write is applied.

mod accept_order;
mod recent_writes;

pub use accept_order::AcceptOrder;
pub use recent_writes::RecentWrites;
pub use vecgraft_forwarding::WriteScope;
