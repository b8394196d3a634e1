//! A primary without consensus, command constructors, and a check of all derived state.

use crate::*;
use bytes::Bytes;
use std::collections::VecDeque;
use vecgraft_graph::SlotState;
use vecgraft_model::*;
use vecgraft_planner::StepLimits;
use vecgraft_state::keyspace::{SlotAddress, SlotRow};
use vecgraft_vectors::StorageConfig;

/// Makes background work span many batches even on a few documents.
pub const SMALL_LIMITS: StepLimits = StepLimits {
    expired_key_count: 3,
    scanned_slot_count: 16,
    swept_document_count: 5,
    inserts_per_thread: 1,
    rewritten_bytes: 1 << 20,
    graph_timeout: None,
};

pub struct Primary {
    pub store: Store,
    pub planner: Planner,
    pub log: Vec<(LogIndex, Bytes)>,
    /// Planned by `submit_batch`, and not applied yet.
    pub pending_records: VecDeque<Bytes>,
    pub now_unix_ms: u64,
}

pub fn create_options(shard_count: u32) -> StoreOptions {
    StoreOptions {
        shard_count,
        vector_storage: StorageConfig::Memory,
        memory_limit_bytes: u64::MAX,
    }
}

pub fn create_store(shard_count: u32) -> Store {
    Store::create(create_options(shard_count)).unwrap()
}

impl Primary {
    pub fn new(shard_count: u32) -> Self {
        Self {
            store: create_store(shard_count),
            planner: Planner::new(),
            log: Vec::new(),
            pending_records: VecDeque::new(),
            now_unix_ms: 1_000_000,
        }
    }

    pub fn restart_planner(&mut self, limits: StepLimits) {
        self.planner = Planner::new();
        self.planner.limits = limits;
    }

    pub fn plan_batch(
        &mut self,
        transactions: &[Transaction],
        maintenance: &[Maintenance],
    ) -> PlannedBatch {
        self.planner
            .plan(&self.store, transactions, maintenance, self.now_unix_ms)
    }

    pub fn commit_entry(&mut self, record: Bytes) -> ApplyOutcome {
        let log_index = self.log.len() as u64 + 1;
        let outcome = self.store.apply(log_index, &record).unwrap();
        self.log.push((log_index, record));
        outcome
    }

    pub fn run_batch(
        &mut self,
        transactions: &[Transaction],
        maintenance: &[Maintenance],
    ) -> Vec<TransactionResult> {
        let mut batch = self.plan_batch(transactions, maintenance);
        if let Some(record) = batch.record {
            assert_eq!(self.commit_entry(record), ApplyOutcome::Applied);
        }
        let deferred_transactions = &transactions[batch.results.len()..];
        if !deferred_transactions.is_empty() {
            batch
                .results
                .extend(self.run_batch(deferred_transactions, &[]));
        }
        batch.results
    }

    /// Like `run_batch`, but applies an earlier record only when the planner needs that, and not its own.
    pub fn submit_batch(&mut self, transactions: &[Transaction]) -> Vec<TransactionResult> {
        let mut results = Vec::new();
        loop {
            let remainder = &transactions[results.len()..];
            let batch = match self.pending_records.is_empty() {
                true => Some(self.plan_batch(remainder, &[])),
                false => (self.planner).plan_ahead(&self.store, remainder, self.now_unix_ms),
            };
            let Some(batch) = batch else {
                self.apply_pending_records(1);
                continue;
            };
            self.pending_records.extend(batch.record);
            results.extend(batch.results);
            if results.len() == transactions.len() {
                return results;
            }
        }
    }

    pub fn apply_pending_records(&mut self, max_count: usize) {
        for _ in 0..max_count.min(self.pending_records.len()) {
            let record = self.pending_records.pop_front().unwrap();
            assert_eq!(self.commit_entry(record), ApplyOutcome::Applied);
        }
    }

