//! Builds a segment in one pass over its documents, which lie scattered in memory.

use crate::added_fields::indexes_field;
use crate::analyzer::StopWords;
use crate::field_types::parse_field_number;
use crate::fingerprint::{NO_TERM, add_term, compute_fingerprint};
use crate::growth::wait_for_large_value;
use crate::index::FilterIndex;
use crate::lazy_index::LazyIndex;
use crate::numeric_index::NumericIndexBuilder;
use crate::segment::*;
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_rows};
use crate::sort_bounds::{BlockBounds, KeyEncoder, SortPrefix};
use crate::term::hash_term;
use crate::term_batch::TermBatch;
use crate::term_index::TermIndex;
use crate::word_order::WordHashes;
use roaring::RoaringBitmap;
use vecgraft_model::{FieldDefinition, FieldKind, IndexOptions};

/// Documents are prefetched this many ahead, which covers the latency of memory even if they have no
/// indexed field.
const PREFETCH_DISTANCE: usize = 24;

/// A build may be stopped after about this many values.
const CHECKED_VALUE_COUNT: usize = 1 << 14;

/// One bit for each offset of a segment, up to the highest one that is set.
#[derive(Default)]
struct OffsetSet(Vec<u64>);

impl OffsetSet {
    /// Returns false if `offset` was present.
    #[inline]
    fn insert_offset(&mut self, offset: u32) -> bool {
        let (word_index, mask) = (offset as usize / 64, 1 << (offset % 64));
        if word_index >= self.0.len() {
            self.0.resize(word_index + 1, 0);
        }
        let word = &mut self.0[word_index];
        std::mem::replace(word, *word | mask) & mask == 0
    }

    /// Returns the indexes of `offsets`, which are the members of this set, by ascending offset.
    fn order_offsets(&self, offsets: impl ExactSizeIterator<Item = u32>) -> Vec<u32> {
        let add_count = |count: &mut u32, word: &u64| {
            Some(std::mem::replace(count, *count + word.count_ones()))
        };
        let first_ranks = Vec::from_iter(self.0.iter().scan(0, add_count));
        let mut indexes = vec![0; offsets.len()];
        for (offset, index) in offsets.zip(0..) {
            let word_index = offset as usize / 64;
            let lower_bits = self.0[word_index] & !(u64::MAX << (offset % 64));
            indexes[(first_ranks[word_index] + lower_bits.count_ones()) as usize] = index;
        }
        indexes
    }

    fn to_bitmap(&self, first_row: u32) -> RoaringBitmap {
        let bytes = Vec::from_iter(self.0.iter().flat_map(|word| word.to_le_bytes()));
        RoaringBitmap::from_lsb0_bytes(first_row, &bytes)
    }
}

enum FieldBuilder {
    /// `None` before the first value.
    Terms(Option<(Box<TermIndex>, Box<TermBatch>)>, OffsetSet),
    Numeric(NumericIndexBuilder, OffsetSet),
    Vector(OffsetSet),
    RequiredVector,
}

impl FieldBuilder {
    fn new(definition: &FieldDefinition, is_required: bool) -> Self {
        match definition.kind {
            FieldKind::Tag { .. } | FieldKind::Text => Self::Terms(None, Default::default()),
            FieldKind::Numeric | FieldKind::Geo => {
                Self::Numeric(Default::default(), Default::default())
            }
            FieldKind::Vector(_) if is_required => Self::RequiredVector,
            FieldKind::Vector(_) => Self::Vector(Default::default()),
        }
    }

    /// Rows must ascend.
    #[inline]
    fn push_document(
        &mut self,
        definition: &FieldDefinition,
        (options, stop_words): (&IndexOptions, &StopWords),
        row: u32,
        document: &impl DocumentFields,
        value: Option<&[u8]>,
        may_continue: &dyn Fn() -> bool,
    ) {
        let (identifier, offset) = (&definition.identifier, row % SEGMENT_ROW_COUNT);
        match self {
            Self::Terms(parts, present) => {
                if let Some(value) = value {
                    let (terms, batch) = parts.get_or_insert_with(|| {
                        (
                            Box::new(TermIndex::new(options, definition)),
                            Box::default(),
                        )
                    });
                    present.insert_offset(offset);
                    (terms.bounds).edit_row(row, SortPrefix::from_value(Some(value), false), true);
                    batch.begin_row(row);
                    let (mut hashes, is_text) = (
                        WordHashes::default(),
                        matches!(definition.kind, FieldKind::Text),
                    );
                    let mut fingerprint = NO_TERM;
                    let _turn = wait_for_large_value(value);
                    visit_terms(&definition.kind, value, |term| {
                        terms.push_term(batch, term, may_continue);
                        let hash = hash_term(term);
                        fingerprint = add_term(fingerprint, compute_fingerprint(hash));
                        if is_text {
                            hashes.push_word(term, hash, stop_words);
                        }
                    });
                    terms.set_fingerprint(offset, fingerprint);
                    terms.set_words(row, &hashes);
                }
            }
            Self::Numeric(numbers, present) => {
                if let Some(number) =
                    value.and_then(|value| parse_field_number(&definition.kind, value))
                {
                    numbers.push_value(offset, number);
                    present.insert_offset(offset);
                }
            }
            Self::Vector(present) if document.has_vector(identifier) => {
                _ = present.insert_offset(offset)
            }
            Self::Vector(_) | Self::RequiredVector => {}
        }
    }

