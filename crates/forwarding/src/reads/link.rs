//! The sending side of a link for reads. Its task runs on the event loop whose connections use it, so
//! a batch crosses no thread, and the batches of one turn of the loop share one frame.

use super::messages::{
    BatchEnd, BatchId, BatchReply, HEARTBEAT_INTERVAL, MAX_FRAME_BYTES, MIN_LARGE_REPLY_BYTES,
    ReadBatch, ReadMessage,
};
use super::selection::{CostEstimator, SentBatch};
use super::silence::SilenceDetector;
use crate::link::{CLOSE_TIMEOUT, open_link};
use crate::{LinkKind, NodeIdentity, Target};
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use vecgraft_model::{ClusterVersion, Position};
use vecgraft_transport::{
    BorrowedReader, BorrowedWriter, Packed, ReadProgress, SocketControl, Transport, TransportError,
};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const BULK_LINK_TIMEOUT: Duration = Duration::from_millis(200);

/// The connection closes once its pool and its last attempt have dropped it.
pub struct ReadLink {
    pub(super) identity: NodeIdentity,
    shared: Arc<SharedState>,
    transport: Arc<Transport>,
    /// To the same node. A message delays all that follow it, so large ones have a connection of their own.
    bulk_link: OnceLock<Arc<ReadLink>>,
    _task: AbortOnDropHandle<()>,
}

struct SharedState {
    state: Mutex<LinkState>,
    message_added: Notify,
    became_active: Notify,
    has_connected: Notify,
    /// Its blocking threads decode large frames.
    blocking_runtime: Handle,
}

struct LinkState {
    estimator: CostEstimator,
    /// `None` while the link is not connected.
    silence: Option<SilenceDetector>,
    /// Of the connection.
    version: ClusterVersion,
    /// The link reads nothing meanwhile, which is no silence of its node.
    is_decoding: bool,
    last_batch_id: BatchId,
    outbox: Vec<ReadMessage>,
    pending_batches: HashMap<BatchId, (SentBatch, Waker)>,
    replies: HashMap<BatchId, BatchReply>,
}

impl LinkState {
    fn is_silent(&self) -> bool {
        self.silence.as_ref().is_none_or(SilenceDetector::is_silent)
    }
}

/// One batch on one link. Dropping it cancels the batch.
pub(super) struct Attempt {
    pub link: Arc<ReadLink>,
    batch_id: BatchId,
}

pub(super) enum AttemptState {
    Running,
    /// The reply can still arrive.
    Silent,
    Answered(BatchReply),
    Lost,
}

impl ReadLink {
    /// Connects on the calling runtime, and again after each failure.
    pub(super) fn start(
        transport: Arc<Transport>,
        blocking_runtime: Handle,
        target: Target,
    ) -> Arc<Self> {
        let shared = Arc::new(SharedState {
            state: Mutex::new(LinkState {
                estimator: CostEstimator::new(target.clone(), Instant::now()),
                silence: None,
                version: ClusterVersion::OLDEST,
                is_decoding: false,
                last_batch_id: 0,
                outbox: Vec::new(),
                pending_batches: HashMap::new(),
                replies: HashMap::new(),
            }),
            message_added: Notify::new(),
            became_active: Notify::new(),
            has_connected: Notify::new(),
            blocking_runtime,
        });
        let identity = target.identity;
        let task = tokio::spawn(shared.clone().keep_connected(transport.clone(), target));
        Arc::new(Self {
            identity,
            shared,
            transport,
            bulk_link: OnceLock::new(),
            _task: AbortOnDropHandle::new(task),
        })
    }

    /// Returns the link for a large batch or reply, or this one if that does not connect soon.
    pub(super) async fn select_bulk_link(self: Arc<Self>) -> Arc<Self> {
        let link = self.bulk_link.get_or_init(|| {
            let target = self.shared.state.lock().estimator.target.clone();
            Self::start(
                self.transport.clone(),
                self.shared.blocking_runtime.clone(),
                target,
            )
        });
        let has_connected = link.shared.has_connected.notified();
        if !link.is_connected() {
            let _ = timeout(BULK_LINK_TIMEOUT, has_connected).await;
        }
        let is_silent = link.shared.state.lock().is_silent();
        Arc::clone(if is_silent { &self } else { link })
    }

    pub(super) fn update_target(&self, target: &Target) {
        self.bulk_link
            .get()
            .inspect(|link| link.update_target(target));
        self.shared
            .state
            .lock()
            .estimator
            .update_target(target, Instant::now());
    }

