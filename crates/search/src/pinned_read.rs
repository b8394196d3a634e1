//! Executes a read-only transaction at one pinned position, while records are applied.

use crate::aggregation::{aggregate_at_pin, list_tags_at_pin};
use crate::ranking::fuse_at_pin;
use crate::work_totals::build_profile;
use crate::{SearchContext, search_at_pin};
use bytes::Bytes;
use hashbrown::HashMap;
use vecgraft_model::*;
use vecgraft_state::Store;
use vecgraft_state::cancellation::check_cancellation;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::decoded_document::{DecodedDocument, estimate_list_bytes};
use vecgraft_state::document::{
    Document, DocumentBuilder, FieldValue, ReferenceList, VectorReference,
};
use vecgraft_state::index_info::count_document;
use vecgraft_state::keyspace::{DocumentId, KeyHash, SlotAddress};
use vecgraft_state::overlay::Overlay;
use vecgraft_state::payload::PayloadSelection;
use vecgraft_state::pin::{Pin, ReadError, UndoReader};
use vecgraft_state::pinned_index::PinnedIndex;
use vecgraft_state::read::{ReadSource, Reader};
use vecgraft_state::reply_budget::reserve_read_bytes;
use vecgraft_state::store::State;
use vecgraft_vectors::AlignedBuffer;

/// Looking up or listing more keys than this takes over 100 µs: too long for an event loop, and
/// for one hold of the publish lock.
const MAX_CHEAP_KEY_COUNT: usize = 1000;
/// Copying this many bytes costs about as much as finding out whether they are needed.
const MAX_CHEAP_COPY_BYTES: usize = 4096;
/// Covers the lengths of a field, or one reference to a vector.
const FIELD_HEADER_BYTES: usize = 16;

/// Answers reads from a [`Store`].
pub trait ExecuteReads {
    /// Replaces the content of `response` by the answer to `request`.
    fn search(
        &self,
        request: &SearchRequest,
        context: &mut SearchContext,
        response: &mut SearchResponse,
    ) -> Result<(), CommandError>;

    /// Executes `commands` at one position.
    fn read(&self, commands: &[ReadCommand]) -> TransactionResult;

    /// Returns whether `command` may block or take long, so that it should not run on an event loop.
    fn is_expensive(&self, command: &ReadCommand) -> bool;
}

impl ExecuteReads for Store {
    fn search(
        &self,
        request: &SearchRequest,
        context: &mut SearchContext,
        response: &mut SearchResponse,
    ) -> Result<(), CommandError> {
        self.retry_lost_pins(|| {
            let (has_vector_clause, state) = (request.has_vector_clause(), self.state.read());
            let index = has_vector_clause.then(|| state.pin_index(&request.index_name));
            let (mut pin, index) = (state.pin_position(), index.flatten());
            drop(state);
            // A transaction reports the position also if its search fails.
            response.position = pin.position;
            search_at_pin(self, &mut pin, index.as_slice(), request, context, response)
        })
    }

    fn read(&self, commands: &[ReadCommand]) -> TransactionResult {
        let result = self.retry_lost_pins(|| {
            PinnedSource::pin_position(self, commands)?.execute_commands(commands)
        });
        result.unwrap_or_else(|error| TransactionResult {
            position: self.get_cursor().position,
            replies: vec![Reply::Error(error); commands.len()],
        })
    }

