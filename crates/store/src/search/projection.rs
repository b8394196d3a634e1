//! Writes the keys and fields of a page of hits into the response.

use super::view::IndexView;
use super::{Hit, Interruption, Search};
use crate::document::FieldValue;
use crate::table::Table;
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_model::{
    CommandError, NodeId, POSITION_FIELD, Projection, ReturnField, SearchResponse,
};

const MAX_RESPONSE_BYTES: usize = 256 << 20;

/// A vector on disk. It is read into the response after the publish lock is released.
pub(super) struct DeferredRead {
    table: Arc<Table>,
    node_id: NodeId,
    response_bytes: Range<usize>,
}

enum ColumnSource<'a> {
    Score { clause_index: usize },
    HashField { identifier: &'a [u8] },
}

struct Column<'a> {
    name: &'a [u8],
    source: ColumnSource<'a>,
}

struct HitWriter<'a> {
    view: IndexView<'a>,
    response: &'a mut SearchResponse,
    deferred_reads: Vec<DeferredRead>,
}

impl Search<'_> {
    pub(super) fn write_hits(
        &mut self,
        view: IndexView,
        page: Range<usize>,
        response: &mut SearchResponse,
    ) -> Result<Vec<DeferredRead>, Interruption> {
        response.clear_hits();
        response.has_fields = !matches!(self.request.projection, Projection::KeysOnly);
        let columns = match &self.request.projection {
            Projection::KeysOnly => SmallVec::new(),
            Projection::Fields(fields) => bind_return_fields(view, fields),
            Projection::AllFields => list_score_columns(
                view,
                self.request.knn.is_some(),
                &mut self.context.score_name,
            ),
        };
        let mut writer = HitWriter {
            view,
            response,
            deferred_reads: Vec::new(),
        };
        for &Hit {
            document_id,
            distance,
        } in &self.context.hits[page]
        {
            let document = view.get_document(document_id);
            writer.response.push_hit(document.get_key());
            for Column { name, source } in &columns {
                match *source {
                    ColumnSource::Score { clause_index } => match self.ranges.get(clause_index) {
                        Some(range) => range
                            .distances
                            .get(&document_id)
                            .into_iter()
                            .for_each(|&distance| writer.write_score(name, distance)),
                        None => writer.write_score(name, distance),
                    },
                    ColumnSource::HashField { identifier } => {
                        if let Some(value) = document.find_field(identifier) {
                            writer.write_field(name, value)?;
                        }
                    }
                }
            }
            if matches!(self.request.projection, Projection::AllFields) {
                for (name, value) in document.get_fields() {
                    if name != POSITION_FIELD && columns.iter().all(|column| column.name != name) {
                        writer.write_field(name, value)?;
                    }
                }
            }
        }
        Ok(writer.deferred_reads)
    }

    /// The bytes are right only if the documents have not changed by the time this returns.
    pub(super) fn read_deferred_vectors(
        &mut self,
        reads: &[DeferredRead],
        response: &mut SearchResponse,
    ) -> Result<(), Interruption> {
        let context = &mut *self.context;
        for reads in reads.chunk_by(|left, right| left.table.id == right.table.id) {
            context.node_ids.clear();
            context
                .node_ids
                .extend(reads.iter().map(|read| read.node_id));
            reads[0].table.vectors.visit_vectors(
                &context.node_ids,
                &mut context.vector_buffer,
                |index, vector| {
                    response.fill_blank_field(reads[index].response_bytes.clone(), vector);
                },
            )?;
        }
        Ok(())
    }
}

/// Keeps the first of the fields that have the same name.
fn bind_return_fields<'a>(
    view: IndexView<'a>,
    fields: &'a [ReturnField],
) -> SmallVec<[Column<'a>; 8]> {
    let definition = &*view.index.definition;
    let mut columns = SmallVec::<[Column; 8]>::new();
    for field in fields {
        let name = &field.alias.as_ref().unwrap_or(&field.name)[..];
        if name == POSITION_FIELD || columns.iter().any(|column| column.name == name) {
            continue;
        }
        let source = match view.plan.find_score(definition, &field.name) {
            Some(clause_index) => ColumnSource::Score { clause_index },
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
    view: IndexView<'a>,
    has_knn: bool,
    default_name: &'a mut Vec<u8>,
) -> SmallVec<[Column<'a>; 8]> {
    let clauses = &view.plan.clauses;
    let knn_index = has_knn.then(|| clauses.len() - 1);
    default_name.clear();
    if let Some(knn_index) = knn_index {
        let attribute = &view.index.definition.fields[clauses[knn_index].field_index].attribute;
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
    /// Writes the shortest decimal that identifies `distance`.
    fn write_score(&mut self, name: &[u8], distance: f32) {
        let mut buffer = zmij::Buffer::new();
        let text = buffer.format(distance + 0.0);
        self.response
            .push_field(name, text.strip_suffix(".0").unwrap_or(text).as_bytes());
    }

    fn write_field(&mut self, name: &[u8], value: FieldValue) -> Result<(), CommandError> {
        match value {
            FieldValue::Inline(bytes) => self.response.push_field(name, bytes),
            FieldValue::Vector(mut references) => {
                let reference = references
                    .next()
                    .expect("a vector field must have a reference");
                let table = self
                    .view
                    .state
                    .find_table(reference.table_id)
                    .expect("a referenced table must exist");
                if table.vectors.is_resident() {
                    self.response.push_field(
                        name,
                        table
                            .vectors
                            .read_vector_or_zeros(reference.node_id, &mut Vec::new()),
                    );
                } else {
                    let response_bytes = self
                        .response
                        .push_blank_field(name, table.vectors.get_vector_bytes());
                    self.deferred_reads.push(DeferredRead {
                        table: table.clone(),
                        node_id: reference.node_id,
                        response_bytes,
                    });
                }
            }
        }
        if self.response.get_byte_count() > MAX_RESPONSE_BYTES {
            return Err(CommandError::Invalid(format!(
                "the reply exceeds {MAX_RESPONSE_BYTES} bytes: lower LIMIT or list fewer fields in RETURN"
            )));
        }
        Ok(())
    }
}
