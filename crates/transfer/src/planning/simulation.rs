//! Runs the decisions of a swarm on simulated links. The same seed gives the same run.
//!
//! The connections that carry a chunk share the links about max-min fairly.

use super::admission::{Admission, DONOR_RECEIVER_COUNT, Receiver};
use super::member_list::MemberList;
use super::schedule::{OFFER_COUNT, Schedule};
use super::sources::{Demand, Donors, Sources};
use super::{SourceIndex, SourceRole, compute_relay_duration};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The first is the origin, and the last the primary.
pub const VOTER_COUNT: usize = 3;
pub const CHUNK_COUNT: usize = 800;
const TICK: Duration = Duration::from_millis(5);
/// Chunks of 128 KiB at 400 Mbit/s.
const LINK_CHUNKS_PER_TICK: f64 = 1.9;
const TICKS_PER_PLAN: usize = 2;
const CONNECTION_COUNT: usize = 4;
const OVERDUE_DELAY: Duration = Duration::from_millis(100);
/// Between the end of a fetch and the start of service.
const REDO_TICK_COUNT: usize = 100;
const MAX_TICK_COUNT: usize = 20_000;
/// Each round divides the capacity that the earlier ones left unused.
const SHARING_ROUND_COUNT: usize = 4;
const SWARM_ID: u64 = 1;

struct Connection {
    source_index: SourceIndex,
    sender_index: usize,
    role: SourceRole,
    receiver: Arc<Receiver>,
    announced_count: usize,
    /// Each chunk index, and whether its reply has an offer.
    pending_requests: VecDeque<(u32, bool)>,
    /// The part of the first pending chunk that has arrived.
    received_fraction: f64,
}

struct Member {
    sources: Sources,
    schedule: Schedule,
    /// They are answered in the next tick.
    dialed_indexes: Vec<SourceIndex>,
    connections: Vec<Connection>,
    progress_time: Instant,
    start_tick: usize,
}

pub struct Node {
    pub chunks_per_tick: f64,
    pub is_dead: bool,
    pub completion_tick: Option<usize>,
    pub sent_chunk_count: usize,
    pub received_chunk_count: usize,
    pub accepted_dial_count: usize,
    pub max_connection_count: usize,
    /// From then on a node that is not a member is a donor.
    service_tick: usize,
    member: Option<Box<Member>>,
    admission: Admission,
}

pub struct Simulation {
    pub nodes: Vec<Node>,
    pub tick: usize,
    now: Instant,
    seed: u64,
    members: MemberList,
    donors: Donors,
}

impl Simulation {
    pub fn new(seed: u64, replica_count: usize, joiner_count: usize) -> Self {
        let mut simulation = Self {
            nodes: Vec::new(),
            tick: 0,
            now: Instant::now(),
            seed,
            members: MemberList::new(seed),
            donors: Donors::default(),
        };
        for index in 0..VOTER_COUNT + replica_count {
            simulation.push_node(None);
            match index < VOTER_COUNT {
                true => simulation.donors.voters.push(index.to_string()),
                false => simulation.donors.replicas.push(index.to_string()),
            }
        }
        for index in 0..joiner_count {
            // The others wait for the graph headers.
            if index == DONOR_RECEIVER_COUNT {
                (0..2 * TICKS_PER_PLAN).for_each(|_| simulation.run_tick());
            }
            simulation.add_joiner();
        }
        simulation
    }

    pub fn add_joiner(&mut self) {
        let (address, now) = (self.nodes.len().to_string(), self.now);
        let seed = self.seed << 32 | self.nodes.len() as u64;
        let is_tracked = self.members.count_members() < DONOR_RECEIVER_COUNT;
        let introduction = self.members.add_member(&address, is_tracked, now);
        let mut sources = Sources::new(&address, "0", &introduction, seed, now);
        sources.set_donors(&self.donors);
        self.push_node(Some(Box::new(Member {
            sources,
            schedule: Schedule::new((0..CHUNK_COUNT).map(|index| index < CHUNK_COUNT / 3), seed),
            dialed_indexes: Vec::new(),
            connections: Vec::new(),
            progress_time: now,
            start_tick: self.tick,
        })));
    }

    /// Returns the tick at which the last running member had all chunks.
    pub fn run_to_completion(&mut self) -> usize {
        while self.nodes.iter().any(|node| node.member.is_some()) {
            assert!(self.tick < MAX_TICK_COUNT, "the swarm has stalled");
            self.run_tick();
        }
        self.tick
    }

