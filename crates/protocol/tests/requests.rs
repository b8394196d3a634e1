//! Splitting a byte stream into requests.

use bytes::{Bytes, BytesMut};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use vecgraft_protocol::{ProtocolError, RequestCounter, RequestLimits, RequestParser};

fn parse_in_fragments(
    stream: &[u8],
    fragment_bytes: usize,
    limits: RequestLimits,
) -> Result<Vec<Vec<Bytes>>, ProtocolError> {
    let (mut parser, mut input) = (RequestParser::default(), BytesMut::new());
    let (mut requests, mut arguments) = (Vec::new(), Vec::new());
    for fragment in stream.chunks(fragment_bytes) {
        input.extend_from_slice(fragment);
        while parser.parse_request(&mut input, limits, &mut arguments)? {
            requests.push(std::mem::take(&mut arguments));
        }
    }
    Ok(requests)
}

fn parse_stream(stream: &[u8]) -> Result<Vec<Vec<Bytes>>, ProtocolError> {
    parse_in_fragments(stream, stream.len(), RequestLimits::AUTHENTICATED)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn parse_binary_requests_in_any_fragments(
        requests in prop::collection::vec(prop::collection::vec(any::<Vec<u8>>(), 1..6), 1..6),
        fragment_bytes in 1..200usize,
    ) {
        let mut stream = Vec::new();
        for request in &requests {
            stream.extend(format!("*{}\r\n", request.len()).bytes());
            for argument in request {
                stream.extend(format!("${}\r\n", argument.len()).bytes());
                stream.extend(argument.iter().chain(b"\r\n"));
            }
        }
        let parsed = parse_in_fragments(&stream, fragment_bytes, RequestLimits::AUTHENTICATED);
        prop_assert_eq!(&parsed.unwrap(), &requests);

        stream.extend(b"*0\r\n \r\nECHO '*1'\r\n");
        let (mut counter, mut input) = (RequestCounter::default(), BytesMut::new());
        let mut request_count = 0;
        for fragment in stream.chunks(fragment_bytes) {
            input.extend_from_slice(fragment);
            request_count += counter.skip_requests(&mut input, usize::MAX).unwrap();
            prop_assert!(input.len() < 16);
        }
        prop_assert_eq!(request_count, requests.len() + 1);
        prop_assert!(!counter.is_inside_request());
    }
}

#[test]
fn parse_inline_requests_with_quotes() {
    let stream = b"\r\nPING\n*0\r\n  HSET k \"a b\\x00\\n\\\"\" 'c\\'\\n' \"\"\r\n";
    let expected: [&[&[u8]]; 2] = [&[b"PING"], &[b"HSET", b"k", b"a b\0\n\"", b"c'\\n", b""]];
    for fragment_bytes in [1, 7, 100] {
        let parsed = parse_in_fragments(stream, fragment_bytes, RequestLimits::AUTHENTICATED);
        assert_eq!(parsed.unwrap(), expected);
    }
}

#[test]
fn reject_malformed_requests() {
    for (stream, expected) in [
        (&b"*-1\r\n"[..], "invalid length line '*-'"),
        (b"*\r\n", "invalid length line"),
        (b"*1\rx", "invalid length line"),
        (b"*0000000000000000000000001", "invalid length line"),
        (
            b"*1\r\n:1\r\n",
            "expected '$' at the start of an argument, got ':'",
        ),
        (
            b"*1\r\n$1\r\nabc",
            "expected CRLF after an argument of 1 bytes",
        ),
        (b"ECHO \"a\n", "unbalanced quotes"),
        (b"ECHO 'a'b\n", "unbalanced quotes"),
    ] {
        let message = parse_stream(stream).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn reject_oversized_request_from_its_header() {
    for stream in [
        &b"*1048577\r\n"[..],
        b"*1\r\n$67108864\r\n",
        b"*1\r\n$99999999999999999999\r\n",
        &[b'a'; 70_000],
    ] {
        assert!(
            parse_stream(stream)
                .unwrap_err()
                .to_string()
                .contains("exceeds the limit")
        );
    }
}

#[test]
fn apply_tighter_limits_before_authentication() {
    for stream in [&b"*17\r\n"[..], b"*1\r\n$16384\r\n", &[b'a'; 17_000]] {
        assert_eq!(parse_stream(stream), Ok(Vec::new()));
        assert!(parse_in_fragments(stream, 100, RequestLimits::UNAUTHENTICATED).is_err());
    }
}
