//! Splits the bytes of a connection into requests: RESP arrays of bulk strings, or inline lines.
//!
//! Invariants: the work for a request is linear in its size however it is fragmented; a declared
//! length allocates nothing; a request over the limits is refused as soon as its header shows it.

use bytes::{Buf, Bytes, BytesMut};
use std::ops::Range;
use vecgraft_model::quote_bytes;

const MAX_INLINE_BYTES: usize = 64 << 10;
/// Type byte, 20 characters of a number, CR and LF.
const MAX_HEADER_BYTES: usize = 23;
/// Arguments for which scratch space is kept between requests.
const RETAINED_ARGUMENT_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct RequestLimits {
    pub max_request_bytes: usize,
    pub max_argument_count: usize,
}

impl RequestLimits {
    pub const AUTHENTICATED: Self = Self {
        max_request_bytes: 64 << 20,
        max_argument_count: 1 << 20,
    };
    pub const UNAUTHENTICATED: Self = Self {
        max_request_bytes: 16 << 10,
        max_argument_count: 16,
    };
}

/// The parser cannot go on. Only an array request above the limits can still be skipped.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum ProtocolError {
    #[error("request of at least {byte_count} bytes exceeds the limit of {limit} bytes")]
    RequestTooLarge { byte_count: u64, limit: usize },
    #[error("request with {argument_count} arguments exceeds the limit of {limit}")]
    TooManyArguments { argument_count: u64, limit: usize },
    #[error("invalid length line {0}: expected a non-negative integer and CRLF")]
    InvalidLength(String),
    #[error("expected '$' at the start of an argument, got {0}")]
    ExpectedBulkString(String),
    #[error("expected CRLF after an argument of {byte_count} bytes")]
    MissingTerminator { byte_count: usize },
    #[error("unbalanced quotes in an inline request")]
    UnbalancedQuotes,
}

#[derive(Debug, Default)]
pub struct RequestParser {
    /// Argument count of the array request in progress.
    argument_count: Option<usize>,
    /// Bytes at the start of the input that earlier calls have examined.
    offset: usize,
    declared_bytes: usize,
    ranges: Vec<Range<usize>>,
    encoded_request: Bytes,
}

impl RequestParser {
    /// Moves the next request from `input` to `arguments`, which must be empty. Returns false if
    /// `input` holds no complete request; the caller may then only append to it.
    pub fn parse_request(
        &mut self,
        input: &mut BytesMut,
        limits: RequestLimits,
        arguments: &mut Vec<Bytes>,
    ) -> Result<bool, ProtocolError> {
        while arguments.is_empty() {
            let is_complete = match input.first() {
                None => false,
                Some(b'*') => self.parse_array(input, limits, arguments)?,
                Some(_) => self.parse_inline(input, limits, arguments)?,
            };
            if !is_complete {
                return Ok(false);
            }
            (self.offset, self.declared_bytes) = (0, 0);
        }
        Ok(true)
    }

    /// Returns the bytes from which the last request was parsed.
    pub fn take_encoded_request(&mut self) -> Bytes {
        std::mem::take(&mut self.encoded_request)
    }

    /// Returns the memory that describes the request in progress.
    pub fn get_scratch_bytes(&self) -> usize {
        self.ranges.capacity() * size_of::<Range<usize>>()
    }

    /// Returns the size of the request in progress up to the end of its last known argument.
    pub fn get_declared_bytes(&self) -> usize {
        self.declared_bytes
    }

    pub fn get_declared_argument_count(&self) -> usize {
        self.argument_count.unwrap_or(0)
    }

