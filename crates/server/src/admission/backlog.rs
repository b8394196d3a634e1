//! Counts the unanswered searches of this process's clients, for the overload rule.
//!
//! A connection counts its input when it arrives, so the backlog is current however long a search waits. Searches
//! from routers and peers count only on their sender: here, load that it moves would look like growth.

use super::overload::BacklogSample;
use super::ticket::Admission;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Of one event loop. Each sample resets all but `search_count`.
#[derive(Default)]
pub(super) struct BacklogCounters {
    search_count: AtomicU64,
    max_search_count: AtomicU64,
    max_pipeline_length: AtomicU64,
    pub max_wait_us: AtomicU64,
    abandoned_count: AtomicU64,
    leaving_client_count: AtomicU64,
}

/// The searches of one connection. Those that are left when it is dropped count as abandoned.
pub struct SearchBacklog {
    admission: Arc<Admission>,
    /// The event loop whose counters include `search_count`.
    loop_index: usize,
    search_count: u64,
}

impl SearchBacklog {
    pub fn new(admission: Arc<Admission>) -> Self {
        Self {
            admission,
            loop_index: 0,
            search_count: 0,
        }
    }

    fn get_counters(&self) -> &BacklogCounters {
        &self.admission.event_loops[self.loop_index].backlog
    }

    pub fn set_search_count(&mut self, loop_index: usize, search_count: u64) {
        let old_count = std::mem::replace(&mut self.search_count, search_count);
        if old_count == 0 {
            self.loop_index = loop_index;
        }
        let counters = self.get_counters();
        if search_count > old_count {
            let increase = search_count - old_count;
            let total_count = counters.search_count.fetch_add(increase, Relaxed) + increase;
            counters.max_search_count.fetch_max(total_count, Relaxed);
        } else {
            (counters.search_count).fetch_sub(old_count - search_count, Relaxed);
        }
        (counters.max_pipeline_length).fetch_max(old_count.max(search_count), Relaxed);
    }

    /// Records that the client has left without the answers to its searches.
    pub fn abandon_searches(&mut self) {
        if self.search_count > 0 {
            let counters = self.get_counters();
            (counters.abandoned_count).fetch_add(self.search_count, Relaxed);
            counters.leaving_client_count.fetch_add(1, Relaxed);
            self.set_search_count(self.loop_index, 0);
        }
    }
}

impl Drop for SearchBacklog {
    fn drop(&mut self) {
        self.abandon_searches();
    }
}

impl Admission {
    /// Describes the time since the last call.
    pub(super) fn take_backlog_sample(&self) -> BacklogSample {
        let (mut sample, mut max_pipeline_length) = (BacklogSample::default(), 0);
        for counters in self.event_loops.iter().map(|state| &state.backlog) {
            let search_count = counters.search_count.load(Relaxed);
            sample.search_count += counters.max_search_count.swap(search_count, Relaxed);
            sample.abandoned_count += counters.abandoned_count.swap(0, Relaxed);
            sample.leaving_client_count += counters.leaving_client_count.swap(0, Relaxed);
            let max_wait = Duration::from_micros(counters.max_wait_us.swap(0, Relaxed));
            sample.max_wait = sample.max_wait.max(max_wait);
            max_pipeline_length =
                max_pipeline_length.max(counters.max_pipeline_length.swap(0, Relaxed));
        }
        sample.search_count = sample.search_count.saturating_sub(max_pipeline_length);
        sample
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::Arrival;

    #[test]
    fn count_the_searches_of_connections_without_the_longest_pipeline() {
        let admission = Arc::new(Admission::new(2));
        let mut backlogs = [(); 3].map(|()| SearchBacklog::new(admission.clone()));
        for (index, search_count) in [(0, 1), (1, 1), (2, 900), (0, 5), (1, 7), (1, 0)] {
            backlogs[index].set_search_count(index % 2, search_count);
        }
        assert_eq!(admission.take_backlog_sample().search_count, 12);
        drop(backlogs);
        let sample = admission.take_backlog_sample();
        assert_eq!(
            (sample.abandoned_count, sample.leaving_client_count),
            (905, 2)
        );
        assert_eq!(admission.take_backlog_sample().search_count, 0);
    }

    #[test]
    fn count_no_search_that_another_process_has_sent() {
        let admission = Admission::new(1);
        let admit_search = |_| admission.admit_search(0, Arrival::default(), None).unwrap();
        drop(Vec::from_iter((0..1000).map(admit_search)));
        let sample = admission.take_backlog_sample();
        assert_eq!((sample.search_count, sample.abandoned_count), (0, 0));
    }
}
