//! Records when each part of a connection's unexecuted input was read from the socket.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Reads that follow a recorded one within this time share its entry.
const RESOLUTION: Duration = Duration::from_micros(500);
/// Beyond this many entries, the last one moves to each later read.
const MAX_ENTRY_COUNT: usize = 4096;
/// Capacity that a connection without a backlog keeps.
const RETAINED_ENTRY_COUNT: usize = 4;

pub struct ArrivalTimes {
    /// Pairs of an end offset in the input and the time of its read. Both ascend. It is never empty.
    entries: VecDeque<(u64, Instant)>,
    /// A wait for the client to read replies ended at this time, and is not part of a request's age.
    min_time: Instant,
}

impl ArrivalTimes {
    pub fn new(now: Instant) -> Self {
        Self {
            entries: [(0, now)].into(),
            min_time: now,
        }
    }

    /// `buffered_bytes` is all unparsed input, the new `byte_count` included.
    pub fn record_input(&mut self, byte_count: usize, buffered_bytes: usize, now: Instant) {
        let end_offset = self.get_newest_entry().0 + byte_count as u64;
        let parsed_bytes = end_offset - buffered_bytes as u64;
        while (self.entries.pop_front_if(|entry| entry.0 < parsed_bytes)).is_some() {}
        let is_full = self.entries.len() == MAX_ENTRY_COUNT;
        match self.entries.back_mut() {
            Some(entry) if now < entry.1 + RESOLUTION => entry.0 = end_offset,
            Some(entry) if is_full => *entry = (end_offset, now),
            _ => self.entries.push_back((end_offset, now)),
        }
        if buffered_bytes == byte_count {
            self.entries.shrink_to(RETAINED_ENTRY_COUNT);
        }
    }

    pub fn record_output_wait_end(&mut self, now: Instant) {
        self.min_time = now;
    }

    /// Returns the time of the last parsed request, which `buffered_bytes` follow.
    pub fn get_arrival_time(&self, buffered_bytes: usize) -> Instant {
        let parsed_bytes = self.get_newest_entry().0 - buffered_bytes as u64;
        let index = self.entries.partition_point(|entry| entry.0 < parsed_bytes);
        self.entries[index].1.max(self.min_time)
    }

    pub fn get_newest_time(&self) -> Instant {
        self.get_newest_entry().1.max(self.min_time)
    }

    fn get_newest_entry(&self) -> (u64, Instant) {
        *self.entries.back().expect("entries is never empty")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_a_request_the_time_of_its_last_byte() {
        let start_time = Instant::now();
        let mut times = ArrivalTimes::new(start_time);
        for (time_ms, buffered_bytes) in [(10, 100), (20, 200), (30, 200)] {
            times.record_input(
                100,
                buffered_bytes,
                start_time + Duration::from_millis(time_ms),
            );
        }
        let get_time_ms = |bytes| (times.get_arrival_time(bytes) - start_time).as_millis();
        assert_eq!([200, 199, 100, 0].map(get_time_ms), [10, 20, 20, 30]);
    }
}
