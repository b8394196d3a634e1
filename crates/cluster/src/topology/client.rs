//! Finds the primary and polls it, on every node that does not lead.
//!
//! Invariant: a node neither registers with, nor publishes the view of, a primary whose history has
//! lost writes that the node holds.

use super::flag_nodes::list_mixed_clusters;
use super::get_cluster_id;
use super::messages::{Claim, LogReport, NodeList, Poll, PollReply, Redirect, Report};
use super::node_list::{MAX_STREAMED_LIST_AGE, NODE_LIST_INTERVAL, record_list};
use super::traffic_limits::{MAX_SMALL_NODE_COUNT, get_replica_poll_interval};
use crate::context::Context;
use crate::local_state::Event;
use crate::stream::get_resume_index;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::{sleep, sleep_until};
use vecgraft_consensus::{LogEnd, PeerState, Role};
use vecgraft_lifecycle::{POLL_INTERVAL, PrimaryView};
use vecgraft_model::{HistoryRelation, Lineage, NodeAddress, NodeRole, Position};
use vecgraft_transport::{PeerConnection, Service, TransportError};

/// Beyond the round trip.
const POLL_TIMEOUT: Duration = Duration::from_millis(1200);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// For read replicas, which become the primary only by `FAILOVER FORCE`.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
enum PollError {
    #[error("{0}")]
    Transport(#[from] TransportError),
    #[error("it is not the primary")]
    Redirected(Box<Redirect>),
    #[error("it is still loading its data, or no quorum has confirmed it")]
    Unconfirmed,
    #[error(
        "its history lacks this node's writes after position {0}, so it may have an old disk; \
         this node keeps its data: send it FAILOVER FORCE once that primary is stopped, or empty \
         its data directory to follow that primary"
    )]
    Diverged(Position),
    #[error(
        "it belongs to another cluster; this node keeps its data: empty its data directory to \
         follow that primary"
    )]
    OtherCluster,
    #[error(
        "it belongs to another cluster than this node's data directory: empty that directory to \
         follow it"
    )]
    OtherDirectory,
    #[error(
        "it has an old disk and has stopped serving; this node keeps its data: send FAILOVER FORCE \
         to the node whose data must survive"
    )]
    OldDisk,
    #[error(
        "this node is empty, and its flags name nodes of several clusters ({}): correct them, or \
         give each cluster its own --cluster-name",
        .0.join(", ")
    )]
    MixedClusters(Vec<NodeAddress>),
    #[error("consensus has not selected it as the primary of this empty voter")]
    NotSelected,
    #[error("this node has yet to redo its log")]
    Redoing,
    #[error("{0}")]
    ForeignPeer(String),
}

/// A connection to a primary whose history this node accepted.
struct PrimaryLink {
    connection: PeerConnection,
    view: Option<PrimaryView>,
    nodes: Option<Arc<NodeList>>,
    node_count: usize,
    voters: Vec<NodeAddress>,
    /// The shortest time that the handshake or a poll took for one.
    round_trip: Duration,
    /// The last leader that consensus named before this connection was opened.
    leader_address: Option<NodeAddress>,
}

pub(crate) async fn run_client(context: Arc<Context>) {
    let mut status = context.get_consensus().watch_status();
    let mut candidates = BTreeSet::from_iter(context.config.seed_addresses.iter().cloned());
    // The log of a moved directory names only former addresses.
    candidates.extend(context.config.voters.iter().cloned());
    // Outlasts a probe of consensus that times out, so that a sync over a slow link continues.
    let mut last_leader_address = None;
    loop {
        let current = status.borrow_and_update().clone();
        last_leader_address = current.leader_address.clone().or(last_leader_address);
        candidates.extend(current.voters.iter().cloned());
        let stay_connected = async {
            if matches!(current.role, Role::Leader { .. }) {
                *context.topology.problem.lock() = None;
                std::future::pending::<()>().await;
            }
            let link =
                find_primary(&context, &mut candidates, last_leader_address.as_deref()).await;
            let error = poll_primary(&context, link, &mut candidates).await;
            tracing::info!(%error, "lost the primary");
        };
        let leader_changed = status.wait_for(|status| {
            status.leader_address != current.leader_address
                || status
                    .voters
                    .iter()
                    .any(|voter| !current.voters.contains(voter))
                || matches!(status.role, Role::Leader { .. })
                    != matches!(current.role, Role::Leader { .. })
        });
        tokio::select! {
            () = stay_connected => {}
            is_stopped = async { leader_changed.await.is_err() } => if is_stopped {
                return;
            }
        }
        context.topology.primary.send_replace(None);
        context.topology.upstream.set_assignment(None);
    }
}

