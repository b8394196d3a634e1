//! The primary's side of the links for writes.

use super::messages::{Round, RoundPrefix, WriteReply};
use super::prepared::{ConflictCheck, PreparedWrites};
use super::reservations::KeyReservations;
use super::scope::WriteScope;
use crate::link::{CLOSE_TIMEOUT, IDLE_TIMEOUT, receive_reserved_frame, reserve_frame};
use crate::{EncodedRequest, LinkError, RequestOutcome, WriteLinkRequest};
use futures_util::FutureExt;
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use vecgraft_memory::MemoryReservation;
use vecgraft_model::CommandError;
use vecgraft_transport::{Packed, PeerConnection, PeerReader, PeerWriter, TransportError};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// How long a link that has sent all waits for its router to close. A reset could discard the last outcomes.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// A frame takes further outcomes up to this size.
const MAX_FRAME_BYTES: usize = 1 << 20;

/// The node, as one link sees it.
pub trait WriteHost {
    type Write;
    /// Keeps its reply charged to the node's budget until it is dropped.
    type PendingWrite: Future<Output = RequestOutcome> + Unpin;
    /// Delays a planned handover until it is dropped.
    type Permit;

    /// The error of a `request` that was not received becomes the outcome of its write.
    fn parse_write(
        &self,
        request: Result<EncodedRequest, CommandError>,
    ) -> (Self::Write, WriteScope);
    /// Waits for capacity in the write queue, and for the end of a handover.
    fn acquire_permit(&self) -> impl Future<Output = Self::Permit> + Send;
    /// Must refuse `write` once [`WriteServer::is_closing`].
    fn submit_write(
        &self,
        write: Self::Write,
        scope: &WriteScope,
        check: Option<ConflictCheck>,
    ) -> Self::PendingWrite;
    /// Is called between the submissions of a round and their replies.
    fn finish_submissions(&self);
    /// Returns whether no leadership has begun in the node's history after that of the link.
    fn is_latest_leadership(&self) -> bool;
}

#[derive(Default)]
pub struct WriteServer {
    /// The epoch of the latest link of each router that has an open one.
    latest_epochs: Mutex<HashMap<u64, Weak<Mutex<u64>>>>,
    /// The node's own clients must wait for them too.
    pub reservations: Arc<KeyReservations>,
    closing: CancellationToken,
    open_links: TaskTracker,
}

/// The writes that one round has submitted.
struct SubmittedRound<Host: WriteHost> {
    decided_count: usize,
    writes: VecDeque<Host::PendingWrite>,
    _permit: Option<Host::Permit>,
}

impl<Host: WriteHost> SubmittedRound<Host> {
    fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }
}

impl WriteServer {
    pub async fn serve_writes<Host: WriteHost>(
        &self,
        host: &Host,
        request: WriteLinkRequest,
        connection: PeerConnection,
    ) -> Result<Infallible, LinkError> {
        let _link_token = self.open_links.token();
        if self.is_closing() {
            return Err(LinkError::ShuttingDown);
        }
        let (mut reader, mut writer) = connection.split();
        let (round_sender, round_receiver) = mpsc::channel(1);
        tokio::try_join!(
            self.receive_rounds(host, request, &mut reader, round_sender),
            send_replies(host, &mut writer, round_receiver),
        )?;
        let linger = async {
            writer.shutdown().await?;
            tokio::io::copy(&mut reader, &mut tokio::io::sink()).await
        };
        if let Ok(result) = timeout(LINGER_TIMEOUT, linger).await {
            result.map_err(TransportError::from)?;
        }
        Err(LinkError::ShuttingDown)
    }

    pub fn is_closing(&self) -> bool {
        self.closing.is_cancelled()
    }

    /// Refuses further writes, and waits until each router has the outcome of all that it has confirmed.
    ///
    /// The primary closes a link on which it holds no write. The router closes any other after a refusal.
    pub async fn close_links(&self) {
        self.closing.cancel();
        self.open_links.close();
        if timeout(IDLE_TIMEOUT, self.open_links.wait()).await.is_err() {
            let link_count = self.open_links.len();
            tracing::warn!(link_count, "routers may lack the outcomes of their writes");
        }
    }

