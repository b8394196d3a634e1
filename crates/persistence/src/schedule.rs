//! Decides when a checkpoint is worth its cost, and how much disk space the next one needs.
//!
//! A checkpoint is due once the log has grown by a fixed fraction of what the checkpoint would
//! write. The bytes written per log byte are then bounded at any data size, and so is the log.

use vecgraft_store::{ExportSnapshot, Store};

/// A smaller log is redone in well under a second.
const MIN_LOG_BYTES: u64 = 64 << 20;
/// A write counts as this much log at least: a patch is short, but its redo rewrites a document.
const MIN_WRITE_BYTES: u64 = 256;
const MIN_PATCH_BYTES: u64 = 32;
/// Checkpoint bytes per log byte. With the log itself, the disk receives 3.5 bytes per log byte.
pub(crate) const MEMORY_MODE_WRITE_RATIO: f64 = 2.5;
/// Disk mode has already written each vector once, in whole sectors or pages.
const DISK_MODE_WRITE_RATIO: f64 = 1.0;

/// Returns the size of a log of whole documents whose redo takes as long. `write_count` may be too high.
pub(crate) fn estimate_redo_bytes(log_bytes: u64, write_count: u64) -> u64 {
    log_bytes.max(MIN_WRITE_BYTES * write_count.min(log_bytes / MIN_PATCH_BYTES))
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CheckpointCost {
    /// Documents and links, which go to new files.
    pub section_bytes: u64,
    /// Changed blocks of the vectors that are in memory.
    pub dirty_vector_bytes: u64,
    /// Vectors for which no file has space yet.
    pub unsaved_vector_bytes: u64,
    /// The size of the whole checkpoint, unchanged vectors included.
    pub total_bytes: u64,
    /// Vectors of free slots that are zero. The checkpoint frees their blocks.
    pub released_bytes: u64,
    pub is_disk_mode: bool,
}

impl CheckpointCost {
    pub fn estimate(store: &Store) -> Self {
        let snapshot = store.begin_snapshot();
        let mut cost = Self {
            section_bytes: snapshot.get_total_bytes(),
            total_bytes: snapshot.get_total_bytes(),
            ..Self::default()
        };
        for (table_id, slot_count) in snapshot.list_tables() {
            let Some(table) = store.get_vector_table(table_id) else {
                continue;
            };
            let vector_bytes = u64::from(slot_count) * table.get_vector_bytes() as u64;
            cost.section_bytes -= vector_bytes;
            cost.dirty_vector_bytes += table.get_dirty_bytes();
            cost.unsaved_vector_bytes += table.get_unsaved_bytes();
            cost.released_bytes += table.get_released_bytes();
            cost.is_disk_mode |= !table.is_resident();
        }
        cost
    }

    /// `log_bytes` is what the checkpoint would allow to be purged.
    pub fn is_justified(self, log_bytes: u64, is_space_low: bool) -> bool {
        let write_ratio = if self.is_disk_mode {
            DISK_MODE_WRITE_RATIO
        } else {
            MEMORY_MODE_WRITE_RATIO
        };
        log_bytes >= MIN_LOG_BYTES
            && (is_space_low
                || (log_bytes as f64 * write_ratio) as u64
                    >= self.section_bytes + self.dirty_vector_bytes)
    }

    /// Returns whether deletes have made the checkpoint much smaller than the previous one, which
    /// takes `previous_bytes` on disk.
    pub fn has_shrunk(self, previous_bytes: u64) -> bool {
        self.count_freed_bytes(previous_bytes) > MIN_LOG_BYTES.min(previous_bytes / 2)
    }

    pub fn count_freed_bytes(self, previous_bytes: u64) -> u64 {
        previous_bytes.saturating_sub(self.total_bytes.saturating_sub(self.released_bytes))
    }

    /// Returns the bytes that the checkpoint adds before it can remove the previous one.
    pub fn get_added_bytes(self) -> u64 {
        self.section_bytes + self.unsaved_vector_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_the_bytes_written_per_log_byte_at_any_size() {
        for section_bytes in [1 << 10, 4 << 30, 100 << 30] {
            let vector_bytes = 10 * section_bytes;
            let (mut log_bytes, mut cost) = (
                0,
                CheckpointCost {
                    section_bytes,
                    ..Default::default()
                },
            );
            while !cost.is_justified(log_bytes, false) {
                log_bytes += 1 << 20;
                // The worst case: each small vector in the log dirties a block of its own.
                cost.dirty_vector_bytes = vector_bytes.min(8 * log_bytes);
            }
            assert!(section_bytes + cost.dirty_vector_bytes <= log_bytes * 5 / 2);
            assert!(log_bytes <= MIN_LOG_BYTES + (section_bytes + vector_bytes) / 2);
        }
    }

    #[test]
    fn justify_an_early_checkpoint_when_space_is_low() {
        let cost = CheckpointCost {
            section_bytes: 100 << 30,
            ..Default::default()
        };
        assert!(!cost.is_justified(MIN_LOG_BYTES, false));
        assert!(cost.is_justified(MIN_LOG_BYTES, true));
        assert!(!cost.is_justified(MIN_LOG_BYTES - 1, true));
    }
}
