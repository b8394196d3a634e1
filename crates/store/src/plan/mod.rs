//! Turns transactions and background work into one record, without changing the store.
//!
//! A batch runs in this order: maintenance, expiry, transactions, one step of the sweep. All of
//! them edit an [`Overlay`], from which `finalize` derives document, vector and graph changes.

mod catalog_commands;
mod conform;
mod expiry;
mod finalize;
mod key_commands;
mod lookahead;
mod memory;
mod repairs;
mod sweep;
mod training;

pub use lookahead::{NeighborFinder, NeighborHints};
pub use repairs::{RepairSteps, TableRepairs};

use crate::keyspace::PREFETCH_GROUP_SIZE;
use crate::overlay::Overlay;
use crate::read::Reader;
use crate::record::compute_record_hash;
use crate::store::{GraphMode, State};
use crate::{Calibration, Store};
use bytes::Bytes;
use finalize::GraphInputs;
use memory::{MemoryEstimator, MemoryUse};
use std::mem::take;
use sweep::Sweep;
use vecgraft_model::*;

/// A change that the node itself requests.
#[derive(Clone, Debug, PartialEq)]
pub enum Maintenance {
    /// The first record of a primary. A forced one skips every position of the old history.
    BeginLeadership {
        nonce: u64,
        is_forced: bool,
    },
    /// Makes this node's graph the shared one. Planning a transaction on a local graph implies it.
    BeginGraphEpoch,
    Calibration(Calibration),
}

pub struct PlannedBatch {
    /// `None` if nothing changes.
    pub record: Option<Bytes>,
    /// One for each transaction. They hold only if the record is applied, not skipped.
    pub results: Vec<TransactionResult>,
    pub repair_steps: RepairSteps,
}

/// One per leadership term. Plan the next batch only after the last one was applied or abandoned.
#[derive(Default)]
pub struct Planner {
    /// The sweep before and after the last batch, each with the record hash at which it is valid.
    sweeps: [(u64, Option<Sweep>); 2],
    recent_nodes: lookahead::RecentNodes,
    /// Used and cleared by the next plan, like `repairs`.
    pub hints: NeighborHints,
    pub repairs: TableRepairs,
    trainer: training::Trainer,
    memory: MemoryEstimator,
    pub(crate) limits: StepLimits,
}

/// Bounds on the background work in one batch. By default each takes 2 to 30 ms.
#[derive(Clone, Copy)]
pub(crate) struct StepLimits {
    pub expired_key_count: usize,
    pub scanned_slot_count: usize,
    pub swept_document_count: usize,
    pub inserts_per_thread: usize,
    pub rewritten_bytes: usize,
}

impl Default for StepLimits {
    fn default() -> Self {
        Self {
            expired_key_count: 2048,
            scanned_slot_count: 1 << 17,
            swept_document_count: 8192,
            inserts_per_thread: 96,
            rewritten_bytes: 8 << 20,
        }
    }
}

/// The state of one call of [`Planner::plan`].
struct Batch<'a> {
    overlay: Overlay<'a>,
    now_unix_ms: u64,
    /// Last position taken so far.
    position: Position,
    /// Set by a step that changes something, and cleared when a position is taken for it.
    has_change: bool,
    begins_graph_epoch: bool,
    /// Estimated size of the documents that the record will carry.
    written_bytes: usize,
    memory: MemoryUse,
    limits: StepLimits,
}

impl Planner {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a planner whose batches do not wait for the training of a quantizer. While one runs,
    /// it does not count as pending work.
    pub fn with_background_training() -> Self {
        let mut planner = Self::new();
        planner.trainer.is_enabled = true;
        planner
    }

