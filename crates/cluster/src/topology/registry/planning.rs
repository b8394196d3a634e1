//! Assigns a parent to each read replica that lacks one, or whose parent delays it.

use super::{CATCH_UP_TIMEOUT, Registration, Registry};
use crate::topology::directory::Directory;
use crate::topology::messages::{Assignment, Member};
use crate::topology::tree::{FAN_OUT, ROOT, RelayClass, Slot, Tree, TreeNode};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_model::{NodeAddress, NodeRole, ServingState};

/// A parent that is only at an earlier step of its sync gets this long to reach the same one. It is
/// also the interval between searches for a better slot.
const MOVE_DELAY: Duration = Duration::from_secs(1);
/// A node that could not reach this many parents stays with the primary, which it does reach.
const MAX_AVOIDED_PARENT_COUNT: usize = 4;

/// The tree of the nodes that are not suspect. All vectors have one element for each tree node.
struct Plan {
    tree: Tree,
    /// Sorted, except for the root.
    addresses: Vec<NodeAddress>,
}

impl Plan {
    fn find_index(&self, address: &str) -> Option<usize> {
        let others = &self.addresses[1..];
        let index = others.binary_search_by(|other| other.as_str().cmp(address));
        (index.ok().map(|index| index + 1)).or((self.addresses[ROOT] == address).then_some(ROOT))
    }

    fn find_slot(&self, index: usize, state: &Registration, link: Option<usize>) -> Option<Slot> {
        let avoided_parents = state.avoided_parents.iter();
        let avoided_nodes = avoided_parents.filter_map(|(address, _)| self.find_index(address));
        (state.avoided_parents.len() < MAX_AVOIDED_PARENT_COUNT)
            .then(|| (self.tree).find_slot(index, link, &Vec::from_iter(avoided_nodes)))?
    }
}

impl Registry {
    pub fn assign_parents(&mut self, directory: &mut Directory, now: Instant) {
        let mut plan = self.build_plan(directory, now);
        let indexes = 1..plan.addresses.len();
        for index in indexes.clone() {
            self.move_node_if_due(&mut plan, index, now);
        }
        self.attach_detached_nodes(&mut plan, directory);
        for index in indexes.filter(|index| !plan.tree.nodes[*index].is_voter) {
            self.record_parent(directory, &plan, index, now);
        }
    }

    fn build_plan(&mut self, directory: &mut Directory, now: Instant) -> Plan {
        let create_node = |is_voter, class, is_lagging| TreeNode {
            is_voter,
            class,
            is_lagging,
            parent: None,
            children: Vec::new(),
        };
        let mut plan = Plan {
            tree: Tree {
                nodes: vec![create_node(true, RelayClass::Serving, false)],
            },
            addresses: vec![self.own_address.clone()],
        };
        for (address, state) in &mut self.registrations {
            let member = get_registered_member(directory, address);
            if state.is_suspect {
                if member.assignment.is_some() {
                    directory.modify_member(address, |member| member.assignment = None);
                }
                continue;
            }
            state.avoided_parents.retain(|(_, end)| now < *end);
            let parent = (member.assignment.as_ref()).and_then(|a| directory.get_member(&a.parent));
            if parent.is_some_and(|parent| {
                parent.report.status.address != self.own_address && is_lagging(parent)
            }) {
                state.catch_up_deadline = now + CATCH_UP_TIMEOUT;
            }
            let class = classify_member(member, now < state.catch_up_deadline);
            let is_voter = member.report.status.is_voter();
            (plan.tree.nodes).push(create_node(is_voter, class, is_lagging(member)));
            plan.addresses.push(address.clone());
        }
        for index in 1..plan.addresses.len() {
            let member = get_registered_member(directory, &plan.addresses[index]);
            let parent = match &member.assignment {
                Some(assignment) => plan.find_index(&assignment.parent),
                None => plan.tree.nodes[index].is_voter.then_some(ROOT),
            };
            // An inherited directory may mix the assignments of two primaries.
            if let Some(parent) = parent.filter(|parent| !plan.tree.is_in_subtree(*parent, index)) {
                plan.tree.attach_node(index, parent);
            }
        }
        plan
    }

