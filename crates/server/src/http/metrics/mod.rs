//! Collects `/metrics` at each scrape, from the counters that each part keeps for itself.

mod metric_set;
mod node;
mod process;

pub use metric_set::MetricSet;
pub(super) use node::add_node_metrics;
pub(super) use process::add_process_metrics;
