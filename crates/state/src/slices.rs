//! Writes the documents of a large record in many holds of the publish lock, so that reads go on.
//!
//! Each hold is a step of the undo log. Until the record is published, a read pins the position
//! before it, and treats those steps like records that arrive while it runs.
//!
//! Invariant: a document is in the undo log before the lock is released with its terms incomplete.

use crate::catalog::IndexSet;
use crate::document::VectorReference;
use crate::keyspace::{DocumentId, KeyLocation, list_term_edits};
use crate::record::Record;
use crate::store::{State, Store};
use crate::undo_log::Version;
use parking_lot::RwLockWriteGuard;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_filter::{TermUpdate, visit_terms};
use vecgraft_model::TableId;

/// A read at the earlier position examines every written document, so most records take one hold.
const FIRST_HOLD_DURATION: Duration = Duration::from_millis(50);
/// The least duration of a later hold, and the pause after it if a read has waited. A read takes the
/// lock many times.
const HOLD_DURATION: Duration = Duration::from_millis(10);
/// The clock is read after this many documents or terms.
const CLOCK_INTERVAL: u32 = 16;

/// The sizes from which a record is written in slices, and from which the terms of a change are.
const MIN_CHANGE_COUNT: usize = 4096;
const MIN_RECORD_BYTES: usize = 1 << 20;
const MIN_DOCUMENT_BYTES: usize = 16 << 10;

/// Returns whether `change_count` changes of `byte_count` bytes are written in slices.
pub fn is_large_record(change_count: usize, byte_count: usize) -> bool {
    change_count >= MIN_CHANGE_COUNT || byte_count >= MIN_RECORD_BYTES
}

/// Decides when `apply` releases the publish lock in the middle of a record.
pub trait SlicePolicy {
    /// `byte_count` is the size of the old and the new documents.
    fn is_large_record(&self, change_count: usize, byte_count: usize) -> bool;

    fn is_large_change(&self, byte_count: usize) -> bool;

    /// Is called after each document and each term.
    fn is_hold_over(&mut self) -> bool;

    /// Is called without the lock.
    fn wait_for_reads(&mut self, store: &Store);
}

#[derive(Default)]
pub(crate) struct TimedSlices {
    call_count: u32,
    deadline: Option<Instant>,
    /// Set from a release of the lock until the clock is read in the next hold.
    release_time: Option<Instant>,
}

impl TimedSlices {
    /// A hold lasts as long as the reads had the lock before it, so they at most double the record's time.
    fn has_expired(&mut self, now: Instant) -> bool {
        if let Some(release_time) = self.release_time.take() {
            self.deadline = Some(now + (now - release_time).max(HOLD_DURATION));
        }
        now > *self.deadline.get_or_insert(now + FIRST_HOLD_DURATION)
    }
}

impl SlicePolicy for TimedSlices {
    fn is_large_record(&self, change_count: usize, byte_count: usize) -> bool {
        is_large_record(change_count, byte_count)
    }

    fn is_large_change(&self, byte_count: usize) -> bool {
        byte_count >= MIN_DOCUMENT_BYTES
    }

    fn is_hold_over(&mut self) -> bool {
        self.call_count = (self.call_count + 1) % CLOCK_INTERVAL;
        self.call_count == 0 && self.has_expired(Instant::now())
    }

    fn wait_for_reads(&mut self, store: &Store) {
        self.release_time = Some(Instant::now());
        if store.state.take_contention() {
            std::thread::sleep(HOLD_DURATION);
        }
    }
}

/// What a read needs of the position before a partly written record, and the undo log lacks.
pub(crate) struct PublishedPosition {
    pub version: Arc<Version>,
    pub key_count: u64,
    pub expired_memberships: Vec<IndexSet>,
    /// Those of the node filters that the record changes.
    pub segment_counts: Vec<(TableId, usize)>,
    /// The document whose terms are being written, and its old and new nodes.
    partial_document: Option<(DocumentId, Vec<VectorReference>)>,
}

impl State {
    /// Returns whether counts include changes that `cursor` does not.
    pub fn has_partial_record(&self) -> bool {
        self.published.is_some()
    }

