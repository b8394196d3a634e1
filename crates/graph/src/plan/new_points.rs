//! Finds an insert's candidates among the *new points*: the inserts that its traversal could not
//! reach, because they were not applied yet.
//!
//! In a bulk load those are thousands, and few are near. Near vectors have overlapping beams, so each
//! insert has a *signature* of its beam, and only points that share an element of it are measured.

use super::batch::{Endpoint, GraphBatch};
use super::candidates::SearchExtent;
use super::ties::separate_tie;
use crate::header::Header;
use crate::rows::mix_bits;
use crate::search::beam::Candidate;
use vecgraft_distance::{CodeLine, CodeQuery, ExactQuery, run_vectorized};

/// An insert is compared with at most this many points, which bounds its cost.
pub const MAX_POINT_COUNT: usize = 16384;
/// It is measured against at most this many of those, the latest first.
const MAX_MEASURED_COUNT: usize = 4096;
/// Signatures select the points only if the graph has this many nodes for each. Otherwise the
/// points provide the distant links too.
const MIN_NODES_PER_POINT: usize = 16;
/// If the points alone could fill a beam, this many of the oldest are candidates too. They provide
/// the long links that the path of a traversal would.
const DISTANT_POINT_COUNT: usize = 8;
const SIGNATURE_LENGTH: usize = 8;
const BLOCK_POINT_COUNT: usize = 32;

/// The least hash of a beam's nodes in each of some classes. Two beams have an equal element with
/// the probability of their Jaccard similarity, so at a similarity of 0.3 they match 94% of the time.
pub type Signature = [u16; SIGNATURE_LENGTH];

pub fn compute_signature(beam: &[Candidate]) -> Signature {
    let mut hashes = [u64::MAX; SIGNATURE_LENGTH];
    for candidate in beam {
        let hash = mix_bits(candidate.get_node().into());
        let least_hash = &mut hashes[(hash >> u16::BITS) as usize % SIGNATURE_LENGTH];
        *least_hash = hash.min(*least_hash);
    }
    hashes.map(|hash| hash as u16)
}

/// Two fields of a header that every insert changes.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct InsertMark(u32, u32);

impl InsertMark {
    pub fn from_header(header: &Header) -> Self {
        Self(header.counts.slot_count, header.allocation_cursor)
    }
}

/// The inserts of one batch.
#[derive(Default)]
pub struct NewPoints {
    pub nodes: Vec<u32>,
    /// Under the quantizer of their batch, concatenated.
    pub codes: Vec<CodeLine>,
    pub line_count: usize,
    /// Of the graph after their batch.
    pub mark: InsertMark,
    /// By block, element and point.
    signatures: Vec<[[u16; BLOCK_POINT_COUNT]; SIGNATURE_LENGTH]>,
}

impl NewPoints {
    #[inline(always)]
    pub fn get_code(&self, index: u32) -> &[CodeLine] {
        &self.codes[index as usize * self.line_count..][..self.line_count]
    }

    pub fn set_signatures(&mut self, signatures: impl Iterator<Item = Signature>) {
        self.signatures = bytemuck::zeroed_vec(self.nodes.len().div_ceil(BLOCK_POINT_COUNT));
        for (index, signature) in signatures.enumerate() {
            for (lanes, element) in self.signatures[index / BLOCK_POINT_COUNT]
                .iter_mut()
                .zip(signature)
            {
                lanes[index % BLOCK_POINT_COUNT] = element;
            }
        }
    }

    /// Calls `visit` with each index below `end` whose point matches `signature`, in descending order.
    #[inline(always)]
    fn visit_matches(&self, signature: Option<Signature>, end: usize, mut visit: impl FnMut(u32)) {
        let Some(signature) = signature else {
            return (0..end as u32)
                .rev()
                .take(MAX_MEASURED_COUNT)
                .for_each(visit);
        };
        let blocks = self.signatures[..end.div_ceil(BLOCK_POINT_COUNT)].iter();
        for (block_index, block) in blocks
            .enumerate()
            .rev()
            .take(MAX_POINT_COUNT / BLOCK_POINT_COUNT)
        {
            let mut differences = [u16::MAX; BLOCK_POINT_COUNT];
            for (lanes, element) in block.iter().zip(signature) {
                for lane in 0..BLOCK_POINT_COUNT {
                    differences[lane] = differences[lane].min(lanes[lane] ^ element);
                }
            }
            if differences.iter().fold(false, |has_match, &difference| {
                has_match | (difference == 0)
            }) {
                for lane in (0..BLOCK_POINT_COUNT)
                    .rev()
                    .filter(|&lane| differences[lane] == 0)
                {
                    let index = block_index * BLOCK_POINT_COUNT + lane;
                    if index < end {
                        visit(index as u32);
                    }
                }
            }
        }
    }
}

