//! What a node remembers about its role beside the log, and how the flags change it at a start.
//!
//! Invariant: the state is written before the first log entry. So a log without a state comes
//! from a backup, and the membership in its entries is another cluster's.
//!
//! ```text
//! file = STATE_VERSION: u8 | DurableState (postcard) | crc32c(all before): u32le
//! ```

use crate::entry::Header;
use crate::error::StartError;
use crate::membership::{Addresses, list_addresses};
use crate::status::ConsensusConfig;
use crate::storage::STATE_FILE_NAME;
use crc_fast::crc32_iscsi;
use serde::{Deserialize, Serialize};
use std::io;
use vecgraft_model::{LogIndex, NodeAddress};

const STATE_VERSION: u8 = 1;

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct DurableState {
    pub address: NodeAddress,
    /// The flags of the latest start.
    pub configured_voters: Addresses,
    pub is_voter: bool,
    /// The voters of the latest leader that changed `is_voter` or `min_forced_at_unix_ms`.
    pub announced_voters: Addresses,
    /// The node refuses formations up to this term.
    pub promised_term: u64,
    /// The node ignores histories that were forced before this time.
    pub min_forced_at_unix_ms: u64,
    /// Term and index of the last entry of a log that came from a backup or another node.
    pub restored_until: Option<(u64, LogIndex)>,
    /// The history that this node forced, until a record that says so is committed.
    pub pending_forced_at_unix_ms: Option<u64>,
    /// Voters of the history that a forced failover abandoned, until each has learned of it.
    pub superseded_voters: Addresses,
}

impl DurableState {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![STATE_VERSION])
            .expect("encoding into a Vec cannot fail");
        bytes.extend(crc32_iscsi(&bytes).to_le_bytes());
        bytes
    }

    /// Returns `None` if `bytes` do not match their checksum.
    pub fn decode(bytes: &[u8]) -> io::Result<Option<Self>> {
        let checked = (bytes.split_last_chunk())
            .filter(|(content, checksum)| crc32_iscsi(content).to_le_bytes() == **checksum);
        match checked.map(|(content, _)| content) {
            None => Ok(None),
            Some([STATE_VERSION, body @ ..]) => {
                Ok(Some(postcard::from_bytes(body).map_err(io::Error::other)?))
            }
            Some(content) => Err(io::Error::other(format!(
                "the state file has version {:?}, expected {STATE_VERSION}",
                content.first()
            ))),
        }
    }

    /// Returns a substitute for a damaged state. Recovery treats it like the state of an old disk.
    pub fn recreate(
        config: &ConsensusConfig,
        last_header: Option<&Header>,
    ) -> Result<Self, StartError> {
        let state = Self::resolve_start(None, config, None)?;
        // Only the log can show that this is not a read replica whose flags were dropped.
        let is_named =
            last_header.is_some() && state.list_voters(last_header).contains(&config.address);
        if state.configured_voters.len() == 1 && !is_named {
            let directory = config.directory.clone().unwrap_or_default();
            return Err(StartError::DamagedState {
                path: directory.join(STATE_FILE_NAME),
            });
        }
        Ok(state)
    }

    /// True if the membership in `header` is not this node's.
    pub fn is_restored(&self, header: &Header) -> bool {
        Some((header.log_id.leader_id.term, header.log_id.index)) <= self.restored_until
    }

    /// Returns the addresses that must take part in a formation by this node.
    pub fn list_voters(&self, last_header: Option<&Header>) -> Addresses {
        match last_header.filter(|header| !self.is_restored(header)) {
            Some(header) => list_addresses(header.membership.membership()),
            None if self.announced_voters.is_empty() => self.configured_voters.clone(),
            None => self.announced_voters.clone(),
        }
    }

    /// Returns the state with which a node starts, given what it stored and its flags.
    pub fn resolve_start(
        stored: Option<Self>,
        config: &ConsensusConfig,
        last_header: Option<&Header>,
    ) -> Result<Self, StartError> {
        let configured_voters = validate_voters(config)?;
        let initial = Self {
            address: config.address.clone(),
            is_voter: !configured_voters.is_empty(),
            configured_voters,
            restored_until: last_header
                .map(|header| (header.log_id.leader_id.term, header.log_id.index)),
            ..Self::default()
        };
        let Some(mut state) = stored else {
            return Ok(initial);
        };
        let stored_voters = state.list_voters(last_header);
        let was_lone_primary = state.is_voter && stored_voters.iter().eq([&state.address]);
        let has_moved = state.address != initial.address;
        let has_new_flags = has_moved || state.configured_voters != initial.configured_voters;
        let directory = config.directory.clone().unwrap_or_default();
        if initial.configured_voters.len() == 1 && has_new_flags && !was_lone_primary {
            if !state.is_voter {
                return Err(StartError::ReplicaDirectory { directory });
            }
            if has_moved {
                let voters = stored_voters.into_iter().collect();
                return Err(StartError::VoterDirectory {
                    directory,
                    address: state.address,
                    voters,
                });
            }
        }
        if has_moved {
            // A node that was promoted stays a primary when only its address changes.
            let is_promoted =
                was_lone_primary && state.configured_voters.is_empty() && !initial.is_voter;
            let announced_voters = is_promoted.then(|| initial.address.clone());
            return Ok(Self {
                is_voter: initial.is_voter || is_promoted,
                announced_voters: announced_voters.into_iter().collect(),
                promised_term: state.promised_term,
                ..initial
            });
        }
        // A voter of a group stays one until its leader says otherwise, whatever the flags.
        if has_new_flags && (!state.is_voter || was_lone_primary || last_header.is_none()) {
            state.is_voter = initial.is_voter;
        }
        state.configured_voters = initial.configured_voters;
        Ok(state)
    }
}

fn validate_voters(config: &ConsensusConfig) -> Result<Addresses, StartError> {
    let voters: Addresses = config.voters.iter().cloned().collect();
    if voters.len() < config.voters.len()
        || !(voters.is_empty() || voters.contains(&config.address))
    {
        return Err(StartError::InvalidVoters {
            address: config.address.clone(),
            voters: config.voters.clone(),
        });
    }
    if voters.len() > 1 && config.directory.is_none() {
        return Err(StartError::MissingDirectory {
            voters: config.voters.clone(),
        });
    }
    Ok(voters)
}
