//! The primary's side of the links for writes.

use super::messages::{Round, WriteReply};
use super::prepared::{PreparedWrites, SubmitCondition};
use crate::link::CLOSE_TIMEOUT;
use crate::{EncodedRequest, LinkError, RequestOutcome, WriteLinkRequest};
use futures_util::FutureExt;
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval};
use vecgraft_transport::{Packed, PeerConnection, PeerWriter};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A frame takes further outcomes up to this size.
const MAX_FRAME_BYTES: usize = 1 << 20;

/// The node, as one link sees it.
pub trait WriteHost {
    type Write;
    /// Keeps its reply charged to the node's budget until it is dropped.
    type PendingWrite: Future<Output = RequestOutcome> + Unpin;
    /// Delays a planned handover until it is dropped.
    type Permit;

    fn parse_write(&self, request: EncodedRequest) -> Self::Write;
    /// Waits for capacity in the write queue, and for the end of a handover.
    fn acquire_permit(&self) -> impl Future<Output = Self::Permit> + Send;
    /// Returns `write` if `condition` selects `AskAgain`.
    fn submit_write(
        &self,
        write: Self::Write,
        condition: SubmitCondition,
    ) -> Result<Self::PendingWrite, Self::Write>;
    /// Is called between the submissions of a round and their replies.
    fn finish_submissions(&self);
    /// Returns whether no leadership has begun in the node's history after that of the link.
    fn is_latest_leadership(&self) -> bool;
}

#[derive(Default)]
pub struct WriteServer {
    /// The epoch of the latest link of each router that has an open one.
    latest_epochs: Mutex<HashMap<u64, Weak<Mutex<u64>>>>,
}

/// The writes that one round has submitted.
struct SubmittedRound<Host: WriteHost> {
    decided_count: usize,
    writes: VecDeque<Host::PendingWrite>,
    _permit: Option<Host::Permit>,
}

impl WriteServer {
    pub async fn serve_writes<Host: WriteHost>(
        &self,
        host: &Host,
        request: WriteLinkRequest,
        connection: PeerConnection,
    ) -> Result<Infallible, LinkError> {
        let latest_epoch = self.register_link(request);
        let (mut reader, writer) = connection.split();
        let (round_sender, round_receiver) = mpsc::channel(1);
        let receive_rounds = async {
            let mut prepared = PreparedWrites::new(Instant::now());
            loop {
                let Packed::<Round>(round) = match prepared.count_writes() {
                    0 => reader.receive().await?,
                    _ => reader.receive_unless_idle(CLOSE_TIMEOUT).await?,
                };
                reader.shrink_buffers();
                if round.decisions.len() != prepared.count_writes() {
                    return Err(LinkError::UnexpectedMessage);
                }
                let _permit = match round.decisions.is_empty() {
                    true => None,
                    false => Some(host.acquire_permit().await),
                };
                let mut writes = VecDeque::new();
                let submit = |write, condition| {
                    (host.submit_write(write, condition)).map(|write| writes.push_back(write))
                };
                let decided_count = match latest_epoch.lock() {
                    epoch if *epoch != request.epoch => return Err(LinkError::Superseded),
                    _epoch_guard => prepared.follow_decisions(
                        &round.decisions,
                        round.validity,
                        Instant::now,
                        submit,
                    ),
                };
                if !writes.is_empty() {
                    host.finish_submissions();
                }
                let new_writes = round.new_writes.into_iter();
                prepared.end_round(
                    new_writes.map(|write| host.parse_write(write)),
                    Instant::now,
                );
                let round = SubmittedRound::<Host> {
                    decided_count,
                    writes,
                    _permit,
                };
                assert!(
                    round_sender.send(round).await.is_ok(),
                    "the receiver outlives this future"
                );
            }
        };
        tokio::select! {
            result = receive_rounds => result,
            result = send_replies(host, writer, round_receiver) => result,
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

async fn send_replies<Host: WriteHost>(
    host: &Host,
    mut writer: PeerWriter,
    mut round_receiver: mpsc::Receiver<SubmittedRound<Host>>,
) -> Result<Infallible, LinkError> {
    let (mut rounds, mut finished_writes) = (VecDeque::new(), Vec::new());
    let mut heartbeats = interval(HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let create_reply = |outcomes| WriteReply::Outcomes {
        outcomes,
        is_link_leadership: host.is_latest_leadership(),
    };
    loop {
        let reply = tokio::select! {
            Some(round) = round_receiver.recv() => {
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
