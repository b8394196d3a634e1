//! A primary store with a seeded workload and its log, and a comparison of two stores.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::ops::{Bound, Range};
use vecgraft_model::*;
use vecgraft_store::{ExecuteReads, Maintenance, Planner, Store, StoreOptions};

const DEFAULT_DIMENSION: u32 = 8;
const INDEX_NAMES: [&str; 3] = ["first", "second", "third"];

pub fn create_options(shard_count: u32) -> StoreOptions {
    StoreOptions {
        shard_count,
        vector_storage: Default::default(),
        memory_limit_bytes: u64::MAX,
    }
}

pub struct Source {
    pub store: std::sync::Arc<Store>,
    pub entries: Vec<(LogIndex, Bytes)>,
    pub random: SmallRng,
    planner: Planner,
    pub key_count: u32,
    /// The other elements of a new vector are zero.
    pub active_dimensions: Range<u32>,
    dimension: u32,
    now_unix_ms: u64,
}

impl Source {
    /// Creates the index "first" and about `key_count` documents.
    pub fn new(seed: u64, shard_count: u32, key_count: u32) -> Self {
        Self::with_dimension(seed, shard_count, key_count, DEFAULT_DIMENSION)
    }

    pub fn with_dimension(seed: u64, shard_count: u32, key_count: u32, dimension: u32) -> Self {
        let mut source = Self {
            store: Store::create(create_options(shard_count)).unwrap().into(),
            entries: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
            planner: Planner::new(),
            key_count,
            active_dimensions: 0..dimension,
            dimension,
            now_unix_ms: 1,
        };
        source.commit_batch(
            Vec::new(),
            &[Maintenance::BeginLeadership {
                nonce: seed,
                is_forced: false,
            }],
        );
        source.commit_batch(
            vec![create_index(dimension, "first", "", VectorAlgorithm::Graph)],
            &[],
        );
        source.insert_keys(0..key_count);
        source
    }

    pub fn insert_keys(&mut self, keys: Range<u32>) {
        for first_key in keys.clone().step_by(500) {
            let commands = (first_key..keys.end.min(first_key + 500))
                .map(|key| self.create_insert(format_key(key)))
                .collect();
            self.commit_batch(commands, &[]);
        }
    }

    pub fn delete_keys(&mut self, keys: Range<u32>) {
        let keys = keys.map(format_key).collect();
        self.commit_batch(vec![WriteCommand::Delete { keys }], &[]);
    }

    /// `store` must have applied every entry.
    pub fn replace_primary(&mut self, store: Store) {
        (self.store, self.planner) = (store.into(), Planner::new());
    }

    pub fn get_last_index(&self) -> LogIndex {
        self.entries.len() as LogIndex
    }

    /// Returns the entries after `after_index`, through `last_index`.
    pub fn get_entries(&self, after_index: LogIndex, last_index: LogIndex) -> &[(LogIndex, Bytes)] {
        &self.entries[after_index as usize..last_index as usize]
    }

    /// Applies the entries that `store` lacks. `apply` compares the digests after each.
    pub fn update_replica(&self, store: &Store) {
        for (index, record) in self.get_entries(store.get_cursor().log_index, self.get_last_index())
        {
            store.apply(*index, record).unwrap();
        }
    }

    pub fn commit_batch(&mut self, commands: Vec<WriteCommand>, maintenance: &[Maintenance]) {
        let transactions: Vec<_> = commands
            .into_iter()
            .map(|command| vec![DataCommand::Write(command)])
            .collect();
        self.now_unix_ms += 1;
        let batch = self
            .planner
            .plan(&self.store, &transactions, maintenance, self.now_unix_ms);
        let (index, record) = (self.get_last_index() + 1, batch.record.unwrap_or_default());
        self.store.apply(index, &record).unwrap();
        self.entries.push((index, record));
    }

    /// Commits inserts, updates, deletes and expiries on a key range small enough to reuse ids.
    pub fn write_documents(&mut self, command_count: usize) {
        let commands = (0..command_count)
            .map(|_| self.create_document_command())
            .collect();
        self.commit_batch(commands, &[]);
    }

