//! Presents the network to openraft, and records what each follower reports to its leader.

use crate::control_channels::ControlChannels;
use crate::entry::{Entry, RaftTypes, SessionId, Vote};
use crate::message::{AppendOutcome, RaftRequest, Readiness, Request, Response, VoterHealth};
use crate::network::{CallResult, Channel, Network, describe_failure};
use crate::raft_clock::scale_call_timeout;
use crate::raft_storage::PURGED_TERM;
use futures_util::future::{BoxFuture, ready};
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;
use vecgraft_model::{LogIndex, NodeAddress};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Extra time for a request with entries: one slow fsync, and a link of 1 MB/s.
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_PER_BYTE: Duration = Duration::from_micros(1);
/// Each record in flight takes two: openraft sends a new commit index in a request of its own.
const MAX_IN_FLIGHT_APPEND_COUNT: usize = 16;

type RpcResult<T> = Result<T, RPCError<RaftTypes>>;

/// A follower's latest answer to this node as the leader of `term`.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub term: u64,
    pub received_at: Instant,
    pub synced_index: LogIndex,
    /// The greatest index that a response with `Readiness::CaughtUp` has matched. Heartbeats and
    /// appends use separate connections, so `health` can be older than `synced_index`.
    caught_up_index: LogIndex,
    pub health: VoterHealth,
    /// The leader has purged the follower's next entry.
    pub needs_snapshot: bool,
}

impl Report {
    fn new(term: u64, synced_index: LogIndex, health: VoterHealth) -> Self {
        let is_caught_up = health.readiness == Readiness::CaughtUp;
        Self {
            term,
            received_at: Instant::now(),
            synced_index,
            caught_up_index: if is_caught_up { synced_index } else { 0 },
            health,
            needs_snapshot: false,
        }
    }

    fn merge_report(&mut self, mut report: Report) {
        if report.term == self.term {
            report.needs_snapshot = self.needs_snapshot && report.synced_index <= self.synced_index;
            // A heartbeat repeats an older index.
            report.synced_index = report.synced_index.max(self.synced_index);
            report.caught_up_index = report.caught_up_index.max(self.caught_up_index);
        }
        if report.term >= self.term {
            *self = report;
        }
    }

    /// True if the follower counts toward the acknowledgement of entry `index`.
    pub fn is_caught_up_holder(&self, index: LogIndex) -> bool {
        self.caught_up_index >= index && self.health.readiness == Readiness::CaughtUp
    }
}

pub type Reports = watch::Sender<BTreeMap<SessionId, Report>>;

pub struct RaftNetwork {
    pub network: Arc<dyn Network>,
    pub control_channels: Arc<ControlChannels>,
    pub reports: Reports,
}

pub struct RaftClient {
    session_id: SessionId,
    /// Carries appends.
    channel: Arc<dyn Channel>,
    control_channel: Arc<dyn Channel>,
    reports: Reports,
}

impl RaftNetworkFactory<RaftTypes> for RaftNetwork {
    type Network = RaftClient;

    async fn new_client(&mut self, session_id: SessionId, address: &NodeAddress) -> RaftClient {
        RaftClient {
            session_id,
            channel: self.network.open_channel(address),
            control_channel: self.control_channels.get_channel(address),
            reports: self.reports.clone(),
        }
    }

    async fn new_heartbeat_client(
        &mut self,
        session_id: SessionId,
        address: &NodeAddress,
    ) -> RaftClient {
        let channel = self.control_channels.get_channel(address);
        RaftClient {
            session_id,
            control_channel: channel.clone(),
            channel,
            reports: self.reports.clone(),
        }
    }
}

fn create_error(result: CallResult) -> Unreachable<RaftTypes> {
    Unreachable::from_string(describe_failure(result))
}

