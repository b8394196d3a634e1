//! Parses `FT.AGGREGATE`, `FT.CURSOR` and `FT.PROFILE`.

use super::NodeCommand;
use super::arguments::{Arguments, create_unsupported_error, create_value_error};
use super::search::{SearchParser, strip_sigil};
use std::time::Duration;
use vecgraft_model::*;

const MAX_STEP_COUNT: usize = 16;
const MAX_REDUCER_COUNT: usize = 64;
const MAX_SORT_ARGUMENT_COUNT: usize = 16;
const MAX_LOAD_ARGUMENT_COUNT: usize = 1024;
/// The rows that a `SORTBY` without `MAX` or `LIMIT` keeps, as in Redis.
const DEFAULT_SORTED_ROW_COUNT: usize = 10;
/// The defaults of Redis. Its default idle time is also the longest.
const DEFAULT_CURSOR: CursorOptions = CursorOptions {
    page_length: 1000,
    max_idle_time: Duration::from_secs(300),
};

#[derive(Default)]
struct Pipeline {
    loaded_fields: Vec<ReturnField>,
    loads_all_fields: bool,
    steps: Vec<AggregateStep>,
    /// Whether the last step has a `LIMIT`, which outranks `MAX`.
    has_limit: bool,
}

pub(super) fn parse_aggregation(
    search_parser: &mut SearchParser,
    arguments: &mut Arguments,
) -> Result<AggregateRequest, CommandError> {
    let mut search_arguments = vec![
        arguments.take_bytes("index")?,
        arguments.take_bytes("query")?,
    ];
    let (mut pipeline, mut cursor) = (Pipeline::default(), None);
    while !arguments.is_empty() {
        let option = arguments.take_keyword("option")?;
        match &*option {
            "LOAD" => pipeline.parse_load(arguments)?,
            "GROUPBY" => (pipeline.steps).push(AggregateStep::Group(parse_grouping(arguments)?)),
            "SORTBY" => pipeline.parse_sort_orders(arguments)?,
            "LIMIT" => {
                let offset = arguments.take_number("LIMIT offset", 0..=u32::MAX as usize)?;
                let count = arguments.take_number("LIMIT count", 0..=usize::MAX)?;
                pipeline.open_arrangement().page = offset..offset.saturating_add(count);
                pipeline.has_limit = true;
            }
            "WITHCURSOR" => cursor = Some(parse_cursor_options(arguments)?),
            "PARAMS" => {
                let pairs = arguments
                    .take_counted("PARAMS count", usize::MAX)?
                    .take_rest();
                search_arguments.extend(["PARAMS".into(), pairs.len().to_string().into()]);
                search_arguments.extend_from_slice(pairs);
            }
            name @ ("DIALECT" | "TIMEOUT") => {
                search_arguments.extend([name.to_owned().into(), arguments.take_bytes(name)?])
            }
            name @ ("VERBATIM" | "NOSTOPWORDS" | "WITHCOUNT" | "WITHOUTCOUNT") => {
                search_arguments.push(name.to_owned().into())
            }
            // redis-py names its default scorer in every request. Only ADDSCORES would use it.
            "SCORER" => drop(arguments.take_bytes("SCORER")?),
            name @ ("APPLY" | "FILTER" | "ADDSCORES" | "WITHSCHEMA" | "FORMAT") => {
                return Err(create_unsupported_error(format_args!(
                    "FT.AGGREGATE option {name}"
                )));
            }
            _ => return Err(arguments.create_option_error(&option)),
        }
        if pipeline.steps.len() > MAX_STEP_COUNT {
            return Err(CommandError::Invalid(format!(
                "FT.AGGREGATE exceeds the limit of {MAX_STEP_COUNT} steps"
            )));
        }
    }
    let search_arguments = &mut Arguments::new(b"FT.AGGREGATE", &search_arguments);
    let mut search = *search_parser.parse_search(search_arguments)?;
    if !pipeline.loads_all_fields {
        search.projection = Projection::Fields(pipeline.loaded_fields);
    }
    Ok(AggregateRequest {
        search,
        steps: pipeline.steps,
        cursor,
    })
}

impl Pipeline {
    fn parse_load(&mut self, arguments: &mut Arguments) -> Result<(), CommandError> {
        if (self.steps.iter()).any(|step| matches!(step, AggregateStep::Group(_))) {
            return Err(CommandError::Invalid(
                "LOAD must precede GROUPBY, whose rows are not documents".into(),
            ));
        }
        if arguments.skip_keyword("*") {
            self.loads_all_fields = true;
            return Ok(());
        }
        let max_count = MAX_LOAD_ARGUMENT_COUNT - self.loaded_fields.len();
        let mut names = arguments.take_counted("LOAD count", max_count)?;
        while let Some(name) = names.take_optional() {
            let alias = names
                .skip_keyword("AS")
                .then(|| names.take_bytes("LOAD alias"));
            self.loaded_fields.push(ReturnField {
                name: strip_sigil(name),
                alias: alias.transpose()?,
            });
        }
        Ok(())
    }

    /// As in Redis, `SORTBY` and `LIMIT` form one step, in which the sort comes first.
    fn open_arrangement(&mut self) -> &mut Arrangement {
        if !matches!(self.steps.last(), Some(AggregateStep::Arrange(_))) {
            self.steps
                .push(AggregateStep::Arrange(Arrangement::default()));
            self.has_limit = false;
        }
        match self.steps.last_mut() {
            Some(AggregateStep::Arrange(arrangement)) => arrangement,
            _ => unreachable!("the last step must be an arrangement"),
        }
    }