    pub(super) fn is_connected(&self) -> bool {
        self.shared.state.lock().silence.is_some()
    }

    pub(super) fn has_all_vectors(&self) -> bool {
        self.shared.state.lock().estimator.target.has_all_vectors
    }

    pub(super) fn is_open_and_silent(&self) -> bool {
        let state = self.shared.state.lock();
        (state.silence.as_ref()).is_some_and(SilenceDetector::is_silent)
    }

    /// Returns `None` while the link is silent or not connected.
    pub(super) fn inspect_estimator<T>(&self, inspect: impl Fn(&CostEstimator) -> T) -> Option<T> {
        let state = self.shared.state.lock();
        (!state.is_silent()).then(|| inspect(&state.estimator))
    }

    /// Returns `None` if the node falls silent or the link fails.
    pub async fn execute_batch(self: Arc<Self>, batch: ReadBatch) -> Option<BatchReply> {
        let attempt = self.send_batch(batch);
        poll_fn(|context| match attempt.poll_state(context) {
            AttemptState::Running => Poll::Pending,
            AttemptState::Answered(reply) => Poll::Ready(Some(reply)),
            AttemptState::Silent | AttemptState::Lost => Poll::Ready(None),
        })
        .await
    }

    pub(super) fn send_batch(self: Arc<Self>, batch: ReadBatch) -> Attempt {
        let mut state = self.shared.state.lock();
        state.last_batch_id += 1;
        let batch_id = state.last_batch_id;
        if state.silence.is_some() {
            let (read_count, min_position) = (batch.reads.len(), batch.get_min_position());
            let sent = (state.estimator).start_batch(read_count, min_position, Instant::now());
            (state.pending_batches).insert(batch_id, (sent, Waker::noop().clone()));
            let message = match batch.is_sender_overloaded && state.version >= ClusterVersion::V5 {
                true => ReadMessage::ExecuteInOverload(batch_id, batch),
                false => ReadMessage::Execute(batch_id, batch),
            };
            state.outbox.push(message);
            self.shared.message_added.notify_one();
            self.shared.became_active.notify_one();
        }
        drop(state);
        Attempt {
            link: self,
            batch_id,
        }
    }
}

impl ReadBatch {
    /// Returns whether its requests can themselves make a link silent.
    pub(super) fn has_large_requests(&self) -> bool {
        let request_sizes = self.reads.iter().map(|read| read.request.count_bytes());
        request_sizes.sum::<usize>() >= MAX_FRAME_BYTES
    }

    /// Returns the position without which no read of the batch can be answered.
    pub(super) fn get_min_position(&self) -> Position {
        (self.reads.first()).map_or(Position(0), |read| read.min_position)
    }
}

impl Attempt {
    /// Wakes the task of `context` when the state changes.
    pub fn poll_state(&self, context: &mut Context) -> AttemptState {
        let mut state = self.link.shared.state.lock();
        let Some((_, waker)) = state.pending_batches.get_mut(&self.batch_id) else {
            let reply = state.replies.remove(&self.batch_id);
            return reply.map_or(AttemptState::Lost, AttemptState::Answered);
        };
        waker.clone_from(context.waker());
        match state.is_silent() {
            true => AttemptState::Silent,
            false => AttemptState::Running,
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let mut state = self.link.shared.state.lock();
        state.replies.remove(&self.batch_id);
        if let Some((sent, _)) = state.pending_batches.remove(&self.batch_id) {
            (state.estimator).finish_batch(sent, 0, Duration::ZERO, Instant::now());
            state.outbox.push(ReadMessage::Cancel(self.batch_id));
            self.link.shared.message_added.notify_one();
        }
    }
}

impl SharedState {
    async fn keep_connected(self: Arc<Self>, transport: Arc<Transport>, target: Target) {
        let address = &target.address;
        loop {
            let Err(error) = async {
                let kind = LinkKind::Reads(target.identity);
                let mut connection = open_link(&transport, address, kind).await?;
                self.record_connection(connection.get_round_trip(), connection.get_version());
                let (reader, writer, control) = connection.split_with_control();
                let progress = reader.watch_progress();
                let result = tokio::select! {
                    biased;
                    result = self.send_messages(writer) => result,
                    result = self.receive_replies(reader) => result,
                    result = self.detect_silence(progress, control) => result,
                };
                result.map_err(crate::LinkError::from)
            }
            .await;
            tracing::debug!(address, %error, "a link for reads failed");
            self.fail_batches();
            sleep(RECONNECT_DELAY).await;
        }
    }

