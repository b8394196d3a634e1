//! Both ends of `Service::Reads`, on which a node without its vectors asks nodes that hold them.
//!
//! ```text
//! read ─► client (chooses and hedges) ─► link (batches) ═► server (admits) ─► answer
//! ```
//!
//! This crate knows nothing of searches or of the cluster's roles.

mod answer;
mod client;
mod fetch_pause;
mod latency;
mod link;
mod messages;
mod recent_requests;
mod recent_versions;
mod server;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod wire_tests;

pub use answer::answer_request;
pub use client::{EXCLUDED_RANK, Holder, HolderClient};
pub use messages::{ReaderStatus, Refusal};
pub use recent_versions::{ReadHorizon, RecentVersions};
pub use server::{HolderHost, HolderServer};
pub use vecgraft_state::holders::{VectorHolders, VectorRequest};
