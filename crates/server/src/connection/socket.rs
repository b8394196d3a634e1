//! A client's socket, with or without TLS.

use super::machine::SocketStatus;
use futures_util::FutureExt;
use std::io;
use std::os::fd::AsFd;
use std::task::{Context, Poll};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use vecgraft_transport::{TcpStatistics, TlsConfig};

pub type Socket = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Performs the server's side of the TLS handshake, if `tls` is set.
pub async fn secure_socket(stream: TcpStream, tls: Option<&TlsConfig>) -> io::Result<Socket> {
    Ok(match tls {
        Some(tls) => Either::Right(Box::new(tls.get_acceptor().accept(stream).await?)),
        None => Either::Left(stream),
    })
}

pub(super) fn get_tcp_stream(socket: &mut Socket) -> &mut TcpStream {
    match socket {
        Either::Left(stream) => stream,
        Either::Right(tls_stream) => tls_stream.get_mut().0,
    }
}

/// Is ready if a read may return input or its end.
pub(super) fn poll_readable(socket: &mut Socket, context: &mut Context) -> Poll<io::Result<()>> {
    match socket {
        Either::Right(tls_stream) if !tls_stream.get_ref().1.wants_read() => Poll::Ready(Ok(())),
        _ => get_tcp_stream(socket).poll_read_ready(context),
    }
}

/// Returns whether the event loop has seen a FIN or a reset, even if input is left.
pub(super) fn is_read_closed(socket: &mut Socket) -> io::Result<bool> {
    let readiness = get_tcp_stream(socket)
        .ready(Interest::READABLE)
        .now_or_never();
    Ok((readiness.transpose()?).is_some_and(|readiness| readiness.is_read_closed()))
}

/// Asks the kernel, not the event loop, whose readiness can be stale.
pub(super) fn read_socket_status(
    socket: &mut Socket,
    may_read_ahead: bool,
) -> io::Result<SocketStatus> {
    let stream = get_tcp_stream(socket);
    let unread_bytes = rustix::io::ioctl_fionread(&*stream)? as usize;
    let statistics = TcpStatistics::read_from_socket(stream)?;
    let has_read_alert = match socket {
        Either::Left(_) => false,
        Either::Right(tls_stream) => (tls_stream.get_mut().1.process_new_packets())
            .is_ok_and(|state| state.peer_has_closed()),
    };
    Ok(SocketStatus {
        has_ended: has_read_alert || !statistics.is_established,
        unread_bytes,
        uses_tls: matches!(socket, Either::Right(_)),
        round_trip_time: statistics.round_trip_time,
        may_read_ahead,
    })
}

/// Moves the socket from its previous event loop's epoll instance to the current one's.
pub(super) fn register_with_current_loop(socket: &mut Socket) -> io::Result<()> {
    let stream = get_tcp_stream(socket);
    *stream = TcpStream::from_std(stream.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}
