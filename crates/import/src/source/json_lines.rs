//! One JSON object in each line of a UTF-8 file, which may be gzipped. An offset is a line count.

use super::{BATCH_ROW_COUNT, Batch, Source};
use crate::row::{Row, Value, join_names};
use anyhow::{Context, Result, bail, ensure};
use flate2::read::MultiGzDecoder;
use rayon::prelude::*;
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::Path;

/// Far above any document that a node accepts. A file without line breaks is refused there.
const MAX_LINE_BYTES: usize = 256 << 20;
/// Objects within objects. Each level parses its text again.
const MAX_NESTING_DEPTH: usize = 16;
const BYTE_ORDER_MARK: char = '\u{feff}';

pub(super) struct JsonLinesSource {
    reader: BufReader<Box<dyn Read>>,
    /// Shares its position with the file in `reader`.
    file: fs_err::File,
    line_count: u64,
}

impl JsonLinesSource {
    pub fn open(path: &Path, line_count: u64) -> Result<Self> {
        let file = fs_err::File::open(path)?;
        let mut reader: Box<dyn Read> = Box::new(file.try_clone()?);
        if (path.extension()).is_some_and(|extension| extension.eq_ignore_ascii_case("gz")) {
            reader = Box::new(MultiGzDecoder::new(reader));
        }
        let mut reader = BufReader::with_capacity(1 << 20, reader);
        for _ in 0..line_count {
            reader.skip_until(b'\n')?;
        }
        Ok(Self {
            reader,
            file,
            line_count,
        })
    }
}

impl Source for JsonLinesSource {
    fn read_batch(&mut self) -> Result<Option<Batch>> {
        let (mut lines, mut byte_count) = (Vec::new(), 0);
        while lines.len() < BATCH_ROW_COUNT && byte_count < MAX_LINE_BYTES {
            let (mut line, number) = (String::new(), self.line_count + 1);
            let result = (self.reader.by_ref().take(MAX_LINE_BYTES as u64)).read_line(&mut line);
            if result.with_context(|| format!("cannot read line {number}"))? == 0 {
                break;
            }
            ensure!(
                line.len() < MAX_LINE_BYTES,
                "line {number} exceeds {MAX_LINE_BYTES} bytes: expected one JSON object in each line"
            );
            (self.line_count, byte_count) = (number, byte_count + line.len());
            if !line.trim_start_matches(BYTE_ORDER_MARK).trim().is_empty() {
                lines.push((number, line));
            }
        }
        if lines.is_empty() {
            return Ok(None);
        }
        let rows: Vec<Result<Row>> = lines.into_par_iter().map(parse_line).collect();
        Ok(Some(Batch {
            rows: rows.into_iter().collect::<Result<_>>()?,
            end_offset: self.line_count,
            fraction: self.file.stream_position()? as f64 / self.file.metadata()?.len() as f64,
        }))
    }
}

fn parse_line((number, line): (u64, String)) -> Result<Row> {
    let mut row = Row {
        number,
        ..Row::default()
    };
    let text = line.trim_start_matches(BYTE_ORDER_MARK).trim_end();
    if text.trim_start().starts_with('[') {
        bail!(
            "line {number} begins an array: expected one object in each line, as `jq -c '.[]'` writes"
        );
    }
    push_members(&mut row, None, text, 0).with_context(|| {
        format!("line {number} is not one JSON object (without NaN, comments or inner line breaks)")
    })?;
    Ok(row)
}

fn push_members(row: &mut Row, parent: Option<&str>, text: &str, depth: usize) -> Result<()> {
    ensure!(
        depth <= MAX_NESTING_DEPTH,
        "objects are nested more than {MAX_NESTING_DEPTH} deep"
    );
    for (name, value) in serde_json::from_str::<BTreeMap<String, &RawValue>>(text)? {
        let (name, text) = (join_names(parent, &name), value.get());
        match text.as_bytes()[0] {
            b'{' => push_members(row, Some(&name), text, depth + 1)?,
            b'[' => row.values.push((name.as_bytes().into(), parse_list(text)?)),
            _ => row
                .values
                .push((name.as_bytes().into(), parse_scalar(text)?)),
        }
    }
    Ok(())
}

/// A number keeps its digits, which a 64-bit type might round. pandas writes the id 7 as `7.0` if its
/// column has a null.
fn parse_scalar(text: &str) -> Result<Value> {
    Ok(match text {
        "null" => Value::Missing,
        "true" | "false" => Value::Boolean(text == "true"),
        _ if text.starts_with('"') => Value::Text(serde_json::from_str(text)?),
        _ => Value::Text(text.strip_suffix(".0").unwrap_or(text).to_owned()),
    })
}

/// A list of lists or objects stays JSON text.
fn parse_list(text: &str) -> Result<Value> {
    if text.contains(['.', 'e', 'E'])
        && let Ok(floats) = serde_json::from_str(text)
    {
        return Ok(Value::Floats(floats));
    }
    let mut texts = Vec::new();
    for element in serde_json::from_str::<Vec<&RawValue>>(text)? {
        texts.push(match element.get().as_bytes()[0] {
            b'[' | b'{' => return Ok(Value::Text(text.to_owned())),
            b'n' => String::new(),
            b'"' => serde_json::from_str(element.get())?,
            _ => element.get().to_owned(),
        });
    }
    Ok(Value::Texts(texts))
}
