//! The link table, the slot states and their digest.
//!
//! A link word is 0 when empty and otherwise its target plus 1. Word 0 of a row is its ring link.
//! The last word is its pinned link, which the audit sets and pruning does not remove.
//!
//! Invariant: the digest is the sum of the hashes of all stored words and states, whatever wrote
//! them, because every write subtracts the hash of the value that it replaced.

use crate::config::LINE_WORD_COUNT;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use vecgraft_distance::run_vectorized;
use vecgraft_memory::{AtomicTable, prefetch_cache_line};

pub const FREE: u8 = 0;
pub const LIVE: u8 = 1;
/// Dead slots have one of two states, which alternate between sweeps.
pub const DEAD_STATES: [u8; 2] = [2, 3];

pub const RING_COLUMN: u8 = 0;
/// The column of an [`Edit`] that sets the slot's state.
pub const STATE_COLUMN: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum SlotState {
    Free,
    Live,
    /// Deleted. Its vector is still used for routing and must be kept and copied.
    Dead,
}

impl SlotState {
    #[inline(always)]
    pub(crate) fn from_byte(state: u8) -> Self {
        match state {
            FREE => Self::Free,
            LIVE => Self::Live,
            _ => Self::Dead,
        }
    }
}

/// Overwrites one link word or state. Setting the state to [`FREE`] also empties the row.
#[derive(Clone, Copy)]
pub struct Edit {
    pub node: u32,
    pub column: u8,
    pub value: u32,
}

impl Edit {
    #[inline(always)]
    pub fn frees_slot(self) -> bool {
        self.column == STATE_COLUMN && self.value == u32::from(FREE)
    }

    pub fn new_state(node: u32, state: u8) -> Self {
        Self {
            node,
            column: STATE_COLUMN,
            value: state.into(),
        }
    }

    pub fn new_link(node: u32, column: u8, target: Option<u32>) -> Self {
        Self {
            node,
            column,
            value: target.map_or(0, |target| target + 1),
        }
    }
}

/// Returns the target of a link word.
#[inline(always)]
fn load_link(word: &AtomicU32) -> Option<u32> {
    word.load(Relaxed).checked_sub(1)
}

/// A bijective mixer (the SplitMix64 finalizer).
#[inline(always)]
pub fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Returns a cell's share of the digest. An empty cell has none, so the table can grow freely.
#[inline(always)]
pub fn hash_cell(node: u32, column: u8, value: u32) -> u64 {
    let salt = u64::from(column).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = mix_bits((u64::from(node) << 32 | u64::from(value)) ^ salt);
    if value == 0 { 0 } else { hash }
}

pub struct Rows {
    width: usize,
    links: AtomicTable<AtomicU32>,
    states: AtomicTable<AtomicU8>,
    digest: AtomicU64,
}

impl Rows {
    pub fn new(width: usize) -> Self {
        Self {
            width,
            links: AtomicTable::new(width.max(1)),
            states: AtomicTable::new(1),
            digest: AtomicU64::new(0),
        }
    }

    pub fn reserve_slots(&self, slot_count: u32) {
        // `get_capacity` reads the states, so they grow last.
        self.links.reserve_rows(slot_count as usize);
        self.states.reserve_rows(slot_count as usize);
    }

    #[inline(always)]
    pub fn get_capacity(&self) -> usize {
        self.states.get_capacity()
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.load(Relaxed)
    }

    pub fn add_to_digest(&self, change: u64) {
        self.digest.fetch_add(change, Relaxed);
    }

    /// Panics if `node` is not below the capacity.
    #[inline(always)]
    pub fn get_words(&self, node: u32) -> &[AtomicU32] {
        &self.links.get_row(node as usize)[..self.width]
    }