    fn finish_index(self, first_row: u32, may_continue: &dyn Fn() -> bool) -> FieldIndex {
        match self {
            Self::Terms(parts, present) => {
                let terms = parts.map(|(mut terms, batch)| {
                    terms.insert_batch(*batch, may_continue);
                    terms
                });
                FieldIndex::Terms(LazyIndex(terms), present.to_bitmap(first_row))
            }
            Self::Numeric(numbers, present) => FieldIndex::Numeric(
                LazyIndex(numbers.finish_index()),
                present.to_bitmap(first_row),
            ),
            Self::Vector(present) => FieldIndex::Rows(present.to_bitmap(first_row)),
            Self::RequiredVector => FieldIndex::RequiredVector,
        }
    }
}

impl FilterIndex {
    /// Indexes `documents`, several times faster than one update at a time. Their rows lie in one
    /// segment, in any order. Pass the result to [`Self::insert_segment`].
    pub fn build_segment<Document: DocumentFields + Clone>(
        &self,
        segment_index: usize,
        documents: Vec<(u32, Document)>,
    ) -> Segment {
        self.build_segment_while(segment_index, documents, &|| true)
    }

    /// Like [`Self::build_segment`], and calls `may_continue` about once for each MiB that it allocates.
    /// Discard the result if that has failed.
    pub fn build_segment_while<Document: DocumentFields + Clone>(
        &self,
        segment_index: usize,
        mut documents: Vec<(u32, Document)>,
        may_continue: &dyn Fn() -> bool,
    ) -> Segment {
        let (definitions, mut members) = (&self.definition.fields, OffsetSet::default());
        let is_repeated =
            |(row, _): &mut (u32, Document)| !members.insert_offset(*row % SEGMENT_ROW_COUNT);
        let contested_rows = (documents.extract_if(.., is_repeated).map(|(row, _)| row)).collect();
        let order = members.order_offsets(documents.iter().map(|(row, _)| row % SEGMENT_ROW_COUNT));
        // The loop below evicts this list from the TLB, so it reads a sorted copy.
        documents = Vec::from_iter(order.into_iter().map(|own| documents[own as usize].clone()));
        let options = &self.definition.options;
        let stop_words = StopWords::from_options(options);
        let create_builder = |(field_index, definition)| {
            FieldBuilder::new(definition, Some(field_index) == self.required_field_index)
        };
        let mut builders = Vec::from_iter(definitions.iter().enumerate().map(create_builder));
        let (mut expiries, mut expiring_offsets) =
            (NumericIndexBuilder::default(), OffsetSet::default());
        let (key_encoder, mut key_bounds) = (
            KeyEncoder::new(&self.definition),
            Box::<BlockBounds>::default(),
        );
        let mut values = vec![None; definitions.len()];
        let checked_row_count = (CHECKED_VALUE_COUNT / (definitions.len() + 1)).next_power_of_two();
        for (rank, (row, document)) in documents.iter().enumerate() {
            if rank & (checked_row_count - 1) == 0 && !may_continue() {
                break;
            }
            if let Some((_, document)) = documents.get(rank + PREFETCH_DISTANCE) {
                document.prefetch_fields();
            }
            document.read_values(definitions, &mut values);
            for ((builder, definition), &value) in builders.iter_mut().zip(definitions).zip(&values)
            {
                let value = value.filter(|_| indexes_field(document, definition));
                builder.push_document(
                    definition,
                    (options, &stop_words),
                    *row,
                    document,
                    value,
                    may_continue,
                );
            }
            if let Some(time) = get_expiry(document) {
                expiries.push_value(row % SEGMENT_ROW_COUNT, time);
                expiring_offsets.insert_offset(row % SEGMENT_ROW_COUNT);
            }
            if let Some(prefix) = key_encoder.and_then(|own| own.encode_key(document.get_key())) {
                key_bounds.edit_row(*row, prefix, true);
            }
        }
        drop(documents);
        builders.push(FieldBuilder::Numeric(expiries, expiring_offsets));
        let first_row = *get_segment_rows(segment_index).start();
        let fields = (builders.into_iter())
            .map(|builder| builder.finish_index(first_row, may_continue))
            .chain([
                FieldIndex::Keys(key_bounds),
                FieldIndex::Rows(members.to_bitmap(first_row)),
            ]);
        Segment {
            contested_rows,
            ..Segment::new(segment_index, fields.collect())
        }
    }
}