/// Probes all known addresses at once, so that a paused node delays nothing.
async fn find_primary(
    context: &Context,
    candidates: &mut BTreeSet<NodeAddress>,
    leader_address: Option<&str>,
) -> PrimaryLink {
    let probe_after = async |address: NodeAddress, delay: Duration| {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        (probe_node(context, &address, leader_address).await, address)
    };
    let mut probes = FuturesUnordered::new();
    let mut probed_addresses = BTreeSet::from([context.config.address.clone()]);
    let mut new_addresses: Vec<_> = candidates.iter().cloned().collect();
    new_addresses.extend(context.get_consensus_status().leader_address);
    new_addresses.extend(context.get_consensus().list_uninformed_nodes());
    let directory = &context.topology.directory;
    new_addresses.extend(directory.lock().list_addresses());
    loop {
        for address in new_addresses.drain(..) {
            if probed_addresses.insert(address.clone()) {
                probes.push(probe_after(address, Duration::ZERO));
            }
        }
        let Some((result, address)) = probes.next().await else {
            return std::future::pending().await;
        };
        let error = match result {
            Ok(link) => return link,
            Err(error) => error,
        };
        match error {
            PollError::Redirected(redirect) => {
                if redirect.has_old_disk && redirect.cluster_id == get_cluster_id(context) {
                    let nonce = redirect.status.history_point.map(|point| point.nonce);
                    *context.topology.old_disk_nonce.lock() = nonce;
                    report_problem(context, &address, &PollError::OldDisk);
                } else if redirect.has_old_disk && get_cluster_id(context).is_some() {
                    report_problem(context, &address, &PollError::OtherCluster);
                }
                new_addresses = record_redirect(context, *redirect);
                candidates.extend(new_addresses.iter().cloned());
            }
            PollError::NotSelected | PollError::Redoing => {}
            _ => {
                report_problem(context, &address, &error);
                directory.lock().record_failure(&address);
            }
        }
        let delay = match candidates.contains(&address) {
            true => PROBE_INTERVAL,
            false => SLOW_PROBE_INTERVAL,
        };
        probes.push(probe_after(address, delay));
    }
}

/// Fails if this node has no lineage to compare, and its directory is bound to another cluster id
/// than `peer_id`.
fn check_bound_cluster(context: &Context, peer_id: Option<u64>) -> Result<(), PollError> {
    let ids = peer_id.zip(context.get_consensus().get_bound_cluster_id());
    match ids.is_some_and(|(peer_id, own_id)| peer_id != own_id)
        && get_cluster_id(context).is_none()
    {
        true => Err(PollError::OtherDirectory),
        false => Ok(()),
    }
}

/// Returns the addresses that `redirect` names.
fn record_redirect(
    context: &Context,
    Redirect {
        status,
        voters,
        cluster_id,
        ..
    }: Redirect,
) -> Vec<NodeAddress> {
    let addresses = status.primary_address.iter().chain(&voters);
    let addresses = addresses.cloned().collect();
    // The address of a known node can now be that of a node of another cluster.
    if (cluster_id.zip(get_cluster_id(context))).is_some_and(|(other, own)| other != own) {
        context
            .topology
            .directory
            .lock()
            .record_failure(&status.address);
        return addresses;
    }
    if context.topology.list_reported_voters().is_empty() {
        context.topology.directory.lock().voters = voters;
    }
    let known_voters = context.list_voters();
    let mut directory = context.topology.directory.lock();
    directory.renew_status(status, &known_voters, Instant::now());
    addresses
}

/// A refusal replaces any recorded problem, and an unreachable node replaces none.
fn report_problem(context: &Context, address: &str, error: &PollError) {
    use TransportError::{Closed, HandshakeTimeout, Idle, Io};
    let is_unreachable = matches!(
        error,
        PollError::Transport(Io(_) | Closed | HandshakeTimeout { .. } | Idle { .. })
    );
    let text = match is_unreachable {
        true => format!("no primary is reachable; {address}: {error}"),
        false => format!("cannot follow {address}: {error}"),
    };
    let mut problem = context.topology.problem.lock();
    // The advice for a node with the later writes would mislead here, and consensus gives its own.
    if context.get_consensus_status().is_fenced {
        *problem = None;
        return;
    }
    if problem
        .as_ref()
        .is_none_or(|old| !is_unreachable && *old != text)
    {
        tracing::warn!("{text}");
        *problem = Some(text);
    }
}

