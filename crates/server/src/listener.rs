//! Accepts connections on the node's one port and tells clients from other nodes by the first byte.
//!
//! Invariant: clients at `--max-clients` do not keep other nodes out.

use crate::backend::Backend;
use crate::connection::{AUTHENTICATION_TIMEOUT, start_connection};
use crate::server::Server;
use anyhow::Context;
use socket2::{SockRef, TcpKeepalive};
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{self, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use vecgraft_transport::PEER_MARKER;

/// Connections awaiting `accept`: Linux's default maximum, for clients that reconnect at once.
const BACKLOG: u32 = 4096;
/// Connections beyond `--max-clients` that may be open at once, until they are classified.
const MAX_OVERFLOW_COUNT: usize = 128;
/// A node sends its first byte at once, so a silent connection is a client.
const OVERFLOW_TIMEOUT: Duration = Duration::from_millis(250);
/// Covers the first request of a refused client.
const DISCARDED_INPUT_BYTES: usize = 16 << 10;
/// Avoids a busy loop while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Idle time before TCP probes, which free the slot of a client whose host is gone.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
/// Replies that the kernel holds beyond the client's window. With a whole send buffer, the socket
/// would accept more only after megabytes, and a slow reader would pass for one that reads nothing.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The content type of a TLS handshake record (RFC 8446, section 5.1).
const TLS_HANDSHAKE_MARKER: u8 = 0x16;

pub fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        // On Linux, accepted sockets inherit these.
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

/// Accepts one connection, retrying after errors such as a lack of file descriptors.
pub async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    retry_accept(|context| listener.poll_accept(context)).await
}

async fn retry_accept<T>(
    mut poll_accept: impl FnMut(&mut task::Context) -> Poll<io::Result<T>>,
) -> T {
    loop {
        match poll_fn(&mut poll_accept).await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

pub async fn accept_connections<B: Backend>(server: Arc<Server<B>>, listener: TcpListener) {
    let client_permits = Arc::new(Semaphore::new(server.settings.max_client_count));
    let overflow_permits = Arc::new(Semaphore::new(MAX_OVERFLOW_COUNT));
    loop {
        let (socket, address, establishment_bound) =
            retry_accept(|context| server.accept_order.poll_accept(&listener, context)).await;
        let server = server.clone();
        match client_permits.clone().try_acquire_owned() {
            Ok(permit) => drop(tokio::spawn(route_connection(
                server,
                socket,
                address,
                establishment_bound,
                permit,
            ))),
            Err(_) => {
                let permit = overflow_permits.clone().acquire_owned().await;
                tokio::spawn(async move {
                    let result = route_overflow_connection(&server, socket).await;
                    drop(permit);
                    result
                });
            }
        }
    }
}

async fn route_connection<B: Backend>(
    server: Arc<Server<B>>,
    socket: TcpStream,
    address: SocketAddr,
    establishment_bound: Instant,
    permit: OwnedSemaphorePermit,
) -> io::Result<()> {
    let connect_time = Instant::now();
    let first_byte = match server.settings.access.requires_password() {
        true => timeout(AUTHENTICATION_TIMEOUT, peek_first_byte(&socket)).await??,
        false => peek_first_byte(&socket).await?,
    };
    match (
        first_byte == TLS_HANDSHAKE_MARKER,
        server.settings.access.tls.is_some(),
    ) {
        _ if first_byte == PEER_MARKER => B::accept_peer(&server, socket.into_std()?),
        (false, true) => refuse_connection(socket, "this node requires TLS").await?,
        (true, false) => refuse_connection(socket, "this node does not use TLS").await?,
        _ => {
            SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
            start_connection(
                server,
                socket.into_std()?,
                address,
                connect_time,
                establishment_bound,
                permit,
            );
        }
    }
    Ok(())
}

async fn route_overflow_connection<B: Backend>(
    server: &Arc<Server<B>>,
    socket: TcpStream,
) -> io::Result<()> {
    if let Ok(Ok(PEER_MARKER)) = timeout(OVERFLOW_TIMEOUT, peek_first_byte(&socket)).await {
        B::accept_peer(server, socket.into_std()?);
        return Ok(());
    }
    server.clients.rejected_count.fetch_add(1, Relaxed);
    // redis-py matches this exact text.
    refuse_connection(socket, "max number of clients reached").await
}

async fn peek_first_byte(socket: &TcpStream) -> io::Result<u8> {
    let mut byte = [0];
    match socket.peek(&mut byte).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(byte[0]),
    }
}

async fn refuse_connection(mut socket: TcpStream, reason: &str) -> io::Result<()> {
    socket
        .write_all(format!("-ERR {reason}\r\n").as_bytes())
        .await?;
    socket.shutdown().await?;
    // Closing with unread input sends a reset, which can discard the reply.
    timeout(
        OVERFLOW_TIMEOUT,
        socket.read_buf(&mut Vec::with_capacity(DISCARDED_INPUT_BYTES)),
    )
    .await??;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn give_accepted_sockets_the_options_of_the_listener() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await;
        let (stream, _) = accept_socket(&listener).await;
        let socket = SockRef::from(&stream);
        assert!(stream.nodelay().unwrap() && socket.keepalive().unwrap());
        assert_eq!(socket.tcp_keepalive_time().unwrap(), KEEPALIVE_TIME);
    }
}
