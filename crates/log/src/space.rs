//! Divides the file system's free space among new data, the next checkpoint and deletes.
//!
//! | Free space beyond the reservation | Consequence |
//! |---|---|
//! | Below 2 × `min_free_bytes` | Nothing is retained for other nodes, and segments are small |
//! | Below `min_free_bytes`, or as little as half of it if slots are reusable | Only deletes |
//! | Below an eighth of it, on a node that follows | The log waits for a checkpoint |
//! | Any, with less than a tenth of `min_free_bytes` free in all | Only `FLUSHALL` |

use crate::state::Shared;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_disk::get_free_bytes;
use vecgraft_model::LogIndex;

/// The size of a segment while space is low. The last segment cannot be purged, so this bounds the
/// log that a checkpoint leaves behind.
pub const SMALL_SEGMENT_BYTES: u64 = 4 << 20;
/// The log waits only for a checkpoint that lets it purge this much.
const MIN_PURGED_BYTES: u64 = 4 * SMALL_SEGMENT_BYTES;

#[derive(Clone, Copy, Default)]
pub(crate) struct SpaceReservation {
    /// What the next checkpoint adds, as of `appended_bytes`.
    pub byte_count: u64,
    pub appended_bytes: u64,
    pub reusable_bytes: u64,
    /// The free space beyond the reservation at `appended_bytes`, if it must not seem to grow.
    pub max_spare_bytes: Option<u64>,
    /// The last entry in the latest checkpoint, if the log may wait for the next one.
    pub checkpoint_index: Option<LogIndex>,
    /// Set while appends are refused for that reason.
    pub is_waiting: bool,
}

pub(crate) struct Space {
    /// The free space beyond the reservation.
    pub spare_bytes: u64,
    /// What writes that add data may still take.
    pub usable_bytes: u64,
    /// What records may take before the next checkpoint, or deletes, would lack space.
    pub record_bytes: u64,
    pub is_low: bool,
}

impl Shared {
    /// The caller must not hold the lock of `state`.
    pub fn measure_space(&self) -> Space {
        let (reservation, min_free_bytes) = (*self.reservation.lock(), self.options.min_free_bytes);
        let added_bytes = self.state.lock().appended_bytes - reservation.appended_bytes;
        let free_bytes = get_free_bytes(&self.directory);
        let spare_bytes = free_bytes
            .saturating_sub(reservation.byte_count)
            .saturating_sub(added_bytes);
        // An appended byte takes space in the log, and again in the reservation.
        let spare_bytes = (reservation.max_spare_bytes).map_or(spare_bytes, |max_bytes| {
            spare_bytes.min(max_bytes.saturating_sub(2 * added_bytes))
        });
        let lent_bytes = reservation.reusable_bytes.min(min_free_bytes / 2);
        let is_low = spare_bytes.saturating_sub(min_free_bytes) <= min_free_bytes;
        self.has_small_segments.store(is_low, Relaxed);
        Space {
            spare_bytes,
            usable_bytes: spare_bytes.saturating_sub(min_free_bytes - lent_bytes),
            record_bytes: (spare_bytes.saturating_sub(min_free_bytes / 8))
                .min(free_bytes.saturating_sub(min_free_bytes / 3)),
            is_low,
        }
    }

    /// Retained, leased and spare segments are removed while `has_space` still holds, so they never
    /// cause a write to be refused.
    pub fn is_space_low(&self) -> bool {
        self.measure_space().is_low
    }

    /// Returns whether further entries would take the space of the next checkpoint.
    pub fn awaits_checkpoint(&self) -> bool {
        let reservation = *self.reservation.lock();
        let unsynced_bytes = self.state.lock().unsynced_bytes as u64;
        let count_committed_bytes = |index: LogIndex| {
            let state = self.state.lock();
            (state.estimate_bytes_from(index + 1))
                .saturating_sub(state.estimate_bytes_from(state.bounds.commit_index + 1))
        };
        (reservation.checkpoint_index)
            .is_some_and(|own| count_committed_bytes(own) >= MIN_PURGED_BYTES)
            && self.measure_space().record_bytes <= unsynced_bytes
            && !self.is_space_exhausted()
    }

    /// Returns the free space if all of it is needed for the entries that a restart appends.
    pub fn measure_last_free_bytes(&self) -> Option<u64> {
        Some(get_free_bytes(&self.directory)).filter(|&own| own < self.options.min_free_bytes / 10)
    }

    /// Returns whether a failed log would soon fail again.
    pub fn is_space_exhausted(&self) -> bool {
        get_free_bytes(&self.directory) < self.options.min_free_bytes / 4
    }

    /// Returns the size at which the active segment ends.
    pub fn get_segment_bytes(&self) -> u64 {
        match self.has_small_segments.load(Relaxed) {
            true => self.options.segment_bytes.min(SMALL_SEGMENT_BYTES),
            false => self.options.segment_bytes,
        }
    }
}
