//! Operator commands that change the voters or the history, with the checks of their results.

use super::host::Process;
use super::scheduler::{draw_bool, draw_duration, draw_number};
use super::world::{World, parse_address};
use crate::addresses::Addresses;
use crate::{ForceMode, ForcedHistory, OperatorError};
use futures_util::FutureExt;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// Exceeds a round of probes of all nodes.
const DETECTION_PERIOD: Duration = Duration::from_secs(15);

/// Removes `addresses`, and checks that every remaining voter has stored a removal that succeeds.
pub async fn remove_voters(
    world: &World,
    leader: usize,
    addresses: Addresses,
) -> Option<Result<(), OperatorError>> {
    let before = world.checker.lock().get_latest_header()?;
    let old_voters = world.checker.lock().list_voters();
    let removed_addresses = addresses.clone();
    let result = (world.call_node(leader, |c| c.remove_voters(removed_addresses).boxed())).await?;
    let checker = world.checker.lock();
    let new_voters = checker.list_voters();
    if result.is_ok()
        && addresses.is_subset(&old_voters)
        && checker.get_latest_history() == before.history.id
    {
        for address in old_voters.intersection(&new_voters) {
            let revision = checker.get_stored_revision(parse_address(address), before.history.id);
            assert!(
                revision > before.ancestry.revision,
                "safety: {address} has missed the removal of {addresses:?}"
            );
        }
    }
    Some(result)
}

pub async fn send_force(
    world: &World,
    node: usize,
    mode: ForceMode,
) -> Option<Result<ForcedHistory, OperatorError>> {
    if mode == ForceMode::DiscardWrites {
        let process_id = world.get_process(node)?.id;
        world.checker.lock().discarding_processes.insert(process_id);
    }
    let result = world
        .call_node(node, move |consensus| {
            consensus.force_new_history(mode).boxed()
        })
        .await;
    tracing::info!(node, ?mode, ?result, "FAULT: force");
    result
}

/// Forces `node`, and calls `inject_fault` at a random time after its state has changed.
pub async fn interrupt_force(world: &World, node: usize, inject_fault: fn(&World, usize)) {
    let is_pending = |process: Arc<Process>| {
        process
            .consensus
            .get()
            .is_some_and(|c| c.is_force_pending())
    };
    let interrupt = async {
        while !world.get_process(node).is_some_and(is_pending) {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(draw_duration(0..40)).await;
        inject_fault(world, node);
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = interrupt => {}
        _ = send_force(world, node, ForceMode::KeepWrites).then(|_| sleep(Duration::from_millis(50))) => {}
    }
}

/// Forces `node`, often behind a partition so that siblings arise, and at times with a second node.
pub async fn force_at_random(world: &World, node: usize) {
    if draw_bool(0.15) {
        let other = (node + 1) % world.addresses.len();
        (world.list_leaders().iter()).for_each(|leader| world.crash_node(leader.node));
        let force = |node| send_force(world, node, ForceMode::KeepWrites);
        return drop(tokio::join!(biased; force(node), force(other)));
    }
    if draw_bool(0.7) {
        world.isolate_node(node);
    }
    match draw_number(0..8) {
        0 | 1 => interrupt_force(world, node, World::crash_node).await,
        2 => {
            interrupt_force(world, node, |world, node| {
                world.disks[node].set_log_failed(true)
            })
            .await
        }
        3 => drop(send_force(world, node, ForceMode::DiscardWrites).await),
        _ => drop(send_force(world, node, ForceMode::KeepWrites).await),
    }
}

/// Does what the manual says on a healthy network: it selects one of the primaries of a fork.
pub async fn resolve_forks(world: &World) {
    sleep(DETECTION_PERIOD).await;
    let leaders: Vec<_> = world
        .list_leaders()
        .iter()
        .map(|leader| leader.node)
        .collect();
    let is_forked = |node: &usize| {
        world
            .get_process(*node)
            .unwrap()
            .get_consensus()
            .describe_fork()
            .is_some()
    };
    assert!(
        leaders.len() < 2 || leaders.iter().all(is_forked),
        "safety: the primaries {leaders:?} have met, and one accepts writes"
    );
    if leaders.iter().any(is_forked) {
        let node = leaders[draw_number(0..leaders.len())];
        send_force(world, node, ForceMode::DiscardWrites)
            .await
            .unwrap()
            .unwrap();
        sleep(DETECTION_PERIOD).await;
    }
}
