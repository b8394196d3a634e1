//! `FT.AGGREGATE` and `FT.TAGVALS`: a search at one position, whose matches feed a `pipeline`.
//!
//! Groups of a filter's matches are computed from columns (`scan`). Every other pipeline gets the hits of
//! the search in their order, which is equal on all nodes, one page at a time.

mod arrange;
mod batches;
mod exact_sum;
mod expression;
mod functions;
mod groups;
mod memory;
mod pipeline;
mod properties;
mod reducers;
mod scan;
mod value_cache;

pub(crate) use pipeline::PipelineRun;
pub(crate) use properties::ScoreNames;
pub use value_cache::remove_idle_value_caches;

use crate::{SearchContext, search_at_pin};
use bytes::Bytes;
use scan::ColumnScan;
use vecgraft_filter::find_field_index;
use vecgraft_model::*;
use vecgraft_state::Store;
use vecgraft_state::catalog::IndexEntry;
use vecgraft_state::pin::{Pin, ReadError};
use vecgraft_state::pinned_index::PinnedIndex;

/// The first page of hits tells how many fit in `PAGE_BYTES`.
const FIRST_PAGE_HIT_COUNT: usize = 1024;
const PAGE_BYTES: usize = 8 << 20;
/// Approximate memory of a search for each hit, beside its response.
const HIT_BYTES: usize = 64;

pub(crate) fn aggregate_at_pin(
    store: &Store,
    pin: &mut Pin,
    pinned_indexes: &[PinnedIndex],
    request: &AggregateRequest,
    context: &mut SearchContext,
) -> Result<AggregateResponse, ReadError> {
    let (catalog, search) = (pin.catalog.clone(), request.search.clone());
    let index = &catalog.indexes[catalog.find_index_number(&search.index_name)?];
    let score_names = list_score_names(&search);
    let run = PipelineRun::bind_pipeline(&request.pipeline, &index.definition, &score_names)?;
    run_pipeline(store, pin, pinned_indexes, index, search, run, context)
}

fn run_pipeline(
    store: &Store,
    pin: &mut Pin,
    pinned_indexes: &[PinnedIndex],
    index: &IndexEntry,
    mut search: SearchRequest,
    mut run: PipelineRun,
    context: &mut SearchContext,
) -> Result<AggregateResponse, ReadError> {
    let definition = &*index.definition;
    let has_column = |field_index: usize| {
        !matches!(
            definition.fields[field_index].kind,
            FieldKind::Vector(_) | FieldKind::Geo
        )
    };
    if run.accepts_unordered_rows()
        && !search.has_vector_clause()
        && (run.inputs.iter()).all(|input| input.field_index.is_some_and(has_column))
    {
        search.limit = 0;
        let scan = &mut ColumnScan::new(&mut run, index);
        search_at_pin(store, pin, pinned_indexes, &search, context, scan)?;
        return Ok(run.finish_rows(pin.position)?);
    }
    let (mut end_rank, hits) = (usize::MAX, &mut SearchResponse::default());
    if let Some(limit) = run.find_hit_limit(&search) {
        (search.sort_order, end_rank) = (limit.sort_order, limit.hit_count);
    }
    // Only the order of a plain filter is cheap to resume.
    let is_paged = list_score_names(&search).yielded.is_empty()
        && !search.has_vector_clause()
        && search.sort_order.is_none();
    search.projection = run.get_projection();
    search.limit = end_rank.min(if is_paged {
        FIRST_PAGE_HIT_COUNT
    } else {
        usize::MAX
    });
    loop {
        search_at_pin(store, pin, pinned_indexes, &search, context, hits)?;
        run.collect_hits(hits)?;
        search.offset += hits.get_hit_count();
        if !is_paged || search.offset >= end_rank.min(hits.total_count as usize) {
            break;
        }
        let hit_bytes = HIT_BYTES + hits.get_memory_bytes() / hits.get_hit_count();
        search.limit = (PAGE_BYTES / hit_bytes).clamp(1, end_rank - search.offset);
    }
    if hits.total_count > search.offset as u64 {
        run.skip_hits(hits.total_count - search.offset as u64);
    }
    Ok(run.finish_rows(pin.position)?)
}

/// Returns the distinct tags of a field, sorted.
pub(crate) fn list_tags_at_pin(
    store: &Store,
    pin: &mut Pin,
    index_name: &Bytes,
    attribute: &Bytes,
    context: &mut SearchContext,
) -> Result<Reply, ReadError> {
    let catalog = pin.catalog.clone();
    let index = &catalog.indexes[catalog.find_index_number(index_name)?];
    let field = &index.definition.fields[find_field_index(&index.definition, attribute)?];
    if !matches!(field.kind, FieldKind::Tag { .. }) {
        let message = format!("field {} is not a TAG field", quote_bytes(attribute));
        return Err(CommandError::Invalid(message).into());
    }
    let search = SearchRequest {
        index_name: index_name.clone(),
        ..SearchRequest::default()
    };
    let pipeline = Pipeline {
        steps: vec![PipelineStep::Group {
            properties: vec![attribute.clone()],
            reducers: Vec::new(),
        }],
        ..Pipeline::default()
    };
    let score_names = ScoreNames::default();
    let mut run = PipelineRun::bind_pipeline(&pipeline, &index.definition, &score_names)?;
    run.group_by_tags(field.kind.clone());
    let groups = run_pipeline(store, pin, &[], index, search, run, context)?;
    let (mut tags, mut memory) = (Vec::new(), memory::PipelineMemory::default());
    for (_, value) in groups.list_rows().flatten() {
        if let Value::Text(tag) = value {
            memory.add_bytes(2 * size_of::<Reply>() + tag.len())?;
            tags.push(Reply::Bulk(tag));
        }
    }
    Ok(Reply::Array(tags))
}

/// Lists the names under which the hits of `search` carry numbers.
fn list_score_names(search: &SearchRequest) -> ScoreNames {
    let mut names = ScoreNames::default();
    names.yielded.extend(search.knn.iter().map(|knn| {
        (knn.score_field.clone()).unwrap_or_else(|| format_default_name(&knn.attribute))
    }));
    append_range_names(&search.filter, &mut names);
    (names.yielded).extend((search.scoring.usage == ScoreUse::Field).then_some(SCORE_FIELD.into()));
    names
}

fn format_default_name(attribute: &[u8]) -> Bytes {
    [b"__", attribute, b"_score"].concat().into()
}

fn append_range_names(filter: &Filter, names: &mut ScoreNames) {
    if let Filter::VectorRange {
        attribute,
        score_field,
        ..
    } = filter
    {
        match score_field {
            Some(name) => names.yielded.push(name.clone()),
            None => names.loadable.push(format_default_name(attribute)),
        }
    }
    (filter.get_operands().iter()).for_each(|operand| append_range_names(operand, names));
}
