//! The stream of committed log entries from an upstream node to a read replica.

mod follower;
mod messages;
mod receiver;
mod sender;
mod source;

pub(crate) use follower::{reset_stream, run_follower};
pub(crate) use sender::send_stream;

use crate::context::Context;

/// Records `problem` for operators, and logs it unless it is a repetition.
fn report_problem(context: &Context, problem: String) {
    let previous = context
        .local
        .diagnostics
        .lock()
        .stream_problem
        .replace(problem.clone());
    if previous.as_ref() != Some(&problem) {
        tracing::warn!("{problem}");
    }
}
