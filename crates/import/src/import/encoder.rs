//! Turns rows into commands that fit the cluster's indexes.

use super::field::{FieldRules, InvalidElement};
use super::options::Mapping;
use crate::row::{Row, Value, format_names, quote_name};
use crate::schema::{FieldType, Index, is_refused_value, list_definitions};
use crate::source::{FileFormat, Input};
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use std::borrow::Cow;
use std::collections::BTreeMap;
use vecgraft_client::resp::{ReplyBuffer, encode_command};
use vecgraft_model::POSITION_FIELD;

/// Like `HSET`, but an index that refuses a value only excludes the hash.
const UNCHECKED_COMMAND: &[u8] = b"_HSETUNCHECKED";

/// A name and a value.
type Field<'row> = (&'row [u8], Cow<'row, [u8]>);

pub struct Hash<'row> {
    pub key: Bytes,
    pub fields: Vec<Field<'row>>,
    /// `None` leaves that of an existing hash.
    pub expiry: Option<Expiry>,
    /// An index refuses a value that an export has set apart. All other values have been checked.
    pub needs_unchecked_write: bool,
}

#[derive(Clone, Copy)]
pub enum Expiry {
    UnixMs(u64),
    Never,
}

/// The commands of one row.
pub struct Write {
    pub row_number: u64,
    pub key: Bytes,
    /// The first sets the fields.
    pub commands: Vec<u8>,
    pub command_count: usize,
    /// Each counts once for each index that has it.
    pub vector_count: usize,
}

impl Write {
    /// Returns the names and values that a node checks against its indexes.
    pub fn decode_checked_fields(&self) -> Result<Vec<(Bytes, Bytes)>> {
        let (mut buffer, mut source) = (ReplyBuffer::default(), &self.commands[..]);
        while !source.is_empty() {
            buffer.fill_from(&mut source)?;
        }
        let command = buffer.pop_reply()?.context("the command is incomplete")?;
        let arguments = command.get_elements()?;
        if arguments[0].get_bytes()? == UNCHECKED_COMMAND {
            return Ok(Vec::new());
        }
        (arguments[2..].as_chunks().0.iter())
            .map(|[name, value]| Ok((name.share_bytes()?, value.share_bytes()?)))
            .collect()
    }
}

pub struct Encoder<'a> {
    pub mapping: &'a Mapping,
    pub indexes: &'a [Index],
    /// That of `--index`, which must cover each key that the import builds.
    pub named_index: Option<&'a Index>,
    /// Whether the first rows have shown the lists of numbers of an unindexed field to be vectors.
    pub is_vector_by_field: &'a BTreeMap<Vec<u8>, bool>,
}

