//! One JSON object in each line of a text file. An offset is a line count.

use super::batch::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROW_COUNT, Source};
use super::files::Compression;
use crate::line_count::{MARK_BYTES, decode_mark};
use crate::row::{BASE64_MEMBER, FloatSource, Row, Value};
use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::Path;

/// Holds the largest document, even if each of its bytes is escaped.
const MAX_LINE_BYTES: usize = 512 << 20;
/// Each level parses its text again.
const MAX_NESTING_DEPTH: usize = 32;
/// In one line, which is parsed again for each.
const MAX_NAN_COUNT: usize = 256;
/// That of `zstd --long=31`, which is the greatest.
const MAX_ZSTD_WINDOW_LOG: u32 = 31;
const READ_BUFFER_BYTES: usize = 256 << 10;
/// Concatenated files have one at the start of each.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct JsonLinesSource {
    reader: BufReader<Box<dyn Read + Send>>,
    /// Shares its position with the file in `reader`.
    file: fs_err::File,
    line_count: u64,
    /// That which an export has declared, or 0.
    min_line_count: u64,
}

impl JsonLinesSource {
    pub fn open(path: &Path, compression: Compression, line_count: u64) -> Result<Self> {
        let file = fs_err::File::open(path)?;
        let reader: Box<dyn Read + Send> = match compression {
            Compression::None => Box::new(file.try_clone()?),
            Compression::Gzip => Box::new(flate2::read::MultiGzDecoder::new(file.try_clone()?)),
            Compression::Zstd => {
                let mut decoder = zstd::Decoder::new(file.try_clone()?)?;
                decoder.window_log_max(MAX_ZSTD_WINDOW_LOG)?;
                Box::new(decoder)
            }
        };
        let mut reader = DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .build(reader);
        let mut head = Vec::new();
        (reader
            .by_ref()
            .take(MARK_BYTES as u64)
            .read_to_end(&mut head))
        .context("cannot read line 1: the file is truncated or damaged")?;
        let min_line_count = decode_mark(&head).unwrap_or(0);
        let reader = std::io::Cursor::new(head).chain(reader);
        let mut reader: BufReader<Box<dyn Read + Send>> =
            BufReader::with_capacity(READ_BUFFER_BYTES, Box::new(reader));
        for _ in 0..line_count {
            reader.skip_until(b'\n')?;
        }
        Ok(Self {
            reader,
            file,
            line_count,
            min_line_count,
        })
    }
}

impl Source for JsonLinesSource {
    fn read_batch(&mut self) -> Result<Option<Batch>> {
        let (mut text, mut lines) = (Vec::new(), Vec::new());
        while lines.len() < MAX_BATCH_ROW_COUNT && text.len() < MAX_BATCH_BYTES {
            let (start, number) = (text.len(), self.line_count + 1);
            let result =
                (self.reader.by_ref().take(MAX_LINE_BYTES as u64)).read_until(b'\n', &mut text);
            let byte_count = result.with_context(|| {
                format!("cannot read line {number}: the file is truncated or damaged")
            })?;
            if byte_count == 0 {
                ensure!(
                    self.line_count >= self.min_line_count,
                    "it is an export of {} lines, but ends after {}; to import only these, remove the \
                     white space at the start of line 1",
                    self.min_line_count,
                    self.line_count
                );
                break;
            }
            ensure!(
                byte_count < MAX_LINE_BYTES,
                "line {number} exceeds {MAX_LINE_BYTES} bytes: expected one JSON object in each line"
            );
            self.line_count = number;
            match trim_line(&text[start..]).is_empty() {
                true => text.truncate(start),
                false => lines.push((number, start..text.len())),
            }
        }
        if lines.is_empty() {
            return Ok(None);
        }
        Ok(Some(Batch {
            row_count: lines.len(),
            decode_rows: Box::new(move || {
                let decode_line = |(number, range)| {
                    parse_line(number, trim_line(&text[range]))
                        .with_context(|| format!("line {number}"))
                };
                lines.into_iter().map(decode_line).collect()
            }),
            skipped_count: 0,
            end_offset: self.line_count,
            fraction: self.file.stream_position()? as f64 / self.file.metadata()?.len() as f64,
        }))
    }
}

fn trim_line(line: &[u8]) -> &[u8] {
    line.strip_prefix(BYTE_ORDER_MARK)
        .unwrap_or(line)
        .trim_ascii_end()
}

