//! Compares the index with a direct evaluation of random filters on random, changing documents.

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roaring::RoaringBitmap;
use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Range, RangeBounds};
use std::sync::Arc;
use vecgraft_filter::{
    CompiledFilter, DefaultHoldPolicy, DocumentFields, EntryLayout, FilterIndex, IndexReader,
    PREFETCH_SEGMENT_COUNT, RowUpdate, SEGMENT_ROW_COUNT, SketchWriter, get_segment_index,
    update_filters,
};
use vecgraft_model::{
    ElementType, FieldDefinition, FieldKind, Filter, IndexDefinition, Metric, TextForm,
    VectorAlgorithm, VectorFormat, VectorOptions,
};

const ATTRIBUTES: [&str; 4] = ["tag", "number", "text", "vector"];
/// They straddle a segment boundary, so the columns of the first segment are sparse.
const ROWS: Range<u32> = SEGMENT_ROW_COUNT - 1_000..SEGMENT_ROW_COUNT + 7_000;

#[derive(Clone)]
struct Document {
    key: String,
    values: [Option<String>; 3],
    has_vector: bool,
}

impl DocumentFields for Document {
    fn get_key(&self) -> &[u8] {
        self.key.as_bytes()
    }

    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]> {
        let field_index = (ATTRIBUTES.iter()).position(|name| name.as_bytes() == identifier)?;
        self.values[field_index].as_deref().map(str::as_bytes)
    }

    fn has_vector(&self, _: &[u8]) -> bool {
        self.has_vector
    }
}

struct Source {
    documents: BTreeMap<u32, Document>,
    range_matches: RoaringBitmap,
}

struct Reader<'a>(&'a FilterIndex, &'a Source);

impl IndexReader for Reader<'_> {
    fn get_index(&self) -> Option<&FilterIndex> {
        Some(self.0)
    }

    fn visit_values(
        &self,
        rows: &[u32],
        identifier: &[u8],
        visit: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) {
        let values = rows
            .iter()
            .map(|row| self.1.documents[row].get_value(identifier));
        let _ = values.map(Option::unwrap_or_default).try_for_each(visit);
    }

    fn get_range_matches(&self, _: usize) -> Option<&RoaringBitmap> {
        Some(&self.1.range_matches)
    }

    fn check_cancellation(&mut self) {}
}

fn create_definition() -> IndexDefinition {
    let kinds = [
        FieldKind::Tag {
            separator: b',',
            is_case_sensitive: false,
        },
        FieldKind::Numeric,
        FieldKind::Text,
        FieldKind::Vector(VectorOptions {
            algorithm: VectorAlgorithm::Flat,
            format: VectorFormat {
                element_type: ElementType::Float32,
                dimension: 1,
            },
            metric: Metric::L2,
            target_recall: 1.0,
            m: None,
            ef_construction: None,
            compression: None,
            ef_runtime: None,
        }),
    ];
    let fields = ATTRIBUTES
        .into_iter()
        .zip(kinds)
        .map(|(name, kind)| FieldDefinition {
            identifier: name.into(),
            attribute: name.into(),
            kind,
            options: Default::default(),
        });
    IndexDefinition {
        name: "index".into(),
        prefixes: Vec::new(),
        fields: fields.collect(),
        skips_initial_scan: false,
        options: Default::default(),
    }
}

/// Returns up to `max_count` terms with skewed frequencies and random case.
fn generate_terms(random: &mut StdRng, max_count: usize) -> Vec<String> {
    (0..random.random_range(1..=max_count))
        .map(|_| {
            let term_count = 1 << random.random_range(1..12);
            let prefix = if random.random() { 't' } else { 'T' };
            format!("{prefix}{}", random.random_range(0..term_count))
        })
        .collect()
}

fn generate_number(random: &mut StdRng) -> f64 {
    match random.random_range(0..20) {
        0 => f64::INFINITY,
        1 => f64::NEG_INFINITY,
        2..8 => 7.0,
        _ => f64::from(random.random_range(-2000..2000)) / 4.0,
    }
}