impl Encoder<'_> {
    /// `first_ordinal` counts the rows of all inputs before `rows`.
    pub fn encode_rows(
        &self,
        input: &Input,
        rows: &[Row],
        first_ordinal: u64,
    ) -> Result<Vec<Write>> {
        let mut writes = Vec::with_capacity(rows.len());
        for (row, ordinal) in rows.iter().zip(first_ordinal..) {
            let Some(hash) = self.build_hash(input, row, ordinal)? else {
                continue;
            };
            let name = match hash.needs_unchecked_write {
                true => UNCHECKED_COMMAND,
                false => b"HSET",
            };
            let mut arguments = vec![name, &hash.key];
            arguments.extend(hash.fields.iter().flat_map(|(name, bytes)| [*name, bytes]));
            let byte_count: usize = arguments.iter().map(|own| own.len() + 16).sum();
            let mut commands = Vec::with_capacity(byte_count + hash.key.len() + 64);
            encode_command(&mut commands, &arguments);
            match hash.expiry {
                None => {}
                Some(Expiry::Never) => encode_command(&mut commands, &[b"PERSIST", &hash.key]),
                Some(Expiry::UnixMs(unix_ms)) => encode_command(
                    &mut commands,
                    &[b"PEXPIREAT", &hash.key, unix_ms.to_string().as_bytes()],
                ),
            }
            let definitions = (hash.fields.iter())
                .flat_map(|(name, _)| list_definitions(self.indexes, &hash.key, name));
            let vectors = definitions.filter(|(_, own)| matches!(own, FieldType::Vector { .. }));
            writes.push(Write {
                vector_count: vectors.count(),
                row_number: row.number,
                key: hash.key.clone(),
                commands,
                command_count: 1 + usize::from(hash.expiry.is_some()),
            });
        }
        Ok(writes)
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
        // A row with a whole key is a copy of a hash, also of its lack of an expiry time.
        let expiry =
            (row.expiry_unix_ms.map(Expiry::UnixMs)).or(row.key.is_some().then_some(Expiry::Never));
        match self.encode_fields(&key, row) {
            Ok((fields, needs_unchecked_write)) => Ok((!fields.is_empty()).then_some(Hash {
                key,
                fields,
                expiry,
                needs_unchecked_write,
            })),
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

    /// Fails like `build_hash`, and also if a node would refuse one of the values.
    pub fn check_row(&self, input: &Input, row: &Row, ordinal: u64) -> Result<()> {
        let hash = self.build_hash(input, row, ordinal)?;
        let Some(Hash { key, fields, .. }) = hash.filter(|hash| !hash.needs_unchecked_write) else {
            return Ok(());
        };
        (fields.iter())
            .try_for_each(|(name, bytes)| check_field(self.indexes, &key, name, bytes))
            .with_context(|| input.describe_row(row.number, row.key.as_deref()))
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

    /// Also returns `Hash::needs_unchecked_write`.
    fn encode_fields<'row>(
        &'row self,
        key: &[u8],
        row: &'row Row,
    ) -> Result<(Vec<Field<'row>>, bool)> {
        let (mut fields, mut refused_fields) = (Vec::with_capacity(row.values.len()), Vec::new());
        for (index, (column, value)) in row.values.iter().enumerate() {
            let Some(name) = self.mapping.get_field_name(column, row.key.is_some()) else {
                continue;
            };
            // A null stores nothing, even if the indexes disagree about its field.
            if *value == Value::Missing {
                continue;
            }
            if row.other_field_range.contains(&index)
                && let Some(bytes) = value.get_scalar()
                && is_refused_value(self.indexes, key, name, bytes)
            {
                refused_fields.push((name, bytes.into()));
                continue;
            }
            let bytes = FieldRules::from_definitions(list_definitions(self.indexes, key, name))
                .and_then(|mut rules| {
                    rules.is_named_as_vector = self.mapping.is_vector_field(name);
                    rules.has_vector_lists = self.is_vector_by_field.get(name).copied();
                    rules.encode_value(value, row.key.is_some())
                })
                .with_context(|| format!("field {}", quote_name(name)))?;
            fields.extend(bytes.map(|bytes| (name, bytes)));
        }
        let needs_unchecked_write = !refused_fields.is_empty();
        if needs_unchecked_write {
            (fields.iter())
                .try_for_each(|(name, bytes)| check_field(self.indexes, key, name, bytes))?;
            fields.append(&mut refused_fields);
        }
        fields.sort_by_key(|(name, _)| *name);
        if let Some(pair) = fields.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            bail!("two columns go to the field {}", quote_name(pair[0].0));
        }
        Ok((fields, needs_unchecked_write))
    }
}

/// Fails if a node with `indexes` refuses to set this field.
pub fn check_field(indexes: &[Index], key: &[u8], name: &[u8], value: &[u8]) -> Result<()> {
    ensure!(
        name != POSITION_FIELD,
        "the field name {} is reserved",
        quote_name(name)
    );
    for (index, field_type) in list_definitions(indexes, key, name) {
        field_type.check_value(value).map_err(|reason| {
            let (name, index_name) = (quote_name(name), quote_name(&index.name));
            anyhow!("field {name} of the index {index_name} {reason}")
        })?;
    }
    Ok(())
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
