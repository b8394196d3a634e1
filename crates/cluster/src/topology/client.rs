//! Keeps a node that does not lead linked to its parent, and publishes what arrives there.
//!
//! A link is replaced only by one that works, so a false alarm interrupts nothing.

use super::link::{AcceptedBeacon, Link, LinkError, NewLink, unwrap_update};
use super::messages::{Assignment, DirectoryChanges, LINK_TIMEOUT, ParentFailure, Reply, Request};
use super::primary::maintain_registry;
use super::reporter::send_feedback;
use super::search::{Candidates, find_primary};
use crate::context::Context;
use crate::local_state::Event;
use futures_util::FutureExt;
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_consensus::Role;
use vecgraft_lifecycle::POLL_INTERVAL;
use vecgraft_model::NodeAddress;
use vecgraft_transport::TransportError;

/// A node asks the primary for another parent after this much silence: three heartbeats.
const PARENT_TIMEOUT: Duration = Duration::from_millis(300);
/// A node whose parent runs but has had no beacon for this long looks for the primary itself. An
/// election is usually over by then.
const BEACON_TIMEOUT: Duration = Duration::from_millis(1500);

pub(crate) async fn run_client(context: Arc<Context>) {
    let topology = &context.topology;
    let mut status = context.get_consensus().watch_status();
    let candidates = Candidates::new(context.config.seed_addresses.iter().cloned().collect());
    let is_leader = |role| matches!(role, Role::Leader { .. });
    loop {
        let current = status.borrow_and_update().clone();
        candidates.lock().extend(current.voters.iter().cloned());
        let run_role = async {
            if is_leader(current.role) {
                *topology.problem.lock() = None;
                maintain_registry(&context).await;
            } else {
                *topology.registry.lock() = None;
                Client::new(&context, &candidates).run().await;
            }
        };
        let leader_changed = status.wait_for(|status| {
            status.leader_address != current.leader_address
                || (status.voters.iter()).any(|voter| !current.voters.contains(voter))
                || is_leader(status.role) != is_leader(current.role)
        });
        tokio::select! {
            () = run_role => {}
            is_stopped = async { leader_changed.await.is_err() } => if is_stopped {
                return;
            }
        }
        topology.clear_primary();
    }
}

/// The link that a node is trying to open.
#[derive(Clone, PartialEq)]
enum Goal {
    None,
    Primary { has_parent: bool },
    Parent(Assignment),
}

struct ActiveLink {
    link: Link,
    /// The reader's read count, and when it last changed.
    activity: (u64, Instant),
    _feedback_task: AbortOnDropHandle<()>,
}

struct Client<'a> {
    context: &'a Arc<Context>,
    candidates: &'a Candidates,
    active: Option<ActiveLink>,
    /// The last beacon, and when it arrived.
    beacon: Option<(AcceptedBeacon, Instant)>,
    assignment: Option<Assignment>,
}

impl<'a> Client<'a> {
    fn new(context: &'a Arc<Context>, candidates: &'a Candidates) -> Self {
        context.topology.report_state.lock().parent_failure = None;
        Self {
            context,
            candidates,
            active: None,
            beacon: None,
            assignment: None,
        }
    }

