//! The digests of a graph's codes. They are apart from the link digest, which version 1 defines.
//!
//! A table's digest is the wrapping sum of [`hash_code`] over the live and dead slots; for the
//! replacement table, over those below the recode cursor. A free slot's code is unspecified.
//!
//! Invariant: `Graph::code_digests` is `None` only after a change that no other node follows, or
//! after a header or delta of version 1. The next use then computes the digests from the codes.

use crate::codes::CodeTable;
use crate::delta::{Preamble, QuantizerChange};
use crate::graph::View;
use crate::rows::FREE;
use crate::{Graph, GraphError, PlannedGraph};
use hashbrown::HashMap;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use vecgraft_distance::CodeLine;
use vecgraft_model::SlotIndex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Slots that one task hashes: about 50 µs of work.
const TASK_SLOT_COUNT: usize = 4096;
/// The vectors that one task may have to encode: about 300 µs of work, which is worth waking a thread.
const TASK_VECTOR_BYTES: usize = 96 << 10;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub(crate) struct CodeDigests {
    pub current: u64,
    pub replacement: u64,
}

#[inline]
pub(crate) fn hash_code(node: u32, code: &[CodeLine]) -> u64 {
    hash_lines(node, code.iter().map(CodeLine::load_bytes))
}

pub(crate) fn hash_code_bytes(node: u32, code: &[u8]) -> u64 {
    hash_lines(node, code.as_chunks().0.iter().copied())
}

#[inline]
fn hash_lines(node: u32, lines: impl Iterator<Item = [u8; size_of::<CodeLine>()]>) -> u64 {
    (lines.zip(u64::from(node) << u8::BITS..))
        .map(|(line, seed)| xxh3_64_with_seed(&line, seed))
        .fold(0, u64::wrapping_add)
}

/// Returns the hash that the slot has once `vector` is written to it.
pub(crate) fn hash_new_code(codes: &CodeTable, node: SlotIndex, vector: &[u8]) -> u64 {
    let code = codes.create_code_buffer();
    codes.encode_vector(vector, &code);
    hash_code(node.0, &code)
}

impl CodeDigests {
    /// Accounts for a slot that leaves the free state, if `is_added`, or that enters it. `view`
    /// precedes that change, and `hash_slot` returns the hash of the slot's code in a table.
    pub fn count_slot(
        &mut self,
        view: &View,
        node: u32,
        is_added: bool,
        hash_slot: impl Fn(&CodeTable) -> u64,
    ) {
        let is_recoded = node < view.header.training.recode_cursor;
        for (digest, codes) in [
            (&mut self.current, view.codes.as_deref()),
            (
                &mut self.replacement,
                view.next_codes.as_deref().filter(|_| is_recoded),
            ),
        ] {
            let hash = codes.map_or(0, &hash_slot);
            *digest = digest.wrapping_add(if is_added { hash } else { hash.wrapping_neg() });
        }
    }

    pub fn add_digests(self, other: Self) -> Self {
        Self {
            current: self.current.wrapping_add(other.current),
            replacement: self.replacement.wrapping_add(other.replacement),
        }
    }

    /// Ends a delta whose newly recoded slots have the digest `recoded_digest`.
    pub fn finish_delta(mut self, recoded_digest: u64, change: Option<&QuantizerChange>) -> Self {
        self.replacement = self.replacement.wrapping_add(recoded_digest);
        match change {
            Some(QuantizerChange::Begin(_)) => self.replacement = 0,
            Some(QuantizerChange::Switch) => self.current = std::mem::take(&mut self.replacement),
            None => {}
        }
        self
    }

    pub fn compare_digests(self, expected: Self) -> Result<(), GraphError> {
        match self == expected {
            true => Ok(()),
            false => Err(GraphError::Damaged {
                reason: format!("the code digests are {self:x?}: expected {expected:x?}"),
            }),
        }
    }
}

impl Graph {
    pub(crate) fn load_code_digests(&self) -> Option<CodeDigests> {
        *self.code_digests.lock().expect("no holder can panic")
    }

    pub(crate) fn store_code_digests(&self, digests: Option<CodeDigests>) {
        *self.code_digests.lock().expect("no holder can panic") = digests;
    }

