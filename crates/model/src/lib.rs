//! Types that all layers share. This crate does no I/O and depends on no other of the workspace.
//!
//! `protocol` parses bytes into these types, `store` executes them, and `cluster` moves them
//! between threads and nodes.

mod aggregation;
pub mod cancellation;
pub mod cbor;
mod cluster_version;
mod command;
mod error;
mod geo;
mod glob;
mod ids;
mod lineage;
mod node_status;
mod query;
mod ranking;
mod reply;
mod schema;
mod text;
mod value;

pub use aggregation::*;
pub use cluster_version::*;
pub use command::*;
pub use error::*;
pub use geo::*;
pub use glob::*;
pub use ids::*;
pub use lineage::*;
pub use node_status::*;
pub use query::*;
pub use ranking::*;
pub use reply::*;
pub use schema::*;
pub use text::*;
pub use value::*;
