//! Checks the flags and the indexes against the first rows, before anything is written.

use super::encoder::Encoder;
use super::field::{MIN_EVIDENT_DIMENSION, parse_vector};
use super::options::{ImportOptions, Mapping};
use crate::row::{Row, Value, format_names, is_within, quote_name};
use crate::schema::{FieldType, Index};
use crate::session::Session;
use crate::source::{FileFormat, Input};
use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};
use vecgraft_client::Connection;
use vecgraft_model::{ElementType, VectorFormat};

/// The first rows of an import.
pub struct Sample<'a> {
    /// That of the first row.
    pub input: &'a Input,
    pub rows: Vec<(&'a Input, Row)>,
}

pub struct Schema {
    pub indexes: Vec<Index>,
    /// The name of the index of `--index`, which may be an alias.
    named_index: Option<bytes::Bytes>,
    /// The cluster does not have that index yet.
    is_named_index_new: bool,
    /// See `Sample::classify_lists`.
    is_vector_by_field: BTreeMap<Vec<u8>, bool>,
}

impl Schema {
    /// Returns the indexes that the cluster has after `create_named_index`.
    pub fn plan(
        session: &mut Session,
        options: &ImportOptions,
        sample: Option<&Sample>,
    ) -> Result<Self> {
        let indexes = session.run_exchange(|connection, _| Index::fetch_all(connection))?;
        let mut schema = Self {
            indexes,
            named_index: None,
            is_named_index_new: false,
            is_vector_by_field: BTreeMap::new(),
        };
        let Some(sample) = sample else {
            return Ok(schema);
        };
        let mapping = &options.mapping;
        schema.check_keys(mapping, sample)?;
        check_column_names(mapping, sample).with_context(|| describe_input(sample.input))?;
        if let Some(name) = &options.index {
            match session
                .run_exchange(|connection, _| Index::fetch_one(connection, name.as_bytes()))?
            {
                Some(index) => {
                    schema.named_index = Some(index.name.clone());
                    (schema
                        .check_keys(mapping, sample)
                        .and_then(|()| check_index(&index, options, sample)))
                    .with_context(|| {
                        format!("the existing index {name:?} does not fit the import")
                    })?;
                }
                None => {
                    let index = plan_index(name, options, sample)
                        .with_context(|| format!("cannot create the index {name:?}"))?;
                    (schema.named_index, schema.is_named_index_new) =
                        (Some(index.name.clone()), true);
                    schema.indexes.push(index);
                    schema.indexes.sort_by_key(|index| index.name.clone());
                }
            }
        }
        schema.is_vector_by_field = sample.classify_lists(mapping, &schema.indexes);
        // The named index comes first, so that the message is about it.
        let named_index = schema.find_named_index().map(std::slice::from_ref);
        for indexes in named_index.into_iter().chain([&schema.indexes[..]]) {
            let encoder = Encoder {
                indexes,
                ..schema.create_encoder(mapping)
            };
            for ((input, row), ordinal) in sample.rows.iter().zip(0..) {
                (encoder.check_row(input, row, ordinal)).with_context(|| describe_input(input))?;
            }
        }
        Ok(schema)
    }

    pub fn create_encoder<'a>(&'a self, mapping: &'a Mapping) -> Encoder<'a> {
        Encoder {
            mapping,
            indexes: &self.indexes,
            named_index: self.find_named_index(),
            is_vector_by_field: &self.is_vector_by_field,
        }
    }

    pub fn create_named_index(&self, session: &mut Session) -> Result<()> {
        let Some(index) = self.find_named_index().filter(|_| self.is_named_index_new) else {
            return Ok(());
        };
        let result = session.run_exchange(|connection, _| {
            create_index(connection, index).or_else(|error| {
                // Another import has created it, or an attempt whose reply was lost.
                match Index::fetch_one(connection, &index.name) {
                    Ok(Some(_)) => Ok(()),
                    _ => Err(error),
                }
            })
        });
        result.with_context(|| format!("cannot create the index {}", quote_name(&index.name)))
    }

    fn find_named_index(&self) -> Option<&Index> {
        (self.indexes.iter()).find(|index| self.named_index.as_ref() == Some(&index.name))
    }

    fn check_keys(&self, mapping: &Mapping, sample: &Sample) -> Result<()> {
        for ((input, row), ordinal) in sample.rows.iter().zip(0..) {
            (self.create_encoder(mapping).build_key(input, row, ordinal))
                .with_context(|| input.describe_row(row.number, None))
                .with_context(|| describe_input(input))?;
        }
        Ok(())
    }
}

