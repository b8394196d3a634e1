//! Reads the hashes of a cluster or of a Redis with `SCAN`, one page at a time.
//!
//! Invariant: the fields and the expiry time of a cluster's document come from one transaction. Those of
//! a Redis come from consecutive commands, because at `maxmemory` it refuses to queue even a read.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use std::time::SystemTime;
use vecgraft_client::resp::{Reply, encode_command, get_error_prefix, parse_number};
use vecgraft_client::{Connection, Refusal};

/// The first page is small, because the size of the documents is unknown.
const FIRST_KEY_COUNT: usize = 16;
const MAX_KEY_COUNT: usize = 1024;
const TARGET_PAGE_BYTES: usize = 2 << 20;

pub struct Document {
    pub key: Bytes,
    pub expiry_unix_ms: Option<u64>,
    pub fields: Vec<(Bytes, Bytes)>,
}

impl Document {
    pub fn count_bytes(&self) -> usize {
        let field_bytes = self
            .fields
            .iter()
            .map(|(name, value)| name.len() + value.len());
        self.key.len() + field_bytes.sum::<usize>()
    }
}

#[derive(Default)]
pub struct Page {
    pub documents: Vec<Document>,
    /// Keys that are not hashes.
    pub skipped_count: u64,
    /// `None` after the last page.
    pub next_cursor: Option<u64>,
    /// The highest position of its reads; 0 for Redis.
    pub position: u64,
}

impl Page {
    pub fn count_bytes(&self) -> usize {
        self.documents.iter().map(Document::count_bytes).sum()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Dialect {
    Vecgraft,
    Redis,
    /// Lacks `PEXPIRETIME`.
    RedisBefore7,
}

pub struct Scanner {
    dialect: Dialect,
    pattern: Vec<u8>,
    key_count: usize,
}

impl Scanner {
    pub fn new(dialect: Dialect, key_prefix: &str) -> Self {
        let escaped_bytes = key_prefix.bytes().flat_map(|byte| [b'\\', byte]);
        Self {
            dialect,
            pattern: escaped_bytes.chain(*b"*").collect(),
            key_count: FIRST_KEY_COUNT,
        }
    }

    pub fn read_page(&mut self, connection: &mut Connection, cursor: u64) -> Result<Page> {
        let (cursor, count) = (cursor.to_string(), self.key_count.to_string());
        let scan = [
            b"SCAN",
            cursor.as_bytes(),
            b"MATCH",
            &self.pattern,
            b"COUNT",
            count.as_bytes(),
        ];
        let mut page = Page::default();
        let reply = connection.call_binary_command(&self.wrap_command(&scan))?;
        let [next_cursor, keys] = self.unwrap_reply(&reply, &mut page)? else {
            bail!("expected [cursor, keys] from SCAN, got {reply:?}");
        };
        page.next_cursor = Some(parse_number(next_cursor.get_bytes()?)?).filter(|&next| next != 0);
        let keys: Vec<_> =
            (keys.get_elements()?.iter().map(Reply::share_bytes)).collect::<Result<_>>()?;
        // One transaction for all keys is several times as fast. Its reply can exceed a node's limits.
        let is_complete = self.dialect == Dialect::Vecgraft
            && match self.read_documents(connection, &keys, keys.len().max(1), &mut page) {
                Err(error) if error.is::<Refusal>() => false,
                result => result.map(|()| true)?,
            };
        if !is_complete {
            self.read_documents(connection, &keys, 1, &mut page)?;
        }
        let fitting_count = self.key_count * TARGET_PAGE_BYTES / page.count_bytes().max(1);
        self.key_count = fitting_count.clamp(1, MAX_KEY_COUNT.min(4 * self.key_count));
        Ok(page)
    }

    /// Reads every reply before it returns a `Refusal`, so that the connection stays usable.
    fn read_documents(
        &self,
        connection: &mut Connection,
        keys: &[Bytes],
        transaction_key_count: usize,
        page: &mut Page,
    ) -> Result<()> {
        let expiry_command: &[u8] = match self.dialect {
            Dialect::RedisBefore7 => b"PTTL",
            _ => b"PEXPIRETIME",
        };
        let uses_transactions = self.dialect == Dialect::Vecgraft;
        let mut requests = Vec::new();
        for keys in keys.chunks(transaction_key_count) {
            if uses_transactions {
                encode_command(&mut requests, &[b"MULTI"]);
            }
            for key in keys {
                encode_command(&mut requests, &[b"HGETALL", key]);
                encode_command(&mut requests, &[expiry_command, key]);
            }
            if uses_transactions {
                encode_command(&mut requests, &self.wrap_command(&[b"EXEC"]));
            }
        }
        connection.send_bytes(&requests)?;
        let count_replies = |key_count: usize| 2 * (key_count + usize::from(uses_transactions));
        let reply_count =
            (keys.chunks(transaction_key_count)).map(|keys| count_replies(keys.len()));
        let replies: Vec<_> = ((0..reply_count.sum()).map(|_: usize| connection.receive_reply()))
            .collect::<Result<_>>()?;
        let transactions = replies.chunks(count_replies(transaction_key_count));
        for (keys, replies) in keys.chunks(transaction_key_count).zip(transactions) {
            match replies.iter().find_map(Reply::find_error) {
                // Only Redis has other types, and there each key is read alone.
                Some(message) if get_error_prefix(message) == "WRONGTYPE" => {
                    page.skipped_count += 1
                }
                Some(message) => return Err(Refusal::new(message).into()),
                None => {
                    let results = match uses_transactions {
                        true => self.unwrap_reply(&replies[replies.len() - 1], page)?,
                        false => replies,
                    };
                    ensure!(
                        results.len() == 2 * keys.len(),
                        "EXEC has {} results for {} keys",
                        results.len(),
                        keys.len()
                    );
                    for (key, [hash, expiry]) in keys.iter().zip(results.as_chunks().0) {
                        page.documents
                            .extend(self.parse_document(key, hash, expiry)?);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns `None` if the key has gone since the `SCAN`.
    fn parse_document(
        &self,
        key: &Bytes,
        hash: &Reply,
        expiry: &Reply,
    ) -> Result<Option<Document>> {
        let share_pair =
            |[name, value]: &[Reply; 2]| Ok((name.share_bytes()?, value.share_bytes()?));
        let fields: Vec<_> =
            (hash.get_elements()?.as_chunks().0.iter().map(share_pair)).collect::<Result<_>>()?;
        let origin_unix_ms = match self.dialect {
            Dialect::RedisBefore7 => SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            _ => 0,
        };
        // -1 means no expiry, and -2 no key.
        let expiry = expiry.get_integer()?;
        Ok((!fields.is_empty() && expiry != -2).then(|| Document {
            key: key.clone(),
            expiry_unix_ms: u64::try_from(expiry).ok().map(|ms| origin_unix_ms + ms),
            fields,
        }))
    }

    fn wrap_command<'a>(&self, arguments: &[&'a [u8]]) -> Vec<&'a [u8]> {
        let prefix = (self.dialect == Dialect::Vecgraft).then_some(&b"WITHPOSITION"[..]);
        prefix.iter().chain(arguments).copied().collect()
    }

    /// Returns the elements of the reply to a wrapped command, and records its position in `page`.
    fn unwrap_reply<'a>(&self, reply: &'a Reply, page: &mut Page) -> Result<&'a [Reply]> {
        if self.dialect != Dialect::Vecgraft {
            return reply.get_elements();
        }
        let (position, reply) = reply.split_position()?;
        page.position = page.position.max(position);
        reply.get_elements()
    }
}
