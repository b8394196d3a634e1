//! Executes the transactions of a batch on its overlay.
//!
//! As in Redis, a command with bad input fails alone. A resource limit fails the whole transaction.

use crate::payload_prefetch::PAYLOAD_PREFETCH_COUNT;
use crate::record_size::{MAX_BATCH_BYTES, check_record_bytes};
use crate::{BatchPlan, PlanError, refuse_transaction};
use bytes::Bytes;
use vecgraft_memory::prefetch_bytes;
use vecgraft_model::*;
use vecgraft_state::keyspace::{KeyHash, PREFETCH_GROUP_SIZE};
use vecgraft_state::read::Reader;
use vecgraft_state::slices::is_large_record;

/// At each end of a document.
const PREFETCHED_BYTES: usize = 256;

impl<'a> BatchPlan<'a> {
    /// Executes a prefix of `transactions`, which ends once the batch is full or the replies reach
    /// [`MAX_BATCH_BYTES`]. After an error the overlay holds a part of a transaction.
    pub(crate) fn execute_transactions(
        &mut self,
        transactions: &'a [Transaction],
    ) -> Result<Vec<TransactionResult>, PlanError> {
        let mut results = Vec::with_capacity(transactions.len());
        let mut has_large_transaction = false;
        for (index, transaction) in transactions.iter().enumerate() {
            if index > 0 && (self.is_full() || self.reply_bytes >= MAX_BATCH_BYTES) {
                break;
            }
            if index % PAYLOAD_PREFETCH_COUNT == 0 {
                let end = transactions.len().min(index + PAYLOAD_PREFETCH_COUNT);
                self.prefetch_written_payloads(&transactions[index..end]);
            }
            if index % PREFETCH_GROUP_SIZE == 0 {
                let group = transactions[index..].iter().take(PREFETCH_GROUP_SIZE);
                self.prefetch_keys(group.filter_map(|later| list_written_keys(later).next()));
            }
            let (old_entry_count, old_charge) = (self.overlay.entries.len(), self.charge);
            let result = self.execute_transaction(transaction, index == 0);
            let result = result.map_err(|error| PlanError::Limit {
                fitting_count: index,
                error,
            })?;
            // `apply` serves no reads in the middle of a record that creates or drops an index.
            has_large_transaction |= is_large_record(
                self.overlay.entries.len().saturating_sub(old_entry_count),
                self.charge.text_bytes.saturating_sub(old_charge.text_bytes),
            );
            let changes_indexes = self.changes_indexes();
            if index > 0 && has_large_transaction && changes_indexes {
                return Err(PlanError::Limit {
                    fitting_count: index,
                    error: CommandError::LimitExceeded("the batch is full".into()),
                });
            }
            results.push(result);
        }
        Ok(results)
    }

    /// Returns whether the batch has created, altered or dropped an index.
    pub(crate) fn changes_indexes(&self) -> bool {
        let (old, new) = (&self.overlay.state.catalog, &self.overlay.catalog);
        (old.version, old.schema_version) != (new.version, new.schema_version)
    }

    /// Fails if the indexes that `transactions` create do not fit with the batch's new documents.
    pub(crate) fn check_new_indexes(
        &mut self,
        transactions: &[Transaction],
    ) -> Result<(), PlanError> {
        let state = self.overlay.state;
        let last_index = self.overlay.catalog.indexes.last();
        if last_index.is_none_or(|index| index.id.0 <= state.catalog.version) {
            return Ok(());
        }
        let result = self.check_memory(true, 0..self.overlay.entries.len());
        result.map_err(|error| PlanError::Limit {
            fitting_count: transactions.len() / 2,
            error,
        })
    }

