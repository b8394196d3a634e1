//! Routes the reads of one connection.
//!
//! Invariant: each read runs at or after the position of every earlier reply on the connection.

use super::state::Router;
use crate::admission::Ticket;
use crate::forwarding::{BATCH_REPLY_BYTES, DeferredReads, POSITION_TIMEOUT};
use crate::metrics::CommandKind;
use crate::reply_shape::describe_unfitting_reply;
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason};
use crate::server::Server;
use std::time::Instant;
use vecgraft_forwarding::{BatchEnd, BatchReply, ForwardedRead, ReadBatch, RequestOutcome};
use vecgraft_model::{CommandError, Position};

#[derive(Default)]
pub(super) struct RoutedReads {
    deferred: DeferredReads,
    position: Position,
}

impl RoutedReads {
    pub async fn execute_reads(
        &mut self,
        server: &Server<Router>,
        requester: &mut impl Requester,
        request: &mut ReadRequest,
    ) -> Result<(), CloseReason> {
        self.deferred.push_read(requester, request);
        while self.deferred.is_full() {
            Box::pin(self.answer_first_reads(server, requester)).await?;
        }
        Ok(())
    }

    pub async fn flush_reads(
        &mut self,
        server: &Server<Router>,
        requester: &mut impl Requester,
    ) -> Result<(), CloseReason> {
        while !self.deferred.is_empty() {
            self.answer_first_reads(server, requester).await?;
        }
        Ok(())
    }

    /// Answers at least one read. If its reply has to wait for room, it runs again afterwards.
    async fn answer_first_reads(
        &mut self,
        server: &Server<Router>,
        requester: &mut impl Requester,
    ) -> Result<(), CloseReason> {
        self.position = self.position.max(requester.get_written_position());
        let Some((mut batch, tickets)) =
            self.deferred
                .admit_batch(&server.admission, requester, self.position)
        else {
            return Ok(());
        };
        let (start_time, mut reserved_bytes) = (Instant::now(), 0);
        loop {
            let routing = route_batch(server, requester.get_loop_index(), batch.clone());
            let reason = WaitReason::Execution {
                is_contended: server.admission.is_overloaded(),
            };
            let result = match requester.wait_for(reason, routing).await? {
                Ok(BatchReply {
                    outcomes,
                    end: BatchEnd::ReplyTooLarge(byte_count),
                    ..
                }) if outcomes.is_empty() => Err(byte_count),
                Ok(reply) => self.write_replies(server, requester, reply.outcomes, start_time),
                Err(error) => {
                    // Each read that needs the same position would wait as long for the same error.
                    let is_affected =
                        |read: &&ForwardedRead| read.min_position >= batch.reads[0].min_position;
                    let outcomes =
                        vec![Err(error); batch.reads.iter().take_while(is_affected).count()];
                    self.write_replies(server, requester, outcomes, start_time)
                }
            };
            let Err(reply_bytes) = result else { break };
            if reply_bytes <= reserved_bytes || !requester.reserve_reply(reply_bytes).await? {
                let error = CommandError::OutOfMemory(describe_unfitting_reply(reply_bytes));
                (self.write_replies(server, requester, vec![Err(error)], start_time))
                    .expect("an error needs no room");
                break;
            }
            (reserved_bytes, batch.max_reply_bytes) =
                (reply_bytes, reply_bytes.max(BATCH_REPLY_BYTES));
            batch.reads = batch.reads[..1].into();
        }
        tickets.into_iter().for_each(Ticket::finish);
        Ok(())
    }

    /// Writes the replies for which there is room. Fails with the size of the first if there is none.
    fn write_replies(
        &mut self,
        server: &Server<Router>,
        requester: &mut impl Requester,
        outcomes: Vec<RequestOutcome>,
        start_time: Instant,
    ) -> Result<(), usize> {
        let (latencies, latency) = (
            &server.event_loops[requester.get_loop_index()].latencies,
            start_time.elapsed(),
        );
        for (index, outcome) in outcomes.into_iter().enumerate() {
            let position = outcome
                .as_ref()
                .map_or(Position(0), |result| result.position);
            let kind = match self.deferred.answer_read(requester, outcome) {
                Ok(request) if request.get_single_search().is_some() => CommandKind::Search,
                Ok(_) => CommandKind::Read,
                Err(reply_bytes) if index == 0 => return Err(reply_bytes),
                Err(_) => break,
            };
            self.position = self.position.max(position);
            latencies[kind as usize].record_latency(latency);
        }
        Ok(())
    }
}

async fn route_batch(
    server: &Server<Router>,
    loop_index: usize,
    batch: ReadBatch,
) -> Result<BatchReply, CommandError> {
    match server.forwarding.event_loops[loop_index]
        .links
        .route_batch(batch)
        .await
    {
        Err(CommandError::Loading(text)) => {
            let problem = server.node.cluster.lock_view().describe_problem();
            Err(CommandError::LoadingData(problem.unwrap_or(text)))
        }
        result => result,
    }
}

/// Resolves once any node has `min_position`, which the primary then has too.
pub(super) async fn wait_for_position(
    server: &Server<Router>,
    loop_index: usize,
    min_position: Position,
) -> Result<(), CommandError> {
    let empty_transaction = ForwardedRead {
        is_transaction: true,
        min_position,
        ..ForwardedRead::default()
    };
    let batch = ReadBatch {
        reads: [empty_transaction].into(),
        position_timeout: POSITION_TIMEOUT,
        max_reply_bytes: BATCH_REPLY_BYTES,
    };
    route_batch(server, loop_index, batch).await.map(drop)
}
