//! Vectors that arrive after their fingerprints, while the table is read and written.
//!
//! Invariant: a vector is installed only in an absent slot whose fingerprint it matches, so it never
//! replaces a newer one and never changes the digest.

use crate::absent_slots::split_by_word;
use crate::disk_rows::DiskRows;
use crate::released_groups::is_zero;
use crate::table::Rows;
use crate::{Fingerprint, ReadStamp, VectorError, VectorTable};
use std::ops::Range;
use vecgraft_disk::AlignedBuffer;
use vecgraft_model::SlotIndex;

impl VectorTable {
    /// Returns the fingerprint of the slot's vector, which may be absent. During a write it is that
    /// of the old or the new vector.
    #[inline]
    pub fn get_fingerprint(&self, slot: SlotIndex) -> Fingerprint {
        self.checksums.get_fingerprint(slot)
    }

    /// Like [`Self::get_fingerprint`], but the result is torn if the slot is being written.
    #[inline]
    pub fn peek_fingerprint(&self, slot: SlotIndex) -> Fingerprint {
        self.checksums.peek_fingerprint(slot)
    }

    /// Returns `None` unless the slot has `fingerprint`. If [`Self::is_unchanged`] then holds for the
    /// result, a read of the slot in between has got the vector with that fingerprint.
    #[inline]
    pub fn begin_read(&self, slot: SlotIndex, fingerprint: Fingerprint) -> Option<ReadStamp> {
        let stamp = self.checksums.begin_read(slot);
        // Releasing a slot clears its bytes after its fingerprint, outside of any `WriteGuard`.
        (fingerprint != Fingerprint::default() && self.peek_fingerprint(slot) == fingerprint)
            .then_some(stamp)
    }

    #[inline]
    pub fn is_unchanged(&self, stamp: ReadStamp) -> bool {
        self.checksums.is_unchanged(stamp)
    }

    #[inline]
    pub fn compute_fingerprint(&self, vector: &[u8]) -> Fingerprint {
        self.checksums.compute_fingerprint(vector)
    }

    /// Once this is false for a slot of a loaded table that is not remote, it stays false.
    #[inline]
    pub fn is_absent(&self, slot: SlotIndex) -> bool {
        self.absent.contains_slot(slot)
    }

    #[inline]
    pub fn count_absent_slots(&self) -> u32 {
        self.absent.count_slots()
    }

    pub fn find_absent_slot(&self, slots: Range<u32>) -> Option<SlotIndex> {
        self.absent.find_slot(slots).map(SlotIndex)
    }

    /// Sets the fingerprints of the slots from `first_slot` on, and makes them absent. Only for a table
    /// that is being loaded.
    pub fn import_fingerprints(&self, first_slot: SlotIndex, fingerprints: &[Fingerprint]) {
        let slots = first_slot.0..first_slot.0 + fingerprints.len() as u32;
        self.reserve_slots(slots.end);
        self.limit_stored_slots(0);
        (self.checksums).set_fingerprints(first_slot, fingerprints.iter().copied());
        self.absent.mark_absent(slots.clone());
        let has_zero_fingerprints = |mut group: Range<u32>| {
            group.all(|slot| fingerprints[(slot - slots.start) as usize] == Fingerprint::default())
        };
        for run in self.list_group_runs(slots.clone(), has_zero_fingerprints) {
            self.mark_imported_zeros(run);
        }
    }

    /// Like `write_vector`, but an absent slot stays absent and gets only the fingerprint: the first
    /// write to a huge page zeroes all of it. No installation may run meanwhile.
    pub fn write_unless_absent(&self, slot: SlotIndex, vector: &[u8]) -> Result<(), VectorError> {
        if !self.is_absent(slot) {
            return self.write_vector(slot, vector);
        }
        self.mark_used(slot);
        (self.checksums).set_fingerprints(slot, [self.compute_fingerprint(vector)]);
        Ok(())
    }

