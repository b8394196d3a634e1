//! Planned changes of the leader: by an operator, at shutdown, or to a fitter voter.
//!
//! Invariant: proposals in flight finish first and new ones are refused, so that a handover
//! leaves no write with an unknown outcome unless a voter or this one's disk fails.

use crate::context::Context;
use crate::disk_health::DiskFault;
use crate::entry::SessionId;
use crate::error::OperatorError;
use crate::membership::finish_change;
use crate::message::{Readiness, VoterHealth};
use crate::raft_clock::scale_timeout;
use crate::session::Session;
use std::time::Duration;
use tokio::time::{Instant, timeout};
use vecgraft_model::NodeAddress;

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a leader whose disk is at fault waits for the proposals in flight.
const FAULTY_DISK_DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
/// After a restart of all voters, the leader's own state is usually verified within this time.
const VERIFICATION_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// After this time, apply lag is no reason to hand over: one large record can cause it.
const NEW_LEADER_PERIOD: Duration = Duration::from_millis(500);
/// How long a rebuilt leader waits for a voter's first report.
const REPORT_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a rebuilt leader waits for a lagging voter that holds the shared graph.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a requested handover waits for a reachable voter to catch up.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(2);

pub enum Plan {
    Lead,
    Wait,
    /// With the fault of this node's disk, if that is the reason.
    HandOver(SessionId, Option<DiskFault>),
}

/// Returns the voters other than this one, with their recently reported health.
fn list_followers(session: &Session) -> Vec<(SessionId, Option<VoterHealth>)> {
    let membership = finish_change(session.get_membership().membership());
    let ids = membership.voter_ids().filter(|id| *id != session.id);
    ids.map(|id| (id, session.get_report(id).map(|report| report.health)))
        .collect()
}

/// Returns the caught-up follower that should lead next, and whether it holds the shared graph.
fn choose_successor(session: &Session) -> Option<(SessionId, bool)> {
    let candidates = list_followers(session).into_iter().filter_map(|(id, _)| {
        let report = session.get_report(id)?;
        let rank = (
            report.health.holds_shared_graph,
            !report.health.is_space_low,
            !report.health.is_disk_suspect,
            report.synced_index,
            report.received_at,
        );
        (report.health.readiness == Readiness::CaughtUp).then_some((rank, id))
    });
    candidates.max().map(|(rank, id)| (id, rank.0))
}

/// True if a voter would keep the leadership that this one gives up because of `fault`.
fn is_healthier(other: VoterHealth, own: VoterHealth, fault: DiskFault) -> bool {
    let would_hand_back = own.holds_shared_graph && !other.holds_shared_graph;
    let may_be_as_slow = fault == DiskFault::Slow && other.is_disk_suspect;
    !would_hand_back && !may_be_as_slow && !other.is_space_low
}

/// Decides whether this node should lead, `elapsed` after its election.
pub fn plan_handover(context: &Context, session: &Session, elapsed: Duration) -> Plan {
    let own = context.get_health(session);
    let is_available = own.readiness != Readiness::Unavailable;
    let successor = choose_successor(session);
    let disk_fault = context.volatile.lock().disk.fault;
    if let (Some(fault), Some((id, _))) = (disk_fault, successor)
        && (session.get_report(id)).is_some_and(|report| is_healthier(report.health, own, fault))
    {
        return Plan::HandOver(id, Some(fault));
    }
    match successor {
        Some((id, _)) if !is_available && elapsed >= VERIFICATION_GRACE_PERIOD => {
            return Plan::HandOver(id, None);
        }
        Some((id, true)) if is_available && !own.holds_shared_graph => {
            return Plan::HandOver(id, None);
        }
        // Raft elects by the log alone, but writes resume only once the leader has applied it.
        Some((id, true)) if own.readiness == Readiness::Lagging && elapsed < NEW_LEADER_PERIOD => {
            return Plan::HandOver(id, None);
        }
        _ if !is_available || own.holds_shared_graph => return Plan::Lead,
        _ => {}
    }
    let may_become_successor = |(_, health): (SessionId, Option<VoterHealth>)| match health {
        None => elapsed < scale_timeout(REPORT_TIMEOUT),
        Some(health) => {
            health.holds_shared_graph
                && health.readiness == Readiness::Lagging
                && elapsed < CATCH_UP_TIMEOUT
        }
    };
    match list_followers(session)
        .into_iter()
        .any(may_become_successor)
    {
        true => Plan::Wait,
        false => Plan::Lead,
    }
}

