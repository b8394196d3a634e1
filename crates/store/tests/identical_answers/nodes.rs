//! A primary with its log, and the ways in which another node can reach the same position.

use crate::workload::{create_index, format_key, generate_store, generate_write};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use vecgraft_model::*;
use vecgraft_store::{
    ExecuteReads, ExportSnapshot, Loader, LoaderOptions, Planner, SearchContext, Store,
    StoreOptions,
};
use vecgraft_vectors::StorageConfig;

const LOAD_BATCH_LENGTH: usize = 1024;
/// Small enough that every stripe is copied at another position.
const CHUNK_BYTES: u32 = 64 << 10;

pub fn create_options(shard_count: u32, vector_storage: StorageConfig) -> StoreOptions {
    StoreOptions {
        shard_count,
        vector_storage,
        memory_limit_bytes: u64::MAX,
    }
}

pub fn search_store(store: &Store, request: &SearchRequest) -> SearchResponse {
    let mut response = SearchResponse::default();
    (store.search(request, &mut SearchContext::default(), &mut response)).unwrap();
    response
}

pub struct Primary {
    pub store: Arc<Store>,
    pub random: SmallRng,
    /// Entry `n` has the log index `n + 1`.
    pub entries: Vec<(LogIndex, Bytes)>,
    planner: Planner,
    key_count: u32,
}

impl Primary {
    /// `vector_fields` are those of the index `mixed`.
    pub fn new(seed: u64, vector_fields: &[&'static str], key_count: u32) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let options = create_options(random.random_range(1..=64), StorageConfig::Memory);
        let mut primary = Self {
            store: Store::create(options).unwrap().into(),
            random,
            entries: Vec::new(),
            planner: Planner::new(),
            key_count,
        };
        primary.commit_batch(vec![
            create_index("mixed", vector_fields),
            create_index("plain", &[]),
        ]);
        for key_indexes in Vec::from_iter(0..key_count).chunks(LOAD_BATCH_LENGTH) {
            let generate_command =
                |&index| generate_store(&mut primary.random, format_key(index), 0.8);
            let commands = key_indexes.iter().map(generate_command).collect();
            primary.commit_batch(commands);
        }
        primary
    }

    fn commit_batch(&mut self, commands: Vec<WriteCommand>) {
        let transactions = Vec::from_iter(
            commands
                .into_iter()
                .map(|command| vec![DataCommand::Write(command)]),
        );
        let batch = self.planner.plan(&self.store, &transactions, &[], 1);
        assert_eq!(batch.results.len(), transactions.len());
        let (log_index, record) = (
            self.entries.len() as u64 + 1,
            batch.record.unwrap_or_default(),
        );
        self.store.apply(log_index, &record).unwrap();
        self.entries.push((log_index, record));
    }

    pub fn write_documents(&mut self, write_count: usize) {
        let commands = (0..write_count).map(|_| generate_write(&mut self.random, self.key_count));
        let commands = commands.collect();
        self.commit_batch(commands);
    }

    pub fn list_missing_entries(&self, store: &Store) -> &[(LogIndex, Bytes)] {
        &self.entries[store.get_cursor().log_index as usize..]
    }

    pub fn apply_stream(&self, store: &Store) {
        for (log_index, record) in self.list_missing_entries(store) {
            store.apply(*log_index, record).unwrap();
        }
    }

    pub fn redo_stream(&mut self, store: &Store) {
        let batch_length = self.random.random_range(1..50);
        for entries in self.list_missing_entries(store).chunks(batch_length) {
            store.redo(entries).unwrap();
        }
    }

    /// Copies `donor` as a sync or a checkpoint does, with `write_count` writes after each chunk.
    pub fn copy_store(
        &mut self,
        donor: &Store,
        options: StoreOptions,
        write_count: usize,
    ) -> Store {
        let manifest = donor.begin_snapshot_with(CHUNK_BYTES);
        let loader = Loader::new(options, LoaderOptions::default(), manifest.clone()).unwrap();
        let (mut chunk_ids, mut bytes) = (manifest.list_chunks(), Vec::new());
        chunk_ids.shuffle(&mut self.random);
        for chunk_id in chunk_ids {
            let upper_bound = donor.read_chunk(&manifest, chunk_id, &mut bytes).unwrap();
            loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
            self.write_documents(write_count);
            self.apply_stream(donor);
        }
        let store = loader.finish().unwrap().store;
        self.redo_stream(&store);
        assert_eq!(store.verify(), Ok(()));
        assert!(store.holds_shared_graph());
        store
    }
}
