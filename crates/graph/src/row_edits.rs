//! Divides lists of edits among threads by ranges of nodes, and merges the parts of a range.
//!
//! Every list here ascends by node.

use crate::rows::Edit;
use rayon::prelude::*;
use std::borrow::Cow;

/// Below this number of edits, waking other threads costs more than it saves.
pub const MIN_PARALLEL_EDIT_COUNT: usize = 1 << 15;
/// A range has about this many edits, which fit a core's cache with their rows.
const RANGE_EDIT_COUNT: usize = 1 << 12;
/// And this many more for each list, in which finding the range takes about 25 cache misses.
const EDITS_PER_LIST: usize = 256;
const SAMPLES_PER_RANGE: usize = 8;
const RADIX_BITS: u32 = 10;

/// Calls `visit` with the part of each of `lists` that lies in a range of nodes, for ascending ranges
/// that cover all edits. Many edits are visited on the current rayon pool.
pub fn map_node_ranges<'a, Output: Send>(
    lists: &[&'a [Edit]],
    visit: impl Fn(&[&'a [Edit]]) -> Output + Sync,
) -> Vec<Output> {
    if lists.iter().map(|edits| edits.len()).sum::<usize>() < MIN_PARALLEL_EDIT_COUNT {
        return vec![visit(lists)];
    }
    let stride = (RANGE_EDIT_COUNT + EDITS_PER_LIST * lists.len()) / SAMPLES_PER_RANGE;
    let samples = lists.iter().copied().flatten().step_by(stride);
    let mut nodes = Vec::from_iter(samples.map(|edit| edit.node));
    nodes.sort_unstable();
    let inner_bounds = nodes.into_iter().step_by(SAMPLES_PER_RANGE).skip(1);
    let bounds = Vec::from_iter([0].into_iter().chain(inner_bounds).chain([u32::MAX]));
    let visit_range = |bounds: &[u32]| {
        visit(&Vec::from_iter(lists.iter().map(|edits| {
            let edits = &edits[edits.partition_point(|edit| edit.node < bounds[0])..];
            &edits[..edits.partition_point(|edit| edit.node < bounds[1])]
        })))
    };
    (bounds.par_windows(2).with_max_len(1).map(visit_range)).collect()
}

/// Returns all edits of the consecutive `lists`, with those of each node in their order. It is a radix sort.
pub fn merge_edits<'a>(lists: &[&'a [Edit]]) -> Cow<'a, [Edit]> {
    if let [edits] = lists {
        return Cow::Borrowed(edits);
    }
    let first_nodes = lists.iter().filter_map(|edits| Some(edits.first()?.node));
    let last_nodes = lists.iter().filter_map(|edits| Some(edits.last()?.node));
    let first_node = first_nodes.min().unwrap_or(0);
    let bit_count = u32::BITS - (last_nodes.max().unwrap_or(0) - first_node).leading_zeros();
    let mut edits = sort_by_digit(lists, first_node, 0);
    for shift in (RADIX_BITS..bit_count).step_by(RADIX_BITS as usize) {
        edits = sort_by_digit(&[&edits], first_node, shift);
    }
    Cow::Owned(edits)
}

fn sort_by_digit(lists: &[&[Edit]], first_node: u32, shift: u32) -> Vec<Edit> {
    let get_digit = |edit: &Edit| ((edit.node - first_node) >> shift) as usize % (1 << RADIX_BITS);
    let (mut offsets, mut total) = ([0_u32; 1 << RADIX_BITS], 0);
    let edits = lists.iter().copied().flatten();
    edits.clone().for_each(|edit| offsets[get_digit(edit)] += 1);
    for offset in &mut offsets {
        total += std::mem::replace(offset, total);
    }
    let mut sorted_edits = vec![Edit::new_state(0, 0); total as usize];
    edits.for_each(|edit| {
        let offset = &mut offsets[get_digit(edit)];
        sorted_edits[*offset as usize] = *edit;
        *offset += 1;
    });
    sorted_edits
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::mix_bits;
    use std::collections::BTreeMap;

    #[test]
    fn keep_the_order_of_the_edits_of_each_node_in_narrow_and_wide_ranges() {
        for (node_count, edit_count) in [(5, 10), (3000, 2000), (u32::MAX - 1, 2000)] {
            let mut expected = Vec::new();
            let lists = Vec::from_iter((0..20).map(|value| {
                let hashes = (0..edit_count).map(|index| mix_bits(u64::from(value) << 32 | index));
                let cells = hashes.map(|hash| (hash as u32 % node_count, (hash >> 62) as u8));
                let cells = BTreeMap::from_iter(cells.map(|cell| (cell, value)));
                expected.extend(cells.clone());
                Vec::from_iter(cells.into_keys().map(|(node, column)| Edit {
                    node,
                    column,
                    value,
                }))
            }));
            expected.sort_by_key(|((node, _), _)| *node);
            let lists = Vec::from_iter(lists.iter().map(Vec::as_slice));
            let merged = map_node_ranges(&lists, merge_edits).concat();
            assert!(
                (merged
                    .iter()
                    .map(|edit| ((edit.node, edit.column), edit.value)))
                .eq(expected)
            );
        }
    }
}
