//! Document counts, grouped by the indexes that cover the documents.
//!
//! Grouping gives exact `DBSIZE` and `FT.INFO` figures while the documents of a dropped index are
//! logically deleted but still stored, even if other indexes cover some of them.

use crate::catalog::{Catalog, IndexId, IndexSet};
use smallvec::SmallVec;

#[derive(Clone, Default)]
pub struct DocumentCounts {
    groups: SmallVec<[(IndexSet, i64); 2]>,
    tombstone_count: i64,
}

impl DocumentCounts {
    pub(crate) fn add_documents(&mut self, membership: &IndexSet, document_count: i64) {
        self.tombstone_count += document_count * i64::from(membership.is_tombstone());
        match self
            .groups
            .iter()
            .position(|(group, _)| group == membership)
        {
            Some(index) => {
                self.groups[index].1 += document_count;
                if self.groups[index].1 == 0 {
                    self.groups.swap_remove(index);
                }
            }
            None => self.groups.push((membership.clone(), document_count)),
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        usize::from(self.groups.spilled()) * self.groups.capacity() * size_of::<(IndexSet, i64)>()
    }

    pub fn get_tombstone_count(&self) -> u64 {
        self.tombstone_count as u64
    }

    /// Merges the groups that differ only in those of `removed_ids` that `catalog` does not know.
    pub(crate) fn regroup_documents(&mut self, catalog: &Catalog, removed_ids: &[IndexId]) {
        let (changed_groups, kept_groups): (Vec<_>, _) =
            (self.groups.drain(..)).partition(|(group, _)| {
                (removed_ids.iter()).any(|&id| group.contains_index(id) || group.is_invalid_for(id))
            });
        self.groups = kept_groups.into();
        for (mut membership, document_count) in changed_groups {
            membership.retain_known_indexes(catalog);
            self.add_documents(&membership, document_count);
        }
    }

    /// Returns the number of documents that exist under `catalog` and satisfy `predicate`.
    pub fn count_documents(&self, catalog: &Catalog, predicate: impl Fn(&IndexSet) -> bool) -> u64 {
        (self.groups.iter())
            .filter(|(group, _)| !group.is_deleted(catalog) && predicate(group))
            .map(|(_, document_count)| document_count)
            .sum::<i64>() as u64
    }
}
