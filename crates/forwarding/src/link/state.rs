//! A link's unanswered calls, and what its replies reveal of the other node's speed. It has no I/O.

use crate::messages::{
    Answer, LoopReport, Refusal, Reply, ReplyBatch, Request, RequestBatch, RequestId,
};
use crate::{Profile, Purpose};
use hashbrown::HashMap;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use vecgraft_transport::ReadProgress;

/// A link that owes a reply and sends nothing for this long, plus two round trips, is *stalled*.
/// It is three heartbeats, and two stalled nodes in a row cost a read under 100 ms.
const STALL_TIMEOUT: Duration = Duration::from_millis(30);
/// An older report is renewed by a ping.
const REPORT_LIFETIME: Duration = Duration::from_millis(100);
/// The same for a link that is avoided for its round trip, whose recovery the pings pace.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// The excess round trip from which a link is probed.
const MIN_PROBED_DELAY: Duration = Duration::from_micros(500);
/// `round_trip` moves toward a higher sample by 1/2 of the difference, and toward a lower one by
/// 1/4. So a node that stalls now and then is avoided between its stalls too.
const RISE_DIVISOR: u32 = 2;
const DECAY_DIVISOR: u32 = 4;
/// The round trip that a refusal counts as, unless the report explains it.
const REFUSAL_ROUND_TRIP: Duration = Duration::from_millis(20);
/// What a holder needs for one vector of 768 dimensions in memory.
const TIME_PER_VECTOR: Duration = Duration::from_micros(1);

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error(transparent)]
    Refused(Refusal),
    #[error("the connection failed")]
    NotSent,
    #[error("the connection failed before the reply")]
    OutcomeUnknown,
}

pub(super) type CallResult = Result<Answer, CallError>;

struct PendingCall {
    /// `None` for a ping.
    result_sender: Option<oneshot::Sender<CallResult>>,
    start_time: Instant,
    /// The expected time for which it occupies the other loop.
    work: Duration,
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Phase {
    Dialing,
    Open,
    /// Takes no more calls, and closes after its last reply.
    Retired,
    Closed,
}

pub(crate) struct LinkState {
    pub phase: Phase,
    /// Until the link is open, the profile is from the list of nodes.
    pub report: LoopReport,
    pub last_call_time: Instant,
    report_time: Instant,
    /// Smoothed, without execution times. It includes the other node's stalls and its lag.
    round_trip: Duration,
    min_round_trip: Duration,
    /// Since when the link has owed a reply or its handshake, and received nothing.
    silence_start: Option<Instant>,
    /// The connection's count of reads, and its value when `silence_start` was last renewed.
    pub(super) progress: (ReadProgress, u64),
    pending_calls: HashMap<RequestId, PendingCall>,
    pending_work: Duration,
    /// That of the calls since `report`.
    unreported_work: Duration,
    pub(super) unsent_requests: RequestBatch,
    next_id: RequestId,
}

/// What a request would meet on a link.
#[derive(Clone, Copy)]
pub(crate) struct Estimate {
    /// The time until the answer, if the request were a typical one.
    pub delay: Duration,
    /// The part of `delay` that an idle, healthy node would not have.
    pub excess_delay: Duration,
    /// The part of `excess_delay` that is spent behind other requests.
    pub queue_delay: Duration,
    pub penalty: Duration,
    /// The node is a read replica with cores to spare.
    pub has_spare_capacity: bool,
}

impl Estimate {
    pub fn get_cost(self) -> Duration {
        self.delay + self.penalty
    }
}

impl LinkState {
    pub(super) fn new(profile: Profile) -> Self {
        let now = Instant::now();
        Self {
            phase: Phase::Dialing,
            report: LoopReport {
                profile,
                ..LoopReport::default()
            },
            last_call_time: now,
            report_time: now,
            round_trip: Duration::ZERO,
            min_round_trip: Duration::ZERO,
            silence_start: Some(now),
            progress: Default::default(),
            pending_calls: HashMap::new(),
            pending_work: Duration::ZERO,
            unreported_work: Duration::ZERO,
            unsent_requests: Vec::new(),
            next_id: 0,
        }
    }

    /// Returns `None` unless the link is open, not stalled, and its node can serve `purpose`.
    pub fn estimate_request(&self, purpose: Purpose, now: Instant) -> Option<Estimate> {
        let penalty = self.report.profile.get_penalty(purpose)?;
        if self.phase != Phase::Open || self.is_stalled(now) {
            return None;
        }
        let load = self.report.load;
        // Distances do not wait behind searches.
        let (reported_delay, run_time) = match purpose {
            Purpose::Vectors => (Duration::ZERO, Duration::ZERO),
            Purpose::Reads | Purpose::Primary => (load.queue_delay, load.turn_time),
        };
        let queue_delay = (reported_delay + self.unreported_work).max(self.pending_work);
        let delay = (self.round_trip + queue_delay).max(self.get_silence(now));
        Some(Estimate {
            queue_delay,
            delay: delay + run_time,
            excess_delay: delay.saturating_sub(self.min_round_trip),
            penalty,
            has_spare_capacity: self.report.profile.has_spare_capacity(),
        })
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.get_time_until_stall(now).is_zero()
    }

    pub fn get_time_until_stall(&self, now: Instant) -> Duration {
        (STALL_TIMEOUT + 2 * self.min_round_trip).saturating_sub(self.get_silence(now))
    }

    pub fn has_recent_report(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.report_time) < REPORT_LIFETIME + self.min_round_trip
    }

