//! The CRC-32C that ends a small file or a header: the log's, a checkpoint's, and the consensus state.

pub fn append_checksum(bytes: &mut Vec<u8>) {
    bytes.extend(crc_fast::crc32_iscsi(bytes).to_le_bytes());
}

/// Returns the bytes before the checksum, or `None` if they do not match it.
pub fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (crc_fast::crc32_iscsi(content).to_le_bytes() == *checksum).then_some(content)
}
