//! `BGSAVE`: a checkpoint for which the client does not wait.

use super::info_text::InfoText;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use vecgraft_cluster::Node;
use vecgraft_model::{CommandError, Reply};

static IS_RUNNING: AtomicBool = AtomicBool::new(false);
static HAS_FAILED: AtomicBool = AtomicBool::new(false);

/// An error that needs no wait, such as the lack of a data directory, is the reply.
pub(super) async fn start_background_save(node: Arc<Node>) -> Result<Reply, CommandError> {
    if IS_RUNNING.swap(true, Relaxed) {
        return Err(CommandError::Invalid(
            "Background save already in progress".into(),
        ));
    }
    let mut save = Box::pin(async move {
        let result = node.write_checkpoint().await;
        HAS_FAILED.store(result.is_err(), Relaxed);
        IS_RUNNING.store(false, Relaxed);
        result.inspect_err(|error| tracing::warn!(%error, "BGSAVE failed"))
    });
    match futures_util::poll!(&mut save) {
        Poll::Ready(result) => result?,
        Poll::Pending => drop(tokio::spawn(save)),
    }
    Ok(Reply::Status("Background saving started"))
}

pub(super) fn write_background_save_fields(text: &mut InfoText) {
    text.write_field("rdb_bgsave_in_progress", u8::from(IS_RUNNING.load(Relaxed)));
    text.write_field(
        "rdb_last_bgsave_status",
        if HAS_FAILED.load(Relaxed) {
            "err"
        } else {
            "ok"
        },
    );
}
