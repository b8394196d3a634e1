//! Parses `FT.CREATE` and `FT.ALTER`.

use super::arguments::{Arguments, check_unreserved, create_unsupported_error, create_value_error};
use bytes::Bytes;
use vecgraft_model::{
    Analyzer, CommandError, Compression, DEFAULT_TARGET_RECALL, ElementType, FieldDefinition,
    FieldKind, IndexDefinition, IndexOptions, Language, MAX_DIMENSION, MAX_FIELD_COUNT,
    MAX_NAME_BYTES, MAX_PREFIX_COUNT, MAX_STOP_WORD_BYTES, MAX_STOP_WORD_COUNT, Metric,
    VectorAlgorithm, VectorFormat, VectorOptions, quote_bytes,
};

const MAX_EF: u32 = 1_000_000;

pub(super) fn parse_index_definition(
    arguments: &mut Arguments,
) -> Result<IndexDefinition, CommandError> {
    let mut definition = IndexDefinition {
        name: arguments.take_name("index name")?,
        prefixes: Vec::new(),
        fields: Vec::new(),
        skips_initial_scan: false,
        options: IndexOptions {
            analyzer: Analyzer::Version3(Language::default()),
            ..IndexOptions::default()
        },
    };
    parse_index_options(arguments, &mut definition)?;
    while definition.fields.is_empty() || !arguments.is_empty() {
        let field = parse_field(arguments)?;
        if definition
            .fields
            .iter()
            .any(|other| other.attribute == field.attribute)
        {
            let name = quote_bytes(&field.attribute);
            return Err(CommandError::Invalid(format!(
                "duplicate field {name} in SCHEMA"
            )));
        }
        if definition.fields.len() == MAX_FIELD_COUNT {
            return Err(CommandError::Invalid(format!(
                "SCHEMA exceeds the limit of {MAX_FIELD_COUNT} fields"
            )));
        }
        definition.fields.push(field);
    }
    Ok(definition)
}

pub(super) fn parse_alter_index(
    arguments: &mut Arguments,
) -> Result<vecgraft_model::WriteCommand, CommandError> {
    let (index_name, mut fields) = (arguments.take_bytes("index")?, Vec::new());
    if arguments.skip_keyword("SKIPINITIALSCAN") {
        return Err(create_unsupported_error("FT.ALTER option SKIPINITIALSCAN"));
    }
    for expected in ["SCHEMA", "ADD"] {
        let keyword = arguments.take_keyword(expected)?;
        if &*keyword != expected {
            return Err(create_value_error(
                "FT.ALTER keyword",
                keyword.original,
                expected,
            ));
        }
    }
    while fields.is_empty() || !arguments.is_empty() && fields.len() <= MAX_FIELD_COUNT {
        let field = parse_field(arguments)?;
        if matches!(field.kind, FieldKind::Vector(_)) {
            return Err(CommandError::Invalid(
                "adding a VECTOR field is not supported: create a second index and use FT.ALIASUPDATE".into(),
            ));
        }
        fields.push(field);
    }
    // The planner refuses too many fields.
    arguments.take_rest();
    Ok(vecgraft_model::WriteCommand::AddFields { index_name, fields })
}

