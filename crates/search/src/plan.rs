//! Validates a request against the catalog and binds its names to fields and tables.

use crate::Interruption;
use crate::expansion::fill_expansions;
use crate::listed_keys::locate_listed_keys;
use crate::order::{SortColumn, SortPlan};
use crate::ranking::collect_statistics;
use crate::view::{RowLayout, RowSets};
use bytes::Bytes;
use smallvec::SmallVec;
use std::sync::{Arc, OnceLock};
use vecgraft_distance::{FineDistance, convert_to_distance, convert_to_score};
use vecgraft_filter::{CompiledFilter, Expansions, FilterIndex, Scorer, find_field_index};
use vecgraft_graph::FineDistances;
use vecgraft_model::*;
use vecgraft_state::catalog::{Catalog, IndexEntry, IndexId};
use vecgraft_state::effort::EffortModel;
use vecgraft_state::pin::{ReadError, UndoReader};
use vecgraft_state::pinned_index::{PinnedIndex, PinnedTable};
use vecgraft_state::reply_budget::reserve_read_bytes;
use vecgraft_state::store::{State, Store};
use vecgraft_state::table::Table;
use vecgraft_state::value_check::check_vector;

const MAX_RETURN_FIELD_COUNT: usize = 1024;

/// A KNN clause or a `VECTOR_RANGE` term.
pub(crate) struct VectorClause {
    pub field_index: usize,
    pub table: Arc<Table>,
    pub vector: Bytes,
    /// The `AS` name of the distance.
    pub score_alias: Option<Bytes>,
    pub effort_model: EffortModel,
    /// Set if these replace the exact distances.
    pub fine_distances: Option<FineDistances>,
    /// `None` in a KNN clause.
    pub radius: Option<f32>,
}

impl VectorClause {
    /// Returns the value that a reply holds for `distance`, and that a radius limits.
    pub fn compute_score(&self, distance: f32) -> f32 {
        convert_to_score(self.table.options.metric, distance)
    }

    /// Returns the distance that the search uses for `fine`. Within one standard deviation beyond the radius
    /// it is the radius, so a range misses a fifth as many matches: see `journal/fine-codes.md`.
    pub fn clamp_fine_distance(&self, fine: FineDistance) -> f32 {
        let scores =
            self.compute_score(fine.distance - fine.deviation)..self.compute_score(fine.distance);
        match self.radius.filter(|radius| scores.contains(radius)) {
            Some(radius) => convert_to_distance(self.table.options.metric, radius),
            None => fine.distance,
        }
    }
}

pub(crate) struct SearchPlan {
    pub index_id: IndexId,
    pub filter: CompiledFilter,
    /// Whether `filter` rejects the expired documents. If not, all of them have changed since the position.
    pub excludes_expired: bool,
    /// The `VECTOR_RANGE` terms by `range_index`, then the KNN clause if there is one.
    pub clauses: SmallVec<[VectorClause; 1]>,
    pub sort_plan: Option<SortPlan>,
    pub layout: RowLayout,
    /// Those of `INKEYS`, if the search has it.
    pub key_rows: RowSets,
    /// With a `scorer` it covers the whole index, as statistics do. Otherwise it is `layout`.
    pub text_layout: RowLayout,
    pub scorer: Option<Box<Scorer>>,
    /// Whether the scores order the hits.
    pub is_ranked: bool,
    /// That of the row field, unless the search is an unfiltered KNN, which seldom needs it.
    pub node_filter: Option<Arc<FilterIndex>>,
    /// By stripe group, from the first use on.
    slot_filters: OnceLock<Vec<Option<Arc<FilterIndex>>>>,
}

