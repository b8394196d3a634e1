//! Messages of a link for writes.

use crate::{EncodedRequest, RequestOutcome};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The router sends the next one only after `WriteReply::EndOfRound`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Round {
    /// One for each write that the primary holds, in order.
    pub decisions: Vec<Decision>,
    /// How long other writers of the keys that the primary holds wait for the next decisions.
    pub validity: Duration,
    pub new_writes: Vec<EncodedRequest>,
}

/// The start of an encoded `Round`: its decisions, its validity and the number of its new writes.
pub(super) type RoundPrefix = (Vec<Decision>, Duration, usize);

/// The state of a write's client, after the end of the preceding round.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Decision {
    /// The client's input is open.
    Submit,
    /// The client's input has ended. Both ages are upper bounds.
    SubmitUnlessOverwritten {
        request_age: Duration,
        close_age: Duration,
    },
    Withdraw,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum WriteReply {
    /// The primary has followed this many decisions, and needs new ones for the other writes.
    EndOfRound { decided_count: usize },
    /// For the oldest decided writes that were not withdrawn. An empty list is a heartbeat.
    Outcomes {
        outcomes: Vec<RequestOutcome>,
        /// Otherwise the positions may belong to a later leadership, which took over queued writes.
        is_link_leadership: bool,
    },
}
