//! Turns rows into `HSET` commands that fit the cluster's indexes.
//!
//! Invariant: the flags and `--index` are checked against the first batch before anything is written.

use crate::ImportOptions;
use crate::field::{encode_field, parse_vector};
use crate::row::{Row, Value, is_within};
use crate::schema::Index;
use crate::source::Input;
use crate::target::{Target, Write};
use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use redis::{Connection, cmd, pipe};
use std::collections::BTreeMap;

pub(crate) struct Encoder<'a> {
    options: &'a ImportOptions,
    /// Fetched with the first row. The index of `--index` comes first.
    indexes: Option<Vec<Index>>,
}

impl<'a> Encoder<'a> {
    pub fn new(options: &'a ImportOptions) -> Self {
        Self {
            options,
            indexes: None,
        }
    }

    /// `first_number` counts the rows of all inputs before `rows`.
    pub fn encode_rows(
        &mut self,
        input: &Input,
        rows: &[Row],
        first_number: u64,
        target: &mut Target,
    ) -> Result<Vec<Write>> {
        if self.indexes.is_none() && !rows.is_empty() {
            self.build_key(input, &rows[0], first_number)
                .with_context(|| input.describe_row(&rows[0]))?;
            self.indexes =
                Some(self.prepare_indexes(input, rows, target.get_idle_connection()?)?);
        }
        let encode_row = |(index, row): (usize, &Row)| {
            let result = self.encode_row(input, row, first_number + index as u64);
            result.with_context(|| input.describe_row(row))
        };
        let writes: Vec<_> = rows.par_iter().enumerate().map(encode_row).collect();
        writes.into_iter().collect()
    }

