//! Requests for vectors against one scripted holder on a loopback socket.

use crate::messages::{Greeting, LoopReport, Reply, ReplyBatch, Request, RequestBatch};
use crate::{Answer, Forwarder, LinkPolicy, Peer, Profile, Refusal, VectorHolders, VectorRequest};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use vecgraft_model::TableId;
use vecgraft_suspension::SuspendableJob;
use vecgraft_transport::{PeerConnection, Transport, TransportError};

#[derive(Clone, Copy, Debug)]
enum Behavior {
    /// Replies with the request's `log_index`, each batch in reverse.
    Answer,
    Refuse,
    StaySilent,
    Disconnect,
}

struct Fixture {
    forwarder: Arc<Forwarder>,
    behavior: Arc<Mutex<Behavior>>,
}

fn create_holder_profile() -> Profile {
    Profile {
        is_serving: true,
        is_ready: true,
        has_all_vectors: true,
        ..Profile::default()
    }
}

async fn follow_script(
    mut connection: PeerConnection,
    behavior: Arc<Mutex<Behavior>>,
) -> Result<(), TransportError> {
    let report = LoopReport {
        profile: create_holder_profile(),
        loop_count: 1,
        ..LoopReport::default()
    };
    let _: Greeting = connection.receive().await?;
    let mut replies = Vec::new();
    connection.send(&ReplyBatch { report, replies }).await?;
    loop {
        let batch: RequestBatch = connection.receive().await?;
        let behavior = *behavior.lock();
        replies = Vec::new();
        for (id, request) in batch.into_iter().rev() {
            let result = match (request, behavior) {
                (Request::Cancel, _) => Err(Refusal::Cancelled),
                (Request::Vectors(request), Behavior::Answer) => Ok(Answer {
                    bytes: request.log_index.to_string().into(),
                    ..Answer::default()
                }),
                (Request::Vectors(_), Behavior::Refuse) => Err(Refusal::NotServing),
                (Request::Vectors(_), Behavior::StaySilent) => continue,
                (Request::Vectors(_), Behavior::Disconnect) => return Ok(()),
                _ => Ok(Answer::default()),
            };
            let reply = Reply {
                result,
                execution_time: Duration::ZERO,
            };
            replies.push((id, reply));
        }
        if !replies.is_empty() {
            connection.send(&ReplyBatch { report, replies }).await?;
        }
    }
}

fn send_request(forwarder: &Forwarder, log_index: u64) -> Result<String, String> {
    let items = forwarder.send_request(VectorRequest {
        log_index,
        table_id: TableId(0),
        query: None,
        versions: Vec::new(),
    })?;
    Ok(String::from_utf8(items.into()).unwrap())
}

impl Fixture {
    /// Returns once the holder has answered. The calling runtime is the forwarder's only event loop.
    async fn connect_holder() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let transport = Arc::new(Transport::new(None, None));
        let event_loops = vec![Handle::current()];
        let forwarder = Forwarder::new(transport.clone(), LinkPolicy::OnDemand, event_loops);
        forwarder.set_peers(vec![Peer {
            address: listener.local_addr().unwrap().to_string(),
            profile: create_holder_profile(),
        }]);
        let fixture = Self {
            forwarder: Arc::new(forwarder),
            behavior: Arc::new(Mutex::new(Behavior::Answer)),
        };
        let behavior = fixture.behavior.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let peer = transport.read_preamble(socket.into_std().unwrap()).await;
                let connection = transport.accept(peer.unwrap()).await.unwrap();
                tokio::spawn(follow_script(connection, behavior.clone()));
            }
        });
        fixture.wait_for_answer().await;
        fixture
    }

    /// Blocks a thread outside of the event loop.
    async fn send_blocking_request(&self, log_index: u64) -> Result<String, String> {
        let forwarder = self.forwarder.clone();
        let result = spawn_blocking(move || send_request(&forwarder, log_index));
        result.await.unwrap()
    }

    async fn wait_for_answer(&self) {
        let start_time = Instant::now();
        loop {
            match self.send_blocking_request(2).await {
                Ok(items) => return assert_eq!(items, "2"),
                Err(reason) => assert!(start_time.elapsed() < Duration::from_secs(20), "{reason}"),
            }
            sleep(Duration::from_millis(5)).await;
        }
    }
}

#[tokio::test]
async fn fail_with_a_reason_until_a_holder_recovers() {
    for (behavior, expected) in [
        (Behavior::Refuse, "it is not serving"),
        (Behavior::Disconnect, "the connection failed"),
        (Behavior::StaySilent, "it is silent"),
    ] {
        let fixture = Fixture::connect_holder().await;
        *fixture.behavior.lock() = behavior;
        let reason = fixture.send_blocking_request(1).await.unwrap_err();
        assert!(reason.contains(expected), "{behavior:?}: {reason}");
        *fixture.behavior.lock() = Behavior::Answer;
        fixture.wait_for_answer().await;
    }
}

#[tokio::test]
async fn keep_a_connected_holder_that_leaves_the_node_list() {
    let fixture = Fixture::connect_holder().await;
    fixture.forwarder.set_peers(Vec::new());
    // Spans several updates of the link set.
    for _ in 0..10 {
        assert_eq!(fixture.send_blocking_request(1).await.as_deref(), Ok("1"));
        sleep(Duration::from_millis(40)).await;
    }

    // Once its link has closed, it is not dialed again.
    *fixture.behavior.lock() = Behavior::Disconnect;
    assert!(fixture.send_blocking_request(1).await.is_err());
    *fixture.behavior.lock() = Behavior::Answer;
    for _ in 0..3 {
        assert!(fixture.send_blocking_request(1).await.is_err());
    }
    assert_eq!(fixture.forwarder.count_links(), 0);
}

/// The holder runs on the jobs' thread, so a job that blocked that thread would get no reply.
#[tokio::test]
async fn suspend_and_cancel_reads_on_one_thread() {
    let fixture = Fixture::connect_holder().await;
    let jobs = Vec::from_iter((0..50).map(|log_index| {
        let forwarder = fixture.forwarder.clone();
        let job = move || [log_index, log_index + 1].map(|index| send_request(&forwarder, index));
        (
            log_index,
            tokio::spawn(SuspendableJob::new(0, job).unwrap()),
        )
    }));
    for (log_index, job) in jobs {
        let expected = [log_index, log_index + 1].map(|index| Ok(index.to_string()));
        assert_eq!(job.await.unwrap(), expected);
    }

    *fixture.behavior.lock() = Behavior::StaySilent;
    let (sender, results) = std::sync::mpsc::channel();
    let forwarder = fixture.forwarder.clone();
    let job = SuspendableJob::new(0, move || {
        (0..2).for_each(|_| sender.send(send_request(&forwarder, 1)).unwrap())
    });
    assert!(timeout(Duration::ZERO, job.unwrap()).await.is_err());
    let expected = Err("the read was cancelled".to_owned());
    assert_eq!(Vec::from_iter(results), [expected.clone(), expected]);
}
