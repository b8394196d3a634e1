//! `vecgraft import`: copies rows from files or from Redis into hashes.
//!
//! ```text
//! source (rows) ─► encoder (keys, field types) ─► target (one ordered pipeline) ─► progress file
//! ```
//!
//! Invariant: rows are written in their order, so of two rows with one key the later one wins.

mod encoder;
mod field;
mod options;
mod progress;
mod row;
mod schema;
mod source;
mod target;

pub use options::ImportOptions;

use anyhow::{Context, Result, ensure};
use encoder::Encoder;
use progress::{Cursor, Progress};
use source::Input;
use std::time::Instant;
use target::Target;

/// Imports every row, or continues where the same command stopped.
pub fn run_import(options: ImportOptions) -> Result<()> {
    let start_time = Instant::now();
    let inputs = Input::list_inputs(&options)?;
    let mut target = Target::connect_primary(&options)?;
    let mut progress = Progress::load_file(&options, &inputs, &mut target)?;
    let result = copy_rows(&options, &inputs, &mut target, &mut progress);
    // Earlier rows are written even if a later one is invalid.
    let result = result.and(target.wait_for_replies(0, &mut progress));
    let row_count = progress.cursor.row_count;
    result.with_context(|| format!("stopped after {row_count} rows"))?;
    progress.remove_file();
    let seconds = start_time.elapsed().as_secs_f64();
    println!("Imported {row_count} rows in {seconds:.1} s.");
    Ok(())
}

fn copy_rows(
    options: &ImportOptions,
    inputs: &[Input],
    target: &mut Target,
    progress: &mut Progress,
) -> Result<()> {
    let mut cursor = progress.cursor.clone();
    let mut encoder = Encoder::new(options);
    while let Some(input) = inputs.get(cursor.input_index) {
        let mut copy_input = || -> Result<()> {
            let mut source = input.open_source(options, cursor.offset)?;
            while let Some(batch) = source.read_batch()? {
                let writes = encoder.encode_rows(input, &batch.rows, cursor.row_count, target)?;
                cursor.offset = batch.end_offset;
                cursor.row_count += batch.rows.len() as u64;
                cursor.fraction =
                    (cursor.input_index as f64 + batch.fraction) / inputs.len() as f64;
                let lasting_write = writes.iter().rfind(|write| !write.has_expiry);
                if let Some(write) = lasting_write {
                    cursor.last_key.clone_from(&write.key);
                }
                target.send_writes(writes, cursor.clone(), progress)?;
            }
            Ok(())
        };
        copy_input().with_context(|| format!("cannot import {input}"))?;
        cursor = Cursor {
            input_index: cursor.input_index + 1,
            offset: 0,
            ..cursor
        };
    }
    ensure!(cursor.row_count > 0, "{} has no row to import", inputs[0]);
    Ok(())
}
