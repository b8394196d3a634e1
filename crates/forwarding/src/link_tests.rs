//! A node closes a link whose peer pauses inside a frame for which memory is reserved.

use crate::link::{MIN_RESERVED_FRAME_BYTES, RESERVED_FRAME_TIMEOUT};
use crate::{
    ConflictCheck, EncodedRequest, LinkError, ReadBatch, ReadHost, ReplySender, RequestOutcome,
    WriteHost, WriteLinkRequest, WriteScope, WriteServer, serve_reads,
};
use std::future::Ready;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use vecgraft_model::CommandError;
use vecgraft_transport::{PeerConnection, Service, Transport, TransportError};

/// The host of a link on which no request arrives.
struct UnusedHost;

impl ReadHost for UnusedHost {
    type Charge = ();

    fn spawn_batch(&self, _: ReadBatch, _: ReplySender<()>) -> JoinHandle<()> {
        unreachable!()
    }
}

impl WriteHost for UnusedHost {
    type Write = ();
    type PendingWrite = Ready<RequestOutcome>;
    type Permit = ();

    fn parse_write(&self, _: Result<EncodedRequest, CommandError>) -> ((), WriteScope) {
        unreachable!()
    }

    async fn acquire_permit(&self) {}

    fn submit_write(&self, (): (), _: &WriteScope, _: Option<ConflictCheck>) -> Self::PendingWrite {
        unreachable!()
    }

    fn finish_submissions(&self) {}

    fn is_latest_leadership(&self) -> bool {
        true
    }
}

/// Sends only the header of a frame of `frame_bytes`. Returns the error with which `serve_link` ends
/// on a paused clock, or `None` if it keeps the link open.
async fn serve_incomplete_frame(
    frame_bytes: usize,
    serve_link: impl AsyncFnOnce(PeerConnection) -> LinkError,
) -> Option<LinkError> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let transport = Transport::new(None, None);
    let accept = async {
        let socket = listener.accept().await.unwrap().0.into_std().unwrap();
        (transport.accept(transport.read_preamble(socket).await?)).await
    };
    let connect = transport.connect_to_any_node(&address, Service::Forwarding);
    let (mut peer, mut connection) = tokio::try_join!(connect, accept).unwrap();
    // The length, and a checksum of zero.
    peer.write_u64_le(frame_bytes as u64).await.unwrap();
    // A paused clock advances while bytes are in transit.
    assert_eq!(connection.wait_for_header().await.unwrap(), frame_bytes);
    tokio::time::pause();
    let result = tokio::time::timeout(2 * RESERVED_FRAME_TIMEOUT, serve_link(connection)).await;
    tokio::time::resume();
    result.ok()
}

async fn assert_timeout_only_in_reserved_frame(
    serve_link: impl AsyncFn(PeerConnection) -> LinkError,
) {
    let error = serve_incomplete_frame(MIN_RESERVED_FRAME_BYTES, &serve_link).await;
    assert!(
        matches!(error, Some(LinkError::Transport(TransportError::Idle { timeout_ms }))
            if timeout_ms == RESERVED_FRAME_TIMEOUT.as_millis()),
        "{error:?}"
    );
    let error = serve_incomplete_frame(MIN_RESERVED_FRAME_BYTES - 1, &serve_link).await;
    assert!(error.is_none(), "{error:?}");
}

#[tokio::test]
async fn close_a_read_link_that_is_idle_inside_a_reserved_frame() {
    assert_timeout_only_in_reserved_frame(async |connection| {
        let result = serve_reads(&UnusedHost, connection).await;
        result.unwrap_err().into()
    })
    .await;
}

#[tokio::test]
async fn close_a_write_link_that_is_idle_inside_a_reserved_frame() {
    let request = WriteLinkRequest {
        router_id: 1,
        epoch: 1,
        leadership_nonce: 1,
        max_reply_bytes: 0,
    };
    assert_timeout_only_in_reserved_frame(async |connection| {
        let server = WriteServer::default();
        let result = server.serve_writes(&UnusedHost, request, connection).await;
        result.unwrap_err()
    })
    .await;
}