    /// Runs each command as its own transaction, all in one batch.
    pub fn write_all(&mut self, commands: impl IntoIterator<Item = WriteCommand>) -> Vec<Reply> {
        let transactions: Vec<_> = commands
            .into_iter()
            .map(|command| vec![DataCommand::Write(command)])
            .collect();
        self.run_batch(&transactions, &[])
            .into_iter()
            .flat_map(|result| result.replies)
            .collect()
    }

    pub fn write_one(&mut self, command: WriteCommand) -> Reply {
        self.write_all([command]).remove(0)
    }

    pub fn finish_background_work(&mut self) {
        for _ in 0..100_000 {
            if !self.planner.has_pending_work(&self.store, self.now_unix_ms) {
                return;
            }
            self.run_batch(&[], &[]);
        }
        panic!("background work did not end");
    }

    pub fn feed_follower(&self, follower: &Store) {
        let backlog = &self.log[follower.get_cursor().log_index as usize..];
        let mut records = (backlog.iter()).map(|(log_index, record)| (*log_index, &record[..]));
        while records.len() > 0 {
            follower.apply_group(&mut records, |_| {}).unwrap();
        }
    }
}

pub fn read_one(store: &Store, command: ReadCommand) -> Reply {
    store.read(&[command]).replies.remove(0)
}

pub fn get_field(store: &Store, key: &str, field: &str) -> Reply {
    read_one(
        store,
        ReadCommand::HashGet {
            key: to_bytes(key),
            field: to_bytes(field),
        },
    )
}

pub fn get_index_info(store: &Store, name: &str) -> IndexInfo {
    match read_one(
        store,
        ReadCommand::IndexInfo {
            index_name: to_bytes(name),
        },
    ) {
        Reply::IndexInfo(info) => *info,
        reply => panic!("FT.INFO replied {reply:?}"),
    }
}

pub fn to_bytes(text: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(text.as_ref())
}

pub fn encode_vector(values: &[f32]) -> Bytes {
    values
        .iter()
        .flat_map(|value| value.to_le_bytes())
        .collect()
}

pub fn set_field(key: &str, field: &str, value: impl AsRef<[u8]>) -> WriteCommand {
    WriteCommand::HashSet {
        key: to_bytes(key),
        fields: vec![(to_bytes(field), to_bytes(value))],
        replies_ok: false,
    }
}

/// Sets field `v` of `p:<number>` to `(number, 1)`.
pub fn set_point(number: usize) -> WriteCommand {
    set_field(
        &format!("p:{number}"),
        "v",
        encode_vector(&[number as f32, 1.0]),
    )
}

pub fn delete_key(key: &str) -> WriteCommand {
    WriteCommand::Delete {
        keys: vec![to_bytes(key)],
    }
}

pub fn add_version(version: KeyVersion, command: WriteCommand) -> WriteCommand {
    let command = Box::new(command);
    WriteCommand::Versioned { version, command }
}

pub fn drop_index(name: &str, deletes_documents: bool) -> WriteCommand {
    WriteCommand::DropIndex {
        index_name: to_bytes(name),
        deletes_documents,
    }
}

pub fn create_vector_kind(element_type: ElementType, dimension: u32, metric: Metric) -> FieldKind {
    FieldKind::Vector(VectorOptions {
        algorithm: VectorAlgorithm::Graph,
        format: VectorFormat {
            element_type,
            dimension,
        },
        metric,
        target_recall: DEFAULT_TARGET_RECALL,
        m: None,
        ef_construction: None,
        compression: None,
        ef_runtime: None,
    })
}

pub fn create_definition(
    name: &str,
    prefix: &str,
    fields: Vec<(&str, FieldKind)>,
) -> IndexDefinition {
    let define_field = |(name, kind)| FieldDefinition {
        identifier: to_bytes(name),
        attribute: to_bytes(name),
        kind,
        options: Default::default(),
    };
    IndexDefinition {
        name: to_bytes(name),
        prefixes: vec![to_bytes(prefix)],
        fields: fields.into_iter().map(define_field).collect(),
        skips_initial_scan: false,
        options: Default::default(),
    }
}

