//! Decides at a start which cluster a data directory belongs to, and in which role.
//!
//! Invariant: flags only initialize a directory. What it has stored wins over them, except that a
//! lone primary may become a read replica, and a read replica one of several voters. At another
//! address a directory may be a clone, so it starts as a read replica.

use crate::addresses::Addresses;
use crate::cached_log::CachedLog;
use crate::durable_state::{DurableState, FormerRole, locate_entry};
use crate::entry::Header;
use crate::error::StartError;
use crate::known_commit::KnownCommit;
use crate::membership::list_addresses;
use crate::status::ConsensusConfig;
use crate::storage::{STATE_FILE_NAME, read_state_file, write_state_file};
use std::io;
use std::path::Path;
use vecgraft_log::Log;

/// Gives the backup in `directory` a state that says what it is, unless it has a state. With the
/// backup's `log`, a later start also detects that another log has taken its place. Blocks.
pub fn mark_backup(
    directory: &Path,
    log: Option<&Log>,
    cluster_name: Option<String>,
) -> io::Result<()> {
    if read_state_file(directory)?.is_some() {
        return Ok(());
    }
    let last_header = log.map(read_last_header).transpose()?.flatten();
    let state = DurableState {
        backup_cluster_name: cluster_name,
        ..create_backup_state(last_header.as_ref())
    };
    write_state_file(directory, &state.encode())
}

/// Fails if a later release has written the state in `directory`. Blocks, and changes no file.
pub fn check_state_version(directory: &Path) -> Result<(), StartError> {
    let bytes = read_state_file(directory).map_err(|source| match source.kind() {
        io::ErrorKind::PermissionDenied | io::ErrorKind::NotADirectory => source.into(),
        _ => StartError::UnreadableState {
            path: directory.join(STATE_FILE_NAME),
            source,
        },
    })?;
    Ok(DurableState::decode(&bytes.unwrap_or_default()).map(drop)?)
}

pub fn create_backup_state(last_header: Option<&Header>) -> DurableState {
    DurableState {
        is_backup: true,
        restored_until: last_header.map(locate_entry),
        ..DurableState::default()
    }
}

/// Returns true if the node will start as the only voter, or waits to be forced as one after a move,
/// and so has no other node to fetch its data from. `log` is `None` if it cannot be opened. Blocks,
/// and changes no file.
pub fn is_lone_primary(config: &ConsensusConfig, log: Option<&Log>) -> Result<bool, StartError> {
    let stored_bytes = config.directory.as_deref().map(read_state_file);
    let stored_bytes = stored_bytes.transpose()?.flatten();
    let last_header = log.and_then(|log| read_last_header(log).ok()?);
    let state = resolve_start(stored_bytes.as_deref(), config, last_header.as_ref())?;
    let was_alone = (state.moved_from.as_ref()).is_some_and(|former| {
        former.is_voter
            && state
                .list_voters(last_header.as_ref())
                .iter()
                .eq([&former.address])
    });
    Ok(state.is_lone_primary(last_header.as_ref()) || (was_alone && config.voters.len() == 1))
}

fn read_last_header(log: &Log) -> io::Result<Option<Header>> {
    let bounds = log.get_bounds();
    let entries = log.read(
        bounds.last_index.max(bounds.first_index),
        bounds.last_index,
        0,
    )?;
    let decode_header = |entry: &vecgraft_log::LogEntry| Header::decode(entry.index, &entry.header);
    entries.first().map(decode_header).transpose()
}

