//! The path of a write on the primary: queue, neighbor search, plan, commit, apply, reply.

mod admission;
mod backlog;
mod lookahead;
mod pipeline;
mod queue;
mod replier;
mod window;

pub(crate) use lookahead::run_lookahead;
pub(crate) use pipeline::run_pipeline;
pub use queue::PendingWrite;
pub(crate) use queue::WriteQueue;
pub(crate) use replier::run_replier;
