//! A copy of one row, with the links that it loses and gains. A link that stays keeps its word.

use super::batch::{Endpoint, GraphBatch};
use super::prune::Pruner;
use crate::config::MAX_ROW_WIDTH;
use crate::rows::{Edit, RING_COLUMN, mix_bits};

/// The link words of a row.
///
/// In a column mask, bit `i` stands for column `i`. No mask has the ring link.
pub struct RowCopy {
    words: [u32; MAX_ROW_WIDTH],
    width: usize,
}

impl RowCopy {
    #[inline(always)]
    pub fn load_row(batch: &GraphBatch<'_>, node: u32) -> Self {
        let (words, width) = (batch.base.load_words(node), batch.graph.config.row_width);
        Self { words, width }
    }

    #[inline(always)]
    pub fn get_links(&self, column_mask: u64) -> LinkSet {
        let words = list_columns(column_mask).map(|column| u64::from(self.words[column]));
        let checksum = words.map(mix_bits).fold(0, u64::wrapping_add) as u32;
        LinkSet {
            column_mask,
            checksum,
        }
    }

    /// Returns the mask of the links whose target satisfies `is_selected`, which is also called with
    /// node 0 for each empty word. The loop has no early exit, so the reads of a predicate overlap.
    #[inline(always)]
    pub fn find_links(&self, is_selected: impl Fn(u32) -> bool) -> u64 {
        let words = self.words[..self.width].iter().enumerate();
        let mask = words.fold(0, |mask, (column, &word)| {
            mask | u64::from(is_selected(word.saturating_sub(1))) << column
        });
        mask & self.find_used_words()
    }

    /// Returns a mask that has all links to dead nodes of `batch.view`, and few others.
    #[inline(always)]
    pub fn find_dead_candidates(&self, batch: &GraphBatch<'_>) -> u64 {
        match batch.view.header.counts.dead_count {
            0 => 0,
            _ => {
                batch.base.find_nonlive_targets(&self.words[..self.width]) & self.find_used_words()
            }
        }
    }

    /// Returns the links of `column_mask` whose target satisfies `is_selected`.
    #[inline(always)]
    pub fn filter_links(&self, column_mask: u64, is_selected: impl Fn(u32) -> bool) -> u64 {
        list_columns(column_mask & self.find_used_words()).fold(0, |mask, column| {
            mask | u64::from(is_selected(self.words[column] - 1)) << column
        })
    }

    /// Returns the mask of the links to slots that a concurrent delta adds.
    #[inline(always)]
    pub fn find_links_beyond_view(&self, batch: &GraphBatch<'_>) -> u64 {
        let slot_count = batch.view.header.counts.slot_count;
        self.find_words(|word| word > slot_count) & !(1 << RING_COLUMN)
    }

    /// Returns the mask of the words that satisfy `is_selected`. Those beyond the width are 0.
    #[inline(always)]
    fn find_words(&self, is_selected: impl Fn(u32) -> bool) -> u64 {
        /// Moves the lowest bit of each byte to the highest byte of the product.
        const GATHERING_FACTOR: u64 = 0x0102_0408_1020_4080;
        let mut flags = [0; MAX_ROW_WIDTH];
        for (flag, &word) in flags.iter_mut().zip(&self.words) {
            *flag = u8::from(is_selected(word));
        }
        flags.as_chunks().0.iter().rfold(0, |mask, &bytes| {
            mask << 8 | u64::from_le_bytes(bytes).wrapping_mul(GATHERING_FACTOR) >> 56
        })
    }

    #[inline(always)]
    pub fn find_used_words(&self) -> u64 {
        !self.find_words(|word| word == 0) & !(1 << RING_COLUMN)
    }

    #[inline(always)]
    pub fn find_target(&self, target: u32) -> u64 {
        self.find_words(|word| word == target + 1) & !(1 << RING_COLUMN)
    }

    fn get_pinned_mask(&self) -> u64 {
        1 << (self.width - 1)
    }

    pub fn list_targets(&self, column_mask: u64) -> impl Iterator<Item = u32> {
        list_columns(column_mask).filter_map(|column| self.words[column].checked_sub(1))
    }
}

pub fn list_columns(mut column_mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let column = (column_mask != 0).then(|| column_mask.trailing_zeros() as usize);
        column_mask &= column_mask.wrapping_sub(1);
        column
    })
}

/// Some links of one row. They are identified whatever happens to its other links.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct LinkSet {
    column_mask: u64,
    /// Of their words.
    checksum: u32,
}

impl LinkSet {
    pub fn is_empty(self) -> bool {
        self.column_mask == 0
    }
}

pub struct RowDraft<'a> {
    node: Endpoint,
    pub row: RowCopy,
    used_mask: u64,
    kept_mask: u64,
    /// Distinct, and not among the kept links.
    added: &'a mut Vec<Endpoint>,
    /// Replaces the pinned link. It is neither kept nor added.
    pinned_target: Option<u32>,
}

