//! The rebuild fallback: graphs that this node builds and edits itself, after damage to the shared
//! ones. No other crate knows the mode; they ask the predicates here.

mod pending_links;
mod rebuild;

pub(crate) use pending_links::PendingLinks;
pub use rebuild::Rebuild;

use crate::apply::ApplyError;
use crate::record::Record;
use crate::store::{State, Store};
use std::sync::Arc;
use vecgraft_graph::{Graph, GraphError};
use vecgraft_threads::drop_in_background;

/// How this node's graphs relate to those that the stream describes.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum GraphMode {
    /// Equal to the primary's. Shipped link edits are applied.
    Shared,
    /// Valid but different. This node plans its own link edits.
    Local,
    /// Not maintained. The store must not serve before `rebuild_graphs`.
    Stale,
}

impl State {
    /// Returns whether the graphs equal the primary's.
    pub fn holds_shared_graph(&self) -> bool {
        self.graph_mode == GraphMode::Shared
    }

    /// Returns whether the graphs may be searched and edited, shared or not.
    pub fn has_usable_graph(&self) -> bool {
        self.graph_mode != GraphMode::Stale
    }

    /// Replaces the graph of each table that has one, in order, by the shared graph.
    pub fn adopt_graphs(&mut self, graphs: Vec<Arc<Graph>>) {
        let tables = (self.tables.iter()).filter(|table| table.graph.load().is_some());
        let old_graphs = tables
            .zip(graphs)
            .map(|(table, graph)| table.graph.swap(Some(graph)));
        drop_in_background(old_graphs.collect::<Vec<_>>());
        self.graph_mode = GraphMode::Shared;
    }

    /// Returns the mode in which `record` is applied. In a new graph epoch, the shared graph is
    /// whichever has the digest of the graph that the record was planned on. A store can plan its
    /// own links only if it is exact and has all vectors.
    pub(crate) fn get_graph_mode_for(&self, record: &Record) -> GraphMode {
        match record.epoch_links_digest {
            Some(digest) if self.graph_mode != GraphMode::Stale => {
                let can_plan_links = !self.may_be_torn && self.has_all_vectors();
                match (digest == self.sum_link_digests(), can_plan_links) {
                    (true, _) => GraphMode::Shared,
                    (false, true) => GraphMode::Local,
                    (false, false) => GraphMode::Stale,
                }
            }
            _ => self.graph_mode,
        }
    }
}

impl Store {
    /// Ends a change of the graphs: compares the link digest with the stream's, and settles the
    /// graph mode.
    pub(crate) fn finish_graphs(
        &self,
        mut graph_result: Result<(), GraphError>,
    ) -> Result<(), ApplyError> {
        let state = self.state.read();
        let (log_index, expected) = (state.cursor.log_index, state.cursor.digests.links);
        let graph_mode = state.graph_mode;
        let actual = state.sum_link_digests();
        if graph_mode == GraphMode::Shared && actual != expected {
            graph_result = graph_result.and(Err(GraphError::Diverged { expected, actual }));
        }
        let graph_mode = match graph_mode {
            _ if graph_result.is_err() => GraphMode::Stale,
            GraphMode::Local if actual == expected => GraphMode::Shared,
            _ => graph_mode,
        };
        let damage = state.get_damage();
        if graph_mode == state.graph_mode {
            state.undo_log.mark_linked();
        } else {
            drop(state);
            let mut state = self.state.write();
            state.graph_mode = graph_mode;
            state.undo_log.mark_linked();
        }
        damage.map_or(Ok(()), Err)?;
        graph_result.map_err(|source| ApplyError::GraphDiverged { log_index, source })
    }
}