impl SearchPlan {
    /// `index` is in `catalog`, which is that of `undo`'s position.
    pub fn create_plan(
        store: &Store,
        undo: &mut UndoReader,
        catalog: &Catalog,
        index: &IndexEntry,
        pinned_index: Option<&PinnedIndex>,
        request: &SearchRequest,
    ) -> Result<Self, ReadError> {
        let definition = &*index.definition;
        let is_ranked = request.is_ranked(definition);
        let is_scored = is_ranked || has_score_output(request);
        if request.scoring.function == ScoreFunction::Bm25Normalized
            && is_scored
            && !is_ranked
            && request.knn.is_none()
        {
            return Err(ReadError::Failure(CommandError::Invalid(
                "SCORER BM25STD.NORM is not supported with SORTBY or VECTOR_RANGE".to_owned(),
            )));
        }
        let filter_bytes = CompiledFilter::estimate_bytes(&request.filter, definition, is_scored);
        reserve_read_bytes(filter_bytes)?;
        let mut expansions = Expansions::default();
        let filter = CompiledFilter::compile_expanded(
            &request.filter,
            definition,
            &mut expansions,
            is_scored,
        )?;
        let state = undo.lock_state(store)?;
        if !catalog.is_index_ready(index) {
            let (name, percent) = (definition.name.escape_ascii(), state.sweep_percent);
            return Err(ReadError::Failure(CommandError::LoadingData(format!(
                "index '{name}' is being built over existing keys: {percent}% done"
            ))));
        }
        if state.catalog.indexes[locate_index(&state, index.id)?]
            .definition
            .fields
            .len()
            != definition.fields.len()
        {
            return Err(ReadError::PinLost);
        }
        // An expired document that was deleted since the position is excluded by the resolve step.
        let has_expired_members = match pinned_index {
            Some(pinned) => pinned.has_expired_members,
            None => catalog.has_expired_documents() && state.has_expired_members(index.id),
        };
        let mut clauses = SmallVec::<[VectorClause; 1]>::new();
        for range in filter.get_ranges() {
            let clause = bind_clause(
                &state,
                index,
                range.field_index,
                &range.vector,
                &range.score_field,
            )?;
            clauses.push(VectorClause {
                radius: Some(range.radius),
                ..clause
            });
        }
        if let Some(knn) = &request.knn {
            let field_index = find_field_index(definition, &knn.attribute)?;
            clauses.push(bind_clause(
                &state,
                index,
                field_index,
                &knn.vector,
                &knn.score_field,
            )?);
        }
        let knn_clause = clauses.get(filter.get_ranges().len());
        let layout = RowLayout::new(knn_clause, index, state.keyspace.layout);
        let node_filter = (layout.table_id)
            .filter(|_| knn_clause.is_none() || !filter.matches_all_documents())
            .and_then(|table_id| state.keyspace.node_filters.share_filter(table_id));
        drop(state);
        for clause in clauses.iter_mut().filter(|_| pinned_index.is_some()) {
            clause.effort_model = EffortModel::from_catalog(catalog, clause.table.id);
        }
        if let Projection::Fields(fields) = &request.projection
            && fields.len() > MAX_RETURN_FIELD_COUNT
        {
            return Err(ReadError::Failure(CommandError::Invalid(format!(
                "RETURN lists {} fields: expected at most {MAX_RETURN_FIELD_COUNT}",
                fields.len()
            ))));
        }
        let mut plan = Self {
            index_id: index.id,
            filter,
            excludes_expired: has_expired_members,
            clauses,
            sort_plan: None,
            layout,
            key_rows: locate_listed_keys(store, undo, layout, &request.filter)?,
            text_layout: match is_scored {
                true => RowLayout::new(None, index, layout.shards),
                false => layout,
            },
            scorer: None,
            is_ranked,
            node_filter,
            slot_filters: OnceLock::new(),
        };
        plan.check_score_aliases(definition)?;
        plan.sort_plan = plan.bind_sort_order(request, definition)?;
        if expansions.has_patterns() {
            fill_expansions(store, undo, catalog, &plan, definition, &mut expansions)?;
        }
        if expansions.has_terms() {
            let guard_bytes =
                usize::from(is_scored) * expansions.count_guard_bytes(&request.filter);
            reserve_read_bytes(filter_bytes + expansions.count_bytes()? + guard_bytes)?;
            plan.filter = CompiledFilter::compile_expanded(
                &request.filter,
                definition,
                &mut expansions,
                is_scored,
            )?;
        }
        if has_expired_members {
            (plan.filter).exclude_expired(definition, catalog.expired_times.list_ranges());
        }
        if let Some(mut scorer) = plan
            .filter
            .take_scorer(&index.definition, request.scoring.function)
        {
            collect_statistics(store, undo, catalog, &plan, &mut scorer)
                .map_err(Interruption::into_read_error)?;
            plan.scorer = Some(Box::new(scorer));
        }
        Ok(plan)
    }

    /// Makes each clause take its distances from fine codes, if calibration allows that.
    pub fn bind_fine_codes(&mut self, pinned_index: Option<&PinnedIndex>) {
        for clause in (self.clauses.iter_mut()).filter(|own| own.effort_model.uses_fine_codes()) {
            let (table, vector) = (&clause.table, &clause.vector);
            clause.fine_distances = match pinned_index.and_then(|index| index.find_table(table.id))
            {
                Some(PinnedTable { graph, .. }) => {
                    FineDistances::new(graph.get_graph(), Some(graph), vector)
                }
                None => (table.graph.load().as_ref())
                    .and_then(|graph| FineDistances::new(graph, None, vector)),
            };
        }
    }

    /// Returns the filter index of the documents without a vector in each stripe group.
    pub fn share_slot_filters(
        &self,
        store: &Store,
    ) -> Result<&[Option<Arc<FilterIndex>>], Interruption> {
        if let Some(filters) = self.slot_filters.get() {
            return Ok(filters);
        }
        let state = store.state.read();
        self.find_index(&state)?;
        let groups = state.keyspace.slot_filters.iter();
        let filters = groups.map(|group| group.find_filter(self.index_id).cloned());
        Ok(self.slot_filters.get_or_init(|| filters.collect()))
    }

