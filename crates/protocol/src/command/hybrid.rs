//! Parses `FT.HYBRID`.

use super::aggregate::PipelineParser;
use super::arguments::{
    Arguments, check_unreserved, create_unsupported_error, create_value_error, parse_number,
};
use super::search::{MAX_RESULT_COUNT, SearchParser, parse_score_function};
use crate::query::{QueryOptions, parse_query};
use bytes::Bytes;
use vecgraft_model::*;

/// The defaults of Redis.
const DEFAULT_NEIGHBOR_COUNT: usize = 10;
const DEFAULT_WINDOW: usize = 20;
const DEFAULT_RANK_CONSTANT: f64 = 60.0;
const DEFAULT_LINEAR_FUSION: Fusion = Fusion::Linear {
    text_weight: 0.3,
    vector_weight: 0.7,
};
const DEFAULT_ROW_COUNT: usize = 10;
const MAX_CLAUSE_ARGUMENT_COUNT: usize = 16;
const MAX_FACTOR: f64 = 1e9;

/// The `VSIM` part, before its parameters are known.
struct VectorPart {
    attribute: Bytes,
    parameter_name: Bytes,
    neighbor_count: usize,
    ef_runtime: Option<u32>,
    radius: Option<f32>,
    filter_query: Option<Bytes>,
}

pub(super) fn parse_hybrid_search(arguments: &mut Arguments) -> Result<ReadCommand, CommandError> {
    let mut request = HybridRequest {
        text_search: SearchRequest {
            index_name: arguments.take_bytes("index")?,
            limit: DEFAULT_WINDOW,
            ..SearchRequest::default()
        },
        vector_search: SearchRequest::default(),
        fusion: Fusion::ReciprocalRank {
            constant: DEFAULT_RANK_CONSTANT,
        },
        text_score_name: None,
        vector_score_name: None,
        fused_score_name: None,
        pipeline: Pipeline::default(),
    };
    let text_query = parse_text_part(arguments, &mut request)?;
    let vector_part = parse_vector_part(arguments, &mut request.vector_score_name)?;
    let (mut search_parser, mut pipeline_parser) = <(SearchParser, PipelineParser)>::default();
    let mut timeout = None;
    while !arguments.is_empty() {
        let option = arguments.take_keyword("option")?;
        match &*option {
            "COMBINE" => parse_fusion(arguments, &mut request)?,
            "YIELD_SCORE_AS" => request.fused_score_name = Some(parse_score_name(arguments)?),
            "PARAMS" => search_parser.parse_parameters(arguments)?,
            "TIMEOUT" => timeout = Some(arguments.take_milliseconds("TIMEOUT")?),
            // The rows stay in the order of their scores.
            "NOSORT" => {}
            name @ ("WITHCURSOR" | "EXPLAINSCORE" | "DIALECT" | "FORMAT") => {
                return Err(create_unsupported_error(format_args!(
                    "FT.HYBRID option {name}"
                )));
            }
            name if pipeline_parser.parse_option(name, arguments)? => {}
            _ => return Err(arguments.create_option_error(&option)),
        }
    }
    let parameters = search_parser.get_parameters();
    request.text_search.filter = parse_filter(&text_query, parameters, "SEARCH")?;
    request.vector_search = SearchRequest {
        timeout,
        ..vector_part.create_search(&request.text_search, parameters)?
    };
    request.pipeline = pipeline_parser.finish_pipeline();
    let steps = &mut request.pipeline.steps;
    let mut last_steps =
        (steps.iter().rev()).take_while(|own| !matches!(own, PipelineStep::Group { .. }));
    if !last_steps.any(|step| matches!(step, PipelineStep::Arrange { .. })) {
        steps.push(PipelineStep::Arrange {
            sort_orders: Vec::new(),
            page: 0..DEFAULT_ROW_COUNT,
        });
    }
    Ok(ReadCommand::Hybrid(Box::new(request)))
}

fn expect_keyword(arguments: &mut Arguments, keyword: &str) -> Result<(), CommandError> {
    let word = arguments.take_keyword(keyword)?;
    match &*word == keyword {
        true => Ok(()),
        false => Err(create_value_error(
            "FT.HYBRID argument",
            word.original,
            keyword,
        )),
    }
}

