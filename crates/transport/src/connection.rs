//! Messages on a byte stream.
//!
//! ```text
//! frame = body_length: u32le | crc32c(body): u32le | body
//! ```

use crate::{
    DecodeMessage, EncodeMessage, OutdatedPeer, ReadProgress, SocketControl, TransportError,
};
use bytes::{Buf, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};
use socket2::SockRef;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;
use vecgraft_model::ClusterVersion;

/// The body's length and CRC-32C, each a `u32`.
const HEADER_BYTES: usize = 8;
/// Above the largest record. It bounds what a damaged length can allocate.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// Free space for a socket read, so that one call takes several small messages.
const MIN_READ_BYTES: usize = 16 << 10;

pub(crate) type Socket = Either<TcpStream, Box<TlsStream<TcpStream>>>;
pub type PeerConnection = Framed<Socket>;
pub type PeerReader = Framed<ReadHalf<Socket>>;
pub type PeerWriter = Framed<WriteHalf<Socket>>;
pub type BorrowedReader<'a> = Framed<ReadHalf<&'a mut Socket>>;
pub type BorrowedWriter<'a> = Framed<WriteHalf<&'a mut Socket>>;

/// Sends and receives messages. Bulk bytes can be interleaved through `AsyncRead` and `AsyncWrite`.
pub struct Framed<Stream> {
    stream: Stream,
    input: BytesMut,
    output: Vec<u8>,
    pub(crate) progress: ReadProgress,
    pub(crate) round_trip: Duration,
    pub(crate) version: ClusterVersion,
    /// Keeps the peer in [`crate::Transport::list_outdated_peers`].
    pub(crate) outdated_peer: Option<Arc<OutdatedPeer>>,
}

/// A message with its header, whose checksum has not been compared.
pub struct Frame(BytesMut);

impl Frame {
    pub fn decode_message<Message: DecodeMessage>(self) -> Result<Message, TransportError> {
        let (header, body) = self.0.split_at(HEADER_BYTES);
        let (expected, actual) = ((&header[4..]).get_u32_le(), crc_fast::crc32_iscsi(body));
        if actual != expected {
            return Err(TransportError::ChecksumMismatch { expected, actual });
        }
        Message::decode_message(body)
    }
}

impl<Stream> Framed<Stream> {
    pub(crate) fn new(stream: Stream) -> Self {
        Self {
            stream,
            input: BytesMut::new(),
            output: Vec::new(),
            progress: ReadProgress::default(),
            round_trip: Duration::ZERO,
            version: ClusterVersion::OLDEST,
            outdated_peer: None,
        }
    }

    /// Returns the latest version that both sides support. No message may need a later one.
    pub fn get_version(&self) -> ClusterVersion {
        self.version
    }

    /// Frees the buffers of a large message. Call it between messages on a connection that lasts.
    pub fn shrink_buffers(&mut self) {
        const RETAINED_BYTES: usize = 4 << 20;
        if self.output.capacity() > RETAINED_BYTES {
            self.output = Vec::new();
        }
        if self.input.len() < RETAINED_BYTES && self.input.try_reclaim(RETAINED_BYTES) {
            self.input = BytesMut::from(&self.input[..]);
        }
    }

    pub fn watch_progress(&self) -> ReadProgress {
        self.progress.clone()
    }
}

