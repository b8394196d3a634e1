//! Executes the requests of one connection that need data or the cluster.

use crate::clients::Client;
use crate::node_commands::{NodeReply, execute_node_command};
use crate::reads;
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason, WriteRequest};
use crate::sentinel::is_writing_to_former_primary;
use crate::server::Server;
use bytes::Bytes;
use std::io;
use std::sync::Arc;
use vecgraft_model::{CommandError, NodeRole};
use vecgraft_protocol::NodeCommand;

pub use vecgraft_cluster::PendingWrite;

/// What the backend knows of one connection.
#[derive(Default)]
pub struct BackendSession {}

impl BackendSession {
    /// Writes the reply to `request`, or takes it and defers the reply to `flush_reads`. The earlier
    /// writes of the connection have finished.
    pub fn execute_reads<'a>(
        &'a mut self,
        server: &'a Arc<Server>,
        requester: &'a mut impl Requester,
        request: &'a mut ReadRequest,
    ) -> impl Future<Output = Result<(), CloseReason>> {
        reads::execute_reads(server, requester, request)
    }

    /// Writes every deferred reply. It is called, if there is one, before any request that is no read and
    /// before the connection waits for input.
    pub async fn flush_reads(
        &mut self,
        _server: &Arc<Server>,
        _requester: &mut impl Requester,
    ) -> Result<(), CloseReason> {
        Ok(())
    }

    /// Waits until `request` can be submitted. The inner error is its reply.
    pub async fn prepare_write(
        &mut self,
        server: &Arc<Server>,
        requester: &mut impl Requester,
        request: &WriteRequest,
    ) -> Result<Result<(), CommandError>, CloseReason> {
        let result = reads::wait_for_position(server, requester, request.min_position).await?;
        if result.is_ok() {
            let capacity = server.node.wait_for_write_capacity();
            requester.wait_for(WaitReason::Other, capacity).await?;
        }
        Ok(result)
    }

    /// The writes of all connections take effect in the order of these calls.
    pub fn submit_write(
        &mut self,
        server: &Arc<Server>,
        _client: &Arc<Client>,
        request: WriteRequest,
    ) -> PendingWrite {
        server.node.submit(request.transaction, request.byte_count)
    }

    pub async fn execute_node_command(
        &mut self,
        server: &Arc<Server>,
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
}

impl Server {
    /// While this is true, no read gets an error that makes a client resend its pipeline.
    pub fn is_accepting_writes(&self) -> bool {
        self.node.is_accepting_writes()
    }

    /// Returns the role that `HELLO` reports.
    pub fn is_primary(&self) -> bool {
        self.node.get_status().role == NodeRole::Primary
    }

    /// Returns whether `client`, which is about to write, must reconnect to find the primary.
    pub fn must_disconnect_writer(&self, client: &Client) -> bool {
        is_writing_to_former_primary(self, client)
    }

    /// Returns whether the backend calls `Client::has_input_ended`, which takes a second descriptor.
    pub fn watches_client_input(&self) -> bool {
        false
    }
}