    /// Plans `maintenance`, `transactions` and a bounded step of background work.
    pub fn plan(
        &mut self,
        store: &Store,
        transactions: &[Transaction],
        maintenance: &[Maintenance],
        now_unix_ms: u64,
    ) -> PlannedBatch {
        let (hints, repairs) = (take(&mut self.hints), take(&mut self.repairs));
        let _gate = store.apply_gate.read();
        let state = store.state.read();
        self.trainer.update_jobs(&state.tables);
        let parent_hash = state.cursor.record_hash;
        let old_sweep = (self.sweeps.iter().rev())
            .find(|(record_hash, _)| *record_hash == parent_hash)
            .and_then(|(_, sweep)| sweep.clone());
        let mut sweep = old_sweep.clone();
        let mut batch = Batch {
            overlay: Overlay::new(&state, transactions.len()),
            now_unix_ms,
            position: state.cursor.position,
            has_change: false,
            begins_graph_epoch: false,
            written_bytes: 0,
            memory: self.memory.estimate_memory(store, &state),
            limits: self.limits,
        };
        maintenance
            .iter()
            .for_each(|request| batch.execute_maintenance(request));
        if state.graph_mode == GraphMode::Local && !transactions.is_empty() {
            batch.begin_graph_epoch();
        }
        let mut results = Vec::with_capacity(transactions.len());
        if batch.may_change_graphs() {
            batch.expire_keys(transactions);
            for group in transactions.chunks(PREFETCH_GROUP_SIZE) {
                batch.prefetch_keys(group);
                results.extend(
                    group
                        .iter()
                        .map(|transaction| batch.execute_transaction(transaction)),
                );
            }
            conform::conform_entries(&mut batch.overlay);
            batch.run_sweep_step(&mut sweep, !transactions.is_empty());
        } else if !transactions.is_empty() {
            return refuse_batch(&state, transactions, "the graph must be rebuilt".to_owned());
        }
        let sweep_percent = sweep.as_ref().map_or(0, |sweep| sweep.get_percent(&state));
        let mut inputs = GraphInputs {
            hints: &hints,
            repairs: &repairs,
            trainer: &self.trainer,
            recent_nodes: &mut self.recent_nodes,
        };
        let record = batch.build_record(&store.options.vector_storage, sweep_percent, &mut inputs);
        // A failed disk read yields zeros, which must reach neither a record nor a reply.
        if let Some(damage) = state.get_damage() {
            return refuse_batch(&state, transactions, damage.to_string());
        }
        let (record, repair_steps) = match record {
            Ok(outputs) => outputs,
            Err(error) => return refuse_batch(&state, transactions, error.to_string()),
        };
        self.memory
            .add_record(record.as_deref().unwrap_or_default());
        let record_hash = record.as_deref().map_or(parent_hash, compute_record_hash);
        self.sweeps = [(parent_hash, old_sweep), (record_hash, sweep)];
        PlannedBatch {
            record: record.map(Bytes::from),
            results,
            repair_steps,
        }
    }

    /// Returns whether an empty batch would make progress on repair, backfill, a drop or expiry.
    /// Such a batch may still yield no record.
    pub fn has_pending_work(&self, store: &Store, now_unix_ms: u64) -> bool {
        let state = store.state.read();
        let needs_repair = || {
            (state.tables.iter()).any(|table| {
                table.graph.load().as_ref().is_some_and(|graph| {
                    graph.has_pending_work_with(self.trainer.get_training(table.id))
                })
            })
        };
        state.graph_mode == GraphMode::Shared
            && state.get_damage().is_none()
            && (expiry::has_expired_keys(&state, now_unix_ms)
                || needs_repair()
                || sweep::has_pending_work(&state, || MemoryUse::measure_store(store, &state)))
    }
}

fn refuse_batch(state: &State, transactions: &[Transaction], reason: String) -> PlannedBatch {
    tracing::error!(reason, "a batch cannot be planned");
    let error = CommandError::Loading(format!("the write was not applied: {reason}"));
    let refuse = |transaction| refuse_transaction(state.cursor.position, transaction, &error);
    PlannedBatch {
        record: None,
        results: transactions.iter().map(refuse).collect(),
        repair_steps: RepairSteps::default(),
    }
}

fn refuse_transaction(
    position: Position,
    transaction: &Transaction,
    error: &CommandError,
) -> TransactionResult {
    TransactionResult {
        position,
        replies: vec![Reply::Error(error.clone()); transaction.len()],
    }
}

impl<'a> Batch<'a> {
    /// Returns whether this batch's link edits will be valid on the nodes that apply them.
    fn may_change_graphs(&self) -> bool {
        self.overlay.state.graph_mode == GraphMode::Shared || self.begins_graph_epoch
    }

    /// Takes the next position if something changed since the last one.
    fn take_position(&mut self) {
        self.position.0 += u64::from(take(&mut self.has_change));
    }

    fn execute_maintenance(&mut self, request: &Maintenance) {
        match request {
            &Maintenance::BeginLeadership { nonce, is_forced } => {
                let parent_position = self.position;
                self.edit_catalog().lineage.push_term(LeadershipTerm {
                    nonce,
                    parent_position,
                    is_forced,
                });
                if is_forced {
                    self.position.0 =
                        (parent_position.0 + (1 << 32)).max(self.now_unix_ms * 1024) - 1;
                }
            }
            Maintenance::BeginGraphEpoch => self.begin_graph_epoch(),
            Maintenance::Calibration(calibration) => {
                let table_index = self.overlay.catalog.tables.iter().position(|table| {
                    table.id == calibration.table_id
                        && table.is_indexed
                        && table.calibration.as_ref() != Some(calibration)
                });
                if let Some(table_index) = table_index {
                    self.edit_catalog().tables[table_index].calibration = Some(*calibration);
                }
            }
        }
        self.take_position();
    }

