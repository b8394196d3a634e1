//! The router as its connections see it.

use super::commands::{execute_router_command, wait_for_replicas};
use super::reads::{RoutedReads, wait_for_position};
use super::state::Router;
use super::status::format_info;
use super::writes::{ClientInput, RoutedWrite, submit_write};
use crate::backend::Backend;
use crate::clients::Client;
use crate::node_commands::NodeReply;
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason, WriteRequest, has_reads};
use crate::sentinel::SentinelEvent;
use crate::server::Server;
use crate::write_order::RecentWrites;
use bytes::Bytes;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::broadcast;
use vecgraft_model::{CommandError, Position};
use vecgraft_protocol::NodeCommand;

#[derive(Default)]
pub struct RouterSession {
    reads: RoutedReads,
    /// Of the write between `prepare_write` and `submit_write`.
    write_arrival_time: Option<Instant>,
    input: Option<Arc<ClientInput>>,
}

impl Backend for Router {
    type Session = RouterSession;
    type PendingWrite = RoutedWrite;

    const WATCHES_CLIENT_INPUT: bool = true;

    fn execute_reads(
        server: &Arc<Server<Self>>,
        session: &mut RouterSession,
        requester: &mut impl Requester,
        request: &mut ReadRequest,
    ) -> impl Future<Output = Result<(), CloseReason>> {
        session.reads.execute_reads(server, requester, request)
    }

    fn flush_reads(
        server: &Arc<Server<Self>>,
        session: &mut RouterSession,
        requester: &mut impl Requester,
    ) -> impl Future<Output = Result<(), CloseReason>> {
        session.reads.flush_reads(server, requester)
    }

    async fn prepare_write(
        server: &Arc<Server<Self>>,
        session: &mut RouterSession,
        requester: &mut impl Requester,
        request: &WriteRequest,
    ) -> Result<Result<(), CommandError>, CloseReason> {
        let arrival_time = *session.write_arrival_time.insert(Instant::now());
        if has_reads(&request.transaction)
            && let Err(error) = (session.reads).check_history(server, requester.get_loop_index())
        {
            return Ok(Err(error));
        }
        if let Some(position @ Position(1..)) = request.min_position {
            let wait = Box::pin(wait_for_position(
                server,
                requester.get_loop_index(),
                position,
            ));
            if let Err(error) = requester.wait_for(WaitReason::Data, wait).await? {
                return Ok(Err(error));
            }
        }
        let capacity = server.node.writes.wait_for_capacity(arrival_time);
        requester.wait_for(WaitReason::Other, capacity).await
    }

    /// The relay and the primary check the writes of other paths.
    fn record_unknown_writes(
        _server: &Server<Self>,
        _writes: &mut RecentWrites,
    ) -> Result<(), CommandError> {
        Ok(())
    }

    fn submit_write(
        server: &Arc<Server<Self>>,
        session: &mut RouterSession,
        client: &Arc<Client>,
        request: WriteRequest,
    ) -> RoutedWrite {
        let arrival_time = session
            .write_arrival_time
            .take()
            .expect("prepare_write precedes submit_write");
        let input = session.input.get_or_insert_with(|| {
            let positions = session.reads.positions.clone();
            ClientInput::new(client.clone(), request.conflict_start, positions)
        });
        submit_write(&server.node.writes, input.clone(), &request, arrival_time)
    }

    async fn execute_node_command(
        server: &Arc<Server<Self>>,
        session: &mut RouterSession,
        requester: &mut impl Requester,
        _client_id: u64,
        command: NodeCommand,
        _encoded: Bytes,
    ) -> Result<Result<NodeReply, CommandError>, CloseReason> {
        (server.node).record_position(requester.get_written_position());
        match command {
            NodeCommand::Wait {
                replica_count,
                timeout,
            } => {
                let wait = wait_for_replicas(
                    &server.node,
                    &session.reads.positions,
                    replica_count,
                    timeout,
                );
                requester.wait_for(WaitReason::Blocked, wait).await.map(Ok)
            }
            NodeCommand::Info { sections } => {
                let info = format_info(server, requester.get_loop_index(), &sections);
                Ok(Ok(NodeReply::Text(
                    requester.wait_for(WaitReason::Other, info).await?,
                )))
            }
            command => Ok(execute_router_command(server, command)),
        }
    }

    /// A client has no other address to try, so a resend could only repeat its writes.
    fn is_accepting_writes(_server: &Server<Self>) -> bool {
        true
    }

    fn is_primary(_server: &Server<Self>) -> bool {
        true
    }

    fn must_disconnect_writer(_server: &Server<Self>, _client: &Client) -> bool {
        false
    }

    fn accept_peer(_server: &Arc<Server<Self>>, socket: std::net::TcpStream) {
        tracing::debug!(address = ?socket.peer_addr(), "a node or a router took this router for a node");
    }

    fn subscribe_to_events(server: &Server<Self>) -> broadcast::Receiver<SentinelEvent> {
        server.node.events.subscribe()
    }
}