/// Parses the options up to and including `SCHEMA`.
fn parse_index_options(
    arguments: &mut Arguments,
    definition: &mut IndexDefinition,
) -> Result<(), CommandError> {
    let options = &mut definition.options;
    loop {
        let option = arguments.take_keyword("SCHEMA")?;
        match &*option {
            "SCHEMA" => return Ok(()),
            "ON" => match &*arguments.take_keyword("ON type")? {
                "HASH" => {}
                other => {
                    return Err(create_unsupported_error(format_args!(
                        "FT.CREATE ON {other}"
                    )));
                }
            },
            "PREFIX" => {
                let prefixes = arguments.take_counted("PREFIX count", MAX_PREFIX_COUNT)?;
                definition.prefixes = copy_strings(prefixes, "PREFIX", MAX_NAME_BYTES)?;
            }
            "SKIPINITIALSCAN" => definition.skips_initial_scan = true,
            "STOPWORDS" => {
                let words = arguments.take_counted("STOPWORDS count", MAX_STOP_WORD_COUNT)?;
                options.stop_words = Some(copy_strings(words, "STOPWORDS", MAX_STOP_WORD_BYTES)?);
            }
            "LANGUAGE" => options.analyzer = Analyzer::Version3(parse_language(arguments)?),
            "SCORE" => options.default_score = Some(arguments.take_number("SCORE", 0.0..=1.0)?),
            // These affect only the memory that Redis spends on an index.
            "MAXTEXTFIELDS" => options.has_max_text_fields = true,
            "NOFREQS" => options.omits_frequencies = true,
            "NOHL" => options.omits_highlighting = true,
            "NOOFFSETS" => options.omits_offsets = true,
            "NOFIELDS" => options.omits_field_flags = true,
            "FILTER" | "LANGUAGE_FIELD" | "SCORE_FIELD" | "PAYLOAD_FIELD" | "TEMPORARY"
            | "INDEXALL" => {
                return Err(create_unsupported_error(format_args!(
                    "FT.CREATE option {}",
                    &*option
                )));
            }
            _ => return Err(arguments.create_option_error(&option)),
        }
    }
}

/// Copies the remaining `arguments`, so that the catalog does not retain the request.
fn copy_strings(
    mut arguments: Arguments,
    parameter: &str,
    max_bytes: usize,
) -> Result<Vec<Bytes>, CommandError> {
    let copy_string = |string: &Bytes| match string.len() <= max_bytes {
        true => Ok(Bytes::copy_from_slice(string)),
        false => Err(create_value_error(
            parameter,
            string,
            format_args!("at most {max_bytes} bytes"),
        )),
    };
    arguments.take_rest().iter().map(copy_string).collect()
}

pub(super) fn parse_language(arguments: &mut Arguments) -> Result<Language, CommandError> {
    let name = arguments.take_borrowed("LANGUAGE")?;
    let entry = (Language::NAMES.iter()).find(|(_, own)| name.eq_ignore_ascii_case(own.as_bytes()));
    entry.map(|&(language, _)| language).ok_or_else(|| {
        let names = Language::NAMES.map(|(_, name)| name).join(", ");
        create_value_error("LANGUAGE", name, format_args!("one of {names}"))
    })
}

fn parse_field(arguments: &mut Arguments) -> Result<FieldDefinition, CommandError> {
    let identifier = arguments.take_name("field name")?;
    let attribute = match arguments.skip_keyword("AS") {
        true => arguments.take_name("AS name")?,
        false => identifier.clone(),
    };
    check_unreserved(&identifier)?;
    check_unreserved(&attribute)?;
    let field_type = arguments.take_keyword("field type")?;
    let kind = match &*field_type {
        "TAG" => FieldKind::Tag {
            separator: b',',
            is_case_sensitive: false,
        },
        "NUMERIC" => FieldKind::Numeric,
        "TEXT" => FieldKind::Text,
        "VECTOR" => FieldKind::Vector(parse_vector_options(arguments)?),
        "GEO" => FieldKind::Geo,
        "GEOSHAPE" => return Err(create_unsupported_error("field type GEOSHAPE")),
        _ => {
            let parameter = format!("type of field {}:", quote_bytes(&identifier));
            return Err(create_value_error(
                &parameter,
                field_type.original,
                "TAG, NUMERIC, TEXT, GEO or VECTOR",
            ));
        }
    };
    let mut field = FieldDefinition {
        identifier,
        attribute,
        kind,
        options: Default::default(),
    };
    while parse_field_option(arguments, &mut field)? {}
    Ok(field)
}

