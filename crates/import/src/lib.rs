//! `vecgraft import` and `vecgraft export`.
//!
//! ```text
//! import:  source (rows) ─► encoder (keys, field types) ─► sender (one ordered pipeline) ─► checkpoint
//! export:  scan (documents) ─► part files in a staging directory ─► one rename
//! ```

mod export;
mod import;
mod line_count;
mod manifest;
mod pipeline;
mod progress;
mod row;
mod scan;
mod schema;
mod session;
mod source;

pub use export::{ExportOptions, run_export};
pub use import::{ImportOptions, run_import};
