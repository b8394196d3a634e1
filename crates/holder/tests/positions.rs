//! A holder's server and a client, for a store that is ahead of the holder's, behind it or foreign.

#[path = "../../store/tests/snapshot/source.rs"]
#[allow(dead_code, reason = "the store's tests use the rest")]
mod source;

use source::{Source, create_options};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use vecgraft_holder::*;
use vecgraft_model::{LogIndex, Metric, SlotIndex, WriteCommand};
use vecgraft_state::holders::{VectorQuery, VectorVersion};
use vecgraft_store::{Store, StoreOptions};
use vecgraft_transport::Transport;

const KEY_COUNT: u32 = 200;

struct Host(Arc<Store>);

impl HolderHost for Host {
    fn get_serving_store(&self) -> Option<Arc<Store>> {
        Some(self.0.clone())
    }

    async fn wait_for_index(&self, log_index: LogIndex) {
        while self.0.get_cursor().log_index < log_index {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

/// Returns once the holder has replied to a first request, so it keeps the vectors of that time.
fn connect_to_holder(holder: &Arc<Store>, reader: &Store) -> (HolderClient, Runtime) {
    let runtime = Runtime::new().unwrap();
    let address = start_holder(holder, &runtime);
    (connect_client(holder, reader, address, &runtime), runtime)
}

/// Returns the holder's address.
fn start_holder(holder: &Arc<Store>, runtime: &Runtime) -> String {
    let (transport, server) = (
        Transport::new(None, None),
        Arc::new(HolderServer::default()),
    );
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let host = Arc::new(Host(holder.clone()));
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let peer = transport.read_preamble(socket.into_std().unwrap()).await;
            let connection = transport.accept(peer.unwrap()).await.unwrap();
            tokio::spawn(server.clone().serve_connection(host.clone(), connection));
        }
    });
    address
}

fn connect_client(
    holder: &Store,
    reader: &Store,
    address: String,
    runtime: &Runtime,
) -> HolderClient {
    let transport = Arc::new(Transport::new(None, None));
    let client = HolderClient::new(transport, runtime.handle().clone());
    client.set_status(ReaderStatus::describe_store(
        reader,
        &mut ReadHorizon::default(),
    ));
    client.set_holders(&[Holder { address, rank: 0 }]);
    while (client.send_request(request_all_vectors(holder))).is_err_and(|e| e.contains("reachable"))
    {
        sleep(Duration::from_millis(5));
    }
    client
}

fn request_all_vectors(store: &Store) -> VectorRequest {
    let table = store.state.read().tables[0].clone();
    let describe_slot = |node_slot| VectorVersion {
        node_slot,
        fingerprint: table.vectors.get_fingerprint(node_slot),
    };
    VectorRequest {
        log_index: store.get_cursor().log_index,
        table_id: table.id,
        query: None,
        versions: (0..table.get_slot_count())
            .map(SlotIndex)
            .map(describe_slot)
            .collect(),
    }
}

fn copy_store(source: &Source) -> Arc<Store> {
    let store = Store::create(create_options(3)).unwrap();
    source.update_replica(&store);
    store.into()
}

fn replace_all_vectors(source: &mut Source) {
    source.delete_keys(0..KEY_COUNT);
    source.finish_background_work();
    source.insert_keys(0..KEY_COUNT);
}

#[test]
fn keep_overwritten_vectors_for_a_reader_that_stays_behind() {
    let mut source = Source::new(1, 4, KEY_COUNT);
    let reader = copy_store(&source);
    let (client, _runtime) = connect_to_holder(&source.store, &reader);
    let expected = client.send_request(request_all_vectors(&reader)).unwrap();
    replace_all_vectors(&mut source);
    assert_ne!(
        request_all_vectors(&source.store).versions[0],
        request_all_vectors(&reader).versions[0]
    );
    // More than the two intervals for which the holder keeps them in any case.
    sleep(Duration::from_millis(3500));
    assert_eq!(
        client.send_request(request_all_vectors(&reader)),
        Ok(expected)
    );
}

#[test]
fn keep_overwritten_vectors_for_a_reader_that_stays_behind_and_reconnects() {
    let mut source = Source::new(1, 4, KEY_COUNT);
    let reader = copy_store(&source);
    let runtime = Runtime::new().unwrap();
    let address = start_holder(&source.store, &runtime);
    let first_client = connect_client(&source.store, &reader, address.clone(), &runtime);
    replace_all_vectors(&mut source);
    drop(first_client);
    let client = connect_client(&source.store, &reader, address, &runtime);
    client.send_request(request_all_vectors(&reader)).unwrap();
}

#[test]
fn report_the_index_of_a_holder_that_has_overwritten_a_vector() {
    let mut source = Source::new(1, 4, KEY_COUNT);
    let reader = copy_store(&source);
    replace_all_vectors(&mut source);
    let (client, _runtime) = connect_to_holder(&source.store, &reader);
    assert_eq!(client.get_overwriting_index(), 0);
    client
        .send_request(request_all_vectors(&reader))
        .unwrap_err();
    assert_eq!(client.get_overwriting_index(), source.get_last_index());
}