fn describe_input(input: &Input) -> String {
    format!("cannot import {input}")
}

impl Sample<'_> {
    fn has_whole_keys(&self) -> bool {
        self.rows.iter().any(|(_, row)| row.key.is_some())
    }

    /// Returns the stored values, by the name of their hash field.
    fn list_values<'a>(
        &'a self,
        mapping: &'a Mapping,
    ) -> impl Iterator<Item = (&'a [u8], &'a Value)> {
        self.rows.iter().flat_map(|(_, row)| {
            let values = row.values.iter();
            values.filter_map(|(column, value)| {
                Some((mapping.get_field_name(column, row.key.is_some())?, value))
            })
        })
    }

    /// Tells for each field with a list of floats whether it is a vector even without an index.
    ///
    /// Coordinates, sizes and prices are lists of floats too. So most lists of a vector have one length.
    /// If that is short, all have it, and no flag, column or index has a longer vector.
    fn classify_lists(&self, mapping: &Mapping, indexes: &[Index]) -> BTreeMap<Vec<u8>, bool> {
        let mut lengths = BTreeMap::<&[u8], Vec<usize>>::new();
        for (field, value) in self.list_values(mapping) {
            if let Value::Floats(floats, _) = value {
                lengths.entry(field).or_default().push(floats.len());
            }
        }
        for (field, value) in self.list_values(mapping) {
            if let (Value::List(elements), Some(lengths)) = (value, lengths.get_mut(field)) {
                lengths.extend((!elements.is_empty()).then_some(elements.len()));
            }
        }
        lengths.values_mut().for_each(|own| own.sort_unstable());
        let prefix = mapping.get_prefix(self.has_whole_keys()).as_bytes();
        let dimensions = (indexes.iter().filter(|index| index.covers_key(prefix)))
            .flat_map(Index::list_vector_fields)
            .map(|(_, format, _)| format.dimension as usize);
        let is_regular = |own: &[usize]| own.first() == own.last();
        let regular_lengths = lengths.values().filter(|own| is_regular(own));
        let max_length = regular_lengths.map(|own| own[0]).chain(dimensions).max();
        let has_only_vectors =
            self.has_whole_keys() || self.input.get_format() == Some(FileFormat::Matrix);
        let is_vector = |own: &[usize]| {
            let median = own[own.len() / 2];
            let median_count = own.iter().filter(|&&length| length == median).count();
            has_only_vectors
                || median >= MIN_EVIDENT_DIMENSION && 2 * median_count > own.len()
                || mapping.field.is_none() && is_regular(own) && Some(median) == max_length
        };
        (lengths
            .iter()
            .map(|(field, own)| (field.to_vec(), is_vector(own))))
        .collect()
    }

    fn list_fields<'a>(&'a self, mapping: &'a Mapping) -> BTreeSet<&'a [u8]> {
        self.list_values(mapping).map(|(name, _)| name).collect()
    }
}

fn check_column_names(mapping: &Mapping, sample: &Sample) -> Result<()> {
    let values = sample.rows.iter().flat_map(|(_, row)| &row.values);
    let columns = BTreeSet::from_iter(values.clone().map(|(name, _)| &name[..]));
    let mut names = (mapping.columns.iter()).chain(mapping.renamings.iter().map(|(name, _)| name));
    let fields = sample.list_fields(mapping);
    let list_members = |name: &str| {
        let name = name.as_bytes();
        Vec::from_iter((columns.iter()).filter(|own| **own != name && is_within(own, name)))
    };
    // A null object has a column of its own, and a plain column can have the prefix of another.
    let is_object = |name: &str| {
        !list_members(name).is_empty()
            && (values.clone()).all(|(own, value)| own != name || *value == Value::Missing)
    };
    let message = if let Some(name) = names.find(|name| {
        !columns
            .iter()
            .any(|column| is_within(column, name.as_bytes()))
    }) {
        format!(
            "--columns or --rename names {name:?}, which is not among the imported columns {}",
            format_names(columns)
        )
    } else if let Some((name, field)) = (mapping.renamings.iter()).find(|(name, _)| is_object(name))
    {
        format!(
            "--rename names the object {name:?}: rename each of its members {}, as in {name}.MEMBER={field}.MEMBER",
            format_names(list_members(name))
        )
    } else if let Some(name) = mapping
        .field
        .as_ref()
        .filter(|name| !fields.contains(name.as_bytes()))
    {
        format!(
            "--field {name:?} is not among the imported columns {}: use --rename COLUMN={name}",
            format_names(fields)
        )
    } else {
        return Ok(());
    };
    // In the other formats, a column can begin in a later row.
    let has_all_columns = matches!(
        sample.input.get_format(),
        Some(FileFormat::Parquet | FileFormat::Matrix)
    );
    ensure!(!has_all_columns || sample.has_whole_keys(), message);
    eprintln!("warning: in the first rows, {message}");
    Ok(())
}

