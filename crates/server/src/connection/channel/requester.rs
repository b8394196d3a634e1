//! What a backend may do with a connection.

use super::Channel;
use crate::backend::Backend;
use crate::clients::{Client, LARGE_BUFFER_BYTES};
use crate::reply_shape::{ReplyShape, count_reply_bytes};
use crate::requester::{CloseReason, Requester, WaitReason};
use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::task::Poll;
use std::time::Instant;
use vecgraft_forwarding::MIN_LARGE_REPLY_BYTES;
use vecgraft_model::{CommandError, Position, Reply, SearchResponse, TransactionResult};
use vecgraft_protocol::RespVersion;

impl<B: Backend> Channel<B> {
    /// Makes `result` the reply to a request that is no write. No write may be pending.
    pub fn encode_result(
        &mut self,
        shape: &ReplyShape,
        mut result: Result<TransactionResult, CommandError>,
    ) {
        if let Ok([Reply::Encoded(bytes)]) = result.as_mut().map(|result| &mut result.replies[..])
            && bytes.len() >= MIN_LARGE_REPLY_BYTES
            && shape.is_plain()
            && self.replies.get_pending_write_count() == 0
        {
            return self.replies.output.push_chunk(std::mem::take(bytes).into());
        }
        let may_resend = shape.find_bare_error(&result).is_some_and(|error| {
            let accepts_writes = B::is_accepting_writes(&self.server);
            self.machine
                .admit_read_error(error, accepts_writes, Instant::now())
        });
        let reply_bytes = result.as_ref().map_or(0, count_reply_bytes);
        shape.write_result(
            &mut self.replies.get_sized_writer(reply_bytes),
            result,
            may_resend,
        );
    }

    fn finish_read(&mut self) {
        assert!(self.unanswered_count > 0, "a read gets one reply");
        self.unanswered_count -= 1;
        self.reserved_reply_bytes = 0;
        self.machine.finish_request();
        if self.unanswered_count == 0 && self.search_request_bytes.take().is_some() {
            // The answer to a pipeline's last search has probably come too late if its client has closed.
            match self.machine.has_input_ended() && self.get_backlog_bytes() == 0 {
                true => self.search_backlog.abandon_searches(),
                false => self.search_backlog.set_search_count(self.loop_index, 0),
            }
        }
    }

    /// Call it when a search of `request_bytes` has been added to `unanswered_count`.
    pub fn record_search(&mut self, request_bytes: usize) {
        self.search_request_bytes = NonZeroUsize::new(request_bytes);
        self.update_search_backlog();
    }

    /// Takes the requests that follow an unanswered search to be searches of its size. Those of an upload do not count.
    pub(super) fn update_search_backlog(&mut self) {
        if let Some(request_bytes) = self.search_request_bytes {
            let backlog_bytes = self.get_backlog_bytes() * usize::from(!self.upload.is_upload());
            let search_count = self.unanswered_count + backlog_bytes / request_bytes;
            (self.search_backlog).set_search_count(self.loop_index, search_count as u64);
        }
    }

    /// Returns the size of the input that was read and follows the current request.
    pub(super) fn get_backlog_bytes(&self) -> usize {
        self.input.bytes.len() + self.input.get_read_ahead_bytes()
    }
}

impl<B: Backend> Requester for Channel<B> {
    fn get_loop_index(&self) -> usize {
        self.loop_index
    }

    fn get_resp_version(&self) -> RespVersion {
        self.replies.version
    }

    fn find_client(&self) -> Option<&Client> {
        Some(self.get_client())
    }

    fn get_arrival_time(&self) -> Instant {
        self.machine
            .get_arrival_times()
            .get_arrival_time(self.get_backlog_bytes())
    }

    fn get_newest_arrival_time(&self) -> Instant {
        match self.upload.is_upload() {
            true => self.get_arrival_time(),
            false => self.machine.get_arrival_times().get_newest_time(),
        }
    }

    fn get_written_position(&self) -> Position {
        self.replies.get_last_write_position()
    }

    async fn wait_for<T: Send>(
        &mut self,
        reason: WaitReason,
        future: impl Future<Output = T> + Send,
    ) -> Result<T, CloseReason> {
        let mut future = pin!(future);
        if let Poll::Ready(output) =
            poll_fn(|context| Poll::Ready(future.as_mut().poll(context))).await
        {
            return Ok(output);
        }
        // A second poll in the same turn would end a `yield_now`.
        let mut was_polled = true;
        let result = self
            .wait_until(reason, |_, context| match std::mem::take(&mut was_polled) {
                true => Poll::Pending,
                false => future.as_mut().poll(context),
            })
            .await;
        self.resume_time = Instant::now();
        result
    }

    fn try_reserve_reply(&mut self, byte_count: usize) -> bool {
        byte_count < LARGE_BUFFER_BYTES || self.registration.try_reserve_with_headroom(byte_count)
    }

    async fn reserve_reply(&mut self, byte_count: usize) -> Result<bool, CloseReason> {
        self.reserved_reply_bytes = 0;
        let is_reserved = self.wait_for_reservation(|_| byte_count).await?;
        self.reserved_reply_bytes = usize::from(is_reserved) * byte_count;
        Ok(is_reserved)
    }

    fn finish_deferred_reply(&mut self) -> impl Future<Output = Result<(), CloseReason>> {
        self.wait_for_reply_capacity()
    }

    fn write_result(
        &mut self,
        shape: &ReplyShape,
        result: Result<TransactionResult, CommandError>,
    ) {
        self.finish_read();
        self.encode_result(shape, result);
    }

    fn write_search_response(&mut self, shape: &ReplyShape, response: &SearchResponse) {
        self.finish_read();
        shape.write_search_response(&mut self.replies.get_writer(), response);
    }
}