fn parse_score_name(arguments: &mut Arguments) -> Result<Bytes, CommandError> {
    let name = arguments.take_name("YIELD_SCORE_AS")?;
    check_unreserved(&name).map(|()| name)
}

/// Returns the query.
fn parse_text_part(
    arguments: &mut Arguments,
    request: &mut HybridRequest,
) -> Result<Bytes, CommandError> {
    // The optional number of searches.
    arguments.skip_keyword("2");
    expect_keyword(arguments, "SEARCH")?;
    let (query, scoring) = (
        arguments.take_bytes("SEARCH query")?,
        &mut request.text_search.scoring,
    );
    scoring.usage = ScoreUse::Order;
    loop {
        if arguments.skip_keyword("SCORER") {
            scoring.function = parse_score_function(arguments.take_borrowed("SCORER")?)?;
        } else if arguments.skip_keyword("YIELD_SCORE_AS") {
            request.text_score_name = Some(parse_score_name(arguments)?);
        } else {
            return Ok(query);
        }
    }
}

fn parse_vector_part(
    arguments: &mut Arguments,
    score_name: &mut Option<Bytes>,
) -> Result<VectorPart, CommandError> {
    expect_keyword(arguments, "VSIM")?;
    let mut take_name = |parameter, sigil: &str| {
        let name = arguments.take_borrowed(parameter)?;
        match name.starts_with(sigil.as_bytes()) {
            true => Ok(name.slice(1..)),
            false => Err(create_value_error(
                parameter,
                name,
                format_args!("{sigil}name"),
            )),
        }
    };
    let mut part = VectorPart {
        attribute: take_name("VSIM field", "@")?,
        parameter_name: take_name("VSIM vector", "$")?,
        neighbor_count: DEFAULT_NEIGHBOR_COUNT,
        ef_runtime: None,
        radius: None,
        filter_query: None,
    };
    let is_range = arguments.skip_keyword("RANGE");
    if is_range || arguments.skip_keyword("KNN") {
        let mut options =
            arguments.take_counted("VSIM argument count", MAX_CLAUSE_ARGUMENT_COUNT)?;
        while !options.is_empty() {
            let option = options.take_keyword("VSIM option")?;
            match (is_range, &*option) {
                (false, "K") => {
                    part.neighbor_count = options.take_number("K", 1..=MAX_RESULT_COUNT)?
                }
                (false, "EF_RUNTIME") => {
                    let effort = options.take_number("EF_RUNTIME", 1..=KnnClause::EXACT_EFFORT)?;
                    part.ef_runtime = Some(effort);
                }
                (true, "RADIUS") => {
                    part.radius = Some(options.take_number("RADIUS", f32::MIN..=f32::MAX)?)
                }
                // A range search chooses its own effort, and no search has shards to limit.
                (true, "EPSILON") | (false, "SHARD_K_RATIO") => {
                    options.take_number(&option, 0.0..=MAX_FACTOR)?;
                }
                (_, "YIELD_SCORE_AS") => *score_name = Some(parse_score_name(&mut options)?),
                _ => return Err(options.create_option_error(&option)),
            }
        }
        if is_range && part.radius.is_none() {
            return Err(CommandError::Invalid("missing RADIUS in RANGE".to_owned()));
        }
    }
    if arguments.skip_keyword("FILTER") {
        parse_vector_filter(arguments, &mut part)?;
    }
    if arguments.skip_keyword("YIELD_SCORE_AS") {
        *score_name = Some(parse_score_name(arguments)?);
    }
    Ok(part)
}

/// Parses `query` or `count query [POLICY name] [BATCH_SIZE count]`.
fn parse_vector_filter(
    arguments: &mut Arguments,
    part: &mut VectorPart,
) -> Result<(), CommandError> {
    let has_count = (arguments.peek_keyword())
        .is_some_and(|word| parse_number::<usize>(word.original).is_some());
    let mut counted_arguments;
    let options = match has_count {
        true => {
            counted_arguments =
                arguments.take_counted("FILTER count", MAX_CLAUSE_ARGUMENT_COUNT)?;
            &mut counted_arguments
        }
        false => arguments,
    };
    part.filter_query = Some(options.take_bytes("FILTER query")?);
    loop {
        if options.skip_keyword("POLICY") {
            let policy = options.take_keyword("POLICY")?;
            match &*policy {
                "ADHOC" | "ADHOC_BF" => part.ef_runtime = Some(KnnClause::EXACT_EFFORT),
                "BATCHES" => {}
                _ => {
                    return Err(create_value_error(
                        "POLICY",
                        policy.original,
                        "ADHOC or BATCHES",
                    ));
                }
            }
        } else if options.skip_keyword("BATCH_SIZE") {
            options.take_number("BATCH_SIZE", 1..=u64::MAX)?;
        } else if has_count {
            return options.check_end();
        } else {
            return Ok(());
        }
    }
}

