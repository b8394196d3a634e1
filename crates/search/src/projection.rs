//! Writes the keys and fields of a page of hits into the response.

use crate::plan::SearchPlan;
use crate::{Hit, Search};
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_model::{
    CommandError, IndexDefinition, KEY_FIELD, POSITION_FIELD, Projection, ReturnField,
    SearchResponse, SlotIndex,
};
use vecgraft_state::document::FieldValue;
use vecgraft_state::payload::PayloadSelection;
use vecgraft_state::pin::ReadError;
use vecgraft_state::reply_budget::{check_read_memory, try_reserve_read_bytes};
use vecgraft_state::store::State;
use vecgraft_state::table::Table;

const MAX_RESPONSE_BYTES: usize = 256 << 20;
/// From this size on, the whole page's size is extrapolated and reserved. A buffer that doubles
/// can take twice the memory that it needs.
const SAMPLE_BYTES: usize = 256 << 10;
/// The first hits can be the largest, so one reservation is at most this multiple of their size.
const MAX_GROWTH_FACTOR: usize = 8;

/// Vectors of one table, which are read into the response after the publish lock is released.
struct DeferredVectors {
    table: Arc<Table>,
    node_slots: SmallVec<[SlotIndex; 16]>,
    blanks: SmallVec<[Range<usize>; 16]>,
}

/// Scores that the caller has computed, one for each hit of the page.
pub(crate) struct ScoreColumn<'a> {
    pub name: &'a [u8],
    pub scores: Vec<Option<f64>>,
}

enum ColumnSource<'a> {
    Key,
    Given { scores: &'a [Option<f64>] },
    Score { clause_index: usize },
    HashField { identifier: &'a [u8] },
}

struct Column<'a> {
    name: &'a [u8],
    source: ColumnSource<'a>,
}

struct HitWriter<'a> {
    response: &'a mut SearchResponse,
    deferred_reads: SmallVec<[DeferredVectors; 1]>,
}

impl Search<'_> {
    pub(crate) fn write_hits(
        &mut self,
        page: Range<usize>,
        score_columns: &[ScoreColumn],
        response: &mut SearchResponse,
    ) -> Result<(), ReadError> {
        let (plan, definition, context) = (self.plan, &*self.index.definition, &mut *self.context);
        response.clear_hits();
        response.has_fields = !matches!(self.request.projection, Projection::KeysOnly);
        let mut columns = match &self.request.projection {
            Projection::KeysOnly => SmallVec::new(),
            Projection::Fields(fields) => bind_return_fields(plan, definition, fields),
            Projection::AllFields => {
                let has_knn = self.request.knn.is_some();
                list_score_columns(plan, definition, has_knn, &mut context.score_name)
            }
        };
        for ScoreColumn { name, scores } in score_columns {
            columns.retain(|column| column.name != *name);
            let source = ColumnSource::Given { scores };
            columns.push(Column { name, source });
        }
        let mut writer = HitWriter {
            response,
            deferred_reads: SmallVec::new(),
        };
        let mut reserved_bytes = SAMPLE_BYTES;
        let (hits, get_id) = (&context.hits[page], |hit: &Hit| hit.document_id);
        let mut unindexed_names = SmallVec::<[&[u8]; 8]>::new();
        for column in &columns {
            if let ColumnSource::HashField { identifier } = column.source
                && (definition.fields.iter())
                    .all(|field| field.identifier != identifier || field.options.is_pending)
            {
                unindexed_names.push(identifier);
            }
        }
        unindexed_names.sort_unstable();
        let selection = match self.request.projection {
            Projection::AllFields => PayloadSelection::AllFields,
            _ => PayloadSelection::Fields(&unindexed_names),
        };
        (self.undo).visit_whole_documents(
            self.store,
            hits,
            get_id,
            selection,
            |index, document, state| {
                let (hit, document) = (hits[index], document.expect("a hit's document must exist"));
                writer.response.push_hit(document.get_key());
                for Column { name, source } in &columns {
                    match *source {
                        ColumnSource::Given { scores } => {
                            scores[index].inspect(|&score| writer.write_score(name, score));
                        }
                        ColumnSource::Score { clause_index } => {
                            let distance = match self.ranges.get(clause_index) {
                                Some(range) => range.distances.get(&hit.document_id).copied(),
                                None => Some(hit.distance),
                            };
                            if let Some(distance) = distance {
                                writer.write_score(
                                    name,
                                    plan.clauses[clause_index].compute_score(distance) + 0.0,
                                );
                            }
                        }
                        ColumnSource::HashField { identifier } => {
                            if let Some(value) = document.find_field(identifier) {
                                writer.write_field(state, name, value)?;
                            }
                        }
                        ColumnSource::Key => writer.response.push_field(name, document.get_key()),
                    }
                }
                if matches!(self.request.projection, Projection::AllFields) {
                    for (name, value) in document.get_fields() {
                        if name != POSITION_FIELD
                            && columns.iter().all(|column| column.name != name)
                        {
                            writer.write_field(state, name, value)?;
                        }
                    }
                }
                let byte_count = writer.response.get_byte_count();
                if byte_count + byte_count / 16 > reserved_bytes && index + 1 < hits.len() {
                    let expected_bytes = (byte_count / (index + 1) * hits.len() / 8 * 9)
                        .clamp(byte_count, MAX_GROWTH_FACTOR * byte_count);
                    reserved_bytes = match try_reserve_read_bytes(expected_bytes - byte_count) {
                        true => expected_bytes,
                        false => byte_count + byte_count / 4,
                    };
                    writer.response.reserve_bytes(reserved_bytes);
                }
                Ok(writer.check_byte_count()?)
            },
        )?;
        for reads in &writer.deferred_reads {
            let buffer = &mut context.vector_buffer;
            (self.undo).visit_vectors(
                self.store,
                &reads.table,
                &reads.node_slots,
                buffer,
                |index, vector| {
                    (writer.response).fill_blank_field(reads.blanks[index].clone(), vector);
                },
            )?;
        }
        Ok(())
    }
}

