//! The encoding of a delta.
//!
//! ```text
//! delta = version:u8  preamble:postcard  code_change:postcard  cell_changes:postcard  digest:u64  row*
//! row   = node_gap:varint  (link_count << 3 | state_tag):varint  (column:u8  word:u32)*
//! ```
//! Rows ascend: a node is the previous node plus 1 plus `node_gap`. `state_tag` is 0, or the new
//! state plus 1. Fixed-width integers are little-endian. Version 1 has no `code_change`, and versions 1
//! and 2 have no `cell_changes`.

use crate::GraphError;
use crate::cells::table::CellChanges;
use crate::code_digests::CodeDigests;
use crate::codes::CodeTable;
use crate::config::Config;
use crate::graph::View;
use crate::header::{Header, decode_versioned, encode_versioned};
use crate::rows::{DEAD_STATES, Edit, STATE_COLUMN};
use serde::{Deserialize, Serialize, Serializer};
use std::ops::Range;
use std::sync::Arc;
use vecgraft_distance::Quantizer;

const STATE_TAG_BITS: u32 = 3;
const LINK_EDIT_BYTES: usize = 5;
const MAX_VARINT_BYTES: usize = 5;
const INITIAL_PART_BYTES: usize = 2048;

#[derive(Clone, Serialize, Deserialize)]
pub enum QuantizerChange {
    /// Starts filling a second code table.
    Begin(Quantizer),
    /// Replaces the code table by the second one, or by none if there is no second one.
    Switch,
}

/// The part of a delta that changes the [`View`].
#[derive(Serialize, Deserialize)]
pub struct Preamble {
    pub header: Header,
    /// `None` if unchanged.
    pub entry_points: Option<Vec<u32>>,
    pub quantizer_change: Option<QuantizerChange>,
}

impl Preamble {
    pub fn update_view(&self, view: &mut View, config: &Config) -> Result<(), GraphError> {
        let (old_count, new_count) = (view.header.counts.slot_count, self.header.counts.slot_count);
        if new_count < old_count {
            return Err(GraphError::from_malformed(format!(
                "slot_count {new_count} is below the current {old_count}"
            )));
        }
        let changes_codes =
            self.quantizer_change.is_some() || view.find_recoded_slots(&self.header).is_some();
        if changes_codes && config.compression.is_some() {
            view.norm_bands = Arc::default();
        }
        view.header = self.header;
        if let Some(entry_points) = &self.entry_points {
            view.entry_points = entry_points.as_slice().into();
            view.norm_bands = Arc::default();
        }
        match &self.quantizer_change {
            Some(QuantizerChange::Begin(quantizer)) => {
                view.next_codes = Some(Arc::new(CodeTable::new(quantizer.clone(), config, view)?));
            }
            Some(QuantizerChange::Switch) => {
                view.codes = view.next_codes.take();
                view.cells.centroids.remove_centroids(view.codes.as_deref());
            }
            None => {}
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct CodeChange<'a> {
    /// The digests after the delta. `None` if no other node follows the graph.
    pub digests: Option<CodeDigests>,
    /// The replacement code, and the fine code if there is one, of each slot that the recode cursor passes.
    #[serde(serialize_with = "serialize_byte_string")]
    pub recoded_bytes: &'a [u8],
}

/// Copies the bytes at once, where the default would serialize each one.
fn serialize_byte_string<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub struct Delta<'a> {
    pub preamble: Preamble,
    /// `None` in version 1, where each node computes the replacement codes from its vectors.
    pub code_change: Option<CodeChange<'a>>,
    pub cell_changes: CellChanges,
    /// The graph's digest after this delta.
    pub digest: u64,
    /// Sorted by node, with at most one edit per cell and a node's state edit last.
    pub edits: Vec<Edit>,
}

/// Consecutive rows of a delta, without the first `node_gap`.
#[derive(Default)]
pub struct EncodedRows {
    /// From the first node to one past the last.
    nodes: Range<u32>,
    bytes: Vec<u8>,
}

impl EncodedRows {
    /// Appends the edits of one node, which follows all earlier ones. A state edit comes last.
    pub fn push_row(&mut self, edits: &[Edit]) {
        let (node, state_tag, link_edits) = match edits.split_last() {
            None => return,
            Some((last, rest)) if last.column == STATE_COLUMN => (last.node, last.value + 1, rest),
            Some((last, _)) => (last.node, 0, edits),
        };
        if self.nodes.is_empty() {
            self.nodes.start = node;
            self.bytes.reserve(INITIAL_PART_BYTES);
        } else {
            push_varint(&mut self.bytes, node - self.nodes.end);
        }
        self.nodes.end = node + 1;
        push_varint(
            &mut self.bytes,
            (link_edits.len() as u32) << STATE_TAG_BITS | state_tag,
        );
        for edit in link_edits {
            let bits = u64::from(edit.value) << 8 | u64::from(edit.column);
            (self.bytes).extend_from_slice(&bits.to_le_bytes()[..LINK_EDIT_BYTES]);
        }
    }
}

fn push_varint(bytes: &mut Vec<u8>, value: u32) {
    let mut buffer = [0; MAX_VARINT_BYTES];
    let encoded = postcard::to_slice(&value, &mut buffer).expect("a u32 must fit");
    encoded.iter().for_each(|&byte| bytes.push(byte));
}

/// Decodes up to two bytes without a branch on their values, which a gap makes unpredictable.
#[inline(always)]
fn take_varint(bytes: &mut &[u8]) -> Option<u32> {
    let value;
    (value, *bytes) = match **bytes {
        [low, high, ..] if low & high < 0x80 => {
            let has_high = u32::from(low >> 7);
            let value = u32::from(low & 0x7f) | ((u32::from(high) << 7) * has_high);
            (value, &bytes[1 + has_high as usize..])
        }
        _ => postcard::take_from_bytes(bytes).ok()?,
    };
    Some(value)
}

/// `parts` ascend. `digest` is that of the graph after the delta.
pub fn encode_delta(
    preamble: &Preamble,
    code_change: &CodeChange,
    cell_changes: &CellChanges,
    digest: u64,
    parts: &[EncodedRows],
) -> Vec<u8> {
    let mut bytes = encode_versioned(&(preamble, code_change, cell_changes));
    bytes.extend_from_slice(&digest.to_le_bytes());
    let mut next_node = 0;
    for part in parts.iter().filter(|part| !part.nodes.is_empty()) {
        push_varint(&mut bytes, part.nodes.start - next_node);
        bytes.extend_from_slice(&part.bytes);
        next_node = part.nodes.end;
    }
    bytes
}

impl<'a> Delta<'a> {
    pub fn update_view(&self, view: &mut View, config: &Config) -> Result<(), GraphError> {
        self.preamble.update_view(view, config)?;
        (view.cells).apply_changes(&self.cell_changes, view.codes.as_deref())
    }

