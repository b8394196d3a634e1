//! Parses `FT.AGGREGATE`, `FT.CURSOR`, `FT.TAGVALS` and `FT.PROFILE`.

use super::SessionCommand;
use super::arguments::{Arguments, create_unsupported_error, strip_sigil};
use super::expression::parse_expression;
use super::search::{SearchParser, parse_score_function};
use std::time::Duration;
use vecgraft_model::*;

const MAX_STEP_COUNT: usize = 64;
const MAX_GROUP_PROPERTY_COUNT: usize = 16;
const MAX_REDUCER_COUNT: usize = 64;
const MAX_SORT_ARGUMENT_COUNT: usize = 16;
const MAX_LOAD_ARGUMENT_COUNT: usize = 1024;
const MAX_SAMPLE_SIZE: usize = 1000;
/// The rows that a `SORTBY` without `MAX` or `LIMIT` keeps, as in Redis.
const DEFAULT_SORTED_ROW_COUNT: usize = 10;
/// The defaults of Redis. Its default idle time is also the longest.
const DEFAULT_CURSOR: CursorOptions = CursorOptions {
    page_row_count: 1000,
    idle_timeout: Duration::from_secs(300),
};

pub(super) fn parse_aggregation(arguments: &mut Arguments) -> Result<ReadCommand, CommandError> {
    let (mut parser, mut cursor) = (PipelineParser::default(), None);
    let (mut scorer_name, mut adds_scores) = (None, false);
    let mut search = SearchParser::default().parse_request(arguments, |option, arguments| {
        match option {
            "WITHCURSOR" => cursor = Some(parse_cursor_options(arguments)?),
            "SCORER" => scorer_name = Some(arguments.take_bytes("SCORER")?),
            "ADDSCORES" => adds_scores = true,
            "WITHSCHEMA" | "RETURN" | "NOCONTENT" | "WITHSCORES" => {
                return Err(create_unsupported_error(format_args!(
                    "FT.AGGREGATE option {option}"
                )));
            }
            _ => return parser.parse_option(option, arguments),
        }
        Ok(true)
    })?;
    // redis-py names its default scorer in every request, also without ADDSCORES.
    if adds_scores {
        let function = scorer_name.as_deref().map(parse_score_function);
        search.scoring = Scoring {
            function: function.transpose()?.unwrap_or_default(),
            usage: ScoreUse::Field,
        };
    }
    Ok(ReadCommand::Aggregate(Box::new(AggregateRequest {
        search: *search,
        pipeline: parser.finish_pipeline(),
        cursor,
    })))
}

pub(super) fn parse_profile(arguments: &mut Arguments) -> Result<ReadCommand, CommandError> {
    let (index_name, kind) = (
        arguments.take_bytes("index")?,
        arguments.take_keyword("SEARCH or AGGREGATE")?,
    );
    arguments.skip_keyword("LIMITED");
    let keyword = arguments.take_keyword("QUERY")?;
    if &*keyword != "QUERY" {
        return Err(arguments.create_option_error(&keyword));
    }
    let words = [&[index_name], arguments.take_rest()].concat();
    let arguments = &mut Arguments::new(b"FT.PROFILE", &words);
    let read = match &*kind {
        "SEARCH" => ReadCommand::Search(SearchParser::default().parse_search(arguments)?),
        "AGGREGATE" => parse_aggregation(arguments)?,
        name => {
            return Err(create_unsupported_error(format_args!(
                "FT.PROFILE of {name}"
            )));
        }
    };
    match read.get_cursor_options() {
        Some(_) => Err(create_unsupported_error("WITHCURSOR in FT.PROFILE")),
        None => Ok(ReadCommand::Profile(Box::new(read))),
    }
}

pub(super) fn parse_tag_values(arguments: &mut Arguments) -> Result<ReadCommand, CommandError> {
    Ok(ReadCommand::TagValues {
        index_name: arguments.take_bytes("index")?,
        attribute: arguments.take_bytes("field")?,
    })
}

#[derive(Default)]
pub(super) struct PipelineParser {
    pipeline: Pipeline,
}

impl PipelineParser {
    /// Returns false if `option`, which has been taken, is no part of a pipeline.
    pub fn parse_option(
        &mut self,
        option: &str,
        arguments: &mut Arguments,
    ) -> Result<bool, CommandError> {
        let steps = &mut self.pipeline.steps;
        match option {
            "LOAD" => self.parse_load(arguments)?,
            "GROUPBY" => steps.push(parse_grouping(arguments)?),
            "APPLY" => {
                let text = arguments.take_bytes("APPLY expression")?;
                let alias = arguments
                    .skip_keyword("AS")
                    .then(|| arguments.take_name("APPLY alias"));
                steps.push(PipelineStep::Apply {
                    expression: parse_expression(&text)?,
                    alias: alias.transpose()?.unwrap_or(text),
                });
            }
            "FILTER" => {
                let text = arguments.take_borrowed("FILTER expression")?;
                steps.push(PipelineStep::Filter(parse_expression(text)?));
            }
            "SORTBY" => self.parse_sort_orders(arguments)?,
            "LIMIT" => self.parse_limit(arguments)?,
            _ => return Ok(false),
        }
        if self.pipeline.steps.len() > MAX_STEP_COUNT {
            return Err(CommandError::Invalid(format!(
                "the aggregation exceeds the limit of {MAX_STEP_COUNT} steps"
            )));
        }
        Ok(true)
    }

