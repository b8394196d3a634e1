//! Sets of the rows of one segment, as an evaluation builds them.

use crate::postings::Postings;
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_index, get_segment_rows};
use roaring::RoaringBitmap;

/// A larger set is cheaper as a bitmap: Roaring stores it as bits, and a smaller one as sorted arrays.
pub(crate) const MAX_LIST_LENGTH: usize = SEGMENT_ROW_COUNT as usize / 8;
/// Up to this length a comparison sort costs less than the counters of a radix sort.
const MAX_COMPARISON_SORT_LENGTH: usize = 96;
/// Up to this length a sort costs less than a pass over the bits of a segment.
const MAX_SORTED_LENGTH: usize = 2048;
/// This many lookups in a bitmap cost less than clearing the bits of a segment.
const MAX_LOOKUP_COUNT: usize = 32;
/// A lookup in a sparse bitmap is a binary search, and costs as much as listing this many of its rows.
const ROWS_PER_LOOKUP: usize = 24;
const DIGIT_BITS: u32 = SEGMENT_ROW_COUNT.ilog2().div_ceil(2);
const WORD_COUNT: usize = (SEGMENT_ROW_COUNT / u64::BITS) as usize;
/// The rows that `RowBits::append_selected` tests between two appends.
const CHUNK_LENGTH: usize = 256;

/// One bit for each row of a segment. It uses only the offset of a row in its segment.
pub(crate) struct RowBits(Box<[u64; WORD_COUNT]>);

impl RowBits {
    pub fn new() -> Self {
        Self((vec![0; WORD_COUNT].try_into()).expect("the vector must have WORD_COUNT words"))
    }

    #[inline(always)]
    pub fn contains_row(&self, row: u32) -> bool {
        self.0[row as usize / 64 % WORD_COUNT] >> (row % 64) & 1 == 1
    }

    #[inline]
    pub fn insert_rows(&mut self, rows: &[u32]) {
        let words = &mut *self.0;
        for &row in rows {
            words[row as usize / 64 % WORD_COUNT] |= 1 << (row % 64);
        }
    }

    /// Appends those of `rows` whose bits are set to `output`, as rows of the segment at `first_row`.
    #[inline]
    pub fn append_selected(&self, rows: &[u32], first_row: u32, output: &mut Vec<u32>) {
        for chunk in rows.chunks(CHUNK_LENGTH) {
            let (mut selected, mut count) = ([0; CHUNK_LENGTH], 0);
            for &row in chunk {
                selected[count % CHUNK_LENGTH] = row;
                count += usize::from(self.contains_row(row));
            }
            output.extend(
                selected[..count]
                    .iter()
                    .map(|row| first_row + row % SEGMENT_ROW_COUNT),
            );
        }
    }

    pub fn to_bitmap(&self, first_row: u32) -> RoaringBitmap {
        RoaringBitmap::from_lsb0_bytes(first_row, bytemuck::cast_slice(&self.0[..]))
    }
}

#[derive(Clone)]
pub(crate) enum Rows {
    /// Distinct, in any order.
    List(Vec<u32>),
    Bitmap(RoaringBitmap),
}

impl Default for Rows {
    fn default() -> Self {
        Self::List(Vec::new())
    }
}

impl Rows {
    pub fn count_rows(&self) -> usize {
        match self {
            Self::List(rows) => rows.len(),
            Self::Bitmap(rows) => rows.len() as usize,
        }
    }

    pub fn into_list(self) -> Vec<u32> {
        match self {
            Self::List(rows) => rows,
            Self::Bitmap(bitmap) => {
                let mut rows = Vec::new();
                append_bitmap(&bitmap, &mut rows);
                rows
            }
        }
    }

    pub fn into_bitmap(self) -> RoaringBitmap {
        match self {
            Self::List(mut rows) if rows.len() <= MAX_SORTED_LENGTH => {
                sort_rows(&mut rows);
                RoaringBitmap::from_sorted_iter(rows).expect("rows must be distinct")
            }
            Self::List(rows) => {
                let mut bits = RowBits::new();
                bits.insert_rows(&rows);
                bits.to_bitmap(rows[0] - rows[0] % SEGMENT_ROW_COUNT)
            }
            Self::Bitmap(rows) => rows,
        }
    }

    /// Keeps the rows that are among `others`, or with `is_negated` those that are not.
    pub fn restrict_rows(self, others: Self, is_negated: bool) -> Self {
        match (self, others) {
            (Self::List(mut rows), Self::List(others)) => {
                let mut bits = RowBits::new();
                bits.insert_rows(&others);
                retain_listed(&mut rows, |row| bits.contains_row(row) != is_negated);
                Self::List(rows)
            }
            (Self::Bitmap(rows), others @ Self::List(_)) if !is_negated => {
                others.restrict_to_bitmap(&rows, false)
            }
            (rows, others) => rows.restrict_to_bitmap(&others.into_bitmap(), is_negated),
        }
    }

