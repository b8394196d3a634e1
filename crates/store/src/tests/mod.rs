//! Tests of planning, applying and redoing, through the public API where it suffices.

mod commands;
mod evacuation;
mod expiry;
mod fine_codes;
pub(crate) mod fixture;
mod graph_timeout;
mod index_lifecycle;
mod limits;
mod lookahead;
mod memory_limits;
mod payload;
mod pinned_reads;
mod planning_ahead;
mod random_history;
mod rebuild;
mod records;
mod reference_model;
mod rollback_limit;
mod scan;
mod sliced_records;
mod versions;
