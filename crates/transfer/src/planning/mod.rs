//! The decisions of a swarm. They do no I/O and read no clock, so a simulation can run them for a
//! thousand members. See `journal/swarm-of-any-size.md`.

pub mod admission;
pub mod connection_budget;
pub mod member_list;
pub mod schedule;
pub mod search_priority;
#[cfg(test)]
mod simulation;
pub mod sources;
pub mod stream_priority;
#[cfg(test)]
mod tests;

use minicbor::{Decode, Encode};
use std::time::Duration;

/// A chunk reaches a peer of every member before the donor has sent this many further ones.
const PROPAGATION_CHUNK_COUNT: u32 = 128;
/// On a fast link, polls and not bytes limit that propagation.
const PROPAGATION_DELAY: Duration = Duration::from_millis(200);
const RELAY_TIME_DIVISOR: u32 = 10;

/// Returns the longest that a complete member relays for receivers that are not complete. It sends nothing
/// while it redoes the log, so without that no member would pass on the swarm's last chunk.
pub fn compute_relay_duration(fetch_duration: Duration, chunk_count: usize) -> Duration {
    let propagation_duration = fetch_duration * PROPAGATION_CHUNK_COUNT / chunk_count.max(1) as u32;
    (propagation_duration.max(PROPAGATION_DELAY)).min(fetch_duration / RELAY_TIME_DIVISOR)
}

pub type SwarmId = u64;
/// Identifies a node among the sources of one member.
pub type SourceIndex = usize;

#[derive(Clone, Copy, Debug, Eq, PartialEq, Encode, Decode)]
pub enum SourceRole {
    #[n(0)]
    Donor,
    #[n(1)]
    Relay,
}

impl SourceRole {
    /// Returns the requests that a connection with a short round trip keeps pending.
    pub fn get_pipeline_depth(self) -> usize {
        match self {
            // It copies the next chunk, and the link carries that, while the receiver loads the last.
            Self::Donor => 2,
            // It sends faster than it acquires chunks, and a waiting request could go to another.
            Self::Relay => 1,
        }
    }
}
