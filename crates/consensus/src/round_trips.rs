//! Measures the round trips to the other voters, for the [clock](crate::raft_clock).
//!
//! The pings have connections of their own: no answer waits behind an fsync there, and no timeout
//! that is still too short closes them.

use crate::addresses::Addresses;
use crate::context::Context;
use crate::control_channels::{ControlChannels, PING_INTERVAL};
use crate::message::Request;
use crate::network::Channel;
use crate::raft_clock::{UNSCALED_ROUND_TRIP, set_round_trips};
use futures_util::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use vecgraft_transport::MAX_ROUND_TRIP;

/// The first ping may include a handshake, and another a pause of either process.
const SAMPLE_COUNT: usize = 3;

pub async fn measure_round_trip(channel: Arc<dyn Channel>) -> Result<Duration, String> {
    let mut round_trip = MAX_ROUND_TRIP;
    for _ in 0..SAMPLE_COUNT {
        let send_time = Instant::now();
        channel.call(Request::Ping, MAX_ROUND_TRIP).await?;
        round_trip = round_trip.min(send_time.elapsed());
        if round_trip <= UNSCALED_ROUND_TRIP {
            break;
        }
    }
    Ok(round_trip)
}

pub async fn run_measurements(context: Arc<Context>) {
    let channels = ControlChannels::new(context.network.clone());
    while !context.volatile.lock().is_stopping {
        let addresses = list_measured_nodes(&context);
        channels.retain_channels(&addresses);
        let measurements =
            (addresses.iter()).map(|address| measure_round_trip(channels.get_channel(address)));
        let mut round_trips: Vec<_> = join_all(measurements).await.into_iter().flatten().collect();
        round_trips.sort();
        let max_round_trip = round_trips.last().copied().unwrap_or_default();
        // The closest voters that make a majority with this one, even after the loss of one of them.
        let quorum_round_trip = round_trips.get(addresses.len().div_ceil(2)).copied();
        // `VOTER ADD` may have set the round trip to another node meanwhile.
        if addresses == list_measured_nodes(&context) {
            set_round_trips(quorum_round_trip.unwrap_or(max_round_trip), max_round_trip);
            sleep(PING_INTERVAL).await;
        }
    }
}

fn list_measured_nodes(context: &Context) -> Addresses {
    let mut addresses: Addresses = context.status.borrow().voters.iter().cloned().collect();
    match context.get_session() {
        Some(session) if session.is_member() => addresses = session.list_peers(),
        _ if !context.is_voter() => addresses.clear(),
        _ => addresses.extend(context.volatile.lock().discovered_voters.iter().cloned()),
    }
    addresses.remove(&context.config.address);
    addresses
}