    /// Lists the targets of the links of `node` other than its ring link.
    #[inline]
    pub fn list_neighbors(&self, node: u32) -> impl Iterator<Item = u32> + '_ {
        self.get_words(node).iter().skip(1).filter_map(load_link)
    }

    pub fn get_ring_link(&self, node: u32) -> Option<u32> {
        load_link(&self.get_words(node)[usize::from(RING_COLUMN)])
    }

    pub fn get_pinned_link(&self, node: u32) -> Option<u32> {
        load_link(self.get_words(node).last()?)
    }

    #[inline(always)]
    pub fn prefetch_links(&self, node: u32) {
        self.links.prefetch_row(node as usize);
    }

    #[inline(always)]
    pub fn prefetch_state(&self, node: u32) {
        self.states.prefetch_row(node as usize);
    }

    /// Starts loading the word or the state that `edit` overwrites.
    #[inline(always)]
    pub fn prefetch_cell(&self, edit: Edit) {
        match self.get_words(edit.node).get(usize::from(edit.column)) {
            Some(word) => prefetch_cache_line(word.as_ptr().cast()),
            None => self.prefetch_state(edit.node),
        }
    }

    /// Returns [`FREE`] for a slot that is out of range.
    #[inline(always)]
    pub fn get_state(&self, node: u32) -> u8 {
        if (node as usize) < self.get_capacity() {
            self.get_state_cell(node).load(Acquire)
        } else {
            FREE
        }
    }

    /// Returns the mask of the link `words` whose target is not live, with bit `i` for word `i`. The bit of an
    /// empty word, or of a target beyond the capacity, is arbitrary. It has no branch, so its reads overlap.
    #[inline(always)]
    pub fn find_nonlive_targets(&self, words: &[u32]) -> u64 {
        if self.get_capacity() == 0 {
            return u64::MAX;
        }
        let get_cell = self.states.create_array_getter::<1>();
        words.iter().rfold(0, |mask, &word| {
            mask << 1 | u64::from(get_cell(word.wrapping_sub(1))[0].load(Relaxed) != LIVE)
        })
    }

    #[inline(always)]
    pub fn is_live(&self, node: u32) -> bool {
        self.get_state(node) == LIVE
    }

    #[inline(always)]
    fn get_state_cell(&self, node: u32) -> &AtomicU8 {
        self.states.get_cell(node as usize)
    }

    /// Appends the link words of `slots`, and then their states.
    pub fn export_bytes(&self, slots: Range<u32>, output: &mut Vec<u8>) {
        let rows = slots.start as usize..slots.end as usize;
        if self.width > 0 {
            self.links.export_bytes(rows.clone(), output);
        }
        self.states.export_bytes(rows, output);
    }

    /// Fills the empty rows of `slots` with the output of `export_bytes`. It does not read them: on
    /// a fresh page, a read would take a page fault of its own before that of the write.
    pub fn import_bytes(&self, slots: Range<u32>, bytes: &[u8]) {
        let rows = slots.start as usize..slots.end as usize;
        let (link_bytes, states) = bytes.split_at(bytes.len() - rows.len());
        let digest_change = run_vectorized(
            #[inline(always)]
            || {
                let mut digest = 0_u64;
                let mut lines = link_bytes.as_chunks().0.as_chunks::<LINE_WORD_COUNT>().0;
                let mut lane_sums = [0_u64; LINE_WORD_COUNT];
                for (node, &state) in slots.zip(states) {
                    digest = digest.wrapping_add(hash_cell(node, STATE_COLUMN, state.into()));
                    let row;
                    (row, lines) = lines.split_at(self.width / LINE_WORD_COUNT);
                    for (line_index, line) in row.iter().enumerate() {
                        for (lane, sum) in lane_sums.iter_mut().enumerate() {
                            let column = (line_index * LINE_WORD_COUNT + lane) as u8;
                            let hash = hash_cell(node, column, u32::from_le_bytes(line[lane]));
                            *sum = sum.wrapping_add(hash);
                        }
                    }
                }
                lane_sums.into_iter().fold(digest, u64::wrapping_add)
            },
        );
        if self.width > 0 {
            self.links.import_bytes(rows.clone(), link_bytes);
        }
        self.states.import_bytes(rows, states);
        self.add_to_digest(digest_change);
    }

    /// Returns what `edit` would add to the digest.
    #[inline(always)]
    pub fn compute_digest_change(&self, edit: Edit) -> u64 {
        let Edit {
            node,
            column,
            value,
        } = edit;
        let mut change = hash_cell(node, column, value);
        if node as usize >= self.get_capacity() {
            return change;
        }
        let words = self.get_words(node);
        if column != STATE_COLUMN {
            return change.wrapping_sub(hash_cell(
                node,
                column,
                words[usize::from(column)].load(Relaxed),
            ));
        }
        if value == u32::from(FREE) {
            for (column, word) in (0..).zip(words) {
                change = change.wrapping_sub(hash_cell(node, column, word.load(Relaxed)));
            }
        }
        change.wrapping_sub(hash_cell(node, column, self.get_state(node).into()))
    }

    /// Applies `edits` in order, and returns the nodes whose states they set. No other thread may be
    /// writing to their rows.
    pub fn apply_edits<'a>(&self, edits: impl Iterator<Item = &'a Edit> + Clone) -> Vec<u32> {
        const PREFETCH_DISTANCE: usize = 32;
        let (mut digest_change, mut nodes) = (0_u64, Vec::new());
        let mut later_edits = edits.clone().skip(PREFETCH_DISTANCE);
        for &edit in edits {
            later_edits
                .next()
                .inspect(|&&later| self.prefetch_cell(later));
            digest_change = digest_change.wrapping_add(self.compute_digest_change(edit));
            let words = self.get_words(edit.node);
            if edit.column != STATE_COLUMN {
                words[usize::from(edit.column)].store(edit.value, Relaxed);
                continue;
            }
            nodes.push(edit.node);
            self.get_state_cell(edit.node)
                .store(edit.value as u8, Release);
            if edit.value == u32::from(FREE) {
                words.iter().for_each(|word| word.store(0, Relaxed));
            }
        }
        self.add_to_digest(digest_change);
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only the pages that are written take memory.
    #[test]
    fn edit_and_copy_a_row_whose_word_index_exceeds_32_bits() {
        const WIDTH: u32 = 32;
        let (slots, node) = (299_999_000..300_000_000, 299_999_999);
        let [source, copy] = [(); 2].map(|()| Rows::new(WIDTH as usize));
        source.reserve_slots(slots.end);
        copy.reserve_slots(slots.end);
        let edits = [
            Edit::new_state(node, LIVE),
            Edit::new_link(node, 31, Some(slots.start)),
        ];
        source.apply_edits(edits.iter());
        let mut bytes = Vec::new();
        source.export_bytes(slots.clone(), &mut bytes);
        copy.import_bytes(slots.clone(), &bytes);

        assert_eq!(copy.get_digest(), source.get_digest());
        let wrapped_node = node.wrapping_mul(WIDTH) / WIDTH;
        for rows in [source, copy] {
            assert!(rows.is_live(node));
            assert_eq!(Vec::from_iter(rows.list_neighbors(node)), [slots.start]);
            assert_eq!(rows.list_neighbors(wrapped_node).count(), 0);
        }
    }
}
