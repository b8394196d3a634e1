//! Raft's types, and the header that makes a log entry self-describing.
//!
//! Invariant: each header holds the history, its ancestry and the membership in effect at its entry,
//! and is identical on all nodes. So Raft can start on any log suffix, such as a read replica's.
//!
//! ```text
//! header = HEADER_VERSION: u8 | EncodedHeader (postcard) | Ancestry (postcard; absent in version 1)
//! term   = generation: u32 | elections within the generation: u32
//! ```

use crate::ancestry::{Ancestry, HistoryId, HistorySet};
use crate::runtime::RaftRuntime;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use openraft::EntryPayload;
use openraft::entry::{RaftEntry, RaftPayload};
use openraft::type_config::alias::{LeaderIdOf, LogIdOf, StoredMembershipOf, VoteOf};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, io};
use vecgraft_log::LogEntry;
use vecgraft_model::{LogIndex, NodeAddress};

const HEADER_VERSION: u8 = 2;

/// Random Raft id of one session of one voter.
pub type SessionId = u64;

openraft::declare_raft_types!(
    pub RaftTypes:
        D = Record,
        R = (),
        NodeId = SessionId,
        Node = NodeAddress,
        Entry = Entry,
        AsyncRuntime = RaftRuntime,
);

pub type LeaderId = LeaderIdOf<RaftTypes>;
pub type LogId = LogIdOf<RaftTypes>;
pub type Vote = VoteOf<RaftTypes>;
pub type Membership = openraft::Membership<SessionId, NodeAddress>;
pub type StoredMembership = StoredMembershipOf<RaftTypes>;
pub type Payload = EntryPayload<Record, Membership>;

pub fn create_log_id(term: u64, node_id: SessionId, index: LogIndex) -> LogId {
    LogId::new(LeaderId { term, node_id }, index)
}

/// Returns the number of the formation to which `term` belongs.
pub fn get_generation(term: u64) -> u32 {
    (term >> 32) as u32
}

/// Returns a term above every term that elections in the generation of `term` can reach.
pub fn get_next_generation_term(term: u64) -> u64 {
    (u64::from(get_generation(term)) + 1) << 32
}

#[derive(Clone)]
pub struct Record(pub Bytes);

impl fmt::Display for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Raft compares only logs of one history.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct History {
    #[n(0)]
    pub cluster_id: u64,
    #[n(1)]
    pub id: HistoryId,
}

#[derive(Clone, Debug)]
pub struct Header {
    pub log_id: LogId,
    pub history: History,
    pub ancestry: Ancestry,
    pub membership: StoredMembership,
}

/// Plain fields, so that the file format does not depend on openraft's.
#[derive(Serialize, Deserialize)]
struct EncodedHeader {
    leader: (u64, SessionId),
    history: History,
    membership_log_id: (u64, SessionId, LogIndex),
    voter_sets: Vec<BTreeSet<SessionId>>,
    addresses: BTreeMap<SessionId, NodeAddress>,
}

impl Header {
    pub fn encode(&self) -> Bytes {
        let leader = self.log_id.leader_id;
        let changed_at = self.membership.log_id().unwrap_or(self.log_id);
        debug_assert!(
            changed_at.index <= self.log_id.index,
            "the header of {} must not hold the later membership of {changed_at}",
            self.log_id
        );
        let nodes = self.membership.nodes();
        let encoded = EncodedHeader {
            leader: (leader.term, leader.node_id),
            history: self.history,
            membership_log_id: (
                changed_at.leader_id.term,
                changed_at.leader_id.node_id,
                changed_at.index,
            ),
            voter_sets: self.membership.get_joint_config().clone(),
            addresses: nodes.map(|(id, address)| (*id, address.clone())).collect(),
        };
        let bytes = postcard::to_extend(&(encoded, &self.ancestry), vec![HEADER_VERSION]);
        bytes.expect("encoding into a Vec cannot fail").into()
    }