#[derive(Default)]
pub struct NewPointScan {
    /// The latest first.
    points: Vec<Endpoint>,
    /// Into `points`.
    indexes: Vec<u32>,
    /// By point.
    distances: Vec<f32>,
    code_query: CodeQuery,
    exact_query: ExactQuery,
    buffer: Vec<u8>,
}

impl NewPointScan {
    /// Appends the candidates for the insert `node` that its traversal of `extent` could not reach.
    pub fn append_near_points(
        &mut self,
        batch: &GraphBatch<'_>,
        node: Endpoint,
        extent: &SearchExtent,
        output: &mut Vec<Endpoint>,
    ) {
        run_vectorized(
            #[inline(always)]
            || self.select_points(batch, node, extent),
        );
        if self.points.is_empty() {
            return;
        }
        self.measure_points(batch, node, extent);
        let is_linkable =
            |point: &Endpoint| point.insert_index.is_some() || batch.is_linkable(point.node);
        let width = batch.graph.config.insert_beam_width;
        if self.indexes.len() > width {
            let oldest_points = self.points.iter().rev().take(DISTANT_POINT_COUNT);
            output.extend(oldest_points.copied().filter(is_linkable));
            self.indexes.select_nth_unstable_by_key(width, |&index| {
                Candidate::new(index, self.distances[index as usize])
            });
            self.indexes.truncate(width);
        }
        let near_points = self
            .indexes
            .iter()
            .map(|&index| self.points[index as usize]);
        output.extend(near_points.filter(is_linkable));
    }

    #[inline(always)]
    fn select_points(&mut self, batch: &GraphBatch<'_>, node: Endpoint, extent: &SearchExtent) {
        let insert_index = node.insert_index.expect("node must be an insert") as usize;
        let list_missed_points = || {
            (batch.base.pending.list_recent_points())
                .take_while(|points| points.mark != extent.mark)
        };
        let missed_count: usize = list_missed_points().map(|points| points.nodes.len()).sum();
        let signature = Some(extent.signature).filter(|_| {
            (insert_index + missed_count) * MIN_NODES_PER_POINT <= extent.live_count as usize
                && !extent.radius.is_nan()
                && !extent.has_tie
        });
        let points = &mut self.points;
        points.clear();
        (batch.points).visit_matches(signature, insert_index, |index| {
            points.push(batch.get_insert(index))
        });
        for missed in list_missed_points() {
            if points.len() >= MAX_MEASURED_COUNT {
                break;
            }
            missed.visit_matches(signature, missed.nodes.len(), |index| {
                let node = missed.nodes[index as usize];
                // A free slot may have neither a vector nor a code.
                if batch.was_live(node) {
                    points.push(Endpoint::from_stored(node));
                }
            });
        }
        points.truncate(MAX_MEASURED_COUNT);
    }

    /// Fills `indexes` with the points within the radius of `extent`, and their `distances`.
    fn measure_points(&mut self, batch: &GraphBatch<'_>, node: Endpoint, extent: &SearchExtent) {
        let Self {
            points,
            indexes,
            distances,
            ..
        } = self;
        let config = &batch.graph.config;
        indexes.clear();
        indexes.extend(0..points.len() as u32);
        distances.resize(points.len(), 0.0);
        let retain_within = |indexes: &mut Vec<u32>, distances: &[f32], radius: f32| {
            indexes.retain(|&index| radius.is_nan() || distances[index as usize] < radius);
        };
        if let Some(codes) = &batch.view.codes {
            let code = batch.get_code(codes, node);
            self.code_query.set_code(code, config.link_measure);
            self.code_query.estimate_distances(
                indexes,
                #[inline(always)]
                |index| batch.get_code(codes, points[index as usize]),
                distances,
            );
            let noise_floor = CodeQuery::compute_noise_floor(code, config.link_measure);
            let unresolved_count = distances
                .iter()
                .filter(|&&distance| distance <= noise_floor)
                .count();
            if !extent.is_exact && config.are_codes_sufficient(noise_floor, unresolved_count) {
                return retain_within(indexes, distances, extent.radius);
            }
            if noise_floor.is_finite() {
                retain_within(indexes, distances, extent.radius + noise_floor);
            }
        }
        let query = &mut self.exact_query;
        query.set_vector(
            config.link_measure,
            config.format,
            batch.read_vector(node, &mut self.buffer),
        );
        for &index in &*indexes {
            let point = points[index as usize];
            let distance = query.compute_distance(batch.read_vector(point, &mut self.buffer));
            distances[index as usize] = separate_tie(distance, node.node, point.node);
        }
        if extent.is_exact {
            retain_within(indexes, distances, extent.radius);
        }
    }
}
