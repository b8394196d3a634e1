//! Rehashes documents chunks into this store's stripes, and reproduces them for relaying.
//!
//! Invariant: a chunk, or a part of one, is parsed completely before any stripe changes.
//!
//! A chunk only appends to the stripes. Key tables and filter indexes are built once the last chunk
//! has been loaded, in the background while the other sections arrive.

use crate::build_indexes::IndexBuilder;
use crate::renumber::{IdMap, OriginSlotAddress};
use crate::{ChunkPart, Manifest, SnapshotError};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::{Keyspace, ShardLayout, SlotAddress};
use vecgraft_state::varint::take_string;
use vecgraft_threads::roles::INDEX_BUILD;

/// Documents per acquisition of a stripe's lock.
const LOCKED_DOCUMENT_COUNT: usize = 1024;

pub(crate) struct DocumentLoader {
    layout: ShardLayout,
    shared: Arc<IndexBuilder>,
    id_map: IdMap,
    missing_slot_count: AtomicUsize,
    index_threads: Mutex<Vec<JoinHandle<()>>>,
}

struct ParsedDocument<'a> {
    document: Document<'a>,
    stripe_hash: u32,
    origin_slot_index: u32,
}

impl DocumentLoader {
    pub fn new(layout: ShardLayout, manifest: &Manifest) -> Self {
        let id_map = IdMap::new(manifest);
        Self {
            layout,
            shared: Arc::new(IndexBuilder::new(layout, manifest.0.catalog.clone())),
            missing_slot_count: AtomicUsize::new(id_map.get_entry_count()),
            id_map,
            index_threads: Mutex::default(),
        }
    }

    /// Loads `slots`, or at least the first of them if `is_part`, and returns the end of those that
    /// it loaded. It must load each slot at most once.
    pub fn load_slots(
        &self,
        origin_stripe_index: u32,
        slots: Range<u32>,
        is_part: bool,
        bytes: &[u8],
    ) -> Result<u32, String> {
        let (documents, end) = self.parse_chunk(slots.clone(), is_part, bytes)?;
        let slot_count = (slots.start..end).len();
        for (stripe_index, documents) in (0..).zip(&documents) {
            for batch in documents.chunks(LOCKED_DOCUMENT_COUNT) {
                self.append_documents(origin_stripe_index, stripe_index, batch);
            }
        }
        if self
            .missing_slot_count
            .fetch_sub(slot_count, Ordering::AcqRel)
            == slot_count
        {
            self.start_index_threads();
        }
        Ok(end)
    }

    /// `finish` does the work of a thread that cannot start.
    fn start_index_threads(&self) {
        let spawn_thread = |_| {
            let shared = self.shared.clone();
            INDEX_BUILD.spawn(move || shared.run_tasks()).ok()
        };
        let thread_count = INDEX_BUILD.get_thread_count();
        *self.index_threads.lock() = (0..thread_count).filter_map(spawn_thread).collect();
    }

    /// Returns the documents of each stripe in the origin's order, which is close to the order of
    /// the nodes. Stripes are ranges of the key hash, so one chunk touches few of them.
    /// The second result is the end of the slots that `bytes` covers.
    fn parse_chunk<'a>(
        &self,
        slots: Range<u32>,
        is_part: bool,
        mut bytes: &'a [u8],
    ) -> Result<(Vec<Vec<ParsedDocument<'a>>>, u32), String> {
        let mut documents = Vec::new();
        documents.resize_with(self.shared.stripes.len(), Vec::new);
        for origin_slot_index in slots.clone() {
            if is_part && bytes.is_empty() && origin_slot_index > slots.start {
                return Ok((documents, origin_slot_index));
            }
            let malformed = || format!("slot {origin_slot_index} does not hold a valid document");
            let document_bytes = take_string(&mut bytes).ok_or_else(malformed)?;
            if document_bytes.is_empty() {
                continue;
            }
            let document = Document::parse(document_bytes).ok_or_else(malformed)?;
            // Derived state cannot describe a document from a later catalog. The redo writes it.
            if document.get_catalog_version() <= self.shared.catalog.version {
                let location = self.layout.locate_key(document.get_key());
                documents[location.stripe_index as usize].push(ParsedDocument {
                    document,
                    stripe_hash: location.stripe_hash,
                    origin_slot_index,
                });
            }
        }
        match bytes.len() {
            0 => Ok((documents, slots.end)),
            byte_count => Err(format!("{byte_count} bytes follow the last document")),
        }
    }

    fn append_documents(
        &self,
        origin_stripe_index: u32,
        stripe_index: u32,
        batch: &[ParsedDocument],
    ) {
        let mut stripe = self.shared.stripes[stripe_index as usize].write();
        let mut rows = self.shared.appended_rows[stripe_index as usize].lock();
        for parsed in batch {
            let slot_index =
                stripe.append_document(&self.shared.catalog, parsed.stripe_hash, parsed.document);
            rows.push_document(parsed.document, slot_index);
            let origin_address = OriginSlotAddress(SlotAddress {
                stripe_index: origin_stripe_index,
                slot_index: parsed.origin_slot_index,
            });
            let id = self.layout.get_document_id(SlotAddress {
                stripe_index,
                slot_index,
            });
            self.id_map.insert_id(origin_address, id);
        }
    }

    /// Appends a part of a loaded chunk. Of the slots of a key that arrived twice, one may be empty.
    pub fn export_part(
        &self,
        stripe_index: u32,
        slots: Range<u32>,
        part: ChunkPart,
        output: &mut Vec<u8>,
    ) -> Result<(), SnapshotError> {
        let addresses: Vec<Option<SlotAddress>> = slots
            .map(|slot_index| {
                OriginSlotAddress(SlotAddress {
                    stripe_index,
                    slot_index,
                })
            })
            .map(|address| Some(self.layout.get_slot_address(self.id_map.find_id(address)?)))
            .collect();
        for batch in addresses.chunks(LOCKED_DOCUMENT_COUNT) {
            // Locks are taken in ascending order, and a writer holds only one.
            let mut indexes: Vec<_> = batch
                .iter()
                .flatten()
                .map(|slot| slot.stripe_index)
                .collect();
            indexes.sort_unstable();
            indexes.dedup();
            let stripes: Vec<_> = indexes
                .iter()
                .map(|&index| self.shared.stripes[index as usize].read())
                .collect();
            for address in batch {
                let document = address.and_then(|address| {
                    let stripe = &stripes[indexes.binary_search(&address.stripe_index).ok()?];
                    stripe.get_documents().get_document(address.slot_index)
                });
                if !part.push_document(output, document)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    pub fn finish(self) -> (Keyspace, IdMap) {
        let tasks = (0..rayon::current_num_threads()).into_par_iter();
        tasks.with_max_len(1).for_each(|_| self.shared.run_tasks());
        for thread in self.index_threads.into_inner() {
            thread.join().expect("building indexes must not panic");
        }
        let shared = Arc::into_inner(self.shared).expect("the index threads have ended");
        (shared.finish_keyspace(self.layout), self.id_map)
    }
}
