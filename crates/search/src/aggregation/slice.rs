//! The columns of a few rows of one segment: copied under the publish lock, and reduced after it.

use super::groups::GroupTable;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use parking_lot::RwLock;
use std::sync::Arc;
use vecgraft_filter::{Dictionary, Segment, UNKNOWN_VALUE_ID, ValueId, find_field_index};
use vecgraft_model::{CommandError, FieldKind};
use vecgraft_state::catalog::IndexEntry;
use vecgraft_state::keyspace::{DocumentId, PREFETCH_GROUP_SIZE};
use vecgraft_state::store::State;

/// A slice ends early after this many bytes of documents, whose fields take under 1 ms to skip.
const MAX_SLICE_DOCUMENT_BYTES: usize = 512 << 10;
/// Stands for a value number or a group index that is not known.
const UNKNOWN: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Slice {
    pub rows: Vec<u32>,
    keys: Vec<KeyColumn>,
    inputs: Vec<NumberColumn>,
    /// The group of each value number of the only key, or else that of each list of value numbers.
    groups_by_number: Vec<u32>,
    groups_by_numbers: HashMap<Box<[u32]>, u32>,
    /// Parallel to `rows`.
    group_indexes: Vec<u32>,
    /// For a plain count by one key: the rows with each id of `counted_dictionary` that no group has yet.
    counts_by_id: Vec<u32>,
    counted_dictionary: Arc<RwLock<Dictionary>>,
    groups_by_hash: HashMap<u128, u32>,
}

/// One `GROUPBY` property. Each segment has its own ids, so the scan gives each value a *number*.
#[derive(Default)]
struct KeyColumn {
    field_index: usize,
    /// Parallel to the rows.
    ids: Vec<ValueId>,
    dictionary: Arc<RwLock<Dictionary>>,
    numbers_by_id: Vec<u32>,
    numbers_by_hash: HashMap<u128, u32>,
    /// By number.
    values: Vec<Option<Box<[u8]>>>,
}

/// One reducer input.
struct NumberColumn {
    field_index: usize,
    /// Parallel to the rows. NaN stands for a missing value.
    numbers: Vec<f64>,
}

impl Slice {
    /// Returns `None` unless the keys are fields of the schema, and the inputs are NUMERIC ones.
    pub fn bind_columns(&mut self, index: &IndexEntry, table: &GroupTable) -> Option<()> {
        let definition = &*index.definition;
        for property in &table.keys {
            self.keys.push(KeyColumn {
                field_index: find_field_index(definition, &property.source_name).ok()?,
                ..KeyColumn::default()
            });
        }
        for property in &table.inputs {
            let field_index = find_field_index(definition, &property.source_name).ok()?;
            (definition.fields[field_index].kind == FieldKind::Numeric).then_some(())?;
            self.inputs.push(NumberColumn {
                field_index,
                numbers: Vec::new(),
            });
        }
        Some(())
    }

    /// Fills the columns for a prefix of `rows`, drops the other rows, and returns the last one kept.
    pub fn copy_columns(
        &mut self,
        state: &State,
        index: &IndexEntry,
        segment: &Segment,
        find_id: impl Fn(u32) -> DocumentId,
    ) -> Option<u32> {
        let mut byte_count = 0;
        for column in &mut self.keys {
            if column.copy_ids(segment, &self.rows) {
                continue;
            }
            let is_unknown = |&(_, &id): &(_, &ValueId)| id == UNKNOWN_VALUE_ID;
            let rows = Vec::from_iter(
                self.rows
                    .iter()
                    .zip(&column.ids)
                    .filter(is_unknown)
                    .map(|(&row, _)| row),
            );
            let ids = Vec::from_iter(rows.iter().map(|&row| find_id(row)));
            let identifier = &index.definition.fields[column.field_index].identifier;
            let values = read_values(state, &ids, identifier, &mut byte_count);
            if let Some(&end_row) = rows.get(values.len()) {
                (self.rows).truncate(self.rows.partition_point(|&row| row < end_row).max(1));
            }
            (segment.write_value_cache(column.field_index))
                .insert_values(rows.into_iter().zip(values));
            column.copy_ids(segment, &self.rows);
        }
        for column in &mut self.inputs {
            column.numbers.clear();
            segment.append_numbers(column.field_index, &self.rows, &mut column.numbers);
        }
        self.rows.last().copied()
    }

    pub fn list_uncached_rows(&self) -> impl Iterator<Item = u32> {
        let is_uncached = |column: &KeyColumn| column.ids.contains(&UNKNOWN_VALUE_ID);
        let row_count = self.rows.len() * usize::from(self.keys.iter().any(is_uncached));
        (0..row_count)
            .filter(|&index| (self.keys.iter()).any(|column| column.ids[index] == UNKNOWN_VALUE_ID))
            .map(|index| self.rows[index])
    }

