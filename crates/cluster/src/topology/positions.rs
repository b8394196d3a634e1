//! Asks the other nodes how far their histories have come, so that a forced one starts above them.

use super::messages::{Poll, PollReply};
use crate::context::Context;
use futures_util::future::join_all;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use vecgraft_model::Position;
use vecgraft_transport::{Service, TransportError};

/// A forced primary waits this long for a node that is paused or cut off.
const PROBE_TIMEOUT: Duration = Duration::from_millis(600);
/// A node without a primary polls each of its seeds and voters twice in this time.
const POLL_WAIT_TIME: Duration = Duration::from_millis(250);

/// Returns the highest position among the known nodes that answer, and the nodes that poll this one.
pub(crate) async fn find_max_position(context: &Context) -> Position {
    let config = &context.config;
    let mut addresses = BTreeSet::from_iter(context.topology.directory.lock().list_addresses());
    addresses.extend(config.seed_addresses.iter().chain(&config.voters).cloned());
    addresses.remove(&config.address);
    let probes = addresses.iter().map(async |address| {
        let position = tokio::time::timeout(PROBE_TIMEOUT, fetch_position(context, address));
        position.await.ok()?.ok()
    });
    let (positions, ()) = tokio::join!(join_all(probes), tokio::time::sleep(POLL_WAIT_TIME));
    let polled_position = Position(context.topology.max_polled_position.load(Relaxed));
    (positions.into_iter().flatten()).fold(polled_position, Position::max)
}

async fn fetch_position(context: &Context, address: &str) -> Result<Position, TransportError> {
    let transport = &context.config.transport;
    let mut connection = (transport.connect_to_any_node(address, Service::Topology)).await?;
    connection.send(&Poll::default()).await?;
    Ok(match connection.receive_unless_idle(PROBE_TIMEOUT).await? {
        PollReply::Redirect(redirect) => redirect.status.position,
        PollReply::Primary(reply) => reply.position,
    })
}
