//! The writes of a router, from their submission to their outcomes. No I/O.
//!
//! From oldest to newest they are in `refused`, `submitted`, `confirmed`, `prepared` and `unsent`.

use super::messages::{Decision, Round, WriteReply};
use crate::{AbandonedPositions, EncodedRequest, LinkError, RequestOutcome};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_model::{CommandError, Position};

/// The longest wait for a primary that accepts writes, from a write's arrival or the last applied write.
const PRIMARY_TIMEOUT: Duration = Duration::from_secs(4);
/// A write that has waited for a primary gets some reply within this time. After 5 s redis-py would
/// send it again.
const REPLY_TIMEOUT: Duration = Duration::from_millis(4500);
/// How long other writers wait for decisions, beyond two round trips. It doubles after each round without progress.
const MIN_VALIDITY: Duration = Duration::from_millis(10);
const MAX_VALIDITY_FACTOR: u32 = 128;
/// A round takes further writes up to this size. A larger round would delay its own decisions.
const MAX_ROUND_BYTES: usize = 1 << 20;
/// Connections wait while the unsent writes have this size.
const MAX_UNSENT_BYTES: usize = 8 << 20;

pub trait WriteClient {
    /// If the client has closed at least its sending side by `now`, returns a time before that.
    fn find_end_of_input(&self, now: Instant) -> Option<Instant>;
    /// Precedes the outcome of an applied write, whose `position` is of the history of `abandoned`.
    fn record_write(&self, position: Position, abandoned: &AbandonedPositions);
    fn send_outcome(self, outcome: RequestOutcome);
}

pub struct RelayedWrite<Client> {
    pub request: EncodedRequest,
    /// When its connection began to execute it, which in a pipeline can be long after it was read.
    pub arrival_time: Instant,
    /// The client cannot have given up before this time.
    pub conflict_start: Instant,
    /// `None` once it has an outcome.
    pub client: Option<Client>,
}

impl<Client: WriteClient> RelayedWrite<Client> {
    fn send_outcome(&mut self, outcome: RequestOutcome) {
        if let Some(client) = self.client.take() {
            client.send_outcome(outcome);
        }
    }
}

pub(super) struct WriteQueue<Client> {
    /// Not applied. They are sent again on the next link, unless a later write may have been applied.
    refused: VecDeque<RelayedWrite<Client>>,
    submitted: VecDeque<RelayedWrite<Client>>,
    /// The decisions of the round in flight.
    confirmed: VecDeque<(RelayedWrite<Client>, Decision)>,
    prepared: VecDeque<RelayedWrite<Client>>,
    unsent: VecDeque<RelayedWrite<Client>>,
    unsent_bytes: usize,
    has_round_in_flight: bool,
    validity_factor: u32,
    /// The last time at which no primary accepted writes.
    outage_time: Option<Instant>,
    /// A write has been applied since the last call of `expire_writes`.
    has_progress: bool,
    /// About when a write was last applied. Those behind it waited for their turn, and not for a primary.
    progress_time: Option<Instant>,
    /// The primary's reason, if it has caused the current outage.
    refusal: Option<CommandError>,
}

