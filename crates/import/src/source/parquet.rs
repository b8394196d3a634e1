//! Rows of a Parquet file. An offset is a row index.

use super::{BATCH_ROW_COUNT, Batch, Source};
use crate::ImportOptions;
use crate::row::{ColumnName, Row, Value, is_within, join_names};
use anyhow::{Context, Result, bail};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type, TimestampMillisecondType};
use arrow_array::{Array, ArrayRef};
use arrow_cast::cast;
use arrow_schema::{DataType, TimeUnit};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use std::path::Path;

/// pandas stores an unnamed index, such as that of a filtered frame, in a column of this name.
const PANDAS_INDEX_PREFIX: &str = "__index_level_";

pub(super) struct ParquetSource<'a> {
    options: &'a ImportOptions,
    reader: ParquetRecordBatchReader,
    row_index: u64,
    total_count: i64,
}

impl<'a> ParquetSource<'a> {
    pub fn open(path: &Path, options: &'a ImportOptions, row_index: u64) -> Result<Self> {
        let builder =
            ParquetRecordBatchReaderBuilder::try_new(fs_err::File::open(path)?.into_file())
                .context("it is not a complete Parquet file")?;
        let fields = builder.schema().fields().iter().enumerate();
        let root_indexes = fields
            .filter(|(_, field)| is_needed(options, field.name()))
            .map(|(index, _)| index);
        let mask = ProjectionMask::roots(builder.parquet_schema(), root_indexes);
        let total_count = builder.metadata().file_metadata().num_rows();
        let builder = builder
            .with_projection(mask)
            .with_batch_size(BATCH_ROW_COUNT);
        let reader = builder.with_offset(row_index as usize).build()?;
        Ok(Self {
            options,
            reader,
            row_index,
            total_count,
        })
    }

    fn push_column(&self, rows: &mut [Row], name: &str, array: &ArrayRef) -> Result<()> {
        if !is_needed(self.options, name) {
            return Ok(());
        }
        if let Some(structure) = array.as_struct_opt() {
            let (fields, arrays) = structure.flatten();
            return (fields.iter().zip(&arrays)).try_for_each(|(field, array)| {
                self.push_column(rows, &join_names(Some(name), field.name()), array)
            });
        }
        let values = convert_array(array).with_context(|| {
            format!("cannot convert the column {name:?}; --columns can leave it out")
        })?;
        let name: ColumnName = name.as_bytes().into();
        for (row, value) in rows.iter_mut().zip(values) {
            row.values.push((name.clone(), value));
        }
        Ok(())
    }
}

impl Source for ParquetSource<'_> {
    fn read_batch(&mut self) -> Result<Option<Batch>> {
        let Some(batch) = self.reader.next().transpose()? else {
            return Ok(None);
        };
        let numbers = (self.row_index..).take(batch.num_rows());
        let mut rows = Vec::from_iter(numbers.map(|number| Row {
            number,
            ..Row::default()
        }));
        for (field, array) in batch.schema().fields().iter().zip(batch.columns()) {
            self.push_column(&mut rows, field.name(), array)?;
        }
        self.row_index += rows.len() as u64;
        Ok(Some(Batch {
            rows,
            end_offset: self.row_index,
            fraction: self.row_index as f64 / self.total_count as f64,
        }))
    }
}

fn is_needed(options: &ImportOptions, name: &str) -> bool {
    is_within(options.get_key_column().as_bytes(), name.as_bytes())
        || (options.is_column_selected(name.as_bytes()) && !name.starts_with(PANDAS_INDEX_PREFIX))
}

fn collect_values<Item>(
    items: impl IntoIterator<Item = Option<Item>>,
    convert_item: impl Fn(Item) -> Value,
) -> Vec<Value> {
    Vec::from_iter(
        items
            .into_iter()
            .map(|item| item.map_or(Value::Missing, &convert_item)),
    )
}

/// pandas writes a missing number as NaN.
fn format_float<Float: ToString + Into<f64> + Copy>(number: Float) -> Value {
    match number.into().is_nan() {
        true => Value::Missing,
        false => Value::Text(number.to_string()),
    }
}

/// A time becomes seconds since 1970, which a NUMERIC field can filter.
fn convert_array(array: &ArrayRef) -> Result<Vec<Value>> {
    use DataType::*;
    Ok(match array.data_type() {
        Dictionary(_, value_type) => convert_array(&cast(array, value_type)?)?,
        Boolean => collect_values(array.as_boolean(), Value::Boolean),
        Float16 | Float32 => collect_values(
            cast(array, &Float32)?.as_primitive::<Float32Type>(),
            format_float,
        ),
        Float64 => collect_values(array.as_primitive::<Float64Type>(), format_float),
        Timestamp(..) | Date32 | Date64 => {
            let times = cast(array, &Timestamp(TimeUnit::Millisecond, None))?;
            let format_time = |unix_ms| format_float(unix_ms as f64 / 1e3);
            collect_values(
                times.as_primitive::<TimestampMillisecondType>(),
                format_time,
            )
        }
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => {
            let copy_bytes = |bytes: &[u8]| Value::Bytes(bytes.to_vec());
            collect_values(cast(array, &LargeBinary)?.as_binary::<i64>(), copy_bytes)
        }
        List(element) | LargeList(element) | FixedSizeList(element, _)
            if !element.data_type().is_nested() =>
        {
            let lists = cast(array, &LargeList(element.clone()))?;
            let convert = |list: Option<ArrayRef>| list.map_or(Ok(Value::Missing), convert_list);
            lists
                .as_list::<i64>()
                .iter()
                .map(convert)
                .collect::<Result<_>>()?
        }
        data_type if data_type.is_nested() => bail!("its type {data_type} is not supported"),
        _ => {
            let copy_text = |text: &str| Value::Text(text.to_owned());
            collect_values(cast(array, &LargeUtf8)?.as_string::<i64>(), copy_text)
        }
    })
}

fn convert_list(list: ArrayRef) -> Result<Value> {
    if list.data_type().is_floating() {
        let floats = cast(&list, &DataType::Float32)?;
        let floats = floats.as_primitive::<Float32Type>().iter();
        return Ok(Value::Floats(
            floats.map(|float| float.unwrap_or(f32::NAN)).collect(),
        ));
    }
    let texts = cast(&list, &DataType::LargeUtf8)?;
    let texts = texts.as_string::<i64>().iter();
    Ok(Value::Texts(
        texts
            .map(|text| text.unwrap_or_default().to_owned())
            .collect(),
    ))
}