fn generate_document(random: &mut StdRng) -> Document {
    let values = [
        generate_terms(random, 3).join(" , "),
        generate_number(random).to_string(),
        generate_terms(random, 6).join(" "),
    ];
    Document {
        key: random.random::<u16>().to_string(),
        values: values.map(|value| random.random_bool(0.9).then_some(value)),
        has_vector: random.random_bool(0.9),
    }
}

fn generate_filter(random: &mut StdRng, depth: u32) -> Filter {
    let generate_operands = |random: &mut StdRng| {
        (0..random.random_range(0..4))
            .map(|_| generate_filter(random, depth - 1))
            .collect()
    };
    let generate_bound = |random: &mut StdRng| match random.random_range(0..5) {
        0 => Bound::Unbounded,
        1 | 2 => Bound::Excluded(generate_number(random)),
        _ => Bound::Included(generate_number(random)),
    };
    let max_tag_count = if random.random_bool(0.2) { 200 } else { 3 };
    match random.random_range(0..if depth == 0 { 6 } else { 12 }) {
        0 => Filter::Tag {
            attribute: "tag".into(),
            tags: generate_terms(random, max_tag_count)
                .into_iter()
                .map(Bytes::from)
                .collect(),
        },
        1 | 2 => Filter::Numeric {
            attribute: "number".into(),
            lower: generate_bound(random),
            upper: generate_bound(random),
        },
        3 => Filter::Text {
            attributes: Vec::from_iter(random.random_bool(0.5).then(|| "text".into())),
            form: TextForm::Quoted,
            phrase: generate_terms(random, 2).join("-").into(),
        },
        4 => Filter::Missing {
            attribute: ATTRIBUTES[random.random_range(0..4)].into(),
        },
        5 => Filter::VectorRange {
            attribute: "vector".into(),
            vector: Bytes::new(),
            radius: 1.0,
            score_field: None,
        },
        6..9 => Filter::And(generate_operands(random)),
        9 | 10 => Filter::Or(generate_operands(random)),
        _ => Filter::Not(Box::new(generate_filter(random, depth - 1))),
    }
}

fn evaluate_directly(filter: &Filter, source: &Source, row: u32, document: &Document) -> bool {
    let evaluate = |operand| evaluate_directly(operand, source, row, document);
    let [tag_value, number_value, text_value] = &document.values;
    match filter {
        Filter::All => true,
        Filter::And(operands) => operands.iter().all(evaluate),
        Filter::Or(operands) => operands.iter().any(evaluate),
        Filter::Not(operand) => !evaluate(operand),
        Filter::Tag { tags, .. } => {
            (tag_value.iter().flat_map(|value| value.split(" , "))).any(|stored| {
                tags.iter()
                    .any(|tag| tag.eq_ignore_ascii_case(stored.as_bytes()))
            })
        }
        Filter::Numeric { lower, upper, .. } => number_value
            .as_ref()
            .is_some_and(|value| (*lower, *upper).contains(&value.parse::<f64>().unwrap())),
        Filter::Text { phrase, .. } => text_value.as_ref().is_some_and(|value| {
            let phrase = str::from_utf8(phrase)
                .unwrap()
                .replace('-', " ")
                .to_lowercase();
            format!(" {value} ")
                .to_lowercase()
                .contains(&format!(" {phrase} "))
        }),
        Filter::Missing { attribute } => match ATTRIBUTES
            .iter()
            .position(|name| attribute == name)
            .unwrap()
        {
            3 => !document.has_vector,
            field_index => document.values[field_index].is_none(),
        },
        Filter::VectorRange { .. } => source.range_matches.contains(row),
        _ => unreachable!("generate_filter must not yield {filter:?}"),
    }
}

