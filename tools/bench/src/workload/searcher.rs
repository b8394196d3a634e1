//! KNN searches.

use super::SharedState;
use super::schema::{CONTENT_FIELDS, INDEX_NAME, parse_brand, parse_content, parse_key};
use crate::client::driver::Client;
use crate::client::resp::{Reply, encode_command, parse_number};
use crate::dataset::filter::{Filter, FilterKind};
use crate::history::{EventKind, Hit, IndexedFields, Search};
use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::ops::{Range, RangeFrom};
use std::sync::Arc;

/// In the marketplace workload, a query's class replaces `neighbor_count` and `filter_kind`.
#[derive(Clone, Copy, Debug)]
pub struct SearchOptions {
    pub neighbor_count: u32,
    pub ef_runtime: Option<u32>,
    pub epsilon: Option<f64>,
    pub timeout_ms: Option<u32>,
    pub filter_kind: FilterKind,
    /// Returns every field of each hit, not only its score.
    pub returns_contents: bool,
    /// Fraction of the answers that enter the history. Failures always do.
    pub recorded_fraction: f64,
    /// Fraction of the searches that are sent twice in one transaction. The second answer is recorded.
    pub transaction_fraction: f64,
}

impl Default for SearchOptions {
    fn default() -> Self {
        Self {
            neighbor_count: 10,
            ef_runtime: None,
            epsilon: None,
            timeout_ms: None,
            filter_kind: FilterKind::None,
            returns_contents: false,
            recorded_fraction: 1.0,
            transaction_fraction: 0.0,
        }
    }
}

/// A searcher's request indexes. Except in `Once`, `Dataset::select_query` maps them to queries.
pub enum QueryOrder {
    Once(Range<u64>),
    Endless(RangeFrom<u64>),
    /// The index follows the scheduled time, so that searchers of equal rate send the same query
    /// at the same time, whenever they started. Their nodes' recalls are compared query by query.
    Clock {
        first_index: u64,
        searches_per_second: f64,
    },
}

pub struct Searcher {
    shared: Arc<SharedState>,
    options: SearchOptions,
    order: QueryOrder,
    rng: SmallRng,
    /// The optional attributes of the KNN clause.
    effort_attributes: String,
}

#[derive(Clone, Copy)]
pub struct SearchRequest {
    query_index: u32,
    filter: Filter,
    neighbor_count: u32,
    returns_indexed_fields: bool,
    is_transaction: bool,
    is_recorded: bool,
}

impl Searcher {
    pub fn new(shared: Arc<SharedState>, options: SearchOptions, order: QueryOrder) -> Self {
        let (QueryOrder::Once(Range {
            start: first_index, ..
        })
        | QueryOrder::Endless(RangeFrom { start: first_index })
        | QueryOrder::Clock { first_index, .. }) = order;
        let effort = options
            .ef_runtime
            .map(|ef_runtime| format!(" EF_RUNTIME {ef_runtime}"));
        let epsilon = options.epsilon.map(|epsilon| format!(" EPSILON {epsilon}"));
        Self {
            rng: SmallRng::seed_from_u64(shared.seed ^ first_index),
            effort_attributes: effort.unwrap_or_default() + &epsilon.unwrap_or_default(),
            shared,
            options,
            order,
        }
    }

    fn parse_search(
        &self,
        request: &SearchRequest,
        position: u64,
        reply: &Reply,
    ) -> Result<Search> {
        let (total, elements) = reply
            .get_elements()?
            .split_first()
            .context("search reply is empty")?;
        let total_count = total.get_integer()?;
        ensure!(
            elements.len() as i64 == 2 * total_count,
            "search total is {total_count}, but {} elements follow",
            elements.len()
        );
        let mut search = Search {
            query_index: request.query_index,
            filter: request.filter,
            neighbor_count: request.neighbor_count,
            indexed_fields: Vec::new(),
            position,
            hits: Vec::with_capacity(elements.len() / 2),
            contents: Vec::with_capacity(
                usize::from(self.options.returns_contents) * elements.len() / 2,
            ),
        };
        for [key, fields] in elements.as_chunks().0 {
            let pairs = fields.get_elements()?.as_chunks::<2>().0;
            let find_value = |name: &[u8]| {
                let pair = pairs
                    .iter()
                    .find(|pair| pair[0].get_bytes().is_ok_and(|bytes| bytes == name));
                pair.and_then(|pair| pair[1].get_bytes().ok())
            };
            let hit_position: u64 =
                parse_number(find_value(b"__position").context("hit has no __position")?)?;
            ensure!(
                hit_position == position,
                "__position is {hit_position}: expected {position}"
            );
            search.hits.push(Hit {
                key: parse_key(key.get_bytes()?)?,
                score: parse_number(find_value(b"score").context("hit has no score")?)?,
            });
            if request.returns_indexed_fields {
                search.indexed_fields.push(IndexedFields {
                    brand: parse_brand(find_value(b"brand").context("hit has no brand")?)?,
                    price: parse_number(find_value(b"price").context("hit has no price")?)?,
                });
            }
            if self.options.returns_contents {
                search
                    .contents
                    .push(parse_content(CONTENT_FIELDS.map(find_value))?);
            }
        }
        Ok(search)
    }
}

