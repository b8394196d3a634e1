//! Presents the network to openraft, and records what each follower reports to its leader.

use crate::control_channels::ControlChannels;
use crate::entry::{Entry, RaftTypes, SessionId, Vote};
use crate::message::{AppendOutcome, Fitness, RaftRequest, Request, Response};
use crate::network::{CallResult, Channel, Network, describe_failure};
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
const MAX_IN_FLIGHT_APPEND_COUNT: usize = 8;

type RpcResult<T> = Result<T, RPCError<RaftTypes>>;

/// A follower's latest answer to this node as the leader of `term`.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub term: u64,
    pub received_at: Instant,
    pub synced_index: LogIndex,
    pub fitness: Fitness,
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
            timeout,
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
        let call = if entries.first().is_some_and(|entry| entry.header.is_empty()) {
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
                Ok(Response::Append { outcome, fitness }) => {
                    Ok(self.record_outcome(term, outcome, fitness))
                }
                result => Err(RPCError::Unreachable(create_error(result))),
            }
        }
    }

    fn record_outcome(
        &self,
        term: u64,
        outcome: AppendOutcome,
        fitness: Fitness,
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
        self.reports.send_modify(|reports| {
            let synced_index = log_id.map_or(0, |log_id| log_id.index);
            let mut report = Report {
                term,
                received_at: Instant::now(),
                synced_index,
                fitness,
            };
            match reports.get(&self.session_id) {
                Some(previous) if previous.term > term => return,
                // A heartbeat repeats an older index.
                Some(previous) if previous.term == term => {
                    report.synced_index = synced_index.max(previous.synced_index)
                }
                _ => {}
            }
            reports.insert(self.session_id, report);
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

    /// Tells the follower to end its session and catch up through its host.
    async fn full_snapshot(
        &mut self,
        _: Vote,
        _: SnapshotOf<RaftTypes, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        let result = self.call_raft(RaftRequest::Resync, CALL_TIMEOUT).await;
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