/// Returns the estimate of the match count.
fn check_filter(
    filter: &Filter,
    definition: &IndexDefinition,
    index: &FilterIndex,
    source: &Source,
) -> f64 {
    let compiled = CompiledFilter::compile_filter(filter, definition).unwrap();
    let mut expected_matches = RoaringBitmap::new();
    for (&row, document) in &source.documents {
        let is_expected = evaluate_directly(filter, source, row, document);
        let is_in_range = |_| source.range_matches.contains(row);
        assert_eq!(
            compiled.matches_fields(definition, document, is_in_range),
            is_expected,
            "{filter:?}"
        );
        if is_expected {
            expected_matches.insert(row);
        }
    }
    let reader = &mut Reader(index, source);
    let mut actual_matches = RoaringBitmap::new();
    for segment_index in 0..index.get_segment_count() {
        actual_matches |= compiled.select_matches(reader, segment_index);
    }
    assert_eq!(actual_matches, expected_matches, "{filter:?}");
    let mut listed_rows = Vec::new();
    compiled.prefetch_segments(index, 0..PREFETCH_SEGMENT_COUNT);
    for segment_index in 0..index.get_segment_count() {
        compiled.append_matches(reader, segment_index, |row| row, &mut listed_rows);
    }
    assert!(expected_matches.iter().eq(listed_rows), "{filter:?}");
    let mut checked_rows = Vec::from_iter(ROWS.rev());
    compiled.retain_matches(reader, &mut checked_rows, |row| row);
    assert!(expected_matches.iter().rev().eq(checked_rows), "{filter:?}");
    let estimate = compiled.estimate_match_count(reader);
    if matches!(filter, Filter::Numeric { .. }) {
        assert_eq!(estimate, expected_matches.len() as f64, "{filter:?}");
    }
    if let Filter::Tag { tags, .. } = filter {
        // A document counts once for each of the tags that it has.
        let match_count = expected_matches.len() as f64;
        let max_error = match tags.len() {
            1 => 0.0,
            _ => 400.0 + 0.35 * match_count,
        };
        let error = estimate - match_count;
        assert!(error.abs() <= max_error, "{filter:?}: error {error}");
    }
    estimate
}

fn build_index<'a>(documents: impl Iterator<Item = (&'a u32, &'a Document)>) -> Arc<FilterIndex> {
    let mut index = FilterIndex::new(Arc::new(create_definition()), None);
    let mut segments = BTreeMap::<_, Vec<_>>::new();
    for (&row, document) in documents {
        let entries = segments.entry(get_segment_index(row)).or_default();
        entries.push((row, document.clone()));
    }
    for (segment_index, documents) in segments {
        index.insert_segment(index.build_segment(segment_index, documents));
    }
    index
}

fn update_row(
    index: &mut Arc<FilterIndex>,
    row: u32,
    old: Option<&Document>,
    new: Option<&Document>,
) {
    let update = RowUpdate {
        row,
        old_document: old.cloned(),
        new_document: new.cloned(),
    };
    index.reserve_row(row);
    update_filters([(&**index, &[update][..])], false, &DefaultHoldPolicy);
}

fn create_source() -> Source {
    Source {
        documents: BTreeMap::new(),
        range_matches: ROWS.step_by(7).collect(),
    }
}

#[test]
fn agree_with_direct_evaluation_and_a_bulk_build_under_churn() {
    let mut random = StdRng::seed_from_u64(1);
    let (definition, mut source) = (create_definition(), create_source());
    let mut index = FilterIndex::new(Arc::new(definition.clone()), None);
    for write_probability in [1.0, 0.7, 0.02, 0.9, 0.0] {
        for _ in 0..30_000 {
            let row = random.random_range(ROWS);
            let new_document = random
                .random_bool(write_probability)
                .then(|| generate_document(&mut random));
            let old_document = source.documents.remove(&row);
            update_row(
                &mut index,
                row,
                old_document.as_ref(),
                new_document.as_ref(),
            );
            source
                .documents
                .extend(new_document.map(|document| (row, document)));
        }
        let built_index = build_index(source.documents.iter().rev());
        for index in [&index, &built_index] {
            assert_eq!(index.get_document_count(), source.documents.len() as u64);
        }
        for _ in 0..120 {
            let filter = generate_filter(&mut random, 2);
            assert_eq!(
                check_filter(&filter, &definition, &index, &source),
                check_filter(&filter, &definition, &built_index, &source),
                "{filter:?}"
            );
        }
    }
}

