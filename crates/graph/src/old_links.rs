//! The link words that one delta has replaced. Each running search looks up every row that it reads.

use crate::rows::Edit;

/// Gives at most 6% false positives.
const FILTER_BITS_PER_LINK: usize = 16;

pub(crate) struct OldLinks {
    /// Sorted by node.
    links: Vec<Edit>,
    /// A Bloom filter of their nodes, with the low bits of a node as its only hash.
    filter_words: Vec<u64>,
}

impl OldLinks {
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

    pub fn get_links(&self) -> &[Edit] {
        &self.links
    }

    /// Puts the replaced words of the row of `node` back into `words`.
    #[inline(always)]
    pub fn restore_words(&self, node: u32, words: &mut [u32]) {
        let filter_word = self.filter_words[(node as usize / 64) & (self.filter_words.len() - 1)];
        if filter_word & 1 << (node % 64) != 0 {
            let links = &self.links[self.links.partition_point(|link| link.node < node)..];
            for link in links.iter().take_while(|link| link.node == node) {
                words[usize::from(link.column)] = link.value;
            }
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.links[..]) + size_of_val(&self.filter_words[..])
    }
}