    fn parse_sort_orders(&mut self, arguments: &mut Arguments) -> Result<(), CommandError> {
        if !self.open_arrangement().sort_orders.is_empty() {
            return Err(CommandError::Invalid(
                "a second SORTBY needs a GROUPBY before it: list all properties in one SORTBY"
                    .into(),
            ));
        }
        let mut names = arguments.take_counted("SORTBY count", MAX_SORT_ARGUMENT_COUNT)?;
        let mut sort_orders = Vec::new();
        while sort_orders.is_empty() || !names.is_empty() {
            sort_orders.push(SortOrder {
                attribute: strip_sigil(names.take_borrowed("SORTBY property")?),
                is_descending: !names.skip_keyword("ASC") && names.skip_keyword("DESC"),
            });
        }
        let max_count = take_option(arguments, "MAX")?.unwrap_or(DEFAULT_SORTED_ROW_COUNT);
        self.open_arrangement().sort_orders = sort_orders;
        if !self.has_limit {
            self.open_arrangement().page = 0..max_count;
        }
        Ok(())
    }
}

/// Takes `keyword` and its count, if it is next. A count of 0 selects the default.
fn take_option(arguments: &mut Arguments, keyword: &str) -> Result<Option<usize>, CommandError> {
    let count =
        (arguments.skip_keyword(keyword)).then(|| arguments.take_number(keyword, 0..=usize::MAX));
    Ok(count.transpose()?.filter(|&count| count > 0))
}

fn parse_grouping(arguments: &mut Arguments) -> Result<Grouping, CommandError> {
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
        let name = quote_bytes(name);
        return Err(CommandError::Invalid(format!(
            "GROUPBY has the property {name} more than once"
        )));
    }
    Ok(Grouping {
        properties,
        reducers,
    })
}

fn parse_reducer(arguments: &mut Arguments) -> Result<Reducer, CommandError> {
    let function = arguments.take_keyword("reducer")?;
    let statistic = match &*function {
        "COUNT" => None,
        "MIN" => Some(Statistic::Minimum),
        "MAX" => Some(Statistic::Maximum),
        "SUM" => Some(Statistic::Sum),
        "AVG" => Some(Statistic::Average),
        _ => {
            return Err(CommandError::Invalid(format!(
                "reducer {} is not supported: expected COUNT, MIN, MAX, SUM or AVG",
                quote_bytes(function.original)
            )));
        }
    };
    let mut inputs = arguments.take_counted("reducer argument count", usize::MAX)?;
    let input = match statistic {
        Some(statistic) => Some((statistic, strip_sigil(inputs.take_borrowed("property")?))),
        None => None,
    };
    inputs.check_end()?;
    let property = input.as_ref().map_or(&[][..], |(_, property)| property);
    let alias = match arguments.skip_keyword("AS") {
        true => arguments.take_name("reducer alias")?,
        false => [b"__generated_alias", function.original, property]
            .concat()
            .to_ascii_lowercase()
            .into(),
    };
    Ok(Reducer { input, alias })
}

fn parse_cursor_options(arguments: &mut Arguments) -> Result<CursorOptions, CommandError> {
    let mut options = DEFAULT_CURSOR;
    while let Some(option) = arguments.peek_keyword() {
        match &*option {
            "COUNT" => {
                options.page_length =
                    take_option(arguments, "COUNT")?.unwrap_or(options.page_length)
            }
            "MAXIDLE" => {
                let idle_ms = take_option(arguments, "MAXIDLE")?.unwrap_or(usize::MAX);
                options.max_idle_time =
                    Duration::from_millis(idle_ms as u64).min(options.max_idle_time);
            }
            _ => break,
        }
    }
    Ok(options)
}

pub(super) fn parse_cursor_command(arguments: &mut Arguments) -> Result<NodeCommand, CommandError> {
    let subcommand = arguments.take_keyword("subcommand")?;
    // A cursor outlives its index, and the alias through which it was opened.
    arguments.take_borrowed("index")?;
    let cursor_id = arguments.take_number("cursor id", 0..=u64::MAX)?;
    match &*subcommand {
        "READ" => {
            let page_length = take_option(arguments, "COUNT")?;
            take_option(arguments, "MAXIDLE")?;
            Ok(NodeCommand::ReadCursor {
                cursor_id,
                page_length,
            })
        }
        "DEL" => Ok(NodeCommand::DeleteCursor { cursor_id }),
        _ => Err(create_value_error(
            "subcommand",
            subcommand.original,
            "READ or DEL",
        )),
    }
}

pub(super) fn parse_profiled_read(
    search_parser: &mut SearchParser,
    arguments: &mut Arguments,
) -> Result<ReadCommand, CommandError> {
    let (index_name, kind) = (
        arguments.take_bytes("index")?,
        arguments.take_keyword("SEARCH or AGGREGATE")?,
    );
    arguments.skip_keyword("LIMITED");
    let keyword = arguments.take_keyword("QUERY")?;
    if &*keyword != "QUERY" {
        return Err(arguments.create_option_error(&keyword));
    }
    let query_arguments = [&[index_name], arguments.take_rest()].concat();
    let arguments = &mut Arguments::new(b"FT.PROFILE", &query_arguments);
    let read = match &*kind {
        "SEARCH" => ReadCommand::Search(search_parser.parse_search(arguments)?),
        "AGGREGATE" => ReadCommand::Aggregate(parse_aggregation(search_parser, arguments)?.into()),
        _ => {
            return Err(create_value_error(
                "query type",
                kind.original,
                "SEARCH or AGGREGATE",
            ));
        }
    };
    match read.opens_cursor() {
        true => Err(create_unsupported_error("WITHCURSOR in FT.PROFILE")),
        false => Ok(read),
    }
}
