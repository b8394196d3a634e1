//! The client against scripted holders on loopback sockets.

use crate::messages::{ReplyBatch, Request, RequestBatch};
use crate::{EXCLUDED_RANK, Holder, HolderClient, Refusal, VectorHolders, VectorRequest};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use vecgraft_model::TableId;
use vecgraft_suspension::{JobStack, SuspendableJob, set_job_backlog};
use vecgraft_transport::{Packed, PeerConnection, Transport, TransportError};

#[derive(Clone, Copy)]
enum Behavior {
    /// Replies with the holder's index and the request's `log_index`, each batch in reverse.
    Answer,
    /// The same after a delay that is too short for a hedge.
    AnswerSlowly,
    Refuse,
    StaySilent,
    Disconnect,
}

struct Fixture {
    client: HolderClient,
    holders: Vec<Holder>,
    behaviors: Arc<Mutex<Vec<Behavior>>>,
    _runtime: Runtime,
}

async fn follow_script(
    mut connection: PeerConnection,
    holder_index: usize,
    behaviors: Arc<Mutex<Vec<Behavior>>>,
) -> Result<(), TransportError> {
    loop {
        let Packed::<RequestBatch>(batch) = connection.receive().await?;
        let behavior = behaviors.lock()[holder_index];
        let mut replies = ReplyBatch::new();
        for (id, request) in batch.into_iter().rev() {
            let Request::Vectors(request) = request else {
                continue;
            };
            let items = format!("{holder_index}:{}", request.log_index);
            match behavior {
                Behavior::Answer => replies.push((id, Ok(items.into()))),
                Behavior::AnswerSlowly => {
                    tokio::time::sleep(Duration::from_millis(30)).await;
                    replies.push((id, Ok(items.into())));
                }
                Behavior::Refuse => replies.push((id, Err(Refusal::NotServing))),
                Behavior::StaySilent => {}
                Behavior::Disconnect => return Ok(()),
            }
        }
        if !replies.is_empty() {
            connection.send(&Packed(&replies)).await?;
        }
    }
}

impl Fixture {
    /// Each holder's rank is its index. It returns once all are connected.
    fn new(behaviors: &[Behavior]) -> Self {
        let (runtime, transport) = (
            Runtime::new().unwrap(),
            Arc::new(Transport::new(None, None)),
        );
        let holder_count = behaviors.len();
        let behaviors = Arc::new(Mutex::new(behaviors.to_vec()));
        let holders = (0..holder_count).map(|holder_index| {
            let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let (transport, behaviors) = (transport.clone(), behaviors.clone());
            runtime.spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    let peer = transport.read_preamble(socket.into_std().unwrap()).await;
                    let connection = transport.accept(peer.unwrap()).await.unwrap();
                    tokio::spawn(follow_script(connection, holder_index, behaviors.clone()));
                }
            });
            let rank = holder_index as u8;
            Holder { address, rank }
        });
        let client = HolderClient::new(transport.clone(), runtime.handle().clone());
        let holders = Vec::from_iter(holders);
        client.set_holders(&holders);
        wait_until(|| client.count_connections() == holder_count);
        Self {
            client,
            holders,
            behaviors,
            _runtime: runtime,
        }
    }

    fn send_request(&self, log_index: u64) -> Result<String, String> {
        let items = self.client.send_request(VectorRequest {
            log_index,
            table_id: TableId(0),
            query: None,
            versions: Vec::new(),
        })?;
        Ok(String::from_utf8(items.into()).unwrap())
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < Duration::from_secs(20), "timeout");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn give_each_concurrent_request_its_own_reply() {
    let fixture = &Fixture::new(&[Behavior::Answer]);
    std::thread::scope(|scope| {
        for thread_index in 0..16 {
            scope.spawn(move || {
                for log_index in thread_index * 100..(thread_index + 1) * 100 {
                    assert_eq!(
                        fixture.send_request(log_index),
                        Ok(format!("0:{log_index}"))
                    );
                }
            });
        }
    });
}

#[test]
fn pass_over_failed_holders_and_return_to_the_best_rank() {
    use Behavior::*;
    let fixture = Fixture::new(&[StaySilent, Refuse, Disconnect, Answer]);
    assert_eq!(fixture.send_request(7).as_deref(), Ok("3:7"));
    fixture.behaviors.lock().fill(Answer);
    wait_until(|| fixture.send_request(8).as_deref() == Ok("0:8"));
}

