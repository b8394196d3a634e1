//! Carries requests over peer connections, several at a time.
//!
//! A request is answered by `Some(Response)`. While its bytes are still arriving, the receiver sends
//! `None` now and then, which restarts the caller's timeout: a slow link is not a failure.

use crate::context::Context;
use crate::handler::handle_request;
use crate::message::{RaftRequest, Request, Response};
use crate::network::{CallResult, Channel, Network, Presence};
use crate::raft_clock::scale_call_timeout;
use bytes::Bytes;
use futures_util::future::{BoxFuture, try_join};
use futures_util::{TryStreamExt, stream};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use vecgraft_model::NodeAddress;
use vecgraft_transport::{
    HasAttachments, IncomingPeer, PeerConnection, Service, Transport, TransportError,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_QUEUED_CALL_COUNT: usize = 64;
/// Well below the shortest timeout of a call.
const PROGRESS_REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// Connections run on the given runtime, whichever one opens them.
#[derive(Clone)]
pub struct TcpNetwork {
    transport: Arc<Transport>,
    runtime: Handle,
    advertised_addresses: Arc<Mutex<BTreeMap<NodeAddress, NodeAddress>>>,
}

impl TcpNetwork {
    pub fn new(transport: Arc<Transport>, runtime: Handle) -> Self {
        Self {
            transport,
            runtime,
            advertised_addresses: Arc::default(),
        }
    }
}

struct TcpChannel(mpsc::Sender<Call>);

struct Call {
    request: Request,
    timeout: Duration,
    reply: oneshot::Sender<CallResult>,
}

impl Network for TcpNetwork {
    fn open_channel(&self, address: &str) -> Arc<dyn Channel> {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_CALL_COUNT);
        self.runtime
            .spawn(run_channel(self.clone(), address.to_owned(), receiver));
        Arc::new(TcpChannel(sender))
    }

    fn is_connection_refused<'a>(&'a self, address: &'a str) -> BoxFuture<'a, bool> {
        Box::pin(async {
            let result = self.transport.connect(address, Service::Consensus).await;
            matches!(result, Err(TransportError::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
        })
    }

    fn probe_presence<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Presence> {
        use TransportError::{Closed, ClusterNameMismatch, HandshakeTimeout, InvalidPreamble, Io};
        Box::pin(async move {
            // A handshake's timeout does not say whether the host has accepted the connection.
            let socket = timeout(
                scale_call_timeout(CONNECT_TIMEOUT) + self.transport.get_delay(address),
                TcpStream::connect(address),
            );
            if !matches!(socket.await, Ok(Ok(_))) {
                return Presence::Absent;
            }
            match (self
                .transport
                .connect_to_any_node(address, Service::Consensus))
            .await
            {
                Ok(_) => Presence::Responsive,
                Err(HandshakeTimeout { .. }) => Presence::Silent,
                // A proxy closes the connection if no process is behind it. TLS reports invalid data.
                Err(Io(error)) if error.kind() != io::ErrorKind::InvalidData => Presence::Absent,
                // A cluster without a name can adopt one while this node is down.
                Err(
                    Closed
                    | InvalidPreamble { .. }
                    | ClusterNameMismatch {
                        actual: Some(_),
                        expected: Some(_),
                    },
                ) => Presence::Absent,
                Err(error) => Presence::Refusing(error.to_string()),
            }
        })
    }

    fn find_advertised_address(&self, address: &str) -> Option<NodeAddress> {
        self.advertised_addresses.lock().get(address).cloned()
    }
}

impl Channel for TcpChannel {
    fn call(&self, request: Request, timeout: Duration) -> BoxFuture<'static, CallResult> {
        let (reply, receiver) = oneshot::channel();
        // A full queue drops `reply`, which fails the call.
        drop(self.0.try_send(Call {
            request,
            timeout,
            reply,
        }));
        Box::pin(async {
            receiver
                .await
                .unwrap_or_else(|_| Err("the connection failed".to_owned()))
        })
    }
}

async fn run_channel(network: TcpNetwork, address: String, mut calls: mpsc::Receiver<Call>) {
    while let Some(first_call) = calls.recv().await {
        let connect_timeout = match first_call.request {
            // It may be the one that measures the round trip.
            Request::Ping => scale_call_timeout(CONNECT_TIMEOUT).max(2 * first_call.timeout),
            _ => scale_call_timeout(CONNECT_TIMEOUT),
        };
        // With TLS a handshake has five round trips.
        let connect_timeout = connect_timeout + 3 * network.transport.get_delay(&address);
        let connection = network.transport.connect(&address, Service::Consensus);
        let result = timeout(connect_timeout, connection).await;
        let advertised_addresses = &network.advertised_addresses;
        match &result {
            Ok(Err(TransportError::AddressMismatch { actual, .. })) => {
                (advertised_addresses.lock()).insert(address.clone(), actual.clone())
            }
            _ => advertised_addresses.lock().remove(&address),
        };
        match result {
            Ok(Ok(connection)) => {
                if let Err(error) = exchange_calls(connection, first_call, &mut calls).await {
                    tracing::debug!(address, %error, "consensus connection failed");
                }
            }
            Ok(Err(error)) => {
                let queued_calls = std::iter::from_fn(|| calls.try_recv().ok());
                for call in [first_call].into_iter().chain(queued_calls) {
                    drop(call.reply.send(Err(error.to_string())));
                }
            }
            Err(_) => drop(first_call),
        }
        while calls.try_recv().is_ok() {}
    }
}

async fn exchange_calls(
    connection: PeerConnection,
    first_call: Call,
    calls: &mut mpsc::Receiver<Call>,
) -> io::Result<()> {
    // The timeouts of the first calls do not know the distance yet.
    let round_trip = connection.get_round_trip();
    let (mut reader, mut writer) = connection.split();
    let (sent_calls, mut unanswered_calls) =
        mpsc::channel::<(Duration, oneshot::Sender<CallResult>)>(MAX_QUEUED_CALL_COUNT);
    let sending = async move {
        let mut next_call = Some(first_call);
        while let Some(call) = next_call {
            drop(sent_calls.send((call.timeout, call.reply)).await);
            (writer.send_with_attachments(call.request).await).map_err(io::Error::other)?;
            next_call = calls.recv().await;
        }
        io::Result::Ok(())
    };
    let receiving = async {
        let mut current_call = None;
        loop {
            let mut message = pin!(reader.receive::<Option<Response>>());
            let next_call = match current_call.take() {
                Some(call) => Some(call),
                // Reading meanwhile notices a restart of the peer before it can fail the next call.
                None => tokio::select! {
                    biased;
                    call = unanswered_calls.recv() => call,
                    message = &mut message => {
                        message.map_err(io::Error::other)?;
                        continue;
                    }
                },
            };
            let Some((duration, reply)) = next_call else {
                return Ok(());
            };
            match timeout(duration + round_trip, message)
                .await?
                .map_err(io::Error::other)?
            {
                Some(response) => drop(reply.send(Ok(response))),
                None => current_call = Some((duration, reply)),
            }
        }
    };
    try_join(sending, receiving).await.map(drop)
}

pub async fn serve_peer(
    context: Arc<Context>,
    transport: Arc<Transport>,
    peer: IncomingPeer,
) -> io::Result<()> {
    let connection = transport.accept(peer).await.map_err(io::Error::other)?;
    let (reader, mut writer) = connection.split();
    let progress = reader.watch_progress();
    let requests = stream::try_unfold(reader, |mut reader| async {
        let request = reader.receive_with_attachments().await;
        io::Result::Ok(Some((request.map_err(io::Error::other)?, reader)))
    });
    let responses = requests
        .map_ok(|request| async { io::Result::Ok(handle_request(&context, request).await) });
    let mut responses = pin!(responses.try_buffered(MAX_QUEUED_CALL_COUNT));
    loop {
        let read_count = progress.get_read_count();
        let response = match timeout(PROGRESS_REPORT_INTERVAL, responses.try_next()).await {
            Ok(response) => Some(response?.ok_or(io::ErrorKind::UnexpectedEof)?),
            Err(_) if progress.get_read_count() > read_count => None,
            Err(_) => continue,
        };
        writer.send(&response).await.map_err(io::Error::other)?;
    }
}

impl HasAttachments for Request {
    fn list_attachments(&mut self) -> impl Iterator<Item = &mut Bytes> + Send {
        let entries = match self {
            Self::Raft {
                request: RaftRequest::Append { entries, .. },
                ..
            } => &mut entries[..],
            _ => &mut [],
        };
        entries.iter_mut().map(|entry| &mut entry.record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    #[tokio::test]
    async fn connect_again_after_the_peer_has_closed_an_idle_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let transport = Arc::new(Transport::new(None, None));
        let channel = TcpNetwork::new(transport.clone(), Handle::current()).open_channel(&address);
        let answer_one_call = async || {
            let socket = listener.accept().await.unwrap().0.into_std().unwrap();
            let peer = transport.read_preamble(socket).await.unwrap();
            let (mut reader, mut writer) = transport.accept(peer).await.unwrap().split();
            let _: Request = reader.receive_with_attachments().await.unwrap();
            writer.send(&Some(Response::Pong)).await.unwrap();
            Ok(())
        };
        for _ in 0..2 {
            let call = channel.call(Request::Ping, Duration::from_secs(30));
            let exchange = try_join(call, answer_one_call());
            assert!(matches!(exchange.await, Ok((Response::Pong, ()))));
            // The runtime has one thread, and polls the socket before it ends this sleep.
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}
