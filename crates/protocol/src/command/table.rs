//! Describes each command once: its name, required role, keys, and kind with its parser.

use super::arguments::{Arguments, create_unsupported_error, create_value_error};
use super::unsupported::create_unknown_command_error;
use super::{
    NodeCommand, SentinelQuery, SessionCommand, SlowLogCommand, aggregate, data, hybrid, node,
    session,
};
use hashbrown::HashMap;
use std::sync::LazyLock;
use vecgraft_model::{CommandError, DataCommand, ExpiryTime, ReadCommand, WriteCommand};

#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    Data(DataCommand),
    Multi,
    Exec,
    Discard,
    Session(SessionCommand),
    Node(NodeCommand),
}

/// The least authority that a command needs. Each role includes those before it.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub enum Role {
    #[default]
    Unauthenticated,
    ReadOnly,
    ReadWrite,
    Operator,
}

impl Role {
    /// In ascending order. `role as usize` is an index into it.
    pub const ALL: [Self; 4] = [
        Self::Unauthenticated,
        Self::ReadOnly,
        Self::ReadWrite,
        Self::Operator,
    ];

    pub fn get_name(self) -> &'static str {
        ["unauthenticated", "read-only", "read-write", "operator"][self as usize]
    }
}

/// The data that a command reads or writes.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Keys {
    NoData,
    FirstArgument,
    AllArguments,
    /// Keys that it does not name, and possibly indexes.
    Keyspace,
    /// Indexes and aliases.
    Catalog,
    /// Those of the command that follows its own arguments.
    Nested,
}

type Parser<T> = fn(&mut Arguments) -> Result<T, CommandError>;