    async fn run(mut self) {
        let (mut goal, mut attempt) = (Goal::None, pending().boxed());
        loop {
            self.check_timeouts();
            let next_goal = self.choose_goal();
            if next_goal != goal {
                goal = next_goal;
                attempt = self.open_link(goal.clone()).boxed();
            }
            let receive_reply = async {
                match &mut self.active {
                    Some(active) => active.link.reader.receive().await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                result = &mut attempt => {
                    self.finish_attempt(&goal, result);
                    (goal, attempt) = (Goal::None, pending().boxed());
                }
                reply = receive_reply => if let Err(error) = self.handle_reply(reply) {
                    self.close_link(error);
                },
                () = sleep(POLL_INTERVAL) => {}
            }
        }
    }

    fn check_timeouts(&mut self) {
        if let Some(active) = &mut self.active {
            let read_count = active.link.reader.watch_progress().get_read_count();
            if read_count != active.activity.0 {
                active.activity = (read_count, Instant::now());
            } else if active.activity.1.elapsed() > LINK_TIMEOUT {
                let timeout_ms = LINK_TIMEOUT.as_millis();
                self.close_link(TransportError::Idle { timeout_ms }.into());
            }
        }
        if self.get_beacon_age() > LINK_TIMEOUT {
            self.context.topology.clear_primary();
        }
    }

    fn get_beacon_age(&self) -> Duration {
        (self.beacon.as_ref()).map_or(Duration::MAX, |(_, receive_time)| receive_time.elapsed())
    }

    fn choose_goal(&self) -> Goal {
        let active = self.active.as_ref();
        let Some(active) = active.filter(|active| active.activity.1.elapsed() <= PARENT_TIMEOUT)
        else {
            return Goal::Primary { has_parent: false };
        };
        let (beacon, _) = self.beacon.as_ref().expect("a link begins with a beacon");
        let is_on_primary = active.link.address == beacon.timed.beacon.address;
        let state = self.context.topology.report_state.lock();
        let has_failed =
            |a: &Assignment| (state.parent_failure.as_ref()).is_some_and(|f| f.assignment == *a);
        match &self.assignment {
            _ if self.get_beacon_age() > BEACON_TIMEOUT => Goal::Primary { has_parent: true },
            _ if self.is_voter() && !is_on_primary => Goal::Primary { has_parent: false },
            Some(assignment)
                if assignment.parent != active.link.address
                    && beacon.is_inheritable()
                    && !has_failed(assignment) =>
            {
                Goal::Parent(assignment.clone())
            }
            _ => Goal::None,
        }
    }

    fn is_voter(&self) -> bool {
        self.context.get_role() != Role::Observer
    }

    fn open_link(&self, goal: Goal) -> impl Future<Output = Result<NewLink, LinkError>> + use<'a> {
        let (context, candidates) = (self.context, self.candidates);
        let previous = self.beacon.as_ref().map(|(beacon, _)| beacon.clone());
        async move {
            match goal {
                Goal::None => pending().await,
                Goal::Primary { has_parent } => {
                    Ok(find_primary(context, candidates, has_parent).await)
                }
                Goal::Parent(Assignment { parent, .. }) => {
                    Link::open(context, &parent, Request::LinkToAnyNode, previous.as_ref()).await
                }
            }
        }
    }

    fn finish_attempt(&mut self, goal: &Goal, result: Result<NewLink, LinkError>) {
        let new = match result {
            Ok(new) => new,
            Err(error) => {
                tracing::info!(%error, "cannot reach the assigned parent");
                return self.report_parent_failure(matches!(error, LinkError::NoPrimary));
            }
        };
        if *goal == (Goal::Primary { has_parent: false }) && self.is_linked_to_parent() {
            self.report_parent_failure(true);
        }
        *self.context.topology.problem.lock() = None;
        let (address, request_time) = (new.link.address.clone(), new.link.request_time);
        tracing::debug!(address, "opened a link");
        self.publish_update(&address, Some(new.beacon), new.changes, true);
        let feedback = send_feedback(self.context.clone(), new.writer, address, request_time);
        self.active = Some(ActiveLink {
            link: new.link,
            activity: (0, Instant::now()),
            _feedback_task: AbortOnDropHandle::new(tokio::spawn(feedback)),
        });
    }

    fn is_linked_to_parent(&self) -> bool {
        let pair = self.active.as_ref().zip(self.assignment.as_ref());
        pair.is_some_and(|(active, assignment)| active.link.address == assignment.parent)
    }

    fn report_parent_failure(&self, was_linked: bool) {
        let topology = &self.context.topology;
        let failure = self.assignment.clone().map(|assignment| ParentFailure {
            assignment,
            was_linked,
        });
        if let Some(ParentFailure { assignment, .. }) = &failure {
            tracing::info!(
                was_linked,
                "asking to replace the parent {}",
                assignment.parent
            );
        }
        topology.report_state.lock().parent_failure = failure;
        topology.feedback_signal.notify_one();
    }

