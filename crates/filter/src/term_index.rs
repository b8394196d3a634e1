//! Maps the tags or words of one field in one segment to the documents that have them.

use crate::column::Column;
use crate::fingerprint::{
    NO_TERM, SEVERAL_TERMS, add_term, compute_fingerprint, find_colliding_hashes,
};
use crate::frequencies::{Lengths, Repeats, list_remaining_rows};
use crate::lazy_index::LazyIndex;
use crate::posting_table::{Insertion, PostingTable, Removal};
use crate::postings::Postings;
use crate::prefetch::LookupStage;
use crate::repeat_counts::RepeatedRow;
use crate::segment_rows::SEGMENT_ROW_COUNT;
use crate::sort_bounds::ValueBounds;
use crate::stemmer::Stemmer;
use crate::term::{Term, TermBytes, hash_term};
use crate::term_batch::{TermBatch, move_repeats};
use crate::term_table::TermEntry;
use crate::vocabulary::Vocabulary;
use crate::word_order::{WordHashes, WordOrders};
use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use vecgraft_model::{FieldDefinition, FieldKind, IndexOptions};

/// The cache misses of this many edits overlap.
const PREFETCH_GROUP_SIZE: usize = 16;

/// A bulk load may be stopped after this many terms, which take about 0.5 MiB at most with their repetitions.
const CHECKED_TERM_COUNT: usize = 1024;

/// Inserts or removes one posting.
pub(crate) struct PostingEdit {
    term: TermBytes,
    pub hash: u64,
    row: u32,
    is_insert: bool,
}

impl PostingEdit {
    #[inline]
    pub fn new(term: &[u8], row: u32, is_insert: bool) -> Self {
        Self {
            term: TermBytes::from_slice(term),
            hash: hash_term(term),
            row,
            is_insert,
        }
    }
}

#[derive(Default)]
pub(crate) struct TermIndex {
    /// A fingerprint rejects most documents with one memory read, where a posting list takes about eight.
    fingerprints: Column<AtomicU16>,
    pub table: PostingTable,
    pub vocabulary: Vocabulary,
    pub bounds: ValueBounds,
    /// If false, the following fields stay empty.
    pub is_text: bool,
    pub word_orders: WordOrders,
    pub repeats: LazyIndex<Repeats>,
    pub lengths: Lengths,
}

impl TermIndex {
    pub fn new(options: &IndexOptions, field: &FieldDefinition) -> Self {
        Self {
            vocabulary: Vocabulary::new(Stemmer::from_field(options, field)),
            is_text: field.kind == FieldKind::Text,
            ..Self::default()
        }
    }

    pub fn find_postings(&self, term: &Term) -> Option<&Postings> {
        self.table.find_postings(term)
    }

    /// Returns whether `row`, whose `fingerprint` allows `term`, has it. The fingerprint of a row with one term
    /// proves that, unless another term of the segment shares it.
    #[inline]
    pub fn has_term(&self, term: &Term, row: u32, fingerprint: u16) -> bool {
        let entries = &self.table.entries;
        entries
            .find_number(&term.bytes, term.hash)
            .is_some_and(|number| {
                fingerprint < SEVERAL_TERMS
                    && entries.is_only_term(number, find_colliding_hashes(term.hash))
                    || entries.get_entry(number).postings.contains_row(row)
            })
    }

    /// Appends what `stage` of `find_postings` reads.
    pub fn append_addresses(
        &self,
        term: &Term,
        stage: LookupStage,
        addresses: &mut Vec<*const u8>,
    ) {
        (self.table.entries).append_addresses(term.hash, stage, addresses);
    }

    /// Returns the postings of `term`, and those of its rows whose repetitions are in no level.
    #[inline]
    pub fn find_word(&self, term: &Term) -> Option<(&Postings, &[RepeatedRow])> {
        let number = self.table.entries.find_number(&term.bytes, term.hash)?;
        let postings = &self.table.entries.get_entry(number).postings;
        Some((postings, self.repeats.counts.get_rows(number)))
    }

    /// Returns the rows that have `term` more than `level` times. Above level 0, it omits the repeated rows
    /// of `find_word`.
    pub fn find_level(&self, term: &Term, level: usize) -> Option<&Postings> {
        match level {
            0 => self.find_postings(term),
            _ => self.repeats.find_level(term, level),
        }
    }

    /// Lists the words that may be inflections of the stem with `stem_hash`.
    pub fn list_inflections(&self, stem_hash: u64) -> impl Iterator<Item = &TermEntry> {
        (self.vocabulary.list_inflection_hashes(stem_hash))
            .flat_map(|hash| self.table.entries.list_entries(hash))
    }