/// Creates an index with a two-dimension L2 vector `v` and a NUMERIC `n`.
pub fn create_index(name: &str, prefix: &str) -> WriteCommand {
    let fields = vec![
        ("v", create_vector_kind(ElementType::Float32, 2, Metric::L2)),
        ("n", FieldKind::Numeric),
    ];
    WriteCommand::CreateIndex(Box::new(create_definition(name, prefix, fields)))
}

#[track_caller]
pub fn assert_error_contains(reply: Reply, expected_text: &str) {
    let Reply::Error(error) = reply else {
        panic!("expected an error with {expected_text:?}, got {reply:?}");
    };
    assert!(error.to_string().contains(expected_text), "{error}");
}

/// Checks labels, slot states, filter membership and digests against the stored documents.
pub fn check_derived_state(store: &Store) {
    let state = store.state.read();
    let (catalog, keyspace) = (&state.catalog, &state.keyspace);
    let mut document_digest = 0u64;
    for (stripe, stripe_index) in keyspace.stripes.iter().zip(0..) {
        for slot_index in 0..stripe.get_documents().get_slot_count() {
            let document = stripe.get_documents().get_document(slot_index);
            let SlotRow { group_index, row } = keyspace.layout.get_slot_row(SlotAddress {
                stripe_index,
                slot_index,
            });
            for index in &catalog.indexes {
                let is_member = document.is_some_and(|document| {
                    catalog
                        .compute_membership(document)
                        .contains_index(index.id)
                });
                let has_node =
                    (document.zip(index.find_first_table())).is_some_and(|(document, table_id)| {
                        document.find_node_slot(table_id).is_some()
                    });
                assert_eq!(
                    (keyspace.slot_filters[group_index as usize].find_filter(index.id))
                        .is_some_and(|filter| filter.contains_row(row)),
                    is_member && !has_node
                );
                for (field, table_id) in index.definition.fields.iter().zip(&index.table_ids) {
                    if let (Some(document), Some(table_id)) = (document, *table_id) {
                        let expects_node =
                            is_member && document.find_field(&field.identifier).is_some();
                        assert_eq!(document.find_node_slot(table_id).is_some(), expects_node);
                    }
                }
            }
            let Some(document) = document else { continue };
            document_digest = document_digest.wrapping_add(document.compute_digest());
            let document_id = keyspace.layout.get_document_id(SlotAddress {
                stripe_index,
                slot_index,
            });
            for reference in document.get_vector_references() {
                let table = state.find_table(reference.table_id).unwrap();
                assert_eq!(table.get_label(reference.node_slot), Some(document_id));
            }
        }
    }
    assert_eq!(document_digest, state.cursor.digests.documents);
    assert_eq!(state.sum_digests().vectors, state.cursor.digests.vectors);
    assert_eq!(
        state.sum_digests().links == state.cursor.digests.links,
        state.holds_shared_graph()
    );
    for table in &state.tables {
        let node_slots = (0..table.get_slot_count()).map(SlotIndex);
        let labeled_count = node_slots
            .clone()
            .filter(|node_slot| table.get_label(*node_slot).is_some())
            .count();
        assert_eq!(labeled_count as u32, keyspace.count_references(table.id));
        if let Some(graph) = table.graph.load_full() {
            graph.verify().unwrap();
            let filter = keyspace.node_filters.find_filter(table.id).unwrap();
            assert_eq!(filter.get_document_count(), labeled_count as u64);
            for node_slot in node_slots {
                assert_eq!(
                    filter.contains_row(node_slot.0),
                    table.get_label(node_slot).is_some()
                );
                assert_eq!(
                    graph.get_state(node_slot) == SlotState::Live,
                    table.get_label(node_slot).is_some()
                );
            }
        }
    }
}
