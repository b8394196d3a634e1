//! What a node says about itself: its status, and why it refuses a read or a write.

use crate::context::Context;
use crate::local_state::Lifecycle;
use futures_util::FutureExt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::task::unconstrained;
use vecgraft_consensus::{ProposeError, Role};
use vecgraft_lifecycle::State;
use vecgraft_model::{
    ClusterVersion, CommandError, HistoryPoint, NodeAddress, NodeRole, NodeStatus, ServingState,
};

/// Followers elect no other primary before this much silence.
const MIN_SUCCESSION_TIME: Duration = Duration::from_secs(1);

impl Context {
    pub fn get_primary_address(&self) -> Option<NodeAddress> {
        let connected_primary = self.topology.get_primary().map(|view| view.address.clone());
        self.get_consensus_status()
            .leader_address
            .or(connected_primary)
    }

    /// Returns the configured voters. A node outside the Raft group knows them from the primary.
    pub fn list_voters(&self) -> Vec<NodeAddress> {
        let consensus = self.get_consensus_status();
        let reported_voters = self.topology.list_reported_voters();
        let prefers_reported = match consensus.role {
            Role::Leader { .. } | Role::Follower => false,
            Role::Recovering => self.topology.get_primary().is_some(),
            Role::ReadReplica => !reported_voters.is_empty(),
        };
        match prefers_reported {
            true => reported_voters,
            false => consensus.voters,
        }
    }

    pub fn list_nodes(&self) -> Vec<NodeStatus> {
        let voters = self.list_voters();
        self.topology.list_nodes(self.get_status(), &voters)
    }

    /// Returns the rank of the log's last entry, committed or not, as text that sorts in the order
    /// of `PeerState::get_log_rank`. Returns `None` if the log has failed, and instead of waiting for
    /// the disk: consensus reads the same headers periodically, and caches them.
    pub fn format_log_rank(&self) -> Option<String> {
        let history = self
            .local
            .get_lifecycle()
            .get_local_history()
            .map(|(lineage, _)| lineage.get_latest_nonce());
        let follows_old_disk = history
            .flatten()
            .is_some_and(|nonce| Some(nonce) == *self.topology.old_disk_nonce.lock());
        let (history_id, last_log_id) = if self.get_consensus_status().is_fenced || follows_old_disk
        {
            // A start as the only voter has given an old disk a later term than the current log.
            (0, None)
        } else {
            let _runtime_guard = self.runtime.enter();
            let state = unconstrained(self.consensus.get()?.read_peer_state());
            state.now_or_never()??.get_log_rank()
        };
        let (term, session_id, index) = last_log_id.map_or((0, 0, 0), |id| {
            (id.leader_id.term, id.leader_id.node_id, id.index)
        });
        Some(format!(
            "{history_id:020}-{term:020}-{session_id:020}-{index:020}"
        ))
    }

    pub fn describe_loading(&self) -> CommandError {
        let status = self.get_status();
        let mut text = format!(
            "the node is not serving yet: state is {}",
            status.state.get_name()
        );
        if let Some(progress) = status.sync_progress {
            let percent = 100 * progress.received_bytes / progress.total_bytes.max(1);
            text += &format!(", {percent}% of {} bytes loaded", progress.total_bytes);
        } else {
            text += &format!(", position is {}", status.position);
        }
        if !status.detail.is_empty() {
            text += &format!("; {}", status.detail);
        }
        CommandError::Loading(text)
    }

    /// Returns the error for a write on a node that does not accept writes.
    pub fn describe_write_refusal(&self) -> CommandError {
        let own_address = &self.config.address;
        if (self.is_only_voter() || self.is_leader()) && self.local.get_serving_store().is_none() {
            return self.describe_loading();
        }
        if let Some(reason) = self.get_consensus().describe_fork() {
            return CommandError::ReadOnly(reason);
        }
        if self.get_consensus().check_write_quorum() == Err(ProposeError::NoQuorum) {
            return describe_missing_quorum();
        }
        let primary_address = self.get_primary_address();
        CommandError::ReadOnly(match primary_address.filter(|a| a != own_address) {
            Some(address) => format!("this node is a replica; the primary is {address}"),
            None => "this node is not the primary, and knows of none".into(),
        })
    }

