//! Rejects by their short codes the members of cells that are unlikely to be within a threshold.
//!
//! Invariant: `retain_candidates` decides, from the pinned codes and centroids alone. `prune_pages` only
//! anticipates it, so it may skip any page, and pages may differ between nodes.

use super::cell_order::CellOrder;
use crate::cells::CellId;
use crate::cells::members::PAGE_ENTRY_COUNT;
use crate::graph::View;
use crate::search::beam::Candidate;
use crate::search::probe::CodeProbe;
use vecgraft_distance::{CodeQuery, DistancePredictions, ShortEncoder, ShortQuery, ShortTest};

/// A member is rejected if its short code is beyond the threshold by this many standard deviations of
/// its error: in a search for the nearest nodes, and in a range.
const NEAREST_MARGIN: f32 = 2.0;
const RANGE_MARGIN: f32 = 2.8;
/// The threshold exceeds the estimate for the last result by this many standard deviations of that
/// estimate, and a range's radius by this many of the quantization noise.
const THRESHOLD_MARGIN: f32 = 2.0;
const RANGE_NOISE_MARGIN: f32 = 3.0;
/// Reading a page costs as much as reading this many cache lines at random for each of its own.
const PAGE_LINE_COST: f32 = 0.3;
/// Pages are requested this many bytes before they are read.
const PREFETCH_BYTES: usize = 6 << 10;

#[derive(Default)]
pub(super) struct CellPruning {
    /// Unlike that of a scan's probe, its estimates are not lowered.
    code_query: CodeQuery,
    query: ShortQuery,
    /// Infinite while no member is rejected.
    threshold: f32,
    noise_margin: f32,
    encoder: ShortEncoder,
    /// The cells of one call of `prune_pages`, and for each tested page its index there and in them.
    tests: Vec<(CellId, ShortTest)>,
    tested_pages: Vec<(u32, u32)>,
    masks: Vec<u64>,
    nodes: Vec<u32>,
    distances: Vec<f32>,
    predictions: DistancePredictions,
}

impl CellPruning {
    /// Without a `radius`, nothing is rejected before `update_threshold`.
    pub fn start_scan(&mut self, query: &CodeQuery, radius: Option<f32>) {
        self.code_query.clone_from(query);
        let margin;
        (self.threshold, margin, self.noise_margin) = match radius {
            Some(radius) => (radius, RANGE_MARGIN, RANGE_NOISE_MARGIN),
            None => (f32::INFINITY, NEAREST_MARGIN, 0.0),
        };
        self.query.set_query(query, margin);
    }

    /// Lowers the threshold to that of the results if those were `results`.
    pub fn update_threshold(&mut self, probe: &CodeProbe<'_>, results: &[Candidate]) {
        let nodes = results.iter().map(|result| result.get_node());
        if self.nodes.iter().copied().eq(nodes.clone()) && self.threshold.is_finite() {
            return;
        }
        self.nodes.clear();
        self.nodes.extend(nodes);
        let mut probe = *probe;
        probe.query = &self.code_query;
        (probe.rows).estimate_distances(probe.codes, probe.query, &self.nodes, &mut self.distances);
        let estimates = self.distances.iter().copied();
        probe.predict_distances(&self.nodes, estimates.clone(), &mut self.predictions);
        let margin = THRESHOLD_MARGIN;
        let bounds = (estimates.zip(&self.predictions.deviations))
            .map(|(estimate, deviation)| estimate + margin * deviation);
        self.threshold = (self.threshold).min(bounds.reduce(f32::max).unwrap_or(f32::INFINITY));
    }

    /// Returns `None` if no member of `cell` is rejected.
    #[inline(always)]
    fn create_test(&self, view: &View, order: &CellOrder, cell: CellId) -> Option<ShortTest> {
        let centroid = view.cells.centroids.find_centroid(cell)?;
        let slack = self.threshold - order.get_distance(cell);
        (slack.is_finite()).then(|| self.query.create_test(centroid, slack, self.noise_margin))
    }

    /// Clears bits of `masks`, one for each of `pages`, which were listed for `cells`. Returns the number
    /// of tested members.
    pub fn prune_pages(
        &mut self,
        (view, probe): (&View, &CodeProbe<'_>),
        order: &CellOrder,
        (pages, cells): (&[u32], &[CellId]),
        masks: &mut [u64],
    ) -> usize {
        let (short_codes, code_bytes) = (&probe.codes.short_codes, probe.codes.get_code_bytes());
        let page_limit = short_codes.get_page_limit();
        let page_bytes = PAGE_ENTRY_COUNT * short_codes.get_code_bytes();
        let min_count = (PAGE_LINE_COST * page_bytes as f32 / code_bytes as f32) as u32;
        self.tests.clear();
        self.tested_pages.clear();
        let mut selected_count = 0;
        for (index, (&cell, mask)) in cells.iter().zip(&*masks).enumerate() {
            if mask.count_ones() < min_count || pages[index] as usize >= page_limit {
                continue;
            }
            if self.tests.last().is_none_or(|last| last.0 != cell) {
                let Some(test) = self.create_test(view, order, cell) else {
                    continue;
                };
                self.tests.push((cell, test));
            }
            (self.tested_pages).push((index as u32, self.tests.len() as u32 - 1));
            selected_count += mask.count_ones() as usize;
        }
        let (tests, tested_pages) = (&self.tests[..], &self.tested_pages[..]);
        let prefetch_page =
            |&(index, _): &(u32, u32)| short_codes.prefetch_page(pages[index as usize]);
        let distance = PREFETCH_BYTES.div_ceil(page_bytes);
        tested_pages.iter().take(distance).for_each(prefetch_page);
        self.masks.resize(tested_pages.len(), 0);
        self.query.test_pages(
            #[inline(always)]
            |index| {
                tested_pages
                    .get(index + distance)
                    .inspect(|page| prefetch_page(page));
                let (page_index, test_index) = tested_pages[index];
                let page = short_codes.get_page(pages[page_index as usize]);
                (page, &tests[test_index as usize].1)
            },
            &mut self.masks,
        );
        for (&(index, _), &accepted) in tested_pages.iter().zip(&self.masks) {
            if short_codes.is_current(cells[index as usize], view) {
                masks[index as usize] &= accepted;
            }
        }
        probe.count_reads(tested_pages.len() * page_bytes / code_bytes);
        selected_count
    }

    /// Removes the rejected ones of `candidates`, which must be live.
    pub fn retain_candidates(
        &mut self,
        (view, probe): (&View, &CodeProbe<'_>),
        order: &CellOrder,
        candidates: &mut Vec<(CellId, Candidate)>,
    ) {
        candidates.sort_unstable_by_key(|&(cell, _)| cell);
        let mut last_cell = None;
        candidates.retain(|&(cell, candidate)| {
            let centroid = view.cells.centroids.find_centroid(cell);
            let Some((test, (code, radius))) = self.create_test(view, order, cell).zip(centroid)
            else {
                return true;
            };
            if last_cell.replace(cell) != Some(cell) {
                self.encoder.set_centroid(code, radius);
            }
            (probe.rows).read_code(probe.codes, candidate.get_node(), |code| {
                self.query.test_code(&test, self.encoder.encode_code(code))
            })
        });
    }
}
