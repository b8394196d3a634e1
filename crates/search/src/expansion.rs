//! Expands the stems and affixes of a query to the terms that the index had at the pinned position.

use crate::Interruption;
use crate::changed_rows::RowChanges;
use crate::plan::SearchPlan;
use crate::view::Partitions;
use vecgraft_filter::Expansions;
use vecgraft_model::IndexDefinition;
use vecgraft_state::Store;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::pin::{ReadError, UndoReader};

/// `catalog` is that of `undo`'s position.
pub(crate) fn fill_expansions(
    store: &Store,
    undo: &mut UndoReader,
    catalog: &Catalog,
    plan: &SearchPlan,
    definition: &IndexDefinition,
    expansions: &mut Expansions,
) -> Result<(), ReadError> {
    let layout = plan.text_layout;
    let mut changes = RowChanges::with_layout(plan, layout);
    let mut add_segments = || -> Result<(), Interruption> {
        let mut partitions = Partitions::open_text_readers(store, plan)?;
        for segment_id in partitions.list_segments() {
            let reader = partitions.get_reader(segment_id.partition_index)?;
            changes.read_partition(undo, catalog, segment_id.partition_index, |changes| {
                expansions.add_segment(reader, segment_id.segment_index, definition, changes);
            })?;
            expansions.count_bytes()?;
        }
        partitions.finish_reads()
    };
    add_segments().map_err(Interruption::into_read_error)?;
    undo.read_new_steps()?;
    if undo.has_changes() {
        changes.add_steps(undo, catalog);
        expansions.add_documents(
            definition,
            &Vec::from_iter(changes.list_old_documents(undo)),
        );
    }
    Ok(())
}
