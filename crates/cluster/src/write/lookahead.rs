//! The threads, one per core, that search the neighbors of queued vectors while the pipeline is busy
//! with the preceding batch.
//!
//! They are not part of the rayon pool, where a job of the pipeline would wait behind their searches.

use crate::context::Context;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_store::NeighborFinder;

/// How often an idle thread checks for shutdown.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn run_lookahead(context: Arc<Context>) {
    while !context.shutdown.is_cancelled() {
        // A finder keeps tables alive, so an idle thread holds none.
        let mut finder = NeighborFinder::default();
        (context.writes).search_ahead(IDLE_INTERVAL, |transaction| {
            let store = context.local.get_serving_store();
            store.map_or_else(Default::default, |store| {
                finder.find_hints(&store, transaction)
            })
        });
    }
}