fn parse_fusion(
    arguments: &mut Arguments,
    request: &mut HybridRequest,
) -> Result<(), CommandError> {
    let method = arguments.take_keyword("COMBINE method")?;
    let is_linear = match &*method {
        "RRF" => false,
        "LINEAR" => true,
        _ => {
            return Err(create_value_error(
                "COMBINE",
                method.original,
                "RRF or LINEAR",
            ));
        }
    };
    let mut options = arguments.take_counted("COMBINE count", MAX_CLAUSE_ARGUMENT_COUNT)?;
    let (mut constant, mut text_weight, mut vector_weight) = (DEFAULT_RANK_CONSTANT, None, None);
    while !options.is_empty() {
        let option = options.take_keyword("COMBINE option")?;
        let mut take_factor = || options.take_number(&option, 0.0..=MAX_FACTOR);
        match (is_linear, &*option) {
            (false, "CONSTANT") => constant = take_factor()?,
            (true, "ALPHA") => text_weight = Some(take_factor()?),
            (true, "BETA") => vector_weight = Some(take_factor()?),
            (_, "WINDOW") => {
                request.text_search.limit = options.take_number("WINDOW", 1..=MAX_RESULT_COUNT)?
            }
            (_, "YIELD_SCORE_AS") => {
                request.fused_score_name = Some(parse_score_name(&mut options)?)
            }
            _ => return Err(options.create_option_error(&option)),
        }
    }
    request.fusion = match (text_weight, vector_weight) {
        _ if !is_linear => Fusion::ReciprocalRank { constant },
        (None, None) => DEFAULT_LINEAR_FUSION,
        (Some(text_weight), Some(vector_weight)) => Fusion::Linear {
            text_weight,
            vector_weight,
        },
        _ => {
            let message = "COMBINE LINEAR needs both ALPHA and BETA, or neither";
            return Err(CommandError::Invalid(message.to_owned()));
        }
    };
    Ok(())
}

fn parse_filter(
    query: &Bytes,
    parameters: &[(Bytes, Bytes)],
    part_name: &str,
) -> Result<Filter, CommandError> {
    let query = parse_query(query, parameters, QueryOptions::default())?;
    match query.knn.is_some() || query.filter.has_vector_range() {
        true => Err(CommandError::Invalid(format!(
            "the {part_name} query of FT.HYBRID cannot have a KNN clause or a VECTOR_RANGE term"
        ))),
        false => Ok(query.filter),
    }
}

impl VectorPart {
    fn create_search(
        self,
        text_search: &SearchRequest,
        parameters: &[(Bytes, Bytes)],
    ) -> Result<SearchRequest, CommandError> {
        let Some((_, vector)) = (parameters.iter()).find(|(name, _)| *name == self.parameter_name)
        else {
            let name = quote_bytes(&self.parameter_name);
            return Err(CommandError::Invalid(format!("No such parameter {name}")));
        };
        let mut search = SearchRequest {
            index_name: text_search.index_name.clone(),
            limit: text_search.limit,
            ..SearchRequest::default()
        };
        if let Some(query) = &self.filter_query {
            search.filter = parse_filter(query, parameters, "FILTER")?;
        }
        let (attribute, vector) = (self.attribute, vector.clone());
        match self.radius {
            Some(radius) => {
                let range = Filter::VectorRange {
                    attribute,
                    vector,
                    radius,
                    score_field: None,
                };
                search.filter = Filter::And(vec![range, Filter::Query(Box::new(search.filter))]);
            }
            None => {
                search.knn = Some(KnnClause {
                    attribute,
                    neighbor_count: self.neighbor_count.min(search.limit),
                    vector,
                    score_field: None,
                    ef_runtime: self.ef_runtime,
                    epsilon: 0.0,
                });
            }
        }
        Ok(search)
    }
}
