//! Keeps the primary's traffic for polls and node lists from growing with the cluster. All lists together
//! grow with the square of the node count, and after an election all nodes ask for one in each poll.

use std::time::{Duration, Instant};
use vecgraft_lifecycle::POLL_INTERVAL;

/// In a larger cluster, read replicas get the list of nodes from their upstream nodes.
pub(super) const MAX_SMALL_NODE_COUNT: usize = 16;
/// Limits the polls of read replicas to 500 a second.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
/// A reported lag is too low by up to one interval.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(400);
/// For each node in a list. It limits the complete lists to about 1.5 MB/s.
const DURATION_PER_STATUS: Duration = Duration::from_micros(100);
/// A list may be sent this early, so that none is refused in a small cluster.
const BURST_DURATION: Duration = Duration::from_millis(30);

pub(super) fn get_replica_poll_interval(node_count: usize) -> Duration {
    (POLL_INTERVAL_PER_NODE * node_count as u32).clamp(POLL_INTERVAL, MAX_POLL_INTERVAL)
}

#[derive(Default)]
pub(super) struct ListBudget {
    end_time: Option<Instant>,
}

impl ListBudget {
    /// Returns true if a node that asks for a list gets a complete one.
    pub fn admit_request(&mut self, node_count: usize, now: Instant) -> bool {
        let start_time = self.end_time.map_or(now, |time| time.max(now));
        let is_admitted = start_time <= now + BURST_DURATION;
        if is_admitted {
            self.end_time = Some(start_time + DURATION_PER_STATUS * node_count as u32);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the complete lists that the nodes get in 40 polls each, all of which ask for one.
    fn count_lists(node_count: usize) -> usize {
        let (mut budget, start_time) = (ListBudget::default(), Instant::now());
        let times = (0..40).flat_map(|index| vec![start_time + index * POLL_INTERVAL; node_count]);
        times
            .filter(|&now| budget.admit_request(node_count, now))
            .count()
    }

    #[test]
    fn answer_every_poll_of_a_small_cluster_and_send_equal_bytes_in_any_large_one() {
        assert_eq!(count_lists(MAX_SMALL_NODE_COUNT), 40 * MAX_SMALL_NODE_COUNT);
        for node_count in [100, 500, 1000] {
            let status_count = node_count * count_lists(node_count);
            assert!((15_000..=21_000).contains(&status_count), "{status_count}");
        }
    }
}
