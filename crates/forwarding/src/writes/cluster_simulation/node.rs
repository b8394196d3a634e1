//! A node: its history, and the primary's side of its links.

use super::{Link, WriteId, get_key};
use crate::writes::messages::{Round, WriteReply};
use crate::writes::prepared::PreparedWrites;
use crate::{EncodedResult, KeyReservations, NodeReport, WriteScope};
use std::sync::Arc;
use std::time::Instant;
use vecgraft_model::{
    CommandError, Leadership, Lineage, NodeRole, NodeStatus, Position, ServingState,
};

#[derive(Clone)]
pub struct History {
    pub lineage: Lineage,
    pub position: Position,
    pub writes: Vec<WriteId>,
    /// Grows with each force, and falls with each start on an old disk.
    pub rank: i32,
}

impl History {
    pub fn begin_leadership(&mut self, nonce: u64, is_forced: bool) {
        self.lineage.push_leadership(Leadership {
            nonce,
            parent_position: self.position,
            is_forced,
        });
        self.position.0 += if is_forced { 2 << 20 } else { 1 };
    }
}

pub struct Node {
    pub instance_id: u64,
    pub history: History,
    pub is_primary: bool,
    /// The node whose history this one copies at once.
    pub upstream_index: Option<usize>,
    /// Like `WriteServer::is_closing`.
    pub is_closing: bool,
    pub reservations: Arc<KeyReservations>,
    /// The key, the router if any, and the time of each write of this process.
    recent_writes: Vec<(u64, Option<usize>, Instant)>,
}

/// The primary's side of a link.
pub struct LinkServer {
    pub prepared: PreparedWrites<WriteId>,
    /// Its decisions are accepted, and wait for another link or for the write queue.
    accepted_round: Option<Round>,
}

impl LinkServer {
    pub fn new(node: &Node, now: Instant) -> Self {
        Self {
            prepared: PreparedWrites::new(node.reservations.clone(), now),
            accepted_round: None,
        }
    }
}

pub fn create_scope(write_id: WriteId) -> WriteScope {
    WriteScope::KeyHashes(vec![get_key(write_id)])
}

impl Node {
    pub fn new(instance_id: u64, history: History, upstream_index: Option<usize>) -> Self {
        Self {
            instance_id,
            history,
            is_primary: upstream_index.is_none(),
            upstream_index,
            is_closing: false,
            reservations: Arc::default(),
            recent_writes: Vec::new(),
        }
    }

    pub fn create_report(&self, index: usize) -> NodeReport {
        NodeReport {
            instance_id: self.instance_id,
            status: NodeStatus {
                address: index.to_string(),
                role: match self.is_primary {
                    true => NodeRole::Primary,
                    false => NodeRole::ReadReplica,
                },
                state: ServingState::Serving,
                is_ready: true,
                ..NodeStatus::default()
            },
            lineage: Arc::new(self.history.lineage.clone()),
            position: self.history.position,
            accepts_reads: !self.is_closing,
            ..NodeReport::default()
        }
    }

    pub fn apply_write(&mut self, write_id: WriteId, router_index: Option<usize>, now: Instant) {
        (self.recent_writes).push((get_key(write_id), router_index, now));
        self.history.writes.push(write_id);
        self.history.position.0 += 1;
    }

    /// Follows `WriteServer::receive_rounds`, until the link has to wait.
    pub fn serve_link(&mut self, link: &mut Link, has_capacity: bool, now: Instant) {
        let Some(server) = &mut link.server else {
            return;
        };
        if self.is_closing && server.prepared.is_empty() {
            return link.close_at_primary(now);
        }
        let (round, is_accepted) = match server.accepted_round.take() {
            Some(round) => (round, true),
            None => match link.rounds.receive_message(now) {
                None => return,
                Some(None) => return link.close_at_primary(now),
                Some(Some(round)) => {
                    let is_accepted = server.prepared.accept_decisions(&round, now).unwrap();
                    (round, is_accepted)
                }
            },
        };
        let mut outcomes = Vec::new();
        if is_accepted {
            let reservation = server.prepared.get_reservation();
            if reservation.check_earlier_reservations(now).is_err() || !has_capacity {
                return server.accepted_round = Some(round);
            }
            let (router_index, nonce) = (Some(link.router_index), link.primary.leadership_nonce);
            let accepts_writes = self.is_primary
                && !self.is_closing
                && self.history.lineage.get_latest_nonce() == Some(nonce);
            (server.prepared).follow_decisions(&round.decisions, |write_id, _, check| {
                let has_conflict = check.is_some_and(|check| {
                    self.recent_writes.iter().any(|&(key, writer, time)| {
                        key == get_key(write_id)
                            && writer != router_index
                            && time >= check.conflict_start
                    })
                });
                outcomes.push(if !accepts_writes {
                    Err(CommandError::ReadOnly(String::new()))
                } else if has_conflict {
                    Err(CommandError::Invalid(String::new()))
                } else {
                    self.apply_write(write_id, router_index, now);
                    Ok(EncodedResult {
                        position: self.history.position,
                        replies: Vec::new(),
                    })
                });
            });
        }
        let write_ids = (round.new_writes.iter()).map(WriteId::decode_request);
        let new_writes = write_ids.map(|write_id| (write_id, create_scope(write_id)));
        (server.prepared).end_round(new_writes, round.validity, || now);
        let decided_count = usize::from(is_accepted) * round.decisions.len();
        let outcomes = WriteReply::Outcomes {
            outcomes,
            is_link_leadership: true,
        };
        for reply in [WriteReply::EndOfRound { decided_count }, outcomes] {
            link.replies.send_message(Some(reply), now);
        }
    }
}
