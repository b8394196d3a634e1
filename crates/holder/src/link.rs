//! One persistent connection to one holder. Requests that are queued together share a message.

use crate::fetch_pause::FetchPause;
use crate::latency::LatencyEstimate;
use crate::messages::{ReaderStatus, Refusal, ReplyBatch, Request, RequestBatch, RequestId};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{AbortHandle, yield_now};
use tokio::time::{MissedTickBehavior, interval, sleep};
use vecgraft_model::LogIndex;
use vecgraft_state::holders::VectorRequest;
use vecgraft_suspension::has_job_backlog;
use vecgraft_transport::{Packed, PeerConnection, Service, Transport, TransportError};

/// If no byte arrives for this long and a round trip while a request is unanswered, all fail and the
/// connection is replaced. A paused node completes no handshake, so it then gets no more requests.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The most by which `REPLY_TIMEOUT` is noticed late, and the delay between two dials.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Half the interval at which a holder uses the status.
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// About 200 KB of queries at 768 dimensions, and 1 ms of the holder's time.
const MAX_BATCH_LENGTH: usize = 64;
/// On an event loop with a backlog, a request waits for others until there are this many, or for this long.
/// A message costs the holder twice as much as the distances of one search.
const MIN_BACKLOG_BATCH_LENGTH: usize = 8;
const MAX_BATCH_DELAY: Duration = Duration::from_millis(4);
/// A holder that failed is asked last for this long, which must exceed `REPLY_TIMEOUT`.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(2);

/// What all links of a node share.
#[derive(Default)]
pub(crate) struct ReaderState {
    pub status: Mutex<ReaderStatus>,
    pub fetch_pause: FetchPause,
}

pub(crate) type SharedStatus = Arc<ReaderState>;
pub(crate) type ResultSender = UnboundedSender<Result<Bytes, CallFailure>>;

pub(crate) struct CallFailure {
    pub reason: String,
    /// The holder's log index, if it has overwritten a requested vector.
    pub overwriting_index: Option<LogIndex>,
}

pub(crate) struct LinkStatus {
    pub address: String,
    pub is_connected: AtomicBool,
    /// True until the first dial has succeeded or failed.
    pub is_opening: AtomicBool,
    pub latency: Mutex<LatencyEstimate>,
    failure_time: Mutex<Option<Instant>>,
}

impl LinkStatus {
    pub fn record_failure(&self) {
        *self.failure_time.lock() = Some(Instant::now());
    }

    pub fn get_recent_failure_time(&self) -> Option<Instant> {
        (*self.failure_time.lock()).filter(|time| time.elapsed() < AVOIDANCE_PERIOD)
    }
}

/// One request to one holder. It sends exactly one result, when it is dropped.
struct Call {
    request: Arc<VectorRequest>,
    start_time: Instant,
    result: Option<Result<Bytes, Refusal>>,
    result_sender: ResultSender,
    status: Arc<LinkStatus>,
}

impl Drop for Call {
    fn drop(&mut self) {
        let result = (self.result.take())
            .unwrap_or_else(|| Err(Refusal::Failed("the connection failed".into())));
        let result = result.map_err(|refusal| {
            self.status.record_failure();
            CallFailure {
                reason: format!("{} did not answer: {refusal}", self.status.address),
                overwriting_index: match refusal {
                    Refusal::Overwritten { log_index } => Some(log_index),
                    _ => None,
                },
            }
        });
        (self.status.latency.lock()).record_reply(self.start_time, Instant::now());
        let _ = self.result_sender.send(result);
    }
}

pub(crate) struct Link {
    pub status: Arc<LinkStatus>,
    calls: UnboundedSender<Call>,
    task: AbortHandle,
}

impl Link {
    /// Dials `address` until the link is dropped.
    pub fn open_link(
        address: String,
        transport: Arc<Transport>,
        reader_status: SharedStatus,
        runtime: &Handle,
    ) -> Self {
        let status = Arc::new(LinkStatus {
            address,
            is_connected: AtomicBool::new(false),
            is_opening: AtomicBool::new(true),
            latency: Mutex::new(LatencyEstimate::new(Instant::now())),
            failure_time: Mutex::default(),
        });
        let (calls, receiver) = unbounded_channel();
        let task = runtime.spawn(run_link(status.clone(), transport, reader_status, receiver));
        Self {
            status,
            calls,
            task: task.abort_handle(),
        }
    }

