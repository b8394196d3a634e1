//! Copies a graph's header and rows out and in.
//!
//! A chunk of rows is the link words of each slot, little-endian, followed by one state byte per
//! slot. A chunk may be torn by a concurrent `apply`; redoing the overlapping deltas repairs it.

use crate::codes::CodeTable;
use crate::graph::View;
use crate::header::{Header, decode_versioned, encode_versioned};
use crate::{Graph, GraphError};
use std::ops::Range;
use std::sync::Arc;
use vecgraft_distance::Quantizer;
use vecgraft_model::VectorOptions;

const WORD_BYTES: usize = size_of::<u32>();

impl Graph {
    pub fn export_header(&self) -> Vec<u8> {
        let view = self.view.load();
        let quantizers = [&view.codes, &view.next_codes]
            .map(|codes| codes.as_ref().map(|codes| &codes.quantizer));
        encode_versioned(&(view.header, &*view.entry_points, quantizers))
    }

    /// Creates a graph whose rows and codes are still to be loaded, in any order and in parallel.
    pub fn from_header(options: &VectorOptions, bytes: &[u8]) -> Result<Self, GraphError> {
        let graph = Self::new(options);
        let (header, entry_points, quantizers): (Header, Vec<u32>, [Option<Quantizer>; 2]) =
            decode_versioned(bytes)?.0;
        header.validate_bounds(&entry_points)?;
        let [codes, next_codes] = quantizers.map(|quantizer| {
            quantizer
                .map(|quantizer| CodeTable::new(quantizer, &graph.config).map(Arc::new))
                .transpose()
        });
        let view = View {
            header,
            entry_points: entry_points.into(),
            codes: codes?,
            next_codes: next_codes?,
        };
        graph.reserve_slots(&view);
        graph.view.store(Arc::new(view));
        Ok(graph)
    }

    /// Returns the bytes that `export_rows` writes for each slot.
    pub fn get_row_bytes(&self) -> usize {
        self.config.row_width * WORD_BYTES + 1
    }

    /// Appends the links and states of `slots` to `output`. Panics if they exceed the slot count.
    pub fn export_rows(&self, slots: Range<u32>, output: &mut Vec<u8>) {
        output.reserve(slots.len() * self.get_row_bytes());
        self.rows.export_bytes(slots, output);
    }

    /// Fills `slots` with the output of `export_rows`, and adds them to the digest, which is right
    /// only if they were empty. The values are checked by `verify`, after the redo.
    pub fn import_rows(&self, slots: Range<u32>, bytes: &[u8]) -> Result<(), GraphError> {
        let slot_count = self.get_counts().slot_count;
        if slots.end > slot_count || bytes.len() != slots.len() * self.get_row_bytes() {
            return Err(GraphError::from_malformed(format!(
                "{} bytes are not the rows of slots {slots:?} with slot_count {slot_count}",
                bytes.len()
            )));
        }
        self.rows.import_bytes(slots, bytes);
        Ok(())
    }
}
