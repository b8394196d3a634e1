//! Hands the writes of a router's connections to its relay, and their outcomes back.

use crate::backend::PendingWrite;
use crate::clients::Client;
use crate::forwarding::{decode_result, encode_request};
use crate::reply_shape::{count_reply_bytes, discard_large_replies};
use crate::requester::WriteRequest;
use futures_util::FutureExt;
use parking_lot::Mutex;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;
use tokio::sync::oneshot;
use vecgraft_forwarding::{
    AbandonedPositions, ConnectionPositions, RelayedWrite, RequestOutcome, WriteClient, WriteRelay,
};
use vecgraft_model::{CommandError, Position, TransactionResult};
use vecgraft_store::ReplyCharge;

type WriteResult = Result<TransactionResult, CommandError>;

pub(super) struct ClientInput {
    client: Arc<Client>,
    /// The input had not ended by this time.
    open_time: Mutex<Instant>,
    positions: Arc<Mutex<ConnectionPositions>>,
}

impl ClientInput {
    pub fn new(
        client: Arc<Client>,
        open_time: Instant,
        positions: Arc<Mutex<ConnectionPositions>>,
    ) -> Arc<Self> {
        let open_time = Mutex::new(open_time);
        Arc::new(Self {
            client,
            open_time,
            positions,
        })
    }
}

pub(super) struct WaitingClient {
    input: Arc<ClientInput>,
    sender: oneshot::Sender<(WriteResult, ReplyCharge)>,
}

impl WriteClient for WaitingClient {
    fn find_end_of_input(&self, now: Instant) -> Option<Instant> {
        let mut open_time = self.input.open_time.lock();
        // One system call serves all writes of a connection in one round.
        if *open_time < now && self.input.client.has_input_ended() {
            return Some(*open_time);
        }
        *open_time = now;
        None
    }

    fn record_write(&self, position: Position, abandoned: &AbandonedPositions) {
        let mut positions = self.input.positions.lock();
        positions.follow_history(abandoned);
        positions.record_write(position);
    }

    fn send_outcome(self, outcome: RequestOutcome) {
        let mut result = outcome.map(decode_result);
        let charge = ReplyCharge::for_encoding(result.as_ref().map_or(0, count_reply_bytes));
        let charge = charge.inspect_err(|_| discard_large_replies(&mut result));
        // Sending fails only if the connection has closed.
        let _ = self.sender.send((result, charge.unwrap_or_default()));
    }
}

pub enum RoutedWrite {
    Refused(CommandError),
    /// The reply stays charged until the connection has encoded it.
    Submitted(oneshot::Receiver<(WriteResult, ReplyCharge)>, ReplyCharge),
}

pub(super) fn submit_write(
    relay: &WriteRelay<WaitingClient>,
    input: Arc<ClientInput>,
    request: &WriteRequest,
    arrival_time: Instant,
) -> RoutedWrite {
    let (sender, receiver) = oneshot::channel();
    relay.submit_write(RelayedWrite {
        request: encode_request(&request.encoded, request.version),
        arrival_time,
        conflict_start: request.conflict_start,
        client: Some(WaitingClient { input, sender }),
    });
    RoutedWrite::Submitted(receiver, ReplyCharge::default())
}

impl PendingWrite for RoutedWrite {
    fn from_error(error: CommandError) -> Self {
        Self::Refused(error)
    }

    fn get_refusal(&self) -> Option<&CommandError> {
        match self {
            Self::Refused(error) => Some(error),
            Self::Submitted(..) => None,
        }
    }
}

impl Future for RoutedWrite {
    type Output = WriteResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<WriteResult> {
        Poll::Ready(match &mut *self {
            Self::Refused(error) => Err(error.clone()),
            Self::Submitted(receiver, charge) => {
                let result;
                (result, *charge) =
                    ready!(receiver.poll_unpin(context)).expect("the relay answers every write");
                result
            }
        })
    }
}
