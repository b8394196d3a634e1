//! The file formats of an export, behind one interface.

use super::json_lines::encode_lines;
use super::parquet::{ColumnBuffers, ParquetWriter, concatenate_files};
use crate::line_count::encode_mark;
use crate::manifest::{Column, Manifest};
use crate::scan::Document;
use crate::schema::Index;
use anyhow::{Result, bail};
use flate2::write::GzEncoder;
use fs_err::File;
use std::io::Write;
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Format {
    Parquet,
    #[value(name = "jsonl")]
    JsonLines,
    #[value(name = "jsonl.gz")]
    GzipJsonLines,
}

/// The encoded documents of one page.
pub enum Block {
    Columns(ColumnBuffers),
    Bytes(Vec<u8>),
}

impl Format {
    /// Returns `None` if `path` names a directory.
    pub fn from_path(path: &Path) -> Result<Option<Self>> {
        let name = path.to_string_lossy().to_lowercase();
        let has_extension =
            |extensions: &[&str]| extensions.iter().any(|extension| name.ends_with(extension));
        Ok(match () {
            _ if has_extension(&[".parquet", ".pq"]) => Some(Self::Parquet),
            _ if has_extension(&[".jsonl", ".ndjson", ".json"]) => Some(Self::JsonLines),
            _ if has_extension(&[".jsonl.gz", ".ndjson.gz", ".json.gz"]) => {
                Some(Self::GzipJsonLines)
            }
            _ if has_extension(&[
                ".csv", ".tsv", ".npy", ".npz", ".fbin", ".gz", ".zst", ".zip", ".arrow",
            ]) =>
            {
                bail!(
                    "the format of {} is not supported: expected .parquet, .jsonl, .jsonl.gz or a directory",
                    path.display()
                )
            }
            _ => None,
        })
    }

    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Parquet => "parquet",
            Self::JsonLines => "jsonl",
            Self::GzipJsonLines => "jsonl.gz",
        }
    }

    pub fn encode_block(
        self,
        documents: &[Document],
        indexes: &[Index],
        columns: &[Column],
    ) -> Result<Block> {
        Ok(match self {
            Self::Parquet => {
                Block::Columns(ColumnBuffers::from_documents(documents, indexes, columns))
            }
            _ => Block::Bytes(self.compress_text(encode_lines(documents, indexes)?)?),
        })
    }

    fn compress_text(self, text: Vec<u8>) -> Result<Vec<u8>> {
        if self != Self::GzipJsonLines {
            return Ok(text);
        }
        // A sequence of gzip members is a gzip file.
        let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::new(2));
        encoder.write_all(&text)?;
        Ok(encoder.finish()?)
    }

    /// Copies the parts without encoding them again.
    pub fn concatenate_parts(
        self,
        part_paths: &[PathBuf],
        manifest: &Manifest,
        mut output: File,
    ) -> Result<File> {
        if self == Self::Parquet {
            return concatenate_files(part_paths, &manifest.columns, output);
        }
        if manifest.document_count > 0 {
            output.write_all(&self.compress_text(encode_mark(manifest.document_count))?)?;
        }
        for path in part_paths {
            std::io::copy(File::open(path)?.file_mut(), output.file_mut())?;
        }
        Ok(output)
    }
}

pub enum PartWriter {
    Parquet(Box<ParquetWriter>),
    Bytes(File),
}

impl PartWriter {
    pub fn new(file: File, format: Format, columns: &[Column]) -> Result<Self> {
        Ok(match format {
            Format::Parquet => Self::Parquet(ParquetWriter::new(file, columns)?.into()),
            Format::JsonLines | Format::GzipJsonLines => Self::Bytes(file),
        })
    }

    pub fn write_block(&mut self, block: Block) -> Result<()> {
        match (self, block) {
            (Self::Parquet(writer), Block::Columns(buffers)) => writer.write_buffers(buffers),
            (Self::Bytes(file), Block::Bytes(bytes)) => Ok(file.write_all(&bytes)?),
            _ => unreachable!("the block and the writer come from one format"),
        }
    }

    pub fn finish_part(self) -> Result<File> {
        match self {
            Self::Parquet(writer) => writer.finish_file(),
            Self::Bytes(file) => Ok(file),
        }
    }
}