    /// Installs one vector if its slot is absent and has its fingerprint. It does not wait for the disk,
    /// and leaves the slot absent if the disk is behind.
    pub fn install_vector(&self, slot: SlotIndex, vector: &[u8]) -> Result<(), VectorError> {
        let Rows::Disk(rows) = &self.rows else {
            return self.install_vectors(slot, vector, &mut AlignedBuffer::default());
        };
        if !rows.buffer.has_spare_capacity() {
            return Ok(());
        }
        let fingerprint = self.compute_fingerprint(vector);
        let word = self.absent.lock_word(slot.0);
        if self.is_absent(slot) && fingerprint == self.peek_fingerprint(slot) {
            self.mark_used(slot);
            rows.write_vector(&self.checksums, slot, vector)?;
            word.mark_present(slot.0..slot.0 + 1);
        }
        Ok(())
    }

    /// Installs those of `vectors` whose slots, from `first_slot` on, are absent and have their
    /// fingerprints. They must not cross a multiple of 65,536 slots. Only disk mode uses `buffer`.
    pub fn install_vectors(
        &self,
        first_slot: SlotIndex,
        vectors: &[u8],
        buffer: &mut AlignedBuffer,
    ) -> Result<(), VectorError> {
        let vector_bytes = self.layout.vector_bytes;
        let slots = first_slot.0..first_slot.0 + (vectors.len() / vector_bytes) as u32;
        if !self.is_storing() || self.absent.find_slot(slots.clone()).is_none() {
            return Ok(());
        }
        let get_vector =
            |slot: u32| &vectors[(slot - first_slot.0) as usize * vector_bytes..][..vector_bytes];
        let mut fingerprints = Vec::with_capacity(slots.len());
        let compute_fingerprint = |slot| self.compute_fingerprint(get_vector(slot));
        let _flush_guard = match &self.rows {
            Rows::Memory(_) => None,
            Rows::Disk(rows) => {
                let bytes = buffer.get_bytes_mut(vectors.len());
                bytes.copy_from_slice(vectors);
                fingerprints.extend(slots.clone().map(compute_fingerprint));
                // A slot that is written from here on stays in the write buffer, and no other call
                // writes these slots until they are marked as present.
                let flush_guard = rows.buffer.lock_slots(slots.clone());
                self.write_late_vectors(rows, first_slot, bytes, &fingerprints)?;
                Some(flush_guard)
            }
        };
        for part in split_by_word(slots) {
            if let Rows::Memory(rows) = &self.rows {
                // One word at a time, so that the copy below finds the vectors in the CPU cache.
                fingerprints.extend(part.clone().map(compute_fingerprint));
                // The applier would wait for a fault that this background thread took under the lock.
                let is_used = |slot: &SlotIndex| !self.is_slot_released(*slot);
                let mut used_slots = part.clone().map(SlotIndex).filter(is_used);
                for slot in [used_slots.next(), used_slots.next_back()].iter().flatten() {
                    rows.prefault_row(slot.to_index());
                }
            }
            // The fingerprint of an absent slot changes only under this lock.
            let word = self.absent.lock_word(part.start);
            for slot in part.map(SlotIndex) {
                let fingerprint = fingerprints[(slot.0 - first_slot.0) as usize];
                if !self.is_absent(slot) || fingerprint != self.peek_fingerprint(slot) {
                    continue;
                }
                let vector = get_vector(slot.0);
                if !(self.is_slot_released(slot) && is_zero(vector)) {
                    self.mark_used(slot);
                    if let Rows::Memory(rows) = &self.rows {
                        rows.write_rows(slot.to_index(), vector);
                    }
                }
                word.mark_present(slot.0..slot.0 + 1);
            }
        }
        Ok(())
    }

