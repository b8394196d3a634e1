//! A parsed `FT.AGGREGATE` request, and its result.

use crate::{SearchRequest, SearchResponse, SortOrder};
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub const MAX_GROUP_PROPERTY_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq)]
pub struct AggregateRequest {
    /// Selects the first rows. Its projection is that of `LOAD`; its order and page are unused.
    pub search: SearchRequest,
    pub steps: Vec<AggregateStep>,
    pub cursor: Option<CursorOptions>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum AggregateStep {
    Group(Grouping),
    Arrange(Arrangement),
}

/// One `GROUPBY` and its reducers.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Grouping {
    pub properties: Vec<Bytes>,
    pub reducers: Vec<Reducer>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Reducer {
    /// `None` for `COUNT`.
    pub input: Option<(Statistic, Bytes)>,
    pub alias: Bytes,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Statistic {
    Minimum,
    Maximum,
    Sum,
    Average,
}

/// The `SORTBY` and the `LIMIT` between two groupings.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Arrangement {
    pub sort_orders: Vec<SortOrder>,
    /// The ranks of the rows that remain.
    pub page: Range<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CursorOptions {
    pub page_length: usize,
    pub max_idle_time: Duration,
}

/// The whole result of an aggregation.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AggregateResponse {
    /// Each hit is a row. Its total is the row count before the last `LIMIT`.
    pub rows: SearchResponse,
    /// The hits of `rows` that belong to the result, in its order.
    pub row_indexes: Vec<u32>,
    /// The first properties of each row, in order. One that a row lacks is nil in the reply.
    pub group_properties: Vec<Bytes>,
}

/// One reply to `FT.AGGREGATE` or `FT.CURSOR READ`.
#[derive(Clone, Debug, PartialEq)]
pub struct AggregatePage {
    pub response: Arc<AggregateResponse>,
    /// A range of `response.row_indexes`.
    pub ranks: Range<usize>,
    /// Set if the request has a cursor. It is 0 on the last page.
    pub cursor_id: Option<u64>,
}
