//! Checks every answer with fewer than K hits against the documents that matched at its position.
//! That needs no distance, so unlike recall it needs no sample.

use super::{Checker, Promise};
use crate::dataset::truth::Version;
use crate::history::{Event, EventKind, Search};
use rayon::prelude::*;

/// Versions in ascending order of one field's value.
struct FieldIndex<'a>(Vec<(u32, &'a Version)>);

impl<'a> FieldIndex<'a> {
    fn new(versions: &'a [Version], get_value: impl Fn(&Version) -> u32 + Sync) -> Self {
        let create_entry = |version| (get_value(version), version);
        let mut entries: Vec<_> = versions.par_iter().map(create_entry).collect();
        entries.par_sort_unstable_by_key(|entry| entry.0);
        Self(entries)
    }

    fn select_range(&self, [lower, upper]: [u32; 2]) -> &[(u32, &'a Version)] {
        let start = self.0.partition_point(|entry| entry.0 < lower);
        &self.0[start..self.0.partition_point(|entry| entry.0 <= upper)]
    }
}

pub fn check_hit_counts(checker: &Checker, versions: &[Version]) {
    let short_answers = Vec::from_iter(checker.history.events.iter().filter_map(get_short_answer));
    if short_answers.is_empty() {
        return;
    }
    let get_taxonomy = |version: &Version| checker.dataset.get_taxonomy(version.row);
    let taxonomy_index = FieldIndex::new(versions, get_taxonomy);
    let price_index = FieldIndex::new(versions, |version| version.price);
    short_answers.into_par_iter().for_each(|(event, search)| {
        let [taxonomies, prices] = search.filter.get_enclosing_ranges();
        let candidates = std::cmp::min_by_key(
            taxonomy_index.select_range(taxonomies),
            price_index.select_range(prices),
            |entries| entries.len(),
        );
        let mut matches = candidates.iter().filter(|(_, version)| {
            version.positions.contains(&search.position)
                && search.filter.matches_price(version.price)
                && search.filter.matches_taxonomy(get_taxonomy(version))
        });
        let hit_count = search.hits.len();
        if matches.nth(hit_count).is_some() {
            checker.report_violation(Promise::P5, || {
                let description = checker.describe_event(event);
                format!("{description} has {hit_count} hits, but more documents match")
            });
        }
    });
}

fn get_short_answer(event: &Event) -> Option<(&Event, &Search)> {
    match &event.kind {
        EventKind::Search(search) if search.hits.len() < search.neighbor_count as usize => {
            Some((event, search))
        }
        _ => None,
    }
}
