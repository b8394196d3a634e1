//! Writes through a router.
//!
//! A router has one link to the primary, so the writes of all its clients keep their order. A write
//! takes two rounds on it:
//!
//! ```text
//! router ── write ──────────────► primary   holds it, and reserves its keys
//!        ◄─ end of round ────────
//!        ── "its client waits" ─►           submits it, unless a later write of its keys has ended
//!        ◄─ end of round, result            its wait for this confirmation; else asks again
//! ```
//!
//! Invariants: a write that the router has not confirmed never takes effect. The router repeats only
//! such a write, or one that the primary has refused. No write follows one of the same key that reached
//! the primary after the router last saw its client wait. A confirmation on a link that the router has
//! replaced has no effect.

#[cfg(test)]
mod cluster_simulation;
mod messages;
mod prepared;
mod queue;
mod relay;
mod reservations;
mod scope;
mod server;
#[cfg(test)]
mod server_tests;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod wire_tests;

pub use prepared::ConflictCheck;
pub use queue::{RelayedWrite, WriteClient};
pub use relay::WriteRelay;
pub use reservations::KeyReservations;
pub use scope::WriteScope;
pub use server::{WriteHost, WriteServer};