    fn move_node_if_due(&mut self, plan: &mut Plan, index: usize, now: Instant) {
        let (tree, node) = (&plan.tree, &plan.tree.nodes[index]);
        let (Some(parent), Some(depth), false) =
            (node.parent, tree.get_depth(index), node.is_voter)
        else {
            return;
        };
        let parent_class = tree.nodes[parent].class;
        let is_delayed = parent_class > node.class.min(RelayClass::WithoutLog);
        let is_too_deep = depth == tree.get_max_depth() + 1;
        let state = self.get_registration(&plan.addresses[index]);
        if !is_delayed && !is_too_deep && parent != ROOT {
            state.move_time = None;
            return;
        }
        let is_stalled = parent_class == RelayClass::Lagging
            || (parent_class == RelayClass::WithoutLog && node.class == RelayClass::Serving);
        let delay = MOVE_DELAY * u32::from(!is_stalled);
        if now < *state.move_time.get_or_insert(now + delay) {
            return;
        }
        state.move_time = Some(now + MOVE_DELAY);
        let is_root_overloaded = tree.list_replica_children(ROOT).count() > FAN_OUT;
        let is_better = |slot: &Slot| match parent {
            ROOT => is_root_overloaded || (!slot.is_impaired && slot.depth == 0),
            _ => !slot.is_impaired && (is_delayed || slot.depth < depth),
        };
        if let Some(slot) = plan.find_slot(index, state, None).filter(is_better) {
            plan.tree.fill_slot(index, slot);
        }
    }

    /// A node keeps the link that it has if possible, so a primary without a directory adopts the
    /// existing tree.
    fn attach_detached_nodes(&self, plan: &mut Plan, directory: &Directory) {
        let find_link = |plan: &Plan, index: usize| {
            let member = directory.get_member(&plan.addresses[index])?;
            plan.find_index(&member.report.linked_address)
        };
        let node_count = plan.addresses.len();
        let count_hops = |index: &usize| {
            let links = std::iter::successors(Some(*index), |node| find_link(plan, *node));
            let links = links.take_while(|node| *node != ROOT);
            links.take(node_count).count()
        };
        let mut detached_nodes =
            Vec::from_iter((1..node_count).filter(|i| plan.tree.nodes[*i].parent.is_none()));
        detached_nodes.sort_by_cached_key(count_hops);
        let mut detached_nodes = VecDeque::from(detached_nodes);
        while let Some(index) = detached_nodes.pop_front() {
            let state = &self.registrations[&plan.addresses[index]];
            match plan.find_slot(index, state, find_link(plan, index)) {
                // A displaced node has a worse class, so this ends.
                Some(slot) => detached_nodes.extend(plan.tree.fill_slot(index, slot)),
                None => plan.tree.attach_node(index, ROOT),
            }
        }
    }

    fn record_parent(
        &mut self,
        directory: &mut Directory,
        plan: &Plan,
        index: usize,
        now: Instant,
    ) {
        let node = &plan.tree.nodes[index];
        let child = plan.addresses[index].as_str();
        let parent = plan.addresses[node.parent.expect("all nodes are attached")].as_str();
        let previous = &get_registered_member(directory, child).assignment;
        if previous.as_ref().is_some_and(|a| a.parent == parent) {
            return;
        }
        let state = self.get_registration(child);
        state.move_time = None;
        if previous.is_some() && node.class != RelayClass::Lagging {
            state.catch_up_deadline = now + CATCH_UP_TIMEOUT;
        }
        self.last_assignment_number += 1;
        let assignment = Assignment {
            parent: parent.to_owned(),
            number: self.last_assignment_number,
        };
        tracing::debug!(child, parent, "assigned a parent");
        directory.modify_member(child, |member| member.assignment = Some(assignment));
    }

    fn get_registration(&mut self, address: &str) -> &mut Registration {
        (self.registrations.get_mut(address)).expect("a plan has only registered nodes")
    }
}

fn get_registered_member<'a>(directory: &'a Directory, address: &str) -> &'a Member {
    (directory.get_member(address)).expect("only the registry removes the primary's members")
}

/// A former primary counts as lagging until it reports as a voter.
fn is_lagging(Member { report, .. }: &Member) -> bool {
    (report.has_log && !report.is_log_current) || report.status.role == NodeRole::Primary
}

fn classify_member(member: &Member, is_lag_excused: bool) -> RelayClass {
    let is_serving = member.report.status.state == ServingState::Serving;
    match (is_serving, is_lagging(member)) {
        (true, true) if is_lag_excused => RelayClass::Serving,
        (_, true) => RelayClass::Lagging,
        _ if !member.report.has_log => RelayClass::WithoutLog,
        (true, false) => RelayClass::Serving,
        (false, false) => RelayClass::Syncing,
    }
}
