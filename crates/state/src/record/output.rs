//! Concatenates the parts of a record. Those of a large one are copied in parallel, which also spreads
//! their cache misses and the page faults of the result.

use crate::varint::push_varint;
use rayon::prelude::*;

/// One thread copies this much in about 0.3 ms.
const MIN_PARALLEL_BYTES: usize = 1 << 20;
/// A shorter part is copied at once.
const MIN_DEFERRED_BYTES: usize = 256;
const MIN_TASK_PART_COUNT: usize = 256;

pub(super) struct RecordOutput<'a> {
    /// The record without `deferred_parts`.
    pub bytes: Vec<u8>,
    /// Each with its offset in `bytes`.
    deferred_parts: Vec<(usize, &'a [u8])>,
    is_large: bool,
}

impl<'a> RecordOutput<'a> {
    pub fn new(estimated_bytes: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(estimated_bytes.min(MIN_PARALLEL_BYTES)),
            deferred_parts: Vec::new(),
            is_large: estimated_bytes >= MIN_PARALLEL_BYTES,
        }
    }

    pub fn push_part(&mut self, part: &'a [u8]) {
        match self.is_large && part.len() >= MIN_DEFERRED_BYTES {
            true => self.deferred_parts.push((self.bytes.len(), part)),
            false => self.bytes.extend_from_slice(part),
        }
    }

    pub fn push_string(&mut self, part: &'a [u8]) {
        push_varint(&mut self.bytes, part.len() as u64);
        self.push_part(part);
    }

    pub fn join_parts(mut self) -> Vec<u8> {
        if self.deferred_parts.is_empty() {
            return self.bytes;
        }
        self.deferred_parts.push((self.bytes.len(), &[]));
        let deferred_bytes: usize = self.deferred_parts.iter().map(|(_, part)| part.len()).sum();
        let mut record = vec![0; self.bytes.len() + deferred_bytes];
        let (mut remainder, mut start) = (&mut record[..], 0);
        let mut copies = Vec::with_capacity(2 * self.deferred_parts.len());
        for (end, part) in self.deferred_parts {
            for source in [&self.bytes[std::mem::replace(&mut start, end)..end], part] {
                let target;
                (target, remainder) = remainder.split_at_mut(source.len());
                copies.push((source, target));
            }
        }
        (copies.into_par_iter().with_min_len(2 * MIN_TASK_PART_COUNT))
            .for_each(|(source, target)| target.copy_from_slice(source));
        record
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_order_of_short_and_long_parts() {
        let parts = Vec::from_iter((0..3000).map(|number| vec![number as u8; number * 7 % 600]));
        for estimated_bytes in [0, MIN_PARALLEL_BYTES] {
            let mut output = RecordOutput::new(estimated_bytes);
            parts.iter().for_each(|part| output.push_part(part));
            assert_eq!(output.join_parts(), parts.concat());
        }
    }
}