/// Returns false if the next argument is not an option of `field`, and so starts another field.
fn parse_field_option(
    arguments: &mut Arguments,
    field: &mut FieldDefinition,
) -> Result<bool, CommandError> {
    let Some(option) = arguments.peek_keyword() else {
        return Ok(false);
    };
    // As in `title TEXT weight NUMERIC`.
    let is_field_name = arguments
        .peek_second_keyword()
        .is_some_and(|next| is_field_type(&next));
    match (&*option, &mut field.kind) {
        ("SEPARATOR" | "WEIGHT", _) if is_field_name => return Ok(false),
        ("SEPARATOR", FieldKind::Tag { separator, .. }) => {
            arguments.take_optional();
            *separator = match arguments.take_borrowed("SEPARATOR")?[..] {
                [byte] if byte.is_ascii() => byte,
                ref text => {
                    return Err(create_value_error("SEPARATOR", text, "one ASCII character"));
                }
            };
            return Ok(true);
        }
        ("WEIGHT", FieldKind::Text) => {
            arguments.take_optional();
            field.options.weight = Some(arguments.take_number("WEIGHT", 0.0..=1e9)?);
            return Ok(true);
        }
        (
            "CASESENSITIVE",
            FieldKind::Tag {
                is_case_sensitive, ..
            },
        ) => *is_case_sensitive = true,
        ("SORTABLE", _) => field.options.is_sortable = true,
        ("INDEXMISSING", _) => field.options.indexes_missing = true,
        ("WITHSUFFIXTRIE", _) => field.options.has_suffix_trie = true,
        ("NOSTEM", FieldKind::Text) => field.options.skips_stemming = true,
        ("NOINDEX", kind) if !matches!(kind, FieldKind::Vector(_)) => {
            field.options.is_unindexed = true
        }
        ("INDEXEMPTY", FieldKind::Tag { .. } | FieldKind::Text) => {
            field.options.indexes_empty = true
        }
        ("UNF", _) => field.options.is_unnormalized = true,
        (name @ ("NOINDEX" | "INDEXEMPTY" | "PHONETIC"), _) => {
            return Err(create_unsupported_error(format_args!(
                "field option {name}"
            )));
        }
        _ => return Ok(false),
    }
    arguments.take_optional();
    Ok(true)
}

fn is_field_type(keyword: &str) -> bool {
    matches!(
        keyword,
        "AS" | "TAG" | "NUMERIC" | "TEXT" | "VECTOR" | "GEO" | "GEOSHAPE"
    )
}

