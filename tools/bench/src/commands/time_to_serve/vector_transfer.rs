//! The second stage of a sync, in which a replica serves while its `local_vector_percent` is
//! below 100.

use crate::client::{Cluster, Connection};
use crate::history::timeline::{collect_latencies, is_search_on};
use crate::history::{Event, get_time_us};
use crate::summary::Latencies;
use crate::task::{Task, TaskControl, TaskOutput};
use anyhow::Result;
use serde::Serialize;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const PERCENT_FIELD: &str = "local_vector_percent";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A shorter stage may be no more than the delay of a poll.
const MIN_STAGE_SECONDS: f64 = 0.1;
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Completion {
    /// The server lacks the field, and serves only once it has every vector.
    Unreported,
    ReportedAt {
        time_us: u64,
    },
}

/// Polls one replica until it serves with all of its vectors.
pub struct TransferMonitor {
    completion: Arc<OnceLock<Completion>>,
    _task: Task,
}

impl TransferMonitor {
    pub fn start(cluster: &Arc<Cluster>, node: usize) -> Self {
        let completion = Arc::new(OnceLock::new());
        let (cluster, shared_completion) = (Arc::clone(cluster), Arc::clone(&completion));
        let poll_node = move |control: &TaskControl| {
            while !control.is_stopping() && shared_completion.get().is_none() {
                let connection = cluster.connect_with_timeout(node, POLL_TIMEOUT);
                match connection.and_then(|connection| wait_for_completion(connection, control)) {
                    Ok(Some(completion)) => drop(shared_completion.set(completion)),
                    Ok(None) | Err(_) => std::thread::sleep(POLL_INTERVAL),
                }
            }
            TaskOutput::default()
        };
        Self {
            completion,
            _task: Task::spawn([poll_node]),
        }
    }

    pub fn get_completion(&self) -> Option<Completion> {
        self.completion.get().copied()
    }
}

/// Returns `None` if `control` stops it first.
fn wait_for_completion(
    mut connection: Connection,
    control: &TaskControl,
) -> Result<Option<Completion>> {
    while !control.is_stopping() {
        let info = connection.fetch_info()?;
        // Before it serves, an empty node holds 100% of no vectors.
        match info.get_text(PERCENT_FIELD) {
            "" if info.is_serving() => return Ok(Some(Completion::Unreported)),
            "100" if info.is_serving() => {
                let time_us = get_time_us();
                return Ok(Some(Completion::ReportedAt { time_us }));
            }
            _ => std::thread::sleep(POLL_INTERVAL),
        }
    }
    Ok(None)
}

#[derive(Serialize)]
pub struct StageSearches {
    pub seconds: f64,
    pub searches_per_second: f64,
    pub latency: Latencies,
}

impl StageSearches {
    /// Returns `None` for a window below `MIN_STAGE_SECONDS`.
    fn from_events(events: &[Event], node: usize, window_us: Range<u64>) -> Option<Self> {
        let seconds = window_us.end.saturating_sub(window_us.start) as f64 / 1e6;
        let is_answered =
            |event: &&Event| is_search_on(event, node) && window_us.contains(&event.received_us);
        (seconds >= MIN_STAGE_SECONDS).then(|| Self {
            seconds,
            searches_per_second: events.iter().filter(is_answered).count() as f64 / seconds,
            latency: collect_latencies(events, &window_us, |event| is_search_on(event, node)),
        })
    }
}

#[derive(Serialize)]
pub struct VectorTransfer {
    /// From the start of the process. `None` if the replica never held every vector.
    pub all_vectors_seconds: Option<f64>,
    pub while_partial: Option<StageSearches>,
    pub when_complete: Option<StageSearches>,
    /// The searches/s of `while_partial`, divided by those of `when_complete`.
    pub search_rate_ratio: Option<f64>,
}

