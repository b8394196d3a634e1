//! The root of the tree: issues beacons, and passes feedback to the registry.

use super::messages::{Beacon, Feedback, Member};
use super::registry::Registry;
use super::reporter::create_report;
use super::{TimedBeacon, copy_history};
use crate::context::Context;
use std::time::{Duration, Instant};
use tokio::time::{MissedTickBehavior, timeout};
use vecgraft_lifecycle::POLL_INTERVAL;
use vecgraft_model::LogIndex;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

/// The latest attempt to confirm the commit index.
pub(super) struct Confirmation {
    start_time: Instant,
    index: Option<LogIndex>,
}

/// Runs on the leader until the future is dropped.
pub(super) async fn maintain_registry(context: &Context) {
    let (topology, address) = (&context.topology, &context.config.address);
    let mut ticks = tokio::time::interval(POLL_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let (voters, now) = (context.list_voters(), Instant::now());
        let own_member = Member {
            report: create_report(context, address),
            ..Member::default()
        };
        {
            let (mut registry, mut directory) =
                (topology.registry.lock(), topology.directory.lock());
            let registry = registry
                .get_or_insert_with(|| Registry::inherit_directory(address, &mut directory, now));
            (directory.voters, directory.beacon_time) = (voters, now);
            directory.insert_member(own_member, now);
            registry.remove_expired_nodes(&mut directory, now);
            registry.assign_parents(&mut directory, now);
        }
        let undelivered_feedback = topology.outbox.lock().take_feedback(now);
        deliver_feedback(context, undelivered_feedback);
        // Wakes each link, which issues a beacon of its own.
        topology.relayed_beacon.send_replace(None);
    }
}

/// Returns `None` unless this node is a primary with a loaded store.
pub(super) fn issue_beacon(context: &Context) -> Option<TimedBeacon> {
    let time = Instant::now();
    let is_primary = context.is_leader() && !context.is_forced_history_pending();
    // Read before the history, which is complete if this is true.
    let is_serving = context.local.get_serving_store().is_some();
    let (lineage, position) = is_primary.then(|| copy_history(context))??;
    let beacon = Beacon {
        id: rand::random(),
        address: context.config.address.clone(),
        position,
        commit_index: context.log.get_bounds().commit_index,
        is_serving,
        voters: context.list_voters(),
    };
    Some(TimedBeacon {
        beacon,
        lineage,
        time,
    })
}

/// Returns a commit index that a quorum confirms after this call. Concurrent calls share a round.
pub(super) async fn confirm_commit_index(context: &Context) -> Option<LogIndex> {
    let call_time = Instant::now();
    let mut latest = context.topology.confirmation.lock().await;
    if latest.as_ref().is_none_or(|l| l.start_time <= call_time) {
        let start_time = Instant::now();
        let confirmation = context.get_consensus().confirm_commit_index();
        let result = timeout(CONFIRMATION_TIMEOUT, confirmation).await;
        let index = result.ok().and_then(Result::ok);
        *latest = Some(Confirmation { start_time, index });
    }
    latest.as_ref()?.index
}

/// Gives `feedback` to the registry, or queues it for this node's parent. Returns true if a parent
/// was assigned.
pub(super) fn deliver_feedback(context: &Context, feedback: Feedback) -> bool {
    let (topology, now) = (&context.topology, Instant::now());
    let mut registry_guard = topology.registry.lock();
    let Some(registry) = &mut *registry_guard else {
        if !feedback.reports.is_empty() || !feedback.closed_links.is_empty() {
            topology.feedback_signal.notify_one();
        }
        topology.outbox.lock().add_feedback(feedback, now);
        return false;
    };
    let mut directory = topology.directory.lock();
    let mut needs_parent = false;
    for report in feedback.reports {
        needs_parent |= registry.add_report(&mut directory, report, now);
    }
    for link in &feedback.closed_links {
        registry.record_closed_link(&directory, link, now);
    }
    if needs_parent {
        registry.assign_parents(&mut directory, now);
    }
    drop((directory, registry_guard));
    if let Some(store) = context.local.get_serving_store() {
        store.add_query_samples(feedback.query_samples);
    }
    needs_parent
}