fn check_index(index: &Index, options: &ImportOptions, sample: &Sample) -> Result<()> {
    let mapping = &options.mapping;
    let fields = sample.list_fields(mapping);
    let is_imported = |name: &[u8]| match mapping.field {
        Some(_) => mapping.is_vector_field(name),
        // The first keys of an export or a Redis may belong to other indexes.
        None => fields.contains(name) || sample.has_whole_keys(),
    };
    let vector_fields = index.list_vector_fields();
    let metrics = Vec::from_iter(
        vector_fields
            .filter(|(name, ..)| is_imported(name))
            .map(|(.., metric)| metric),
    );
    let has_vectors =
        mapping.field.is_some() || sample.input.get_format() == Some(FileFormat::Matrix);
    if metrics.is_empty() && (has_vectors || index.list_vector_fields().next().is_some()) {
        bail!(
            "it has the VECTOR fields {}, but the import has the fields {}: use --rename COLUMN=FIELD, or --field for a matrix",
            format_names(index.list_vector_fields().map(|(name, ..)| name)),
            format_names(fields)
        );
    }
    if let Some(metric) = options.metric.map(|metric| metric.get_name()) {
        ensure!(
            metrics.contains(&metric),
            "its DISTANCE_METRIC is {}, but --metric is {metric}",
            metrics.first().unwrap_or(&"absent")
        );
    }
    Ok(())
}

/// The vectors are those of `--field`, or else the lists of floats that have one length.
fn plan_index(name: &str, options: &ImportOptions, sample: &Sample) -> Result<Index> {
    let mapping = &options.mapping;
    let mut lengths: BTreeMap<&[u8], Vec<usize>> = BTreeMap::new();
    for (field, value) in sample.list_values(mapping) {
        let is_vector = match mapping.field {
            Some(_) => mapping.is_vector_field(field) && *value != Value::Missing,
            None => matches!(value, Value::Floats(..)),
        };
        if is_vector {
            let vector =
                parse_vector(value).with_context(|| format!("field {}", quote_name(field)))?;
            if !vector.is_empty() {
                lengths.entry(field).or_default().push(vector.len());
            }
        }
    }
    // A single candidate stays, so that the error names its row with another length.
    if lengths.len() > 1 {
        let is_vector_by_field = sample.classify_lists(mapping, &[]);
        lengths.retain(|field, lengths| {
            is_vector_by_field.get(*field) == Some(&true)
                && lengths.iter().all(|length| *length == lengths[0])
        });
    }
    ensure!(
        !lengths.is_empty(),
        "in the first rows, no column among {} holds lists of floats of one length: name the vector with --field, or create the index first",
        format_names(sample.list_fields(mapping))
    );
    let define_field = |(field, lengths): (&[u8], Vec<usize>)| {
        let format = VectorFormat {
            element_type: ElementType::Float32,
            dimension: lengths[0] as u32,
        };
        let metric = options.metric.unwrap_or_default().get_name().to_owned();
        (field.to_vec().into(), FieldType::Vector { format, metric })
    };
    Ok(Index {
        name: name.to_owned().into(),
        prefixes: vec![
            mapping
                .get_prefix(sample.has_whole_keys())
                .to_owned()
                .into(),
        ],
        fields: lengths.into_iter().map(define_field).collect(),
    })
}

fn create_index(connection: &mut Connection, index: &Index) -> Result<()> {
    let attributes = Vec::from_iter(index.list_vector_fields().map(|(field, format, metric)| {
        let (type_name, dimension) = (format.element_type.get_name(), format.dimension);
        (
            field,
            format!("VECTOR HNSW 6 TYPE {type_name} DIM {dimension} DISTANCE_METRIC {metric}"),
        )
    }));
    let mut command = vec![
        &b"FT.CREATE"[..],
        &index.name,
        b"PREFIX",
        b"1",
        &index.prefixes[0],
        b"SCHEMA",
    ];
    for (field, text) in &attributes {
        command.push(field);
        command.extend(text.split(' ').map(str::as_bytes));
    }
    connection.call_binary_command(&command).map(drop)
}
