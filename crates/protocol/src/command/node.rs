//! Parses the commands that report on, or operate, the node and its cluster.

use super::arguments::{Arguments, create_unsupported_error};
use bytes::Bytes;
use std::time::Duration;
use vecgraft_model::{CommandError, NodeAddress};

/// Each pattern is compiled on an event loop, which takes up to 2 ms.
const MAX_CONFIG_PATTERN_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq)]
pub enum SentinelQuery {
    Masters,
    Master,
    MasterAddress,
    Replicas,
    Sentinels,
}

#[derive(Clone, Debug, PartialEq)]
pub enum NodeCommand {
    Info {
        sections: Vec<Bytes>,
    },
    Role,
    Time,
    /// `NODES`: the status of every node of the cluster, as JSON.
    ListNodes,
    ListClients,
    KillClient {
        client_id: u64,
    },
    GetConfig {
        patterns: Vec<Bytes>,
    },
    ListModules,
    /// `service_name` is `None` only for `SentinelQuery::Masters`.
    Sentinel {
        query: SentinelQuery,
        service_name: Option<Bytes>,
    },
    Wait {
        replica_count: usize,
        timeout: Option<Duration>,
    },
    /// `INIT`: creates the cluster.
    Initialize,
    Failover {
        target: Option<NodeAddress>,
    },
    ForceFailover {
        discards_writes: bool,
    },
    AddVoter(NodeAddress),
    RemoveVoters(Vec<NodeAddress>),
    Backup {
        name: String,
    },
    Save,
    Shutdown,
}

/// Returns `None` if `name` is not a node command.
pub(super) fn parse_node_command(
    name: &str,
    arguments: &mut Arguments,
) -> Result<Option<NodeCommand>, CommandError> {
    Ok(Some(match name {
        "INFO" => NodeCommand::Info {
            sections: arguments.take_rest().to_vec(),
        },
        "ROLE" => NodeCommand::Role,
        "TIME" => NodeCommand::Time,
        "NODES" => NodeCommand::ListNodes,
        "SENTINEL" => parse_sentinel(arguments)?,
        "WAIT" => {
            let replica_count = arguments.take_number("replica count", 0..=usize::MAX)?;
            let timeout_ms = arguments.take_number("timeout", 0..=u64::from(u32::MAX))?;
            let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms));
            NodeCommand::Wait {
                replica_count,
                timeout,
            }
        }
        "FAILOVER" if arguments.skip_keyword("FORCE") => NodeCommand::ForceFailover {
            discards_writes: arguments.skip_keyword("DISCARD"),
        },
        "FAILOVER" if arguments.skip_keyword("TO") => NodeCommand::Failover {
            target: Some(take_address(arguments)?),
        },
        "FAILOVER" => NodeCommand::Failover { target: None },
        "REPLICAOF" | "SLAVEOF"
            if arguments.skip_keyword("NO") && arguments.skip_keyword("ONE") =>
        {
            NodeCommand::ForceFailover {
                discards_writes: false,
            }
        }
        "REPLICAOF" | "SLAVEOF" => {
            return Err(CommandError::Invalid(format!(
                "{name} with an address is not supported: restart the node with --replica-of"
            )));
        }
        "BACKUP" => NodeCommand::Backup {
            name: arguments.take_word("backup name")?,
        },
        "INIT" => NodeCommand::Initialize,
        "SAVE" => NodeCommand::Save,
        "SHUTDOWN" => NodeCommand::Shutdown,
        "CLIENT" | "CONFIG" | "MODULE" | "VOTER" => {
            match (name, &*arguments.take_keyword("subcommand")?) {
                ("CLIENT", "LIST") => NodeCommand::ListClients,
                ("CLIENT", "KILL") if arguments.skip_keyword("ID") => NodeCommand::KillClient {
                    client_id: arguments.take_number("ID", 0..=u64::MAX)?,
                },
                ("CLIENT", "KILL") => {
                    return Err(create_unsupported_error("CLIENT KILL without ID"));
                }
                ("CONFIG", "GET") => parse_get_config(arguments)?,
                ("MODULE", "LIST") => NodeCommand::ListModules,
                ("VOTER", "ADD") => NodeCommand::AddVoter(take_address(arguments)?),
                ("VOTER", "REMOVE") => {
                    let mut addresses = vec![take_address(arguments)?];
                    while !arguments.is_empty() {
                        addresses.push(take_address(arguments)?);
                    }
                    NodeCommand::RemoveVoters(addresses)
                }
                (_, subcommand) => {
                    return Err(create_unsupported_error(format_args!(
                        "{name} {subcommand}"
                    )));
                }
            }
        }
        _ => return Ok(None),
    }))
}

fn parse_get_config(arguments: &mut Arguments) -> Result<NodeCommand, CommandError> {
    let patterns = arguments.take_list("parameter")?;
    if patterns.len() > MAX_CONFIG_PATTERN_COUNT {
        return Err(CommandError::Invalid(format!(
            "CONFIG GET has {} patterns: expected at most {MAX_CONFIG_PATTERN_COUNT}",
            patterns.len()
        )));
    }
    Ok(NodeCommand::GetConfig { patterns })
}

fn parse_sentinel(arguments: &mut Arguments) -> Result<NodeCommand, CommandError> {
    let query = match &*arguments.take_keyword("subcommand")? {
        "MASTERS" => SentinelQuery::Masters,
        "MASTER" => SentinelQuery::Master,
        "GET-MASTER-ADDR-BY-NAME" => SentinelQuery::MasterAddress,
        "REPLICAS" | "SLAVES" => SentinelQuery::Replicas,
        "SENTINELS" => SentinelQuery::Sentinels,
        other => return Err(create_unsupported_error(format_args!("SENTINEL {other}"))),
    };
    let service_name = match query {
        SentinelQuery::Masters => None,
        _ => Some(arguments.take_bytes("service name")?),
    };
    Ok(NodeCommand::Sentinel {
        query,
        service_name,
    })
}

fn take_address(arguments: &mut Arguments) -> Result<NodeAddress, CommandError> {
    let host = arguments.take_word("host")?;
    let port = arguments.take_number("port", 1..=u16::MAX)?;
    Ok(match host.parse::<std::net::Ipv6Addr>() {
        Ok(_) => format!("[{host}]:{port}"),
        Err(_) => format!("{host}:{port}"),
    })
}