async fn probe_node(
    context: &Context,
    address: &str,
    leader_address: Option<&str>,
) -> Result<PrimaryLink, PollError> {
    let transport = &context.config.transport;
    let connection = (transport.connect_to_any_node(address, Service::Topology)).await?;
    // With a name, the handshake has excluded other clusters.
    if transport.get_cluster_name().is_none()
        && context.get_role() == Role::ReadReplica
        && (get_cluster_id(context).or(context.get_consensus().get_bound_cluster_id())).is_none()
        && let Some(addresses) = list_mixed_clusters(&context.config).await
    {
        return Err(PollError::MixedClusters(addresses));
    }
    let mut link = PrimaryLink {
        round_trip: connection.get_round_trip(),
        connection,
        view: None,
        nodes: None,
        node_count: 0,
        voters: Vec::new(),
        leader_address: leader_address.map(Into::into),
    };
    let poll = Poll {
        needs_nodes: true,
        address: Some(context.config.address.clone()),
        ..Poll::default()
    };
    link.send_poll(context, &poll).await?;
    Ok(link)
}

async fn poll_primary(
    context: &Context,
    mut link: PrimaryLink,
    candidates: &mut BTreeSet<NodeAddress>,
) -> PollError {
    let topology = &context.topology;
    *topology.problem.lock() = None;
    let (mut poll_time, mut accepts_writes) = (Instant::now(), false);
    loop {
        if let Some(list) = link.nodes.take() {
            accepts_writes = list.nodes.iter().any(|node| node.role == NodeRole::Primary);
            candidates.extend(link.voters.iter().cloned());
            topology.directory.lock().voters.clone_from(&link.voters);
            record_list(context, list, Instant::now());
        }
        let (poll_interval, list_interval) = match context.get_role() == Role::ReadReplica
            && link.node_count > MAX_SMALL_NODE_COUNT
        {
            true => (
                get_replica_poll_interval(link.node_count),
                MAX_STREAMED_LIST_AGE,
            ),
            false => (POLL_INTERVAL, NODE_LIST_INTERVAL),
        };
        topology.lag.lock().poll_interval = poll_interval;
        topology
            .primary
            .send_replace(link.view.clone().map(Arc::new));
        context.handle_event(Event::Tick);
        tokio::select! {
            () = sleep_until(poll_time.into()) => {}
            () = topology.upstream.poll_request.notified() => {}
        }
        poll_time = Instant::now() + poll_interval;
        let list_time = topology.directory.lock().list_time;
        let store = context.local.get_serving_store().map(|store| store.clone());
        let poll = Poll {
            report: Some(build_report(context, link.round_trip)),
            // Sentinel clients wait for the list in which a new primary accepts writes.
            needs_nodes: !accepts_writes
                || list_time.is_none_or(|time| time.elapsed() + link.round_trip >= list_interval),
            query_samples: store.map_or_else(Vec::new, |store| store.take_query_samples()),
            ..Poll::default()
        };
        if let Err(error) = link.send_poll(context, &poll).await {
            return error;
        }
    }
}

fn build_report(context: &Context, round_trip: Duration) -> Report {
    let topology = &context.topology;
    let is_following = topology.upstream.is_requested() || context.get_role() == Role::Follower;
    let bounds = context.log.get_bounds();
    Report {
        status: context.get_status(),
        log: is_following.then(|| LogReport {
            first_index: bounds.first_index,
            resume_index: get_resume_index(bounds),
            lag: (topology.lag.lock()).get_excess_lag(
                Instant::now(),
                bounds.commit_index,
                round_trip,
            ),
        }),
        failed_upstream: topology.upstream.take_failed_address(),
        round_trip,
    }
}

/// Returns the view of a leadership whose history ends at `end`, unless consensus rejects that.
async fn create_view(
    context: &Context,
    primary: PeerState,
    end: LogEnd,
) -> Result<PrimaryView, PollError> {
    let consensus = context.get_consensus();
    let replaces_old_disk =
        (consensus.check_primary(&primary, end.clone()).await).map_err(PollError::ForeignPeer)?;
    let restored_id = consensus.get_restored_cluster_id();
    Ok(PrimaryView {
        history_id: primary.get_history_id(),
        continues_backup: restored_id.is_some() && restored_id == end.lineage.get_cluster_id(),
        replaces_old_disk,
        address: primary.address,
        lineage: end.lineage.into(),
        position: end.position,
        confirmed_index: None,
    })
}

impl PrimaryLink {
    /// Tells the primary with `lineage` that it has lost writes. The next probe repeats a claim that fails.
    /// `diverged_history` is this node's, if it is a branch of the same cluster without a force.
    async fn send_claim(
        &mut self,
        context: &Context,
        lineage: &Lineage,
        diverged_history: Option<(Lineage, Position)>,
    ) {
        let has_diverged = diverged_history.is_some();
        let status = context.get_consensus_status();
        // Release 0.4.0 compares only the voters, and takes the claim for that of such a replica.
        let voters = match has_diverged && status.role == Role::ReadReplica && !status.is_fenced {
            true => context.get_consensus().list_committed_voters(),
            false => Vec::new(),
        };
        let state = context.get_consensus().read_claimant_state().await;
        if state.is_some() || !voters.is_empty() {
            let claim = Some(Claim {
                address: context.config.address.clone(),
                nonce: lineage.get_latest_nonce(),
                voters,
                state,
                early_end: diverged_history
                    .and_then(|(own, position)| own.find_early_end(position, lineage)),
            });
            let poll = Poll {
                claim,
                ..Poll::default()
            };
            drop(self.connection.send(&poll).await);
        }
    }

