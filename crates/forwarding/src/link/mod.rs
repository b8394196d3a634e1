//! One persistent connection from an event loop to an event loop of another node. Requests that are
//! queued in one turn of the loop share a message.

mod state;

pub(crate) use state::{CallError, Estimate, Phase};

use crate::Profile;
use crate::messages::{Greeting, ReplyBatch, Request, RequestBatch, RequestId};
use parking_lot::{Mutex, MutexGuard};
use state::{CallResult, LinkState};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::sleep;
use vecgraft_model::NodeAddress;
use vecgraft_transport::{PeerConnection, Service, Transport, TransportError};

/// A link that owes a reply and is silent for this long is closed. A paused node completes no
/// handshake, so it then gets no more requests.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The most by which that is noticed late.
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(500);
/// The most that a request for vectors waits for others, which is five searches.
const MAX_COLLECTION_TIME: Duration = Duration::from_millis(1);

pub(crate) struct Link {
    pub address: NodeAddress,
    pub link_number: u32,
    state: Mutex<LinkState>,
    /// Wakes the link's task for `unsent_requests`.
    send_signal: Notify,
}

impl Link {
    /// The link is `Dialing` until [`Self::run_link`] has connected it.
    pub fn new(address: NodeAddress, profile: Profile, link_number: u32) -> Arc<Self> {
        let state = Mutex::new(LinkState::new(profile));
        Arc::new(Self {
            address,
            link_number,
            state,
            send_signal: Notify::new(),
        })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, LinkState> {
        let mut state = self.state.lock();
        state.record_progress();
        state
    }

    pub fn start_call(self: Arc<Self>, request: Request, now: Instant) -> Call {
        let (sender, result) = oneshot::channel();
        let mut state = self.state.lock();
        state.last_call_time = now;
        let id = (state.phase != Phase::Closed)
            .then(|| self.queue_request(&mut state, request, Some(sender), now));
        drop(state);
        Call {
            link: self,
            id,
            result,
        }
    }

    /// Sends a ping and returns true, if the report is old and no reply is about to renew it.
    pub fn renew_report(&self, state: &mut LinkState, now: Instant) -> bool {
        let is_due = state.needs_ping(now);
        if is_due {
            self.queue_request(state, Request::Ping, None, now);
        }
        is_due
    }

    pub fn retire_link(&self) {
        let mut state = self.state.lock();
        if state.phase != Phase::Closed {
            state.phase = Phase::Retired;
        }
    }

    fn queue_request(
        &self,
        state: &mut LinkState,
        request: Request,
        result_sender: Option<oneshot::Sender<CallResult>>,
        start_time: Instant,
    ) -> RequestId {
        let id = state.push_request(request, result_sender, start_time);
        self.send_signal.notify_one();
        id
    }

    /// Dials, and runs until the link fails or has retired. `on_report` is called when the link
    /// opens and whenever it becomes idle.
    pub async fn run_link(
        &self,
        transport: &Transport,
        is_first: bool,
        on_report: impl Fn(),
    ) -> Result<(), TransportError> {
        let result = async {
            let connection = self.open_connection(transport, is_first).await?;
            on_report();
            self.exchange_messages(connection, on_report).await
        };
        let result = result.await;
        self.state.lock().close_link();
        result
    }

    async fn open_connection(
        &self,
        transport: &Transport,
        is_first: bool,
    ) -> Result<PeerConnection, TransportError> {
        let mut connection = (transport.connect(&self.address, Service::Forwarding)).await?;
        // Closing then discards unsent requests, which the kernel would otherwise retransmit.
        connection.get_socket().set_linger(Some(Duration::ZERO))?;
        let greeting = Greeting {
            link_number: self.link_number,
            is_first,
        };
        let send_time = Instant::now();
        connection.send(&greeting).await?;
        let batch: ReplyBatch = connection.receive_unless_idle(SILENCE_TIMEOUT).await?;
        (self.state.lock()).open_link(batch.report, send_time.elapsed());
        Ok(connection)
    }

    /// Lets a busy loop run further searches, for as long as each turn adds a request for vectors.
    /// A message costs the holder as much as the distances of one or two searches.
    async fn collect_vector_requests(&self) {
        let (start_time, mut old_count) = (Instant::now(), 0);
        loop {
            let count = match &self.state.lock().unsent_requests[..] {
                requests @ [.., (_, Request::Vectors(_))] => requests.len(),
                _ => return,
            };
            if count == std::mem::replace(&mut old_count, count)
                || start_time.elapsed() > MAX_COLLECTION_TIME
            {
                return;
            }
            yield_now().await;
        }
    }

    async fn exchange_messages(
        &self,
        connection: PeerConnection,
        on_report: impl Fn(),
    ) -> Result<(), TransportError> {
        let (mut reader, mut writer) = connection.split();
        self.state.lock().progress = (reader.watch_progress(), 0);
        let send_requests = async {
            let mut batch = RequestBatch::new();
            loop {
                self.send_signal.notified().await;
                self.collect_vector_requests().await;
                self.state.lock().take_requests(&mut batch);
                if !batch.is_empty() {
                    writer.send(&batch).await?;
                    batch.clear();
                }
            }
        };
        let receive_replies = async {
            loop {
                let batch = reader.receive().await?;
                if self.state.lock().record_batch(batch) {
                    on_report();
                }
            }
        };
        let watch_link = async {
            loop {
                sleep(WATCHDOG_INTERVAL).await;
                let (state, now) = (self.lock_state(), Instant::now());
                if state.phase == Phase::Retired && state.is_idle() {
                    return Ok(());
                } else if state.get_silence(now) > SILENCE_TIMEOUT {
                    let timeout_ms = SILENCE_TIMEOUT.as_millis();
                    return Err(TransportError::Idle { timeout_ms });
                }
            }
        };
        // Receiving comes first, so that no write is sent on a connection that is known to be closed.
        tokio::select! {
            biased;
            result = receive_replies => result,
            result = send_requests => result,
            result = watch_link => result,
        }
    }
}

/// One request on one link. Dropping it early cancels the request.
pub(crate) struct Call {
    pub link: Arc<Link>,
    /// `None` once there is nothing to cancel.
    id: Option<RequestId>,
    result: oneshot::Receiver<CallResult>,
}

impl Future for Call {
    type Output = CallResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<CallResult> {
        Pin::new(&mut self.result).poll(context).map(|result| {
            self.id = None;
            result.unwrap_or(Err(CallError::NotSent))
        })
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let Some(id) = self.id else { return };
        let mut state = self.link.state.lock();
        if state.cancel_request(id) {
            self.link.send_signal.notify_one();
        }
    }
}
