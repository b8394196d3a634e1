//! The codes of all slots under one quantizer.

use crate::cells::short_codes::ShortCodes;
use crate::config::Config;
use crate::fine::FineTable;
use crate::graph::View;
use crate::header::hash_value;
use crate::rows::{FREE, Rows};
use crate::{GraphError, VectorSource};
use rayon::prelude::*;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_distance::{CodeLine, CodeQuery, EncodeScratch, FineQuantizer, Measure, Quantizer};
use vecgraft_memory::AtomicTable;
use vecgraft_model::SlotIndex;

/// Slots that one task encodes.
const TASK_SLOT_COUNT: usize = 512;

thread_local! {
    static ENCODE_SCRATCH: RefCell<EncodeScratch> = RefCell::default();
}

/// Returns whether the center of the data is less than half as far from the vector of `code` as a query
/// at `distance` is. Such a vector is near all queries.
pub fn is_central(code: &[CodeLine], measure: Measure, distance: f32) -> bool {
    CodeQuery::compute_center_distance(code, measure) < distance / 2.0
}

pub struct CodeTable {
    pub quantizer: Quantizer,
    pub quantizer_hash: u64,
    /// The result of `Quantizer::measure_missed_center`.
    pub missed_center: f32,
    lines: AtomicTable<CodeLine>,
    /// Empty unless this is the current table of a graph with cells.
    pub short_codes: ShortCodes,
    /// Estimates squared Euclidean distances from the zero vector.
    pub origin_query: CodeQuery,
    pub fine_quantizer: Option<Arc<FineQuantizer>>,
    /// 0 without a `fine_quantizer`.
    pub fine_row_bytes: usize,
    /// Shared with the table that this one replaces, and freed with the last of them.
    pub(crate) fine_table: Option<Arc<FineTable>>,
}

impl CodeTable {
    /// `view` has the table that this one is to replace, if there is one.
    pub(crate) fn new(
        quantizer: Quantizer,
        config: &Config,
        view: &View,
    ) -> Result<Self, GraphError> {
        let format = quantizer.get_format();
        if format != config.format {
            return Err(GraphError::from_malformed(format!(
                "quantizer format {format:?} is not {:?}",
                config.format
            )));
        }
        let (origin, mut origin_query) = (vec![0; format.get_byte_count()], CodeQuery::default());
        let scratch = &mut EncodeScratch::default();
        quantizer.prepare_query(&origin, Measure::L2, scratch, &mut origin_query);
        Ok(Self {
            origin_query,
            fine_table: (view.find_fine_table().cloned())
                .or_else(|| FineTable::new(config).map(Arc::new)),
            fine_quantizer: (config.compression)
                .map(|compression| Arc::new(FineQuantizer::new(&quantizer, compression))),
            fine_row_bytes: config.get_fine_row_bytes(),
            missed_center: quantizer.measure_missed_center(),
            quantizer_hash: hash_value(&quantizer),
            lines: AtomicTable::new(quantizer.get_line_count()),
            short_codes: ShortCodes::new(quantizer.get_shape()),
            quantizer,
        })
    }

    pub fn reserve_slots(&self, slot_count: u32) {
        self.lines.reserve_rows(slot_count as usize);
    }

    #[inline(always)]
    pub fn get_capacity(&self) -> usize {
        self.lines.get_capacity()
    }

    pub fn get_code_bytes(&self) -> usize {
        self.quantizer.get_line_count() * size_of::<CodeLine>()
    }

    /// Panics if `node` is not below the capacity.
    #[inline(always)]
    pub fn get_code(&self, node: u32) -> &[CodeLine] {
        self.lines.get_row(node as usize)
    }

