//! The rows of one `SORTBY`.

use super::memory::PipelineMemory;
use std::cmp::Ordering;
use std::ops::Range;
use vecgraft_model::{CommandError, Value};

/// An absent value comes last in either direction.
#[inline]
pub(super) fn compare_sort_values(left: &Value, right: &Value, is_descending: bool) -> Ordering {
    match (left.is_absent(), right.is_absent()) {
        (false, false) if is_descending => right.cmp(left),
        (false, false) => left.cmp(right),
        (is_left_absent, is_right_absent) => is_left_absent.cmp(&is_right_absent),
    }
}

/// Keeps at most twice the rows up to the end of the page. Rows with equal values keep their order.
pub(super) struct RowSorter {
    /// The slot index of each property, and whether it is descending.
    pub orders: Vec<(usize, bool)>,
    pub page: Range<usize>,
    rows: Vec<Vec<Value>>,
    /// Whether the first `page.end` of `rows` are sorted.
    has_full_page: bool,
}

fn count_row_bytes(row: &[Value]) -> usize {
    3 * size_of::<Vec<Value>>() + row.iter().map(Value::count_bytes).sum::<usize>()
}

fn compare_rows(orders: &[(usize, bool)], left: &[Value], right: &[Value]) -> Ordering {
    (orders.iter())
        .map(|&(index, is_descending)| {
            compare_sort_values(&left[index], &right[index], is_descending)
        })
        .find(|ordering| ordering.is_ne())
        .unwrap_or(Ordering::Equal)
}

impl RowSorter {
    pub fn new(orders: Vec<(usize, bool)>, page: Range<usize>) -> Self {
        Self {
            orders,
            page,
            rows: Vec::new(),
            has_full_page: false,
        }
    }

    pub fn add_row(
        &mut self,
        row: &[Value],
        memory: &mut PipelineMemory,
    ) -> Result<(), CommandError> {
        let end_rank = self.page.end;
        if end_rank == 0
            || self.has_full_page
                && compare_rows(&self.orders, row, &self.rows[end_rank - 1]).is_ge()
        {
            return Ok(());
        }
        memory.add_bytes(count_row_bytes(row))?;
        self.rows.push(row.to_vec());
        if self.rows.len() / 2 >= end_rank {
            self.rows
                .sort_by(|left, right| compare_rows(&self.orders, left, right));
            memory.remove_bytes(
                self.rows
                    .drain(end_rank..)
                    .map(|row| count_row_bytes(&row))
                    .sum(),
            );
            self.has_full_page = true;
        }
        Ok(())
    }

    pub fn into_rows(mut self) -> impl Iterator<Item = Vec<Value>> {
        self.rows
            .sort_by(|left, right| compare_rows(&self.orders, left, right));
        self.rows
            .into_iter()
            .take(self.page.end)
            .skip(self.page.start)
    }
}
