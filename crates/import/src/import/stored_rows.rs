//! Compares the rows of an import with what the cluster holds.

use super::checkpoint::Checkpoint;
use super::encoder::{Encoder, Expiry};
use super::reader::{InputBatch, Reader};
use crate::pipeline::run_pipeline;
use crate::row::{Row, quote_name};
use crate::session::{Session, receive_success};
use crate::source::Input;
use anyhow::{Result, ensure};
use bytes::Bytes;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use vecgraft_client::resp::{Reply, encode_command};

/// Pipelined reads, with the key and the expected reply of each.
#[derive(Default)]
struct Reads {
    requests: Vec<u8>,
    expected_replies: Vec<(Bytes, Reply)>,
}

impl Reads {
    /// `arguments` begin with the command's name and its key.
    fn push_read(&mut self, arguments: &[&[u8]], expected: Reply) {
        encode_command(&mut self.requests, arguments);
        (self.expected_replies).push((Bytes::copy_from_slice(arguments[1]), expected));
    }

    /// Returns the key and the reply of each read that has another than the expected one.
    fn fetch_differences(self, session: &mut Session) -> Result<Vec<(Bytes, Reply)>> {
        let replies: Vec<Reply> = session.run_exchange(|connection, _| {
            connection.send_bytes(&self.requests)?;
            (self
                .expected_replies
                .iter()
                .map(|_| receive_success(connection)))
            .collect()
        })?;
        let pairs = self.expected_replies.into_iter().zip(replies);
        Ok(Vec::from_iter(pairs.filter_map(
            |((key, expected), reply)| (reply != expected).then_some((key, reply)),
        )))
    }
}

/// Returns the end of the leading batches whose values the cluster holds, among the first `row_count`
/// rows. Writing the rows from there on has the same result as writing all.
pub fn skip_stored_rows(
    session: &mut Session,
    mut reader: Reader,
    encoder: &Encoder,
    row_count: u64,
) -> Result<Checkpoint> {
    let encode_reads = |input: &Input, rows: &[Row], first_ordinal| {
        let (mut reads, mut keys) = (Reads::default(), Vec::new());
        for (row, ordinal) in rows.iter().zip(first_ordinal..) {
            let Some(hash) = encoder.build_hash(input, row, ordinal)? else {
                continue;
            };
            let (mut arguments, mut values) = (vec![&b"HMGET"[..], &hash.key], Vec::new());
            for (name, bytes) in &hash.fields {
                arguments.push(name);
                values.push(Reply::String(Bytes::copy_from_slice(bytes)));
            }
            reads.push_read(&arguments, Reply::Array(values));
            if let Some(expiry) = hash.expiry {
                let unix_ms = match expiry {
                    Expiry::UnixMs(unix_ms) => unix_ms as i64,
                    Expiry::Never => -1,
                };
                reads.push_read(&[b"PEXPIRETIME", &hash.key], Reply::Integer(unix_ms));
            }
            keys.push(hash.key);
        }
        Ok((reads, keys))
    };
    let (mut checkpoint, has_difference) = (Checkpoint::default(), AtomicBool::new(false));
    let mut read_count = 0;
    let read_batch = || {
        if read_count >= row_count || has_difference.load(Relaxed) {
            return Ok(None);
        }
        let batch = reader.read_batch()?;
        read_count = batch.as_ref().map_or(0, |batch| batch.cursor.row_count);
        Ok(batch)
    };
    run_pipeline(
        read_batch,
        |batch: InputBatch| Ok((batch.cursor, batch.convert_rows(encode_reads)?)),
        |(cursor, (reads, mut keys))| {
            if has_difference.load(Relaxed) || !reads.fetch_differences(session)?.is_empty() {
                has_difference.store(true, Relaxed);
            } else {
                checkpoint.add_batch(cursor, keys.len(), keys.pop());
            }
            Ok(())
        },
    )?;
    Ok(checkpoint)
}

/// Fails if matrices that are numbered from 0 would replace another vector. Repeating an import
/// replaces none.
pub fn check_stored_vectors(
    session: &mut Session,
    mut reader: Reader,
    encoder: &Encoder,
) -> Result<()> {
    let key_count =
        session.run_exchange(|connection, _| connection.call_binary_command(&[b"DBSIZE"]))?;
    if key_count.get_integer()? == 0 {
        return Ok(());
    }
    let mapping = encoder.mapping;
    let vector_field = mapping.get_field_name(mapping.get_matrix_column().as_bytes(), false);
    let encode_reads = |input: &Input, rows: &[Row], first_ordinal| {
        let mut reads = Reads::default();
        for (row, ordinal) in rows.iter().zip(first_ordinal..) {
            if let Some(hash) = encoder.build_hash(input, row, ordinal)?
                && let Some((name, vector)) =
                    (hash.fields.iter()).find(|(name, _)| Some(*name) == vector_field)
            {
                let expected = Reply::String(Bytes::copy_from_slice(vector));
                reads.push_read(&[b"HGET", &hash.key, name], expected);
            }
        }
        Ok(reads)
    };
    run_pipeline(
        || reader.read_batch(),
        |batch| batch.convert_rows(encode_reads),
        |reads| {
            for (key, reply) in reads.fetch_differences(session)? {
                ensure!(
                    reply == Reply::Nil,
                    "the key {} holds another vector, so nothing was imported: to add this file, \
                     pass the number of rows imported so far as --first-id, or another --prefix; to \
                     replace the stored vectors, pass --first-id 0",
                    quote_name(&key)
                );
            }
            Ok(())
        },
    )
}
