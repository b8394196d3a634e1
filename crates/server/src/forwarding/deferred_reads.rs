//! The reads of one connection that wait to be sent to another node as a batch.

use super::encoding::{decode_result, encode_request};
use crate::admission::{Admission, Arrival, Ticket};
use crate::reply_shape::{ReplyShape, count_reply_bytes};
use crate::requester::{ReadRequest, Requester};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_forwarding::{ForwardedRead, ReadBatch, RequestOutcome};
use vecgraft_model::{CommandError, Position, SearchRequest};

/// A batch runs on one core, so a longer one would delay its first replies.
const MAX_BATCH_READ_COUNT: usize = 16;
const MAX_BATCH_REQUEST_BYTES: usize = 256 << 10;
/// A node sends a larger reply only once the connection has reserved its size.
pub const BATCH_REPLY_BYTES: usize = 1 << 20;
/// How long the first node may wait for a position. A healthy replica lags far less.
pub const POSITION_TIMEOUT: Duration = Duration::from_millis(20);

struct DeferredRead {
    request: ReadRequest,
    arrival_time: Instant,
    refusal: Option<CommandError>,
}

#[derive(Default)]
pub struct DeferredReads {
    reads: VecDeque<DeferredRead>,
}

impl ReadRequest {
    /// Returns the search, unless the request is another read or a transaction.
    pub fn get_single_search(&self) -> Option<&SearchRequest> {
        (self.reads.first().filter(|_| self.shape.is_single()))?.get_search()
    }
}

impl DeferredReads {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn is_full(&self) -> bool {
        let commands = self.reads.iter().flat_map(|read| &read.request.encoded);
        self.reads.len() >= MAX_BATCH_READ_COUNT
            || commands.map(|command| command.len()).sum::<usize>() >= MAX_BATCH_REQUEST_BYTES
    }

    pub fn push_read(&mut self, requester: &impl Requester, request: &mut ReadRequest) {
        self.reads.push_back(DeferredRead {
            arrival_time: requester.get_arrival_time(),
            request: std::mem::take(request),
            refusal: None,
        });
    }

    /// Records that a peer has had the first read for `duration`, and has not answered it.
    pub fn record_failed_forwarding(&mut self, duration: Duration) {
        self.reads[0].request.forwarding_wait += duration;
    }

    /// Leaves the first read with the plain shape. The caller applies the former one to its result.
    pub fn take_first_shape(&mut self) -> ReplyShape {
        std::mem::take(&mut self.reads[0].request.shape)
    }

    pub fn pop_read(&mut self) -> Option<ReadRequest> {
        self.reads.pop_front().map(|read| read.request)
    }

    /// Answers the first searches if they have waited too long, and returns a batch of the following
    /// reads, if any, with the ticket of the first if that is a search. It will wait for `queue_delay` on its node.
    pub fn admit_batch<'a>(
        &mut self,
        admission: &'a Admission,
        requester: &mut impl Requester,
        min_position: Position,
        queue_delay: Duration,
    ) -> Option<(ReadBatch, Option<Ticket<'a>>)> {
        let (mut reads, mut first_ticket) = (Vec::with_capacity(self.reads.len()), None);
        while let Some(read) = self.reads.get_mut(reads.len()) {
            let pipeline_wait = requester.get_newest_arrival_time() - read.arrival_time;
            if let (Some(search), None) = (read.request.get_single_search(), &read.refusal) {
                let arrival = Arrival {
                    pipeline_wait,
                    time: Some(read.arrival_time),
                    is_sender_overloaded: false,
                    queue_delay,
                };
                match admission.admit_search(requester.get_loop_index(), arrival, search.timeout) {
                    Ok(ticket) if reads.is_empty() => first_ticket = Some(ticket),
                    Ok(_) => {}
                    Err(error) => read.refusal = Some(error),
                }
            }
            match &read.refusal {
                None => reads.push(ForwardedRead {
                    request: encode_request(&read.request.encoded, requester.get_resp_version()),
                    is_transaction: matches!(read.request.shape, ReplyShape::Exec { .. }),
                    min_position: min_position.max(read.request.min_position.unwrap_or_default()),
                    client_min_position: read.request.min_position.unwrap_or_default(),
                    pipeline_wait,
                    timeout: (read.request.get_single_search())
                        .and_then(|search| search.timeout.filter(|timeout| !timeout.is_zero()))
                        .map(|timeout| timeout.saturating_sub(pipeline_wait)),
                }),
                Some(error) if reads.is_empty() => {
                    requester.write_result(&read.request.shape, Err(error.clone()));
                    self.reads.pop_front();
                }
                Some(_) => break,
            }
        }
        let batch = ReadBatch {
            reads: reads.into(),
            position_timeout: POSITION_TIMEOUT,
            max_reply_bytes: BATCH_REPLY_BYTES,
            is_sender_overloaded: admission.is_overloaded(),
            ..ReadBatch::default()
        };
        (!batch.reads.is_empty()).then_some((batch, first_ticket))
    }

    /// Returns how many of a batch of `read_count` share a refusal of its first search. They have waited with it,
    /// and would each wait again only to be refused.
    pub fn count_refusable_reads(&self, read_count: usize) -> usize {
        let has_no_timeout = |read: &&DeferredRead| {
            (read.request.get_single_search()).is_some_and(|search| search.timeout.is_none())
        };
        let reads = self.reads.iter().take(read_count);
        reads.take_while(has_no_timeout).count().max(1)
    }

    /// Makes `outcome` the reply to the first read, and returns that read. Fails with the size of the
    /// reply if the connection has no memory for it.
    pub fn answer_read(
        &mut self,
        requester: &mut impl Requester,
        outcome: RequestOutcome,
        is_reserved: bool,
    ) -> Result<ReadRequest, usize> {
        let result = outcome.map(decode_result);
        if let Ok(reply_bytes) = result.as_ref().map(count_reply_bytes)
            && !is_reserved
            && !requester.try_reserve_reply(reply_bytes)
        {
            return Err(reply_bytes);
        }
        let request = self
            .pop_read()
            .expect("a reply has at most one outcome for each read");
        requester.write_result(&request.shape, result);
        Ok(request)
    }
}
