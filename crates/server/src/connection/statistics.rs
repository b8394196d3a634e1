//! Records the duration of a connection's reads.

use super::Connection;
use crate::metrics::CommandKind;
use bytes::{Bytes, BytesMut};
use std::time::Duration;
use vecgraft_protocol::{RequestLimits, RequestParser};

impl Connection {
    /// For a read that this process has answered.
    pub(super) fn record_read(&self, kind: CommandKind, duration: Duration) {
        let event_loop = &self.server.event_loops[self.channel.loop_index];
        event_loop.latencies[kind as usize].record_latency(duration);
        self.log_slow_read(duration);
    }

    /// For the current request, also if it failed.
    pub(super) fn log_slow_read(&self, duration: Duration) {
        let slow_log = &self.server.slow_log;
        if slow_log.is_slow(duration) {
            slow_log.add_entry(&self.arguments, duration, self.channel.get_client());
        }
    }

    /// For a read in RESP that a router has sent on.
    pub(super) fn log_slow_routed_read(&self, request: &Bytes, duration: Duration) {
        let (slow_log, mut arguments) = (&self.server.slow_log, Vec::new());
        if slow_log.is_slow(duration)
            && let input = &mut BytesMut::from(&request[..])
            && let Ok(true) = RequestParser::default().parse_request(
                input,
                RequestLimits::UNLIMITED,
                &mut arguments,
            )
        {
            slow_log.add_entry(&arguments, duration, self.channel.get_client());
        }
    }

    /// The first search of an index on an event loop removes the histograms of dropped ones.
    pub(super) fn record_index_latency(&self, index_id: u32, duration: Duration) {
        let mut latencies = self.server.event_loops[self.channel.loop_index]
            .index_latencies
            .lock();
        if !latencies.contains_key(&index_id)
            && let Ok(store) = self.server.node.get_serving_store()
        {
            let indexes = store.list_index_names();
            latencies.retain(|id, _| indexes.binary_search_by_key(id, |(id, _)| *id).is_ok());
        }
        latencies
            .entry(index_id)
            .or_default()
            .record_latency(duration);
    }
}
