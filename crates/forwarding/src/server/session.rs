//! The accepting end of one link: starts a job for each request, and sends replies and heartbeats.

use super::{PeerHost, PeerServer, RecentVersions, create_instant_reply};
use crate::messages::{HEARTBEAT_INTERVAL, Reply, ReplyBatch, Request, RequestBatch, RequestId};
use crate::{Answer, Refusal};
use hashbrown::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use vecgraft_transport::{PeerConnection, ReadProgress, TransportError};

/// Unfinished requests of one link. A router has one for each client that waits.
const MAX_UNFINISHED_COUNT: usize = 16_384;
/// Overwritten vectors are kept for one to two of these, which covers the lag of a ready node.
const VERSION_INTERVAL: Duration = Duration::from_secs(1);
/// Ends a link whose peer has stopped reading, and with it the hold on the undo log.
const SEND_TIMEOUT: Duration = Duration::from_secs(10);

struct Session<Host> {
    server: Arc<PeerServer<Host>>,
    loop_index: usize,
    jobs: JoinSet<(RequestId, Reply)>,
    /// Of the requests whose replies have not been sent, each with the loop's `job_token`.
    job_handles: HashMap<RequestId, (AbortHandle, Arc<()>)>,
    replies: Vec<(RequestId, Reply)>,
    /// Set by the first request for vectors.
    recent_versions: Option<RecentVersions>,
}

/// Runs until the connection fails, which cancels its requests.
pub(super) async fn serve_link<Host: PeerHost>(
    server: Arc<PeerServer<Host>>,
    loop_index: usize,
    mut connection: PeerConnection,
) -> Result<(), TransportError> {
    connection.move_to_current_runtime()?;
    let mut session = Session {
        server,
        loop_index,
        jobs: JoinSet::new(),
        job_handles: HashMap::new(),
        replies: Vec::new(),
        recent_versions: None,
    };
    let progress = connection.watch_progress();
    let mut version_timer = interval(VERSION_INTERVAL);
    version_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut heartbeat_timer = pin!(sleep(HEARTBEAT_INTERVAL));
    let (mut must_send, mut is_receiving) = (true, false);
    loop {
        let Session { jobs, replies, .. } = &mut session;
        replies.extend(std::iter::from_fn(|| jobs.try_join_next()).flatten());
        let must_send_now = std::mem::take(&mut must_send) || !replies.is_empty();
        if must_send_now {
            session.send_replies(&mut connection).await?;
            is_receiving = false;
        }
        let owes_reply = is_receiving || !session.job_handles.is_empty();
        if must_send_now && owes_reply {
            (heartbeat_timer.as_mut()).reset(Instant::now() + HEARTBEAT_INTERVAL);
        }
        tokio::select! {
            biased;
            Some(result) = session.jobs.join_next() => session.replies.extend(result),
            () = &mut heartbeat_timer, if owes_reply => must_send = true,
            _ = version_timer.tick(), if session.recent_versions.is_some() => session.advance_versions(),
            batch = receive_or_report_progress(&mut connection, &progress) => {
                let batch = batch?;
                is_receiving = batch.is_none();
                for (id, request) in batch.into_iter().flatten() {
                    session.start_request(id, request);
                }
                if !owes_reply {
                    heartbeat_timer.as_mut().reset(Instant::now() + HEARTBEAT_INTERVAL);
                }
            }
        }
    }
}

/// Returns `None` if only a part of a batch has arrived.
async fn receive_or_report_progress(
    connection: &mut PeerConnection,
    progress: &ReadProgress,
) -> Result<Option<RequestBatch>, TransportError> {
    let (read_count, mut receive) = (progress.get_read_count(), pin!(connection.receive()));
    poll_fn(|context| match receive.as_mut().poll(context) {
        Poll::Pending if progress.get_read_count() > read_count => Poll::Ready(Ok(None)),
        poll => poll.map_ok(Some),
    })
    .await
}

impl<Host: PeerHost> Session<Host> {
    fn start_request(&mut self, id: RequestId, request: Request) {
        let (server, loop_index) = (self.server.clone(), self.loop_index);
        let handle = match request {
            Request::Ping => return self.add_reply(id, Ok(Answer::default())),
            Request::Cancel => {
                if let Some((handle, _)) = self.job_handles.get(&id) {
                    handle.abort();
                    self.add_reply(id, Err(Refusal::Cancelled));
                }
                return;
            }
            _ if self.jobs.len() >= MAX_UNFINISHED_COUNT => {
                return self.add_reply(id, Err(Refusal::Busy));
            }
            Request::Commands(commands) => (self.jobs)
                .spawn(async move { (id, server.answer_commands(loop_index, &commands).await) }),
            Request::Vectors(request) => {
                let create_versions =
                    || RecentVersions::new(server.host.get_serving_store().as_deref());
                let versions = (self.recent_versions.get_or_insert_with(create_versions)).clone();
                self.jobs.spawn(async move {
                    (
                        id,
                        server.answer_vectors(loop_index, versions, request).await,
                    )
                })
            }
        };
        let job_token = self.server.event_loops[loop_index].job_token.clone();
        self.job_handles.insert(id, (handle, job_token));
    }

    fn add_reply(&mut self, id: RequestId, result: Result<Answer, Refusal>) {
        self.replies.push((id, create_instant_reply(result)));
    }

    fn advance_versions(&mut self) {
        let store = self.server.host.get_serving_store();
        (self.recent_versions.iter_mut())
            .for_each(|versions| versions.advance_positions(store.as_deref()));
    }

    async fn send_replies(
        &mut self,
        connection: &mut PeerConnection,
    ) -> Result<(), TransportError> {
        let batch = ReplyBatch {
            report: self.server.create_report(self.loop_index),
            replies: std::mem::take(&mut self.replies),
        };
        let result = timeout(SEND_TIMEOUT, connection.send(&batch)).await;
        result.map_err(std::io::Error::from)??;
        self.replies = batch.replies;
        for (id, _) in self.replies.drain(..) {
            self.job_handles.remove(&id);
        }
        Ok(())
    }
}
