//! The fine codes of a graph with `COMPRESSION`.
//!
//! A fine code completes one code of its slot: the replacement's below the recode cursor, and else
//! the current one. It is replaced in place, so a new quantizer needs no second table of them.
//!
//! ```text
//! row        = fine code, u32 checksum of the slot, the quantizer, the code and the fine code
//! slot bytes = code, row
//! ```
//!
//! Invariant: the row of every live and dead slot matches its checksum. The code digests cover the
//! codes, and through these checksums the fine codes.

mod distances;
mod order;
mod replaced_slots;

pub use distances::FineDistances;
pub use order::{MAX_FINE_MISS_SHARE, add_boundary_count, is_order_reliable, is_range_reliable};
pub(crate) use replaced_slots::ReplacedSlots;

use crate::codes::CodeTable;
use crate::config::Config;
use crate::graph::View;
use crate::rows::FREE;
use crate::{Graph, GraphError};
use rayon::prelude::*;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use vecgraft_distance::{CodeLine, FineQuantizer, FineScratch};
use vecgraft_memory::{AtomicTable, load_shared_bytes};
use vecgraft_model::VectorOptions;

const CHECKSUM_BYTES: usize = size_of::<u32>();
/// Slots that one task verifies: about 0.3 ms of work.
const TASK_SLOT_COUNT: usize = 4096;

thread_local! {
    static SCRATCH: RefCell<FineScratch> = RefCell::default();
}

pub(crate) struct FineTable {
    rows: AtomicTable<AtomicU8>,
}

/// Returns the memory that `COMPRESSION` adds to each slot of a field that has codes.
pub fn count_fine_row_bytes(options: &VectorOptions) -> usize {
    Config::new(options).get_fine_row_bytes()
}

impl Config {
    pub(crate) fn get_fine_row_bytes(&self) -> usize {
        self.compression.map_or(0, |compression| {
            FineQuantizer::count_code_bytes(self.format, compression) + CHECKSUM_BYTES
        })
    }
}

impl CodeTable {
    /// Returns the bytes of one slot in a delta or a chunk: its code, and its row if there is one.
    pub(crate) fn get_slot_bytes(&self) -> usize {
        self.get_code_bytes() + self.fine_row_bytes
    }

    /// Fills `slot_bytes` as they are while `node` holds `vector`.
    pub(crate) fn encode_slot(&self, node: u32, vector: &[u8], slot_bytes: &mut [u8]) {
        let code = self.create_code_buffer();
        self.encode_vector(vector, &code);
        self.complete_code(node, vector, &code, slot_bytes);
    }

    /// Like `encode_slot`, given the `code` of `vector`.
    fn complete_code(&self, node: u32, vector: &[u8], code: &[CodeLine], slot_bytes: &mut [u8]) {
        copy_code(code, slot_bytes);
        let Some(fine_quantizer) = &self.fine_quantizer else {
            return;
        };
        let (bytes, checksum) = slot_bytes.split_at_mut(slot_bytes.len() - CHECKSUM_BYTES);
        let (code, fine_code) = bytes.split_at_mut(self.get_code_bytes());
        SCRATCH.with_borrow_mut(|scratch| {
            fine_quantizer.encode_vector(vector, code, scratch, fine_code);
        });
        checksum.copy_from_slice(&self.compute_checksum(node, bytes));
    }

    /// `bytes` is a code and its fine code.
    #[inline]
    fn compute_checksum(&self, node: u32, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let seed = self.quantizer_hash.wrapping_add(node.into());
        (xxhash_rust::xxh3::xxh3_64(bytes).wrapping_add(seed) as u32).to_le_bytes()
    }

    /// Returns the code and the fine code in `slot_bytes`, unless they fail their checksum.
    #[inline]
    fn split_slot<'a>(&self, node: u32, slot_bytes: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
        let (bytes, checksum) = slot_bytes.split_last_chunk()?;
        (self.compute_checksum(node, bytes) == *checksum)
            .then(|| bytes.split_at(self.get_code_bytes()))
    }
}

#[inline]
fn copy_code(code: &[CodeLine], slot_bytes: &mut [u8]) {
    for (bytes, line) in slot_bytes.as_chunks_mut().0.iter_mut().zip(code) {
        *bytes = line.load_bytes();
    }
}

impl View {
    pub(crate) fn find_fine_table(&self) -> Option<&Arc<FineTable>> {
        self.list_code_tables().next()?.fine_table.as_ref()
    }

    /// Returns the table whose code the fine code of `node` completes, and whether it is the replacement.
    #[inline]
    fn find_completed_codes(&self, node: u32) -> Option<(&CodeTable, bool)> {
        match &self.next_codes {
            Some(codes) if node < self.header.training.recode_cursor => Some((codes, true)),
            _ => Some((self.codes.as_ref()?, false)),
        }
    }
}

impl FineTable {
    pub fn new(config: &Config) -> Option<Self> {
        config.compression.map(|_| Self {
            rows: AtomicTable::new(config.get_fine_row_bytes()),
        })
    }

    pub fn reserve_slots(&self, slot_count: u32) {
        self.rows.reserve_rows(slot_count as usize);
    }

    /// Computes the row of `node`, whose codes in `view` are already those of `vector`.
    pub fn set_row(&self, view: &View, node: u32, vector: &[u8]) {
        if let Some((codes, _)) = view.find_completed_codes(node) {
            let mut slot_bytes = vec![0; codes.get_slot_bytes()];
            codes.complete_code(node, vector, codes.get_code(node), &mut slot_bytes);
            self.reserve_slots(node + 1);
            self.write_row(node, &slot_bytes[codes.get_code_bytes()..]);
        }
    }

