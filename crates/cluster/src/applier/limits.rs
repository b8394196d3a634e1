//! Checks between batches that a node that does not lead is within its memory and its disk.
//!
//! Such a node cannot refuse a write. It waits while its disk is full, and drops its store from
//! memory when the stream exceeds its memory limit. Neither changes a file.
//!
//! Invariant: a quorum of voters keeps its stores, because only a quorum can delete. A follower
//! that may not drop its store reports that, and the primary then refuses writes that add data.

use super::{Applier, IDLE_INTERVAL, Outcome, report_data_damage};
use crate::context::Context;
use crate::local_state::Event;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_consensus::Role;
use vecgraft_lifecycle::State;
use vecgraft_log::LogEntry;
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus, ServingState};
use vecgraft_store::{
    LoaderOptions, MAX_OVERSHOOT_BYTES, NodeLimits, Store, get_spare_memory_bytes, get_tmpfs_bytes,
    measure_free_memory,
};

/// A primary can exceed its limit by its free slots and one batch, and nodes with other shard
/// counts measure the same data differently. So a node stops only when it is beyond its limit by
/// that limit divided by `MARGIN_DIVISOR`, plus `MIN_MARGIN_BYTES`.
const MARGIN_DIVISOR: u64 = 8;
const MIN_MARGIN_BYTES: u64 = 32 << 20;
/// Memory that a byte of a record can add. A measurement takes time in proportion to the store's
/// size, so the next one is made when the records since then could have reached the limit.
const MAX_GROWTH_FACTOR: u64 = 64;
const MIN_UNMEASURED_BYTES: u64 = 1 << 20;
/// How often the primary reads its followers' reports, and a node over its limit measures again.
const EXCESS_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// With the polls' interval, it bounds how much of a follower's reserve writes can use up.
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct MemoryWatch {
    /// Record bytes until the next measurement.
    remaining_bytes: u64,
    next_check_time: Option<Instant>,
    /// The size that a store beyond its limit may keep, since deletes have freed enough of its slots.
    max_resident_bytes: Option<u64>,
}

/// Returns true if a quorum of voters serves with more memory than `own_status`. The order is total
/// and needs no agreement, so the largest quorum keeps its stores even if all are over their limits.
fn has_larger_quorum(
    own_status: &NodeStatus,
    nodes: &[NodeStatus],
    voters: &[NodeAddress],
) -> bool {
    let get_capacity = |node: &NodeStatus| (node.memory_limit_bytes, node.stores_vectors_on_disk);
    let larger_voters = nodes.iter().filter(|node| {
        voters.contains(&node.address)
            && node.is_voting()
            && node.state == ServingState::Serving
            && get_capacity(node) > get_capacity(own_status)
    });
    larger_voters.count() > voters.len() / 2
}

/// Names a follower at its disk reserve, unless a majority of the voters runs and has space.
fn describe_disk_shortage(nodes: &[NodeStatus]) -> Option<String> {
    let voters: Vec<_> = nodes.iter().filter(|node| node.is_voter()).collect();
    let has_space = |node: &&&NodeStatus| node.is_voting() && !node.is_disk_low;
    let has_quorum = voters.iter().filter(has_space).count() > voters.len() / 2;
    let follower = (voters.iter())
        .find(|node| node.role == NodeRole::Voter && node.is_reachable() && node.is_disk_low)?;
    (!has_quorum).then(|| format!("the disk of the voter {} is full", follower.address))
}

/// Returns true if the limit of `primary` keeps the data within what `own_status` was sized for.
fn is_bounded_by_primary(own_status: &NodeStatus, primary: &NodeStatus) -> bool {
    primary.memory_limit_bytes <= own_status.memory_limit_bytes
        && (own_status.stores_vectors_on_disk || !primary.stores_vectors_on_disk)
}

/// Lists the followers that keep their stores whatever they hold, so that every record must fit them.
fn list_bounding_followers<'a>(
    nodes: &'a [NodeStatus],
    voters: &[NodeAddress],
) -> impl Iterator<Item = &'a NodeStatus> {
    nodes.iter().filter(|node| {
        node.role == NodeRole::Voter && node.is_voting() && !has_larger_quorum(node, nodes, voters)
    })
}