#[test]
fn restore_rows_that_several_documents_have_claimed() {
    let mut random = StdRng::seed_from_u64(2);
    let (definition, mut source) = (create_definition(), create_source());
    let generate_claims = |random: &mut StdRng| {
        Vec::from_iter((0..4000).map(|_| (random.random_range(ROWS), generate_document(random))))
    };
    let mut claims = generate_claims(&mut random);
    let mut index = build_index(claims.iter().map(|(row, document)| (row, document)));
    for (row, document) in generate_claims(&mut random) {
        update_row(&mut index, row, None, Some(&document));
        claims.push((row, document));
    }
    for (row, document) in claims {
        if source.documents.contains_key(&row) || random.random_bool(0.4) {
            update_row(&mut index, row, Some(&document), None);
        } else {
            source.documents.insert(row, document);
        }
    }
    for row in index.take_contested_rows() {
        update_row(&mut index, row, source.documents.get(&row), None);
        update_row(&mut index, row, None, source.documents.get(&row));
    }
    assert_eq!(index.get_document_count(), source.documents.len() as u64);
    for _ in 0..200 {
        check_filter(
            &generate_filter(&mut random, 1),
            &definition,
            &index,
            &source,
        );
    }
}

#[test]
fn reject_unknown_fields_and_wrong_types() {
    let get_error = |attribute: &'static str| {
        let filter = Filter::Tag {
            attribute: attribute.into(),
            tags: Vec::new(),
        };
        CompiledFilter::compile_filter(&filter, &create_definition())
            .unwrap_err()
            .to_string()
    };
    assert_eq!(
        get_error("color"),
        "ERR unknown field 'color' in index 'index'"
    );
    assert_eq!(
        get_error("number"),
        "ERR field 'number' has type NUMERIC, but the query uses it as TAG"
    );
}

/// Orders `ROWS` backward.
struct ReversedLayout;

impl EntryLayout for ReversedLayout {
    fn get_page_count(&self) -> usize {
        ROWS.len() / 64
    }

    fn find_entry(&self, row: u32) -> Option<usize> {
        Some((ROWS.end - 1 - row) as usize)
    }

    fn find_row(&self, entry: usize) -> Option<u32> {
        Some(ROWS.end - 1 - entry as u32)
    }
}

#[test]
fn select_every_match_and_few_other_rows_by_sketches_while_values_drift() {
    let mut random = StdRng::seed_from_u64(3);
    let (definition, mut source) = (create_definition(), create_source());
    let mut index = FilterIndex::new(Arc::new(definition.clone()), None);
    let mut writer = SketchWriter::new(&index, &ReversedLayout);
    let pages = Vec::from_iter(0..ReversedLayout.get_page_count() as u32);
    for first_timestamp in [None, Some(1.7e12)] {
        for step in 0..30_000 {
            let (row, mut document) = (random.random_range(ROWS), generate_document(&mut random));
            if let Some(timestamp) = first_timestamp {
                document.values[1] = Some((timestamp + f64::from(step)).to_string());
            }
            update_row(&mut index, row, source.documents.get(&row), Some(&document));
            source.documents.insert(row, document);
            writer.update_rows(&index, &ReversedLayout, &[row]);
        }
        let count_other_rows = |filter: &Filter| {
            let compiled = CompiledFilter::compile_filter(filter, &definition).unwrap();
            let mut masks = vec![u64::MAX; pages.len()];
            let mut sketch_filter = writer.get_sketches().convert_filter(&compiled);
            sketch_filter.select_entries(&pages, &mut masks);
            // A later call may order the operands differently, and skip the summaries.
            let mut later_masks = vec![u64::MAX; pages.len()];
            sketch_filter.select_entries(&pages, &mut later_masks);
            let is_other_row = |&(&row, document): &(&u32, &Document)| {
                let entry = ReversedLayout.find_entry(row).unwrap();
                let is_selected = masks[entry / 64] >> (entry % 64) & 1 == 1;
                assert_eq!(
                    later_masks[entry / 64] >> (entry % 64) & 1 == 1,
                    is_selected,
                    "row {row} and {filter:?}"
                );
                let is_match = evaluate_directly(filter, &source, row, document);
                assert!(is_selected || !is_match, "row {row} and {filter:?}");
                is_selected != is_match
            };
            source.documents.iter().filter(is_other_row).count()
        };
        (0..150).for_each(|_| _ = count_other_rows(&generate_filter(&mut random, 2)));
        let tags = Vec::from_iter((0..40).map(|index| format!("t{index}").into()));
        count_other_rows(&Filter::Tag {
            attribute: "tag".into(),
            tags,
        });
        let range = Filter::Numeric {
            attribute: "number".into(),
            lower: Bound::Excluded(first_timestamp.map_or(7.0, |timestamp| timestamp + 25_000.0)),
            upper: Bound::Unbounded,
        };
        assert!(count_other_rows(&range) < 10);
        assert!(count_other_rows(&Filter::Not(range.into())) < 10);
    }
}

