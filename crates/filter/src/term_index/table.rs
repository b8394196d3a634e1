//! The hash table of a term index. A large one is partitioned, because a partition is rehashed at
//! once, inside one hold of the caller's lock.

use super::{TermEntry, hash_term};
use hashbrown::HashTable;
use hashbrown::hash_table::{Entry, OccupiedEntry};
use smallvec::SmallVec;

/// The capacity of 2^14 buckets. Moving this many terms takes about 0.5 ms.
const MAX_UNPARTITIONED_TERM_COUNT: usize = 14336;
/// Keeps a rehash under 1 ms up to 4 million terms in one segment.
const PARTITION_COUNT: usize = 128;
/// The bits from here on choose a partition. `HashTable` and the fingerprints use others.
const PARTITION_SHIFT: u32 = 40;

#[derive(Default)]
struct Partition {
    entries: HashTable<TermEntry>,
    /// Increases whenever the entries may have moved to other buckets.
    rehash_count: u32,
}

/// Has no partition, one, or `PARTITION_COUNT`.
#[derive(Default)]
pub(super) struct TermTable {
    partitions: SmallVec<[Partition; 1]>,
    allocated_bytes: usize,
}

/// The next bucket of a scan, which stays valid while the table changes.
#[derive(Default)]
pub(crate) struct ScanCursor {
    partition_count: usize,
    partition_index: usize,
    rehash_count: u32,
    bucket_index: usize,
}

impl TermTable {
    #[inline]
    fn get_partition_index(&self, hash: u64) -> usize {
        (hash >> PARTITION_SHIFT) as usize & self.partitions.len().saturating_sub(1)
    }

    #[inline]
    pub fn find_entry(
        &self,
        hash: u64,
        is_match: impl FnMut(&TermEntry) -> bool,
    ) -> Option<&TermEntry> {
        let partition = self.partitions.get(self.get_partition_index(hash))?;
        partition.entries.find(hash, is_match)
    }

    #[inline]
    pub fn find_occupied(
        &mut self,
        term: &[u8],
        hash: u64,
    ) -> Option<OccupiedEntry<'_, TermEntry>> {
        let partition_index = self.get_partition_index(hash);
        let entries = &mut self.partitions.get_mut(partition_index)?.entries;
        entries.find_entry(hash, |entry| *entry.term == *term).ok()
    }

    #[inline]
    pub fn open_entry(&mut self, term: &[u8], hash: u64) -> Entry<'_, TermEntry> {
        let is_full = |Partition { entries, .. }: &Partition| entries.len() == entries.capacity();
        if (self.partitions.get(self.get_partition_index(hash))).is_none_or(is_full) {
            self.grow_partition(hash);
        }
        let partition_index = self.get_partition_index(hash);
        self.partitions[partition_index].entries.entry(
            hash,
            |entry| *entry.term == *term,
            |entry| hash_term(&entry.term),
        )
    }

    /// Makes room for one more term with `hash`.
    #[cold]
    fn grow_partition(&mut self, hash: u64) {
        match &self.partitions[..] {
            [] => self.reserve_terms(0),
            [only] if only.entries.len() >= MAX_UNPARTITIONED_TERM_COUNT => {
                let old_table = std::mem::take(self);
                self.reserve_terms(2 * MAX_UNPARTITIONED_TERM_COUNT);
                for entry in (old_table.partitions.into_iter()).flat_map(|only| only.entries) {
                    let hash = hash_term(&entry.term);
                    self.open_entry(&entry.term, hash).insert(entry);
                }
            }
            _ => {}
        }
        let partition_index = self.get_partition_index(hash);
        let partition = &mut self.partitions[partition_index];
        self.allocated_bytes -= partition.entries.allocation_size();
        (partition.entries).reserve(1, |entry| hash_term(&entry.term));
        self.allocated_bytes += partition.entries.allocation_size();
        partition.rehash_count += 1;
    }

    /// Allocates for `term_count` terms, if this table has never had any.
    pub fn reserve_terms(&mut self, term_count: usize) {
        if !self.partitions.is_empty() {
            return;
        }
        let partition_count = match term_count > MAX_UNPARTITIONED_TERM_COUNT {
            true => PARTITION_COUNT,
            false => 1,
        };
        let create_partition = |_| Partition {
            entries: HashTable::with_capacity(term_count / partition_count),
            rehash_count: 0,
        };
        self.partitions = (0..partition_count).map(create_partition).collect();
        let count_bytes = |partition: &Partition| partition.entries.allocation_size();
        self.allocated_bytes = self.partitions.iter().map(count_bytes).sum();
    }

    /// Advances `cursor` by one bucket and returns its entry, or returns `None` at the end. A scan
    /// meets each term that exists throughout at least once.
    #[inline]
    pub fn scan_bucket(&self, cursor: &mut ScanCursor) -> Option<Option<&TermEntry>> {
        if cursor.partition_count != self.partitions.len() {
            *cursor = ScanCursor {
                partition_count: self.partitions.len(),
                ..ScanCursor::default()
            };
        }
        let partition = self.partitions.get(cursor.partition_index)?;
        // A rehash moves terms to buckets that the scan has passed.
        if cursor.rehash_count != partition.rehash_count {
            (cursor.rehash_count, cursor.bucket_index) = (partition.rehash_count, 0);
        }
        let entry = partition.entries.get_bucket(cursor.bucket_index);
        cursor.bucket_index += 1;
        if cursor.bucket_index >= partition.entries.num_buckets() {
            (cursor.partition_index, cursor.bucket_index) = (cursor.partition_index + 1, 0);
        }
        Some(entry)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.allocated_bytes + size_of_val(&self.partitions[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::term_index::{Term, TermIndex};
    use std::collections::HashSet;

    #[test]
    fn find_and_scan_every_term_while_the_table_grows_and_is_partitioned() {
        let (mut index, term_count) = (
            TermIndex::default(),
            5 * MAX_UNPARTITIONED_TERM_COUNT as u32,
        );
        let (mut cursor, mut scanned_terms) = (ScanCursor::default(), HashSet::new());
        let mut scan_bucket = |index: &TermIndex| {
            let bucket = index.scan_bucket(&mut cursor);
            scanned_terms.extend(bucket.flatten().map(|(term, _)| term.to_vec()));
            bucket.is_some()
        };
        let first_count = MAX_UNPARTITIONED_TERM_COUNT as u32 / 3;
        for row in 0..term_count {
            let term = row.to_le_bytes();
            index.insert_postings(&term, hash_term(&term), &[row]);
            assert!(row < first_count || row % 2 == 1 || scan_bucket(&index));
        }
        while scan_bucket(&index) {}
        assert!((0..first_count).all(|row| scanned_terms.contains(&row.to_le_bytes()[..])));
        assert!((0..term_count).all(|row| index.has_term(&Term::new(&row.to_le_bytes()), row)));
        let lengths = (index.entries.partitions.iter()).map(|partition| partition.entries.len());
        assert!(lengths.max() < Some(MAX_UNPARTITIONED_TERM_COUNT / 8));
    }
}
