//! Publishes changes of the topology as Sentinel events.
//!
//! Invariant: a subscriber gets no event for a change that preceded its subscription.

use super::{SERVICE_NAME, SentinelView, check_demotion};
use crate::server::Server;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::broadcast;
use vecgraft_model::NodeAddress;
use vecgraft_transport::split_address;

pub const SWITCH_CHANNEL: &str = "+switch-master";
/// The most by which an event follows its change: small against an election.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Holds the events of many replicas that change state together.
const MAX_QUEUED_EVENT_COUNT: usize = 1024;

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct SentinelEvent {
    pub channel: &'static str,
    pub message: String,
}

pub struct SentinelEvents {
    sender: broadcast::Sender<SentinelEvent>,
    /// The topology after the last event.
    published_topology: Mutex<SentinelView>,
}

impl Default for SentinelEvents {
    fn default() -> Self {
        Self {
            sender: broadcast::Sender::new(MAX_QUEUED_EVENT_COUNT),
            published_topology: Mutex::default(),
        }
    }
}

pub async fn publish_events(server: Arc<Server>) {
    loop {
        check_demotion(&server);
        publish_changes(&server);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub fn subscribe_to_events(server: &Server) -> broadcast::Receiver<SentinelEvent> {
    publish_changes(server);
    server.sentinel_events.sender.subscribe()
}

fn publish_changes(server: &Server) {
    let mut published = server.sentinel_events.published_topology.lock();
    let mut current = SentinelView::read(server);
    // An election is announced once, when it has a winner.
    current.primary = current.primary.or_else(|| published.primary.clone());
    current.first_leader = published.first_leader.clone().or(current.first_leader);
    for event in published.list_events(&current) {
        // Sending fails only if no client is subscribed.
        let _ = server.sentinel_events.sender.send(event);
    }
    *published = current;
}

impl SentinelView {
    /// Lists the events that lead from this topology to `next`.
    fn list_events(&self, next: &Self) -> Vec<SentinelEvent> {
        let format_address = |address: Option<&str>| {
            let (host, port) = address.map_or(("?", "0"), split_address);
            format!("{host} {port}")
        };
        let primary = format_address(next.primary.as_deref());
        let format_node = |kind, address: &NodeAddress| {
            format!(
                "{kind} {address} {} @ {SERVICE_NAME} {primary}",
                format_address(Some(address))
            )
        };
        let mut events = Vec::new();
        if self.primary != next.primary {
            let first_leader = self.first_leader.as_deref();
            let first_leader = first_leader.filter(|_| self.first_leader != next.primary);
            let old_primary = format_address(self.primary.as_deref().or(first_leader));
            events.push((
                SWITCH_CHANNEL,
                format!("{SERVICE_NAME} {old_primary} {primary}"),
            ));
            // node-redis subscribes to a pattern that cannot match +switch-master.
            events.push(("+sdown", format!("master {SERVICE_NAME} {old_primary}")));
        }
        events.extend(
            next.ready_replicas
                .difference(&self.ready_replicas)
                .map(|a| ("+slave", format_node("slave", a))),
        );
        events.extend(
            self.ready_replicas
                .difference(&next.ready_replicas)
                .map(|a| ("+sdown", format_node("slave", a))),
        );
        // Only these make Lettuce connect to a Sentinel that was down when it started.
        for (address, _) in next
            .other_voters
            .iter()
            .filter(|(_, is_reachable)| **is_reachable)
        {
            match self.other_voters.get(address) {
                Some(true) => {}
                Some(false) => events.push(("-sdown", format_node("sentinel", address))),
                None => events.push(("+sentinel", format_node("sentinel", address))),
            }
        }
        events
            .into_iter()
            .map(|(channel, message)| SentinelEvent { channel, message })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_topology(primary: &str, replica: &str) -> SentinelView {
        SentinelView {
            primary: Some(primary.into()),
            ready_replicas: [replica.into()].into(),
            ..SentinelView::default()
        }
    }

    #[test]
    fn name_a_leader_that_was_never_seen_as_primary_in_the_switch() {
        for (first_leader, expected) in [("a:1", "vecgraft a 1 b 2"), ("b:2", "vecgraft ? 0 b 2")] {
            let before = SentinelView {
                first_leader: Some(first_leader.into()),
                ..SentinelView::default()
            };
            let events = before.list_events(&create_topology("b:2", "c:3"));
            assert_eq!(events[0].message, expected);
        }
    }

    #[test]
    fn announce_a_voter_that_joins_or_returns() {
        let create_voters = |voters: &[(&str, bool)]| SentinelView {
            other_voters: voters
                .iter()
                .map(|&(address, is_reachable)| (address.into(), is_reachable))
                .collect(),
            ..create_topology("a:1", "b:2")
        };
        let after = create_voters(&[("b:2", true), ("c:3", true), ("d:4", true), ("e:5", false)]);
        let events = create_voters(&[("b:2", true), ("c:3", false)]).list_events(&after);
        let lines = Vec::from_iter(
            events
                .iter()
                .map(|event| format!("{} {}", event.channel, event.message)),
        );
        assert_eq!(
            lines,
            [
                "-sdown sentinel c:3 c 3 @ vecgraft a 1",
                "+sentinel sentinel d:4 d 4 @ vecgraft a 1"
            ]
        );
    }

    #[test]
    fn announce_failover_and_replica_changes() {
        let (before, after) = (
            create_topology("a:1", "[::1]:2"),
            create_topology("[::1]:2", "a:1"),
        );
        let lines: Vec<_> = before
            .list_events(&after)
            .iter()
            .map(|e| format!("{} {}", e.channel, e.message))
            .collect();
        let expected = [
            "+switch-master vecgraft a 1 ::1 2",
            "+sdown master vecgraft a 1",
            "+slave slave a:1 a 1 @ vecgraft ::1 2",
            "+sdown slave [::1]:2 ::1 2 @ vecgraft ::1 2",
        ];
        assert_eq!(lines, expected);
        assert_eq!(after.list_events(&after), []);
    }
}
