//! Finds the rows of the keys of `INKEYS`.

use crate::view::{DOCUMENT_GROUP_SIZE, NODE_PARTITION_INDEX, RowLayout, RowSets};
use bytes::Bytes;
use vecgraft_model::Filter;
use vecgraft_state::Store;
use vecgraft_state::keyspace::SlotAddress;
use vecgraft_state::pin::{ReadError, UndoReader};

/// `INKEYS` is an operand of the outermost conjunction.
fn find_listed_keys(filter: &Filter) -> Option<&[Bytes]> {
    filter
        .get_operands()
        .iter()
        .find_map(|operand| match operand {
            Filter::Keys(keys) => Some(&keys[..]),
            _ => None,
        })
}

/// Returns no set if `filter` lists no keys. The nodes are exact at `undo`'s position, and the slots for
/// the members that have not changed since.
pub(crate) fn locate_listed_keys(
    store: &Store,
    undo: &mut UndoReader,
    layout: RowLayout,
    filter: &Filter,
) -> Result<RowSets, ReadError> {
    let Some(keys) = find_listed_keys(filter) else {
        return Ok(RowSets::new());
    };
    let mut rows = layout.create_sets();
    for keys in keys.chunks(DOCUMENT_GROUP_SIZE) {
        let state = undo.lock_state(store)?;
        for key in keys {
            let node = (undo.find_document(&state, key))
                .and_then(|document| document.find_node_slot(layout.table_id?));
            rows[NODE_PARTITION_INDEX].extend(node.map(|node| node.0));
            let location = layout.shards.locate_key(key);
            let documents = state.keyspace.stripes[location.stripe_index as usize].get_documents();
            if let Some((slot_index, _)) = documents.find_document(location.stripe_hash, key) {
                let address = layout.locate_address(SlotAddress {
                    stripe_index: location.stripe_index,
                    slot_index,
                });
                if let Some(slots) = rows.get_mut(address.partition_index) {
                    slots.insert(address.row);
                }
            }
        }
    }
    Ok(rows)
}
