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

    pub fn list_links(&self) -> impl Iterator<Item = &Edit> {
        self.ranges.iter().flat_map(|range| &range.links)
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
