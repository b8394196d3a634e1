//! Parses the commands that report on, or operate, the node and its cluster.

use super::arguments::{Arguments, create_unsupported_error, create_value_error};
use bytes::Bytes;
use std::time::Duration;
use vecgraft_model::{CommandError, NodeAddress};

/// Each pattern is compiled on an event loop, which takes up to 2 ms.
const MAX_CONFIG_PATTERN_COUNT: usize = 64;
/// An entry takes up to 8 KB.
const MAX_SLOW_LOG_ENTRY_COUNT: usize = 1024;
/// As in Redis.
const DEFAULT_SLOW_LOG_REPLY_COUNT: i64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SlowLogCommand {
    Get { max_count: usize },
    Count,
    Reset,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ConfigChange {
    SlowLogThresholdUs(i64),
    SlowLogEntryLimit(usize),
}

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
    SetConfig(Vec<ConfigChange>),
    SlowLog(SlowLogCommand),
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
    /// `UPGRADE FINALIZE`: raises the cluster version.
    FinalizeUpgrade,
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
    /// `BACKUP.START`: a backup to the node's repository.
    StartBackup {
        name: Option<String>,
    },
    CancelBackup,
    Save,
    BackgroundSave,
    Shutdown,
}

type ParsedCommand = Result<NodeCommand, CommandError>;

pub(super) fn parse_background_save(
    arguments: &mut Arguments,
) -> Result<NodeCommand, CommandError> {
    arguments.skip_keyword("SCHEDULE");
    Ok(NodeCommand::BackgroundSave)
}

pub(super) fn parse_start_backup(arguments: &mut Arguments) -> ParsedCommand {
    let name = (!arguments.is_empty()).then(|| arguments.take_word("backup name"));
    Ok(NodeCommand::StartBackup {
        name: name.transpose()?,
    })
}

pub(super) fn parse_wait(arguments: &mut Arguments) -> ParsedCommand {
    let replica_count = arguments.take_number("replica count", 0..=usize::MAX)?;
    let timeout_ms = arguments.take_number("timeout", 0..=u64::from(u32::MAX))?;
    let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms));
    Ok(NodeCommand::Wait {
        replica_count,
        timeout,
    })
}

pub(super) fn parse_failover(arguments: &mut Arguments) -> ParsedCommand {
    if arguments.skip_keyword("FORCE") {
        let discards_writes = arguments.skip_keyword("DISCARD");
        return Ok(NodeCommand::ForceFailover { discards_writes });
    }
    let target = arguments
        .skip_keyword("TO")
        .then(|| take_address(arguments))
        .transpose()?;
    Ok(NodeCommand::Failover { target })
}

pub(super) fn parse_replica_of(arguments: &mut Arguments, name: &str) -> ParsedCommand {
    match arguments.skip_keyword("NO") && arguments.skip_keyword("ONE") {
        true => Ok(NodeCommand::ForceFailover {
            discards_writes: false,
        }),
        false => Err(CommandError::Invalid(format!(
            "{name} with an address is not supported: restart the node with --replica-of"
        ))),
    }
}

pub(super) fn parse_remove_voters(arguments: &mut Arguments) -> ParsedCommand {
    let mut addresses = vec![take_address(arguments)?];
    while !arguments.is_empty() {
        addresses.push(take_address(arguments)?);
    }
    Ok(NodeCommand::RemoveVoters(addresses))
}

pub(super) fn parse_kill_client(arguments: &mut Arguments) -> ParsedCommand {
    if !arguments.skip_keyword("ID") {
        return Err(create_unsupported_error("CLIENT KILL without ID"));
    }
    let client_id = arguments.take_number("ID", 0..=u64::MAX)?;
    Ok(NodeCommand::KillClient { client_id })
}

pub(super) fn parse_get_config(arguments: &mut Arguments) -> ParsedCommand {
    let patterns = arguments.take_list("parameter")?;
    if patterns.len() > MAX_CONFIG_PATTERN_COUNT {
        return Err(CommandError::Invalid(format!(
            "CONFIG GET has {} patterns: expected at most {MAX_CONFIG_PATTERN_COUNT}",
            patterns.len()
        )));
    }
    Ok(NodeCommand::GetConfig { patterns })
}

pub(super) fn parse_set_config(arguments: &mut Arguments) -> ParsedCommand {
    let mut changes = Vec::new();
    while changes.is_empty() || !arguments.is_empty() {
        let parameter = arguments.take_borrowed("parameter")?;
        changes.push(match &parameter.to_ascii_lowercase()[..] {
            b"slowlog-log-slower-than" => ConfigChange::SlowLogThresholdUs(
                arguments.take_number("slowlog-log-slower-than", -1..=i64::MAX)?,
            ),
            b"slowlog-max-len" => ConfigChange::SlowLogEntryLimit(
                arguments.take_number("slowlog-max-len", 0..=MAX_SLOW_LOG_ENTRY_COUNT)?,
            ),
            _ => {
                let expected = "slowlog-log-slower-than or slowlog-max-len; the others are flags";
                return Err(create_value_error(
                    "CONFIG SET parameter",
                    parameter,
                    expected,
                ));
            }
        });
    }
    Ok(NodeCommand::SetConfig(changes))
}

pub(super) fn parse_get_slow_log(arguments: &mut Arguments) -> ParsedCommand {
    let count = match arguments.is_empty() {
        true => DEFAULT_SLOW_LOG_REPLY_COUNT,
        false => arguments.take_number("count", -1..=i64::MAX)?,
    };
    let max_count = usize::try_from(count).unwrap_or(usize::MAX);
    Ok(NodeCommand::SlowLog(SlowLogCommand::Get { max_count }))
}

pub(super) fn parse_sentinel(arguments: &mut Arguments, query: SentinelQuery) -> ParsedCommand {
    let service_name = match query {
        SentinelQuery::Masters => None,
        _ => Some(arguments.take_bytes("service name")?),
    };
    Ok(NodeCommand::Sentinel {
        query,
        service_name,
    })
}

pub(super) fn take_address(arguments: &mut Arguments) -> Result<NodeAddress, CommandError> {
    let host = arguments.take_word("host")?;
    let port = arguments.take_number("port", 1..=u16::MAX)?;
    Ok(match host.parse::<std::net::Ipv6Addr>() {
        Ok(_) => format!("[{host}]:{port}"),
        Err(_) => format!("{host}:{port}"),
    })
}
