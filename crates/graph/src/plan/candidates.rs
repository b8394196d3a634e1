//! Finds the stored nodes that a vector could link to, by a traversal of the applied graph.

use super::batch::{Endpoint, GraphBatch};
use super::hubs::{HubProbe, HubSearch};
use super::new_points::{InsertMark, Signature, compute_signature};
use super::ties::{SeparatingProbe, is_tie};
use crate::SearchScratch;
use crate::config::Config;
use crate::search::RowReader;
use crate::search::beam::BeamLimits;
use crate::search::probe::ExactProbe;
use crate::search::traversal::{Routing, Traversal};
use vecgraft_distance::CodeQuery;
use vecgraft_model::SlotIndex;

/// The expansions allowed, per beam entry, for finding live nodes among dead ones.
const LIVE_SEARCH_BUDGET: usize = 16;
/// Codes are not used if one in this many of a beam's nodes is below their noise floor.
const UNRESOLVED_DIVISOR: usize = 4;

/// An insert continues within this distance margin of its neighbor at this rank, up to this many expansions for each
/// beam entry. The neighbors that only a long search finds are the links that hard queries need:
/// see `journal/insert-slack.md`.
const INSERT_DISTANCE_MARGIN: f32 = 0.32;
const DISTANCE_MARGIN_RANK: usize = 10;
const EXPANSIONS_PER_BEAM_ENTRY: usize = 3;

impl Config {
    /// Returns whether codes can rank a beam that has `unresolved_count` nodes below `noise_floor`.
    pub(super) fn are_codes_sufficient(&self, noise_floor: f32, unresolved_count: usize) -> bool {
        noise_floor.is_finite() && unresolved_count < self.insert_beam_width / UNRESOLVED_DIVISOR
    }
}

/// What a traversal has covered.
#[derive(Clone, Copy, Default)]
pub struct SearchExtent {
    /// The distance of the beam's last node. It is NaN if the beam is not full.
    pub radius: f32,
    /// Whether it measured full-precision vectors.
    pub is_exact: bool,
    pub signature: Signature,
    /// Of the graph when it began.
    pub mark: InsertMark,
    pub live_count: u32,
    /// If it measured full-precision vectors: whether one equals the query.
    pub has_tie: bool,
}

#[derive(Default)]
pub struct CandidateFinder {
    pub search: SearchScratch,
    pub hub_search: HubSearch,
    expanded_nodes: Vec<u32>,
}

/// Runs `traversal` from the sampled and the long entry points, and past the hubs that it meets.
/// Appends the expanded nodes to `expanded_nodes`. Returns the radius of a lifted beam, or else 0.
fn traverse_from_entry_points(
    (traversal, hub_search): (&mut Traversal, &mut HubSearch),
    probe: &mut impl HubProbe,
    rows: RowReader<'_>,
    [entry_points, long_points]: [&[u32]; 2],
    limits: BeamLimits,
    expanded_nodes: &mut Vec<u32>,
) -> f32 {
    traversal.seed_from_entry_points(probe, entry_points);
    traversal.traverse_links(probe, rows, limits, None);
    traversal.resume_from_entry_points(probe, rows, long_points, None);
    let mut lifted_radius = 0.0;
    // `append_distant_candidates` handles a beam of several groups at a lower cost.
    hub_search.hubs.requires_majority = true;
    hub_search.bypass_hubs(
        probe,
        traversal.beam.get_candidates(),
        rows.get_width(),
        |lifted, probe| {
            lifted.seed_from_entry_points(probe, entry_points);
            lifted.traverse_links(probe, rows, limits, None);
            expanded_nodes.extend(&lifted.expanded_nodes);
            lifted_radius = lifted
                .beam
                .get_candidates()
                .last()
                .map_or(0.0, |last| last.get_distance());
        },
    );
    traversal.resume_from_entry_points(probe, rows, &hub_search.nodes, None);
    expanded_nodes.extend(&traversal.expanded_nodes);
    lifted_radius
}

/// Continues `traversal` within the distance margin, and appends the nodes that thereby enter its beam.
fn extend_traversal(
    traversal: &mut Traversal,
    probe: &mut impl HubProbe,
    rows: RowReader<'_>,
    expanded_nodes: &mut Vec<u32>,
) {
    let old_candidates = traversal.beam.get_candidates().to_vec();
    let limits = &mut traversal.beam.limits;
    (limits.distance_margin, limits.result_count) = (INSERT_DISTANCE_MARGIN, DISTANCE_MARGIN_RANK);
    limits.max_expansion_count = EXPANSIONS_PER_BEAM_ENTRY * limits.width;
    traversal.expand_nodes(probe, rows, &mut |_| true, Routing::AllNodes);
    let new_candidates = (traversal.beam.get_candidates().iter())
        .filter(|candidate| old_candidates.binary_search(candidate).is_err());
    expanded_nodes.extend(new_candidates.map(|candidate| candidate.get_node()));
}

