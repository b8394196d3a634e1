//! Measures round trips from a donor to its receivers, on connections that carry nothing else.
//!
//! The kernel reports only a moving average for a chunk connection, which never falls to the base
//! time while receivers fill each other's links. Single round trips do, now and then, unless the
//! queue is on the donor's own link. A receiver that does not answer probes adds no samples.
//!
//! Each probe tells the receiver its share of the donor's capacity, from which a relay derives its
//! own sending rate.

use crate::TransferError;
use crate::protocol::{Hello, SEND_TIMEOUT};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio_util::task::AbortOnDropHandle;
use vecgraft_model::NodeAddress;
use vecgraft_transport::{PeerConnection, Service, Transport};

/// Keeps the total rate of probes independent of the receiver count.
const PROBE_INTERVAL_PER_RECEIVER: Duration = Duration::from_micros(800);
/// The first probe often has to wake a core on each side, and the next one finds them running.
const PROBES_PER_INTERVAL: usize = 2;
/// Smaller shares would make a chunk cross a relay too slowly, and the bursts of that many relays
/// even out.
const MAX_SHARE_COUNT: usize = 10;
const NO_SAMPLE: u64 = u64::MAX;

struct SharedState {
    transport: Arc<Transport>,
    receiver_count: AtomicU32,
    share_bytes_per_second: AtomicU64,
    min_round_trip_us: AtomicU64,
}

/// One task for each receiver, on the caller's runtime.
pub struct DelayProbes {
    state: Arc<SharedState>,
    tasks: HashMap<NodeAddress, AbortOnDropHandle<()>>,
}

impl DelayProbes {
    pub fn new(transport: Arc<Transport>) -> Self {
        Self {
            state: Arc::new(SharedState {
                transport,
                receiver_count: AtomicU32::new(0),
                share_bytes_per_second: AtomicU64::new(0),
                min_round_trip_us: AtomicU64::new(NO_SAMPLE),
            }),
            tasks: HashMap::new(),
        }
    }

    /// Probes `addresses` from now on, and no others. They share `bytes_per_second` equally.
    pub fn set_receivers<'a>(
        &mut self,
        addresses: impl Iterator<Item = &'a NodeAddress>,
        bytes_per_second: f64,
    ) {
        let addresses: HashSet<_> = addresses.collect();
        self.tasks.retain(|address, _| addresses.contains(address));
        (self.state.receiver_count).store(addresses.len() as u32, Relaxed);
        let share = bytes_per_second / addresses.len().min(MAX_SHARE_COUNT) as f64;
        (self.state.share_bytes_per_second).store(share as u64, Relaxed);
        for address in addresses {
            if !self.tasks.contains_key(address) {
                let (state, task_address) = (self.state.clone(), address.clone());
                let task = tokio::spawn(async move {
                    if let Err(error) = send_probes(&state, &task_address).await {
                        tracing::debug!(address = task_address, %error, "a delay probe failed");
                    }
                });
                (self.tasks).insert(address.clone(), AbortOnDropHandle::new(task));
            }
        }
    }

    /// Returns the least round trip that has ended since the last call.
    pub fn take_min_round_trip_time(&self) -> Option<Duration> {
        let time_us = self.state.min_round_trip_us.swap(NO_SAMPLE, Relaxed);
        (time_us != NO_SAMPLE).then(|| Duration::from_micros(time_us))
    }
}

async fn send_probes(state: &SharedState, address: &str) -> Result<(), TransferError> {
    let mut connection = state.transport.connect(address, Service::Transfer).await?;
    connection.send(&Hello::Probe).await?;
    loop {
        for _ in 0..PROBES_PER_INTERVAL {
            let send_time = Instant::now();
            (connection.send(&state.share_bytes_per_second.load(Relaxed))).await?;
            connection.receive::<()>().await?;
            (state.min_round_trip_us).fetch_min(send_time.elapsed().as_micros() as u64, Relaxed);
        }
        tokio::time::sleep(PROBE_INTERVAL_PER_RECEIVER * state.receiver_count.load(Relaxed)).await;
    }
}

/// Keeps the donor's latest share added to `share_sum` until the connection ends.
pub async fn answer_probes(
    mut connection: PeerConnection,
    share_sum: &AtomicU64,
) -> Result<(), TransferError> {
    let mut last_share = 0;
    let mut replace_share = |share: u64| {
        let change = share.wrapping_sub(std::mem::replace(&mut last_share, share));
        share_sum.fetch_add(change, Relaxed);
    };
    let result = async {
        loop {
            replace_share(connection.receive_unless_idle(SEND_TIMEOUT).await?);
            connection.send(&()).await?;
        }
    }
    .await;
    replace_share(0);
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    #[tokio::test]
    async fn measure_round_trips_and_announce_the_share_until_the_donor_stops() {
        let transport = Arc::new(Transport::new(None, None));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&listener, &silent_listener].map(|l| l.local_addr().unwrap().to_string());
        let mut probes = DelayProbes::new(transport.clone());
        probes.set_receivers(addresses.iter(), 600.0);

        let socket = listener.accept().await.unwrap().0.into_std().unwrap();
        let peer = transport.read_preamble(socket).await.unwrap();
        let mut connection = transport.accept(peer).await.unwrap();
        assert!(matches!(connection.receive().await, Ok(Hello::Probe)));
        let other_donor_share = 5;
        let share_sum = AtomicU64::new(other_donor_share);
        let stop_after_a_sample = async {
            while probes.take_min_round_trip_time().is_none() {
                tokio::time::sleep(PROBE_INTERVAL_PER_RECEIVER).await;
            }
            assert_eq!(share_sum.load(Relaxed), other_donor_share + 300);
            probes.set_receivers(addresses[1..].iter(), 600.0);
        };
        let (result, ()) = tokio::join!(answer_probes(connection, &share_sum), stop_after_a_sample);
        assert!(result.is_err());
        assert_eq!(share_sum.load(Relaxed), other_donor_share);
    }
}
