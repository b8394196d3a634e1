//! Parquet files with one column for each common field, and a map for all other fields.

use crate::manifest::{Column, ColumnKind};
use crate::row::{
    BINARY_KEY_COLUMN, EXPIRY_COLUMN, KEY_COLUMN, OTHER_FIELDS_COLUMN, get_column_name,
};
use crate::scan::Document;
use crate::schema::{FieldType, Index, decode_vector, is_refused_value};
use anyhow::{Context, Result};
use bytes::Bytes;
use fs_err::File;
use parquet::basic::{Compression, LogicalType, Repetition, Type as PhysicalType};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter};
use parquet::data_type::ByteArray;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnPath, Type, TypePtr};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;
use vecgraft_model::ElementType;

const MAX_FIELD_COLUMN_COUNT: usize = 256;
const ROW_GROUP_BYTES: usize = 64 << 20;

/// Selects the indexed fields and the most frequent fields of `sample`, in the order of their names.
pub fn select_columns(sample: &[Document], indexes: &[Index], key_prefix: &str) -> Vec<Column> {
    let mut candidates: BTreeMap<&[u8], (usize, ColumnKind)> = BTreeMap::new();
    for (name, value) in sample.iter().flat_map(|document| &document.fields) {
        let (count, kind) = candidates.entry(name).or_insert((0, ColumnKind::Text));
        *count += 1;
        if str::from_utf8(value).is_err() {
            *kind = ColumnKind::Binary;
        }
    }
    let key_prefix = key_prefix.as_bytes();
    let is_overlapping =
        |prefix: &Bytes| prefix.starts_with(key_prefix) || key_prefix.starts_with(prefix);
    let exported_indexes = indexes
        .iter()
        .filter(|index| index.prefixes.iter().any(is_overlapping));
    for (name, field_type) in exported_indexes.flat_map(|index| &index.fields) {
        let (count, kind) = candidates.entry(name).or_insert((0, ColumnKind::Text));
        *count = usize::MAX;
        if let FieldType::Vector { format, .. } = field_type {
            *kind = if format.element_type == ElementType::Float32 {
                ColumnKind::Vector
            } else {
                ColumnKind::Binary
            };
        }
    }
    let mut candidates = Vec::from_iter(candidates);
    candidates.sort_by_key(|(_, (count, _))| Reverse(*count));
    let columns = (candidates.into_iter()).filter_map(|(name, (_, kind))| {
        Some(Column {
            name: get_column_name(name)?.to_owned(),
            kind,
        })
    });
    let mut columns = Vec::from_iter(columns.take(MAX_FIELD_COLUMN_COUNT));
    columns.sort_by(|left, right| left.name.cmp(&right.name));
    columns
}

/// The levels and values of one leaf. It uses the one list of values that has its physical type.
#[derive(Clone, Default)]
struct LeafBuffer {
    definition_levels: Vec<i16>,
    repetition_levels: Vec<i16>,
    byte_arrays: Vec<ByteArray>,
    floats: Vec<f32>,
    integers: Vec<i64>,
}

impl LeafBuffer {
    fn push_bytes(&mut self, bytes: Option<&Bytes>) {
        self.definition_levels.push(bytes.is_some().into());
        self.byte_arrays.extend(bytes.cloned().map(ByteArray::from));
    }

    /// Adds the levels of an optional list of required elements, which is null if `length` is 0.
    fn push_list_levels(&mut self, length: usize) {
        let level_count = length.max(1);
        self.repetition_levels.push(0);
        self.repetition_levels
            .extend(std::iter::repeat_n(1, level_count - 1));
        let definition_level = if length == 0 { 0 } else { 2 };
        self.definition_levels
            .extend(std::iter::repeat_n(definition_level, level_count));
    }
}

/// Some rows, with their leaves in the order of `build_schema`.
pub struct ColumnBuffers {
    leaves: Vec<LeafBuffer>,
    byte_count: usize,
}