fn parse_vector_options(arguments: &mut Arguments) -> Result<VectorOptions, CommandError> {
    let algorithm = match &*arguments.take_keyword("vector algorithm")? {
        "HNSW" | "SVS-VAMANA" => VectorAlgorithm::Graph,
        "FLAT" => VectorAlgorithm::Flat,
        other => {
            return Err(create_unsupported_error(format_args!(
                "vector algorithm {other}"
            )));
        }
    };
    let attributes = &mut arguments.take_counted("vector attribute count", usize::MAX)?;
    let (mut element_type, mut dimension, mut metric) = (None, None, None);
    let (mut m, mut ef_construction, mut ef_runtime) = (None, None, None);
    let (mut target_recall, mut compression) = (DEFAULT_TARGET_RECALL, None);
    while !attributes.is_empty() {
        let name = attributes.take_keyword("vector attribute")?;
        match &*name {
            "TYPE" => element_type = Some(parse_element_type(attributes)?),
            "DIM" => dimension = Some(attributes.take_number("DIM", 1..=MAX_DIMENSION)?),
            "DISTANCE_METRIC" => metric = Some(parse_metric(attributes)?),
            "TARGET_RECALL" => {
                target_recall = attributes.take_number("TARGET_RECALL", 0.01..=1.0)?
            }
            "M" => m = Some(attributes.take_number("M", 1..=4096)?),
            // `M` counts half of a node's links.
            "GRAPH_MAX_DEGREE" => {
                m = Some(attributes.take_number(&name, 1..=8192_u32)?.div_ceil(2))
            }
            "EF_CONSTRUCTION" | "CONSTRUCTION_WINDOW_SIZE" => {
                ef_construction = Some(attributes.take_number(&name, 1..=MAX_EF)?)
            }
            "EF_RUNTIME" | "SEARCH_WINDOW_SIZE" => {
                ef_runtime = Some(attributes.take_number(&name, 1..=MAX_EF)?)
            }
            "COMPRESSION" => compression = parse_compression(attributes)?,
            // Tuning hints for data structures that vecgraft does not have.
            "EPSILON" => drop(attributes.take_number("EPSILON", 0.0..=1e9)?),
            "INITIAL_CAP" | "BLOCK_SIZE" | "TRAINING_THRESHOLD" | "REDUCE" => {
                attributes.take_number(&name, 0..=u64::MAX)?;
            }
            _ => return Err(attributes.create_option_error(&name)),
        }
    }
    let create_missing_error =
        |name| CommandError::Invalid(format!("missing vector attribute {name}"));
    let format = VectorFormat {
        element_type: element_type.ok_or_else(|| create_missing_error("TYPE"))?,
        dimension: dimension.ok_or_else(|| create_missing_error("DIM"))?,
    };
    // No vector is larger than the longest FLOAT32 one.
    if format.element_type == ElementType::Float64 && format.dimension > MAX_DIMENSION / 2 {
        return Err(CommandError::Invalid(format!(
            "invalid DIM {}: expected at most {} for TYPE FLOAT64",
            format.dimension,
            MAX_DIMENSION / 2
        )));
    }
    let metric = metric.ok_or_else(|| create_missing_error("DISTANCE_METRIC"))?;
    Ok(VectorOptions {
        algorithm,
        format,
        metric,
        target_recall,
        m,
        ef_construction,
        ef_runtime,
        compression,
    })
}

fn parse_compression(attributes: &mut Arguments) -> Result<Option<Compression>, CommandError> {
    let name = attributes.take_keyword("COMPRESSION")?;
    match &*name {
        "SQ4" | "LVQ4" | "LVQ4X4" => Ok(Some(Compression::Sq4)),
        "SQ8" | "LVQ8" | "LVQ4X8" | "LEANVEC4X8" | "LEANVEC8X8" => Ok(Some(Compression::Sq8)),
        "NO_COMPRESSION" => Ok(None),
        _ => Err(create_value_error(
            "COMPRESSION",
            name.original,
            "SQ4, SQ8, LVQ4, LVQ8, LVQ4x4, LVQ4x8, LeanVec4x8 or LeanVec8x8",
        )),
    }
}

fn parse_element_type(attributes: &mut Arguments) -> Result<ElementType, CommandError> {
    let name = attributes.take_keyword("TYPE")?;
    match &*name {
        "FLOAT32" => Ok(ElementType::Float32),
        "FLOAT16" => Ok(ElementType::Float16),
        "BFLOAT16" => Ok(ElementType::BFloat16),
        "FLOAT64" => Ok(ElementType::Float64),
        name @ ("INT8" | "UINT8") => {
            Err(create_unsupported_error(format_args!("vector TYPE {name}")))
        }
        _ => Err(create_value_error(
            "TYPE",
            name.original,
            "FLOAT32, FLOAT64, FLOAT16 or BFLOAT16",
        )),
    }
}

fn parse_metric(attributes: &mut Arguments) -> Result<Metric, CommandError> {
    let name = attributes.take_keyword("DISTANCE_METRIC")?;
    match &*name {
        "L2" => Ok(Metric::L2),
        "IP" => Ok(Metric::InnerProduct),
        "COSINE" => Ok(Metric::Cosine),
        _ => Err(create_value_error(
            "DISTANCE_METRIC",
            name.original,
            "L2, IP or COSINE",
        )),
    }
}
