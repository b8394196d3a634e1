//! Chooses the links of each insert.

use super::batch::{Endpoint, GraphBatch};
use super::candidates::CandidateFinder;
use super::new_points::NewPointScan;
use super::prune::Pruner;
use super::row_draft::{LinkSet, RowDraft};
use super::{NeighborHint, PlanEffort};
use crate::rows::mix_bits;
use rayon::prelude::*;
use std::borrow::Cow;
use std::cell::RefCell;
use vecgraft_distance::run_vectorized;

/// About 30 µs of work if few need another pruning.
const TASK_INSERT_COUNT: usize = 6;
/// The neighbors whose links become candidates too, if the first candidates lie in few clusters.
const FOLLOWED_NEIGHBOR_COUNT: usize = 4;

#[derive(Default)]
pub struct Workspace {
    pub finder: CandidateFinder,
    pub scan: NewPointScan,
    pub pruner: Pruner,
    pub neighbors: Vec<Endpoint>,
    pub added_links: Vec<Endpoint>,
    pub buffer: Vec<u8>,
}

thread_local! {
    pub static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

/// A link that a node chose, and what the row of its target does with the link back.
#[derive(Clone, Copy)]
pub struct Link {
    pub target: Endpoint,
    /// The links that the row drops, if it was full and was pruned ahead of the plan.
    pub dropped_links: LinkSet,
    pub has_backlink: bool,
}

impl Link {
    pub fn from_target(target: Endpoint) -> Self {
        Self {
            target,
            dropped_links: LinkSet::default(),
            has_backlink: true,
        }
    }
}

/// The links that a node chose for itself.
pub struct LinkChoice<'a> {
    pub node: Endpoint,
    /// For an insert, the nearest comes first.
    pub links: Cow<'a, [Link]>,
}

/// Returns the index and a hint for each insert that has none.
pub fn search_missing_hints(batch: &GraphBatch<'_>) -> Vec<(usize, NeighborHint)> {
    let indexes = (0..batch.inserts.len()).filter(|&index| batch.hints[index].is_none());
    let search_hint = |index| {
        let node = batch.get_insert(index as u32);
        (
            index,
            WORKSPACE.with_borrow_mut(|workspace| workspace.search_candidates(batch, node)),
        )
    };
    (Vec::from_iter(indexes)
        .into_par_iter()
        .with_max_len(1)
        .map(search_hint))
    .collect()
}

/// Returns the choice of each insert, in the batch's order. Each must have a hint.
pub fn choose_insert_links<'a>(batch: &GraphBatch<'a>, effort: PlanEffort) -> Vec<LinkChoice<'a>> {
    let choose_links = |index: u32, workspace: &mut Workspace| {
        let (node, hint) = (batch.get_insert(index), batch.hints[index as usize]);
        if let Some(choice) = hint.and_then(|hint| workspace.complete_hint(batch, node, hint)) {
            return choice;
        }
        let hint = workspace.search_candidates(batch, node);
        let choice = workspace.complete_hint(batch, node, &hint);
        let links = Cow::Owned(choice.map_or_else(Vec::new, |choice| choice.links.into_owned()));
        LinkChoice { node, links }
    };
    let task_length = match effort {
        PlanEffort::Serial => usize::MAX,
        PlanEffort::Hinted => TASK_INSERT_COUNT,
        PlanEffort::Unhinted => 2,
    };
    (0..batch.inserts.len() as u32)
        .into_par_iter()
        .with_min_len(task_length)
        .with_max_len(4 * TASK_INSERT_COUNT)
        .map(|index| WORKSPACE.with_borrow_mut(|workspace| choose_links(index, workspace)))
        .collect()
}

impl Workspace {
    /// Returns the links from `source` to `neighbors`. It prunes each full row of those as if it
    /// were offered the link back alone.
    pub fn prepare_links(&mut self, batch: &GraphBatch<'_>, source: Endpoint) -> Vec<Link> {
        let mut links = Vec::from_iter(self.neighbors.iter().copied().map(Link::from_target));
        (links.iter()).for_each(|link| batch.base.prefetch_links(link.target.node));
        run_vectorized(
            #[inline(always)]
            || {
                for link in &mut links {
                    let mut draft = RowDraft::load_row(batch, link.target, &mut self.added_links);
                    draft.add_link(source);
                    if draft.is_overfull() && draft.row.find_links_beyond_view(batch) == 0 {
                        draft.shrink_row(batch, &mut self.pruner, &mut self.neighbors);
                        (link.dropped_links, link.has_backlink) =
                            (draft.get_removed_links(), draft.has_added_link());
                    }
                }
            },
        );
        links
    }

    /// Prunes `neighbors`, which may repeat and may include `node`.
    ///
    /// A beam that is filled by a few tight clusters, such as groups of near-duplicates, yields only
    /// one link for each. Candidates from other clusters then compete too.
    pub fn prune_repeating_candidates(&mut self, batch: &GraphBatch<'_>, node: Endpoint) {
        if self.prune_distinct_candidates(batch, node) && !batch.is_reset {
            self.append_distant_candidates(batch);
            self.prune_distinct_candidates(batch, node);
        }
    }

    fn prune_distinct_candidates(&mut self, batch: &GraphBatch<'_>, node: Endpoint) -> bool {
        self.neighbors
            .sort_unstable_by_key(|neighbor| neighbor.node);
        self.neighbors.dedup();
        self.neighbors.retain(|neighbor| neighbor.node != node.node);
        self.pruner
            .prune_candidates(batch, node, &mut self.neighbors)
    }

    /// Appends the entry points, and the links of a few of `neighbors`. Those few are pseudorandom, so
    /// that the members of one group link to different groups.
    fn append_distant_candidates(&mut self, batch: &GraphBatch<'_>) {
        let nodes = self
            .neighbors
            .iter()
            .map(|neighbor| u64::from(neighbor.node));
        let seed = nodes.fold(0, |seed, node| mix_bits(seed ^ node));
        (self.neighbors).sort_unstable_by_key(|neighbor| {
            let order = mix_bits(seed ^ u64::from(neighbor.node));
            (neighbor.insert_index.is_some(), order)
        });
        let sources = self.neighbors.iter().take(FOLLOWED_NEIGHBOR_COUNT);
        let targets = (sources.filter(|source| source.insert_index.is_none()))
            .flat_map(|source| batch.base.list_neighbors(source.node));
        // A torn row can hold any value.
        let candidates: Vec<_> = (targets.chain(batch.view.get_sampled_points().iter().copied()))
            .map(Endpoint::from_stored)
            .filter(|&target| batch.is_linkable(target.node))
            .collect();
        self.neighbors.extend(candidates);
    }
}
