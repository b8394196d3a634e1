//! Checks a history against the five promises.
//!
//! Invariant: a violation is reported only if no choice of outcomes for the unknown writes
//! explains the history, apart from recall, which is estimated from a sample.

mod answers;
mod deadlines;
mod documents;
mod hit_counts;
mod key_model;
#[cfg(test)]
mod marketplace_tests;
mod positions;
#[cfg(test)]
mod probe_tests;
mod probes;
pub mod recall;
mod register;
mod replay;
#[cfg(test)]
mod test_scenario;
#[cfg(test)]
mod tests;

use crate::dataset::Dataset;
use crate::history::probes::Probe;
use crate::history::timeline::PositionTimeline;
use crate::history::{Event, EventKind, History, Outcome};
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use recall::{ClassRecall, NodeRecall};
use serde::Serialize;
use std::collections::BTreeMap;

/// Messages kept for each promise.
const MAX_MESSAGE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Promise {
    /// Acknowledged writes survive in their order, and refused writes never take effect.
    P1,
    /// A node answers only from the state of one position, which it has caught up to.
    P2,
    /// Every hit exists at the reported position, with the returned fields and score.
    P3,
    /// The position of a node, and of a connection, never decreases.
    P4,
    /// Recall is at least 0.95 and within 0.01 of the primary's, and idle nodes answer identically.
    P5,
}

#[derive(Clone, Copy)]
pub struct CheckOptions {
    /// Searches of each node, unfiltered and filtered, that are compared with exact search.
    pub recall_sample_count: usize,
    /// False if the searches chose their own effort, for which no recall is promised.
    pub enforces_recall: bool,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            recall_sample_count: 2000,
            enforces_recall: true,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct PromiseViolations {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct ProbeCounts {
    pub acknowledged_write_count: u64,
    pub refused_write_count: u64,
    pub read_count: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub acknowledged_write_count: u64,
    pub refused_write_count: u64,
    pub unknown_write_count: u64,
    pub search_count: u64,
    pub failed_search_count: u64,
    pub read_count: u64,
    /// Reads that nodes reported to have passed to other nodes.
    pub forwarded_count: u64,
    /// Requests that a router answered without an error.
    pub routed_count: u64,
    pub audited_key_count: u64,
    /// Pairs of digests from different nodes at the same position.
    pub digest_comparison_count: u64,
    /// Pairs of answers to one request from different idle nodes.
    pub answer_comparison_count: u64,
    pub alias_probes: ProbeCounts,
    pub added_field_probes: ProbeCounts,
    pub transaction_probes: ProbeCounts,
    pub expiry_probes: ProbeCounts,
    /// Reads of expiry probes at positions where the keys had to be absent.
    pub overdue_read_count: u64,
    /// By node index.
    pub recalls: Vec<NodeRecall>,
    /// Of all nodes together, in the marketplace workload.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub class_recalls: Vec<ClassRecall>,
    pub violations: BTreeMap<Promise, PromiseViolations>,
}

impl Report {
    /// Returns an error that lists the violations, if there are any.
    pub fn ensure_no_violation(&self) -> Result<()> {
        let mut lines = Vec::new();
        for (promise, violations) in &self.violations {
            lines.push(format!(
                "{promise:?} was violated {} times:",
                violations.count
            ));
            lines.extend(
                violations
                    .examples
                    .iter()
                    .map(|example| format!("  {example}")),
            );
        }
        if !lines.is_empty() {
            bail!("{}", lines.join("\n"));
        }
        Ok(())
    }

    /// Fails if a kind of request never succeeded, because its checks then pass trivially.
    pub fn ensure_coverage(&self) -> Result<()> {
        for (name, count) in [
            ("acknowledged_write_count", self.acknowledged_write_count),
            ("search_count", self.search_count),
            ("read_count", self.read_count),
            ("audited_key_count", self.audited_key_count),
        ] {
            ensure!(count > 0, "{name} is 0, so the history proves too little");
        }
        for counts in [
            &self.alias_probes,
            &self.transaction_probes,
            &self.expiry_probes,
        ] {
            ensure!(
                counts.read_count > 0 || counts.acknowledged_write_count == 0,
                "a probe has {counts:?}, so the history proves too little"
            );
        }
        Ok(())
    }

    fn get_probe_counts(&mut self, probe: Probe) -> &mut ProbeCounts {
        match probe {
            Probe::Alias => &mut self.alias_probes,
            Probe::AddedField => &mut self.added_field_probes,
            Probe::Transaction { .. } => &mut self.transaction_probes,
            Probe::Expiry { .. } => &mut self.expiry_probes,
        }
    }

    fn count_event(&mut self, event: &Event) {
        match &event.kind {
            EventKind::Write { outcome, .. } => match outcome {
                Outcome::Acknowledged { .. } => self.acknowledged_write_count += 1,
                Outcome::Refused => self.refused_write_count += 1,
                Outcome::Unknown => self.unknown_write_count += 1,
            },
            EventKind::ProbeWrite(write) => {
                let counts = self.get_probe_counts(write.probe);
                counts.acknowledged_write_count += u64::from(event.get_position().is_some());
                counts.refused_write_count += u64::from(write.outcome == Outcome::Refused);
            }
            EventKind::ProbeRead(read) => self.get_probe_counts(read.probe).read_count += 1,
            EventKind::Search(_) => self.search_count += 1,
            EventKind::SearchFailure(_) => self.failed_search_count += 1,
            EventKind::Read { .. } => self.read_count += 1,
            EventKind::Usage(usage) => self.forwarded_count += usage.forwarded_count,
            EventKind::Audit { documents, .. } => self.audited_key_count += documents.len() as u64,
            _ => {}
        }
    }
}

/// The input of every check, and the violations found so far.
struct Checker<'a> {
    history: &'a History,
    dataset: Dataset,
    violations: Mutex<BTreeMap<Promise, PromiseViolations>>,
}

impl Checker<'_> {
    fn report_violation(&self, promise: Promise, create_message: impl FnOnce() -> String) {
        let mut violations = self.violations.lock();
        let entry = violations.entry(promise).or_default();
        entry.count += 1;
        if entry.examples.len() < MAX_MESSAGE_COUNT {
            entry.examples.push(create_message());
        }
    }

