//! Routes the reads of one connection.
//!
//! Invariant: each read runs at or after the position of every earlier reply on the connection.

use super::state::Router;
use crate::admission::Ticket;
use crate::forwarding::{
    BATCH_REPLY_BYTES, DeferredReads, POSITION_TIMEOUT, decode_result, encode_request,
};
use crate::metrics::CommandKind;
use crate::reply_shape::describe_unfitting_reply;
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason};
use crate::server::Server;
use bytes::Bytes;
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;
use vecgraft_forwarding::{
    BatchEnd, BatchReply, ConnectionPositions, DATA_WAIT_THRESHOLD, EncodedResult, ForwardedRead,
    MIN_LARGE_REPLY_BYTES, ReadBatch, RequestOutcome,
};
use vecgraft_model::{CommandError, Position};
use vecgraft_protocol::{ReplyWriter, RespVersion};

/// A reply may exceed its reservation by its size divided by this, because the data change meanwhile.
const REPLY_GROWTH_DIVISOR: usize = 16;

#[derive(Default)]
pub(super) struct RoutedReads {
    deferred: DeferredReads,
    /// The relay adds those of the connection's writes.
    pub positions: Arc<Mutex<ConnectionPositions>>,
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

    /// Returns the least position of the next read, or the error that is its reply.
    pub fn check_history(
        &self,
        server: &Server<Router>,
        loop_index: usize,
    ) -> Result<Position, CommandError> {
        let mut positions = self.positions.lock();
        (server.forwarding.event_loops[loop_index].links).update_positions(&mut positions);
        (positions.take_abandonment_error()).map_or(Ok(positions.get_position()), Err)
    }

    /// Answers at least one read. If its reply has to wait for memory, it runs again afterwards.
    async fn answer_first_reads(
        &mut self,
        server: &Server<Router>,
        requester: &mut impl Requester,
    ) -> Result<(), CloseReason> {
        let position = match self.check_history(server, requester.get_loop_index()) {
            Ok(position) => position,
            Err(error) => {
                self.refuse_first_read(server, requester, error, Instant::now());
                return Ok(());
            }
        };
        let links = &server.forwarding.event_loops[requester.get_loop_index()].links;
        let Some((mut batch, ticket)) = (self.deferred).admit_batch(
            &server.admission,
            requester,
            position,
            links.estimate_queue_delay(position),
        ) else {
            return Ok(());
        };
        let (start_time, mut is_reserved) = (Instant::now(), false);
        loop {
            let ticket = ticket.as_ref().filter(|_| !is_reserved);
            let refusable_count = self.deferred.count_refusable_reads(batch.reads.len());
            let mut reply = fetch_reply(server, requester, &batch, ticket, refusable_count).await?;
            if let Some(error) = reply.lost_position_error.take()
                && let Some(Ok(result)) = reply.outcomes.first()
            {
                // The connection goes on in the new history.
                self.positions.lock().record_read(result.position);
                reply.outcomes[0] = Err(error);
            }
            if let [Ok(result)] = &mut reply.outcomes[..]
                && is_reserved
                && result.count_bytes() >= MIN_LARGE_REPLY_BYTES
            {
                Box::pin(self.shape_large_result(server, requester, result)).await?;
            }
            let result = match reply.end {
                BatchEnd::ReplyTooLarge(byte_count) if reply.outcomes.is_empty() => Err(byte_count),
                _ => self.write_replies(server, requester, reply.outcomes, start_time, is_reserved),
            };
            let Err(reply_bytes) = result else { break };
            if !requester.reserve_reply(reply_bytes).await? {
                let error = CommandError::OutOfMemory(describe_unfitting_reply(reply_bytes));
                self.refuse_first_read(server, requester, error, start_time);
                break;
            }
            is_reserved = true;
            batch.max_reply_bytes = reply_bytes + reply_bytes / REPLY_GROWTH_DIVISOR;
            batch.reads = batch.reads[..1].into();
        }
        (server.node).record_position(self.positions.lock().get_position());
        requester.finish_deferred_reply().await
    }

    /// Replaces the replies of the first read by the bytes for its client, which the connection takes without a copy.
    async fn shape_large_result(
        &mut self,
        server: &Server<Router>,
        requester: &mut impl Requester,
        result: &mut EncodedResult,
    ) -> Result<(), CloseReason> {
        let (shape, version) = (
            self.deferred.take_first_shape(),
            requester.get_resp_version(),
        );
        if shape.is_plain() {
            return Ok(());
        }
        let unshaped_result = EncodedResult {
            position: result.position,
            replies: std::mem::take(&mut result.replies),
        };
        let encode_result = move || {
            let byte_count = unshaped_result.count_bytes();
            let mut output = Vec::with_capacity(byte_count + byte_count / REPLY_GROWTH_DIVISOR);
            let writer = &mut ReplyWriter::new(&mut output, version);
            shape.write_result(writer, Ok(decode_result(unshaped_result)), false);
            Bytes::from(output.into_boxed_slice())
        };
        let state = &server.forwarding.event_loops[requester.get_loop_index()];
        let job = async {
            let _guard = state.reply_copy_lock.lock().await;
            server
                .read_pool
                .get_runtime()
                .spawn_blocking(encode_result)
                .await
        };
        let output = requester.wait_for(WaitReason::Other, job).await?;
        (result.replies).push(Ok(output.map_err(|_| CloseReason::CloseRequested)?));
        Ok(())
    }

