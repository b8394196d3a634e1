//! A copy of one row, with the links that it loses and gains. A link that stays keeps its word.

use super::batch::{Batch, Endpoint};
use super::prune::Pruner;
use crate::config::MAX_ROW_WIDTH;
use crate::rows::{Edit, RING_COLUMN, Rows};
use std::sync::atomic::Ordering::Relaxed;
use xxhash_rust::xxh3::xxh3_64;

/// The link words of a row, with an empty word in place of the ring link.
///
/// In a column mask, bit `i` stands for column `i`.
pub struct RowCopy {
    words: [u32; MAX_ROW_WIDTH],
    width: usize,
}

impl RowCopy {
    /// A row beyond the capacity is empty.
    #[inline]
    pub fn load_row(rows: &Rows, node: u32) -> Self {
        let mut words = [0; MAX_ROW_WIDTH];
        if (node as usize) < rows.get_capacity() {
            for (copy, word) in words.iter_mut().zip(rows.get_words(node)) {
                *copy = word.load(Relaxed);
            }
        }
        words[usize::from(RING_COLUMN)] = 0;
        let width = rows.get_width();
        Self { words, width }
    }

    pub fn compute_hash(&self) -> u64 {
        xxh3_64(bytemuck::cast_slice(&self.words[..self.width]))
    }

    /// Returns the mask of the words that satisfy `is_selected`. The loop has no early exit, so the
    /// reads of a predicate overlap.
    #[inline(always)]
    fn find_words(&self, is_selected: impl Fn(u32) -> bool) -> u64 {
        let words = self.words[..self.width].iter().enumerate();
        words.fold(0, |mask, (column, &word)| {
            mask | u64::from(is_selected(word)) << column
        })
    }

    /// Returns the mask of the links whose target satisfies `is_selected`, which is also called with
    /// node 0 for each empty word.
    #[inline(always)]
    pub fn find_links(&self, is_selected: impl Fn(u32) -> bool) -> u64 {
        self.find_words(|word| is_selected(word.saturating_sub(1)) & (word != 0))
    }

    #[inline]
    fn find_target(&self, target: u32) -> u64 {
        let column = (self.words[..self.width].contains(&(target + 1)))
            .then(|| self.find_words(|word| word == target + 1));
        column.unwrap_or(0)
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

/// The result of pruning a full row that is offered one more link.
#[derive(Clone, Copy)]
pub struct ShrunkRow {
    pub node: u32,
    /// Of the row that was pruned.
    row_hash: u64,
    kept_mask: u64,
    accepts_link: bool,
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
    #[inline]
    pub fn load_row(rows: &Rows, node: Endpoint, buffer: &'a mut Vec<Endpoint>) -> Self {
        let row = RowCopy::load_row(rows, node.node);
        let used_mask = row.find_links(|_| true);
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

    /// Removes the pinned link unless both of its ends stay live.
    pub fn check_pinned_link(&mut self, batch: &Batch<'_>) {
        let pinned_mask = self.row.get_pinned_mask();
        let is_outdated = |target| self.node.insert_index.is_some() || !batch.is_linkable(target);
        if self.row.list_targets(pinned_mask).any(is_outdated) {
            self.remove_links(pinned_mask);
        }
    }

    /// Makes `target` the pinned link, after all other links were added. The link that was pinned
    /// becomes an ordinary one.
    pub fn pin_link(&mut self, batch: &Batch<'_>, target: u32) {
        self.check_pinned_link(batch);
        let pinned_mask = self.row.get_pinned_mask();
        let old_targets = self.row.list_targets(self.kept_mask & pinned_mask);
        self.added.extend(old_targets.map(Endpoint::from_stored));
        self.added.retain(|added| added.node != target);
        self.remove_links(pinned_mask | self.row.find_target(target));
        self.pinned_target = Some(target);
    }

    /// Replaces all links but the pinned one. `targets` are distinct.
    pub fn replace_links(&mut self, targets: &[Endpoint]) {
        self.kept_mask &= self.row.get_pinned_mask();
        self.added.clear();
        targets.iter().for_each(|&target| self.push_link(target));
    }

    pub fn add_link(&mut self, target: Endpoint) {
        if !self.added.contains(&target) {
            self.push_link(target);
        }
    }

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
    pub fn shrink_row(
        &mut self,
        batch: &Batch<'_>,
        pruner: &mut Pruner,
        links: &mut Vec<Endpoint>,
    ) {
        self.remove_links(self.row.find_links(|target| !batch.was_live(target)));
        if self.is_overfull() {
            links.clear();
            let kept_targets = self.row.list_targets(self.get_unpinned_mask());
            links.extend(kept_targets.map(Endpoint::from_stored));
            links.append(self.added);
            pruner.shrink_row(batch, self.node, links);
            self.replace_links(links);
        }
    }

    /// Describes a draft that was offered one link and then shrunk.
    pub fn to_shrunk_row(&self) -> ShrunkRow {
        ShrunkRow {
            node: self.node.node,
            row_hash: self.row.compute_hash(),
            kept_mask: self.kept_mask,
            accepts_link: !self.added.is_empty(),
        }
    }

    /// Shrinks a draft that was offered the same link as `shrunk_row`, unless the row has changed.
    pub fn repeat_shrinking(&mut self, shrunk_row: &ShrunkRow) {
        if shrunk_row.row_hash == self.row.compute_hash() {
            self.kept_mask &= shrunk_row.kept_mask;
            self.added.truncate(usize::from(shrunk_row.accepts_link));
        }
    }

    /// Appends the fewest edits. Words that must be overwritten anyway are used before empty ones.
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
