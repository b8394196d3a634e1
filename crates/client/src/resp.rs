//! RESP2 as a client sees it. It shares no code with the server, so that a bug in one cannot hide
//! the same bug in the other.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use std::io::{self, Read, Write};
use std::str::FromStr;

const MAX_NESTING_DEPTH: usize = 16;
const MIN_READ_BYTES: usize = 16 * 1024;

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Nil,
    Integer(i64),
    /// A simple string or a bulk string.
    String(Bytes),
    Error(String),
    Array(Vec<Reply>),
}

impl Reply {
    pub fn get_integer(&self) -> Result<i64> {
        match self {
            Self::Integer(integer) => Ok(*integer),
            other => bail!("expected an integer, got {other:?}"),
        }
    }

    pub fn get_bytes(&self) -> Result<&[u8]> {
        match self {
            Self::String(bytes) => Ok(bytes),
            other => bail!("expected a string, got {other:?}"),
        }
    }

    /// Like `get_bytes`, without a copy or a borrow.
    pub fn share_bytes(&self) -> Result<Bytes> {
        match self {
            Self::String(bytes) => Ok(bytes.clone()),
            other => bail!("expected a string, got {other:?}"),
        }
    }

    pub fn get_text(&self) -> Result<&str> {
        Ok(std::str::from_utf8(self.get_bytes()?)?)
    }

    /// Returns the value of `name` in a flat list of names and values.
    pub fn find_entry(&self, name: &str) -> Result<&Reply> {
        let is_name = |key: &Reply| key.get_bytes().is_ok_and(|key| key == name.as_bytes());
        let pair = (self.get_elements()?.as_chunks().0.iter()).find(|[key, _]| is_name(key));
        Ok(&pair.with_context(|| format!("the reply lacks {name}"))?[1])
    }

    pub fn get_elements(&self) -> Result<&[Reply]> {
        match self {
            Self::Array(elements) => Ok(elements),
            other => bail!("expected an array, got {other:?}"),
        }
    }

    /// Returns the first error in the reply, at any depth.
    pub fn find_error(&self) -> Option<&str> {
        match self {
            Self::Error(message) => Some(message),
            Self::Array(elements) => elements.iter().find_map(Self::find_error),
            _ => None,
        }
    }

    /// Splits the reply of `WITHPOSITION`.
    pub fn split_position(&self) -> Result<(u64, &Reply)> {
        match self.get_elements()? {
            [position, reply] => Ok((position.get_integer()?.try_into()?, reply)),
            other => bail!("expected [position, reply], got {other:?}"),
        }
    }
}

/// Returns the first word of an error message, such as `LOADING`.
pub fn get_error_prefix(message: &str) -> &str {
    message.split(' ').next().unwrap_or_default()
}

pub fn parse_number<T: FromStr>(bytes: &[u8]) -> Result<T> {
    let number = std::str::from_utf8(bytes)
        .ok()
        .and_then(|text| text.parse().ok());
    number.with_context(|| format!("expected a number, got \"{}\"", bytes.escape_ascii()))
}

pub fn encode_command(output: &mut Vec<u8>, arguments: &[&[u8]]) {
    write!(output, "*{}\r\n", arguments.len()).expect("writing to a Vec cannot fail");
    for argument in arguments {
        write!(output, "${}\r\n", argument.len()).expect("writing to a Vec cannot fail");
        output.extend_from_slice(argument);
        output.extend_from_slice(b"\r\n");
    }
}

