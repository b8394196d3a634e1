//! Rehashes documents into this store's stripes, and reproduces key ranges for relaying.
//!
//! Invariant: a chunk, or a part of one, is parsed completely before any stripe changes.
//!
//! A chunk only appends to the stripes. Key tables and filter indexes are built once the last chunk
//! has been loaded, in the background while the other sections arrive. Cell members and sketches follow
//! once the links are complete too.

use crate::build_indexes::IndexBuilder;
use crate::key_range::{compute_key_hashes, sort_by_rank};
use crate::renumber::{IdMap, OriginSlotAddress};
use crate::{ChunkId, ChunkPart, KeyRank, Manifest, SnapshotError};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::HashMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::{
    DocumentId, KeyHash, KeyLocation, Keyspace, ShardLayout, SlotAddress,
};
use vecgraft_state::table::{Table, find_table};
use vecgraft_state::varint::take_string;
use vecgraft_threads::roles::INDEX_BUILD;

/// Documents per acquisition of a stripe's lock.
const LOCKED_DOCUMENT_COUNT: usize = 1024;

pub(crate) struct DocumentLoader {
    layout: ShardLayout,
    shared: Arc<IndexBuilder>,
    /// For each key range, the slots of its documents in their order.
    slot_lists: Mutex<HashMap<ChunkId, Vec<SlotList>>>,
    missing_chunk_count: AtomicUsize,
    /// The chunks of documents and of links.
    missing_sketch_input_count: AtomicUsize,
    index_threads: Mutex<Vec<JoinHandle<()>>>,
}

#[derive(Clone)]
struct SlotList {
    stripe_index: u32,
    slots: Arc<[u32]>,
    /// Whether a key may have the first two hashes of another.
    needs_exact_ranks: bool,
}

struct ParsedDocument<'a> {
    document: Document<'a>,
    location: KeyLocation,
    /// Its slot on the origin, or in a key range its index among the documents of its stripe.
    source_index: u32,
}

impl DocumentLoader {
    pub fn new(layout: ShardLayout, manifest: &Manifest) -> Self {
        let chunk_ids = manifest.list_chunks();
        let chunk_count = (chunk_ids.iter().filter(|id| id.get_table_id().is_none())).count();
        let input_count = chunk_ids.iter().filter(|id| id.is_sketch_input()).count();
        Self {
            layout,
            shared: Arc::new(IndexBuilder::new(layout, manifest.0.catalog.clone())),
            slot_lists: Mutex::default(),
            missing_chunk_count: AtomicUsize::new(chunk_count),
            missing_sketch_input_count: AtomicUsize::new(input_count),
            index_threads: Mutex::default(),
        }
    }

    /// Loads a documents chunk of versions 1 to 3, and adds its documents to `id_map`. Call it once
    /// for each chunk.
    pub fn load_slots(
        &self,
        stripe_index: u32,
        slots: Range<u32>,
        mut bytes: &[u8],
        id_map: &IdMap,
    ) -> Result<(), String> {
        // Each list keeps the origin's order, which is close to the order of the nodes.
        let mut stripe_documents = Vec::new();
        stripe_documents.resize_with(self.shared.stripes.len(), Vec::new);
        for origin_slot_index in slots {
            let malformed = || format!("slot {origin_slot_index} does not hold a valid document");
            let document_bytes = take_string(&mut bytes).ok_or_else(malformed)?;
            if document_bytes.is_empty() {
                continue;
            }
            let document = Document::parse(document_bytes).ok_or_else(malformed)?;
            if self.is_described_by_catalog(document) {
                let location = self.layout.locate_key(document.get_key());
                stripe_documents[location.stripe_index as usize].push(ParsedDocument {
                    document,
                    location,
                    source_index: origin_slot_index,
                });
            }
        }
        if !bytes.is_empty() {
            return Err(format!("{} bytes follow the last document", bytes.len()));
        }
        for documents in stripe_documents {
            self.append_documents(&documents, |parsed, id| {
                let address = SlotAddress {
                    stripe_index,
                    slot_index: parsed.source_index,
                };
                id_map.insert_id(OriginSlotAddress(address), id);
            });
        }
        self.finish_chunk();
        Ok(())
    }

