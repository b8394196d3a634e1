//! The writes that the primary holds for one router until it confirms them. No I/O.

use super::messages::Decision;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_model::CommandError;

/// The condition on which a write is submitted. It is evaluated under the lock that orders writes.
#[derive(Clone, Copy, Debug)]
pub struct SubmitCondition {
    /// A write of the same key since this time is a conflict.
    pub conflict_start: Instant,
    /// So is a write of an unknown key since this time, at which the client's input was still open.
    pub open_time: Instant,
    expiry_time: Instant,
    on_conflict: ConflictAction,
}

#[derive(Clone, Copy, Debug)]
enum ConflictAction {
    AskAgain,
    /// The client has outlasted one conflict. A key that others write in every round trip would
    /// otherwise never be written through a router.
    Submit,
    Refuse,
}

pub enum SubmitAction {
    Submit,
    Refuse(CommandError),
    AskAgain,
}

impl SubmitCondition {
    pub fn select_action(self, has_conflict: bool, now: Instant) -> SubmitAction {
        match (has_conflict, self.on_conflict) {
            _ if now > self.expiry_time => SubmitAction::AskAgain,
            (false, _) | (true, ConflictAction::Submit) => SubmitAction::Submit,
            (true, ConflictAction::AskAgain) => SubmitAction::AskAgain,
            (true, ConflictAction::Refuse) => SubmitAction::Refuse(CommandError::Invalid(
                "not applied: the input of this connection has ended, and another connection has \
                 written the same key while this write waited"
                    .into(),
            )),
        }
    }
}

pub(super) struct PreparedWrites<Write> {
    writes: VecDeque<Write>,
    /// This many of the first writes were confirmed in time before a conflict.
    reconfirmed_count: usize,
    /// Precedes the router's look at the clients for its next decisions.
    round_end_time: Instant,
}

impl<Write> PreparedWrites<Write> {
    pub fn new(now: Instant) -> Self {
        Self {
            writes: VecDeque::new(),
            reconfirmed_count: 0,
            round_end_time: now,
        }
    }

    pub fn count_writes(&self) -> usize {
        self.writes.len()
    }

    /// Follows `decisions` until `submit` returns its write for `AskAgain`, and returns their number.
    pub fn follow_decisions(
        &mut self,
        decisions: &[Decision],
        validity: Duration,
        get_time: impl Fn() -> Instant,
        mut submit: impl FnMut(Write, SubmitCondition) -> Result<(), Write>,
    ) -> usize {
        assert_eq!(
            decisions.len(),
            self.writes.len(),
            "each write needs a decision"
        );
        let (start_time, expiry_time) = (self.round_end_time, self.round_end_time + validity);
        for (index, decision) in decisions.iter().enumerate() {
            let write = self.writes.pop_front().expect("the lengths are equal");
            let no_ages = (Duration::ZERO, Duration::ZERO);
            let (on_conflict, (request_age, close_age)) = match *decision {
                Decision::Withdraw => continue,
                Decision::Submit if index < self.reconfirmed_count => {
                    (ConflictAction::Submit, no_ages)
                }
                Decision::Submit => (ConflictAction::AskAgain, no_ages),
                Decision::SubmitUnlessOverwritten {
                    request_age,
                    close_age,
                } => (ConflictAction::Refuse, (request_age, close_age)),
            };
            let condition = SubmitCondition {
                conflict_start: start_time - request_age,
                open_time: start_time - close_age,
                expiry_time,
                on_conflict,
            };
            if let Err(write) = submit(write, condition) {
                self.writes.push_front(write);
                self.reconfirmed_count = self.writes.len() * usize::from(get_time() <= expiry_time);
                return index;
            }
        }
        self.reconfirmed_count = 0;
        decisions.len()
    }

    /// Call it before the reply to the round is sent.
    pub fn end_round(
        &mut self,
        new_writes: impl Iterator<Item = Write>,
        get_time: impl Fn() -> Instant,
    ) {
        self.writes.extend(new_writes);
        self.round_end_time = get_time();
    }
}
