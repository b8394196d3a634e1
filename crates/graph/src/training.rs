//! Measures the quantizer's error. When it has grown, trains a new quantizer with the shortest code
//! that is accurate enough, both for the median vector and for any minority of over 1%.
//!
//! Like a search, this takes no lock: a concurrent delta can only change the sample.

use crate::codes::is_central;
use crate::config::Config;
use crate::delta::QuantizerChange;
use crate::graph::View;
use crate::header::TrainingState;
use crate::source::collect_vectors;
use crate::{Graph, VectorSource};
use hashbrown::HashSet;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use vecgraft_distance::{
    CodeLayout, CodeLine, CodeQuery, CodeShape, DistancePredictions, EncodeScratch, ExactQuery,
    Measure, Quantizer, TrainingSample, is_outside_basis,
};
use vecgraft_model::SlotIndex;

/// A smaller graph is searched by exact distance.
const MIN_LIVE_COUNT: u32 = 1024;
const MAX_SAMPLE_COUNT: u32 = 4096;
/// From this many live nodes on, training takes a larger sample, within a bound on its bytes. That
/// lowers the residuals of text embeddings by a tenth.
const MIN_LARGE_LIVE_COUNT: u32 = 1 << 16;
const LARGE_SAMPLE_COUNT: u32 = 1 << 14;
const MAX_LARGE_SAMPLE_BYTES: u32 = 48 << 20;
/// Up to this many live nodes, recomputing all codes is worth the gain of that larger sample.
const MAX_REFINED_LIVE_COUNT: u32 = 1 << 20;
/// The error is measured whenever the inserts amount to this fraction of the live nodes.
const CHECK_DIVISOR: u32 = 8;
/// The fraction of the vectors that may lie outside the basis. A search among them reads full vectors
/// at about ten times the cost, which for fewer is cheaper than a longer code for all.
const MAX_OUTSIDE_FRACTION: f32 = 0.01;
/// An insert outside the basis counts as this many more towards the next check, which is thus due
/// before such inserts exceed `MAX_OUTSIDE_FRACTION`.
pub const OUTSIDE_INSERT_WEIGHT: u32 = 16;
/// The median error is measured on this many nodes and their nearest neighbors.
const GROUP_COUNT: usize = 256;
const GROUP_NEIGHBOR_COUNT: usize = 16;
/// The code lengths to try, in cache lines.
const LINE_COUNTS: [usize; 5] = [1, 2, 3, 4, 6];
/// A mixed code is tried only if the uniform one misses this share of the mean squared norm. Below it,
/// the noise of 2-bit components exceeds what further components could add.
const MIN_MIXED_RESIDUAL_SHARE: f32 = 0.02;
/// It is taken only if it misses at most this share. Queries have larger residuals than stored vectors,
/// so a short mixed code can meet the targets and yet fail one query in 25.
const MAX_MIXED_RESIDUAL_SHARE: f32 = 0.08;
/// The shortest code whose error ratio is below this is chosen.
const TARGET_ERROR_RATIO: f32 = 0.55;
/// The spread of the distances counts as at most this fraction of their mean. A query is farther
/// from the data than a stored vector is, and its neighbors' distances are closer together.
const MAX_RELATIVE_SPREAD: f32 = 0.08;
/// Above this error ratio, exact distances are faster than codes.
const MAX_ERROR_RATIO: f32 = 1.0;
/// The factor by which the error must change to justify training, or recomputing all codes.
const SIGNIFICANT_ERROR_FACTOR: f32 = 1.15;
/// The squared norm of the center outside the basis, over a vector's squared distance from the center.
const MAX_MISSED_CENTER_RATIO: f32 = 0.25;

/// How well a quantizer fits the stored vectors.
#[derive(Clone, Copy)]
struct Fit {
    median_ratio: f32,
    outside_fraction: f32,
    mean_residual_share: f32,
}

