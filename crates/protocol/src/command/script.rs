//! Parses `EVAL`. There is no interpreter: the one script that a stock client needs is recognized.

use super::arguments::Arguments;
use super::data::take_fields;
use vecgraft_model::{CommandError, WriteCommand};

/// The script of redisvl's `update_by_filter`. Its white space is not compared.
const CONDITIONAL_UPDATE_SCRIPT: &str = "if redis.call('EXISTS', KEYS[1]) == 0 then return 0 end \
                                         redis.call('HSET', KEYS[1], unpack(ARGV)) return 1";

pub(super) fn parse_script_call(arguments: &mut Arguments) -> Result<WriteCommand, CommandError> {
    let script = str::from_utf8(arguments.take_borrowed("script")?).unwrap_or_default();
    if !(script.split_ascii_whitespace()).eq(CONDITIONAL_UPDATE_SCRIPT.split_ascii_whitespace()) {
        return Err(CommandError::Invalid(
            "scripting is not supported: EVAL runs only the script of redisvl's update_by_filter"
                .into(),
        ));
    }
    let key = arguments.take_counted("key count", 1)?.take_bytes("key")?;
    let fields = take_fields(arguments)?;
    Ok(WriteCommand::HashUpdate { key, fields })
}