    pub fn get_status(&self) -> NodeStatus {
        let consensus = self.get_consensus_status();
        let lifecycle = self.local.get_lifecycle();
        let diagnostics = self.local.diagnostics.lock().clone();
        let (cursor, state) = (lifecycle.progress.cursor, lifecycle.get_serving_state());
        let fork = self
            .consensus
            .get()
            .and_then(|consensus| consensus.describe_fork());
        let role = match consensus.role {
            Role::Leader { .. }
                if fork.is_none()
                    && self.writes.is_accepting()
                    && state == ServingState::Serving =>
            {
                NodeRole::Primary
            }
            Role::ReadReplica => NodeRole::ReadReplica,
            _ => NodeRole::Voter,
        };
        let memory_excess =
            (self.local.memory_excess.lock().clone()).filter(|_| lifecycle.store.is_some());
        // Without a primary, operators look for a node with all vectors to send `FAILOVER FORCE` to.
        let awaits_first_checkpoint = self.config.data_directory.is_some()
            && !lifecycle.is_recoverable
            && diagnostics.checkpoint_problem.is_none()
            && self.topology.get_primary().is_some();
        let problems = [
            self.log.get_failure().map(|failure| failure.to_string()),
            lifecycle.damage.clone(),
            memory_excess.clone(),
            diagnostics.disk_problem,
            (diagnostics.checkpoint_problem)
                .filter(|_| lifecycle.is_complete() && !lifecycle.is_recoverable),
            diagnostics.stream_problem,
            // Distinguishes a node that can soon be forced from one without a copy of the data.
            (lifecycle.state == State::Restoring).then(|| "loading the data directory".to_owned()),
            (lifecycle.needs_vectors() && state != ServingState::Serving)
                .then(|| "waiting for the vectors".to_owned()),
            diagnostics.vector_problem,
            self.topology.get_problem(),
            Some(consensus.detail).filter(|detail| !detail.is_empty()),
            fork.map(|reason| format!("writes are refused: {reason}")),
            self.describe_refused_writes(),
            self.describe_unreachable_voter(),
            diagnostics
                .write_limit
                .filter(|_| role == NodeRole::Primary),
        ];
        let lag = match role {
            // After a pause, a request can precede the consensus task that ends the leadership.
            NodeRole::Primary => (self.get_consensus().get_quorum_contact_time()).map_or_else(
                || self.topology.get_lag(cursor.log_index),
                |time| match time.elapsed() {
                    silence if silence >= MIN_SUCCESSION_TIME => silence,
                    _ => Duration::ZERO,
                },
            ),
            _ => self.topology.get_lag(cursor.log_index),
        };
        let primary_address = self.get_primary_address();
        // A redo holds the store's lock almost without a break. The threads that accept connections
        // and answer probes call this method, and must not wait for it.
        let store = (lifecycle.store.as_deref()).filter(|_| !lifecycle.is_redoing());
        // A read sees a position before the applier reports it to the lifecycle.
        let cursor = (store.filter(|_| state == ServingState::Serving))
            .map_or(cursor, |store| store.get_cursor());
        let mut status = NodeStatus {
            address: self.config.address.clone(),
            role,
            is_recovering: match consensus.role {
                Role::Recovering => true,
                Role::Leader { .. } | Role::Follower => !lifecycle.is_voting(),
                Role::ReadReplica => false,
            },
            state,
            is_ready: false,
            age_ms: 0,
            detail: problems
                .into_iter()
                .flatten()
                .collect::<Vec<_>>()
                .join("; "),
            position: cursor.position,
            history_point: lifecycle.get_history().and_then(|(lineage, position)| {
                let nonce = lineage.get_latest_nonce()?;
                Some(HistoryPoint { nonce, position })
            }),
            applied_index: cursor.log_index,
            shard_count: self.config.shard_count,
            key_count: store.map_or(0, |store| store.get_key_count()),
            lag_ms: lag.as_millis() as u64,
            last_sync_mode: lifecycle.sync_mode,
            last_sync_bytes: (self.transfer.get()).map_or(0, |own| own.get_first_stage_bytes()),
            rebuild_count: lifecycle.rebuild_count,
            holds_shared_graph: store.is_some_and(|store| store.holds_shared_graph()),
            local_vector_percent: match state {
                ServingState::Syncing => 0,
                _ => lifecycle.progress.local_vector_percent,
            },
            awaits_first_checkpoint,
            stores_vectors_on_disk: store.map_or(
                matches!(self.config.vector_storage, crate::VectorStorage::Disk),
                |store| store.options.vector_storage.is_disk(),
            ),
            memory_limit_bytes: self.config.memory_limit_bytes,
            exceeds_memory_limit: memory_excess.is_some(),
            is_disk_low: self.local.is_disk_low.load(Relaxed),
            free_memory_bytes: vecgraft_store::measure_free_memory(),
            spare_disk_bytes: self.local.spare_disk_bytes.load(Relaxed),
            is_memory_low: self.local.memory_shortage.lock().is_some(),
            is_durable: self.list_voters().len() >= 2,
            upstream_address: match consensus.role {
                Role::Follower => primary_address.clone(),
                _ => diagnostics.upstream,
            },
            primary_address,
            sync_progress: (diagnostics.restore_progress)
                .or_else(|| self.transfer.get()?.get_progress()),
            searches_per_second: self.searches_per_second.load(Relaxed),
            release: env!("CARGO_PKG_VERSION").to_owned(),
            cluster_version: *self.cluster_version.borrow(),
            max_cluster_version: ClusterVersion::get_latest(),
        };
        let readiness = status.check_ready(self.config.ready_max_lag_ms);
        status.is_ready = readiness.is_ok() || self.is_ready_without_primary(&status);
        if let Err(reason) = readiness
            && !status.is_ready
            && status.detail.is_empty()
        {
            status.detail = self.describe_wait(&lifecycle, &status).unwrap_or(reason);
        }
        status
    }

