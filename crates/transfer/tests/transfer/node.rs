//! Nodes with real sockets and logs around stores that the test feeds directly. Every byte that a
//! node sends passes through a forwarder that can count, stall, cut or corrupt it.

use crate::source::create_options;
use parking_lot::Mutex;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tokio_util::io::InspectReader;
use vecgraft_log::{Log, LogOptions};
use vecgraft_model::{NodeRole, NodeStatus, ServingState};
use vecgraft_store::{ChunkId, LoaderOptions, Store};
use vecgraft_transfer::{ChunkRequest, Fetch, Transfer, TransferError, TransferHost};
use vecgraft_transport::Transport;

/// The variant of the dialer's first request follows its preamble, nonce, two proofs, the frame that ends
/// the handshake, a frame header and the head of a CBOR array.
const HELLO_OFFSET: u64 = 6 + 16 + 2 * 32 + 9 + 8 + 1;
const FRAME_HEADER_BYTES: usize = 8;
const JOIN_TAG: u8 = 0;
const READ_TAG: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Closes every connection, now and later.
    Death,
    /// Keeps every connection open and silent.
    Stall,
    /// Flips one bit, once.
    Corruption,
    /// Closes every chunk connection, and no other.
    ChunkRefusal,
    /// Limits the rate of each connection.
    Throttling { bytes_per_second: u32 },
}

#[derive(Default)]
struct Link {
    sent_bytes: AtomicU64,
    join_count: AtomicU64,
    read_count: AtomicU64,
    received_bytes: AtomicU64,
    requested_chunks: Mutex<HashSet<ChunkId>>,
    exempts_new_connections: AtomicBool,
    /// A fault, and the value of `sent_bytes` from which it applies.
    fault: Mutex<Option<(Fault, u64)>>,
}

struct Host {
    store: Option<Arc<Store>>,
    nodes: Arc<Mutex<Vec<NodeStatus>>>,
    catch_up_time: Arc<Mutex<Instant>>,
}

impl TransferHost for Host {
    fn get_complete_store(&self) -> Option<Arc<Store>> {
        self.store
            .clone()
            .filter(|store| !store.has_absent_vectors())
    }

    fn get_serving_store(&self) -> Option<Arc<Store>> {
        self.store.clone()
    }

    fn list_nodes(&self) -> Vec<NodeStatus> {
        self.nodes.lock().clone()
    }

    fn is_stream_in_transit(&self) -> bool {
        false
    }

    fn get_search_utilization(&self) -> f32 {
        0.0
    }

    fn get_stream_lag(&self) -> Duration {
        (self.catch_up_time.lock()).saturating_duration_since(Instant::now())
    }
}

#[derive(Default)]
pub struct Network {
    nodes: Arc<Mutex<Vec<NodeStatus>>>,
}

pub struct Node {
    pub transfer: Arc<Transfer>,
    pub log: Arc<Log>,
    /// The lag of the node's stream falls until this time.
    pub catch_up_time: Arc<Mutex<Instant>>,
    link: Arc<Link>,
    _log_directory: tempfile::TempDir,
}

impl Network {
    /// A node with a `store` is announced as serving. The first one becomes the origin.
    pub async fn start_node(&self, store: Option<Arc<Store>>) -> Node {
        let public_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = public_listener.local_addr().unwrap().to_string();
        let link = Arc::new(Link::default());
        tokio::spawn(forward_connections(
            public_listener,
            listener.local_addr().unwrap(),
            link.clone(),
        ));
        if let Some(store) = &store {
            let mut nodes = self.nodes.lock();
            let role = match nodes.is_empty() {
                true => NodeRole::Voter,
                false if store.has_absent_vectors() => NodeRole::ReadReplica,
                // A primary ranks after the origin, whatever their addresses.
                false => NodeRole::Primary,
            };
            nodes.push(NodeStatus {
                address: address.clone(),
                role,
                state: ServingState::Serving,
                holds_shared_graph: true,
                local_vector_percent: store.get_local_vector_percent(),
                ..NodeStatus::default()
            });
        }
        let log_directory = tempfile::tempdir().unwrap();
        let log = Log::open(log_directory.path(), LogOptions::default()).unwrap();
        let catch_up_time = Arc::new(Mutex::new(Instant::now()));
        let host = Arc::new(Host {
            catch_up_time: catch_up_time.clone(),
            store,
            nodes: self.nodes.clone(),
        });
        let transport = Arc::new(Transport::new(None, None));
        let transfer = Transfer::new(address, transport.clone(), log.clone(), host);
        let acceptor = transfer.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                if let Ok(peer) = transport.read_preamble(socket.into_std().unwrap()).await {
                    acceptor.accept_peer(peer);
                }
            }
        });
        Node {
            transfer,
            log,
            catch_up_time,
            link,
            _log_directory: log_directory,
        }
    }
}

