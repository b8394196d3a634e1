//! The layout of the state files of versions 1 and 2, which 0.3.0 and earlier releases wrote.

use crate::addresses::Addresses;
use crate::cluster_clock::ClusterClock;
use crate::known_commit::KnownCommit;
use serde::Deserialize;
use std::io;
use std::time::SystemTime;
use vecgraft_model::{LogIndex, NodeAddress};

/// The encoded defaults of the fields that version 2 has appended to version 1.
const VERSION_2_DEFAULTS: [u8; 12] = [0; 12];

/// The encoding of these fields and of their types must never change.
#[derive(Deserialize)]
pub struct ReleasedState {
    pub address: NodeAddress,
    pub configured_voters: Addresses,
    pub is_voter: bool,
    pub announced_voters: Addresses,
    pub promised_term: u64,
    pub min_forced_at_unix_ms: u64,
    pub restored_until: Option<(u64, LogIndex)>,
    pub pending_forced_at_unix_ms: Option<u64>,
    pub superseded_voters: Addresses,
    pub known_commit: Option<KnownCommit>,
    pub witnessed_cluster_id: Option<u64>,
    pub is_backup: bool,
    pub pending_cluster_id: Option<u64>,
    pub is_fenced: bool,
    _seed_addresses: Addresses,
    _directory_id: Option<(u64, Option<SystemTime>)>,
    pub is_log_committed: bool,
    pub seen_voters: Addresses,
    _adopted_checkpoint_id: Option<u64>,
    pub clock: ClusterClock,
}

impl ReleasedState {
    pub fn decode(body: &[u8]) -> io::Result<Self> {
        postcard::from_bytes(&[body, &VERSION_2_DEFAULTS].concat()).map_err(io::Error::other)
    }
}
