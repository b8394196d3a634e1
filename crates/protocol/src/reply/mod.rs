//! Encodes replies as RESP2 or RESP3, directly into a connection's output buffer.
//!
//! Invariant: a status or error line is short and holds no control character, whatever text it is given.

mod aggregation;
mod error_counts;
mod index_info;
mod search;

pub use error_counts::list_error_counts;

use std::fmt::Display;
use std::io::Write;
use vecgraft_model::{Position, Reply};

const MAX_LINE_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum RespVersion {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

pub struct ReplyWriter<'a> {
    output: &'a mut Vec<u8>,
    version: RespVersion,
}

impl<'a> ReplyWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>, version: RespVersion) -> Self {
        Self { output, version }
    }

    pub fn write_reply(&mut self, reply: &Reply) {
        match reply {
            Reply::Nil => self.write_nil(),
            Reply::Status(status) => self.write_line(b'+', status),
            Reply::Integer(integer) => self.write_number(b':', *integer),
            Reply::Bulk(bytes) => self.write_bulk(bytes),
            Reply::Array(elements) => {
                self.write_array_header(elements.len());
                elements
                    .iter()
                    .for_each(|element| self.write_reply(element));
            }
            Reply::Map(entries) => {
                self.write_map_header(entries.len());
                for (key, value) in entries {
                    self.write_reply(key);
                    self.write_reply(value);
                }
            }
            Reply::Encoded(bytes) => self.output.extend_from_slice(bytes),
            Reply::Error(error) => self.write_error(error),
            Reply::Search(response) => self.write_search_response(response),
            Reply::Hybrid(response) => self.write_hybrid_response(response),
            Reply::Aggregate(response) => self.write_aggregate_response(response),
            Reply::Profile(replies) if self.version == RespVersion::Resp2 => {
                self.write_array_header(replies.len());
                replies.iter().for_each(|reply| self.write_reply(reply));
            }
            Reply::Profile(replies) => {
                self.write_encoded(b"%2\r\n+Results\r\n");
                self.write_reply(&replies[0]);
                self.write_encoded(b"+Profile\r\n");
                self.write_reply(&replies[1]);
            }
            Reply::IndexInfo(info) => {
                self.write_reply(&index_info::build_reply(info, self.version))
            }
        }
    }

    /// Starts the `[position, reply]` pair of `WITHPOSITION`. The caller writes the reply.
    pub fn write_position_prefix(&mut self, position: Position) {
        self.write_array_header(2);
        self.write_number(b':', position.0);
    }

    /// Writes an error whose text starts with its prefix, such as `ERR`.
    pub fn write_error(&mut self, error: impl Display) {
        let text_start = self.output.len() + 1;
        self.write_line(b'-', error);
        error_counts::record_error(&self.output[text_start..]);
    }

    /// Writes text for display, which `redis-cli` prints without escapes.
    pub fn write_verbatim(&mut self, text: &str) {
        match self.version {
            RespVersion::Resp2 => self.write_bulk(text.as_bytes()),
            RespVersion::Resp3 => {
                self.write_number(b'=', text.len() + 4);
                self.output.extend_from_slice(b"txt:");
                self.output.extend_from_slice(text.as_bytes());
                self.output.extend_from_slice(b"\r\n");
            }
        }
    }

    /// Writes a publish/subscribe message or confirmation.
    pub fn write_push(&mut self, elements: &[Reply]) {
        match self.version {
            RespVersion::Resp2 => self.write_array_header(elements.len()),
            RespVersion::Resp3 => self.write_number(b'>', elements.len()),
        }
        elements
            .iter()
            .for_each(|element| self.write_reply(element));
    }

    pub fn write_array_header(&mut self, element_count: usize) {
        self.write_length(b'*', element_count);
    }

    /// Writes the shortest decimal that identifies the finite `number`. RESP2 has it as a string.
    fn write_double(&mut self, number: f64) {
        let mut buffer = zmij::Buffer::new();
        let text = buffer.format_finite(number);
        let text = text.strip_suffix(".0").unwrap_or(text).as_bytes();
        match self.version {
            RespVersion::Resp2 => self.write_bulk(text),
            RespVersion::Resp3 => [b",", text, b"\r\n"]
                .into_iter()
                .for_each(|own| self.write_encoded(own)),
        }
    }

    pub fn write_nil_array(&mut self) {
        match self.version {
            RespVersion::Resp2 => self.write_encoded(b"*-1\r\n"),
            RespVersion::Resp3 => self.write_nil(),
        }
    }

    fn write_map_header(&mut self, entry_count: usize) {
        match self.version {
            RespVersion::Resp2 => self.write_array_header(entry_count * 2),
            RespVersion::Resp3 => self.write_length(b'%', entry_count),
        }
    }

    fn write_nil(&mut self) {
        self.output.extend_from_slice(match self.version {
            RespVersion::Resp2 => b"$-1\r\n",
            RespVersion::Resp3 => b"_\r\n",
        });
    }

    #[inline(always)]
    fn write_bulk(&mut self, bytes: &[u8]) {
        self.write_length(b'$', bytes.len());
        self.output.extend_from_slice(bytes);
        self.output.extend_from_slice(b"\r\n");
    }

    /// Most lengths have one or two digits, and a copy of a constant size needs no call.
    #[inline(always)]
    fn write_length(&mut self, type_byte: u8, length: usize) {
        let (tens, ones) = (b'0' + length as u8 / 10, b'0' + length as u8 % 10);
        match length {
            0..10 => self
                .output
                .extend_from_slice(&[type_byte, ones, b'\r', b'\n']),
            10..100 => self
                .output
                .extend_from_slice(&[type_byte, tens, ones, b'\r', b'\n']),
            _ => self.write_number(type_byte, length),
        }
    }

    #[inline]
    fn write_number(&mut self, type_byte: u8, number: impl itoa::Integer) {
        self.output.push(type_byte);
        self.output
            .extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        self.output.extend_from_slice(b"\r\n");
    }

    fn write_line(&mut self, type_byte: u8, text: impl Display) {
        self.output.push(type_byte);
        let start = self.output.len();
        write!(self.output, "{text}").expect("writing to a Vec cannot fail");
        self.output.truncate(start + MAX_LINE_BYTES);
        for byte in &mut self.output[start..] {
            if byte.is_ascii_control() {
                *byte = b' ';
            }
        }
        self.output.extend_from_slice(b"\r\n");
    }
}

/// Builds a bulk string from the text of `value`.
pub fn build_text(value: impl Display) -> Reply {
    Reply::Bulk(value.to_string().into())
}

/// Builds a map whose keys are bulk strings.
pub fn build_map(entries: impl IntoIterator<Item = (&'static str, Reply)>) -> Reply {
    let entries = entries
        .into_iter()
        .map(|(key, value)| (Reply::Bulk(key.into()), value));
    Reply::Map(entries.collect())
}
