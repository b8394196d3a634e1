//! The link words that one delta has replaced. Each running search looks up every row that it reads.

use crate::rows::Edit;
use smallvec::SmallVec;

/// Gives at most 6% false positives.
const FILTER_BITS_PER_LINK: usize = 16;

/// The old words of one range of nodes. A word can occur several times, with the same value.
pub(crate) struct OldLinkRange {
    /// Sorted by node.
    links: Vec<Edit>,
    /// A Bloom filter of their nodes, with the low bits of a node as its only hash.
    filter_words: Vec<u64>,
}

impl OldLinkRange {
    pub fn new(links: Vec<Edit>) -> Self {
        let word_count = (links.len() * FILTER_BITS_PER_LINK / 64).next_power_of_two();
        let mut filter_words = vec![0; word_count];
        for &Edit { node, .. } in &links {
            filter_words[(node as usize / 64) & (word_count - 1)] |= 1 << (node % 64);
        }
        Self {
            links,
            filter_words,
        }
    }
}

/// A large delta has several ranges, which different threads have read.
pub(crate) struct OldLinks {
    ranges: SmallVec<[OldLinkRange; 1]>,
    /// The first node of each range but the first.
    bounds: Vec<u32>,
    link_count: usize,
}

impl OldLinks {
    /// `ranges` ascend.
    pub fn new(ranges: impl IntoIterator<Item = OldLinkRange>) -> Self {
        let ranges = SmallVec::<[OldLinkRange; 1]>::from_iter(
            ranges.into_iter().filter(|own| !own.links.is_empty()),
        );
        Self {
            bounds: (ranges.iter().skip(1).map(|own| own.links[0].node)).collect(),
            link_count: ranges.iter().map(|own| own.links.len()).sum(),
            ranges,
        }
    }

    pub fn get_link_count(&self) -> usize {
        self.link_count
    }

    /// Puts the replaced words of the row of `node` back into `words`.
    #[inline(always)]
    pub fn restore_words(&self, node: u32, words: &mut [u32]) {
        let range_index = self.bounds.partition_point(|&bound| bound <= node);
        let Some(OldLinkRange {
            links,
            filter_words,
        }) = self.ranges.get(range_index)
        else {
            return;
        };
        if filter_words[(node as usize / 64) & (filter_words.len() - 1)] & 1 << (node % 64) != 0 {
            let links = &links[links.partition_point(|link| link.node < node)..];
            for link in links.iter().take_while(|link| link.node == node) {
                words[usize::from(link.column)] = link.value;
            }
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let filters = self.ranges.iter().map(|range| &range.filter_words[..]);
        self.link_count * size_of::<Edit>() + filters.map(size_of_val).sum::<usize>()
    }
}

/// The words that several deltas have replaced, for one search. Adding one costs an append and a store, so an
/// old search needs a few nanoseconds for each, and one lookup for each row that it reads.
#[derive(Default)]
pub(crate) struct MergedLinks {
    /// By the low bits of a node: one more than the index of its newest entry, or zero.
    heads: Vec<u32>,
    /// Oldest first, each with the head that it has replaced.
    entries: Vec<(Edit, u32)>,
}

impl MergedLinks {
    /// `old_links` must be those of the delta after the last one that was added.
    pub fn add_links(&mut self, old_links: &OldLinks) {
        let mut start_index = self.entries.len();
        for range in &old_links.ranges {
            (self.entries).extend(range.links.iter().map(|&link| (link, 0)));
        }
        if self.entries.len() > self.heads.len() {
            (self.heads, start_index) = (vec![0; (2 * self.entries.len()).next_power_of_two()], 0);
        }
        let mask = self.heads.len().wrapping_sub(1);
        for (index, (link, next)) in self.entries.iter_mut().enumerate().skip(start_index) {
            *next = std::mem::replace(&mut self.heads[link.node as usize & mask], index as u32 + 1);
        }
    }

    /// Puts the oldest value of each replaced word of the row of `node` back into `words`.
    #[inline(always)]
    pub fn restore_words(&self, node: u32, words: &mut [u32]) {
        let head = (self.heads).get(node as usize & self.heads.len().wrapping_sub(1));
        let mut number = head.copied().unwrap_or(0);
        while number > 0 {
            let (link, next) = self.entries[number as usize - 1];
            if link.node == node {
                words[usize::from(link.column)] = link.value;
            }
            number = next;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn restore_the_same_words_from_merged_and_separate_deltas() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut merged, mut deltas) = (MergedLinks::default(), Vec::new());
        for value in 1..40 {
            let mut links = Vec::from_iter((0..random.random_range(0..value)).map(|_| Edit {
                node: random.random_range(0..20) * 101,
                column: random.random_range(0..8),
                value,
            }));
            links.sort_by_key(|link| link.node);
            deltas.push(OldLinks::new([OldLinkRange::new(links)]));
            merged.add_links(&deltas[deltas.len() - 1]);
            for node in 0..2100 {
                let (mut words, mut expected) = ([0; 8], [0; 8]);
                merged.restore_words(node, &mut words);
                (deltas.iter().rev()).for_each(|delta| delta.restore_words(node, &mut expected));
                assert_eq!(words, expected, "node {node} after {value} deltas");
            }
        }
    }
}
