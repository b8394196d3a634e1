//! The commands that write hash fields or delete keys.
//!
//! Each command validates before it edits the overlay, so one that fails changes nothing.

use crate::BatchPlan;
use crate::conform::{Writer, conform_document};
use bytes::Bytes;
use std::borrow::Cow;
use vecgraft_model::{CommandError, ReadCommand, Reply};
use vecgraft_state::catalog::Catalog;
use vecgraft_state::decoded_document::{DECODED_FIELD_BYTES, DecodedDocument, Field};
use vecgraft_state::keyspace::PREFETCH_GROUP_SIZE;
use vecgraft_state::value_check::check_written_field;

/// Every node rewrites the whole document, so this also bounds the cost of one write.
const MAX_DOCUMENT_BYTES: usize = 64 << 20;

impl<'a> BatchPlan<'a> {
    /// Returns the number of fields that did not exist.
    pub(crate) fn set_fields(
        &mut self,
        key: &'a [u8],
        fields: impl ExactSizeIterator<Item = (&'a [u8], Cow<'a, [u8]>)> + Clone,
    ) -> Result<usize, CommandError> {
        for (name, value) in fields.clone() {
            check_written_field(&self.overlay.catalog, key, name, &value)?;
        }
        self.store_fields(key, fields)
    }

    /// Recreates the hash outside all indexes, each of which then checks it as a whole. Its only error fails
    /// the transaction.
    pub(crate) fn set_unchecked_fields(
        &mut self,
        key: &'a [u8],
        fields: &'a [(Bytes, Bytes)],
    ) -> Result<(), CommandError> {
        let entry_index = self.load_for_edit(key, 0);
        let (mut document, mut all_fields) = (DecodedDocument::new(key), Vec::new());
        if let Some(old_document) = &self.overlay.entries[entry_index].current {
            document.expiry_unix_ms = old_document.expiry_unix_ms;
            all_fields.extend(old_document.fields.iter().map(|field| {
                let value = field
                    .read_value(&self.overlay.state.tables, &mut Vec::new())
                    .to_vec();
                (field.name, Cow::Owned(value))
            }));
        }
        all_fields.extend(
            fields
                .iter()
                .map(|(name, value)| (&name[..], value[..].into())),
        );
        self.delete_key(key);
        self.overlay.entries[entry_index].current = Some(document.into());
        self.store_fields(key, all_fields.into_iter()).map(drop)
    }

    /// The indexes that contain the hash must accept `fields`.
    fn store_fields(
        &mut self,
        key: &'a [u8],
        fields: impl ExactSizeIterator<Item = (&'a [u8], Cow<'a, [u8]>)> + Clone,
    ) -> Result<usize, CommandError> {
        let entry_index = self.load_fields(key, fields.clone().map(|(name, _)| name));
        let (tables, mut empty_document) = (&self.overlay.state.tables, DecodedDocument::new(key));
        empty_document.catalog_version = self.overlay.catalog.version;
        let old_document = self.overlay.entries[entry_index]
            .current
            .as_deref()
            .unwrap_or(&empty_document);
        let field_indexes = old_document.number_fields(fields.clone().map(|(name, _)| name));
        let is_unchanged = |((_, value), index): ((_, Cow<[u8]>), &usize)| {
            old_document
                .fields
                .get(*index)
                .is_some_and(|field| field.has_value(&value, tables))
        };
        let is_up_to_date = old_document.catalog_version == self.overlay.catalog.version
            && old_document.exclusions.is_empty();
        let changes_value = !fields.clone().zip(&field_indexes).all(is_unchanged);
        if !changes_value
            && (is_up_to_date || !is_skipped_by_index(old_document, &self.overlay.catalog))
        {
            return Ok(0);
        }
        let byte_count = estimate_new_byte_count(old_document, fields.clone(), &field_indexes);
        let payload_bytes =
            (old_document.get_unloaded_payload()).map(|own| own.layout.count_field_bytes());
        if payload_bytes
            .is_some_and(|payload_bytes| byte_count + payload_bytes > MAX_DOCUMENT_BYTES)
        {
            // The limit leaves out the lengths of the fields.
            self.load_for_edit(key, 0);
            return self.store_fields(key, fields);
        }
        if byte_count > MAX_DOCUMENT_BYTES {
            return Err(CommandError::LimitExceeded(format!(
                "document would have {byte_count} bytes: expected at most {MAX_DOCUMENT_BYTES}"
            )));
        }
        let document = self.overlay.entries[entry_index]
            .current
            .get_or_insert_with(|| empty_document.into());
        let old_field_count = document.fields.len();
        for ((name, value), index) in fields.zip(field_indexes) {
            // An identical vector keeps its node.
            if !(document.fields.get(index)).is_some_and(|field| field.has_value(&value, tables)) {
                document.set_field(index, Field::new(name, value));
            }
        }
        let added_count = document.fields.len() - old_field_count;
        conform_document(document, &self.overlay.catalog, tables, Writer::Client);
        self.overlay.decoded_bytes += DECODED_FIELD_BYTES * added_count;
        self.mark_written(entry_index);
        Ok(added_count)
    }