    fn parse_array(
        &mut self,
        input: &mut BytesMut,
        limits: RequestLimits,
        arguments: &mut Vec<Bytes>,
    ) -> Result<bool, ProtocolError> {
        let argument_count = match self.argument_count {
            Some(argument_count) => argument_count,
            None => {
                let Some((argument_count, header_bytes)) = parse_length(input)? else {
                    return Ok(false);
                };
                check_argument_count(argument_count, limits)?;
                self.offset = header_bytes;
                *self.argument_count.insert(argument_count as usize)
            }
        };
        while self.ranges.len() < argument_count {
            let rest = &input[self.offset..];
            if rest.first().is_some_and(|&byte| byte != b'$') {
                return Err(ProtocolError::ExpectedBulkString(quote_bytes(&rest[..1])));
            }
            let Some((length, header_bytes)) = parse_length(rest)? else {
                return Ok(false);
            };
            let start = self.offset + header_bytes;
            let byte_count = length.saturating_add(start as u64 + 2);
            let limit = limits.max_request_bytes;
            if byte_count > limit as u64 {
                return Err(ProtocolError::RequestTooLarge { byte_count, limit });
            }
            let end = start + length as usize;
            self.declared_bytes = end + 2;
            match input.get(end..end + 2) {
                None => return Ok(false),
                Some(b"\r\n") => self.ranges.push(start..end),
                Some(_) => {
                    return Err(ProtocolError::MissingTerminator {
                        byte_count: end - start,
                    });
                }
            }
            self.offset = end + 2;
        }
        let request = input.split_to(self.offset).freeze();
        arguments.extend(self.ranges.drain(..).map(|range| request.slice(range)));
        self.ranges.shrink_to(RETAINED_ARGUMENT_COUNT);
        (self.argument_count, self.encoded_request) = (None, request);
        Ok(true)
    }

    fn parse_inline(
        &mut self,
        input: &mut BytesMut,
        limits: RequestLimits,
        arguments: &mut Vec<Bytes>,
    ) -> Result<bool, ProtocolError> {
        let newline = input[self.offset..].iter().position(|&byte| byte == b'\n');
        self.offset = newline.map_or(input.len(), |index| self.offset + index);
        let limit = limits.max_request_bytes.min(MAX_INLINE_BYTES);
        if self.offset > limit {
            return Err(ProtocolError::RequestTooLarge {
                byte_count: limit as u64 + 1,
                limit,
            });
        }
        if newline.is_none() {
            return Ok(false);
        }
        split_inline(&input[..self.offset], arguments)?;
        check_argument_count(arguments.len() as u64, limits)?;
        self.encoded_request = input.split_to(self.offset + 1).freeze();
        Ok(true)
    }
}

/// Counts the requests of a stream without holding any, however large it is.
#[derive(Debug, Default)]
pub struct RequestCounter {
    /// Arguments of the request in progress whose headers have not arrived.
    missing_argument_count: u64,
    /// Bytes that the argument in progress still has, with its CRLF.
    missing_bytes: u64,
}

impl RequestCounter {
    /// Consumes `input`, except for an incomplete line and for the requests that begin after
    /// `max_count` others. Returns how many requests begin in the consumed part.
    pub fn skip_requests(
        &mut self,
        input: &mut BytesMut,
        max_count: usize,
    ) -> Result<usize, ProtocolError> {
        let mut request_count = 0;
        loop {
            let byte_count = self.missing_bytes.min(input.len() as u64);
            input.advance(byte_count as usize);
            self.missing_bytes -= byte_count;
            match (input.first(), self.missing_argument_count) {
                (None, _) => break,
                (_, 0) if request_count == max_count => break,
                (Some(b'$'), 1..) | (Some(b'*'), 0) => {
                    let Some((length, header_bytes)) = parse_length(input)? else {
                        break;
                    };
                    input.advance(header_bytes);
                    if self.missing_argument_count == 0 {
                        self.missing_argument_count = length;
                        request_count += usize::from(length > 0);
                    } else {
                        self.missing_argument_count -= 1;
                        self.missing_bytes = length.saturating_add(2);
                    }
                }
                (Some(_), 1..) => {
                    return Err(ProtocolError::ExpectedBulkString(quote_bytes(&input[..1])));
                }
                (Some(_), 0) => {
                    let (limits, mut arguments) = (RequestLimits::AUTHENTICATED, Vec::new());
                    if !RequestParser::default().parse_inline(input, limits, &mut arguments)? {
                        break;
                    }
                    request_count += usize::from(!arguments.is_empty());
                }
            }
        }
        Ok(request_count)
    }

    /// Returns whether a request that was counted has not ended.
    pub fn is_inside_request(&self) -> bool {
        self.missing_argument_count > 0 || self.missing_bytes > 0
    }
}

