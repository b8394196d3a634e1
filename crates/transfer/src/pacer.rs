//! Limits the rate of chunk connections: a donor's by a [`RateController`], and a relay's to a
//! little more than the rate at which donors supply it. Faster relays would fill the receivers'
//! links in bursts, which stalls the donors' connections and hides the donors' own queues.
//!
//! The kernel spaces out the packets, so the rate holds while the sending threads wait for a core.
//! A period's round trip is the least one to any receiver: a queue on the donor's link delays them
//! all, and a queue at a receiver or a late thread only some.

use crate::delay_probe::DelayProbes;
use crate::rate_controller::{INITIAL_RATE, LinkPeriod, RateController};
use parking_lot::Mutex;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use vecgraft_model::NodeAddress;
use vecgraft_threads::roles;
use vecgraft_transport::{SocketControl, Transport};

/// The timer adds about a millisecond.
const MIN_PERIOD: Duration = Duration::from_millis(4);
/// A connection that delivered less in a period was only answering polls.
const MIN_ACTIVE_BYTES: u64 = 1 << 10;
/// A connection keeps its share of the rate for this long after it last had chunk bytes.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(50);
/// The weight of one period in the averages of what a connection may send and does send.
const PERIOD_WEIGHT: f64 = 0.1;
/// A connection that sends this fraction of its share is limited by it.
const MIN_LIMITED_FRACTION: f64 = 0.93;
/// The larger bursts of many slow connections would often coincide and form a queue.
const SMALL_BURST_BYTES: usize = 16 << 10;
/// Above this rate of one connection, small bursts would cost too many system calls.
const MAX_SMALL_BURST_RATE: u64 = 40_000_000;
/// Lets a relay catch up after a delay.
const RELAY_RATE_FACTOR: f64 = 1.4;

struct PacedSocket {
    control: Weak<SocketControl>,
    receiver_address: NodeAddress,
    acknowledged_bytes: u64,
    last_activity_time: Instant,
    /// A moving average of the acknowledged bytes per period.
    mean_bytes: f64,
}

/// What all connections did in one period.
#[derive(Default)]
struct SocketTotals {
    acknowledged_bytes: u64,
    active_count: u32,
    max_mean_bytes: f64,
    /// The least of their moving averages.
    round_trip_time: Option<Duration>,
}

pub struct Pacer {
    sockets: Arc<Mutex<Vec<PacedSocket>>>,
    wake_sender: mpsc::Sender<()>,
    /// The current limit of each of `sockets`.
    socket_rate: Arc<AtomicU64>,
    /// The bytes per second that donors say they can send to this node.
    pub donor_share_sum: AtomicU64,
}

impl Pacer {
    /// Starts a thread that ends after the pacer is dropped.
    pub fn start(transport: Arc<Transport>) -> io::Result<Self> {
        let sockets = Arc::<Mutex<Vec<PacedSocket>>>::default();
        let (wake_sender, mut wake_receiver) = mpsc::channel(1);
        let socket_rate = Arc::<AtomicU64>::default();
        let (thread_sockets, thread_rate) = (sockets.clone(), socket_rate.clone());
        roles::TRANSFER_PACER.spawn_task(async move {
            while wake_receiver.recv().await.is_some() {
                let probes = DelayProbes::new(transport.clone());
                control_rate(&thread_sockets, &thread_rate, probes).await;
            }
        })?;
        Ok(Self {
            sockets,
            wake_sender,
            socket_rate,
            donor_share_sum: AtomicU64::new(0),
        })
    }

    /// Returns the most that a donor should pass to the kernel at once.
    pub fn get_max_burst_bytes(&self) -> usize {
        match self.socket_rate.load(Relaxed) {
            0..MAX_SMALL_BURST_RATE => SMALL_BURST_BYTES,
            _ => usize::MAX,
        }
    }

    /// Sets the rate of a relay's connection for its next chunk.
    pub fn pace_relay(&self, control: &SocketControl) {
        let rate = match self.donor_share_sum.load(Relaxed) {
            0 => u64::MAX,
            share_sum => (RELAY_RATE_FACTOR * share_sum as f64) as u64,
        };
        limit_rate(control, rate);
    }

