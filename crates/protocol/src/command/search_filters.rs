//! Parses the options of `FT.SEARCH` that restrict its query: `INKEYS`, `FILTER` and `GEOFILTER`.

use super::arguments::{Arguments, create_value_error, parse_number, strip_sigil};
use crate::query::create_geo_filter;
use std::ops::Bound;
use vecgraft_model::{CommandError, Filter};

const MAX_KEY_COUNT: usize = 1 << 16;
const MAX_OPTION_COUNT: usize = 256;

/// Adds the condition of `option`, which has been taken, to `conditions`.
pub(super) fn parse_filter_option(
    option: &str,
    arguments: &mut Arguments,
    conditions: &mut Vec<Filter>,
) -> Result<(), CommandError> {
    if conditions.len() == MAX_OPTION_COUNT {
        return Err(CommandError::Invalid(format!(
            "the search has more than {MAX_OPTION_COUNT} FILTER and GEOFILTER options"
        )));
    }
    if option == "INKEYS" {
        // As in Redis, the last list counts, and an empty one restricts nothing.
        let keys = arguments
            .take_counted("INKEYS count", MAX_KEY_COUNT)?
            .take_rest();
        conditions.retain(|condition| !matches!(condition, Filter::Keys(_)));
        conditions.extend((!keys.is_empty()).then(|| Filter::Keys(keys.to_vec())));
        return Ok(());
    }
    let attribute = strip_sigil(arguments.take_borrowed("field")?);
    conditions.push(match option {
        "FILTER" => Filter::Numeric {
            attribute,
            lower: take_bound(arguments)?,
            upper: take_bound(arguments)?,
        },
        _ => {
            let mut take_number =
                |name| arguments.take_number(name, f64::NEG_INFINITY..=f64::INFINITY);
            let numbers = [
                take_number("longitude")?,
                take_number("latitude")?,
                take_number("radius")?,
            ];
            create_geo_filter(attribute, numbers, arguments.take_borrowed("unit")?)
                .map_err(CommandError::Invalid)?
        }
    });
    Ok(())
}

fn take_bound(arguments: &mut Arguments) -> Result<Bound<f64>, CommandError> {
    let text = arguments.take_borrowed("FILTER bound")?;
    let parse_bound = |text| parse_number(text).filter(|number: &f64| !number.is_nan());
    let bound = match text.strip_prefix(b"(") {
        Some(number) => parse_bound(number).map(Bound::Excluded),
        None => parse_bound(text).map(Bound::Included),
    };
    bound.ok_or_else(|| create_value_error("FILTER bound", text, "a number"))
}