/// Received bytes that were not parsed yet.
#[derive(Default)]
pub struct ReplyBuffer {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl ReplyBuffer {
    /// Reads once from `source`. The end of the stream is an error.
    pub fn fill_from(&mut self, mut source: impl Read) -> io::Result<()> {
        self.bytes.copy_within(self.start..self.end, 0);
        (self.start, self.end) = (0, self.end - self.start);
        if self.bytes.len() < self.end + MIN_READ_BYTES {
            self.bytes.resize(2 * (self.end + MIN_READ_BYTES), 0);
        }
        match source.read(&mut self.bytes[self.end..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => self.end += byte_count,
        }
        Ok(())
    }

    /// Removes the next reply, or returns `None` if it is incomplete.
    pub fn pop_reply(&mut self) -> Result<Option<Reply>> {
        let input = &self.bytes[self.start..self.end];
        let Some(length) = find_reply_end(input, 0, 0)? else {
            return Ok(None);
        };
        self.start += length;
        parse_reply(&Bytes::copy_from_slice(&input[..length]), &mut 0).map(Some)
    }

    /// Like `pop_reply`, but returns `Reply::Nil` in place of an array.
    pub fn pop_reply_without_array(&mut self) -> Result<Option<Reply>> {
        let input = &self.bytes[self.start..self.end];
        if !input.starts_with(b"*") {
            return self.pop_reply();
        }
        let length = find_reply_end(input, 0, 0)?;
        self.start += length.unwrap_or(0);
        Ok(length.map(|_| Reply::Nil))
    }
}

/// Returns the type byte of the line at `offset`, its content, and the offset after it.
fn split_line(input: &[u8], offset: usize) -> Option<(u8, &[u8], usize)> {
    let (&type_byte, remainder) = input.get(offset..)?.split_first()?;
    let length = remainder.windows(2).position(|pair| pair == b"\r\n")?;
    Some((type_byte, &remainder[..length], offset + length + 3))
}

/// Several times as fast as `parse_number`. A reply of 100 hits has 1,000 lengths.
fn parse_length(line: &[u8]) -> Result<usize> {
    if !(1..=10).contains(&line.len()) || !line.iter().all(u8::is_ascii_digit) {
        bail!("expected a length, got \"{}\"", line.escape_ascii());
    }
    Ok((line.iter()).fold(0, |length, digit| 10 * length + usize::from(digit - b'0')))
}

fn find_reply_end(input: &[u8], offset: usize, depth: usize) -> Result<Option<usize>> {
    let Some((type_byte, line, mut end)) = split_line(input, offset) else {
        return Ok(None);
    };
    match type_byte {
        b'+' | b'-' | b':' => {}
        b'$' | b'*' if line == b"-1" => {}
        b'$' => end += parse_length(line)? + 2,
        b'*' if depth < MAX_NESTING_DEPTH => {
            for _ in 0..parse_length(line)? {
                match find_reply_end(input, end, depth + 1)? {
                    Some(element_end) => end = element_end,
                    None => return Ok(None),
                }
            }
        }
        _ => bail!("invalid RESP2 type byte {type_byte:#04x} at nesting depth {depth}"),
    }
    Ok((end <= input.len()).then_some(end))
}

/// `frame` has passed `find_reply_end`.
fn parse_reply(frame: &Bytes, offset: &mut usize) -> Result<Reply> {
    let (type_byte, line, end) = split_line(frame, *offset).context("truncated reply")?;
    *offset = end;
    Ok(match type_byte {
        b'+' => Reply::String(frame.slice_ref(line)),
        b'-' => Reply::Error(String::from_utf8_lossy(line).into_owned()),
        b':' => Reply::Integer(parse_number(line)?),
        _ if line == b"-1" => Reply::Nil,
        b'$' => {
            *offset += parse_length(line)? + 2;
            Reply::String(frame.slice(end..*offset - 2))
        }
        _ => {
            let element_count = parse_length(line)?;
            let mut elements = Vec::with_capacity(element_count);
            for _ in 0..element_count {
                elements.push(parse_reply(frame, offset)?);
            }
            Reply::Array(elements)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_a_reply_that_arrives_one_byte_at_a_time() -> Result<()> {
        let input = b"*5\r\n:-7\r\n$4\r\na\r\nb\r\n$-1\r\n*1\r\n+OK\r\n-ERR x\r\n";
        let mut buffer = ReplyBuffer::default();
        for byte in input {
            assert_eq!(buffer.pop_reply()?, None);
            buffer.fill_from(&[*byte][..])?;
        }
        let expected = Reply::Array(vec![
            Reply::Integer(-7),
            Reply::String("a\r\nb".into()),
            Reply::Nil,
            Reply::Array(vec![Reply::String("OK".into())]),
            Reply::Error("ERR x".into()),
        ]);
        assert_eq!(buffer.pop_reply()?, Some(expected));
        Ok(())
    }

    #[test]
    fn skip_an_array_but_not_an_error() -> Result<()> {
        let mut buffer = ReplyBuffer::default();
        buffer.fill_from(&b"*2\r\n:1\r\n$1\r\n*\r\n-TIMEOUT x\r\n*1\r\n"[..])?;
        for expected in [
            Some(Reply::Nil),
            Some(Reply::Error("TIMEOUT x".into())),
            None,
        ] {
            assert_eq!(buffer.pop_reply_without_array()?, expected);
        }
        Ok(())
    }

    #[test]
    fn reject_a_reply_of_another_protocol() -> Result<()> {
        let mut buffer = ReplyBuffer::default();
        buffer.fill_from(&b"HTTP/1.1 400\r\n"[..])?;
        assert!(buffer.pop_reply().is_err());
        Ok(())
    }
}