impl PeerConnection {
    /// Returns the shorter of the two round trips that the dialer timed in the handshake, and zero on
    /// an accepted connection.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn split(self) -> (PeerReader, PeerWriter) {
        let (read_half, write_half) = tokio::io::split(self.stream);
        let (mut reader, mut writer) = (Framed::new(read_half), Framed::new(write_half));
        (reader.input, reader.outdated_peer) = (self.input, self.outdated_peer);
        (reader.version, writer.version) = (self.version, self.version);
        (reader, writer)
    }

    /// Like [`Self::split`], with access to the socket while the halves are in use. Drop the connection after them.
    #[allow(unsafe_code)]
    pub fn split_with_control(
        &mut self,
    ) -> (BorrowedReader<'_>, BorrowedWriter<'_>, SocketControl<'_>) {
        // SAFETY: The result borrows `self`, which owns the descriptor. The halves can shut it down, but not close it.
        let descriptor = unsafe { BorrowedFd::borrow_raw(self.get_socket().as_raw_fd()) };
        let (read_half, write_half) = tokio::io::split(&mut self.stream);
        let (mut reader, writer) = (Framed::new(read_half), Framed::new(write_half));
        reader.input = std::mem::take(&mut self.input);
        (reader, writer, SocketControl(descriptor))
    }

    pub fn get_control(&self) -> SocketControl<'_> {
        SocketControl(self.get_stream().as_fd())
    }

    /// Returns the TCP socket, for setting options.
    pub fn get_socket(&self) -> SockRef<'_> {
        SockRef::from(self.get_stream())
    }

    fn get_stream(&self) -> &TcpStream {
        match &self.stream {
            Either::Left(socket) => socket,
            Either::Right(tls_stream) => tls_stream.get_ref().0,
        }
    }
}

impl<Stream: AsyncWrite + Unpin> Framed<Stream> {
    /// Writes and flushes one message. If the future is dropped early, drop the connection too.
    pub async fn send(&mut self, message: &impl EncodeMessage) -> Result<(), TransportError> {
        self.encode_frame(message)?;
        self.stream.write_all(&self.output).await?;
        Ok(self.stream.flush().await?)
    }

    /// Like [`Self::send`], but fails once the peer has accepted no byte for `idle_timeout`.
    pub async fn send_unless_idle(
        &mut self,
        message: &impl EncodeMessage,
        idle_timeout: Duration,
    ) -> Result<(), TransportError> {
        self.encode_frame(message)?;
        let timeout_ms = idle_timeout.as_millis();
        let create_error = |_| TransportError::Idle { timeout_ms };
        let mut bytes = &self.output[..];
        while !bytes.is_empty() {
            let write = timeout(idle_timeout, self.stream.write_buf(&mut bytes));
            if write.await.map_err(create_error)?? == 0 {
                return Err(TransportError::Closed);
            }
        }
        Ok((timeout(idle_timeout, self.stream.flush()).await).map_err(create_error)??)
    }

    fn encode_frame(&mut self, message: &impl EncodeMessage) -> Result<(), TransportError> {
        self.output.clear();
        self.output.resize(HEADER_BYTES, 0);
        message.encode_message(&mut self.output)?;
        let (header, body) = self.output.split_at_mut(HEADER_BYTES);
        check_message_size(body.len())?;
        header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc_fast::crc32_iscsi(body).to_le_bytes());
        Ok(())
    }
}

impl<Stream: AsyncRead + Unpin> Framed<Stream> {
    /// Waits for the start of the next message, and returns its size. It consumes nothing.
    pub async fn wait_for_header(&mut self) -> Result<usize, TransportError> {
        self.fill_input(HEADER_BYTES).await?;
        Ok((&self.input[..]).get_u32_le() as usize)
    }

    /// Reads one message. Dropping the future early loses no bytes.
    pub async fn receive<Message: DecodeMessage>(&mut self) -> Result<Message, TransportError> {
        let body_bytes = self.wait_for_header().await?;
        check_message_size(body_bytes)?;
        self.fill_input(HEADER_BYTES + body_bytes).await?;
        Frame(self.input.split_to(HEADER_BYTES + body_bytes)).decode_message()
    }

    /// Reads one large message without decoding it, and lets the other tasks of the thread run meanwhile.
    pub async fn receive_frame(&mut self) -> Result<Frame, TransportError> {
        const STEP_BYTES: usize = 1 << 20;
        let body_bytes = self.wait_for_header().await?;
        check_message_size(body_bytes)?;
        let frame_bytes = HEADER_BYTES + body_bytes;
        (self.input).reserve(frame_bytes.saturating_sub(self.input.len()) + MIN_READ_BYTES);
        while self.input.len() < frame_bytes {
            (self.fill_input(frame_bytes.min(self.input.len() + STEP_BYTES))).await?;
            tokio::task::yield_now().await;
        }
        // The frame owns its allocation alone, so the thread that decodes it also frees it.
        let rest = BytesMut::from(&self.input[frame_bytes..]);
        let mut frame = std::mem::replace(&mut self.input, rest);
        frame.truncate(frame_bytes);
        Ok(Frame(frame))
    }

