//! `vecgraft export`: every hash with its key and its expiry time.
//!
//! Invariant: the output appears by one rename, after all of it is on disk. Until then the parts and
//! a manifest with the `SCAN` cursor after them are in a staging directory.

mod format;
mod json_lines;
mod parquet;
mod staging;

use crate::manifest::{MANIFEST_VERSION, Manifest};
use crate::pipeline::run_pipeline;
use crate::progress::Progress;
use crate::scan::{Dialect, Document, Page, Scanner};
use crate::schema::Index;
use crate::session::{Access, Session};
use anyhow::{Context, Result, ensure};
use format::{Block, Format, PartWriter};
use staging::Staging;
use std::path::PathBuf;
use std::time::Instant;
use vecgraft_client::ConnectionOptions;

/// The columns of a Parquet export come from this many documents, or from this many bytes.
const SAMPLE_DOCUMENT_COUNT: usize = 4096;
const SAMPLE_BYTES: usize = 64 << 20;
/// Keys are hashes below this value, and a `SCAN` visits them in their order.
const END_CURSOR: u64 = 1 << 48;

#[derive(Debug, clap::Args)]
pub struct ExportOptions {
    /// A new .parquet, .jsonl or .jsonl.gz file, or else a new directory for part files
    output: PathBuf,
    /// Format of a directory's parts [default: parquet]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Exports only the keys that start with this text
    #[arg(
        long,
        env = "VECGRAFT_PREFIX",
        default_value = "",
        hide_default_value = true
    )]
    prefix: String,
    /// A part ends after about this many rows; an interrupted export continues after its last part
    #[arg(long = "part-rows", value_name = "COUNT", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    part_row_count: u64,
    /// Begins at the first key, even if the same export was interrupted
    #[arg(long)]
    restart: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// Exports every document, or continues where the same export stopped.
pub fn run_export(options: ExportOptions) -> Result<()> {
    vecgraft_threads::start_global_pool()?;
    let start_time = Instant::now();
    let file_format = Format::from_path(&options.output)?;
    let format = options.format.or(file_format).unwrap_or(Format::Parquet);
    ensure!(
        file_format.is_none_or(|file_format| file_format == format),
        "--format is {}, but {} has another extension",
        format.get_extension(),
        options.output.display()
    );
    let mut session = Session::open(&options.connection, Access::Read)?;
    let staging = Staging::open(&options.output)?;
    let indexes = session.run_exchange(|connection, _| Index::fetch_all(connection))?;
    let mut manifest = match staging.read_manifest(options.restart)? {
        Some(manifest) => resume_export(manifest, &mut session, &options, format)?,
        None => begin_export(&mut session, &options, format, &indexes)?,
    };
    staging.store_manifest(&manifest)?;
    write_parts(
        &mut session,
        &options,
        format,
        &indexes,
        &staging,
        &mut manifest,
    )?;
    match file_format {
        Some(format) => staging.publish_file(&manifest, format)?,
        None => staging.publish_directory()?,
    }
    let (document_count, seconds) = (manifest.document_count, start_time.elapsed().as_secs_f64());
    println!(
        "Exported {document_count} documents to {} in {seconds:.1} s.",
        options.output.display()
    );
    match (manifest.first_position, manifest.last_position) {
        (first, last) if first == last => println!("It is a snapshot at position {first}."),
        (first, last) => println!(
            "It is not a snapshot: each document is as it was at one position from {first} to {last}, \
             and a key that was created or deleted in that range may be missing."
        ),
    }
    Ok(())
}

