//! Runs the steps up to the first `GROUPBY` on whole columns, if they compute only with numbers.
//!
//! A row costs a tenth of what it does as a list of values. Invariant: both ways give the same groups.

use super::expression::{BoundExpression, Operator};
use super::groups::GroupTable;
use super::memory::PipelineMemory;
use super::value_cache::{Dictionary, ValueId};
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use std::borrow::Cow;
use vecgraft_model::{CommandError, Value};

/// One slot of some rows, none of which lacks it.
#[derive(Clone, Default)]
pub(super) enum SlotColumn<'a> {
    #[default]
    Unset,
    Numbers(Vec<f64>),
    Texts(Vec<ValueId>, &'a Dictionary),
}

/// Rows, as one column for each slot.
pub(super) struct RowBatch<'a> {
    pub columns: Vec<SlotColumn<'a>>,
    pub row_count: usize,
}

fn retain_flagged<Element>(elements: &mut Vec<Element>, flags: &[bool]) {
    let mut flags = flags.iter();
    elements.retain(|_| flags.next() == Some(&true));
}

impl SlotColumn<'_> {
    fn get_value(&self, row_index: usize) -> Value {
        match self {
            Self::Unset => Value::Missing,
            Self::Numbers(numbers) => Value::Number(numbers[row_index]),
            Self::Texts(ids, dictionary) => {
                dictionary.entries.read().values[ids[row_index] as usize].clone()
            }
        }
    }

    /// Rows with equal words have equal values.
    fn list_words(&self) -> Vec<u64> {
        match self {
            Self::Unset => unreachable!("a step has read a slot before its value"),
            Self::Numbers(numbers) => numbers.iter().map(|number| number.to_bits()).collect(),
            Self::Texts(ids, _) => ids.iter().map(|&id| id.into()).collect(),
        }
    }
}

impl RowBatch<'_> {
    pub fn retain_rows(&mut self, flags: &[bool]) {
        for column in &mut self.columns {
            match column {
                SlotColumn::Unset => {}
                SlotColumn::Numbers(numbers) => retain_flagged(numbers, flags),
                SlotColumn::Texts(ids, _) => retain_flagged(ids, flags),
            }
        }
        self.row_count = flags.iter().filter(|&&flag| flag).count();
    }

    fn find_numbers(&self, slot_index: usize) -> Option<&[f64]> {
        match &self.columns[slot_index] {
            SlotColumn::Numbers(numbers) => Some(numbers),
            _ => None,
        }
    }

    /// Returns `None` unless all operands are numbers. No such operation fails, so all are evaluated.
    pub fn evaluate_expression(&self, expression: &BoundExpression) -> Option<Cow<'_, [f64]>> {
        let (operator, arguments) = match expression {
            BoundExpression::Literal(Value::Number(number)) => {
                return Some(vec![*number; self.row_count].into());
            }
            BoundExpression::Literal(_) => return None,
            BoundExpression::Property { slot_index, .. } => {
                return self.find_numbers(*slot_index).map(Cow::Borrowed);
            }
            BoundExpression::Operation(operator, arguments) => (*operator, arguments),
        };
        let operands: Vec<_> = (arguments
            .iter()
            .map(|argument| self.evaluate_expression(argument)))
        .collect::<Option<_>>()?;
        let list_pairs = || operands[0].iter().copied().zip(operands[1].iter().copied());
        let test_pairs = |is_true: &dyn Fn(f64, f64) -> bool| {
            list_pairs()
                .map(|(left, right)| is_true(left, right).into())
                .collect()
        };
        Some(match operator {
            Operator::Arithmetic(compute) => list_pairs()
                .map(|(left, right)| compute(left, right))
                .collect(),
            Operator::Math(compute) => operands[0].iter().map(|&number| compute(number)).collect(),
            Operator::Equality(expected) => test_pairs(&|left, right| (left == right) == expected),
            Operator::Comparison(accepts) => {
                test_pairs(&|left, right| left.partial_cmp(&right).is_some_and(accepts))
            }
            Operator::Logical(true) => test_pairs(&|left, right| left != 0.0 || right != 0.0),
            Operator::Logical(false) => test_pairs(&|left, right| left != 0.0 && right != 0.0),
            Operator::Case => (list_pairs().zip(operands[2].iter()))
                .map(|((condition, first), &second)| if condition != 0.0 { first } else { second })
                .collect(),
            Operator::Exists => vec![1.0; self.row_count].into(),
            Operator::Call(_) => return None,
        })
    }
}

/// Finds the groups of rows by the words of their keys, without their values.
#[derive(Default)]
pub(super) struct GroupFinder {
    /// For each key, the number of each pair of the earlier keys' number and its own word. The numbers of
    /// the last key are group indexes.
    numbers: Vec<HashMap<(usize, u64), usize>>,
}

impl GroupFinder {
    /// Returns false, and adds nothing, unless the input of every reducer has numbers.
    pub fn add_batch(
        &mut self,
        table: &mut GroupTable,
        batch: &RowBatch,
        memory: &mut PipelineMemory,
    ) -> Result<bool, CommandError> {
        const ENTRY_BYTES: usize = 3 * size_of::<((usize, u64), usize)>();
        let find_input = |slot_indexes: &[usize]| {
            slot_indexes
                .first()
                .map_or(Some(&[][..]), |&index| batch.find_numbers(index))
        };
        let Some(inputs): Option<Vec<_>> = (table
            .reducers
            .iter()
            .map(|(_, slot_indexes)| find_input(slot_indexes)))
        .collect() else {
            return Ok(false);
        };
        let key_slot_indexes = table.key_slot_indexes.clone();
        self.numbers
            .resize_with(key_slot_indexes.len(), HashMap::new);
        let mut row_numbers = vec![0; batch.row_count];
        if key_slot_indexes.is_empty() && batch.row_count > 0 {
            table.open_group(&[], |_| 0, memory)?;
        }
        for (key_index, (numbers, &slot_index)) in
            self.numbers.iter_mut().zip(&key_slot_indexes).enumerate()
        {
            for (row_index, (number, word)) in row_numbers
                .iter_mut()
                .zip(batch.columns[slot_index].list_words())
                .enumerate()
            {
                let next_number = numbers.len();
                *number = match numbers.entry((*number, word)) {
                    Entry::Occupied(entry) => *entry.get(),
                    Entry::Vacant(entry) => {
                        memory.add_bytes(ENTRY_BYTES)?;
                        let get_row = || {
                            Vec::from_iter(
                                batch
                                    .columns
                                    .iter()
                                    .map(|column| column.get_value(row_index)),
                            )
                        };
                        *entry.insert(match key_index + 1 == key_slot_indexes.len() {
                            true => table.open_group(&get_row(), |_| 0, memory)?,
                            false => next_number,
                        })
                    }
                };
            }
        }
        for (reducer_index, numbers) in inputs.into_iter().enumerate() {
            table.reduce_numbers(reducer_index, &row_numbers, numbers, memory)?;
        }
        Ok(true)
    }
}
