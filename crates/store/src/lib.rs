//! The store as the rest of a node sees it. This crate hides the internals that `state`, `planner`,
//! `search`, `snapshot` and `calibration` share, and holds the tests that span them.

#[cfg(test)]
mod tests;

pub use vecgraft_calibration::*;
pub use vecgraft_planner::*;
pub use vecgraft_search::{
    ExecuteReads, SearchContext, list_work_totals, remove_idle_value_caches,
};
pub use vecgraft_snapshot::*;
pub use vecgraft_state::cancellation::{
    CancellationGuard, ReadScheduler, is_cancelled, run_scheduled,
};
pub use vecgraft_state::catch_up::CatchUpClock;
pub use vecgraft_state::effort::Calibration;
pub use vecgraft_state::keyspace::MAX_SHARD_COUNT;
pub use vecgraft_state::query_sampler::QuerySample;
pub use vecgraft_state::read::get_unix_ms;
pub use vecgraft_state::record::{MAX_PATCHED_DOCUMENT_BYTES, Record, compute_record_hash};
pub use vecgraft_state::reply_budget::{
    BudgetWaiter, ReadMeter, ReplyCharge, RetainedCharge, Shortage, get_reply_budget,
    is_reply_budget_contended, measure_held_bytes, set_reply_budget,
};
pub use vecgraft_state::usage::MAX_OVERSHOOT_BYTES;
pub use vecgraft_state::{
    ApplyError, ApplyOutcome, CreateError, Damage, MemoryDamage, Rebuild, Store, StoreOptions,
};
