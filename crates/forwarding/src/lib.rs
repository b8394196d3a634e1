//! Both ends of `Service::Forwarding`, on which a node or a router has other nodes do its work:
//! whole commands, or the exact distances that a node without its vectors needs.
//!
//! ```text
//! forwarder (retries, hedges) ─► link set (dials, chooses) ─► link (batches) ═► server (admits)
//! ```
//!
//! A link joins one event loop to one event loop of another node, so no request changes threads.
//! This crate treats commands and their replies as bytes.

mod fence;
mod forwarder;
mod holders;
mod link;
mod link_set;
mod messages;
mod profile;
mod server;
#[cfg(test)]
mod tests;

pub use fence::{WriteFence, WriteOrigin};
pub use forwarder::{Forwarder, LocalCost, PrimaryError};
pub use holders::limit_holder_requests;
pub use link_set::LinkPolicy;
pub use messages::{Answer, Commands, LoopLoad, Refusal};
pub use profile::{Peer, Profile, Purpose};
pub use server::{PeerHost, PeerServer, RecentVersions, answer_request};
pub use vecgraft_state::holders::{VectorHolders, VectorRequest};
