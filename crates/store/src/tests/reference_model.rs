//! A plain implementation of the commands, with no shards, tables, batches or background work.

use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use vecgraft_model::*;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ModelHash {
    pub fields: Vec<(Bytes, Bytes)>,
    pub expiry_unix_ms: Option<i64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ModelIndex {
    pub definition: IndexDefinition,
    /// Keys that `SKIPINITIALSCAN` left out and that no client has written since.
    skipped_keys: BTreeSet<Bytes>,
    /// False while the store may still be adding older keys.
    pub is_backfilled: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    pub hashes: BTreeMap<Bytes, ModelHash>,
    pub indexes: Vec<ModelIndex>,
    /// The model keeps the version of an absent key until `FLUSHALL`.
    pub versions: BTreeMap<Bytes, KeyVersion>,
    pending_versions: Vec<(Bytes, KeyVersion)>,
}

/// Any error: the model does not predict the text.
pub fn create_error() -> Reply {
    Reply::Error(CommandError::Invalid(String::new()))
}

impl ModelIndex {
    fn matches_key(&self, key: &[u8]) -> bool {
        key.starts_with(&self.definition.prefixes[0])
    }

    fn accepts_field(&self, (name, value): &(Bytes, Bytes)) -> bool {
        let mut fields = self
            .definition
            .fields
            .iter()
            .filter(|field| field.identifier == name);
        fields.all(|field| match &field.kind {
            FieldKind::Numeric => {
                str::from_utf8(value).is_ok_and(|text| text.parse::<i64>().is_ok())
            }
            FieldKind::Vector(options) => {
                value.len() == options.format.get_byte_count()
                    && (options.metric != Metric::Cosine || value.iter().any(|byte| *byte != 0))
            }
            _ => true,
        })
    }

    /// Returns whether the hash is valid, or `None` if the index does not cover it.
    pub fn classify_hash(&self, key: &Bytes, hash: &ModelHash) -> Option<bool> {
        (self.matches_key(key) && !self.skipped_keys.contains(key))
            .then(|| hash.fields.iter().all(|field| self.accepts_field(field)))
    }
}

impl Model {
    pub fn end_transaction(&mut self) {
        self.pending_versions.sort();
        self.versions.extend(self.pending_versions.drain(..));
    }

    pub fn expire_keys(&mut self, now_unix_ms: i64) {
        self.hashes.retain(|_, hash| {
            hash.expiry_unix_ms
                .is_none_or(|expiry| expiry > now_unix_ms)
        });
    }

    pub fn execute_read(&self, command: &ReadCommand) -> Reply {
        match command {
            ReadCommand::HashGetAll { key } => {
                let fields = self.hashes.get(key).cloned().unwrap_or_default().fields;
                Reply::Map(
                    fields
                        .into_iter()
                        .map(|(name, value)| (Reply::Bulk(name), Reply::Bulk(value)))
                        .collect(),
                )
            }
            ReadCommand::HashGet { key, field } => {
                self.get_value(key, field).map_or(Reply::Nil, Reply::Bulk)
            }
            ReadCommand::Exists { keys } => Reply::Integer(
                keys.iter()
                    .filter(|key| self.hashes.contains_key(*key))
                    .count() as i64,
            ),
            ReadCommand::DatabaseSize => Reply::Integer(self.hashes.len() as i64),
            ReadCommand::Keys { .. } => {
                Reply::Array(self.hashes.keys().cloned().map(Reply::Bulk).collect())
            }
            _ => panic!("the model lacks {command:?}"),
        }
    }

    pub fn execute_write(&mut self, command: &WriteCommand, now_unix_ms: i64) -> Reply {
        match command {
            WriteCommand::HashSet { key, fields, .. } => self
                .set_fields(key, fields)
                .map_or_else(create_error, Reply::Integer),
            WriteCommand::HashSetUnchecked { key, fields } => {
                self.store_fields(key, fields);
                Reply::OK
            }
            WriteCommand::HashSetIfAbsent { key, field, .. }
                if self.get_value(key, field).is_some() =>
            {
                Reply::Integer(0)
            }
            WriteCommand::HashSetIfAbsent { key, field, value } => self
                .set_fields(key, &[(field.clone(), value.clone())])
                .map_or_else(create_error, Reply::Integer),
            WriteCommand::HashIncrement {
                key,
                field,
                increment,
            } => {
                let text = self.get_value(key, field).unwrap_or("0".into());
                let sum = String::from_utf8_lossy(&text)
                    .parse::<i64>()
                    .ok()
                    .map(|value| value + increment);
                sum.filter(|sum| {
                    self.set_fields(key, &[(field.clone(), sum.to_string().into())])
                        .is_some()
                })
                .map_or_else(create_error, Reply::Integer)
            }
            WriteCommand::HashDelete { key, fields } => {
                let hash = self.hashes.entry(key.clone()).or_default();
                let deleted_count = hash
                    .fields
                    .extract_if(.., |(name, _)| fields.contains(name))
                    .count();
                if hash.fields.is_empty() {
                    self.hashes.remove(key);
                }
                if deleted_count > 0 {
                    self.end_skipping(key);
                }
                Reply::Integer(deleted_count as i64)
            }
            WriteCommand::Delete { keys } => Reply::Integer(
                keys.iter()
                    .filter(|key| self.hashes.remove(*key).is_some())
                    .count() as i64,
            ),
            WriteCommand::Expire {
                key,
                time: ExpiryTime::RelativeMs(delay_ms),
                ..
            } => {
                let hash = self.hashes.get_mut(key);
                let exists = hash
                    .map(|hash| hash.expiry_unix_ms = Some(now_unix_ms + delay_ms))
                    .is_some();
                self.expire_keys(now_unix_ms);
                Reply::Integer(exists.into())
            }
            WriteCommand::Persist { key } => Reply::Integer(
                self.hashes
                    .get_mut(key)
                    .and_then(|hash| hash.expiry_unix_ms.take())
                    .is_some()
                    .into(),
            ),
            WriteCommand::Versioned { version, command } => {
                let key = &command.list_keys()[0];
                if version <= self.versions.get(key).unwrap_or(&0) {
                    return Reply::Nil;
                }
                let reply = self.execute_write(command, now_unix_ms);
                if reply != create_error() {
                    self.pending_versions.push((key.clone(), *version));
                }
                reply
            }
            WriteCommand::FlushAll => {
                *self = Self::default();
                Reply::OK
            }
            WriteCommand::CreateIndex(definition)
                if self.find_index(&definition.name).is_some() =>
            {
                create_error()
            }
            WriteCommand::CreateIndex(definition) => {
                let skipped_keys = self.hashes.keys().filter(|_| definition.skips_initial_scan);
                self.indexes.push(ModelIndex {
                    definition: (**definition).clone(),
                    skipped_keys: skipped_keys.cloned().collect(),
                    is_backfilled: definition.skips_initial_scan || self.hashes.is_empty(),
                });
                Reply::OK
            }
            WriteCommand::DropIndex {
                index_name,
                deletes_documents,
            } => {
                let Some(index) = self
                    .find_index(index_name)
                    .map(|index| self.indexes.remove(index))
                else {
                    return create_error();
                };
                self.hashes.retain(|key, hash| {
                    !deletes_documents || index.classify_hash(key, hash) != Some(true)
                });
                Reply::OK
            }
            _ => panic!("the model lacks {command:?}"),
        }
    }

    pub fn find_index(&self, name: &[u8]) -> Option<usize> {
        self.indexes
            .iter()
            .position(|index| index.definition.name == name)
    }

    fn get_value(&self, key: &Bytes, name: &Bytes) -> Option<Bytes> {
        Some(
            self.hashes
                .get(key)?
                .fields
                .iter()
                .find(|field| field.0 == name)?
                .1
                .clone(),
        )
    }

    fn set_fields(&mut self, key: &Bytes, fields: &[(Bytes, Bytes)]) -> Option<i64> {
        let mut indexes = self.indexes.iter().filter(|index| index.matches_key(key));
        indexes
            .all(|index| fields.iter().all(|field| index.accepts_field(field)))
            .then(|| self.store_fields(key, fields))
    }

    fn store_fields(&mut self, key: &Bytes, fields: &[(Bytes, Bytes)]) -> i64 {
        self.end_skipping(key);
        let stored_fields = &mut self.hashes.entry(key.clone()).or_default().fields;
        let old_field_count = stored_fields.len();
        for field in fields {
            match stored_fields
                .iter_mut()
                .find(|stored_field| stored_field.0 == field.0)
            {
                Some(stored_field) => *stored_field = field.clone(),
                None => stored_fields.push(field.clone()),
            }
        }
        (stored_fields.len() - old_field_count) as i64
    }

    fn end_skipping(&mut self, key: &Bytes) {
        self.indexes
            .iter_mut()
            .for_each(|index| _ = index.skipped_keys.remove(key));
    }
}
