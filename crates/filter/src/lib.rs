//! Indexes of TAG, NUMERIC, GEO and TEXT fields, and predicates over them.
//!
//! A [`FilterIndex`] covers documents of one search index, each named by a row number that the
//! caller chooses. It is derived state: every result, estimates and order included, is a function
//! of the rows and their documents, and not of the order of the updates. This crate knows nothing
//! of keys, shards, positions or vector contents.

mod added_fields;
mod analyzer;
mod bulk_load;
mod column;
mod compiler;
mod counts;
mod document_match;
mod estimate;
mod evaluation;
mod expansion;
mod field_reader;
mod field_types;
mod fingerprint;
mod frequencies;
mod geo;
pub mod growth;
mod index;
mod key_ranges;
mod lazy_index;
mod numeric_index;
mod posting_table;
mod postings;
mod predicate;
mod prefetch;
mod reader;
mod repeat_counts;
mod row_cache;
mod row_check;
mod rows;
mod scoring;
mod segment;
mod segment_rows;
mod simplify;
mod sketch;
mod sort_bounds;
mod stemmer;
mod term;
mod term_batch;
mod term_index;
mod term_set;
mod term_table;
mod text_terms;
mod tokenizer;
mod update;
mod version_4_size;
mod vocabulary;
mod word_order;

pub use compiler::{CompiledFilter, RangeClause, find_field_index};
pub use counts::{ChangedRows, NoChanges};
pub use estimate::CountEstimates;
pub use expansion::Expansions;
pub use field_reader::FieldReader;
pub use field_types::{check_field_value, parse_field_key};
pub use geo::{compute_distance_meters, parse_point};
pub use index::FilterIndex;
pub use numeric_index::{decode_numeric_key, parse_numeric, parse_numeric_key};
pub use prefetch::PREFETCH_SEGMENT_COUNT;
pub use reader::IndexReader;
pub use row_cache::RowCache;
pub use rows::append_bitmap;
pub use scoring::{CandidatePlan, Scorer, SegmentLists};
pub use segment::{DocumentFields, Segment, VectorOnlyDocument, visit_terms};
pub use segment_rows::{SEGMENT_ROW_COUNT, get_segment_index, get_segment_rows};
pub use sketch::{EntryLayout, SketchFilter, SketchWriter, Sketches};
pub use sort_bounds::{BLOCK_ROW_COUNT, BoundOrder, KeyEncoder, SortPrefix, get_block_rows};
pub use update::{DefaultHoldPolicy, HoldPolicy, RowUpdate, update_filters};
pub use version_4_size::bound_version_4_field_bytes;
