//! The availability property: an intact, connected majority writes while the other faults last.

use super::disk::DiskCondition;
use super::host::Process;
use super::scheduler::{self, draw_duration};
use super::world::World;
use crate::entry::{LogId, SessionId, get_generation};
use crate::membership::{is_joint, is_write_quorum, list_address_sets};
use crate::storage::EntryLog;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the session of `process` if it has joined, and its disk and its store are usable.
fn find_intact_session(process: &Process) -> Option<SessionId> {
    let context = &process.consensus.get()?.context;
    let session = context.get_session()?;
    let volatile = context.volatile.lock();
    let is_intact = session.get_joined_index().is_some()
        && process.disk.get_failure().is_none()
        && process.disk.get_condition() != DiskCondition::Frozen
        && process.disk.image.lock().get_damaged_index().is_none()
        && process.get_state().may_vote
        && !(volatile.needs_following || process.memory.lock().is_terminating);
    is_intact.then_some(session.id)
}

/// Returns the intact voters, if they are a majority that needs no formation.
fn find_intact_majority(world: &World) -> Option<Vec<usize>> {
    let header = world.checker.lock().get_latest_header()?;
    let processes = (world.list_nodes()).filter_map(|node| world.get_process(node));
    let processes: Vec<_> = processes.collect();
    let intact: BTreeMap<_, _> = (processes.iter())
        .filter_map(|process| Some((find_intact_session(process)?, process)))
        .collect();
    let generation = get_generation(header.log_id.leader_id.term);
    let is_changing = |process: &Arc<Process>| {
        process.consensus.get().is_some_and(|consensus| {
            let (context, session) = (&consensus.context, consensus.context.get_session());
            let membership = session.map(|session| session.get_membership());
            get_generation(context.get_durable_state().promised_term) > generation
                || membership.is_some_and(|m| m.log_id() > header.membership.log_id())
        })
    };
    let membership = header.membership.membership();
    let is_majority = !is_joint(membership)
        && is_write_quorum(membership, |id| intact.contains_key(&id))
        && !processes.iter().any(is_changing);
    is_majority.then(|| intact.values().map(|process| process.node).collect())
}

/// Returns those of `nodes` that lack an entry that all the others have purged or lack too.
fn list_nodes_behind(world: &World, nodes: &[usize]) -> Vec<usize> {
    let bounds: Vec<_> = (nodes.iter().map(|node| world.disks[*node].get_bounds())).collect();
    let commit_index = bounds.iter().map(|bounds| bounds.commit_index).max();
    let current = (bounds.iter()).filter(|bounds| Some(bounds.last_index) >= commit_index);
    let first_index = current.map(|bounds| bounds.first_index).min();
    (nodes.iter().zip(&bounds))
        .filter(|(_, bounds)| Some(bounds.commit_index.max(1)) < first_index)
        .map(|(node, _)| *node)
        .collect()
}

/// True if a `VOTER ADD` after the entry `log_id` has left `nodes` no majority of the voters.
fn is_outgrown(world: &World, nodes: &[usize], log_id: Option<LogId>) -> bool {
    let sessions = (nodes.iter()).filter_map(|node| {
        world
            .get_process(*node)?
            .get_consensus()
            .context
            .get_session()
    });
    sessions
        .map(|session| session.get_membership())
        .filter(|membership| *membership.log_id() > log_id)
        .flat_map(|membership| list_address_sets(membership.membership()))
        .any(|addresses| addresses.len() >= 2 * nodes.len())
}

/// Connects the intact voters if they are a majority, and later crashes all other nodes. The
/// majority must then acknowledge writes, unless it needs voters that have fallen behind the retained logs.
pub async fn check_intact_majority(world: &World) {
    let Some(majority) = find_intact_majority(world) else {
        return;
    };
    let header = world.checker.lock().get_latest_header();
    let log_id = header.as_ref().map(|header| header.log_id);
    let voter_count = header.map_or(0, |header| header.membership.voter_ids().count());
    tracing::info!(?majority, "FAULT: connect a majority");
    {
        let mut faults = world.faults.lock();
        faults.has_unreliable_network = false;
        (faults.cut_links).retain(|(from, to)| !(majority.contains(from) && majority.contains(to)));
    }
    for node in &majority {
        scheduler::set_paused(world.get_process(*node).unwrap().id, false);
    }
    // A voter that fetches a snapshot counts as failed until it has rejoined, but its log no longer
    // shows that it was behind.
    let (crash_time, mut nodes_behind) = (Instant::now() + draw_duration(0..300), BTreeSet::new());
    while Instant::now() < crash_time {
        nodes_behind.extend(list_nodes_behind(world, &majority));
        sleep_until(crash_time.min(Instant::now() + POLL_INTERVAL)).await;
    }
    nodes_behind.retain(|node| find_intact_session(&world.get_process(*node).unwrap()).is_none());
    let others = world.list_nodes().filter(|node| !majority.contains(node));
    others.for_each(|node| world.crash_node(node));
    let expected_count = world.count_acknowledged() + 3;
    let description = format!("the intact majority {majority:?} acknowledges writes");
    let has_ended = || {
        nodes_behind.extend(list_nodes_behind(world, &majority));
        world.count_acknowledged() >= expected_count
            || 2 * (majority.len() - nodes_behind.len()) <= voter_count
            || is_outgrown(world, &majority, log_id)
    };
    world.wait_until(&description, has_ended).await;
}
