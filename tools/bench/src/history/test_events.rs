//! Events and histories of two nodes, for the tests of the measurements.

use super::{Event, EventKind, History, Outcome, Status};
use crate::dataset::DatasetSpec;
use std::ops::Range;

pub fn create_history(events: Vec<Event>) -> History {
    History {
        spec: DatasetSpec::create_catalog(1, 1),
        queries: Default::default(),
        addresses: vec!["a".into(), "b".into()],
        node_count: 2,
        initial_documents: Vec::new(),
        events,
    }
}

pub fn create_event(node: usize, window_ms: Range<u64>, kind: EventKind) -> Event {
    Event {
        node,
        connection_id: 0,
        scheduled_us: 1000 * window_ms.start,
        sent_us: 1000 * window_ms.start,
        received_us: 1000 * window_ms.end,
        kind,
    }
}

pub fn create_write(time_ms: u64, latency_ms: u64) -> Event {
    let (effects, outcome) = (Vec::new(), Outcome::Acknowledged { position: time_ms });
    let kind = EventKind::Write { effects, outcome };
    create_event(0, time_ms..time_ms + latency_ms, kind)
}

pub fn create_primary_status(time_ms: u64, leadership_count: u64) -> Event {
    let status = Status {
        is_primary: true,
        leadership_count,
        ..Status::default()
    };
    create_event(1, time_ms..time_ms, EventKind::Status(Some(status.into())))
}
