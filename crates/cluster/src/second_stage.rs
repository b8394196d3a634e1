//! Runs the second stage of each sync: the transfer of the vectors, while the node serves.

use crate::context::Context;
use crate::local_state::Lifecycle;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;
use vecgraft_store::Store;
use vecgraft_transfer::TransferError;

/// The failpoint `second-stage` ends once the data directory has a file of this name.
const RELEASE_FILE_NAME: &str = "fetch-vectors";
/// The most that the failpoint delays a test after that.
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn run_second_stage(context: Arc<Context>) {
    let local = &context.local;
    loop {
        let Lifecycle {
            store, generation, ..
        } = local.wait_for_lifecycle(Lifecycle::needs_vectors).await;
        let store = store.expect("needs_vectors implies a store");
        let fetch = async {
            fetch_vectors(&context, store).await;
            std::future::pending().await
        };
        let has_ended = |lifecycle: &Lifecycle| {
            lifecycle.generation != generation || lifecycle.progress.has_all_vectors()
        };
        tokio::select! {
            () = fetch => {}
            _ = local.wait_for_lifecycle(has_ended) => {}
        }
        local.diagnostics.lock().vector_problem = None;
    }
}

async fn fetch_vectors(context: &Context, store: Arc<Store>) {
    while context.config.delays_second_stage && !context.directory.join(RELEASE_FILE_NAME).exists()
    {
        sleep(RELEASE_POLL_INTERVAL).await;
    }
    let report_error = |error: Option<TransferError>| {
        let problem = error.map(|error| format!("cannot fetch the vectors: {error}"));
        let mut diagnostics = context.local.diagnostics.lock();
        let previous = std::mem::replace(&mut diagnostics.vector_problem, problem.clone());
        drop(diagnostics);
        if let Some(problem) = problem.filter(|problem| previous.as_ref() != Some(problem)) {
            tracing::warn!("{problem}");
        }
    };
    context
        .get_transfer()
        .fetch_vectors(store, report_error)
        .await;
}