impl Fit {
    fn new<'a>(
        median_ratio: f32,
        test_codes: impl Iterator<Item = &'a [CodeLine]> + Clone,
    ) -> Self {
        let code_count = test_codes.clone().count().max(1) as f32;
        let outside_codes = test_codes.clone().filter(|code| is_outside_basis(code));
        Self {
            median_ratio,
            outside_fraction: outside_codes.count() as f32 / code_count,
            mean_residual_share: test_codes
                .map(CodeQuery::compute_residual_share)
                .sum::<f32>()
                / code_count,
        }
    }

    fn count_missed_targets(self) -> usize {
        usize::from(self.get_error_ratio() > TARGET_ERROR_RATIO)
            + usize::from(self.median_ratio > TARGET_ERROR_RATIO)
    }

    /// Returns the worse of the two errors, on the scale of `median_ratio`.
    fn get_error_ratio(self) -> f32 {
        let outside_ratio = TARGET_ERROR_RATIO * self.outside_fraction / MAX_OUTSIDE_FRACTION;
        self.median_ratio.max(outside_ratio)
    }
}

/// The result of [`Graph::run_training`], for a later plan on the same graph.
pub struct TrainingOutcome {
    pub(crate) state: TrainingState,
    pub(crate) change: Option<QuantizerChange>,
}

impl TrainingOutcome {
    /// Returns the bytes that this outcome adds to each slot of `graph`.
    pub fn get_slot_bytes(&self, graph: &Graph) -> usize {
        match &self.change {
            Some(QuantizerChange::Begin(quantizer)) => {
                let fine_row_bytes = graph.config.get_fine_row_bytes();
                let short_bytes = quantizer.get_shape().count_short_bytes();
                quantizer.get_line_count() * size_of::<CodeLine>()
                    + usize::from(graph.needs_cells()) * short_bytes
                    + usize::from(!graph.has_fine_codes()) * fine_row_bytes
            }
            _ => 0,
        }
    }
}

impl Graph {
    /// Returns the peak memory of [`Self::run_training`]: four copies of the sample, the groups, and
    /// the matrices of the longest code.
    pub fn estimate_training_bytes(&self) -> u64 {
        const MATRIX_ROW_COUNT: usize = 4 * 1152;
        // The graph can grow before the training begins.
        let live_count = self.get_counts().live_count;
        let max_count = compute_max_sample_count(&self.config, live_count.saturating_mul(2));
        let sample_count = live_count.min(max_count) as usize;
        let row_count =
            4 * sample_count + GROUP_COUNT * (GROUP_NEIGHBOR_COUNT + 1) + MATRIX_ROW_COUNT;
        let element_count = row_count * self.config.format.dimension as usize;
        ((element_count + MATRIX_ROW_COUNT / 4 * sample_count) * size_of::<f32>()) as u64
    }

    /// Returns whether the quantizer should be checked. It stays due until a delta holds the outcome.
    pub fn is_training_due(&self) -> bool {
        let view = self.view.load();
        (view.header.training.insert_countdown == 0 || is_center_missed(&view))
            && view.header.counts.live_count >= MIN_LIVE_COUNT
            && view.next_codes.is_none()
            && !self.config.is_flat()
    }

    /// Checks the quantizer and trains a new one if necessary, on the current rayon pool. That
    /// takes up to seconds. Changes nothing.
    pub fn run_training(&self, vectors: &dyn VectorSource) -> TrainingOutcome {
        let view = self.view.load_full();
        let mut state = view.header.training;
        let change = self.choose_quantizer(&view, vectors, &mut state);
        TrainingOutcome { state, change }
    }

