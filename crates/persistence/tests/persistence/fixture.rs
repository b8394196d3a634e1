//! A lone node without sockets: a store, its log and checkpoints, and a seeded workload.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use vecgraft_log::{FsyncMode, Log, LogEntry, LogOptions};
use vecgraft_model::*;
use vecgraft_persistence::{
    CheckpointInfo, Checkpoints, LOG_DIRECTORY, PersistenceError, WriteOptions, create_disk_storage,
};
use vecgraft_store::{Damage, ExecuteReads, Maintenance, Planner, Store, StoreOptions};
use vecgraft_vectors::StorageConfig;

/// Disk mode keeps shorter vectors in memory.
const DIMENSION: u32 = 32;
const KEY_COUNT: u32 = 1500;

#[derive(Clone, Copy, Debug)]
pub enum Mode {
    Memory,
    Disk,
}

pub const MODES: [Mode; 2] = [Mode::Memory, Mode::Disk];

#[derive(Debug)]
pub enum StartError {
    Restore(PersistenceError),
    Verify(Damage),
}

pub struct Node {
    pub store: Arc<Store>,
    pub log: Arc<Log>,
    pub checkpoints: Checkpoints,
}

impl Node {
    /// Restores the checkpoint and redoes the whole log, without verifying the result.
    pub fn load(directory: &Path, shard_count: u32, mode: Mode) -> Result<Self, PersistenceError> {
        let checkpoints = Checkpoints::open(directory)?;
        // Entries reach the disk only when something waits for them, so a copy of the directory
        // is what a power loss would leave.
        let log_options = LogOptions {
            fsync_mode: FsyncMode::Lazy,
            lazy_sync_interval: Duration::from_secs(3600),
            segment_bytes: 64 << 10,
            min_retained_bytes: 0,
            min_free_bytes: 0,
            ..LogOptions::default()
        };
        let log = Log::open(directory.join(LOG_DIRECTORY), log_options)?;
        let vector_storage = match mode {
            Mode::Memory => StorageConfig::Memory,
            Mode::Disk => create_disk_storage(directory, &log)?,
        };
        let options = StoreOptions {
            shard_count,
            vector_storage,
            memory_limit_bytes: u64::MAX,
        };
        let store = match checkpoints.restore(options.clone(), Default::default(), &|_| {})? {
            Some(loaded) => {
                assert!(log.get_bounds().last_index >= loaded.redo_until);
                loaded.store
            }
            None => Store::create(options).unwrap(),
        };
        let entries = log.read(store.get_cursor().log_index + 1, LogIndex::MAX, usize::MAX)?;
        let records: Vec<_> = entries
            .into_iter()
            .map(|entry| (entry.index, entry.record))
            .collect();
        store.redo(&records).unwrap();
        Ok(Self {
            store: Arc::new(store),
            log,
            checkpoints,
        })
    }

    pub fn start(directory: &Path, shard_count: u32, mode: Mode) -> Result<Self, StartError> {
        let node = Self::load(directory, shard_count, mode).map_err(StartError::Restore)?;
        node.store.verify().map_err(StartError::Verify)?;
        Ok(node)
    }

    /// Starts on an empty directory, and writes an index and documents.
    pub fn create(directory: &Path, mode: Mode, seed: u64) -> (Self, Workload) {
        let node = Self::start(directory, 4, mode).unwrap();
        let mut workload = Workload::new(&node, seed);
        workload.commit_batch(
            &[],
            &[Maintenance::BeginLeadership {
                nonce: seed,
                is_forced: false,
            }],
        );
        workload.execute_command(create_index_command());
        workload.write_batches(20);
        (node, workload)
    }

    pub fn write_backup(&self, directory: &Path) -> Result<Position, PersistenceError> {
        let options = WriteOptions::default();
        vecgraft_persistence::write_backup(&self.store, &self.log, directory, &options, |_, _| {
            Ok(())
        })
    }

    pub fn write_checkpoint(&self) -> CheckpointInfo {
        let options = WriteOptions {
            is_paced: &|| false,
            ..WriteOptions::default()
        };
        self.checkpoints
            .write(&self.store, &self.log, &options)
            .unwrap()
    }
}

/// The workload shares the log, whose threads must not touch the directory once the node is gone.
impl Drop for Node {
    fn drop(&mut self) {
        self.log.close();
    }
}

pub fn create_index_command() -> WriteCommand {
    let options = VectorOptions {
        algorithm: VectorAlgorithm::Graph,
        format: VectorFormat {
            element_type: ElementType::Float32,
            dimension: DIMENSION,
        },
        metric: Metric::L2,
        target_recall: DEFAULT_TARGET_RECALL,
        m: None,
        ef_construction: None,
        compression: None,
        ef_runtime: None,
    };
    WriteCommand::CreateIndex(Box::new(IndexDefinition {
        name: "products".into(),
        prefixes: Vec::new(),
        fields: vec![FieldDefinition {
            identifier: "vector".into(),
            attribute: "vector".into(),
            kind: FieldKind::Vector(options),
            options: Default::default(),
        }],
        skips_initial_scan: false,
        options: Default::default(),
    }))
}

