//! Executes another process's batch on a connection without a socket, so that it meets the same
//! queues, deadlines and limits as a client's requests.

use super::{WriteOrder, is_loading};
use crate::connection::socket::create_memory_socket;
use crate::connection::{CloseReason, Connection, TIME_SLICE};
use crate::server::Server;
use std::sync::Arc;
use std::time::Instant;
use vecgraft_forwarding::{Answer, Commands, Refusal};
use vecgraft_protocol::{RequestLimits, RespVersion};

/// No further request of a batch is executed once its replies have this size.
const MAX_REPLY_BYTES: usize = 1 << 20;

pub async fn execute_forwarded_commands(
    server: Arc<Server>,
    loop_index: usize,
    commands: &Commands,
) -> Result<Answer, Refusal> {
    let byte_count = commands.requests.len();
    let registration = server
        .clients
        .register_peer(loop_index, byte_count)
        .ok_or(Refusal::Busy)?;
    let mut connection = Connection::new(server, create_memory_socket(), registration, None);
    connection.write_order = WriteOrder::from_origin(commands.origin);
    let channel = &mut connection.channel;
    channel.set_peer_input(&commands.requests, commands.age);
    channel
        .replies
        .set_last_write_position(commands.min_position);
    if commands.uses_resp3 {
        channel.replies.version = RespVersion::Resp3;
    }
    let has_written = (connection.execute_batch().await).map_err(|_| Refusal::Interrupted)?;
    let bytes = std::mem::take(connection.channel.get_peer_output());
    if !has_written && is_loading(&bytes) {
        let line = bytes[1..]
            .split(|&byte| byte == b'\r')
            .next()
            .unwrap_or_default();
        return Err(Refusal::Failed(String::from_utf8_lossy(line).into()));
    }
    // A store that has stopped serving no longer tells the position of the reads.
    let position = match connection.server.node.get_serving_store() {
        Ok(store) => store.get_cursor().position,
        Err(_) if has_written => connection.channel.replies.get_last_write_position(),
        Err(_) => return Err(Refusal::NotServing),
    };
    let bytes = bytes.into();
    Ok(Answer { bytes, position })
}

impl Connection {
    /// Returns whether a write was submitted.
    async fn execute_batch(&mut self) -> Result<bool, CloseReason> {
        let (mut has_written, limits) = (false, RequestLimits::UNLIMITED);
        let mut slice_start = Instant::now();
        if self.channel.input.is_empty() {
            self.submit_barrier().await?;
        }
        while (self.request_parser).parse_request(
            &mut self.channel.input,
            limits,
            &mut self.arguments,
        )? {
            let request = self.command_parser.parse_command(&self.arguments);
            self.execute_here(request).await?;
            self.arguments.clear();
            has_written |= self.channel.replies.get_pending_write_count() > 0;
            if self.channel.input.is_empty() {
                break;
            }
            let output = self.channel.get_peer_output();
            // A transaction is alone in its batch, and the sender has replied to all but its `EXEC`.
            if self.transaction.is_some() {
                output.clear();
            } else if output.len() >= MAX_REPLY_BYTES {
                break;
            }
            if let Some(turn) = &self.channel.turn {
                slice_start = turn.start_time;
            }
            if slice_start.elapsed() > TIME_SLICE {
                self.channel.yield_to_other_connections().await?;
                slice_start = Instant::now();
            }
        }
        self.channel.finish_writes().await?;
        Ok(has_written)
    }
}