fn begin_export(
    session: &mut Session,
    options: &ExportOptions,
    format: Format,
    indexes: &[Index],
) -> Result<Manifest> {
    let columns = match format {
        Format::Parquet => parquet::select_columns(
            &read_sample(session, &options.prefix)?,
            indexes,
            &options.prefix,
        ),
        Format::JsonLines | Format::GzipJsonLines => Vec::new(),
    };
    let reply = session.run_exchange(|connection, _| {
        connection.call_binary_command(&[b"WITHPOSITION", b"DBSIZE"])
    })?;
    session.position = reply.split_position()?.0;
    Ok(Manifest {
        version: MANIFEST_VERSION,
        cluster_id: session.cluster_id.clone(),
        key_prefix: options.prefix.clone(),
        extension: format.get_extension().to_owned(),
        columns,
        first_position: session.position,
        last_position: session.position,
        next_cursor: Some(0),
        ..Manifest::default()
    })
}

fn resume_export(
    manifest: Manifest,
    session: &mut Session,
    options: &ExportOptions,
    format: Format,
) -> Result<Manifest> {
    for (name, stored_value, value) in [
        ("cluster_id", &manifest.cluster_id, &*session.cluster_id),
        ("--prefix", &manifest.key_prefix, &options.prefix),
        ("--format", &manifest.extension, format.get_extension()),
    ] {
        ensure!(
            stored_value == value,
            "the interrupted export has {name} {stored_value:?}, and this one {value:?}: pass --restart to discard it"
        );
    }
    session
        .require_position(manifest.last_position)
        .context("cannot resume the export; --restart discards it")?;
    eprintln!(
        "Resuming after {} rows; --restart begins again.",
        manifest.document_count
    );
    Ok(manifest)
}

fn read_sample(session: &mut Session, key_prefix: &str) -> Result<Vec<Document>> {
    let mut scanner = Scanner::new(Dialect::Vecgraft, key_prefix);
    let (mut documents, mut byte_count, mut next_cursor) = (Vec::new(), 0, Some(0));
    while let Some(cursor) = next_cursor
        && documents.len() < SAMPLE_DOCUMENT_COUNT
        && byte_count < SAMPLE_BYTES
    {
        let page = session.run_exchange(|connection, _| scanner.read_page(connection, cursor))?;
        byte_count += page.count_bytes();
        documents.extend(page.documents);
        next_cursor = page.next_cursor;
    }
    Ok(documents)
}

fn write_parts(
    session: &mut Session,
    options: &ExportOptions,
    format: Format,
    indexes: &[Index],
    staging: &Staging,
    manifest: &mut Manifest,
) -> Result<()> {
    let mut scanner = Scanner::new(Dialect::Vecgraft, &options.prefix);
    let (mut next_cursor, columns) = (manifest.next_cursor, manifest.columns.clone());
    let read_page = || {
        let Some(cursor) = next_cursor else {
            return Ok(None);
        };
        let page = session.run_exchange(|connection, _| scanner.read_page(connection, cursor))?;
        (next_cursor, session.position) = (page.next_cursor, session.position.max(page.position));
        Ok(Some(page))
    };
    let encode_page = |page: Page| {
        Ok((
            format.encode_block(&page.documents, indexes, &columns)?,
            page,
        ))
    };
    let mut progress = Progress::new("export", manifest.document_count);
    let (mut writer, mut part_row_count): (Option<PartWriter>, u64) = (None, 0);
    let write_block = |(block, page): (Block, Page)| {
        let mut part = match writer.take() {
            Some(part) => part,
            None => PartWriter::new(staging.create_staged_file()?, format, &columns)?,
        };
        part.write_block(block)?;
        part_row_count += page.documents.len() as u64;
        manifest.document_count += page.documents.len() as u64;
        manifest.last_position = manifest.last_position.max(page.position);
        manifest.next_cursor = page.next_cursor;
        let fraction = page.next_cursor.unwrap_or(END_CURSOR) as f64 / END_CURSOR as f64;
        progress.report_rows(manifest.document_count, fraction);
        if part_row_count < options.part_row_count && page.next_cursor.is_some() {
            writer = Some(part);
            return Ok(());
        }
        part_row_count = 0;
        staging.commit_part(part.finish_part()?, manifest)
    };
    run_pipeline(read_page, encode_page, write_block)
}
