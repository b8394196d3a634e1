//! Rejects by their short codes the members of cells that are unlikely to be within a threshold.
//!
//! Invariant: `retain_candidates` decides, from the pinned codes and centroids alone. `prune_pages` only
//! anticipates it, so it may skip any page, and pages may differ between nodes.

use super::cell_order::CellOrder;
use super::cell_scan::CellTask;
use crate::cells::CellId;
use crate::cells::members::PAGE_ENTRY_COUNT;
use crate::graph::View;
use crate::search::beam::Candidate;
use crate::search::probe::CodeProbe;
use std::hint::select_unpredictable;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_distance::{CodeQuery, DistancePredictions, ShortEncoder, ShortQuery, ShortTest};
use vecgraft_memory::{prefetch_cache_line, prefetch_to_second_level};

/// A member is rejected if its short code is beyond the threshold by this many standard deviations of
/// its error: in a search for the nearest nodes, and in a range.
const NEAREST_MARGIN: f32 = 2.4;
const RANGE_MARGIN: f32 = 2.8;
/// The threshold exceeds the estimate for the last result by this many standard deviations of that
/// estimate, and a range's radius by this many of the quantization noise.
const THRESHOLD_MARGIN: f32 = 2.0;
const RANGE_NOISE_MARGIN: f32 = 3.0;
/// The last results, of which the least certain sets the threshold.
const JUDGED_COUNT: usize = 16;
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
    /// The tested cells of one call of `prune_pages`, and for each tested page its index there and in them.
    cells: Vec<CellId>,
    tests: Vec<ShortTest>,
    tested_pages: Vec<(u32, u32)>,
    /// Whether `tests` has those of all cells instead.
    has_all_tests: bool,
    masks: Vec<u64>,
    nodes: Vec<u32>,
    distances: Vec<f32>,
    predictions: DistancePredictions,
}

impl CellPruning {
    /// Without a `radius`, nothing is rejected before `update_threshold`.
    pub fn start_scan(&mut self, query: &CodeQuery, radius: Option<f32>) {
        self.code_query.clone_from(query);
        self.has_all_tests = false;
        let margin;
        (self.threshold, margin, self.noise_margin) = match radius {
            Some(radius) => (radius, RANGE_MARGIN, RANGE_NOISE_MARGIN),
            None => (f32::INFINITY, NEAREST_MARGIN, 0.0),
        };
        self.query.set_query(query, margin);
    }

    pub fn get_threshold(&self) -> f32 {
        self.threshold
    }

    /// Lowers the threshold to what the first `result_count` of the sorted `candidates` need. If it
    /// `is_proof`, it is to exceed their exact distances, which lie beyond estimates with a residual.
    pub fn update_threshold(
        &mut self,
        probe: &CodeProbe<'_>,
        (candidates, result_count): (&[Candidate], usize),
        is_proof: bool,
    ) {
        let judged = &candidates[result_count.saturating_sub(JUDGED_COUNT)..result_count];
        self.nodes.clear();
        (self.nodes).extend((judged.iter().chain(candidates.last())).map(|one| one.get_node()));
        let mut probe = *probe;
        probe.query = &self.code_query;
        (probe.rows).estimate_distances(probe.codes, probe.query, &self.nodes, &mut self.distances);
        probe.predict_distances(
            &self.nodes,
            self.distances.iter().copied(),
            &mut self.predictions,
        );
        let DistancePredictions {
            means, deviations, ..
        } = &self.predictions;
        let centers = if is_proof { means } else { &self.distances };
        let bounds = (centers.iter().zip(&deviations[..judged.len()]))
            .map(|(center, deviation)| center + THRESHOLD_MARGIN * deviation);
        // No node beyond the last candidate becomes one.
        let last_bound = self.distances[judged.len()]
            + THRESHOLD_MARGIN * self.predictions.noise_deviations[judged.len()];
        let bound = bounds.reduce(f32::max).unwrap_or(f32::INFINITY);
        self.threshold = self.threshold.min(bound).min(last_bound);
    }

    /// Returns `None` if no member of `cell` is rejected.
    #[inline(always)]
    fn create_test(&self, view: &View, order: &CellOrder, cell: CellId) -> Option<ShortTest> {
        let centroid = view.cells.centroids.find_centroid(cell)?;
        let slack = self.threshold - order.get_distance(cell);
        (slack.is_finite()).then(|| self.query.create_test(centroid, slack, self.noise_margin))
    }

