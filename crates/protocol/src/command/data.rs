//! Parses the commands that read or change keys and indexes, other than `FT.SEARCH`.

use super::arguments::{Arguments, check_unreserved, create_value_error, parse_number};
use super::create_index::parse_index_definition;
use vecgraft_model::{CommandError, ExpiryConditions, ExpiryTime, ReadCommand, WriteCommand};

/// Larger `COUNT` hints of `SCAN` are reduced to this.
const MAX_SCAN_COUNT: usize = 100_000;
/// Bound on an expiry's magnitude, so that adding the current time cannot overflow.
const MAX_EXPIRY_MS: i64 = 1 << 62;

type ParsedRead = Result<ReadCommand, CommandError>;
type ParsedWrite = Result<WriteCommand, CommandError>;

pub(super) fn parse_hash_get(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::HashGet {
        key: arguments.take_bytes("key")?,
        field: arguments.take_bytes("field")?,
    })
}

pub(super) fn parse_hash_get_many(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::HashGetMany {
        key: arguments.take_bytes("key")?,
        fields: arguments.take_list("field")?,
    })
}

pub(super) fn parse_hash_get_all(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::HashGetAll {
        key: arguments.take_bytes("key")?,
    })
}

pub(super) fn parse_hash_keys(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::HashKeys {
        key: arguments.take_bytes("key")?,
    })
}

pub(super) fn parse_hash_values(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::HashValues {
        key: arguments.take_bytes("key")?,
    })
}

pub(super) fn parse_hash_length(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::HashLength {
        key: arguments.take_bytes("key")?,
    })
}

pub(super) fn parse_hash_exists(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::HashExists {
        key: arguments.take_bytes("key")?,
        field: arguments.take_bytes("field")?,
    })
}

pub(super) fn parse_hash_value_length(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::HashValueLength {
        key: arguments.take_bytes("key")?,
        field: arguments.take_bytes("field")?,
    })
}

pub(super) fn parse_exists(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::Exists {
        keys: arguments.take_list("key")?,
    })
}

pub(super) fn parse_watch(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::Watch {
        keys: arguments.take_list("key")?,
    })
}

pub(super) fn parse_type(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::Type {
        key: arguments.take_bytes("key")?,
    })
}

pub(super) fn parse_time_to_live(arguments: &mut Arguments, in_milliseconds: bool) -> ParsedRead {
    Ok(ReadCommand::TimeToLive {
        key: arguments.take_bytes("key")?,
        in_milliseconds,
    })
}

pub(super) fn parse_expiry_time(arguments: &mut Arguments, in_milliseconds: bool) -> ParsedRead {
    Ok(ReadCommand::ExpiryTime {
        key: arguments.take_bytes("key")?,
        in_milliseconds,
    })
}

pub(super) fn parse_keys(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::Keys {
        pattern: arguments.take_bytes("pattern")?,
    })
}

pub(super) fn parse_index_info(arguments: &mut Arguments) -> ParsedRead {
    Ok(ReadCommand::IndexInfo {
        index_name: arguments.take_bytes("index")?,
    })
}

pub(super) fn parse_hash_set(arguments: &mut Arguments, replies_ok: bool) -> ParsedWrite {
    Ok(WriteCommand::HashSet {
        key: arguments.take_bytes("key")?,
        fields: take_fields(arguments)?,
        replies_ok,
    })
}

pub(super) fn parse_unchecked_hash_set(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::HashSetUnchecked {
        key: arguments.take_bytes("key")?,
        fields: take_fields(arguments)?,
    })
}

fn take_fields(
    arguments: &mut Arguments,
) -> Result<Vec<(bytes::Bytes, bytes::Bytes)>, CommandError> {
    let mut fields = Vec::new();
    while fields.is_empty() || !arguments.is_empty() {
        fields.push((take_field_name(arguments)?, arguments.take_bytes("value")?));
    }
    Ok(fields)
}

