//! The primary's side of a link, on real sockets.

use super::messages::{Decision, Round, WriteReply};
use super::{ConflictCheck, WriteHost, WriteScope, WriteServer};
use crate::link::open_link;
use crate::{
    EncodedRequest, EncodedResult, LinkError, LinkKind, NodeIdentity, RequestOutcome,
    WriteLinkRequest, accept_link,
};
use futures_util::FutureExt;
use std::future::{Ready, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use vecgraft_model::CommandError;
use vecgraft_transport::{Packed, PeerConnection, Transport};

const IDENTITY: NodeIdentity = NodeIdentity {
    cluster_id: 1,
    instance_id: 2,
};
const LONG_VALIDITY: Duration = Duration::from_secs(600);

#[derive(Default)]
struct PrimaryModel {
    server: WriteServer,
    submitted_count: AtomicUsize,
    /// The write queue is full while it is locked.
    capacity: tokio::sync::Mutex<()>,
    permit_requested: tokio::sync::Notify,
}

impl WriteHost for PrimaryModel {
    type Write = ();
    type PendingWrite = Ready<RequestOutcome>;
    type Permit = ();

    fn parse_write(&self, _: Result<EncodedRequest, CommandError>) -> ((), WriteScope) {
        ((), create_scope())
    }

    async fn acquire_permit(&self) {
        self.permit_requested.notify_one();
        drop(self.capacity.lock().await);
    }

    fn submit_write(&self, (): (), _: &WriteScope, _: Option<ConflictCheck>) -> Self::PendingWrite {
        if self.server.is_closing() {
            return ready(Err(CommandError::ReadOnly(String::new())));
        }
        self.submitted_count.fetch_add(1, Relaxed);
        ready(Ok(EncodedResult::default()))
    }

    fn finish_submissions(&self) {}

    fn is_latest_leadership(&self) -> bool {
        true
    }
}

fn create_scope() -> WriteScope {
    WriteScope::KeyHashes(vec![1])
}

async fn start_primary() -> (Arc<PrimaryModel>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let result = (
        Arc::<PrimaryModel>::default(),
        listener.local_addr().unwrap().to_string(),
    );
    let primary = result.0.clone();
    tokio::spawn(async move {
        loop {
            let socket = listener.accept().await.unwrap().0.into_std().unwrap();
            let (primary, transport) = (primary.clone(), Transport::new(None, None));
            tokio::spawn(async move {
                let peer = transport.read_preamble(socket).await?;
                let mut connection = transport.accept(peer).await?;
                let LinkKind::Writes(_, request) =
                    accept_link(&mut connection, Some(IDENTITY)).await?
                else {
                    return Err(LinkError::UnexpectedMessage);
                };
                primary
                    .server
                    .serve_writes(&*primary, request, connection)
                    .await
            });
        }
    });
    result
}

/// Opens a link on which the primary holds one write, whose reservation has expired.
async fn prepare_write(
    address: &str,
    identity: NodeIdentity,
    epoch: u64,
) -> Result<PeerConnection, LinkError> {
    let request = WriteLinkRequest {
        router_id: 7,
        epoch,
        leadership_nonce: 1,
        max_reply_bytes: 0,
    };
    let kind = LinkKind::Writes(identity, request);
    let mut link = open_link(&Transport::new(None, None), address, kind).await?;
    let round = Round {
        decisions: Vec::new(),
        validity: Duration::ZERO,
        new_writes: vec![EncodedRequest::default()],
    };
    run_round(&mut link, round).await?;
    Ok(link)
}

async fn confirm_write(link: &mut PeerConnection, validity: Duration) -> Result<usize, LinkError> {
    let round = Round {
        decisions: vec![Decision::Submit],
        validity,
        new_writes: Vec::new(),
    };
    run_round(link, round).await
}

async fn run_round(link: &mut PeerConnection, round: Round) -> Result<usize, LinkError> {
    link.send(&Packed(&round)).await?;
    loop {
        if let Packed(WriteReply::EndOfRound { decided_count }) = link.receive().await? {
            return Ok(decided_count);
        }
    }
}

#[tokio::test]
async fn ignore_a_confirmation_on_a_replaced_link_or_after_a_later_write_of_its_key() {
    let (primary, address) = start_primary().await;
    let mut old_link = prepare_write(&address, IDENTITY, 1).await.unwrap();
    let mut link = prepare_write(&address, IDENTITY, 2).await.unwrap();
    assert!(confirm_write(&mut old_link, LONG_VALIDITY).await.is_err());
    (primary.server.reservations)
        .wait_for_keys(&create_scope(), Instant::now())
        .await;
    assert_eq!(confirm_write(&mut link, LONG_VALIDITY).await.unwrap(), 0);
    assert_eq!(primary.submitted_count.load(Relaxed), 0);
    assert_eq!(confirm_write(&mut link, LONG_VALIDITY).await.unwrap(), 1);
    assert_eq!(primary.submitted_count.load(Relaxed), 1);
}

#[tokio::test]
async fn keep_a_confirmed_write_ahead_of_later_ones_while_the_write_queue_is_full() {
    let (primary, address) = start_primary().await;
    let mut link = prepare_write(&address, IDENTITY, 1).await.unwrap();
    let full_queue = primary.capacity.lock().await;
    let free_capacity = async {
        primary.permit_requested.notified().await;
        let (reservations, scope) = (&primary.server.reservations, create_scope());
        let mut later_write = Box::pin(reservations.wait_for_keys(&scope, Instant::now()));
        assert!((&mut later_write).now_or_never().is_none());
        drop(full_queue);
        later_write.await;
        assert_eq!(primary.submitted_count.load(Relaxed), 1);
    };
    let (decided_count, ()) = tokio::join!(confirm_write(&mut link, Duration::ZERO), free_capacity);
    assert_eq!(decided_count.unwrap(), 1);
}

#[tokio::test]
async fn refuse_a_held_write_before_closing_its_link_at_a_shutdown() {
    let (primary, address) = start_primary().await;
    let mut link = prepare_write(&address, IDENTITY, 1).await.unwrap();
    let mut closing = Box::pin(primary.server.close_links());
    assert!((&mut closing).now_or_never().is_none());
    assert_eq!(confirm_write(&mut link, LONG_VALIDITY).await.unwrap(), 1);
    let mut all_outcomes = Vec::new();
    while let Ok(Packed(WriteReply::Outcomes { outcomes, .. })) = link.receive().await {
        all_outcomes.extend(outcomes);
    }
    assert_eq!(all_outcomes, [Err(CommandError::ReadOnly(String::new()))]);
    drop(link);
    closing.await;
}

#[tokio::test]
async fn refuse_a_link_to_another_cluster_or_process() {
    let (_, address) = start_primary().await;
    for (cluster_id, instance_id) in [(9, 2), (1, 9)] {
        let result = prepare_write(
            &address,
            NodeIdentity {
                cluster_id,
                instance_id,
            },
            1,
        )
        .await;
        assert!(matches!(result, Err(LinkError::IdentityMismatch { .. })));
    }
}
