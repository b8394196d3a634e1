//! The commands that write hash fields or delete keys.
//!
//! Each command validates before it edits the overlay, so one that fails changes nothing.

use crate::BatchPlan;
use crate::conform::{Writer, conform_document};
use bytes::Bytes;
use std::borrow::Cow;
use vecgraft_model::{CommandError, Reply};
use vecgraft_state::decoded_document::{DecodedDocument, Field};
use vecgraft_state::value_check::check_written_field;

/// A write ships its whole document, so this also bounds the cost of one write.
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
        let entry_index = self.overlay.load_entry(key);
        let (tables, empty_document) = (&self.overlay.state.tables, DecodedDocument::new(key));
        let old_document = self.overlay.entries[entry_index]
            .current
            .as_ref()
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
        if !changes_value && (is_up_to_date || !self.is_skipped_by_index(old_document)) {
            return Ok(0);
        }
        let byte_count = estimate_new_byte_count(old_document, fields.clone(), &field_indexes);
        if byte_count > MAX_DOCUMENT_BYTES {
            return Err(CommandError::LimitExceeded(format!(
                "document would have {byte_count} bytes: expected at most {MAX_DOCUMENT_BYTES}"
            )));
        }
        let document = self.overlay.entries[entry_index]
            .current
            .get_or_insert_with(|| DecodedDocument {
                catalog_version: self.overlay.catalog.version,
                ..empty_document
            });
        let old_field_count = document.fields.len();
        for ((name, value), index) in fields.zip(field_indexes) {
            match document.fields.get_mut(index) {
                // An identical vector keeps its node.
                Some(field) if field.has_value(&value, tables) => {}
                Some(field) => *field = Field::new(name, value),
                None => document.fields.push(Field::new(name, value)),
            }
        }
        conform_document(document, &self.overlay.catalog, tables, Writer::Client);
        let added_count = document.fields.len() - old_field_count;
        self.mark_written(entry_index);
        Ok(added_count)
    }

    pub(crate) fn set_absent_field(
        &mut self,
        key: &'a [u8],
        name: &'a [u8],
        value: &'a [u8],
    ) -> Result<usize, CommandError> {
        match self.overlay.find_document(key) {
            Some(document) if document.find_field(name).is_some() => Ok(0),
            _ => self.set_fields(key, [(name, value.into())].into_iter()),
        }
    }

    /// Returns the number of fields that existed. Deleting the last field deletes the key.
    pub(crate) fn delete_fields(&mut self, key: &'a [u8], names: &[Bytes]) -> usize {
        let entry_index = self.overlay.load_entry(key);
        let Some(mut document) = self.overlay.entries[entry_index].current.clone() else {
            return 0;
        };
        let old_field_count = document.fields.len();
        let mut is_kept = vec![true; old_field_count + names.len()];
        for index in document.number_fields(names.iter().map(|name| &name[..])) {
            is_kept[index] = false;
        }
        let mut is_kept = is_kept.into_iter();
        document.fields.retain(|_| is_kept.next() == Some(true));
        let deleted_count = old_field_count - document.fields.len();
        if document.fields.is_empty() {
            self.delete_key(key);
        } else if deleted_count > 0 {
            conform_document(
                &mut document,
                &self.overlay.catalog,
                &self.overlay.state.tables,
                Writer::Client,
            );
            self.overlay.entries[entry_index].current = Some(document);
            self.mark_written(entry_index);
        }
        deleted_count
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

    /// Returns whether the key existed.
    pub(crate) fn delete_key(&mut self, key: &'a [u8]) -> bool {
        let entry_index = self.overlay.load_entry(key);
        let existed = self.overlay.entries[entry_index].current.take().is_some();
        if existed {
            self.mark_written(entry_index);
        }
        existed
    }

    /// Returns zero for an absent field, and `None` if `parse` rejects the value.
    fn parse_field<Number: Default>(
        &self,
        key: &[u8],
        name: &[u8],
        parse: impl Fn(&str) -> Option<Number>,
    ) -> Option<Number> {
        let document = self.overlay.find_document(key);
        match document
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

    /// Returns whether `SKIPINITIALSCAN` keeps `document` out of an index. Any `HSET` adds it.
    fn is_skipped_by_index(&self, document: &DecodedDocument) -> bool {
        let catalog = &self.overlay.catalog;
        let membership = document.compute_membership(catalog);
        catalog.list_matching_indexes(document.key).any(|index| {
            index.definition.skips_initial_scan
                && !membership.contains_index(index.id)
                && !membership.is_invalid_for(index.id)
        })
    }
}

/// Returns an upper bound of the size of `document` once `fields` are set at `field_indexes`.
fn estimate_new_byte_count<'a>(
    document: &DecodedDocument,
    fields: impl Iterator<Item = (&'a [u8], Cow<'a, [u8]>)>,
    field_indexes: &[usize],
) -> usize {
    let mut field_bytes: smallvec::SmallVec<[usize; 8]> = document
        .fields
        .iter()
        .map(Field::estimate_byte_count)
        .collect();
    for ((name, value), &index) in fields.zip(field_indexes) {
        field_bytes.resize(field_bytes.len().max(index + 1), 0);
        field_bytes[index] = name.len() + value.len();
    }
    document.key.len() + field_bytes.iter().sum::<usize>()
}
