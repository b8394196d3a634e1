//! Compares the bytes in a serving store's memory with the digests that were computed when they
//! were written. `apply` only updates the digests, so it cannot notice a flipped bit.
//!
//! Invariant: a store that is being written is never reported as damaged because of those writes.

use crate::store::Store;
use crate::table::Table;
use crate::verify::compare_digest;
use std::ops::Range;
use vecgraft_model::SlotIndex;
use vecgraft_vectors::AlignedBuffer;

/// Vectors per copy. A power of two, as `export_chunk` needs.
const RUN_SLOT_COUNT: u32 = 256;
/// The slots of a graph that are read in one hold of the apply gate: a few ms of work.
const STEP_SLOT_COUNT: u32 = 1 << 15;

#[derive(Debug, thiserror::Error)]
#[error("this node's memory is damaged: {0}")]
pub struct MemoryDamage(String);

impl Store {
    /// Reads every document, vector and link. Writes wait while one stripe's documents, or the links
    /// of `STEP_SLOT_COUNT` slots, are read. Only a damaged graph is read again as a whole.
    ///
    /// After damage to documents or vectors, the store exports no more chunks. Damaged links make
    /// the next `apply` report a diverged graph.
    pub fn scrub_memory(&self) -> Result<(), MemoryDamage> {
        let tables = self.state.read().tables.clone();
        let result = (self.scrub_documents())
            .and_then(|()| tables.iter().try_for_each(|table| self.scrub_table(table)));
        if let Err(reason) = result {
            self.memory_damage.get_or_init(|| reason);
        }
        self.check_memory_damage()
    }

    /// Fails if [`Self::scrub_memory`] has found damage.
    pub fn check_memory_damage(&self) -> Result<(), MemoryDamage> {
        match self.memory_damage.get() {
            Some(reason) => Err(MemoryDamage(reason.clone())),
            None => Ok(()),
        }
    }

    fn scrub_documents(&self) -> Result<(), String> {
        let stripe_count = self.state.read().keyspace.stripes.len();
        (0..stripe_count).try_for_each(|stripe_index| {
            // With the gate, no `apply` queues for the publish lock, where it would block searches.
            let _gate = self.apply_gate.read();
            let state = self.state.read();
            let stripe = &state.keyspace.stripes[stripe_index];
            let documents = stripe.get_documents();
            let actual = (0..documents.get_slot_count())
                .filter_map(|slot_index| Some(documents.get_document(slot_index)?.compute_digest()))
                .fold(0, u64::wrapping_add);
            compare_digest("document", stripe.get_digest(), actual)
                .map_err(|reason| format!("stripe {stripe_index}: {reason}"))
        })
    }

    fn scrub_table(&self, table: &Table) -> Result<(), String> {
        if let Some(graph) = table.graph.load_full() {
            let scrub_slots = || {
                let _gate = self.apply_gate.read();
                graph.scrub_slots(STEP_SLOT_COUNT)
            };
            if std::iter::repeat_with(scrub_slots).flatten().next() == Some(false) {
                let _gate = self.apply_gate.read();
                graph.recompute_digest();
            }
        }
        // A table on disk checks every vector that it reads.
        if !table.vectors.is_resident() {
            return Ok(());
        }
        let vectors = &table.vectors;
        let mut buffer = AlignedBuffer::default();
        let mut find_mismatch = |slots: Range<u32>| {
            let bytes = vectors.export_chunk(slots.clone(), &mut buffer).ok()?;
            let mut pairs = slots
                .map(SlotIndex)
                .zip(bytes.chunks(vectors.get_vector_bytes()));
            Some(
                pairs
                    .find(|&(slot, vector)| {
                        vectors.compute_fingerprint(vector) != vectors.peek_fingerprint(slot)
                    })?
                    .0,
            )
        };
        let damaged_slot = table.split_slots(RUN_SLOT_COUNT).find_map(|slots| {
            // A slot that is being written mismatches too, but not under the gate.
            find_mismatch(slots.clone())?;
            let _gate = self.apply_gate.read();
            find_mismatch(slots)
        });
        match damaged_slot {
            Some(SlotIndex(slot)) => Err(format!(
                "the vector in slot {slot} of table {} does not match its checksum",
                table.id.0
            )),
            None => Ok(()),
        }
    }
}
