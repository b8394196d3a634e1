//! Carries the requests of clients from routers and busy nodes to other nodes.
//!
//! ```text
//! NodeWatcher ── reports ──► ClusterView ── targets ─┬─► LinkPool (one for each event loop) ─► any node
//!                                                    └─► WriteRelay (one for each router) ──► primary
//! ```
//!
//! Requests and replies are opaque bytes here: this crate knows neither RESP nor the store.

mod link;
#[cfg(test)]
mod link_tests;
mod nodes;
mod positions;
mod reads;
mod request;
mod writes;

pub use link::{LinkError, LinkKind, NodeIdentity, Target, WriteLinkRequest, accept_link};
pub use nodes::{
    ClusterView, ClusterWatcher, NodeReport, PeerWatcher, ReportHost, RouterList, RouterStatus,
    Routes, serve_reports,
};
pub use positions::{AbandonedPositions, ConnectionPositions};
pub use reads::{
    BatchEnd, BatchReply, DATA_WAIT_THRESHOLD, ForwardedRead, LinkPool, MIN_LARGE_REPLY_BYTES,
    ReadBatch, ReadHost, ReadLink, ReplySender, get_role_cost, serve_reads,
};
pub use request::{EncodedRequest, EncodedResult, RequestOutcome};
pub use writes::{
    ConflictCheck, KeyReservations, RelayedWrite, WriteClient, WriteHost, WriteRelay, WriteScope,
    WriteServer,
};