    pub fn expire_report(&mut self) {
        let expired_time = (self.report_time).checked_sub(REPORT_LIFETIME + self.min_round_trip);
        self.report_time = expired_time.unwrap_or(self.report_time);
    }

    pub fn is_idle(&self) -> bool {
        self.pending_calls.is_empty()
    }

    pub fn count_pending_calls(&self) -> u32 {
        self.pending_calls.len() as u32
    }

    /// Returns whether one more request would share a message with others.
    pub fn has_unsent_requests(&self) -> bool {
        (self.unsent_requests.last()).is_some_and(|(_, request)| !matches!(request, Request::Ping))
    }

    pub(super) fn get_silence(&self, now: Instant) -> Duration {
        (self.silence_start).map_or(Duration::ZERO, |time| now.saturating_duration_since(time))
    }

    pub(super) fn needs_ping(&self, now: Instant) -> bool {
        let lifetime = match self.round_trip > 2 * self.min_round_trip + MIN_PROBED_DELAY {
            true => PROBE_INTERVAL,
            false => REPORT_LIFETIME,
        };
        self.phase == Phase::Open
            && self.is_idle()
            && now.saturating_duration_since(self.report_time) >= lifetime
    }

    pub(super) fn push_request(
        &mut self,
        request: Request,
        result_sender: Option<oneshot::Sender<CallResult>>,
        start_time: Instant,
    ) -> RequestId {
        let work = match &request {
            Request::Vectors(request) => TIME_PER_VECTOR * request.versions.len() as u32,
            Request::Commands(commands) if commands.has_search => self.report.load.turn_time,
            _ => Duration::ZERO,
        };
        let id = self.next_id;
        self.next_id += 1;
        self.pending_work += work;
        self.unreported_work += work;
        self.silence_start.get_or_insert(start_time);
        let call = PendingCall {
            result_sender,
            start_time,
            work,
        };
        self.pending_calls.insert(id, call);
        self.unsent_requests.push((id, request));
        id
    }

    /// Swaps the unsent requests with the empty `batch`. The time for which those for vectors
    /// were held back is no part of their round trip.
    pub(super) fn take_requests(&mut self, batch: &mut RequestBatch) {
        std::mem::swap(batch, &mut self.unsent_requests);
        let now = Instant::now();
        for (id, _) in batch
            .iter()
            .filter(|(_, request)| matches!(request, Request::Vectors(_)))
        {
            self.pending_calls
                .entry(*id)
                .and_modify(|call| call.start_time = now);
        }
    }

    /// Returns false if the request has its reply.
    pub(super) fn cancel_request(&mut self, id: RequestId) -> bool {
        let is_pending = self.pending_calls.contains_key(&id);
        self.unsent_requests
            .extend(is_pending.then_some((id, Request::Cancel)));
        is_pending
    }

    pub(super) fn open_link(&mut self, report: LoopReport, round_trip: Duration) {
        if self.phase == Phase::Dialing {
            self.phase = Phase::Open;
        }
        (self.report, self.report_time) = (report, Instant::now());
        self.silence_start = None;
        (self.round_trip, self.min_round_trip) = (round_trip, round_trip);
    }

    /// Fails every call.
    pub(super) fn close_link(&mut self) {
        self.phase = Phase::Closed;
        // Dropping a sender reports `NotSent`.
        for (id, request) in self.unsent_requests.drain(..) {
            if !matches!(request, Request::Cancel) {
                self.pending_calls.remove(&id);
            }
        }
        for sender in (self.pending_calls.drain()).filter_map(|(_, call)| call.result_sender) {
            let _ = sender.send(Err(CallError::OutcomeUnknown));
        }
    }

    /// Ends the silence if a part of a large message has arrived.
    pub(super) fn record_progress(&mut self) {
        let read_count = self.progress.0.get_read_count();
        if std::mem::replace(&mut self.progress.1, read_count) != read_count {
            self.silence_start = self.silence_start.map(|_| Instant::now());
        }
    }

    /// Returns whether the link is now idle.
    pub(super) fn record_batch(&mut self, ReplyBatch { report, replies }: ReplyBatch) -> bool {
        let now = Instant::now();
        (self.report, self.report_time) = (report, now);
        self.unreported_work = Duration::ZERO;
        self.progress.1 = self.progress.0.get_read_count();
        for (id, reply) in replies {
            self.record_reply(id, reply, now);
        }
        self.silence_start = (!self.is_idle()).then_some(now);
        self.is_idle()
    }

    fn record_reply(&mut self, id: RequestId, reply: Reply, now: Instant) {
        let Some(call) = self.pending_calls.remove(&id) else {
            return;
        };
        self.pending_work -= call.work;
        let elapsed = now.saturating_duration_since(call.start_time);
        let sample = match &reply.result {
            Ok(_) | Err(Refusal::Busy) => elapsed.saturating_sub(reply.execution_time),
            Err(Refusal::Cancelled) => self.round_trip,
            Err(_) => REFUSAL_ROUND_TRIP + self.min_round_trip,
        };
        self.min_round_trip = self.min_round_trip.min(sample);
        self.round_trip = match sample > self.round_trip {
            true => self.round_trip + (sample - self.round_trip) / RISE_DIVISOR,
            false => self.round_trip - (self.round_trip - sample) / DECAY_DIVISOR,
        };
        if let Some(sender) = call.result_sender {
            let _ = sender.send(reply.result.map_err(CallError::Refused));
        }
    }
}
