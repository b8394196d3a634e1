//! Parses the commands that read or change keys and indexes, other than `FT.SEARCH`.

use super::arguments::{
    Arguments, check_unreserved, create_unsupported_error, create_value_error, parse_number,
};
use super::create_index::parse_index_definition;
use vecgraft_model::{CommandError, ExpiryConditions, ExpiryTime, ReadCommand, WriteCommand};

/// Larger `COUNT` hints of `SCAN` are reduced to this.
const MAX_SCAN_COUNT: usize = 100_000;
/// Bound on an expiry's magnitude, so that adding the current time cannot overflow.
const MAX_EXPIRY_MS: i64 = 1 << 62;

/// Returns `None` if `name` is not a read.
pub(super) fn parse_read(
    name: &str,
    arguments: &mut Arguments,
) -> Result<Option<ReadCommand>, CommandError> {
    Ok(Some(match name {
        "HGET" => ReadCommand::HashGet {
            key: arguments.take_bytes("key")?,
            field: arguments.take_bytes("field")?,
        },
        "HMGET" => ReadCommand::HashGetMany {
            key: arguments.take_bytes("key")?,
            fields: arguments.take_list("field")?,
        },
        "HGETALL" => ReadCommand::HashGetAll {
            key: arguments.take_bytes("key")?,
        },
        "HKEYS" => ReadCommand::HashKeys {
            key: arguments.take_bytes("key")?,
        },
        "HVALS" => ReadCommand::HashValues {
            key: arguments.take_bytes("key")?,
        },
        "HLEN" => ReadCommand::HashLength {
            key: arguments.take_bytes("key")?,
        },
        "HEXISTS" => ReadCommand::HashExists {
            key: arguments.take_bytes("key")?,
            field: arguments.take_bytes("field")?,
        },
        "HSTRLEN" => ReadCommand::HashValueLength {
            key: arguments.take_bytes("key")?,
            field: arguments.take_bytes("field")?,
        },
        "EXISTS" => ReadCommand::Exists {
            keys: arguments.take_list("key")?,
        },
        "TYPE" => ReadCommand::Type {
            key: arguments.take_bytes("key")?,
        },
        "TTL" | "PTTL" => ReadCommand::TimeToLive {
            key: arguments.take_bytes("key")?,
            in_milliseconds: name == "PTTL",
        },
        "SCAN" => parse_scan(arguments)?,
        "KEYS" => ReadCommand::Keys {
            pattern: arguments.take_bytes("pattern")?,
        },
        "DBSIZE" => ReadCommand::DatabaseSize,
        "FT.INFO" => ReadCommand::IndexInfo {
            index_name: arguments.take_bytes("index")?,
        },
        "FT._LIST" => ReadCommand::ListIndexes,
        "DEBUG" => match &*arguments.take_keyword("subcommand")? {
            "DIGEST" => ReadCommand::Digest,
            other => return Err(create_unsupported_error(format_args!("DEBUG {other}"))),
        },
        _ => return Ok(None),
    }))
}

/// Returns `None` if `name` is not a write.
pub(super) fn parse_write(
    name: &str,
    arguments: &mut Arguments,
) -> Result<Option<WriteCommand>, CommandError> {
    Ok(Some(match name {
        "HSET" | "HMSET" => {
            let key = arguments.take_bytes("key")?;
            let mut fields = Vec::new();
            while fields.is_empty() || !arguments.is_empty() {
                fields.push((take_field_name(arguments)?, arguments.take_bytes("value")?));
            }
            WriteCommand::HashSet {
                key,
                fields,
                replies_ok: name == "HMSET",
            }
        }
        "HSETNX" => WriteCommand::HashSetIfAbsent {
            key: arguments.take_bytes("key")?,
            field: take_field_name(arguments)?,
            value: arguments.take_bytes("value")?,
        },
        "HDEL" => WriteCommand::HashDelete {
            key: arguments.take_bytes("key")?,
            fields: arguments.take_list("field")?,
        },
        "HINCRBY" => WriteCommand::HashIncrement {
            key: arguments.take_bytes("key")?,
            field: take_field_name(arguments)?,
            increment: arguments.take_number("increment", i64::MIN..=i64::MAX)?,
        },
        "HINCRBYFLOAT" => {
            let (key, field) = (arguments.take_bytes("key")?, take_field_name(arguments)?);
            let text = arguments.take_borrowed("increment")?;
            let increment = parse_number(text)
                .filter(|increment: &f64| increment.is_finite())
                .ok_or_else(|| create_value_error("increment", text, "a finite number"))?;
            WriteCommand::HashIncrementFloat {
                key,
                field,
                increment,
            }
        }
        "DEL" | "UNLINK" => WriteCommand::Delete {
            keys: arguments.take_list("key")?,
        },
        "EXPIRE" => parse_expire(arguments, 1000, ExpiryTime::RelativeMs)?,
        "PEXPIRE" => parse_expire(arguments, 1, ExpiryTime::RelativeMs)?,
        "EXPIREAT" => parse_expire(arguments, 1000, ExpiryTime::UnixMs)?,
        "PEXPIREAT" => parse_expire(arguments, 1, ExpiryTime::UnixMs)?,
        "PERSIST" => WriteCommand::Persist {
            key: arguments.take_bytes("key")?,
        },
        "WITHVERSION" => parse_versioned_write(arguments)?,
        "FLUSHALL" | "FLUSHDB" => {
            if !arguments.skip_keyword("ASYNC") {
                arguments.skip_keyword("SYNC");
            }
            WriteCommand::FlushAll
        }
        "FT.CREATE" => WriteCommand::CreateIndex(Box::new(parse_index_definition(arguments)?)),
        "FT.DROPINDEX" => {
            let index_name = arguments.take_bytes("index")?;
            // redis-py 5 sends an empty string in place of DD.
            let deletes_documents = !arguments.skip_keyword("") && arguments.skip_keyword("DD");
            WriteCommand::DropIndex {
                index_name,
                deletes_documents,
            }
        }
        "FT.ALIASADD" | "FT.ALIASUPDATE" => WriteCommand::SetAlias {
            alias: arguments.take_name("alias")?,
            index_name: arguments.take_bytes("index")?,
            may_replace: name == "FT.ALIASUPDATE",
        },
        "FT.ALIASDEL" => WriteCommand::DeleteAlias {
            alias: arguments.take_bytes("alias")?,
        },
        _ => return Ok(None),
    }))
}