    fn begin_graph_epoch(&mut self) {
        if !self.begins_graph_epoch && self.overlay.state.graph_mode != GraphMode::Stale {
            self.begins_graph_epoch = true;
            self.edit_catalog().graph_epoch += 1;
            self.take_position();
        }
    }

    fn prefetch_keys(&self, transactions: &[Transaction]) {
        let keyspace = &self.overlay.state.keyspace;
        let locations: smallvec::SmallVec<[_; PREFETCH_GROUP_SIZE]> = (transactions.iter())
            .filter_map(|transaction| list_written_keys(transaction).next())
            .map(|key| keyspace.layout.locate_key(key))
            .collect();
        keyspace.prefetch_lookups(locations.iter().copied());
    }

    /// As in Redis, a command that fails does not stop the others, but the memory limit refuses
    /// the whole transaction.
    fn execute_transaction(&mut self, transaction: &'a Transaction) -> TransactionResult {
        if self.memory.is_exhausted() && transaction.iter().any(adds_data) {
            let MemoryUse {
                used_bytes,
                limit_bytes,
            } = self.memory;
            let error = CommandError::OutOfMemory(format!(
                "the store uses {used_bytes} bytes and its memory limit is {limit_bytes} bytes"
            ));
            return refuse_transaction(self.position, transaction, &error);
        }
        let mut reader = Reader::new(Some(self.now_unix_ms));
        let execute_command = |command: &'a DataCommand| match command {
            DataCommand::Read(command) => reader.execute_read(&self.overlay, command),
            DataCommand::Write(command) => self.execute_write(command).unwrap_or_else(Reply::Error),
        };
        let replies = transaction.iter().map(execute_command).collect();
        self.take_position();
        TransactionResult {
            position: self.position,
            replies,
        }
    }

    /// A command that returns an error has changed nothing.
    fn execute_write(&mut self, command: &'a WriteCommand) -> Result<Reply, CommandError> {
        let reply_integer = |count: usize| Reply::Integer(count as i64);
        match command {
            WriteCommand::HashSet {
                key,
                fields,
                replies_ok,
            } => {
                let fields = fields
                    .iter()
                    .map(|(name, value)| (&name[..], value[..].into()));
                let added_count = self.set_fields(key, fields)?;
                Ok(if *replies_ok {
                    Reply::OK
                } else {
                    reply_integer(added_count)
                })
            }
            WriteCommand::HashSetIfAbsent { key, field, value } => {
                self.set_absent_field(key, field, value).map(reply_integer)
            }
            WriteCommand::HashDelete { key, fields } => {
                self.delete_fields(key, fields).map(reply_integer)
            }
            WriteCommand::HashIncrement {
                key,
                field,
                increment,
            } => self.increment_integer(key, field, *increment),
            WriteCommand::HashIncrementFloat {
                key,
                field,
                increment,
            } => self.increment_float(key, field, *increment),
            WriteCommand::Delete { keys } => Ok(reply_integer(
                keys.iter().filter(|key| self.delete_key(key)).count(),
            )),
            WriteCommand::Expire {
                key,
                time,
                conditions,
            } => self.set_expiry(key, *time, *conditions),
            WriteCommand::Persist { key } => self.clear_expiry(key),
            WriteCommand::FlushAll => Ok(self.flush_all()),
            WriteCommand::CreateIndex(definition) => self.create_index(definition),
            WriteCommand::DropIndex {
                index_name,
                deletes_documents,
            } => self.drop_index(index_name, *deletes_documents),
            WriteCommand::SetAlias {
                alias,
                index_name,
                may_replace,
            } => self.set_alias(alias, index_name, *may_replace),
            WriteCommand::DeleteAlias { alias } => self.delete_alias(alias),
        }
    }
}

/// Unlike the disk limit, the memory limit admits changes of expiry times and aliases.
fn adds_data(command: &DataCommand) -> bool {
    use WriteCommand::*;
    matches!(
        command,
        DataCommand::Write(
            HashSet { .. }
                | HashSetIfAbsent { .. }
                | HashIncrement { .. }
                | HashIncrementFloat { .. }
                | CreateIndex(_)
        )
    )
}

fn list_written_keys(transaction: &Transaction) -> impl Iterator<Item = &Bytes> {
    use WriteCommand::*;
    transaction.iter().flat_map(|command| match command {
        DataCommand::Write(
            HashSet { key, .. }
            | HashSetIfAbsent { key, .. }
            | HashDelete { key, .. }
            | HashIncrement { key, .. }
            | HashIncrementFloat { key, .. }
            | Expire { key, .. }
            | Persist { key },
        ) => std::slice::from_ref(key),
        DataCommand::Write(Delete { keys }) => keys,
        _ => &[],
    })
}
