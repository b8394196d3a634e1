//! Executes the commands that report on a router or its cluster.

use super::state::Router;
use crate::http::StatusPages;
use crate::node_commands::{NodeReply, list_modules, process};
use crate::server::Server;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use vecgraft_forwarding::ConnectionPositions;
use vecgraft_model::{CommandError, Reply};
use vecgraft_protocol::{NodeCommand, build_text};

const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn execute_router_command(
    server: &Server<Router>,
    command: NodeCommand,
) -> Result<NodeReply, CommandError> {
    Ok(NodeReply::Value(match command {
        NodeCommand::ListClients => return Ok(NodeReply::Text(process::list_clients(server))),
        NodeCommand::ListNodes => return Ok(NodeReply::Text(server.format_nodes())),
        NodeCommand::KillClient { client_id } => process::kill_client(server, client_id),
        NodeCommand::Time => process::get_time(),
        NodeCommand::GetConfig { patterns } => process::get_config(server, &patterns),
        NodeCommand::SetConfig(changes) => process::set_config(server, &changes),
        NodeCommand::SlowLog(command) => server.slow_log.execute_command(command),
        NodeCommand::ListModules => list_modules(),
        NodeCommand::Role => {
            let position = server.node.get_position();
            Reply::Array(vec![
                build_text("master"),
                Reply::Integer(position.0 as i64),
                Reply::Array(Vec::new()),
            ])
        }
        NodeCommand::Shutdown => {
            server.shutdown.cancel();
            Reply::OK
        }
        _ => {
            let primary = server.node.cluster.lock_view().select_routes().primary;
            return Err(CommandError::Invalid(format!(
                "this is a router: send the command to a node; the primary is {}",
                primary.map_or("unknown".to_owned(), |target| target.address)
            )));
        }
    }))
}

/// Executes `WAIT` for the connection of `positions`.
pub(super) async fn wait_for_replicas(
    router: &Router,
    positions: &Mutex<ConnectionPositions>,
    replica_count: usize,
    timeout: Option<Duration>,
) -> NodeReply {
    let start_time = Instant::now();
    loop {
        let count = {
            let (view, mut positions) = (router.cluster.lock_view(), positions.lock());
            positions.follow_history(view.get_abandoned_positions());
            (positions.get_written_position()).map(|position| view.count_replicas(position))
        };
        let Some(count) = count else {
            return NodeReply::Value(Reply::Integer(0));
        };
        if count >= replica_count || timeout.is_some_and(|timeout| start_time.elapsed() >= timeout)
        {
            return NodeReply::Value(Reply::Integer(count as i64));
        }
        tokio::time::sleep(REPLICA_POLL_INTERVAL).await;
    }
}
