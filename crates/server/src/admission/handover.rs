//! Moves a search from an event loop with a queue to one with a shorter queue.
//!
//! Connections are balanced over time, but their searches arrive at random. With a queue for each core, a search
//! would wait behind a costly one while other cores idle.

use super::deadline::Deadline;
use super::queue::Turn;
use super::ticket::{Admission, Ticket};
use std::time::Duration;

/// A handover wakes two threads, so it must save at least this much.
const MIN_SAVED_DELAY: Duration = Duration::from_micros(500);
/// Bounds the event loops that one search looks at.
const MAX_CANDIDATE_COUNT: usize = 16;

/// A search on its way to the event loop `loop_index`, among whose searches it counts already.
pub struct Handover {
    pub loop_index: usize,
    deadline: Deadline,
    _permit: Turn,
}

impl Ticket<'_> {
    /// Selects an event loop with at most half of the searches of the ticket's own, `loop_index`.
    pub fn start_handover(&self, loop_index: usize) -> Option<Handover> {
        let (admission, states) = (self.admission, &self.admission.event_loops);
        if admission.estimate_queue_delay(loop_index) < MIN_SAVED_DELAY {
            return None;
        }
        let (search_count, first_index) = (
            self.event_loop.measure_queue_length(),
            rand::random_range(0..states.len()),
        );
        let indexes = (first_index..states.len()).chain(0..first_index);
        let (min_count, index) = (indexes.take(MAX_CANDIDATE_COUNT))
            .map(|index| (states[index].measure_queue_length(), index))
            .min_by_key(|&(count, _)| count)?;
        let saved_count = search_count.checked_sub(min_count)?;
        let saved_delay = admission.estimate_search_time(loop_index) * saved_count;
        if saved_count < min_count || saved_delay < MIN_SAVED_DELAY {
            return None;
        }
        Some(Handover {
            loop_index: index,
            deadline: self.deadline,
            _permit: states[index].handover_queue.try_take_turn(1)?,
        })
    }
}

impl Handover {
    /// Call it on the event loop `loop_index`.
    pub fn into_ticket(self, admission: &Admission) -> Ticket<'_> {
        let mut ticket = admission.admit_read(self.loop_index);
        ticket.deadline = self.deadline;
        ticket
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hand_searches_to_idle_loops_only_while_that_saves_time() {
        let admission = Admission::new(3);
        let (ticket, queue) = (
            admission.admit_read(0),
            &admission.event_loops[0].turn_queue,
        );
        let turn = queue.try_take_turn(1);
        assert!(ticket.start_handover(0).is_none(), "searches are short");
        (1..=500).for_each(|index| queue.record_grant(0, index * 2_000_000));
        let handovers = Vec::from_iter((0..5).filter_map(|_| ticket.start_handover(0)));
        let mut indexes = Vec::from_iter(handovers.iter().map(|handover| handover.loop_index));
        indexes.sort();
        assert_eq!(indexes, [1, 2]);
        drop((handovers, turn));
        assert!(ticket.start_handover(0).is_none(), "the loop is idle");
    }
}