    /// Reads one message without keeping more than its first `max_bytes`, and decodes those. If the
    /// future is dropped early, drop the connection too.
    pub async fn receive_prefix<Prefix: DecodeMessage>(
        &mut self,
        max_bytes: usize,
    ) -> Result<Prefix, TransportError> {
        let mut remaining_bytes = self.wait_for_header().await?;
        check_message_size(remaining_bytes)?;
        let expected = (&self.input.split_to(HEADER_BYTES)[4..]).get_u32_le();
        let (mut prefix, mut digest) = (Vec::new(), Digest::new(CrcAlgorithm::Crc32Iscsi));
        while remaining_bytes > 0 {
            let byte_count = remaining_bytes.min(max_bytes);
            self.fill_input(byte_count).await?;
            let part = self.input.split_to(byte_count);
            digest.update(&part);
            if prefix.is_empty() {
                prefix = part.to_vec();
            }
            remaining_bytes -= byte_count;
        }
        match digest.finalize() as u32 {
            actual if actual != expected => {
                Err(TransportError::ChecksumMismatch { expected, actual })
            }
            _ => Prefix::decode_message(&prefix),
        }
    }

    /// Like [`Self::receive`], but fails once no byte has arrived for `idle_timeout`. A large
    /// message on a slow link can take longer than that.
    pub async fn receive_unless_idle<Message: DecodeMessage>(
        &mut self,
        idle_timeout: Duration,
    ) -> Result<Message, TransportError> {
        let progress = self.watch_progress();
        progress.run_unless_idle(idle_timeout, self.receive()).await
    }

    async fn fill_input(&mut self, byte_count: usize) -> Result<(), TransportError> {
        while self.input.len() < byte_count {
            self.input
                .reserve((byte_count - self.input.len()).max(MIN_READ_BYTES));
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(TransportError::Closed);
            }
            self.progress.record_read();
        }
        Ok(())
    }
}

fn check_message_size(byte_count: usize) -> Result<(), TransportError> {
    if byte_count > MAX_MESSAGE_BYTES {
        return Err(TransportError::MessageTooLarge {
            byte_count,
            max_byte_count: MAX_MESSAGE_BYTES,
        });
    }
    Ok(())
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Framed<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.input.is_empty() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let byte_count = self.input.len().min(buffer.remaining());
        buffer.put_slice(&self.input[..byte_count]);
        self.input.advance(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Framed<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn encode_message(message: &str) -> Vec<u8> {
        let mut writer = Framed::new(Vec::new());
        writer.send(&message).await.unwrap();
        writer.stream
    }

    #[tokio::test]
    async fn read_bulk_bytes_between_messages() {
        let first = encode_message("first").await;
        let bytes = [first, b"bulk".to_vec(), encode_message("second").await].concat();
        let mut reader = Framed::new(&bytes[..]);
        assert_eq!(reader.receive::<String>().await.unwrap(), "first");
        let mut bulk = [0; 4];
        reader.read_exact(&mut bulk).await.unwrap();
        assert_eq!(&bulk, b"bulk");
        assert_eq!(reader.receive::<String>().await.unwrap(), "second");
    }

    #[tokio::test]
    async fn keep_the_input_that_follows_a_frame() {
        let messages = ["x".repeat(3 << 20), "small".into(), "last".into()];
        let mut bytes = Vec::new();
        for message in &messages {
            bytes.extend(encode_message(message).await);
        }
        let mut reader = Framed::new(&bytes[..]);
        for expected in messages {
            let frame = reader.receive_frame().await.unwrap();
            assert!(frame.decode_message::<String>().unwrap() == expected);
        }
    }

    #[tokio::test]
    async fn reject_a_message_with_any_flipped_byte() {
        let bytes = encode_message("message").await;
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 0x40;
            let result = Framed::new(&damaged[..]).receive::<String>().await;
            assert!(result.is_err(), "byte {index}");
        }
    }
}