    /// Visits those that may begin with `prefix` among the last `term_count` terms whose numbers are
    /// below `end_number`. Returns the first of those numbers.
    pub fn scan_terms(
        &self,
        prefix: &[u8],
        end_number: usize,
        term_count: usize,
        mut visit: impl FnMut(&TermEntry),
    ) -> usize {
        let end_number = end_number.min(self.vocabulary.get_term_count());
        let first_number = end_number.saturating_sub(term_count);
        (self.vocabulary).visit_prefixed_numbers(prefix, first_number..end_number, |number| {
            visit(self.table.entries.get_entry(number));
        });
        first_number
    }

    /// Sets what a TEXT field stores of a row's value beside its postings.
    #[inline]
    pub fn set_words(&mut self, row: u32, words: &WordHashes) {
        (self.word_orders).set_hashes(row % SEGMENT_ROW_COUNT, words);
        self.lengths.set_length(row, words.get_length());
    }

    /// Calls `visit` with the postings of those of `terms` that a row has.
    #[inline]
    pub fn visit_postings(&self, terms: &[Term], mut visit: impl FnMut(&Postings)) {
        for terms in terms.chunks(PREFETCH_GROUP_SIZE) {
            (self.table.entries).prefetch_postings(terms.iter().map(|term| term.hash));
            (terms.iter().filter_map(|term| self.find_postings(term))).for_each(&mut visit);
        }
    }

    #[inline]
    pub fn get_fingerprint(&self, offset: u32) -> u16 {
        self.fingerprints.get_value(offset)
    }

    #[inline]
    pub fn set_fingerprint(&mut self, offset: u32, fingerprint: u16) {
        self.fingerprints.set_value(offset, fingerprint);
    }

    pub fn share_fingerprints(&mut self) -> Option<Arc<[AtomicU16]>> {
        self.fingerprints.share_values()
    }

    /// The removals of all of a row's terms must precede its insertions.
    pub fn edit_postings(&mut self, edits: &[PostingEdit]) {
        for edits in edits.chunks(PREFETCH_GROUP_SIZE) {
            for edit in edits {
                (self.fingerprints).prefetch_value(edit.row % SEGMENT_ROW_COUNT);
            }
            (self.table.entries).prefetch_postings(edits.iter().map(|edit| edit.hash));
            for edit in edits {
                match edit.is_insert {
                    true => {
                        let offset = edit.row % SEGMENT_ROW_COUNT;
                        let term_fingerprint = compute_fingerprint(edit.hash);
                        self.set_fingerprint(
                            offset,
                            add_term(self.get_fingerprint(offset), term_fingerprint),
                        );
                        self.insert_postings(&edit.term, edit.hash, &mut [edit.row]);
                    }
                    false => self.remove_posting(&edit.term, edit.hash, edit.row),
                }
            }
        }
    }

    /// The caller sets the fingerprints of the rows. Terms are left out once `may_continue` fails.
    pub fn insert_batch(&mut self, mut batch: TermBatch, may_continue: &dyn Fn() -> bool) {
        self.table.entries.reserve_terms(batch.count_terms());
        let (mut term_count, mut is_stopped) = (0_usize, false);
        batch.visit_terms(|term, rows| {
            term_count += 1;
            is_stopped = is_stopped || term_count % CHECKED_TERM_COUNT == 0 && !may_continue();
            if !is_stopped {
                self.insert_postings(term, hash_term(term), rows);
            }
        });
    }

    /// Adds a term of the current row of `batch`, and inserts the batch if it is full.
    #[inline]
    pub fn push_term(
        &mut self,
        batch: &mut TermBatch,
        term: &[u8],
        may_continue: &dyn Fn() -> bool,
    ) {
        batch.push_term(term);
        if batch.is_full(term) {
            self.insert_batch(batch.take_terms(), may_continue);
        }
    }

    /// `rows` has one element for each occurrence. It must be sorted and not empty, and only its first
    /// row may have the term already.
    fn insert_postings(&mut self, term: &[u8], hash: u64, rows: &mut [u32]) {
        let distinct_count = move_repeats(rows);
        let distinct_rows = &rows[..distinct_count];
        let (number, insertion) = self.table.insert_rows(term, hash, distinct_rows);
        if matches!(insertion, Insertion::NewTerm) {
            self.vocabulary.push_term(term, hash);
        }
        let repeated_rows = list_remaining_rows(rows, distinct_count, &insertion);
        if self.is_text && !repeated_rows.is_empty() {
            (self.repeats.0.get_or_insert_default()).insert_rows(term, hash, number, repeated_rows);
        }
    }

