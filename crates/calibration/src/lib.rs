//! Chooses the search effort that meets `TARGET_RECALL`.
//!
//! The target alone gives the least effort level (`effort`), which is safe for queries that nobody
//! has measured. The node that plans links measures recall at every level (`probe`) on stored
//! vectors and on the queries that all nodes sample (`query_window`), within a CPU budget (`calibrator`),
//! and selects a higher level if they need one (`selection`, `groups`). The resulting [`Calibration`] travels
//! in the stream, so every node turns a request into the same effort.

mod calibrator;
mod groups;
mod probe;
mod query_window;
mod selection;

pub use calibrator::{CalibrationStep, Calibrator};