    pub fn run_tick(&mut self) {
        (self.tick, self.now) = (self.tick + 1, self.now + TICK);
        let mut rates = self.share_links().into_iter();
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            let Some(mut member) = node.member.take().filter(|_| !node.is_dead) else {
                continue;
            };
            self.run_member(index, &mut member, &mut rates);
            let node = &mut self.nodes[index];
            if member.schedule.is_complete() {
                let end_tick = *node.completion_tick.get_or_insert(self.tick);
                let fetch_duration = TICK * (end_tick - member.start_tick) as u32;
                let relay_duration = compute_relay_duration(fetch_duration, CHUNK_COUNT);
                let relay_tick_count = (relay_duration.as_nanos() / TICK.as_nanos()) as usize;
                (member.connections, member.dialed_indexes) = Default::default();
                if node.admission.count_receivers() == 0 || self.tick >= end_tick + relay_tick_count
                {
                    node.service_tick = self.tick + REDO_TICK_COUNT;
                    node.admission = Admission::for_donor();
                    continue;
                }
            }
            node.member = Some(member);
        }
    }

    /// Returns the chunks per tick of each connection of each running member.
    fn share_links(&mut self) -> Vec<f64> {
        let node_count = self.nodes.len();
        let (mut paths, mut connection_counts) = (Vec::new(), vec![0; node_count]);
        let mut rates = Vec::new();
        for (index, node) in self
            .nodes
            .iter()
            .enumerate()
            .filter(|(_, node)| !node.is_dead)
        {
            for connection in node.member.iter().flat_map(|member| &member.connections) {
                connection_counts[connection.sender_index] += 1;
                if !connection.pending_requests.is_empty() {
                    paths.push((rates.len(), [connection.sender_index, node_count + index]));
                }
                rates.push(0.0);
            }
        }
        for (node, count) in self.nodes.iter_mut().zip(connection_counts) {
            node.max_connection_count = node.max_connection_count.max(count);
        }
        // All uplinks, and then all downlinks.
        let mut capacities =
            Vec::from_iter(self.nodes.iter().map(|node| node.chunks_per_tick)).repeat(2);
        for _ in 0..SHARING_ROUND_COUNT {
            paths.retain(|(_, links)| links.iter().all(|&link| capacities[link] > 1e-9));
            let mut path_counts = vec![0.0; capacities.len()];
            (paths.iter().flat_map(|(_, links)| links)).for_each(|&link| path_counts[link] += 1.0);
            let shares = Vec::from_iter(
                capacities
                    .iter()
                    .zip(path_counts)
                    .map(|(c, count)| c / count),
            );
            for &(rate_index, [uplink, downlink]) in &paths {
                let share = shares[uplink].min(shares[downlink]);
                rates[rate_index] += share;
                capacities[uplink] -= share;
                capacities[downlink] -= share;
            }
        }
        rates
    }

    fn push_node(&mut self, member: Option<Box<Member>>) {
        self.nodes.push(Node {
            chunks_per_tick: LINK_CHUNKS_PER_TICK,
            is_dead: false,
            service_tick: 0,
            completion_tick: member.is_none().then_some(0),
            sent_chunk_count: 0,
            received_chunk_count: 0,
            accepted_dial_count: 0,
            max_connection_count: 0,
            admission: (member.as_ref())
                .map_or_else(Admission::for_donor, |_| Admission::for_relay()),
            member,
        });
    }

    fn run_member(
        &mut self,
        index: usize,
        member: &mut Member,
        rates: &mut impl Iterator<Item = f64>,
    ) {
        let mut connections = std::mem::take(&mut member.connections);
        connections.retain_mut(|connection| {
            let source_index = connection.source_index;
            let result = self.run_connection(index, member, connection, rates.next().unwrap());
            if let Err(retry_delay) = result {
                (member.sources).record_error(source_index, retry_delay, self.now);
                for (chunk_index, _) in connection.pending_requests.drain(..) {
                    (member.schedule).end_request(source_index, chunk_index, false);
                }
            } else if !connection.pending_requests.is_empty()
                || !member.sources.has_excess_connection(source_index)
            {
                return true;
            }
            if member.sources.remove_connection(source_index, true) {
                member.schedule.remove_source(source_index);
            }
            false
        });
        member.connections = connections;
        for source_index in std::mem::take(&mut member.dialed_indexes) {
            if let Err(retry_delay) = self.open_connection(index, member, source_index) {
                (member.sources).record_error(source_index, retry_delay, self.now);
                member.sources.remove_connection(source_index, false);
            }
        }
        if (self.tick + index).is_multiple_of(TICKS_PER_PLAN) {
            let demand = Demand {
                connection_count: CONNECTION_COUNT,
                backlog_count: member.schedule.count_backlog(),
                idle_duration: self.now - member.progress_time,
            };
            member.schedule.has_several_donors = member.sources.has_several_donors();
            member.dialed_indexes = (member.sources).plan_connections(demand, self.now);
        }
    }

    /// Fails with the retry delay of a busy sender.
    fn open_connection(
        &mut self,
        index: usize,
        member: &mut Member,
        source_index: SourceIndex,
    ) -> Result<(), Option<Duration>> {
        let sender_index: usize = member.sources.get_address(source_index).parse().unwrap();
        let (sender, address) = (&mut self.nodes[sender_index], index.to_string());
        if sender.is_dead || self.tick < sender.service_tick {
            return Err(None);
        }
        sender.accepted_dial_count += 1;
        if let Some(relay) = &sender.member {
            member
                .sources
                .add_members(&relay.sources.list_peers(), self.now);
        }
        let receiver = (sender.admission).admit_connection(&address, SWARM_ID, self.now)?;
        let role = if let Some(relay) = &mut sender.member {
            relay.sources.add_peer(&address);
            SourceRole::Relay
        } else {
            let offers = [(); OFFER_COUNT].map(|()| receiver.offer_chunk());
            (member.schedule).add_announcement(source_index, SourceRole::Donor, &offers);
            SourceRole::Donor
        };
        member.sources.record_connection(source_index, role);
        member.connections.push(Connection {
            source_index,
            sender_index,
            role,
            receiver,
            announced_count: 0,
            pending_requests: VecDeque::new(),
            received_fraction: 0.0,
        });
        Ok(())
    }

    /// Fails with the retry delay of a busy sender.
    fn run_connection(
        &mut self,
        index: usize,
        Member {
            sources,
            schedule,
            progress_time,
            ..
        }: &mut Member,
        connection: &mut Connection,
        chunks_per_tick: f64,
    ) -> Result<(), Option<Duration>> {
        let (source_index, role, now) = (connection.source_index, connection.role, self.now);
        let [node, sender] = (self
            .nodes
            .get_disjoint_mut([index, connection.sender_index]))
        .unwrap();
        if sender.is_dead || (role == SourceRole::Relay && sender.member.is_none()) {
            return Err(None);
        }
        if connection.receiver.is_replaced() {
            return Err(Some(sender.admission.reserve_retry_delay(SWARM_ID, now)));
        }
        if let Some(relay) = &sender.member {
            let indexes = &relay.schedule.get_loaded_indexes()[connection.announced_count..];
            schedule.add_announcement(source_index, role, indexes);
            connection.announced_count += indexes.len();
        }
        let pending_requests = &mut connection.pending_requests;
        match pending_requests.is_empty() {
            true => connection.received_fraction = 0.0,
            false => {
                (connection.received_fraction, *progress_time) =
                    (connection.received_fraction + chunks_per_tick, now)
            }
        }
        loop {
            while pending_requests.len() < role.get_pipeline_depth()
                && !sources.has_excess_connection(source_index)
                && let overdue_time =
                    (now.checked_sub(OVERDUE_DELAY)).filter(|_| pending_requests.is_empty())
                && let Some(chunk_index) =
                    schedule.begin_request(source_index, role, now, overdue_time)
            {
                pending_requests.push_back((chunk_index, schedule.needs_offer(source_index)));
            }
            let Some((chunk_index, has_offer)) =
                pending_requests.pop_front_if(|_| connection.received_fraction >= 1.0)
            else {
                return Ok(());
            };
            connection.received_fraction -= 1.0;
            sender.sent_chunk_count += 1;
            node.received_chunk_count += 1;
            connection.receiver.record_chunk(chunk_index, 1);
            if has_offer {
                schedule.add_announcement(source_index, role, &[connection.receiver.offer_chunk()]);
            }
            sources.record_chunk(source_index, 1);
            schedule.end_request(source_index, chunk_index, true);
        }
    }
}
