//! What Arrow and pandas record about a table beside its Parquet schema.

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::file::metadata::FileMetaData;
use polars_arrow_format::ipc::planus::ReadAsRoot;
use polars_arrow_format::ipc::{FieldRef, MessageHeaderRef, MessageRef, TimeUnit, TypeRef};
use serde::Deserialize;

/// pandas stores an index of evenly spaced integers in this form, and not as a column.
#[derive(Clone, Deserialize)]
pub struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// Returns the index if it has a name that no column has.
    pub fn from_metadata(metadata: &FileMetaData) -> Option<Self> {
        let pandas: serde_json::Value =
            serde_json::from_str(find_entry(metadata, "pandas")?).ok()?;
        let index = Self::deserialize(&pandas["index_columns"][0]).ok()?;
        // Each part of a data set has the range of the whole table.
        let row_count = u64::try_from(metadata.num_rows()).ok()?;
        let overshoot = index.get_value(row_count) - i128::from(index.stop);
        let is_whole = overshoot * i128::from(index.step.signum()) >= 0
            && overshoot.abs() < i128::from(index.step).abs();
        let mut columns = metadata.schema().get_fields().iter();
        (is_whole && columns.all(|column| column.name() != index.name)).then_some(index)
    }

    pub fn get_value(&self, row_index: u64) -> i128 {
        i128::from(self.start) + i128::from(self.step) * i128::from(row_index)
    }
}

/// Returns the number of decimals of a second for each leaf that is a duration, and 0 for the others.
/// Parquet has no such type, so its own schema declares a plain integer.
pub fn list_duration_scales(metadata: &FileMetaData) -> Result<Vec<i32>> {
    /// An IPC message can begin with this marker, before the 4 bytes of its length.
    const CONTINUATION_MARKER: &[u8] = &[0xff; 4];
    let mut scales = Vec::new();
    if let Some(text) = find_entry(metadata, "ARROW:schema") {
        let bytes = BASE64_STANDARD.decode(text)?;
        let bytes = bytes.strip_prefix(CONTINUATION_MARKER).unwrap_or(&bytes);
        let message = MessageRef::read_as_root(bytes.get(4..).context("it is empty")?)?;
        if let Some(MessageHeaderRef::Schema(schema)) = message.header()? {
            for field in schema.fields()?.into_iter().flatten() {
                push_scales(field?, 0, &mut scales)?;
            }
        }
    }
    // A tool that selects columns can leave the schema of its input.
    let leaf_count = metadata.schema_descr().num_columns();
    Ok(match scales.len() == leaf_count {
        true => scales,
        false => vec![0; leaf_count],
    })
}

fn push_scales(field: FieldRef, depth: usize, scales: &mut Vec<i32>) -> Result<()> {
    const MAX_DEPTH: usize = 128;
    anyhow::ensure!(depth < MAX_DEPTH, "its types nest {MAX_DEPTH} deep");
    if let Some(children) = field.children()?.filter(|children| !children.is_empty()) {
        return (children.into_iter()).try_for_each(|child| push_scales(child?, depth + 1, scales));
    }
    // A type of a later Arrow version is no duration.
    scales.push(match field.type_() {
        Ok(Some(TypeRef::Duration(duration))) => match duration.unit()? {
            TimeUnit::Second => 0,
            TimeUnit::Millisecond => 3,
            TimeUnit::Microsecond => 6,
            TimeUnit::Nanosecond => 9,
        },
        _ => 0,
    });
    Ok(())
}

fn find_entry<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    let mut entries = metadata.key_value_metadata()?.iter();
    entries.find(|entry| entry.key == key)?.value.as_deref()
}
