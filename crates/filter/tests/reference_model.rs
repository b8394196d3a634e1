//! Compares the index with a direct evaluation of random filters on random, changing documents.

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roaring::RoaringBitmap;
use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use vecgraft_filter::{
    CompiledFilter, DocumentFields, DocumentSource, FilterIndex, MatchSubset,
    SEGMENT_DOCUMENT_COUNT,
};
use vecgraft_model::{
    ElementType, FieldDefinition, FieldKind, Filter, IndexDefinition, Metric, NodeId,
    VectorAlgorithm, VectorFormat, VectorOptions,
};

const ATTRIBUTES: [&str; 4] = ["tag", "number", "text", "vector"];

#[derive(Clone)]
struct Document {
    values: [Option<String>; 3],
    node_id: Option<NodeId>,
}

impl DocumentFields for Document {
    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]> {
        let field_index = (ATTRIBUTES.iter()).position(|name| name.as_bytes() == identifier)?;
        self.values[field_index].as_deref().map(str::as_bytes)
    }

    fn get_node_id(&self, _: usize) -> Option<NodeId> {
        self.node_id
    }
}

struct Shard {
    documents: BTreeMap<u32, Document>,
    range_matches: RoaringBitmap,
}

impl DocumentSource for Shard {
    fn get_value(&self, local_index: u32, field_index: usize) -> Option<&[u8]> {
        self.documents[&local_index].get_value(ATTRIBUTES[field_index].as_bytes())
    }

    fn get_node_id(&self, local_index: u32, _: usize) -> Option<NodeId> {
        self.documents[&local_index].node_id
    }

    fn get_range_matches(&self, _: usize) -> Option<&RoaringBitmap> {
        Some(&self.range_matches)
    }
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
            is_sortable: false,
        });
    IndexDefinition {
        name: "index".into(),
        prefixes: Vec::new(),
        fields: fields.collect(),
        skips_initial_scan: false,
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
        values: values.map(|value| random.random_bool(0.9).then_some(value)),
        node_id: random
            .random_bool(0.9)
            .then(|| NodeId(random.random_range(0..1_000_000))),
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
    match random.random_range(0..if depth == 0 { 6 } else { 12 }) {
        0 => Filter::Tag {
            attribute: "tag".into(),
            tags: generate_terms(random, 3)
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
            attribute: random.random_bool(0.5).then(|| "text".into()),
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

fn evaluate_directly(
    filter: &Filter,
    shard: &Shard,
    local_index: u32,
    document: &Document,
) -> bool {
    let evaluate = |operand| evaluate_directly(operand, shard, local_index, document);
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
            3 => document.node_id.is_none(),
            field_index => document.values[field_index].is_none(),
        },
        Filter::VectorRange { .. } => shard.range_matches.contains(local_index),
    }
}

fn check_filter(filter: &Filter, definition: &IndexDefinition, index: &FilterIndex, shard: &Shard) {
    let compiled = CompiledFilter::compile_filter(filter, definition).unwrap();
    let mut expected_matches = RoaringBitmap::new();
    for (&local_index, document) in &shard.documents {
        let is_expected = evaluate_directly(filter, shard, local_index, document);
        assert_eq!(
            index.matches_document(&compiled, local_index, shard),
            is_expected,
            "{filter:?}"
        );
        let is_in_range = |_| shard.range_matches.contains(local_index);
        assert_eq!(
            compiled.matches_fields(definition, document, is_in_range),
            is_expected,
            "{filter:?}"
        );
        if is_expected {
            expected_matches.insert(local_index);
        }
    }
    let mut actual_matches = RoaringBitmap::new();
    for segment_index in 0..index.get_segment_count() {
        actual_matches |= &*index.select_matches(&compiled, segment_index, shard);
    }
    assert_eq!(actual_matches, expected_matches, "{filter:?}");
    let list_nodes = |subset| {
        let mut node_ids = Vec::new();
        for segment_index in 0..index.get_segment_count() {
            index.append_matching_nodes(&compiled, segment_index, 3, subset, shard, &mut node_ids);
        }
        node_ids.sort_unstable();
        node_ids
    };
    let get_node = |local_index| shard.documents[&local_index].node_id;
    let mut expected_nodes = Vec::from_iter(expected_matches.iter().filter_map(get_node));
    expected_nodes.sort_unstable();
    assert_eq!(list_nodes(MatchSubset::All), expected_nodes, "{filter:?}");
    let mut rare_nodes = list_nodes(MatchSubset::Rare {
        max_count: usize::MAX,
    });
    assert!(
        (rare_nodes.iter()).all(|node| expected_nodes.binary_search(node).is_ok()),
        "{filter:?}"
    );
    if matches!(filter, Filter::Or(_)) {
        rare_nodes.dedup();
        expected_nodes.dedup();
        assert_eq!(rare_nodes, expected_nodes, "{filter:?}");
    }
    if matches!(filter, Filter::Tag { .. } | Filter::Numeric { .. }) {
        let error = index.estimate_match_count(&compiled, shard) - expected_matches.len() as f64;
        assert!(
            error.abs() <= 400.0 + 0.35 * expected_matches.len() as f64,
            "{filter:?}: error {error}"
        );
    }
}

#[test]
fn agree_with_direct_evaluation_under_churn() {
    let mut random = StdRng::seed_from_u64(1);
    let definition = Arc::new(create_definition());
    let mut index = FilterIndex::new(definition.clone());
    // The documents straddle a segment boundary.
    let local_indexes = SEGMENT_DOCUMENT_COUNT - 1_000..SEGMENT_DOCUMENT_COUNT + 7_000;
    let mut shard = Shard {
        documents: BTreeMap::new(),
        range_matches: local_indexes.clone().step_by(7).collect(),
    };
    for write_probability in [1.0, 0.7, 0.02, 0.9, 0.0] {
        for _ in 0..30_000 {
            let local_index = random.random_range(local_indexes.clone());
            let new_document = random
                .random_bool(write_probability)
                .then(|| generate_document(&mut random));
            let old_document = shard.documents.remove(&local_index);
            index.update_document(local_index, old_document.as_ref(), new_document.as_ref());
            shard
                .documents
                .extend(new_document.map(|document| (local_index, document)));
        }
        assert_eq!(index.get_document_count(), shard.documents.len() as u64);
        for _ in 0..120 {
            check_filter(
                &generate_filter(&mut random, 2),
                &definition,
                &index,
                &shard,
            );
        }
    }
}

#[test]
fn ignore_the_old_version_of_a_non_member() {
    let definition = Arc::new(create_definition());
    let mut index = FilterIndex::new(definition.clone());
    let document = Document {
        values: [Some("a".into()), Some("1".into()), Some("b".into())],
        node_id: None,
    };
    index.update_document(5, Some(&document), None);
    assert_eq!(index.get_document_count(), 0);
    index.update_document(5, Some(&document), Some(&document));
    let shard = Shard {
        documents: [(5, document)].into(),
        range_matches: RoaringBitmap::new(),
    };
    check_filter(
        &Filter::Tag {
            attribute: "tag".into(),
            tags: vec!["a".into()],
        },
        &definition,
        &index,
        &shard,
    );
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
