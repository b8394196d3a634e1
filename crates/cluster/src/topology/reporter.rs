//! Sends this node's reports, and those of its subtree, up its link.
//!
//! A change that affects routing is reported at once. Counters are refreshed at an interval that
//! grows with the cluster, so that the bytes on a link do not.

use super::messages::{ClosedLink, Feedback, ParentFailure, Report, ReportId};
use crate::context::Context;
use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use vecgraft_lifecycle::{MAX_LAG, POLL_INTERVAL};
use vecgraft_model::{NodeAddress, NodeStatus};
use vecgraft_store::QuerySample;
use vecgraft_transport::PeerWriter;

/// The read replicas together refresh 200 reports a second, which is about 30 KB.
const REPORT_INTERVAL_PER_NODE: Duration = Duration::from_millis(5);
/// Bounds the rate of messages on a link.
const MIN_FEEDBACK_INTERVAL: Duration = Duration::from_millis(10);
/// The primary gets the query samples of about this many nodes, drawn evenly from all.
const SAMPLED_NODE_COUNT: u32 = 8;
/// Bounds the outbox while there is no link. It fills one table's calibration window.
const MAX_QUERY_SAMPLE_COUNT: usize = 1024;

pub(super) fn compute_report_interval(node_count: u32) -> Duration {
    POLL_INTERVAL.max(REPORT_INTERVAL_PER_NODE * node_count)
}

/// Feedback that waits to be sent. It holds one report and one closed link for each node.
#[derive(Default)]
pub(super) struct Outbox {
    /// Each with the time of its receipt.
    reports: BTreeMap<NodeAddress, (Report, Instant)>,
    closed_links: BTreeMap<NodeAddress, ClosedLink>,
    query_samples: Vec<QuerySample>,
}

impl Outbox {
    pub fn add_feedback(&mut self, feedback: Feedback, now: Instant) {
        for report in feedback.reports {
            let address = report.status.address.clone();
            self.reports.insert(address, (report, now));
        }
        for link in feedback.closed_links {
            self.closed_links.insert(link.child.clone(), link);
        }
        self.query_samples.extend(feedback.query_samples);
        self.query_samples.truncate(MAX_QUERY_SAMPLE_COUNT);
    }

    pub fn take_feedback(&mut self, now: Instant) -> Feedback {
        let add_age = |(mut report, receive_time): (Report, Instant)| {
            report.status.age_ms += now.duration_since(receive_time).as_millis() as u64;
            report
        };
        Feedback {
            clock_us: 0,
            own_report: None,
            reports: take(&mut self.reports).into_values().map(add_age).collect(),
            closed_links: take(&mut self.closed_links).into_values().collect(),
            query_samples: take(&mut self.query_samples),
        }
    }
}

/// The part of a node's report that outlasts a link.
pub(super) struct ReportState {
    pub parent_failure: Option<ParentFailure>,
    last_id: ReportId,
}

impl Default for ReportState {
    fn default() -> Self {
        Self {
            parent_failure: None,
            last_id: ReportId {
                process_id: rand::random(),
                sequence_number: 0,
            },
        }
    }
}

/// Runs until the link to `linked_address`, which was requested at `request_time`, fails.
pub(super) async fn send_feedback(
    context: Arc<Context>,
    mut writer: PeerWriter,
    linked_address: NodeAddress,
    request_time: Instant,
) {
    let topology = &context.topology;
    let mut previous: Option<(Report, Instant)> = None;
    loop {
        let now = Instant::now();
        let node_count = topology.directory.lock().count_members();
        let report = create_report(&context, &linked_address);
        let interval = match report.status.is_voter() {
            true => POLL_INTERVAL,
            false => compute_report_interval(node_count),
        };
        let mut feedback = topology.outbox.lock().take_feedback(now);
        if previous.as_ref().is_none_or(|(previous, send_time)| {
            now >= *send_time + interval || has_urgent_change(previous, &report)
        }) {
            feedback.own_report = Some(report.clone());
            previous = Some((report, now));
        }
        if let Some(store) = context.local.get_serving_store() {
            let samples = store.take_query_samples().into_iter();
            let is_drawn = |_: &_| rand::random_range(0..node_count.max(1)) < SAMPLED_NODE_COUNT;
            feedback.query_samples.extend(samples.filter(is_drawn));
        }
        feedback.clock_us = request_time.elapsed().as_micros() as i64;
        if writer.send(&feedback).await.is_err() {
            return;
        }
        sleep(MIN_FEEDBACK_INTERVAL).await;
        let is_due = topology.feedback_signal.notified();
        let _ = timeout(POLL_INTERVAL - MIN_FEEDBACK_INTERVAL, is_due).await;
    }
}

pub(super) fn create_report(context: &Context, linked_address: &str) -> Report {
    let (topology, bounds) = (&context.topology, context.log.get_bounds());
    let status = context.get_status();
    let is_log_current = topology.get_lag(bounds.commit_index) <= MAX_LAG;
    let mut state = topology.report_state.lock();
    state.last_id.sequence_number += 1;
    Report {
        status,
        id: state.last_id,
        linked_address: linked_address.to_owned(),
        has_log: bounds.last_index > 0,
        is_log_current,
        parent_failure: state.parent_failure.clone(),
    }
}

fn has_urgent_change(previous: &Report, current: &Report) -> bool {
    let get_flags = |Report { status, .. }: &Report| {
        [
            status.is_ready,
            status.is_recovering,
            status.has_all_vectors(),
            status.holds_shared_graph,
            status.exceeds_memory_limit,
        ]
    };
    let get_addresses =
        |status: &NodeStatus| [&status.primary_address, &status.upstream_address].map(Clone::clone);
    get_flags(previous) != get_flags(current)
        || get_addresses(&previous.status) != get_addresses(&current.status)
        || previous.status.role != current.status.role
        || previous.status.state != current.status.state
        || previous.has_log != current.has_log
        || previous.is_log_current != current.is_log_current
        || previous.parent_failure != current.parent_failure
}
