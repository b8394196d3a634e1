//! The levels and the values of one primitive column, for a batch of rows.

use crate::row::{FloatSource, Value, format_decimal};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use half::f16;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType, Int96};
use parquet::schema::types::{ColumnDescPtr, ColumnDescriptor};

const SECONDS_PER_DAY: i128 = 86_400;
const MISSING_VALUE: &str = "the column has fewer values than its levels declare";

/// The values that are not null.
enum Values {
    Boolean(Vec<bool>),
    Int32(Vec<i32>),
    Int64(Vec<i64>),
    Int96(Vec<Int96>),
    Float(Vec<f32>),
    Double(Vec<f64>),
    Binary(Vec<ByteArray>),
}

pub struct Leaf {
    column: ColumnDescPtr,
    /// The decimals of a second that the integers have, if they are durations.
    duration_scale: i32,
    /// Empty if the column's maximum level is 0.
    definition_levels: Vec<i16>,
    repetition_levels: Vec<i16>,
    values: Values,
    level_index: usize,
    value_index: usize,
}

impl Leaf {
    pub fn read_rows(
        reader: &mut ColumnReader,
        column: ColumnDescPtr,
        duration_scale: i32,
        row_count: usize,
    ) -> Result<Self> {
        let mut leaf = Self {
            column,
            duration_scale,
            definition_levels: Vec::new(),
            repetition_levels: Vec::new(),
            values: Values::Boolean(Vec::new()),
            level_index: 0,
            value_index: 0,
        };
        leaf.values = match reader {
            ColumnReader::BoolColumnReader(reader) => {
                Values::Boolean(leaf.read_values(reader, row_count)?)
            }
            ColumnReader::Int32ColumnReader(reader) => {
                Values::Int32(leaf.read_values(reader, row_count)?)
            }
            ColumnReader::Int64ColumnReader(reader) => {
                Values::Int64(leaf.read_values(reader, row_count)?)
            }
            ColumnReader::Int96ColumnReader(reader) => {
                Values::Int96(leaf.read_values(reader, row_count)?)
            }
            ColumnReader::FloatColumnReader(reader) => {
                Values::Float(leaf.read_values(reader, row_count)?)
            }
            ColumnReader::DoubleColumnReader(reader) => {
                Values::Double(leaf.read_values(reader, row_count)?)
            }
            ColumnReader::ByteArrayColumnReader(reader) => {
                Values::Binary(leaf.read_values(reader, row_count)?)
            }
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                let arrays = leaf.read_values(reader, row_count)?.into_iter();
                match leaf.column.logical_type_ref() {
                    Some(LogicalType::Float16) => {
                        let convert =
                            |array: &[u8]| f16::from_le_bytes([array[0], array[1]]).to_f32();
                        Values::Float(arrays.map(|array| convert(array.data())).collect())
                    }
                    _ => Values::Binary(arrays.map(ByteArray::from).collect()),
                }
            }
        };
        Ok(leaf)
    }

    fn read_values<Type: DataType>(
        &mut self,
        reader: &mut ColumnReaderImpl<Type>,
        row_count: usize,
    ) -> Result<Vec<Type::T>> {
        let mut values = Vec::new();
        let (read_count, ..) = reader.read_records(
            row_count,
            Some(&mut self.definition_levels),
            Some(&mut self.repetition_levels),
            &mut values,
        )?;
        ensure!(
            read_count == row_count,
            "it has fewer rows than its row group declares"
        );
        Ok(values)
    }

    pub fn get_definition_level(&self) -> i16 {
        *self.definition_levels.get(self.level_index).unwrap_or(&0)
    }

    /// Returns 0 at the start of a row, and after the last row.
    pub fn get_repetition_level(&self) -> i16 {
        *self.repetition_levels.get(self.level_index).unwrap_or(&0)
    }

    /// Passes a null or an empty list.
    pub fn skip_level(&mut self) {
        self.level_index += 1;
    }

    /// Takes a list that is not empty and whose elements are this leaf, if it has a floating-point
    /// type and no null.
    pub fn take_floats(&mut self) -> Option<Value> {
        let (max_repetition, max_definition) =
            (self.column.max_rep_level(), self.column.max_def_level());
        let later_levels = self.repetition_levels.get(self.level_index + 1..)?;
        let count = 1 + later_levels
            .iter()
            .take_while(|&&level| level == max_repetition)
            .count();
        let levels = self
            .definition_levels
            .get(self.level_index..self.level_index + count)?;
        if levels.iter().any(|&level| level != max_definition) {
            return None;
        }
        let range = self.value_index..self.value_index + count;
        let floats = match &self.values {
            Values::Float(floats) => {
                let floats = floats.get(range)?.iter().map(|&float| float.into());
                Value::Floats(floats.collect(), FloatSource::Float32)
            }
            Values::Double(floats) => {
                Value::Floats(floats.get(range)?.to_vec(), FloatSource::Float64)
            }
            _ => return None,
        };
        self.level_index += count;
        self.value_index += count;
        Some(floats)
    }

    /// Takes a value that is not null.
    pub fn take_value(&mut self) -> Result<Value> {
        let (index, column) = (self.value_index, &*self.column);
        self.level_index += 1;
        self.value_index += 1;
        let value = match &self.values {
            Values::Boolean(values) => values.get(index).copied().map(Value::Boolean),
            Values::Int32(values) => values
                .get(index)
                .map(|&number| convert_integer(number.into(), u32::BITS, column, 0)),
            Values::Int64(values) => values.get(index).map(|&number| {
                convert_integer(number.into(), u64::BITS, column, self.duration_scale)
            }),
            Values::Int96(values) => values.get(index).map(|time| {
                let nanoseconds = i128::from(time.to_seconds()) * 1_000_000_000
                    + (i128::from(time.data()[1]) << 32 | i128::from(time.data()[0]))
                        % 1_000_000_000;
                create_decimal(nanoseconds, 9)
            }),
            Values::Float(values) => values.get(index).copied().map(Value::from_float),
            Values::Double(values) => values.get(index).copied().map(Value::from_float),
            Values::Binary(values) => values
                .get(index)
                .map(|array| convert_binary(array.data(), column))
                .transpose()?,
        };
        value.context(MISSING_VALUE)
    }
}

