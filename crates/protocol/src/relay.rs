//! What a process needs in order to pass requests and replies on without interpreting them.

use crate::{ReplyWriter, RespVersion};
use bytes::Bytes;

/// Holds the lines around one argument.
const MAX_FRAMING_BYTES: usize = 16;

/// Appends a request in the form that [`RequestParser`](crate::RequestParser) reads.
pub fn write_request(output: &mut Vec<u8>, arguments: &[Bytes]) {
    let argument_bytes: usize = arguments.iter().map(Bytes::len).sum();
    output.reserve(argument_bytes + MAX_FRAMING_BYTES * (arguments.len() + 1));
    let mut writer = ReplyWriter::new(output, RespVersion::Resp2);
    writer.write_array_header(arguments.len());
    (arguments.iter()).for_each(|argument| writer.write_bulk(argument));
}

/// Returns the length of the first RESP2 or RESP3 reply in `bytes`, if there is a complete one.
pub fn find_reply_end(bytes: &[u8]) -> Option<usize> {
    let (mut offset, mut missing_count) = (0, 1_usize);
    while missing_count > 0 {
        let rest = bytes.get(offset..)?;
        let line = &rest[..rest.iter().position(|&byte| byte == b'\r')?];
        offset += line.len() + 2;
        missing_count -= 1;
        let (kind, digits) = line.split_first()?;
        let parse_length = || {
            let add_digit = |length: usize, digit: &u8| {
                (length.checked_mul(10)?).checked_add(char::from(*digit).to_digit(10)? as usize)
            };
            digits.iter().try_fold(0, add_digit)
        };
        match kind {
            _ if digits == b"-1" => {}
            b'$' | b'=' | b'!' => offset = offset.checked_add(parse_length()?)?.checked_add(2)?,
            b'*' | b'~' | b'>' => missing_count = missing_count.checked_add(parse_length()?)?,
            b'%' => missing_count = missing_count.checked_add(parse_length()?.checked_mul(2)?)?,
            _ => {}
        }
    }
    (offset <= bytes.len()).then_some(offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_the_end_of_each_kind_of_reply_and_of_no_prefix() {
        for reply in [
            &b"+OK\r\n"[..],
            b"-ERR no\r\n",
            b":-1\r\n",
            b"$-1\r\n",
            b"_\r\n",
            b"$4\r\n\r\n*1\r\n",
            b"*0\r\n",
            b"*2\r\n%1\r\n+a\r\n=5\r\ntxt:b\r\n*1\r\n$0\r\n\r\n",
        ] {
            assert_eq!(
                find_reply_end(&[reply, b":1\r\n"].concat()),
                Some(reply.len())
            );
            assert!((0..reply.len()).all(|length| find_reply_end(&reply[..length]).is_none()));
        }
    }
}