    pub(crate) fn get_code_digests(&self) -> CodeDigests {
        let known_digests = self.load_code_digests();
        let digests = known_digests.unwrap_or_else(|| self.compute_code_digests());
        self.store_code_digests(Some(digests));
        digests
    }

    /// Reads every code, in parallel.
    pub(crate) fn compute_code_digests(&self) -> CodeDigests {
        let view = self.view.load_full();
        let hash_table = |codes: Option<&CodeTable>, end| {
            codes.map_or(0, |codes| self.hash_used_slots(codes, 0..end))
        };
        CodeDigests {
            current: hash_table(view.codes.as_deref(), view.header.counts.slot_count),
            replacement: hash_table(
                view.next_codes.as_deref(),
                view.header.training.recode_cursor,
            ),
        }
    }

    pub(crate) fn hash_used_slots(&self, codes: &CodeTable, slots: Range<u32>) -> u64 {
        let end = slots.end;
        let hash_task = |start| {
            let get_code = codes.create_code_getter();
            ((start..end).take(TASK_SLOT_COUNT))
                .filter(|&node| self.rows.get_state(node) != FREE)
                .map(|node| hash_code(node, get_code(node)))
                .fold(0, u64::wrapping_add)
        };
        let starts = slots.into_par_iter().step_by(TASK_SLOT_COUNT);
        starts.map(hash_task).reduce(|| 0, u64::wrapping_add)
    }

    /// Compares every code with the digests of the last delta or header, and checks the fine codes.
    pub fn verify_codes(&self) -> Result<(), GraphError> {
        self.verify_fine_codes()?;
        match self.load_code_digests() {
            Some(expected) => self.compute_code_digests().compare_digests(expected),
            None => Ok(()),
        }
    }
}

impl PlannedGraph<'_> {
    /// Returns the digests after a delta that follows, without applying it.
    /// `hash_insert(codes, index)` returns the result of [`hash_new_code`] for `inserts[index]`.
    pub(crate) fn preview_code_digests(
        &self,
        preamble: &Preamble,
        recoded_bytes: &[u8],
        released_nodes: &[u32],
        inserts: &[(SlotIndex, &[u8])],
        hash_insert: impl Fn(&CodeTable, usize) -> u64 + Sync,
    ) -> CodeDigests {
        let (view, is_used) = (&*self.view, |node| self.get_state_byte(node) != FREE);
        let inserted_nodes = inserts.iter().map(|(node, _)| node.0);
        let mut digests = self.get_code_digests();
        for node in (released_nodes.iter().copied().chain(inserted_nodes.clone()))
            .filter(|&node| is_used(node))
        {
            digests.count_slot(view, node, false, |codes| {
                self.hash_stored_code(codes, node)
            });
        }
        let count_insert =
            |mut digests: CodeDigests, (index, (node, _)): (usize, &(SlotIndex, _))| {
                digests.count_slot(view, node.0, true, |codes| hash_insert(codes, index));
                digests
            };
        let vector_bytes = inserts.first().map_or(1, |(_, vector)| vector.len().max(1));
        let insert_digests = (inserts
            .par_iter()
            .enumerate()
            .with_min_len(TASK_VECTOR_BYTES.div_ceil(vector_bytes)))
        .fold(CodeDigests::default, count_insert)
        .reduce(CodeDigests::default, CodeDigests::add_digests);
        let recoded_digest =
            view.find_recoded_slots(&preamble.header)
                .map_or(0, |(codes, slots)| {
                    let new_uses: HashMap<u32, bool> =
                        (released_nodes.iter().map(|&node| (node, false)))
                            .chain(inserted_nodes.map(|node| (node, true)))
                            .filter(|(node, _)| slots.contains(node))
                            .collect();
                    (slots.zip(recoded_bytes.chunks(codes.get_slot_bytes())))
                        .filter(|(node, _)| {
                            new_uses
                                .get(node)
                                .copied()
                                .unwrap_or_else(|| is_used(*node))
                        })
                        .map(|(node, code)| hash_code_bytes(node, &code[..codes.get_code_bytes()]))
                        .fold(0, u64::wrapping_add)
                });
        (digests.add_digests(insert_digests))
            .finish_delta(recoded_digest, preamble.quantizer_change.as_ref())
    }
}
