//! Seeded writes and searches for two indexes over the same keys: `mixed`, with a graph field and a
//! `FLAT` field, and `plain`, without vector fields. Any field may be absent, and ties are common.

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::ops::Bound;
use vecgraft_model::*;

pub const GRAPH_FIELD: &str = "graph";
pub const FLAT_FIELD: &str = "flat";
const GRAPH_DIMENSION: u32 = 48;
const FLAT_DIMENSION: u32 = 2;

/// `vector_fields` come first in the schema, in the given order.
pub fn create_index(name: &'static str, vector_fields: &[&'static str]) -> WriteCommand {
    let create_vector_kind = |attribute| {
        let (algorithm, dimension) = match attribute {
            GRAPH_FIELD => (VectorAlgorithm::Graph, GRAPH_DIMENSION),
            _ => (VectorAlgorithm::Flat, FLAT_DIMENSION),
        };
        FieldKind::Vector(VectorOptions {
            algorithm,
            format: VectorFormat {
                element_type: ElementType::Float32,
                dimension,
            },
            metric: Metric::L2,
            target_recall: DEFAULT_TARGET_RECALL,
            m: None,
            ef_construction: None,
            compression: None,
            ef_runtime: None,
        })
    };
    let tag_kind = FieldKind::Tag {
        separator: b',',
        is_case_sensitive: false,
    };
    let fields = (vector_fields
        .iter()
        .map(|&name| (name, create_vector_kind(name))))
    .chain([
        ("tag", tag_kind),
        ("number", FieldKind::Numeric),
        ("text", FieldKind::Text),
    ])
    .map(|(name, kind)| FieldDefinition {
        identifier: name.into(),
        attribute: name.into(),
        kind,
        options: Default::default(),
    });
    WriteCommand::CreateIndex(Box::new(IndexDefinition {
        name: name.into(),
        prefixes: vec!["d:".into()],
        fields: fields.collect(),
        skips_initial_scan: false,
        options: IndexOptions {
            analyzer: Analyzer::Version2(Language::English),
            ..IndexOptions::default()
        },
    }))
}

/// Graph vectors are a function of four small integers, so that many distances are equal.
fn generate_vector(random: &mut SmallRng, attribute: &str) -> Bytes {
    let factors = [(); 4].map(|()| random.random_range(0..12) as f32);
    let dimension = if attribute == GRAPH_FIELD {
        GRAPH_DIMENSION
    } else {
        FLAT_DIMENSION
    };
    (0..dimension as usize)
        .map(|index| factors[index % 4] + (index / 4 % 2) as f32 * factors[index / 8 % 4])
        .flat_map(f32::to_le_bytes)
        .collect()
}

/// Term 0 is the most frequent. A tenth are inflected.
fn generate_terms(random: &mut SmallRng, max_count: usize, separator: &str) -> Bytes {
    let terms = (0..random.random_range(1..=max_count)).map(|_| {
        let term_count = 1 << random.random_range(0..7);
        let ending = if random.random_bool(0.1) { "s" } else { "" };
        format!("at{}{ending}", random.random_range(0..term_count))
    });
    Vec::from_iter(terms).join(separator).into()
}

fn generate_number(random: &mut SmallRng) -> f64 {
    match random.random_range(0..4) {
        0 => f64::from(random.random_range(0..4) * 250),
        _ => f64::from(random.random_range(0..1000)),
    }
}

/// Sets each field with `field_probability`.
pub fn generate_store(random: &mut SmallRng, key: Bytes, field_probability: f64) -> WriteCommand {
    let fields = [
        (GRAPH_FIELD, generate_vector(random, GRAPH_FIELD)),
        (FLAT_FIELD, generate_vector(random, FLAT_FIELD)),
        ("tag", generate_terms(random, 2, ",")),
        ("number", generate_number(random).to_string().into()),
        ("text", generate_terms(random, 5, " ")),
    ];
    let fields = (fields.into_iter())
        .filter(|_| random.random_bool(field_probability))
        .chain([("unindexed", Bytes::new())]);
    WriteCommand::HashSet {
        key,
        fields: fields.map(|(name, value)| (name.into(), value)).collect(),
        replies_ok: false,
    }
}

/// One key in ten is in no index.
pub fn format_key(key_index: u32) -> Bytes {
    let prefix = if key_index % 10 == 9 { "other" } else { "d" };
    format!("{prefix}:{key_index}").into()
}

pub fn generate_write(random: &mut SmallRng, key_count: u32) -> WriteCommand {
    let key = format_key(random.random_range(0..key_count));
    match random.random_range(0..10) {
        0 | 1 => WriteCommand::Delete { keys: vec![key] },
        2 => WriteCommand::HashDelete {
            key,
            fields: vec![choose_name(random, &[GRAPH_FIELD, FLAT_FIELD, "tag", "number"]).into()],
        },
        3..6 => generate_store(random, key, 0.3),
        _ => generate_store(random, key, 0.9),
    }
}

