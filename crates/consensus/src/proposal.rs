//! Commits records, and decides when a write may be acknowledged.
//!
//! Invariant: a write is acknowledged only once it is committed, fsynced here, and fsynced on
//! enough caught-up voters to make a majority of the configured ones. Raft's own commit does not
//! depend on anyone being caught up, because after a restart of all voters none can verify its
//! state before that commit.

use crate::context::Context;
use crate::entry::{LeaderId, Record};
use crate::error::ProposeError;
use crate::leadership::confirm_commit_index;
use crate::membership::is_write_quorum;
use crate::message::Readiness;
use crate::raft_clock::scale_timeout;
use crate::raft_network::Report;
use crate::session::{Leadership, Session, TICK_INTERVAL, get_contact_timeout};
use bytes::Bytes;
use futures_util::FutureExt;
use openraft::errors::ClientWriteError;
use openraft::impls::ProgressResponder;
use std::future::ready;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::MutexGuard;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep, timeout};
use vecgraft_model::LogIndex;

/// Early in a leadership or after a membership change, a write waits for voters to report a verified
/// state instead of failing.
const WRITE_QUORUM_GRACE_PERIOD: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// A commit that takes longer is logged, with the time of each condition that it waited for.
const SLOW_COMMIT_THRESHOLD: Duration = Duration::from_millis(200);

/// Who waits for the outcome of a proposal.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Origin {
    Client,
    /// No client is told of the commit. It needs no caught-up voter, and `requires_durable` does
    /// not apply.
    Maintenance,
}

/// True if this node and the followers whose reports satisfy `is_counted` make a write quorum.
fn has_write_quorum(session: &Session, is_counted: impl Fn(Report) -> bool) -> bool {
    is_write_quorum(session.get_membership().membership(), |id| {
        id == session.id || session.get_report(id).is_some_and(&is_counted)
    })
}

fn has_available_quorum(session: &Session) -> bool {
    has_write_quorum(session, |report| {
        report.health.readiness != Readiness::Unavailable
    })
}

pub fn check_write_quorum(context: &Context) -> Result<(), ProposeError> {
    let session = context.get_session().ok_or(ProposeError::NotLeader)?;
    let Some(leadership) = *session.leadership.borrow() else {
        let has_lost_quorum = session.raft.is_leader() && !session.is_leading();
        return Err(if has_lost_quorum {
            ProposeError::NoQuorum
        } else {
            ProposeError::NotLeader
        });
    };
    if !context.forks.lock().siblings.is_empty() {
        return Err(ProposeError::NotLeader);
    }
    if context.config.requires_durable && session.get_membership().nodes().count() == 1 {
        return Err(ProposeError::NoQuorum);
    }
    let changed_at = *session.membership_changed_at.lock();
    let grace_start = leadership
        .started_at
        .max(changed_at.unwrap_or(leadership.started_at));
    if has_available_quorum(&session)
        || grace_start.elapsed() < scale_timeout(WRITE_QUORUM_GRACE_PERIOD)
    {
        return Ok(());
    }
    Err(ProposeError::NoQuorum)
}

/// The right to append the next record. Dropping it before `confirm_append` refuses the proposals that
/// wait for it, because they were planned on this one's record.
struct AppendPermit<'a> {
    session: &'a Session,
    guard: Option<MutexGuard<'a, ()>>,
}

impl<'a> AppendPermit<'a> {
    /// Joins the queue in its first poll, also without a task budget.
    async fn acquire(session: &'a Session) -> Result<Self, ProposeError> {
        let refusal_count = session.refusal_count.load(Ordering::Relaxed);
        let guard = Some(unconstrained(session.append_lock.lock()).await);
        match session.refusal_count.load(Ordering::Relaxed) == refusal_count {
            true => Ok(Self { session, guard }),
            false if session.leadership.borrow().is_some() => Err(ProposeError::NoQuorum),
            false => Err(ProposeError::NotLeader),
        }
    }

    fn confirm_append(mut self) {
        self.guard = None;
    }
}

