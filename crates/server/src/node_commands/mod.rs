//! Executes the commands that report on, or operate, the node and its cluster.

mod background_save;
mod backup;
pub mod info;
pub mod info_text;
pub mod process;

use crate::clients::Client;
use crate::sentinel;
use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use vecgraft_model::{CommandError, NodeRole, Position, Reply, ServingState};
use vecgraft_protocol::{NodeCommand, build_map, build_text};
use vecgraft_transport::split_address;

/// The Redis release whose commands and reply shapes vecgraft follows. Clients check it.
pub const REDIS_VERSION: &str = "8.4.0";
/// The matching release of the Redis query engine.
const SEARCH_MODULE_VERSION: i64 = 80400;

pub enum NodeReply {
    Value(Reply),
    /// Lines for display.
    Text(String),
}

/// Returns whether `command` can wait for the writes of all connections.
pub fn may_hand_over(command: &NodeCommand) -> bool {
    matches!(
        command,
        NodeCommand::Failover { .. } | NodeCommand::RemoveVoters(_)
    )
}

/// `written_position` is the position of the connection's last write.
pub async fn execute_node_command(
    server: Arc<Server>,
    client_id: u64,
    command: NodeCommand,
    written_position: Position,
) -> Result<NodeReply, CommandError> {
    let (server, node) = (&*server, &server.node);
    let client = server.clients.find_client(client_id);
    let client = client.ok_or_else(|| CommandError::Invalid("the connection has closed".into()))?;
    Ok(NodeReply::Value(match command {
        NodeCommand::Info { sections } => {
            return Ok(NodeReply::Text(info::format_info(
                server, &client, &sections,
            )));
        }
        NodeCommand::ListClients => return Ok(NodeReply::Text(process::list_clients(server))),
        NodeCommand::ListNodes => return Ok(NodeReply::Text(format_nodes_as_json(server))),
        NodeCommand::KillClient { client_id } => process::kill_client(server, client_id),
        NodeCommand::Role => describe_role(server, &client),
        NodeCommand::Time => process::get_time(),
        NodeCommand::GetConfig { patterns } => process::get_config(server, &patterns),
        NodeCommand::SetConfig(changes) => process::set_config(server, &changes),
        NodeCommand::SlowLog(command) => server.slow_log.execute_command(command),
        NodeCommand::ListModules => list_modules(),
        NodeCommand::Sentinel {
            query,
            service_name,
        } => sentinel::answer_query(server, query, service_name.as_deref())?,
        NodeCommand::Wait {
            replica_count,
            timeout,
        } => {
            let timeout = timeout.unwrap_or(Duration::MAX);
            Reply::Integer(
                node.wait_for_replicas(written_position, replica_count, timeout)
                    .await as i64,
            )
        }
        NodeCommand::Initialize => node.initialize_cluster().await.map(|()| Reply::OK)?,
        NodeCommand::FinalizeUpgrade => Reply::Integer(node.finalize_upgrade().await?.0.into()),
        NodeCommand::Failover { target } => {
            // Like `CLIENT KILL`, the demotion spares the connection that causes it.
            client.expects_primary.store(false, Relaxed);
            server.run_handover(node.fail_over(target)).await?;
            sentinel::check_demotion(server);
            Reply::OK
        }
        NodeCommand::ForceFailover { discards_writes } => Reply::Status(
            match node
                .force_failover(discards_writes)
                .await?
                .may_miss_acknowledged_writes
            {
                true => "OK acknowledged writes may be missing",
                false => {
                    "OK every acknowledged write is present, unless the other voter was forced too"
                }
            },
        ),
        NodeCommand::AddVoter(address) => node.add_voter(address).await.map(|()| Reply::OK)?,
        NodeCommand::RemoveVoters(addresses) => {
            if addresses.contains(&node.get_status().address) {
                client.expects_primary.store(false, Relaxed);
                server.run_handover(node.remove_voters(addresses)).await?;
            } else {
                node.remove_voters(addresses).await?;
            }
            Reply::OK
        }
        NodeCommand::Backup { name } => {
            let (directory, position) = node.write_backup(&name).await?;
            build_map([
                ("directory", build_text(directory.display())),
                ("position", Reply::Integer(position.0 as i64)),
            ])
        }
        NodeCommand::StartBackup { name } => backup::start_backup(server, name).await?,
        NodeCommand::CancelBackup => backup::cancel_backup(server)?,
        NodeCommand::Save => node.write_checkpoint().await.map(|()| Reply::OK)?,
        NodeCommand::BackgroundSave => background_save::start_background_save(node.clone()).await?,
        NodeCommand::Shutdown => {
            server.shutdown.cancel();
            Reply::OK
        }
    }))
}

pub fn format_nodes_as_json(server: &Server) -> String {
    serde_json::to_string(&server.node.list_nodes()).expect("NodeStatus is valid JSON")
}

pub fn list_modules() -> Reply {
    Reply::Array(vec![build_map([
        ("name", build_text("search")),
        ("ver", Reply::Integer(SEARCH_MODULE_VERSION)),
    ])])
}

fn describe_role(server: &Server, client: &Client) -> Reply {
    let status = server.node.get_status();
    sentinel::record_role_reply(server, client, &status);
    let position = Reply::Integer(status.position.0 as i64);
    if status.role == NodeRole::Primary {
        let replicas = server
            .node
            .list_nodes()
            .into_iter()
            .filter(|node| node.address != status.address && node.is_reachable());
        let entries = replicas.map(|replica| {
            let (host, port) = split_address(&replica.address);
            Reply::Array(vec![
                build_text(host),
                build_text(port),
                build_text(replica.position),
            ])
        });
        return Reply::Array(vec![
            build_text("master"),
            position,
            Reply::Array(entries.collect()),
        ]);
    }
    let (host, port) = status
        .primary_address
        .as_deref()
        .map_or(("?", "0"), split_address);
    let link_state = match (&status.primary_address, status.state) {
        (None, _) => "connect",
        (Some(_), ServingState::Serving) => "connected",
        (Some(_), _) => "sync",
    };
    let port = Reply::Integer(port.parse().unwrap_or(0));
    Reply::Array(vec![
        build_text("slave"),
        build_text(host),
        port,
        build_text(link_state),
        position,
    ])
}
