//! The KNN clause and its options.

use super::lexer::*;
use vecgraft_model::KnnClause;

const INLINE_OPTIONS: [&str; 5] = ["AS", "EF_RUNTIME", "HYBRID_POLICY", "BATCH_SIZE", "EPSILON"];

/// Parses `[KNN count @field $vector options…]` and its attributes.
pub(super) fn parse_knn_clause(input: &mut Input) -> ParseResult<KnnClause> {
    expect_symbol(input, "[")?;
    if !accept_keyword(input, "KNN") {
        return fail_expecting(input, "KNN");
    }
    let mut clause = KnnClause {
        neighbor_count: parse_number(input, "a non-negative integer for K", |_| true)?,
        attribute: parse_field_name(input)?,
        vector: parse_parameter(input)?.clone(),
        score_field: None,
        ef_runtime: None,
        epsilon: 0.0,
    };
    while !accept_symbol(input, "]") {
        count_terms(input, 1)?;
        let start = input.input;
        let Some(name) = INLINE_OPTIONS
            .into_iter()
            .find(|name| accept_keyword(input, name))
        else {
            return fail_expecting(
                input,
                &format!("']' or one of {}", INLINE_OPTIONS.join(", ")),
            );
        };
        parse_option_value(input, &mut clause, name.as_bytes(), start)?;
    }
    accept_attributes(input, |input, name, start| {
        parse_option_value(input, &mut clause, name, start)
    })?;
    Ok(clause)
}

fn parse_option_value(
    input: &mut Input,
    clause: &mut KnnClause,
    name: &[u8],
    start: &[u8],
) -> ParseResult<()> {
    let value_start = input.input;
    match name {
        b"AS" | b"YIELD_DISTANCE_AS" => {
            clause.score_field = Some(parse_string_value(input, "a field name")?)
        }
        b"EF_RUNTIME" => {
            let value = parse_literal_value(input)?;
            // VectorDBBench sends Python's `None` when no effort is configured.
            if value != b"None" {
                let effort = convert_number(
                    value_start,
                    value,
                    "a positive integer for EF_RUNTIME",
                    |&effort| effort > 0,
                )?;
                clause.ef_runtime = clause.ef_runtime.max(Some(effort));
            }
        }
        b"HYBRID_POLICY" => {
            let policy = parse_literal_value(input)?;
            if policy.eq_ignore_ascii_case(b"ADHOC_BF") {
                clause.ef_runtime = Some(KnnClause::EXACT_EFFORT);
            } else if !policy.eq_ignore_ascii_case(b"BATCHES") {
                return fail_expecting(value_start, "BATCHES or ADHOC_BF");
            }
        }
        b"EPSILON" => clause.epsilon = parse_non_negative_number(input)?.min(1.0),
        // The search chooses its own batches.
        b"BATCH_SIZE" | b"SHARD_K_RATIO" => drop(parse_non_negative_number(input)?),
        _ => {
            return fail_unsupported(
                start,
                &format!("the KNN attribute ${}", name.escape_ascii()),
            );
        }
    }
    Ok(())
}