    /// Writes `bytes` to the file in one request, after it has replaced each vector that differs from
    /// a present one.
    fn write_late_vectors(
        &self,
        rows: &DiskRows,
        first_slot: SlotIndex,
        bytes: &mut [u8],
        fingerprints: &[Fingerprint],
    ) -> Result<(), VectorError> {
        let get_index = |slot: SlotIndex| (slot.0 - first_slot.0) as usize;
        let mut outdated_slots = Vec::new();
        for part in split_by_word(first_slot.0..first_slot.0 + fingerprints.len() as u32) {
            // A write can reach the file before its writer marks the slot as present, under this lock.
            let _word = self.absent.lock_word(part.start);
            outdated_slots.extend(part.map(SlotIndex).filter(|&slot| {
                !self.is_absent(slot)
                    && fingerprints[get_index(slot)] != self.peek_fingerprint(slot)
            }));
        }
        let vector_bytes = self.layout.vector_bytes;
        for slot in outdated_slots {
            let vector = &mut bytes[get_index(slot) * vector_bytes..][..vector_bytes];
            rows.visit_vectors(&self.checksums, &[slot], vector, &mut |_, _| {})?;
        }
        self.write_to_file(
            rows,
            first_slot,
            bytes,
            &self.list_zero_runs(first_slot, bytes),
        )
    }

    /// Fails if one of `slots` is absent.
    #[inline]
    pub(crate) fn check_presence(&self, slots: &[SlotIndex]) -> Result<(), VectorError> {
        if self.count_absent_slots() == 0 {
            return Ok(());
        }
        self.report_absence(slots.iter().copied().find(|slot| self.is_absent(*slot)))
    }

    pub(crate) fn report_absence(&self, slot: Option<SlotIndex>) -> Result<(), VectorError> {
        slot.map_or(Ok(()), |slot| Err(VectorError::Absent { slot: slot.0 }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{StorageConfig, WriteBarrier};
    use std::time::Duration;
    use vecgraft_model::TableId;

    #[test]
    fn keep_a_flushed_vector_whose_writer_has_yet_to_mark_it_present() {
        let directory = tempfile::TempDir::new().unwrap();
        let config = StorageConfig::Disk {
            directory: directory.path().to_owned(),
            write_barrier: WriteBarrier::default(),
            min_vector_bytes: 0,
        };
        let (old_vector, new_vector, slot) = ([1; 4096], [2; 4096], SlotIndex(0));
        let table = VectorTable::new(&config, TableId(1), old_vector.len());
        let Rows::Disk(rows) = &table.rows else {
            unreachable!("the table is on disk");
        };
        table.import_fingerprints(slot, &[table.compute_fingerprint(&old_vector)]);
        std::thread::scope(|scope| {
            let word = table.absent.lock_word(slot.0);
            (rows.write_vector(&table.checksums, slot, &new_vector)).unwrap();
            rows.buffer.save_vectors(1).unwrap();
            let install = || table.install_vectors(slot, &old_vector, &mut Default::default());
            let installer = scope.spawn(install);
            // The installer blocks on `word`, which cannot be observed. Less time never fails the test.
            std::thread::sleep(Duration::from_millis(200));
            word.mark_present(0..1);
            drop(word);
            installer.join().unwrap().unwrap();
        });
        let buffer = &mut AlignedBuffer::default();
        assert_eq!(table.read_vector(slot, buffer).unwrap(), new_vector);
    }

    #[test]
    fn confirm_no_read_that_overlaps_a_write_of_its_slot() {
        let vectors = [[1; 16 << 10], [2; 16 << 10]];
        let table = VectorTable::new(&StorageConfig::Memory, TableId(1), vectors[0].len());
        let (slot, fingerprint) = (SlotIndex(0), table.compute_fingerprint(&vectors[0]));
        table.write_vector(slot, &vectors[0]).unwrap();
        let stamp = table.begin_read(slot, fingerprint).unwrap();
        table.write_vector(SlotIndex(1), &vectors[1]).unwrap();
        assert!(table.is_unchanged(stamp));
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for vector in vectors.iter().cycle().take(20_000) {
                    table.write_vector(slot, vector).unwrap();
                }
            });
            let buffer = &mut AlignedBuffer::default();
            while !writer.is_finished() {
                if let Some(stamp) = table.begin_read(slot, fingerprint) {
                    let vector = table.read_vector(slot, buffer).unwrap();
                    assert!(!table.is_unchanged(stamp) || vector == vectors[0]);
                }
            }
        });
        assert!(!table.is_unchanged(stamp));
        assert!(table.begin_read(slot, fingerprint).is_none());
    }
}