#[test]
fn tell_apart_tags_that_share_a_fingerprint() {
    let (definition, mut source) = (create_definition(), create_source());
    let mut index = FilterIndex::new(Arc::new(definition.clone()), None);
    // Among 2,000 tags, about 60 pairs share one of the 32,767 fingerprints.
    let rows = Vec::from_iter(SEGMENT_ROW_COUNT..SEGMENT_ROW_COUNT + 2000);
    for &row in &rows {
        let document = Document {
            key: row.to_string(),
            values: [Some(format!("t{row}")), None, None],
            has_vector: true,
        };
        update_row(&mut index, row, None, Some(&document));
        source.documents.insert(row, document);
    }
    let reader = &mut Reader(&index, &source);
    for &row in &rows {
        let filter = Filter::Tag {
            attribute: "tag".into(),
            tags: vec![format!("t{row}").into()],
        };
        let compiled = CompiledFilter::compile_filter(&filter, &definition).unwrap();
        let mut matches = rows.clone();
        compiled.retain_matches(reader, &mut matches, |row| row);
        assert_eq!(matches, [row]);
    }
}

#[test]
fn intersect_the_ranges_of_two_fields() {
    let mut random = StdRng::seed_from_u64(5);
    let (mut definition, mut source) = (create_definition(), create_source());
    definition.fields[2].kind = FieldKind::Numeric;
    let mut index = FilterIndex::new(Arc::new(definition.clone()), None);
    let mut numbers = BTreeMap::new();
    for row in ROWS {
        let pair = [(); 2].map(|()| random.random_range(0..1000));
        let document = Document {
            key: row.to_string(),
            values: [None, Some(pair[0].to_string()), Some(pair[1].to_string())],
            has_vector: true,
        };
        update_row(&mut index, row, None, Some(&document));
        source.documents.insert(row, document);
        numbers.insert(row, pair);
    }
    for _ in 0..200 {
        let ranges = [(); 2].map(|()| {
            let first = random.random_range(0..1000);
            first..=first + random.random_range(0..400)
        });
        let operands =
            (ATTRIBUTES[1..].iter().zip(&ranges)).map(|(&attribute, range)| Filter::Numeric {
                attribute: attribute.into(),
                lower: Bound::Included(f64::from(*range.start())),
                upper: Bound::Included(f64::from(*range.end())),
            });
        let filter = Filter::And(operands.collect());
        let compiled = CompiledFilter::compile_filter(&filter, &definition).unwrap();
        let mut actual_rows = Vec::new();
        for segment_index in 0..index.get_segment_count() {
            compiled.append_matches(
                &mut Reader(&index, &source),
                segment_index,
                |row| row,
                &mut actual_rows,
            );
        }
        let is_match = |row: &u32| {
            (ranges.iter().zip(&numbers[row])).all(|(range, number)| range.contains(number))
        };
        assert_eq!(
            actual_rows,
            Vec::from_iter(ROWS.filter(is_match)),
            "{ranges:?}"
        );
    }
}
