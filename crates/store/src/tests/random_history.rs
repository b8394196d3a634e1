//! Seeded random histories, checked against the reference model on a primary and on followers that
//! differ in shard count, vector storage and the way they consume records.

use super::fixture::*;
use super::reference_model::{Model, create_error};
use crate::*;
use bytes::Bytes;
use rand::prelude::*;
use rayon::prelude::*;
use std::time::Duration;
use vecgraft_model::*;
use vecgraft_planner::VersionRetention;
use vecgraft_vectors::StorageConfig;

const BATCH_COUNT: usize = 150;
const PREFIXES: [&str; 4] = ["", "a", "ab", "b"];

struct History {
    random: StdRng,
    model: Model,
    primary: Primary,
    followers: Vec<Store>,
    /// If set, tombstones expire within the history. Versions then only increase, because the time
    /// at which a hidden hash becomes a tombstone depends on background work.
    last_version: Option<KeyVersion>,
}

/// Set `VECGRAFT_TEST_SEED_COUNT` for a longer run.
#[test]
fn match_the_reference_model_on_every_node() {
    let seed_count =
        std::env::var("VECGRAFT_TEST_SEED_COUNT").map_or(32, |count| count.parse().unwrap());
    let run_seed = |seed| {
        // A thread of its own names the seed in a panic, and keeps store locks out of rayon tasks.
        let thread = std::thread::Builder::new().name(format!("seed {seed}"));
        thread
            .spawn(move || run_history(seed))
            .unwrap()
            .join()
            .unwrap();
    };
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    pool.install(|| (0..seed_count).into_par_iter().for_each(run_seed));
}

fn run_history(seed: u64) {
    let directory = tempfile::tempdir().unwrap();
    let disk_options = StoreOptions {
        vector_storage: StorageConfig::Disk {
            directory: directory.path().to_owned(),
            write_barrier: Default::default(),
            min_vector_bytes: 0,
        },
        ..create_options(3)
    };
    let mut history = History {
        random: StdRng::seed_from_u64(seed),
        model: Model::default(),
        primary: Primary::new(1),
        followers: vec![
            create_store(96),
            create_store(7),
            Store::create(disk_options).unwrap(),
        ],
        last_version: (seed % 2 == 1).then_some(0),
    };
    history.restart_planner();
    if seed % 4 >= 2 {
        let maintenance = Maintenance::RaiseClusterVersion(ClusterVersion::RELEASED);
        history.primary.run_batch(&[], &[maintenance]);
    }
    for _ in 0..BATCH_COUNT {
        match history.random.random_range(0..40) {
            0 => history.fail_over(),
            1 => history.followers[0].rebuild_graphs(),
            2..=4 => history.finish_background_work(),
            5..=6 | 15..=17 => history.advance_clock(),
            7..=8 => history.abandon_batch(),
            9..=14 => history.feed_follower(),
            18..=25 => history.run_batches(6),
            _ => history.run_batch(),
        }
        history.check_store(&history.primary.store);
    }
    history.finish_background_work();
    let late_follower = create_store(24);
    late_follower.redo(&history.primary.log).unwrap();
    for follower in history.followers.iter().chain([&late_follower]) {
        history.primary.feed_follower(follower);
        history.check_store(follower);
    }
}

impl History {
    fn restart_planner(&mut self) {
        self.primary.restart_planner(SMALL_LIMITS);
        if self.last_version.is_some() {
            self.primary.planner.version_retention = VersionRetention(Duration::from_millis(15));
        }
    }

    /// Adds a version to some of the writes of one key.
    fn add_random_version(&mut self, command: WriteCommand) -> WriteCommand {
        let ([key], true) = (command.list_keys(), self.random.random_bool(0.3)) else {
            return command;
        };
        self.last_version = self.last_version.map(|version| version + 1);
        let old_version = self.model.versions.get(key).copied().unwrap_or(0);
        let near_version = (old_version + self.random.random_range(0..5)).saturating_sub(1);
        add_version(self.last_version.unwrap_or(near_version), command)
    }

