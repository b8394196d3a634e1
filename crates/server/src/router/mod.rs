//! `vecgraft router`: the connections of a node, with other nodes in place of a store.

mod backend;
mod commands;
mod reads;
mod state;
mod status;
mod writes;

pub use state::{Router, start_router_tasks};
pub use status::publish_status;