impl Drop for AppendPermit<'_> {
    fn drop(&mut self) {
        if self.guard.is_some() {
            self.session.refusal_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

pub async fn propose(
    context: &Context,
    leadership_id: u64,
    record: Bytes,
    origin: Origin,
) -> Result<LogIndex, ProposeError> {
    let session = context.get_session().ok_or(ProposeError::NotLeader)?;
    let permit = AppendPermit::acquire(&session).await?;
    if origin == Origin::Client {
        check_write_quorum(context)?;
        while !has_available_quorum(&session) {
            sleep(RETRY_INTERVAL).await;
            check_write_quorum(context)?;
            // A later session may have the quorum, which this one then never gets.
            let current = context.get_session();
            if !current.is_some_and(|current| std::sync::Arc::ptr_eq(&current, &session)) {
                return Err(ProposeError::NotLeader);
            }
        }
    }
    let _guard = session.proposal_lock.read().await;
    let mut leaderships = session.leadership.subscribe();
    let is_current = |leadership: &Option<Leadership>| {
        leadership.is_some_and(|leadership| leadership.id == leadership_id)
    };
    let leadership = Some(*leaderships.borrow())
        .filter(is_current)
        .flatten()
        .ok_or(ProposeError::NotLeader)?;
    let wait_for_unavailable_quorum = async {
        sleep(get_contact_timeout()).await;
        while origin == Origin::Maintenance || has_available_quorum(&session) {
            sleep(TICK_INTERVAL).await;
        }
    };
    let is_pending = AtomicBool::new(true);
    let result = tokio::select! {
        biased;
        result = commit_record(context, permit, leadership.leader_id, record, origin, &is_pending) => result,
        _ = leaderships.wait_for(|leadership| !is_current(leadership)) => Err(ProposeError::Unknown),
        () = wait_for_unavailable_quorum => Err(ProposeError::Unknown),
    };
    if !is_pending.into_inner() {
        return Err(ProposeError::NoQuorum);
    }
    match result {
        Err(ProposeError::Unknown) => context.end_leadership(&session, leadership_id),
        Ok(_) if leadership.role.starts_history() => {
            context.set_force_pending(false);
            let update = context.update_durable_state(|state| state.pending_cluster_id = None);
            // If this write fails, the next leadership is reported in the same way, which is safe.
            if context.get_durable_state().pending_cluster_id.is_some() {
                drop(update.await);
            }
        }
        _ => {}
    }
    result
}

/// `is_pending` is false while the record is certainly not appended.
async fn commit_record(
    context: &Context,
    permit: AppendPermit<'_>,
    leader_id: LeaderId,
    record: Bytes,
    origin: Origin,
    is_pending: &AtomicBool,
) -> Result<LogIndex, ProposeError> {
    let (session, started_at) = (permit.session, Instant::now());
    let outcome = loop {
        let (responder, mut outcome) = ProgressResponder::complete_only();
        let write = session
            .raft
            .write(Record(record.clone()))
            .with_leader(leader_id);
        write
            .responder(responder)
            .await
            .map_err(|_| ProposeError::Unknown)?;
        // Raft handles its messages in order, and refuses a write while it handles it.
        (session.raft.with_raft_state(|_| ()).await).map_err(|_| ProposeError::Unknown)?;
        match unconstrained(&mut outcome).now_or_never() {
            // openraft returns this error only for an entry that it has not appended.
            Some(Ok(Err(ClientWriteError::ForwardToLeader(_)))) => {}
            Some(result) => break ready(result).left_future(),
            None => break outcome.right_future(),
        }
        // Raft's lease is shorter than a leadership's, and also lapses when a voter is added.
        if !session.raft.is_leader() || session.get_leader_id() != leader_id {
            return Err(ProposeError::NotLeader);
        }
        if !session.is_leading() {
            return Err(ProposeError::NoQuorum);
        }
        is_pending.store(false, Ordering::Relaxed);
        sleep(RETRY_INTERVAL).await;
        is_pending.store(true, Ordering::Relaxed);
    };
    permit.confirm_append();
    let Ok(Ok(response)) = outcome.await else {
        return Err(ProposeError::Unknown);
    };
    let index = response.log_id.index;
    assert_eq!(
        response.log_id.leader_id, leader_id,
        "entry {index} must belong to the leadership that has planned its record"
    );
    let committed_at = Instant::now();
    context
        .log
        .wait_for_sync(index)
        .await
        .map_err(|_| ProposeError::Unknown)?;
    let synced_at = Instant::now();
    if origin == Origin::Client {
        wait_for_caught_up_quorum(session, index).await;
        // The last other voter may have been removed since the write was admitted.
        let membership = session.get_membership();
        let is_alone_since = membership
            .log_id()
            .is_some_and(|log_id| log_id.index < index);
        if context.config.requires_durable && membership.nodes().count() == 1 && is_alone_since {
            return Err(ProposeError::Unknown);
        }
    }
    if started_at.elapsed() > SLOW_COMMIT_THRESHOLD {
        tracing::warn!(
            index,
            majority_fsync_ms = (committed_at - started_at).as_millis(),
            own_fsync_ms = (synced_at - committed_at).as_millis(),
            follower_apply_ms = synced_at.elapsed().as_millis(),
            "a commit was slow"
        );
    }
    Ok(index)
}

async fn wait_for_caught_up_quorum(session: &Session, index: LogIndex) {
    let holds_entry = |report: Report| report.is_caught_up_holder(index);
    let mut reports = session.reports.subscribe();
    while !has_write_quorum(session, holds_entry) {
        reports
            .changed()
            .await
            .expect("the session holds the sender");
    }
}

/// Gives a write that changes nothing the guarantees of a proposal under `leadership_id`.
pub async fn confirm_unchanged(context: &Context, leadership_id: u64) -> Result<(), ProposeError> {
    check_write_quorum(context)?;
    let session = context.get_session().ok_or(ProposeError::NotLeader)?;
    let leadership = session
        .leadership
        .borrow()
        .filter(|leadership| leadership.id == leadership_id);
    let leadership = leadership.ok_or(ProposeError::NotLeader)?;
    let index = confirm_commit_index(context).await?;
    // After a re-election, the index could cover another leader's writes that the plan missed.
    let header = context.log.read_header(index).await;
    if !header.is_ok_and(|header| header.log_id.leader_id == leadership.leader_id) {
        return Err(ProposeError::NotLeader);
    }
    // The write may repeat one that was committed but never held by a caught-up majority.
    let wait_for_durability = async {
        wait_for_caught_up_quorum(&session, index).await;
        context.log.wait_for_sync(index).await
    };
    match timeout(
        scale_timeout(WRITE_QUORUM_GRACE_PERIOD),
        wait_for_durability,
    )
    .await
    {
        Ok(Ok(())) => Ok(()),
        _ => Err(ProposeError::NoQuorum),
    }
}
