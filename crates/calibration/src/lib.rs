//! Chooses the search effort that meets `TARGET_RECALL`.
//!
//! The target alone gives the least effort, which is safe for queries that nobody has measured. The
//! node that plans links measures recall at every effort (`probe`) on stored vectors and on the queries
//! that all nodes sample (`query_window`), within a CPU budget (`calibrator`). It then applies the
//! narrowest remedy first (`decision`):
//!
//! 1. A frequent query gets the neighbors that it misses (`frequent_queries`).
//! 2. A hard topic gets an effort of its own (`topics`), and so do the farthest queries (`far_queries`).
//! 3. A budget rises, which costs only the searches that reach it, or else the beam (`selection`).
//!
//! A frequent query that is costly gets a list of its nearest nodes (`listed_queries`).
//!
//! It also decides whether the distances of a field with `COMPRESSION` come from its `fine_codes`.
//!
//! The result travels in the stream, so every node turns a request into the same effort.

mod calibrator;
mod decision;
mod far_queries;
mod fine_codes;
mod fine_misses;
mod frequent_queries;
mod graph_summary;
mod groups;
mod listed_queries;
mod measurement;
mod probe;
mod query_window;
mod scan_schedule;
mod selection;
#[cfg(test)]
mod tests;
mod topics;

pub use calibrator::{CalibrationStep, Calibrator};
