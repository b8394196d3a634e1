//! A router: its view, its queue and its side of the link to the primary.

use super::node::{LinkServer, Node};
use super::{Connection, DelayLine, Link, NODE_COUNT};
use crate::writes::queue::WriteQueue;
use crate::writes::relay::{SETTLE_TIMEOUT, record_outcomes};
use crate::{ClusterView, LinkError, NodeReport, Routes};
use std::time::{Duration, Instant};

pub struct Router {
    pub view: ClusterView,
    pub routes: Routes,
    pub queue: WriteQueue<Connection>,
    pub link: Option<Link>,
    /// One way, as of the handshake.
    pub delay: Duration,
    pub reaches_node: [bool; NODE_COUNT],
    /// The highest rank of a history that a node has reported.
    pub reported_rank: Option<i32>,
    /// When the routes first named a successor of the link's primary.
    successor_time: Option<Instant>,
}

impl Router {
    pub fn new(delay: Duration) -> Self {
        let addresses = Vec::from_iter((0..NODE_COUNT).map(|index| index.to_string()));
        Self {
            view: ClusterView::new(&addresses),
            routes: Routes::default(),
            queue: WriteQueue::new(),
            link: None,
            delay,
            reaches_node: [true; NODE_COUNT],
            reported_rank: None,
            successor_time: None,
        }
    }

    pub fn poll_node(&mut self, index: usize, node: &Node) {
        let report: Option<NodeReport> = self.reaches_node[index].then(|| {
            self.reported_rank = self.reported_rank.max(Some(node.history.rank));
            node.create_report(index)
        });
        let result = report.ok_or(LinkError::UnexpectedMessage);
        self.view.record_result(&index.to_string(), result);
        self.routes = self.view.select_routes();
    }

    /// Follows `WriteRelay`. Returns a link that it has closed, whose rounds can still arrive.
    pub fn relay_writes(&mut self, index: usize, nodes: &[Node], now: Instant) -> Option<Link> {
        let has_link_ended = self.run_link(now);
        if self.link.is_none() || self.successor_time.is_some() || has_link_ended {
            self.queue.record_outage(now);
        }
        self.queue.expire_writes(now);
        if has_link_ended {
            return self.end_link(now);
        }
        if let (None, Some(primary)) = (&self.link, &self.routes.primary) {
            let node_index: usize = primary.address.parse().unwrap();
            let node = &nodes[node_index];
            let is_accepted = node.instance_id == primary.identity.instance_id && !node.is_closing;
            self.link = (is_accepted && self.reaches_node[node_index]).then(|| Link {
                router_index: index,
                node_index,
                primary: primary.clone(),
                abandoned: self.routes.abandoned_positions.clone(),
                rounds: DelayLine::new(self.delay),
                replies: DelayLine::new(self.delay),
                server: Some(LinkServer::new(node, now)),
            });
        }
        None
    }

    pub fn end_link(&mut self, now: Instant) -> Option<Link> {
        let mut link = self.link.take()?;
        self.successor_time = None;
        self.queue.handle_link_end();
        self.queue.record_outage(now);
        link.rounds.send_message(None, now);
        Some(link)
    }

    /// Returns whether the link has ended.
    fn run_link(&mut self, now: Instant) -> bool {
        let Some(link) = &mut self.link else {
            return false;
        };
        if self.routes.supersedes_primary(&link.primary) {
            self.successor_time.get_or_insert(now);
        }
        // One reply at a time, so that a round can start between two.
        if let Some(message) = link.replies.receive_message(now) {
            let Some(reply) = message else { return true };
            let result = record_outcomes(&mut self.view, &reply, &link.primary, &link.abandoned)
                .and_then(|()| self.queue.handle_reply(reply, &link.abandoned));
            if result.is_err() {
                return true;
            }
        }
        if self.successor_time.is_some() || self.queue.has_refused_writes() {
            let has_timed_out =
                (self.successor_time).is_some_and(|time| now > time + SETTLE_TIMEOUT);
            return self.queue.is_settled() || has_timed_out;
        }
        if let Some(round) = self.queue.start_round(2 * self.delay, now) {
            link.rounds.send_message(Some(round), now);
        }
        false
    }
}
