//! The limits of a traversal that expands every node but keeps only those that a filter accepts.
//!
//! If the K-th accepted node is the R-th nearest of all, the search is as hard as an unfiltered one
//! for R results. The traversal observes R and continues as far as that search would, so it needs no
//! selectivity. It is abandoned once another method is cheaper or more reliable.

use crate::search::SearchQuery;
use crate::search::probe::Probe;
use crate::search::task::SearchTask;
use crate::search::traversal::{Ending, Routing, Traversal};

/// With this factor on the distance margin, an independent filter has the recall of an unfiltered search.
const DISTANCE_MARGIN_FACTOR: f32 = 1.1;
/// The limits are revised whenever the expansions have grown by this fraction, or by half the beam width.
const REVISION_DIVISOR: usize = 4;
/// A traversal expands about this many nodes for each one that is nearer than its last result.
const EXPANSIONS_PER_RANK: f64 = 4.0;
/// The prediction counts this many more accepted nodes than were seen, so it rarely stops too early.
const ASSUMED_ACCEPTED_COUNT: usize = 2;
/// The predicted remaining cost is at least this fraction of the cost so far.
const MIN_REMAINING_FRACTION: f64 = 0.5;
/// A traversal that has crossed a gap gives weak evidence that no nearer node is left. Another method
/// replaces it unless that costs more than this many times as much.
const GAP_COST_FACTOR: f64 = 8.0;
/// A filter depends on the vectors if the number of expanded nodes that it accepts is this many standard
/// deviations from the expected one.
const MAX_ACCEPTANCE_DEVIATIONS: f64 = 3.0;
/// From this multiple of the expected number on, the query lies in the clusters of the matches.
const MIN_CORRELATED_FACTOR: f64 = 4.0;
/// A filter rejects most neighbors of the query if the rank of the last result exceeds this multiple of `result_count`.
const MIN_SPARSE_RANK_FACTOR: usize = 2;
/// Its traversal is then abandoned after this multiple of the beam width for that rank.
const MAX_EASY_WIDTH_FACTOR: usize = 2;

/// When a filtered traversal ends without a result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TraversalLimits {
    /// Once it is likely to need more than this many further distances.
    pub max_distance_count: usize,
    /// Once its last result has a higher rank among all nodes. Without codes the alternatives cost too
    /// much, so it continues, but no higher rank narrows its distance margin.
    pub max_result_rank: usize,
    /// Once it is hard, and its filter rejects most neighbors and accepts another fraction of the expanded
    /// nodes than this one of all nodes.
    pub selectivity: Option<f64>,
}

impl From<usize> for TraversalLimits {
    fn from(max_distance_count: usize) -> Self {
        Self {
            max_distance_count,
            max_result_rank: usize::MAX,
            selectivity: None,
        }
    }
}

/// The expanded nodes up to the last result.
#[derive(Clone, Copy)]
struct Ranks {
    result_rank: usize,
    /// Those that are nearer than the last result by more than the distance margin. If they are the majority, the
    /// filter has rejected a whole cluster, which says nothing about the nodes around the last result.
    inner_count: usize,
}

impl Ranks {
    fn from_traversal(traversal: &Traversal, query: SearchQuery<'_>) -> Self {
        let (beam, origin) = (&traversal.beam, traversal.beam.limits.least_distance);
        let count_nearer = |bound: f32| {
            let rejected = traversal.rejected_candidates.iter();
            rejected
                .filter(|other| other.get_distance() < bound)
                .count()
                + beam.count_nearer(bound)
        };
        let distance = beam.get_result_distance();
        Self {
            result_rank: (count_nearer(distance) + 1).max(query.result_count),
            inner_count: match distance.is_finite() {
                true => count_nearer(origin + (distance - origin) / (1.0 + query.distance_margin)),
                false => 0,
            },
        }
    }

    fn get_shell_rank(self) -> usize {
        self.result_rank.saturating_sub(self.inner_count)
    }
}