    /// Loads the next part of a key range, which covers `ranks`, and points the labels of its
    /// documents' nodes at them. Call [`Self::finish_chunk`] after the last part.
    pub fn load_key_range<'a>(
        &self,
        chunk_id: ChunkId,
        ranks: Range<KeyRank>,
        mut bytes: &'a [u8],
        tables: &[Arc<Table>],
    ) -> Result<(), String> {
        let (mut documents, mut last_hashes, byte_count) = (Vec::new(), None, bytes.len());
        let mut has_collision = false;
        while !bytes.is_empty() {
            let offset = byte_count - bytes.len();
            let document = (take_string(&mut bytes).and_then(Document::parse))
                .ok_or_else(|| format!("offset {offset} does not hold a valid document"))?;
            let hashes = compute_key_hashes(document);
            let is_bound = |bound: KeyRank| bound.is_exact() && bound.get_hashes() == hashes;
            let rank = KeyRank::new(
                document,
                hashes,
                is_bound(ranks.start) || is_bound(ranks.end),
            );
            if !ranks.contains(&rank) || last_hashes > Some(hashes) {
                return Err(format!("the key at offset {offset} is out of order"));
            }
            has_collision |= last_hashes.replace(hashes) == Some(hashes);
            if self.is_described_by_catalog(document) {
                documents.push(self.locate_document(document, KeyHash(hashes.0)));
            }
        }
        // 0.4.0 wrote keys with equal hashes in any order.
        if has_collision {
            let add_hashes =
                |own: &ParsedDocument<'a>| (compute_key_hashes(own.document), own.document);
            let mut entries = Vec::from_iter(documents.iter().map(add_hashes));
            sort_by_rank(&mut entries);
            if (entries.windows(2)).any(|pair| pair[0].1.get_key() == pair[1].1.get_key()) {
                return Err("a key occurs twice".to_owned());
            }
            let entries = entries.into_iter();
            documents = (entries.map(|(hashes, own)| self.locate_document(own, KeyHash(hashes.0))))
                .collect();
        }
        let needs_exact_ranks = has_collision || ranks.start.is_exact() || ranks.end.is_exact();
        let is_same_stripe = |left: &ParsedDocument, right: &ParsedDocument| {
            left.location.stripe_index == right.location.stripe_index
        };
        for documents in documents.chunk_by_mut(is_same_stripe) {
            let list = SlotList {
                stripe_index: documents[0].location.stripe_index,
                slots: self.append_in_node_order(documents, tables),
                needs_exact_ranks,
            };
            (self.slot_lists.lock().entry(chunk_id).or_default()).push(list);
        }
        Ok(())
    }

    #[inline]
    fn locate_document<'a>(&self, document: Document<'a>, hash: KeyHash) -> ParsedDocument<'a> {
        ParsedDocument {
            document,
            location: self.layout.locate_hash(hash),
            source_index: 0,
        }
    }

    pub fn finish_chunk(&self) {
        if self.missing_chunk_count.fetch_sub(1, Ordering::AcqRel) == 1 {
            self.start_index_threads();
        }
    }

    /// Call it once for each loaded chunk that [`ChunkId::is_sketch_input`].
    pub fn finish_sketch_input(&self, tables: &[Arc<Table>]) {
        if (self.missing_sketch_input_count).fetch_sub(1, Ordering::AcqRel) == 1 {
            let (shared, tables) = (self.shared.clone(), tables.to_vec());
            // The redo or the verification does the work of a thread that cannot start.
            let thread = INDEX_BUILD.spawn(move || build_sketches(&shared, &tables));
            self.index_threads.lock().extend(thread);
        }
    }

    /// Derived state cannot describe a document from a later catalog. The redo writes it.
    fn is_described_by_catalog(&self, document: Document) -> bool {
        document.get_catalog_version() <= self.shared.catalog.version
    }

    /// `finish` does the work of a thread that cannot start.
    fn start_index_threads(&self) {
        let spawn_thread = |_| {
            let shared = self.shared.clone();
            INDEX_BUILD.spawn(move || _ = shared.build_indexes()).ok()
        };
        let thread_count = INDEX_BUILD.get_thread_count();
        (self.index_threads.lock()).extend((0..thread_count).filter_map(spawn_thread));
    }

    /// The filter indexes are built in the order of the nodes. In the order of the key hash, that
    /// would miss the TLB for each document.
    fn append_in_node_order(
        &self,
        documents: &mut [ParsedDocument],
        tables: &[Arc<Table>],
    ) -> Arc<[u32]> {
        (documents.iter_mut().zip(0..)).for_each(|(parsed, index)| parsed.source_index = index);
        documents.sort_by_cached_key(|parsed| {
            (parsed.document.get_vector_references().next()).map_or(0, |first| first.node_slot.0)
        });
        let mut slots = vec![0; documents.len()];
        self.append_documents(documents, |parsed, id| {
            slots[parsed.source_index as usize] = self.layout.get_slot_address(id).slot_index;
            set_labels(tables, parsed.document, id);
        });
        slots.into()
    }

    /// All of `documents` must belong to one stripe.
    fn append_documents(
        &self,
        documents: &[ParsedDocument],
        mut record_id: impl FnMut(&ParsedDocument, DocumentId),
    ) {
        for batch in documents.chunks(LOCKED_DOCUMENT_COUNT) {
            let stripe_index = batch[0].location.stripe_index;
            let mut stripe = self.shared.stripes[stripe_index as usize].write();
            let mut rows = self.shared.appended_rows[stripe_index as usize].lock();
            for parsed in batch {
                let (catalog, stripe_hash) = (&self.shared.catalog, parsed.location.stripe_hash);
                let slot_index = stripe.append_document(catalog, stripe_hash, parsed.document);
                rows.push_document(parsed.document, slot_index);
                let address = SlotAddress {
                    stripe_index,
                    slot_index,
                };
                record_id(parsed, self.layout.get_document_id(address));
            }
        }
    }

    /// Appends a part of a loaded key range. Returns the `first_rank` of the next part, if any.
    pub fn export_key_range(
        &self,
        chunk_id: ChunkId,
        part: ChunkPart,
        output: &mut Vec<u8>,
    ) -> Result<Option<KeyRank>, SnapshotError> {
        let lists = self
            .slot_lists
            .lock()
            .get(&chunk_id)
            .cloned()
            .unwrap_or_default();
        let is_exact = part.first_rank.is_exact() || lists.iter().any(|own| own.needs_exact_ranks);
        let batches = lists.iter().flat_map(|list| {
            (list.slots.chunks(LOCKED_DOCUMENT_COUNT)).map(|slots| (list.stripe_index, slots))
        });
        for (stripe_index, slots) in batches {
            let stripe = self.shared.stripes[stripe_index as usize].read();
            let table = stripe.get_documents();
            slots.iter().for_each(|&slot| table.prefetch_document(slot));
            for document in slots.iter().filter_map(|&slot| table.get_document(slot)) {
                let rank = KeyRank::new(document, compute_key_hashes(document), is_exact);
                if rank >= part.first_rank
                    && let ControlFlow::Break(rank) = part.push_document(output, rank, document)?
                {
                    return Ok(Some(rank));
                }
            }
        }
        Ok(None)
    }

    /// Returns `None` if the filter indexes did not fit the process.
    pub fn finish(self) -> Option<Keyspace> {
        let tasks = (0..rayon::current_num_threads()).into_par_iter();
        (tasks.with_max_len(1)).for_each(|_| _ = self.shared.build_indexes());
        for thread in self.index_threads.into_inner() {
            thread.join().expect("building indexes must not panic");
        }
        let shared = Arc::into_inner(self.shared).expect("the index threads have ended");
        shared.finish_keyspace()
    }
}

fn build_sketches(builder: &IndexBuilder, tables: &[Arc<Table>]) {
    for graph in tables.iter().filter_map(|table| table.graph.load_full()) {
        graph.load_cell_members();
    }
    let filters = builder.build_indexes();
    for table in tables {
        (filters.find_filter(table.id)).inspect(|filter| table.update_sketches(filter, Vec::new()));
    }
}

/// A document that refers to a later slot, or to the node of another document, was written after S.
/// The redo then sets the label.
#[inline]
fn set_labels(tables: &[Arc<Table>], document: Document, id: DocumentId) {
    document.get_vector_references().for_each(|reference| {
        if let Some(table) = find_table(tables, reference.table_id)
            && reference.node_slot.0 < table.get_slot_count()
        {
            let label = table.labels.get_cell(reference.node_slot.to_index());
            label.store(id.to_label(), Ordering::Relaxed);
        }
    });
}