/// Returns up to `max_count` arguments of a request that [`RequestParser`] has accepted, and the number of
/// all. It reads no further argument, however large the request is.
pub fn split_first_arguments(request: &Bytes, max_count: usize) -> (Vec<Bytes>, usize) {
    let mut arguments = Vec::new();
    if !request.starts_with(b"*") {
        let count = split_inline(request, &mut arguments).map_or(0, |()| arguments.len());
        arguments.truncate(max_count);
        return (arguments, count);
    }
    let read_length = |offset: usize| {
        let (length, header_bytes) = parse_length(request.get(offset..)?).ok()??;
        Some((length as usize, offset + header_bytes))
    };
    let (count, mut offset) = read_length(0).unwrap_or_default();
    while arguments.len() < count.min(max_count)
        && let Some((length, start)) = read_length(offset)
    {
        arguments.push(request.slice(start..start + length));
        offset = start + length + 2;
    }
    (arguments, count)
}

fn check_argument_count(argument_count: u64, limits: RequestLimits) -> Result<(), ProtocolError> {
    let limit = limits.max_argument_count;
    if argument_count > limit as u64 {
        return Err(ProtocolError::TooManyArguments {
            argument_count,
            limit,
        });
    }
    Ok(())
}

/// Parses a line such as `$12\r\n` into its number and its own size, if it is complete.
fn parse_length(input: &[u8]) -> Result<Option<(u64, usize)>, ProtocolError> {
    let mut length = 0u64;
    for (index, &byte) in input.iter().enumerate().skip(1) {
        match (byte, input.get(index + 1)) {
            (b'0'..=b'9', _) if index < MAX_HEADER_BYTES - 2 => {
                length = length
                    .saturating_mul(10)
                    .saturating_add(u64::from(byte - b'0'));
            }
            (b'\r', None) => break,
            (b'\r', Some(b'\n')) if index > 1 => return Ok(Some((length, index + 2))),
            _ => return Err(ProtocolError::InvalidLength(quote_bytes(&input[..=index]))),
        }
    }
    Ok(None)
}

/// Splits a line at whitespace, with the quotes and escapes that `redis-cli` accepts.
fn split_inline(line: &[u8], arguments: &mut Vec<Bytes>) -> Result<(), ProtocolError> {
    let mut rest = line.trim_ascii_start();
    while let Some(&first) = rest.first() {
        let argument;
        (argument, rest) = if first == b'"' || first == b'\'' {
            split_quoted(&rest[1..], first)?
        } else {
            let length = rest.iter().position(u8::is_ascii_whitespace);
            let (word, rest) = rest.split_at(length.unwrap_or(rest.len()));
            (word.to_vec(), rest)
        };
        arguments.push(argument.into());
        rest = rest.trim_ascii_start();
    }
    Ok(())
}

/// Returns the unescaped text before the closing `quote`, and the bytes after it.
fn split_quoted(mut rest: &[u8], quote: u8) -> Result<(Vec<u8>, &[u8]), ProtocolError> {
    let decode_digit = |digit: u8| char::from(digit).to_digit(16).map(|value| value as u8);
    let mut text = Vec::new();
    loop {
        let (byte, length) = match *rest {
            [] => return Err(ProtocolError::UnbalancedQuotes),
            [byte, ..] if byte == quote => {
                return match rest.get(1) {
                    Some(next) if !next.is_ascii_whitespace() => {
                        Err(ProtocolError::UnbalancedQuotes)
                    }
                    _ => Ok((text, &rest[1..])),
                };
            }
            [b'\\', byte, ..] if byte == quote => (byte, 2),
            [byte, ..] if quote == b'\'' => (byte, 1),
            [b'\\', b'x', high, low, ..] => match decode_digit(high).zip(decode_digit(low)) {
                Some((high, low)) => (high << 4 | low, 4),
                None => (b'x', 2),
            },
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', b'b', ..] => (8, 2),
            [b'\\', b'a', ..] => (7, 2),
            [b'\\', byte, ..] => (byte, 2),
            [byte, ..] => (byte, 1),
        };
        text.push(byte);
        rest = &rest[length..];
    }
}
