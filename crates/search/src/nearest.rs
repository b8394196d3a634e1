//! Proposes the hits of a KNN search.

use crate::exact::NearestCollector;
use crate::plan::VectorClause;
use crate::resolve::Proposal;
use crate::source::ClauseSource;
use crate::{Hit, Interruption, Search, SearchContext};
use vecgraft_graph::{Graph, Neighbor, SearchMethod, SearchQuery, SearchWork, add_boundary_count};
use vecgraft_model::{Filter, KnnClause};
use vecgraft_state::effort::{SCAN_LEVEL, SearchKind, plan_traversal};

/// Above this many slots per live node, listing the documents is cheaper than reading all labels.
const MAX_SCANNED_SLOTS_PER_NODE: u32 = 32;

/// What a method needs to find the nearest nodes.
#[derive(Clone, Copy)]
pub(crate) struct NearestQuery<'a> {
    pub clause: &'a VectorClause,
    /// Positive.
    pub result_count: usize,
    pub live_count: u32,
    /// `None` for an exact search.
    pub approximation: Option<(&'a Graph, SearchQuery<'a>)>,
}

impl SearchContext {
    /// Returns the nodes that the last `KNN` search proposed, in no particular order.
    pub fn get_neighbors(&self) -> &[Neighbor] {
        &self.neighbors
    }

    /// Returns the work of the last attempt of the last search.
    pub fn get_work(&self) -> SearchWork {
        self.work
    }
}

impl Search<'_> {
    /// Fills `context.hits`.
    pub(crate) fn propose_nearest(&mut self, knn: &KnnClause) -> Result<Proposal, Interruption> {
        self.context.hits.clear();
        if knn.neighbor_count == 0 {
            return Ok(Proposal::Nearest {
                neighbor_count: 0,
                max_distance: None,
            });
        }
        let clause = self
            .plan
            .clauses
            .last()
            .expect("a KNN clause must be bound");
        let table = &*clause.table;
        let (graph, live_count) = self.load_graph(clause).ok_or(Interruption::Restart)?;
        let result_count = self.attempt.add_spare_hits(match clause.fine_distances {
            Some(_) => add_boundary_count(knn.neighbor_count),
            None => knn.neighbor_count,
        });
        let pinned = self.find_pinned_graph(clause);
        let kind = SearchKind::new(self.request.filter != Filter::All, knn.neighbor_count);
        let levels = (self.context.fixed_levels)
            .or_else(|| clause.effort_model.find_levels(table, &clause.vector, kind));
        let may_check_hits =
            self.context.fixed_levels.is_none() || self.catalog.allows_checked_probes();
        let plan_query = |levels| NearestQuery {
            clause,
            result_count,
            live_count,
            approximation: plan_traversal(
                table,
                live_count,
                levels,
                &clause.vector,
                result_count,
                Some(knn),
            )
            .map(|traversal| {
                (
                    &*graph,
                    SearchQuery {
                        pinned,
                        checks_hits: traversal.checks_hits && may_check_hits,
                        uses_former_costs: !may_check_hits,
                        ..traversal
                    },
                )
            }),
        };
        let (query, mut neighbors) = (
            plan_query(levels),
            std::mem::take(&mut self.context.neighbors),
        );
        let earlier_method = self.context.graph_scratch.work.method.take();
        let is_calibrated = knn.ef_runtime.is_none() && self.context.fixed_levels.is_none();
        let is_listed = is_calibrated && self.rank_listed_nodes(query, &mut neighbors)?;
        if !is_listed {
            self.replace_neighbors(query, &mut neighbors)?;
        }
        let method = &mut self.context.graph_scratch.work.method;
        let has_scanned = *method >= Some(SearchMethod::CodeScan);
        *method = earlier_method.max(*method);
        if let Some(levels) =
            levels.filter(|_| is_calibrated && !is_listed && query.approximation.is_some())
        {
            let far_levels = levels.raise_to(clause.effort_model.find_far_levels(kind, &neighbors));
            if far_levels != levels && (!has_scanned || far_levels.beam >= SCAN_LEVEL) {
                self.replace_neighbors(plan_query(Some(far_levels)), &mut neighbors)?;
            }
            let nodes = clause.effort_model.iterate_missed_nodes(&clause.vector);
            let nodes = self.select_matches(clause, nodes)?;
            self.add_missed_nodes(query, nodes, &mut neighbors)?;
        }
        self.check_fine_order(clause, &neighbors, knn.neighbor_count)?;
        // A search that is restarted, or repeated on a pool thread, counts once.
        // A `VECTOR_RANGE` term is sampled by itself.
        if is_calibrated && self.attempt.spare_factor == 0 && self.ranges.is_empty() {
            (self.store.query_sampler).offer_query(table, &clause.vector, &self.request.filter);
        }
        for neighbor in &neighbors {
            table.prefetch_label(neighbor.node);
        }
        let distances = neighbors.iter().map(|neighbor| neighbor.distance);
        let max_distance = distances
            .reduce(f32::max)
            .filter(|_| neighbors.len() >= result_count);
        self.context
            .hits
            .extend(neighbors.iter().filter_map(|neighbor| {
                Some(Hit {
                    document_id: table.get_label(neighbor.node)?,
                    distance: neighbor.distance,
                })
            }));
        self.context.neighbors = neighbors;
        Ok(Proposal::Nearest {
            neighbor_count: knn.neighbor_count,
            max_distance,
        })
    }

    fn replace_neighbors(
        &mut self,
        query: NearestQuery,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        neighbors.clear();
        match self.plan.filter.matches_all_documents() {
            true => self.find_nearest(query, neighbors),
            false => self.find_nearest_matches(query, neighbors),
        }
    }

    /// Ignores the filter. Returns fewer than `result_count` neighbors only if no more exist.
    fn find_nearest(
        &mut self,
        query: NearestQuery,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        let NearestQuery {
            clause,
            result_count,
            ..
        } = query;
        if let Some((graph, traversal)) = query.approximation {
            let (source, context) = (
                ClauseSource::new(self.store, self.undo, clause),
                &mut *self.context,
            );
            let scratch = &mut context.graph_scratch;
            neighbors.extend_from_slice(graph.search(traversal, &source, scratch));
            source.check_reads()?;
            if neighbors.len() >= result_count {
                return Ok(());
            }
            neighbors.clear();
        }
        if clause.table.get_slot_count() / MAX_SCANNED_SLOTS_PER_NODE > query.live_count {
            return self.scan_matches(
                NearestQuery {
                    approximation: None,
                    ..query
                },
                neighbors,
            );
        }
        let mut collector = NearestCollector::new(neighbors, result_count);
        self.measure_all_nodes(clause, |neighbor| collector.add_neighbor(neighbor))?;
        collector.discard_far_neighbors();
        Ok(())
    }
}