    fn record_connection(&self, round_trip: Duration, version: ClusterVersion) {
        let mut state = self.state.lock();
        state.version = version;
        self.has_connected.notify_waiters();
        state.silence = Some(SilenceDetector::new(round_trip));
        state
            .estimator
            .record_round_trip(round_trip, Instant::now());
    }

    fn fail_batches(&self) {
        let state = &mut *self.state.lock();
        (state.silence, state.is_decoding) = (None, false);
        state.outbox.clear();
        for (_, (sent, waker)) in state.pending_batches.drain() {
            (state.estimator).finish_batch(sent, 0, Duration::ZERO, Instant::now());
            waker.wake();
        }
    }

    async fn send_messages(
        &self,
        mut writer: BorrowedWriter<'_>,
    ) -> Result<Infallible, TransportError> {
        let mut messages = Vec::new();
        loop {
            self.message_added.notified().await;
            std::mem::swap(&mut messages, &mut self.state.lock().outbox);
            if !messages.is_empty() {
                writer.send(&Packed(&messages)).await?;
                writer.shrink_buffers();
                messages.clear();
            }
        }
    }

    async fn receive_replies(
        &self,
        mut reader: BorrowedReader<'_>,
    ) -> Result<Infallible, TransportError> {
        let mut unyielded_bytes = 0;
        loop {
            let Packed::<Vec<(BatchId, BatchReply)>>(replies) =
                match reader.wait_for_header().await? {
                    ..MIN_LARGE_REPLY_BYTES => reader.receive().await?,
                    _ => {
                        let frame = reader.receive_frame().await?;
                        self.state.lock().is_decoding = true;
                        let job = (self.blocking_runtime).spawn_blocking(|| frame.decode_message());
                        let result = job.await.map_err(|_| TransportError::Closed)?;
                        self.state.lock().is_decoding = false;
                        result?
                    }
                };
            reader.shrink_buffers();
            unyielded_bytes += replies
                .iter()
                .map(|(_, reply)| reply.count_bytes())
                .sum::<usize>();
            self.deliver_replies(replies);
            if unyielded_bytes >= MAX_FRAME_BYTES {
                unyielded_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    fn deliver_replies(&self, replies: Vec<(BatchId, BatchReply)>) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let silence = state.silence.as_mut().expect("the link is connected");
        silence.record_input();
        for (batch_id, reply) in replies {
            state.estimator.record_position(reply.position);
            let queue_delay = reply.queue_delay;
            if reply.lacks_holder() {
                state.estimator.record_missing_holder(now);
            }
            if let Some((sent, waker)) = state.pending_batches.remove(&batch_id) {
                state.estimator.record_round_trip(now - sent.send_time, now);
                silence.record_round_trip(now - sent.send_time);
                // A quick refusal must not make an overloaded node look fast.
                let end_time = now + reply.get_refusal_cost();
                let answered_count = reply.outcomes.len();
                (state.estimator).finish_batch(sent, answered_count, reply.position_wait, end_time);
                if reply.end == BatchEnd::Behind {
                    state.estimator.record_missing_position(now);
                }
                state.replies.insert(batch_id, reply);
                waker.wake();
            }
            state.estimator.record_queue_delay(queue_delay, now);
        }
    }

    async fn detect_silence(
        &self,
        progress: ReadProgress,
        control: SocketControl<'_>,
    ) -> Result<Infallible, TransportError> {
        let expects_frame = || {
            let state = self.state.lock();
            !state.pending_batches.is_empty() || state.is_silent()
        };
        loop {
            while !expects_frame() {
                self.became_active.notified().await;
            }
            let read_count = progress.get_read_count();
            sleep(HEARTBEAT_INTERVAL).await;
            let state = &mut *self.state.lock();
            let silence = state.silence.as_mut().expect("the link is connected");
            let was_silent = silence.is_silent();
            // A loop with many ready sockets can take several ticks to get to this one.
            match state.is_decoding
                || progress.get_read_count() > read_count
                || control.has_unread_input()
            {
                true => silence.record_input(),
                false => silence.record_idle_tick(),
            }
            if silence.has_timed_out() {
                let timeout_ms = CLOSE_TIMEOUT.as_millis();
                return Err(TransportError::Idle { timeout_ms });
            }
            if silence.is_silent() && !was_silent {
                (state.pending_batches.values()).for_each(|(_, waker)| waker.wake_by_ref());
            }
        }
    }
}
