//! The primary's decisions about its directory: which nodes run, and which parent each read replica
//! has. An assignment lasts until there is a reason to change it, and a new primary inherits all of
//! them with its copy of the directory.

mod planning;
#[cfg(test)]
mod tests;

use super::directory::Directory;
use super::messages::{ClosedLink, Member, Report};
use super::reporter::compute_report_interval;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use vecgraft_model::NodeAddress;

/// A node is dropped when its second report in a row is overdue by this long.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A node whose link closed is dropped after this time, unless it reports on another link.
const RELINK_TIMEOUT: Duration = Duration::from_millis(100);
/// The time that a node gets to catch up after a move, an election, or the lag of its parent.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that begins to lag is blamed only after this time, in which its parent may report the same.
const BLAME_DELAY: Duration = Duration::from_millis(200);
/// For this long a node is not assigned to a parent that it could not reach.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);

struct Registration {
    expiry_time: Instant,
    /// A child has lost it. It is outside the tree until its next report.
    is_suspect: bool,
    /// Lag before this time is not the node's own fault.
    catch_up_deadline: Instant,
    /// When the node moves, if its slot is still unsuitable then.
    move_time: Option<Instant>,
    /// Each with the end of its `AVOIDANCE_PERIOD`.
    avoided_parents: Vec<(NodeAddress, Instant)>,
}

impl Registration {
    fn new(expiry_time: Instant, catch_up_deadline: Instant) -> Self {
        Self {
            expiry_time,
            is_suspect: false,
            catch_up_deadline,
            move_time: None,
            avoided_parents: Vec::new(),
        }
    }
}

pub(super) struct Registry {
    own_address: NodeAddress,
    /// The running nodes other than the primary.
    registrations: BTreeMap<NodeAddress, Registration>,
    last_assignment_number: u64,
}

impl Registry {
    pub fn inherit_directory(own_address: &str, directory: &mut Directory, now: Instant) -> Self {
        let create_entry = |address| {
            let expiry_time = now + compute_report_lifetime(directory);
            let registration = Registration::new(expiry_time, now + CATCH_UP_TIMEOUT);
            (address, registration)
        };
        let statuses = directory.list_recent_statuses(now).into_iter();
        let addresses = statuses.map(|status| status.address);
        let registrations: BTreeMap<_, _> = (addresses.filter(|address| address != own_address))
            .map(create_entry)
            .collect();
        let mut last_assignment_number = 0;
        for member in Vec::from_iter(directory.list_members().cloned()) {
            let number = member.assignment.map_or(0, |assignment| assignment.number);
            last_assignment_number = last_assignment_number.max(number);
            if !registrations.contains_key(&member.report.status.address) {
                directory.mark_lost(&member.report.status.address);
            }
        }
        Self {
            own_address: own_address.to_owned(),
            registrations,
            last_assignment_number,
        }
    }

    /// Returns true if the node needs a parent.
    pub fn add_report(&mut self, directory: &mut Directory, report: Report, now: Instant) -> bool {
        let address = &report.status.address;
        let previous = directory.get_member(address).filter(|m| !m.is_lost);
        let is_overtaken = previous.is_some_and(|previous| previous.report.id.is_after(report.id));
        if is_overtaken || *address == self.own_address {
            return false;
        }
        let mut assignment = previous.and_then(|previous| previous.assignment.clone());
        let age = Duration::from_millis(report.status.age_ms);
        let expiry_time = now + compute_report_lifetime(directory).saturating_sub(age);
        let registration = (self.registrations.entry(address.clone()))
            .or_insert_with(|| Registration::new(expiry_time, now));
        (registration.expiry_time, registration.is_suspect) = (expiry_time, false);
        if previous.is_some_and(|p| p.report.is_log_current) && !report.is_log_current {
            registration.catch_up_deadline = registration.catch_up_deadline.max(now + BLAME_DELAY);
        }
        if let Some(failure) = &report.parent_failure
            && assignment.take_if(|a| *a == failure.assignment).is_some()
        {
            let parent = &failure.assignment.parent;
            registration.catch_up_deadline = now + CATCH_UP_TIMEOUT;
            if !failure.was_linked {
                let avoided_parent = (parent.clone(), now + AVOIDANCE_PERIOD);
                registration.avoided_parents.push(avoided_parent);
            } else if let Some(parent) = self.registrations.get_mut(parent) {
                parent.is_suspect = true;
            }
        }
        let is_replica = !report.status.is_voter();
        let needs_parent = is_replica && assignment.is_none();
        let member = Member {
            report,
            assignment: assignment.filter(|_| is_replica),
            is_lost: false,
        };
        directory.insert_member(member, now);
        needs_parent
    }

    /// Ignores a link that the child has replaced, or was told to replace.
    pub fn record_closed_link(&mut self, directory: &Directory, link: &ClosedLink, now: Instant) {
        if let Some(member) = directory.get_member(&link.child)
            && member.report.id.process_id == link.report_id.process_id
            && !member.report.id.is_after(link.report_id)
            && (member.assignment.as_ref()).is_none_or(|a| a.parent == member.report.linked_address)
            && let Some(registration) = self.registrations.get_mut(&link.child)
        {
            registration.expiry_time = registration.expiry_time.min(now + RELINK_TIMEOUT);
        }
    }

    /// A configured voter stays in `directory`, as lost.
    pub fn remove_expired_nodes(&mut self, directory: &mut Directory, now: Instant) {
        let expired = (self.registrations).extract_if(.., |_, entry| entry.expiry_time <= now);
        expired.for_each(|(address, _)| directory.mark_lost(&address));
        let voters = directory.voters.clone();
        directory.retain_members(|m| !m.is_lost || voters.contains(&m.report.status.address));
    }
}

fn compute_report_lifetime(directory: &Directory) -> Duration {
    2 * compute_report_interval(directory.count_members()) + REPORT_TIMEOUT
}
