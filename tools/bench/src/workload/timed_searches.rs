//! Searchers that keep the latency of every search, while the history takes a sample of the answers.

use super::searcher::{QueryOrder, Searcher};
use super::{Recording, SearchOptions};
use crate::client::driver::{Client, DriverOptions, start_clients};
use crate::client::resp::Reply;
use crate::history::{EventKind, get_time_us};
use crate::task::Task;
use anyhow::Result;
use parking_lot::Mutex;
use std::sync::Arc;

/// A searcher hands over this many outcomes at a time, so that no large buffer is ever copied.
const BLOCK_OUTCOME_COUNT: usize = 4096;
/// Between the first request indexes of two searchers. A prime, so they start at different queries.
const QUERY_INDEX_STRIDE: u64 = 1_000_003;

#[derive(Clone, Copy, Debug)]
pub struct RequestOutcome {
    pub scheduled_us: u64,
    /// From the scheduled time. `None` after an error, or if the request was skipped.
    pub latency_us: Option<u32>,
    /// The same until any reply, or the loss of the connection. Zero if the request was skipped.
    pub reply_us: u32,
}

/// The outcomes of all searchers that have ended.
#[derive(Clone, Default)]
pub struct OutcomeLog(Arc<Mutex<Vec<Vec<RequestOutcome>>>>);

impl OutcomeLog {
    pub fn take_outcomes(&self) -> Vec<RequestOutcome> {
        std::mem::take(&mut *self.0.lock()).concat()
    }
}

impl Recording {
    /// Starts `thread_count` searchers, to each of which `driver_options` applies.
    pub fn start_timed_searchers(
        &self,
        options: SearchOptions,
        driver_options: DriverOptions,
        thread_count: usize,
        log: &OutcomeLog,
    ) -> Task {
        let create_searcher = |_| {
            let first_index = self.shared.allocate_searcher_index() * QUERY_INDEX_STRIDE;
            let order = QueryOrder::Endless(first_index..);
            TimedSearcher {
                searcher: Searcher::new(Arc::clone(&self.shared), options, order),
                outcomes: Vec::new(),
                log: log.clone(),
            }
        };
        let searchers = (0..thread_count).map(create_searcher).collect();
        start_clients(&self.cluster, driver_options, searchers)
    }
}

struct TimedSearcher {
    searcher: Searcher,
    outcomes: Vec<RequestOutcome>,
    log: OutcomeLog,
}

impl TimedSearcher {
    fn record_outcome(&mut self, scheduled_us: u64, reply_us: u32, is_answered: bool) {
        self.outcomes.push(RequestOutcome {
            scheduled_us,
            latency_us: is_answered.then_some(reply_us),
            reply_us,
        });
        if self.outcomes.len() == BLOCK_OUTCOME_COUNT {
            self.flush_outcomes();
        }
    }

    fn flush_outcomes(&mut self) {
        self.log.0.lock().push(std::mem::take(&mut self.outcomes));
    }
}

impl Drop for TimedSearcher {
    fn drop(&mut self) {
        self.flush_outcomes();
    }
}

impl Client for TimedSearcher {
    /// The search, and its scheduled time.
    type Request = (<Searcher as Client>::Request, u64);

    fn encode_request(
        &mut self,
        scheduled_us: u64,
        output: &mut Vec<u8>,
    ) -> Option<(Self::Request, usize)> {
        let (request, command_count) = self.searcher.encode_request(scheduled_us, output)?;
        Some(((request, scheduled_us), command_count))
    }

    /// Records no event for a failure, because an overload has millions.
    fn handle_reply(
        &mut self,
        (request, scheduled_us): Self::Request,
        reply: &Reply,
    ) -> Result<Option<EventKind>> {
        let is_answered = !matches!(reply, Reply::Error(_));
        let reply_us = (get_time_us() - scheduled_us) as u32;
        self.record_outcome(scheduled_us, reply_us, is_answered);
        if !is_answered {
            return Ok(None);
        }
        self.searcher.handle_reply(request, reply)
    }

    fn needs_array_reply((request, _): &Self::Request) -> bool {
        Searcher::needs_array_reply(request)
    }

    fn handle_skipped_request(&mut self, scheduled_us: u64) {
        self.record_outcome(scheduled_us, 0, false);
    }
}