impl ColumnBuffers {
    pub fn from_documents(documents: &[Document], indexes: &[Index], columns: &[Column]) -> Self {
        let mut field_leaves = vec![LeafBuffer::default(); columns.len()];
        let [
            mut keys,
            mut expiry_times,
            mut binary_keys,
            mut other_names,
            mut other_values,
        ] = <[LeafBuffer; 5]>::default();
        for document in documents {
            let is_text_key = str::from_utf8(&document.key).is_ok();
            keys.push_bytes(is_text_key.then_some(&document.key));
            binary_keys.push_bytes((!is_text_key).then_some(&document.key));
            expiry_times
                .definition_levels
                .push(document.expiry_unix_ms.is_some().into());
            expiry_times
                .integers
                .extend(document.expiry_unix_ms.map(|unix_ms| unix_ms as i64));
            let mut other_fields =
                BTreeMap::from_iter(document.fields.iter().map(|field| (&field.0[..], field)));
            for (column, leaf) in columns.iter().zip(&mut field_leaves) {
                let name = column.name.as_bytes();
                let value = other_fields.get(name).map(|(_, value)| value);
                let is_stored = if column.kind == ColumnKind::Vector {
                    let floats = value
                        .and_then(|value| decode_vector(indexes, &document.key, name, value))
                        .unwrap_or_default();
                    leaf.push_list_levels(floats.len());
                    leaf.floats.extend_from_slice(&floats);
                    !floats.is_empty()
                } else {
                    let value = value.filter(|value| {
                        (column.kind == ColumnKind::Binary || str::from_utf8(value).is_ok())
                            && !is_refused_value(indexes, &document.key, name, value)
                    });
                    leaf.push_bytes(value);
                    value.is_some()
                };
                if is_stored {
                    other_fields.remove(name);
                }
            }
            other_names.push_list_levels(other_fields.len());
            other_values.push_list_levels(other_fields.len());
            for (name, value) in other_fields.into_values().cloned() {
                other_names.byte_arrays.push(name.into());
                other_values.byte_arrays.push(value.into());
            }
        }
        let level_bytes = size_of::<i16>() * (1 + columns.len());
        let leaves = [keys].into_iter().chain(field_leaves);
        Self {
            leaves: leaves
                .chain([expiry_times, binary_keys, other_names, other_values])
                .collect(),
            byte_count: documents
                .iter()
                .map(|document| document.count_bytes() + level_bytes)
                .sum(),
        }
    }
}

fn build_schema(columns: &[Column]) -> Result<TypePtr> {
    use PhysicalType::{BYTE_ARRAY, FLOAT, INT64};
    let build_leaf = |name: &str, physical_type, repetition, logical_type| -> Result<TypePtr> {
        let builder = Type::primitive_type_builder(name, physical_type).with_repetition(repetition);
        Ok(builder.with_logical_type(logical_type).build()?.into())
    };
    let build_collection = |name: &str, logical_type, entry_name, leaves| -> Result<TypePtr> {
        let entry = Type::group_type_builder(entry_name)
            .with_repetition(Repetition::REPEATED)
            .with_fields(leaves)
            .build()?;
        let builder = Type::group_type_builder(name).with_repetition(Repetition::OPTIONAL);
        Ok(builder
            .with_logical_type(Some(logical_type))
            .with_fields(vec![entry.into()])
            .build()?
            .into())
    };
    let mut fields = vec![build_leaf(
        KEY_COLUMN,
        BYTE_ARRAY,
        Repetition::OPTIONAL,
        Some(LogicalType::String),
    )?];
    for Column { name, kind } in columns {
        fields.push(match kind {
            ColumnKind::Text => build_leaf(
                name,
                BYTE_ARRAY,
                Repetition::OPTIONAL,
                Some(LogicalType::String),
            )?,
            ColumnKind::Binary => build_leaf(name, BYTE_ARRAY, Repetition::OPTIONAL, None)?,
            ColumnKind::Vector => build_collection(
                name,
                LogicalType::List,
                "list",
                vec![build_leaf("element", FLOAT, Repetition::REQUIRED, None)?],
            )?,
        });
    }
    let entry_leaves = vec![
        build_leaf("key", BYTE_ARRAY, Repetition::REQUIRED, None)?,
        build_leaf("value", BYTE_ARRAY, Repetition::REQUIRED, None)?,
    ];
    fields.extend([
        build_leaf(EXPIRY_COLUMN, INT64, Repetition::OPTIONAL, None)?,
        build_leaf(BINARY_KEY_COLUMN, BYTE_ARRAY, Repetition::OPTIONAL, None)?,
        build_collection(
            OTHER_FIELDS_COLUMN,
            LogicalType::Map,
            "key_value",
            entry_leaves,
        )?,
    ]);
    Ok(Type::group_type_builder("schema")
        .with_fields(fields)
        .build()?
        .into())
}

