//! A client's socket, with or without TLS.

use std::io;
use std::os::fd::AsFd;
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use vecgraft_transport::TlsConfig;

pub type Socket = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Performs the server's side of the TLS handshake, if `tls` is set.
pub async fn secure_socket(stream: TcpStream, tls: Option<&TlsConfig>) -> io::Result<Socket> {
    Ok(match tls {
        Some(tls) => Either::Right(Box::new(tls.acceptor.accept(stream).await?)),
        None => Either::Left(stream),
    })
}

pub(super) fn get_tcp_stream(socket: &mut Socket) -> &mut TcpStream {
    match socket {
        Either::Left(stream) => stream,
        Either::Right(tls_stream) => tls_stream.get_mut().0,
    }
}

/// Returns whether the alert that ends a TLS stream has been read, even if requests precede it.
pub(super) fn has_tls_ended(socket: &mut Socket) -> bool {
    let Either::Right(tls_stream) = socket else {
        return false;
    };
    (tls_stream.get_mut().1.process_new_packets()).is_ok_and(|state| state.peer_has_closed())
}

/// Moves the socket from its previous event loop's epoll instance to the current one's.
pub(super) fn register_with_current_loop(socket: &mut Socket) -> io::Result<()> {
    let stream = get_tcp_stream(socket);
    *stream = TcpStream::from_std(stream.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}