    pub(crate) fn set_absent_field(
        &mut self,
        key: &'a [u8],
        name: &'a [u8],
        value: &'a [u8],
    ) -> Result<usize, CommandError> {
        let entry_index = self.load_fields(key, [name].into_iter());
        match &self.overlay.entries[entry_index].current {
            Some(document) if document.find_field(name).is_some() => Ok(0),
            _ => self.set_fields(key, [(name, value.into())].into_iter()),
        }
    }

    /// Returns 1 if it has set the fields, and 0 if one of them contradicts `must_exist`.
    pub(crate) fn set_guarded_fields(
        &mut self,
        key: &'a [u8],
        fields: &'a [(Bytes, Bytes)],
        must_exist: Option<bool>,
    ) -> Result<usize, CommandError> {
        let entry_index = self.load_fields(key, fields.iter().map(|(name, _)| &name[..]));
        let document = self.overlay.entries[entry_index].current.as_ref();
        let has_field = |name: &Bytes| document.is_some_and(|own| own.find_field(name).is_some());
        if must_exist
            .is_some_and(|must_exist| fields.iter().any(|(name, _)| has_field(name) != must_exist))
        {
            return Ok(0);
        }
        let fields = (fields.iter()).map(|(name, value)| (&name[..], value[..].into()));
        self.set_fields(key, fields).map(|_| 1)
    }

    /// Returns the number of fields that existed. Deleting the last field deletes the key.
    pub(crate) fn delete_fields(&mut self, key: &'a [u8], names: &[Bytes]) -> usize {
        let entry_index = self.load_for_edit(key, names.len());
        let has_capacity = !self.memory.is_exhausted() && !self.exceeds_batch_growth();
        let Some(document) = &mut self.overlay.entries[entry_index].current else {
            return 0;
        };
        let deleted_count = names
            .iter()
            .filter(|name| document.remove_field(name))
            .count();
        if document.fields.is_empty() {
            self.delete_key(key);
        } else if deleted_count > 0 {
            let (catalog, tables) = (&self.overlay.catalog, &self.overlay.state.tables);
            // At a limit, an index that is being backfilled gets the document from the sweep.
            if has_capacity
                || !document.exclusions.is_empty()
                || is_skipped_by_index(document, catalog)
            {
                conform_document(document, catalog, tables, Writer::Client);
            }
            self.mark_written(entry_index);
        }
        deleted_count
    }

    /// Returns the index of the entry of `key` with all its fields, for a command with `name_count` names.
    pub(crate) fn load_for_edit(&mut self, key: &'a [u8], name_count: usize) -> usize {
        self.load_document(key, name_count, |_| true)
    }