#[test]
fn release_overwritten_vectors_once_the_oldest_read_has_ended() {
    let mut source = Source::new(1, 4, KEY_COUNT);
    let (reader, old_request) = (copy_store(&source), request_all_vectors(&source.store));
    let (mut horizon, mut versions) = (ReadHorizon::default(), RecentVersions::default());
    let mut run_intervals = || {
        for _ in 0..3 {
            let oldest_index = horizon.find_oldest_index(&reader);
            versions.advance_positions(Some(&source.store), Some(oldest_index));
            replace_all_vectors(&mut source);
            source.update_replica(&reader);
        }
        answer_request(&source.store, &versions, &old_request)
    };
    let read_version = reader.state.read().undo_log.get_newest_version().clone();
    assert!(run_intervals().is_ok());
    drop(read_version);
    assert!(matches!(run_intervals(), Err(Refusal::Overwritten { .. })));
}

#[test]
fn keep_a_dropped_table_for_a_reader_that_is_behind_while_memory_allows() {
    for (has_free_memory, is_behind) in [(true, true), (true, false), (false, true)] {
        let mut source = Source::new(1, 4, KEY_COUNT);
        let mut holder = Store::create(create_options(3)).unwrap();
        source.update_replica(&holder);
        let (request, mut versions) = (request_all_vectors(&holder), RecentVersions::default());
        let expected = answer_request(&holder, &versions, &request).unwrap();
        versions.advance_positions(Some(&holder), Some(request.log_index));
        source.commit_batch(vec![WriteCommand::FlushAll], &[]);
        source.update_replica(&holder);
        assert!(holder.state.read().find_table(request.table_id).is_none());
        if !has_free_memory {
            holder.options.memory_limit_bytes = holder.get_memory_bytes();
        }
        let oldest_index = match is_behind {
            true => request.log_index,
            false => source.get_last_index(),
        };
        for _ in 0..3 {
            versions.advance_positions(Some(&holder), Some(oldest_index));
        }
        assert_eq!(
            answer_request(&holder, &versions, &request).ok(),
            (has_free_memory && is_behind).then_some(expected)
        );
    }
}

#[test]
#[should_panic = "Overwritten"]
// Expected to fail: the undo log starts anew at its limit. The cleared slots of a dropped index fill it too.
fn keep_overwritten_vectors_that_exceed_the_undo_log() {
    let mut source = Source::with_dimension(1, 4, KEY_COUNT, 2048);
    let options = StoreOptions {
        memory_limit_bytes: 256 << 20,
        ..create_options(3)
    };
    let holder = Store::create(options).unwrap();
    source.update_replica(&holder);
    let (request, mut versions) = (request_all_vectors(&holder), RecentVersions::default());
    versions.advance_positions(Some(&holder), Some(request.log_index));
    // About 30 MB, for an undo log of 16 MiB.
    (0..20).for_each(|_| replace_all_vectors(&mut source));
    source.update_replica(&holder);
    versions.advance_positions(Some(&holder), Some(request.log_index));
    answer_request(&holder, &versions, &request)
        .map(drop)
        .unwrap();
}

#[test]
fn wait_for_the_only_holder_to_catch_up() {
    let mut source = Source::new(1, 4, KEY_COUNT);
    let holder = copy_store(&source);
    let (client, _runtime) = connect_to_holder(&holder, &source.store);
    replace_all_vectors(&mut source);
    let request = request_all_vectors(&source.store);
    std::thread::scope(|scope| {
        let read = scope.spawn(|| client.send_request(request));
        // Longer than the silence at which a request fails.
        sleep(Duration::from_millis(1500));
        source.update_replica(&holder);
        read.join().unwrap().unwrap();
    });
}

#[test]
fn refuse_a_reader_of_another_cluster() {
    let [source, other] = [1, 2].map(|seed| Source::new(seed, 4, KEY_COUNT));
    let (client, _runtime) = connect_to_holder(&source.store, &other.store);
    let reason = (client.send_request(request_all_vectors(&source.store))).unwrap_err();
    assert!(reason.contains("another cluster"), "{reason}");
}

#[test]
fn measure_with_the_metric_of_the_request() {
    let source = Source::new(1, 4, KEY_COUNT);
    let format = source.store.state.read().tables[0].options.format;
    let [first, second] = [Metric::L2, Metric::InnerProduct].map(|metric| {
        let vector = vec![0; format.get_byte_count()].into();
        let request = VectorRequest {
            query: Some(VectorQuery {
                metric,
                format,
                vector,
            }),
            ..request_all_vectors(&source.store)
        };
        answer_request(&source.store, &RecentVersions::default(), &request).unwrap()
    });
    assert_ne!(first, second);
    assert_eq!(second, 0_f32.to_le_bytes().repeat(KEY_COUNT as usize));
}