    pub(crate) fn prefetch_keys<'k>(&self, keys: impl Iterator<Item = &'k Bytes>) {
        let keyspace = &self.overlay.state.keyspace;
        let lookups: smallvec::SmallVec<[_; PREFETCH_GROUP_SIZE]> =
            keys.map(|key| (KeyHash::compute_hash(key), key)).collect();
        keyspace.prefetch_lookups(
            lookups
                .iter()
                .map(|(hash, _)| keyspace.layout.locate_hash(*hash)),
        );
        for document in
            (lookups.iter()).filter_map(|(hash, key)| keyspace.find_document(*hash, key))
        {
            // Decoding reads the names of the fields, which lie before and after a long value.
            let chunks = document.get_bytes().chunks(PREFETCHED_BYTES).take(1);
            (chunks.chain(document.get_bytes().rchunks(PREFETCHED_BYTES).take(1)))
                .for_each(|chunk| prefetch_bytes(chunk.as_ptr(), chunk.len()));
        }
    }

    /// Fails with the first resource limit that a command reaches.
    fn execute_transaction(
        &mut self,
        transaction: &'a Transaction,
        is_first: bool,
    ) -> Result<TransactionResult, CommandError> {
        let has_new_data = transaction.iter().any(adds_data);
        if self.memory.is_exhausted()
            && (has_new_data || (self.memory.is_critical() && transaction.iter().any(sets_expiry)))
        {
            let error = self.describe_exhaustion();
            return Ok(refuse_transaction(self.position, transaction, &error));
        }
        // No smaller write could free this key.
        let is_minimal = is_first && deletes_one_key(transaction);
        let old_charge = self.charge;
        let mut reader = Reader::new(Some(self.now_unix_ms));
        let mut replies = Vec::with_capacity(transaction.len());
        for command in transaction {
            find_decoded_key(command).map_or(Ok(()), |key| self.check_load_memory(key))?;
            let reply = match command {
                DataCommand::Read(command) => {
                    self.load_for_read(command);
                    reader.execute_read(&self.overlay, command)
                }
                DataCommand::Write(WriteCommand::LimitReplies { max_bytes }) => {
                    check_reply_bytes(&replies, *max_bytes).map(|()| Reply::OK)?
                }
                DataCommand::Write(command) => {
                    self.execute_write(command).unwrap_or_else(Reply::Error)
                }
            };
            if let Reply::Error(error @ CommandError::WatchedKeyChanged) = &reply {
                // Only other checks precede it, so nothing has changed.
                return Ok(refuse_transaction(self.position, transaction, error));
            }
            if let Reply::Error(
                error @ (CommandError::LimitExceeded(_) | CommandError::OutOfMemory(_)),
            ) = reply
            {
                return Err(error);
            }
            self.reply_bytes += reply.count_bytes();
            check_record_bytes(self.charge.record_bytes)?;
            if !is_minimal {
                self.check_record_memory()?;
            }
            replies.push(reply);
        }
        drop(reader);
        self.store_pending_versions();
        if (transaction.iter()).any(|command| matches!(command, DataCommand::Read(_))) {
            (self.reply_charge.get_or_insert_default()).grow_for_copy(self.reply_bytes)?;
        }
        // An `HDEL` can make a document valid for an index, and a `DEL` can add a tombstone.
        let has_new_entries = self.charge.joined_index_count > old_charge.joined_index_count
            || self.charge.added_tombstone_count > old_charge.added_tombstone_count;
        if has_new_entries && self.memory.is_exhausted() {
            return Err(self.describe_exhaustion());
        }
        if !is_minimal {
            // A later transaction is deferred instead, and is then the first of its batch.
            let counted_entries = 0..usize::from(is_first) * self.overlay.entries.len();
            self.check_memory(has_new_data || has_new_entries, counted_entries)?;
        }
        self.has_client_write |= self.has_change;
        self.take_position();
        Ok(TransactionResult {
            position: self.position,
            replies,
        })
    }

    fn describe_exhaustion(&self) -> CommandError {
        CommandError::OutOfMemory(match self.memory.is_growth_paused() {
            true => {
                "the write adds a tombstone, or a document to an index, while memory or disk is short".to_owned()
            }
            false => self.memory.describe_use(),
        })
    }

    /// A command that returns an error has changed nothing.
    pub(crate) fn execute_write(
        &mut self,
        command: &'a WriteCommand,
    ) -> Result<Reply, CommandError> {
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
            WriteCommand::HashSetUnchecked { key, fields } => {
                self.set_unchecked_fields(key, fields).map(|()| Reply::OK)
            }
            WriteCommand::HashSetIfAbsent { key, field, value } => {
                self.set_absent_field(key, field, value).map(reply_integer)
            }
            WriteCommand::HashSetGuarded {
                key,
                fields,
                must_exist,
            } => self
                .set_guarded_fields(key, fields, *must_exist)
                .map(reply_integer),
            WriteCommand::CheckUnchanged(watched) => self.check_watched_keys(watched),
            WriteCommand::LimitReplies { .. } => unreachable!("execute_transaction checks it"),
            WriteCommand::HashDelete { key, fields } => {
                Ok(reply_integer(self.delete_fields(key, fields)))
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
            WriteCommand::Delete { keys } => Ok(reply_integer(self.delete_keys(keys))),
            WriteCommand::Expire {
                key,
                time,
                conditions,
            } => self.set_expiry(key, *time, *conditions),
            WriteCommand::Persist { key } => Ok(self.clear_expiry(key)),
            WriteCommand::FlushAll => Ok(self.flush_all()),
            WriteCommand::CreateIndex(definition) => self.create_index(definition),
            WriteCommand::AddFields { index_name, fields } => self.add_fields(index_name, fields),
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
            WriteCommand::Versioned { version, command } => {
                self.execute_versioned_write(*version, command)
            }
        }
    }
}

