//! The slot bytes that one delta replaces or lets later records overwrite, for pinned searches.

use super::FineTable;
use crate::graph::View;
use crate::header::Header;

#[derive(Default)]
pub(crate) struct ReplacedSlots {
    /// Each slot with the end of its bytes, in ascending order.
    slots: Vec<(u32, usize)>,
    bytes: Vec<u8>,
}

impl ReplacedSlots {
    /// `view` precedes a delta that has `header` and frees `freed_nodes`.
    pub fn copy_slots(
        table: &FineTable,
        view: &View,
        header: &Header,
        freed_nodes: &[u32],
    ) -> Self {
        let recoded_nodes = view.find_recoded_slots(header).map(|(_, slots)| slots);
        let mut nodes = freed_nodes.to_vec();
        nodes.extend(recoded_nodes.into_iter().flatten());
        nodes.sort();
        nodes.dedup();
        let mut replaced = Self::default();
        for node in nodes {
            if let Some((codes, _)) = view.find_completed_codes(node) {
                table.append_slot(codes, node, &mut replaced.bytes);
                replaced.slots.push((node, replaced.bytes.len()));
            }
        }
        replaced.bytes.shrink_to_fit();
        replaced
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + self.bytes.len()
    }

    /// Returns whether a slot from `first_node` to `last_node` may be among these.
    pub(super) fn overlaps_nodes(&self, first_node: u32, last_node: u32) -> bool {
        (self.slots.first().zip(self.slots.last()))
            .is_some_and(|(first, last)| first.0 <= last_node && first_node <= last.0)
    }

    pub(super) fn find_slot(&self, node: u32) -> Option<&[u8]> {
        let index = (self.slots.binary_search_by_key(&node, |slot| slot.0)).ok()?;
        let start = self.slots[..index].last().map_or(0, |slot| slot.1);
        Some(&self.bytes[start..self.slots[index].1])
    }
}