    /// Returns a `get_code` for the current capacity, which is cheaper in a loop.
    #[inline(always)]
    pub fn create_code_getter<'a>(&'a self) -> impl Fn(u32) -> &'a [CodeLine] + Copy {
        let get_row = self.lines.create_row_getter();
        #[inline(always)]
        move |node| get_row(node as usize)
    }

    #[inline(always)]
    pub fn prefetch_code(&self, node: u32) {
        self.prefetch_codes(&[node]);
    }

    /// `nodes` may exceed the capacity.
    #[inline(always)]
    pub fn prefetch_codes(&self, nodes: &[u32]) {
        self.lines.prefetch_rows(nodes);
    }

    /// Replaces `estimates` with those of the current codes of `nodes`, which are below the capacity.
    #[inline(always)]
    pub fn estimate_distances(&self, query: &CodeQuery, nodes: &[u32], estimates: &mut Vec<f32>) {
        match query.get_line_count() {
            _ if nodes.is_empty() => estimates.clear(),
            1 => query.estimate_distances(nodes, self.lines.create_array_getter::<1>(), estimates),
            2 => query.estimate_distances(nodes, self.lines.create_array_getter::<2>(), estimates),
            _ => query.estimate_distances(nodes, self.create_code_getter(), estimates),
        }
    }

    /// Estimates the norm of the vector of `code`. The metric must not be the cosine.
    pub fn estimate_norm(&self, code: &[CodeLine], estimates: &mut Vec<f32>) -> f32 {
        (self.origin_query).estimate_distances(&[0], |_| code, estimates);
        estimates[0].max(0.0).sqrt()
    }

    /// Returns space for one code.
    pub fn create_code_buffer(&self) -> Vec<CodeLine> {
        let lines = std::iter::repeat_with(CodeLine::default);
        lines.take(self.quantizer.get_line_count()).collect()
    }

    /// Appends the codes of `slots` to `output`. Panics if they exceed the capacity.
    pub fn export_codes(&self, slots: Range<u32>, output: &mut Vec<u8>) {
        (self.lines).export_bytes(slots.start as usize..slots.end as usize, output);
    }

    /// Fails unless `bytes` has the length of the slot bytes of `slots`.
    pub fn check_byte_count(&self, slots: &Range<u32>, bytes: &[u8]) -> Result<(), GraphError> {
        let (byte_count, code_bytes) = (bytes.len(), self.get_slot_bytes());
        match byte_count == slots.len() * code_bytes {
            true => Ok(()),
            false => Err(GraphError::from_malformed(format!(
                "{byte_count} bytes are not the codes of slots {slots:?} with code_bytes {code_bytes}"
            ))),
        }
    }

    /// Overwrites the codes of `slots`. Panics unless `bytes` has their length.
    pub fn import_codes(&self, slots: Range<u32>, bytes: &[u8]) {
        self.reserve_slots(slots.end);
        (self.lines).import_bytes(slots.start as usize..slots.end as usize, bytes);
    }

    /// Writes the code of `vector` to `code`, which need not be in this table.
    pub fn encode_vector(&self, vector: &[u8], code: &[CodeLine]) {
        ENCODE_SCRATCH
            .with_borrow_mut(|scratch| self.quantizer.encode_vector(vector, scratch, code));
    }

    /// Sets the codes of the slots from `first_node` to those of the consecutive `vectors`.
    pub fn set_codes(&self, first_node: SlotIndex, vectors: &[u8]) {
        let first_index = first_node.to_index();
        let vector_count = vectors.len() / self.quantizer.get_format().get_byte_count();
        self.lines.reserve_rows(first_index + vector_count);
        let get_code = |index| self.lines.get_row(first_index + index);
        ENCODE_SCRATCH
            .with_borrow_mut(|scratch| self.quantizer.encode_vectors(vectors, scratch, get_code));
    }
}

/// Calls `visit` with the vector of each live and dead slot in `slots`, in parallel.
pub fn visit_used_vectors(
    slots: Range<u32>,
    rows: &Rows,
    vectors: &dyn VectorSource,
    visit: impl Fn(SlotIndex, &[u8]) + Sync,
) {
    let end = slots.end;
    let starts = slots.into_par_iter().step_by(TASK_SLOT_COUNT);
    starts.for_each(|start| {
        let task_slots = (start..end).take(TASK_SLOT_COUNT);
        let used_slots = task_slots.filter(|&node| rows.get_state(node) != FREE);
        let nodes = Vec::from_iter(used_slots.map(SlotIndex));
        vectors.visit_vectors(&nodes, &mut Vec::new(), &mut |index, vector| {
            visit(nodes[index], vector)
        });
    });
}
