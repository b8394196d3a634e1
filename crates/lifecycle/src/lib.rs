//! The lifecycle of a node as a state machine without I/O, clock or threads.
//!
//! Any thread reports an [`Event`]. One thread, the applier, performs the current [`Action`] and
//! reports its outcome. The node and the simulation run this same machine on different stores.

mod catch_up;
mod lag;
mod machine;
mod messages;
mod queries;
#[cfg(test)]
mod tests;

pub use catch_up::{CatchUpTarget, ClusterView, MAX_LAG, PrimaryView};
pub use lag::{LagTracker, POLL_INTERVAL};
pub use machine::{Lifecycle, State};
pub use messages::{Action, Event, FollowerAction, HostState, Progress};
