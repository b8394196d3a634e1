//! Spaces the node lists that the primary sends. After an election all nodes ask at once, and in each
//! poll until it accepts writes. In a large cluster that would fill the link that its commits need.

use std::time::{Duration, Instant};

/// For each node in a list. It limits the lists to about 1.5 MB/s.
const DURATION_PER_STATUS: Duration = Duration::from_micros(100);
/// Every node gets a list within this time, however many there are.
const MAX_CYCLE_DURATION: Duration = Duration::from_secs(1);
/// A list may be sent this early, so that none waits in a small cluster.
const BURST_DURATION: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct ListSchedule {
    end_time: Option<Instant>,
}

impl ListSchedule {
    /// Returns true if a node that asks for a list gets it now. Otherwise it keeps its turn in
    /// `reservation`, which is `None` at first.
    pub fn admit_request(
        &mut self,
        reservation: &mut Option<Instant>,
        node_count: u32,
        now: Instant,
    ) -> bool {
        reservation.get_or_insert_with(|| {
            let start_time = self.end_time.map_or(now, |time| time.max(now));
            let duration =
                (DURATION_PER_STATUS * node_count).min(MAX_CYCLE_DURATION / node_count.max(1));
            self.end_time = Some(start_time + duration);
            start_time
        });
        (reservation.take_if(|time| *time <= now + BURST_DURATION)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use vecgraft_lifecycle::POLL_INTERVAL;

    /// Returns the lists that each node gets in 40 polls, all of which ask for one.
    fn count_lists(node_count: u32) -> Vec<u32> {
        let (mut schedule, start_time) = (ListSchedule::default(), Instant::now());
        let mut nodes = vec![(None, 0); node_count as usize];
        for now in (0..40).map(|poll_index| start_time + poll_index * POLL_INTERVAL) {
            for (reservation, list_count) in &mut nodes {
                *list_count += u32::from(schedule.admit_request(reservation, node_count, now));
            }
        }
        Vec::from_iter(nodes.into_iter().map(|(_, list_count)| list_count))
    }

    #[test]
    fn answer_every_poll_of_a_small_cluster_and_take_turns_in_a_large_one() {
        assert_eq!(count_lists(16), [40; 16]);
        for node_count in [100, 500] {
            let list_counts = count_lists(node_count);
            assert!(list_counts.iter().all(|count| (1..=3).contains(count)));
        }
    }
}