    fn run_batch(&mut self) {
        self.run_batches(1);
    }

    /// Each batch is planned before some of the earlier ones are applied, at times on a later clock.
    fn run_batches(&mut self, batch_count: usize) {
        let mut position = self.submit_batch(self.primary.store.get_cursor().position);
        for _ in 1..batch_count {
            match self.random.random_range(0..8) {
                0 => self.move_clock(),
                1..=2 => self.primary.apply_pending_records(1),
                _ => {}
            }
            position = self.submit_batch(position);
        }
        self.primary.apply_pending_records(usize::MAX);
        assert!(self.primary.store.get_cursor().position >= position);
    }

    /// Returns the position of its last transaction. That of the preceding one is `position`.
    fn submit_batch(&mut self, mut position: Position) -> Position {
        let mut expected_results = Vec::new();
        let transactions: Vec<Transaction> = (0..self.random.random_range(0..12))
            .map(|_| {
                let old_model = self.model.clone();
                let command_count = *[1, 1, 1, 2, 6].choose(&mut self.random).unwrap();
                let (transaction, replies): (_, Vec<_>) =
                    (0..command_count).map(|_| self.generate_step()).unzip();
                self.model.end_transaction();
                let changes_data = self.model.hashes != old_model.hashes
                    || self.model.versions != old_model.versions;
                expected_results.push((replies, changes_data));
                transaction
            })
            .collect();
        let results = self.primary.submit_batch(&transactions);
        assert_eq!(results.len(), transactions.len());
        for ((result, (expected_replies, changes_data)), transaction) in
            results.into_iter().zip(expected_results).zip(&transactions)
        {
            let replies: Vec<_> = result.replies.into_iter().map(normalize_reply).collect();
            assert_eq!(replies, expected_replies, "{transaction:?}");
            assert!(result.position.0 >= position.0 + u64::from(changes_data));
            position = result.position;
        }
        position
    }

    /// Returns a command and the model's reply to it.
    fn generate_step(&mut self) -> (DataCommand, Reply) {
        let (key, field) = (self.generate_key(), self.generate_field());
        let choice = self.random.random_range(0..200);
        let command = match choice {
            0..100 => {
                let extra_fields =
                    (0..self.random.random_range(0..3)).map(|_| self.generate_field());
                let fields = extra_fields.chain([field]).collect();
                match choice {
                    0..90 => WriteCommand::HashSet {
                        key,
                        fields,
                        replies_ok: false,
                    },
                    _ => WriteCommand::HashSetUnchecked { key, fields },
                }
            }
            100..108 => WriteCommand::HashSetIfAbsent {
                key,
                field: field.0,
                value: field.1,
            },
            108..116 => WriteCommand::HashIncrement {
                key,
                field: "n".into(),
                increment: self.random.random_range(-1..3),
            },
            116..130 => WriteCommand::HashDelete {
                key,
                fields: vec![field.0, self.generate_field().0],
            },
            130..140 => WriteCommand::Delete {
                keys: vec![key, self.generate_key()],
            },
            140..156 => {
                let time = ExpiryTime::RelativeMs(self.random.random_range(-1..20));
                WriteCommand::Expire {
                    key,
                    time,
                    conditions: ExpiryConditions::default(),
                }
            }
            156..160 => WriteCommand::Persist { key },
            160..166 => WriteCommand::CreateIndex(Box::new(self.generate_definition())),
            166..170 => {
                let index_name = self.generate_index_name();
                // Which documents a partly built index has, and so deletes, depends on timing.
                let is_backfilled = self
                    .model
                    .find_index(&index_name)
                    .is_some_and(|index| self.model.indexes[index].is_backfilled);
                WriteCommand::DropIndex {
                    index_name,
                    deletes_documents: is_backfilled && self.random.random_bool(0.6),
                }
            }
            170 if self.random.random_bool(0.2) => WriteCommand::FlushAll,
            _ => {
                let command = match choice % 5 {
                    0 => ReadCommand::HashGetAll { key },
                    1 => ReadCommand::HashGet {
                        key,
                        field: field.0,
                    },
                    2 => ReadCommand::Exists {
                        keys: vec![key, self.generate_key()],
                    },
                    3 => ReadCommand::DatabaseSize,
                    _ => ReadCommand::Keys {
                        pattern: "*".into(),
                    },
                };
                let reply = self.model.execute_read(&command);
                return (DataCommand::Read(command), reply);
            }
        };
        let command = self.add_random_version(command);
        let reply = self
            .model
            .execute_write(&command, self.primary.now_unix_ms as i64);
        (DataCommand::Write(command), reply)
    }

