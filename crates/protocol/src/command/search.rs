//! Parses the options of `FT.SEARCH`. The query string is parsed by `crate::query`.

use super::arguments::{Arguments, check_unreserved, create_unsupported_error, strip_sigil};
use super::create_index::parse_language;
use super::search_filters::parse_filter_option;
use crate::query::{Dialect, QueryOptions, parse_query};
use bytes::Bytes;
use vecgraft_model::{
    CommandError, Filter, POSITION_FIELD, Projection, ReturnField, ScoreFunction, ScoreUse,
    Scoring, SearchRequest, SortOrder, quote_bytes,
};

/// Limit on the count of `KNN`, and on the offset plus the count of `LIMIT`.
pub(super) const MAX_RESULT_COUNT: usize = 1_000_000;
const MAX_PARAMETER_COUNT: usize = 1024;
const MAX_RETURN_ARGUMENT_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct SearchParser {
    spare_request: Option<Box<SearchRequest>>,
    spare_fields: Vec<ReturnField>,
    parameters: Vec<(Bytes, Bytes)>,
    /// Those of the options that restrict the query.
    conditions: Vec<Filter>,
}

impl SearchParser {
    pub fn parse_search(
        &mut self,
        arguments: &mut Arguments,
    ) -> Result<Box<SearchRequest>, CommandError> {
        let (mut function, mut returns_scores) = (None, false);
        let mut request = self.parse_request(arguments, |option, arguments| {
            match option {
                "WITHSCORES" => returns_scores = true,
                "SCORER" => {
                    function = Some(parse_score_function(arguments.take_borrowed("SCORER")?)?)
                }
                _ => return Ok(false),
            }
            Ok(true)
        })?;
        request.scoring = Scoring {
            function: function.unwrap_or_default(),
            usage: match function {
                _ if returns_scores => ScoreUse::Reply,
                Some(_) => ScoreUse::Order,
                None => ScoreUse::DefaultOrder,
            },
        };
        Ok(request)
    }

    /// `parse_own_option` gets each option first, and returns whether it has taken its arguments.
    pub fn parse_request(
        &mut self,
        arguments: &mut Arguments,
        parse_own_option: impl FnMut(&str, &mut Arguments) -> Result<bool, CommandError>,
    ) -> Result<Box<SearchRequest>, CommandError> {
        let mut request = self.spare_request.take().unwrap_or_default();
        request.index_name = arguments.take_bytes("index")?;
        let query = arguments.take_borrowed("query")?;
        let parsed_query = self
            .parse_options(arguments, &mut request, parse_own_option)
            .and_then(|options| parse_query(query, &self.parameters, options));
        self.parameters.clear();
        let mut conditions = std::mem::take(&mut self.conditions);
        let parsed_query = parsed_query?;
        (request.filter, request.knn) = (parsed_query.filter, parsed_query.knn);
        if !conditions.is_empty() {
            let query = std::mem::replace(&mut request.filter, Filter::All);
            conditions.push(Filter::Query(Box::new(query)));
            request.filter = Filter::And(conditions);
        }
        match request.knn.as_ref().map(|knn| knn.neighbor_count) {
            Some(count) if count > MAX_RESULT_COUNT => Err(CommandError::Invalid(format!(
                "KNN count {count} exceeds the limit of {MAX_RESULT_COUNT}"
            ))),
            _ => Ok(request),
        }
    }

    pub fn recycle_request(&mut self, mut request: Box<SearchRequest>) {
        let used_request = std::mem::take(&mut *request);
        if let Projection::Fields(mut fields) = used_request.projection {
            fields.clear();
            self.spare_fields = fields;
        }
        self.spare_request = Some(request);
    }