fn choose_name(random: &mut SmallRng, names: &[&'static str]) -> &'static str {
    names.choose(random).unwrap()
}

fn generate_word(random: &mut SmallRng) -> Filter {
    Filter::Text {
        attributes: Vec::new(),
        phrase: generate_terms(random, 1, ""),
        form: match random.random_bool(0.2) {
            true => TextForm::Partial(Affix::Prefix),
            false => TextForm::Unquoted(WordOptions::default()),
        },
    }
}

/// `VECTOR_RANGE` terms use only `vector_fields`.
pub fn generate_filter(
    random: &mut SmallRng,
    vector_fields: &[&'static str],
    depth: u32,
) -> Filter {
    let generate_operands = |random: &mut SmallRng| {
        Vec::from_iter((0..2).map(|_| generate_filter(random, vector_fields, depth - 1)))
    };
    match random.random_range(0..if depth == 0 { 9 } else { 15 }) {
        0 => Filter::All,
        1 | 2 => Filter::Tag {
            attribute: "tag".into(),
            tags: vec![generate_terms(random, 1, ""), generate_terms(random, 1, "")],
        },
        3 => Filter::Text {
            attributes: Vec::new(),
            phrase: generate_terms(random, 2, " "),
            form: TextForm::Quoted,
        },
        6 => generate_word(random),
        4 => Filter::Missing {
            attribute: choose_name(random, &[vector_fields, &["tag", "number"]].concat()).into(),
        },
        5 if !vector_fields.is_empty() => {
            let attribute = choose_name(random, vector_fields);
            let max_radius = if attribute == GRAPH_FIELD { 1500 } else { 100 };
            Filter::VectorRange {
                attribute: attribute.into(),
                vector: generate_vector(random, attribute),
                radius: random.random_range(0..max_radius) as f32,
                score_field: None,
            }
        }
        5..9 => {
            let lower = generate_number(random) - 250.0;
            Filter::Numeric {
                attribute: "number".into(),
                lower: Bound::Included(lower),
                upper: Bound::Included(lower + generate_number(random)),
            }
        }
        9 | 10 => Filter::And(generate_operands(random)),
        11..14 => Filter::Or(generate_operands(random)),
        _ => Filter::Not(Box::new(generate_filter(random, vector_fields, depth - 1))),
    }
}

pub fn create_request(index_name: &'static str, filter: Filter) -> SearchRequest {
    SearchRequest {
        index_name: index_name.into(),
        filter,
        knn: None,
        projection: Projection::AllFields,
        timeout: None,
        scoring: Default::default(),
        sort_order: None,
        offset: 0,
        limit: 10,
    }
}

/// The vector clauses use only `vector_fields` of the index `mixed`.
pub fn generate_request(random: &mut SmallRng, vector_fields: &[&'static str]) -> SearchRequest {
    let (index_name, vector_fields) = match random.random_range(0..5) {
        0 => ("plain", &[][..]),
        _ => ("mixed", vector_fields),
    };
    let mut request = create_request(index_name, generate_filter(random, vector_fields, 2));
    if random.random_bool(0.3) {
        let words = Vec::from_iter((0..random.random_range(1..4)).map(|_| generate_word(random)));
        let words = match random.random_range(0..3) {
            0 => Filter::And(words),
            1 => Filter::Or(words),
            _ => Filter::Optional(Box::new(Filter::Or(words))),
        };
        // A word beside a range in an alternative would get an error.
        request.filter = Filter::And(vec![words, generate_filter(random, vector_fields, 0)]);
        request.scoring.usage = ScoreUse::Reply;
    }
    let mut max_offset = 1 << random.random_range(0..14);
    if !vector_fields.is_empty() && random.random_bool(0.5) {
        let attribute = choose_name(random, vector_fields);
        max_offset = random.random_range(1..40);
        request.knn = Some(KnnClause {
            attribute: attribute.into(),
            neighbor_count: max_offset,
            vector: generate_vector(random, attribute),
            score_field: None,
            // The lowest efforts miss neighbors, which shows any difference in the plan.
            ef_runtime: *[None, Some(1), Some(10), Some(30)].choose(random).unwrap(),
            epsilon: 0.0,
        });
    }
    request.offset = random.random_range(0..max_offset) * usize::from(random.random_bool(0.6));
    request.limit = 1 << random.random_range(0..9);
    request.sort_order = random.random_bool(0.4).then(|| SortOrder {
        attribute: choose_name(random, &["number", "number", "tag", "text"]).into(),
        is_descending: random.random(),
    });
    request
}
