//! A forwarder against the real server with scripted hosts, on loopback sockets.

use crate::{
    Answer, Commands, Forwarder, LinkPolicy, LocalCost, LoopLoad, Peer, PeerHost, PeerServer,
    PrimaryError, Profile, Purpose, Refusal,
};
use futures_util::future::join_all;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{sleep, timeout};
use vecgraft_model::{LogIndex, NodeRole, Position};
use vecgraft_state::Store;
use vecgraft_transport::Transport;

const READY_REPLICA: Profile = Profile {
    role: NodeRole::ReadReplica,
    is_serving: true,
    is_ready: true,
    has_all_vectors: true,
    stores_vectors_on_disk: false,
    is_lagging: false,
    is_busy: false,
    leadership_count: 0,
    leadership_nonce: 0,
    fence_generation: 0,
};
/// Above the scheduling delays of a busy machine.
const LONG_QUEUE: LoopLoad = LoopLoad {
    queue_delay: Duration::from_secs(2),
    turn_time: Duration::from_micros(100),
};

#[derive(Clone, Copy, Default)]
struct Script {
    profile: Profile,
    load: LoopLoad,
    position: Position,
    execution_time: Duration,
}

/// Answers with its address and the request.
struct ScriptedHost {
    address: String,
    script: Mutex<Script>,
    started_count: AtomicUsize,
}

impl PeerHost for ScriptedHost {
    fn get_profile(&self) -> Profile {
        self.script.lock().profile
    }

    fn get_load(&self, _: usize) -> LoopLoad {
        self.script.lock().load
    }

    fn get_serving_store(&self) -> Option<Arc<Store>> {
        None
    }

    async fn wait_for_index(&self, _: LogIndex) {}

    async fn wait_for_position(&self, position: Position) {
        wait_until(|| self.script.lock().position >= position).await;
    }

    async fn execute_commands(&self, _: usize, commands: &Commands) -> Result<Answer, Refusal> {
        self.started_count.fetch_add(1, Relaxed);
        let script = *self.script.lock();
        sleep(script.execution_time).await;
        Ok(Answer {
            bytes: [self.address.as_bytes(), &commands.requests]
                .concat()
                .into(),
            position: script.position,
        })
    }
}

struct ScriptedNode {
    host: Arc<ScriptedHost>,
    server: Arc<PeerServer<ScriptedHost>>,
    /// `None` once the node is killed.
    runtime: Option<Runtime>,
}

impl ScriptedNode {
    fn start_node(profile: Profile, loop_count: usize) -> Self {
        let runtime = (Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build())
        .unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let host = Arc::new(ScriptedHost {
            address: listener.local_addr().unwrap().to_string(),
            script: Mutex::new(Script {
                profile,
                ..Script::default()
            }),
            started_count: AtomicUsize::new(0),
        });
        let server = PeerServer::new(host.clone(), vec![runtime.handle().clone(); loop_count]);
        let acceptor = server.clone();
        runtime.spawn(async move {
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            let transport = Transport::new(None, None);
            while let Ok((socket, _)) = listener.accept().await {
                let _ = async {
                    let peer = transport.read_preamble(socket.into_std()?).await?;
                    acceptor
                        .clone()
                        .accept_link(transport.accept(peer).await?)
                        .await
                }
                .await;
            }
        });
        Self {
            host,
            server,
            runtime: Some(runtime),
        }
    }

    /// Blocks the node's only thread until the result is dropped.
    async fn pause_node(&self) -> std::sync::mpsc::Sender<()> {
        let (guard, resumption) = std::sync::mpsc::channel();
        let (paused_sender, paused) = tokio::sync::oneshot::channel();
        let block_thread = async move { (paused_sender.send(()), resumption.recv()) };
        self.runtime.as_ref().unwrap().spawn(block_thread);
        paused.await.unwrap();
        guard
    }

    fn has_sent(&self, answer: &Answer) -> bool {
        answer.bytes.starts_with(self.host.address.as_bytes())
    }

    fn count_requests(&self) -> usize {
        self.host.started_count.load(Relaxed)
    }
}

impl Drop for ScriptedNode {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn start_replicas<const COUNT: usize>() -> [ScriptedNode; COUNT] {
    [(); COUNT].map(|()| ScriptedNode::start_node(READY_REPLICA, 1))
}

fn create_forwarder(policy: LinkPolicy, loop_count: usize, nodes: &[ScriptedNode]) -> Forwarder {
    let transport = Arc::new(Transport::new(None, None));
    let forwarder = Forwarder::new(transport, policy, vec![Handle::current(); loop_count]);
    forwarder.set_peers(Vec::from_iter(nodes.iter().map(|node| {
        let Script { profile, load, .. } = *node.host.script.lock();
        let is_busy = !load.queue_delay.is_zero();
        Peer {
            address: node.host.address.clone(),
            profile: Profile { is_busy, ..profile },
        }
    })));
    forwarder
}

/// Returns once it has a link to each node.
async fn start_router(nodes: &[ScriptedNode]) -> Forwarder {
    let router = create_forwarder(LinkPolicy::Eager, 1, nodes);
    wait_until(|| router.count_links() == nodes.len()).await;
    router
}

async fn wait_until(condition: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < Duration::from_secs(20), "timeout");
        sleep(Duration::from_millis(2)).await;
    }
}