    fn close_link(&mut self, error: LinkError) {
        let is_transport_error = matches!(error, LinkError::Transport(_));
        if is_transport_error && self.is_linked_to_parent() {
            self.report_parent_failure(true);
        }
        let address = self.active.take().expect("a link is open").link.address;
        tracing::info!(address, %error, "lost the link");
        match is_transport_error {
            true => self.context.topology.forget_primary(&address),
            false => self.context.topology.clear_primary(),
        }
    }

    fn handle_reply(&mut self, reply: Result<Reply, TransportError>) -> Result<(), LinkError> {
        let mut update = unwrap_update(reply?)?;
        let link = &mut self.active.as_mut().expect("a link is open").link;
        let previous = self.beacon.as_ref().map(|(beacon, _)| beacon);
        if update.beacon.is_none() {
            self.context.topology.clear_primary();
        }
        let beacon = link.accept_beacon(self.context, &mut update, previous)?;
        let previous_id = previous.map(|previous| previous.timed.beacon.id);
        let beacon = beacon.filter(|beacon| Some(beacon.timed.beacon.id) != previous_id);
        let address = link.address.clone();
        self.publish_update(&address, beacon, update.changes, false);
        Ok(())
    }

    fn publish_update(
        &mut self,
        linked_address: &str,
        beacon: Option<AcceptedBeacon>,
        changes: DirectoryChanges,
        is_first: bool,
    ) {
        let (context, topology, now) = (self.context, &self.context.topology, Instant::now());
        let mut directory = topology.directory.lock();
        directory.apply_changes(changes, is_first, now);
        let Some(beacon) = beacon else { return };
        let (timed, primary_address) = (&beacon.timed, &beacon.timed.beacon.address);
        directory.beacon_time = now;
        directory.voters.clone_from(&timed.beacon.voters);
        let own_member = directory.get_member(&context.config.address);
        let assignment = own_member.and_then(|member| member.assignment.clone());
        drop(directory);
        self.candidates.lock().extend(timed.beacon.voters.clone());
        self.update_assignment(assignment, primary_address, linked_address);
        if beacon.confirmed_index.is_some() {
            let applied_index = context.local.get_cursor().log_index;
            let mut lag = topology.lag.lock();
            lag.add_sample(timed.time, timed.beacon.commit_index, applied_index);
        }
        let upstream = match &self.assignment {
            _ if self.is_voter() => Some(primary_address.clone()),
            assignment => assignment.as_ref().map(|a| a.parent.clone()),
        };
        // A new read replica waits for its assignment, so that it does not stream from the primary.
        if let Some(upstream) = upstream {
            let view = Arc::new(beacon.create_view(upstream));
            topology.primary.send_replace(Some(view));
        }
        let relayed_beacon = beacon.confirmed_index.map(|_| timed.clone());
        topology.relayed_beacon.send_replace(relayed_beacon);
        context.handle_event(Event::Tick);
        self.beacon = Some((beacon, now));
    }

    /// A relay's copy of the directory can be older than the one that named the relay.
    fn update_assignment(&mut self, next: Option<Assignment>, primary: &NodeAddress, linked: &str) {
        let is_same_primary =
            (self.beacon.as_ref()).is_some_and(|(b, _)| b.timed.beacon.address == *primary);
        let is_older = |next: &Assignment| {
            let current = self.assignment.as_ref();
            linked != primary && is_same_primary && current.is_some_and(|c| c.number > next.number)
        };
        if self.is_voter() {
            self.assignment = None;
        } else if let Some(next) = next.filter(|next| !is_older(next)) {
            let mut state = self.context.topology.report_state.lock();
            state.parent_failure.take_if(|f| f.assignment != next);
            self.assignment = Some(next);
        }
    }
}
