//! Indexes of TAG, NUMERIC and TEXT fields, and predicates over them.
//!
//! A [`FilterIndex`] covers the documents of one search index in one shard, named by their
//! shard-local indexes. It is derived state: a pure function of those documents. This crate knows
//! nothing of keys, shards, locks or vector contents.

mod document_match;
mod evaluation;
mod index;
mod numeric_index;
mod predicate;
mod segment;
mod term_index;
mod tokenizer;

pub use evaluation::DocumentSource;
pub use index::{DocumentFields, FilterIndex, MatchSubset};
pub use numeric_index::{parse_numeric, parse_numeric_key};
pub use predicate::{CompiledFilter, RangeClause, find_field_index};
pub use segment::SEGMENT_DOCUMENT_COUNT;
