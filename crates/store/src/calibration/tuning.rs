//! Finds the least effort at which probes reach the target recall: first the width of a fixed
//! beam, then the slack with which half that width suffices.
//!
//! Invariant: the slack is large enough to widen the beam for a query that is harder than the
//! probes, even if the probes themselves need none.

use super::Priority;
use super::effort::{Effort, is_traversal_useful};
use super::probe::Probe;
use super::probe_set::MAX_QUERY_PROBE_COUNT;
use crate::table::Table;
use vecgraft_graph::{Graph, SearchScratch};

/// Fewer real queries say too little about the mean.
pub(super) const MIN_QUERY_PROBE_COUNT: usize = 64;
/// The standard error of fewer real queries is so large that one hard query would rule out every
/// beam. Their mean alone must reach the target; the stored probes provide the margin.
const MIN_MARGIN_PROBE_COUNT: usize = 256;
/// Hiding a stored probe's node also hides the paths through it, which understates recall. Once a
/// full set of real queries is measured, stored probes may miss this many times more neighbors.
const STORED_MISS_ALLOWANCE: f64 = 1.6;
/// Beam widths are `MIN_BEAM_WIDTH * WIDTH_RATIO^level`.
const MIN_BEAM_WIDTH: f64 = 32.0;
const WIDTH_RATIO: f64 = 1.08;
/// Slacks are `MIN_SLACK_PERMILLE * SLACK_RATIO^level`.
const MIN_SLACK_PERMILLE: f32 = 20.0;
const SLACK_RATIO: f32 = 1.04;
const SLACK_LEVEL_COUNT: u32 = 92;
/// A slack protects harder queries if it is at least this large, or if it already makes the probes
/// cost this many times as much as the fixed beam.
const PROTECTIVE_SLACK_PERMILLE: u16 = 150;
const PROTECTIVE_COST_RATIO: f64 = 1.25;
/// Reading a full-precision vector costs about as much as this many codes.
const VECTOR_COST_RATIO: usize = 4;
/// A test fails early once this many probes put the mean far below the target.
const MIN_EARLY_PROBE_COUNT: f64 = 64.0;

/// An effort that reaches the target.
#[derive(Clone, Copy)]
pub(super) struct Outcome {
    pub effort: Effort,
    /// Of the real queries if there are enough, and otherwise of the stored probes.
    pub recall: f64,
    /// Codes read per search, on the same probes.
    mean_cost: f64,
}

/// What is needed to test an effort.
pub(super) struct Trial<'a> {
    pub table: &'a Table,
    pub graph: &'a Graph,
    pub stored_probes: &'a mut [Probe],
    pub query_probes: &'a mut [Probe],
    pub scratch: &'a mut SearchScratch,
    pub priority: Priority,
}

impl Trial<'_> {
    /// Returns `None` unless both kinds of probes reach their target.
    fn test_effort(&mut self, effort: Effort) -> Option<Outcome> {
        let mut test_probes = |probes: &mut [Probe], target| {
            let needs_margin = probes.len() >= MIN_MARGIN_PROBE_COUNT;
            let mut cost = 0;
            let recalls = probes.iter_mut().rev().map(|probe| {
                self.priority.yield_unless_urgent();
                let recall = probe.measure_recall(self.table, self.graph, effort, self.scratch);
                let costs = self.scratch.get_costs();
                cost += costs.distance_count + VECTOR_COST_RATIO * costs.vector_count;
                recall
            });
            let recall = test_mean_recall(recalls, target, needs_margin)?;
            Some(Outcome {
                effort,
                recall,
                mean_cost: cost as f64 / probes.len() as f64,
            })
        };
        let target = f64::from(self.table.options.target_recall);
        let stored_target = match self.query_probes.len() {
            ..MIN_QUERY_PROBE_COUNT => return test_probes(self.stored_probes, target),
            MAX_QUERY_PROBE_COUNT => 1.0 - (1.0 - target) * STORED_MISS_ALLOWANCE,
            _ => target,
        };
        let query_outcome = test_probes(self.query_probes, target)?;
        test_probes(self.stored_probes, stored_target).and(Some(query_outcome))
    }
}

/// Remembers the last levels, from which the next search for them starts.
pub(super) struct Tuner {
    width_level: u32,
    slack_level: u32,
}

fn get_level_width(level: u32) -> u32 {
    (MIN_BEAM_WIDTH * WIDTH_RATIO.powi(level as i32)).round() as u32
}

impl Tuner {
    pub fn new() -> Self {
        Self {
            width_level: 8,
            slack_level: 52,
        }
    }

    pub fn get_beam_width(&self) -> u32 {
        get_level_width(self.width_level)
    }

