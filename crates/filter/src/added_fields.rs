//! `FT.ALTER … SCHEMA ADD`, in the filter indexes.
//!
//! Invariant: the index of an added field has exactly the documents whose schema version has reached that
//! of the field. So it starts empty, and is filled by the records in which the sweep raises those versions.

use crate::index::FilterIndex;
use crate::segment::{DocumentFields, Segment, VectorOnlyDocument};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use vecgraft_model::{FieldDefinition, IndexDefinition};

/// Returns whether the index of `field` has `document`, if that has a value.
#[inline]
pub(crate) fn indexes_field(document: &impl DocumentFields, field: &FieldDefinition) -> bool {
    let version = field.options.schema_version;
    version == 0 || document.get_schema_version() >= version
}

/// Returns the value that the index of `field` has for `document`.
#[inline]
pub(crate) fn get_indexed_value<'a>(
    document: &'a impl DocumentFields,
    field: &FieldDefinition,
) -> Option<&'a [u8]> {
    indexes_field(document, field).then(|| document.get_value(&field.identifier))?
}

/// Returns `new` with the elements of `old` for the fields that `old` has.
fn merge_fields<Element>(
    old: impl ExactSizeIterator<Item = Element>,
    mut new: Box<[Element]>,
    old_field_count: usize,
) -> Box<[Element]> {
    let added_count = new.len() - old.len();
    for (field_index, element) in old.enumerate() {
        new[field_index + added_count * usize::from(field_index >= old_field_count)] = element;
    }
    new
}

impl FilterIndex {
    /// Adopts `definition` if it has further fields. Other references to the index keep the old
    /// definition, and see the updates of its fields.
    pub fn add_fields(self: &mut Arc<Self>, definition: &Arc<IndexDefinition>) {
        let old_field_count = self.definition.fields.len();
        if definition.fields.len() == old_field_count {
            return;
        }
        let index = Arc::make_mut(self);
        index.definition = definition.clone();
        let old_counts = index.allocated_counts.iter().map(|own| own.load(Relaxed));
        let counts = (old_counts.chain(std::iter::repeat(0))).take(definition.fields.len());
        index.allocated_counts = counts.map(AtomicU32::new).collect();
        for segment_index in 0..index.segments.len() {
            let new = index.build_segment::<VectorOnlyDocument>(segment_index, Vec::new());
            let added_bytes = new.count_field_bytes(old_field_count..definition.fields.len());
            (index.totals.memory_bytes).fetch_add(added_bytes as isize, Relaxed);
            let old = &index.segments[segment_index];
            let row_caches = old
                .row_caches
                .iter()
                .map(|cache| cache.lock().clone().into());
            index.segments[segment_index] = Arc::new(Segment {
                fields: merge_fields(old.fields.iter().cloned(), new.fields, old_field_count),
                columns: merge_fields(old.columns.iter().cloned(), new.columns, old_field_count),
                row_caches: merge_fields(row_caches, new.row_caches, old_field_count),
                ..new
            });
        }
    }
}
