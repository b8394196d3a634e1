//! Copies a graph's header, rows and codes out and in.
//!
//! A chunk of rows is the link words of each slot, little-endian, followed by one state byte per
//! slot, and from version 3 on by a 16-bit cell per slot unless the graph is flat.
//! A chunk may be torn by a concurrent `apply`; redoing the overlapping deltas repairs it.

use crate::cells::CellId;
use crate::cells::table::CellView;
use crate::code_digests::CodeDigests;
use crate::codes::CodeTable;
use crate::graph::View;
use crate::header::{Header, decode_versioned, encode_versioned};
use crate::{Graph, GraphError};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use vecgraft_distance::Quantizer;
use vecgraft_model::VectorOptions;

const WORD_BYTES: usize = size_of::<u32>();

/// Describes the codes of one quantizer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CodeSection {
    pub quantizer_hash: u64,
    /// With `COMPRESSION`, that of a code and its fine code.
    pub code_bytes: u32,
    /// The slots below this bound have codes.
    pub slot_count: u32,
}

/// A graph's header at one time. It shares the quantizers' matrices with the graph.
pub struct CapturedHeader {
    header: Header,
    entry_points: Arc<[u32]>,
    quantizers: [Option<Quantizer>; 2],
    code_digests: CodeDigests,
    cells: CellView,
    matrix_bytes: usize,
}

impl CapturedHeader {
    /// Returns the size of the quantizers' matrices and the centroids, which are most of the encoded header.
    pub fn get_matrix_bytes(&self) -> usize {
        self.matrix_bytes + self.cells.centroids.get_memory_bytes()
    }

    pub fn encode_header(&self) -> Vec<u8> {
        let header = (self.header, &*self.entry_points, &self.quantizers);
        let cells = self
            .cells
            .create_changes(self.cells.centroids.export_changes());
        encode_versioned(&(header, self.code_digests, cells))
    }
}

impl Graph {
    pub fn export_header(&self) -> Vec<u8> {
        self.capture_header().encode_header()
    }

    /// Like [`Self::export_header`], it must not overlap a change of the graph.
    pub fn capture_header(&self) -> CapturedHeader {
        let view = self.view.load();
        let matrix_bytes = view
            .list_code_tables()
            .map(|codes| codes.quantizer.get_matrix_bytes())
            .sum();
        CapturedHeader {
            header: view.header,
            entry_points: view.entry_points.clone(),
            quantizers: [&view.codes, &view.next_codes]
                .map(|codes| codes.as_ref().map(|codes| codes.quantizer.clone())),
            code_digests: self.get_code_digests(),
            cells: view.cells.clone(),
            matrix_bytes,
        }
    }

    /// Creates a graph whose rows and codes are still to be loaded, in any order and in parallel.
    pub fn from_header(options: &VectorOptions, bytes: &[u8]) -> Result<Self, GraphError> {
        let graph = Self::new(options);
        let (header, code_digests, cell_changes, _) = decode_versioned(bytes)?;
        let (header, entry_points, quantizers): (Header, Vec<u32>, [Option<Quantizer>; 2]) = header;
        graph.store_code_digests(code_digests);
        header.validate_bounds(&entry_points)?;
        let mut view = View {
            header,
            entry_points: entry_points.into(),
            ..View::default()
        };
        let create_codes = |quantizer: Option<Quantizer>, view: &View| {
            (quantizer.map(|own| CodeTable::new(own, &graph.config, view).map(Arc::new)))
                .transpose()
        };
        let [quantizer, next_quantizer] = quantizers;
        view.codes = create_codes(quantizer, &view)?;
        view.next_codes = create_codes(next_quantizer, &view)?;
        (view.cells).apply_changes(&cell_changes, view.codes.as_deref())?;
        graph.reserve_slots(&view);
        graph.store_view(Arc::new(view));
        Ok(graph)
    }

    /// Returns the bytes that `export_rows` writes for each slot.
    pub fn get_row_bytes(&self) -> usize {
        self.get_link_bytes() + usize::from(!self.config.is_flat()) * size_of::<CellId>()
    }

    /// Returns the bytes of the links and the state of one slot.
    fn get_link_bytes(&self) -> usize {
        self.config.row_width * WORD_BYTES + 1
    }

    /// Appends the links, states and cells of `slots` to `output`. Panics if they exceed the slot count.
    pub fn export_rows(&self, slots: Range<u32>, output: &mut Vec<u8>) {
        output.reserve(slots.len() * self.get_row_bytes());
        self.rows.export_bytes(slots.clone(), output);
        if !self.config.is_flat() {
            self.cells.export_bytes(slots, output);
        }
    }

    /// Fills `slots` with the output of `export_rows`, and adds them to the digest, which is right
    /// only if they were empty. The values are checked by `verify`, after the redo.
    pub fn import_rows(&self, slots: Range<u32>, bytes: &[u8]) -> Result<(), GraphError> {
        let slot_count = self.get_counts().slot_count;
        let lengths =
            [self.get_link_bytes(), self.get_row_bytes()].map(|bytes| slots.len() * bytes);
        if slots.end > slot_count || !lengths.contains(&bytes.len()) {
            return Err(GraphError::from_malformed(format!(
                "{} bytes are not the rows of slots {slots:?} with slot_count {slot_count}",
                bytes.len()
            )));
        }
        let (link_bytes, cell_bytes) = bytes.split_at(lengths[0]);
        self.rows.import_bytes(slots.clone(), link_bytes);
        self.cells.import_bytes(slots, cell_bytes);
        Ok(())
    }

    /// Describes the codes of the current quantizer, and those of its replacement.
    pub fn list_code_sections(&self) -> [Option<CodeSection>; 2] {
        let view = self.view.load();
        let describe_table = |(codes, slot_count): (&Option<Arc<CodeTable>>, u32)| {
            codes.as_ref().map(|codes| CodeSection {
                quantizer_hash: codes.quantizer_hash,
                code_bytes: codes.get_slot_bytes() as u32,
                slot_count,
            })
        };
        [
            (&view.codes, view.header.counts.slot_count),
            (&view.next_codes, view.header.training.recode_cursor),
        ]
        .map(describe_table)
    }

    /// Appends the codes of `slots` under a quantizer to `output`, or nothing if the graph no longer
    /// has that quantizer. Panics if `slots` exceed the slot count.
    pub fn export_codes(&self, quantizer_hash: u64, slots: Range<u32>, output: &mut Vec<u8>) {
        let view = self.view.load_full();
        let mut tables = view.list_code_tables();
        if let Some(codes) = tables.find(|codes| codes.quantizer_hash == quantizer_hash) {
            self.export_slots(codes, slots, output);
        }
    }

    /// Fills `slots` with the output of `export_codes`. `verify_codes` checks it, after the redo.
    pub fn import_codes(
        &self,
        is_replacement: bool,
        slots: Range<u32>,
        bytes: &[u8],
    ) -> Result<(), GraphError> {
        let view = self.view.load_full();
        let slot_count = view.header.counts.slot_count;
        let codes = if is_replacement {
            &view.next_codes
        } else {
            &view.codes
        };
        let Some(codes) = codes.as_ref().filter(|_| slots.end <= slot_count) else {
            return Err(GraphError::from_malformed(format!(
                "a graph with slot_count {slot_count} has no such codes for slots {slots:?}"
            )));
        };
        codes.check_byte_count(&slots, bytes)?;
        let first_row_slot = match view.next_codes.is_some() && !is_replacement {
            true => view.header.training.recode_cursor,
            false => 0,
        };
        self.import_slots(codes, slots, first_row_slot, bytes);
        Ok(())
    }
}
