//! When the buffered requests of a connection arrived.
//!
//! A client that sends a batch and then waits expects its requests to queue behind each other. One
//! that keeps sending is overloading the node. So a request's wait behind earlier ones of its
//! connection counts only up to the newest arrival, until one of the backlog is refused.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Input within this time of a mark shares it.
const MIN_RESOLUTION: Duration = Duration::from_millis(1);
/// So does input within the first mark's age divided by this. An hour then takes under 400 marks.
const RESOLUTION_DIVISOR: u32 = 32;

#[derive(Default)]
pub struct Arrivals {
    received_bytes: u64,
    /// The value of `received_bytes` at the last call of `count_whole_waits`.
    overload_bytes: u64,
    /// The value of `received_bytes` after a read from the socket, and its time. Ascending.
    marks: VecDeque<(u64, Instant)>,
}

impl Arrivals {
    /// `old_bytes` is the unparsed input that preceded the `new_bytes`.
    pub fn record_input(&mut self, old_bytes: usize, new_bytes: usize, now: Instant) {
        self.drop_parsed_marks(old_bytes);
        self.received_bytes += new_bytes as u64;
        let age = (self.marks.front()).map_or(Duration::ZERO, |&(_, time)| now - time);
        match self.marks.back_mut() {
            Some((end_offset, time))
                if now - *time < MIN_RESOLUTION.max(age / RESOLUTION_DIVISOR) =>
            {
                *end_offset = self.received_bytes;
            }
            _ => self.marks.push_back((self.received_bytes, now)),
        }
    }

    /// Makes all buffered requests count as if they came with the next input.
    pub fn clear_marks(&mut self) {
        self.marks.clear();
    }

    /// Makes the whole wait count for the requests that have arrived. Their backlog would otherwise
    /// outlive an overload.
    pub fn count_whole_waits(&mut self) {
        self.overload_bytes = self.received_bytes;
    }

    /// Returns whether input has arrived well after the last parsed request.
    pub fn has_backlog(&self) -> bool {
        self.marks.len() > 1
    }

    /// Returns the wait of the last parsed request, which `unparsed_bytes` of input follow.
    pub fn get_pipeline_wait(&mut self, unparsed_bytes: usize) -> Duration {
        self.drop_parsed_marks(unparsed_bytes);
        let marks = self.marks.front().zip(self.marks.back());
        marks.map_or(Duration::ZERO, |(first, last)| {
            match first.0 <= self.overload_bytes {
                true => first.1.elapsed(),
                false => last.1 - first.1,
            }
        })
    }

    fn drop_parsed_marks(&mut self, unparsed_bytes: usize) {
        let parsed_bytes = self.received_bytes - unparsed_bytes as u64;
        while (self.marks.front()).is_some_and(|&(end_offset, _)| end_offset < parsed_bytes) {
            self.marks.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_a_wait_from_the_last_byte_of_a_request_to_the_newest_arrival() {
        let (mut arrivals, start_time) = (Arrivals::default(), Instant::now());
        for (old_bytes, seconds) in [(0, 0), (100, 1), (200, 3)] {
            arrivals.record_input(old_bytes, 100, start_time + Duration::from_secs(seconds));
        }
        let waits = [200, 199, 100, 99, 0].map(|bytes| arrivals.get_pipeline_wait(bytes).as_secs());
        assert_eq!(waits, [3, 2, 2, 0, 0]);
    }
}
