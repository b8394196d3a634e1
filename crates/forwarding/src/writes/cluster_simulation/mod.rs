//! Runs two routers, three nodes and clients that time out, under seeded delays and faults.
//!
//! The view, the queue, the held writes, the reservations and the positions of connections are the
//! product's. `node` and `router` drive them as the tasks of `server` and `relay` do.

mod node;
mod router;

use super::messages::{Round, WriteReply};
use crate::{
    AbandonedPositions, ConnectionPositions, EncodedRequest, RelayedWrite, RequestOutcome, Target,
    WriteClient,
};
use node::{History, LinkServer, Node, create_scope};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use router::Router;
use std::cell::RefCell;
use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};
use vecgraft_model::{CommandError, Lineage, Position};

const NODE_COUNT: usize = 3;
const CLIENT_COUNT: usize = 6;
const KEY_COUNT: usize = 3;
const TICK: Duration = Duration::from_millis(2);
const TICK_COUNT: u32 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scenario {
    /// Links stall and break, and clients time out.
    Delays,
    RollingRestarts,
    /// Node 1 is cut off and forced, while node 0 goes on.
    Force,
    /// The primary returns with an old disk, and the replicas keep its later writes.
    OldDisk,
}

/// A client sends each write after it has got the reply to the preceding one, or has closed.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct WriteId {
    client_index: usize,
    sequence: usize,
}

impl WriteId {
    fn encode_request(self) -> EncodedRequest {
        let numbers = [self.client_index, self.sequence];
        EncodedRequest {
            commands: Vec::from(numbers.map(|number| number.to_le_bytes().to_vec().into())),
            uses_resp3: false,
        }
    }

    fn decode_request(request: &EncodedRequest) -> Self {
        let [client_index, sequence] = [0, 1]
            .map(|index| usize::from_le_bytes(request.commands[index][..].try_into().unwrap()));
        Self {
            client_index,
            sequence,
        }
    }
}

fn get_key(write_id: WriteId) -> u64 {
    (write_id.client_index % KEY_COUNT) as u64
}

/// One direction of a link. `None` is its close.
struct DelayLine<Message> {
    delay: Duration,
    stall_end: Option<Instant>,
    messages: VecDeque<(Instant, Option<Message>)>,
}

impl<Message> DelayLine<Message> {
    fn new(delay: Duration) -> Self {
        Self {
            delay,
            stall_end: None,
            messages: VecDeque::new(),
        }
    }

    fn send_message(&mut self, message: Option<Message>, now: Instant) {
        self.messages.push_back((now + self.delay, message));
    }

    fn receive_message(&mut self, now: Instant) -> Option<Option<Message>> {
        let is_due = |(time, _): &mut (Instant, _)| *time <= now && self.stall_end <= Some(now);
        Some(self.messages.pop_front_if(is_due)?.1)
    }
}

struct Link {
    router_index: usize,
    node_index: usize,
    primary: Target,
    abandoned: Vec<Range<Position>>,
    rounds: DelayLine<Round>,
    replies: DelayLine<WriteReply>,
    /// `None` once the primary has closed.
    server: Option<LinkServer>,
}

impl Link {
    fn close_at_primary(&mut self, now: Instant) {
        if self.server.take().is_some() {
            self.replies.send_message(None, now);
        }
    }
}

#[derive(Default)]
struct ConnectionState {
    router_index: usize,
    close_time: Option<Instant>,
    outcome: Option<RequestOutcome>,
    positions: ConnectionPositions,
    /// What it has written since its last error about an abandoned position.
    acknowledged_writes: Vec<WriteId>,
}

type Connection = Rc<RefCell<ConnectionState>>;

impl WriteClient for Connection {
    fn find_end_of_input(&self, _: Instant) -> Option<Instant> {
        self.borrow().close_time
    }

    fn record_write(&self, position: Position, abandoned: &AbandonedPositions) {
        let positions = &mut self.borrow_mut().positions;
        positions.follow_history(abandoned);
        positions.record_write(position);
    }

    fn send_outcome(self, outcome: RequestOutcome) {
        self.borrow_mut().outcome = Some(outcome);
    }
}

enum Request {
    /// With its timeout.
    Routed(WriteId, Instant),
    /// With its node and its arrival.
    Direct(WriteId, usize, Instant),
}

#[derive(Default)]
struct Client {
    connection: Connection,
    write_count: usize,
    request: Option<Request>,
}

impl Client {
    fn new(router_index: usize) -> Self {
        let client = Self::default();
        client.connection.borrow_mut().router_index = router_index;
        client
    }
}

