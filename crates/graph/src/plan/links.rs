//! Chooses the links of each insert.

use super::batch::{Batch, Endpoint};
use super::candidates::CandidateFinder;
use super::prune::Pruner;
use super::row_draft::ShrunkRow;
use crate::rows::mix_bits;
use rayon::prelude::*;
use std::cell::RefCell;

/// Inserts per task if some need a search, and if all have a hint.
const SEARCH_TASK_INSERT_COUNT: usize = 2;
const HINTED_TASK_INSERT_COUNT: usize = 48;
/// The neighbors whose links become candidates too, if the first candidates lie in few clusters.
const FOLLOWED_NEIGHBOR_COUNT: usize = 4;

#[derive(Default)]
pub struct Workspace {
    pub finder: CandidateFinder,
    pub pruner: Pruner,
    pub neighbors: Vec<Endpoint>,
    pub added_links: Vec<Endpoint>,
    pub buffer: Vec<u8>,
}

thread_local! {
    pub static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

/// The links that a node chose for itself.
#[derive(Clone)]
pub struct LinkChoice {
    pub node: Endpoint,
    /// For an insert, the nearest comes first.
    pub neighbors: Vec<Endpoint>,
    /// The rows of some of `neighbors`, pruned ahead of the plan for the link back to `node`.
    /// `None` if the plan must prune all that are full.
    pub shrunk_rows: Option<Vec<ShrunkRow>>,
}

/// Returns the choice of each insert, in the batch's order.
pub fn choose_insert_links(batch: &Batch<'_>) -> Vec<LinkChoice> {
    let choose_links = |index: u32| {
        WORKSPACE.with_borrow_mut(|workspace| {
            let (node, vector) = (batch.get_insert(index), batch.inserts[index as usize].1);
            let hint = batch.hints[index as usize];
            if let Some(choice) = hint.and_then(|hint| workspace.complete_hint(batch, node, hint)) {
                return choice;
            }
            workspace.neighbors.clear();
            (workspace.finder).find_candidates(batch, node, vector, &mut workspace.neighbors);
            workspace.create_choice(batch, node)
        })
    };
    let task_insert_count = match batch.hints.iter().all(Option::is_some) {
        true => HINTED_TASK_INSERT_COUNT,
        false => SEARCH_TASK_INSERT_COUNT,
    };
    (0..batch.inserts.len() as u32)
        .into_par_iter()
        .with_min_len(task_insert_count / 2)
        .with_max_len(task_insert_count)
        .map(choose_links)
        .collect()
}

impl Workspace {
    /// Prunes the candidates in `neighbors` to the links of `node`.
    pub fn create_choice(&mut self, batch: &Batch<'_>, node: Endpoint) -> LinkChoice {
        self.prune_repeating_candidates(batch, node);
        LinkChoice {
            node,
            neighbors: self.neighbors.clone(),
            shrunk_rows: None,
        }
    }

    /// Prunes `neighbors`, which may repeat and may include `node`.
    ///
    /// A beam that is filled by a few tight clusters, such as groups of near-duplicates, yields only
    /// one link for each. Candidates from other clusters then compete too.
    pub fn prune_repeating_candidates(&mut self, batch: &Batch<'_>, node: Endpoint) {
        if self.prune_distinct_candidates(batch, node) && !batch.is_reset {
            self.append_distant_candidates(batch);
            self.prune_distinct_candidates(batch, node);
        }
    }

    fn prune_distinct_candidates(&mut self, batch: &Batch<'_>, node: Endpoint) -> bool {
        self.neighbors
            .sort_unstable_by_key(|neighbor| neighbor.node);
        self.neighbors.dedup();
        self.neighbors.retain(|neighbor| neighbor.node != node.node);
        self.pruner
            .prune_candidates(batch, node, &mut self.neighbors)
    }

    /// Appends the entry points, and the links of a few of `neighbors`. Those few are pseudorandom, so
    /// that the members of one group link to different groups.
    fn append_distant_candidates(&mut self, batch: &Batch<'_>) {
        let rows = &batch.graph.rows;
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
            .flat_map(|source| rows.list_neighbors(source.node));
        // A torn row can hold any value.
        let candidates: Vec<_> = (targets.chain(batch.view.get_sampled_points().iter().copied()))
            .map(Endpoint::from_stored)
            .filter(|&target| batch.is_in_view(target) && batch.is_linkable(target.node))
            .collect();
        self.neighbors.extend(candidates);
    }
}
