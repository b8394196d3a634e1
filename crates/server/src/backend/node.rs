//! The backend of a node: its own store and write queue.

use super::{Backend, PendingWrite};
use crate::clients::Client;
use crate::forwarding::{self, ForwardingSession};
use crate::node_commands::{NodeReply, execute_node_command};
use crate::reads;
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason, WriteRequest};
use crate::sentinel::{SentinelEvent, is_writing_to_former_primary, subscribe_to_events};
use crate::server::Server;
use crate::write_order::RecentWrites;
use bytes::Bytes;
use std::io;
use std::sync::Arc;
use tokio::sync::broadcast;
use vecgraft_cluster::Node;
use vecgraft_model::{CommandError, NodeRole};
use vecgraft_protocol::NodeCommand;

impl PendingWrite for vecgraft_cluster::PendingWrite {
    fn from_error(error: CommandError) -> Self {
        Self::from_error(error)
    }

    fn get_refusal(&self) -> Option<&CommandError> {
        self.get_refusal()
    }
}

impl Backend for Arc<Node> {
    type Session = ForwardingSession;
    type PendingWrite = vecgraft_cluster::PendingWrite;

    const WATCHES_CLIENT_INPUT: bool = false;

    fn execute_reads(
        server: &Arc<Server>,
        session: &mut ForwardingSession,
        requester: &mut impl Requester,
        request: &mut ReadRequest,
    ) -> impl Future<Output = Result<(), CloseReason>> {
        session.execute_reads(server, requester, request)
    }

    async fn flush_reads(
        server: &Arc<Server>,
        session: &mut ForwardingSession,
        requester: &mut impl Requester,
    ) -> Result<(), CloseReason> {
        session.flush_reads(server, requester).await
    }

    async fn prepare_write(
        server: &Arc<Server>,
        _session: &mut ForwardingSession,
        requester: &mut impl Requester,
        request: &WriteRequest,
    ) -> Result<Result<(), CommandError>, CloseReason> {
        let result = reads::wait_for_position(server, requester, request.min_position).await?;
        if result.is_ok() {
            let reservations = &server.forwarding.write_server.reservations;
            let turn = async {
                (reservations.wait_for_keys(&request.scope, request.arrival_bound)).await;
                server.node.wait_for_write_capacity().await;
            };
            requester.wait_for(WaitReason::Other, turn).await?;
        }
        Ok(result)
    }

    fn record_unknown_writes(
        server: &Server,
        writes: &mut RecentWrites,
    ) -> Result<(), CommandError> {
        writes.record_unknown_writes(server.node.get_leadership_start()?);
        Ok(())
    }

    fn submit_write(
        server: &Arc<Server>,
        _session: &mut ForwardingSession,
        _client: &Arc<Client>,
        request: WriteRequest,
    ) -> Self::PendingWrite {
        server.node.submit(request.transaction, request.byte_count)
    }

    async fn execute_node_command(
        server: &Arc<Server>,
        _session: &mut ForwardingSession,
        requester: &mut impl Requester,
        client_id: u64,
        command: NodeCommand,
        _encoded: Bytes,
    ) -> Result<Result<NodeReply, CommandError>, CloseReason> {
        let can_block = matches!(command, NodeCommand::Wait { .. });
        let written_position = requester.get_written_position();
        let execution = execute_node_command(server.clone(), client_id, command, written_position);
        if can_block {
            return requester.wait_for(WaitReason::Blocked, execution).await;
        }
        // A task of its own, so that a broken connection cannot interrupt a failover halfway.
        let task = tokio::spawn(execution);
        Ok((requester.wait_for(WaitReason::Other, task).await?).map_err(io::Error::from)?)
    }

    fn is_accepting_writes(server: &Server) -> bool {
        server.node.is_accepting_writes()
    }

    fn is_primary(server: &Server) -> bool {
        server.node.get_status().role == NodeRole::Primary
    }

    fn must_disconnect_writer(server: &Server, client: &Client) -> bool {
        is_writing_to_former_primary(server, client)
    }

    fn accept_peer(server: &Arc<Server>, socket: std::net::TcpStream) {
        let link_server = server.clone();
        (server.node).accept_peer(socket, |peer| forwarding::accept_peer(link_server, peer));
    }

    fn subscribe_to_events(server: &Server) -> broadcast::Receiver<SentinelEvent> {
        subscribe_to_events(server)
    }
}
