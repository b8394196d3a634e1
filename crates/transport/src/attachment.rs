//! Messages whose large byte strings follow them as raw bytes.
//!
//! ```text
//! frame(message without its large attachments, [Descriptor]) | their bytes
//! ```
//!
//! Such an attachment is not copied on either side, so its first byte leaves at once, and the
//! limit on a message does not apply to it.

use crate::{Framed, TransportError};
use bytes::{BufMut, Bytes};
use minicbor::{Decode, Encode};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Below this size, a copy into the message costs less than another system call.
const MIN_DETACHED_BYTES: usize = 32 << 10;

pub trait HasAttachments {
    /// Must list the same fields in the same order, whatever they contain.
    fn list_attachments(&mut self) -> impl Iterator<Item = &mut Bytes> + Send;
}

#[derive(Encode, Decode)]
struct Descriptor {
    #[n(0)]
    attachment_index: usize,
    #[n(1)]
    byte_count: u32,
    #[n(2)]
    checksum: u32,
}

impl<Stream: AsyncWrite + Unpin> Framed<Stream> {
    /// If the future is dropped early, drop the connection too.
    pub async fn send_with_attachments(
        &mut self,
        mut message: impl HasAttachments + Encode<()>,
    ) -> Result<(), TransportError> {
        let (mut descriptors, mut attachments) = (Vec::new(), Vec::new());
        for (attachment_index, attachment) in message.list_attachments().enumerate() {
            if attachment.len() >= MIN_DETACHED_BYTES {
                descriptors.push(Descriptor {
                    attachment_index,
                    byte_count: u32::try_from(attachment.len()).map_err(io::Error::other)?,
                    checksum: crc_fast::crc32_iscsi(attachment),
                });
                attachments.push(std::mem::take(attachment));
            }
        }
        self.send(&(message, descriptors)).await?;
        for attachment in attachments {
            self.write_all(&attachment).await?;
        }
        Ok(self.flush().await?)
    }
}

impl<Stream: AsyncRead + Unpin> Framed<Stream> {
    /// If the future is dropped early, drop the connection too.
    pub async fn receive_with_attachments<
        Message: HasAttachments + for<'body> Decode<'body, ()>,
    >(
        &mut self,
    ) -> Result<Message, TransportError> {
        let (mut message, descriptors): (Message, Vec<Descriptor>) = self.receive().await?;
        let mut attachments = message.list_attachments().enumerate();
        for descriptor in descriptors {
            let (_, attachment) = attachments
                .find(|(index, _)| *index == descriptor.attachment_index)
                .ok_or_else(|| {
                    TransportError::Malformed(format!(
                        "it has no attachment {}",
                        descriptor.attachment_index
                    ))
                })?;
            let byte_count = descriptor.byte_count as usize;
            let mut buffer = Vec::with_capacity(byte_count).limit(byte_count);
            while buffer.has_remaining_mut() {
                if self.read_buf(&mut buffer).await? == 0 {
                    return Err(TransportError::Closed);
                }
                self.progress.record_read();
            }
            *attachment = buffer.into_inner().into();
            let (expected, actual) = (descriptor.checksum, crc_fast::crc32_iscsi(attachment));
            if actual != expected {
                return Err(TransportError::ChecksumMismatch { expected, actual });
            }
        }
        drop(attachments);
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, PartialEq, Encode, Decode)]
    struct Entry(#[cbor(n(0), with = "vecgraft_model::cbor")] Bytes);

    impl HasAttachments for Vec<Entry> {
        fn list_attachments(&mut self) -> impl Iterator<Item = &mut Bytes> + Send {
            self.iter_mut().map(|entry| &mut entry.0)
        }
    }

    #[tokio::test]
    async fn restore_attachments_and_reject_a_damaged_or_truncated_one() {
        let lengths = [3, MIN_DETACHED_BYTES, 0, 2 * MIN_DETACHED_BYTES];
        let message: Vec<Entry> = (lengths.into_iter().zip(1..))
            .map(|(length, byte)| Entry(vec![byte; length].into()))
            .collect();
        let mut bytes = Vec::new();
        let mut writer = Framed::new(&mut bytes);
        writer.send_with_attachments(message.clone()).await.unwrap();
        let receive_message = async |bytes: &[u8]| {
            let mut reader = Framed::new(bytes);
            reader.receive_with_attachments::<Vec<Entry>>().await
        };
        assert_eq!(receive_message(&bytes).await.unwrap(), message);
        assert!(receive_message(&bytes[..bytes.len() - 1]).await.is_err());
        *bytes.last_mut().unwrap() ^= 1;
        assert!(receive_message(&bytes).await.is_err());
    }
}