#[derive(Debug, Default)]
struct Counts {
    acknowledgement_count: usize,
    timeout_count: usize,
    abandonment_error_count: usize,
}

struct World {
    scenario: Scenario,
    random: SmallRng,
    now: Instant,
    nodes: Vec<Node>,
    /// The node that direct clients use.
    primary_index: usize,
    routers: Vec<Router>,
    /// Links that their routers have closed.
    closed_links: Vec<Link>,
    clients: Vec<Client>,
    refused_writes: Vec<WriteId>,
    old_disk: Option<History>,
    /// The write queue of each primary is full until this time.
    capacity_time: Instant,
    counts: Counts,
}

impl World {
    fn new(scenario: Scenario, seed: u64) -> Self {
        let (mut random, now) = (SmallRng::seed_from_u64(seed), Instant::now());
        let history = History {
            lineage: Lineage::for_new_cluster(1, Position(0)),
            position: Position(1),
            writes: Vec::new(),
            rank: 0,
        };
        let create_node =
            |index| Node::new(index as u64, history.clone(), (index > 0).then_some(0));
        Self {
            scenario,
            nodes: (0..NODE_COUNT).map(create_node).collect(),
            primary_index: 0,
            routers: Vec::from([(); 2].map(|()| Router::new(TICK * random.random_range(0..20)))),
            closed_links: Vec::new(),
            clients: (0..CLIENT_COUNT)
                .map(|index| Client::new(index % 2))
                .collect(),
            refused_writes: Vec::new(),
            old_disk: None,
            capacity_time: now,
            counts: Counts::default(),
            random,
            now,
        }
    }

    fn run_tick(&mut self) -> Result<(), String> {
        self.now += TICK;
        for router_index in 0..self.routers.len() {
            let router = &mut self.routers[router_index];
            for (index, node) in self.nodes.iter().enumerate() {
                if self.random.random_ratio(1, 40) {
                    router.poll_node(index, node);
                }
            }
            let had_link = router.link.is_some();
            (self.closed_links).extend(router.relay_writes(router_index, &self.nodes, self.now));
            if let (false, Some(link)) = (had_link, &router.link) {
                // The new link has a higher epoch.
                (self.closed_links).retain(|old| {
                    (old.router_index, old.node_index) != (router_index, link.node_index)
                });
            }
        }
        let open_links = self.routers.iter_mut().flat_map(|router| &mut router.link);
        for link in open_links.chain(&mut self.closed_links) {
            self.nodes[link.node_index].serve_link(link, self.capacity_time <= self.now, self.now);
        }
        self.closed_links.retain(|link| link.server.is_some());
        for client_index in 0..CLIENT_COUNT {
            self.run_client(client_index)?;
        }
        for index in 0..NODE_COUNT {
            if let Some(upstream_index) = self.nodes[index].upstream_index
                && self.nodes[upstream_index].history.position != self.nodes[index].history.position
            {
                self.nodes[index].history = self.nodes[upstream_index].history.clone();
            }
        }
        Ok(())
    }

    fn run_client(&mut self, client_index: usize) -> Result<(), String> {
        let client = &mut self.clients[client_index];
        match client.request {
            None if self.random.random_ratio(1, 30) => self.send_write(client_index),
            None if self.random.random_ratio(1, 60) => self.check_read(client_index)?,
            None => {}
            Some(Request::Direct(write_id, node_index, arrival_time)) => {
                let (node, scope) = (&mut self.nodes[node_index], create_scope(write_id));
                let result = (node.reservations).check_write(&scope, arrival_time, self.now);
                if client.request.take_if(|_| result.is_ok()).is_some() && node.is_primary {
                    node.apply_write(write_id, None, self.now);
                }
            }
            Some(Request::Routed(write_id, timeout_time)) => {
                let outcome = client.connection.borrow_mut().outcome.take();
                if let Some(outcome) = outcome {
                    client.request = None;
                    self.check_outcome(write_id, outcome)?;
                } else if self.now >= timeout_time {
                    let connection = std::mem::take(&mut client.connection);
                    connection.borrow_mut().close_time = Some(self.now);
                    client.connection.borrow_mut().router_index = self.random.random_range(0..2);
                    self.counts.timeout_count += 1;
                    self.send_write(client_index);
                }
            }
        }
        Ok(())
    }