fn compute_peer_limits(nodes: &[NodeStatus], voters: &[NodeAddress]) -> NodeLimits {
    let running_voters = nodes.iter().filter(|node| node.is_voting());
    // The pipeline measures its own disk.
    let mut disk_sizes = Vec::from_iter(running_voters.map(|node| match node.role {
        NodeRole::Primary => u64::MAX,
        _ => node.spare_disk_bytes,
    }));
    disk_sizes.sort_unstable_by_key(|&bytes| std::cmp::Reverse(bytes));
    NodeLimits {
        free_memory_bytes: (list_bounding_followers(nodes, voters)
            .map(|node| node.free_memory_bytes))
        .fold(u64::MAX, u64::min),
        spare_disk_bytes: disk_sizes
            .get(voters.len() / 2)
            .copied()
            .unwrap_or(u64::MAX),
        ..NodeLimits::default()
    }
}

/// Returns the growth by `entries` if the process cannot hold it and `margin_bytes`.
fn find_excess_growth(store: &Store, entries: &[LogEntry], margin_bytes: u64) -> Option<u64> {
    let free_bytes = measure_free_memory().saturating_sub(margin_bytes);
    store.find_excess_growth(entries.iter().map(|entry| &entry.record[..]), free_bytes)
}

/// Shortens a redo's `entries` to those that fit beside the files on a tmpfs. The estimate is high and the
/// node may have the only copy, so it fails only once the memory is in fact used up, or if one record does
/// not fit in place of what it overwrites.
pub(super) fn fit_redo_to_tmpfs(store: &Store, entries: &mut Vec<LogEntry>) -> Outcome<()> {
    if get_tmpfs_bytes() == 0 {
        return Ok(());
    }
    let margin_bytes = get_spare_memory_bytes() / 8;
    while entries.len() > 1 && find_excess_growth(store, entries, margin_bytes).is_some() {
        entries.truncate(entries.len() / 2);
    }
    let is_excessive = find_excess_growth(store, entries, margin_bytes).is_some_and(|_| {
        let free_bytes = measure_free_memory().saturating_sub(margin_bytes);
        let max_bytes = free_bytes + store.estimate_replaced_bytes(&entries[0].record);
        (store.find_excess_growth([&entries[0].record[..]].into_iter(), max_bytes)).is_some()
    });
    match is_excessive || measure_free_memory() < margin_bytes {
        true => Err(report_tmpfs_excess(store)),
        false => Ok(()),
    }
}

fn report_tmpfs_excess(store: &Store) -> Event {
    let (used_bytes, file_bytes) = (store.get_memory_bytes(), get_tmpfs_bytes());
    let sizes =
        format!("the data use {used_bytes} bytes of memory, and files on a tmpfs {file_bytes}");
    report_memory_excess(store, &sizes)
}

fn report_memory_excess(store: &Store, sizes: &str) -> Event {
    let position = store.get_cursor().position;
    let reason = format!("the node stopped at position {position}: {sizes}");
    tracing::error!(%reason, "no longer serving; a sync follows once the data fit");
    Event::MemoryExceeded(reason)
}

impl Context {
    /// A node that is sized like the primary must be able to sync whatever that has admitted, which
    /// can exceed their limit. Only its process then bounds the snapshot.
    pub(crate) fn get_sync_options(&self) -> LoaderOptions {
        let primary = (self.list_nodes().into_iter()).find(|node| node.role == NodeRole::Primary);
        let is_bounded =
            primary.is_some_and(|node| is_bounded_by_primary(&self.get_status(), &node));
        let free_bytes = measure_free_memory().saturating_sub(2 * get_spare_memory_bytes());
        LoaderOptions {
            min_memory_limit_bytes: u64::from(is_bounded) * free_bytes,
            ..self.get_loader_options()
        }
    }
}