/// Returns the state with which a node starts, given its state file, its flags and its log.
pub fn resolve_start(
    stored_bytes: Option<&[u8]>,
    config: &ConsensusConfig,
    last_header: Option<&Header>,
) -> Result<DurableState, StartError> {
    let configured_voters = validate_voters(config)?;
    let initial = DurableState {
        cluster_name: config.cluster_name.clone(),
        address: config.address.clone(),
        is_voter: !configured_voters.is_empty(),
        seen_voters: configured_voters.clone(),
        configured_voters,
        ..DurableState::default()
    };
    let directory = config.directory.clone().unwrap_or_default();
    let mut state = match stored_bytes.map(DurableState::decode).transpose()? {
        None if last_header.is_none() => return Ok(initial),
        None | Some(None) => return recreate_state(initial, &directory, last_header),
        Some(Some(state)) => state,
    };
    let restored_until = last_header.map(locate_entry);
    if state.address.is_empty() {
        if restored_until.is_none()
            || state
                .restored_until
                .is_some_and(|end| restored_until != Some(end))
        {
            return Err(StartError::MixedBackup { directory });
        }
        return Ok(DurableState {
            is_backup: true,
            restored_until,
            backup_cluster_name: state.backup_cluster_name,
            ..initial
        });
    }
    let has_joined = state.known_commit.is_some()
        || last_header.is_some_and(|header| !state.is_restored(header));
    let stored_name = std::mem::replace(&mut state.cluster_name, config.cluster_name.clone());
    let is_unnamed = stored_name.is_none();
    if let Some(expected) = stored_name.filter(|name| Some(name) != config.cluster_name.as_ref())
        && has_joined
    {
        return Err(StartError::ClusterNameMismatch {
            directory,
            expected,
            actual: state.cluster_name,
        });
    }
    // Version 1 lacks them.
    if state.seen_voters.is_empty() {
        state.seen_voters.clone_from(&state.configured_voters);
    }
    let has_moved = state.address != initial.address;
    let was_voter = state.is_voter || (state.moved_from.as_ref()).is_some_and(|role| role.is_voter);
    let has_lone_flags = initial.configured_voters.len() == 1;
    if has_lone_flags && state.configured_voters != initial.configured_voters && !was_voter {
        return Err(StartError::ReplicaDirectory { directory });
    }
    if has_moved {
        if !has_joined {
            state.announced_voters.clear();
        } else if is_unnamed && has_lone_flags && state.is_lone_primary(last_header) {
            adopt_address(&mut state, &initial.address, last_header);
        } else {
            record_move(&mut state, &initial.address);
        }
        state.address = initial.address;
        state.seen_voters.extend(initial.seen_voters);
        state.witnessed_cluster_id = None;
    }
    // A voter of a group stays one until its leader says otherwise, whatever the flags.
    if state.configured_voters != initial.configured_voters
        && !state.is_fenced
        && state.moved_from.is_none()
        && (!state.is_voter || !has_joined || state.is_lone_primary(last_header))
    {
        state.is_voter = initial.is_voter;
    }
    state.configured_voters = initial.configured_voters;
    assert!(
        !state.is_voter || state.moved_from.is_none(),
        "a state with moved_from must not have is_voter"
    );
    Ok(state)
}

/// Makes a directory a read replica at `address`, unless that is the address that it has moved from.
fn record_move(state: &mut DurableState, address: &str) {
    let former = state.moved_from.take().unwrap_or_else(|| FormerRole {
        address: state.address.clone(),
        configured_voters: state.configured_voters.clone(),
        is_voter: state.is_voter,
    });
    match former.address == address {
        true => {
            (state.is_voter, state.configured_voters) = (
                former.is_voter && !state.is_fenced,
                former.configured_voters,
            )
        }
        false => (state.is_voter, state.moved_from) = (false, Some(former)),
    }
}

/// Makes `address` the only voter of a lone primary's directory. This serves a directory without a
/// cluster name, which has declared no address either: that of an earlier release, or of one machine.
fn adopt_address(state: &mut DurableState, address: &str, last_header: Option<&Header>) {
    // The membership in the log names the former address.
    state.restored_until = last_header.map(locate_entry);
    state.is_backup = false;
    state.announced_voters.clear();
    state.known_commit = (state.known_commit.take()).or(last_header.map(KnownCommit::from_header));
    if let Some(commit) = &mut state.known_commit {
        commit.voters = [address.to_owned()].into();
    }
}

