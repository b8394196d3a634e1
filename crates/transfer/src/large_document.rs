//! Moves a document that is larger than a part, without a copy of it on the sender.
//!
//! The sender announces the checksum that the document has at one instant, and then copies it slice
//! by slice. If the slices have another checksum, a log entry after the manifest has changed the
//! document. The receiver then skips it, and its redo writes it.

use crate::TransferError;
use crate::buffer_pool::MAX_PART_BYTES;
use crate::protocol::{
    Payload, RECEIVE_TIMEOUT, SEND_TIMEOUT, receive_chunk_bytes, send_chunk_bytes,
};
use crate::receive_window::ReceiveWindow;
use crc_fast::{CrcAlgorithm, Digest};
use minicbor::{Decode, Encode};
use vecgraft_model::LogIndex;
use vecgraft_store::LargeDocument;
use vecgraft_transport::{PeerConnection, TransportError};

/// Follows the bytes of a large document.
#[derive(Encode, Decode)]
pub struct Trailer {
    #[n(0)]
    pub upper_bound: LogIndex,
    #[n(1)]
    pub has_changed: bool,
}

/// `read_slice(offset, buffer)` copies up to `MAX_PART_BYTES` of the document's current entry, and
/// returns their upper bound.
pub async fn send_large_document(
    connection: &mut PeerConnection,
    document: LargeDocument,
    buffer: &mut Vec<u8>,
    read_slice: impl Fn(usize, &mut Vec<u8>) -> Result<LogIndex, TransferError>,
) -> Result<(), TransferError> {
    let byte_count = document.byte_count;
    let (mut digest, mut upper_bound) = (Digest::new(CrcAlgorithm::Crc32Iscsi), 0);
    for offset in (0..byte_count).step_by(MAX_PART_BYTES) {
        upper_bound = read_slice(offset, buffer)?;
        buffer.resize(MAX_PART_BYTES.min(byte_count - offset), 0);
        digest.update(buffer);
        send_chunk_bytes(connection, buffer).await?;
    }
    let trailer = Trailer {
        upper_bound,
        has_changed: digest.finalize() != u64::from(document.checksum),
    };
    Ok(connection.send_unless_idle(&trailer, SEND_TIMEOUT).await?)
}

/// Returns the entry to load, and its upper bound.
pub async fn receive_large_document(
    connection: &mut PeerConnection,
    window: &mut ReceiveWindow,
    document: LargeDocument,
    record_progress: impl Fn(),
) -> Result<(Vec<u8>, LogIndex), TransferError> {
    let mut entry = Vec::new();
    let payload = Payload {
        byte_count: document.byte_count as u64,
        checksum: document.checksum,
    };
    let result =
        receive_chunk_bytes(connection, window, payload, &mut entry, record_progress).await;
    let mismatch = match result {
        Ok(_) => None,
        Err(error @ TransferError::Transport(TransportError::ChecksumMismatch { .. })) => {
            Some(error)
        }
        Err(error) => return Err(error),
    };
    let trailer: Trailer = connection.receive_unless_idle(RECEIVE_TIMEOUT).await?;
    match mismatch {
        _ if trailer.has_changed => Ok((Vec::new(), trailer.upper_bound)),
        Some(error) => Err(error),
        None => Ok((entry, trailer.upper_bound)),
    }
}