    fn describe_event(&self, event: &Event) -> String {
        let name = match &event.kind {
            EventKind::Write { effects, outcome } => format!("write {effects:?} ({outcome:?})"),
            EventKind::Search(search) => {
                format!("search {} of query {}", search.filter, search.query_index)
            }
            EventKind::Read { .. } => "read".into(),
            EventKind::Audit { .. } => "audit".into(),
            EventKind::Digest { .. } => "digest".into(),
            EventKind::ProbeWrite(write) => format!("write of {:?}", write.probe),
            EventKind::ProbeRead(read) => format!("read of {:?}", read.probe),
            EventKind::IdleAnswer(answer) => {
                format!("search {} of query {}", answer.request, answer.query_index)
            }
            _ => "reply".into(),
        };
        let position = event
            .get_position()
            .map(|position| format!(" at position {position}"));
        format!(
            "{name}{} on {} [{:.3} s to {:.3} s]",
            position.unwrap_or_default(),
            self.history.addresses[event.node],
            event.sent_us as f64 / 1e6,
            event.received_us as f64 / 1e6
        )
    }
}

pub fn check_history(history: &History, options: CheckOptions) -> Result<Report> {
    let checker = Checker {
        history,
        dataset: Dataset::open(history.spec.clone())?,
        violations: Mutex::default(),
    };
    let mut report = Report::default();
    for event in &history.events {
        report.count_event(event);
        let is_routed = event.node >= history.node_count && event.get_position().is_some();
        report.routed_count += u64::from(is_routed);
    }
    let known_positions = PositionTimeline::new(&history.events, Event::get_position);
    let deadlines = deadlines::Deadlines::new(&history.events);
    // Several checks have long serial phases, which the others fill.
    rayon::in_place_scope(|scope| {
        scope.spawn(|_| answers::check_answers(&checker));
        scope.spawn(|_| positions::check_write_order(&checker, &known_positions));
        scope.spawn(|_| positions::check_node_positions(&checker));
        scope.spawn(|_| positions::check_connection_positions(&checker));
        scope.spawn(|_| report.digest_comparison_count = positions::check_digests(&checker));
        scope.spawn(|_| {
            report.overdue_read_count =
                probes::check_probes(&checker, &known_positions, &deadlines);
            report.answer_comparison_count = probes::check_idle_answers(&checker);
        });
        let versions = documents::check_documents(&checker, &known_positions, &deadlines);
        hit_counts::check_hit_counts(&checker, &versions);
        (report.recalls, report.class_recalls) = recall::check_recall(&checker, &versions, options);
    });
    report.violations = checker.violations.into_inner();
    Ok(report)
}