    fn refuse_first_read(
        &mut self,
        server: &Server<Router>,
        requester: &mut impl Requester,
        error: CommandError,
        start_time: Instant,
    ) {
        (self.write_replies(server, requester, vec![Err(error)], start_time, true))
            .expect("an error needs no room");
    }

    /// Writes the replies that fit the client memory. Fails with the size of the first if none does.
    fn write_replies(
        &mut self,
        server: &Server<Router>,
        requester: &mut impl Requester,
        outcomes: Vec<RequestOutcome>,
        start_time: Instant,
        is_reserved: bool,
    ) -> Result<(), usize> {
        let latencies = &server.event_loops[requester.get_loop_index()].latencies;
        let latency = start_time.elapsed();
        for (index, outcome) in outcomes.into_iter().enumerate() {
            let position = (outcome.as_ref()).map_or(Position(0), |result| result.position);
            let is_refused = matches!(outcome, Err(CommandError::Timeout(_)));
            let request = match self.deferred.answer_read(requester, outcome, is_reserved) {
                Ok(request) => request,
                Err(reply_bytes) if index == 0 => return Err(reply_bytes),
                Err(_) => break,
            };
            self.positions.lock().record_read(position);
            if is_refused {
                continue;
            }
            let kind =
                (request.get_single_search()).map_or(CommandKind::Read, |_| CommandKind::Search);
            latencies[kind as usize].record_latency(latency);
            (server.slow_log).record_request(&request.encoded, latency, requester.find_client());
        }
        Ok(())
    }
}

/// A refusal by `ticket` is the reply to the first `refusable_count` reads.
async fn fetch_reply(
    server: &Server<Router>,
    requester: &mut impl Requester,
    batch: &ReadBatch,
    ticket: Option<&Ticket<'_>>,
    refusable_count: usize,
) -> Result<BatchReply, CloseReason> {
    let (loop_index, start_time) = (requester.get_loop_index(), Instant::now());
    let routing = async {
        let routing = pin!(route_batch(server, loop_index, batch.clone()));
        let Some(ticket) = ticket else {
            return routing.await;
        };
        let result = match ticket.wait_for_routing_turn(batch.reads.len()).await {
            Ok(()) => ticket.run_until_refusal(routing).await,
            Err(error) => Err(error),
        };
        result.unwrap_or_else(|error| {
            Ok(BatchReply {
                outcomes: vec![Err(error); refusable_count],
                has_waited_for_data: start_time.elapsed() > DATA_WAIT_THRESHOLD,
                ..BatchReply::default()
            })
        })
    };
    let is_contended = server.admission.is_overloaded();
    let result = (requester.wait_for(WaitReason::Execution { is_contended }, routing)).await?;
    let reply = result.unwrap_or_else(|error| {
        // Each read that needs the same position would wait as long for the same error.
        let min_position = batch.reads[0].min_position;
        let failed_reads =
            (batch.reads.iter()).take_while(|read| read.min_position >= min_position);
        BatchReply {
            outcomes: vec![Err(error); failed_reads.count()],
            has_waited_for_data: true,
            ..BatchReply::default()
        }
    });
    if reply.has_waited_for_data {
        // The connection then starts no later write of a client that has left.
        (requester.wait_for(WaitReason::Data, tokio::task::yield_now())).await?;
    }
    Ok(reply)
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
    let read = ForwardedRead {
        min_position,
        client_min_position: min_position,
        ..ForwardedRead::default()
    };
    execute_transaction(server, loop_index, read)
        .await
        .map(drop)
}

async fn execute_transaction(
    server: &Server<Router>,
    loop_index: usize,
    read: ForwardedRead,
) -> RequestOutcome {
    let transaction = ForwardedRead {
        is_transaction: true,
        ..read
    };
    let batch = ReadBatch {
        reads: [transaction].into(),
        position_timeout: POSITION_TIMEOUT,
        max_reply_bytes: BATCH_REPLY_BYTES,
        ..ReadBatch::default()
    };
    let mut reply = route_batch(server, loop_index, batch).await?;
    reply
        .outcomes
        .pop()
        .expect("the reply is below BATCH_REPLY_BYTES")
}

/// Returns the reply to `DBSIZE` at `min_position` or later.
pub(super) async fn count_keys(
    server: &Server<Router>,
    loop_index: usize,
    min_position: Position,
) -> Option<u64> {
    let request = encode_request(&[Bytes::from_static(b"DBSIZE\r\n")], RespVersion::Resp2);
    let read = ForwardedRead {
        request,
        min_position,
        ..ForwardedRead::default()
    };
    let mut result = execute_transaction(server, loop_index, read).await.ok()?;
    let reply = result.replies.pop()?.ok()?;
    str::from_utf8(&reply)
        .ok()?
        .strip_prefix(':')?
        .trim_end()
        .parse()
        .ok()
}
