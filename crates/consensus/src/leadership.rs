//! The period in which this node reports `Role::Leader`.
//!
//! Invariant: a leadership begins only once every earlier entry of the log is committed.

use crate::admission::finish_membership_change;
use crate::context::Context;
use crate::error::ProposeError;
use crate::fork::record_siblings;
use crate::handover::{Plan, hand_over, plan_handover, replace_stalled_leader};
use crate::pending_force::resume_commits;
use crate::session::{Leadership, Session, get_contact_timeout};
use crate::status::Role;
use openraft::ReadPolicy;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, timeout};
use vecgraft_model::LogIndex;

const HANDOVER_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// While this node is Raft's leader: hands over to a better voter, or begins a leadership.
pub async fn run_leadership(context: Arc<Context>, session: Arc<Session>) {
    let mut handover_retry_at = Instant::now();
    loop {
        while !session.raft.is_leader() {
            session.wait_for_change().await;
        }
        // The commit makes a new leader's followers report, and waits for them without a tick.
        let elected_at = Instant::now();
        let mut is_leading = session.commit_barrier().await.is_ok();
        while is_leading {
            let may_hand_over = Instant::now() >= handover_retry_at;
            match plan_handover(&context, &session, elected_at.elapsed()) {
                Plan::HandOver(id, disk_fault) if may_hand_over => {
                    if let Err(error) = hand_over(&context, &session, id, disk_fault).await {
                        tracing::warn!(%error, "cannot hand leadership to a fitter voter");
                        handover_retry_at = Instant::now() + HANDOVER_RETRY_INTERVAL;
                    }
                }
                Plan::Wait => {}
                Plan::HandOver(..) | Plan::Lead => drop(begin_leadership(&context, &session).await),
            }
            if let Ok(_guard) = session.membership_lock.try_lock() {
                drop(timeout(get_contact_timeout(), finish_membership_change(&session)).await);
            }
            session.wait_for_change().await;
            is_leading = session.is_leading();
        }
        if session.is_stalled() && Instant::now() >= handover_retry_at {
            replace_stalled_leader(&context, &session).await;
            handover_retry_at = Instant::now() + HANDOVER_RETRY_INTERVAL;
        }
        session.wait_for_change().await;
    }
}

async fn begin_leadership(context: &Context, session: &Session) -> Result<(), ProposeError> {
    if session.leadership.borrow().is_some() || context.volatile.lock().is_stopping {
        return Ok(());
    }
    let _guard = session.proposal_lock.write().await;
    let (leader_id, first_index) = session.commit_barrier().await?;
    (resume_commits(context, first_index).await).map_err(|_| ProposeError::NotLeader)?;
    debug_assert!(
        context.log.get_bounds().commit_index >= first_index || context.log.get_failure().is_some(),
        "a leadership must begin after the commit of first_index {first_index}"
    );
    let header = context.log.read_header(first_index).await;
    let history = header.map_err(|_| ProposeError::NotLeader)?.history;
    // If this write fails, `monitor_commits` repeats it, and a full disk must not prevent reads.
    drop(context.store_known_commit().await);
    let own = context.read_peer_state().await;
    record_siblings(context, &own.map_err(|_| ProposeError::NotLeader)?, None);
    let durable = context.get_durable_state();
    let id = context.leadership_count.fetch_add(1, Ordering::Relaxed) + 1;
    session.leadership.send_replace(Some(Leadership {
        id,
        role: Role::Leader {
            leadership_id: id,
            is_forced: context.is_force_pending(),
            new_cluster_id: (durable.pending_cluster_id).filter(|id| *id == history.cluster_id),
            first_index,
        },
        leader_id,
        started_at: Instant::now(),
    }));
    context.publish_status();
    Ok(())
}

/// True if each leader since the last record, including its writer, was this node and ended as the only
/// voter. No failover can then have dropped a later record. False if that record is purged.
pub async fn continues_lone_primary(context: &Context) -> io::Result<bool> {
    let (log, mut later_leader_id) = (&context.log, None);
    let bounds = log.get_bounds();
    for index in (bounds.first_index..=bounds.last_index).rev() {
        let header = log.read_header(index).await?;
        let leader_id = Some(header.log_id.leader_id);
        let addresses = header.membership.nodes().map(|(_, address)| address);
        if leader_id != later_leader_id && addresses.ne([&context.config.address]) {
            return Ok(false);
        }
        if !log.read_entries(index, index, 0).await?[0]
            .record
            .is_empty()
        {
            return Ok(true);
        }
        later_leader_id = leader_id;
    }
    Ok(false)
}

pub async fn confirm_commit_index(context: &Context) -> Result<LogIndex, ProposeError> {
    let session = context
        .get_session()
        .filter(|session| session.raft.is_leader());
    let session = session.ok_or(ProposeError::NotLeader)?;
    match timeout(
        get_contact_timeout(),
        session.raft.ensure_linearizable(ReadPolicy::ReadIndex),
    )
    .await
    {
        Ok(Ok(log_id)) => Ok(log_id.index()),
        _ if session.raft.is_leader() => Err(ProposeError::NoQuorum),
        _ => Err(ProposeError::NotLeader),
    }
}
