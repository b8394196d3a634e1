//! Divides lists of edits among threads by ranges of nodes, and merges such lists.
//!
//! Every list here ascends by node.

use crate::rows::Edit;
use rayon::prelude::*;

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
pub fn map_node_ranges<Output: Send>(
    lists: &[&[Edit]],
    visit: impl Fn(&[&[Edit]]) -> Output + Sync,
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

/// Returns the last edit of each cell in the consecutive `lists`, with a node's state edit last.
pub fn merge_edits(lists: &[&[Edit]]) -> Vec<Edit> {
    let merge_range = |lists: &[&[Edit]]| {
        let mut edits = sort_by_node(lists.concat());
        for row in edits.chunk_by_mut(|left, right| left.node == right.node) {
            row.sort_by_key(|edit| edit.column);
        }
        edits.dedup_by(|later, earlier| {
            let is_overwritten = (later.node, later.column) == (earlier.node, earlier.column);
            if is_overwritten {
                earlier.value = later.value;
            }
            is_overwritten
        });
        edits
    };
    map_node_ranges(lists, merge_range).concat()
}

/// A stable radix sort.
fn sort_by_node(mut edits: Vec<Edit>) -> Vec<Edit> {
    let nodes = edits.iter().map(|edit| edit.node);
    let first_node = nodes.clone().min().unwrap_or(0);
    let bit_count = u32::BITS - (nodes.max().unwrap_or(0) - first_node).leading_zeros();
    let mut sorted_edits = edits.clone();
    for shift in (0..bit_count).step_by(RADIX_BITS as usize) {
        let get_digit =
            |edit: &Edit| ((edit.node - first_node) >> shift) as usize % (1 << RADIX_BITS);
        let (mut offsets, mut total) = ([0_u32; 1 << RADIX_BITS], 0);
        edits.iter().for_each(|edit| offsets[get_digit(edit)] += 1);
        for offset in &mut offsets {
            total += std::mem::replace(offset, total);
        }
        for edit in &edits {
            let offset = &mut offsets[get_digit(edit)];
            sorted_edits[*offset as usize] = *edit;
            *offset += 1;
        }
        std::mem::swap(&mut edits, &mut sorted_edits);
    }
    edits
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::mix_bits;
    use std::collections::BTreeMap;

    #[test]
    fn keep_the_last_edit_of_each_cell_in_narrow_and_wide_ranges() {
        for (node_count, edit_count) in [(5, 10), (3000, 2000), (u32::MAX - 1, 2000)] {
            let mut expected = BTreeMap::new();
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
            let merged = merge_edits(&Vec::from_iter(lists.iter().map(Vec::as_slice)));
            assert!(
                (merged
                    .iter()
                    .map(|edit| ((edit.node, edit.column), edit.value)))
                .eq(expected)
            );
        }
    }
}