impl<Client: WriteClient> WriteQueue<Client> {
    pub fn new() -> Self {
        Self {
            refused: VecDeque::new(),
            submitted: VecDeque::new(),
            confirmed: VecDeque::new(),
            prepared: VecDeque::new(),
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            has_round_in_flight: false,
            validity_factor: 1,
            outage_time: None,
            has_progress: false,
            progress_time: None,
            refusal: None,
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.unsent_bytes < MAX_UNSENT_BYTES
    }

    pub fn push_write(&mut self, write: RelayedWrite<Client>) {
        self.unsent_bytes += write.request.count_bytes();
        self.unsent.push_back(write);
    }

    /// Returns whether closing the link would leave no outcome unknown.
    pub fn is_settled(&self) -> bool {
        self.submitted.is_empty() && self.confirmed.is_empty()
    }

    /// Returns the size of the largest write on the link.
    pub fn find_max_sent_bytes(&self) -> usize {
        let confirmed = self.confirmed.iter().map(|(write, _)| write);
        let writes = self.submitted.iter().chain(confirmed).chain(&self.prepared);
        writes.fold(0, |max, write| max.max(write.request.count_bytes()))
    }

    pub fn has_refused_writes(&self) -> bool {
        !self.refused.is_empty()
    }

    pub fn start_round(&mut self, round_trip: Duration, now: Instant) -> Option<Round> {
        let has_writes = !self.prepared.is_empty() || !self.unsent.is_empty();
        if self.has_round_in_flight || self.has_refused_writes() || !has_writes {
            return None;
        }
        self.has_round_in_flight = true;
        while let Some(mut write) = self.prepared.pop_front() {
            let input_end = (write.client.as_ref()).map(|client| client.find_end_of_input(now));
            let decision = match input_end {
                Some(None) => Decision::Submit,
                // A primary knows no conflict from before its leadership, which begins with an outage.
                Some(Some(open_time)) if self.outage_time < Some(write.conflict_start) => {
                    Decision::SubmitUnlessOverwritten {
                        request_age: now - write.conflict_start,
                        close_age: now - open_time.max(write.conflict_start),
                    }
                }
                _ => {
                    write.send_outcome(Err(self.describe_outage()));
                    Decision::Withdraw
                }
            };
            self.confirmed.push_back((write, decision));
        }
        let held_bytes: usize = (self.confirmed.iter())
            .map(|(write, _)| write.request.count_bytes())
            .sum();
        let mut free_bytes = MAX_ROUND_BYTES.min((2 * MAX_ROUND_BYTES).saturating_sub(held_bytes));
        while let Some(write) = self.unsent.pop_front() {
            let byte_count = write.request.count_bytes();
            if byte_count > free_bytes && !(self.confirmed.is_empty() && self.prepared.is_empty()) {
                self.unsent.push_front(write);
                break;
            }
            free_bytes = free_bytes.saturating_sub(byte_count);
            self.unsent_bytes -= byte_count;
            self.prepared.push_back(write);
        }
        Some(Round {
            decisions: self
                .confirmed
                .iter()
                .map(|(_, decision)| *decision)
                .collect(),
            validity: (MIN_VALIDITY + 2 * round_trip) * self.validity_factor,
            new_writes: self
                .prepared
                .iter()
                .map(|write| write.request.clone())
                .collect(),
        })
    }

    /// `abandoned` is that of the routes that named the primary.
    pub fn handle_reply(
        &mut self,
        reply: WriteReply,
        abandoned: &AbandonedPositions,
    ) -> Result<(), LinkError> {
        match reply {
            WriteReply::EndOfRound { decided_count } => self.end_round(decided_count),
            WriteReply::Outcomes { outcomes, .. } => (outcomes.into_iter())
                .try_for_each(|outcome| self.handle_outcome(outcome, abandoned)),
        }
    }

    fn end_round(&mut self, decided_count: usize) -> Result<(), LinkError> {
        if !std::mem::take(&mut self.has_round_in_flight) || decided_count > self.confirmed.len() {
            return Err(LinkError::UnexpectedMessage);
        }
        self.validity_factor = match decided_count == 0 && !self.confirmed.is_empty() {
            true => 2 * self.validity_factor,
            false => (self.validity_factor / 2).max(1),
        };
        for (write, _) in self.confirmed.drain(decided_count..).rev() {
            self.prepared.push_front(write);
        }
        let decided =
            (self.confirmed.drain(..)).filter(|(_, decision)| *decision != Decision::Withdraw);
        self.submitted.extend(decided.map(|(write, _)| write));
        // The next link measures the round trip again.
        match self.validity_factor > MAX_VALIDITY_FACTOR {
            true => Err(LinkError::LateDecisions),
            false => Ok(()),
        }
    }

    fn handle_outcome(
        &mut self,
        outcome: RequestOutcome,
        abandoned: &AbandonedPositions,
    ) -> Result<(), LinkError> {
        let mut write = self
            .submitted
            .pop_front()
            .ok_or(LinkError::UnexpectedMessage)?;
        match outcome {
            Err(error)
                if error.provokes_resend() || matches!(error, CommandError::NoReplicas(_)) =>
            {
                self.refusal = Some(error);
                self.refused.push_back(write);
            }
            outcome => {
                self.fail_refused_writes();
                (self.refusal, self.has_progress) = (None, true);
                if let (Ok(result), Some(client)) = (&outcome, &write.client) {
                    client.record_write(result.position, abandoned);
                }
                write.send_outcome(outcome);
            }
        }
        Ok(())
    }

    /// Sending them again would put them after a later write.
    fn fail_refused_writes(&mut self) {
        while let Some(mut write) = self.refused.pop_front() {
            write.send_outcome(Err(self.describe_outage()));
        }
    }

    /// Fails the writes that may have been applied, and keeps the others for the next link.
    pub fn handle_link_end(&mut self) {
        if !self.is_settled() {
            self.fail_refused_writes();
        }
        let confirmed = self.confirmed.drain(..).map(|(write, _)| write);
        for mut write in self.submitted.drain(..).chain(confirmed) {
            write.send_outcome(Err(describe_unknown_outcome()));
        }
        for write in self.refused.drain(..).chain(self.prepared.drain(..)).rev() {
            self.unsent_bytes += write.request.count_bytes();
            self.unsent.push_front(write);
        }
        (self.has_round_in_flight, self.validity_factor) = (false, 1);
    }

    pub fn record_outage(&mut self, now: Instant) {
        self.outage_time = Some(now);
    }

    /// Answers the writes that an outage has delayed for too long. A write that only waits for a slow
    /// primary has no timeout, like one that was sent there directly.
    pub fn expire_writes(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_progress) {
            self.progress_time = Some(now);
        }
        let (outage_time, progress_time) = (self.outage_time, self.progress_time);
        let has_expired = |write: &RelayedWrite<Client>, timeout| {
            let start_time = find_wait_start(write.arrival_time, progress_time);
            Some(start_time) <= outage_time && now >= start_time + timeout
        };
        let confirmed = self.confirmed.iter_mut().map(|(write, _)| write);
        for write in self.submitted.iter_mut().chain(confirmed) {
            if has_expired(write, REPLY_TIMEOUT) {
                write.send_outcome(Err(describe_unknown_outcome()));
            }
        }
        let error = self.describe_outage();
        for write in (self.refused.iter_mut().chain(&mut self.prepared)).chain(&mut self.unsent) {
            if has_expired(write, PRIMARY_TIMEOUT) {
                write.send_outcome(Err(error.clone()));
            }
        }
        self.unsent.retain(|write| write.client.is_some());
        self.unsent_bytes = self
            .unsent
            .iter()
            .map(|write| write.request.count_bytes())
            .sum();
    }

