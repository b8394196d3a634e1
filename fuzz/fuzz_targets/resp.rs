//! Any byte stream parses the same whole and in fragments, and each error encodes as one line.

#![no_main]

use bytes::{Bytes, BytesMut};
use vecgraft_protocol::{CommandParser, ReplyWriter, RequestLimits, RequestParser, RespVersion};

fn split_requests(stream: &[u8], fragment_bytes: usize) -> (Vec<Vec<Bytes>>, bool) {
    let (mut parser, mut input) = (RequestParser::default(), BytesMut::new());
    let (mut requests, mut arguments) = (Vec::new(), Vec::new());
    for fragment in stream.chunks(fragment_bytes) {
        input.extend_from_slice(fragment);
        loop {
            match parser.parse_request(&mut input, RequestLimits::AUTHENTICATED, &mut arguments) {
                Ok(true) => requests.push(std::mem::take(&mut arguments)),
                Ok(false) => break,
                Err(_) => return (requests, true),
            }
        }
    }
    (requests, false)
}

libfuzzer_sys::fuzz_target!(|stream: &[u8]| {
    let outcome = split_requests(stream, usize::MAX);
    assert_eq!(outcome, split_requests(stream, 1 + stream.len() % 7));
    let mut parser = CommandParser::default();
    for error in outcome
        .0
        .iter()
        .filter_map(|request| parser.parse_command(request).err())
    {
        let mut output = Vec::new();
        ReplyWriter::new(&mut output, RespVersion::Resp2).write_error(error);
        let line = output.strip_suffix(b"\r\n").unwrap();
        assert!(!line.contains(&b'\r') && !line.contains(&b'\n'));
    }
});
