//! Replaces damaged graphs, by another node's or by a rebuild. The node does not serve meanwhile.

use super::redo::list_records;
use super::{APPLY_BATCH_BYTES, Applier, Outcome, report_data_damage};
use crate::graph_adoption::{fetch_shared_graph, may_fetch_graph};
use crate::local_state::Event;
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio_util::task::AbortOnDropHandle;
use vecgraft_lifecycle::State;
use vecgraft_store::{ApplyError, Store};

/// A first rebuild is abandoned for a donor's graph no sooner than this.
const FIRST_REBUILD_DURATION: Duration = Duration::from_secs(1);
/// Each further one gets this multiple, so that one ends even if every fetch fails.
const REBUILD_DURATION_FACTOR: u32 = 4;

impl Applier {
    /// Does a step of background work on rebuilt graphs if no entry waits, and returns whether it
    /// did. A primary is about to make its graphs the shared ones, so it leaves them unchanged.
    pub(super) fn maintain_local_graphs(&self, store: &Store) -> Result<bool, ApplyError> {
        let context = &self.context;
        let is_due = !store.holds_shared_graph()
            && !context.is_leader()
            && context.log.get_bounds().commit_index <= store.get_cursor().log_index;
        Ok(is_due && store.maintain_local_graphs()?)
    }

    /// Keeps the store current, so that the arriving vectors match its checksums.
    pub(super) fn await_vectors(&mut self, store: &Store, reason: &str) -> Outcome {
        if self.state == State::FetchingGraph && !may_fetch_graph(&self.context) {
            return Err(Event::GraphDamaged(reason.to_owned()));
        }
        tracing::warn!(%reason, "the graph is unusable; waiting for the vectors");
        store.repair_labels();
        while store.get_local_vector_percent() < 100 {
            self.wait_for_entries(store, pending::<()>());
            self.apply_without_graph(store)?;
        }
        Ok(Event::Tick)
    }

    fn apply_without_graph(&mut self, store: &Store) -> Outcome<()> {
        let entries = self.read_entries(store, APPLY_BATCH_BYTES)?;
        for entry in &entries {
            match store.apply(entry.index, &entry.record) {
                // The store's graph mode reflects a divergence.
                Ok(_) | Err(ApplyError::GraphDiverged { .. }) => {}
                Err(error) => return Err(report_data_damage(error)),
            }
        }
        self.report_progress(store);
        self.check_memory(store, &entries)
    }

    /// Fetches another node's graphs, which takes a fraction of the time of a rebuild.
    pub(super) fn fetch_graph(&mut self, store: &Arc<Store>, reason: &str) -> Outcome {
        tracing::warn!(%reason, "the local graph is unusable");
        store.discard_graphs();
        let adoption = fetch_shared_graph(self.context.clone(), store.clone());
        let mut adoption = AbortOnDropHandle::new(self.context.runtime.spawn(adoption));
        // The adoption waits for the store to pass the upper bound of the fetched links.
        while !adoption.is_finished() {
            self.wait_for_entries(store, &mut adoption);
            self.apply_without_graph(store)?;
        }
        match store.holds_shared_graph() {
            true => Ok(Event::Succeeded),
            false => Err(Event::GraphDamaged(reason.to_owned())),
        }
    }

    /// Follows the log meanwhile, so that the rebuild ends without a backlog. That needs this node to
    /// link faster than the primary writes, so the rebuild is abandoned once there is a donor.
    pub(super) fn rebuild_graph(&mut self, store: &Store, reason: &str) -> Outcome {
        tracing::warn!(%reason, "the graph is damaged; rebuilding it from the vectors");
        let mut rebuild = store.begin_rebuild();
        let start_time = Instant::now();
        let min_duration = FIRST_REBUILD_DURATION
            .saturating_mul(REBUILD_DURATION_FACTOR.saturating_pow(self.abandoned_rebuild_count));
        while !rebuild.run_step() {
            if start_time.elapsed() >= min_duration
                && may_fetch_graph(&self.context)
                && self.context.get_transfer().has_graph_donor()
            {
                tracing::info!("a node has the shared graph; abandoning the rebuild");
                self.abandoned_rebuild_count += 1;
                return Err(Event::GraphDamaged(reason.to_owned()));
            }
            let commit_index = self.context.log.get_bounds().commit_index;
            self.check_store(store)?;
            while store.get_cursor().log_index < commit_index {
                let entries = self.read_entries(store, self.get_redo_batch_bytes())?;
                (rebuild.redo(&list_records(&entries))).map_err(report_data_damage)?;
                self.check_memory(store, &entries)?;
            }
            self.report_progress(store);
            let (linked_count, total_count) = rebuild.get_progress();
            let detail = format!("{reason}; {linked_count} of {total_count} vectors are linked");
            self.context.handle_event(Event::DamageDescribed(detail));
        }
        store.verify().map_err(report_data_damage)?;
        self.report_progress(store);
        Ok(Event::Succeeded)
    }
}
