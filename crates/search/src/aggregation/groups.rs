//! The groups of one `GROUPBY`.

use super::memory::PipelineMemory;
use super::reducers::{Accumulator, needs_ordered_rows};
use hashbrown::{DefaultHashBuilder, HashTable};
use std::hash::{BuildHasher, Hash, Hasher};
use vecgraft_model::{CommandError, ReducerFunction, Value};
use vecgraft_state::cancellation::check_cancellation;

/// The groups that one row may join, if several of its keys are lists.
const MAX_COMBINATION_COUNT: usize = 1 << 20;

pub(super) struct GroupTable {
    pub key_slot_indexes: Vec<usize>,
    /// Each function with the slot indexes of its inputs.
    pub reducers: Vec<(ReducerFunction, Vec<usize>)>,
    hash_builder: DefaultHashBuilder,
    /// The hash of each group's key, and the group's index.
    group_indexes: HashTable<(u64, usize)>,
    /// For each group in turn, one for each of `key_slot_indexes`.
    keys: Vec<Value>,
    /// For each group in turn, one for each of `reducers`.
    accumulators: Vec<Accumulator>,
}

/// A missing value and an empty list join the group of `NULL`.
#[inline]
fn select_key(value: &Value, element_index: usize) -> &Value {
    match value.list_elements().get(element_index) {
        None | Some(Value::Missing) => &Value::Null,
        Some(element) => element,
    }
}

impl GroupTable {
    pub fn new(key_slot_indexes: Vec<usize>, reducers: Vec<(ReducerFunction, Vec<usize>)>) -> Self {
        Self {
            key_slot_indexes,
            reducers,
            hash_builder: DefaultHashBuilder::default(),
            group_indexes: HashTable::new(),
            keys: Vec::new(),
            accumulators: Vec::new(),
        }
    }

    pub fn needs_ordered_rows(&self) -> bool {
        (self.reducers.iter()).any(|&(function, _)| needs_ordered_rows(function))
    }

    /// Adds `row_count` copies of `row` to the group of each combination of its keys' elements.
    #[inline]
    pub fn add_rows(
        &mut self,
        row: &[Value],
        row_count: u64,
        memory: &mut PipelineMemory,
    ) -> Result<(), CommandError> {
        let count_elements = |&slot_index: &usize| row[slot_index].list_elements().len().max(1);
        let combination_count =
            (self.key_slot_indexes.iter().map(count_elements)).fold(1, usize::saturating_mul);
        if combination_count == 1 {
            let group_index = self.open_group(row, |_| 0, memory)?;
            return self.reduce_rows(group_index, row, row_count, memory);
        }
        if combination_count > MAX_COMBINATION_COUNT {
            return Err(CommandError::LimitExceeded(format!(
                "the lists of one row yield {combination_count} groups: expected at most {MAX_COMBINATION_COUNT}"
            )));
        }
        let counts = Vec::from_iter(self.key_slot_indexes.iter().map(count_elements));
        for combination_index in 0..combination_count {
            check_cancellation()?;
            let get_element_index = |key_index: usize| {
                combination_index / counts[..key_index].iter().product::<usize>()
                    % counts[key_index]
            };
            let group_index = self.open_group(row, get_element_index, memory)?;
            self.reduce_rows(group_index, row, row_count, memory)?;
        }
        Ok(())
    }

    /// Returns the index of the group of `row`, and adds the group if it is new.
    #[inline]
    pub fn open_group(
        &mut self,
        row: &[Value],
        get_element_index: impl Fn(usize) -> usize,
        memory: &mut PipelineMemory,
    ) -> Result<usize, CommandError> {
        let key = (self.key_slot_indexes.iter().enumerate()).map(|(key_index, &slot_index)| {
            select_key(&row[slot_index], get_element_index(key_index))
        });
        let mut hasher = self.hash_builder.build_hasher();
        key.clone().for_each(|value| value.hash(&mut hasher));
        let (hash, key_count) = (hasher.finish(), self.key_slot_indexes.len());
        let is_equal = |&(_, index): &(u64, usize)| {
            key.clone().eq(&self.keys[index * key_count..][..key_count])
        };
        if let Some(&(_, group_index)) = self.group_indexes.find(hash, is_equal) {
            return Ok(group_index);
        }
        let group_index = self.group_indexes.len();
        (self.group_indexes).insert_unique(hash, (hash, group_index), |&(hash, _)| hash);
        let mut byte_count = 3 * size_of::<(u64, usize)>();
        for value in key {
            byte_count += size_of::<Value>() + value.count_bytes();
            self.keys.push(value.clone());
        }
        for &(function, _) in &self.reducers {
            let accumulator = Accumulator::new(function);
            byte_count += accumulator.count_initial_bytes();
            self.accumulators.push(accumulator);
        }
        memory.add_bytes(byte_count).map(|()| group_index)
    }

    #[inline]
    fn reduce_rows(
        &mut self,
        group_index: usize,
        row: &[Value],
        row_count: u64,
        memory: &mut PipelineMemory,
    ) -> Result<(), CommandError> {
        let accumulators = &mut self.accumulators[group_index * self.reducers.len()..];
        (accumulators.iter_mut().zip(&self.reducers)).try_for_each(
            |(accumulator, (function, slot_indexes))| {
                accumulator.add_rows(*function, slot_indexes, row, row_count, memory)
            },
        )
    }

    /// Adds one row to each of `group_indexes`, for one reducer. `numbers` has its inputs, if it takes
    /// any.
    pub fn reduce_numbers(
        &mut self,
        reducer_index: usize,
        group_indexes: &[usize],
        numbers: &[f64],
        memory: &mut PipelineMemory,
    ) -> Result<(), CommandError> {
        let (function, reducer_count) = (self.reducers[reducer_index].0, self.reducers.len());
        let add_row = |(row_index, group_index): (usize, &usize)| {
            let number = numbers.get(row_index).copied().unwrap_or(f64::NAN);
            self.accumulators[group_index * reducer_count + reducer_index]
                .add_number(function, number, memory)
        };
        group_indexes.iter().enumerate().try_for_each(add_row)
    }

    /// Returns the keys and the results of each group, in the order of the keys.
    pub fn into_rows(mut self) -> impl Iterator<Item = Vec<Value>> {
        let (key_count, reducer_count) = (self.key_slot_indexes.len(), self.reducers.len());
        let mut group_indexes = Vec::from_iter(0..self.group_indexes.len());
        group_indexes.sort_unstable_by_key(|index| &self.keys[index * key_count..][..key_count]);
        group_indexes.into_iter().map(move |index| {
            let key = self.keys[index * key_count..][..key_count]
                .iter_mut()
                .map(std::mem::take);
            let results = (self.accumulators[index * reducer_count..]
                .iter_mut()
                .zip(&self.reducers))
            .map(|(accumulator, &(function, _))| {
                std::mem::replace(accumulator, Accumulator::Count(0)).compute_result(function)
            });
            key.chain(results).collect()
        })
    }
}