    fn is_expensive(&self, command: &ReadCommand) -> bool {
        match command {
            ReadCommand::Keys { .. } | ReadCommand::Digest => true,
            ReadCommand::Aggregate(_)
            | ReadCommand::Hybrid(_)
            | ReadCommand::Profile(_)
            | ReadCommand::TagValues { .. } => true,
            ReadCommand::Scan { count, .. } => *count > MAX_CHEAP_KEY_COUNT,
            ReadCommand::Exists { keys } | ReadCommand::Watch { keys } => {
                keys.len() > MAX_CHEAP_KEY_COUNT
            }
            ReadCommand::Search(request) => self.is_expensive_search(request),
            ReadCommand::HashGet { key, field } | ReadCommand::HashValueLength { key, field } => {
                may_block_on_fields(self, key, std::slice::from_ref(field))
            }
            ReadCommand::HashGetMany { key, fields } => may_block_on_fields(self, key, fields),
            ReadCommand::HashGetAll { .. } | ReadCommand::HashValues { .. } => {
                self.may_block_on_vectors()
            }
            ReadCommand::HashKeys { .. }
            | ReadCommand::HashLength { .. }
            | ReadCommand::HashExists { .. } => {
                self.may_block_on_vectors() && self.state.read().catalog.has_unindexed_tables()
            }
            ReadCommand::IndexInfo { .. } => self.state.read().has_partial_record(),
            _ => false,
        }
    }
}

fn may_block_on_fields(store: &Store, key: &[u8], fields: &[Bytes]) -> bool {
    store.may_block_on_vectors() && store.state.read().catalog.may_hold_in_table(key, fields)
}

/// The undo log has no counts and digests, so those that the commands ask for are taken at once.
pub struct PinnedSource<'a> {
    store: &'a Store,
    pin: Pin,
    /// Those of the searches with a vector clause.
    pinned_indexes: Vec<PinnedIndex>,
    key_count: u64,
    /// By index number.
    index_infos: HashMap<usize, IndexInfo>,
    /// The documents that `index_infos` has counted, if they include a part of the next record.
    counted_documents: Option<UndoReader>,
    digest: Bytes,
}

impl<'a> PinnedSource<'a> {
    pub fn pin_position(store: &'a Store, commands: &[ReadCommand]) -> Result<Self, CommandError> {
        let needs_digest = commands.contains(&ReadCommand::Digest);
        let needs_key_count = commands.contains(&ReadCommand::DatabaseSize);
        let mut index_names: Vec<_> = (commands.iter())
            .filter_map(|command| match command {
                ReadCommand::IndexInfo { index_name } => Some(index_name),
                _ => None,
            })
            .collect();
        index_names.sort_unstable();
        index_names.dedup();
        let searches = commands.iter().filter_map(ReadCommand::get_search);
        let mut searched_names = Vec::from_iter(
            searches.filter_map(|search| search.has_vector_clause().then_some(&search.index_name)),
        );
        searched_names.sort_unstable();
        searched_names.dedup();
        // Links match the position only between two records.
        let _gate = needs_digest.then(|| store.apply_gate.read());
        let state = store.state.read();
        let mut overlay = &Overlay::new(&state, 0);
        let mut index_infos = HashMap::new();
        for index_name in index_names {
            if let Ok(index_number) = state.catalog.find_index_number(index_name) {
                index_infos.insert(index_number, overlay.describe_index(index_name)?);
            }
        }
        let digest = needs_digest.then(|| {
            let Digests {
                documents,
                vectors,
                links,
            } = state.sum_digests();
            let hash_digests = (state.tables.iter()).map(|table| table.vectors.get_hash_digest());
            let vector_hashes = hash_digests.fold(0, u64::wrapping_add);
            format!("{documents:016x}{vectors:016x}{links:016x}{vector_hashes:016x}").into()
        });
        Ok(Self {
            store,
            pin: state.pin_position(),
            pinned_indexes: (searched_names
                .iter()
                .filter_map(|name| state.pin_index(name)))
            .collect(),
            key_count: if needs_key_count {
                state.count_keys()
            } else {
                0
            },
            counted_documents: (state.has_partial_record() && !index_infos.is_empty())
                .then(|| state.pin_keyspace()),
            index_infos,
            digest: digest.unwrap_or_default(),
        })
    }

