//! Executes reads and submits writes.
//!
//! A cheap read runs on the event loop. A search there allocates nothing and makes no system call.

use super::reply_queue::WriteSize;
use super::slow_read::SlowRead;
use super::suspended_search::may_wait_for_vectors;
use super::transaction::ReplyShape;
use super::{CloseReason, Connection};
use crate::admission::Deadline;
use crate::metrics::CommandKind;
use crate::sentinel::is_writing_to_former_primary;
use std::cell::RefCell;
use std::time::{Duration, Instant};
use vecgraft_model::{
    CommandError, DataCommand, Position, ReadCommand, Reply, SearchResponse, Transaction,
};
use vecgraft_store::{ExecuteReads, SearchContext, run_monitored};

/// Longest wait for `WITHPOSITION MIN`. It is below the 5 s socket timeout of redis-py.
const POSITION_TIMEOUT: Duration = Duration::from_secs(3);
/// An event loop keeps no larger buffer for its next search.
const RETAINED_RESPONSE_BYTES: usize = 1 << 20;
/// Several times the cost model's limit for an event loop, so it catches only a wrong estimate.
const MAX_INLINE_CPU_TIME: Duration = Duration::from_millis(4);

thread_local! {
    static SEARCH_SCRATCH: RefCell<(SearchContext, SearchResponse)> = RefCell::default();
}

impl Connection {
    pub(super) async fn execute_data_command(
        &mut self,
        command: DataCommand,
        byte_count: usize,
        min_position: Option<Position>,
        timeout: Option<Duration>,
    ) -> Result<(), CloseReason> {
        if !self.wait_for_position(min_position).await? {
            return Ok(());
        }
        let reports_position = min_position.is_some();
        let shape = ReplyShape::Single { reports_position };
        let DataCommand::Read(read) = command else {
            return self.submit_writes(vec![command], byte_count, shape).await;
        };
        self.channel.finish_writes().await?;
        let (kind, deadline) = (classify_read(&read), self.create_deadline(timeout));
        let is_cheap =
            (self.server.node.get_serving_store()).map(|store| !store.is_expensive(&read));
        let admission = match is_cheap {
            Ok(true) if kind == CommandKind::Search => self.wait_for_turn(&deadline).await?,
            _ => is_cheap.clone().map(drop),
        };
        let start_time = Instant::now();
        match admission {
            Err(error) => {
                self.channel.record_read_error(&error);
                self.write_reply(&Reply::Error(error));
            }
            Ok(()) if is_cheap == Ok(true) && self.try_read_inline(&read, reports_position) => {
                self.record_read(kind, start_time.elapsed());
            }
            Ok(()) => return Box::pin(self.execute_reads(vec![read], shape, deadline)).await,
        }
        if let ReadCommand::Search(request) = read {
            self.command_parser.recycle_search(request);
        }
        Ok(())
    }

    /// Returns the deadline of the current request, which has the `TIMEOUT` `timeout`.
    pub(super) fn create_deadline(&mut self, timeout: Option<Duration>) -> Deadline {
        Deadline::new(
            Instant::now() - self.channel.get_pipeline_wait(),
            timeout.unwrap_or(self.server.settings.queue_timeout),
            timeout.is_some(),
        )
    }

    /// Waits until a search may run on the event loop, or is refused.
    async fn wait_for_turn(
        &mut self,
        deadline: &Deadline,
    ) -> Result<Result<(), CommandError>, CloseReason> {
        let admission = &self.server.admission;
        if self.channel.turn.is_some() {
            return Ok(admission.admit_read(deadline, Duration::ZERO));
        }
        let turn = admission.wait_for_turn(self.channel.loop_index, deadline);
        let turn = self.channel.wait_for_read(turn).await?;
        Ok(turn.map(|turn| self.channel.turn = Some(turn)))
    }

    /// Returns false, after writing the error reply, if the node does not reach `min_position`.
    pub(super) async fn wait_for_position(
        &mut self,
        min_position: Option<Position>,
    ) -> Result<bool, CloseReason> {
        let Some(position @ Position(1..)) = min_position else {
            return Ok(true);
        };
        let wait = async {
            let node = self.server.node.get_local_node()?;
            node.wait_for_position(position, POSITION_TIMEOUT).await
        };
        let result = self.channel.wait_for(wait).await?;
        Ok(result
            .map_err(|error| self.write_reply(&Reply::Error(error)))
            .is_ok())
    }

