//! `vecgraft import`: one `HSET` for each row, in the order of the rows.

mod checkpoint;
mod encoder;
mod field;
mod options;
mod preparation;
mod reader;
mod sender;
mod stored_rows;
mod transaction;

pub use options::ImportOptions;

use crate::pipeline::run_pipeline;
use crate::row::quote_name;
use crate::session::{Access, Session};
use crate::source::{FileFormat, Input, RedisInput, list_files};
use anyhow::{Result, ensure};
use checkpoint::{Checkpoint, CheckpointFile, Cursor};
use preparation::Schema;
use reader::{InputBatch, Reader};
use sender::Sender;
use std::time::Instant;
use stored_rows::{check_stored_vectors, skip_stored_rows};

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
    let row_count = checkpoint_file.load_row_count().unwrap_or(0);
    if row_count > 0 {
        eprintln!("Comparing the {row_count} rows of an interrupted import with the cluster.");
    }
    let reader = Reader::new(&inputs, mapping, Cursor::default());
    let checkpoint = skip_stored_rows(&mut session, reader, &encoder, row_count)?;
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
    let mut sender = Sender::new(
        &mut session,
        &inputs,
        &schema.indexes,
        checkpoint,
        checkpoint_file,
    );
    let encode_batch = |batch: InputBatch| {
        let cursor = batch.cursor;
        let writes =
            batch.convert_rows(|input, rows, ordinal| encoder.encode_rows(input, rows, ordinal))?;
        Ok((writes, cursor))
    };
    let result = run_pipeline(
        || reader.read_batch(),
        encode_batch,
        |(writes, cursor)| sender.send_batch(writes, cursor),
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