fn parse_versioned_write(request: &mut Arguments) -> Result<WriteCommand, CommandError> {
    let version = request.take_number("version", 0..=i64::MAX as u64)?;
    let name = request.take_keyword("command")?;
    let arguments = &mut Arguments::new(name.original, request.take_rest());
    if &*name != "WITHVERSION"
        && let Some(command) = parse_write(&name, arguments)?
        && command.list_keys().len() == 1
    {
        arguments.check_end()?;
        let command = Box::new(command);
        return Ok(WriteCommand::Versioned { version, command });
    }
    Err(create_value_error(
        "WITHVERSION command",
        name.original,
        "a write of exactly one key",
    ))
}

fn take_field_name(arguments: &mut Arguments) -> Result<bytes::Bytes, CommandError> {
    let name = arguments.take_bytes("field")?;
    check_unreserved(&name)?;
    Ok(name)
}

fn parse_scan(arguments: &mut Arguments) -> Result<ReadCommand, CommandError> {
    let cursor = arguments.take_number("cursor", 0..=u64::MAX)?;
    let (mut pattern, mut count) = (None, 10);
    while !arguments.is_empty() {
        let option = arguments.take_keyword("option")?;
        match &*option {
            "MATCH" => pattern = Some(arguments.take_bytes("MATCH pattern")?),
            "COUNT" => {
                count = arguments
                    .take_number("COUNT", 1..=usize::MAX)?
                    .min(MAX_SCAN_COUNT)
            }
            "TYPE" => {
                let key_type = arguments.take_keyword("TYPE")?;
                if &*key_type != "HASH" {
                    return Err(create_value_error(
                        "TYPE",
                        key_type.original,
                        "hash, the only supported type",
                    ));
                }
            }
            _ => return Err(arguments.create_option_error(&option)),
        }
    }
    Ok(ReadCommand::Scan {
        cursor,
        pattern,
        count,
    })
}

fn parse_expire(
    arguments: &mut Arguments,
    unit_ms: i64,
    create_time: fn(i64) -> ExpiryTime,
) -> Result<WriteCommand, CommandError> {
    let key = arguments.take_bytes("key")?;
    let max_time = MAX_EXPIRY_MS / unit_ms;
    let time = create_time(arguments.take_number("expire time", -max_time..=max_time)? * unit_ms);
    let mut conditions = ExpiryConditions::default();
    while !arguments.is_empty() {
        let option = arguments.take_keyword("option")?;
        match &*option {
            "NX" => conditions.if_absent = true,
            "XX" => conditions.if_present = true,
            "GT" => conditions.if_greater = true,
            "LT" => conditions.if_less = true,
            _ => return Err(arguments.create_option_error(&option)),
        }
    }
    let ExpiryConditions {
        if_absent,
        if_present,
        if_greater,
        if_less,
    } = conditions;
    if (if_absent && (if_present || if_greater || if_less)) || (if_greater && if_less) {
        return Err(CommandError::Invalid(
            "NX excludes XX, GT and LT, and GT excludes LT".into(),
        ));
    }
    Ok(WriteCommand::Expire {
        key,
        time,
        conditions,
    })
}