    /// Returns the values to store, by the name of their hash field.
    fn list_fields<'row>(
        &'row self,
        row: &'row Row,
    ) -> impl Iterator<Item = (&'row [u8], &'row Value)> {
        let values = row
            .values
            .iter()
            .filter(|(column, _)| self.options.is_column_selected(column));
        values.map(|(column, value)| (self.options.get_field_name(column), value))
    }

    fn is_named_as_vector(&self, field: &[u8]) -> bool {
        (self.options.field.as_ref()).is_some_and(|name| name.as_bytes() == field)
    }

    fn build_key(&self, input: &Input, row: &Row, number: u64) -> Result<Vec<u8>> {
        if let Some(key) = &row.key {
            return Ok(key.clone());
        }
        let (prefix, key_column) = (self.options.get_prefix(), self.options.get_key_column());
        let first_id = self
            .options
            .first_id
            .or(matches!(input, Input::Matrix(_)).then_some(0));
        if let Some(first_id) = first_id {
            let id = first_id
                .checked_add(number)
                .context("--first-id is too high")?;
            return Ok(format!("{prefix}{id}").into());
        }
        let id = match row
            .values
            .iter()
            .find(|(column, _)| **column == *key_column.as_bytes())
        {
            Some((_, Value::Text(text))) if !text.is_empty() => text.as_bytes(),
            Some((_, Value::Bytes(bytes))) if !bytes.is_empty() => bytes,
            Some(_) => {
                bail!("the key column {key_column:?} is empty, or neither a string nor a number")
            }
            None => bail!(
                "there is no column {key_column:?} among {}: name the key with --key-column, or number the rows with --first-id",
                row.format_columns()
            ),
        };
        Ok([prefix.as_bytes(), id].concat())
    }

    fn encode_row(&self, input: &Input, row: &Row, number: u64) -> Result<Write> {
        let key = self.build_key(input, row, number)?;
        let indexes = self.indexes.as_deref().unwrap_or_default();
        // Redis may also hold the hashes of other indexes.
        if self.options.index.is_some() && row.key.is_none() && !indexes[0].covers_key(&key) {
            let prefixes = Vec::from_iter(
                indexes[0]
                    .prefixes
                    .iter()
                    .map(|prefix| String::from_utf8_lossy(prefix)),
            );
            let (key, prefix) = (String::from_utf8_lossy(&key), self.options.get_prefix());
            bail!(
                "the index's prefixes {prefixes:?} do not cover the key {key:?} of --prefix {prefix:?}"
            );
        }
        let covering_indexes = indexes.iter().filter(|index| index.covers_key(&key));
        let indexed_fields = Vec::from_iter(covering_indexes.flat_map(|index| &index.fields));
        let mut fields = BTreeMap::new();
        for (name, value) in self.list_fields(row) {
            let field_type = indexed_fields
                .iter()
                .find(|field| field.0 == name)
                .map(|field| &field.1);
            let describe_field = || format!("field {:?}", String::from_utf8_lossy(name));
            let bytes = encode_field(value, field_type, self.is_named_as_vector(name));
            if let Some(bytes) = bytes.with_context(describe_field)? {
                ensure!(
                    fields.insert(name, bytes).is_none(),
                    "two columns go to the {}",
                    describe_field()
                );
            }
        }
        ensure!(!fields.is_empty(), "it has no value to store");
        let mut commands = pipe();
        commands.cmd("HSET").arg(&key);
        fields
            .iter()
            .for_each(|(name, bytes)| _ = commands.arg(name).arg(&**bytes));
        if let Some(unix_ms) = row.expiry_unix_ms {
            commands.atomic().cmd("PEXPIREAT").arg(&key).arg(unix_ms);
        }
        Ok(Write {
            bytes: commands.get_packed_pipeline(),
            has_expiry: row.expiry_unix_ms.is_some(),
            key,
        })
    }

    /// Creates or checks the index of `--index`, and returns it followed by all indexes.
    fn prepare_indexes(
        &self,
        input: &Input,
        rows: &[Row],
        connection: &mut Connection,
    ) -> Result<Vec<Index>> {
        // Only these formats have every column in every row.
        if matches!(input, Input::Parquet(_) | Input::Matrix(_)) {
            self.check_column_names(&rows[0])?;
        }
        let mut indexes = Index::fetch_all(connection)?;
        if let Some(name) = &self.options.index {
            if Index::fetch_one(connection, name.as_bytes())?.is_none() {
                self.create_index(name, rows, connection)
                    .with_context(|| format!("cannot create the index {name:?}"))?;
            }
            let index =
                Index::fetch_one(connection, name.as_bytes())?.context("the index was dropped")?;
            self.check_index(&index, rows)
                .with_context(|| format!("the existing index {name:?} does not fit the import"))?;
            indexes.insert(0, index);
        }
        Ok(indexes)
    }

    fn check_column_names(&self, row: &Row) -> Result<()> {
        let old_names = self.options.renamings.iter().map(|(name, _)| name);
        for name in self.options.columns.iter().chain(old_names) {
            ensure!(
                (row.values.iter()).any(|(column, _)| is_within(column, name.as_bytes())),
                "--columns or --rename names {name:?}, which is not among the imported columns {}",
                row.format_columns()
            );
        }
        Ok(())
    }

    fn check_index(&self, index: &Index, rows: &[Row]) -> Result<()> {
        let is_imported = |name| {
            rows.iter()
                .any(|row| self.list_fields(row).any(|field| field.0 == name))
        };
        let vector_fields = Vec::from_iter(index.list_vector_fields());
        let imported_fields =
            Vec::from_iter(vector_fields.iter().filter(|(name, _)| is_imported(*name)));
        let Some((_, first_metric)) = imported_fields.first() else {
            let names = Vec::from_iter(
                vector_fields
                    .iter()
                    .map(|(name, _)| String::from_utf8_lossy(name)),
            );
            // The first keys of a Redis may belong to other indexes.
            ensure!(
                names.is_empty() || rows[0].key.is_some(),
                "its VECTOR fields {names:?} are not among the columns {}: use --rename COLUMN=FIELD, or --field for a matrix",
                rows[0].format_columns()
            );
            return Ok(());
        };
        if let Some(metric) = self.options.metric.map(|metric| metric.get_name()) {
            ensure!(
                imported_fields.iter().any(|field| field.1 == metric),
                "its DISTANCE_METRIC is {first_metric}, but --metric is {metric}"
            );
        }
        Ok(())
    }

    fn create_index(&self, name: &str, rows: &[Row], connection: &mut Connection) -> Result<()> {
        let mut dimensions = BTreeMap::new();
        for (field, value) in rows.iter().flat_map(|row| self.list_fields(row)) {
            let is_vector = match self.options.field {
                Some(_) => self.is_named_as_vector(field) && !matches!(value, Value::Missing),
                None => matches!(value, Value::Floats(floats) if !floats.is_empty()),
            };
            if is_vector && !dimensions.contains_key(field) {
                dimensions.insert(field, parse_vector(value, None)?.len());
            }
        }
        ensure!(
            !dimensions.is_empty(),
            "no column among {} is a list of floats: name the vector with --field, or create the index first",
            rows[0].format_columns()
        );
        let mut command = cmd("FT.CREATE");
        command.arg(&[
            name,
            "ON",
            "HASH",
            "PREFIX",
            "1",
            self.options.get_prefix(),
            "SCHEMA",
        ]);
        for (field, dimension) in dimensions {
            command
                .arg(field)
                .arg(&["VECTOR", "HNSW", "6", "TYPE", "FLOAT32", "DIM"])
                .arg(dimension);
            command
                .arg("DISTANCE_METRIC")
                .arg(self.options.metric.unwrap_or_default().get_name());
        }
        Ok(command.exec(connection)?)
    }
}
