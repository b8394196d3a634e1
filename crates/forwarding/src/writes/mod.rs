//! Writes through a router.
//!
//! A router has one link to the primary, so the writes of all its clients keep their order. A write
//! takes two rounds on it:
//!
//! ```text
//! router ── write ──────────────► primary   holds it
//!        ◄─ end of round ────────
//!        ── "its client waits" ─►           submits it, if this confirmation is recent and no other
//!        ◄─ end of round, result            connection has written its keys since; else asks again
//! ```
//!
//! Invariants: a write that the router has not confirmed never takes effect. The router repeats only
//! such a write, or one that the primary has refused. A confirmation that is delayed on its way has no
//! effect, nor has one on a link that the router has replaced.

mod messages;
mod prepared;
mod queue;
mod relay;
mod server;
#[cfg(test)]
mod server_tests;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod wire_tests;

pub use prepared::{SubmitAction, SubmitCondition};
pub use queue::{RelayedWrite, WriteClient};
pub use relay::WriteRelay;
pub use server::{WriteHost, WriteServer};