    fn choose_quantizer(
        &self,
        view: &View,
        vectors: &dyn VectorSource,
        state: &mut TrainingState,
    ) -> Option<QuantizerChange> {
        let (config, live_count) = (&self.config, view.header.counts.live_count);
        state.insert_countdown = (live_count / CHECK_DIVISOR).max(MIN_LIVE_COUNT / 2);
        let mut rng = SmallRng::seed_from_u64(self.rows.get_digest());
        let groups = sample_groups(self, vectors, &mut rng);
        if groups.len() < GROUP_COUNT {
            return None;
        }
        let max_sample_count = compute_max_sample_count(config, live_count);
        let sample_count = live_count.min(max_sample_count);
        let test_count = live_count.min(MAX_SAMPLE_COUNT);
        let mut test_nodes = sample_live_nodes(self, test_count as usize, &mut rng);
        // The code table may lack a slot that a concurrent delta adds.
        test_nodes.retain(|node| node.0 < view.header.counts.slot_count);
        let current = view.codes.as_ref().map(|codes| {
            let test_codes = test_nodes.iter().map(|node| codes.get_code(node.0));
            let median_ratio = measure_error_ratio(&codes.quantizer, &groups, config);
            (
                codes.quantizer.get_line_count(),
                Fit::new(median_ratio, test_codes),
            )
        });
        let is_sample_larger = sample_count > state.sample_count
            && sample_count >= max_sample_count.min(2 * state.sample_count);
        let is_refinement = is_sample_larger
            && sample_count > MAX_SAMPLE_COUNT
            && live_count <= MAX_REFINED_LIVE_COUNT;
        let min_gain = if is_refinement {
            1.0
        } else {
            SIGNIFICANT_ERROR_FACTOR
        };
        let usable_current = current.filter(|_| !is_center_missed(view));
        if let Some((_, fit)) = usable_current
            && fit.get_error_ratio() <= SIGNIFICANT_ERROR_FACTOR * state.error_ratio
            && !is_sample_larger
        {
            state.allow_for_outside_inserts(fit);
            return None;
        }

        let sample_nodes = sample_live_nodes(self, sample_count as usize, &mut rng);
        if sample_nodes.len() < (sample_count as usize / 2).max(GROUP_COUNT) {
            return None;
        }
        state.sample_count = sample_count;
        let sample_vectors = collect_vectors(vectors, &sample_nodes);
        let sample = TrainingSample::new(config.metric, config.format, &sample_vectors);
        let test_vectors = collect_vectors(vectors, &hold_out_nodes(test_nodes, &sample_nodes));
        let Some((quantizer, fit)) = train_shortest_code(config, &sample, &groups, &test_vectors)
        else {
            state.insert_countdown = live_count;
            return current.map(|_| QuantizerChange::Switch);
        };
        let kept_fit = usable_current.filter(|&(line_count, current_fit)| {
            line_count == quantizer.get_line_count()
                && current_fit.get_error_ratio() <= min_gain * fit.get_error_ratio()
        });
        let fit = kept_fit.map_or(fit, |(_, fit)| fit);
        state.error_ratio = fit.get_error_ratio();
        state.allow_for_outside_inserts(fit);
        kept_fit.is_none().then(|| {
            state.recode_cursor = 0;
            QuantizerChange::Begin(quantizer)
        })
    }
}

fn compute_max_sample_count(config: &Config, live_count: u32) -> u32 {
    let vector_bytes = config.format.dimension * size_of::<f32>() as u32;
    match live_count < MIN_LARGE_LIVE_COUNT {
        true => MAX_SAMPLE_COUNT,
        false => {
            (MAX_LARGE_SAMPLE_BYTES / vector_bytes).clamp(MAX_SAMPLE_COUNT, LARGE_SAMPLE_COUNT)
        }
    }
}

/// Returns whether the basis misses a part of the center that is large beside the spread of the data.
fn is_center_missed(view: &View) -> bool {
    let codes = (view.codes.as_ref()).filter(|codes| codes.missed_center > 0.0);
    codes
        .zip(view.entry_points.first())
        .is_some_and(|(codes, &node)| {
            let spread = CodeQuery::compute_center_distance(codes.get_code(node), Measure::L2);
            codes.missed_center > MAX_MISSED_CENTER_RATIO * spread
        })
}

impl TrainingState {
    /// Extends the countdown so that only a higher fraction of inserts outside the basis than `fit`
    /// has makes the next check early.
    fn allow_for_outside_inserts(&mut self, fit: Fit) {
        let mean_weight = 1.0 + OUTSIDE_INSERT_WEIGHT as f32 * fit.outside_fraction;
        self.insert_countdown = (self.insert_countdown as f32 * mean_weight) as u32;
    }
}

