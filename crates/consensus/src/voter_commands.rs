//! `VOTER ADD` and `VOTER REMOVE`.

use crate::addresses::Addresses;
use crate::admission::{change_membership, finish_membership_change, is_configured};
use crate::announcement::announce_leader;
use crate::context::{Context, PROBE_TIMEOUT};
use crate::error::OperatorError;
use crate::handover::transfer_leadership;
use crate::message::{Request, Response};
use crate::network::describe_failure;
use crate::raft_clock::{UNSCALED_ROUND_TRIP, scale_timeout, set_round_trips};
use crate::raft_network::Report;
use crate::round_trips::measure_round_trip;
use crate::session::{Session, get_contact_timeout};
use futures_util::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, timeout};
use vecgraft_model::NodeAddress;

/// A new voter must write a checkpoint first. It still joins if that takes longer.
const ADD_VOTER_TIMEOUT: Duration = Duration::from_secs(60);
const REMOVE_VOTER_TIMEOUT: Duration = Duration::from_secs(10);
/// For all remaining voters to store a removal that is committed.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn add_voter(context: &Context, address: NodeAddress) -> Result<(), OperatorError> {
    let session = context.get_leading_session()?;
    let leader_id = session.get_leader_id();
    let refuse = |reason: String| OperatorError::Refused(format!("cannot add {address}: {reason}"));
    if is_configured(&session, &address) {
        return Err(refuse("it is a voter already".to_owned()));
    }
    // Otherwise a majority of the voters could miss the change, and later form a group without it.
    if session
        .get_membership()
        .membership()
        .non_write_voter_ids()
        .next()
        .is_some()
    {
        return Err(refuse(
            "most voters have not caught up since the last restart".to_owned(),
        ));
    }
    let own = context
        .read_peer_state()
        .await
        .map_err(|error| refuse(error.to_string()))?;
    let round_trip = measure_round_trip(context.network.open_channel(&address)).await;
    let round_trip = round_trip.map_err(refuse)?;
    let peer = context.probe_peer_once(&address, PROBE_TIMEOUT + round_trip);
    let peer = peer.await.map_err(refuse)?;
    if let Some(node) = [&own, &peer].into_iter().find(|node| !node.has_directory) {
        return Err(refuse(format!("{} runs without --data-dir", node.address)));
    }
    // A primary on a copy of this one's directory has the same history.
    let is_copy = peer.is_leading() && peer.history == own.history;
    if is_copy
        || own.is_sibling(&peer)
        || peer.conflicts_with(own.history)
        || peer.supersedes(own.history)
    {
        return Err(refuse(
            "it belongs to another cluster; start it empty, with --replica-of".to_owned(),
        ));
    }
    session.invited_addresses.lock().insert(address.clone());
    // The quorum may depend on the new voter before the next measurement has ended.
    if round_trip > scale_timeout(UNSCALED_ROUND_TRIP) {
        set_round_trips(round_trip, round_trip);
    }
    let join = async {
        drop(announce_leader(context, &address).await);
        while !session.has_admitted(&address) {
            if !session.is_leading() || session.get_leader_id() != leader_id {
                return Err(OperatorError::Interrupted(
                    "this node is no longer the primary".to_owned(),
                ));
            }
            let is_invited = session.invited_addresses.lock().contains(&address);
            if !is_invited && !is_configured(&session, &address) {
                return Err(refuse("VOTER REMOVE cancelled the change".to_owned()));
            }
            session.wait_for_change().await;
        }
        // The leader finishes a change whose `Join` request was interrupted.
        session.invited_addresses.lock().remove(&address);
        context.publish_status();
        Ok(())
    };
    let result = timeout(ADD_VOTER_TIMEOUT, join).await;
    result.map_err(|_| OperatorError::Timeout("VOTER ADD".into(), ADD_VOTER_TIMEOUT))?
}