    /// Returns whether a write that arrived at `arrival_time`, and is not in the queue, has timed out.
    pub fn has_lacked_primary(&self, arrival_time: Instant, now: Instant) -> bool {
        now >= find_wait_start(arrival_time, self.progress_time) + PRIMARY_TIMEOUT
    }

    pub fn describe_outage(&self) -> CommandError {
        match &self.refusal {
            Some(error @ CommandError::NoReplicas(_)) => error.clone(),
            _ => CommandError::NoReplicas(
                "the router reaches no primary that accepts writes; the write was not applied"
                    .into(),
            ),
        }
    }
}

fn find_wait_start(arrival_time: Instant, progress_time: Option<Instant>) -> Instant {
    progress_time.map_or(arrival_time, |time| time.max(arrival_time))
}

fn describe_unknown_outcome() -> CommandError {
    CommandError::Timeout(
        "the primary has not answered the router; the write may or may not take effect".into(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    struct OpenClient;

    impl WriteClient for OpenClient {
        fn find_end_of_input(&self, _now: Instant) -> Option<Instant> {
            None
        }

        fn record_write(&self, _: Position, _: &AbandonedPositions) {}

        fn send_outcome(self, outcome: RequestOutcome) {
            panic!("a write that was never submitted got {:?}", outcome.err());
        }
    }

    #[test]
    fn end_a_link_whose_decisions_keep_expiring() {
        let (mut queue, now) = (WriteQueue::new(), Instant::now());
        queue.push_write(RelayedWrite {
            request: EncodedRequest::default(),
            arrival_time: now,
            conflict_start: now,
            client: Some(OpenClient),
        });
        let result = (0..20).try_for_each(|_| {
            queue.start_round(Duration::ZERO, now).unwrap();
            queue.handle_reply(WriteReply::EndOfRound { decided_count: 0 }, &[])
        });
        assert!(matches!(result, Err(LinkError::LateDecisions)));
        queue.handle_link_end();
        let round = queue.start_round(Duration::ZERO, now).unwrap();
        assert_eq!(round.new_writes.len(), 1);
    }
}