    fn generate_key(&mut self) -> Bytes {
        let prefix = PREFIXES.choose(&mut self.random).unwrap();
        format!("{prefix}{}", self.random.random_range(0..20)).into()
    }

    fn generate_index_name(&mut self) -> Bytes {
        format!("index{}", self.random.random_range(0..3)).into()
    }

    fn generate_field(&mut self) -> (Bytes, Bytes) {
        let random = &mut self.random;
        let name = *["v", "v", "w", "n", "t"].choose(random).unwrap();
        let value = match name {
            _ if random.random_bool(0.04) => "invalid".into(),
            "v" | "w" => encode_vector(&[
                random.random_range(0..4) as f32,
                random.random_range(0..4) as f32,
            ]),
            "n" => random.random_range(0..5).to_string().into(),
            _ => "x,".repeat(1 << random.random_range(0..13)).into(),
        };
        (name.into(), value)
    }

    fn generate_definition(&mut self) -> IndexDefinition {
        let name = self.generate_index_name();
        let random = &mut self.random;
        let mut fields = vec![
            ("n", FieldKind::Numeric),
            (
                "t",
                FieldKind::Tag {
                    separator: b',',
                    is_case_sensitive: false,
                },
            ),
        ];
        for name in ["v", "w"] {
            let formats = [
                (ElementType::Float32, 2),
                (ElementType::Float16, 4),
                (ElementType::BFloat16, 4),
            ];
            let (element_type, dimension) = *formats.choose(random).unwrap();
            let metric = *[Metric::L2, Metric::InnerProduct, Metric::Cosine]
                .choose(random)
                .unwrap();
            let mut kind = create_vector_kind(element_type, dimension, metric);
            if let (FieldKind::Vector(options), true) = (&mut kind, random.random_bool(0.3)) {
                options.algorithm = VectorAlgorithm::Flat;
            }
            fields.push((name, kind));
        }
        fields.retain(|_| random.random_bool(0.7));
        IndexDefinition {
            name,
            skips_initial_scan: random.random_bool(0.15),
            options: Default::default(),
            ..create_definition("", PREFIXES.choose(random).unwrap(), fields)
        }
    }

    /// All expired keys must be absent after one batch, although it deletes only a few.
    fn advance_clock(&mut self) {
        self.move_clock();
        self.run_batch();
    }

    /// At times the clock steps back.
    fn move_clock(&mut self) {
        match self.random.random_bool(0.2) {
            true => self.primary.now_unix_ms -= 25,
            false => self.primary.now_unix_ms += 10,
        }
        self.model.expire_keys(self.primary.now_unix_ms as i64);
    }

    /// Plans a batch that is not committed, or is committed only after another one.
    fn abandon_batch(&mut self) {
        let stale_record = self
            .primary
            .plan_batch(
                &[vec![DataCommand::Write(set_field("stale", "t", "x"))]],
                &[],
            )
            .record;
        if self.random.random_bool(0.5) {
            self.begin_leadership();
            assert_eq!(
                self.primary.commit_entry(stale_record.unwrap()),
                ApplyOutcome::Skipped
            );
            assert_eq!(
                self.primary.commit_entry(Bytes::new()),
                ApplyOutcome::Skipped
            );
        }
    }