/// Unlike the disk limit, the memory limit admits changes of expiry times and aliases.
fn adds_data(command: &DataCommand) -> bool {
    use WriteCommand::*;
    matches!(
        command.get_unversioned_write(),
        Some(
            HashSet { .. }
                | HashSetUnchecked { .. }
                | HashSetIfAbsent { .. }
                | HashSetGuarded { .. }
                | HashIncrement { .. }
                | HashIncrementFloat { .. }
                | CreateIndex(_)
                | AddFields { .. }
        )
    )
}

fn sets_expiry(command: &DataCommand) -> bool {
    matches!(
        command.get_unversioned_write(),
        Some(WriteCommand::Expire { .. })
    )
}

fn check_reply_bytes(replies: &[Reply], max_bytes: usize) -> Result<(), CommandError> {
    match replies.iter().map(Reply::count_bytes).sum::<usize>() {
        reply_bytes if reply_bytes > max_bytes => Err(CommandError::OutOfMemory(format!(
            "replies of {reply_bytes} bytes exceed the {max_bytes} that the router's --max-client-memory allows"
        ))),
        _ => Ok(()),
    }
}

fn deletes_one_key(transaction: &Transaction) -> bool {
    transaction.len() == 1
        && matches!(transaction[0].get_unversioned_write(), Some(WriteCommand::Delete { keys }) if keys.len() == 1)
}

/// Returns the key of the hash whose fields `command` decodes.
fn find_decoded_key(command: &DataCommand) -> Option<&Bytes> {
    use ReadCommand::*;
    match command {
        DataCommand::Read(
            HashGet { key, .. }
            | HashGetMany { key, .. }
            | HashGetAll { key }
            | HashKeys { key }
            | HashValues { key }
            | HashLength { key }
            | HashExists { key, .. }
            | HashValueLength { key, .. },
        ) => Some(key),
        _ => match command.get_unversioned_write()? {
            WriteCommand::Delete { .. } => None,
            write => write.list_keys().first(),
        },
    }
}

fn list_written_keys(transaction: &Transaction) -> impl Iterator<Item = &Bytes> {
    (transaction
        .iter()
        .filter_map(DataCommand::get_unversioned_write))
    .flat_map(WriteCommand::list_keys)
}
