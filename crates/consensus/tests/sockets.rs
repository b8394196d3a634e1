//! Consensus on real logs and sockets. The simulation in the crate covers faults.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use vecgraft_consensus::{
    Consensus, ConsensusConfig, Host, LogEnd, Origin, ProposeError, Role, StartError,
};
use vecgraft_lifecycle::HostState;
use vecgraft_log::{Log, LogOptions};
use vecgraft_transport::Transport;

/// Applies each entry the moment it is committed, and never fetches anything.
struct InstantHost(Arc<Log>);

impl Host for InstantHost {
    fn start_following(&self) {}

    fn stop_following(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn prepare_promotion(&self) -> Result<(), vecgraft_consensus::OperatorError> {
        Ok(())
    }

    fn read_log_end(&self) -> BoxFuture<'_, LogEnd> {
        Box::pin(async { LogEnd::default() })
    }

    fn has_client_write_outside(&self, _: LogEnd, _: bool) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    fn get_state(&self) -> HostState {
        HostState {
            is_loading: false,
            has_load_failed: false,
            max_position: Default::default(),
            applied_index: self.0.get_bounds().commit_index,
            has_store: true,
            has_lineage: true,
            redo_until: 0,
            may_vote: true,
            may_stop_following: false,
            holds_shared_graph: true,
        }
    }
}

struct Node {
    consensus: Arc<Consensus>,
    log: Arc<Log>,
    acceptor: JoinHandle<()>,
}

impl Node {
    async fn start(
        listener: &Arc<TcpListener>,
        voters: &[String],
        directory: &Path,
    ) -> Result<Self, StartError> {
        let config = ConsensusConfig {
            address: listener.local_addr().unwrap().to_string(),
            voters: voters.to_vec(),
            directory: Some(directory.to_owned()),
            seed_addresses: Vec::new(),
            initializes_itself: voters.len() == 1,
            ..ConsensusConfig::default()
        };
        let log = Log::open(directory.join("log"), LogOptions::default()).unwrap();
        let transport = Arc::new(Transport::new(Some(b"password"), None));
        let host = Arc::new(InstantHost(log.clone()));
        let consensus = Consensus::start(config, log.clone(), transport.clone(), host).await?;
        let acceptor = tokio::spawn(accept_peers(listener.clone(), transport, consensus.clone()));
        Ok(Self {
            consensus,
            log,
            acceptor,
        })
    }

    async fn stop(&self) {
        self.consensus.shutdown().await;
        self.acceptor.abort();
        self.log.close();
    }

    fn get_role(&self) -> Role {
        self.consensus.watch_status().borrow().role
    }
}

async fn accept_peers(
    listener: Arc<TcpListener>,
    transport: Arc<Transport>,
    consensus: Arc<Consensus>,
) {
    while let Ok((socket, _)) = listener.accept().await {
        if let Ok(peer) = transport.read_preamble(socket.into_std().unwrap()).await {
            consensus.accept_peer(peer);
        }
    }
}

async fn bind_listeners(count: usize) -> (Vec<Arc<TcpListener>>, Vec<String>) {
    let mut listeners = Vec::new();
    for _ in 0..count {
        listeners.push(Arc::new(TcpListener::bind("127.0.0.1:0").await.unwrap()));
    }
    let addresses = listeners
        .iter()
        .map(|listener| listener.local_addr().unwrap().to_string());
    let addresses = addresses.collect();
    (listeners, addresses)
}