    /// Returns `None` if every beam that is cheaper than an exact search falls short.
    pub fn tune_beam_width(&mut self, trial: &mut Trial, live_count: u32) -> Option<Outcome> {
        let is_useful = |&level: &u32| {
            is_traversal_useful(trial.table, live_count, get_level_width(level).into())
        };
        let level_count = (0..).take_while(is_useful).count() as u32;
        find_least_level(&mut self.width_level, level_count, |level| {
            trial.test_effort(Effort::from_fixed_width(get_level_width(level)))
        })
    }

    /// If no slack makes up for half the width, it keeps the full width and adds a slack.
    pub fn tune_slack(&mut self, trial: &mut Trial, fixed_outcome: Outcome) -> Outcome {
        let outcome = find_least_level(&mut self.slack_level, SLACK_LEVEL_COUNT, |level| {
            let slack_permille = (MIN_SLACK_PERMILLE * SLACK_RATIO.powi(level as i32)) as u16;
            let effort = Effort {
                slack_permille,
                ..fixed_outcome.effort
            };
            trial.test_effort(effort).filter(|outcome| {
                slack_permille >= PROTECTIVE_SLACK_PERMILLE
                    || outcome.mean_cost >= PROTECTIVE_COST_RATIO * fixed_outcome.mean_cost
            })
        });
        let effort = Effort {
            beam_width: 2 * fixed_outcome.effort.beam_width,
            slack_permille: PROTECTIVE_SLACK_PERMILLE,
        };
        outcome.unwrap_or(Outcome {
            effort,
            ..fixed_outcome
        })
    }
}

/// Moves `level` to the least one that passes `test`, or to `level_count`, by galloping from its
/// current value and then bisecting.
fn find_least_level<T>(
    level: &mut u32,
    level_count: u32,
    mut test: impl FnMut(u32) -> Option<T>,
) -> Option<T> {
    // Levels below `lower` fail. `upper` passes, unless it is `level_count`.
    let (mut lower, mut upper, mut upper_outcome) = (0, level_count, None);
    let mut step = 1;
    while lower < upper {
        *level = (*level).clamp(lower, upper - 1);
        match test(*level) {
            None => lower = *level + 1,
            outcome => (upper, upper_outcome) = (*level, outcome),
        }
        *level = match (lower > 0, upper < level_count) {
            (true, true) => (lower + upper) / 2,
            (true, false) => *level + step,
            (false, _) => level.saturating_sub(step),
        };
        step *= 2;
    }
    *level = upper;
    upper_outcome
}

/// Returns the mean of `recalls` if it reaches `target`, plus its standard error if `needs_margin`.
fn test_mean_recall(
    recalls: impl Iterator<Item = f64>,
    target: f64,
    needs_margin: bool,
) -> Option<f64> {
    let (mut count, mut sum, mut square_sum) = (0.0, 0.0, 0.0);
    let (mut mean, mut standard_error) = (0.0, 0.0);
    for recall in recalls {
        (count, sum, square_sum) = (count + 1.0, sum + recall, square_sum + recall * recall);
        mean = sum / count;
        // The variance includes one imaginary probe that is off by 0.5, so that a short run of
        // perfect results does not count as certainty.
        standard_error = (square_sum - sum * mean + 0.25).sqrt() / count;
        if count >= MIN_EARLY_PROBE_COUNT && target - mean > 3.0 * standard_error {
            return None;
        }
    }
    let margin = if needs_margin { standard_error } else { 0.0 };
    (mean - margin >= target).then_some(mean)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_the_least_passing_level_from_any_start() {
        for (start, least_level) in
            (0..30).flat_map(|start| (0..=20).map(move |least| (start, least)))
        {
            let mut level = start;
            let outcome = find_least_level(&mut level, 20, |level| {
                (level >= least_level).then_some(level)
            });
            assert_eq!(
                (level, outcome),
                (least_level, (least_level < 20).then_some(least_level))
            );
        }
    }

    #[test]
    fn require_a_margin_that_shrinks_with_the_probe_count() {
        let create_recalls = |count| (0..count).map(|index| if index % 4 == 0 { 0.9 } else { 1.0 });
        assert_eq!(test_mean_recall(create_recalls(32), 0.97, true), None);
        assert!(test_mean_recall(create_recalls(32), 0.97, false).is_some());
        assert!(test_mean_recall(create_recalls(512), 0.97, true).is_some());
        assert_eq!(
            test_mean_recall(std::iter::repeat_n(1.0, 512), 1.0, true),
            None
        );
    }

    #[test]
    fn stop_early_when_recall_is_far_below_the_target() {
        assert_eq!(test_mean_recall(std::iter::repeat(0.5), 0.97, true), None);
    }
}
