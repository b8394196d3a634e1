//! Renumbers the labels of a checkpoint of versions 1 to 3 in place, from the origin's document ids to
//! this store's. Its documents chunks have one entry for each slot, so they give the origin's ids.
//!
//! Links hold slot indexes and are never rewritten. The only temporary memory is the [`IdMap`], of
//! 8 bytes per document.
//!
//! Invariant: after `renumber_labels` returns, no label encodes a shard of the origin.

use crate::Manifest;
use rayon::prelude::*;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_memory::{AtomicTable, CONTIGUOUS_ROW_COUNT};
use vecgraft_state::keyspace::{DocumentId, ShardLayout, SlotAddress};
use vecgraft_state::table::Table;

/// A document id that encodes a shard of the snapshot's origin.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OriginDocumentId(DocumentId);

/// Where the origin stores a document.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OriginSlotAddress(pub SlotAddress);

pub(crate) struct IdMap {
    origin_layout: ShardLayout,
    /// The first entry of each of the origin's stripes, and then the entry count.
    stripe_offsets: Vec<usize>,
    /// This store's label for each of the origin's slots, or zero.
    labels: AtomicTable<AtomicU64>,
}

impl IdMap {
    pub fn new(manifest: &Manifest) -> Self {
        let mut stripe_offsets = vec![0];
        let mut entry_count = 0;
        for extent in &manifest.0.documents.stripes {
            entry_count += extent.row_count as usize;
            stripe_offsets.push(entry_count);
        }
        let labels = AtomicTable::new(1);
        labels.reserve_rows(entry_count);
        Self {
            origin_layout: manifest.get_origin_layout(),
            stripe_offsets,
            labels,
        }
    }

    pub fn insert_id(&self, address: OriginSlotAddress, id: DocumentId) {
        self.find_entry(address)
            .inspect(|entry| entry.store(id.to_label(), Relaxed));
    }

    #[inline]
    fn find_id(&self, address: OriginSlotAddress) -> Option<DocumentId> {
        DocumentId::from_label(self.find_entry(address)?.load(Relaxed))
    }

    #[inline]
    fn find_entry(&self, OriginSlotAddress(address): OriginSlotAddress) -> Option<&AtomicU64> {
        let &[start, end] = self
            .stripe_offsets
            .get(address.stripe_index as usize..)?
            .first_chunk()?;
        let index = start + address.slot_index as usize;
        (index < end).then(|| self.labels.get_cell(index))
    }

    #[inline]
    fn translate_id(&self, id: OriginDocumentId) -> Option<DocumentId> {
        self.find_id(OriginSlotAddress(self.origin_layout.get_slot_address(id.0)))
    }

    /// A label that resolves to nothing is cleared. Under churn that is normal, and the redo sets
    /// it again; if it was damaged, verification finds a document without its label.
    pub fn renumber_labels(&self, table: &Table) {
        let slot_count = table.get_slot_count() as usize;
        (0..slot_count)
            .into_par_iter()
            .step_by(CONTIGUOUS_ROW_COUNT)
            .for_each(|start| {
                for label in table
                    .labels
                    .get_rows(start..slot_count.min(start + CONTIGUOUS_ROW_COUNT))
                {
                    let origin_id =
                        DocumentId::from_label(label.load(Relaxed)).map(OriginDocumentId);
                    let id = origin_id.and_then(|origin_id| self.translate_id(origin_id));
                    label.store(id.map_or(0, DocumentId::to_label), Relaxed);
                }
            });
    }
}