    /// Without a primary the lag is unknown. If all replicas then failed `/ready`, a write outage would
    /// become a search outage.
    fn is_ready_without_primary(&self, status: &NodeStatus) -> bool {
        self.config.ready_max_lag_ms.is_none()
            && (status.role, status.state) == (NodeRole::ReadReplica, ServingState::Serving)
            && (self.topology.get_primary()).is_none_or(|primary| primary.confirmed_index.is_none())
            && status.is_current_among(&self.topology.list_nodes(status.clone(), &[]))
    }

    /// Names a voter that reports to this primary, but that this primary cannot connect to.
    fn describe_unreachable_voter(&self) -> Option<String> {
        let consensus = self.consensus.get().filter(|_| self.is_leader())?;
        let mut errors = consensus.list_unreachable_nodes().into_iter();
        let (address, error) = errors.find(|(address, _)| self.topology.is_registered(address))?;
        Some(format!("cannot reach the running voter {address}: {error}"))
    }

    fn describe_refused_writes(&self) -> Option<String> {
        let error = self.consensus.get()?.check_write_quorum().err()?;
        (error == ProposeError::NoQuorum).then(|| format!("writes are refused: {error}"))
    }

    /// Says what a node that reports no failure is waiting for, unless it serves.
    fn describe_wait(&self, lifecycle: &Lifecycle, status: &NodeStatus) -> Option<String> {
        Some(
            match (lifecycle.get_serving_state(), self.topology.get_primary()) {
                (ServingState::Serving, _) => return None,
                (ServingState::Rebuilding, _) => "rebuilding the graph".to_owned(),
                (ServingState::Syncing, _) if status.sync_progress.is_some() => {
                    "receiving a snapshot".to_owned()
                }
                _ if lifecycle.is_redoing() => {
                    "replaying the log and verifying the data".to_owned()
                }
                _ if self.is_leader() => "applying the log before accepting writes".to_owned(),
                (_, None) => "waiting for a primary".to_owned(),
                (ServingState::Syncing, Some(primary)) => {
                    format!("waiting for data from the primary {}", primary.address)
                }
                (_, Some(primary)) if primary.confirmed_index.is_none() => {
                    format!(
                        "waiting for the primary {} to reach a quorum",
                        primary.address
                    )
                }
                (_, Some(primary)) => format!("catching up with the primary {}", primary.address),
            },
        )
    }
}

pub(crate) fn describe_missing_quorum() -> CommandError {
    let cause = ProposeError::NoQuorum;
    CommandError::NoReplicas(format!("{cause}; the write was not applied"))
}
