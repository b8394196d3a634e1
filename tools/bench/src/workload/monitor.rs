//! Polls each node for its role, process, resource usage and digest, and points the writers at the
//! current primary.

use crate::client::{Cluster, Connection, Info};
use crate::history::{Event, EventKind, Status, Usage, get_time_us};
use crate::task::{Task, TaskControl, TaskOutput};
use anyhow::Result;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(1);
const USAGE_INTERVAL_US: u64 = 1_000_000;
/// Covers the rounding of `uptime_in_seconds`, and a process's time before it begins to count.
const UPTIME_MARGIN_SECONDS: u64 = 2;

pub fn start_monitors(cluster: &Arc<Cluster>, nodes: impl Iterator<Item = usize>) -> Task {
    let primary_positions = Arc::new(Mutex::new(vec![None; cluster.addresses.len()]));
    Task::spawn(nodes.map(|node| {
        let mut monitor = Monitor {
            cluster: Arc::clone(cluster),
            primary_positions: Arc::clone(&primary_positions),
            node,
            last_status: None,
            process_id: None,
            next_usage_us: 0,
            forwarded_count: 0,
            output: TaskOutput::default(),
        };
        move |control: &TaskControl| {
            while !control.is_stopping() {
                if monitor.poll_until_failure(control).is_err() {
                    monitor.record_info(None);
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
            monitor.output
        }
    }))
}

/// Returns false for a node whose links, and so its digest, are allowed to differ.
pub fn holds_shared_graph(info: &Info) -> bool {
    info.get_text("last_sync_mode") != "rebuild" && info.get_text("holds_shared_graph") != "0"
}

struct Monitor {
    cluster: Arc<Cluster>,
    /// The position of each node that claims to be the primary. A deposed one has the lower.
    primary_positions: Arc<Mutex<Vec<Option<u64>>>>,
    node: usize,
    last_status: Option<Status>,
    process_id: Option<u64>,
    next_usage_us: u64,
    /// Of the current process, at its last `Usage`.
    forwarded_count: u64,
    output: TaskOutput,
}

impl Monitor {
    fn poll_until_failure(&mut self, control: &TaskControl) -> Result<()> {
        let mut connection = self.cluster.connect_with_timeout(self.node, TIMEOUT)?;
        let mut digest_event = None;
        while !control.is_stopping() {
            let sent_us = get_time_us();
            let info = connection.fetch_info()?;
            self.record_info(Some(&info));
            self.record_new_process(&info, sent_us)?;
            self.record_usage(&info)?;
            // A digest counts only if the node held the shared graph both before and after it.
            let is_comparable = info.is_serving() && holds_shared_graph(&info);
            self.output
                .events
                .extend(digest_event.take().filter(|_| is_comparable));
            if is_comparable {
                digest_event = fetch_digest_event(&mut connection, self.node).ok();
                if digest_event.is_none() {
                    // After a timeout, the late reply would be taken for the next command's.
                    connection = self.cluster.connect_with_timeout(self.node, TIMEOUT)?;
                }
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Finds the starts that this process did not cause. `info` was requested at `sent_us`.
    fn record_new_process(&mut self, info: &Info, sent_us: u64) -> Result<()> {
        let process_id = info.get_integer("process_id")?;
        if self.process_id.replace(process_id) != Some(process_id) {
            self.forwarded_count = 0;
            let max_age_seconds = info.get_integer("uptime_in_seconds")? + UPTIME_MARGIN_SECONDS;
            let earliest_us = sent_us.saturating_sub(max_age_seconds * 1_000_000);
            let event = Event::create_since(self.node, earliest_us, EventKind::Start);
            self.output.events.push(event);
        }
        Ok(())
    }

    fn record_usage(&mut self, info: &Info) -> Result<()> {
        if info.is_serving() && get_time_us() >= self.next_usage_us {
            self.next_usage_us = get_time_us() + USAGE_INTERVAL_US;
            let forwarded_count = info.get_integer("forwarded_search_count").unwrap_or(0);
            let old_count = std::mem::replace(&mut self.forwarded_count, forwarded_count);
            let usage = Usage {
                forwarded_count: forwarded_count.saturating_sub(old_count),
                resident_bytes: info.get_integer("used_memory_rss")?,
                log_bytes: info.get_integer("log_bytes")?,
                disk_available_bytes: info.get_integer("disk_available_bytes")?,
            };
            let event = Event::create_now(self.node, EventKind::Usage(usage));
            self.output.events.push(event);
        }
        Ok(())
    }

    fn record_info(&mut self, info: Option<&Info>) {
        let status = info.map(|info| Status {
            is_primary: info.is_primary(),
            state: info.get_text("state").to_owned(),
            last_sync_mode: info.get_text("last_sync_mode").to_owned(),
            leadership_count: info.get_integer("leadership_count").unwrap_or(0),
        });
        if status != self.last_status {
            self.last_status = status.clone();
            self.output.events.push(Event::create_now(
                self.node,
                EventKind::Status(status.map(Box::new)),
            ));
        }
        let mut positions = self.primary_positions.lock();
        let primary_info = info.filter(|info| info.is_primary());
        positions[self.node] = primary_info.and_then(|info| info.get_integer("position").ok());
        if positions[self.node] > positions[self.cluster.get_primary()] {
            self.cluster.set_primary(self.node);
        }
    }
}

pub fn fetch_digest_event(connection: &mut Connection, node: usize) -> Result<Event> {
    let sent_us = get_time_us();
    let (position, digest) = connection.fetch_digest()?;
    let kind = EventKind::Digest { position, digest };
    Ok(Event::create_since(node, sent_us, kind))
}