    /// Removes one occurrence, if there is one. The caller removes all of a document's together.
    fn remove_posting(&mut self, term: &[u8], hash: u64, row: u32) {
        let (removal, offset) = (
            self.table.remove_row(term, hash, row),
            row % SEGMENT_ROW_COUNT,
        );
        if let Some(repeats) = &mut self.repeats.0 {
            match removal {
                Removal::Absent => repeats.remove_row(term, hash, row),
                Removal::Row(number) => repeats.counts.remove_row(number, offset),
                Removal::Term(number) => {
                    repeats.counts.remove_row(number, offset);
                    (repeats.counts).remove_term(number, self.table.entries.term_count as u32);
                }
            }
        }
        match removal {
            Removal::Absent => return,
            Removal::Row(_) => {}
            Removal::Term(number) => self.vocabulary.remove_term(number, term, hash),
        }
        self.fingerprints.set_value(offset, NO_TERM);
    }

    /// Returns an estimate, in constant time.
    pub fn get_memory_bytes(&self) -> usize {
        self.table.get_memory_bytes()
            + self.vocabulary.get_memory_bytes()
            + self.fingerprints.get_memory_bytes()
            + self.bounds.get_memory_bytes()
            + self.word_orders.get_memory_bytes()
            + self.repeats.get_memory_bytes()
            + self.lengths.get_memory_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frequencies::LEVEL_COUNT;
    use crate::repeat_counts::MAX_COUNT;
    use rand::prelude::*;
    use std::collections::BTreeMap;

    /// Adds up what the scorer reads.
    fn count_occurrences(index: &TermIndex, term: &Term, row: u32) -> u32 {
        let repeated_rows = index.find_word(term).map_or(&[][..], |word| word.1);
        let repeated_row =
            (repeated_rows.iter()).find(|own| own.get_offset() == row % SEGMENT_ROW_COUNT);
        let level_count = (0..LEVEL_COUNT)
            .map_while(|level| {
                index
                    .find_level(term, level)
                    .filter(|own| own.contains_row(row))
            })
            .count();
        assert!(repeated_row.is_none() || level_count == 1, "row {row}");
        level_count as u32
            + repeated_row.map_or(0, |own| own.get_count())
            + index.repeats.count_excess_occurrences(term, row)
    }

    #[test]
    fn count_the_repetitions_of_rare_and_frequent_words_under_churn() {
        const ROWS: std::ops::Range<u32> = 2 * SEGMENT_ROW_COUNT - 400..2 * SEGMENT_ROW_COUNT;
        let (random, mut batch) = (&mut StdRng::seed_from_u64(1), TermBatch::default());
        let generate_words = |random: &mut StdRng| {
            BTreeMap::from_iter([2, 8, 100, 100_000].map(|word_count| {
                let max_count = *[2, 3, 3, 12, 12, 2 * MAX_COUNT].choose(random).unwrap();
                let word = format!("w{}", random.random_range(0..word_count));
                (word, random.random_range(1..max_count))
            }))
        };
        let list_words = |words: &BTreeMap<String, u32>| {
            Vec::from_iter(
                (words.iter()).flat_map(|(word, &count)| vec![word.clone(); count as usize]),
            )
        };
        let mut index = TermIndex {
            is_text: true,
            ..TermIndex::default()
        };
        let mut documents = BTreeMap::from_iter(ROWS.map(|row| (row, generate_words(random))));
        for (&row, words) in &documents {
            batch.begin_row(row);
            for word in list_words(words) {
                batch.push_term(word.as_bytes());
                if random.random_ratio(1, 20_000) {
                    index.insert_batch(batch.take_terms(), &|| true);
                }
            }
        }
        index.insert_batch(batch, &|| true);
        for round in 0..=10 {
            for (&row, words) in &mut documents {
                for (word, &count) in &*words {
                    let actual = count_occurrences(&index, &Term::new(word.as_bytes()), row);
                    assert_eq!(actual, count, "round {round}: {word} in {row}");
                }
                if round == 10 || random.random_bool(0.5) {
                    let new_words = (round < 10).then(|| generate_words(random));
                    let old_words = std::mem::replace(words, new_words.unwrap_or_default());
                    for (words, is_insert) in [(&old_words, false), (words, true)] {
                        let create_edit =
                            |word: &String| PostingEdit::new(word.as_bytes(), row, is_insert);
                        index.edit_postings(&Vec::from_iter(
                            list_words(words).iter().map(create_edit),
                        ));
                    }
                }
            }
        }
        let counts = &index.repeats.counts;
        assert_eq!((counts.level_count, counts.get_memory_bytes()), (0, 0));
        assert_eq!(index.repeats.levels.len(), LEVEL_COUNT - 1);
        assert!((index.repeats.levels.iter()).all(|level| level.entries.term_count == 0));
    }
}