impl Applier {
    /// Fails if the store must be dropped because `entries` would get the process killed.
    pub(super) fn check_growth(&self, store: &Store, entries: &[LogEntry]) -> Outcome<()> {
        if entries.is_empty() || self.context.is_leader() {
            return Ok(());
        }
        self.check_tmpfs_growth(store, entries)?;
        let used_bytes = find_excess_growth(store, entries, get_spare_memory_bytes() / 2)
            .map(|growth_bytes| store.get_memory_bytes() + growth_bytes)
            .filter(|&used_bytes| used_bytes > self.get_max_memory_bytes());
        used_bytes.map_or(Ok(()), |bytes| {
            self.handle_memory_excess(store, bytes, true)
        })
    }

    /// Fails if redoing `entries` would get the process killed, whatever the node's role. The store
    /// then has more than any node admits under the present limit.
    pub(super) fn check_redo_memory(&self, store: &Store, entries: &[LogEntry]) -> Outcome<()> {
        let used_bytes = store.get_used_bytes();
        let is_excessive = used_bytes
            > self
                .get_max_memory_bytes()
                .saturating_add(MAX_OVERSHOOT_BYTES);
        match is_excessive
            && find_excess_growth(store, entries, get_spare_memory_bytes() / 2).is_some()
        {
            true => Err(report_memory_excess(
                store,
                &self.describe_sizes(used_bytes),
            )),
            false => Ok(()),
        }
    }

    /// Fails if files on a tmpfs have taken the memory that `entries` need, and the node can sync again.
    fn check_tmpfs_growth(&self, store: &Store, entries: &[LogEntry]) -> Outcome<()> {
        let can_sync = || {
            self.context.get_role() == Role::ReadReplica
                || (self.state != State::Serving && self.context.topology.get_primary().is_some())
        };
        // Files leave half of the spare memory, which the entries that fitted last may use in part.
        let is_excessive =
            || find_excess_growth(store, entries, get_spare_memory_bytes() / 8 * 3).is_some();
        match get_tmpfs_bytes() > 0 && can_sync() && is_excessive() {
            true => Err(report_tmpfs_excess(store)),
            false => Ok(()),
        }
    }

    fn describe_sizes(&self, used_bytes: u64) -> String {
        let limit_bytes = self.context.config.memory_limit_bytes;
        format!(
            "the data use {used_bytes} bytes of memory, but --max-memory is {limit_bytes} bytes"
        )
    }

    fn get_max_memory_bytes(&self) -> u64 {
        let limit_bytes = self.context.config.memory_limit_bytes;
        limit_bytes.saturating_add(limit_bytes / MARGIN_DIVISOR + MIN_MARGIN_BYTES)
    }

    /// Fails if the store, which has just grown by `entries`, must be dropped.
    pub(super) fn check_memory(&mut self, store: &Store, entries: &[LogEntry]) -> Outcome<()> {
        let record_bytes: usize = entries.iter().map(|entry| entry.record.len()).sum();
        // `check_growth` may have reported an excess that did not come about.
        let is_suspected = self.context.local.memory_excess.lock().is_some();
        let max_bytes = self.get_max_memory_bytes();
        let (watch, now) = (&mut self.memory_watch, Instant::now());
        watch.remaining_bytes = watch.remaining_bytes.saturating_sub(record_bytes as u64);
        if watch.next_check_time.is_some_and(|time| now < time) {
            return Ok(());
        }
        if self.context.is_leader() {
            watch.next_check_time = Some(now + EXCESS_CHECK_INTERVAL);
            self.check_follower_memory();
            return Ok(());
        }
        if watch.remaining_bytes > 0 && !is_suspected {
            return Ok(());
        }
        let used_bytes = store.get_memory_bytes();
        watch
            .max_resident_bytes
            .take_if(|_| used_bytes <= max_bytes);
        // Free slots cannot be returned, but writes can fill them. Other writes end that.
        let max_bytes = match used_bytes.saturating_sub(store.get_reusable_bytes()) {
            live_bytes if used_bytes > max_bytes && live_bytes <= max_bytes => {
                *(watch.max_resident_bytes).get_or_insert(used_bytes + MIN_MARGIN_BYTES / 2)
            }
            _ => max_bytes,
        };
        if used_bytes <= max_bytes {
            watch.remaining_bytes =
                ((max_bytes - used_bytes) / MAX_GROWTH_FACTOR).max(MIN_UNMEASURED_BYTES);
            *self.context.local.memory_excess.lock() = None;
            return Ok(());
        }
        watch.next_check_time = Some(now + EXCESS_CHECK_INTERVAL);
        self.handle_memory_excess(store, used_bytes, false)
    }

