//! Checks every observation of a key against the model at the position that it reports.
//! Keys are independent, so they are replayed in parallel.

use super::deadlines::Deadlines;
use super::key_model::KeyModel;
use super::replay::{AppliedPositions, Replay, Step};
use super::{Checker, Promise};
use crate::dataset::truth::{Version, list_versions};
use crate::history::timeline::PositionTimeline;
use crate::history::{Change, Event, EventKind, Outcome};
use crate::workload::schema::format_key;
use parking_lot::Mutex;
use rayon::prelude::*;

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
        .flat_map_iter(|steps| replay_key(&replay, steps))
        .collect();
    let applied_positions = replay.applied_positions.lock().clone();
    steps_by_key().for_each(|steps| check_atomicity(&replay, steps, &applied_positions));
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

fn replay_key(replay: &Replay, steps: &[Step]) -> Vec<Version> {
    let mut model = KeyModel::new(replay, steps[0].key);
    for step in steps {
        match replay.get_effect(step) {
            Some(effect) => model.apply_effect(step, effect),
            None => model.check_observation(step),
        }
    }
    model.into_versions()
}

/// Once any effect of an unknown transaction was seen, no key that it wrote may show a row
/// from before the transaction was sent.
fn check_atomicity(replay: &Replay, steps: &[Step], applied_positions: &AppliedPositions) {
    for write in steps.iter().take_while(|step| step.position == 0) {
        let (Some(&applied_position), Some(effect)) = (
            applied_positions.get(&write.event_index),
            replay.get_effect(write),
        ) else {
            continue;
        };
        let lower_bound = replay.get_lower_bound(replay.get_event(write));
        let later_writes = steps
            .iter()
            .filter(|step| step.position == 0 || step.position > lower_bound);
        let later_rows: Vec<u32> = later_writes
            .filter_map(|step| replay.get_values(replay.get_effect(step)?.change)[0])
            .collect();
        let is_outdated = |step: &&Step| {
            step.position >= applied_position
                && replay
                    .get_document(step)
                    .is_some_and(|document| !later_rows.contains(&document.row))
        };
        if let Change::Put { .. } | Change::Delete = effect.change
            && let Some(step) = steps.iter().find(is_outdated)
        {
            replay.checker.report_violation(Promise::P2, || {
                format!(
                    "{} lacks the effect on {} of {}, which had been applied at position {applied_position}",
                    replay.checker.describe_event(replay.get_event(step)),
                    format_key(step.key),
                    replay.checker.describe_event(replay.get_event(write))
                )
            });
        }
    }
}
