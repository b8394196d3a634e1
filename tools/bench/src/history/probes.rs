//! Events of the probes: small workloads beside the dataset, each of which has one value at each
//! position.

use super::Outcome;
use serde::{Deserialize, Serialize};

/// Every probe has the value `ABSENT` at first, except that the alias names index 0.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Probe {
    /// The value is the number of the index that the alias names.
    Alias,
    /// The value is the version of a group of large documents, which one transaction replaces.
    Transaction { group: u32 },
    /// The value is the number of keys in a group that is written once, with one deadline.
    Expiry { group: u32 },
    /// The value is the version of some documents, as the fields that `FT.ALTER` has added find them.
    AddedField,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeWrite {
    pub probe: Probe,
    pub value: u32,
    /// When the value becomes `ABSENT`, on the clock of the events.
    pub deadline_us: Option<u64>,
    pub outcome: Outcome,
}

/// One search, or one read-only transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeRead {
    pub probe: Probe,
    pub position: u64,
    /// The value according to each command or hit, without consecutive duplicates.
    pub values: Vec<u32>,
}

/// The reply to a search that was sent to every node while no write was in flight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdleAnswer {
    /// The query and the options.
    pub request: String,
    pub query_index: u32,
    pub position: u64,
    pub reply_hash: u64,
}