/// Gives the leadership to the voter with the longest log, which may hold the entries that a
/// follower lacks. If that is this one, a new term makes Raft search each follower's log again.
pub async fn replace_stalled_leader(context: &Context, session: &Session) {
    let candidates = list_followers(session).into_iter().filter_map(|(id, _)| {
        let report = session
            .get_report(id)
            .filter(|report| !report.needs_snapshot)?;
        Some((report.health.first_index, id))
    });
    let own_index = context.log.get_bounds().first_index;
    let successor = candidates.min().filter(|(index, _)| *index < own_index);
    // openraft ignores `elect` on a leader. A leader campaigns only once a transfer has timed out,
    // as one to itself does.
    let successor_id = successor.map_or(session.id, |(_, id)| id);
    // An error means that Raft has stopped, which the supervisor handles.
    drop(session.raft.trigger().transfer_leader(successor_id).await);
}

/// Waits briefly while `target`, or every follower, is reachable but not caught up. A voter that
/// has just joined or is busy would otherwise turn a planned handover into an election.
async fn wait_for_successor(session: &Session, target: Option<&NodeAddress>) {
    let is_catching_up = || {
        let membership = session.get_membership();
        let candidates = list_followers(session)
            .into_iter()
            .filter(|(id, _)| target.is_none() || membership.get_node(id) == target);
        let readiness = candidates.filter_map(|(_, health)| Some(health?.readiness));
        readiness
            .max()
            .is_some_and(|best| best < Readiness::CaughtUp)
    };
    let deadline = Instant::now() + scale_timeout(SUCCESSOR_TIMEOUT);
    while is_catching_up() && Instant::now() < deadline {
        session.wait_for_change().await;
    }
}

/// Hands leadership to `target`, or to the fittest follower. Returns the new leader.
pub async fn transfer_leadership(
    context: &Context,
    target: Option<NodeAddress>,
) -> Result<NodeAddress, OperatorError> {
    let session = context.get_leading_session()?;
    wait_for_successor(&session, target.as_ref()).await;
    if !session.is_leading() {
        return Err(OperatorError::NotLeader);
    }
    let refuse = |reason: String| Err(OperatorError::Refused(reason));
    let (id, holds_shared_graph) = match target {
        None => match choose_successor(&session) {
            Some(successor) => successor,
            None => return refuse("no other voter is caught up".to_owned()),
        },
        Some(address) if address == context.config.address => {
            return refuse(format!("{address} is the primary already"));
        }
        Some(address) => {
            let membership = session.get_membership();
            let mut followers = list_followers(&session).into_iter();
            match followers.find(|(id, _)| membership.get_node(id) == Some(&address)) {
                Some((id, Some(health))) if health.readiness == Readiness::CaughtUp => {
                    (id, health.holds_shared_graph)
                }
                Some(_) => return refuse(format!("the voter {address} is not caught up")),
                None => return refuse(format!("{address} is not a voter")),
            }
        }
    };
    let own = context.get_health(&session);
    if !holds_shared_graph && own.holds_shared_graph && own.readiness != Readiness::Unavailable {
        return refuse(
            "the successor has rebuilt its graph and would hand leadership back".to_owned(),
        );
    }
    hand_over(context, &session, id, None).await
}

pub async fn hand_over(
    context: &Context,
    session: &Session,
    id: SessionId,
    disk_fault: Option<DiskFault>,
) -> Result<NodeAddress, OperatorError> {
    let mut drain_timeout = HANDOVER_TIMEOUT;
    if let Some(fault) = disk_fault {
        tracing::warn!(
            ?fault,
            "this voter's disk holds writes back; handing leadership over"
        );
        context.volatile.lock().disk.record_handover(fault);
        drain_timeout = FAULTY_DISK_DRAIN_TIMEOUT;
    }
    let end_leadership = || {
        session.leadership.send_replace(None);
        context.publish_status();
    };
    // A proposal that is stuck on this node's disk must not prevent the handover.
    let _guard = match timeout(scale_timeout(drain_timeout), session.proposal_lock.write()).await {
        Ok(guard) => guard,
        Err(_) => {
            end_leadership();
            session.proposal_lock.write().await
        }
    };
    end_leadership();
    let transfer = async {
        let last_index = context.log.get_bounds().last_index;
        let mut reports = session.reports.subscribe();
        while session
            .get_report(id)
            .is_none_or(|report| report.synced_index < last_index)
        {
            reports
                .changed()
                .await
                .map_err(|_| OperatorError::NotLeader)?;
        }
        session
            .raft
            .trigger()
            .transfer_leader(id)
            .await
            .map_err(|_| OperatorError::NotLeader)?;
        loop {
            match session.get_leader_address() {
                Some(address) if address != context.config.address => return Ok(address),
                _ => session.wait_for_change().await,
            }
        }
    };
    let result = timeout(scale_timeout(HANDOVER_TIMEOUT), transfer).await;
    context.publish_status();
    result.map_err(|_| {
        OperatorError::Timeout("the failover".into(), scale_timeout(HANDOVER_TIMEOUT))
    })?
}
