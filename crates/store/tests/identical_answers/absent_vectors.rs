//! A node with absent vectors gives a full node's reply or an error, wherever its holder is.

use crate::nodes::{Primary, create_options};
use crate::workload::*;
use bytes::Bytes;
use rand::RngExt;
use rand::rngs::SmallRng;
use std::sync::{Arc, Mutex};
use vecgraft_holder::{RecentVersions, VectorHolders, VectorRequest, answer_request};
use vecgraft_model::*;
use vecgraft_store::{ExecuteReads, Store};
use vecgraft_vectors::StorageConfig;

const KEY_COUNT: u32 = 6000;
const VECTOR_FIELDS: [&str; 2] = [GRAPH_FIELD, FLAT_FIELD];
const READ_COUNT: usize = 150;

type RequestHook = Box<dyn FnMut() + Send>;

/// Calls a holder's store directly.
#[derive(Default)]
struct DirectHolder {
    holder: Mutex<Option<(Arc<Store>, RecentVersions)>>,
    /// Runs before each request.
    hook: Mutex<Option<RequestHook>>,
}

impl VectorHolders for DirectHolder {
    fn send_request(&self, request: VectorRequest) -> Result<Bytes, String> {
        self.hook.lock().unwrap().iter_mut().for_each(|hook| hook());
        let holder = self.holder.lock().unwrap();
        let (store, versions) = holder.as_ref().ok_or("no holder")?;
        answer_request(store, versions, &request).map_err(|refusal| refusal.to_string())
    }
}

struct Nodes {
    primary: Primary,
    /// A full node at the position of `replica`.
    reference: Arc<Store>,
    replica: Arc<Store>,
    channel: Arc<DirectHolder>,
}

fn follow_primary(primary: &Primary, storage: StorageConfig) -> Arc<Store> {
    let store = Store::create(create_options(5, storage)).unwrap();
    primary.apply_stream(&store);
    store.into()
}

/// Overwrites every vector, so that reading an absent slot would show.
fn remove_vectors(store: &Store) {
    for table in &store.state.read().tables {
        let slots = (0..table.get_slot_count()).map(SlotIndex);
        let checksums = Vec::from_iter(
            slots
                .clone()
                .map(|slot| table.vectors.get_fingerprint(slot)),
        );
        let filler = vec![0x3f; table.vectors.get_vector_bytes()];
        slots.for_each(|slot| table.vectors.write_vector(slot, &filler).unwrap());
        table.vectors.import_fingerprints(SlotIndex(0), &checksums);
    }
}

/// One to three reads of any kind that can need a vector.
fn generate_reads(random: &mut SmallRng) -> Vec<ReadCommand> {
    let read_count = [1, 1, 3][random.random_range(0..3)];
    Vec::from_iter((0..read_count).map(|_| {
        let key = format_key(random.random_range(0..KEY_COUNT));
        let field = VECTOR_FIELDS[random.random_range(0..2)].into();
        match random.random_range(0..10) {
            0 => ReadCommand::HashGet { key, field },
            1 => ReadCommand::HashGetAll { key },
            kind => {
                let mut request = generate_request(random, &VECTOR_FIELDS);
                request.limit = request.limit.min(8);
                if kind < 4 && request.knn.is_some() {
                    request.filter = Filter::All;
                }
                if kind % 2 == 0 {
                    request.projection = Projection::KeysOnly;
                }
                ReadCommand::Search(request.into())
            }
        }
    }))
}

/// Returns the number of replies that are `LOADING`. All others must equal the expected ones.
#[track_caller]
fn compare_results(actual: TransactionResult, expected: TransactionResult) -> usize {
    assert_eq!(actual.position, expected.position);
    let pairs = actual.replies.iter().zip(&expected.replies);
    let different_replies = pairs.filter(|(actual, expected)| actual != expected);
    let errors = different_replies.inspect(|(actual, _)| {
        let is_loading = matches!(actual, Reply::Error(CommandError::Loading(_)));
        assert!(is_loading, "a reply differs from a full node's: {actual:?}");
    });
    errors.count()
}

impl Nodes {
    fn new(seed: u64) -> Self {
        let primary = Primary::new(seed, &VECTOR_FIELDS, KEY_COUNT);
        let [reference, replica] =
            [(); 2].map(|()| follow_primary(&primary, StorageConfig::Memory));
        let channel = Arc::new(DirectHolder::default());
        replica.holders.get_or_init(|| channel.clone());
        remove_vectors(&replica);
        Self {
            primary,
            reference,
            replica,
            channel,
        }
    }