    /// Paces the socket until `control` is dropped.
    pub fn add_donor_socket(&self, control: &Arc<SocketControl>, receiver_address: &str) {
        let mut sockets = self.sockets.lock();
        sockets.push(PacedSocket {
            control: Arc::downgrade(control),
            receiver_address: receiver_address.to_owned(),
            acknowledged_bytes: 0,
            last_activity_time: Instant::now(),
            mean_bytes: 0.0,
        });
        // The connection gets its share at the end of the period.
        limit_rate(control, (INITIAL_RATE / sockets.len() as f64) as u64);
        // A full channel has a wake-up pending.
        let _ = self.wake_sender.try_send(());
    }
}

/// Returns once no connection is left.
async fn control_rate(
    sockets: &Mutex<Vec<PacedSocket>>,
    socket_rate: &AtomicU64,
    mut probes: DelayProbes,
) {
    let mut controller = RateController::new();
    let (mut start_time, mut min_duration) = (Instant::now(), MIN_PERIOD);
    let (mut share_rate, mut mean_share_bytes) = (0.0, 0.0);
    loop {
        tokio::time::sleep(min_duration).await;
        let mut sockets = sockets.lock();
        sockets.retain(|socket| socket.control.strong_count() > 0);
        if sockets.is_empty() {
            return;
        }
        probes.set_receivers(
            sockets.iter().map(|socket| &socket.receiver_address),
            controller.get_capacity(),
        );
        let probe_time = probes.take_min_round_trip_time();
        let totals = measure_sockets(&mut sockets);
        let duration = std::mem::replace(&mut start_time, Instant::now()).elapsed();
        mean_share_bytes +=
            PERIOD_WEIGHT * (share_rate * duration.as_secs_f64() - mean_share_bytes);
        if let Some(socket_time) = totals.round_trip_time {
            controller.record_period(&LinkPeriod {
                duration,
                acknowledged_bytes: totals.acknowledged_bytes,
                round_trip_time: probe_time.map_or(socket_time, |time| time.min(socket_time)),
                is_rate_limited: totals.max_mean_bytes >= MIN_LIMITED_FRACTION * mean_share_bytes,
            });
            min_duration = MIN_PERIOD.max(2 * controller.get_base_round_trip_time());
        }
        let share_count = f64::from(totals.active_count.max(1));
        share_rate = controller.get_rate() / share_count;
        let rate = share_rate as u64;
        socket_rate.store(rate, Relaxed);
        for control in sockets.iter().filter_map(|socket| socket.control.upgrade()) {
            limit_rate(&control, rate);
        }
    }
}

fn limit_rate(control: &SocketControl, bytes_per_second: u64) {
    if let Err(error) = control.set_max_rate(bytes_per_second) {
        tracing::debug!(%error, "cannot limit the rate of a transfer socket");
    }
}

fn measure_sockets(sockets: &mut [PacedSocket]) -> SocketTotals {
    let mut totals = SocketTotals::default();
    for socket in sockets {
        let Some(Ok(statistics)) = (socket.control.upgrade()).map(|c| c.read_statistics()) else {
            continue;
        };
        let acknowledged_bytes = statistics.acknowledged_bytes - socket.acknowledged_bytes;
        socket.acknowledged_bytes = statistics.acknowledged_bytes;
        socket.mean_bytes += PERIOD_WEIGHT * (acknowledged_bytes as f64 - socket.mean_bytes);
        totals.max_mean_bytes = totals.max_mean_bytes.max(socket.mean_bytes);
        let has_delivered = acknowledged_bytes >= MIN_ACTIVE_BYTES;
        if has_delivered || statistics.unsent_bytes > 0 {
            socket.last_activity_time = Instant::now();
        }
        totals.active_count += u32::from(socket.last_activity_time.elapsed() < ACTIVITY_TIMEOUT);
        if has_delivered {
            let time = statistics.round_trip_time;
            totals.acknowledged_bytes += acknowledged_bytes;
            totals.round_trip_time = Some(totals.round_trip_time.map_or(time, |min| min.min(time)));
        }
    }
    totals
}