    fn parse_options(
        &mut self,
        arguments: &mut Arguments,
        request: &mut SearchRequest,
        mut parse_own_option: impl FnMut(&str, &mut Arguments) -> Result<bool, CommandError>,
    ) -> Result<QueryOptions, CommandError> {
        let (mut omits_content, mut options) = (false, QueryOptions::default());
        while !arguments.is_empty() {
            let option = arguments.take_keyword("option")?;
            match &*option {
                name if parse_own_option(name, arguments)? => {}
                "PARAMS" => self.parse_parameters(arguments)?,
                "RETURN" => request.projection = self.parse_projection(arguments)?,
                name @ ("INKEYS" | "FILTER" | "GEOFILTER") => {
                    parse_filter_option(name, arguments, &mut self.conditions)?
                }
                "NOCONTENT" => omits_content = true,
                "SORTBY" => request.sort_order = Some(parse_sort_order(arguments)?),
                "LIMIT" => {
                    request.offset = arguments.take_number("LIMIT offset", 0..=MAX_RESULT_COUNT)?;
                    request.limit = arguments
                        .take_number("LIMIT count", 0..=MAX_RESULT_COUNT - request.offset)?;
                }
                "DIALECT" => {
                    options.dialect = match arguments.take_number("DIALECT", 1..=4)? {
                        1 => Dialect::Version1,
                        _ => Dialect::Version2,
                    }
                }
                "TIMEOUT" => request.timeout = Some(arguments.take_milliseconds("TIMEOUT")?),
                "VERBATIM" => options.words.skips_stemming = true,
                "NOSTOPWORDS" => options.words.keeps_stop_words = true,
                "LANGUAGE" => options.words.language = Some(parse_language(arguments)?),
                // A search always counts.
                "WITHCOUNT" | "WITHOUTCOUNT" => {}
                "WITHPAYLOADS" | "WITHSORTKEYS" | "INFIELDS" | "SUMMARIZE" | "HIGHLIGHT"
                | "SLOP" | "INORDER" | "EXPANDER" | "EXPLAINSCORE" | "PAYLOAD" | "FORMAT" => {
                    return Err(create_unsupported_error(format_args!(
                        "FT.SEARCH option {}",
                        &*option
                    )));
                }
                _ => return Err(arguments.create_option_error(&option)),
            }
        }
        if omits_content {
            request.projection = Projection::KeysOnly;
        }
        Ok(options)
    }

    pub fn get_parameters(&self) -> &[(Bytes, Bytes)] {
        &self.parameters
    }

    pub fn parse_parameters(&mut self, arguments: &mut Arguments) -> Result<(), CommandError> {
        let max_count = 2 * (MAX_PARAMETER_COUNT - self.parameters.len());
        let mut pairs = arguments.take_counted("PARAMS count", max_count)?;
        while let Some(name) = pairs.take_optional() {
            if self.parameters.iter().any(|(other, _)| other == name) {
                return Err(CommandError::Invalid(format!(
                    "duplicate parameter {} in PARAMS",
                    quote_bytes(name)
                )));
            }
            self.parameters
                .push((name.clone(), pairs.take_bytes("PARAMS value")?));
        }
        Ok(())
    }

    fn parse_projection(&mut self, arguments: &mut Arguments) -> Result<Projection, CommandError> {
        let mut names = arguments.take_counted("RETURN count", MAX_RETURN_ARGUMENT_COUNT)?;
        if names.is_empty() {
            return Ok(Projection::KeysOnly);
        }
        let mut fields = std::mem::take(&mut self.spare_fields);
        while let Some(name) = names.take_optional() {
            let mut field = ReturnField {
                name: strip_sigil(name),
                alias: None,
            };
            if names.skip_keyword("AS") {
                let alias = names.take_bytes("RETURN alias")?;
                check_unreserved(&field.name).and_then(|()| check_unreserved(&alias))?;
                field.alias = Some(alias);
            }
            if field.name != POSITION_FIELD && !fields.contains(&field) {
                fields.push(field);
            }
        }
        Ok(Projection::Fields(fields))
    }
}

pub(super) fn parse_score_function(name: &[u8]) -> Result<ScoreFunction, CommandError> {
    const FUNCTIONS: [(&str, ScoreFunction); 7] = [
        ("BM25STD", ScoreFunction::Bm25),
        ("BM25STD.TANH", ScoreFunction::Bm25Tanh),
        ("BM25STD.NORM", ScoreFunction::Bm25Normalized),
        ("BM25", ScoreFunction::LegacyBm25),
        ("TFIDF", ScoreFunction::TfIdf),
        ("TFIDF.DOCNORM", ScoreFunction::TfIdfByLength),
        ("DOCSCORE", ScoreFunction::Constant),
    ];
    let entry = (FUNCTIONS.iter()).find(|(own, _)| name.eq_ignore_ascii_case(own.as_bytes()));
    entry.map(|&(_, function)| function).ok_or_else(|| {
        CommandError::Invalid(format!(
            "SCORER {} is not supported: expected one of {}",
            quote_bytes(name),
            FUNCTIONS.map(|(name, _)| name).join(", ")
        ))
    })
}

fn parse_sort_order(arguments: &mut Arguments) -> Result<SortOrder, CommandError> {
    let attribute = strip_sigil(arguments.take_borrowed("SORTBY field")?);
    let is_descending = !arguments.skip_keyword("ASC") && arguments.skip_keyword("DESC");
    Ok(SortOrder {
        attribute,
        is_descending,
    })
}