    fn send_write(&mut self, client_index: usize) {
        let client = &mut self.clients[client_index];
        client.write_count += 1;
        let write_id = WriteId {
            client_index,
            sequence: client.write_count,
        };
        if self.random.random_ratio(1, 3) {
            return client.request = Some(Request::Direct(write_id, self.primary_index, self.now));
        }
        let timeout = match self.scenario {
            Scenario::Delays => TICK * self.random.random_range(1..150),
            _ => Duration::from_secs(60),
        };
        client.request = Some(Request::Routed(write_id, self.now + timeout));
        let router = &mut self.routers[client.connection.borrow().router_index];
        router.queue.push_write(RelayedWrite {
            request: write_id.encode_request(),
            arrival_time: self.now,
            conflict_start: self.now,
            client: Some(client.connection.clone()),
        });
    }

    fn check_outcome(&mut self, write_id: WriteId, outcome: RequestOutcome) -> Result<(), String> {
        let connection = &mut *self.clients[write_id.client_index].connection.borrow_mut();
        match outcome {
            Err(error) if self.scenario == Scenario::RollingRestarts => {
                return Err(format!("{write_id:?} got {error:?} in a planned failover"));
            }
            Err(CommandError::Timeout(_)) => {}
            Err(_) => self.refused_writes.push(write_id),
            Ok(_) => {
                self.counts.acknowledgement_count += 1;
                connection.acknowledged_writes.push(write_id);
                let reported_rank = self.routers[connection.router_index].reported_rank;
                let mut histories = self.nodes.iter().map(|node| &node.history);
                if histories.all(|history| {
                    Some(history.rank) < reported_rank || !history.writes.contains(&write_id)
                }) {
                    return Err(format!(
                        "{write_id:?} is acknowledged, and not in the reported history"
                    ));
                }
            }
        }
        Ok(())
    }

    fn check_read(&mut self, client_index: usize) -> Result<(), String> {
        let connection = &mut *self.clients[client_index].connection.borrow_mut();
        let routes = &self.routers[connection.router_index].routes;
        (connection.positions).follow_history(&routes.abandoned_positions);
        if connection.positions.take_abandonment_error().is_some() {
            connection.acknowledged_writes.clear();
            self.counts.abandonment_error_count += 1;
            return match self.scenario {
                Scenario::Force | Scenario::OldDisk => Ok(()),
                _ => Err("a connection got an error, although no write was abandoned".into()),
            };
        }
        let Some(target) = routes.read_targets.choose(&mut self.random) else {
            return Ok(());
        };
        let node = &self.nodes[target.address.parse::<usize>().unwrap()];
        // A node that has followed a force checks the connection's position itself.
        if node.instance_id != target.identity.instance_id
            || node.history.lineage.get_latest_nonce() != Some(target.leadership_nonce)
            || node.history.position < connection.positions.get_position()
        {
            return Ok(());
        }
        connection.positions.record_read(node.history.position);
        let mut writes = connection.acknowledged_writes.iter();
        match writes.find(|write_id| !node.history.writes.contains(write_id)) {
            Some(write_id) => Err(format!("a read lacks its connection's {write_id:?}")),
            None => Ok(()),
        }
    }

    fn restart_node(&mut self, index: usize, history: History, upstream_index: Option<usize>) {
        let open_links = self.routers.iter_mut().flat_map(|router| &mut router.link);
        let links = open_links.chain(&mut self.closed_links);
        (links.filter(|link| link.node_index == index))
            .for_each(|link| link.close_at_primary(self.now));
        self.nodes[index] = Node::new(self.random.random(), history, upstream_index);
    }

    fn restart_router(&mut self, index: usize) {
        self.closed_links
            .extend(self.routers[index].end_link(self.now));
        self.routers[index] = Router::new(self.routers[index].delay);
        for client in &mut self.clients {
            if client.connection.borrow().router_index == index {
                (client.connection, client.request) = (Client::new(index).connection, None);
            }
        }
    }

    fn begin_leadership(&mut self, index: usize, is_forced: bool) {
        let node = &mut self.nodes[index];
        node.history
            .begin_leadership(self.random.random(), is_forced);
        (node.is_primary, node.upstream_index, self.primary_index) = (true, None, index);
    }

    fn inject_delays(&mut self) {
        let end_time = self.now + TICK * self.random.random_range(1..200);
        let router = &mut self.routers[self.random.random_range(0..2)];
        match (self.random.random_range(0..600), &mut router.link) {
            (0, Some(link)) => link.rounds.stall_end = Some(end_time),
            (1, Some(link)) => link.replies.stall_end = Some(end_time),
            (2, _) => self.closed_links.extend(router.end_link(self.now)),
            (3, _) => self.capacity_time = end_time,
            _ => {}
        }
    }

