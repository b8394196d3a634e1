//! Questions about time in a history: what was known when, lag, latency and outages.

use super::{Event, EventKind};
use crate::summary::Latencies;
use std::ops::Range;

/// The highest position among a set of events, as a function of time.
pub struct PositionTimeline {
    /// (`received_us`, position, event index), strictly increasing in position.
    steps: Vec<(u64, u64, usize)>,
}

impl PositionTimeline {
    /// Includes the events for which `get_position` returns a value.
    pub fn new(events: &[Event], get_position: impl Fn(&Event) -> Option<u64>) -> Self {
        let mut steps: Vec<(u64, u64, usize)> = (events.iter().enumerate())
            .filter_map(|(index, event)| Some((event.received_us, get_position(event)?, index)))
            .collect();
        rayon::slice::ParallelSliceMut::par_sort_unstable(&mut steps[..]);
        steps.dedup_by(|step, kept_step| step.1 <= kept_step.1);
        steps.shrink_to_fit();
        Self { steps }
    }

    /// Returns the highest position received before `time_us`, and the index of its event.
    pub fn find_highest_before(&self, time_us: u64) -> Option<(u64, usize)> {
        let step_count = self.steps.partition_point(|step| step.0 < time_us);
        let (_, position, event_index) = self.steps[step_count.checked_sub(1)?];
        Some((position, event_index))
    }

    /// Returns the age at `time_us` of the oldest event above `position`, or 0 if there is none.
    pub fn compute_lag_us(&self, position: u64, time_us: u64) -> u64 {
        let next_step = self
            .steps
            .get(self.steps.partition_point(|step| step.1 <= position));
        next_step.map_or(0, |step| time_us.saturating_sub(step.0))
    }
}

pub fn is_acknowledged_write(event: &Event) -> bool {
    event.get_write_position().is_some()
}

pub fn is_search_on(event: &Event, node: usize) -> bool {
    event.node == node && matches!(event.kind, EventKind::Search(_))
}

/// Returns the time at which each new primary was first seen, in ascending order. An election whose
/// winner was never seen has the time of the next one.
pub fn list_elections(events: &[Event]) -> Vec<u64> {
    let get_leadership = |event: &Event| match &event.kind {
        EventKind::Status(Some(status)) if status.is_primary => {
            Some((event.received_us, status.leadership_count))
        }
        _ => None,
    };
    let mut leaderships = Vec::from_iter(events.iter().filter_map(get_leadership));
    leaderships.sort_unstable();
    leaderships.dedup_by(|observation, kept| observation.1 <= kept.1);
    let repeat_time = |&[(_, previous_count), (time_us, count)]: &[(u64, u64); 2]| {
        (previous_count..count).map(move |_| time_us)
    };
    leaderships.array_windows().flat_map(repeat_time).collect()
}

/// Returns the latencies of the selected events that were scheduled in `window_us`.
pub fn collect_latencies(
    events: &[Event],
    window_us: &Range<u64>,
    is_selected: impl Fn(&Event) -> bool,
) -> Latencies {
    let mut latencies = Latencies::default();
    for event in events {
        if window_us.contains(&event.scheduled_us) && is_selected(event) {
            latencies.record_us(event.received_us - event.scheduled_us);
        }
    }
    latencies
}

/// Returns the longest interval in `window_us` that contains none of `sorted_times_us`.
pub fn find_longest_gap_us(sorted_times_us: &[u64], window_us: &Range<u64>) -> u64 {
    let first = sorted_times_us.partition_point(|&time| time < window_us.start);
    let end = sorted_times_us.partition_point(|&time| time < window_us.end);
    let mut previous_us = window_us.start;
    let boundaries = sorted_times_us[first..end].iter().chain([&window_us.end]);
    let gaps = boundaries.map(|&time_us| time_us - std::mem::replace(&mut previous_us, time_us));
    gaps.max().unwrap_or(0)
}
