//! Backs the vector tables with memory while the first stage waits for a slow link.
//!
//! The redo writes vectors to reused slots all over a table, and the first write to a huge page zeroes
//! it. Otherwise the redo would do that for most of the table, before the node can serve.

use crate::round::Round;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio_util::sync::{CancellationToken, DropGuard};
use vecgraft_model::NodeId;
use vecgraft_store::Loader;
use vecgraft_threads::roles;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// On a faster link the faults slow the transfer, and one thread covers little of a table in its time.
const MAX_BYTES_PER_SECOND: f64 = 150e6;
/// The first chunks, by which that rate is judged.
const OBSERVATION_PERIOD: Duration = Duration::from_millis(200);
/// A table with more than this fraction of released slots is left out, because the check against the
/// memory limit has not counted those. Fewer are mostly scattered, and in huge pages that are needed.
const RELEASED_SLOT_DIVISOR: u32 = 32;

/// Runs on one thread until the result is dropped.
pub fn start_prefault(loader: &Loader, round: &Arc<Round>) -> DropGuard {
    let (manifest, weak_round) = (&round.manifest, Arc::downgrade(round));
    let tables = Vec::from_iter(
        (manifest.list_tables().into_iter())
            .filter(|&(id, slot_count)| {
                manifest.defers_vectors(id)
                    && manifest.count_released_slots(id) <= slot_count / RELEASED_SLOT_DIVISOR
            })
            .filter_map(|(id, _)| loader.get_vector_table(id)),
    );
    let cancellation = CancellationToken::new();
    let guard = cancellation.clone().drop_guard();
    // Without the thread, the writes take the faults.
    let _ = roles::TRANSFER_PREFAULT.spawn(move || {
        std::thread::sleep(OBSERVATION_PERIOD);
        let loaded_bytes =
            (weak_round.upgrade()).map_or(0, |round| round.loaded_bytes.load(Relaxed));
        if loaded_bytes as f64 > MAX_BYTES_PER_SECOND * OBSERVATION_PERIOD.as_secs_f64() {
            return;
        }
        for table in tables {
            let slot_step = (HUGE_PAGE_BYTES / table.get_vector_bytes()).max(1);
            let mut slots = (0..).step_by(slot_step).map(NodeId);
            slots.any(|slot| cancellation.is_cancelled() || !table.prefault_slot(slot));
        }
    });
    guard
}