/// Searches the memberships in `log` for those of `--voters` that `state` has never recorded. An
/// earlier release recorded none, and a node that catches up records only the last.
pub async fn add_logged_voters(state: &mut DurableState, log: &CachedLog) {
    let mut index = log.get_bounds().last_index;
    while !state.configured_voters.is_subset(&state.seen_voters)
        && let Ok(Some(Header { membership, .. })) = log.find_header(index).await
    {
        (state.seen_voters).extend(list_addresses(membership.membership()));
        let first_index = membership.log_id().map_or(0, |log_id| log_id.index);
        index = first_index.min(index).saturating_sub(1);
    }
}

/// Returns a substitute for a damaged or missing state. Recovery treats it like an old disk's.
fn recreate_state(
    mut state: DurableState,
    directory: &Path,
    last_header: Option<&Header>,
) -> Result<DurableState, StartError> {
    let voters = last_header.map_or_else(Addresses::new, |header| state.list_voters(Some(header)));
    // Only the log can show that this is not a read replica whose flags were dropped.
    let is_named = voters.contains(&state.address);
    if state.configured_voters.len() == 1 && !is_named {
        let path = directory.join(STATE_FILE_NAME);
        return Err(StartError::DamagedState { path });
    }
    // The log may be older than the flags.
    if last_header.is_some() {
        state.seen_voters.clone_from(&voters);
    }
    // Otherwise `check_cluster_id` would refuse this log at a start before the first stored commit.
    if !is_named {
        state.announced_voters.clone_from(&voters);
    }
    // A former lone primary may have been demoted, and nothing would contradict it.
    state.is_voter |= is_named && voters.len() > 1;
    Ok(state)
}

/// Fails if the `stored` state of a voter and the entries that its log has committed belong to two
/// clusters.
pub fn check_cluster_id(
    stored: &DurableState,
    config: &ConsensusConfig,
    commit_header: &Header,
) -> Result<(), StartError> {
    let is_foreign = match &stored.known_commit {
        Some(commit) => commit.history.cluster_id != commit_header.history.cluster_id,
        // The state is of version 1, or its voters have never formed a group. A voter that no
        // primary has added, and that has not moved, is a voter from the first entry on.
        None => {
            stored.announced_voters.is_empty()
                && stored.restored_until.is_none()
                && stored.moved_from.is_none()
                && !stored.configured_voters.is_empty()
                && !stored
                    .list_voters(Some(commit_header))
                    .contains(&stored.address)
        }
    };
    match is_foreign && stored.is_voter && !stored.is_restored(commit_header) {
        true => Err(StartError::MixedBackup {
            directory: config.directory.clone().unwrap_or_default(),
        }),
        false => Ok(()),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{History, StoredMembership, create_log_id};
    use crate::membership::create_membership;

    #[test]
    fn accept_a_commit_that_names_only_the_former_address_of_a_moved_voter() {
        let config = ConsensusConfig {
            address: "new".into(),
            voters: vec!["new".into(), "other".into()],
            seed_addresses: Vec::new(),
            directory: Some("absent".into()),
            requires_durable: false,
            ..ConsensusConfig::default()
        };
        let nodes = [(1, "old".to_owned()), (2, "other".to_owned())];
        let membership = create_membership(nodes.into(), [1, 2].into());
        let create_header = |index| Header {
            log_id: create_log_id(1, 1, index),
            history: History {
                cluster_id: 7,
                id: 0,
            },
            ancestry: Default::default(),
            membership: StoredMembership::new(Some(create_log_id(1, 1, 1)), membership.clone()),
        };
        let stored = DurableState {
            address: "old".into(),
            is_voter: true,
            ..DurableState::default()
        };
        let state = resolve_start(Some(&stored.encode()), &config, Some(&create_header(5)));
        check_cluster_id(&state.unwrap(), &config, &create_header(9)).unwrap();
    }
}