impl VectorTransfer {
    /// Returns `None` for `Completion::Unreported`. The replica's process began at `start_us`.
    pub fn from_events(
        events: &[Event],
        node: usize,
        start_us: u64,
        serving_us: Range<u64>,
        completion: Option<Completion>,
    ) -> Option<Self> {
        let complete_us = match completion {
            Some(Completion::Unreported) => return None,
            Some(Completion::ReportedAt { time_us }) => Some(time_us),
            None => None,
        };
        let boundary_us = complete_us.map_or(serving_us.end, |time_us| {
            time_us.clamp(serving_us.start, serving_us.end)
        });
        let while_partial = StageSearches::from_events(events, node, serving_us.start..boundary_us);
        let when_complete = StageSearches::from_events(events, node, boundary_us..serving_us.end);
        let stages = while_partial.as_ref().zip(when_complete.as_ref());
        Some(Self {
            all_vectors_seconds: complete_us.map(|time_us| (time_us - start_us) as f64 / 1e6),
            search_rate_ratio: stages.map(|(partial, complete)| {
                partial.searches_per_second / complete.searches_per_second
            }),
            while_partial,
            when_complete,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataset::filter::Filter;
    use crate::history::{EventKind, Search};
    use std::io::{Read, Write};
    use std::net::TcpListener;

    /// Answers each request with the next of `replies`. Returns the completion, and the time
    /// before the last reply.
    fn monitor_replies(replies: &[&str]) -> Result<(Completion, u64)> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let cluster = Cluster::new(vec![listener.local_addr()?.to_string()], Default::default());
        let monitor = TransferMonitor::start(&Arc::new(cluster), 0);
        let (mut stream, mut last_reply_us) = (listener.accept()?.0, 0);
        for reply in replies {
            assert!(
                stream.read(&mut [0; 256])? > 0,
                "the monitor stopped before {reply:?}"
            );
            last_reply_us = get_time_us();
            stream.write_all(format!("${}\r\n{reply}\r\n", reply.len()).as_bytes())?;
        }
        let completion = crate::wait_until("completion", Duration::from_secs(30), || {
            anyhow::Context::context(monitor.get_completion(), "no completion")
        })?;
        Ok((completion, last_reply_us))
    }

    #[test]
    fn report_completion_only_when_serving_at_100_percent() -> Result<()> {
        let (completion, last_reply_us) = monitor_replies(&[
            "state:syncing\r\nlocal_vector_percent:100\r\n",
            "state:serving\r\nlocal_vector_percent:99\r\n",
            "state:serving\r\nlocal_vector_percent:100\r\n",
        ])?;
        assert!(
            matches!(completion, Completion::ReportedAt { time_us } if time_us >= last_reply_us)
        );
        let (completion, _) = monitor_replies(&["state:syncing\r\n", "state:serving\r\n"])?;
        assert_eq!(completion, Completion::Unreported);
        Ok(())
    }

    #[test]
    fn split_the_searches_at_the_time_of_completion() {
        let create_answer = |sent_us: u64, latency_us: u64| Event {
            node: 1,
            connection_id: 0,
            scheduled_us: sent_us,
            sent_us,
            received_us: sent_us + latency_us,
            kind: EventKind::Search(Box::new(Search {
                query_index: 0,
                filter: Filter::All,
                neighbor_count: 10,
                position: 0,
                hits: Vec::new(),
                contents: Vec::new(),
                indexed_fields: Vec::new(),
            })),
        };
        let slow = (1_000_000..3_000_000)
            .step_by(20_000)
            .map(|time_us| create_answer(time_us, 2000));
        let fast = (3_000_000..4_000_000)
            .step_by(10_000)
            .map(|time_us| create_answer(time_us, 500));
        let events = Vec::from_iter(slow.chain(fast));
        let summarize = |completion| {
            VectorTransfer::from_events(&events, 1, 500_000, 1_000_000..4_000_000, completion)
        };
        let transfer = summarize(Some(Completion::ReportedAt { time_us: 3_000_000 })).unwrap();
        assert_eq!(transfer.all_vectors_seconds, Some(2.5));
        assert_eq!(transfer.search_rate_ratio, Some(0.5));
        let p99s_ms = [transfer.while_partial, transfer.when_complete]
            .map(|stage| stage.unwrap().latency.get_quantile_ms(0.99));
        assert_eq!(p99s_ms, [2.0, 0.5]);
        let immediate = summarize(Some(Completion::ReportedAt { time_us: 1_010_000 })).unwrap();
        assert!(immediate.while_partial.is_none() && immediate.search_rate_ratio.is_none());
        let remote = summarize(None).unwrap();
        assert!(remote.all_vectors_seconds.is_none() && remote.when_complete.is_none());
        assert_eq!(remote.while_partial.unwrap().latency.get_count(), 200);
        assert!(summarize(Some(Completion::Unreported)).is_none());
    }
}
