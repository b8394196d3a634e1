//! Sketches: 16 bits for each row and TAG or NUMERIC field, in pages whose order the caller chooses.
//!
//! A search tests the 64 sketches of a page at once, where the filter index needs a cache miss for
//! each row. The result includes every match and few other rows. Sketches differ between processes.

mod column;
mod layout;
mod scale;
mod selection;
mod value_set;
mod writer;

pub use layout::EntryLayout;
pub use selection::SketchFilter;
pub use writer::SketchWriter;

use column::SketchColumn;
use std::sync::Arc;
use vecgraft_model::{FieldKind, IndexDefinition};

/// Later fields have no sketches, because those take memory also for the rows without a value.
const MAX_COLUMN_COUNT: usize = 16;

/// The sketches of one filter index. They stay right for each row that keeps its values and its entry.
#[derive(Clone)]
pub struct Sketches {
    columns: Vec<Arc<SketchColumn>>,
}

impl Sketches {
    pub fn get_memory_bytes(&self, page_count: usize) -> usize {
        self.columns.len() * page_count * column::PAGE_MEMORY_BYTES
    }
}

/// Lists the indexes of the fields that have sketches.
pub fn list_sketched_fields(definition: &IndexDefinition) -> impl Iterator<Item = usize> {
    (definition.fields.iter().enumerate())
        .filter(|(_, field)| {
            matches!(field.kind, FieldKind::Tag { .. }) || field.kind.has_numbers()
        })
        .map(|(field_index, _)| field_index)
        .take(MAX_COLUMN_COUNT)
}