#[test]
fn prefer_a_fast_holder_to_a_loaded_one_of_lower_rank() {
    let fixture = Fixture::new(&[Behavior::AnswerSlowly, Behavior::Answer]);
    wait_until(|| (0..5).all(|_| fixture.send_request(1).as_deref() == Ok("1:1")));
    fixture.behaviors.lock().fill(Behavior::Answer);
    wait_until(|| (0..5).all(|_| fixture.send_request(1).as_deref() == Ok("0:1")));
}

#[test]
fn close_the_link_to_an_excluded_holder() {
    let mut fixture = Fixture::new(&[Behavior::Answer, Behavior::Refuse]);
    fixture.holders[0].rank = EXCLUDED_RANK;
    fixture.client.set_holders(&fixture.holders);
    fixture.client.set_holders(&fixture.holders[1..]);
    assert_eq!(fixture.client.count_connections(), 1);
    assert!(fixture.send_request(1).is_err());
}

#[test]
fn fail_with_a_reason_until_a_holder_recovers() {
    for (behavior, expected) in [
        (Behavior::Refuse, "it is not serving"),
        (Behavior::Disconnect, "the connection failed"),
        (Behavior::StaySilent, "answer"),
    ] {
        let fixture = Fixture::new(&[behavior]);
        let reason = fixture.send_request(1).unwrap_err();
        assert!(reason.contains(expected), "{reason}");
        fixture.behaviors.lock().fill(Behavior::Answer);
        wait_until(|| fixture.send_request(2).as_deref() == Ok("0:2"));
    }
}

#[test]
fn wait_for_the_first_connection_to_a_holder() {
    let fixture = Fixture::new(&[Behavior::Answer]);
    for _ in 0..20 {
        fixture.client.close_links();
        fixture.client.set_holders(&fixture.holders);
        assert_eq!(fixture.send_request(1).as_deref(), Ok("0:1"));
    }
}

#[test]
fn keep_a_connected_holder_that_leaves_the_node_list() {
    let fixture = Fixture::new(&[Behavior::Answer]);
    fixture.client.set_holders(&[]);
    assert_eq!(fixture.send_request(1).as_deref(), Ok("0:1"));
    fixture.client.close_links();
    assert!(fixture.send_request(2).is_err());
}

#[tokio::test]
async fn suspend_and_cancel_reads_on_one_thread() {
    let fixture = tokio::task::spawn_blocking(|| Fixture::new(&[Behavior::Answer]));
    let fixture: &Fixture = Box::leak(Box::new(fixture.await.unwrap()));
    let start_job = |log_index| {
        run_job(move || [log_index, log_index + 1].map(|index| fixture.send_request(index)))
    };
    // The first round uses the shared link, and the others this thread's. No backlog holds a request for good.
    for (connection_count, has_backlog) in [(1, false), (2, false), (2, true)] {
        set_job_backlog(has_backlog);
        while fixture.client.count_connections() < connection_count {
            fixture.client.set_holders(&fixture.holders);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let jobs = Vec::from_iter((0..50).map(|index| (index, tokio::spawn(start_job(index)))));
        for (index, job) in jobs {
            let expected = [index, index + 1].map(|index| Ok(format!("0:{index}")));
            assert_eq!(job.await.unwrap(), expected);
        }
    }

    fixture.behaviors.lock().fill(Behavior::StaySilent);
    let (sender, results) = std::sync::mpsc::channel();
    let job = run_job(move || (0..2).for_each(|_| sender.send(fixture.send_request(1)).unwrap()));
    let result = tokio::time::timeout(Duration::ZERO, job).await;
    assert!(result.is_err());
    let expected = Err("the read was cancelled".to_owned());
    assert_eq!(Vec::from_iter(results), [expected.clone(), expected]);
}

async fn run_job<Output: 'static>(job: impl FnOnce() -> Output + 'static) -> Output {
    let mut job = SuspendableJob::new(JobStack::take_spare().unwrap(), job);
    let output = std::future::poll_fn(|context| job.poll_until_pause(context)).await;
    output.expect("the job does not pause")
}
