//! The rows of one segment that have one term.

use roaring::RoaringBitmap;
use std::borrow::Cow;
use vecgraft_memory::prefetch_bytes;

/// A longer list becomes a bitmap, which needs five allocations but only 2 bytes for each row.
const MAX_LIST_LENGTH: usize = 256;
/// A full list grows by at most this many rows, so that no write doubles all lists of its terms.
pub(crate) const MAX_LIST_GROWTH: usize = 16;
/// A shorter bitmap becomes a list. The gap keeps a term from changing its form with every write.
const MIN_BITMAP_LENGTH: u64 = 64;
/// Approximate heap bytes of a bitmap with four containers, without its values.
const BITMAP_OVERHEAD_BYTES: usize = 160;

/// A list that is this many times as long as another is searched, and not merged with it.
const MAX_MERGE_RATIO: usize = 8;

/// Most terms are rare, and unique ones, such as ids, need no allocation.
pub(crate) enum Postings {
    Single(u32),
    /// Ascending.
    List(Vec<u32>),
    Bitmap(Box<RoaringBitmap>),
}

impl Default for Postings {
    fn default() -> Self {
        Self::List(Vec::new())
    }
}

impl Postings {
    #[inline]
    pub fn contains_row(&self, row: u32) -> bool {
        match self {
            Self::Single(only_row) => *only_row == row,
            Self::List(rows) => rows.binary_search(&row).is_ok(),
            Self::Bitmap(rows) => rows.contains(row),
        }
    }

    #[inline]
    pub fn prefetch_rows(&self) {
        match self {
            Self::Single(_) => {}
            Self::List(rows) => prefetch_bytes(rows.as_ptr().cast(), size_of_val(&rows[..])),
            Self::Bitmap(rows) => prefetch_bytes(std::ptr::from_ref(&**rows).cast(), 1),
        }
    }

    /// Counts those of the ascending `rows` that have the term.
    pub fn count_common_rows(&self, rows: &[u32]) -> usize {
        match self {
            Self::Single(row) => rows.binary_search(row).is_ok().into(),
            _ => rows.iter().filter(|&&row| self.contains_row(row)).count(),
        }
    }

    /// Replaces `indexes` by those of the ascending `rows` that have the term, in order.
    pub fn find_common_rows(&self, rows: &[u32], indexes: &mut Vec<u32>) {
        indexes.clear();
        let (Some(&first_row), Some(&last_row)) = (rows.first(), rows.last()) else {
            return;
        };
        match self {
            Self::Single(row) => intersect_lists(rows, std::slice::from_ref(row), indexes),
            Self::List(own_rows) => intersect_lists(rows, own_rows, indexes),
            Self::Bitmap(own_rows) => {
                let own_count = own_rows.range_cardinality(first_row..=last_row) as usize;
                if own_count > MAX_MERGE_RATIO * rows.len() {
                    let is_common = |&index: &u32| own_rows.contains(rows[index as usize]);
                    return indexes.extend((0..rows.len() as u32).filter(is_common));
                }
                let mut listed_rows = vec![0; own_count];
                _ = own_rows.range(first_row..).next_many(&mut listed_rows);
                intersect_lists(rows, &listed_rows, indexes);
            }
        }
    }

    /// Returns whether a row that is not among the ascending `rows` has the term.
    pub fn has_other_row(&self, rows: &[u32]) -> bool {
        let is_other = |row: u32| rows.binary_search(&row).is_err();
        match self {
            Self::Single(row) => is_other(*row),
            Self::List(own_rows) => own_rows.iter().copied().any(is_other),
            Self::Bitmap(own_rows) => own_rows.iter().any(is_other),
        }
    }

    pub fn get_document_count(&self) -> u64 {
        match self {
            Self::Single(_) => 1,
            Self::List(rows) => rows.len() as u64,
            Self::Bitmap(rows) => rows.len(),
        }
    }

