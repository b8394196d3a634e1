//! The replicated state of a node: documents, indexes and vector tables, and the records that change them.
//!
//! Every node, the primary too, changes state only through [`Store::apply`] and [`Store::redo`].
//! This crate does no I/O except through `vecgraft-vectors`, and all of its calls block.

pub mod apply;
pub mod catalog;
pub mod catch_up;
pub mod decoded_document;
pub mod document;
pub mod effort;
pub mod expired_times;
pub mod holders;
pub mod index_info;
pub mod keyspace;
mod local_graph;
pub mod overlay;
pub mod payload;
pub mod pending;
pub mod pin;
pub mod pinned_index;
pub mod proposal;
mod publish_lock;
pub mod query_sampler;
pub mod read;
pub mod record;
pub mod record_check;
mod record_growth;
mod redo;
pub mod replay;
pub mod row_growth;
mod scrub;
pub mod search_cost;
pub mod sketches;
pub mod slices;
pub mod store;
pub mod table;
pub mod undo_log;
pub mod usage;
pub mod value_check;
pub mod varint;
pub mod verify;
pub mod version_1;
pub mod version_2;
mod version_2_schema;
pub mod version_3;

pub use apply::{ApplyError, ApplyOutcome};
pub use local_graph::Rebuild;
pub use scrub::MemoryDamage;
pub use store::{CreateError, Store, StoreOptions};
pub use vecgraft_memory::reply_budget;
pub use vecgraft_model::cancellation;
pub use verify::Damage;
