//! The writes that the primary holds for one router until it confirms them. No I/O.

use super::messages::{Decision, Round};
use super::reservations::{KeyReservations, Reservation};
use super::scope::WriteScope;
use crate::LinkError;
use crate::link::IDLE_TIMEOUT;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Bounds the wait of other writers for a router. It is below the 5 s socket timeout of redis-py.
const MAX_RESERVATION_DURATION: Duration = Duration::from_secs(3);

/// Refuses the write of a client whose input has ended. It is evaluated under the lock that orders writes.
#[derive(Clone, Copy, Debug)]
pub struct ConflictCheck {
    /// A write of the same key since this time is a conflict.
    pub conflict_start: Instant,
    /// So is a write of an unknown key since this time, at which the client's input was still open.
    pub open_time: Instant,
}

pub(super) struct PreparedWrites<Write> {
    writes: Vec<(Write, WriteScope)>,
    table: Arc<KeyReservations>,
    /// Of the keys of `writes`, from `round_end_time` on.
    reservation: Option<Reservation>,
    /// Precedes the router's look at the clients for its next decisions.
    round_end_time: Instant,
}

impl<Write> PreparedWrites<Write> {
    pub fn new(table: Arc<KeyReservations>, now: Instant) -> Self {
        Self {
            writes: Vec::new(),
            table,
            reservation: None,
            round_end_time: now,
        }
    }

    /// Returns whether the router can confirm no write, so that a close leaves no outcome unknown.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Returns whether the decisions of `round` hold. They then do so however long their writes wait.
    pub fn accept_decisions(&self, round: &Round, now: Instant) -> Result<bool, LinkError> {
        if round.decisions.len() != self.writes.len() {
            return Err(LinkError::UnexpectedMessage);
        }
        // The router can have given up on a later round, and has then told its clients so.
        Ok(now <= self.round_end_time + round.validity + IDLE_TIMEOUT
            && (self.reservation.as_ref()).is_some_and(Reservation::confirm_keys))
    }

    /// Decisions must have been accepted.
    pub fn get_reservation(&self) -> &Reservation {
        (self.reservation.as_ref()).expect("held writes have a reservation")
    }

    /// Follows accepted `decisions`, once no earlier reservation has one of their keys.
    pub fn follow_decisions(
        &mut self,
        decisions: &[Decision],
        mut submit: impl FnMut(Write, &WriteScope, Option<ConflictCheck>),
    ) {
        for ((write, scope), decision) in self.writes.drain(..).zip(decisions) {
            let check = match *decision {
                Decision::Withdraw => continue,
                Decision::Submit => None,
                Decision::SubmitUnlessOverwritten {
                    request_age,
                    close_age,
                } => Some(ConflictCheck {
                    conflict_start: self.round_end_time - request_age,
                    open_time: self.round_end_time - close_age,
                }),
            };
            submit(write, &scope, check);
        }
        self.reservation = None;
    }

    /// Call it before the reply to the round is sent. `validity` is that of the round.
    pub fn end_round(
        &mut self,
        new_writes: impl Iterator<Item = (Write, WriteScope)>,
        validity: Duration,
        get_time: impl Fn() -> Instant,
    ) {
        self.reservation = None;
        self.writes.extend(new_writes);
        let now = get_time();
        self.round_end_time = now;
        self.reservation = (!self.is_empty()).then(|| {
            let scopes = self.writes.iter().map(|(_, scope)| scope);
            (self.table).reserve_keys(scopes, now, now + validity.min(MAX_RESERVATION_DURATION))
        });
    }
}