    async fn send_poll(&mut self, context: &Context, poll: &Poll) -> Result<(), PollError> {
        // The local history is read first, so it is never ahead of the reply of its own primary.
        let lifecycle = context.local.get_lifecycle();
        let history = (lifecycle.get_local_history()).map(|(l, position)| (l.clone(), position));
        let applied_index = lifecycle.progress.cursor.log_index;
        drop(lifecycle);
        let send_time = Instant::now();
        self.connection.send(poll).await?;
        let idle_timeout = POLL_TIMEOUT + self.round_trip;
        let reply = match self.connection.receive_unless_idle(idle_timeout).await? {
            PollReply::Redirect(redirect) => {
                check_bound_cluster(context, redirect.bound_cluster_id)?;
                return Err(PollError::Redirected(redirect));
            }
            PollReply::Primary(reply) => *reply,
        };
        self.round_trip = self.round_trip.min(send_time.elapsed());
        if let Some(primary) = &reply.peer_state {
            check_bound_cluster(context, primary.get_cluster_id())?;
        }
        // Without a cluster id, only consensus can tell the primary of this voter from that of
        // another cluster. It contacts no leader while the log has failed.
        if get_cluster_id(context).is_none()
            && self.view.is_none()
            && self.leader_address.as_ref() != Some(&reply.address)
            && context.get_role() == Role::Recovering
            && context.log.get_failure().is_none()
        {
            return Err(PollError::NotSelected);
        }
        let view = match (reply.lineage, reply.peer_state) {
            (Some(lineage), Some(primary)) => {
                let position = reply.position;
                let own = context.get_consensus().read_peer_state().await;
                if own.is_some_and(|own| own.knows_force_after(&primary)) {
                    self.send_claim(context, &lineage, None).await;
                }
                create_view(context, primary, LogEnd { lineage, position }).await?
            }
            (Some(_), None) => return Err(PollError::Unconfirmed),
            (None, _) => self.view.take().ok_or(PollError::Unconfirmed)?,
        };
        let view = PrimaryView {
            position: reply.position,
            confirmed_index: reply.confirmed_index,
            ..view
        };
        match (history.as_ref()).map(|(lineage, position)| view.relate_history(lineage, *position))
        {
            Some(HistoryRelation::Diverged { .. } | HistoryRelation::OtherCluster)
                if !reply.is_history_complete =>
            {
                return Err(PollError::Unconfirmed);
            }
            Some(HistoryRelation::Diverged { fork_position }) => {
                if history
                    .as_ref()
                    .is_some_and(|(lineage, _)| !view.is_forced_after(lineage))
                {
                    self.send_claim(context, &view.lineage, history).await;
                }
                return Err(PollError::Diverged(fork_position));
            }
            // A restored node has its backup's lineage until it has applied the cluster's first record.
            Some(HistoryRelation::OtherCluster)
                if view.lineage.get_cluster_id()
                    == context.get_consensus().get_bound_cluster_id() =>
            {
                let is_redoing = applied_index < context.log.get_bounds().commit_index;
                return Err(if is_redoing {
                    PollError::Redoing
                } else {
                    PollError::OtherCluster
                });
            }
            Some(HistoryRelation::OtherCluster) => {
                self.send_claim(context, &view.lineage, None).await;
                return Err(PollError::OtherCluster);
            }
            Some(HistoryRelation::Superseded { fork_position }) => {
                let last_position = history.map_or(fork_position, |(_, position)| position);
                let mut positions = context.topology.abandoned_positions.lock();
                let entry = positions.entry(fork_position).or_default();
                *entry = last_position.max(*entry);
            }
            _ => {}
        }
        (context.get_consensus()).record_primary_time(reply.cluster_unix_ms, send_time);
        if view.confirmed_index.is_some() && !context.local.get_lifecycle().has_abandoned_log(&view)
        {
            let applied_index = context.local.get_cursor().log_index;
            let mut lag = context.topology.lag.lock();
            lag.add_sample(send_time, reply.commit_index, applied_index);
        }
        let relay_delay = (reply.assignment.as_ref()).map_or(Duration::ZERO, |new| new.relay_delay);
        *context.topology.round_trip.lock() = self.round_trip + relay_delay;
        context.topology.upstream.set_assignment(reply.assignment);
        *context.topology.reported_backlog_index.lock() = reply.backlog_index;
        self.view = Some(view);
        (self.nodes, self.node_count) = (reply.nodes, reply.node_count);
        self.voters = reply.voters;
        Ok(())
    }
}
