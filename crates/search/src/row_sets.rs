//! Selects the rows of a filter's prefix terms and `INKEYS`.
//!
//! As for any proposal, the sets are right for the documents that have not changed since the position.

use crate::plan::SearchPlan;
use crate::view::{MatchScan, RowLayout, RowSets};
use crate::{Interruption, Store};
use bytes::Bytes;
use std::ops::ControlFlow;
use vecgraft_filter::RowSetClause;
use vecgraft_state::catalog::IndexEntry;
use vecgraft_state::keyspace::SlotAddress;
use vecgraft_state::pin::{ReadError, UndoReader};

/// Looking up this many keys takes about 0.2 ms.
const SLICE_KEY_COUNT: usize = 1024;

impl SearchPlan {
    pub(crate) fn select_row_sets(
        &self,
        store: &Store,
        undo: &mut UndoReader,
        index: &IndexEntry,
    ) -> Result<Vec<RowSets>, ReadError> {
        let select_rows = |clause: &RowSetClause| {
            let layout = RowLayout::new(self, index, store.state.read().keyspace.layout);
            let mut rows = layout.create_sets();
            match clause {
                RowSetClause::Keys(keys) => select_keys(store, undo, layout, keys, &mut rows)?,
                RowSetClause::Prefix(clause) => {
                    let scan = MatchScan::default().visit_segments(
                        store,
                        self,
                        &[],
                        |reader, segment_index| {
                            rows[reader.partition_index] |=
                                clause.select_matches(reader, segment_index);
                            ControlFlow::Continue(())
                        },
                    );
                    if let Err(interruption) = scan {
                        return Err(match interruption {
                            Interruption::Read(error) => error,
                            Interruption::Restart => ReadError::PinLost,
                        });
                    }
                }
            }
            Ok(rows)
        };
        self.filter.list_row_sets().map(select_rows).collect()
    }
}

fn select_keys(
    store: &Store,
    undo: &mut UndoReader,
    layout: RowLayout,
    keys: &[Bytes],
    rows: &mut RowSets,
) -> Result<(), ReadError> {
    for slice in keys.chunks(SLICE_KEY_COUNT) {
        let state = undo.lock_state(store)?;
        for key in slice {
            let location = layout.shards.locate_key(key);
            let documents = state.keyspace.stripes[location.stripe_index as usize].get_documents();
            if let Some((slot_index, document)) = documents.find_document(location.stripe_hash, key)
                && let document_id = layout.shards.get_document_id(SlotAddress {
                    stripe_index: location.stripe_index,
                    slot_index,
                })
                && let Some(address) = layout.locate_row(document_id, document)
            {
                rows[address.partition_index].insert(address.row);
            }
        }
    }
    Ok(())
}