pub(super) fn parse_guarded_hash_set(arguments: &mut Arguments) -> ParsedWrite {
    let (key, mut must_exist) = (arguments.take_bytes("key")?, None);
    loop {
        let option = arguments.take_keyword("FIELDS")?;
        match &*option {
            "FIELDS" => break,
            "FXX" | "FNX" if must_exist.is_none() => must_exist = Some(&*option == "FXX"),
            "KEEPTTL" => {}
            "EX" | "PX" | "EXAT" | "PXAT" => {
                return Err(super::arguments::create_unsupported_error(format_args!(
                    "HSETEX option {}, the expiry of single fields,",
                    &*option
                )));
            }
            _ => return Err(arguments.create_option_error(&option)),
        }
    }
    let field_count = arguments.take_number("field count", 1..=u32::MAX)?;
    let fields =
        (0..field_count).map(|_| Ok((take_field_name(arguments)?, arguments.take_bytes("value")?)));
    Ok(WriteCommand::HashSetGuarded {
        key,
        fields: fields.collect::<Result<_, CommandError>>()?,
        must_exist,
    })
}

/// A router sends it for `WATCH`. A client cannot.
pub(super) fn parse_unchanged_check(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::CheckUnchanged(vecgraft_model::WatchedKeys {
        position: vecgraft_model::Position(arguments.take_number("position", 0..=u64::MAX)?),
        existing_count: arguments.take_number("key count", 0..=usize::MAX)?,
        keys: arguments.take_list("key")?,
    }))
}

pub(super) fn parse_hash_set_if_absent(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::HashSetIfAbsent {
        key: arguments.take_bytes("key")?,
        field: take_field_name(arguments)?,
        value: arguments.take_bytes("value")?,
    })
}

pub(super) fn parse_hash_delete(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::HashDelete {
        key: arguments.take_bytes("key")?,
        fields: arguments.take_list("field")?,
    })
}

pub(super) fn parse_hash_increment(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::HashIncrement {
        key: arguments.take_bytes("key")?,
        field: take_field_name(arguments)?,
        increment: arguments.take_number("increment", i64::MIN..=i64::MAX)?,
    })
}

pub(super) fn parse_hash_increment_float(arguments: &mut Arguments) -> ParsedWrite {
    let (key, field) = (arguments.take_bytes("key")?, take_field_name(arguments)?);
    let text = arguments.take_borrowed("increment")?;
    let increment = parse_number(text)
        .filter(|increment: &f64| increment.is_finite())
        .ok_or_else(|| create_value_error("increment", text, "a finite number"))?;
    Ok(WriteCommand::HashIncrementFloat {
        key,
        field,
        increment,
    })
}

pub(super) fn parse_delete(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::Delete {
        keys: arguments.take_list("key")?,
    })
}

pub(super) fn parse_persist(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::Persist {
        key: arguments.take_bytes("key")?,
    })
}

pub(super) fn parse_flush_all(arguments: &mut Arguments) -> ParsedWrite {
    if !arguments.skip_keyword("ASYNC") {
        arguments.skip_keyword("SYNC");
    }
    Ok(WriteCommand::FlushAll)
}

pub(super) fn parse_create_index(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::CreateIndex(Box::new(parse_index_definition(
        arguments,
    )?)))
}

pub(super) fn parse_drop_index(arguments: &mut Arguments) -> ParsedWrite {
    let index_name = arguments.take_bytes("index")?;
    // redis-py 5 sends an empty string in place of DD.
    let deletes_documents = !arguments.skip_keyword("") && arguments.skip_keyword("DD");
    Ok(WriteCommand::DropIndex {
        index_name,
        deletes_documents,
    })
}

pub(super) fn parse_set_alias(arguments: &mut Arguments, may_replace: bool) -> ParsedWrite {
    Ok(WriteCommand::SetAlias {
        alias: arguments.take_name("alias")?,
        index_name: arguments.take_bytes("index")?,
        may_replace,
    })
}

pub(super) fn parse_delete_alias(arguments: &mut Arguments) -> ParsedWrite {
    Ok(WriteCommand::DeleteAlias {
        alias: arguments.take_bytes("alias")?,
    })
}

fn take_field_name(arguments: &mut Arguments) -> Result<bytes::Bytes, CommandError> {
    let name = arguments.take_bytes("field")?;
    check_unreserved(&name)?;
    Ok(name)
}

pub(super) fn parse_scan(arguments: &mut Arguments) -> ParsedRead {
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

pub(super) fn parse_expire(
    arguments: &mut Arguments,
    unit_ms: i64,
    create_time: fn(i64) -> ExpiryTime,
) -> ParsedWrite {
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