#[derive(Clone, Copy)]
pub(super) enum Kind {
    /// A read whose parser reuses its allocations.
    Search,
    Read(Parser<ReadCommand>),
    Write(Parser<WriteCommand>),
    Transaction(&'static Command),
    /// Concerns only its own connection.
    Session(Parser<SessionCommand>),
    /// Reports on, or operates, the node and its cluster.
    Node(Parser<NodeCommand>),
}

/// The name, with a space before a subcommand, and what the command is.
pub(super) struct CommandSpec(pub &'static str, pub Role, pub Keys, pub Kind);

/// The subcommands of one command are adjacent.
#[rustfmt::skip]
static COMMANDS: &[CommandSpec] = {
    use {CommandSpec as Spec, Keys::*, Kind::*, Role::*};
    &[
        Spec("FT.SEARCH",      ReadOnly,  Keyspace,      Search),
        Spec("FT.AGGREGATE",   ReadOnly,  Keyspace,      Read(aggregate::parse_aggregation)),
        Spec("FT.HYBRID",      ReadOnly,  Keyspace,      Read(hybrid::parse_hybrid_search)),
        Spec("FT.TAGVALS",     ReadOnly,  Keyspace,      Read(aggregate::parse_tag_values)),
        Spec("FT.PROFILE",     ReadOnly,  Keyspace,      Read(aggregate::parse_profile)),
        Spec("FT.INFO",        ReadOnly,  Catalog,       Read(data::parse_index_info)),
        Spec("FT._LIST",       ReadOnly,  Catalog,       Read(|_| Ok(ReadCommand::ListIndexes))),
        Spec("HGET",           ReadOnly,  FirstArgument, Read(data::parse_hash_get)),
        Spec("HMGET",          ReadOnly,  FirstArgument, Read(data::parse_hash_get_many)),
        Spec("HGETALL",        ReadOnly,  FirstArgument, Read(data::parse_hash_get_all)),
        Spec("HKEYS",          ReadOnly,  FirstArgument, Read(data::parse_hash_keys)),
        Spec("HVALS",          ReadOnly,  FirstArgument, Read(data::parse_hash_values)),
        Spec("HLEN",           ReadOnly,  FirstArgument, Read(data::parse_hash_length)),
        Spec("HEXISTS",        ReadOnly,  FirstArgument, Read(data::parse_hash_exists)),
        Spec("HSTRLEN",        ReadOnly,  FirstArgument, Read(data::parse_hash_value_length)),
        Spec("EXISTS",         ReadOnly,  AllArguments,  Read(data::parse_exists)),
        Spec("WATCH",          ReadOnly,  AllArguments,  Read(data::parse_watch)),
        Spec("TYPE",           ReadOnly,  FirstArgument, Read(data::parse_type)),
        Spec("TTL",            ReadOnly,  FirstArgument, Read(|arguments| data::parse_time_to_live(arguments, false))),
        Spec("PTTL",           ReadOnly,  FirstArgument, Read(|arguments| data::parse_time_to_live(arguments, true))),
        Spec("EXPIRETIME",     ReadOnly,  FirstArgument, Read(|arguments| data::parse_expiry_time(arguments, false))),
        Spec("PEXPIRETIME",    ReadOnly,  FirstArgument, Read(|arguments| data::parse_expiry_time(arguments, true))),
        Spec("SCAN",           ReadOnly,  Keyspace,      Read(data::parse_scan)),
        Spec("KEYS",           ReadOnly,  Keyspace,      Read(data::parse_keys)),
        Spec("DBSIZE",         ReadOnly,  Keyspace,      Read(|_| Ok(ReadCommand::DatabaseSize))),
        Spec("DEBUG DIGEST",   Operator,  Keyspace,      Read(|_| Ok(ReadCommand::Digest))),

        Spec("HSET",           ReadWrite, FirstArgument, Write(|arguments| data::parse_hash_set(arguments, false))),
        Spec("HMSET",          ReadWrite, FirstArgument, Write(|arguments| data::parse_hash_set(arguments, true))),
        Spec("HSETNX",         ReadWrite, FirstArgument, Write(data::parse_hash_set_if_absent)),
        Spec("HSETEX",         ReadWrite, FirstArgument, Write(data::parse_guarded_hash_set)),
        Spec("HDEL",           ReadWrite, FirstArgument, Write(data::parse_hash_delete)),
        Spec("HINCRBY",        ReadWrite, FirstArgument, Write(data::parse_hash_increment)),
        Spec("HINCRBYFLOAT",   ReadWrite, FirstArgument, Write(data::parse_hash_increment_float)),
        Spec("DEL",            ReadWrite, AllArguments,  Write(data::parse_delete)),
        Spec("UNLINK",         ReadWrite, AllArguments,  Write(data::parse_delete)),
        Spec("EXPIRE",         ReadWrite, FirstArgument, Write(|arguments| data::parse_expire(arguments, 1000, ExpiryTime::RelativeMs))),
        Spec("PEXPIRE",        ReadWrite, FirstArgument, Write(|arguments| data::parse_expire(arguments, 1, ExpiryTime::RelativeMs))),
        Spec("EXPIREAT",       ReadWrite, FirstArgument, Write(|arguments| data::parse_expire(arguments, 1000, ExpiryTime::UnixMs))),
        Spec("PEXPIREAT",      ReadWrite, FirstArgument, Write(|arguments| data::parse_expire(arguments, 1, ExpiryTime::UnixMs))),
        Spec("PERSIST",        ReadWrite, FirstArgument, Write(data::parse_persist)),
        Spec("WITHVERSION",    ReadWrite, Nested,        Write(parse_versioned_write)),
        Spec("_HSETUNCHECKED", ReadWrite, FirstArgument, Write(data::parse_unchecked_hash_set)),
        Spec("_UNCHANGED",     ReadWrite, Keyspace,      Write(data::parse_unchanged_check)),
        Spec("FLUSHALL",       Operator,  Keyspace,      Write(data::parse_flush_all)),
        Spec("FLUSHDB",        Operator,  Keyspace,      Write(data::parse_flush_all)),
        Spec("FT.CREATE",      Operator,  Catalog,       Write(data::parse_create_index)),
        Spec("FT.ALTER",       Operator,  Catalog,       Write(super::create_index::parse_alter_index)),
        Spec("FT.DROPINDEX",   Operator,  Keyspace,      Write(data::parse_drop_index)),
        Spec("FT.ALIASADD",    Operator,  Catalog,       Write(|arguments| data::parse_set_alias(arguments, false))),
        Spec("FT.ALIASUPDATE", Operator,  Catalog,       Write(|arguments| data::parse_set_alias(arguments, true))),
        Spec("FT.ALIASDEL",    Operator,  Catalog,       Write(data::parse_delete_alias)),

        Spec("MULTI",          ReadOnly,  NoData, Transaction(&Command::Multi)),
        Spec("EXEC",           ReadOnly,  NoData, Transaction(&Command::Exec)),
        Spec("DISCARD",        ReadOnly,  NoData, Transaction(&Command::Discard)),

        Spec("AUTH",     Unauthenticated, NoData, Session(session::parse_auth)),
        Spec("HELLO",    Unauthenticated, NoData, Session(session::parse_hello)),
        Spec("QUIT",     Unauthenticated, NoData, Session(|_| Ok(SessionCommand::Quit))),
        Spec("RESET",    Unauthenticated, NoData, Session(|_| Ok(SessionCommand::Reset))),
        Spec("ACL WHOAMI",     ReadOnly,  NoData, Session(|_| Ok(SessionCommand::GetUserName))),
        Spec("PING",           ReadOnly,  NoData, Session(|arguments| Ok(SessionCommand::Ping(arguments.take_optional().cloned())))),
        Spec("ECHO",           ReadOnly,  NoData, Session(|arguments| arguments.take_bytes("message").map(SessionCommand::Echo))),
        Spec("UNWATCH",        ReadOnly,  NoData, Session(|_| Ok(SessionCommand::Unwatch))),
        Spec("SELECT",         ReadOnly,  NoData, Session(session::parse_select)),
        Spec("SUBSCRIBE",      ReadOnly,  NoData, Session(|arguments| session::parse_subscribe(arguments, false))),
        Spec("PSUBSCRIBE",     ReadOnly,  NoData, Session(|arguments| session::parse_subscribe(arguments, true))),
        Spec("UNSUBSCRIBE",    ReadOnly,  NoData, Session(|arguments| session::parse_unsubscribe(arguments, false))),
        Spec("PUNSUBSCRIBE",   ReadOnly,  NoData, Session(|arguments| session::parse_unsubscribe(arguments, true))),
        Spec("FT.CURSOR READ", ReadOnly,  NoData, Session(aggregate::parse_cursor_read)),
        Spec("FT.CURSOR DEL",  ReadOnly,  NoData, Session(aggregate::parse_cursor_delete)),
        Spec("CLIENT ID",      ReadOnly,  NoData, Session(|_| Ok(SessionCommand::GetClientId))),
        Spec("CLIENT INFO",    ReadOnly,  NoData, Session(|_| Ok(SessionCommand::GetClientInfo))),
        Spec("CLIENT GETNAME", ReadOnly,  NoData, Session(|_| Ok(SessionCommand::GetClientName))),
        Spec("CLIENT SETNAME", ReadOnly,  NoData, Session(|arguments| session::take_client_name(arguments).map(SessionCommand::SetClientName))),
        Spec("CLIENT SETINFO", ReadOnly,  NoData, Session(session::parse_set_info)),

        Spec("CLIENT LIST",    Operator,  NoData, Node(|_| Ok(NodeCommand::ListClients))),
        Spec("CLIENT KILL",    Operator,  NoData, Node(node::parse_kill_client)),
        Spec("INFO",           ReadOnly,  NoData, Node(|arguments| Ok(NodeCommand::Info { sections: arguments.take_rest().to_vec() }))),
        Spec("ROLE",           ReadOnly,  NoData, Node(|_| Ok(NodeCommand::Role))),
        Spec("TIME",           ReadOnly,  NoData, Node(|_| Ok(NodeCommand::Time))),
        Spec("NODES",          ReadOnly,  NoData, Node(|_| Ok(NodeCommand::ListNodes))),
        Spec("WAIT",           ReadOnly,  NoData, Node(node::parse_wait)),
        Spec("CONFIG GET",     ReadOnly,  NoData, Node(node::parse_get_config)),
        Spec("CONFIG SET",     Operator,  NoData, Node(node::parse_set_config)),
        Spec("SLOWLOG GET",    Operator,  NoData, Node(node::parse_get_slow_log)),
        Spec("SLOWLOG LEN",    Operator,  NoData, Node(|_| Ok(NodeCommand::SlowLog(SlowLogCommand::Count)))),
        Spec("SLOWLOG RESET",  Operator,  NoData, Node(|_| Ok(NodeCommand::SlowLog(SlowLogCommand::Reset)))),
        Spec("MODULE LIST",    ReadOnly,  NoData, Node(|_| Ok(NodeCommand::ListModules))),
        Spec("INIT",           Operator,  NoData, Node(|_| Ok(NodeCommand::Initialize))),
        Spec("UPGRADE FINALIZE", Operator, NoData, Node(|_| Ok(NodeCommand::FinalizeUpgrade))),
        Spec("FAILOVER",       Operator,  NoData, Node(node::parse_failover)),
        Spec("REPLICAOF",      Operator,  NoData, Node(|arguments| node::parse_replica_of(arguments, "REPLICAOF"))),
        Spec("SLAVEOF",        Operator,  NoData, Node(|arguments| node::parse_replica_of(arguments, "SLAVEOF"))),
        Spec("VOTER ADD",      Operator,  NoData, Node(|arguments| node::take_address(arguments).map(NodeCommand::AddVoter))),
        Spec("VOTER REMOVE",   Operator,  NoData, Node(node::parse_remove_voters)),
        Spec("BACKUP",         Operator,  NoData, Node(|arguments| Ok(NodeCommand::Backup { name: arguments.take_word("backup name")? }))),
        Spec("BACKUP.START",   Operator,  NoData, Node(node::parse_start_backup)),
        Spec("BACKUP.CANCEL",  Operator,  NoData, Node(|_| Ok(NodeCommand::CancelBackup))),
        Spec("SAVE",           Operator,  NoData, Node(|_| Ok(NodeCommand::Save))),
        Spec("BGSAVE",         Operator,  NoData, Node(node::parse_background_save)),
        Spec("SHUTDOWN",       Operator,  NoData, Node(|_| Ok(NodeCommand::Shutdown))),

        Spec("SENTINEL MASTERS",   ReadOnly, NoData, Node(|arguments| node::parse_sentinel(arguments, SentinelQuery::Masters))),
        Spec("SENTINEL MASTER",    ReadOnly, NoData, Node(|arguments| node::parse_sentinel(arguments, SentinelQuery::Master))),
        Spec("SENTINEL REPLICAS",  ReadOnly, NoData, Node(|arguments| node::parse_sentinel(arguments, SentinelQuery::Replicas))),
        Spec("SENTINEL SLAVES",    ReadOnly, NoData, Node(|arguments| node::parse_sentinel(arguments, SentinelQuery::Replicas))),
        Spec("SENTINEL SENTINELS", ReadOnly, NoData, Node(|arguments| node::parse_sentinel(arguments, SentinelQuery::Sentinels))),
        Spec("SENTINEL GET-MASTER-ADDR-BY-NAME", ReadOnly, NoData, Node(|arguments| node::parse_sentinel(arguments, SentinelQuery::MasterAddress))),
    ]
};

static SPECS_BY_NAME: LazyLock<HashMap<&str, &[CommandSpec]>> = LazyLock::new(|| {
    (COMMANDS.chunk_by(|left, right| left.split_name().0 == right.split_name().0))
        .map(|specs| (specs[0].split_name().0, specs))
        .collect()
});

impl CommandSpec {
    /// The subcommand is empty if there is none.
    fn split_name(&self) -> (&'static str, &'static str) {
        self.0.split_once(' ').unwrap_or((self.0, ""))
    }
}

/// Takes all of `request`. Returns its command, and the arguments after the name and the subcommand.
pub(super) fn take_command<'a>(
    request: &mut Arguments<'a>,
) -> Result<(&'static CommandSpec, Arguments<'a>), CommandError> {
    let keyword = request.take_keyword("command")?;
    let (name, mut arguments) = (
        &*keyword,
        Arguments::new(keyword.original, request.take_rest()),
    );
    let spec = match SPECS_BY_NAME.get(name).copied() {
        None => return Err(create_unknown_command_error(&keyword)),
        Some([spec]) if spec.0.len() == name.len() => spec,
        Some(specs) => {
            let subcommand = &*arguments.take_keyword("subcommand")?;
            (specs.iter().find(|spec| spec.split_name().1 == subcommand))
                .ok_or_else(|| create_unsupported_error(format_args!("{name} {subcommand}")))?
        }
    };
    Ok((spec, arguments))
}

fn parse_versioned_write(request: &mut Arguments) -> Result<WriteCommand, CommandError> {
    let version = request.take_number("version", 0..=i64::MAX as u64)?;
    let (CommandSpec(name, role, keys, kind), mut arguments) = take_command(request)?;
    // Only the role of `WITHVERSION` is enforced, so the nested command must need no higher one.
    if let (Role::ReadWrite, Keys::FirstArgument | Keys::AllArguments, Kind::Write(parse_write)) =
        (role, keys, kind)
        && let command = Box::new(parse_write(&mut arguments)?)
        && command.list_keys().len() == 1
    {
        arguments.check_end()?;
        return Ok(WriteCommand::Versioned { version, command });
    }
    Err(create_value_error(
        "WITHVERSION command",
        name.as_bytes(),
        "a write of exactly one key",
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;

    #[test]
    fn find_each_command_by_its_name() {
        for spec in COMMANDS {
            let words = Vec::from_iter(
                spec.0
                    .split(' ')
                    .map(|word| Bytes::from(word.to_lowercase())),
            );
            let (found_spec, arguments) = take_command(&mut Arguments::new(b"", &words)).unwrap();
            assert!(
                std::ptr::eq(found_spec, spec) && arguments.is_empty(),
                "{}",
                spec.0
            );
        }
    }

    #[test]
    fn declare_the_keys_and_the_role_that_each_write_needs() {
        let numbers = ["1", "2", "3"].map(Bytes::from);
        let field_list = ["1", "FIELDS", "1", "2", "3"].map(Bytes::from);
        for CommandSpec(name, role, keys, kind) in COMMANDS {
            let Kind::Write(parse_write) = kind else {
                continue;
            };
            let is_unbounded =
                matches!(keys, Keys::Keyspace | Keys::Catalog) && *name != "_UNCHANGED";
            let expected_role = if is_unbounded {
                Role::Operator
            } else {
                Role::ReadWrite
            };
            assert_eq!(*role, expected_role, "{name}");
            let command = (1..=3)
                .rev()
                .map(|count| &numbers[..count])
                .chain([&field_list[..]])
                .find_map(|words| parse_write(&mut Arguments::new(b"", words)).ok());
            let expected_count = match keys {
                Keys::FirstArgument => 1,
                Keys::AllArguments => 3,
                _ => 0,
            };
            let named_keys = command.as_ref().map_or(&[][..], WriteCommand::list_keys);
            assert_eq!(named_keys, &numbers[..expected_count], "{name}");
        }
    }
}