    /// Like `load_for_edit`, for a command that only reads or sets `names`. It loads no payload that
    /// cannot have one of them.
    pub(crate) fn load_fields<'n>(
        &mut self,
        key: &'a [u8],
        names: impl ExactSizeIterator<Item = &'n [u8]>,
    ) -> usize {
        self.load_document(key, names.len(), |document| document.needs_payload(names))
    }

    fn load_document(
        &mut self,
        key: &'a [u8],
        name_count: usize,
        needs_payload: impl FnOnce(&DecodedDocument) -> bool,
    ) -> usize {
        let old_entry_count = self.overlay.entries.len();
        let entry_index = self.overlay.load_entry(key);
        if let Some(document) = &mut self.overlay.entries[entry_index].current {
            if needs_payload(document) {
                document.load_payload();
            }
            document.prepare_edit(name_count, entry_index < old_entry_count);
        }
        entry_index
    }

    /// Keeps the hash that `command` reads decoded, so that further reads of a wide one are cheap.
    pub(crate) fn load_for_read(&mut self, command: &'a ReadCommand) {
        use ReadCommand::*;
        let (key, names) = match command {
            _ if self.exceeds_peak_share(25) => return,
            HashGet { key, field } | HashValueLength { key, field } => {
                (key, Some(std::slice::from_ref(field)))
            }
            HashGetMany { key, fields } => (key, Some(&fields[..])),
            HashLength { key }
            | HashExists { key, .. }
            | HashKeys { key }
            | HashValues { key }
            | HashGetAll { key } => (key, None),
            _ => return,
        };
        self.load_document(key, 0, |document| {
            names.is_none_or(|names| document.needs_payload(names.iter().map(|name| &name[..])))
        });
    }

    pub(crate) fn increment_integer(
        &mut self,
        key: &'a [u8],
        name: &'a [u8],
        increment: i64,
    ) -> Result<Reply, CommandError> {
        let parse_integer = |text: &str| {
            text.parse::<i64>()
                .ok()
                .filter(|value| value.to_string() == text)
        };
        let sum = (self.parse_field(key, name, parse_integer))
            .ok_or_else(|| CommandError::Invalid("hash value is not an integer".to_owned()))?
            .checked_add(increment)
            .ok_or_else(|| {
                CommandError::Invalid("increment or decrement would overflow".to_owned())
            })?;
        self.set_fields(
            key,
            [(name, sum.to_string().into_bytes().into())].into_iter(),
        )?;
        Ok(Reply::Integer(sum))
    }

    pub(crate) fn increment_float(
        &mut self,
        key: &'a [u8],
        name: &'a [u8],
        increment: f64,
    ) -> Result<Reply, CommandError> {
        let parse_float = |text: &str| text.parse::<f64>().ok().filter(|value| !value.is_nan());
        let sum = increment
            + (self.parse_field(key, name, parse_float))
                .ok_or_else(|| CommandError::Invalid("hash value is not a float".to_owned()))?;
        if !sum.is_finite() {
            return Err(CommandError::Invalid(
                "increment would produce NaN or Infinity".to_owned(),
            ));
        }
        let text = sum.to_string().into_bytes();
        self.set_fields(key, [(name, text.clone().into())].into_iter())?;
        Ok(Reply::Bulk(text.into()))
    }

    /// Returns the number of keys that existed.
    pub(crate) fn delete_keys(&mut self, keys: &'a [Bytes]) -> usize {
        self.overlay.reserve_entries(keys.len());
        let delete_group = |keys: &'a [Bytes]| {
            self.prefetch_keys(keys.iter().skip(1));
            keys.iter().filter(|key| self.delete_key(key)).count()
        };
        keys.chunks(PREFETCH_GROUP_SIZE).map(delete_group).sum()
    }

    /// Returns whether the key existed.
    pub(crate) fn delete_key(&mut self, key: &'a [u8]) -> bool {
        let (entry_index, existed) = self.overlay.clear_entry(key);
        if existed {
            self.mark_written(entry_index);
        }
        existed
    }

    /// Returns zero for an absent field, and `None` if `parse` rejects the value.
    fn parse_field<Number: Default>(
        &mut self,
        key: &'a [u8],
        name: &[u8],
        parse: impl Fn(&str) -> Option<Number>,
    ) -> Option<Number> {
        let entry_index = self.load_fields(key, [name].into_iter());
        match self.overlay.entries[entry_index]
            .current
            .as_ref()
            .and_then(|document| document.find_field(name))
        {
            Some(field) => parse(
                str::from_utf8(field.read_value(&self.overlay.state.tables, &mut Vec::new()))
                    .ok()?,
            ),
            None => Some(Number::default()),
        }
    }
}

/// Returns whether `SKIPINITIALSCAN` keeps `document` out of an index. Any `HSET` adds it.
fn is_skipped_by_index(document: &DecodedDocument, catalog: &Catalog) -> bool {
    let membership = document.compute_membership(catalog);
    catalog.list_matching_indexes(document.key).any(|index| {
        index.definition.skips_initial_scan
            && !membership.contains_index(index.id)
            && !membership.is_invalid_for(index.id)
    })
}

/// Returns an upper bound of the size of `document` once `fields` are set at `field_indexes`.
fn estimate_new_byte_count<'a>(
    document: &DecodedDocument,
    fields: impl Iterator<Item = (&'a [u8], Cow<'a, [u8]>)>,
    field_indexes: &[usize],
) -> usize {
    let mut new_sizes = smallvec::SmallVec::<[_; 8]>::from_iter(
        (fields.zip(field_indexes))
            .map(|((name, value), &index)| (index, name.len() + value.len())),
    );
    // The last value of a repeated name counts.
    new_sizes.reverse();
    new_sizes.sort_by_key(|&(index, _)| index);
    new_sizes.dedup_by_key(|(index, _)| *index);
    let old_byte_count = document.key.len() + document.get_sizes().total_bytes;
    (new_sizes.into_iter()).fold(old_byte_count, |byte_count, (index, field_bytes)| {
        let old_field = document.fields.get(index);
        byte_count + field_bytes - old_field.map_or(0, |field| field.get_sizes().total_bytes)
    })
}