impl<'a> RowDraft<'a> {
    #[inline(always)]
    pub fn load_row(batch: &GraphBatch<'_>, node: Endpoint, buffer: &'a mut Vec<Endpoint>) -> Self {
        let row = RowCopy::load_row(batch, node.node);
        let used_mask = row.find_used_words();
        buffer.clear();
        Self {
            node,
            row,
            used_mask,
            kept_mask: used_mask,
            added: buffer,
            pinned_target: None,
        }
    }

    pub fn remove_links(&mut self, column_mask: u64) {
        self.kept_mask &= !column_mask;
    }

    /// Removes `links` and returns true, unless one of them has changed.
    #[inline(always)]
    pub fn remove_unchanged_links(&mut self, links: LinkSet) -> bool {
        let is_unchanged = self.row.get_links(links.column_mask) == links;
        self.remove_links(if is_unchanged { links.column_mask } else { 0 });
        is_unchanged
    }

    /// Removes the pinned link unless both of its ends stay live.
    pub fn check_pinned_link(&mut self, batch: &GraphBatch<'_>) {
        let pinned_mask = self.row.get_pinned_mask();
        let is_outdated = |target| self.node.insert_index.is_some() || !batch.is_linkable(target);
        if self.row.list_targets(pinned_mask).any(is_outdated) {
            self.remove_links(pinned_mask);
        }
    }

    /// Makes `target` the pinned link, after all other links were added. The link that was pinned
    /// becomes an ordinary one.
    pub fn pin_link(&mut self, batch: &GraphBatch<'_>, target: u32) {
        self.check_pinned_link(batch);
        let pinned_mask = self.row.get_pinned_mask();
        let old_targets = self.row.list_targets(self.kept_mask & pinned_mask);
        self.added.extend(old_targets.map(Endpoint::from_stored));
        self.added.retain(|added| added.node != target);
        self.remove_links(pinned_mask | self.row.find_target(target));
        self.pinned_target = Some(target);
    }

    /// Replaces all links but the pinned one. `targets` are distinct.
    #[inline(always)]
    pub fn replace_links(&mut self, targets: impl Iterator<Item = Endpoint>) {
        self.kept_mask &= self.row.get_pinned_mask();
        self.added.clear();
        for target in targets {
            self.push_link(target);
        }
    }

    #[inline(always)]
    pub fn add_link(&mut self, target: Endpoint) {
        if !self.added.contains(&target) {
            self.push_link(target);
        }
    }

    #[inline(always)]
    fn push_link(&mut self, target: Endpoint) {
        let mut column_mask = self.row.find_target(target.node);
        if self.pinned_target.is_some() {
            column_mask &= !self.row.get_pinned_mask();
        }
        if column_mask != 0 && target.insert_index.is_none() {
            self.kept_mask |= column_mask;
        } else {
            // A link to a dead slot that the batch reuses must be measured by the new vector.
            self.kept_mask &= !column_mask;
            self.added.push(target);
        }
    }

    fn get_unpinned_mask(&self) -> u64 {
        self.kept_mask & !self.row.get_pinned_mask()
    }

    pub fn is_overfull(&self) -> bool {
        // The ring link and the pinned link take one word each.
        self.get_unpinned_mask().count_ones() as usize + self.added.len() + 2 > self.row.width
    }

    /// Drops the links to dead nodes, and prunes the rest if they still do not fit.
    #[inline(always)]
    pub fn shrink_row(
        &mut self,
        batch: &GraphBatch<'_>,
        pruner: &mut Pruner,
        links: &mut Vec<Endpoint>,
    ) {
        let candidates = self.row.find_dead_candidates(batch);
        let dead_links = (self.row).filter_links(candidates, |target| batch.was_dead(target));
        self.remove_links(dead_links | self.row.find_links_beyond_view(batch));
        if self.is_overfull() {
            links.clear();
            let kept_targets = self.row.list_targets(self.get_unpinned_mask());
            links.extend(kept_targets.map(Endpoint::from_stored));
            links.append(self.added);
            pruner.shrink_row(batch, self.node, links);
            self.replace_links(links.iter().copied());
        }
    }

    pub fn get_removed_links(&self) -> LinkSet {
        self.row.get_links(self.used_mask & !self.kept_mask)
    }

    pub fn has_added_link(&self) -> bool {
        !self.added.is_empty()
    }

    /// Appends the fewest edits. Words that must be overwritten anyway are used before empty ones.
    #[inline(always)]
    pub fn list_edits(&self, edits: &mut Vec<Edit>) {
        let create_edit = |column, target| Edit::new_link(self.node.node, column as u8, target);
        let mut targets = self.added.iter().map(|target| target.node);
        let (pinned_column, pinned_mask) = (self.row.width - 1, self.row.get_pinned_mask());
        let removed_mask = self.used_mask & !self.kept_mask;
        for column in list_columns(removed_mask & !pinned_mask) {
            edits.push(create_edit(column, targets.next()));
        }
        if self.pinned_target.is_some() || removed_mask & pinned_mask != 0 {
            edits.push(create_edit(pinned_column, self.pinned_target));
        }
        for (target, column) in targets.zip(list_columns(!self.used_mask & !(1 << RING_COLUMN))) {
            assert!(column < pinned_column, "an overfull row must be shrunk");
            edits.push(create_edit(column, Some(target)));
        }
    }
}
