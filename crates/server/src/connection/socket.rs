//! A client's socket, with or without TLS, or a buffer in its stead.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use vecgraft_transport::TlsConfig;

pub type Socket = Either<TcpStream, Either<Box<TlsStream<TcpStream>>, MemorySocket>>;
/// For another process's batch. It collects the replies.
type MemorySocket = Join<NoInput, Vec<u8>>;

/// Has no input, and never ends.
pub struct NoInput;

impl AsyncRead for NoInput {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, _: &mut ReadBuf) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

pub(super) fn create_memory_socket() -> Socket {
    Either::Right(Either::Right(tokio::io::join(NoInput, Vec::new())))
}

pub(super) fn get_memory_output(socket: &mut Socket) -> Option<&mut Vec<u8>> {
    match socket {
        Either::Right(Either::Right(socket)) => Some(socket.writer_mut()),
        _ => None,
    }
}

/// Performs the server's side of the TLS handshake, if `tls` is set.
pub async fn secure_socket(stream: TcpStream, tls: Option<&TlsConfig>) -> io::Result<Socket> {
    Ok(match tls {
        Some(tls) => Either::Right(Either::Left(Box::new(tls.acceptor.accept(stream).await?))),
        None => Either::Left(stream),
    })
}

pub(super) fn get_tcp_stream(socket: &mut Socket) -> Option<&mut TcpStream> {
    match socket {
        Either::Left(stream) => Some(stream),
        Either::Right(Either::Left(tls_stream)) => Some(tls_stream.get_mut().0),
        Either::Right(Either::Right(_)) => None,
    }
}

/// Moves the socket from its previous event loop's epoll instance to the current one's.
pub(super) fn register_with_current_loop(socket: &mut Socket) -> io::Result<()> {
    if let Some(stream) = get_tcp_stream(socket) {
        *stream = TcpStream::from_std(stream.as_fd().try_clone_to_owned()?.into())?;
    }
    Ok(())
}
