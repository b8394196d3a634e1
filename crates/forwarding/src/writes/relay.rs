//! Keeps a router's link to the primary, and drives its queue of writes.

use super::messages::WriteReply;
use super::queue::{RelayedWrite, WriteClient, WriteQueue};
use crate::link::{IDLE_TIMEOUT, compute_size_allowance, open_link};
use crate::{
    AbandonedPositions, ClusterView, ClusterWatcher, LinkError, LinkKind, Routes, Target,
    WriteLinkRequest,
};
use parking_lot::Mutex;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::time::sleep;
use vecgraft_model::CommandError;
use vecgraft_transport::{Packed, PeerConnection, Transport, TransportError};

/// Between checks of the timeouts, and between links.
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// How long a former primary may take to send the outcomes that it owes.
pub(super) const SETTLE_TIMEOUT: Duration = Duration::from_millis(500);

pub struct WriteRelay<Client> {
    queue: Mutex<WriteQueue<Client>>,
    cluster: Arc<ClusterWatcher>,
    /// A link to the current primary is open.
    is_connected: AtomicBool,
    queue_changed: Notify,
    capacity_freed: Notify,
}

impl<Client: WriteClient> WriteRelay<Client> {
    pub fn new(cluster: Arc<ClusterWatcher>) -> Self {
        Self {
            queue: Mutex::new(WriteQueue::new()),
            cluster,
            is_connected: AtomicBool::new(false),
            queue_changed: Notify::new(),
            capacity_freed: Notify::new(),
        }
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected.load(Relaxed)
    }

    /// Await it before each [`Self::submit_write`]. It fails like a write that finds no primary.
    pub async fn wait_for_capacity(&self, arrival_time: Instant) -> Result<(), CommandError> {
        loop {
            let capacity_freed = self.capacity_freed.notified();
            if self.queue.lock().has_capacity() {
                return Ok(());
            }
            if !self.is_connected()
                && self
                    .queue
                    .lock()
                    .has_lacked_primary(arrival_time, Instant::now())
            {
                return Err(self.queue.lock().describe_outage());
            }
            capacity_freed.await;
        }
    }

    /// Writes take effect in the order of these calls.
    pub fn submit_write(&self, write: RelayedWrite<Client>) {
        self.queue.lock().push_write(write);
        self.queue_changed.notify_one();
    }

    pub async fn relay_writes(&self, transport: &Transport, max_reply_bytes: usize) {
        tokio::join!(
            self.expire_writes(),
            self.keep_connected(transport, max_reply_bytes)
        );
    }

    async fn expire_writes(&self) {
        loop {
            sleep(TICK_INTERVAL).await;
            let (mut queue, now) = (self.queue.lock(), Instant::now());
            if !self.is_connected() {
                queue.record_outage(now);
            }
            queue.expire_writes(now);
            self.capacity_freed.notify_waiters();
        }
    }

    async fn keep_connected(&self, transport: &Transport, max_reply_bytes: usize) {
        let router_id = rand::random();
        for epoch in 1.. {
            let routes = (self.wait_for_routes(|routes| routes.primary.is_some())).await;
            let primary = (routes.primary.as_ref()).expect("the condition requires a primary");
            let request = WriteLinkRequest {
                router_id,
                epoch,
                leadership_nonce: primary.leadership_nonce,
                max_reply_bytes,
            };
            let kind = LinkKind::Writes(primary.identity, request);
            let connection = tokio::select! {
                connection = open_link(transport, &primary.address, kind) => connection,
                _ = self.wait_for_routes(|routes| routes.primary.is_none() || routes.supersedes_primary(primary)) => continue,
            };
            let abandoned = &routes.abandoned_positions;
            if let Err(error) = async { self.run_link(connection?, primary, abandoned).await }.await
            {
                tracing::debug!(address = primary.address, %error, "the link for writes failed");
            }
            self.is_connected.store(false, Relaxed);
            self.queue.lock().handle_link_end();
            self.queue.lock().record_outage(Instant::now());
            sleep(TICK_INTERVAL).await;
        }
    }

    async fn wait_for_routes(&self, condition: impl Fn(&Routes) -> bool) -> Routes {
        let mut routes = self.cluster.watch_routes();
        let routes = routes.wait_for(condition).await;
        routes.expect("the relay keeps the watcher").clone()
    }

    /// Returns once the link has failed, the primary has refused a write, or another node leads.
    async fn run_link(
        &self,
        connection: PeerConnection,
        primary: &Target,
        abandoned: &AbandonedPositions,
    ) -> Result<(), LinkError> {
        let round_trip = connection.get_round_trip();
        let (mut reader, mut writer) = connection.split();
        self.queue.lock().record_outage(Instant::now());
        self.is_connected.store(true, Relaxed);
        let receive_replies = async {
            loop {
                let Packed(reply) = match reader.receive_unless_idle(IDLE_TIMEOUT).await {
                    Err(TransportError::Idle { .. }) => {
                        let allowance =
                            compute_size_allowance(self.queue.lock().find_max_sent_bytes());
                        reader.receive_unless_idle(allowance).await
                    }
                    result => result,
                }?;
                reader.shrink_buffers();
                record_outcomes(&mut self.cluster.lock_view(), &reply, primary, abandoned)?;
                self.queue.lock().handle_reply(reply, abandoned)?;
                self.queue_changed.notify_one();
            }
        };
        let send_rounds = async {
            loop {
                // The routes follow the view only after `MIN_PUBLICATION_INTERVAL`.
                let nonce = self.cluster.lock_view().get_lineage().get_latest_nonce();
                let is_current = self.is_connected() && nonce == Some(primary.leadership_nonce);
                let round = {
                    let mut queue = self.queue.lock();
                    match is_current && !queue.has_refused_writes() {
                        true => queue.start_round(round_trip, Instant::now()),
                        false if queue.is_settled() => return Ok(()),
                        false => None,
                    }
                };
                match round {
                    Some(round) => {
                        self.capacity_freed.notify_waiters();
                        writer.send(&Packed(&round)).await?;
                        writer.shrink_buffers();
                    }
                    None => self.queue_changed.notified().await,
                }
            }
        };
        tokio::select! {
            biased;
            () = self.wait_for_successor(primary) => Ok(()),
            result = receive_replies => Result::<Infallible, _>::map(result, drop),
            result = send_rounds => result,
        }
    }

    /// A primary that has only stopped reporting keeps its link, which shows whether it has failed.
    async fn wait_for_successor(&self, primary: &Target) {
        (self.wait_for_routes(|routes| routes.supersedes_primary(primary))).await;
        self.is_connected.store(false, Relaxed);
        self.queue_changed.notify_one();
        sleep(SETTLE_TIMEOUT).await;
    }
}

/// Fails if `reply` acknowledges a write that `view` has abandoned since the routes of `abandoned`.
pub(super) fn record_outcomes(
    view: &mut ClusterView,
    reply: &WriteReply,
    primary: &Target,
    abandoned: &AbandonedPositions,
) -> Result<(), LinkError> {
    if let WriteReply::Outcomes {
        outcomes,
        is_link_leadership,
    } = reply
        && let Some(result) = outcomes.iter().flatten().next_back()
    {
        let new_ranges = &view.get_abandoned_positions()[abandoned.len()..];
        if (new_ranges.iter()).any(|range| range.start <= result.position) {
            return Err(LinkError::AbandonedHistory);
        }
        if *is_link_leadership {
            view.record_write(primary.leadership_nonce, result.position);
        }
    }
    Ok(())
}
