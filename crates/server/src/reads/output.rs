//! What a read produces, wherever it runs.

use crate::reply_shape::count_reply_bytes;
use crate::requester::CloseReason;
use vecgraft_model::{CommandError, Reply, TransactionResult};
use vecgraft_store::ReplyCharge;

/// The replies stay charged while they wait for their event loop, and until they are encoded.
pub(super) type ChargedResult = (TransactionResult, ReplyCharge);

/// Why a read has written no reply.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadFailure {
    /// It is the reply.
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    Connection(#[from] CloseReason),
}

pub(super) fn charge_result(result: TransactionResult) -> Result<ChargedResult, CommandError> {
    ReplyCharge::for_encoding(count_reply_bytes(&result)).map(|charge| (result, charge))
}

pub(super) fn is_loading(result: &TransactionResult) -> bool {
    result
        .replies
        .iter()
        .any(|reply| matches!(reply, Reply::Error(error) if error.is_loading()))
}
