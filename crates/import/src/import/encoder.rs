//! Turns rows into commands that fit the cluster's indexes.

use super::field::{FieldRules, InvalidElement};
use super::options::Mapping;
use crate::row::{Row, format_names, quote_name};
use crate::schema::{Index, list_definitions};
use crate::source::{FileFormat, Input};
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use std::borrow::Cow;
use vecgraft_client::resp::encode_command;

/// A name and a value.
type Field<'row> = (&'row [u8], Cow<'row, [u8]>);

pub struct Hash<'row> {
    pub key: Bytes,
    pub fields: Vec<Field<'row>>,
}

/// One row's share of `Commands::bytes`.
pub struct Write {
    pub row_number: u64,
    pub key: Bytes,
    /// The last reply has a position.
    pub reply_count: usize,
}

#[derive(Default)]
pub struct Commands {
    pub bytes: Vec<u8>,
    pub writes: Vec<Write>,
}

pub struct Encoder<'a> {
    pub mapping: &'a Mapping,
    pub indexes: &'a [Index],
    /// That of `--index`, which must cover each key that the import builds.
    pub named_index: Option<&'a Index>,
}

impl Encoder<'_> {
    /// `first_ordinal` counts the rows of all inputs before `rows`.
    pub fn encode_rows(&self, input: &Input, rows: &[Row], first_ordinal: u64) -> Result<Commands> {
        let mut commands = Commands::default();
        for (row, ordinal) in rows.iter().zip(first_ordinal..) {
            let Some(Hash { key, fields }) = self.build_hash(input, row, ordinal)? else {
                continue;
            };
            let mut arguments = vec![&b"WITHPOSITION"[..], b"HSET", &key];
            arguments.extend(fields.iter().flat_map(|(name, bytes)| [*name, bytes]));
            let expiry_text = row.expiry_unix_ms.map(|unix_ms| unix_ms.to_string());
            let command_list: &[&[&[u8]]] = match &expiry_text {
                None => &[&arguments],
                Some(text) => &[
                    &[b"MULTI"],
                    &arguments[1..],
                    &[b"PEXPIREAT", &key, text.as_bytes()],
                    &[b"WITHPOSITION", b"EXEC"],
                ],
            };
            for command in command_list {
                encode_command(&mut commands.bytes, command);
            }
            commands.writes.push(Write {
                row_number: row.number,
                reply_count: command_list.len(),
                key,
            });
        }
        Ok(commands)
    }

    /// Returns `None` for a row that has no value to store, or a whole key without `--prefix`.
    pub fn build_hash<'row>(
        &'row self,
        input: &Input,
        row: &'row Row,
        ordinal: u64,
    ) -> Result<Option<Hash<'row>>> {
        let describe_row = || input.describe_row(row.number, row.key.as_deref());
        let Some(key) = self
            .build_key(input, row, ordinal)
            .with_context(describe_row)?
        else {
            return Ok(None);
        };
        match self.encode_fields(&key, row) {
            Ok(fields) => Ok((!fields.is_empty()).then_some(Hash { key, fields })),
            Err(error) => Err(match error.downcast_ref() {
                Some(InvalidElement {
                    index,
                    value,
                    type_name,
                }) if input.get_format() == Some(FileFormat::Matrix) => anyhow!(
                    "{}, column {index} is {value:?}: expected a finite value of {type_name}",
                    describe_row()
                ),
                _ => error.context(describe_row()),
            }),
        }
    }

    pub fn build_key(&self, input: &Input, row: &Row, ordinal: u64) -> Result<Option<Bytes>> {
        let mapping = self.mapping;
        let prefix = mapping.get_prefix(row.key.is_some());
        if let Some(key) = &row.key {
            ensure!(
                mapping.first_id.is_none() && mapping.key_column.is_none(),
                "it has a whole key, so --first-id and --key-column do not apply"
            );
            return Ok(key.starts_with(prefix.as_bytes()).then(|| key.clone()));
        }
        let is_matrix = input.get_format() == Some(FileFormat::Matrix);
        let key = match mapping.first_id.or(is_matrix.then_some(0)) {
            Some(first_id) => {
                let id = first_id.checked_add(ordinal);
                let id = id.with_context(|| format!("--first-id {first_id} is too high"))?;
                format!("{prefix}{id}").into_bytes()
            }
            None => [prefix.as_bytes(), find_id(row, mapping.get_key_column())?].concat(),
        };
        if let Some(index) = self.named_index {
            ensure!(
                index.covers_key(&key),
                "the prefixes {} of the index {} do not cover the key {} of --prefix {prefix:?}",
                format_names(&index.prefixes),
                quote_name(&index.name),
                quote_name(&key)
            );
        }
        Ok(Some(key.into()))
    }

    fn encode_fields<'row>(&'row self, key: &[u8], row: &'row Row) -> Result<Vec<Field<'row>>> {
        let mut fields = Vec::with_capacity(row.values.len());
        for (column, value) in &row.values {
            let Some(name) = self.mapping.get_field_name(column, row.key.is_some()) else {
                continue;
            };
            let bytes = FieldRules::from_definitions(list_definitions(self.indexes, key, name))
                .and_then(|rules| {
                    rules.encode_value(value, self.mapping.is_vector_field(name), row.key.is_some())
                })
                .with_context(|| format!("field {}", quote_name(name)))?;
            fields.extend(bytes.map(|bytes| (name, bytes)));
        }
        fields.sort_by_key(|(name, _)| *name);
        if let Some(pair) = fields.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            bail!("two columns go to the field {}", quote_name(pair[0].0));
        }
        Ok(fields)
    }
}

fn find_id<'row>(row: &'row Row, key_column: &str) -> Result<&'row [u8]> {
    let Some(value) = row.find_value(key_column.as_bytes()) else {
        bail!(
            "there is no column {key_column:?} among {}: name the key with --key-column, or number the rows with --first-id",
            format_names(row.values.iter().map(|(name, _)| name))
        );
    };
    (value.get_scalar().filter(|id| !id.is_empty())).with_context(|| {
        format!("the key column {key_column:?} is null, empty, or neither a string nor a number")
    })
}