async fn wait_until<T>(mut find_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = find_value() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "the condition did not hold within 60 s"
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Returns the leader's offset in `nodes`, and its leadership_id.
async fn wait_for_leader(nodes: &[Node]) -> (usize, u64) {
    let find_leadership_id = |(offset, node): (usize, &Node)| match node.get_role() {
        Role::Leader { leadership_id, .. } => Some((offset, leadership_id)),
        _ => None,
    };
    wait_until(|| nodes.iter().enumerate().find_map(find_leadership_id)).await
}

async fn start_group(directory: &Path, voter_count: usize) -> Vec<Node> {
    let (listeners, voters) = bind_listeners(voter_count).await;
    let mut nodes = Vec::new();
    for (offset, listener) in listeners.iter().enumerate() {
        nodes.push(
            Node::start(listener, &voters, &directory.join(offset.to_string()))
                .await
                .unwrap(),
        );
    }
    if voter_count > 1 {
        nodes[0].consensus.initialize_cluster().await.unwrap();
    }
    nodes
}

fn create_record(byte_count: usize) -> Bytes {
    (0..byte_count).map(|offset| (offset % 251) as u8).collect()
}

#[tokio::test]
async fn replicate_small_and_large_records_across_a_handover() {
    let directory = tempfile::tempdir().unwrap();
    let nodes = start_group(directory.path(), 3).await;
    let mut committed = Vec::new();
    for byte_count in [1, 40_000, 16 << 20] {
        let (offset, leadership_id) = wait_for_leader(&nodes).await;
        let (consensus, record) = (&nodes[offset].consensus, create_record(byte_count));
        committed.push((
            consensus
                .propose(leadership_id, record.clone(), Origin::Client)
                .await
                .unwrap(),
            record,
        ));
        consensus.transfer_leadership(None).await.unwrap();
        assert_eq!(
            consensus
                .propose(leadership_id, create_record(1), Origin::Client)
                .await,
            Err(ProposeError::NotLeader)
        );
    }
    for (node, (index, record)) in nodes
        .iter()
        .flat_map(|node| committed.iter().map(move |entry| (node, entry)))
    {
        wait_until(|| (node.log.get_bounds().commit_index >= *index).then_some(())).await;
        assert!(node.log.read(*index, *index, 1).unwrap()[0].record == record);
    }
}

#[tokio::test]
async fn restart_a_lone_primary_with_or_without_its_state_file_or_address() {
    let directory = tempfile::tempdir().unwrap();
    let (listeners, addresses) = bind_listeners(2).await;
    let mut last_index = 0;
    for (offset, removes_state_file) in [(0, false), (0, true), (0, false), (1, false)] {
        let voters = &addresses[offset..=offset];
        let nodes = [Node::start(&listeners[offset], voters, directory.path())
            .await
            .unwrap()];
        let (_, leadership_id) = wait_for_leader(&nodes).await;
        assert!(nodes[0].consensus.confirm_commit_index().await.unwrap() > last_index);
        last_index = nodes[0]
            .consensus
            .propose(leadership_id, create_record(9), Origin::Client)
            .await
            .unwrap();
        nodes[0].stop().await;
        if removes_state_file {
            std::fs::remove_file(directory.path().join("consensus.state")).unwrap();
        }
    }
}

#[tokio::test]
async fn refuse_to_start_a_replica_directory_as_a_lone_primary() {
    let directory = tempfile::tempdir().unwrap();
    let (listeners, addresses) = bind_listeners(1).await;
    let replica = Node::start(&listeners[0], &[], directory.path())
        .await
        .unwrap();
    assert_eq!(replica.get_role(), Role::ReadReplica);
    replica.stop().await;
    let result = Node::start(&listeners[0], &addresses, directory.path()).await;
    assert!(matches!(result, Err(StartError::ReplicaDirectory { .. })));
}

/// `cargo test --release -p vecgraft-consensus --test sockets -- --ignored --nocapture`
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[ignore = "a measurement"]
async fn measure_commit_latency() {
    for voter_count in [1, 3] {
        let directory = tempfile::tempdir().unwrap();
        let nodes = start_group(directory.path(), voter_count).await;
        let (offset, leadership_id) = wait_for_leader(&nodes).await;
        for (byte_count, sample_count) in [
            (1 << 10, 2000),
            (64 << 10, 1000),
            (1 << 20, 200),
            (16 << 20, 20),
        ] {
            let record = create_record(byte_count);
            let mut latencies = Vec::new();
            for _ in 0..sample_count {
                let started_at = Instant::now();
                nodes[offset]
                    .consensus
                    .propose(leadership_id, record.clone(), Origin::Client)
                    .await
                    .unwrap();
                latencies.push(started_at.elapsed());
            }
            latencies.sort();
            let (p50, p99) = (
                latencies[sample_count / 2],
                latencies[sample_count * 99 / 100],
            );
            println!("{voter_count} voters, {byte_count} bytes: p50 {p50:.2?}, p99 {p99:.2?}");
        }
    }
}