fn parse_line(number: u64, line: &[u8]) -> Result<Row> {
    ensure!(
        !line.iter().take(2).any(|&byte| byte == 0),
        "it has a zero byte: expected UTF-8, or UTF-16 with a byte order mark"
    );
    let text = str::from_utf8(line).context("it is not UTF-8: save the file as UTF-8")?;
    match text.trim_ascii_start().as_bytes() {
        [b'{', ..] => {}
        [b'[', ..] => bail!(
            "it begins an array: expected one object in each line, as jq -c '.[]' or to_json(orient=\"records\", lines=True) writes"
        ),
        _ => bail!(
            "it is {}: expected a JSON object",
            vecgraft_model::quote_bytes(line)
        ),
    }
    let mut text = Cow::from(text);
    for _ in 0..=MAX_NAN_COUNT {
        let error = match serde_json::from_str(&text) {
            Ok(members) => return Row::from_columns(number, parse_members(members, 0)?),
            Err(error) => error,
        };
        // Python writes a missing number as NaN, which is not JSON.
        let offset = error.column().saturating_sub(1);
        if !text
            .get(offset..)
            .is_some_and(|rest| rest.starts_with("NaN"))
        {
            return Err(explain_error(
                &error,
                &text.as_bytes()[offset.min(text.len())..],
            ));
        }
        text.to_mut()
            .replace_range(offset..offset + "NaN".len(), "null");
    }
    bail!("it has more than {MAX_NAN_COUNT} NaN values: write null")
}

/// `rest` is the line from the error on.
fn explain_error(error: &serde_json::Error, rest: &[u8]) -> anyhow::Error {
    let hint = if error.is_eof() {
        "; an object must end in the line in which it begins, as jq -c writes it"
    } else if rest.starts_with(b"Infinity") {
        "; JSON has no Infinity"
    } else {
        ""
    };
    // The parser sees one line at a time, so its line number is always 1.
    let message = error.to_string().replace(" at line 1 column ", " at byte ");
    anyhow!("invalid JSON: {message}{hint}")
}

fn parse_members(
    members: BTreeMap<String, &RawValue>,
    depth: usize,
) -> Result<Vec<(Bytes, Value)>> {
    let parse_member = |(name, value): (String, &RawValue)| {
        let value =
            parse_value(value.get(), depth + 1).with_context(|| format!("member {name:?}"))?;
        Ok((name.into(), value))
    };
    members.into_iter().map(parse_member).collect()
}

/// `text` is valid JSON.
fn parse_value(text: &str, depth: usize) -> Result<Value> {
    ensure!(
        depth <= MAX_NESTING_DEPTH,
        "values are nested more than {MAX_NESTING_DEPTH} deep"
    );
    Ok(match text.as_bytes()[0] {
        b'n' => Value::Missing,
        b't' | b'f' => Value::Boolean(text == "true"),
        b'"' => Value::Text(serde_json::from_str(text)?),
        b'{' => match parse_members(serde_json::from_str(text)?, depth)? {
            members if members.len() == 1 && members[0].0 == BASE64_MEMBER => {
                let encoded_text = members[0]
                    .1
                    .get_scalar()
                    .context("$base64 is not a string")?;
                Value::Bytes(
                    BASE64_STANDARD
                        .decode(encoded_text)
                        .context("invalid base64")?
                        .into(),
                )
            }
            members => Value::Map(members),
        },
        b'[' => match parse_floats(text) {
            Some(floats) => Value::Floats(floats, FloatSource::Json(text.to_owned())),
            None => {
                let elements = serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter();
                Value::List(
                    elements
                        .map(|element| parse_value(element.get(), depth + 1))
                        .collect::<Result<_>>()?,
                )
            }
        },
        _ => Value::from_json_number(text),
    })
}

/// Returns the elements of a list of numbers, unless all of them are integers.
fn parse_floats(list: &str) -> Option<Vec<f64>> {
    if !list.bytes().any(|byte| matches!(byte, b'.' | b'e' | b'E')) {
        return None;
    }
    // This parser rounds correctly, which that of `serde_json` does not, and finds a number's end.
    let (mut floats, mut rest) = (Vec::with_capacity(list.len() / 8), &list.as_bytes()[1..]);
    while !rest.is_empty() {
        rest = rest.trim_ascii_start();
        let (float, length) = fast_float2::parse_partial(rest).ok()?;
        floats.push(float);
        // Skips the comma or the closing bracket.
        rest = rest[length..].trim_ascii_start().get(1..)?;
    }
    Some(floats)
}