    pub fn queue_request(&self, request: Arc<VectorRequest>, result_sender: ResultSender) {
        let start_time = Instant::now();
        self.status.latency.lock().record_request(start_time);
        let _ = self.calls.send(Call {
            request,
            start_time,
            result: None,
            result_sender,
            status: self.status.clone(),
        });
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn run_link(
    status: Arc<LinkStatus>,
    transport: Arc<Transport>,
    reader_status: SharedStatus,
    mut calls: UnboundedReceiver<Call>,
) {
    loop {
        let result = async {
            let connection = transport.connect(&status.address, Service::Reads).await;
            status.is_connected.store(connection.is_ok(), Relaxed);
            status.is_opening.store(false, Release);
            exchange_messages(connection?, &reader_status, &mut calls).await
        };
        if let Err(error) = result.await {
            tracing::debug!(%error, holder = status.address, "the connection to a holder failed");
        }
        status.is_connected.store(false, Relaxed);
        while calls.try_recv().is_ok() {}
        sleep(RETRY_INTERVAL).await;
    }
}

async fn exchange_messages(
    connection: PeerConnection,
    reader_status: &SharedStatus,
    calls: &mut UnboundedReceiver<Call>,
) -> Result<(), TransportError> {
    let reply_timeout = REPLY_TIMEOUT + connection.get_round_trip();
    let (mut reader, mut writer) = connection.split();
    let progress = reader.watch_progress();
    let sent_calls = Mutex::new(BTreeMap::<RequestId, Call>::new());
    let send_requests = async {
        let (mut new_calls, mut ids) = (Vec::new(), 0..);
        let mut status_timer = interval(STATUS_INTERVAL);
        status_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        status_timer.reset();
        let create_status_batch = || vec![(0, Request::Status(*reader_status.status.lock()))];
        writer.send(&Packed(create_status_batch())).await?;
        loop {
            tokio::select! {
                _ = status_timer.tick() => {
                    writer.send(&Packed(create_status_batch())).await?;
                    continue;
                }
                call_count = calls.recv_many(&mut new_calls, MAX_BATCH_LENGTH) => if call_count == 0 {
                    return Ok(());
                }
            }
            while has_job_backlog()
                && new_calls.len() < MIN_BACKLOG_BATCH_LENGTH
                && new_calls[0].start_time.elapsed() < MAX_BATCH_DELAY
            {
                yield_now().await;
                new_calls.extend(std::iter::from_fn(|| calls.try_recv().ok()));
            }
            let batch =
                RequestBatch::from_iter(new_calls.drain(..).zip(&mut ids).map(|(call, id)| {
                    let request = Request::Vectors(call.request.clone());
                    sent_calls.lock().insert(id, call);
                    (id, request)
                }));
            writer.send(&Packed(&batch)).await?;
        }
    };
    let receive_replies = async {
        loop {
            let (byte_count, start_time) = (reader.wait_for_header().await?, Instant::now());
            let Packed::<ReplyBatch>(replies) = reader.receive().await?;
            (reader_status.fetch_pause).record_message(byte_count, start_time, Instant::now());
            for (id, reply) in replies {
                if let Some(mut call) = sent_calls.lock().remove(&id) {
                    call.result = Some(reply);
                }
            }
        }
    };
    let detect_timeout = async {
        let is_overdue = |call: &Call| call.start_time.elapsed() > reply_timeout;
        let (mut read_count, mut read_time) = (0, Instant::now());
        while read_time.elapsed() <= reply_timeout
            || !sent_calls.lock().values().next().is_some_and(is_overdue)
        {
            sleep(RETRY_INTERVAL).await;
            if std::mem::replace(&mut read_count, progress.get_read_count()) != read_count {
                read_time = Instant::now();
            }
        }
        let timeout_ms = reply_timeout.as_millis();
        Err(TransportError::Idle { timeout_ms })
    };
    tokio::select! {
        biased;
        result = send_requests => result,
        result = receive_replies => result,
        result = detect_timeout => result,
    }
}
