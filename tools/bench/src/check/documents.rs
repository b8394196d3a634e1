//! Checks every observation of a key against the model at the position that it reports.
//! Keys are independent, so they are replayed in parallel.

use super::deadlines::Deadlines;
use super::key_model::KeyModel;
use super::{Checker, Promise};
use crate::dataset::truth::{Version, list_versions};
use crate::history::timeline::PositionTimeline;
use crate::history::{ABSENT, Change, Document, Effect, Event, EventKind, Outcome};
use crate::workload::schema::format_key;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::HashMap;

/// One key's part of an event. The field order is the replay order.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct Step {
    key: u32,
    /// 0 for a write with an unknown outcome, so that it is pending from the beginning.
    pub position: u64,
    is_observation: bool,
    pub event_index: u32,
    /// Index of the effect, hit or document in the event.
    pub element_index: u32,
}

/// For each unknown transaction, by event index: a position at which it had been applied.
type AppliedPositions = HashMap<u32, u64>;

/// Returns the versions that were certainly live during their ranges of positions.
pub fn check_documents(
    checker: &Checker,
    known_positions: &PositionTimeline,
    deadlines: &Deadlines,
) -> Vec<Version> {
    let history = checker.history;
    let mut is_written = vec![false; history.initial_documents.len()];
    for event in &history.events {
        if let EventKind::Write { effects, .. } = &event.kind {
            for effect in effects {
                is_written.resize(is_written.len().max(effect.key as usize + 1), false);
                is_written[effect.key as usize] = true;
            }
        }
    }
    let replay = Replay {
        checker,
        known_positions,
        deadlines,
        applied_positions: Mutex::default(),
    };
    // Observations of a key that is never written need no order, and are most of an audit.
    let mut steps: Vec<Step> = (history.events.par_iter().enumerate())
        .flat_map_iter(|(event_index, event)| list_steps(event_index as u32, event))
        .filter(|step| {
            let needs_order = is_written.get(step.key as usize) == Some(&true);
            if !needs_order {
                KeyModel::new(&replay, step.key).check_observation(step);
            }
            needs_order
        })
        .collect();
    steps.par_sort_unstable();
    let steps_by_key = || steps.par_chunk_by(|a, b| a.key == b.key);
    let mut versions: Vec<Version> = steps_by_key()
        .flat_map_iter(|steps| replay.replay_key(steps))
        .collect();
    let applied_positions = replay.applied_positions.lock().clone();
    steps_by_key().for_each(|steps| replay.check_atomicity(steps, &applied_positions));
    let is_unwritten = |version: &Version| !is_written[version.key as usize];
    versions.extend(list_versions(&history.initial_documents).filter(is_unwritten));
    versions
}

fn list_steps(event_index: u32, event: &Event) -> impl Iterator<Item = Step> {
    let keys: Vec<u32> = match &event.kind {
        EventKind::Write { effects, outcome } if *outcome != Outcome::Refused => {
            effects.iter().map(|effect| effect.key).collect()
        }
        EventKind::Search(search) => search.hits.iter().map(|hit| hit.key).collect(),
        EventKind::Read { key, .. } => vec![*key],
        EventKind::Audit {
            first_key,
            documents,
            ..
        } => (*first_key..).take(documents.len()).collect(),
        _ => Vec::new(),
    };
    (0..).zip(keys).map(move |(element_index, key)| Step {
        key,
        position: event.get_position().unwrap_or(0),
        is_observation: !matches!(event.kind, EventKind::Write { .. }),
        event_index,
        element_index,
    })
}

pub struct Replay<'a> {
    pub checker: &'a Checker<'a>,
    known_positions: &'a PositionTimeline,
    pub deadlines: &'a Deadlines,
    pub applied_positions: Mutex<AppliedPositions>,
}

impl Replay<'_> {
    pub fn get_event(&self, step: &Step) -> &Event {
        &self.checker.history.events[step.event_index as usize]
    }

    fn get_effect(&self, step: &Step) -> Option<Effect> {
        match &self.get_event(step).kind {
            EventKind::Write { effects, .. } => Some(effects[step.element_index as usize]),
            _ => None,
        }
    }

    /// Returns the document that an observation returned, unless it returned only a score.
    pub fn get_document(&self, step: &Step) -> Option<Document> {
        let index = step.element_index as usize;
        match &self.get_event(step).kind {
            EventKind::Search(search) => search.contents.get(index).map(|content| content.document),
            EventKind::Read { content, .. } => Some(content.document),
            EventKind::Audit { documents, .. } => Some(documents[index]),
            _ => None,
        }
    }

    /// Returns the highest position at which an unknown write was certainly not applied.
    pub fn get_lower_bound(&self, event: &Event) -> u64 {
        let known = self.known_positions.find_highest_before(event.sent_us);
        known.map_or(0, |(position, _)| position)
    }

    /// Returns the values that `change` writes to the `row`, `price` and `stock` registers.
    pub fn get_values(&self, change: Change) -> [Option<u32>; 3] {
        let dataset = &self.checker.dataset;
        match change {
            Change::Put { row } | Change::PutExpiring { row, .. } if dataset.spec.has_fields => {
                [Some(row), Some(dataset.get_price(row)), None]
            }
            Change::Put { row } | Change::PutExpiring { row, .. } => {
                [Some(row), Some(ABSENT), None]
            }
            Change::SetPrice { price } => [None, Some(price), None],
            Change::SetPriceAndStock { price, stock } => [None, Some(price), Some(stock)],
            Change::Delete => [Some(ABSENT); 3],
        }
    }

    fn replay_key(&self, steps: &[Step]) -> Vec<Version> {
        let mut model = KeyModel::new(self, steps[0].key);
        for step in steps {
            match self.get_effect(step) {
                Some(effect) => model.apply_effect(step, effect),
                None => model.check_observation(step),
            }
        }
        model.into_versions()
    }

    /// Once any effect of an unknown transaction was seen, no key that it wrote may show a row
    /// from before the transaction was sent.
    fn check_atomicity(&self, steps: &[Step], applied_positions: &AppliedPositions) {
        for write in steps.iter().take_while(|step| step.position == 0) {
            let (Some(&applied_position), Some(effect)) = (
                applied_positions.get(&write.event_index),
                self.get_effect(write),
            ) else {
                continue;
            };
            let lower_bound = self.get_lower_bound(self.get_event(write));
            let later_writes = steps
                .iter()
                .filter(|step| step.position == 0 || step.position > lower_bound);
            let later_rows: Vec<u32> = later_writes
                .filter_map(|step| self.get_values(self.get_effect(step)?.change)[0])
                .collect();
            let is_outdated = |step: &&Step| {
                step.position >= applied_position
                    && self
                        .get_document(step)
                        .is_some_and(|document| !later_rows.contains(&document.row))
            };
            if let Change::Put { .. } | Change::Delete = effect.change
                && let Some(step) = steps.iter().find(is_outdated)
            {
                self.checker.report_violation(Promise::P2, || {
                    format!(
                        "{} lacks the effect on {} of {}, which had been applied at position {applied_position}",
                        self.checker.describe_event(self.get_event(step)),
                        format_key(step.key),
                        self.checker.describe_event(self.get_event(write))
                    )
                });
            }
        }
    }
}
