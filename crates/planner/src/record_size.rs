//! Bounds the size of a record.
//!
//! An estimate ends a batch, and stops an oversized transaction before its vectors are copied and
//! linked. The limit is then checked again on the encoded record.

use vecgraft_model::CommandError;

/// No record is larger. It is a quarter of the limit on a message between nodes, and holds the
/// largest request under two indexes. `apply` does not check it, so older logs still replay.
pub const MAX_RECORD_BYTES: usize = 256 << 20;
/// A batch takes no further transaction once its record, or its replies, have this size.
pub const MAX_BATCH_BYTES: usize = 16 << 20;

pub fn check_record_bytes(record_bytes: usize) -> Result<(), CommandError> {
    if record_bytes <= MAX_RECORD_BYTES {
        return Ok(());
    }
    Err(CommandError::LimitExceeded(format!(
        "the write changes {record_bytes} or more bytes of documents, vectors and links: \
         expected at most {MAX_RECORD_BYTES}; it was not applied"
    )))
}