    fn write_row(&self, node: u32, row: &[u8]) {
        (self.rows).import_bytes(node as usize..node as usize + 1, row);
    }

    #[inline]
    fn contains_slot(&self, codes: &CodeTable, node: u32) -> bool {
        (node as usize) < codes.get_capacity().min(self.rows.get_capacity())
    }

    /// Appends the slot bytes of `node`, or zeros if it is beyond the capacity.
    #[inline]
    fn append_slot(&self, codes: &CodeTable, node: u32, output: &mut Vec<u8>) {
        let start = output.len();
        output.resize(start + codes.get_slot_bytes(), 0);
        if self.contains_slot(codes, node) {
            let (code, row) = output[start..].split_at_mut(codes.get_code_bytes());
            copy_code(codes.get_code(node), code);
            load_shared_bytes(self.rows.get_row(node as usize), row);
        }
    }
}

impl Graph {
    /// Appends the slot bytes of `slots` under the quantizer of `codes`.
    pub(crate) fn export_slots(&self, codes: &CodeTable, slots: Range<u32>, output: &mut Vec<u8>) {
        let Some(fine_table) = &codes.fine_table else {
            return codes.export_codes(slots, output);
        };
        output.reserve(slots.len() * codes.get_slot_bytes());
        slots.for_each(|node| fine_table.append_slot(codes, node, output));
    }

    /// Overwrites the codes of `slots`, and their rows from `first_row_slot` on. `bytes` must have
    /// passed `check_byte_count`.
    pub(crate) fn import_slots(
        &self,
        codes: &CodeTable,
        slots: Range<u32>,
        first_row_slot: u32,
        bytes: &[u8],
    ) {
        let Some(fine_table) = &codes.fine_table else {
            return codes.import_codes(slots, bytes);
        };
        fine_table.reserve_slots(slots.end);
        for (node, slot_bytes) in slots.zip(bytes.chunks(codes.get_slot_bytes())) {
            let (code, row) = slot_bytes.split_at(codes.get_code_bytes());
            codes.import_codes(node..node + 1, code);
            if node >= first_row_slot {
                fine_table.write_row(node, row);
            }
        }
    }

    /// Checks the row of every live and dead slot against its checksum, in parallel.
    pub(crate) fn verify_fine_codes(&self) -> Result<(), GraphError> {
        let view = self.view.load_full();
        let Some(fine_table) = view.find_fine_table() else {
            return Ok(());
        };
        let slot_count = view.header.counts.slot_count;
        let find_damaged_slot = |start| {
            let mut slot_bytes = Vec::new();
            (start..slot_count).take(TASK_SLOT_COUNT).find(|&node| {
                self.rows.get_state(node) != FREE
                    && view.find_completed_codes(node).is_some_and(|(codes, _)| {
                        slot_bytes.clear();
                        fine_table.append_slot(codes, node, &mut slot_bytes);
                        codes.split_slot(node, &slot_bytes).is_none()
                    })
            })
        };
        let starts = (0..slot_count).into_par_iter().step_by(TASK_SLOT_COUNT);
        match starts.find_map_any(find_damaged_slot) {
            Some(node) => Err(GraphError::Damaged {
                reason: format!("the fine code of slot {node} does not match its checksum"),
            }),
            None => Ok(()),
        }
    }

    /// Returns whether every live and dead slot has a fine code.
    pub fn has_fine_codes(&self) -> bool {
        (self.view.load().codes.as_ref()).is_some_and(|codes| codes.fine_table.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::delta::{Preamble, QuantizerChange};
    use vecgraft_distance::{CodeLayout, CodeShape, TrainingSample};
    use vecgraft_model::*;

    #[test]
    fn free_the_fine_codes_with_the_last_code_table() {
        let (format, metric) = (
            VectorFormat {
                element_type: ElementType::Float32,
                dimension: 4,
            },
            Metric::L2,
        );
        let config = Config::new(&VectorOptions {
            algorithm: VectorAlgorithm::Graph,
            format,
            metric,
            target_recall: DEFAULT_TARGET_RECALL,
            m: None,
            ef_construction: None,
            ef_runtime: None,
            compression: Some(Compression::Sq8),
        });
        let vectors =
            Vec::from_iter((0..64_u16).flat_map(|own| f32::from(own * own % 31).to_le_bytes()));
        let shape = CodeShape {
            layout: CodeLayout::Uniform,
            line_count: 1,
        };
        let quantizer = TrainingSample::new(metric, format, &vectors).train_quantizer(shape);
        let (mut view, mut tables) = (View::default(), Vec::new());
        let begin = QuantizerChange::Begin(quantizer);
        for change in [
            begin.clone(),
            QuantizerChange::Switch,
            begin,
            QuantizerChange::Switch,
            QuantizerChange::Switch,
        ] {
            assert!(
                tables
                    .iter()
                    .all(|table: &std::sync::Weak<_>| table.strong_count() > 0)
            );
            let preamble = Preamble {
                header: view.header,
                entry_points: None,
                quantizer_change: Some(change),
            };
            preamble.update_view(&mut view, &config).unwrap();
            tables.extend(view.find_fine_table().map(Arc::downgrade));
        }
        assert_eq!(tables.len(), 4);
        assert!(tables.iter().all(|table| table.strong_count() == 0));
    }
}