    pub fn finish_pipeline(self) -> Pipeline {
        self.pipeline
    }

    fn parse_load(&mut self, arguments: &mut Arguments) -> Result<(), CommandError> {
        let pipeline = &mut self.pipeline;
        if (pipeline.steps.iter()).any(|step| matches!(step, PipelineStep::Group { .. })) {
            return Err(CommandError::Invalid(
                "LOAD must precede GROUPBY, whose rows are not documents".into(),
            ));
        }
        if arguments.skip_keyword("*") {
            pipeline.loads_all_fields = true;
            return Ok(());
        }
        let max_count = MAX_LOAD_ARGUMENT_COUNT - pipeline.loaded_fields.len();
        let mut names = arguments.take_counted("LOAD count", max_count)?;
        while let Some(name) = names.take_optional() {
            let alias = names
                .skip_keyword("AS")
                .then(|| names.take_bytes("LOAD alias"));
            pipeline.loaded_fields.push(ReturnField {
                name: strip_sigil(name),
                alias: alias.transpose()?,
            });
        }
        Ok(())
    }

    /// As in Redis, it replaces the page of the last `SORTBY` or `LIMIT` since the last `GROUPBY`.
    fn parse_limit(&mut self, arguments: &mut Arguments) -> Result<(), CommandError> {
        let offset = arguments.take_number("LIMIT offset", 0..=u32::MAX as usize)?;
        let count = arguments.take_number("LIMIT count", usize::from(offset > 0)..=usize::MAX)?;
        let (page, steps) = (
            offset..offset.saturating_add(count),
            &mut self.pipeline.steps,
        );
        let is_row_step = |step: &&mut PipelineStep| {
            matches!(step, PipelineStep::Apply { .. } | PipelineStep::Filter(_))
        };
        match steps.iter_mut().rfind(|step| !is_row_step(step)) {
            Some(PipelineStep::Arrange { page: old_page, .. }) => *old_page = page,
            _ => steps.push(PipelineStep::Arrange {
                sort_orders: Vec::new(),
                page,
            }),
        }
        Ok(())
    }

    /// As in Redis, a `LIMIT` just before it applies after the sort.
    fn parse_sort_orders(&mut self, arguments: &mut Arguments) -> Result<(), CommandError> {
        let mut names = arguments.take_counted("SORTBY count", MAX_SORT_ARGUMENT_COUNT)?;
        let mut sort_orders = Vec::new();
        while sort_orders.is_empty() || !names.is_empty() {
            sort_orders.push(SortOrder {
                attribute: strip_sigil(names.take_borrowed("SORTBY property")?),
                is_descending: !names.skip_keyword("ASC") && names.skip_keyword("DESC"),
            });
        }
        let page = 0..take_count(arguments, "MAX")?.unwrap_or(DEFAULT_SORTED_ROW_COUNT);
        match self.pipeline.steps.last_mut() {
            Some(PipelineStep::Arrange {
                sort_orders: old_orders,
                ..
            }) if old_orders.is_empty() => {
                *old_orders = sort_orders;
            }
            _ => (self.pipeline.steps).push(PipelineStep::Arrange { sort_orders, page }),
        }
        Ok(())
    }
}

/// Takes `keyword` and its count, if it is next. A count of 0 selects the default.
fn take_count(arguments: &mut Arguments, keyword: &str) -> Result<Option<usize>, CommandError> {
    let count =
        (arguments.skip_keyword(keyword)).then(|| arguments.take_number(keyword, 0..=usize::MAX));
    Ok(count.transpose()?.filter(|&count| count > 0))
}

/// Takes `MAXIDLE` and its time, if it is next. A time of 0 selects the default.
fn take_idle_timeout(arguments: &mut Arguments) -> Result<Option<Duration>, CommandError> {
    let timeout =
        (arguments.skip_keyword("MAXIDLE")).then(|| arguments.take_milliseconds("MAXIDLE"));
    Ok(timeout.transpose()?.filter(|timeout| !timeout.is_zero()))
}