    pub fn decode(index: LogIndex, bytes: &[u8]) -> io::Result<Self> {
        let create_error = |reason: &dyn fmt::Display| {
            io::Error::other(format!("header of log entry {index} is invalid: {reason}"))
        };
        let decoded = match bytes {
            [1, body @ ..] => postcard::from_bytes(body).map(|encoded: EncodedHeader| {
                let ancestry = Ancestry {
                    ancestor_ids: HistorySet::list_released_ancestors(encoded.history.id),
                    ..Ancestry::default()
                };
                (encoded, ancestry)
            }),
            [HEADER_VERSION, body @ ..] => postcard::from_bytes(body),
            [] | [0, ..] => return Err(create_error(&"it has no version")),
            [version, ..] => {
                let reason = format!(
                    "the header of log entry {index} has format version {version}: this release \
                     reads versions up to {HEADER_VERSION}; the data is intact, so start a later \
                     release on it"
                );
                return Err(io::Error::new(io::ErrorKind::Unsupported, reason));
            }
        };
        let (encoded, ancestry) = decoded.map_err(|error| create_error(&error))?;
        let membership = Membership::new(encoded.voter_sets, encoded.addresses)
            .map_err(|error| create_error(&error))?;
        let (term, node_id, membership_index) = encoded.membership_log_id;
        Ok(Self {
            log_id: create_log_id(encoded.leader.0, encoded.leader.1, index),
            history: encoded.history,
            ancestry,
            membership: StoredMembership::new(
                Some(create_log_id(term, node_id, membership_index)),
                membership,
            ),
        })
    }
}

#[derive(Debug)]
pub struct Entry {
    pub log_id: LogId,
    pub payload: Payload,
    /// Empty until the leader appends the entry, and in the marker of a purged entry.
    pub header: Bytes,
}

impl Entry {
    pub fn decode(entry: LogEntry) -> io::Result<Self> {
        let Header {
            log_id, membership, ..
        } = Header::decode(entry.index, &entry.header)?;
        let payload = if *membership.log_id() == Some(log_id) {
            Payload::Membership(membership.membership().clone())
        } else if entry.record.is_empty() {
            Payload::Blank
        } else {
            Payload::Normal(Record(entry.record))
        };
        Ok(Self {
            log_id,
            payload,
            header: entry.header,
        })
    }

    pub fn into_log_entry(self) -> LogEntry {
        let record = match self.payload {
            Payload::Normal(Record(record)) => record,
            Payload::Blank | Payload::Membership(_) => Bytes::new(),
        };
        LogEntry {
            index: self.log_id.index,
            header: self.header,
            record,
        }
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.log_id, self.payload)
    }
}

impl RaftEntry for Entry {
    type CommittedLeaderId = LeaderId;
    type Payload = Payload;

    fn new(log_id: LogId, payload: Payload) -> Self {
        Self {
            log_id,
            payload,
            header: Bytes::new(),
        }
    }

    fn log_id_parts(&self) -> (&LeaderId, u64) {
        (&self.log_id.leader_id, self.log_id.index)
    }

    fn get_membership(&self) -> Option<Membership> {
        self.payload.get_membership()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_a_forced_header_of_version_1() {
        // Leader (3, 9), cluster 7, forced at 100 ms, the membership of entry 5: voter 9 at "a".
        let bytes = [1, 3, 9, 7, 100, 3, 9, 5, 1, 1, 9, 1, 9, 1, b'a'];
        let released = Header::decode(6, &bytes).unwrap();
        for header in [Header::decode(6, &released.encode()).unwrap(), released] {
            assert_eq!(header.log_id, create_log_id(3, 9, 6));
            assert_eq!(header.membership.get_node(&9).unwrap(), "a");
            let ancestor_ids = header.ancestry.ancestor_ids;
            assert!(ancestor_ids.contains_id(99) && !ancestor_ids.contains_id(header.history.id));
        }
    }
}