/// Waits until `is_expected` holds for the report of each other voter outside `removed_addresses`.
/// After `duration`, returns the addresses of those for which it does not.
async fn wait_for_remaining_voters(
    session: &Session,
    removed_addresses: &Addresses,
    duration: Duration,
    is_expected: impl Fn(Report) -> bool,
) -> Result<(), String> {
    let deadline = Instant::now() + duration;
    loop {
        let membership = session.get_membership();
        let missing_voters: Vec<_> = (membership.nodes())
            .filter(|(id, address)| **id != session.id && !removed_addresses.contains(*address))
            .filter(|(id, _)| !session.get_report(**id).is_some_and(&is_expected))
            .map(|(_, address)| address.as_str())
            .collect();
        if missing_voters.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(missing_voters.join(", "));
        }
        session.wait_for_change().await;
    }
}

/// No remaining voter may miss a removal: it would take a node at a removed address for a voter.
pub async fn remove_voters(context: &Context, addresses: Addresses) -> Result<(), OperatorError> {
    let session = context.get_leading_session()?;
    let guard = session.membership_lock.lock().await;
    finish_membership_change(&session).await?;
    let names = Vec::from_iter(addresses.iter().cloned()).join(", ");
    let refuse = |reason: &str| OperatorError::Refused(format!("cannot remove {names}: {reason}"));
    let (voters, others): (Addresses, Addresses) =
        (addresses.iter().cloned()).partition(|address| is_configured(&session, address));
    if let Some(address) = others.difference(&session.invited_addresses.lock()).next() {
        return Err(OperatorError::Refused(format!(
            "cannot remove {address}: it is not a voter"
        )));
    }
    let membership = session.get_membership();
    let mut remaining_voters =
        (membership.nodes()).filter(|(_, address)| !voters.contains(*address));
    if remaining_voters.next().is_none() {
        return Err(refuse("no voter would remain"));
    }
    if !voters.is_empty() {
        // A voter that has just failed still has a recent report, but lacks this entry.
        let barrier = session.commit_barrier().await;
        let (_, index) = barrier.map_err(|error| refuse(&error.to_string()))?;
        let is_caught_up = |report: Report| report.is_caught_up_holder(index);
        (wait_for_remaining_voters(&session, &voters, get_contact_timeout(), is_caught_up).await)
            .map_err(|missing_voters| refuse(&format!(
                "every remaining voter must be caught up; wait for {missing_voters}, or remove all lost voters in one command"
            )))?;
    }
    (session.invited_addresses.lock()).retain(|address| !addresses.contains(address));
    if voters.is_empty() {
        return Ok(());
    }
    if voters.contains(&context.config.address) {
        drop(guard);
        let successor = (membership.nodes())
            .filter(|(_, address)| voters.len() > 1 && !voters.contains(*address))
            .max_by_key(|(id, _)| {
                session
                    .get_report(**id)
                    .map(|report| report.health.holds_shared_graph)
            })
            .map(|(_, address)| address.clone());
        let leader_address = transfer_leadership(context, successor).await?;
        let channel = context.network.open_channel(&leader_address);
        return match channel
            .call(Request::RemoveVoters(voters), REMOVE_VOTER_TIMEOUT)
            .await
        {
            Ok(Response::Outcome(outcome)) => outcome,
            result => Err(OperatorError::Interrupted(describe_failure(result))),
        };
    }
    change_membership(&session, &voters, None).await?;
    drop(guard);
    context.publish_status();
    let commit_index = context.log.get_bounds().commit_index;
    let own_sync = context.log.wait_for_sync(commit_index).await;
    own_sync.map_err(|error| OperatorError::Interrupted(error.to_string()))?;
    let has_stored = |report: Report| report.synced_index >= commit_index;
    let storage = wait_for_remaining_voters(&session, &voters, STORAGE_TIMEOUT, has_stored);
    // Otherwise a removed voter learns of it in the next round of announcements.
    let announcements = voters
        .iter()
        .map(|address| announce_leader(context, address));
    let (result, _) = join(storage, join_all(announcements)).await;
    result.map_err(|missing_voters| {
        OperatorError::Interrupted(format!(
            "it is committed, but not yet stored on {missing_voters}"
        ))
    })
}
