//! Lists the files of an import, and recognizes the format of each by its content.

use crate::manifest::Manifest;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use std::io::Read;
use std::path::{Path, PathBuf};
use vecgraft_bench::dataset::files::MatrixFile;

const HEADER_BYTES: u64 = 512;
/// Hive, Spark and Arrow name the partition of nulls so.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
const TABLE_MARKERS: [(&str, &str); 4] = [
    ("_delta_log", "a Delta"),
    (".hoodie", "a Hudi"),
    (".hoodie_partition_metadata", "a Hudi"),
    (".hoodie_partition_metadata.parquet", "a Hudi"),
];
const UNSUPPORTED_SIGNATURES: [(&[u8], &str); 7] = [
    (
        b"PK\x03\x04",
        "a ZIP archive, such as an .npz file: unzip it, and import the file with the vectors",
    ),
    (b"ARROW1", "an Arrow file: convert it to Parquet"),
    (
        b"\xff\xff\xff\xff",
        "an Arrow stream, as save_to_disk writes it: use to_parquet",
    ),
    (b"\x89HDF", "an HDF5 file: save its array with numpy.save"),
    (
        b"BZh",
        "compressed with bzip2: decompress it, or use gzip or zstd",
    ),
    (
        b"\xfd7zXZ",
        "compressed with xz: decompress it, or use gzip or zstd",
    ),
    (
        b"version https://git-lfs",
        "a Git LFS pointer: fetch its content with git lfs pull",
    ),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Compression {
    None,
    Gzip,
    Zstd,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileFormat {
    Parquet,
    JsonLines(Compression),
    Matrix,
}

pub struct InputFile {
    pub path: PathBuf,
    pub format: FileFormat,
    pub byte_count: u64,
    pub version: String,
    /// The columns in the names of its directories, such as `category=shoes`.
    pub partition: Vec<(Bytes, Option<String>)>,
}

/// A directory stands for its files, in the order of their names.
pub fn list_files(path: &Path) -> Result<Vec<InputFile>> {
    let mut files = Vec::new();
    push_files(path, &[], &mut files)?;
    ensure!(!files.is_empty(), "{} has no data file", path.display());
    Ok(files)
}

fn push_files(
    path: &Path,
    partition: &[(Bytes, Option<String>)],
    files: &mut Vec<InputFile>,
) -> Result<()> {
    let metadata = fs_err::metadata(path)?;
    if !metadata.is_dir() {
        ensure!(
            metadata.is_file(),
            "{} is not a regular file: an import reads its input more than once",
            path.display()
        );
        let canonical_path = fs_err::canonicalize(path)?;
        read_complete_manifest(&canonical_path.with_file_name(""))?;
        files.push(InputFile {
            path: path.to_owned(),
            format: detect_format(path)?,
            byte_count: metadata.len(),
            version: format!(
                "{canonical_path:?} {} {:?} {partition:?}",
                metadata.len(),
                metadata.modified()?
            ),
            partition: partition.to_vec(),
        });
        return Ok(());
    }
    if let Some(manifest) = read_complete_manifest(path)? {
        manifest.check_parts(path)?;
    }
    check_table_format(path)?;
    let entries = fs_err::read_dir(path)?.map(|entry| Ok(entry?.file_name()));
    let mut names: Vec<_> = entries.collect::<Result<_>>()?;
    names.sort_by_cached_key(|name| (split_numbers(name.as_encoded_bytes()), name.clone()));
    for name in names {
        let (entry_path, name) = (path.join(&name), name.to_string_lossy());
        let mut partition = partition.to_vec();
        if let Some((column, text)) = name.split_once('=').filter(|_| entry_path.is_dir()) {
            let column = Vec::from_iter(percent_decode_str(column));
            let text = (text != NULL_PARTITION)
                .then(|| percent_decode_str(text).decode_utf8_lossy().into());
            partition.push((column.into(), text));
        } else if is_metadata_name(&name) {
            continue;
        }
        push_files(&entry_path, &partition, files)?;
    }
    Ok(())
}

/// Fails if `directory` is a table, or a partition of one, whose current rows only its log tells.
fn check_table_format(directory: &Path) -> Result<()> {
    for table in fs_err::canonicalize(directory)?.ancestors() {
        let has_iceberg_metadata = || {
            let entries = fs_err::read_dir(table.join("metadata"))
                .into_iter()
                .flatten();
            (entries.flatten())
                .any(|own| own.file_name().to_string_lossy().contains(".metadata.json"))
        };
        let marker = (TABLE_MARKERS.iter()).find(|(name, _)| table.join(name).exists());
        if let Some(format) = (marker.map(|(_, format)| *format))
            .or_else(|| has_iceberg_metadata().then_some("an Iceberg"))
        {
            bail!(
                "{} is {format} table, whose files also hold deleted rows: write it as plain Parquet",
                table.display()
            );
        }
        let name = table.file_name().unwrap_or_default().to_string_lossy();
        if name != "data" && !name.contains('=') {
            break;
        }
    }
    Ok(())
}

fn read_complete_manifest(directory: &Path) -> Result<Option<Manifest>> {
    let manifest = Manifest::read_file(directory)?;
    ensure!(
        manifest
            .as_ref()
            .is_none_or(|manifest| manifest.next_cursor.is_none()),
        "{} is an incomplete export: repeat its vecgraft export command to complete it",
        directory.display()
    );
    Ok(manifest)
}

/// Hidden files, markers such as `_SUCCESS`, and the descriptions of a data set.
fn is_metadata_name(name: &str) -> bool {
    name.ends_with(".md")
        || [".", "_", "README", "LICENSE", "dataset_info"]
            .iter()
            .any(|prefix| name.starts_with(prefix))
}

/// Returns a sort key that puts `part-2` before `part-10`.
fn split_numbers(name: &[u8]) -> Vec<(usize, Vec<u8>)> {
    let runs = name.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    let create_key = |run: &[u8]| match run[0].is_ascii_digit() {
        true => {
            let digits = Vec::from_iter(run.iter().copied().skip_while(|&digit| digit == b'0'));
            (digits.len(), digits)
        }
        false => (usize::MAX, run.to_vec()),
    };
    runs.map(create_key).collect()
}

fn detect_format(path: &Path) -> Result<FileFormat> {
    // An .fbin file has no signature and can begin with any other, but its header implies its size.
    let Err(matrix_error) = MatrixFile::open(path) else {
        return Ok(FileFormat::Matrix);
    };
    let mut header = Vec::new();
    fs_err::File::open(path)?
        .take(HEADER_BYTES)
        .read_to_end(&mut header)?;
    if let Some((_, description)) =
        (UNSUPPORTED_SIGNATURES.iter()).find(|(signature, _)| header.starts_with(signature))
    {
        bail!("{} is {description}", path.display());
    }
    let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
    let is_text = header
        .iter()
        .all(|&byte| byte >= b' ' || byte.is_ascii_whitespace());
    Ok(
        match (&header[..], extension.to_str().unwrap_or_default()) {
            ([b'P', b'A', b'R', b'1', ..], _) => FileFormat::Parquet,
            (_, "fbin" | "npy") => return Err(matrix_error),
            ([0x1f, 0x8b, ..], _) => FileFormat::JsonLines(Compression::Gzip),
            // A frame, or a skippable frame.
            ([0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..], _) => {
                FileFormat::JsonLines(Compression::Zstd)
            }
            (_, "parquet") => FileFormat::Parquet,
            (_, "csv" | "tsv") => bail!(
                "{} is a CSV file: convert it to Parquet or JSON Lines",
                path.display()
            ),
            (_, "jsonl" | "ndjson" | "json") | ([0xff, 0xfe, ..] | [0xfe, 0xff, ..], _) => {
                FileFormat::JsonLines(Compression::None)
            }
            _ if is_text => FileFormat::JsonLines(Compression::None),
            _ => return Err(matrix_error).context("the file is neither Parquet nor JSON Lines"),
        },
    )
}