/// Returns the shortest code that meets both targets, or else the shortest that meets the median's,
/// or else the longest. Returns `None` if codes would not save time.
fn train_shortest_code(
    config: &Config,
    sample: &TrainingSample,
    groups: &[Group],
    test_vectors: &[u8],
) -> Option<(Quantizer, Fit)> {
    let train_shape = |layout, line_count| {
        let quantizer = sample.train_quantizer(CodeShape { layout, line_count });
        let test_count = test_vectors.len() / config.format.get_byte_count();
        let lines = create_lines(test_count * line_count);
        quantizer.encode_vectors(test_vectors, &mut EncodeScratch::default(), |index| {
            &lines[index * line_count..][..line_count]
        });
        let median_ratio = measure_error_ratio(&quantizer, groups, config);
        (quantizer, Fit::new(median_ratio, lines.chunks(line_count)))
    };
    let mut best: Option<(Quantizer, Fit)> = None;
    for line_count in LINE_COUNTS {
        if 2 * line_count * size_of::<CodeLine>() > config.format.get_byte_count() {
            break;
        }
        let (mut quantizer, mut fit) = train_shape(CodeLayout::Uniform, line_count);
        if fit.mean_residual_share > MIN_MIXED_RESIDUAL_SHARE {
            // A mixed code takes more instructions, so it must be significantly better.
            let (mixed_quantizer, mixed_fit) = train_shape(CodeLayout::Mixed, line_count);
            let mixed_ratio = SIGNIFICANT_ERROR_FACTOR * mixed_fit.median_ratio;
            if mixed_fit.mean_residual_share <= MAX_MIXED_RESIDUAL_SHARE
                && (mixed_fit.count_missed_targets(), mixed_ratio)
                    < (fit.count_missed_targets(), fit.median_ratio)
            {
                (quantizer, fit) = (mixed_quantizer, mixed_fit);
            }
        }
        if fit.count_missed_targets() == 0 {
            return Some((quantizer, fit));
        }
        if (best.as_ref()).is_none_or(|(_, best_fit)| best_fit.median_ratio > TARGET_ERROR_RATIO) {
            best = Some((quantizer, fit));
        }
    }
    best.filter(|(_, fit)| fit.median_ratio <= MAX_ERROR_RATIO)
}

/// Returns the `test_nodes` that are not in `sample_nodes`, or all if those are too few. A basis can
/// hold the sampled vectors of a small group without holding the group's next ones.
fn hold_out_nodes(test_nodes: Vec<SlotIndex>, sample_nodes: &[SlotIndex]) -> Vec<SlotIndex> {
    let sampled_nodes: HashSet<_> = sample_nodes.iter().collect();
    let mut unseen_nodes = test_nodes.clone();
    unseen_nodes.retain(|node| !sampled_nodes.contains(node));
    match unseen_nodes.len() >= GROUP_COUNT {
        true => unseen_nodes,
        false => test_nodes,
    }
}

fn create_lines(line_count: usize) -> Vec<CodeLine> {
    (0..line_count).map(|_| CodeLine::default()).collect()
}

/// Returns fewer nodes if a concurrent delta deletes most.
fn sample_live_nodes(graph: &Graph, sample_count: usize, rng: &mut SmallRng) -> Vec<SlotIndex> {
    /// Beyond this many slots per live node, listing the live nodes is faster than guessing them.
    const MAX_SPARSITY: u32 = 64;
    let (counts, rows) = (graph.get_counts(), &graph.rows);
    if counts.live_count > 4 * MAX_SAMPLE_COUNT
        && counts.slot_count / counts.live_count < MAX_SPARSITY
    {
        let slots = std::iter::repeat_with(|| rng.random_range(0..counts.slot_count));
        return slots
            .take(4 * MAX_SPARSITY as usize * sample_count)
            .filter(|&node| rows.is_live(node))
            .map(SlotIndex)
            .take(sample_count)
            .collect();
    }
    let live_nodes: Vec<SlotIndex> = (0..counts.slot_count)
        .filter(|&node| rows.is_live(node))
        .map(SlotIndex)
        .collect();
    live_nodes.sample(rng, sample_count).copied().collect()
}

