//! What `INFO replication` reports about the stream of this node.

use crate::context::Context;
use crate::local_state::Event;

/// Records `problem` for operators, and logs it unless it is a repetition.
pub(super) fn report_problem(context: &Context, problem: String) {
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

pub(crate) fn reset_stream(context: &Context) {
    context.handle_event(Event::StreamAccepted(None));
    let mut diagnostics = context.local.diagnostics.lock();
    (diagnostics.upstream, diagnostics.stream_problem) = (None, None);
}