    pub fn restrict_to_bitmap(mut self, others: &RoaringBitmap, is_negated: bool) -> Self {
        match &mut self {
            Self::List(rows) if let Some(others) = list_sparse_rows(others, rows) => {
                return self.restrict_rows(Self::List(others), is_negated);
            }
            Self::List(rows) => retain_listed(rows, |row| others.contains(row) != is_negated),
            Self::Bitmap(rows) if is_negated => *rows -= others,
            Self::Bitmap(rows) => *rows &= others,
        }
        self
    }
}

/// Unites sets in time proportional to the sum of their sizes, however many they are.
#[derive(Default)]
pub(crate) struct RowUnion {
    /// Its rows may repeat.
    list: Vec<u32>,
    bitmap: RoaringBitmap,
}

impl RowUnion {
    pub fn add_postings(&mut self, postings: &Postings) {
        match postings {
            Postings::Single(row) => self.add_list(&[*row]),
            Postings::List(rows) => self.add_list(rows),
            Postings::Bitmap(rows) => self.add_bitmap(rows),
        }
    }

    pub fn add_list(&mut self, rows: &[u32]) {
        self.list.extend_from_slice(rows);
        self.limit_list();
    }

    pub fn add_bitmap(&mut self, rows: &RoaringBitmap) {
        // A union of two sorted arrays copies both.
        match rows.len().max(self.bitmap.len()) as usize > MAX_LIST_LENGTH / 2 {
            true => self.bitmap |= rows,
            false => append_bitmap(rows, &mut self.list),
        }
        self.limit_list();
    }

    fn limit_list(&mut self) {
        if self.list.len() > MAX_LIST_LENGTH {
            self.bitmap |= Rows::List(std::mem::take(&mut self.list)).into_bitmap();
        }
    }

    /// A list in the result ascends.
    pub fn finish_rows(mut self) -> Rows {
        let rows = &mut self.list;
        if rows.len() <= MAX_SORTED_LENGTH {
            sort_rows(rows);
            rows.dedup();
            if self.bitmap.is_empty() {
                return Rows::List(self.list);
            }
        }
        Rows::Bitmap(self.bitmap | Rows::List(self.list).into_bitmap())
    }
}

/// Lists the rows of `bitmap` in the segment of `rows`, if that is cheaper than looking each of `rows` up.
fn list_sparse_rows(bitmap: &RoaringBitmap, rows: &[u32]) -> Option<Vec<u32>> {
    let first_row = rows.first().filter(|_| rows.len() > MAX_LOOKUP_COUNT)?;
    let segment_rows = get_segment_rows(get_segment_index(*first_row));
    let row_count = bitmap.range_cardinality(segment_rows.clone()) as usize;
    (row_count <= MAX_LIST_LENGTH.min(ROWS_PER_LOOKUP * rows.len())).then(|| {
        let mut listed_rows = vec![0; row_count];
        _ = bitmap.range(segment_rows).next_many(&mut listed_rows);
        listed_rows
    })
}

pub fn append_bitmap(bitmap: &RoaringBitmap, rows: &mut Vec<u32>) {
    let start = rows.len();
    rows.resize(start + bitmap.len() as usize, 0);
    _ = bitmap.iter().next_many(&mut rows[start..]);
}

/// Like `Vec::retain`, without a branch on the unpredictable `is_kept`.
#[inline(always)]
pub(crate) fn retain_listed(rows: &mut Vec<u32>, is_kept: impl Fn(u32) -> bool) {
    let (slice, mut kept_count) = (&mut rows[..], 0);
    for index in 0..slice.len() {
        let row = slice[index];
        slice[kept_count] = row;
        kept_count += usize::from(is_kept(row));
    }
    rows.truncate(kept_count);
}

/// Sorts rows of one segment in linear time.
pub(crate) fn sort_rows(rows: &mut [u32]) {
    if rows.len() <= MAX_COMPARISON_SORT_LENGTH {
        rows.sort_unstable();
    } else if !rows.is_sorted() {
        let mut counts = [[0; 1 << DIGIT_BITS]; 2];
        for &row in &*rows {
            counts[0][get_digit(row, 0)] += 1;
            counts[1][get_digit(row, 1)] += 1;
        }
        let mut buffer = vec![0; rows.len()];
        sort_by_digit(rows, &mut buffer, &mut counts, 0);
        sort_by_digit(&buffer, rows, &mut counts, 1);
    }
}

#[inline(always)]
fn get_digit(row: u32, index: usize) -> usize {
    (row >> (DIGIT_BITS * index as u32)) as usize % (1 << DIGIT_BITS)
}

#[inline(always)]
fn sort_by_digit(
    rows: &[u32],
    output: &mut [u32],
    counts: &mut [[u32; 1 << DIGIT_BITS]; 2],
    index: usize,
) {
    let (starts, mut row_count) = (&mut counts[index], 0);
    for start in &mut *starts {
        row_count += std::mem::replace(start, row_count);
    }
    for &row in rows {
        let start = &mut starts[get_digit(row, index)];
        output[*start as usize] = row;
        *start += 1;
    }
}