impl CandidateFinder {
    /// Appends candidates for `node` to `output`. They may repeat and may include `node`.
    pub fn find_candidates(
        &mut self,
        batch: &GraphBatch<'_>,
        node: Endpoint,
        vector: &[u8],
        output: &mut Vec<Endpoint>,
    ) -> SearchExtent {
        let GraphBatch { graph, vectors, .. } = *batch;
        // The entry points of `batch.view` may be pending inserts.
        let applied_view = (!batch.base.pending.is_empty()).then(|| graph.view.load_full());
        let view = applied_view.as_deref().unwrap_or(batch.view);
        let (rows, config) = (graph.read_rows(None), &graph.config);
        // A stored node must find better neighbors than those it has: see `journal/write-cpu.md`.
        let limits = BeamLimits::from_width(match node.insert_index {
            Some(_) => config.insert_beam_width,
            None => config.insert_beam_width * 4 / 3,
        });
        let (entry_points, long_points) = match batch.is_reset {
            true => Default::default(),
            false => (view.get_sampled_points(), view.get_norm_points()),
        };
        graph.prepare_query(view, vector, config.link_measure, &mut self.search);
        let SearchScratch {
            code,
            exact,
            traversal,
            ..
        } = &mut self.search;
        let hub_search = &mut self.hub_search;
        hub_search.clear_search();
        let mut exact_probe = SeparatingProbe {
            inner: ExactProbe {
                rows,
                vectors,
                scratch: exact,
            },
            node: node.node,
        };
        let mut extent = SearchExtent {
            is_exact: true,
            mark: InsertMark::from_header(&view.header),
            live_count: view.header.counts.live_count,
            ..SearchExtent::default()
        };
        self.expanded_nodes.clear();
        let points = [entry_points, long_points];
        let lifted_radius;
        if let Some(codes) = &view.codes {
            let mut probe = code.create_probe(rows, codes);
            lifted_radius = traverse_from_entry_points(
                (traversal, hub_search),
                &mut probe,
                rows,
                points,
                limits,
                &mut self.expanded_nodes,
            );
            let noise_floor =
                CodeQuery::compute_noise_floor(batch.get_code(codes, node), config.link_measure);
            let stored_count = (traversal.beam.get_candidates())
                .partition_point(|candidate| candidate.get_distance() <= noise_floor);
            if config.are_codes_sufficient(noise_floor, stored_count) {
                extent.is_exact = false;
                if node.insert_index.is_some() {
                    extend_traversal(traversal, &mut probe, rows, &mut self.expanded_nodes);
                }
            } else {
                traversal.traverse_links(&mut exact_probe, rows, limits, None);
                self.expanded_nodes.extend(&traversal.expanded_nodes);
            }
        } else {
            lifted_radius = traverse_from_entry_points(
                (traversal, hub_search),
                &mut exact_probe,
                rows,
                points,
                limits,
                &mut self.expanded_nodes,
            );
        }
        if extent.is_exact {
            let nearest = traversal.beam.get_candidates().first();
            extent.has_tie = nearest.is_some_and(|nearest| is_tie(nearest.get_distance()));
        }
        extent.signature = compute_signature(traversal.beam.get_candidates());
        extent.radius = match traversal.beam.get_candidates().last() {
            Some(last) if !traversal.beam.is_complete() => last.get_distance().max(lifted_radius),
            _ => f32::NAN,
        };

        // The nodes on the way to the beam provide the long links.
        let start = output.len();
        (self.expanded_nodes.iter()).for_each(|&node| batch.base.prefetch_state(node));
        output.extend(
            (self.expanded_nodes.iter())
                .filter(|&&node| batch.is_linkable(node))
                .map(|&node| Endpoint::from_stored(node)),
        );
        if output.len() - start < config.row_width && !traversal.beam.is_complete() {
            traversal.start_run(BeamLimits {
                max_expansion_count: LIVE_SEARCH_BUDGET * limits.width,
                ..BeamLimits::from_width(config.row_width)
            });
            traversal.add_seeds(&mut exact_probe, entry_points);
            let filter = &mut |node: SlotIndex| rows.is_live(node.0) && batch.is_linkable(node.0);
            traversal.expand_nodes(&mut exact_probe, rows, filter, Routing::AllNodes);
            let candidates = traversal.beam.get_candidates().iter();
            output.extend(candidates.map(|candidate| Endpoint::from_stored(candidate.get_node())));
        }
        extent
    }
}
