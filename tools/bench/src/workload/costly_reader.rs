//! A read whose cost grows with the index: a sort by a tag whose filter excludes the least value.
//!
//! Nearly every block of rows has that value, so the sort can skip none and reads each match.

use super::schema::INDEX_NAME;
use crate::client::driver::Client;
use crate::client::resp::{Reply, encode_command};
use crate::history::EventKind;
use anyhow::{Context, Result, ensure};

const PAGE_SIZE: i64 = 10;

pub struct CostlyReader;

impl Client for CostlyReader {
    type Request = ();

    fn encode_request(&mut self, _scheduled_us: u64, output: &mut Vec<u8>) -> Option<((), usize)> {
        let command = format!(
            "FT.SEARCH {INDEX_NAME} -@brand:{{b0}} SORTBY brand LIMIT 0 {PAGE_SIZE} RETURN 1 brand"
        );
        encode_command(
            output,
            &Vec::from_iter(command.split(' ').map(str::as_bytes)),
        );
        Some(((), 1))
    }

    fn handle_reply(&mut self, (): (), reply: &Reply) -> Result<Option<EventKind>> {
        if let Reply::Error(_) = reply {
            return Ok(None);
        }
        let (total, hits) =
            (reply.get_elements()?.split_first()).context("search reply is empty")?;
        let brands = (hits.as_chunks().0.iter())
            .map(|[_, fields]| fields.find_entry("brand")?.get_text())
            .collect::<Result<Vec<_>>>()?;
        let expected_count = total.get_integer()?.min(PAGE_SIZE);
        ensure!(
            brands.len() as i64 == expected_count && brands.is_sorted(),
            "expected {expected_count} brands in ascending order, got {brands:?}"
        );
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reject_a_page_that_is_unsorted_or_short() {
        for (brands, is_valid) in [
            (&["b10", "b9"][..], true),
            (&["b2", "b1"], false),
            (&["b1"], false),
        ] {
            let mut elements = vec![Reply::Integer(2)];
            for &brand in brands {
                let [key, name, value] =
                    ["p:1", "brand", brand].map(|text| Reply::String(text.into()));
                elements.extend([key, Reply::Array(vec![name, value])]);
            }
            let result = CostlyReader.handle_reply((), &Reply::Array(elements));
            assert_eq!(result.is_ok(), is_valid, "{brands:?}");
        }
    }
}