    fn inject_rolling_restart(&mut self) {
        let (primary_index, successor_index) =
            (self.primary_index, (self.primary_index + 1) % NODE_COUNT);
        if let Some(index) = self.nodes.iter().position(|node| node.is_closing) {
            let mut links = self.routers.iter().flat_map(|router| &router.link);
            if links.all(|link| link.node_index != index || link.server.is_none()) {
                self.restart_node(
                    index,
                    self.nodes[index].history.clone(),
                    Some(primary_index),
                );
            }
        } else if self.random.random_ratio(1, 300) {
            (self.nodes.iter_mut()).for_each(|node| node.upstream_index = Some(successor_index));
            let primary = &mut self.nodes[primary_index];
            (primary.is_primary, primary.is_closing) = (false, true);
            self.begin_leadership(successor_index, false);
        }
    }

    fn inject_force(&mut self, tick: u32) {
        if tick == 400 {
            (self.nodes[1].upstream_index, self.nodes[2].upstream_index) = (None, None);
            (self.routers.iter_mut())
                .for_each(|router| router.reaches_node[1] = self.random.random());
        } else if tick == 700 {
            self.nodes[1].history.rank += 1;
            self.begin_leadership(1, true);
            self.nodes[2].upstream_index = Some(1);
        } else if tick == 1400 {
            (self.routers.iter_mut()).for_each(|router| router.reaches_node[1] = true);
        }
    }

    fn inject_old_disk(&mut self, tick: u32) {
        if tick == 300 {
            let history = self.old_disk.insert(self.nodes[0].history.clone()).clone();
            // The disk is copied while its node runs, or while it is stopped.
            if self.random.random() {
                self.restart_node(0, history, None);
                self.begin_leadership(0, false);
            }
        } else if tick == 800 {
            (self.nodes[1].upstream_index, self.nodes[2].upstream_index) = (None, None);
            let mut history = self.old_disk.take().unwrap();
            history.rank -= 1;
            self.restart_node(0, history, None);
            self.begin_leadership(0, false);
            // The new router may reach the old disk before the replicas.
            self.restart_router(1);
            self.routers[1].reaches_node = [true, self.random.random(), false];
        } else if tick == 1400 {
            self.routers[1].reaches_node = [true; NODE_COUNT];
        }
    }

    fn check_histories(&self) -> Result<(), String> {
        let refused_writes = HashSet::<&WriteId>::from_iter(&self.refused_writes);
        for node in &self.nodes {
            let mut sequences = [0; CLIENT_COUNT];
            for write_id in &node.history.writes {
                let last_sequence = &mut sequences[write_id.client_index];
                if std::mem::replace(last_sequence, write_id.sequence) >= write_id.sequence {
                    return Err(format!(
                        "{write_id:?} follows itself or its client's later write"
                    ));
                }
                if refused_writes.contains(write_id) {
                    return Err(format!("{write_id:?} was refused and applied"));
                }
            }
        }
        Ok(())
    }
}

fn run_scenario(scenario: Scenario) -> Counts {
    let seed_count =
        std::env::var("VECGRAFT_SEED_COUNT").map_or(100, |count| count.parse().unwrap());
    let mut counts = Counts::default();
    for seed in 0..seed_count {
        let mut world = World::new(scenario, seed);
        world.counts = counts;
        let result = (0..TICK_COUNT).try_for_each(|tick| {
            match scenario {
                Scenario::Delays => world.inject_delays(),
                Scenario::RollingRestarts => world.inject_rolling_restart(),
                Scenario::Force => world.inject_force(tick),
                Scenario::OldDisk => world.inject_old_disk(tick),
            }
            world.run_tick()
        });
        if let Err(violation) = result.and_then(|()| world.check_histories()) {
            panic!("seed {seed}: {violation}");
        }
        counts = world.counts;
    }
    assert!(counts.acknowledgement_count > 2000, "{counts:?}");
    counts
}

#[test]
fn apply_no_write_after_a_later_one_of_its_client() {
    assert!(run_scenario(Scenario::Delays).timeout_count > 1000);
}

#[test]
fn fail_no_write_in_rolling_restarts() {
    run_scenario(Scenario::RollingRestarts);
}

#[test]
fn use_only_a_forced_history_and_report_abandoned_writes() {
    assert!(run_scenario(Scenario::Force).abandonment_error_count > 100);
}

#[test]
fn use_no_old_disk_whose_lost_writes_were_reported() {
    assert!(run_scenario(Scenario::OldDisk).abandonment_error_count > 10);
}