    /// Commits sets and deletes of single fields of the first `key_count` keys. Few names and values
    /// occur, so the fields change their order, and a document returns to an earlier content.
    pub fn edit_fields(&mut self, key_count: u32, command_count: usize) {
        let commands = (0..command_count)
            .map(|_| self.create_field_command(key_count))
            .collect();
        self.commit_batch(commands, &[]);
    }

    /// Creates or drops an index, or rarely flushes everything.
    pub fn change_catalog(&mut self) {
        let name = INDEX_NAMES[self.random.random_range(0..INDEX_NAMES.len())];
        let command = match self.random.random_range(0..40) {
            0 => WriteCommand::FlushAll,
            choice @ 1..16 => WriteCommand::DropIndex {
                index_name: name.into(),
                deletes_documents: choice < 4,
            },
            16..22 => create_index(self.dimension, name, "b:", VectorAlgorithm::Flat),
            22..30 => create_index(self.dimension, name, "a:", VectorAlgorithm::Graph),
            _ => create_index(self.dimension, name, "", VectorAlgorithm::Graph),
        };
        self.commit_batch(vec![command], &[]);
    }

    pub fn finish_background_work(&mut self) {
        while self.planner.has_pending_work(&self.store, self.now_unix_ms) {
            self.commit_batch(Vec::new(), &[]);
        }
    }

    /// Asserts equal documents, counts and filter results, and, if `replica` holds the shared
    /// graph, equal digests and nearest neighbors.
    pub fn assert_equal_state(&mut self, replica: &Store) {
        assert_eq!(replica.get_cursor(), self.store.get_cursor());
        let mut commands = vec![ReadCommand::DatabaseSize, ReadCommand::ListIndexes];
        commands.extend((0..self.key_count).map(|key| ReadCommand::HashGetAll {
            key: format_key(key),
        }));
        for index_name in INDEX_NAMES {
            let tag = Filter::Tag {
                attribute: "tag".into(),
                tags: vec!["t1".into()],
            };
            let range = Filter::Numeric {
                attribute: "number".into(),
                lower: Bound::Included(0.2),
                upper: Bound::Excluded(0.6),
            };
            commands.extend(
                [Filter::All, tag, range].map(|filter| create_search(index_name, filter, None)),
            );
            let exact_knn = self.create_knn(KnnClause::EXACT_EFFORT);
            commands.push(create_search(index_name, Filter::All, Some(exact_knn)));
            if replica.holds_shared_graph() {
                commands
                    .extend((0..8).map(|_| {
                        create_search(index_name, Filter::All, Some(self.create_knn(10)))
                    }));
                commands.extend([
                    ReadCommand::Digest,
                    ReadCommand::IndexInfo {
                        index_name: index_name.into(),
                    },
                ]);
            }
        }
        let [expected, actual] = [&*self.store, replica].map(|store| store.read(&commands).replies);
        for ((command, expected), actual) in commands.iter().zip(expected).zip(actual) {
            assert_eq!(
                omit_local_status(actual),
                omit_local_status(expected),
                "{command:?}"
            );
        }
    }

    fn create_document_command(&mut self) -> WriteCommand {
        let key = format_key(self.random.random_range(0..self.key_count));
        match self.random.random_range(0..20) {
            0..8 => self.create_insert(key),
            8..14 => WriteCommand::Delete { keys: vec![key] },
            14..18 => WriteCommand::HashSet {
                key,
                fields: self.create_scalar_fields(),
                replies_ok: false,
            },
            18 => WriteCommand::HashDelete {
                key,
                fields: vec!["vector".into()],
            },
            _ => {
                let time = ExpiryTime::RelativeMs(self.random.random_range(1..40));
                WriteCommand::Expire {
                    key,
                    time,
                    conditions: Default::default(),
                }
            }
        }
    }

