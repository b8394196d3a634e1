//! One node of a cluster: it ties the log, the store, consensus and snapshot transfer together.
//!
//! ```text
//! Node::submit ─► write::pipeline ─► consensus ─┐
//!                                               ├─► Log ─► applier ─► Store
//! upstream node ─► stream::follower ────────────┘    └───► stream::sender ─► downstream nodes
//! ```
//!
//! Invariant: only `applier` changes the store, and only with committed log entries.
//! This crate knows nothing of graph algorithms or of the client protocol.

mod applier;
mod calibration;
mod checkpointer;
mod config;
mod context;
mod damaged_log;
mod error;
mod forwarding;
mod graph_adoption;
mod holders;
mod host;
mod local_data;
mod local_state;
mod node;
mod operator;
mod second_stage;
mod startup;
mod status;
mod stored_history;
mod stream;
mod temporary_directory;
mod topology;
mod upgrade;
mod write;

pub use config::{NodeConfig, VectorStorage};
pub use error::NodeError;
pub use local_state::StoreGuard;
pub use node::Node;
pub use write::PendingWrite;