fn parse_grouping(arguments: &mut Arguments) -> Result<PipelineStep, CommandError> {
    let mut names = arguments.take_counted("GROUPBY count", MAX_GROUP_PROPERTY_COUNT)?;
    let properties = Vec::from_iter(names.take_rest().iter().map(strip_sigil));
    let mut reducers = Vec::new();
    while arguments.skip_keyword("REDUCE") {
        if reducers.len() == MAX_REDUCER_COUNT {
            return Err(CommandError::Invalid(format!(
                "GROUPBY exceeds the limit of {MAX_REDUCER_COUNT} reducers"
            )));
        }
        reducers.push(parse_reducer(arguments)?);
    }
    let mut names = Vec::from_iter(
        reducers
            .iter()
            .map(|reducer| &reducer.alias)
            .chain(&properties),
    );
    names.sort_unstable();
    if let Some([name, _]) = names.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(CommandError::Invalid(format!(
            "GROUPBY has the property {} more than once",
            quote_bytes(name)
        )));
    }
    Ok(PipelineStep::Group {
        properties,
        reducers,
    })
}

fn parse_reducer(arguments: &mut Arguments) -> Result<Reducer, CommandError> {
    let name = arguments.take_keyword("reducer")?;
    let words = arguments
        .take_counted("reducer argument count", usize::MAX)?
        .take_rest();
    let (inputs, mut properties) = (&mut Arguments::new(name.original, words), Vec::new());
    let mut take_property = |inputs: &mut Arguments| {
        (inputs.take_borrowed("property")).map(|name| properties.push(strip_sigil(name)))
    };
    if &*name != "COUNT" {
        take_property(inputs)?;
    }
    let function = match &*name {
        "COUNT" => ReducerFunction::Count,
        "COUNT_DISTINCT" | "COUNT_DISTINCTISH" => ReducerFunction::CountDistinct,
        "MIN" => ReducerFunction::Minimum,
        "MAX" => ReducerFunction::Maximum,
        "SUM" => ReducerFunction::Sum,
        "AVG" => ReducerFunction::Average,
        "STDDEV" => ReducerFunction::StandardDeviation,
        "TOLIST" => ReducerFunction::ToList,
        "QUANTILE" => ReducerFunction::Quantile {
            fraction: inputs.take_number("QUANTILE fraction", 0.0..=1.0)?,
        },
        "RANDOM_SAMPLE" => ReducerFunction::RandomSample {
            sample_size: inputs.take_number("RANDOM_SAMPLE size", 1..=MAX_SAMPLE_SIZE)?,
        },
        "FIRST_VALUE" => {
            let has_order = inputs.skip_keyword("BY");
            has_order.then(|| take_property(inputs)).transpose()?;
            ReducerFunction::FirstValue {
                is_descending: has_order
                    && !inputs.skip_keyword("ASC")
                    && inputs.skip_keyword("DESC"),
            }
        }
        _ => {
            return Err(create_unsupported_error(format_args!(
                "reducer {}",
                quote_bytes(name.original)
            )));
        }
    };
    inputs.check_end()?;
    let alias = match arguments.skip_keyword("AS") {
        true => arguments.take_name("reducer alias")?,
        false => {
            let words = Vec::from_iter(words.iter().map(strip_sigil)).join(&b',');
            [b"__generated_alias", name.original, &words]
                .concat()
                .to_ascii_lowercase()
                .into()
        }
    };
    Ok(Reducer {
        function,
        properties,
        alias,
    })
}

pub(super) fn parse_cursor_options(
    arguments: &mut Arguments,
) -> Result<CursorOptions, CommandError> {
    let mut options = DEFAULT_CURSOR;
    while let Some(option) = arguments.peek_keyword() {
        match &*option {
            "COUNT" => {
                options.page_row_count =
                    take_count(arguments, "COUNT")?.unwrap_or(options.page_row_count);
            }
            "MAXIDLE" => {
                let timeout = take_idle_timeout(arguments)?.unwrap_or(Duration::MAX);
                options.idle_timeout = timeout.min(options.idle_timeout);
            }
            _ => break,
        }
    }
    Ok(options)
}

/// A cursor outlives its index, and the alias through which it was opened.
fn take_cursor_id(arguments: &mut Arguments) -> Result<u64, CommandError> {
    arguments.take_borrowed("index")?;
    arguments.take_number("cursor id", 0..=u64::MAX)
}

pub(super) fn parse_cursor_read(arguments: &mut Arguments) -> Result<SessionCommand, CommandError> {
    let cursor_id = take_cursor_id(arguments)?;
    // redis-py repeats `MAXIDLE`, which Redis ignores here.
    take_idle_timeout(arguments)?;
    let page_row_count = take_count(arguments, "COUNT")?;
    take_idle_timeout(arguments)?;
    Ok(SessionCommand::ReadCursor {
        cursor_id,
        page_row_count,
    })
}

pub(super) fn parse_cursor_delete(
    arguments: &mut Arguments,
) -> Result<SessionCommand, CommandError> {
    take_cursor_id(arguments).map(SessionCommand::DeleteCursor)
}
