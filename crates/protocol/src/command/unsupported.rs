//! Names the missing feature behind a Redis command that vecgraft lacks.

use super::arguments::Keyword;
use vecgraft_model::{CommandError, quote_bytes};

pub(super) fn create_unknown_command_error(name: &Keyword) -> CommandError {
    let reason = match &**name {
        "GET" | "SET" | "MGET" | "MSET" | "SETEX" | "SETNX" | "INCR" | "INCRBY" | "DECR"
        | "APPEND" => "strings are not supported; every key holds a hash",
        "LPUSH" | "RPUSH" | "LPOP" | "RPOP" | "LRANGE" | "SADD" | "SPOP" | "SMEMBERS" | "ZADD"
        | "ZRANGE" | "ZPOPMIN" | "XADD" => {
            "lists, sets and streams are not supported; every key holds a hash"
        }
        "VADD" | "VSIM" => "vector sets are not supported; use HSET and FT.SEARCH",
        "EVAL" | "EVALSHA" | "SCRIPT" | "FUNCTION" | "FCALL" => "scripting is not supported",
        "HEXPIRE" | "HPEXPIRE" | "HEXPIREAT" | "HTTL" | "HPERSIST" | "HGETEX" => {
            "expiry of single fields is not supported; use EXPIRE on the key"
        }
        "HSCAN" => "scanning a hash is not supported; use HGETALL",
        "PUBLISH" => "publishing is not supported; only Sentinel events can be subscribed to",
        "CLUSTER" | "READONLY" | "READWRITE" => {
            "Redis Cluster is not supported; use Sentinel discovery"
        }
        "SYNC" | "PSYNC" | "REPLCONF" => "Redis replication is not supported; use --replica-of",
        name if name.starts_with("JSON.") => {
            "JSON documents are not supported; every key holds a hash"
        }
        _ => "it is not supported",
    };
    CommandError::Invalid(format!(
        "unknown command {}: {reason}",
        quote_bytes(name.original)
    ))
}
