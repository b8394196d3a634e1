//! Decides which reads run, in which order, and which are refused. `journal/overload.md` has the
//! reasons and the measurements.
//!
//! ```text
//! read ─► ticket ─► its event loop or the pool: cheap class ── 2 ms ─► medium class ── 32 ms ─► long class
//! ```
//!
//! Invariants: only a search is refused, only with `TIMEOUT`, and only if it has that option or the
//! node is overloaded. A read never waits in a queue behind one of a costlier class.

mod backlog;
mod cost_class;
mod deadline;
mod handover;
mod limited_read;
mod load;
mod loop_turn;
mod memory_queue;
mod overload;
mod pool;
mod queue;
#[cfg(test)]
mod simulation;
mod ticket;
mod upload;

pub use backlog::SearchBacklog;
pub use cost_class::CostClass;
pub use handover::Handover;
pub use load::{ClientWork, sample_load};
pub use loop_turn::record_forwarded_batch;
pub use pool::ReadPool;
pub use ticket::{Admission, Arrival, Ticket};
pub use upload::UploadDetector;