    /// `commands` are those that were given to `pin_position`.
    pub fn execute_commands(
        mut self,
        commands: &[ReadCommand],
    ) -> Result<TransactionResult, ReadError> {
        self.correct_index_infos()?;
        let (mut reader, mut context) = (Reader::new(None), None);
        let execute_command = |command: &ReadCommand| {
            check_cancellation()?;
            let start_time = std::time::Instant::now();
            let (command, is_profiled) = match command {
                ReadCommand::Profile(command) => (&**command, true),
                _ => (command, false),
            };
            let result = match command {
                ReadCommand::Search(request) => {
                    self.search(request, context.get_or_insert_default(), &mut reader)
                }
                ReadCommand::Aggregate(request) => {
                    self.aggregate_matches(request, context.get_or_insert_default(), &mut reader)
                }
                ReadCommand::Hybrid(request) => {
                    self.fuse_searches(request, context.get_or_insert_default(), &mut reader)
                }
                ReadCommand::TagValues {
                    index_name,
                    attribute,
                } => {
                    let context = context.get_or_insert_default();
                    list_tags_at_pin(self.store, &mut self.pin, index_name, attribute, context)
                        .and_then(|reply| {
                            Ok(reader
                                .count_reply_bytes(reply.count_bytes())
                                .map(|()| reply)?)
                        })
                }
                ReadCommand::Digest => Ok(Reply::Bulk(self.digest.clone())),
                _ => reader.try_read(&mut self, command),
            };
            match result {
                Err(ReadError::Failure(error)) => Ok(Reply::Error(error)),
                Ok(reply) if is_profiled => {
                    let profile =
                        build_profile(context.get_or_insert_default().work, start_time.elapsed());
                    Ok(Reply::Profile(Box::new([reply, profile])))
                }
                result => result,
            }
        };
        Ok(TransactionResult {
            replies: (commands.iter().map(execute_command)).collect::<Result<_, _>>()?,
            position: self.pin.position,
        })
    }