    /// Adds the rows whose keys are all cached to `table`.
    pub fn reduce_rows(&mut self, table: &mut GroupTable) -> Result<(), CommandError> {
        self.group_indexes.clear();
        if let ([column], []) = (&self.keys[..], &self.inputs[..]) {
            if !Arc::ptr_eq(&self.counted_dictionary, &column.dictionary) {
                self.flush_counts(table)?;
            }
            let column = &self.keys[0];
            (self.counts_by_id).resize(column.dictionary.read().count_ids(), 0);
            (column.ids[..self.rows.len()].iter())
                .for_each(|&id| self.counts_by_id[usize::from(id)] += 1);
            return Ok(());
        }
        if let [column] = &mut self.keys[..] {
            for index in 0..self.rows.len() {
                let number = column.get_number(index);
                // Numbers are assigned in order.
                if number as usize == self.groups_by_number.len() {
                    let value = column.values[number as usize].as_deref();
                    self.groups_by_number
                        .push(table.open_group([value].into_iter())?);
                }
                let group_index = self.groups_by_number.get(number as usize);
                self.group_indexes
                    .push(group_index.copied().unwrap_or(UNKNOWN));
            }
        } else {
            let mut numbers = Vec::new();
            for index in 0..self.rows.len() {
                numbers.clear();
                numbers.extend(self.keys.iter_mut().map(|column| column.get_number(index)));
                let group_index = match self.groups_by_numbers.get(&numbers[..]) {
                    Some(&group_index) => group_index,
                    None if numbers.contains(&UNKNOWN) => UNKNOWN,
                    None => {
                        let values = (self.keys.iter().zip(&numbers))
                            .map(|(column, &number)| column.values[number as usize].as_deref());
                        let group_index = table.open_group(values)?;
                        self.groups_by_numbers
                            .insert(numbers[..].into(), group_index);
                        group_index
                    }
                };
                self.group_indexes.push(group_index);
            }
        }
        let known_indexes = self.group_indexes.iter().filter(|&&index| index != UNKNOWN);
        known_indexes.for_each(|&group_index| table.count_rows(group_index, 1));
        for (input_index, column) in self.inputs.iter().enumerate() {
            for (&group_index, &number) in self.group_indexes.iter().zip(&column.numbers) {
                if group_index != UNKNOWN && !number.is_nan() {
                    table.add_number(group_index, input_index, number);
                }
            }
        }
        Ok(())
    }

    /// Adds `counts_by_id` to `table`. Call it after the last slice too.
    pub fn flush_counts(&mut self, table: &mut GroupTable) -> Result<(), CommandError> {
        let [column] = &self.keys[..] else {
            return Ok(());
        };
        let dictionary = std::mem::replace(&mut self.counted_dictionary, column.dictionary.clone());
        let counts = (0..).zip(self.counts_by_id.drain(..));
        let counts = counts.filter(|&(id, count)| id != UNKNOWN_VALUE_ID && count > 0);
        let guard = dictionary.read();
        let counts = Vec::from_iter(counts.map(|(id, count)| (id, guard.get_hash(id), count)));
        drop(guard);
        for (id, hash, count) in counts {
            let group_index = match self.groups_by_hash.entry(hash) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => {
                    let value = dictionary.read().get_value(id).map(<[u8]>::to_vec);
                    *entry.insert(table.open_group([value.as_deref()].into_iter())?)
                }
            };
            table.count_rows(group_index, count);
        }
        Ok(())
    }
}

impl KeyColumn {
    /// Returns whether the cache has all of `rows`.
    fn copy_ids(&mut self, segment: &Segment, rows: &[u32]) -> bool {
        let cache = segment.read_value_cache(self.field_index);
        if !Arc::ptr_eq(&self.dictionary, cache.get_dictionary()) {
            self.dictionary = cache.get_dictionary().clone();
            self.numbers_by_id.clear();
        }
        self.ids.clear();
        self.ids.extend(rows.iter().map(|&row| cache.get_id(row)));
        !self.ids.contains(&UNKNOWN_VALUE_ID)
    }

    /// Returns the number of the value of the row at `index`, or `UNKNOWN` if it is not cached.
    #[inline]
    fn get_number(&mut self, index: usize) -> u32 {
        match self.numbers_by_id.get(usize::from(self.ids[index])) {
            Some(&number) if number != UNKNOWN => number,
            _ => self.assign_number(self.ids[index]),
        }
    }

    /// A reader that holds the publish lock may wait for the dictionary, so no map grows while this
    /// one holds it.
    fn assign_number(&mut self, id: ValueId) -> u32 {
        if id == UNKNOWN_VALUE_ID {
            return UNKNOWN;
        }
        let dictionary = self.dictionary.read();
        let (hash, id_count) = (dictionary.get_hash(id), dictionary.count_ids());
        drop(dictionary);
        let number = *self.numbers_by_hash.entry(hash).or_insert_with(|| {
            let value = self.dictionary.read().get_value(id).map(Box::from);
            self.values.push(value);
            self.values.len() as u32 - 1
        });
        self.numbers_by_id.resize(id_count, UNKNOWN);
        self.numbers_by_id[usize::from(id)] = number;
        number
    }
}

/// Returns the value of the field `identifier` for a prefix of `ids`, whose size it adds to `byte_count`.
fn read_values<'a>(
    state: &'a State,
    ids: &[DocumentId],
    identifier: &[u8],
    byte_count: &mut usize,
) -> Vec<Option<&'a [u8]>> {
    let mut values = Vec::with_capacity(ids.len());
    let mut groups = ids.chunks(PREFETCH_GROUP_SIZE);
    let mut prefetch_group = || {
        groups
            .next()
            .inspect(|group| state.keyspace.prefetch_documents(group.iter().copied()))
    };
    prefetch_group();
    for (index, &id) in ids.iter().enumerate() {
        if *byte_count > MAX_SLICE_DOCUMENT_BYTES {
            break;
        }
        if index % PREFETCH_GROUP_SIZE == 0 {
            prefetch_group();
        }
        let document =
            (state.keyspace.get_document(id)).expect("an unchanged row must have its document");
        *byte_count += document.get_bytes().len();
        values.push(document.find_inline_value(identifier));
    }
    values
}
