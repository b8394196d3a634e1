//! What a read produces, wherever it runs.

use crate::admission::CostClass;
use crate::reply_shape::count_reply_bytes;
use crate::requester::CloseReason;
use vecgraft_model::{CommandError, Reply, TransactionResult};
use vecgraft_store::{ReadMeter, ReplyCharge, Shortage};

/// The replies stay charged while they wait for their event loop, and until they are encoded.
pub(super) type ChargedResult = (TransactionResult, ReplyCharge);

/// How a read begins again on the pool.
#[derive(Clone, Copy)]
pub(super) struct PoolEntry {
    pub class: CostClass,
    /// The last one of an earlier attempt.
    pub shortage: Option<Shortage>,
}

impl From<CostClass> for PoolEntry {
    fn from(class: CostClass) -> Self {
        let shortage = None;
        Self { class, shortage }
    }
}

impl From<Shortage> for PoolEntry {
    fn from(shortage: Shortage) -> Self {
        let (class, shortage) = (CostClass::Cheap, Some(shortage));
        Self { class, shortage }
    }
}

/// Why a read has written no reply.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadFailure {
    /// It is the reply.
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    Connection(#[from] CloseReason),
}

pub(super) fn run_charged_read(
    meter: ReadMeter,
    read: impl FnOnce() -> TransactionResult,
) -> Result<ChargedResult, Shortage> {
    let (result, mut charge) = meter.run_read(read)?;
    charge.shrink_to(count_reply_bytes(&result));
    Ok((result, charge))
}

pub(super) fn is_loading(result: &TransactionResult) -> bool {
    result
        .replies
        .iter()
        .any(|reply| matches!(reply, Reply::Error(error) if error.is_loading()))
}
