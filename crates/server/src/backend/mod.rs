//! Executes the requests that need data or the cluster. A connection works alike with every backend.

mod node;

use crate::clients::Client;
use crate::node_commands::NodeReply;
use crate::requester::{CloseReason, ReadRequest, Requester, WriteRequest};
use crate::sentinel::SentinelEvent;
use crate::server::Server;
use crate::write_order::RecentWrites;
use bytes::Bytes;
use std::sync::Arc;
use tokio::sync::broadcast;
use vecgraft_model::{CommandError, TransactionResult};
use vecgraft_protocol::NodeCommand;

/// Resolves once a write is committed or has failed. `CommandError::Timeout` is an unknown outcome, and
/// any other error means that it was not applied.
pub trait PendingWrite:
    Future<Output = Result<TransactionResult, CommandError>> + Send + Unpin + 'static
{
    fn from_error(error: CommandError) -> Self;

    /// Returns the error of a write that was refused without being queued.
    fn get_refusal(&self) -> Option<&CommandError>;
}

pub trait Backend: Send + Sized + Sync + 'static {
    /// What the backend knows of one connection.
    type Session: Default + Send;
    type PendingWrite: PendingWrite;

    /// Whether the backend calls `Client::has_input_ended`, which takes a second descriptor.
    const WATCHES_CLIENT_INPUT: bool;

    /// Writes the reply to `request`, or takes it and defers the reply to `flush_reads`. The earlier
    /// writes of the connection have finished.
    fn execute_reads(
        server: &Arc<Server<Self>>,
        session: &mut Self::Session,
        requester: &mut impl Requester,
        request: &mut ReadRequest,
    ) -> impl Future<Output = Result<(), CloseReason>> + Send;

    /// Writes every deferred reply. It is called, if there is one, before any request that is no read and
    /// before the connection waits for input.
    fn flush_reads(
        server: &Arc<Server<Self>>,
        session: &mut Self::Session,
        requester: &mut impl Requester,
    ) -> impl Future<Output = Result<(), CloseReason>> + Send;

    /// Waits until `request` can be submitted. The inner error is its reply.
    fn prepare_write(
        server: &Arc<Server<Self>>,
        session: &mut Self::Session,
        requester: &mut impl Requester,
        request: &WriteRequest,
    ) -> impl Future<Output = Result<Result<(), CommandError>, CloseReason>> + Send;

    /// Tells `writes` of those that another node may have accepted. The error refuses the next write.
    fn record_unknown_writes(
        server: &Server<Self>,
        writes: &mut RecentWrites,
    ) -> Result<(), CommandError>;

    /// The writes of all connections take effect in the order of these calls.
    fn submit_write(
        server: &Arc<Server<Self>>,
        session: &mut Self::Session,
        client: &Arc<Client>,
        request: WriteRequest,
    ) -> Self::PendingWrite;

    fn execute_node_command(
        server: &Arc<Server<Self>>,
        session: &mut Self::Session,
        requester: &mut impl Requester,
        client_id: u64,
        command: NodeCommand,
        encoded: Bytes,
    ) -> impl Future<Output = Result<Result<NodeReply, CommandError>, CloseReason>> + Send;

    /// While this is true, no read gets an error that makes a client resend its pipeline.
    fn is_accepting_writes(server: &Server<Self>) -> bool;

    /// Returns the role that `HELLO` reports.
    fn is_primary(server: &Server<Self>) -> bool;

    /// Returns whether `client`, which is about to write, must reconnect to find the primary.
    fn must_disconnect_writer(server: &Server<Self>, client: &Client) -> bool;

    /// Takes over a connection whose first, unread byte is `vecgraft_transport::PEER_MARKER`.
    fn accept_peer(server: &Arc<Server<Self>>, socket: std::net::TcpStream);

    fn subscribe_to_events(server: &Server<Self>) -> broadcast::Receiver<SentinelEvent>;
}