    /// Returns the document whose postings are incomplete, and the rows of `table_id` that can have them.
    pub fn find_partial_document(&self, table_id: TableId) -> Option<(DocumentId, Vec<u32>)> {
        let (document_id, references) = self.published.as_ref()?.partial_document.as_ref()?;
        let own_references = references.iter().filter(|own| own.table_id == table_id);
        let mut rows = Vec::from_iter(own_references.map(|own| own.node_id.0));
        rows.dedup();
        Some((*document_id, rows))
    }

    fn set_partial_document(&mut self, document: Option<(DocumentId, Vec<VectorReference>)>) {
        if let Some(published) = &mut self.published {
            published.partial_document = document;
        }
    }

    /// Returns the version of the undo log at `cursor`.
    pub fn get_published_version(&self) -> &Arc<Version> {
        (self.published.as_ref()).map_or(self.undo_log.get_newest_version(), |own| &own.version)
    }

    fn describe_position(&self, record: &Record) -> PublishedPosition {
        let expired_groups = self.keyspace.list_expired_groups();
        PublishedPosition {
            version: self.undo_log.get_newest_version().clone(),
            key_count: self.count_keys(),
            expired_memberships: (expired_groups.filter(|(_, count)| *count > 0))
                .map(|(membership, _)| membership.clone())
                .collect(),
            segment_counts: (record.table_changes.iter())
                .map(|change| (change.table_id, self.count_segments(change.table_id)))
                .collect(),
            partial_document: None,
        }
    }
}

/// Writes all documents of `record`, which must create no table and create or drop no index, and returns the ids that the
/// graphs lack afterwards. The caller publishes the record, with its catalog, before it releases `state`.
pub(crate) fn write_in_slices(
    store: &Store,
    state: &mut RwLockWriteGuard<State>,
    (record, locations): (&Record, &[KeyLocation]),
    policy: &mut dyn SlicePolicy,
) -> Vec<DocumentId> {
    let (catalog, position) = (state.catalog.clone(), state.describe_position(record));
    let mut unlinked_ids = position.version.list_unlinked_ids().concat();
    state.published = Some(position);
    let pause = |state: &mut RwLockWriteGuard<State>, policy: &mut dyn SlicePolicy| {
        RwLockWriteGuard::unlocked_fair(state, || policy.wait_for_reads(store));
    };
    let mut step = state.undo_log.begin_slice();
    for (change, &location) in record.changes.iter().zip(locations) {
        let old_document = state.keyspace.locate_document(location, change.get_key());
        let documents = [old_document, change.get_document()].into_iter().flatten();
        let is_large = policy.is_large_change(documents.map(|own| own.get_bytes().len()).sum());
        let term_update = match is_large {
            true => TermUpdate::Deferred,
            false => TermUpdate::Immediate,
        };
        let Some(document_id) = state.write_change(&mut step, *change, location, term_update)
        else {
            continue;
        };
        unlinked_ids.push(document_id);
        let is_hold_over = policy.is_hold_over();
        if !is_large && !is_hold_over {
            continue;
        }
        let version = state.undo_log.finish_slice(step);
        if is_large {
            let slot = state.keyspace.layout.get_slot_address(document_id);
            let old_document = version.get_last_replaced_document();
            let documents = [old_document, change.get_document()].into_iter().flatten();
            let references = documents.flat_map(|own| own.get_vector_references());
            state.set_partial_document(Some((document_id, references.collect())));
            for (indexed, is_insert) in
                list_term_edits(&catalog, slot, old_document, change.get_document())
            {
                visit_terms(indexed.kind, indexed.value, |term| {
                    (state.keyspace).edit_posting(indexed.address, term, is_insert);
                    if policy.is_hold_over() {
                        pause(state, policy);
                    }
                });
            }
            state.set_partial_document(None);
        }
        if is_hold_over {
            pause(state, policy);
        }
        step = state.undo_log.begin_slice();
    }
    state.undo_log.finish_slice(step);
    unlinked_ids
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_the_lock_for_as_long_as_the_reads_had_it() {
        for (pause_ms, hold_ms) in [(0, 10), (600, 600)] {
            let release_time = Instant::now();
            let mut policy = TimedSlices {
                release_time: Some(release_time),
                ..TimedSlices::default()
            };
            let mut has_expired =
                |ms: u64| policy.has_expired(release_time + Duration::from_millis(pause_ms + ms));
            assert!(!has_expired(0) && !has_expired(hold_ms) && has_expired(hold_ms + 1));
        }
    }
}