/// Keeps the first of the fields that have the same name.
fn bind_return_fields<'a>(
    plan: &SearchPlan,
    definition: &'a IndexDefinition,
    fields: &'a [ReturnField],
) -> SmallVec<[Column<'a>; 8]> {
    let mut columns = SmallVec::<[Column; 8]>::new();
    for field in fields {
        let name = &field.alias.as_ref().unwrap_or(&field.name)[..];
        if name == POSITION_FIELD || columns.iter().any(|column| column.name == name) {
            continue;
        }
        let source = match plan.find_score(definition, &field.name) {
            Some(clause_index) => ColumnSource::Score { clause_index },
            None if field.name == KEY_FIELD => ColumnSource::Key,
            None => {
                let schema_field = definition
                    .fields
                    .iter()
                    .find(|schema_field| schema_field.attribute == field.name);
                ColumnSource::HashField {
                    identifier: schema_field
                        .map_or(&field.name, |schema_field| &schema_field.identifier),
                }
            }
        };
        columns.push(Column { name, source });
    }
    columns
}

/// Lists the distances that a search without `RETURN` yields: the KNN clause's, and the named ones.
fn list_score_columns<'a>(
    plan: &'a SearchPlan,
    definition: &IndexDefinition,
    has_knn: bool,
    default_name: &'a mut Vec<u8>,
) -> SmallVec<[Column<'a>; 8]> {
    let clauses = &plan.clauses;
    let knn_index = has_knn.then(|| clauses.len() - 1);
    default_name.clear();
    if let Some(knn_index) = knn_index {
        let attribute = &definition.fields[clauses[knn_index].field_index].attribute;
        [b"__", &attribute[..], b"_score"]
            .iter()
            .for_each(|part| default_name.extend_from_slice(part));
    }
    let default_name = &default_name[..];
    let columns = clauses
        .iter()
        .enumerate()
        .filter_map(|(clause_index, clause)| {
            let name = clause
                .score_alias
                .as_deref()
                .or((Some(clause_index) == knn_index).then_some(default_name))?;
            Some(Column {
                name,
                source: ColumnSource::Score { clause_index },
            })
        });
    columns.collect()
}

impl HitWriter<'_> {
    /// Writes the shortest decimal that identifies `score`.
    fn write_score(&mut self, name: &[u8], score: impl zmij::Float) {
        let mut buffer = zmij::Buffer::new();
        let text = buffer.format(score);
        self.response
            .push_field(name, text.strip_suffix(".0").unwrap_or(text).as_bytes());
    }

    fn write_field(
        &mut self,
        state: &State,
        name: &[u8],
        value: FieldValue,
    ) -> Result<(), ReadError> {
        match value {
            FieldValue::Inline(bytes) => {
                // The allocation is charged at once, but takes memory only with the copy.
                if bytes.len() >= SAMPLE_BYTES {
                    self.response.reserve_field(name.len() + bytes.len());
                    check_read_memory()?;
                }
                self.response.push_field(name, bytes);
            }
            FieldValue::Vector(mut references) => {
                let reference = references
                    .next()
                    .expect("a vector field must have a reference");
                let table = (state.find_table(reference.table_id)).ok_or(ReadError::PinLost)?;
                let all_reads = &mut self.deferred_reads;
                let index = all_reads
                    .iter()
                    .position(|reads| reads.table.id == table.id);
                let index = index.unwrap_or_else(|| {
                    all_reads.push(DeferredVectors {
                        table: table.clone(),
                        node_slots: SmallVec::new(),
                        blanks: SmallVec::new(),
                    });
                    all_reads.len() - 1
                });
                let vector_bytes = table.vectors.get_vector_bytes();
                let blank = self.response.push_blank_field(name, vector_bytes);
                all_reads[index].node_slots.push(reference.node_slot);
                all_reads[index].blanks.push(blank);
            }
        }
        Ok(self.check_byte_count()?)
    }

    fn check_byte_count(&mut self) -> Result<(), CommandError> {
        if self.response.get_byte_count() > MAX_RESPONSE_BYTES {
            return Err(CommandError::Invalid(format!(
                "the reply exceeds {MAX_RESPONSE_BYTES} bytes: lower LIMIT or list fewer fields in RETURN"
            )));
        }
        check_read_memory()
    }
}
