//! The hashes of a running Redis, with their expiry times. An offset is a `SCAN` cursor.
//!
//! The copy is no snapshot: it has every key that exists throughout, as of the time it was read.

use super::{BATCH_ROW_COUNT, Batch, Source};
use crate::ImportOptions;
use crate::row::{Row, Value};
use crate::target::open_connection;
use anyhow::{Context, Result};
use redis::{Client, Connection, InfoDict, cmd, pipe};
use std::time::SystemTime;

/// The offset after the last batch, whose cursor is that of the first.
const END_OFFSET: u64 = u64::MAX;

pub(super) struct RedisSource {
    connection: Connection,
    pattern: String,
    offset: u64,
    /// Keys in the database, keys listed so far, and those among them of other types.
    total_count: u64,
    listed_count: u64,
    skipped_count: u64,
}

pub(super) fn parse_url(url: &str) -> Result<Client> {
    Client::open(url).context(
        "--from-redis is invalid: expected redis://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE]",
    )
}

/// A cursor is valid only for the process that issued it.
pub(super) fn read_run_id(client: &Client) -> Result<String> {
    let info: InfoDict = cmd("INFO").query(&mut open_connection(client)?)?;
    if info.get("cluster_enabled") == Some(1) {
        eprintln!("The source is one node of a Redis Cluster: repeat the import for each primary.");
    }
    Ok(info.get("run_id").unwrap_or_default())
}

impl RedisSource {
    pub fn open(client: &Client, options: &ImportOptions, offset: u64) -> Result<Self> {
        let mut connection = open_connection(client)?;
        let escaped_characters = options
            .get_prefix()
            .chars()
            .flat_map(|character| ['\\', character]);
        Ok(Self {
            total_count: cmd("DBSIZE").query(&mut connection)?,
            connection,
            pattern: escaped_characters.chain(['*']).collect(),
            offset,
            listed_count: 0,
            skipped_count: 0,
        })
    }

    fn list_hash_keys(&mut self) -> Result<Vec<Vec<u8>>> {
        let mut scan = cmd("SCAN");
        scan.arg(self.offset)
            .arg("MATCH")
            .arg(&self.pattern)
            .arg("COUNT")
            .arg(BATCH_ROW_COUNT);
        let (cursor, mut keys): (u64, Vec<Vec<u8>>) = scan.query(&mut self.connection)?;
        self.offset = if cursor == 0 { END_OFFSET } else { cursor };
        self.listed_count += BATCH_ROW_COUNT.max(keys.len()) as u64;
        let types: Vec<String> = self.query_each("TYPE", &keys)?;
        let is_other = |name: &&String| !["hash", "none"].contains(&name.as_str());
        self.skipped_count += types.iter().filter(is_other).count() as u64;
        let mut types = types.into_iter();
        keys.retain(|_| types.next().is_some_and(|name| name == "hash"));
        Ok(keys)
    }

    fn query_each<Output: redis::FromRedisValue>(
        &mut self,
        name: &str,
        keys: &[Vec<u8>],
    ) -> Result<Vec<Output>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let mut pipeline = pipe();
        keys.iter().for_each(|key| _ = pipeline.cmd(name).arg(key));
        Ok(pipeline.query(&mut self.connection)?)
    }
}

impl Source for RedisSource {
    fn read_batch(&mut self) -> Result<Option<Batch>> {
        if self.offset == END_OFFSET {
            if self.skipped_count > 0 {
                eprintln!("Skipped {} keys that are not hashes.", self.skipped_count);
            }
            return Ok(None);
        }
        let keys = self.list_hash_keys()?;
        let hashes: Vec<Vec<(Vec<u8>, Vec<u8>)>> = self.query_each("HGETALL", &keys)?;
        // -1 means no expiry, and -2 that the key has gone since.
        let remaining_times: Vec<i64> = self.query_each("PTTL", &keys)?;
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let entries = keys.into_iter().zip(hashes).zip(remaining_times);
        let rows = entries
            .filter(|((_, fields), remaining_ms)| !fields.is_empty() && *remaining_ms >= -1)
            .map(|((key, fields), remaining_ms)| Row {
                number: 0,
                values: (fields
                    .into_iter()
                    .map(|(name, bytes)| (name.into(), Value::Bytes(bytes))))
                .collect(),
                key: Some(key),
                expiry_unix_ms: u64::try_from(remaining_ms)
                    .ok()
                    .map(|duration| unix_ms + duration),
            });
        Ok(Some(Batch {
            rows: rows.collect(),
            end_offset: self.offset,
            fraction: (self.listed_count as f64 / self.total_count as f64).min(1.0),
        }))
    }
}
