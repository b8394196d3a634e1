//! The work of all vector searches that this process has run for clients.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use vecgraft_graph::SearchWork;
use vecgraft_model::Reply;

/// The name and the description of each counter. Those of the methods come first, in the order of
/// `SearchMethod`.
const COUNTERS: [(&str, &str); 9] = [
    (
        "search_code_traversal",
        "Searches that followed links by code.",
    ),
    (
        "search_cell_search",
        "Filtered searches that read the matches in the nearest cells.",
    ),
    (
        "search_vector_traversal",
        "Searches that followed links by full vector.",
    ),
    ("search_code_scan", "Searches that scanned codes."),
    ("search_vector_scan", "Searches that scanned full vectors."),
    (
        "search_expansion",
        "Graph nodes whose links searches have followed.",
    ),
    ("search_code_read", "Codes that searches have measured."),
    (
        "search_vector_read",
        "Full vectors that searches have measured.",
    ),
    (
        "search_exhausted_budget",
        "Searches whose last budget has ended them before they converged.",
    ),
];
const METHOD_COUNT: usize = 5;

static TOTALS: [AtomicU64; COUNTERS.len()] = [const { AtomicU64::new(0) }; COUNTERS.len()];

pub struct WorkTotal {
    pub name: &'static str,
    pub description: &'static str,
    pub count: u64,
}

/// A search counts under the method of the attempt that answers it, with the reads of all attempts.
pub(crate) fn add_work(work: SearchWork, is_answered: bool) {
    if let Some(method) = work.method.filter(|_| is_answered) {
        TOTALS[method as usize].fetch_add(1, Relaxed);
    }
    for (total, count) in TOTALS[METHOD_COUNT..].iter().zip(list_counts(work)) {
        if count > 0 {
            total.fetch_add(count as u64, Relaxed);
        }
    }
}

/// In the order of `COUNTERS`, after the methods.
fn list_counts(work: SearchWork) -> [usize; COUNTERS.len() - METHOD_COUNT] {
    [
        work.expansion_count,
        work.code_count,
        work.vector_count,
        work.is_exhausted.into(),
    ]
}

/// Returns the profile of `FT.PROFILE`, in the frame that Redis's has.
pub(crate) fn build_profile(work: SearchWork, duration: std::time::Duration) -> Reply {
    let build_text = |text: &str| Reply::Bulk(text.to_owned().into());
    let milliseconds = format!("{:.3}", duration.as_secs_f64() * 1000.0);
    let mut entries = vec![(build_text("Total profile time"), build_text(&milliseconds))];
    if let Some(method) = work.method {
        entries.push((
            build_text("search_method"),
            build_text(COUNTERS[method as usize].0),
        ));
        for ((name, _), count) in COUNTERS[METHOD_COUNT..].iter().zip(list_counts(work)) {
            entries.push((build_text(name), Reply::Integer(count as i64)));
        }
    }
    Reply::Map(vec![
        (
            build_text("Shards"),
            Reply::Array(vec![Reply::Map(entries)]),
        ),
        (build_text("Coordinator"), Reply::Map(Vec::new())),
    ])
}

pub fn list_work_totals() -> impl Iterator<Item = WorkTotal> {
    (COUNTERS.into_iter().zip(&TOTALS)).map(|((name, description), total)| WorkTotal {
        name,
        description,
        count: total.load(Relaxed),
    })
}