    fn begin_leadership(&mut self) {
        let begin = Maintenance::BeginLeadership {
            nonce: self.random.random(),
            is_forced: false,
        };
        self.primary.run_batch(&[], &[begin]);
    }

    fn fail_over(&mut self) {
        self.followers.shuffle(&mut self.random);
        self.primary.feed_follower(&self.followers[0]);
        std::mem::swap(&mut self.primary.store, &mut self.followers[0]);
        self.restart_planner();
        self.begin_leadership();
        if !self.primary.store.holds_shared_graph() {
            self.primary.run_batch(&[], &[Maintenance::BeginGraphEpoch]);
        }
        assert!(self.primary.store.holds_shared_graph());
    }

    fn feed_follower(&mut self) {
        let follower = self.followers.choose(&mut self.random).unwrap();
        match self.random.random_bool(0.5) {
            true => follower.redo(&self.primary.log).unwrap(),
            false => self.primary.feed_follower(follower),
        }
        self.check_store(follower);
    }

    fn finish_background_work(&mut self) {
        self.primary.finish_background_work();
        self.model
            .indexes
            .iter_mut()
            .for_each(|index| index.is_backfilled = true);
        let state = self.primary.store.state.read();
        let stored_counts = state
            .keyspace
            .stripes
            .iter()
            .map(|stripe| stripe.get_documents().get_document_count());
        let (hashes, tombstone_count) = (
            &self.model.hashes,
            state.keyspace.count_tombstones() as usize,
        );
        assert_eq!(
            stored_counts.sum::<u32>() as usize,
            hashes.len() + tombstone_count
        );
        let absent_keys = self
            .model
            .versions
            .keys()
            .filter(|key| !hashes.contains_key(*key));
        match self.last_version {
            None => assert_eq!(tombstone_count, absent_keys.count()),
            Some(_) => assert!(tombstone_count <= absent_keys.count()),
        }
        assert!(
            state
                .catalog
                .indexes
                .iter()
                .all(|index| state.catalog.is_index_ready(index))
        );
    }

    fn check_store(&self, store: &Store) {
        assert_eq!(store.get_cursor(), self.primary.store.get_cursor());
        check_derived_state(store);
        let keys = self.model.hashes.keys().cloned();
        let commands = keys.map(|key| ReadCommand::HashGetAll { key });
        for command in commands.chain([
            ReadCommand::DatabaseSize,
            ReadCommand::Keys {
                pattern: "*".into(),
            },
        ]) {
            assert_eq!(
                normalize_reply(read_one(store, command.clone())),
                self.model.execute_read(&command),
                "{command:?}"
            );
        }
        for index in &self.model.indexes {
            let info = get_index_info(store, str::from_utf8(&index.definition.name).unwrap());
            if index.is_backfilled || info.backfill_progress.is_none() {
                let count_hashes = |is_valid| {
                    let hashes = self.model.hashes.iter();
                    hashes
                        .filter(|(key, hash)| index.classify_hash(key, hash) == Some(is_valid))
                        .count() as u64
                };
                assert_eq!(
                    (info.document_count, info.indexing_failure_count),
                    (count_hashes(true), count_hashes(false))
                );
            }
        }
    }
}

/// Removes the text of errors and the order of keys.
fn normalize_reply(reply: Reply) -> Reply {
    match reply {
        Reply::Error(_) => create_error(),
        Reply::Array(mut keys) => {
            keys.sort_by_key(|key| match key {
                Reply::Bulk(key) => key.clone(),
                _ => Bytes::new(),
            });
            Reply::Array(keys)
        }
        reply => reply,
    }
}