fn create_file_writer(file: File, columns: &[Column]) -> Result<SerializedFileWriter<File>> {
    // `concatenate_files` does not copy page indexes.
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    for column in columns
        .iter()
        .filter(|column| column.kind == ColumnKind::Vector)
    {
        let path = ColumnPath::new([&column.name, "list", "element"].map(String::from).into());
        properties = properties
            .set_column_compression(path.clone(), Compression::UNCOMPRESSED)
            .set_column_statistics_enabled(path.clone(), EnabledStatistics::None)
            .set_column_dictionary_enabled(path, false);
    }
    Ok(SerializedFileWriter::new(
        file,
        build_schema(columns)?,
        properties.build().into(),
    )?)
}

pub struct ParquetWriter {
    writer: SerializedFileWriter<File>,
    /// The rows of the next row group.
    pending_buffers: Vec<ColumnBuffers>,
    pending_bytes: usize,
}

impl ParquetWriter {
    pub fn new(file: File, columns: &[Column]) -> Result<Self> {
        Ok(Self {
            writer: create_file_writer(file, columns)?,
            pending_buffers: Vec::new(),
            pending_bytes: 0,
        })
    }

    pub fn write_buffers(&mut self, buffers: ColumnBuffers) -> Result<()> {
        if buffers.byte_count > 0 {
            self.pending_bytes += buffers.byte_count;
            self.pending_buffers.push(buffers);
        }
        if self.pending_bytes >= ROW_GROUP_BYTES {
            self.write_row_group()?;
        }
        Ok(())
    }

    pub fn finish_file(mut self) -> Result<File> {
        if self.pending_bytes > 0 {
            self.write_row_group()?;
        }
        Ok(self.writer.into_inner()?)
    }

    fn write_row_group(&mut self) -> Result<()> {
        let mut group = self.writer.next_row_group()?;
        for leaf_index in 0..self.pending_buffers[0].leaves.len() {
            let mut column = group.next_column()?.context("the schema lacks a leaf")?;
            for leaf in self
                .pending_buffers
                .iter()
                .map(|buffers| &buffers.leaves[leaf_index])
            {
                let definitions = Some(&leaf.definition_levels[..]);
                let repetitions =
                    Some(&leaf.repetition_levels[..]).filter(|levels| !levels.is_empty());
                match column.untyped() {
                    ColumnWriter::FloatColumnWriter(writer) => {
                        writer.write_batch(&leaf.floats, definitions, repetitions)
                    }
                    ColumnWriter::Int64ColumnWriter(writer) => {
                        writer.write_batch(&leaf.integers, definitions, repetitions)
                    }
                    ColumnWriter::ByteArrayColumnWriter(writer) => {
                        writer.write_batch(&leaf.byte_arrays, definitions, repetitions)
                    }
                    _ => unreachable!("`build_schema` uses no other physical type"),
                }?;
            }
            column.close()?;
        }
        group.close()?;
        self.pending_buffers.clear();
        self.pending_bytes = 0;
        Ok(())
    }
}

/// Copies the row groups of files that have `columns`.
pub fn concatenate_files(paths: &[PathBuf], columns: &[Column], output: File) -> Result<File> {
    let mut writer = create_file_writer(output, columns)?;
    for path in paths {
        let input = File::open(path)?.into_file();
        for input_group in ParquetMetaDataReader::new()
            .parse_and_finish(&input)?
            .row_groups()
        {
            let mut group = writer.next_row_group()?;
            for column in input_group.columns() {
                let chunk = ColumnCloseResult {
                    bytes_written: column.compressed_size().try_into()?,
                    rows_written: input_group.num_rows().try_into()?,
                    metadata: column.clone(),
                    bloom_filter: None,
                    column_index: None,
                    offset_index: None,
                };
                group.append_column(&input, chunk)?;
            }
            group.close()?;
        }
    }
    Ok(writer.into_inner()?)
}