    /// Speeds up `prune_pages` for pages in any order. The threshold must not change afterwards.
    pub fn create_all_tests(&mut self, view: &View, order: &CellOrder) {
        self.cells.clear();
        (self.cells).extend((0..order.cells.len()).map(|cell| cell as CellId));
        self.create_tests(view, order);
        self.has_all_tests = true;
    }

    /// Fills `tests` with those of `cells`.
    #[inline(always)]
    fn create_tests(&mut self, view: &View, order: &CellOrder) {
        self.tests.clear();
        for &cell in &self.cells {
            let test = self.create_test(view, order, cell);
            self.tests.push(test.unwrap_or(ShortTest::ACCEPT_ALL));
        }
    }

    /// Clears bits of `masks`, one for each of `pages`, which were listed for `cells`. It keeps those in the
    /// sample with `sample_index`. Returns the number of tested members.
    #[inline(always)]
    pub fn prune_pages(
        &mut self,
        task: &CellTask,
        (order, sample_index): (&CellOrder, Option<usize>),
        (pages, cells): (&[u32], &[CellId]),
        masks: &mut [u64],
    ) -> usize {
        let (view, codes) = (task.view, task.probe.codes);
        let (short_codes, code_bytes) = (&codes.short_codes, codes.get_code_bytes());
        let page_limit = short_codes.get_page_limit() * usize::from(self.threshold.is_finite());
        let page_bytes = PAGE_ENTRY_COUNT * short_codes.get_code_bytes();
        let min_count = (PAGE_LINE_COST * page_bytes as f32 / code_bytes as f32) as u32;
        // Whether a page is tested is unpredictable, so the pages and their cells are listed without a branch.
        self.tested_pages.resize(pages.len(), (0, 0));
        self.cells.resize(pages.len(), 0);
        let (mut page_count, mut cell_count, mut selected_count) = (0, 0, 0);
        let mut last_cell = u32::MAX;
        for (index, ((&page, &cell), mask)) in pages.iter().zip(cells).zip(&*masks).enumerate() {
            let is_tested = (mask.count_ones() >= min_count) & ((page as usize) < page_limit);
            self.cells[cell_count] = cell;
            cell_count += usize::from(is_tested & (u32::from(cell) != last_cell));
            last_cell = select_unpredictable(is_tested, cell.into(), last_cell);
            self.tested_pages[page_count] = (index as u32, (cell_count as u32).wrapping_sub(1));
            page_count += usize::from(is_tested);
            selected_count += usize::from(is_tested) * mask.count_ones() as usize;
        }
        if self.has_all_tests {
            for (index, test_index) in &mut self.tested_pages[..page_count] {
                *test_index = cells[*index as usize].into();
            }
        } else {
            self.cells.truncate(cell_count);
            for &cell in &self.cells {
                view.cells.centroids.prefetch_centroid(cell);
                order.prefetch_distance(cell);
                short_codes.prefetch_cell(cell);
            }
            self.create_tests(view, order);
        }
        let (tests, tested_pages) = (&self.tests[..], &self.tested_pages[..page_count]);
        let get_sample = sample_index.map(|index| task.members.create_sample_getter(index));
        let prefetch_page = |&(index, test_index): &(u32, u32)| {
            short_codes.prefetch_page(pages[index as usize]);
            prefetch_cache_line(std::ptr::from_ref(&tests[test_index as usize]).cast());
            if let Some(get_sample) = &get_sample {
                prefetch_to_second_level(get_sample(pages[index as usize]).as_ptr().cast());
            }
        };
        let distance = PREFETCH_BYTES.div_ceil(page_bytes);
        tested_pages.iter().take(distance).for_each(prefetch_page);
        self.masks.resize(page_count, 0);
        self.query.test_pages(
            #[inline(always)]
            |index| {
                if let Some(later_page) = tested_pages.get(index + distance) {
                    prefetch_page(later_page);
                }
                let (page_index, test_index) = tested_pages[index];
                let page = short_codes.get_page(pages[page_index as usize]);
                (page, &tests[test_index as usize])
            },
            &mut self.masks,
        );
        for (&(index, _), &accepted) in tested_pages.iter().zip(&self.masks) {
            let index = index as usize;
            if short_codes.is_current(cells[index], view) {
                let sample = get_sample
                    .as_ref()
                    .map(|get_sample| get_sample(pages[index]));
                masks[index] &= accepted | sample.map_or(0, |mask| mask.load(Relaxed));
            }
        }
        (task.probe).count_reads(page_count * page_bytes / code_bytes);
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
        for &(cell, _) in &*candidates {
            view.cells.centroids.prefetch_centroid(cell);
            order.prefetch_distance(cell);
        }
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
