//! A parsed `FT.AGGREGATE` request, and its result.

use crate::{Position, ReturnField, SearchRequest, SortOrder, Value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq)]
pub struct AggregateRequest {
    /// Selects the first rows. Its projection, order and page are unused.
    pub search: SearchRequest,
    pub pipeline: Pipeline,
    pub cursor: Option<CursorOptions>,
}

/// The steps that transform the hits of a search.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pipeline {
    pub loaded_fields: Vec<ReturnField>,
    /// `LOAD *`.
    pub loads_all_fields: bool,
    pub steps: Vec<PipelineStep>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum PipelineStep {
    Apply {
        expression: Expression,
        alias: Bytes,
    },
    Filter(Expression),
    Group {
        properties: Vec<Bytes>,
        reducers: Vec<Reducer>,
    },
    /// `SORTBY` and `LIMIT`. `page` has the ranks of the rows that remain.
    Arrange {
        sort_orders: Vec<SortOrder>,
        page: Range<usize>,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Reducer {
    pub function: ReducerFunction,
    /// The input, unless the function is `Count`. Then the `BY` property of `FirstValue`, if any.
    pub properties: Vec<Bytes>,
    pub alias: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReducerFunction {
    Count,
    CountDistinct,
    Minimum,
    Maximum,
    Sum,
    Average,
    StandardDeviation,
    Quantile { fraction: f64 },
    ToList,
    FirstValue { is_descending: bool },
    RandomSample { sample_size: usize },
}

/// An expression of `APPLY` or `FILTER`.
#[derive(Clone, Debug, PartialEq)]
pub enum Expression {
    Literal(Value),
    Property(Bytes),
    /// A function by its name in lower case, or an operator by its symbol.
    Call {
        name: String,
        arguments: Vec<Expression>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CursorOptions {
    pub page_row_count: usize,
    pub idle_timeout: Duration,
}

/// The rows of a pipeline, or one page of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AggregateResponse {
    pub position: Position,
    /// The number of rows if the last `LIMIT` removed none.
    pub total_count: u64,
    row_count: usize,
    value_count: usize,
    /// Each row is a serialized list of names and values, which takes a fifth of their memory.
    rows: Bytes,
}

/// Collects the rows of an [`AggregateResponse`].
#[derive(Default)]
pub struct RowWriter {
    row_count: usize,
    value_count: usize,
    rows: Vec<u8>,
}

fn count_values<'a>(values: impl Iterator<Item = &'a Value>) -> usize {
    let count_own = |value: &Value| match value {
        Value::List(elements) => 1 + count_values(elements.iter()),
        _ => 1,
    };
    values.map(count_own).sum()
}

impl RowWriter {
    pub fn push_row(&mut self, fields: &[(&[u8], &Value)]) {
        self.row_count += 1;
        self.value_count += count_values(fields.iter().map(|&(_, value)| value));
        postcard::to_io(fields, &mut self.rows).expect("writing to a Vec cannot fail");
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.rows.len()
    }

    pub fn into_response(self, position: Position, total_count: u64) -> AggregateResponse {
        AggregateResponse {
            position,
            total_count,
            row_count: self.row_count,
            value_count: self.value_count,
            rows: self.rows.into_boxed_slice().into(),
        }
    }
}

type DecodedRow<'a> = Vec<(&'a [u8], Value)>;

fn take_row<'a>(rows: &mut &'a [u8]) -> DecodedRow<'a> {
    let row;
    (row, *rows) = postcard::take_from_bytes(rows).expect("RowWriter has written the row");
    row
}

impl AggregateResponse {
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.rows.len()
    }

    /// Returns an upper bound of the reply's size in either version of RESP.
    pub fn get_max_encoded_bytes(&self) -> usize {
        const REPLY_FRAME_BYTES: usize = 256;
        const ROW_FRAME_BYTES: usize = 48;
        /// The frames of a name and a value, and what a number's digits add to its 8 bytes.
        const VALUE_FRAME_BYTES: usize = 28;
        REPLY_FRAME_BYTES
            + self.rows.len()
            + self.row_count * ROW_FRAME_BYTES
            + self.value_count * VALUE_FRAME_BYTES
    }

    pub fn list_rows(&self) -> impl Iterator<Item = DecodedRow<'_>> {
        let mut rows = &self.rows[..];
        (0..self.row_count).map(move |_| take_row(&mut rows))
    }

    /// Removes and returns up to `max_row_count` leading rows, and none after `max_bytes` of them.
    pub fn take_page(&mut self, max_row_count: usize, max_bytes: usize) -> Self {
        let (mut page, mut rows) = (Self::default(), &self.rows[..]);
        while page.row_count < max_row_count.min(self.row_count)
            && self.rows.len() - rows.len() < max_bytes
        {
            page.row_count += 1;
            page.value_count += count_values(take_row(&mut rows).iter().map(|(_, value)| value));
        }
        page.rows = self.rows.split_to(self.rows.len() - rows.len());
        (page.position, page.total_count) = (self.position, self.total_count);
        self.row_count -= page.row_count;
        self.value_count -= page.value_count;
        page
    }

    /// Returns the form in which all rows of a cursor travel to the process that holds the cursor.
    pub fn encode_for_cursor(&self) -> Bytes {
        postcard::to_stdvec(self)
            .expect("a response is serializable")
            .into()
    }

    pub fn decode_for_cursor(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).expect("bytes must be from encode_for_cursor")
    }
}