    /// Replaces the counted documents of a partly written record by those of the position.
    fn correct_index_infos(&mut self) -> Result<(), ReadError> {
        let Some(mut counted) = self.counted_documents.take() else {
            return Ok(());
        };
        let Pin { catalog, undo, .. } = &mut self.pin;
        undo.read_new_steps()?;
        let ids = Vec::from_iter(undo.list_changes().map(|(document_id, _)| document_id));
        for (undo, change) in [(undo, 1), (&mut counted, -1)] {
            undo.visit_documents(self.store, &ids, DocumentId::clone, |_, document, _| {
                if let Some(document) = document {
                    count_document(&mut self.index_infos, catalog, document, change);
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn search(
        &mut self,
        request: &SearchRequest,
        context: &mut SearchContext,
        reader: &mut Reader,
    ) -> Result<Reply, ReadError> {
        reader.count_reply_bytes(0)?;
        let mut response = Box::<SearchResponse>::default();
        let (pin, indexes) = (&mut self.pin, &self.pinned_indexes);
        search_at_pin(self.store, pin, indexes, request, context, &mut *response)?;
        reader.count_reply_bytes(response.get_memory_bytes())?;
        Ok(Reply::Search(response))
    }

    fn aggregate_matches(
        &mut self,
        request: &AggregateRequest,
        context: &mut SearchContext,
        reader: &mut Reader,
    ) -> Result<Reply, ReadError> {
        reader.count_reply_bytes(0)?;
        let (pin, indexes) = (&mut self.pin, &self.pinned_indexes);
        let response = aggregate_at_pin(self.store, pin, indexes, request, context)?;
        reader.count_reply_bytes(response.get_memory_bytes())?;
        Ok(match request.cursor {
            Some(_) => Reply::Encoded(response.encode_for_cursor()),
            None => Reply::Aggregate(Box::new(response)),
        })
    }

    fn fuse_searches(
        &mut self,
        request: &HybridRequest,
        context: &mut SearchContext,
        reader: &mut Reader,
    ) -> Result<Reply, ReadError> {
        reader.count_reply_bytes(0)?;
        let (pin, indexes) = (&mut self.pin, &self.pinned_indexes);
        let response = fuse_at_pin(self.store, pin, indexes, request, context)?;
        reader.count_reply_bytes(response.rows.get_memory_bytes())?;
        Ok(Reply::Hybrid(Box::new(response)))
    }

    fn find_document<'s>(&'s mut self, state: &'s State, key: &[u8]) -> Option<Document<'s>> {
        let Pin { catalog, undo, .. } = &mut self.pin;
        (undo.find_document(state, key)).filter(|&document| !catalog.is_deleted(document))
    }

    fn read_vector(&mut self, reference: VectorReference) -> Result<Vec<u8>, ReadError> {
        let table = self
            .store
            .state
            .read()
            .find_table(reference.table_id)
            .cloned();
        let (table, mut value) = (table.ok_or(ReadError::PinLost)?, Vec::new());
        let (node_slots, buffer) = ([reference.node_slot], &mut AlignedBuffer::default());
        (self.pin.undo).visit_vectors(self.store, &table, &node_slots, buffer, |_, vector| {
            vector.clone_into(&mut value);
        })?;
        Ok(value)
    }
}

impl ReadSource for PinnedSource<'_> {
    fn get_catalog(&self) -> &Catalog {
        &self.pin.catalog
    }

    fn visit_hash<Output>(
        &mut self,
        key: &[u8],
        names: Option<&[&[u8]]>,
        mut charge_copy: impl FnMut(usize) -> Result<(), CommandError>,
        visit: impl FnOnce(Option<&DecodedDocument>) -> Output,
    ) -> Result<Output, ReadError> {
        let needs_value =
            |name: &[u8]| names.is_none_or(|names| names.binary_search(&name).is_ok());
        let selection = match names {
            None => PayloadSelection::AllFields,
            Some([]) => PayloadSelection::AllNames,
            Some(names) => PayloadSelection::Fields(names),
        };
        let state = self.pin.undo.lock_state(self.store)?;
        let Some(hash) = self.find_document(&state, key) else {
            drop(state);
            return Ok(visit(None));
        };
        let needs_payload = selection.needs_payload(hash);
        let omits_fields = !needs_payload && matches!(selection, PayloadSelection::Fields(_));
        let mut bytes = copy_fields(hash, needs_value, omits_fields, &mut charge_copy)?;
        drop(state);
        if needs_payload {
            let hash = Document::from_valid_bytes(&bytes);
            bytes = (self.pin.undo).expand_document(self.store, hash, selection, charge_copy)?;
        }
        let document = Document::from_valid_bytes(&bytes);
        reserve_read_bytes(estimate_list_bytes(document))?;
        let mut hash = DecodedDocument::decode_document(document);
        for field in &mut hash.fields {
            if field.value.is_none() && needs_value(field.name) {
                field.value = Some(self.read_vector(field.references[0])?.into());
            }
        }
        Ok(visit(Some(&hash)))
    }

    fn find_expiry(&mut self, key: &[u8]) -> Result<Option<Option<u64>>, ReadError> {
        let state = self.pin.undo.lock_state(self.store)?;
        Ok((self.find_document(&state, key)).map(Document::get_expiry_unix_ms))
    }

    fn scan_keys(
        &mut self,
        mut cursor: KeyHash,
        count: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<KeyHash, ReadError> {
        let Pin { catalog, undo, .. } = &mut self.pin;
        let mut remaining_count = count;
        while remaining_count > 0 && cursor < KeyHash::END {
            let state = undo.lock_state(self.store)?;
            let slice_count = remaining_count.min(MAX_CHEAP_KEY_COUNT);
            let end = (state.keyspace).scan_documents(cursor, slice_count, |document| {
                let key = document.get_key();
                let is_unchanged =
                    !undo.has_changes() || undo.find_unchanged_document(&state, key).is_some();
                if is_unchanged && !catalog.is_deleted(document) {
                    visit(key);
                }
            });
            drop(state);
            (undo.list_changes().filter_map(|(_, document)| document))
                .filter(|document| {
                    (cursor..end).contains(&KeyHash::compute_hash(document.get_key()))
                })
                .filter(|&document| !catalog.is_deleted(document))
                .for_each(|document| visit(document.get_key()));
            (cursor, remaining_count) = (end, remaining_count - slice_count);
        }
        Ok(cursor)
    }

    /// Goes in storage order, which is several times faster than hash order.
    fn visit_keys(&mut self, mut visit: impl FnMut(&[u8])) -> Result<(), ReadError> {
        let Pin { catalog, undo, .. } = &mut self.pin;
        let state = undo.lock_state(self.store)?;
        let (layout, stripes) = (state.keyspace.layout, &state.keyspace.stripes);
        let mut slot_counts: Vec<_> = (stripes.iter())
            .map(|stripe| stripe.get_documents().get_slot_count())
            .collect();
        drop(state);
        for (document_id, _) in undo.list_changes() {
            let address = layout.get_slot_address(document_id);
            let slot_count = &mut slot_counts[address.stripe_index as usize];
            *slot_count = (*slot_count).max(address.slot_index + 1);
        }
        for (stripe_index, slot_count) in (0..).zip(slot_counts) {
            for start in (0..slot_count).step_by(MAX_CHEAP_KEY_COUNT) {
                let state = undo.lock_state(self.store)?;
                ((start..slot_count).take(MAX_CHEAP_KEY_COUNT))
                    .map(|slot_index| SlotAddress {
                        stripe_index,
                        slot_index,
                    })
                    .filter_map(|address| {
                        undo.get_document(&state, layout.get_document_id(address))
                    })
                    .filter(|&document| !catalog.is_deleted(document))
                    .for_each(|document| visit(document.get_key()));
            }
        }
        Ok(())
    }

    fn count_keys(&mut self) -> u64 {
        self.key_count
    }

    fn describe_index(&mut self, index_name: &[u8]) -> Result<IndexInfo, CommandError> {
        Ok(self.index_infos[&self.pin.catalog.find_index_number(index_name)?].clone())
    }
}

/// Encodes the fields of `document`, leaving blank the long values that `needs_value` rejects.
/// With `omits_fields`, it may leave out the payload and the fields that `needs_value` rejects.
fn copy_fields(
    document: Document,
    needs_value: impl Fn(&[u8]) -> bool,
    omits_fields: bool,
    charge_copy: impl FnOnce(usize) -> Result<(), CommandError>,
) -> Result<Vec<u8>, CommandError> {
    if document.get_bytes().len() <= MAX_CHEAP_COPY_BYTES {
        return Ok(document.get_bytes().to_vec());
    }
    let list_fields =
        || (document.get_fields()).filter(|(name, _)| !omits_fields || needs_value(name));
    let is_omitted = |name, value: &[u8]| value.len() > MAX_CHEAP_COPY_BYTES && !needs_value(name);
    let count_bytes = |(name, value)| match value {
        FieldValue::Inline(value) if !is_omitted(name, value) => {
            FIELD_HEADER_BYTES + name.len() + value.len()
        }
        _ => FIELD_HEADER_BYTES + name.len(),
    };
    let byte_count = FIELD_HEADER_BYTES + list_fields().map(count_bytes).sum::<usize>();
    charge_copy(byte_count)?;
    let mut bytes = Vec::with_capacity(byte_count);
    let mut builder = DocumentBuilder::begin_document(&mut bytes, &[], (0, 0), None, &[], 0);
    if let Some(layout) = document.get_payload().filter(|_| !omits_fields) {
        builder.push_payload(layout.bytes);
    }
    for (name, value) in list_fields() {
        match value {
            FieldValue::Inline(value) if is_omitted(name, value) => {
                builder.push_inline_field(name, &[])
            }
            FieldValue::Inline(value) => builder.push_inline_field(name, value),
            FieldValue::Vector(references) => {
                builder.push_vector_field(name, &references.collect::<ReferenceList>());
            }
        }
    }
    Ok(bytes)
}