    fn set_holder(&self, store: &Arc<Store>, keeps_versions: bool) {
        let mut versions = RecentVersions::default();
        versions.advance_positions(keeps_versions.then_some(store), None);
        *self.channel.holder.lock().unwrap() = Some((store.clone(), versions));
    }

    /// Replaces about a third of the vectors, and reuses slots in both tables.
    fn write_documents(&mut self) {
        (0..40).for_each(|_| self.primary.write_documents(100));
    }

    fn catch_up(&self) {
        self.primary.apply_stream(&self.reference);
        self.primary.apply_stream(&self.replica);
    }

    fn count_refused_reads(&mut self) -> usize {
        let counts = (0..READ_COUNT).map(|_| {
            let reads = generate_reads(&mut self.primary.random);
            compare_results(self.replica.read(&reads), self.reference.read(&reads))
        });
        counts.sum()
    }
}

#[test]
fn answer_every_read_with_a_holder_at_the_same_position() {
    let (mut nodes, directory) = (Nodes::new(1), tempfile::tempdir().unwrap());
    for storage in [
        StorageConfig::Memory,
        crate::create_disk_config(directory.path()),
    ] {
        nodes.set_holder(&follow_primary(&nodes.primary, storage), false);
        assert_eq!(nodes.count_refused_reads(), 0);
        nodes.write_documents();
        nodes.catch_up();
    }
    assert!(nodes.replica.has_absent_vectors());
}

#[test]
fn refuse_reads_that_need_vectors_without_a_holder() {
    let refused_count = Nodes::new(2).count_refused_reads();
    assert!((READ_COUNT / 2..READ_COUNT * 3 / 2).contains(&refused_count));
}

#[test]
fn refuse_only_reads_of_newer_vectors_with_a_holder_that_is_behind() {
    let mut nodes = Nodes::new(3);
    let holder = follow_primary(&nodes.primary, StorageConfig::Memory);
    nodes.set_holder(&holder, true);
    nodes.write_documents();
    nodes.catch_up();
    assert_eq!(nodes.count_refused_reads(), 0, "new vectors are local");
    remove_vectors(&nodes.replica);
    assert!(nodes.count_refused_reads() > 0);
    nodes.primary.apply_stream(&holder);
    assert_eq!(nodes.count_refused_reads(), 0);
}

#[test]
fn refuse_reads_of_reused_slots_until_the_replica_catches_up() {
    let mut nodes = Nodes::new(4);
    nodes.set_holder(&nodes.primary.store, false);
    nodes.write_documents();
    assert!(nodes.count_refused_reads() > 0);
    nodes.catch_up();
    assert_eq!(nodes.count_refused_reads(), 0);
}

#[test]
fn answer_from_the_recent_versions_of_a_holder_that_is_ahead() {
    let mut nodes = Nodes::new(5);
    nodes.set_holder(&nodes.primary.store, true);
    nodes.write_documents();
    assert_eq!(nodes.count_refused_reads(), 0);
}

#[test]
fn keep_a_returned_vector_on_the_replica() {
    let nodes = Nodes::new(6);
    nodes.set_holder(&nodes.primary.store, false);
    let reads = Vec::from_iter((0..50).map(|index| ReadCommand::HashGetAll {
        key: format_key(index),
    }));
    let expected = nodes.reference.read(&reads);
    assert!(nodes.replica.read(&reads) == expected);
    *nodes.channel.holder.lock().unwrap() = None;
    assert!(nodes.replica.read(&reads) == expected);
}

/// Exact searches only: a traversal may take another path while the graph changes.
#[test]
fn answer_at_the_pinned_position_if_slots_are_reused_during_each_request() {
    let nodes = Nodes::new(7);
    nodes.set_holder(&nodes.primary.store, true);
    let (primary, replica) = (Arc::new(Mutex::new(nodes.primary)), nodes.replica.clone());
    let writer = primary.clone();
    *nodes.channel.hook.lock().unwrap() = Some(Box::new(move || {
        let mut primary = writer.lock().unwrap();
        (0..2).for_each(|_| primary.write_documents(60));
        primary.apply_stream(&replica);
    }));
    for _ in 0..READ_COUNT / 2 {
        let mut primary = primary.lock().unwrap();
        let mut generate_search = || generate_request(&mut primary.random, &[FLAT_FIELD]).into();
        let reads = [(); 2].map(|()| ReadCommand::Search(generate_search()));
        primary.apply_stream(&nodes.reference);
        drop(primary);
        remove_vectors(&nodes.replica);
        let actual = nodes.replica.read(&reads);
        assert_eq!(compare_results(actual, nodes.reference.read(&reads)), 0);
    }
    *nodes.channel.hook.lock().unwrap() = None;
}