impl Client for Searcher {
    type Request = SearchRequest;

    fn encode_request(
        &mut self,
        scheduled_us: u64,
        output: &mut Vec<u8>,
    ) -> Option<(Self::Request, usize)> {
        let queries = &self.shared.queries;
        let select_query = |index| self.shared.dataset.select_query(index, queries);
        let query_index = match &mut self.order {
            QueryOrder::Once(indexes) => (indexes.next()? % u64::from(queries.get_count())) as u32,
            QueryOrder::Endless(indexes) => select_query(indexes.next()?),
            QueryOrder::Clock {
                first_index,
                searches_per_second,
            } => select_query(
                *first_index + (scheduled_us as f64 / 1e6 * *searches_per_second) as u64,
            ),
        };
        let (options, class) = (self.options, queries.classes.get(query_index as usize));
        let filter_kind = class.map_or(options.filter_kind, |class| class.get_filter_kind());
        let request = SearchRequest {
            query_index,
            filter: self.shared.dataset.create_filter(filter_kind, query_index),
            neighbor_count: class.map_or(options.neighbor_count, |class| class.neighbor_count),
            returns_indexed_fields: class.is_some() && !options.returns_contents,
            is_transaction: self.rng.random_bool(options.transaction_fraction),
            is_recorded: self.rng.random_bool(options.recorded_fraction),
        };
        let limit = request.neighbor_count.to_string();
        let (filter, attributes) = (request.filter, &self.effort_attributes);
        let query = format!("{filter}=>[KNN {limit} @v $q{attributes} AS score]");
        let vector = bytemuck::cast_slice(queries.get_vector(query_index));
        let return_clause: &[&[u8]] = if options.returns_contents {
            &[]
        } else if request.returns_indexed_fields {
            &[b"RETURN", b"3", b"score", b"brand", b"price"]
        } else {
            &[b"RETURN", b"1", b"score"]
        };
        let clauses: [&[&[u8]]; 4] = [
            &["WITHPOSITION", "FT.SEARCH", INDEX_NAME, &query].map(str::as_bytes),
            &[b"PARAMS", b"2", b"q", vector],
            &[b"LIMIT", b"0", limit.as_bytes(), b"DIALECT", b"2"],
            return_clause,
        ];
        let mut arguments = clauses.concat();
        let timeout = options.timeout_ms.map(|timeout_ms| timeout_ms.to_string());
        if let Some(timeout) = &timeout {
            arguments.extend([b"TIMEOUT", timeout.as_bytes()]);
        }
        if !request.is_transaction {
            encode_command(output, &arguments);
            return Some((request, 1));
        }
        let search = &arguments[1..];
        let commands: [&[&[u8]]; 4] = [&[b"MULTI"], search, search, &[b"WITHPOSITION", b"EXEC"]];
        commands
            .iter()
            .for_each(|command| encode_command(output, command));
        Some((request, commands.len()))
    }

    fn handle_reply(&mut self, request: Self::Request, reply: &Reply) -> Result<Option<EventKind>> {
        if let Some(message) = reply.find_error() {
            return Ok(Some(EventKind::SearchFailure(message.to_owned())));
        }
        let parse_event = || {
            let (position, mut reply) = reply.split_position()?;
            if request.is_transaction {
                let [first_reply, second_reply] = reply.get_elements()? else {
                    bail!("expected two replies, got {reply:?}");
                };
                self.parse_search(&request, position, first_reply)?;
                reply = second_reply;
            }
            self.parse_search(&request, position, reply)
                .map(|search| EventKind::Search(search.into()))
        };
        request.is_recorded.then(parse_event).transpose()
    }

    fn needs_array_reply(request: &Self::Request) -> bool {
        request.is_recorded || request.is_transaction
    }

    fn handle_connect_error(&mut self, message: &str) -> Option<EventKind> {
        Some(EventKind::SearchFailure(message.to_owned()))
    }
}
