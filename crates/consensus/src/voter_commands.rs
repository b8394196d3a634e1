//! `VOTER ADD` and `VOTER REMOVE`.

use crate::admission::{change_membership, finish_membership_change, is_configured};
use crate::announcement::announce_leader;
use crate::context::{Context, PROBE_TIMEOUT};
use crate::error::OperatorError;
use crate::handover::transfer_leadership;
use crate::membership::{begin_change, finish_change, is_write_quorum};
use crate::message::{Readiness, Request, Response};
use crate::network::describe_failure;
use crate::raft_clock::{UNSCALED_ROUND_TRIP, scale_timeout, set_round_trips};
use crate::round_trips::measure_round_trip;
use crate::session::get_contact_timeout;
use std::time::Duration;
use tokio::time::{Instant, timeout};
use vecgraft_model::NodeAddress;

/// A new voter must write a checkpoint first. It still joins if that takes longer.
const ADD_VOTER_TIMEOUT: Duration = Duration::from_secs(60);
const REMOVE_VOTER_TIMEOUT: Duration = Duration::from_secs(10);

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
    if is_copy || peer.conflicts_with(own.history) || peer.supersedes(own.history) {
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

pub async fn remove_voter(context: &Context, address: NodeAddress) -> Result<(), OperatorError> {
    let session = context.get_leading_session()?;
    let guard = session.membership_lock.lock().await;
    finish_membership_change(&session).await?;
    let refuse =
        |reason: &str| OperatorError::Refused(format!("cannot remove {address}: {reason}"));
    let was_invited = session.invited_addresses.lock().remove(&address);
    if !is_configured(&session, &address) {
        return if was_invited {
            Ok(())
        } else {
            Err(refuse("it is not a voter"))
        };
    }
    let remaining = finish_change(&begin_change(
        session.get_membership().membership(),
        &address,
        None,
    ));
    // A voter that has just failed still has a recent report, so only new ones count.
    let started_at = Instant::now();
    let is_available = |id| {
        let report = session
            .get_report(id)
            .filter(|report| report.received_at > started_at && !report.needs_snapshot);
        id == session.id || report.is_some_and(|r| r.fitness.readiness != Readiness::Unavailable)
    };
    let deadline = started_at + get_contact_timeout();
    while !is_write_quorum(&remaining, is_available) {
        if Instant::now() >= deadline || remaining.nodes().count() == 0 {
            return Err(refuse("too few of the remaining voters are caught up"));
        }
        session.wait_for_change().await;
    }
    if address == context.config.address {
        drop(guard);
        let leader_address = transfer_leadership(context, None).await?;
        let channel = context.network.open_channel(&leader_address);
        return match channel
            .call(Request::RemoveVoter(address), REMOVE_VOTER_TIMEOUT)
            .await
        {
            Ok(Response::Outcome(outcome)) => outcome,
            result => Err(OperatorError::Interrupted(describe_failure(result))),
        };
    }
    change_membership(&session, &address, None).await?;
    drop(guard);
    context.publish_status();
    // Otherwise the removed voter asks by itself once it misses the heartbeats.
    drop(announce_leader(context, &address).await);
    Ok(())
}