    /// Finds the plan's index in a later state, unless `FT.ALTER` has renumbered its filter indexes' fields.
    pub fn find_index<'a>(&self, state: &'a State) -> Result<&'a IndexEntry, Interruption> {
        let index = &state.catalog.indexes[locate_index(state, self.index_id)?];
        match index.definition.fields.len() == self.filter.field_count {
            true => Ok(index),
            false => Err(ReadError::PinLost.into()),
        }
    }

    /// Returns the index in `clauses` of the distance that `name` refers to. The KNN clause wins.
    pub fn find_score(&self, definition: &IndexDefinition, name: &[u8]) -> Option<usize> {
        self.clauses
            .iter()
            .rposition(|clause| match &clause.score_alias {
                Some(alias) => alias == name,
                None => {
                    let attribute = name
                        .strip_prefix(b"__")
                        .and_then(|name| name.strip_suffix(b"_score"));
                    attribute == Some(&definition.fields[clause.field_index].attribute)
                }
            })
    }

    fn check_score_aliases(&self, definition: &IndexDefinition) -> Result<(), CommandError> {
        for (clause_index, clause) in self.clauses.iter().enumerate() {
            let Some(alias) = &clause.score_alias else {
                continue;
            };
            let conflict = if definition
                .fields
                .iter()
                .any(|field| field.attribute == alias)
            {
                "already exists in the schema"
            } else if alias == POSITION_FIELD {
                "is reserved"
            } else if self.find_score(definition, alias) != Some(clause_index) {
                "is specified more than once"
            } else {
                continue;
            };
            return Err(CommandError::Invalid(format!(
                "the distance field '{}' {conflict}",
                alias.escape_ascii()
            )));
        }
        Ok(())
    }

    /// Returns `None` for the default order of KNN hits, and if there is nothing to order by.
    fn bind_sort_order(
        &self,
        request: &SearchRequest,
        definition: &IndexDefinition,
    ) -> Result<Option<SortPlan>, CommandError> {
        let ranges = self.filter.get_ranges();
        let Some(SortOrder {
            attribute,
            is_descending,
        }) = &request.sort_order
        else {
            let range_index = ranges
                .iter()
                .position(|range| !range.is_negated)
                .filter(|_| request.knn.is_none());
            return Ok(range_index.map(|range_index| SortPlan {
                column: SortColumn::RangeDistance { range_index },
                is_descending: false,
            }));
        };
        let column = match self.find_score(definition, attribute) {
            Some(range_index) if range_index < ranges.len() => {
                SortColumn::RangeDistance { range_index }
            }
            Some(_) if !is_descending => return Ok(None),
            Some(_) => SortColumn::KnnDistance,
            None => {
                let field_index = find_field_index(definition, attribute)?;
                match definition.fields[field_index].kind {
                    FieldKind::Numeric | FieldKind::Geo => SortColumn::Number { field_index },
                    FieldKind::Tag { .. } | FieldKind::Text => SortColumn::Text { field_index },
                    FieldKind::Vector(_) => {
                        return Err(CommandError::Invalid(format!(
                            "SORTBY field '{}' has type VECTOR: expected a distance or a TAG, NUMERIC or TEXT field",
                            attribute.escape_ascii()
                        )));
                    }
                }
            }
        };
        Ok(Some(SortPlan {
            column,
            is_descending: *is_descending,
        }))
    }
}

fn has_score_output(request: &SearchRequest) -> bool {
    matches!(request.scoring.usage, ScoreUse::Reply | ScoreUse::Field) && request.limit > 0
}

/// Returns the number of the index in the current catalog, which may be newer than the pinned one.
pub(crate) fn locate_index(state: &State, index_id: IndexId) -> Result<usize, ReadError> {
    let indexes = &state.catalog.indexes;
    let index_number = indexes.binary_search_by_key(&index_id, |index| index.id);
    let index_number = index_number.map_err(|_| ReadError::PinLost)?;
    if !state.has_usable_graph() {
        let name = indexes[index_number].definition.name.escape_ascii();
        return Err(ReadError::Failure(CommandError::LoadingData(format!(
            "the graph of index '{name}' is being rebuilt"
        ))));
    }
    Ok(index_number)
}

fn bind_clause(
    state: &State,
    index: &IndexEntry,
    field_index: usize,
    vector: &Bytes,
    score_alias: &Option<Bytes>,
) -> Result<VectorClause, CommandError> {
    let attribute = index.definition.fields[field_index]
        .attribute
        .escape_ascii();
    let Some(table) = index.table_ids[field_index].and_then(|id| state.find_table(id)) else {
        return Err(CommandError::Invalid(format!(
            "KNN field '{attribute}' is not a VECTOR field"
        )));
    };
    if let Err(defect) = check_vector(&table.options, vector) {
        return Err(CommandError::Invalid(format!(
            "the query vector for field '{attribute}' {defect}"
        )));
    }
    Ok(VectorClause {
        field_index,
        table: table.clone(),
        vector: vector.clone(),
        score_alias: score_alias.clone(),
        effort_model: state.get_effort_model(table),
        fine_distances: None,
        radius: None,
    })
}