    pub(super) async fn submit_writes(
        &mut self,
        transaction: Transaction,
        byte_count: usize,
        shape: ReplyShape,
    ) -> Result<(), CloseReason> {
        let size = WriteSize {
            request_bytes: byte_count,
            has_reads: (transaction.iter()).any(|command| matches!(command, DataCommand::Read(_))),
        };
        if size.has_reads {
            self.channel.wait_for_reply_window().await?;
        }
        let node = self
            .server
            .node
            .get_local_node()
            .map_err(std::io::Error::other)?;
        self.channel
            .wait_for(node.wait_for_write_capacity())
            .await?;
        self.has_written_to_former_primary |=
            is_writing_to_former_primary(&self.server, self.channel.get_client());
        let fence = &self.server.forwarding.write_fence;
        match (self.write_order).submit_write(fence, node, transaction, byte_count) {
            Ok(write) => self.channel.replies.push_write(write, shape, size),
            Err(error) => self.write_reply(&Reply::Error(error)),
        }
        Ok(())
    }

    /// Executes `reads` at one position, on the pool unless they only wait for a holder.
    pub(super) async fn execute_reads(
        &mut self,
        reads: Vec<ReadCommand>,
        shape: ReplyShape,
        deadline: Deadline,
    ) -> Result<(), CloseReason> {
        let start_time = Instant::now();
        let kind = reads.first().map_or(CommandKind::Read, classify_read);
        let is_single = matches!(shape, ReplyShape::Single { .. });
        let may_forward = is_single && kind == CommandKind::Search && !reads[0].opens_cursor();
        let mut read = SlowRead {
            reads,
            deadline,
            loop_index: self.channel.loop_index,
            may_forward,
            is_from_peer: self.channel.is_from_peer,
        };
        let mut result = loop {
            let execution = deadline.limit_execution(read.execute_reads(&self.server));
            if let Some(result) = self.channel.wait_for_read(execution).await?.transpose() {
                break result;
            }
            if self.forward_to_holder(deadline).await? {
                return Ok(());
            }
            read.may_forward = false;
            match deadline.restart_queueing() {
                Ok(deadline) => read.deadline = deadline,
                Err(error) => break Err(error),
            }
        };
        let duration = start_time.elapsed();
        match &result {
            Ok(result) => {
                self.record_read(kind, duration);
                match &result.replies[..] {
                    [Reply::Search(response)] => {
                        self.record_index_latency(response.index_id, duration)
                    }
                    [Reply::Aggregation(page)] => {
                        self.record_index_latency(page.response.rows.index_id, duration)
                    }
                    _ => {}
                }
            }
            Err(error) => {
                self.log_slow_read(duration);
                self.channel.record_read_error(error);
            }
        }
        for reply in result.iter_mut().flat_map(|result| &mut result.replies) {
            if let Reply::Profile(pair) = reply {
                pair.1.node_address = self.server.node.get_status().address;
            }
        }
        shape.write_result(&mut self.channel.replies.get_writer(), result);
        Ok(())
    }

    /// Writes the reply and returns true, unless `read` must wait or turns out to be long.
    fn try_read_inline(&mut self, read: &ReadCommand, reports_position: bool) -> bool {
        let writer = &mut self.channel.replies.get_writer();
        let store = match self.server.node.get_serving_store() {
            Ok(store) if !may_wait_for_vectors(&store, read) => store,
            _ => return false,
        };
        let ReadCommand::Search(request) = read else {
            let result = store.read(std::slice::from_ref(read));
            ReplyShape::Single { reports_position }.write_result(writer, Ok(result));
            return true;
        };
        let (start_time, mut index_id) = (Instant::now(), None);
        let is_answered = SEARCH_SCRATCH.with_borrow_mut(|(context, response)| {
            context.rejects_long_search = true;
            let result = run_monitored(limit_inline_time, || {
                store.search(request, context, response)
            });
            context.rejects_long_search = false;
            let large_response = (response.get_byte_count() > RETAINED_RESPONSE_BYTES)
                .then(|| std::mem::take(response));
            let response = large_response.as_ref().unwrap_or(response);
            match result.and_then(|result| result) {
                Ok(()) => {
                    if reports_position {
                        writer.write_position_prefix(response.position);
                    }
                    writer.write_search_response(response);
                    index_id = Some(response.index_id);
                }
                Err(CommandError::Loading(_)) => return false,
                Err(error) => writer.write_error(error),
            }
            true
        });
        index_id.inspect(|&index_id| self.record_index_latency(index_id, start_time.elapsed()));
        is_answered
    }
}

/// Fails like a search that must wait, so that the pool repeats it.
fn limit_inline_time(cpu_time: Duration) -> Result<(), CommandError> {
    match cpu_time > MAX_INLINE_CPU_TIME {
        true => Err(CommandError::Loading(
            "the search is too long for an event loop".into(),
        )),
        false => Ok(()),
    }
}

fn classify_read(read: &ReadCommand) -> CommandKind {
    match read.find_search() {
        Some(_) => CommandKind::Search,
        None => CommandKind::Read,
    }
}
