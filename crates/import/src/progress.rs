//! Reports how far the acknowledged writes reach, and stores that for the next run.
//!
//! Invariant: a run skips rows only if the flags and inputs are unchanged, and the cluster still has
//! the last key that was written. Losing the file only costs time.

use crate::ImportOptions;
use crate::source::Input;
use crate::target::Target;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_128;

/// Part of the file's name, so another version finds no file.
const FORMAT_VERSION: u32 = 1;
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Cursor {
    pub input_index: usize,
    /// Within that input.
    pub offset: u64,
    /// The rows and the share of all inputs before the cursor.
    pub row_count: u64,
    pub fraction: f64,
    /// The last key that does not expire.
    pub last_key: Vec<u8>,
}

pub(crate) struct Progress {
    pub cursor: Cursor,
    /// `None` once the file has proved unwritable.
    path: Option<PathBuf>,
    /// The time and the row count of the last report.
    last_report: (Instant, u64),
}

impl Progress {
    pub fn load_file(
        options: &ImportOptions,
        inputs: &[Input],
        target: &mut Target,
    ) -> Result<Self> {
        let versions = inputs
            .iter()
            .map(Input::read_version)
            .collect::<Result<Vec<_>>>()?;
        let resumed_options = ImportOptions {
            restart: false,
            ..options.clone()
        };
        let identity = format!("{versions:?} {resumed_options:?}");
        let name = format!(
            "import-{FORMAT_VERSION}-{:032x}.json",
            xxh3_128(identity.as_bytes())
        );
        let path = std::env::home_dir()
            .unwrap_or_default()
            .join(".cache/vecgraft")
            .join(name);
        let bytes = fs_err::read(&path).ok().filter(|_| !options.restart);
        let mut cursor = Cursor::default();
        if let Some(stored_cursor) =
            bytes.and_then(|bytes| serde_json::from_slice::<Cursor>(&bytes).ok())
            && redis::cmd("EXISTS")
                .arg(&stored_cursor.last_key)
                .query(target.get_idle_connection()?)?
        {
            cursor = stored_cursor;
            eprintln!(
                "Resuming after {} rows; --restart begins again.",
                cursor.row_count
            );
        }
        Ok(Self {
            last_report: (Instant::now(), cursor.row_count),
            cursor,
            path: Some(path),
        })
    }

    pub fn record_cursor(&mut self, cursor: Cursor) {
        self.cursor = cursor;
        if let Err(error) = self.write_file() {
            eprintln!("This import cannot be resumed: {error}");
            self.path = None;
        }
        let (row_count, (time, reported_count)) = (self.cursor.row_count, self.last_report);
        if time.elapsed() >= REPORT_INTERVAL {
            let rate = (row_count - reported_count) as f64 / time.elapsed().as_secs_f64();
            let percent = 100.0 * self.cursor.fraction;
            eprintln!("{percent:3.0}%  {row_count} rows  {rate:.0} rows/s");
            self.last_report = (Instant::now(), row_count);
        }
    }

    fn write_file(&self) -> Result<()> {
        let Some(path) = &self.path else {
            return Ok(());
        };
        let staged_path = path.with_extension("staged");
        fs_err::create_dir_all(path.with_file_name(""))?;
        fs_err::write(&staged_path, serde_json::to_vec(&self.cursor)?)?;
        Ok(fs_err::rename(staged_path, path)?)
    }

    pub fn remove_file(self) {
        // A file that stays makes the same command skip the rows that it has imported.
        let _ = self.path.map(fs_err::remove_file);
    }
}
