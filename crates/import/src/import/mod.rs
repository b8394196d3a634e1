//! `vecgraft import`: one `HSET` for each row, in the order of the rows.

mod checkpoint;
mod encoder;
mod field;
mod options;
mod preparation;
mod reader;
mod sender;

pub use options::ImportOptions;

use crate::pipeline::run_pipeline;
use crate::row::{Row, quote_name};
use crate::session::{Access, Session, receive_success};
use crate::source::{FileFormat, Input, RedisInput, list_files};
use anyhow::{Result, ensure};
use checkpoint::{Checkpoint, CheckpointFile, Cursor};
use encoder::{Encoder, Hash};
use preparation::Schema;
use reader::{InputBatch, Reader};
use sender::Sender;
use std::time::Instant;
use vecgraft_client::resp::{Reply, encode_command};

/// Imports every row, or continues where the same import stopped.
pub fn run_import(options: ImportOptions) -> Result<()> {
    vecgraft_threads::start_global_pool()?;
    let start_time = Instant::now();
    let (inputs, mapping) = (list_inputs(&options)?, &options.mapping);
    let sample = Reader::new(&inputs, mapping, Cursor::default()).read_sample()?;
    // The other formats have a header, so they tell no rows from a failed write of the file.
    let is_json_lines =
        |input: &Input| matches!(input.get_format(), Some(FileFormat::JsonLines(_)));
    ensure!(
        sample.is_some() || !inputs.iter().all(is_json_lines),
        "{} is empty",
        inputs[0]
    );
    let mut session = Session::open(&options.connection, Access::Write)?;
    let schema = Schema::plan(&mut session, &options, sample.as_ref())?;
    let encoder = schema.create_encoder(mapping);

    let versions = Vec::from_iter(inputs.iter().map(Input::get_version));
    let identity = format!(
        "{} {versions:?} {mapping:?} {:?}",
        session.cluster_id, schema.indexes
    );
    let checkpoint_file = CheckpointFile::new(options.progress_dir.as_deref(), &identity);
    if options.restart {
        checkpoint_file.remove_checkpoint()?;
    }
    let checkpoint = checkpoint_file
        .load_checkpoint(&mut session)?
        .unwrap_or_default();
    let cursor = checkpoint.cursor;
    if cursor.row_count > 0 {
        eprintln!(
            "Resuming after {} rows; --restart begins again.",
            cursor.row_count
        );
    }
    if mapping.first_id.is_none() && inputs.iter().any(is_matrix) {
        check_stored_vectors(
            &mut session,
            Reader::new(&inputs, mapping, cursor),
            &encoder,
        )?;
    }
    schema.create_named_index(&mut session)?;

    let mut reader = Reader::new(&inputs, mapping, cursor);
    let mut sender = Sender::new(&mut session, &inputs, checkpoint, checkpoint_file);
    let encode_batch = |batch: InputBatch| {
        let cursor = batch.cursor;
        let commands =
            batch.convert_rows(|input, rows, ordinal| encoder.encode_rows(input, rows, ordinal))?;
        Ok((commands, cursor))
    };
    let result = run_pipeline(
        || reader.read_batch(),
        encode_batch,
        |(commands, cursor)| sender.send_batch(commands, cursor),
    );
    print_summary(&sender.finish_import(result)?, start_time);
    Ok(())
}

fn list_inputs(options: &ImportOptions) -> Result<Vec<Input>> {
    if let Some(url) = &options.redis.redis_url {
        let input = RedisInput::connect(url, &options.redis, options.mapping.get_prefix(true))?;
        return Ok(vec![Input::Redis(input)]);
    }
    let mut inputs = Vec::new();
    for path in &options.paths {
        inputs.extend(list_files(path)?.into_iter().map(Input::File));
    }
    ensure!(
        inputs.iter().all(is_matrix) || !inputs.iter().any(is_matrix),
        "the files mix matrices with other formats: import each kind separately"
    );
    Ok(inputs)
}

fn is_matrix(input: &Input) -> bool {
    input.get_format() == Some(FileFormat::Matrix)
}

/// Fails if matrices that are numbered from 0 would replace another vector. Repeating an import
/// replaces none.
fn check_stored_vectors(
    session: &mut Session,
    mut reader: Reader,
    encoder: &Encoder,
) -> Result<()> {
    let key_count =
        session.run_exchange(|connection, _| connection.call_binary_command(&[b"DBSIZE"]))?;
    if key_count.get_integer()? == 0 {
        return Ok(());
    }
    let encode_reads = |input: &Input, rows: &[Row], first_ordinal| {
        let (mut requests, mut vectors) = (Vec::new(), Vec::new());
        for (row, ordinal) in rows.iter().zip(first_ordinal..) {
            if let Some(Hash { key, fields }) = encoder.build_hash(input, row, ordinal)? {
                encode_command(&mut requests, &[b"HGET", &key, fields[0].0]);
                vectors.push((key, fields[0].1.to_vec()));
            }
        }
        Ok((requests, vectors))
    };
    run_pipeline(
        || reader.read_batch(),
        |batch| batch.convert_rows(encode_reads),
        |(requests, vectors)| {
            let replies: Vec<Reply> = session.run_exchange(|connection, _| {
                connection.send_bytes(&requests)?;
                vectors
                    .iter()
                    .map(|_| receive_success(connection))
                    .collect()
            })?;
            for ((key, vector), reply) in vectors.iter().zip(replies) {
                ensure!(
                    reply == Reply::Nil || reply.get_bytes()? == vector,
                    "the key {} holds another vector, so nothing was imported: to add this file, \
                     pass the number of rows imported so far as --first-id, or another --prefix; to \
                     replace the stored vectors, pass --first-id 0",
                    quote_name(key)
                );
            }
            Ok(())
        },
    )
}

fn print_summary(checkpoint: &Checkpoint, start_time: Instant) {
    let (written_count, seconds) = (checkpoint.written_count, start_time.elapsed().as_secs_f64());
    match written_count {
        0 => println!("Imported 0 rows."),
        _ => println!(
            "Imported {written_count} rows in {seconds:.1} s. The last key is {}.",
            quote_name(&checkpoint.last_key)
        ),
    }
    let skipped_count = checkpoint.cursor.row_count - written_count;
    if skipped_count > 0 {
        println!("Skipped {skipped_count} rows that have no value to store or lack --prefix.");
    }
    if checkpoint.cursor.skipped_key_count > 0 {
        println!(
            "Skipped {} keys that are not hashes.",
            checkpoint.cursor.skipped_key_count
        );
    }
}