/// Returns the measure under which estimates and exact distances are compared.
fn get_error_measure(config: &Config) -> Measure {
    match config.link_measure {
        Measure::InvertedL2 => Measure::L2,
        measure => measure,
    }
}

/// A stored vector and its nearest linked vectors, with their exact distances in ascending order.
struct Group {
    vector: Vec<u8>,
    neighbors: Vec<(f32, Vec<u8>)>,
}

fn sample_groups(graph: &Graph, vectors: &dyn VectorSource, rng: &mut SmallRng) -> Vec<Group> {
    let config = &graph.config;
    let build_group = |node: SlotIndex| {
        let vector = collect_vectors(vectors, &[node]);
        let mut query = ExactQuery::default();
        query.set_vector(get_error_measure(config), config.format, &vector);
        let nodes: Vec<SlotIndex> = graph.rows.list_neighbors(node.0).map(SlotIndex).collect();
        let mut neighbors = Vec::new();
        vectors.visit_vectors(&nodes, &mut Vec::new(), &mut |_, neighbor| {
            neighbors.push((query.compute_distance(neighbor), neighbor.to_vec()));
        });
        neighbors.sort_by(|left, right| left.0.total_cmp(&right.0));
        neighbors.truncate(GROUP_NEIGHBOR_COUNT);
        Group { vector, neighbors }
    };
    sample_live_nodes(graph, GROUP_COUNT, rng)
        .into_par_iter()
        .map(build_group)
        .collect()
}

/// Returns the median, over `groups`, of the standard deviation of the errors divided by that of the
/// distances. The errors count as no smaller than predicted, because a search allows for that.
fn measure_error_ratio(quantizer: &Quantizer, groups: &[Group], config: &Config) -> f32 {
    let measure_group = |group: &Group| {
        let (mut scratch, mut query, mut estimates) =
            (EncodeScratch::default(), CodeQuery::default(), Vec::new());
        let code = create_lines(quantizer.get_line_count());
        quantizer.prepare_query(
            &group.vector,
            get_error_measure(config),
            &mut scratch,
            &mut query,
        );
        quantizer.encode_vector(&group.vector, &mut scratch, &code);
        let noise_floor = CodeQuery::compute_noise_floor(&code, get_error_measure(config));
        let (mut errors, mut predicted_deviations) = (Vec::new(), Vec::new());
        let (mut prediction, mut resolved_count) = (DistancePredictions::default(), 0);
        let mut distances = Vec::new();
        for (distance, neighbor) in &group.neighbors {
            quantizer.encode_vector(neighbor, &mut scratch, &code);
            // A hub lies apart from the other neighbors, which would make them seem easy to separate.
            if is_central(&code, get_error_measure(config), *distance) {
                continue;
            }
            distances.push(*distance);
            query.estimate_distances(&[0], |_| &code, &mut estimates);
            query.predict_distances([(&code[..], estimates[0])].into_iter(), &mut prediction);
            errors.push(prediction.means[0] - distance);
            predicted_deviations.push(prediction.deviations[0]);
            resolved_count += usize::from(estimates[0] > noise_floor);
        }
        let max_spread = MAX_RELATIVE_SPREAD * compute_mean(&distances);
        let deviation = compute_deviation(&errors).max(compute_mean(&predicted_deviations));
        let ratio = deviation / compute_deviation(&distances).min(max_spread);
        if ratio.is_nan() || 4 * resolved_count < 3 * errors.len() {
            f32::INFINITY
        } else {
            ratio
        }
    };
    let mut ratios: Vec<f32> = groups.par_iter().map(measure_group).collect();
    ratios.sort_by(f32::total_cmp);
    ratios[ratios.len() / 2]
}

fn compute_mean(values: &[f32]) -> f32 {
    values.iter().sum::<f32>() / values.len() as f32
}

fn compute_deviation(values: &[f32]) -> f32 {
    let mean = compute_mean(values);
    (values
        .iter()
        .map(|value| (value - mean).powi(2))
        .sum::<f32>()
        / values.len() as f32)
        .sqrt()
}