impl RaftClient {
    fn call_raft(&self, request: RaftRequest, timeout: Duration) -> BoxFuture<'static, CallResult> {
        let session_id = self.session_id;
        let channel = match request {
            RaftRequest::Append { .. } => &self.channel,
            _ => &self.control_channel,
        };
        channel.call(
            Request::Raft {
                session_id,
                request,
            },
            scale_call_timeout(timeout),
        )
    }

    /// Queues the request before it returns, so that requests keep their order.
    fn send_append(
        &self,
        request: AppendEntriesRequest<RaftTypes>,
    ) -> impl Future<Output = RpcResult<AppendResult<RaftTypes>>> + Send {
        let term = request.vote.leader_id.term;
        let entries: Vec<_> = request
            .entries
            .into_iter()
            .map(Entry::into_log_entry)
            .collect();
        let byte_count: usize = entries.iter().map(|entry| entry.record.len()).sum();
        let timeout = match entries.len() {
            0 => CALL_TIMEOUT,
            _ => CALL_TIMEOUT + SYNC_TIMEOUT + TIMEOUT_PER_BYTE * byte_count as u32,
        };
        // openraft pipelines the next request with the marker as its `prev_log_id`. The follower would
        // take that for a conflict, and truncate an entry that is committed.
        let follows_marker =
            (request.prev_log_id).is_some_and(|id| id.leader_id.term == PURGED_TERM);
        let call = if follows_marker || entries.first().is_some_and(|entry| entry.header.is_empty())
        {
            Box::pin(ready(Err("the entries were purged".to_owned())))
        } else {
            let request = RaftRequest::Append {
                vote: request.vote,
                previous_log_id: request.prev_log_id,
                commit_log_id: request.leader_commit,
                entries,
            };
            self.call_raft(request, timeout)
        };
        async move {
            match call.await {
                Ok(Response::Append { outcome, health }) => {
                    Ok(self.record_outcome(term, outcome, health))
                }
                result => Err(RPCError::Unreachable(create_error(result))),
            }
        }
    }

    fn record_outcome(
        &self,
        term: u64,
        outcome: AppendOutcome,
        health: VoterHealth,
    ) -> AppendResult<RaftTypes> {
        let log_id = match outcome {
            AppendOutcome::Matched(log_id) => log_id,
            AppendOutcome::HigherVote(vote) => return Err(AppendError::HigherVote(vote)),
            AppendOutcome::Conflict { log_id, hint } => {
                return Err(AppendError::Conflict {
                    log_id,
                    hint: hint.map(ConflictHint::new),
                });
            }
        };
        let report = Report::new(term, log_id.map_or(0, |log_id| log_id.index), health);
        self.reports.send_modify(|reports| {
            let previous = reports.entry(self.session_id).or_insert(report);
            previous.merge_report(report);
        });
        Ok(log_id)
    }

    async fn request_vote(&self, request: RaftRequest) -> RpcResult<VoteResponse<RaftTypes>> {
        match self.call_raft(request, CALL_TIMEOUT).await {
            Ok(Response::Vote(response)) => Ok(response),
            result => Err(RPCError::Unreachable(create_error(result))),
        }
    }
}

impl RaftNetworkV2<RaftTypes> for RaftClient {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<RaftTypes>> {
        self.send_append(request).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<RaftTypes>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        let client = &*self;
        let calls = requests.map(move |request| client.send_append(request));
        Box::pin(ready(Ok(calls
            .buffered(MAX_IN_FLIGHT_APPEND_COUNT)
            .boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<RaftTypes>> {
        self.request_vote(RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<RaftTypes>> {
        self.request_vote(RaftRequest::PreVote(request)).await
    }

    /// Tells the follower that it must catch up through its host.
    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: SnapshotOf<RaftTypes, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        self.reports.send_modify(|reports| {
            if let Some(report) = reports.get_mut(&self.session_id) {
                report.needs_snapshot |= report.term == vote.leader_id.term;
            }
        });
        let request = RaftRequest::Resync(vote.leader_id);
        let result = self.call_raft(request, CALL_TIMEOUT).await;
        Err(StreamingError::Unreachable(create_error(result)))
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<RaftTypes>> {
        let call = self.call_raft(RaftRequest::TransferLeader(request), CALL_TIMEOUT);
        match call.await {
            Ok(Response::TransferLeader(response)) => Ok(response),
            result => Err(RPCError::Unreachable(create_error(result))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::create_log_id;

    struct UnusedChannel;

    impl Channel for UnusedChannel {
        fn call(&self, _: Request, _: Duration) -> BoxFuture<'static, CallResult> {
            panic!("expected no request");
        }
    }

    #[tokio::test]
    async fn send_no_append_that_follows_the_marker_of_a_purged_entry() {
        let client = RaftClient {
            session_id: 1,
            channel: Arc::new(UnusedChannel),
            control_channel: Arc::new(UnusedChannel),
            reports: Reports::default(),
        };
        let request = AppendEntriesRequest {
            vote: Vote::new_committed(1, 2),
            prev_log_id: Some(create_log_id(PURGED_TERM, 0, 5)),
            entries: Vec::new(),
            leader_commit: Some(create_log_id(1, 2, 9)),
        };
        assert!(client.send_append(request).await.is_err());
    }

    fn create_report(term: u64, synced_index: LogIndex, readiness: Readiness) -> Report {
        let health = VoterHealth {
            readiness,
            holds_shared_graph: true,
            first_index: 1,
            is_space_low: false,
            is_disk_suspect: false,
        };
        Report::new(term, synced_index, health)
    }

    #[test]
    fn count_an_index_only_with_the_readiness_of_the_same_response() {
        for readiness in [Readiness::Unavailable, Readiness::Lagging] {
            let mut report = create_report(1, 101, readiness);
            // The delayed response to a heartbeat that was sent before entry 101.
            report.merge_report(create_report(1, 99, Readiness::CaughtUp));
            assert_eq!(report.synced_index, 101);
            assert!(!report.is_caught_up_holder(101));

            report.merge_report(create_report(1, 101, Readiness::CaughtUp));
            report.merge_report(create_report(1, 100, Readiness::CaughtUp));
            assert!(report.is_caught_up_holder(101));
        }
    }

    #[test]
    fn ignore_the_indexes_of_an_earlier_term() {
        let mut report = create_report(1, 101, Readiness::CaughtUp);
        report.merge_report(create_report(2, 99, Readiness::CaughtUp));
        report.merge_report(create_report(1, 102, Readiness::CaughtUp));
        assert!(report.is_caught_up_holder(99));
        assert!(!report.is_caught_up_holder(100));
    }
}
