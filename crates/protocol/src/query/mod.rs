//! Parses the query string of `FT.SEARCH`, with the precedence of Redis's `DIALECT 2`.
//!
//! ```text
//! query       = alternation [ "=>" "[" "KNN" count "@"field "$"vector { option value } "]" [ attributes ] ]
//! alternation = conjunction { "|" conjunction }
//! conjunction = operand { operand }
//! operand     = ( "-" | "~" ) operand | atom [ attributes ]
//! atom        = "*" | "(" alternation ")" | "ismissing(@"field")" | [ "*" ] ( word | '"' phrase '"' ) [ "*" ]
//!             | "@"field ":" ( "{" tags "}" | "[" bounds "]" | "[VECTOR_RANGE" radius "$"vector "]" | operand )
//!             | "@"field ( "==" | "!=" | "<" | "<=" | ">" | ">=" ) number
//! attributes  = "=>" "{" { "$"name ":" value ";" } "}"
//! ```
//!
//! `$name` stands for a parameter wherever a value is allowed. The parser knows no schema: the
//! store checks field names and types. Under `DIALECT 1` it refuses each construct to which that
//! dialect gives another meaning.

mod expression;
mod field_terms;
mod knn;
mod lexer;
mod options;
#[cfg(test)]
mod tests;

pub(crate) use field_terms::create_geo_filter;
pub(crate) use options::{Dialect, QueryOptions};

use bytes::Bytes;
use lexer::{
    Context, ERROR_EXCERPT_BYTES, Input, ParseResult, accept_symbol, fail_expecting, skip_space,
};
use vecgraft_model::{CommandError, Filter, KnnClause};

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ParsedQuery {
    pub filter: Filter,
    pub knn: Option<KnnClause>,
}

/// Parses `query` and substitutes `parameters`, which are (name, value) pairs. An unfiltered KNN
/// query allocates nothing.
pub(crate) fn parse_query(
    query: &Bytes,
    parameters: &[(Bytes, Bytes)],
    options: QueryOptions,
) -> Result<ParsedQuery, CommandError> {
    let mut input = Input {
        input: query,
        state: Context::new(query, parameters, options),
    };
    parse_whole_query(&mut input).map_err(|error| {
        let offset = query.len() - error.remaining_byte_count;
        let excerpt = &query[offset..query.len().min(offset + ERROR_EXCERPT_BYTES)];
        CommandError::Invalid(format!(
            "Syntax error at offset {offset} near '{}': {}",
            excerpt.escape_ascii(),
            error.message
        ))
    })
}

fn parse_whole_query(input: &mut Input) -> ParseResult<ParsedQuery> {
    let filter = expression::parse_alternation(input, &[])?;
    let knn = accept_symbol(input, "=>")
        .then(|| knn::parse_knn_clause(input))
        .transpose()?;
    skip_space(input);
    if !input.is_empty() {
        return fail_expecting(input, "the end of the query");
    }
    Ok(ParsedQuery { filter, knn })
}
