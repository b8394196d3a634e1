//! Starts the lookups of a condition in several segments together.
//!
//! A lookup follows about eight pointers, each to a cache miss, and a narrow filter spends most of its time on
//! them. Here each *stage* collects one pointer's target from every segment, and then requests them all.

use crate::compiler::CompiledFilter;
use crate::index::FilterIndex;
use crate::predicate::Predicate;
use crate::segment::FieldIndex;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_memory::prefetch_to_second_level;

/// The segments that `prefetch_segments` should get at once.
pub const PREFETCH_SEGMENT_COUNT: usize = 32;
/// Few rows reach a later operand of a conjunction.
const MAX_PREFETCHED_OPERAND_COUNT: usize = 2;

/// Each reads only what the earlier ones have requested.
#[derive(Clone, Copy)]
pub(crate) enum LookupStage {
    /// The index of the field.
    Index,
    /// Its array of bounds or hashes.
    Directory,
    /// The bucket or term.
    Entry,
    /// The rows of that.
    Rows,
}

impl CompiledFilter {
    /// Starts loading what a selection reads first in each of `segment_indexes`.
    pub fn prefetch_segments(&self, index: &FilterIndex, segment_indexes: Range<usize>) {
        use LookupStage::*;
        let segments = index
            .segments
            .iter()
            .take(segment_indexes.end)
            .skip(segment_indexes.start);
        if segments.len() < 2 {
            return;
        }
        let mut addresses = Vec::new();
        for predicate in self
            .root
            .get_conjuncts()
            .iter()
            .take(MAX_PREFETCHED_OPERAND_COUNT)
        {
            let (Predicate::Terms { field_index, .. } | Predicate::Numeric { field_index, .. }) =
                predicate
            else {
                continue;
            };
            let fields = Vec::from_iter(
                segments
                    .clone()
                    .map(|segment| &segment.fields[*field_index]),
            );
            (fields.iter()).for_each(|field| prefetch_to_second_level(Arc::as_ptr(field).cast()));
            let mut fractions = None;
            for stage in [Index, Directory, Entry, Rows] {
                for field in fields.iter().filter_map(|field| field.try_read()) {
                    match (predicate, &*field) {
                        (Predicate::Terms { terms, .. }, FieldIndex::Terms(index, _)) => {
                            (terms.get_terms().first()).inspect(|term| {
                                index.append_addresses(term, stage, &mut addresses)
                            });
                        }
                        (Predicate::Numeric { keys, .. }, FieldIndex::Numeric(index, _)) => {
                            (keys.get_ranges().first()).inspect(|range| {
                                index.append_addresses(range, stage, &mut fractions, &mut addresses)
                            });
                        }
                        _ => {}
                    }
                }
                addresses.drain(..).for_each(prefetch_to_second_level);
            }
        }
    }
}

/// Appends an address in each cache line of `values`.
#[inline]
pub(crate) fn append_lines<Value: ?Sized>(values: &Value, addresses: &mut Vec<*const u8>) {
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(values).cast::<u8>();
    let offsets = (0..size_of_val(values) + start.addr() % LINE_BYTES).step_by(LINE_BYTES);
    addresses.extend(offsets.map(|offset| start.wrapping_add(offset)));
}
