//! The reply shape of `FT.INFO`. Clients depend on the order of an attribute's first three keys.

use super::{RespVersion, build_map, build_text};
use vecgraft_model::{
    Analyzer, FieldDefinition, FieldKind, IndexInfo, IndexOptions, Language, Metric, Reply,
    VectorAlgorithm, VectorFieldInfo, VectorOptions,
};

/// What Redis reports for an HNSW field created without `M` or `EF_CONSTRUCTION`.
const DEFAULT_M: u32 = 16;
const DEFAULT_EF_CONSTRUCTION: u32 = 200;

type Entries = Vec<(&'static str, Reply)>;

pub(super) fn build_reply(info: &IndexInfo, version: RespVersion) -> Reply {
    let definition = &info.definition;
    let options = &definition.options;
    let mut prefixes: Vec<_> = definition
        .prefixes
        .iter()
        .cloned()
        .map(Reply::Bulk)
        .collect();
    if prefixes.is_empty() {
        prefixes.push(build_text(""));
    }
    // Redis omits the default language too.
    let language = (options.analyzer.get_language()).filter(|&own| own != Language::default());
    let default_score = build_text(options.default_score.unwrap_or(1.0));
    let index_definition = build_map(
        [
            ("key_type", build_text("HASH")),
            ("prefixes", Reply::Array(prefixes)),
        ]
        .into_iter()
        .chain(language.map(|own| ("default_language", build_text(own.get_name()))))
        .chain([("default_score", default_score)]),
    );
    let analyzer_version: u8 = match options.analyzer {
        Analyzer::Version1 => 1,
        Analyzer::Version2(_) => 2,
        Analyzer::Version3(_) => 3,
    };
    let attributes = definition
        .fields
        .iter()
        .map(|field| build_attribute(field, version));
    let vector_fields = info.vector_fields.iter().map(build_vector_statistics);
    let entries = [
        ("index_name", Reply::Bulk(definition.name.clone())),
        ("index_options", build_index_flags(options)),
        ("index_definition", index_definition),
        ("attributes", Reply::Array(attributes.collect())),
        ("num_docs", build_count(info.document_count)),
        ("indexing", build_count(info.backfill_progress.is_some())),
        (
            "percent_indexed",
            build_text(info.backfill_progress.unwrap_or(1.0)),
        ),
        (
            "hash_indexing_failures",
            build_count(info.indexing_failure_count),
        ),
        ("analyzer_version", build_count(analyzer_version)),
        ("vector_fields", Reply::Array(vector_fields.collect())),
    ];
    let stop_words = options.stop_words.as_ref().map(|words| {
        let words = words.iter().cloned().map(Reply::Bulk);
        ("stopwords_list", Reply::Array(words.collect()))
    });
    build_map(entries.into_iter().chain(stop_words))
}

/// Returns the names of the flags that are set.
fn list_flags<const N: usize>(flags: [(&str, bool); N]) -> impl Iterator<Item = Reply> {
    (flags.into_iter())
        .filter(|&(_, is_set)| is_set)
        .map(|(name, _)| build_text(name))
}

fn build_index_flags(options: &IndexOptions) -> Reply {
    let flags = list_flags([
        ("NOFREQS", options.omits_frequencies),
        ("NOFIELDS", options.omits_field_flags),
        ("NOOFFSETS", options.omits_offsets),
        // Highlighting needs offsets.
        ("NOHL", options.omits_highlighting || options.omits_offsets),
        ("MAXTEXTFIELDS", options.has_max_text_fields),
    ]);
    Reply::Array(flags.collect())
}

fn build_count(count: impl Into<u64>) -> Reply {
    Reply::Integer(count.into() as i64)
}

fn build_attribute(field: &FieldDefinition, version: RespVersion) -> Reply {
    let mut flags = Vec::new();
    let options = match &field.kind {
        FieldKind::Tag {
            separator,
            is_case_sensitive,
        } => {
            flags.extend(is_case_sensitive.then(|| build_text("CASESENSITIVE")));
            vec![("SEPARATOR", Reply::Bulk(vec![*separator].into()))]
        }
        FieldKind::Numeric | FieldKind::Geo => Vec::new(),
        FieldKind::Text => vec![("WEIGHT", build_text(field.options.weight.unwrap_or(1.0)))],
        FieldKind::Vector(options) => list_vector_options(options),
    };
    flags.extend(list_flags([
        ("SORTABLE", field.options.is_sortable),
        (
            "UNF",
            field.options.is_sortable
                && (field.options.is_unnormalized || field.kind == FieldKind::Numeric),
        ),
        ("NOSTEM", field.options.skips_stemming),
        ("NOINDEX", field.options.is_unindexed),
        ("WITHSUFFIXTRIE", field.options.has_suffix_trie),
        ("INDEXEMPTY", field.options.indexes_empty),
        ("INDEXMISSING", field.options.indexes_missing),
    ]));
    let mut entries = vec![
        ("identifier", Reply::Bulk(field.identifier.clone())),
        ("attribute", Reply::Bulk(field.attribute.clone())),
        ("type", build_text(field.kind.get_type_name())),
    ];
    entries.extend(options);
    match version {
        RespVersion::Resp2 => {
            let words = entries
                .into_iter()
                .flat_map(|(key, value)| [build_text(key), value]);
            Reply::Array(words.chain(flags).collect())
        }
        RespVersion::Resp3 => {
            build_map(entries.into_iter().chain([("flags", Reply::Array(flags))]))
        }
    }
}

fn list_vector_options(options: &VectorOptions) -> Entries {
    let algorithm = match options.algorithm {
        VectorAlgorithm::Graph => "HNSW",
        VectorAlgorithm::Flat => "FLAT",
    };
    let metric = match options.metric {
        Metric::L2 => "L2",
        Metric::InnerProduct => "IP",
        Metric::Cosine => "COSINE",
    };
    let mut entries = vec![
        ("algorithm", build_text(algorithm)),
        (
            "data_type",
            build_text(options.format.element_type.get_name()),
        ),
        ("dim", build_count(options.format.dimension)),
        ("distance_metric", build_text(metric)),
    ];
    if options.algorithm == VectorAlgorithm::Graph {
        let ef_construction = options.ef_construction.unwrap_or(DEFAULT_EF_CONSTRUCTION);
        entries.push(("M", build_count(options.m.unwrap_or(DEFAULT_M))));
        entries.push(("ef_construction", build_count(ef_construction)));
        entries.extend(options.ef_runtime.map(|ef| ("ef_runtime", build_count(ef))));
        entries.push(("target_recall", build_text(options.target_recall)));
        entries.extend(options.compression.map(|compression| {
            let name = format_args!("SQ{}", compression.get_bit_count());
            ("compression", build_text(name))
        }));
    }
    entries
}

fn build_vector_statistics(field: &VectorFieldInfo) -> Reply {
    build_map([
        ("attribute", Reply::Bulk(field.attribute.clone())),
        ("live_count", build_count(field.live_count)),
        ("dead_count", build_count(field.dead_count)),
        ("slot_count", build_count(field.slot_count)),
        (
            "background_work",
            build_count(u64::from(field.has_background_work)),
        ),
        (
            "search_effort",
            field.search_effort.map_or(Reply::Nil, build_count),
        ),
        (
            "measured_recall",
            field.measured_recall.map_or(Reply::Nil, build_text),
        ),
        (
            "measured_recall_at_100",
            field.measured_recall_at_100.map_or(Reply::Nil, build_text),
        ),
        (
            "uses_fine_codes",
            build_count(u64::from(field.uses_fine_codes)),
        ),
    ])
}