    /// `is_pending` says that `used_bytes` includes entries that are about to be applied.
    fn handle_memory_excess(
        &self,
        store: &Store,
        used_bytes: u64,
        is_pending: bool,
    ) -> Outcome<()> {
        let context = &self.context;
        let (own_status, nodes) = (context.get_status(), context.list_nodes());
        let must_drop_store = match context.get_role() {
            Role::ReadReplica if !context.config.seed_addresses.is_empty() => {
                match nodes.iter().find(|node| node.role == NodeRole::Primary) {
                    Some(primary) => !is_bounded_by_primary(&own_status, primary),
                    // Without a primary, only a redo or pending entries add data.
                    None => is_pending || context.local.get_lifecycle().is_redoing(),
                }
            }
            Role::Follower if own_status.state == ServingState::Serving => {
                has_larger_quorum(&own_status, &nodes, &context.list_voters())
            }
            _ => false,
        };
        let sizes = self.describe_sizes(used_bytes);
        if !must_drop_store {
            *context.local.memory_excess.lock() = Some(sizes);
            return Ok(());
        }
        Err(report_memory_excess(store, &sizes))
    }

    /// Publishes whether this node has reached its disk reserve. On the primary, stops the growth of
    /// the data once too many followers have, so that a quorum can still store deletes.
    pub(super) fn check_disk(&mut self) {
        if self.disk_check_time.elapsed() < DISK_CHECK_INTERVAL {
            return;
        }
        self.disk_check_time = Instant::now();
        let context = &self.context;
        (context.local.is_disk_low).store(!context.log.has_space(), Relaxed);
        (context.local.spare_disk_bytes).store(context.log.measure_record_space(), Relaxed);
        let shortage = (context.is_leader())
            .then(|| describe_disk_shortage(&context.list_nodes()))
            .flatten();
        *context.local.follower_disk_shortage.lock() = shortage;
    }

    fn check_follower_memory(&self) {
        let local = &self.context.local;
        *local.memory_excess.lock() = None;
        let (nodes, voters) = (self.context.list_nodes(), self.context.list_voters());
        let excess = (nodes.iter())
            .find(|node| node.is_voter() && node.is_reachable() && node.exceeds_memory_limit)
            .map(|node| format!("the voter {} is over its --max-memory", node.address));
        *local.follower_memory_excess.lock() = excess.or_else(|| {
            let node = list_bounding_followers(&nodes, &voters).find(|node| node.is_memory_low)?;
            Some(format!(
                "the process of the voter {} is short of memory",
                node.address
            ))
        });
        *local.peer_limits.lock() = compute_peer_limits(&nodes, &voters);
    }

    /// Returns once the store's write buffers have capacity for another record. Fails if the store is
    /// damaged, or the state has changed since the action began.
    pub(super) fn check_store(&self, store: &Store) -> Outcome<()> {
        let context = &self.context;
        loop {
            if context.local.get_lifecycle().state != self.state {
                return Err(Event::Tick);
            }
            if let Some(error) = store.get_damage() {
                return Err(report_data_damage(error));
            }
            store.check_memory_damage().map_err(report_data_damage)?;
            let failure = store.get_write_failure();
            let problem = (failure.as_ref()).map(|failure| failure.error.to_string());
            context.local.diagnostics.lock().disk_problem = problem;
            if failure.is_none_or(|failure| !failure.is_buffer_full) {
                return Ok(());
            }
            std::thread::sleep(IDLE_INTERVAL);
        }
    }
}
