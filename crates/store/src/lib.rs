//! The replicated state of a node: documents, indexes and vector tables.
//!
//! A [`Planner`] turns commands into a record without changing anything. Every node, the primary
//! too, changes state only through [`Store::apply`] and [`Store::redo`]. This crate does no I/O
//! except through `vecgraft-vectors`, and all of its calls block.

mod apply;
mod calibration;
mod catalog;
mod decoded_document;
mod document;
mod index_info;
mod keyspace;
mod local_links;
mod overlay;
mod pin;
mod pinned_read;
mod plan;
mod publish_lock;
mod read;
mod rebuild;
mod record;
mod record_check;
mod redo;
mod replay;
mod reply_budget;
mod search;
mod snapshot;
mod store;
mod table;
#[cfg(test)]
mod tests;
mod undo_log;
mod value_check;
mod varint;
mod version_1;

pub use apply::{ApplyError, ApplyOutcome};
pub use calibration::*;
pub use keyspace::MAX_SHARD_COUNT;
pub use plan::{
    Maintenance, NeighborFinder, NeighborHints, PlannedBatch, Planner, RepairSteps, TableRepairs,
};
pub use read::get_unix_ms;
pub use rebuild::Rebuild;
pub use reply_budget::set_reply_budget;
pub use search::SearchContext;
pub use snapshot::*;
pub use store::{CreateError, Store, StoreOptions};