impl SearchTask<'_> {
    /// Expands as many nodes as correspond to `budget` in an unfiltered search.
    pub(in crate::search) fn expand_to_matches(
        &self,
        traversal: &mut Traversal,
        probe: &mut impl Probe,
        budget: usize,
    ) -> Ending {
        let query = self.query;
        loop {
            let ranks = Ranks::from_traversal(traversal, query);
            let factor = (ranks.result_rank as f32 / query.result_count as f32).sqrt();
            let (expanded_count, limits) =
                (traversal.expanded_nodes.len(), &mut traversal.beam.limits);
            let effort = (query.effort as f32 / factor) as u32;
            limits.width = SearchQuery { effort, ..query }.get_beam_width();
            let shell_rank = ranks.get_shell_rank().min(self.limits.max_result_rank);
            limits.distance_margin =
                DISTANCE_MARGIN_FACTOR * query.scale_to_count(shell_rank).distance_margin;
            limits.max_expansion_count = expanded_count;
            let ending =
                traversal.expand_nodes(probe, self.rows, &mut { *self }, Routing::AllNodes);
            if self.should_abandon(traversal, ranks, ending) {
                return Ending::Abandoned;
            }
            let max_count = ((budget as f32 * factor) as usize).saturating_add(ranks.result_rank);
            if ending == Ending::Converged || expanded_count >= max_count {
                traversal.beam.limits.max_expansion_count = max_count;
                return ending;
            }
            let step_count = (expanded_count / REVISION_DIVISOR).max(query.get_beam_width() / 2);
            traversal.beam.limits.max_expansion_count = max_count.min(expanded_count + step_count);
            traversal.expand_nodes(probe, self.rows, &mut { *self }, Routing::AllNodes);
        }
    }

    /// Returns whether an unfinished traversal has met so few matches that it is to be abandoned.
    pub(in crate::search) fn lacks_matches(&self, traversal: &Traversal) -> bool {
        self.filter.is_some() && {
            let ranks = Ranks::from_traversal(traversal, self.query);
            self.should_abandon(traversal, ranks, Ending::Exhausted)
        }
    }

    /// Returns whether a hard traversal shows that the matches lie in other clusters than most neighbors of the
    /// query. Few links lead into those clusters, so the traversal can miss whole ones.
    fn are_matches_clustered(&self, traversal: &Traversal, ranks: Ranks) -> bool {
        let (query, expanded_count) = (self.query, traversal.expanded_nodes.len());
        let is_dependent = |selectivity: f64| {
            let accepted_count = expanded_count.saturating_sub(traversal.rejected_candidates.len());
            let expected_count = selectivity * expanded_count as f64;
            let deviation = (expected_count * (1.0 - selectivity)).sqrt();
            (accepted_count as f64 - expected_count).abs() > MAX_ACCEPTANCE_DEVIATIONS * deviation
                && (accepted_count as f64) < MIN_CORRELATED_FACTOR * expected_count
        };
        let width = query.scale_to_count(ranks.result_rank).get_beam_width();
        query.checks_hits
            && ranks.result_rank > query.result_count.saturating_mul(MIN_SPARSE_RANK_FACTOR)
            && expanded_count > width.saturating_mul(MAX_EASY_WIDTH_FACTOR)
            && self.limits.selectivity.is_some_and(is_dependent)
    }

    fn should_abandon(&self, traversal: &Traversal, ranks: Ranks, ending: Ending) -> bool {
        let (beam, width) = (&traversal.beam, self.query.get_beam_width());
        let (remaining_factor, rank) = match ending {
            Ending::Converged if ranks.inner_count > ranks.get_shell_rank().max(width) => {
                (GAP_COST_FACTOR, ranks.result_rank)
            }
            Ending::Converged => (0.0, ranks.result_rank),
            _ => {
                let accepted_count = beam.count_nearer(f32::INFINITY) + ASSUMED_ACCEPTED_COUNT;
                let progress = (accepted_count as f64 / self.query.result_count as f64).min(1.0);
                let predicted_rank = ranks.result_rank as f64 / progress;
                let factor =
                    EXPANSIONS_PER_RANK * predicted_rank / traversal.expanded_nodes.len() as f64;
                // Up to `width` nodes may lie on the way to the query, where none need match.
                let rank = (predicted_rank as usize).saturating_sub(width);
                ((factor - 1.0).max(MIN_REMAINING_FRACTION), rank)
            }
        };
        (rank > self.limits.max_result_rank || self.are_matches_clustered(traversal, ranks))
            && self.view.codes.is_some()
            || traversal.distance_count as f64 * remaining_factor
                > self.limits.max_distance_count as f64
    }
}