impl Node {
    pub fn get_sent_bytes(&self) -> u64 {
        self.link.sent_bytes.load(SeqCst)
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.link.received_bytes.load(SeqCst)
    }

    pub fn get_join_count(&self) -> u64 {
        self.link.join_count.load(SeqCst)
    }

    /// Counts the attempts to open a chunk connection.
    pub fn get_read_count(&self) -> u64 {
        self.link.read_count.load(SeqCst)
    }

    pub fn list_requested_chunks(&self) -> HashSet<ChunkId> {
        self.link.requested_chunks.lock().clone()
    }

    pub fn exempt_new_connections(&self) {
        self.link.exempts_new_connections.store(true, SeqCst);
    }

    pub fn end_fault(&self) {
        *self.link.fault.lock() = None;
    }

    pub fn plan_fault(&self, fault: Fault, after_bytes: u64) {
        *self.link.fault.lock() = Some((fault, after_bytes));
    }

    pub async fn begin_fetch(&self, shard_count: u32) -> Result<Fetch, TransferError> {
        self.transfer
            .begin_fetch(create_options(shard_count), LoaderOptions::default())
            .await
    }
}

async fn forward_connections(listener: TcpListener, target: std::net::SocketAddr, link: Arc<Link>) {
    while let Ok((client, _)) = listener.accept().await {
        let server = TcpStream::connect(target).await.unwrap();
        tokio::spawn(forward_bytes(client, server, link.clone()));
    }
}

/// Removes the complete frames from the start of `frames`.
fn record_requests(link: &Link, frames: &mut Vec<u8>) {
    while let Some(length) = frames.first_chunk()
        && let end = FRAME_HEADER_BYTES + u32::from_le_bytes(*length) as usize
        && let Some(body) = frames.get(FRAME_HEADER_BYTES..end)
    {
        if let Ok(ChunkRequest::Part(request)) = minicbor::decode(body) {
            link.requested_chunks.lock().insert(request.chunk_id);
        }
        frames.drain(..end);
    }
}

async fn forward_bytes(
    mut client: TcpStream,
    mut server: TcpStream,
    link: Arc<Link>,
) -> std::io::Result<()> {
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut client_reader, mut client_writer) = client.split();
    let (mut server_reader, mut server_writer) = server.split();
    let is_exempt = link.exempts_new_connections.load(SeqCst);
    let forward_replies = async {
        let mut buffer = vec![0; 16 << 10];
        loop {
            let byte_count = server_reader.read(&mut buffer).await?;
            let fault = link.fault.lock().filter(|(_, after_bytes)| {
                !is_exempt && link.sent_bytes.load(SeqCst) >= *after_bytes
            });
            match fault.map(|(fault, _)| fault) {
                Some(Fault::Stall) => std::future::pending().await,
                Some(Fault::Death) => return Ok(()),
                _ if byte_count == 0 => return Ok(()),
                Some(Fault::Corruption) if byte_count == buffer.len() => {
                    *link.fault.lock() = None;
                    buffer[byte_count / 2] ^= 1;
                }
                Some(Fault::Throttling { bytes_per_second }) => {
                    sleep(Duration::from_secs(byte_count as u64) / bytes_per_second).await;
                }
                _ => {}
            }
            link.sent_bytes.fetch_add(byte_count as u64, SeqCst);
            client_writer.write_all(&buffer[..byte_count]).await?;
        }
    };
    let forward_requests = async {
        let mut frames = Vec::new();
        let handshake = (&mut client_reader).take(HELLO_OFFSET);
        let mut handshake = InspectReader::new(handshake, |bytes| frames.extend_from_slice(bytes));
        tokio::io::copy(&mut handshake, &mut server_writer).await?;
        let tag = client_reader.read_u8().await?;
        link.join_count.fetch_add((tag == JOIN_TAG).into(), SeqCst);
        link.read_count.fetch_add((tag == READ_TAG).into(), SeqCst);
        if tag == READ_TAG && matches!(*link.fault.lock(), Some((Fault::ChunkRefusal, _))) {
            return Ok(0);
        }
        server_writer.write_u8(tag).await?;
        frames.drain(..HELLO_OFFSET as usize - FRAME_HEADER_BYTES - 1);
        frames.push(tag);
        let count_bytes = |bytes: &[u8]| {
            link.received_bytes.fetch_add(bytes.len() as u64, SeqCst);
            if tag == READ_TAG {
                frames.extend_from_slice(bytes);
                record_requests(&link, &mut frames);
            }
        };
        tokio::io::copy(
            &mut InspectReader::new(client_reader, count_bytes),
            &mut server_writer,
        )
        .await
    };
    tokio::select! {
        result = forward_replies => result,
        result = forward_requests => result.map(drop),
    }
}
