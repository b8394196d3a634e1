//! Finds the nodes that a vector could link to: stored ones by traversal, and those that a traversal
//! cannot reach yet by comparing with each.

use super::batch::{Batch, Endpoint};
use super::hubs::{HubProbe, HubSearch};
use super::new_points::NewPointScan;
use super::ties::{SeparatingProbe, is_tie};
use crate::SearchScratch;
use crate::search::RowReader;
use crate::search::beam::BeamLimits;
use crate::search::probe::ExactProbe;
use crate::search::traversal::Traversal;
use vecgraft_distance::CodeQuery;

/// The distance computations allowed, per beam entry, for finding live nodes among dead ones.
const LIVE_SEARCH_BUDGET: usize = 256;

/// What a traversal has covered.
#[derive(Clone, Copy, Default)]
pub struct SearchExtent {
    /// The distance of the beam's last node. It is NaN if the beam is not full.
    pub radius: f32,
    /// Whether it measured full-precision vectors.
    pub is_exact: bool,
    /// If it measured codes: the nodes in the beam that are below their noise floor.
    pub unresolved_count: usize,
    /// If it measured full-precision vectors: whether one equals the query.
    pub has_tie: bool,
}

#[derive(Default)]
pub struct CandidateFinder {
    pub search: SearchScratch,
    pub hub_search: HubSearch,
    scan: NewPointScan,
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

impl CandidateFinder {
    /// Appends candidates for `node` to `output`. They may repeat and may include `node`.
    pub fn find_candidates(
        &mut self,
        batch: &Batch<'_>,
        node: Endpoint,
        vector: &[u8],
        output: &mut Vec<Endpoint>,
    ) -> SearchExtent {
        let Batch {
            graph,
            view,
            vectors,
            ..
        } = *batch;
        let (rows, config) = (graph.read_rows(None), &graph.config);
        // A stored node has its links as further candidates.
        let limits = BeamLimits::from_width(match node.insert_index {
            Some(_) => config.insert_beam_width,
            None => config.insert_beam_width / 2,
        });
        let (entry_points, long_points) = match batch.is_reset {
            true => Default::default(),
            false => (view.get_sampled_points(), view.get_norm_points()),
        };
        self.scan
            .select_points(batch.list_earlier_points(node, false));

        graph.prepare_query(view, vector, config.link_measure, &mut self.search);
        let SearchScratch {
            code,
            exact,
            traversal,
            filtered,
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
            if (self.scan).estimate_distances(batch, &code.query, noise_floor, stored_count) {
                (extent.is_exact, extent.unresolved_count) = (false, stored_count);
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
            (self.scan).compute_distances(batch, &exact_probe.inner.scratch.query, node);
        }
        extent.radius = match traversal.beam.get_candidates().last() {
            Some(last) if !traversal.beam.is_complete() => last.get_distance().max(lifted_radius),
            _ => f32::NAN,
        };

        // The nodes on the way to the beam provide the long links.
        let start = output.len();
        output.extend(
            (self.expanded_nodes.iter())
                .filter(|&&node| batch.stays_live(node))
                .map(|&node| Endpoint::from_stored(node)),
        );
        if output.len() - start < config.row_width && !traversal.beam.is_complete() {
            filtered.traverse_links(
                &mut exact_probe,
                rows,
                entry_points,
                config.row_width,
                &mut |node| batch.stays_live(node),
                LIVE_SEARCH_BUDGET * limits.width,
            );
            output.extend(
                filtered
                    .candidates
                    .iter()
                    .map(|candidate| Endpoint::from_stored(candidate.get_node())),
            );
        }
        self.scan.append_near_points(batch, extent.radius, output);
        extent
    }

    /// Appends the candidates for the insert `node` that an earlier traversal of `extent` could not
    /// reach. Returns `false` if the codes cannot separate them.
    pub fn find_missed_candidates(
        &mut self,
        batch: &Batch<'_>,
        node: Endpoint,
        extent: SearchExtent,
        output: &mut Vec<Endpoint>,
    ) -> bool {
        let (config, search) = (&batch.graph.config, &mut self.search);
        self.scan
            .select_points(batch.list_earlier_points(node, true));
        if let Some(codes) = batch.view.codes.as_ref().filter(|_| !extent.is_exact) {
            let (code, query) = (batch.get_code(codes, node), &mut search.code.query);
            query.set_code(code, config.link_measure);
            let noise_floor = CodeQuery::compute_noise_floor(code, config.link_measure);
            if !(self.scan).estimate_distances(batch, query, noise_floor, extent.unresolved_count) {
                return false;
            }
        } else {
            let index = node.insert_index.expect("only an insert has a hint");
            let (vector, query) = (batch.inserts[index as usize].1, &mut search.exact.query);
            query.set_vector(config.link_measure, config.format, vector);
            self.scan.compute_distances(batch, query, node);
        }
        self.scan.append_near_points(batch, extent.radius, output);
        true
    }
}
