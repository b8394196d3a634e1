//! Reduces the rows of one group to one value.
//!
//! Invariant: unless `needs_ordered_rows`, the result does not depend on the order of the rows.

use super::arrange::compare_sort_values;
use super::exact_sum::ExactSum;
use super::memory::PipelineMemory;
use hashbrown::HashSet;
use vecgraft_model::{CommandError, ReducerFunction, Value};
use xxhash_rust::xxh3::xxh3_64;

pub(super) enum Accumulator {
    Count(u64),
    /// The minimum or the maximum.
    Extreme(f64),
    Sum(Box<ExactSum>, u64),
    Numbers(Vec<f64>),
    Distinct(Box<HashSet<Value>>),
    /// The value and its sort value.
    First(Option<Box<(Value, Value)>>),
    /// A reservoir, and the number of values that were offered to it.
    Sample(Vec<Value>, u64),
}

pub(super) fn needs_ordered_rows(function: ReducerFunction) -> bool {
    matches!(
        function,
        ReducerFunction::FirstValue { .. } | ReducerFunction::RandomSample { .. }
    )
}

/// Charges the growth of `numbers` before it allocates space for `added_count` more.
fn reserve_numbers(
    numbers: &mut Vec<f64>,
    added_count: usize,
    memory: &mut PipelineMemory,
) -> Result<(), CommandError> {
    let (old_capacity, count) = (numbers.capacity(), numbers.len() + added_count);
    if count > old_capacity {
        let capacity = count.max(2 * old_capacity);
        memory.add_bytes(capacity * size_of::<f64>())?;
        numbers.reserve_exact(capacity - numbers.len());
        memory.remove_bytes(old_capacity * size_of::<f64>());
    }
    Ok(())
}

impl Accumulator {
    pub fn new(function: ReducerFunction) -> Self {
        use ReducerFunction::*;
        match function {
            Count => Self::Count(0),
            Minimum => Self::Extreme(f64::INFINITY),
            Maximum => Self::Extreme(f64::NEG_INFINITY),
            Sum | Average => Self::Sum(Box::default(), 0),
            StandardDeviation | Quantile { .. } => Self::Numbers(Vec::new()),
            CountDistinct | ToList => Self::Distinct(Box::default()),
            FirstValue { .. } => Self::First(None),
            RandomSample { .. } => Self::Sample(Vec::new(), 0),
        }
    }

    /// Returns the memory before the first row, twice because the list of accumulators doubles.
    pub fn count_initial_bytes(&self) -> usize {
        2 * size_of::<Self>()
            + match self {
                Self::Sum(..) => size_of::<ExactSum>(),
                Self::Distinct(_) => 4 * size_of::<Value>(),
                _ => 0,
            }
    }

    /// Like `add_rows` for one row whose input is `number`.
    #[inline(always)]
    pub fn add_number(
        &mut self,
        function: ReducerFunction,
        number: f64,
        memory: &mut PipelineMemory,
    ) -> Result<(), CommandError> {
        match self {
            Self::Count(count) => *count += 1,
            Self::Extreme(extreme) if function == ReducerFunction::Minimum => {
                *extreme = extreme.min(number)
            }
            Self::Extreme(extreme) => *extreme = extreme.max(number),
            Self::Sum(sum, count) => {
                sum.add_number(number);
                *count += 1;
            }
            _ => return self.add_rows(function, &[0], &[Value::Number(number)], 1, memory),
        }
        Ok(())
    }

