//! Which slots of a table take neither memory nor disk space.
//!
//! A *group* is the fewest consecutive slots that fill whole 4 KiB blocks. It depends only on the
//! vector's length, so it is equal on every node.
//!
//! Invariant: every slot of a released group holds zeros.

use crate::table::Rows;
use crate::{Fingerprint, VectorError, VectorTable};
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, fence};
use vecgraft_disk::BLOCK_BYTES;
use vecgraft_memory::AtomicTable;
use vecgraft_model::SlotIndex;

/// A table gives up its huge pages while more than one slot in this many is released, because the
/// kernel would fill the released pages again in order to form them.
const SPARSE_TABLE_DIVISOR: u32 = 128;

pub(crate) struct ReleasedGroups {
    group_slot_count: u32,
    /// 1 for each released group.
    flags: AtomicTable<AtomicU8>,
    released_count: AtomicU32,
    /// Groups that were written again since [`Self::mark_refills_saved`].
    refilled_count: AtomicU32,
    is_sparse: AtomicBool,
}

impl ReleasedGroups {
    pub fn new(vector_bytes: usize) -> Self {
        let alignment_bits = vector_bytes.trailing_zeros().min(BLOCK_BYTES.ilog2());
        Self {
            group_slot_count: (BLOCK_BYTES >> alignment_bits) as u32,
            flags: AtomicTable::new(1),
            released_count: AtomicU32::new(0),
            refilled_count: AtomicU32::new(0),
            is_sparse: AtomicBool::new(false),
        }
    }

    pub fn get_refilled_slot_count(&self) -> u32 {
        self.refilled_count.load(Relaxed) * self.group_slot_count
    }

    /// Subtracts `slot_count`, an earlier result of [`Self::get_refilled_slot_count`].
    pub fn mark_refills_saved(&self, slot_count: u32) {
        (self.refilled_count).fetch_sub(slot_count / self.group_slot_count, Relaxed);
    }
}

/// Stops at the first word that is not zero.
pub(crate) fn is_zero(bytes: &[u8]) -> bool {
    let (lines, rest) = bytes.as_chunks::<64>();
    lines.iter().all(|line| *line == [0; 64]) && rest.iter().all(|byte| *byte == 0)
}

impl VectorTable {
    /// Returns the number of slots in a group, a power of two.
    pub fn get_group_slot_count(&self) -> u32 {
        self.released.group_slot_count
    }

    pub fn get_released_slot_count(&self) -> u32 {
        self.released.released_count.load(Relaxed) * self.released.group_slot_count
    }

    pub fn get_released_bytes(&self) -> u64 {
        u64::from(self.get_released_slot_count()) * self.layout.vector_bytes as u64
    }

    pub fn is_slot_released(&self, slot: SlotIndex) -> bool {
        let (flags, index) = (
            &self.released.flags,
            slot.0 / self.released.group_slot_count,
        );
        (index as usize) < flags.get_capacity() && flags.get_cell(index as usize).load(Relaxed) == 1
    }

    /// Overwrites `slots` with zeros, and returns their memory and disk space. They must be whole
    /// groups below the slot count, which no other thread is writing.
    pub fn release_slots(&self, slots: Range<u32>) -> Result<(), VectorError> {
        match &self.rows {
            _ if !self.is_storing() => {
                self.write_fingerprints(slots.clone(), Fingerprint::default())
            }
            Rows::Memory(rows) => {
                // After this, no late vector can be installed in the rows that are cleared below.
                self.absent.overwrite_slots(slots.clone(), |part| {
                    (self.checksums).set_fingerprints(
                        SlotIndex(part.start),
                        part.map(|_| Fingerprint::default()),
                    );
                    Ok::<_, VectorError>(())
                })?;
                fence(Release);
                let indexes = slots.start as usize..slots.end as usize;
                rows.clear_rows(indexes.clone());
                rows.mark_rows_dirty(indexes);
            }
            Rows::Disk(rows) => {
                let zeros = vec![0; self.layout.vector_bytes];
                for slot in slots.clone() {
                    rows.buffer.wait_for_capacity();
                    self.absent.overwrite_slots(slot..slot + 1, |_| {
                        rows.write_vector(&self.checksums, SlotIndex(slot), &zeros)
                    })?;
                }
            }
        }
        self.mark_released(slots);
        Ok(())
    }

    /// Lists the runs of whole groups that are zero among `bytes`, the vectors from `first_slot` on.
    pub(crate) fn list_zero_runs(&self, first_slot: SlotIndex, bytes: &[u8]) -> Vec<Range<u32>> {
        let vector_bytes = self.layout.vector_bytes;
        let get_offset = |slot: u32| (slot - first_slot.0) as usize * vector_bytes;
        let slots = first_slot.0..first_slot.0 + (bytes.len() / vector_bytes) as u32;
        self.list_group_runs(slots, |group| {
            is_zero(&bytes[get_offset(group.start)..get_offset(group.end)])
        })
    }

    /// Lists the runs of whole groups in `slots` for which `is_selected` is true.
    pub(crate) fn list_group_runs(
        &self,
        slots: Range<u32>,
        is_selected: impl Fn(Range<u32>) -> bool,
    ) -> Vec<Range<u32>> {
        let slot_count = self.released.group_slot_count;
        let mut runs = Vec::<Range<u32>>::new();
        for group_index in slots.start.div_ceil(slot_count)..slots.end / slot_count {
            let group = group_index * slot_count..(group_index + 1) * slot_count;
            match (is_selected(group.clone()), runs.last_mut()) {
                (false, _) => {}
                (true, Some(run)) if run.end == group.start => run.end = group.end,
                (true, _) => runs.push(group),
            }
        }
        runs
    }

    /// Releases whole groups of a table that is being loaded.
    pub(crate) fn mark_imported_zeros(&self, slots: Range<u32>) {
        if let Rows::Memory(rows) = &self.rows {
            rows.clear_rows(slots.start as usize..slots.end as usize);
        }
        self.mark_released(slots);
    }

    pub(crate) fn mark_released(&self, slots: Range<u32>) {
        let groups = &self.released;
        let [start, end] =
            [slots.start, slots.end].map(|slot| (slot / groups.group_slot_count) as usize);
        groups.flags.reserve_rows(end);
        let new_groups =
            (start..end).filter(|index| groups.flags.get_cell(*index).swap(1, Relaxed) == 0);
        (groups.released_count).fetch_add(new_groups.count() as u32, Relaxed);
        self.update_page_size();
    }

    /// Call it before `slot` is written.
    #[inline]
    pub(crate) fn mark_used(&self, slot: SlotIndex) {
        let groups = &self.released;
        let index = (slot.0 / groups.group_slot_count) as usize;
        if self.is_slot_released(slot) && groups.flags.get_cell(index).swap(0, Relaxed) == 1 {
            groups.released_count.fetch_sub(1, Relaxed);
            groups.refilled_count.fetch_add(1, Relaxed);
            self.update_page_size();
        }
    }

    fn update_page_size(&self) {
        let is_sparse =
            self.get_released_slot_count() > self.get_slot_count() / SPARSE_TABLE_DIVISOR;
        if let Rows::Memory(rows) = &self.rows
            && self.released.is_sparse.swap(is_sparse, Relaxed) != is_sparse
        {
            rows.allow_huge_pages(!is_sparse);
        }
    }
}