/// A date or a time becomes seconds, which a NUMERIC field can filter.
fn convert_integer(
    number: i128,
    bit_count: u32,
    column: &ColumnDescriptor,
    duration_scale: i32,
) -> Value {
    use ConvertedType::*;
    let time_unit = match column.logical_type_ref() {
        Some(LogicalType::Timestamp(timestamp)) => Some(&timestamp.unit),
        Some(LogicalType::Time(time)) => Some(&time.unit),
        _ => None,
    };
    match (column.converted_type(), time_unit) {
        (UINT_8 | UINT_16 | UINT_32 | UINT_64, _) => {
            create_decimal(number & ((1 << bit_count) - 1), 0)
        }
        (DECIMAL, _) => create_decimal(number, column.type_scale()),
        (DATE, _) => create_decimal(number * SECONDS_PER_DAY, 0),
        (TIME_MILLIS | TIMESTAMP_MILLIS, _) | (_, Some(TimeUnit::MILLIS)) => {
            create_decimal(number, 3)
        }
        (TIME_MICROS | TIMESTAMP_MICROS, _) | (_, Some(TimeUnit::MICROS)) => {
            create_decimal(number, 6)
        }
        (_, Some(TimeUnit::NANOS)) => create_decimal(number, 9),
        _ => create_decimal(number, duration_scale),
    }
}

fn convert_binary(bytes: &[u8], column: &ColumnDescriptor) -> Result<Value> {
    use ConvertedType::*;
    Ok(match (column.converted_type(), column.logical_type_ref()) {
        (UTF8 | ENUM | JSON, _) => Value::Text(
            str::from_utf8(bytes)
                .context("the string is not UTF-8")?
                .to_owned(),
        ),
        (DECIMAL, _) => {
            let sign = bytes.first().map_or(0, |&byte| i128::from(byte as i8) >> 7);
            let append_byte =
                |number: i128, &byte| number.checked_mul(256)?.checked_add(i128::from(byte));
            let number = bytes.iter().try_fold(sign, append_byte);
            create_decimal(
                number.context("the decimal exceeds 128 bits")?,
                column.type_scale(),
            )
        }
        (_, Some(LogicalType::Uuid)) => {
            let mut text = format!("{:032x}", u128::from_be_bytes(bytes.try_into()?));
            [20, 16, 12, 8]
                .into_iter()
                .for_each(|index| text.insert(index, '-'));
            Value::Text(text)
        }
        (INTERVAL, _) => bail!("the type INTERVAL is not supported; --columns can leave it out"),
        _ => Value::Bytes(Bytes::copy_from_slice(bytes)),
    })
}

fn create_decimal(number: i128, scale: i32) -> Value {
    Value::Number(format_decimal(number, scale))
}