/// Retries as a router does.
async fn send_read(forwarder: &Forwarder, loop_index: usize, number: u64, position: u64) -> Answer {
    let start_time = Instant::now();
    loop {
        let commands = Commands {
            requests: format!("/{number}").into(),
            min_position: Position(position),
            has_search: true,
            ..Commands::default()
        };
        match forwarder
            .send_reads(loop_index, Purpose::Reads, commands, None)
            .await
        {
            Ok(answer) => return answer,
            Err(reason) => assert!(start_time.elapsed() < Duration::from_secs(20), "{reason}"),
        }
    }
}

#[tokio::test]
async fn give_each_concurrent_request_its_own_reply() {
    let nodes = start_replicas::<3>();
    let router = start_router(&nodes).await;
    let answers = join_all((0..2000).map(|number| send_read(&router, 0, number, 0))).await;
    for (number, answer) in answers.iter().enumerate() {
        assert!(answer.bytes.ends_with(format!("/{number}").as_bytes()));
    }
}

#[tokio::test]
async fn pass_over_nodes_that_are_paused_killed_or_behind_and_return_to_them() {
    let mut nodes = Vec::from(start_replicas::<4>());
    nodes[0].host.script.lock().load = LONG_QUEUE;
    for node in &nodes[..3] {
        node.host.script.lock().position = Position(5);
    }
    let router = start_router(&nodes).await;
    let pause = nodes[1].pause_node().await;
    drop(nodes.remove(2));
    for number in 0..20 {
        assert!(nodes[0].has_sent(&send_read(&router, 0, number, 5).await));
    }
    assert_eq!(nodes[2].count_requests(), 0);
    drop(pause);
    let recovery = async { while !nodes[1].has_sent(&send_read(&router, 0, 0, 5).await) {} };
    timeout(Duration::from_secs(20), recovery).await.unwrap();
}

#[tokio::test]
async fn wait_for_a_request_that_outlasts_every_timeout_and_cancel_a_dropped_one() {
    let nodes = start_replicas::<1>();
    nodes[0].host.script.lock().execution_time = Duration::from_secs(4);
    let router = start_router(&nodes).await;
    send_read(&router, 0, 0, 0).await;
    assert_eq!(nodes[0].count_requests(), 1);

    nodes[0].host.script.lock().execution_time = Duration::from_secs(3600);
    tokio::select! {
        _ = send_read(&router, 0, 0, 0) => unreachable!(),
        () = wait_until(|| nodes[0].count_requests() == 2) => {}
    }
    wait_until(|| nodes[0].server.count_unfinished_requests() == 0).await;
}

#[tokio::test]
async fn send_a_write_once_and_only_to_the_latest_primary() {
    let create_primary = |leadership_count| Profile {
        role: NodeRole::Primary,
        leadership_count,
        ..READY_REPLICA
    };
    let profiles = [READY_REPLICA, create_primary(1), create_primary(2)];
    let mut nodes = Vec::from(profiles.map(|profile| ScriptedNode::start_node(profile, 1)));
    nodes[2].host.script.lock().load = LONG_QUEUE;
    let router = start_router(&nodes).await;
    let send_write = || router.send_to_primary(0, Commands::default(), Duration::from_secs(20));
    assert!(nodes[2].has_sent(&send_write().await.unwrap()));

    nodes[2].host.script.lock().execution_time = Duration::from_secs(3600);
    let (result, ()) = tokio::join!(send_write(), async {
        wait_until(|| nodes[2].count_requests() == 2).await;
        nodes.pop();
    });
    assert!(matches!(result, Err(PrimaryError::OutcomeUnknown(_))));
    assert!(nodes.iter().all(|node| node.count_requests() == 0));
}

#[tokio::test]
async fn find_the_one_idle_node_among_many_with_few_links() {
    let nodes = start_replicas::<40>();
    for node in &nodes[1..] {
        node.host.script.lock().load = LONG_QUEUE;
    }
    let forwarder = create_forwarder(LinkPolicy::OnDemand, 1, &nodes);
    sleep(Duration::from_millis(20)).await;
    assert_eq!(forwarder.count_links(), 0);
    let local_cost = LocalCost {
        load: LONG_QUEUE,
        pipeline_wait: Duration::ZERO,
        is_queue_long: true,
        imposed_delay: Duration::ZERO,
        penalty: Duration::ZERO,
    };
    wait_until(|| forwarder.has_better_node(0, local_cost)).await;
    assert!(nodes[0].has_sent(&send_read(&forwarder, 0, 0, 0).await));

    nodes[0].host.script.lock().load = LONG_QUEUE;
    wait_until(|| !forwarder.has_better_node(0, local_cost) && forwarder.count_links() == 8).await;
    for _ in 0..100 {
        assert!(!forwarder.has_better_node(0, local_cost) && forwarder.count_links() <= 8);
        sleep(Duration::from_millis(4)).await;
    }
}

#[tokio::test]
async fn serve_every_loop_and_a_new_process_when_a_node_refuses_more_links() {
    const LOOP_COUNT: usize = 150;
    let nodes = start_replicas::<1>();
    let router = create_forwarder(LinkPolicy::Eager, LOOP_COUNT, &nodes);
    wait_until(|| router.count_links() >= 100).await;
    for loop_index in 0..LOOP_COUNT {
        send_read(&router, loop_index, 0, 0).await;
    }
    assert!(router.count_links() < 120);
    send_read(&start_router(&nodes).await, 0, 0, 0).await;
}