/// Writes to one node and remembers what each key held at each log index.
pub struct Workload {
    store: Arc<Store>,
    log: Arc<Log>,
    planner: Planner,
    rng: SmallRng,
    changes: Vec<(LogIndex, Bytes, Option<Bytes>)>,
}

impl Workload {
    fn new(node: &Node, seed: u64) -> Self {
        Self {
            store: node.store.clone(),
            log: node.log.clone(),
            planner: Planner::new(),
            rng: SmallRng::seed_from_u64(seed),
            changes: Vec::new(),
        }
    }

    /// Continues the workload on a node that holds all of its writes.
    pub fn move_to(&mut self, node: &Node) {
        (self.store, self.log, self.planner) =
            (node.store.clone(), node.log.clone(), Planner::new());
    }

    /// Inserts, overwrites and deletes, so that slots are freed and reused.
    pub fn write_batches(&mut self, batch_count: usize) {
        for _ in 0..batch_count {
            let index = self.log.get_bounds().last_index + 1;
            let mut transactions = Vec::new();
            for _ in 0..80 {
                let key = format_key(self.rng.random_range(0..KEY_COUNT));
                let vector: Option<Bytes> = (self.rng.random_bool(0.8)).then(|| {
                    (0..DIMENSION)
                        .flat_map(|_| self.rng.random::<f32>().to_le_bytes())
                        .collect()
                });
                self.changes.push((index, key.clone(), vector.clone()));
                transactions.push(vec![DataCommand::Write(match vector {
                    Some(vector) => WriteCommand::HashSet {
                        key,
                        fields: vec![("vector".into(), vector)],
                        replies_ok: false,
                    },
                    None => WriteCommand::Delete { keys: vec![key] },
                })]);
            }
            self.commit_batch(&transactions, &[]);
        }
    }

    pub fn execute_command(&mut self, command: WriteCommand) {
        if command == WriteCommand::FlushAll {
            let index = self.log.get_bounds().last_index + 1;
            self.changes
                .extend((0..KEY_COUNT).map(|number| (index, format_key(number), None)));
        }
        self.commit_batch(&[vec![DataCommand::Write(command)]], &[]);
    }

    fn commit_batch(&mut self, transactions: &[Transaction], maintenance: &[Maintenance]) {
        let record = self
            .planner
            .plan(&self.store, transactions, maintenance, 0)
            .record
            .unwrap();
        let index = self.log.get_bounds().last_index + 1;
        self.log
            .append(vec![LogEntry {
                index,
                header: Bytes::new(),
                record: record.clone(),
            }])
            .unwrap();
        self.log.set_commit_index(index);
        self.store.apply(index, &record).unwrap();
    }

    /// Checks every key of `store` against what was written up to its cursor.
    pub fn check_store(&self, store: &Store) {
        let log_index = store.get_cursor().log_index;
        let changes = self.changes.iter().filter(|change| change.0 <= log_index);
        let expected_vectors: BTreeMap<_, _> =
            changes.map(|(_, key, vector)| (key, vector)).collect();
        for key in (0..KEY_COUNT).map(format_key) {
            let expected_reply = expected_vectors
                .get(&key)
                .and_then(|vector| (*vector).clone())
                .map_or(Reply::Nil, Reply::Bulk);
            let result = store.read(&[ReadCommand::HashGet {
                key: key.clone(),
                field: "vector".into(),
            }]);
            assert_eq!(
                result.replies,
                [expected_reply],
                "key {key:?} at log index {log_index}"
            );
        }
    }
}

fn format_key(number: u32) -> Bytes {
    format!("product:{number}").into()
}

pub fn list_checkpoint_files(directory: &Path) -> Vec<PathBuf> {
    list_files(&directory.join("checkpoint"))
}

pub fn find_checkpoint_file(directory: &Path, suffix: &str) -> PathBuf {
    let mut paths = list_checkpoint_files(directory);
    paths.retain(|path| path.to_str().unwrap().ends_with(suffix));
    assert_eq!(paths.len(), 1, "files ending in {suffix}: {paths:?}");
    paths.remove(0)
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs_err::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths
}

/// Copies a data directory that background threads may be changing. The order keeps the copy
/// possible: vectors before the log, the log's status before its segments, and newer segments
/// before older ones, which may be purged meanwhile.
pub fn copy_data_directory(directory: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    let copy_file = |path: &Path| match fs_err::copy(
        path,
        copy.path().join(path.strip_prefix(directory).unwrap()),
    ) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => panic!("{error}"),
        _ => {}
    };
    fs_err::create_dir(copy.path().join("checkpoint")).unwrap();
    fs_err::create_dir(copy.path().join(LOG_DIRECTORY)).unwrap();
    list_checkpoint_files(directory)
        .iter()
        .for_each(|path| copy_file(path));
    copy_file(&directory.join(LOG_DIRECTORY).join("status"));
    let log_paths = list_files(&directory.join(LOG_DIRECTORY));
    let segment_paths = log_paths.iter().rev().filter(|path| {
        path.extension()
            .is_some_and(|extension| extension == "segment")
    });
    segment_paths.for_each(|path| copy_file(path));
    copy
}