    pub fn to_bitmap(&self) -> Cow<'_, RoaringBitmap> {
        match self {
            Self::Single(only_row) => Cow::Owned(RoaringBitmap::from([*only_row])),
            Self::List(rows) => Cow::Owned(create_bitmap(rows)),
            Self::Bitmap(rows) => Cow::Borrowed(rows),
        }
    }

    /// `new_rows` must be ascending and distinct.
    pub fn insert_rows(&mut self, new_rows: &[u32]) {
        if let Self::List(rows) = self
            && !rows.is_empty()
            && (rows.capacity() + 1..=MAX_LIST_LENGTH).contains(&(rows.len() + new_rows.len()))
        {
            rows.reserve_exact(rows.len().min(MAX_LIST_GROWTH).max(new_rows.len()));
        }
        match (&mut *self, new_rows) {
            (Self::List(rows), &[only_row]) if rows.is_empty() => *self = Self::Single(only_row),
            (Self::Single(only_row), [row]) if row == only_row => {}
            (Self::Single(only_row), _) => {
                let mut rows = Vec::with_capacity(new_rows.len() + 1);
                rows.push(*only_row);
                *self = Self::List(rows);
                self.insert_rows(new_rows);
            }
            (Self::List(rows), _) if rows.len() + new_rows.len() > MAX_LIST_LENGTH => {
                *self = Self::Bitmap(Box::new(create_bitmap(new_rows) | create_bitmap(rows)));
            }
            (Self::List(rows), _) if rows.last() < new_rows.first() => rows.extend(new_rows),
            (Self::List(rows), _) => {
                for &row in new_rows {
                    if let Err(index) = rows.binary_search(&row) {
                        rows.insert(index, row);
                    }
                }
            }
            (Self::Bitmap(rows), _) if new_rows.len() > MAX_LIST_LENGTH => {
                **rows |= create_bitmap(new_rows)
            }
            // `try_push` would scan a dense container for its maximum.
            (Self::Bitmap(rows), _) => rows.extend(new_rows),
        }
    }

    /// Returns false if `row` is absent.
    pub fn remove_row(&mut self, row: u32) -> bool {
        match self {
            Self::Single(only_row) if *only_row != row => return false,
            Self::Single(_) => *self = Self::default(),
            Self::List(rows) => match rows.binary_search(&row) {
                Ok(index) => {
                    rows.remove(index);
                    if rows.capacity() > rows.len() + 2 * MAX_LIST_GROWTH {
                        *rows = rows.to_vec();
                    }
                }
                Err(_) => return false,
            },
            Self::Bitmap(rows) => {
                if !rows.remove(row) {
                    return false;
                }
                if rows.len() < MIN_BITMAP_LENGTH {
                    *self = Self::List(rows.iter().collect());
                }
            }
        }
        true
    }

    /// Returns an estimate of the heap bytes.
    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Single(_) => 0,
            Self::List(rows) => rows.capacity() * size_of::<u32>(),
            Self::Bitmap(rows) => size_of::<RoaringBitmap>() + count_bitmap_bytes(rows),
        }
    }
}

/// Returns an estimate of the heap bytes of a bitmap within one segment.
pub(crate) fn count_bitmap_bytes(rows: &RoaringBitmap) -> usize {
    usize::from(!rows.is_empty()) * (BITMAP_OVERHEAD_BYTES + rows.serialized_size())
}

/// Appends the index in `rows` of each row that `others` has too. Both lists ascend.
fn intersect_lists(rows: &[u32], others: &[u32], indexes: &mut Vec<u32>) {
    if rows.len() > MAX_MERGE_RATIO * others.len() {
        let found_indexes = others.iter().filter_map(|row| rows.binary_search(row).ok());
        return indexes.extend(found_indexes.map(|index| index as u32));
    }
    if others.len() > MAX_MERGE_RATIO * rows.len() {
        let is_common = |&index: &u32| others.binary_search(&rows[index as usize]).is_ok();
        return indexes.extend((0..rows.len() as u32).filter(is_common));
    }
    indexes.resize(rows.len(), 0);
    let (mut index, mut other_index, mut common_count) = (0, 0, 0);
    while let (Some(row), Some(other)) = (rows.get(index), others.get(other_index)) {
        indexes[common_count] = index as u32;
        common_count += usize::from(row == other);
        index += usize::from(row <= other);
        other_index += usize::from(other <= row);
    }
    indexes.truncate(common_count);
}

fn create_bitmap(rows: &[u32]) -> RoaringBitmap {
    RoaringBitmap::from_sorted_iter(rows.iter().copied())
        .expect("rows must be ascending and distinct")
}
