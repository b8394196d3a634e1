//! Chunk buffers that the connections between members share. A member has a connection to and from
//! each peer, and few of them carry a chunk at a time.

use crate::unfair_mutex::UnfairMutex;

/// The most bytes of documents in one reply, unless a single document has more.
pub const MAX_PART_BYTES: usize = 2 << 20;
// A larger document is omitted if it changes in transit, and a patch could not restore it.
const _: () = assert!(vecgraft_store::MAX_PATCHED_DOCUMENT_BYTES <= MAX_PART_BYTES);

/// Holds at most as many buffers as were in use at once.
#[derive(Default)]
pub struct BufferPool<Element>(UnfairMutex<Vec<Vec<Element>>>);

impl<Element> BufferPool<Element> {
    /// The result holds the contents of its last use.
    pub fn take_buffer(&self) -> Vec<Element> {
        self.0.lock().pop().unwrap_or_default()
    }

    pub fn return_buffer(&self, buffer: Vec<Element>) {
        self.0.lock().push(buffer);
    }
}