    fn create_field_command(&mut self, key_count: u32) -> WriteCommand {
        let key = format_key(self.random.random_range(0..key_count));
        let name = ["tag", "number", "vector", "payload", "note"][self.random.random_range(0..5)];
        let digit = self.random.random_range(0..2).to_string();
        let value = match name {
            "vector" => self.create_vector(),
            "payload" => digit.repeat(100).into(),
            "tag" => format!("t{digit}").into(),
            _ => format!("{digit}.5").into(),
        };
        match self.random.random_range(0..40) {
            0 => WriteCommand::Delete { keys: vec![key] },
            1..10 => WriteCommand::HashDelete {
                key,
                fields: vec![name.into()],
            },
            _ => WriteCommand::HashSet {
                key,
                fields: vec![(name.into(), value)],
                replies_ok: false,
            },
        }
    }

    fn create_insert(&mut self, key: Bytes) -> WriteCommand {
        let mut fields = self.create_scalar_fields();
        fields.push(("vector".into(), self.create_vector()));
        WriteCommand::HashSet {
            key,
            fields,
            replies_ok: false,
        }
    }

    fn create_scalar_fields(&mut self) -> Vec<(Bytes, Bytes)> {
        vec![
            (
                "tag".into(),
                format!("t{}", self.random.random_range(0..4)).into(),
            ),
            (
                "number".into(),
                self.random.random::<f32>().to_string().into(),
            ),
        ]
    }

    fn create_vector(&mut self) -> Bytes {
        (0..self.dimension)
            .map(|index| self.active_dimensions.contains(&index))
            .map(|is_active| if is_active { self.random.random() } else { 0.0 })
            .flat_map(f32::to_le_bytes)
            .collect()
    }

    fn create_knn(&mut self, effort: u32) -> KnnClause {
        KnnClause {
            attribute: "vector".into(),
            neighbor_count: 10,
            vector: self.create_vector(),
            score_field: None,
            ef_runtime: Some(effort),
            epsilon: 0.0,
        }
    }
}

fn format_key(key: u32) -> Bytes {
    format!("{}:{key}", ["a", "b"][key as usize % 2]).into()
}

fn create_index(
    dimension: u32,
    name: &'static str,
    prefix: &'static str,
    algorithm: VectorAlgorithm,
) -> WriteCommand {
    let options = VectorOptions {
        algorithm,
        format: VectorFormat {
            element_type: ElementType::Float32,
            dimension,
        },
        metric: Metric::L2,
        target_recall: DEFAULT_TARGET_RECALL,
        m: None,
        ef_construction: None,
        compression: None,
        ef_runtime: None,
    };
    let kinds = [
        (
            "tag",
            FieldKind::Tag {
                separator: b',',
                is_case_sensitive: false,
            },
        ),
        ("number", FieldKind::Numeric),
        ("vector", FieldKind::Vector(options)),
    ];
    let create_field = |(name, kind): (&'static str, _)| FieldDefinition {
        identifier: name.into(),
        attribute: name.into(),
        kind,
        options: Default::default(),
    };
    WriteCommand::CreateIndex(Box::new(IndexDefinition {
        name: name.into(),
        prefixes: Vec::from_iter((!prefix.is_empty()).then(|| prefix.into())),
        fields: kinds.map(create_field).into(),
        skips_initial_scan: false,
        options: Default::default(),
    }))
}

fn create_search(index_name: &'static str, filter: Filter, knn: Option<KnnClause>) -> ReadCommand {
    ReadCommand::Search(Box::new(SearchRequest {
        index_name: index_name.into(),
        filter,
        knn,
        projection: Projection::KeysOnly,
        timeout: None,
        scoring: Default::default(),
        sort_order: None,
        offset: 0,
        limit: 100_000,
    }))
}

/// Only the node that plans links knows of a running audit.
fn omit_local_status(mut reply: Reply) -> Reply {
    if let Reply::IndexInfo(info) = &mut reply {
        (info.vector_fields.iter_mut()).for_each(|field| field.has_background_work = false);
    }
    reply
}
