//! The key ranges that a member has lately received, as they were on the wire.
//!
//! Relaying one from here spares its export, packing and compression, which cost as much as loading it. A
//! copy has the bounds of its source, so it is as valid as a reply of that source.

use crate::protocol::{ChunkHeader, PartRequest};
use crate::unfair_mutex::UnfairMutex;
use bytes::Bytes;
use std::collections::VecDeque;
use vecgraft_store::{ChunkId, KeyRank, has_process_capacity};

/// About 70 compressed chunks. Peers request most chunks within a few chunks of their arrival.
const MAX_BYTES: u64 = 64 << 20;
/// The parts take at most the size of the snapshot divided by this.
const SNAPSHOT_DIVISOR: u64 = 32;

type Part = ((ChunkId, KeyRank), ChunkHeader, Bytes);

pub struct RecentParts {
    max_bytes: usize,
    /// Returns whether this many more bytes fit the process.
    has_capacity: fn(usize) -> bool,
    /// Oldest first, and the sum of their bytes.
    parts: UnfairMutex<(VecDeque<Part>, usize)>,
}

impl RecentParts {
    pub fn new(snapshot_bytes: u64) -> Self {
        Self {
            max_bytes: MAX_BYTES.min(snapshot_bytes / SNAPSHOT_DIVISOR) as usize,
            has_capacity: has_process_capacity,
            parts: UnfairMutex::default(),
        }
    }

    /// No limit of memory includes the parts, so they are kept only while the process has as much to spare again.
    pub fn insert_part(&self, request: &PartRequest, header: ChunkHeader, bytes: &[u8]) {
        if !(self.has_capacity)(2 * self.max_bytes) {
            return self.clear_parts();
        }
        let key = (request.chunk_id, request.first_rank);
        let part = (key, header, Bytes::copy_from_slice(bytes));
        let (parts, byte_count) = &mut *self.parts.lock();
        parts.push_back(part);
        *byte_count += bytes.len();
        while let Some((_, _, bytes)) = parts.pop_front_if(|_| *byte_count > self.max_bytes) {
            *byte_count -= bytes.len();
        }
    }

    pub fn find_part(&self, request: &PartRequest) -> Option<(ChunkHeader, Bytes)> {
        let (parts, _) = &*self.parts.lock();
        let key = (request.chunk_id, request.first_rank);
        let (_, header, bytes) = parts.iter().rfind(|(own_key, ..)| *own_key == key)?;
        Some((*header, bytes.clone()))
    }

    pub fn clear_parts(&self) {
        let _parts = std::mem::take(&mut *self.parts.lock());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Payload;
    use vecgraft_store::PartBounds;

    #[test]
    fn keep_only_the_newest_parts_that_fit_and_none_while_memory_is_short() {
        let mut parts = RecentParts::new(25 * SNAPSHOT_DIVISOR);
        let requests = [0, 1, 2].map(|stripe_index| PartRequest {
            chunk_id: ChunkId::KeyRange {
                stripe_index,
                chunk_index: 0,
            },
            chunk_index: 0,
            first_rank: KeyRank::default(),
            needs_offer: false,
            prefers_compression: false,
        });
        for (request, byte) in requests.iter().zip(0..) {
            let header = ChunkHeader::Part {
                bounds: PartBounds {
                    upper_bound: 0,
                    next_rank: None,
                },
                payload: Payload::describe_bytes(&[byte; 10]),
                uncompressed_bytes: None,
            };
            parts.insert_part(request, header, &[byte; 10]);
        }
        let first_bytes = requests.map(|own| parts.find_part(&own).map(|(_, bytes)| bytes[0]));
        assert_eq!(first_bytes, [None, Some(1), Some(2)]);
        parts.has_capacity = |_| false;
        let (header, bytes) = parts.find_part(&requests[2]).unwrap();
        parts.insert_part(&requests[0], header, &bytes);
        assert!(requests.iter().all(|own| parts.find_part(own).is_none()));
    }
}
