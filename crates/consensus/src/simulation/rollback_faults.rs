//! All voters return with the disks of an earlier time, while a read replica has later writes.

use super::checker::decode_header;
use super::disk::{DiskCondition, DiskImage};
use super::identity_scenarios::crash_nodes;
use super::scheduler::draw_duration;
use super::world::{World, parse_address};
use crate::Role;
use crate::membership::list_addresses;
use std::sync::Arc;
use tokio::time::sleep;

/// `images` are of all nodes at one time. The checker fails the run if a group forms on them.
/// Afterwards the voters have their current disks again.
pub async fn roll_back_voters(world: &Arc<World>, images: &[DiskImage]) -> Option<()> {
    let get_last_header =
        |image: &DiskImage| (image.get_entry(image.get_last_index())).map(decode_header);
    let latest = (images.iter().filter_map(get_last_header)).max_by_key(|header| header.log_id)?;
    let addresses = list_addresses(latest.membership.membership());
    let voters: Vec<_> = (addresses.iter().map(|address| parse_address(address))).collect();
    let has_latest_membership = |node: &usize| {
        get_last_header(&images[*node]).is_some_and(|header| header.membership == latest.membership)
    };
    // It polls one of these voters, which thereby learns of it.
    let has_later_commit = |node: &usize| {
        let commit = (world
            .get_process(*node)
            .filter(|p| p.get_role() == Role::ReadReplica))
        .and_then(|p| p.get_consensus().context.get_durable_state().known_commit);
        let image = world.disks[*node].image.lock().copy_after_crash();
        let header = image.get_entry(image.get_commit_index()).map(decode_header);
        !voters.contains(node)
            && commit.is_some_and(|commit| addresses.is_subset(&commit.voters))
            && header.is_some_and(|header| header.log_id > latest.log_id)
    };
    let replica = world.list_nodes().find(has_later_commit)?;
    let is_intact = world.disks[replica]
        .image
        .lock()
        .get_damaged_index()
        .is_none();
    (is_intact && voters.iter().all(has_latest_membership)).then_some(())?;
    tracing::info!(?voters, replica, "FAULT: roll back all voters");
    world.heal_network();
    crash_nodes(world);
    let current_images: Vec<_> = voters.iter().map(|node| world.copy_disk(*node)).collect();
    let stopped_nodes = std::mem::take(&mut world.faults.lock().stopped_nodes);
    // Pending operations must start no other node.
    world.faults.lock().stopped_nodes = world.list_nodes().filter(|n| *n != replica).collect();
    world.disks[replica].set_condition(DiskCondition::Healthy);
    world.start_node(replica);
    sleep(draw_duration(4000..5000)).await;
    for node in &voters {
        world.replace_disk(*node, images[*node].clone());
        world.faults.lock().stopped_nodes.remove(node);
        world.start_node(*node);
    }
    sleep(draw_duration(1000..5000)).await;
    for (node, image) in voters.iter().zip(current_images) {
        world.replace_disk(*node, image);
    }
    world.faults.lock().stopped_nodes = stopped_nodes;
    Some(())
}