    /// Returns once the link may close.
    async fn receive_rounds<Host: WriteHost>(
        &self,
        host: &Host,
        request: WriteLinkRequest,
        reader: &mut PeerReader,
        round_sender: mpsc::Sender<SubmittedRound<Host>>,
    ) -> Result<(), LinkError> {
        let latest_epoch = self.register_link(request);
        let mut prepared = PreparedWrites::new(self.reservations.clone(), Instant::now());
        loop {
            let (progress, receive) = (reader.watch_progress(), receive_round(reader));
            let (round, memory) = match prepared.is_empty() {
                true => match self.closing.run_until_cancelled(receive).await {
                    Some(round) => round?,
                    None => return Ok(()),
                },
                false => progress.run_unless_idle(CLOSE_TIMEOUT, receive).await?,
            };
            reader.shrink_buffers();
            let mut submitted = SubmittedRound::<Host> {
                decided_count: 0,
                writes: VecDeque::new(),
                _permit: None,
            };
            if prepared.accept_decisions(&round, Instant::now())? {
                // With a permit, this wait would delay a handover that the other link waits for.
                let reservation = prepared.get_reservation();
                let check = |now| reservation.check_earlier_reservations(now);
                self.reservations.wait_until_unblocked(check).await;
                submitted._permit = Some(host.acquire_permit().await);
                match latest_epoch.lock() {
                    epoch if *epoch != request.epoch => return Err(LinkError::Superseded),
                    _epoch_guard => {
                        prepared.follow_decisions(&round.decisions, |write, scope, check| {
                            (submitted.writes).push_back(host.submit_write(write, scope, check))
                        })
                    }
                }
                submitted.decided_count = round.decisions.len();
                host.finish_submissions();
            }
            let new_writes = (round.new_writes.into_iter()).map(|write| match &memory {
                Ok(_) => host.parse_write(Ok(write)),
                Err(error) => host.parse_write(Err(error.clone())),
            });
            prepared.end_round(new_writes, round.validity, Instant::now);
            assert!(
                round_sender.send(submitted).await.is_ok(),
                "the receiver outlives this future"
            );
        }
    }

    fn register_link(&self, request: WriteLinkRequest) -> Arc<Mutex<u64>> {
        let mut latest_epochs = self.latest_epochs.lock();
        latest_epochs.retain(|_, epoch| epoch.strong_count() > 0);
        let entry = latest_epochs.entry(request.router_id).or_default();
        let latest_epoch = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&latest_epoch);
        let mut epoch = latest_epoch.lock();
        *epoch = request.epoch.max(*epoch);
        drop(epoch);
        latest_epoch
    }
}

/// Without the memory for a round, its new writes are empty.
async fn receive_round(
    reader: &mut PeerReader,
) -> Result<(Round, Result<MemoryReservation, CommandError>), TransportError> {
    let byte_count = reader.wait_for_header().await?;
    if let Some(reservation) = reserve_frame(byte_count) {
        return Ok((
            receive_reserved_frame(reader, &reservation).await?,
            Ok(reservation),
        ));
    }
    // A write of this size is alone in its round.
    let Packed::<RoundPrefix>((decisions, validity, write_count)) =
        reader.receive_prefix(MAX_FRAME_BYTES).await?;
    let round = Round {
        decisions,
        validity,
        new_writes: vec![EncodedRequest::default(); write_count.min(MAX_FRAME_BYTES)],
    };
    let error = CommandError::OutOfMemory(format!(
        "a routed request of {byte_count} bytes exceeds the free memory of the primary; it was not applied"
    ));
    Ok((round, Err(error)))
}

/// Returns once `round_receiver` has closed and every write has its outcome.
async fn send_replies<Host: WriteHost>(
    host: &Host,
    writer: &mut PeerWriter,
    mut round_receiver: mpsc::Receiver<SubmittedRound<Host>>,
) -> Result<(), LinkError> {
    let (mut rounds, mut finished_writes) = (VecDeque::new(), Vec::new());
    let mut heartbeats = interval(HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let create_reply = |outcomes| WriteReply::Outcomes {
        outcomes,
        is_link_leadership: host.is_latest_leadership(),
    };
    let mut has_further_rounds = true;
    while has_further_rounds || rounds.iter().any(SubmittedRound::has_writes) {
        let reply = tokio::select! {
            round = round_receiver.recv(), if has_further_rounds => {
                let Some(round) = round else {
                    has_further_rounds = false;
                    continue;
                };
                let decided_count = round.decided_count;
                rounds.push_back(round);
                WriteReply::EndOfRound { decided_count }
            }
            outcomes = poll_fn(|context| poll_outcomes(&mut rounds, &mut finished_writes, context)) => {
                create_reply(outcomes)
            }
            _ = heartbeats.tick() => create_reply(Vec::new()),
        };
        writer
            .send_unless_idle(&Packed(&reply), CLOSE_TIMEOUT)
            .await?;
        writer.shrink_buffers();
        finished_writes.clear();
    }
    Ok(())
}

/// Moves the oldest writes that have finished to `finished_writes`, and returns their outcomes.
fn poll_outcomes<Host: WriteHost>(
    rounds: &mut VecDeque<SubmittedRound<Host>>,
    finished_writes: &mut Vec<Host::PendingWrite>,
    context: &mut Context,
) -> Poll<Vec<RequestOutcome>> {
    let (mut outcomes, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_FRAME_BYTES
        && let Some(round) = rounds.front_mut()
    {
        match round
            .writes
            .front_mut()
            .map(|write| write.poll_unpin(context))
        {
            None => drop(rounds.pop_front()),
            Some(Poll::Pending) => break,
            Some(Poll::Ready(outcome)) => {
                byte_count += outcome.as_ref().map_or(0, |result| result.count_bytes());
                outcomes.push(outcome);
                finished_writes.extend(round.writes.pop_front());
            }
        }
    }
    match outcomes.is_empty() {
        true => Poll::Pending,
        false => Poll::Ready(outcomes),
    }
}
