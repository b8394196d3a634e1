//! Caches the stored values of TAG and TEXT fields as one id for each row.
//!
//! Postings hold split and normalized terms, so they cannot yield a stored value. Aggregations fill this
//! cache instead, and a field that none reads costs nothing.
//!
//! Invariant: an id is that of the row's current value, or the row has a change that is still being
//! applied. A change enters the undo log before it invalidates its row, and `fill_ids` reads that log
//! under the column's lock.

use bytes::Bytes;
use hashbrown::HashMap;
use parking_lot::{Mutex, RwLock};
use std::any::Any;
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};
use vecgraft_filter::{FilterIndex, RowCache, SEGMENT_ROW_COUNT};
use vecgraft_model::Value;
use vecgraft_state::catalog::IndexId;
use vecgraft_state::reply_budget::RetainedCharge;

pub(super) type ValueId = u32;
/// An index, and the index of a field in its schema.
type FieldId = (IndexId, usize);

pub(super) const UNKNOWN_ID: ValueId = 0;
const MISSING_ID: ValueId = 1;
/// Bounds the counters of one aggregation, and the hold of a dictionary's lock while it grows.
const MAX_VALUE_COUNT: usize = 1 << 20;
const MAX_VALUE_BYTES: usize = 256;
/// A column is freed after this long without a read. A dictionary that is full is replaced at this age.
const CACHE_TIMEOUT: Duration = Duration::from_secs(600);

static DICTIONARIES: LazyLock<Mutex<HashMap<FieldId, Weak<Dictionary>>>> =
    LazyLock::new(Mutex::default);
/// Owns the columns, each of which a segment refers to.
static COLUMNS: Mutex<Vec<Arc<ValueColumn>>> = Mutex::new(Vec::new());

/// The values of one field in all segments. It only grows.
pub(super) struct Dictionary {
    creation_time: Instant,
    pub entries: RwLock<DictionaryEntries>,
}

#[derive(Default)]
pub(super) struct DictionaryEntries {
    /// By id.
    pub values: Vec<Value>,
    ids: HashMap<Bytes, ValueId>,
    is_full: bool,
    charge: RetainedCharge,
}

impl Dictionary {
    pub fn open_dictionary(index_id: IndexId, field_index: usize) -> Arc<Self> {
        let mut dictionaries = DICTIONARIES.lock();
        let entry = dictionaries.entry((index_id, field_index)).or_default();
        let is_usable = |own: &Arc<Self>| {
            own.creation_time.elapsed() < CACHE_TIMEOUT || !own.entries.read().is_full
        };
        entry.upgrade().filter(is_usable).unwrap_or_else(|| {
            let dictionary = Arc::new(Self {
                creation_time: Instant::now(),
                entries: RwLock::new(DictionaryEntries {
                    values: vec![Value::Missing; MISSING_ID as usize + 1],
                    ..DictionaryEntries::default()
                }),
            });
            *entry = Arc::downgrade(&dictionary);
            dictionary
        })
    }

    /// Returns the column of a segment, or `None` if the index has no such segment.
    pub fn open_column(
        self: &Arc<Self>,
        filter: &FilterIndex,
        segment_index: usize,
        field_index: usize,
    ) -> Option<Arc<ValueColumn>> {
        let mut reference = filter.lock_row_cache(segment_index, field_index)?;
        let column = (reference.as_ref().and_then(Weak::upgrade))
            .and_then(|cache| {
                (cache as Arc<dyn Any + Send + Sync>)
                    .downcast::<ValueColumn>()
                    .ok()
            })
            .filter(|column| Arc::ptr_eq(&column.dictionary, self));
        if let Some(column) = column {
            *column.read_time.lock() = Instant::now();
            return Some(column);
        }
        let column = Arc::new(ValueColumn {
            dictionary: self.clone(),
            read_time: Mutex::new(Instant::now()),
            ids: RwLock::default(),
        });
        *reference = Some(Arc::downgrade(&column) as _);
        drop(reference);
        COLUMNS.lock().push(column.clone());
        Some(column)
    }
}

impl DictionaryEntries {
    /// Returns `UNKNOWN_ID` if the dictionary cannot hold `value`.
    pub fn intern_value(&mut self, value: Option<&[u8]>) -> ValueId {
        let Some(text) = value else { return MISSING_ID };
        if let Some(&id) = self.ids.get(text) {
            return id;
        }
        if text.len() > MAX_VALUE_BYTES || self.is_full {
            return UNKNOWN_ID;
        }
        let (text, id) = (Bytes::copy_from_slice(text), self.values.len() as ValueId);
        let value = Value::Text(text.clone());
        self.is_full = self.values.len() == MAX_VALUE_COUNT
            || !self
                .charge
                .try_add_cache_bytes(value.count_bytes() + 3 * size_of::<Value>());
        if self.is_full {
            return UNKNOWN_ID;
        }
        self.values.push(value);
        self.ids.insert(text, id);
        id
    }
}

pub(super) struct ValueColumn {
    dictionary: Arc<Dictionary>,
    read_time: Mutex<Instant>,
    /// By the row's offset in its segment.
    ids: RwLock<(Vec<ValueId>, RetainedCharge)>,
}

fn get_offset(row: u32) -> usize {
    (row % SEGMENT_ROW_COUNT) as usize
}

impl ValueColumn {
    pub fn read_ids(&self, rows: &[u32], output: &mut Vec<ValueId>) {
        let ids = &self.ids.read().0;
        output.extend(
            rows.iter()
                .map(|&row| ids.get(get_offset(row)).copied().unwrap_or(UNKNOWN_ID)),
        );
    }

    /// Stores the ids that `list_entries` returns for rows up to `last_row`, if memory allows.
    pub fn fill_ids<Error>(
        &self,
        last_row: u32,
        list_entries: impl FnOnce() -> Result<Vec<(u32, ValueId)>, Error>,
    ) -> Result<(), Error> {
        let (ids, charge) = &mut *self.ids.write();
        let added_count = (get_offset(last_row) + 1)
            .next_power_of_two()
            .saturating_sub(ids.len());
        if charge.try_add_cache_bytes(added_count * size_of::<ValueId>()) {
            ids.reserve_exact(added_count);
            ids.resize(ids.len() + added_count, UNKNOWN_ID);
            list_entries()?
                .into_iter()
                .for_each(|(row, id)| ids[get_offset(row)] = id);
        }
        Ok(())
    }
}

impl RowCache for ValueColumn {
    fn invalidate_rows(&self, rows: &[u32]) {
        let ids = &mut self.ids.write().0;
        for &row in rows {
            ids.get_mut(get_offset(row))
                .into_iter()
                .for_each(|id| *id = UNKNOWN_ID);
        }
    }
}

/// Frees the cached values that no aggregation has read for `CACHE_TIMEOUT`.
pub fn remove_idle_value_caches() {
    let is_idle = |column: &mut Arc<ValueColumn>| column.read_time.lock().elapsed() > CACHE_TIMEOUT;
    let idle_columns = Vec::from_iter(COLUMNS.lock().extract_if(.., is_idle));
    drop(idle_columns);
    DICTIONARIES
        .lock()
        .retain(|_, dictionary| dictionary.strong_count() > 0);
}