    /// Adds `row_count` copies of `row`, whose inputs are at `slot_indexes`.
    #[inline]
    pub fn add_rows(
        &mut self,
        function: ReducerFunction,
        slot_indexes: &[usize],
        row: &[Value],
        row_count: u64,
        memory: &mut PipelineMemory,
    ) -> Result<(), CommandError> {
        let get_input = || &row[slot_indexes[0]];
        match (self, function) {
            (Self::Count(count), _) => *count += row_count,
            (accumulator @ (Self::Extreme(_) | Self::Sum(..)), _) => {
                if let Some(number) = get_input().to_number() {
                    (0..row_count)
                        .try_for_each(|_| accumulator.add_number(function, number, memory))?;
                }
            }
            (Self::Numbers(numbers), _) => {
                let inputs = (get_input().list_elements().iter()).filter_map(Value::to_number);
                for number in inputs.filter(|number| !number.is_nan()) {
                    reserve_numbers(numbers, row_count as usize, memory)?;
                    numbers.extend(std::iter::repeat_n(number, row_count as usize));
                }
            }
            (Self::Distinct(values), _) => {
                let inputs = match function {
                    ReducerFunction::ToList => get_input().list_elements(),
                    _ => std::slice::from_ref(get_input()),
                };
                for input in inputs {
                    if !input.is_absent() && !values.contains(input) {
                        memory.add_bytes(size_of::<Value>() + input.count_bytes())?;
                        values.insert(input.clone());
                    }
                }
            }
            (Self::First(first), _) => {
                let is_descending = function
                    == ReducerFunction::FirstValue {
                        is_descending: true,
                    };
                let sort_value = slot_indexes
                    .get(1)
                    .map_or(&Value::Missing, |&index| &row[index]);
                if (first.as_ref()).is_none_or(|first| {
                    compare_sort_values(sort_value, &first.1, is_descending).is_lt()
                }) {
                    let count_bytes =
                        |pair: &(Value, Value)| pair.0.count_bytes() + pair.1.count_bytes();
                    memory.remove_bytes(first.as_deref().map_or(0, count_bytes));
                    let pair = first.insert(Box::new((get_input().clone(), sort_value.clone())));
                    memory.add_bytes(count_bytes(pair))?;
                }
            }
            (Self::Sample(sample, count), ReducerFunction::RandomSample { sample_size })
                if !get_input().is_absent() =>
            {
                // The choice is pseudorandom, so that all nodes make the same one.
                *count += 1;
                let index = (xxh3_64(&count.to_le_bytes()) % *count) as usize;
                match sample.len() < sample_size {
                    true => sample.push(get_input().clone()),
                    false if index < sample_size => {
                        let replaced = std::mem::replace(&mut sample[index], get_input().clone());
                        memory.remove_bytes(replaced.count_bytes());
                    }
                    false => return Ok(()),
                }
                memory.add_bytes(get_input().count_bytes())?;
            }
            (Self::Sample(..), _) => {}
        }
        Ok(())
    }

    pub fn compute_result(self, function: ReducerFunction) -> Value {
        Value::Number(match (self, function) {
            (Self::Count(count), _) => count as f64,
            (Self::Extreme(extreme), _) => extreme,
            (Self::Sum(_, 0), _) => f64::NAN,
            (Self::Sum(sum, count), ReducerFunction::Average) => sum.compute_sum() / count as f64,
            (Self::Sum(sum, _), _) => sum.compute_sum(),
            (Self::Numbers(numbers), ReducerFunction::Quantile { .. }) if numbers.is_empty() => {
                f64::NAN
            }
            (Self::Numbers(mut numbers), ReducerFunction::Quantile { fraction }) => {
                let rank = ((fraction * numbers.len() as f64).ceil() as usize).max(1) - 1;
                *numbers.select_nth_unstable_by(rank, f64::total_cmp).1
            }
            (Self::Numbers(numbers), _) if numbers.len() < 2 => 0.0,
            (Self::Numbers(numbers), _) => {
                let mean = ExactSum::from_iter(numbers.iter().copied()).compute_sum()
                    / numbers.len() as f64;
                let squares = numbers
                    .iter()
                    .map(|number| (number - mean) * (number - mean));
                (ExactSum::from_iter(squares).compute_sum() / (numbers.len() - 1) as f64).sqrt()
            }
            (Self::Distinct(values), ReducerFunction::ToList) => {
                let mut values = Vec::from_iter(*values);
                values.sort_unstable();
                return Value::List(values.into());
            }
            (Self::Distinct(values), _) => values.len() as f64,
            (Self::First(first), _) => {
                return first.map_or(Value::Null, |first| first.0.max(Value::Null));
            }
            (Self::Sample(sample, _), _) => return Value::List(sample.into()),
        })
    }
}