    pub fn get_code_digests(&self) -> Option<CodeDigests> {
        self.code_change.as_ref()?.digests
    }

    /// Returns one delta with the effect of the consecutive `deltas` but no edits, and the edits of each.
    /// If there are several, none may change the quantizer or recode a slot, and none may use a slot that
    /// an earlier one frees.
    pub fn merge_deltas(mut deltas: Vec<Self>) -> Result<(Self, Vec<Vec<Edit>>), GraphError> {
        if !deltas.is_sorted_by_key(|delta| delta.preamble.header.counts.slot_count) {
            return Err(GraphError::from_malformed(
                "slot_count decreases between two deltas",
            ));
        }
        let edits = Vec::from_iter(deltas.iter_mut().map(|own| std::mem::take(&mut own.edits)));
        let mut deltas = deltas.into_iter();
        let mut merged = deltas.next().expect("deltas must not be empty");
        for mut delta in deltas {
            let entry_points = &mut delta.preamble.entry_points;
            *entry_points = entry_points.take().or(merged.preamble.entry_points);
            delta.cell_changes = merged.cell_changes.append_changes(delta.cell_changes);
            merged = delta;
        }
        Ok((merged, edits))
    }

    /// Checks that every node, column, link and state is in range.
    pub fn decode_bytes(bytes: &'a [u8], row_width: usize) -> Result<Self, GraphError> {
        let (preamble, code_change, cell_changes, bytes): (Preamble, _, _, _) =
            decode_versioned(bytes)?;
        preamble
            .header
            .validate_bounds(preamble.entry_points.as_deref().unwrap_or_default())?;
        let slot_count = preamble.header.counts.slot_count;
        if let Some((node, _)) =
            (cell_changes.assignments.iter()).find(|(node, _)| *node >= slot_count)
        {
            return Err(GraphError::from_malformed(format!(
                "node {node} has a cell, but is not below slot_count {slot_count}"
            )));
        }
        let report_truncation = || GraphError::from_malformed("the delta is truncated");
        let (digest, mut bytes) = bytes.split_first_chunk().ok_or_else(report_truncation)?;
        let mut edits = Vec::with_capacity(bytes.len() / LINK_EDIT_BYTES);
        let mut next_node = 0_u32;
        while !bytes.is_empty() {
            let node_gap = take_varint(&mut bytes).ok_or_else(report_truncation)?;
            let tag = take_varint(&mut bytes).ok_or_else(report_truncation)?;
            let node = next_node.saturating_add(node_gap);
            let state_tag = (tag % (1 << STATE_TAG_BITS)) as u8;
            if node >= slot_count || state_tag > DEAD_STATES[1] + 1 {
                return Err(GraphError::from_malformed(format!(
                    "node {node} or state_tag {state_tag} is out of range for slot_count {slot_count}"
                )));
            }
            let link_byte_count = (tag >> STATE_TAG_BITS) as usize * LINK_EDIT_BYTES;
            let (link_bytes, rest) = bytes
                .split_at_checked(link_byte_count)
                .ok_or_else(report_truncation)?;
            for &[column, word @ ..] in link_bytes.as_chunks::<LINK_EDIT_BYTES>().0 {
                let value = u32::from_le_bytes(word);
                if usize::from(column) >= row_width || value > slot_count {
                    return Err(GraphError::from_malformed(format!(
                        "column {column} or word {value} of node {node} is out of range for row_width {row_width} and slot_count {slot_count}"
                    )));
                }
                edits.push(Edit {
                    node,
                    column,
                    value,
                });
            }
            edits.extend(
                state_tag
                    .checked_sub(1)
                    .map(|state| Edit::new_state(node, state)),
            );
            (bytes, next_node) = (rest, node + 1);
        }
        Ok(Self {
            preamble,
            code_change,
            cell_changes,
            digest: u64::from_le_bytes(*digest),
            edits,
        })
    }
}
